//! The commands that call a gateway. With `--json` they print what the HTTP API would answer.

mod query;
mod repeats;
mod show;
pub(crate) mod syntax;
mod watch;
mod write;

use std::time::Duration;

use anyhow::{Context as _, Result};
use indicatif::{ProgressBar, ProgressStyle};
use meridian_api::{json, verify};
use meridian_client::{Client, Config, Error};
use meridian_model::api::{At, Call, CallResponse, Code, IdempotencyKey, Reply};
use meridian_model::{Bookmark, Cluster, Outcome, Region, RequestId, Selection, limits};

use self::repeats::Origin;
use crate::context::{Exit, GlobalArgs};

#[derive(clap::Subcommand)]
pub(crate) enum CallCommand {
    /// Set or remove attributes of one entity.
    Write(write::WriteArgs),
    /// Read entities at one position.
    Read(query::ReadArgs),
    /// Write several entities atomically, if nothing that you read has changed.
    Transact(write::TransactArgs),
    /// Find entities by values, ranges and words; sort them, and count them.
    Search(query::SearchArgs),
    /// List the entities whose keys start with a prefix, in key order.
    Scan(query::ScanArgs),
    /// List the writes to one entity, oldest first.
    History(query::HistoryArgs),
    /// Follow the writes as they commit.
    Watch(watch::WatchArgs),
    /// Compare the digests of every store in every region at one position.
    Verify(ConnectionArgs),
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub(crate) struct ConnectionArgs {
    /// Use only this region's gateways [default: the first region, and others if it fails]
    #[arg(long, env = "MERIDIAN_REGION")]
    region: Option<String>,
    /// Include everything that this bookmark, from an earlier answer, covers
    #[arg(long)]
    bookmark: Option<Bookmark>,
    /// How long to keep trying [default: 5000; 20000 for history, erase and erasure list; 60000 for
    /// import and export; 120000 for verify, purge and erasure status]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..))]
    timeout_ms: Option<u64>,
}

impl ConnectionArgs {
    /// The same, but for `region` if that is given.
    pub(crate) fn in_region(&self, cluster: &Cluster, region: Option<Region>) -> Self {
        let name = region.and_then(|it| cluster.file().regions.get(it.index()));
        Self { region: name.or(self.region.as_ref()).cloned(), ..self.clone() }
    }

    /// The first region that is up, for a command that must then stay there. One that is cut off
    /// is passed over too, if the token may read keys with this prefix.
    pub(crate) async fn open_region(
        &self,
        cluster: &Cluster,
        prefix: &str,
    ) -> Result<Option<Region>> {
        let (client, _) = self.client(cluster, limits::DEFAULT_TIMEOUT, false)?;
        let mut answer = client.call(Call::Stamp).await?;
        if self.region.is_none() && cluster.regions().len() > 1 {
            let entities = vec![(format!("{prefix}-").into(), Selection::only(["-"]))];
            answer = client.call(Call::Read { entities, at: At::Latest }).await.unwrap_or(answer);
        }
        Ok(answer.stamp.map(|stamp| stamp.region))
    }

    /// `timeout` applies unless one was given. A client that `stays_home` never changes region.
    pub(crate) fn client(
        &self,
        cluster: &Cluster,
        timeout: Duration,
        stays_home: bool,
    ) -> Result<(Client, Origin)> {
        let home = self.region.as_ref().map_or(Ok(Region(0)), |name| {
            let known = || cluster.file().regions.join(", ");
            (cluster.region_named(name))
                .with_context(|| format!("no region is called {name:?}; there are {}", known()))
        })?;
        let timeout = self.timeout_ms.map_or(timeout, Duration::from_millis);
        let stays_home = stays_home || self.region.is_some() || cluster.regions().len() == 1;
        let origin = Origin::now(cluster, stays_home.then_some(home));
        let mut config = Config::for_cluster(cluster, home).label(&origin.label()).timeout(timeout);
        if stays_home {
            config = config.home_only();
        }
        let client = Client::new(config);
        self.bookmark.iter().try_for_each(|bookmark| client.join_bookmark(bookmark))?;
        Ok((client, origin))
    }
}

/// A client, and the cluster file that names its regions.
struct CliClient<'a> {
    context: &'a GlobalArgs,
    cluster: Cluster,
    client: Client,
    origin: Origin,
}

