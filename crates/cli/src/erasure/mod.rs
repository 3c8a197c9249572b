//! `meridian erase` and `meridian erasure`.

mod ledger;
mod list;
mod purge;
mod restoring;
mod status;
mod values;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use meridian_admin::ClusterStatus;
use meridian_client::{Client, Error};
use meridian_model::api::At;
use meridian_model::{Cluster, Erasure, Key, Lineage, Repeats, RestoredHistory, limits};
use serde_json::json;

use self::list::{ErasureList, Line, require_erasable};
pub(crate) use self::purge::{PurgeArgs, purge};
pub(crate) use self::restoring::ErasureArgs;
use crate::calls::{ConnectionArgs, syntax};
use crate::context::{Exit, GlobalArgs};
use crate::output;

/// Long enough to outlast a failover.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
const LISTED_KEYS: usize = 10;
const REVIVED_ADVICE: &str = "erase each again, or name it in the file of --vouch";

#[derive(clap::Args)]
#[command(after_help = "An erasure cannot be undone. See docs/guide/erasure.md.

Examples:
  meridian erase person/7 person/8
  meridian erase --from erased.jsonl")]
pub(crate) struct EraseArgs {
    /// The keys of the entities
    #[arg(value_name = "KEY", value_parser = syntax::key, required_unless_present = "from")]
    entities: Vec<Key>,
    /// Erase what this file of `erasure list` has and the cluster lacks, and each line like
    /// {"entity": "person/7"}; - is standard input
    #[arg(long, value_name = "FILE", conflicts_with = "entities")]
    from: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Subcommand)]
pub(crate) enum ErasureCommand {
    /// List each erased key with its date, as JSON Lines. Keep that outside the cluster, for restores.
    List {
        /// Save the list in this file, with its cluster and its count. A failure leaves the file as it was
        #[arg(long, value_name = "FILE", conflicts_with = "prefix")]
        to: Option<PathBuf>,
        /// Only the keys that start with this
        #[arg(long, value_name = "TEXT", value_parser = syntax::key)]
        prefix: Option<Key>,
        #[command(flatten)]
        connection: ConnectionArgs,
    },
    /// Count the erasures that have yet to be purged, and list the erased entities that exist again.
    Status(status::StatusArgs),
}

pub(crate) async fn erase(context: &GlobalArgs, args: EraseArgs) -> Result<Exit> {
    args.entities.iter().try_for_each(require_erasable)?;
    let ErasureList { made, mut wanted, lineage } = match &args.from {
        Some(path) => ErasureList::read(path)?,
        None => ErasureList { wanted: args.entities, ..ErasureList::default() },
    };
    wanted.sort_unstable();
    wanted.dedup();
    let cluster = Arc::new(context.load_cluster()?);
    let (client, _) = args.connection.client(&cluster, CALL_TIMEOUT, false)?;
    let lacked = match &args.from {
        Some(path) if !made.is_empty() => lacked(&cluster, &client, path, (&made, lineage)).await?,
        Some(path) if wanted.is_empty() && lineage.is_none() => {
            output::note(format_args!("warning: {} is empty", path.display()));
            Vec::new()
        }
        _ => Vec::new(),
    };
    let absent = absent(&client, &wanted).await;
    let erase_all = async {
        let repeated = client.erase_again(&lacked).await?;
        client.erase_many(&wanted).await.map(|_| repeated)
    };
    let repeated = match erase_all.await {
        Ok(repeated) => repeated,
        Err(error) => {
            let exit = if let Error::Unknown { .. } = error { Exit::Unknown } else { Exit::Error };
            let advice = "not every entity is known to be erased; it is safe to run this again";
            context.fail(&anyhow::Error::from(error).context(advice));
            return Ok(exit);
        }
    };
    let (erased, skipped) = (repeated + wanted.len(), made.len() - repeated);
    let bookmark = client.bookmark();
    let position = bookmark.as_ref().map(|it| it.position);
    let mut text = format!("erased {erased} {}", if erased == 1 { "entity" } else { "entities" });
    text.extend(position.map(|position| format!(", through position {position}")));
    if skipped > 0 {
        text += &format!("; the cluster already had {skipped} of the list's erasures");
    }
    let json = json!({
        "erased": erased,
        "already_erased": skipped,
        "absent": absent.as_ref().ok(),
        "position": position,
        "bookmark": bookmark.map(|it| it.to_string()),
    });
    context.print(&json, &text);
    match absent {
        Ok(absent) if absent.is_empty() => {}
        Ok(absent) => output::note(format_args!(
            "warning: no entity had these keys, so check their spelling: {}",
            abridged(absent.iter().map(|key| format!("{key:?}")).collect()).join(", ")
        )),
        Err(why) => output::note(format_args!("note: cannot tell whether the keys existed: {why}")),
    }
    Ok(Exit::Success)
}

