//! One client's entries, sorted by sequence.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::Fingerprint;
use serde::{Deserialize, Serialize};

use super::session::LATEST;

/// An id that comes out of order moves up to half of the queue, so the queue is kept to this.
const QUEUED: usize = 1 << 14;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct DedupEntry<T> {
    pub sequence: u64,
    pub fingerprint: Fingerprint,
    pub outcome: T,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Entries<T> {
    /// All come before those in `newer`. Only a client that leaves very many unsettled has any.
    older: BTreeMap<u64, DedupEntry<T>>,
    newer: VecDeque<DedupEntry<T>>,
}

impl<T> Default for Entries<T> {
    fn default() -> Self {
        Self { older: BTreeMap::new(), newer: VecDeque::new() }
    }
}

impl<T> Entries<T> {
    pub(super) fn len(&self) -> usize {
        self.older.len() + self.newer.len()
    }

    pub(super) fn iter(&self) -> impl DoubleEndedIterator<Item = &DedupEntry<T>> {
        self.older.values().chain(&self.newer)
    }

    /// Of the queue, which is all that most clients have.
    pub(super) fn ends(&self) -> [Option<&DedupEntry<T>>; 2] {
        [self.newer.front(), self.newer.back()]
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut DedupEntry<T>> {
        self.older.values_mut().chain(&mut self.newer)
    }

    pub(super) fn get(&self, sequence: u64) -> Option<&DedupEntry<T>> {
        match self.find(sequence) {
            Ok(at) => Some(&self.newer[at]),
            Err(0) => self.older.get(&sequence),
            Err(_) => None,
        }
    }

    /// Returns the entry that it replaces.
    pub(super) fn insert(&mut self, entry: DedupEntry<T>) -> Option<DedupEntry<T>> {
        self.fit_memory();
        if self.older.last_key_value().is_some_and(|(last, _)| entry.sequence <= *last) {
            return self.older.insert(entry.sequence, entry);
        }
        match self.find(entry.sequence) {
            Ok(at) => return Some(std::mem::replace(&mut self.newer[at], entry)),
            Err(at) => self.newer.insert(at, entry),
        }
        let is_full = self.newer.len() == QUEUED;
        self.older.extend(self.newer.pop_front_if(|_| is_full).map(|it| (it.sequence, it)));
        None
    }

    pub(super) fn drop_oldest(&mut self, count: usize) {
        for _ in 0..count {
            if self.older.pop_first().is_none() {
                self.newer.pop_front();
            }
        }
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(&DedupEntry<T>) -> bool) {
        self.older.retain(|_, entry| is_kept(entry));
        self.newer.retain(is_kept);
    }

    /// Keeps the queue near the size that it is charged for, with a place for one more entry.
    #[expect(clippy::disallowed_methods, reason = "it changes nothing but the memory taken")]
    pub(super) fn fit_memory(&mut self) {
        let length = self.newer.len();
        if self.newer.capacity() > 4 * length.max(2) {
            self.newer.shrink_to(2 * length.max(2));
        } else if length == LATEST {
            self.newer.reserve_exact(1);
        }
    }

    fn find(&self, sequence: u64) -> Result<usize, usize> {
        match self.newer.back() {
            Some(last) if sequence > last.sequence => Err(self.newer.len()),
            _ => self.newer.binary_search_by_key(&sequence, |entry| entry.sequence),
        }
    }
}
