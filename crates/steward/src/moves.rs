//! Judges when a stage of a move is over, and when to give the move up.
//!
//! **A role's old holder is let go only when others hold all that it did.** So once it has stopped,
//! the steward notes how far every log has come, and waits for those that remain to pass that.

use std::time::Duration;

use meridian_model::cluster::{Membership, Move, RoleName, Stage, Version};
use meridian_model::{Cluster, FoldNumber, Index, Instant, LogPoint, Peer, StoreKind};
use meridian_protocol::planted::Bug;

use crate::census::Census;
use crate::placement::is_stream;
use crate::{NodeReport, REPAIR_AFTER, RoleReport};

/// For followers to find the new leader, and for calls in progress to end.
const HANDOVER: Duration = Duration::from_millis(500);
/// How long a stage may be held up while giving the role back would end the wait.
const PATIENCE: Duration = Duration::from_secs(10);
/// The same while the group can commit nothing. It is longer than a report may be late.
const WITHOUT_QUORUM: Duration = Duration::from_secs(2);
/// A successor is given callers only once it is within so many folds of the old holder.
pub(crate) const CAUGHT_UP_FOLDS: u64 = 100;
/// How many roles one node fills at once, so that it has capacity left for those that it serves.
const PLANNED_AT_ONCE: usize = 2;
const REPAIRS_AT_ONCE: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Wait,
    /// Wait, and ask this store to save this fold.
    AwaitSave(Peer, FoldNumber),
    Advance,
    /// Give the role back, and queue the move again.
    Retry,
    Abandon,
}

/// How far the logs had come at some time after the old holder had stopped.
#[derive(Debug)]
struct Barrier {
    /// For each of the role's groups.
    records: Vec<Index>,
    fold: FoldNumber,
}

/// One stage of one move, since this steward first saw it.
#[derive(Debug)]
pub(crate) struct StageWatch {
    pub(crate) subject: Move,
    since: Instant,
    version: Version,
    /// When the other replicas of its group were last all refilled.
    was_whole: Instant,
    /// When the old holder was first known to have stopped, or to be absent.
    stopped: Option<Instant>,
    barrier: Option<Barrier>,
    /// The most that a draining replica's group is known to have committed, and since when.
    committed: (Index, Instant),
}

#[derive(Clone, Copy)]
pub(crate) struct Situation<'a> {
    pub(crate) now: Instant,
    pub(crate) cluster: &'a Cluster,
    pub(crate) census: &'a Census,
    /// The steward's own.
    pub(crate) hub: Option<&'a RoleReport>,
    pub(crate) repair_after: Duration,
    pub(crate) linger: Duration,
}

impl Situation<'_> {
    pub(crate) fn is_dead(&self, node: usize) -> bool {
        self.census.is_dead(self.cluster, node, self.repair_after)
    }

    /// Whether a move's old holder is taken to be gone for good. An operator who is removing a stream's node
    /// waits no longer for that than a repair does by default.
    pub(crate) fn gives_up(&self, Move { role, from, .. }: Move) -> bool {
        let is_leaving = self.cluster.membership(from) == Membership::Leaving;
        self.is_dead(from)
            || (is_stream(role)
                && is_leaving
                && self.census.is_dead(self.cluster, from, REPAIR_AFTER))
    }

    /// Whether the log has all that one of a node's old folders does. `None` while the hub cannot tell.
    pub(crate) fn log_has(&self, report: &NodeReport, leftover: RoleName) -> Option<bool> {
        let Some(&point) = report.leftover_points.get(&leftover) else { return Some(true) };
        let (history, timeline) = (self.hub?.history.as_ref()?, self.hub?.certified_timeline());
        let end = history.end();
        let end = LogPoint { timeline: end.timeline.max(timeline.unwrap_or_default()), ..end };
        if history.contradicts(point) || end.rules_out(point) {
            return Some(false);
        }
        // A hub on a full disk may stay behind until this folder goes. But if the role had left by a fold
        // of the folder's own timeline, the log has that timeline through the role's end.
        let has_left_since = point.timeline == self.cluster.version().timeline;
        (point.position <= end.position || has_left_since).then_some(true)
    }

    /// Whether the role's node is known to be low on space.
    pub(crate) fn is_out_of_room(&self, role: Peer) -> bool {
        let disk = self.cluster.host(role).and_then(|node| self.census.report(node)?.disk.as_ref());
        disk.is_some_and(|it| it.spare_bytes == 0)
    }

    /// Whether a store has data, on such a node. It stops once that is full, and then never counts as refilled.
    pub(crate) fn lacks_only_room(&self, store: Peer) -> bool {
        let report = self.census.role(self.cluster, store);
        self.is_out_of_room(store) && report.is_some_and(|it| it.kept > FoldNumber::ZERO)
    }

    /// Whether an old set may make room for this copy. One that could not be replayed must be known to be whole.
    pub(crate) fn may_make_room_for(&self, store: Peer) -> bool {
        let is_whole = self.census.role(self.cluster, store).is_some_and(|it| it.continues_in_log);
        let is_replayable = matches!(store, Peer::Store { kind, .. } if kind.is_replayable());
        self.lacks_only_room(store) && (is_replayable || is_whole)
    }
}

