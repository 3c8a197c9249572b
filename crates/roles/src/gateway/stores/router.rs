//! Gets one answer from one shard, from whichever of its copies can give it.
//!
//! A get that is later than usual is [hedged](HedgePolicy) to another copy in the region. Any query
//! that misses a longer timeout goes to the next copy of the [`CopySelector`], in any region. A
//! bookmark may name any position, so a copy is not blamed for lacking one past the region's head.
//!
//! Copies keep different ranges of positions, and one that is catching up keeps the oldest. So a
//! position is taken to be gone only once the region's own copies have said so.
//!
//! A query that is slow through its own cost must not be spread to every copy. So it is first given
//! a light [`QueryBudget`]. If that runs out it waits for one of the next budget's [`QuerySlots`],
//! and stays with one copy for as long as that reports progress.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meridian_model::query::{Query, QueryAnswer, QueryBudget, QueryError, VerifyId};
use meridian_model::{
    Cluster, Instant, Key, Peer, Position, Region, Shard, StoreKind, codec, cost,
};
use meridian_protocol::planted::Bug;
use meridian_protocol::{CorrelationId, Effect, Message, QueryRequest, RegionHealth, SendTo};

use super::copies::{CopySelector, ShardId};
use super::hedges::HedgePolicy;
use super::linger::Linger;
use super::pings::{PING_EVERY, Pings};
use super::slots::{QuerySlots, SlotClaim};
use crate::gateway::CallNumber;

/// Added to the timeout for a copy in another region.
const REMOTE_TIMEOUT: Duration = Duration::from_millis(200);
/// The least time before a query is repeated to a copy that is itself slow, or a costly one to any.
const BUSY_TIMEOUT: Duration = Duration::from_millis(500);
/// Enough for two copies in each of three regions.
const QUICK_TRIES: u32 = 6;
/// A shard counts as crowded for this long after a call has had to wait for it.
const CROWDED_FOR: Duration = Duration::from_millis(500);
/// While its shard is crowded, a query stays this long with a copy that is answering others. A
/// duplicate would only add to the overload.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// But a copy that is slow for another reason crowds its shard too. So once in each such period, for
/// this long, late gets do move on. If the copy was only busy it then catches up, and has them back.
const TRIAL: (Duration, Duration) = (Duration::from_secs(5), Duration::from_millis(200));

#[derive(Clone, Copy, Debug)]
pub(crate) enum QueryTarget {
    AnyCopy(StoreKind, Shard),
    Exactly(Peer),
}

#[derive(Clone)]
pub(crate) struct QueryOwner {
    pub call: CallNumber,
    pub holder: Option<Key>,
    pub deadline: Instant,
    /// It fails if this position is gone, having no other position or store to turn to.
    pub is_pinned: bool,
    /// Its queries may [wait](Linger) for others to the same machine.
    pub may_linger: bool,
}

struct PendingQuery {
    owner: QueryOwner,
    target: QueryTarget,
    request: QueryRequest,
    /// The copy that was asked last.
    copy: Peer,
    /// The copies that no longer keep its position.
    too_new: Vec<Peer>,
    tries: u32,
    sent_at: Instant,
    retry_at: Instant,
    phase: QueryPhase,
    slot: Option<SlotClaim>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum QueryPhase {
    /// A costly one takes no slot until the region has reached its position.
    Early,
    /// For a slot.
    Queued,
    Asked,
}

type QueryOutbox = BTreeMap<Peer, Vec<QueryRequest>>;

pub(super) struct QueryRouter {
    home: Region,
    pub(super) copies: CopySelector,
    pub(super) hedges: HedgePolicy,
    pub(super) linger: Linger,
    pings: Pings,
    next_id: CorrelationId,
    /// Boxed, since the map shifts its entries whenever the oldest is answered.
    pending: BTreeMap<CorrelationId, Box<PendingQuery>>,
    slots: QuerySlots,
    /// When a call last had to wait for each shard.
    crowded: BTreeMap<ShardId, Instant>,
    outbox: QueryOutbox,
    cancelled: BTreeMap<Peer, Vec<CorrelationId>>,
}

/// A large query is costly whatever its answer, if only to send.
pub(crate) fn first_budget(query: &Query) -> QueryBudget {
    if query.cost() < cost::HEAVY { QueryBudget::Light } else { QueryBudget::Medium }
}

impl QueryRouter {
    pub(super) fn new(
        cluster: &Arc<Cluster>,
        home: Region,
        gateway: u16,
        first: CorrelationId,
    ) -> Self {
        Self {
            home,
            copies: CopySelector::new(cluster, home, gateway),
            hedges: HedgePolicy::new(),
            linger: Linger::new(cluster.clone(), Peer::Gateway { region: home, number: gateway }),
            pings: Pings::default(),
            next_id: first,
            pending: BTreeMap::new(),
            slots: QuerySlots::default(),
            crowded: BTreeMap::new(),
            outbox: BTreeMap::new(),
            cancelled: BTreeMap::new(),
        }
    }

