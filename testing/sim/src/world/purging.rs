//! What a purge asks of the roles, and the checks that look at their disks and stores directly.

use meridian_model::query::{Query, QueryAnswer, Search};
use meridian_model::{Peer, Position, StoreKind};
use meridian_protocol::LogCut;

use super::{Backup, SimProcess, SimRole, World};
use crate::purges::{Secrets, secrets_in};

impl World {
    /// Returns whether the replica's disk is clean through this position.
    pub(crate) fn purge_log(&mut self, replica: Peer, through: Position, cut: &LogCut) -> bool {
        let pid = self.pid(replica);
        let SimProcess { volatile, tapes, .. } = &mut self.processes[pid];
        let Some(SimRole::Log(role)) = volatile.as_mut().map(|it| &mut it.hosted) else {
            return false;
        };
        role.purge(through, cut);
        tapes.image().clean_through() >= through
    }

    /// It starts again at once. One that is not running keeps its disk.
    pub(crate) fn empty_store(&mut self, store: Peer) {
        if self.status(store).is_some() {
            self.crash(store);
            self.swap_disk(store, Backup::default());
            self.restart(store);
        }
    }

    /// Each folder of a present node that has any of the secrets that were erased through this position,
    /// with one of them.
    pub(crate) fn places_of_erased_secrets(&self, through: Position) -> Vec<(Peer, String)> {
        let erased = self.oracle.erased_secrets(through);
        self.present_folders().filter_map(|it| find_any(it, &erased)).collect()
    }

    /// A copy may overwrite a secret before the purge ends, but a real disk would keep pieces of it.
    pub(crate) fn check_new_copies(&self, through: Position, erased: &Secrets) {
        let is_new = |SimProcess { peer, cluster, .. }: &&SimProcess| {
            cluster.is_being_built(*peer) && cluster.purge_of(*peer) >= through
        };
        let found = self.present_folders().filter(is_new).find_map(|it| find_any(it, erased));
        assert_eq!(
            found, None,
            "a copy that is purged through {through} was given an erased value"
        );
    }

    /// Of every copy of an index, whether or not its set serves.
    pub(crate) fn check_order_of_hits(&self) {
        for SimProcess { peer, cluster, volatile, .. } in self.present_folders() {
            let Some(running) = volatile.as_ref().filter(|it| it.status.is_refilled()) else {
                continue;
            };
            let (SimRole::Store(_, store), Some(set)) = (&running.hosted, cluster.set_of(*peer))
            else {
                continue;
            };
            if set.kind == StoreKind::Index && set.attributes.is_indexed("status") {
                let equals = vec![("status".into(), "loaded".into())];
                let search = Search { equals, ..Search::default() };
                let at = store.applied().position;
                let answer = store.answer(at, &Query::Search { search, after: None, limit: 100 });
                if let Ok(QueryAnswer::Hits { hits, .. }) = answer {
                    self.oracle.check_order_of_hits((*peer, set), at, &hits);
                }
            }
        }
    }
}

fn find_any(
    SimProcess { peer, tapes, rows, .. }: &SimProcess,
    wanted: &Secrets,
) -> Option<(Peer, String)> {
    let contents = tapes.image().contents().into_iter().chain(rows.contents());
    let secret = contents.flat_map(|it| secrets_in(&it)).find(|it| wanted.contains(it))?;
    Some((*peer, String::from_utf8_lossy(&secret).into()))
}
