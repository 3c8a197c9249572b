//! `meridian token` and `meridian secrets`. They change local files, which the operator distributes.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use meridian_admin::ClusterStatus;
use meridian_api::trust::{Authority, BalancerName, Quota, Rights, Secrets};
use meridian_model::Key;
use serde_json::json;

use crate::context::{Exit, GlobalArgs, block_on, read_cluster};

const MAX_LIFETIME: Duration = Duration::from_secs(3_650 * 24 * 3_600);
/// A node looks at its files every second.
const TIMEOUT: Duration = Duration::from_secs(15);
const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("rights").required(true).multiple(true))]
#[command(after_help = "Examples:
  meridian token depot-17 --read shipment/ --read slot/ --write slot/ > depot-17.token
  meridian token warehouse --read '' --valid 90d
  meridian token prometheus --monitor --valid 1y")]
pub(crate) struct TokenArgs {
    /// Who it is for. Tokens with one holder share their request ids and their limits
    holder: String,
    /// It may read, search and watch the keys that start like this; '' is all of them
    #[arg(long, value_name = "PREFIX", group = "rights")]
    read: Vec<Key>,
    /// It may write the keys that start like this. That does not let it read them
    #[arg(long, value_name = "PREFIX", group = "rights")]
    write: Vec<Key>,
    /// It may erase the keys that start like this, with their histories. --write does not let it
    #[arg(long, value_name = "PREFIX", group = "rights")]
    erase: Vec<Key>,
    /// It may see status and metrics, which name the hottest entities
    #[arg(long, group = "rights")]
    monitor: bool,
    /// It may do anything
    #[arg(long, group = "rights")]
    admin: bool,
    /// How long until it expires
    #[arg(long, default_value = "30d", value_parser = lifetime)]
    valid: Duration,
    /// The most connections that its holder may have to one node; 0 is no limit
    #[arg(long, default_value_t = 1_000)]
    connections: u32,
    /// The most calls a second that its holder may make to one gateway [default: no limit]
    #[arg(long)]
    calls_per_s: Option<NonZeroU32>,
    /// The most memory that its holder's request ids may take in each dedup table [default: 16, or
    /// 64 with --admin]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..=96))]
    ids_mib: Option<u32>,
}

#[derive(clap::Args)]
pub(crate) struct BalancerArgs {
    /// A DNS name or IP address by which clients reach gateways through a balancer. Their
    /// certificates will have it, after later renewals too
    #[arg(long = "balancer", value_name = "HOST", value_delimiter = ',')]
    pub balancers: Vec<BalancerName>,
}

#[derive(clap::Subcommand)]
pub(crate) enum SecretsCommand {
    /// Make the secrets for a cluster file that has none, as `init` does.
    Create(BalancerArgs),
    /// Give every node a new certificate, and the operator a new token.
    Renew {
        #[command(flatten)]
        added: BalancerArgs,
        /// A balancer's name that certificates should no longer have
        #[arg(long, value_name = "HOST", value_delimiter = ',')]
        drop_balancer: Vec<BalancerName>,
    },
    /// Revoke every token that has been made for one holder.
    Revoke { holder: String },
    /// Start to sign with new keys, and go on trusting the old.
    Rotate,
    /// Stop trusting all keys but the newest.
    Retire,
    /// Wait until every node is working from the files as they are here.
    Confirm,
}

pub(crate) fn token(context: &GlobalArgs, args: TokenArgs) -> Result<Exit> {
    let TokenArgs {
        holder,
        read,
        write,
        erase,
        monitor,
        admin,
        valid,
        connections,
        calls_per_s,
        ids_mib,
    } = args;
    let (cluster, secrets) = (read_cluster(&context.cluster_path()?)?, context.secrets()?);
    ensure!(cluster.is_secure(), "this cluster is not secured, and takes calls with no token");
    let rights = Rights { read, write, erase, monitor, admin };
    let ids_kib = ids_mib.and_then(|mib| NonZeroU32::new(mib << 10));
    let quota = Quota { connections: NonZeroU32::new(connections), calls_per_s, ids_kib };
    let expires = SystemTime::now() + valid;
    let token = Authority::open(&cluster, &secrets)?.token(&holder, rights, quota, expires)?;
    let expires = humantime::format_rfc3339_seconds(expires).to_string();
    let json = json!({"token": token.reveal(), "holder": holder, "expires": expires});
    context.print(&json, token.reveal());
    Ok(Exit::Success)
}