    /// `positions` are [`QueryRequest::at`] and [`QueryRequest::once`], and then the region's head.
    pub(super) fn start(
        &mut self,
        now: Instant,
        owner: QueryOwner,
        target: QueryTarget,
        (at, once, head): (Position, Position, Position),
        query: Query,
    ) -> CorrelationId {
        let id = self.next_id;
        self.next_id.0 += 1;
        let (budget, timeout) = (first_budget(&query), owner.deadline - now);
        let holder = owner.holder.as_ref().map_or(0, |holder| codec::fingerprint(holder) as u32);
        let request = QueryRequest { correlation_id: id, at, once, timeout, budget, holder, query };
        let copy = self.first_choice(now, target, &request);
        let (tries, phase, sent_at, retry_at) = (0, QueryPhase::Early, now, now);
        let (too_new, slot) = Default::default();
        let mut pending = PendingQuery {
            owner,
            target,
            request,
            copy,
            too_new,
            tries,
            sent_at,
            retry_at,
            phase,
            slot,
        };
        if budget == QueryBudget::Light {
            // A store parks what is ahead of it, and has a limit of its own on that.
            let departure = self.linger.departure(now, copy, pending.owner.may_linger);
            pending.ask(departure, copy, self.home, &mut self.outbox);
            if once <= head && self.has_second_copy(&pending) {
                self.hedges.watch(departure, id);
            }
        } else if once <= head {
            pending.queue(now, &mut self.slots);
        }
        pending.light_shard().inspect(|shard| self.ping(now, *shard));
        self.pending.insert(id, Box::new(pending));
        id
    }

    /// Tells every copy of a shard that a reader needs its history from `after` on.
    pub(super) fn announce_watch(&mut self, shard: ShardId, after: Position) {
        let query = Query::Events { filter: Default::default(), after, limit: 1 };
        self.broadcast(shard, Duration::ZERO, query);
    }

    /// Has every copy of the stores that serve reads say how far it has come.
    pub(super) fn ask_for_positions(&mut self) {
        for shard in Vec::from_iter(self.copies.shards().filter(|it| it.0 != StoreKind::Stream)) {
            self.broadcast(shard, PING_EVERY, Query::Get(Default::default()));
        }
    }

    /// Sends every copy a query that no call waits for, and that need not wait for any position.
    fn broadcast(&mut self, shard: ShardId, timeout: Duration, query: Query) -> CorrelationId {
        let (correlation_id, at, budget) = (self.next_id, Position::ZERO, QueryBudget::Light);
        self.next_id.0 += 1;
        let request =
            QueryRequest { correlation_id, at, once: at, timeout, budget, holder: 0, query };
        for copy in self.copies.all(shard) {
            self.outbox.entry(*copy).or_default().push(request.clone());
        }
        correlation_id
    }

    pub(super) fn note_crowded(&mut self, now: Instant, shard: ShardId) {
        self.crowded.insert(shard, now);
    }

