//! Limits how many of the gateway's costly queries are at the stores at once.
//!
//! A slot reserves memory for the largest answer of its [`QueryBudget`], before the answer is made.
//! The other queries wait here, where they hold nothing and can be dropped at no cost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::Instant;
use meridian_model::query::QueryBudget;
use meridian_protocol::CorrelationId;

/// Once the oldest has waited this long, the newest goes first (adaptive LIFO). So one that comes
/// after a flood does not wait for all of it, and it is the flood that times out.
const BACKLOGGED_AFTER: Duration = Duration::from_millis(200);

/// The most that the answers to costly queries take while they are on their way to one gateway.
pub const SLOTS_BYTES: usize =
    bytes(QueryBudget::Medium) + bytes(QueryBudget::Heavy) + bytes(QueryBudget::Unlimited);

const fn slots(budget: QueryBudget) -> usize {
    match budget {
        QueryBudget::Light => usize::MAX,
        QueryBudget::Medium => 16,
        QueryBudget::Heavy | QueryBudget::Unlimited => 1,
    }
}

const fn bytes(budget: QueryBudget) -> usize {
    slots(budget) * budget.bytes()
}

#[derive(Default)]
pub(super) struct QuerySlots(BTreeMap<QueryBudget, SlotQueue>);

#[derive(Default)]
struct SlotQueue {
    /// Each with when it came.
    waiting: BTreeSet<(Instant, CorrelationId)>,
    holders: BTreeSet<CorrelationId>,
}

impl QuerySlots {
    pub(super) fn join(&mut self, now: Instant, budget: QueryBudget, id: CorrelationId) {
        self.0.entry(budget).or_default().waiting.insert((now, id));
    }

    /// For a query that holds a slot, or has been waiting since `joined`.
    pub(super) fn leave(&mut self, joined: Instant, budget: QueryBudget, id: CorrelationId) {
        if let Some(queue) = self.0.get_mut(&budget) {
            queue.waiting.remove(&(joined, id));
            queue.holders.remove(&id);
        }
    }

    /// Gives a free slot to a query that waits for it.
    pub(super) fn grant(&mut self, now: Instant) -> Option<CorrelationId> {
        let mut free = self.0.iter_mut().filter(|(budget, it)| it.holders.len() < slots(**budget));
        free.find_map(|(_, SlotQueue { waiting, holders })| {
            let is_backlogged = now - waiting.first()?.0 >= BACKLOGGED_AFTER;
            let (_, id) = if is_backlogged { waiting.pop_last() } else { waiting.pop_first() }?;
            holders.insert(id);
            Some(id)
        })
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = CorrelationId> {
        let waiting = self.0.values().flat_map(|queue| &queue.waiting).map(|(_, id)| id);
        self.0.values().flat_map(|queue| &queue.holders).chain(waiting).copied()
    }
}