/// The keys that have no value. They are erased all the same, since they may have a history.
async fn absent<'a>(client: &Client, keys: &'a [Key]) -> Result<Vec<&'a Key>, Error> {
    let newest = values::newest_values(client, keys, At::Latest).await?;
    Ok(keys.iter().zip(newest).filter(|(_, at)| at.is_none()).map(|(key, _)| key).collect())
}

/// The erasures of a list that the cluster must repeat.
async fn lacked(
    cluster: &Arc<Cluster>,
    client: &Client,
    path: &Path,
    (listed, lineage): (&[Erasure], Option<Lineage>),
) -> Result<Vec<Erasure>> {
    let (source, keys) =
        (path.display(), Vec::from_iter(listed.iter().map(|it| it.entity.clone())));
    let (recorded, mut shared) = (client.last_erasures(&keys).await?, None);
    if let Some(lineage) = lineage {
        shared = lineage.shared_with(lineage_of(cluster, client).await?);
        ensure!(
            shared.is_some(),
            "{source} is not known to be from this cluster, or from one that it shares a backup with, so \
             nothing was erased. To go by it all the same, take out its first and last lines"
        );
    }
    let mut repeats = Repeats::default();
    listed.iter().zip(recorded).for_each(|(it, own)| repeats.note(it, own.as_ref(), shared));
    if let Some(entity) = repeats.doubt() {
        let doubt = ambiguous(&source.to_string(), entity);
        bail!(
            "{doubt}. Nothing was erased. Take out that line, and erase the key by name if need be"
        );
    }
    Ok(repeats.into_erasures())
}

fn ambiguous(source: &str, entity: &Key) -> anyhow::Error {
    anyhow!(
        "{source} does not show whether its erasure of {entity:?} is a new one, or one that is recorded \
         already, after which the key may have been used again"
    )
}

/// As far as the client has seen the log, by a `latest` read.
async fn lineage_of(cluster: &Arc<Cluster>, client: &Client) -> Result<Lineage> {
    let bookmark = client.bookmark().context("no gateway has named its log")?;
    let status = ClusterStatus::take(cluster).await;
    ensure!(
        status.newest_gateway().is_some(),
        "no gateway says what the cluster was restored from, for which a token needs --monitor: {}",
        status.problems().join("; ")
    );
    let log = RestoredHistory::of(bookmark.cluster, bookmark.log, bookmark.position);
    Ok(Lineage { log, restored_from: status.restored_from() })
}

pub(crate) async fn run(context: &GlobalArgs, command: ErasureCommand) -> Result<Exit> {
    match command {
        ErasureCommand::List { to, prefix, connection } => {
            list(context, to, prefix, connection).await
        }
        ErasureCommand::Status(args) => status::status(context, args).await,
    }
}

async fn list(
    context: &GlobalArgs,
    to: Option<PathBuf>,
    prefix: Option<Key>,
    connection: ConnectionArgs,
) -> Result<Exit> {
    let cluster = Arc::new(context.load_cluster()?);
    let (client, _) = connection.client(&cluster, CALL_TIMEOUT, false)?;
    // Nothing is printed before all is read, since a part of a bare list could pass for the whole.
    let pages = client.erasures(prefix.unwrap_or_default()).at(At::Latest).limit(limits::PAGE);
    let erasures = pages.all().await?;
    let Some(path) = to else {
        _ = erasures.into_iter().try_for_each(|it| output::json_line(&Line::from(it)));
        return Ok(Exit::Success);
    };
    let (lineage, count) = (lineage_of(&cluster, &client).await?, erasures.len());
    list::save(&path, lineage, erasures)?;
    let position = lineage.log.through;
    let text =
        format!("Saved in {}, through position {position}; erasures: {count}.", path.display());
    context.print(&json!({"erasures": count, "position": position}), &text);
    Ok(Exit::Success)
}

/// Any writer can choose a key, so none reaches a terminal with its control characters.
fn listing(keys: &[Key]) -> String {
    abridged(keys.iter().map(|key| key.escape_debug().to_string()).collect()).join(", ")
}

fn abridged(mut lines: Vec<String>) -> Vec<String> {
    let more = lines.split_off(LISTED_KEYS.min(lines.len())).len();
    lines.extend((more > 0).then(|| format!("and {more} more")));
    lines
}