pub(crate) fn run(context: &GlobalArgs, command: SecretsCommand) -> Result<Exit> {
    // A renewal must work though the operator's token is lost, since it makes a new one.
    let (cluster, secrets) =
        (context.load_cluster().or_else(|_| context.known_cluster())?, context.secrets()?);
    ensure!(cluster.is_secure(), "first put `secure = true` at the top of the cluster file");
    let open = || Authority::open(&cluster, &secrets);
    let next = match command {
        SecretsCommand::Confirm => return block_on(confirm(context, &secrets)),
        SecretsCommand::Create(BalancerArgs { balancers }) => {
            Authority::create_with_balancers(&cluster, &secrets, &balancers)
                .map(|_| "Give each node ca.pem, tokens.toml and its own file from nodes/.")
        }
        SecretsCommand::Renew { added, drop_balancer } => open()?
            .renew_with_balancers(&added.balancers, &drop_balancer)
            .map(|()| "Give each node its own file from nodes/."),
        SecretsCommand::Revoke { holder } => {
            revoke(&open()?, &holder).map(|()| "Give every node tokens.toml.")
        }
        SecretsCommand::Rotate => open()?.rotate().map(|()| {
            "Give every node ca.pem and tokens.toml, and every client ca.pem and then a new token. \
             Then run `meridian secrets renew`."
        }),
        SecretsCommand::Retire => {
            open()?.retire().map(|()| "Give every node ca.pem and tokens.toml.")
        }
    }?;
    let text = format!("Done, in {}. {next}", secrets.dir().display());
    context.print(&json!({"secrets": secrets.dir(), "next": next}), &text);
    Ok(Exit::Success)
}

/// The list of holders may lack one that has a token, so any name is revoked.
fn revoke(authority: &Authority<'_>, holder: &str) -> Result<()> {
    authority.revoke(holder)?;
    let holders = authority.holders()?;
    ensure!(
        holders.contains(holder),
        "no token is known to have been made for {holder:?}, so a leaked one may still work. The \
         holders are: {}. If the name is right, as for a token of an earlier release, it has been \
         revoked; give every node tokens.toml",
        Vec::from_iter(holders).join(", ")
    );
    Ok(())
}

async fn confirm(context: &GlobalArgs, secrets: &Secrets) -> Result<Exit> {
    let (cluster, started) = (Arc::new(context.load_cluster()?), Instant::now());
    loop {
        let mut behind = Vec::new();
        for (node, answer) in ClusterStatus::take(&cluster).await.answers() {
            match answer.as_ref().map(|status| &status.secrets) {
                Ok(Some(has)) if has.fingerprint == secrets.fingerprint(&node.name)? => {}
                Ok(_) => behind.push(format!("{} has other files; see its log", node.name)),
                Err(why) => behind.push(format!("{} does not answer: {why}", node.name)),
            }
        }
        if behind.is_empty() {
            context.print(&json!({"confirmed": true}), "Every node has these secrets.");
            return Ok(Exit::Success);
        }
        ensure!(started.elapsed() < TIMEOUT, "{}", behind.join("; "));
        tokio::time::sleep(POLL).await;
    }
}

fn lifetime(text: &str) -> Result<Duration> {
    let lifetime = humantime::parse_duration(text)?;
    ensure!(lifetime <= MAX_LIFETIME, "a token may last ten years at most");
    Ok(lifetime)
}
