//! Judges when, in one region, a set of shards is built, and when the set that it replaced can go.
//!
//! A stripe trims its log behind whichever set it takes to serve. So **the old set goes only once the
//! new one has saved past all that the logs had reached when the last node learned of the switch.**

use std::time::Duration;

use meridian_model::cluster::{SetStage, ShardSet, Version};
use meridian_model::{FoldNumber, Instant, Peer, Region, StoreKind};
use meridian_protocol::planted::Bug;

use crate::comparison::Comparison;
use crate::moves::{CAUGHT_UP_FOLDS, Situation};
use crate::{NodeMessage, RoleReport};

/// A watch asks again at once, so a stream is kept for only this fraction of the time that an index is.
const STREAM_LINGER_DIVISOR: u32 = 10;

/// How long a retiring set is kept after its last page, if an index is kept for `linger`.
pub fn linger_of(kind: StoreKind, linger: Duration) -> Duration {
    linger / if kind == StoreKind::Stream { STREAM_LINGER_DIVISOR } else { 1 }
}

/// One stage of one set, since this steward first saw it.
#[derive(Debug)]
pub(crate) struct SetWatch {
    version: Version,
    barrier: Option<FoldNumber>,
    /// When every copy of the set had last reported.
    all_reported: Instant,
    /// When none of its nodes was last low on space.
    had_room: Instant,
    pub(crate) comparison: Comparison,
}

impl SetWatch {
    pub(crate) fn new(at: Situation<'_>) -> Self {
        Self {
            version: at.cluster.version(),
            barrier: None,
            all_reported: at.now,
            had_room: at.now,
            comparison: Comparison::default(),
        }
    }

    /// Whether one of its nodes has long had no room to spare. No build is planned on such a node, since
    /// the roles that serve there stop once it is full.
    pub(crate) fn has_run_out_of_room(&mut self, at: Situation<'_>, set: &ShardSet) -> bool {
        if !at.cluster.copies_in(set).any(|copy| at.is_out_of_room(copy)) {
            self.had_room = at.now;
        }
        at.now - self.had_room >= at.repair_after
    }

    pub(crate) fn is_over(
        &mut self,
        at: Situation<'_>,
        (set, region): (&ShardSet, Region),
        orders: &mut Vec<(usize, NodeMessage)>,
    ) -> bool {
        let reports = |set| {
            let is_wanted = |it: &Peer| it.region() == region && at.cluster.is_incumbent(*it);
            let copies = at.cluster.copies_in(set).filter(is_wanted);
            Vec::from_iter(copies.map(|copy| at.census.role(at.cluster, copy)))
        };
        let (own, serving) = (reports(set), reports(at.cluster.serving(set.kind)));
        if set.stage == SetStage::Building {
            return Bug::SwitchUnbuilt.is_planted()
                || (is_built(&own, &serving) && self.comparison.passes(at, (set, region), orders));
        }
        if own.iter().all(Option::is_some) {
            self.all_reported = at.now;
        }
        // A silent copy may have been read until it fell silent, and its readers may be waiting for it.
        // A purge does not wait on such a guess, since each restart would begin that wait again.
        let has_readers = matches!(set.kind, StoreKind::Index | StoreKind::Stream)
            && !at.cluster.awaits_purge(set);
        let silent_for = has_readers.then(|| at.now - self.all_reported);
        let is_read = |copy: &Option<&RoleReport>| {
            copy.map_or(silent_for, |it| it.unread_for)
                .is_some_and(|it| it < linger_of(set.kind, at.linger))
        };
        Bug::SwitchUnbuilt.is_planted()
            || self.have_taken_over(at, &serving, &own, orders)
                && !own.iter().any(is_read)
                && !own.iter().flatten().any(|it| it.is_diverged)
    }

    fn have_taken_over(
        &mut self,
        at: Situation<'_>,
        heirs: &[Option<&RoleReport>],
        old: &[Option<&RoleReport>],
        orders: &mut Vec<(usize, NodeMessage)>,
    ) -> bool {
        if self.barrier.is_none() && at.census.all_report(|_, it| it.version >= self.version) {
            self.barrier = Some(at.census.last_fold());
        }
        let Some(barrier) = self.barrier else { return false };
        for heir in heirs.iter().flatten().filter(|heir| heir.kept <= barrier) {
            let save = NodeMessage::Save(heir.peer, barrier.next());
            orders.extend(at.cluster.host(heir.peer).map(|node| (node, save)));
        }
        let is_safe = |it: &RoleReport| {
            (it.is_refilled && it.kept > barrier) || is_excused_from_saving(at, it, old)
        };
        heirs.iter().all(|heir| heir.is_some_and(is_safe))
    }
}

/// A copy on a full disk saves no more until the old set has gone. It need not, if no old copy has saved
/// more than it has, or than the archive that it could replay.
fn is_excused_from_saving(
    at: Situation<'_>,
    heir: &RoleReport,
    old: &[Option<&RoleReport>],
) -> bool {
    let Situation { cluster, census, .. } = at;
    let is_past_old =
        |it: &RoleReport| old.iter().all(|old| old.is_some_and(|old| it.kept >= old.kept));
    let is_archived = |shard| {
        let mut copies = cluster.holders(heir.peer.region(), shard);
        copies.any(|copy| census.role(cluster, copy).is_some_and(is_past_old))
    };
    let could_replay = !matches!(heir.peer, Peer::Store { kind: StoreKind::Archive, .. })
        && cluster.serving(StoreKind::Archive).roles().all(is_archived);
    at.may_make_room_for(heir.peer) && (is_past_old(heir) || could_replay)
}

/// Whether some shard is known to have no whole copy in the region.
pub(crate) fn lacks_a_shard(at: Situation<'_>, (set, region): (&ShardSet, Region)) -> bool {
    let Situation { cluster, census, .. } = at;
    let is_held = |shard| cluster.holders(region, shard).any(|it| census.is_refilled(cluster, it));
    census.all_report(|_, _| true) && !set.roles().all(is_held)
}

/// Under a load that leaves every copy behind, the new ones need only be as good as the slowest old one.
fn is_built(new: &[Option<&RoleReport>], old: &[Option<&RoleReport>]) -> bool {
    let sound = old.iter().flatten().filter(|it| it.is_refilled);
    let slowest = sound.map(|it| it.reached).min().unwrap_or_default();
    let is_ready = |it: &RoleReport| it.is_refilled && it.reached + CAUGHT_UP_FOLDS >= slowest;
    new.iter().all(|copy| copy.is_some_and(is_ready))
}