    /// Pings an index's or an archive's copies while it is crowded, or one is passed over.
    fn ping(&mut self, now: Instant, shard: ShardId) {
        let is_wanted = matches!(shard.0, StoreKind::Index | StoreKind::Archive)
            && (self.crowded.contains_key(&shard) || self.copies.has_sluggish(shard));
        if is_wanted && self.pings.is_due(now, shard) && self.copies.all(shard).len() > 1 {
            let id = self.broadcast(shard, PING_EVERY, Query::Get(Default::default()));
            self.pings.begin_round(now, shard, id, &mut self.copies);
        }
    }

    /// Returns whether the answer is to a ping. That shows nothing of how a copy's searches go.
    pub(super) fn take_ping(
        &mut self,
        now: Instant,
        (from, applied): (Peer, Position),
        id: CorrelationId,
        is_served: bool,
    ) -> bool {
        self.pings.answered(now, from, id, is_served && self.copies.is_recent(applied))
    }

    /// Correlation ids start at random in each boot, so no other gateway or boot makes the same id.
    pub(super) fn new_verify_id(&self) -> VerifyId {
        VerifyId(self.next_id.0)
    }

    pub(super) fn is_pending(&self, id: CorrelationId) -> bool {
        self.pending.contains_key(&id)
    }

    pub(super) fn cancel(&mut self, id: CorrelationId) {
        self.remove(id, None);
    }

    /// Tells the copy that is working on it to stop, unless that is the one which has `answered`.
    fn remove(&mut self, id: CorrelationId, answered: Option<Peer>) -> Option<CallNumber> {
        let PendingQuery { owner, request, copy, phase, slot, .. } = *self.pending.remove(&id)?;
        slot.inspect(|claim| self.slots.leave(claim));
        if request.budget > QueryBudget::Light
            && phase == QueryPhase::Asked
            && answered != Some(copy)
        {
            self.cancelled.entry(copy).or_default().push(id);
        }
        Some(owner.call)
    }

    /// The calls that wait for a shard or a copy which this configuration does not have.
    pub(super) fn stranded_calls(&self, cluster: &Cluster) -> BTreeSet<CallNumber> {
        let is_gone = |pending: &&PendingQuery| match pending.target {
            QueryTarget::AnyCopy(kind, shard) => cluster.copies(self.home, kind, shard).is_empty(),
            QueryTarget::Exactly(copy) => !cluster.has(copy),
        };
        self.pending
            .values()
            .map(Box::as_ref)
            .filter(is_gone)
            .map(|pending| pending.owner.call)
            .collect()
    }

    /// The calls that have a costly query. One may come more than once.
    pub(super) fn costly_calls(&self) -> impl Iterator<Item = CallNumber> {
        self.slots.costly().map(|id| self.pending[&id].owner.call)
    }

    /// The latest position at which none of these parts should have to wait, as far as is known.
    pub(super) fn nearby(&self, parts: &[(QueryTarget, Query)]) -> Position {
        let each = parts.iter().filter_map(|(target, _)| match *target {
            QueryTarget::AnyCopy(kind, shard) => self.copies.nearby((kind, shard)),
            QueryTarget::Exactly(_) => None,
        });
        each.min().unwrap_or_default()
    }

    /// A call is also told when its query is over budget, which is not the end of it.
    pub(super) fn answered(
        &mut self,
        now: Instant,
        head: Position,
        from: Peer,
        id: CorrelationId,
        answer: Result<QueryAnswer, QueryError>,
    ) -> Option<(CallNumber, Result<QueryAnswer, QueryError>)> {
        let call = match answer {
            Err(QueryError::OverBudget(budget)) => self.raise_budget(now, from, id, budget),
            Err(QueryError::InProgress) => {
                self.wait_longer(now, from, id);
                None
            }
            Err(QueryError::Unavailable) => {
                self.refused(now, head, from, id);
                None
            }
            Err(QueryError::TooOld { .. }) if self.may_be_kept(now, from, id) => None,
            _ => {
                let pending = self.pending.get(&id)?;
                if self.has_second_copy(pending) {
                    self.hedges.record(now - pending.sent_at);
                }
                if let Some(shard @ (StoreKind::Kv, _)) = pending.light_shard()
                    && from == pending.copy
                {
                    self.copies.record(now, shard, from, now - pending.sent_at);
                }
                self.remove(id, Some(from))
            }
        };
        Some((call?, answer))
    }

