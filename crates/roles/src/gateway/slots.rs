//! Lets only a few of the gateway's costly queries be at the stores at once.
//!
//! A slot is room for the largest answer of its [`Budget`], so that memory is set aside before the
//! answer is made. The other queries wait here, where they hold nothing and are dropped at no cost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::Instant;
use meridian_model::query::Budget;
use meridian_protocol::Ticket;

/// Once the oldest has waited this long, the newest goes first (adaptive LIFO). So one that comes
/// after a flood does not wait for all of it, and it is the flood that times out.
const BACKLOGGED_AFTER: Duration = Duration::from_millis(200);

/// The most that the answers to costly queries take while they are on their way to one gateway.
pub const SLOTS_BYTES: usize =
    bytes(Budget::Medium) + bytes(Budget::Heavy) + bytes(Budget::Unlimited);

const fn slots(budget: Budget) -> usize {
    match budget {
        Budget::Light => usize::MAX,
        Budget::Medium => 16,
        Budget::Heavy | Budget::Unlimited => 1,
    }
}

const fn bytes(budget: Budget) -> usize {
    slots(budget) * budget.bytes()
}

#[derive(Default)]
pub(super) struct Slots(BTreeMap<Budget, Queue>);

#[derive(Default)]
struct Queue {
    /// Each with when it came.
    waiting: BTreeSet<(Instant, Ticket)>,
    holders: BTreeSet<Ticket>,
}

impl Slots {
    pub(super) fn join(&mut self, now: Instant, budget: Budget, ticket: Ticket) {
        self.0.entry(budget).or_default().waiting.insert((now, ticket));
    }

    /// For one that is waiting, and `joined` then, or that holds a slot.
    pub(super) fn leave(&mut self, joined: Instant, budget: Budget, ticket: Ticket) {
        if let Some(queue) = self.0.get_mut(&budget) {
            queue.waiting.remove(&(joined, ticket));
            queue.holders.remove(&ticket);
        }
    }

    /// Gives a free slot to a query that waits for it.
    pub(super) fn grant(&mut self, now: Instant) -> Option<Ticket> {
        let mut free = self.0.iter_mut().filter(|(budget, it)| it.holders.len() < slots(**budget));
        free.find_map(|(_, Queue { waiting, holders })| {
            let is_backlogged = now - waiting.first()?.0 >= BACKLOGGED_AFTER;
            let (_, ticket) = if is_backlogged { waiting.pop_last() } else { waiting.pop_first() }?;
            holders.insert(ticket);
            Some(ticket)
        })
    }

    pub(super) fn tickets(&self) -> impl Iterator<Item = Ticket> {
        let waiting = self.0.values().flat_map(|queue| &queue.waiting).map(|(_, ticket)| ticket);
        self.0.values().flat_map(|queue| &queue.holders).chain(waiting).copied()
    }
}
