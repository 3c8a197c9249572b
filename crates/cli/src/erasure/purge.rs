//! `meridian purge` and `meridian erasure status`.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_admin::{ClusterStatus, Purge, confirm};
use meridian_api::verify;
use meridian_client::Client;
use meridian_model::api::At;
use meridian_model::cluster::Membership;
use meridian_model::query::EntityState;
use meridian_model::{Cluster, Date, Erasure, Key, Position, Selection, erasure, limits};
use serde_json::json;

use crate::calls::ConnectionArgs;
use crate::changes::{name_obstacles, show_new};
use crate::context::{Exit, GlobalArgs};
use crate::output::note;
use crate::retention::Age;

const SHOW_EVERY: Duration = Duration::from_secs(5);
/// So many histories are fetched at once, and so many entities are read in one call.
const AT_ONCE: usize = 16;
const LISTED_KEYS: usize = 10;

#[derive(clap::Args)]
#[command(
    after_help = "It needs room for a second copy of every store, and may be run again after any \
interruption. See docs/guide/erasure.md."
)]
pub(crate) struct PurgeArgs {
    /// Purge what was erased by then: `now`, an age such as 12h, or a time such as 2027-01-05T14:30:00Z.
    /// Watches from before the last such erasure become too old
    #[arg(long, value_name = "TIME", default_value = "1d")]
    through: Cutoff,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Args)]
pub(crate) struct StatusArgs {
    /// Exit with 1 if any erasure that is older than this, such as 30d, has yet to be purged
    #[arg(long, value_name = "AGE")]
    within: Option<Age>,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(Clone, Copy)]
struct Cutoff(Date);

impl Cutoff {
    fn ago(Age(age): Age) -> Self {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        Self(Date::ZERO + now.saturating_sub(age.unwrap_or(Duration::MAX)))
    }
}

impl FromStr for Cutoff {
    type Err = String;

    /// `now` is later than any date, since the cluster's clocks may be ahead of this machine's.
    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "now" => Ok(Self(Date::NEVER)),
            _ if text.contains(['-', ':']) => {
                text.parse().map(Self).map_err(|why| format!("{why}"))
            }
            _ => text.parse().map(Self::ago),
        }
    }
}

/// The ledger, and how far the cluster is known to be purged.
struct Ledger {
    client: Client,
    /// Each entity's last erasure.
    erasures: Vec<Erasure>,
    purged_through: Position,
}

impl Ledger {
    async fn read(cluster: &Arc<Cluster>, connection: &ConnectionArgs) -> Result<Self> {
        let (client, _) = connection.client(cluster, limits::TIMEOUT, false)?;
        let erasures = client.erasures("").at(At::Latest).limit(limits::PAGE).all().await?;
        // A restored history was purged before it was backed up. The archive's own set counts only once
        // its purge has ended.
        let status = ClusterStatus::take(cluster).await;
        let own = status.cluster.serving(meridian_model::StoreKind::Archive).purged_through;
        let told = status.newest_gateway().and_then(|(_, it)| it.caveats.as_ref());
        let inherited = told.map(|it| it.purged_through).filter(|_| own.is_zero());
        let purged_through = cluster.purged_through().max(inherited.unwrap_or_default());
        Ok(Self { client, erasures, purged_through })
    }

    fn unpurged(&self) -> impl Iterator<Item = &Erasure> {
        self.erasures.iter().filter(|it| it.position > self.purged_through)
    }