pub(crate) async fn run(context: &GlobalArgs, command: CallCommand) -> Result<Exit> {
    let cli = CliClient::new(context, &command)?;
    let response = match command {
        CallCommand::Write(write) => cli.origin.send(&cli.client, write.call()).await,
        CallCommand::Transact(transact) => transact.run(&cli.client, cli.origin).await,
        CallCommand::Read(read) => cli.client.call(read.call()).await,
        CallCommand::Search(search) => search.run(&cli.client).await,
        CallCommand::Scan(scan) => match scan.run(&cli.client).await {
            Ok((response, question)) => return Ok(cli.answer(&response, Some(question))),
            Err(error) => Err(error),
        },
        CallCommand::History(history) => history.run(&cli.client).await,
        CallCommand::Verify(_) => match cli.verify().await {
            Ok(response) => {
                let exit = cli.answer(&response, None);
                let are_clean = crate::remains::are_nodes_clean(&cli.cluster).await;
                return Ok(if are_clean { exit } else { Exit::Error });
            }
            Err(error) => Err(error),
        },
        CallCommand::Watch(watch) => {
            return Ok(watch.run(&cli).await.map_or_else(|e| cli.fail(e), |()| Exit::Success));
        }
    };
    Ok(response.map_or_else(|error| cli.fail(error), |response| cli.answer(&response, None)))
}

impl<'a> CliClient<'a> {
    fn new(context: &'a GlobalArgs, command: &CallCommand) -> Result<Self> {
        let usual = limits::DEFAULT_TIMEOUT;
        let (connection, timeout) = match command {
            CallCommand::Write(write) => (&write.connection, usual),
            CallCommand::Transact(transact) => (&transact.connection, usual),
            CallCommand::Read(read) => (&read.connection, usual),
            CallCommand::Search(search) => (&search.connection, usual),
            CallCommand::Scan(scan) => (&scan.connection, usual),
            CallCommand::Watch(watch) => (&watch.connection, usual),
            // The archive is the last store to see a write.
            CallCommand::History(history) => (&history.connection, 4 * usual),
            CallCommand::Verify(connection) => (connection, limits::TIMEOUT),
        };
        let cluster = context.load_cluster()?;
        let (connection, stays_home) = match command {
            CallCommand::Write(write) => write.connection(&cluster),
            _ => (connection.clone(), false),
        };
        let (client, origin) = connection.client(&cluster, timeout, stays_home)?;
        Ok(Self { context, cluster, client, origin })
    }

    /// The bar is drawn only on a terminal, and only if the stores take a while.
    async fn verify(&self) -> Result<CallResponse, Error> {
        let style = ProgressStyle::with_template("reading every store {bar:30} {pos}% {elapsed}");
        let bar = ProgressBar::new(100).with_style(style.expect("the template is well formed"));
        self.client.verify_with_progress(|percent| bar.set_position(percent.into())).await
    }

    fn answer(&self, response: &CallResponse, scan: Option<meridian_model::ScanQuestion>) -> Exit {
        let _ = if self.context.json {
            crate::output::json_line(&json::ResponseBody(response, &self.cluster, scan))
        } else {
            crate::output::line(show::response(response, &self.cluster, scan).trim_end())
        };
        match &response.reply {
            Reply::Transact(Outcome::Rejected { .. } | Outcome::Declined { .. }) => Exit::Rejected,
            Reply::Transact(Outcome::Expired { .. }) => Exit::Error,
            Reply::Verify { copies, .. } if !verify::is_sound(copies) => Exit::Error,
            _ => Exit::Success,
        }
    }

    fn fail(&self, error: Error) -> Exit {
        let (cause, id, exit) = match error {
            Error::Failed(cause) => (cause, None, Exit::Error),
            Error::Unknown { cause, prepared } => {
                (cause, prepared.request().call.idempotency_key().cloned(), Exit::Unknown)
            }
            other => return self.context.fail(&other.into()),
        };
        crate::output::note(format_args!("error: {cause}"));
        let mut json = json::error(&cause);
        if let Some(IdempotencyKey { id, stamp, .. }) = id.filter(|_| cause.code != Code::TooOld) {
            let RequestId { client, sequence } = &id;
            let option = stamp.map_or(String::new(), |stamp| format!(" --stamp {stamp}"));
            crate::output::note(format_args!(
                "to find out, repeat the command with --id {client}:{sequence}{option}"
            ));
            json["id"] = serde_json::json!(id);
            stamp.inspect(|stamp| json["id"]["stamp"] = stamp.to_string().into());
        }
        if self.context.json {
            self.context.print(&json, "");
        }
        exit
    }
}
