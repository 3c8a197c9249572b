//! Chooses which of a listener's unauthenticated connections to close, when it needs the room.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meridian_model::api::CallerAddress;

pub(crate) trait Stranger {
    /// It is open, and has not yet shown who it is.
    fn is_pending(&self) -> bool;
    fn close(self);
}

/// The oldest connection of the address that has the most goes first. So a flood evicts its own
/// connections, and not a distant caller whose handshake is slow.
pub(crate) struct Strangers<T> {
    /// Those that were pending when last checked, oldest first, each with its serial number.
    queues: BTreeMap<CallerAddress, VecDeque<(u64, T)>>,
    /// The queues, by their length and then their age.
    ranks: BTreeSet<(usize, Reverse<u64>, CallerAddress)>,
    count: usize,
    serial: u64,
}

impl<T> Default for Strangers<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), ranks: BTreeSet::new(), count: 0, serial: 0 }
    }
}

impl<T: Stranger> Strangers<T> {
    /// `open` is at least the number that are pending.
    pub(crate) fn push(&mut self, address: CallerAddress, stranger: T, open: usize) {
        if self.count > 2 * open {
            for address in Vec::from_iter(self.queues.keys().copied()) {
                self.edit(address, |queue| queue.retain(|(_, it)| it.is_pending()));
            }
        }
        self.serial += 1;
        let newest = (self.serial, stranger);
        self.edit(address, |queue| queue.push_back(newest));
    }

    pub(crate) fn any(&mut self) -> bool {
        self.fullest().is_some()
    }

    pub(crate) fn close_one(&mut self) {
        if let Some((_, oldest)) = self.fullest().and_then(|it| self.edit(it, VecDeque::pop_front))
        {
            oldest.close();
        }
    }

    fn fullest(&mut self) -> Option<CallerAddress> {
        loop {
            let &(_, _, address) = self.ranks.last()?;
            if self.queues[&address][0].1.is_pending() {
                return Some(address);
            }
            self.edit(address, VecDeque::pop_front);
        }
    }

    fn edit<R>(&mut self, at: CallerAddress, edit: impl FnOnce(&mut VecDeque<(u64, T)>) -> R) -> R {
        let rank = |queue: &VecDeque<(u64, T)>| Some((queue.len(), Reverse(queue.front()?.0), at));
        let mut queue = self.queues.remove(&at).unwrap_or_default();
        if let Some(rank) = rank(&queue) {
            self.ranks.remove(&rank);
        }
        self.count -= queue.len();
        let result = edit(&mut queue);
        self.count += queue.len();
        if let Some(rank) = rank(&queue) {
            self.ranks.insert(rank);
            self.queues.insert(at, queue);
        }
        result
    }
}