    /// For each entity, the last erasure by the cutoff, unless that has been purged.
    async fn due(&self, Cutoff(cutoff): Cutoff) -> Result<Vec<Erasure>> {
        let last_due = async |last: &Erasure| -> Result<Option<Erasure>> {
            if last.erased_at <= cutoff {
                return Ok(Some(last.clone()));
            }
            // Erasing an entity again must not put off the purge of its earlier values.
            let changes = self.client.history(erasure::ledger_key(&last.entity)).all().await?;
            let mut earlier = changes.iter().rev().filter_map(|change| {
                let mut state = EntityState::default();
                state.apply(change.position, &change.write);
                Erasure::from_ledger(&state)
            });
            Ok(earlier.find(|it| it.erased_at <= cutoff && it.position > self.purged_through))
        };
        let found = stream::iter(self.unpurged().map(last_due)).buffered(AT_ONCE);
        Ok(found.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// The erased entities that exist. A cut-off region's backlog may have written one again.
    async fn written_again(&self) -> Result<Vec<Key>> {
        let mut found = Vec::new();
        for some in self.erasures.chunks(AT_ONCE) {
            let wanted = some.iter().map(|it| (it.entity.clone(), Selection::All));
            let entities = self.client.read(wanted, At::Recent).await?.entities.into_iter();
            let existing = entities.filter(|(_, it)| it.cells.iter().any(|it| it.value.is_some()));
            found.extend(existing.map(|(key, _)| key));
        }
        Ok(found)
    }
}

pub(crate) async fn purge(context: &GlobalArgs, args: PurgeArgs) -> Result<Exit> {
    let known = context.load_cluster()?;
    name_obstacles(&known);
    let cluster = Arc::new(confirm(&known).await?);
    let ledger = Ledger::read(&cluster, &args.connection).await?;
    let due = ledger.due(args.through).await?;
    let (mut shown, mut shown_at) = (BTreeSet::new(), None::<Instant>);
    let mut show = |waits: Vec<String>| {
        if !waits.is_empty() && shown_at.is_none_or(|at| at.elapsed() >= SHOW_EVERY) {
            shown_at = Some(Instant::now());
            show_new(abridged(waits), &mut shown);
        }
    };
    let wanted = due.iter().map(|it| it.position).max().unwrap_or_default();
    let mut purge = Purge::begin(&cluster, wanted, &mut show).await?;
    let through = purge.through;
    if through.is_zero() {
        let text = format!("Nothing is due to be purged. {}", left(ledger.unpurged().count()));
        context.print(&json!({"purged_through": ledger.purged_through, "purged": 0}), &text);
        return Ok(Exit::Success);
    }
    purge.replace_sets().await?;
    context.remember(purge.cluster());
    if through > cluster.purged_through() {
        note(format_args!("verifying the new shards"));
        let copies = ledger.client.verify().await.context("cannot verify the new shards")?.copies;
        ensure!(verify::is_sound(&copies), "the new shards are not sound: see `meridian verify`");
    }
    let cluster = purge.clear_nodes().await?;
    context.remember(&cluster);

    let purged = ledger.unpurged().filter(|it| it.position <= through).count();
    let nodes = cluster.nodes().iter().enumerate();
    let removed = nodes.filter(|(node, _)| cluster.membership(*node) == Membership::Removed);
    let removed = Vec::from_iter(removed.map(|(_, node)| node.name.as_str()));
    let mut text = format!(
        "No node has a value that was erased through position {through}. {}\n\
         Back up to a new folder, and then delete the older backups.\n",
        left(ledger.unpurged().count() - purged)
    );
    if cluster.nodes().iter().any(|node| node.postgres.is_some()) {
        text += "PostgreSQL keeps deleted rows in its files until `VACUUM FULL`, and in its WAL.\n";
    }
    if !removed.is_empty() {
        text += &format!("Wipe the disks of the nodes that were removed: {}.", removed.join(", "));
    }
    let json = json!({"purged_through": through, "purged": purged, "removed_nodes": removed});
    context.print(&json, &text);
    Ok(Exit::Success)
}

pub(crate) async fn status(context: &GlobalArgs, args: StatusArgs) -> Result<Exit> {
    let cluster = Arc::new(confirm(&context.load_cluster()?).await?);
    let ledger = Ledger::read(&cluster, &args.connection).await?;
    let overdue = match args.within {
        Some(age) => ledger.due(Cutoff::ago(age)).await?,
        None => Vec::new(),
    };
    let overdue = Vec::from_iter(overdue.into_iter().map(|it| it.entity));
    let (all, unpurged) = (ledger.erasures.len(), ledger.unpurged().count());
    let oldest = ledger.unpurged().map(|it| it.erased_at).min();
    let again = ledger.written_again().await?;
    let mut lines = vec![format!("erased entities: {all}, of which not yet purged: {unpurged}")];
    lines.extend(oldest.map(|date| format!("the oldest of those was last erased at {date}")));
    for (what, keys) in [("OVERDUE", &overdue), ("written again since", &again)] {
        let keys = abridged(keys.iter().map(Key::to_string).collect());
        lines.extend((!keys.is_empty()).then(|| format!("{what}: {}", keys.join(", "))));
    }
    let json = json!({
        "erased": all,
        "unpurged": unpurged,
        "purged_through": ledger.purged_through,
        "oldest_unpurged": oldest.map(|date| date.to_string()),
        "overdue": overdue,
        "written_again": again,
    });
    context.print(&json, &lines.join("\n"));
    Ok(if overdue.is_empty() { Exit::Success } else { Exit::Error })
}

fn left(count: usize) -> String {
    match count {
        0 => "No erasure is left.".into(),
        1 => "One later erasure is left.".into(),
        _ => format!("{count} later erasures are left."),
    }
}

fn abridged(mut lines: Vec<String>) -> Vec<String> {
    let more = lines.split_off(LISTED_KEYS.min(lines.len())).len();
    lines.extend((more > 0).then(|| format!("and {more} more")));
    lines
}