impl StageWatch {
    pub(crate) fn new(subject: Move, now: Instant, version: Version) -> Self {
        let (stopped, barrier, committed) = (None, None, (Index::default(), now));
        Self { subject, since: now, version, was_whole: now, stopped, barrier, committed }
    }

    /// `planned` is the cluster with the decisions so far.
    pub(crate) fn decide(&mut self, at: Situation<'_>, planned: &Cluster) -> Decision {
        let (Situation { now, cluster, census, .. }, it) = (at, self.subject);
        let is_whole = self.survivors(cluster).all(|peer| census.is_refilled(cluster, peer));
        if is_whole {
            self.was_whole = now;
        }
        let groups =
            self.survivors(cluster).filter_map(|it| census.role(cluster, it)?.groups.first());
        if let Some(most) = groups.map(|it| it.committed).max().filter(|it| *it != self.committed.0)
        {
            self.committed = (most, now);
        }
        let can_go_back = census.report(it.from).is_some();
        let is_needless_repair = it.is_repair
            && can_go_back
            && cluster.membership(it.from) == Membership::Member
            && !self.may_have_the_last_copy(at);
        let is_unwanted = cluster.membership(it.to) != Membership::Member || is_needless_repair;
        let is_now_a_repair = self.has_become_a_repair(at);
        let is_awaited = !is_unwanted && self.may_have_the_last_copy(at);
        let is_void = is_unwanted || cluster.may_number_successor(it.role, it.to).is_err();
        if (at.is_dead(it.to) && !is_awaited) || (is_void && !it.has_begun()) {
            return Decision::Abandon;
        } else if is_now_a_repair
            || (it.has_begun()
                && (can_go_back || (it.stage == Stage::HandingOver && !is_awaited))
                && self.is_held_up(at)
                && (is_unwanted || !self.fills_in_nobodys_way(cluster)))
        {
            return Decision::Retry;
        }
        let is_over = match it.stage {
            Stage::Queued => is_whole && self.may_begin(at, planned),
            Stage::HandingOver => self.has_handed_over(at) && self.can_be_spared(at),
            Stage::Draining if Bug::SkipDrain.is_planted() => true,
            Stage::Draining => self.has_drained(at),
            Stage::Joining => is_whole && self.has_joined(at),
        };
        match (it.successor, &self.barrier) {
            _ if is_over => Decision::Advance,
            (Some(store), Some(barrier)) => Decision::AwaitSave(store, barrier.fold.next()),
            _ => Decision::Wait,
        }
    }

    /// The old copy still serves, so another try would only use up one of the shard's few numbers.
    fn fills_in_nobodys_way(&self, cluster: &Cluster) -> bool {
        let Move { role, stage, .. } = self.subject;
        let is_alike = |it: &&Move| RoleName::from(it.role) == role.into();
        let mut alike = cluster.moves().iter().filter(is_alike);
        matches!(role, Peer::Store { .. })
            && stage == Stage::Joining
            && alike.all(|it| it.role == role || it.role.region() != role.region())
    }

    /// A new stream waits for the old one unless its move is a repair, so that may have to begin again as one.
    fn has_become_a_repair(&self, at: Situation<'_>) -> bool {
        let Move { role, successor, stage, is_repair, .. } = self.subject;
        let new = successor.and_then(|it| at.census.role(at.cluster, it));
        let awaits_old_stream =
            is_stream(role) && stage == Stage::Joining && new.is_some_and(|it| !it.is_refilled);
        (stage == Stage::Queued || awaits_old_stream) && !is_repair && at.gives_up(self.subject)
    }

    /// Whether the group has committed nothing without its draining replica, for all the probes. The others
    /// may look sound, though one's disk hangs or they cannot reach each other.
    pub(crate) fn has_stalled_its_group(&self, now: Instant) -> bool {
        self.subject.has_stopped_a_replica() && now - self.committed.1 >= PATIENCE
    }

    /// Whether the new node may have all that is left of a shard. An earlier try may have filled it, so
    /// the stage matters only for the kinds that can be replayed from the archive.
    fn may_have_the_last_copy(&self, at: Situation<'_>) -> bool {
        let Move { role, successor, stage, .. } = self.subject;
        let Peer::Store { kind, .. } = role else { return false };
        let is_filled = matches!(stage, Stage::HandingOver | Stage::Draining);
        (is_filled || matches!(kind, StoreKind::Archive | StoreKind::Stream))
            && !at.census.is_refilled(at.cluster, role)
            && at.cluster.siblings(role).iter().all(|copy| Some(*copy) == successor)
    }

    /// The other replicas of its regional group. A store or a gateway has none.
    fn survivors(&self, cluster: &Cluster) -> impl Iterator<Item = Peer> + use<> {
        let role = self.subject.role;
        cluster.lanes().map(move |lane| role.in_lane(lane)).filter(move |peer| *peer != role)
    }

