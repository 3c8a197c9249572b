//! Limits how many of the gateway's costly queries are at the stores at once.
//!
//! A slot reserves memory for the largest answer of its [`QueryBudget`], before the answer is made.
//! The rest wait here, where they hold only their own bytes and can be dropped at no cost, and where
//! tokens take turns.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use meridian_model::query::QueryBudget;
use meridian_model::{Instant, Key};
use meridian_protocol::{CorrelationId, Preemption};

/// Once the oldest has waited this long, the newest goes first (adaptive LIFO). So one that comes
/// after a flood does not wait for all of it, and it is the flood that times out.
const BACKLOGGED_AFTER: Duration = Duration::from_millis(200);

/// The most that the answers to costly queries take while they are on their way to one gateway.
pub const SLOTS_BYTES: usize =
    bytes(QueryBudget::Medium) + bytes(QueryBudget::Heavy) + bytes(QueryBudget::Unlimited);

const UNLIMITED: QueryBudget = QueryBudget::Unlimited;

const fn bytes(budget: QueryBudget) -> usize {
    slots(budget) * budget.bytes()
}

const fn slots(budget: QueryBudget) -> usize {
    match budget {
        QueryBudget::Light | QueryBudget::Medium => 16,
        QueryBudget::Heavy => 1,
        // Such a query may run for minutes, so a holder has only one of these.
        QueryBudget::Unlimited => 2,
    }
}

/// A query's claim on a slot, whether it has one or waits for it.
#[derive(Clone)]
pub(super) struct SlotClaim {
    pub class: QueryBudget,
    /// Of its call's token.
    pub holder: Option<Key>,
    /// When it joined the queue, or once it has a slot, when it got that.
    pub since: Instant,
    pub id: CorrelationId,
}

#[derive(Default)]
pub(super) struct QuerySlots {
    taken: BTreeMap<QueryBudget, BTreeSet<CorrelationId>>,
    /// Only for the classes in which some query waits.
    queues: BTreeMap<QueryBudget, SlotQueue>,
    /// The queries with no limit that have slots, oldest first, each with when it got its slot.
    unlimited: Vec<SlotClaim>,
    preemption: Preemption<Option<Key>>,
    /// The holder for whom one of those has just been stopped.
    successor: Option<Option<Key>>,
}

#[derive(Default)]
struct SlotQueue {
    /// For each holder that has any, its queries and when they came.
    waiting: BTreeMap<Option<Key>, BTreeSet<(Instant, CorrelationId)>>,
    last_served: Option<Key>,
}

impl QuerySlots {
    pub(super) fn join(&mut self, SlotClaim { class, holder, since, id }: SlotClaim) {
        self.queues
            .entry(class)
            .or_default()
            .waiting
            .entry(holder)
            .or_default()
            .insert((since, id));
    }

    pub(super) fn leave(&mut self, claim: &SlotClaim) {
        self.unlimited.retain(|it| it.id != claim.id);
        if !self.taken.get_mut(&claim.class).is_some_and(|taken| taken.remove(&claim.id)) {
            self.stop_waiting(claim);
        }
    }

    /// Gives a free slot to a query that waits for it.
    pub(super) fn grant(&mut self, now: Instant) -> Option<CorrelationId> {
        let mut free = self.queues.iter().filter(|(class, _)| self.taken(**class) < slots(**class));
        let (class, (holder, queries)) =
            free.find_map(|(&class, SlotQueue { waiting, last_served })| {
                let later = waiting.range((Bound::Excluded(last_served), Bound::Unbounded));
                let successor = self.successor.as_ref().filter(|_| class == UNLIMITED);
                let first = successor.and_then(|holder| waiting.get_key_value(holder));
                let mut holders = first.into_iter().chain(later).chain(waiting);
                Some((class, holders.find(|(it, _)| class != UNLIMITED || self.is_idle(it))?))
            })?;
        let is_backlogged = now - queries.first()?.0 >= BACKLOGGED_AFTER;
        let &(since, id) = if is_backlogged { queries.last() } else { queries.first() }?;
        let claim = SlotClaim { class, holder: holder.clone(), since, id };
        // A successor goes out of turn. Or the holder after it would have every turn.
        if class != UNLIMITED || self.successor.take().is_none() {
            self.queues.get_mut(&class)?.last_served.clone_from(&claim.holder);
        }
        self.stop_waiting(&claim);
        if class == UNLIMITED {
            self.unlimited.push(SlotClaim { since: now, ..claim });
        }
        self.taken.entry(class).or_default().insert(id);
        Some(id)
    }

    /// A query with no limit that must now give up its slot, and wait for one again.
    pub(super) fn preempt(&mut self, now: Instant) -> Option<CorrelationId> {
        let running: &[_; slots(UNLIMITED)] = self.unlimited.as_slice().try_into().ok()?;
        let waiting = self.queues.get(&UNLIMITED)?.waiting.keys();
        let waiting = Vec::from_iter(waiting.filter(|it| self.is_idle(it)).cloned());
        let holders = running.each_ref().map(|it| (it.holder.clone(), it.since));
        let (stopped, next) = self.preemption.successor(now, holders, waiting.into_iter())?;
        self.successor = Some(next);
        Some(running[stopped].id)
    }

    /// Whether the holder has no slot for a query with no limit.
    fn is_idle(&self, holder: &Option<Key>) -> bool {
        self.unlimited.iter().all(|it| it.holder != *holder)
    }

    fn taken(&self, class: QueryBudget) -> usize {
        self.taken.get(&class).map_or(0, BTreeSet::len)
    }

    pub(super) fn costly(&self) -> impl Iterator<Item = CorrelationId> {
        let waiting = self.queues.values().flat_map(|queue| queue.waiting.values());
        let taken = self.taken.values().flatten();
        taken.chain(waiting.flatten().map(|(_, id)| id)).copied()
    }

    fn stop_waiting(&mut self, SlotClaim { class, holder, since, id }: &SlotClaim) {
        let waiting = &mut self.queues.get_mut(class).expect("it waits").waiting;
        let queries = waiting.get_mut(holder).expect("it waits");
        queries.remove(&(*since, *id));
        if queries.is_empty() {
            waiting.remove(holder);
        }
        if waiting.is_empty() {
            self.queues.remove(class);
        }
    }
}