    /// Whether one of the region's copies may keep the position that `from` has dropped. If so, it
    /// is asked.
    fn may_be_kept(&mut self, now: Instant, from: Peer, id: CorrelationId) -> bool {
        let Some(pending) = self.pending.get_mut(&id).filter(|it| it.owner.is_pinned) else {
            return false;
        };
        let QueryTarget::AnyCopy(kind, shard) = pending.target else { return false };
        let is_news = !pending.too_new.contains(&from);
        pending.too_new.extend(is_news.then_some(from));
        let Some(keeper) = self.copies.awaited(now, (kind, shard), &pending.too_new) else {
            return false;
        };
        // Or it would wait for the head, and might drop these events on its way there.
        if let Query::Events { after, .. } = pending.request.query {
            (pending.request.at, pending.request.once) = (after.next(), after.next());
        }
        // The keeper may be down, so the wait must not keep other queries from the slots.
        let is_asked = pending.phase == QueryPhase::Asked;
        if pending.request.budget > QueryBudget::Light {
            if is_asked && from == pending.copy {
                (pending.copy, pending.tries) = (keeper, 0);
                pending.queue(now, &mut self.slots);
            }
        } else if is_asked && is_news {
            let timeout = pending.owner.deadline - now;
            let request = QueryRequest { timeout, ..pending.request.clone() };
            self.outbox.entry(keeper).or_default().push(request);
        }
        true
    }

    /// It will go back to the copy that has just answered, which is known to be ready for it, unless
    /// a nearer one has [recovered](PendingQuery::recovered_copy) by then.
    fn raise_budget(
        &mut self,
        now: Instant,
        from: Peer,
        id: CorrelationId,
        spent: QueryBudget,
    ) -> Option<CallNumber> {
        let is_current =
            |it: &&mut PendingQuery| it.phase == QueryPhase::Asked && it.request.budget == spent;
        let pending = self.pending.get_mut(&id).map(Box::as_mut).filter(is_current)?;
        // A remote try costs a long round trip, and a holder has one slot of either of the two largest budgets.
        let is_last_try = from.region() != self.home && spent > QueryBudget::Light;
        let budget = if is_last_try { QueryBudget::Unlimited } else { spent.next() };
        (pending.request.budget, pending.copy, pending.tries) = (budget, from, 0);
        pending.queue(now, &mut self.slots);
        Some(pending.owner.call)
    }

    /// Handles a progress report. A copy whose answer is no longer wanted is told to cancel.
    fn wait_longer(&mut self, now: Instant, from: Peer, id: CorrelationId) {
        match self.pending.get_mut(&id).filter(|it| it.copy == from) {
            Some(pending) => pending.retry_at = pending.retry_at.max(now + BUSY_TIMEOUT),
            None => self.cancelled.entry(from).or_default().push(id),
        }
    }

    fn refused(&mut self, now: Instant, head: Position, from: Peer, id: CorrelationId) {
        let pending = self.pending.get_mut(&id);
        if pending.as_ref().is_none_or(|pending| pending.request.at <= head) {
            self.copies.mark_slow(from, now);
        }
        if let Some(pending) = pending.filter(|pending| pending.copy == from) {
            pending.retry_at = now;
        }
    }

