//! Gets answers from the stores.
//!
//! [`plans`], [`searches`] and [`digests`] split a query among shards, and merge what comes back. A
//! [`Gather`] is one such query in flight, with every part at the same position. The [`router`]
//! finds a copy to answer each part. Every copy gives the same answer at a position, so the choice
//! affects only the wait.

mod copies;
pub(crate) mod digests;
mod gather;
mod hedges;
mod linger;
pub(crate) mod pages;
mod pings;
pub(crate) mod plans;
mod quiet_filters;
mod retention;
mod router;
pub(crate) mod searches;
mod slots;
mod tail;

use std::collections::BTreeSet;
use std::sync::Arc;

use meridian_flow::Resource;
use meridian_model::query::{Query, QueryAnswer, QueryError, VerifyId};
use meridian_model::{Cluster, Instant, Peer, Position, Region};
use meridian_protocol::{CorrelationId, Effect};
use smallvec::SmallVec;

pub(crate) use self::gather::{Gather, kept_range};
use self::retention::ReaderPositions;
use self::router::QueryRouter;
pub(crate) use self::router::{QueryOwner, QueryTarget, first_budget};
pub use self::slots::SLOTS_BYTES;
use self::tail::TailFollower;
pub(crate) use self::tail::{TAIL, Woken};
use super::CallNumber;
use super::region::RegionState;

pub(crate) type ShardParts = SmallVec<[(QueryTarget, Query); 1]>;
pub(crate) type Answer = Result<QueryAnswer, QueryError>;

pub(crate) struct Stores {
    cluster: Arc<Cluster>,
    router: QueryRouter,
    tail: TailFollower,
    readers: ReaderPositions,
}

impl Stores {
    pub(crate) fn new(
        cluster: Arc<Cluster>,
        home: Region,
        gateway: u16,
        first: CorrelationId,
    ) -> Self {
        let router = QueryRouter::new(&cluster, home, gateway, first);
        Self { cluster, router, tail: TailFollower::default(), readers: ReaderPositions::default() }
    }

    /// Takes a new configuration, in which other shards may serve.
    pub(crate) fn configure(
        &mut self,
        cluster: Arc<Cluster>,
        me: Peer,
        view: &RegionState,
    ) -> Woken {
        let woken = self.drop_tail(view);
        self.router.copies.configure(&cluster, me);
        self.router.linger.configure(cluster.clone());
        self.cluster = cluster;
        woken
    }

    /// The calls that wait for a shard or a copy which the configuration no longer has.
    pub(crate) fn stranded(&self) -> BTreeSet<CallNumber> {
        self.router.stranded_calls(&self.cluster)
    }

    /// The calls that have a costly query. One may come more than once.
    pub(crate) fn costly(&self) -> impl Iterator<Item = CallNumber> {
        self.router.costly_calls()
    }

    /// Forgets all positions, which are now those of another log.
    pub(crate) fn forget_log(&mut self, view: &RegionState) -> Woken {
        self.router.copies.forget();
        self.drop_tail(view)
    }

    /// A position that is still recent, and at which the shards of these parts probably need not
    /// wait.
    pub(crate) fn recent_position(
        &self,
        now: Instant,
        parts: &ShardParts,
        view: &RegionState,
    ) -> Position {
        self.router.nearby(parts).max(view.oldest_recent(now))
    }

    /// The earliest position at which the shard of one of these parts has stopped, if any has.
    pub(crate) fn stopped_at(&self, now: Instant, parts: &ShardParts) -> Option<Position> {
        shards_of(parts).filter_map(|shard| self.router.copies.stopped_at(now, shard)).min()
    }

    /// A call must wait before it asks for these parts, because it `lacks` a resource.
    pub(crate) fn note_held_back(&mut self, now: Instant, parts: &ShardParts, lacks: Resource) {
        for (kind, shard) in shards_of(parts) {
            if lacks == Resource::Reads(kind, shard) {
                self.router.note_crowded(now, (kind, shard));
            }
        }
    }

    /// The next reads on this connection may be a transaction's, and so must not [`linger`].
    pub(crate) fn note_transaction(&mut self, connection: u64) {
        self.router.linger.note_transaction(connection);
    }

    pub(crate) fn may_linger(&self, connection: u64) -> bool {
        self.router.linger.applies_to(connection)
    }

    pub(crate) fn new_verify_id(&self) -> VerifyId {
        self.router.new_verify_id()
    }

    /// Learns what a copy's message shows of its health, and takes out the answers to pings.
    /// `applied` is how far the copy has come, and is only believed if that is on the gateway's
    /// branch.
    pub(crate) fn on_heard(
        &mut self,
        now: Instant,
        from: Peer,
        (applied, is_believed): (Position, bool),
        answers: &mut Vec<(CorrelationId, Answer)>,
    ) {
        let pings = answers.extract_if(.., |(id, answer)| {
            let is_served = is_believed && !matches!(answer, Err(QueryError::Unavailable));
            self.router.take_ping(now, (from, applied), *id, is_served)
        });
        let has_only_pings = pings.count() > 0 && answers.is_empty();
        if !is_believed {
            answers.iter_mut().for_each(|(_, answer)| *answer = Err(QueryError::Unavailable));
        } else if !has_only_pings {
            let is_first = answers.iter().any(|(id, _)| self.router.is_pending(*id));
            self.router.copies.heard(now, from, applied, is_first);
        }
    }

    /// The call that must be given this answer, if any. It may be the [`TAIL`].
    pub(crate) fn on_answer(
        &mut self,
        now: Instant,
        from: Peer,
        (id, answer): (CorrelationId, Answer),
        view: &RegionState,
    ) -> Option<(CallNumber, Answer)> {
        self.router.answered(now, view.head(), from, id, answer)
    }

    /// Asks the copies among these roles, whose machines are slow, last of those in the region.
    pub(crate) fn avoid(&mut self, roles: BTreeSet<Peer>) {
        self.router.copies.on_slow_machines = roles;
    }

    pub(crate) fn on_disconnected(&mut self, now: Instant, copy: Peer) {
        self.router.copies.mark_slow(copy, now);
    }

    /// While some shard is full, every copy is asked how far it has come, so that reads can go by
    /// that.
    pub(crate) fn heartbeat(&mut self, now: Instant, view: &RegionState, has_full_shard: bool) {
        self.router.linger.heartbeat(now);
        self.router.copies.heartbeat(view.head());
        if has_full_shard {
            self.router.ask_for_positions();
        }
    }

    pub(crate) fn sweep(&mut self, now: Instant, view: &RegionState) {
        self.router.sweep(now, view.head(), view.health());
    }

    pub(crate) fn flush(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.router.flush(now, effects);
    }

    pub(crate) fn wake_at(&self) -> Instant {
        self.router.hedges.wake_at().min(self.router.linger.wake_at())
    }

    pub(crate) fn hedges_sent(&self) -> u64 {
        self.router.hedges.count
    }
}

fn shards_of(parts: &ShardParts) -> impl Iterator<Item = copies::ShardId> {
    parts.iter().filter_map(|(target, _)| match *target {
        QueryTarget::AnyCopy(kind, shard) => Some((kind, shard)),
        QueryTarget::Exactly(_) => None,
    })
}