    /// A node's report, if it is from this stage.
    fn report<'a>(&self, at: Situation<'a>, node: usize) -> Option<&'a NodeReport> {
        at.census.report(node).filter(|report| report.version >= self.version)
    }

    fn role<'a>(&self, at: Situation<'a>, peer: Peer) -> Option<&'a RoleReport> {
        self.report(at, at.cluster.host(peer)?)?.role(peer)
    }

    fn is_held_up(&self, at: Situation<'_>) -> bool {
        let Move { role, to, stage, .. } = self.subject;
        // A survivor that has restarted has no quorum without the old holder, until the new one counts.
        // One that only stands in needs both survivors, but may have fenced off the old holder. So it is
        // kept for as long as both may yet vote.
        let is_lost = |peer| {
            self.role(at, peer).is_some_and(|it| it.lacks_a_vote)
                || at.cluster.host(peer).is_some_and(|host| at.is_dead(host))
        };
        let lacks_a_voter = stage != Stage::Joining
            || (self.role(at, role).is_some_and(|it| it.is_empty)
                && self.survivors(at.cluster).chain([role]).any(is_lost));
        at.census.silence(to) >= PATIENCE
            || self.has_stalled_its_group(at.now)
            || (lacks_a_voter && at.now - self.was_whole >= WITHOUT_QUORUM)
    }

    fn may_begin(&self, at: Situation<'_>, planned: &Cluster) -> bool {
        let Move { role, from, to, is_repair, .. } = self.subject;
        let filling = planned.moves().iter().filter(|it| it.to == to && it.has_begun());
        let most = if is_repair { REPAIRS_AT_ONCE } else { PLANNED_AT_ONCE };
        // Any copy of a shard can go on from another's folder, but a replica's votes are its own.
        let is_clear =
            |it: &NodeReport| role.lane().is_none() || !it.leftovers.contains(&role.into());
        let is_recovering = role.lane().is_some()
            && !at.census.is_absent(from)
            && !self.role(at, role).is_some_and(|it| it.is_refilled);
        filling.count() < most && self.report(at, to).is_some_and(is_clear) && !is_recovering
    }

    fn has_handed_over(&self, at: Situation<'_>) -> bool {
        let (Move { role, from, .. }, waited) = (self.subject, at.now - self.since);
        let leads = |it: &RoleReport| it.groups.iter().any(|group| group.leads);
        let is_done = at.census.all_report(|_, report| report.version >= self.version)
            && !self.role(at, role).is_some_and(leads);
        at.census.is_absent(from) || waited >= if is_done { HANDOVER } else { PATIENCE }
    }

    /// Those that are to carry on must have answered the very last poll, and not just be not yet absent.
    fn can_be_spared(&self, at: Situation<'_>) -> bool {
        let is_prompt = |node| at.census.silence(node).is_zero();
        let mut heirs = self.survivors(at.cluster).chain(self.subject.successor);
        // Its folder is deleted at the end, and only an operator can choose between two histories.
        let is_diverged =
            at.census.role(at.cluster, self.subject.role).is_some_and(|it| it.is_diverged);
        !is_diverged
            && heirs.all(|heir| {
                self.role(at, heir).is_some_and(|it| it.is_refilled)
                    && at.cluster.host(heir).is_some_and(is_prompt)
            })
    }

    fn has_drained(&mut self, at: Situation<'_>) -> bool {
        let Move { from, successor, .. } = self.subject;
        if at.census.is_absent(from) || self.report(at, from).is_some() {
            self.stopped.get_or_insert(at.now);
        }
        let heirs = self.survivors(at.cluster).chain(successor);
        let heirs = heirs.map(|heir| self.role(at, heir).filter(|it| it.is_refilled));
        let Some((heirs, stopped)) = heirs.collect::<Option<Vec<_>>>().zip(self.stopped) else {
            return false;
        };
        // An absent host may be running yet, but a node with this version no longer hears the role.
        let is_fenced =
            |asked, report: &NodeReport| asked > stopped && report.version >= self.version;
        if self.barrier.is_none() && at.census.all_report(is_fenced) {
            let last = |nth: usize| {
                heirs.iter().filter_map(|it| it.groups.get(nth)).map(|it| it.last).max()
            };
            let fold = at.census.last_fold();
            self.barrier = Some(Barrier { records: (0..).map_while(last).collect(), fold });
        }
        let Some(Barrier { records, fold }) = &self.barrier else { return false };
        heirs.iter().all(|heir| {
            heir.kept > *fold
                && heir.groups.iter().zip(records).all(|(it, last)| it.committed > *last)
        })
    }

    fn has_joined(&self, at: Situation<'_>) -> bool {
        let Move { role, successor, .. } = self.subject;
        let Some(new) = self.role(at, successor.unwrap_or(role)) else { return false };
        // Under a load that leaves every copy behind, it need only be as good as the one that it replaces.
        let old = at.census.role(at.cluster, role).map_or(FoldNumber::ZERO, |old| old.reached);
        new.is_refilled && new.reached + CAUGHT_UP_FOLDS >= old
    }
}