    pub(super) fn sweep(&mut self, now: Instant, head: Position, health: RegionHealth) {
        self.crowded.retain(|_, since| now - *since < CROWDED_FOR);
        self.recall_gets(now);
        let is_trial = now.next_beat(TRIAL.0) - now <= TRIAL.1 && health == RegionHealth::Open;
        for pending in self.pending.values_mut().filter(|pending| now >= pending.retry_at) {
            if pending.phase != QueryPhase::Asked {
                if pending.phase == QueryPhase::Early && pending.request.once <= head {
                    pending.queue(now, &mut self.slots);
                }
                continue;
            }
            if let Some(shard) = pending.light_shard()
                && now - pending.sent_at < OVERLOAD_TIMEOUT
                && self.copies.is_answering(now, pending.copy, pending.request.once)
                && self.crowded.contains_key(&shard)
                && !(is_trial && shard.0 == StoreKind::Kv && self.copies.has_remote(shard))
            {
                continue;
            }
            let last = pending.copy;
            let copy = match pending.target {
                QueryTarget::Exactly(copy) => copy,
                QueryTarget::AnyCopy(kind, shard) => {
                    if pending.request.at <= head && !pending.too_new.contains(&last) {
                        self.copies.mark_slow(last, Instant::ZERO);
                    }
                    let next = self.copies.after((kind, shard), last, health);
                    // When every copy is slow, asking twice only adds to the cause.
                    if self.copies.is_slow(next) && now - pending.sent_at < BUSY_TIMEOUT {
                        continue;
                    }
                    next
                }
            };
            pending.ask(now, copy, self.home, &mut self.outbox);
        }
    }

    /// A remote copy that has not been asked lately may have to be dialled, and to dial back. That takes
    /// up to five round trips, so its gets also go to a local copy as soon as one is ready.
    fn recall_gets(&mut self, now: Instant) {
        for pending in self.pending.values_mut().filter(|it| it.copy.region() != self.home) {
            if matches!(pending.light_shard(), Some((StoreKind::Kv, _)))
                && !self.copies.is_answering(now, pending.copy, Position::ZERO)
                && let Some(copy) = pending.recovered_copy(now, &self.copies, self.home)
            {
                pending.ask(now, copy, self.home, &mut self.outbox);
            }
        }
    }

    pub(super) fn flush(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        if let Some(id) = self.slots.preempt(now) {
            let pending = self.pending.get_mut(&id).expect("it leaves its slot when it ends");
            self.cancelled.entry(pending.copy).or_default().push(id);
            pending.tries = 0;
            pending.queue(now, &mut self.slots);
        }
        for (copy, ids) in std::mem::take(&mut self.cancelled) {
            effects.send(copy, Message::Cancel(ids));
        }
        self.hedge(now);
        while let Some(id) = self.slots.grant(now) {
            let pending = self.pending.get_mut(&id).expect("it leaves the queue when it ends");
            let copy = pending.recovered_copy(now, &self.copies, self.home).unwrap_or(pending.copy);
            pending.ask(now, copy, self.home, &mut self.outbox);
        }
        self.linger.release_due(now);
        for (copy, queries) in self.outbox.extract_if(.., |copy, _| !self.linger.holds(*copy)) {
            effects.send(copy, Message::Queries(queries));
        }
    }

    fn has_second_copy(&self, PendingQuery { target, request, copy, .. }: &PendingQuery) -> bool {
        let is_get = matches!(request.query, Query::Get(_) | Query::Conflicts(_));
        is_get
            && copy.region() == self.home
            && !Bug::NeverHedge.is_planted()
            && matches!(*target, QueryTarget::AnyCopy(kind, shard) if self.copies.local((kind, shard)).len() > 1)
    }

    /// The first copy keeps its query, and its timeout; but it gets no new ones until it answers.
    fn hedge(&mut self, now: Instant) {
        let is_light = |pending: &&PendingQuery| pending.request.budget == QueryBudget::Light;
        let unanswered = |id| self.pending.get(&id).map(Box::as_ref).filter(is_light);
        while let Some(id) = self.hedges.next_late(now, |id| unanswered(id).is_some()) {
            let PendingQuery { target, request, copy: first, .. } = &*self.pending[&id];
            self.copies.mark_late(now, *first, request.once);
            if let QueryTarget::AnyCopy(kind, shard) = *target
                && let Some(second) = self.copies.second((kind, shard), *first)
                && self.hedges.spend()
            {
                self.outbox.entry(second).or_default().push(request.clone());
                self.linger.release(now, second);
            }
        }
    }

