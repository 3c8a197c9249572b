//! What a cluster's ledger says is due to be purged, and which erased entities have come back.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_admin::ClusterStatus;
use meridian_client::Client;
use meridian_model::api::{At, Code};
use meridian_model::query::EntityState;
use meridian_model::{Cluster, Date, Erasure, Key, Position, Selection, erasure, limits};

use super::list::ErasureList;
use super::values::newest_values;
use crate::calls::ConnectionArgs;
use crate::retention::Age;

/// So many histories are fetched at once.
const AT_ONCE: usize = 16;
const ATTEMPTS: usize = 10;

#[derive(Clone, Copy)]
pub(super) struct Cutoff(Date);

impl Cutoff {
    pub(super) fn ago(Age(age): Age) -> Self {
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

#[derive(clap::Args)]
pub(super) struct VouchArgs {
    /// The erased keys that are rightly in use again: a file of lines like {"entity": "person/7"}, or
    /// of those keys' lines from `erasure list`, which vouch for no later erasure
    #[arg(long, value_name = "FILE")]
    vouch: Option<PathBuf>,
}

/// For each key, the last erasure after which it may have values.
pub(super) struct Vouched(BTreeMap<Key, Position>);

impl VouchArgs {
    pub(super) fn read(&self) -> Result<Vouched> {
        let list = self.vouch.as_deref().map(ErasureList::read).transpose()?;
        let ErasureList { mut made, wanted, .. } = list.unwrap_or_default();
        made.sort_by_key(|it| it.position);
        let for_good = wanted.into_iter().map(|key| (key, Position(u64::MAX)));
        Ok(Vouched(made.into_iter().map(|it| (it.entity, it.position)).chain(for_good).collect()))
    }
}

impl Vouched {
    /// Those of these entities that nobody has vouched for.
    pub(super) fn others(&self, written_again: &[&Erasure]) -> Vec<Key> {
        let others = written_again.iter().filter(|it| self.0.get(&it.entity) < Some(&it.position));
        others.map(|it| it.entity.clone()).collect()
    }
}

/// The ledger, and how far the cluster is known to be purged.
pub(super) struct Ledger {
    pub(super) client: Client,
    /// Each entity's last erasure.
    pub(super) erasures: Vec<Erasure>,
    pub(super) purged_through: Position,
}

impl Ledger {
    pub(super) async fn read(cluster: &Arc<Cluster>, connection: &ConnectionArgs) -> Result<Self> {
        let (client, _) = connection.client(cluster, limits::TIMEOUT, false)?;
        let erasures = client.erasures("").at(At::Latest).limit(limits::PAGE).all().await?;
        // A restore purges the history that it stages. A gateway of release 0.4.0 adds the archive's own
        // set to that, which counts only once its purge has ended.
        let status = ClusterStatus::take(cluster).await;
        let own = status.cluster.serving(meridian_model::StoreKind::Archive).purged_through;
        let told = status.newest_gateway().and_then(|(_, it)| it.caveats.as_ref());
        let inherited = told.map(|it| it.purged_through).filter(|_| own.is_zero());
        let purged_through = cluster.purged_through().max(inherited.unwrap_or_default());
        Ok(Self { client, erasures, purged_through })
    }

    pub(super) fn unpurged(&self) -> impl Iterator<Item = &Erasure> {
        self.erasures.iter().filter(|it| it.position > self.purged_through)
    }

    /// For each entity, the last erasure by the cutoff, unless that has been purged.
    pub(super) async fn due(&self, Cutoff(cutoff): Cutoff) -> Result<Vec<Erasure>> {
        let found = stream::iter(self.unpurged().map(|last| self.last_due(last, cutoff)));
        let found: Vec<_> = found.buffered(AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().filter(|it| it.position > self.purged_through).collect())
    }

    /// Erasing an entity again must not put off the purge of its earlier values. The last erasure that a
    /// retention has passed is due whatever its date, since it hides any before it.
    async fn last_due(&self, last: &Erasure, cutoff: Date) -> Result<Option<Erasure>> {
        if last.erased_at <= cutoff {
            return Ok(Some(last.clone()));
        }
        let record = erasure::ledger_key(&last.entity);
        for _ in 0..ATTEMPTS {
            let changes = self.client.history(record.clone()).all().await?;
            let mut earlier = changes.iter().rev().filter_map(|change| {
                let mut state = EntityState::default();
                state.apply(change.position, &change.write);
                Erasure::from_ledger(&record, &state)
            });
            let due = earlier.find(|it| it.erased_at <= cutoff);
            let forgotten = changes.iter().find(|it| it.forgotten).map(|it| it.position);
            let Some(floor) = forgotten.filter(|it| due.is_none() && *it > self.purged_through)
            else {
                return Ok(due);
            };
            match self.client.read([(record.clone(), Selection::All)], At::Exactly(floor)).await {
                // The retention has gone further meanwhile.
                Err(error) if error.code() == Some(Code::TooOld) => {}
                read => {
                    return Ok(read?
                        .entities
                        .first()
                        .and_then(|it| Erasure::from_ledger(&record, &it.1)));
                }
            }
        }
        bail!("the retention keeps passing the history of {record:?}: run this again")
    }

    /// The erasures whose entities have a newer value, as from a late scan or a cut-off region's backlog.
    pub(super) async fn written_again(&self) -> Result<Vec<&Erasure>> {
        let keys = Vec::from_iter(self.erasures.iter().map(|it| it.entity.clone()));
        let newest = newest_values(&self.client, &keys, At::Recent).await;
        let newest = newest.context("cannot tell whether any erased entity has come back")?;
        let again = self.erasures.iter().zip(newest).filter(|(it, at)| *at > Some(it.position));
        Ok(again.map(|(erasure, _)| erasure).collect())
    }
}
