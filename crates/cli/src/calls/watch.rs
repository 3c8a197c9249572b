//! `meridian watch`.

use std::ops::ControlFlow;

use meridian_api::{json, watch};
use meridian_client::{Error, Event, Start};
use meridian_model::api::Reply;
use meridian_model::query::KeyFilter;
use meridian_model::{Buckets, Key, Position, ScanQuestion};

use super::syntax;
use super::{CliClient, ConnectionArgs, query, show};
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian watch --prefix shipment/ --after 800")]
pub(crate) struct WatchArgs {
    /// Only this entity
    #[arg(long, value_parser = syntax::key)]
    entity: Option<Key>,
    /// Only keys that start like this
    #[arg(long, value_parser = syntax::key)]
    prefix: Option<Key>,
    /// Only one of N equal shares of the entities, from 0/N
    #[arg(long, value_name = "I/N", value_parser = watch::share)]
    share: Option<Buckets>,
    /// Resume after this position [default: the present]
    #[arg(long, value_name = "POSITION")]
    after: Option<u64>,
    /// First list the matching entities, then follow from there
    #[arg(long, conflicts_with = "after")]
    snapshot: bool,
    /// Show each entity's new state with each write; without this or --marks, a write with an as_of ends the watch
    #[arg(long)]
    values: bool,
    /// Show writes with an as_of, though they may have lost; a snapshot then has removed attributes' marks
    #[arg(long)]
    marks: bool,
    /// Also show how far the log has come when nothing matches
    #[arg(long)]
    progress: bool,
    /// Stop after this many entries
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    #[command(flatten)]
    pub(super) connection: ConnectionArgs,
}

impl WatchArgs {
    /// Prints a line of JSON for each event, or a line of text for each write.
    pub(super) async fn run(self, cli: &CliClient<'_>) -> Result<(), Error> {
        let (prefix, buckets) =
            (self.prefix.unwrap_or_default(), self.share.unwrap_or(Buckets::ALL));
        let start = match self.after {
            Some(position) => Start::After(Position(position)),
            None if self.snapshot => Start::Snapshot,
            None => Start::Now,
        };
        // A watch waits out any outage, which is no help to someone whose cluster is not running.
        cli.client.ready().await?;
        let filter = KeyFilter { entity: self.entity, prefix, buckets };
        let (scan, watch) =
            (ScanQuestion::of(&filter, self.marks), cli.client.watch(filter, start));
        let watch = if self.marks { watch.with_marks() } else { watch };
        let mut watch = if self.values { watch.with_values() } else { watch };
        let mut entries = 0;
        while Some(entries) != self.count {
            let reply = match watch.next().await? {
                Event::Progress(_) if !self.progress => continue,
                Event::Progress(through) => {
                    Reply::Events { entries: Vec::new(), through, more: false }
                }
                Event::Snapshot { position, entities, more, partial } => {
                    Reply::Scan { position, entities, more, partial }
                }
                Event::Entry(entry) => {
                    entries += 1;
                    Reply::Events { through: entry.position, entries: vec![entry], more: false }
                }
            };
            if print(cli, reply, scan).is_break() {
                break;
            }
        }
        Ok(())
    }
}

fn print(cli: &CliClient<'_>, reply: Reply, scan: ScanQuestion) -> ControlFlow<()> {
    let step = query::response(&cli.client, reply);
    if cli.context.json {
        let events = json::events(&step, &cli.cluster, scan);
        events.iter().try_for_each(|event| output::json_line(&event.data))
    } else {
        output::line(show::watch_step(&step, &cli.cluster))
    }
}