    fn first_choice(&mut self, now: Instant, target: QueryTarget, request: &QueryRequest) -> Peer {
        let probe = |copy| {
            let (correlation_id, query) = match target {
                _ if request.budget == QueryBudget::Light => {
                    (request.correlation_id, request.query.clone())
                }
                // This one is too large to send twice. Nobody waits for the answer to an empty one.
                QueryTarget::AnyCopy(StoreKind::Kv, _) => {
                    self.next_id.0 += 1;
                    (CorrelationId(self.next_id.0 - 1), Query::Get(Default::default()))
                }
                _ => return,
            };
            let (timeout, budget) = (REMOTE_TIMEOUT, QueryBudget::Light);
            let probe = QueryRequest { correlation_id, timeout, budget, query, ..*request };
            self.outbox.entry(copy).or_default().push(probe);
        };
        match target {
            QueryTarget::Exactly(copy) => copy,
            QueryTarget::AnyCopy(kind, shard) => self.copies.choose(now, (kind, shard), probe),
        }
    }
}

impl PendingQuery {
    /// `None` if it is costly, or is a watch's or a digest's.
    fn light_shard(&self) -> Option<ShardId> {
        let QueryTarget::AnyCopy(kind, shard) = self.target else { return None };
        (self.request.budget == QueryBudget::Light && kind != StoreKind::Stream)
            .then_some((kind, shard))
    }

    /// A copy in the region that is ready for a query which has gone abroad. There a costly one would hold
    /// a scarce slot for a round trip, and all that wait for the slot would wait that long in turn.
    fn recovered_copy(&self, now: Instant, copies: &CopySelector, home: Region) -> Option<Peer> {
        let QueryTarget::AnyCopy(kind, shard) = self.target else { return None };
        let best = copies.best((kind, shard));
        let is_nearer = best.region() == home && self.copy.region() != home;
        let is_ready = !copies.is_slow(best) && copies.is_answering(now, best, self.request.once);
        (is_nearer && is_ready && !self.too_new.contains(&best)).then_some(best)
    }

    /// Gives up any slot that it has, and waits for one of its present class.
    fn queue(&mut self, now: Instant, slots: &mut QuerySlots) {
        (self.phase, self.sent_at) = (QueryPhase::Queued, now);
        let class = self.request.budget;
        let (holder, id) = (self.owner.holder.clone(), self.request.correlation_id);
        let claim = SlotClaim { class, holder, since: now, id };
        self.slot.replace(claim.clone()).inspect(|old| slots.leave(old));
        slots.join(claim);
    }

    fn ask(&mut self, now: Instant, copy: Peer, home: Region, outbox: &mut QueryOutbox) {
        let timeout = Duration::from_millis(match self.request.query {
            _ if self.request.budget > QueryBudget::Light => BUSY_TIMEOUT.as_millis() as u64,
            Query::Get(_) | Query::Conflicts(_) => 50,
            Query::Events { .. } | Query::ChangedKeys { .. } => 200,
            Query::Search { .. }
            | Query::Select { .. }
            | Query::History { .. }
            | Query::Scan { .. }
            | Query::ScanWithMarks { .. }
            | Query::PositionAt(_) => 500,
            Query::Digest { .. } => 4_000,
        });
        let journey = if copy.region() == home { Duration::ZERO } else { REMOTE_TIMEOUT };
        // Backing off keeps a store that is merely busy from being asked ever more often.
        let backoff = timeout * (1 << self.tries.min(8)) + journey;
        // But most copies may be out of reach, and the one that is not must be tried soon.
        let most = timeout.max(BUSY_TIMEOUT) * (1 << (self.tries / QUICK_TRIES).min(8));
        self.retry_at = now + backoff.min(most);
        (self.copy, self.tries) = (copy, self.tries + 1);
        (self.sent_at, self.phase) = (now, QueryPhase::Asked);
        let request = QueryRequest { timeout: self.owner.deadline - now, ..self.request.clone() };
        outbox.entry(copy).or_default().push(request);
    }
}
