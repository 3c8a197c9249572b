//! Brings what some requests will touch into the processor's cache.
//!
//! A lookup is a chain of cache misses: the index, the session, and then its name and its entries.
//! Taken one step at a time for several requests, they overlap.

use std::borrow::Borrow;
use std::hash::BuildHasher;
use std::hint::black_box;

use indexmap::map::RawEntryApiV1;
use meridian_model::api::IdempotencyKey;

use super::quota::DedupQuota;
use super::{DedupTable, MemorySize};

const TOGETHER: usize = 8;

impl<T: MemorySize> DedupTable<T> {
    pub fn prefetch(&self, keys: &[impl Borrow<IdempotencyKey>]) {
        for keys in keys.chunks(TOGETHER) {
            let (mut hashes, mut sessions) = ([None; TOGETHER], [None; TOGETHER]);
            for (hash, key) in hashes.iter_mut().zip(keys.iter().map(Borrow::borrow)) {
                let clients = self.accounts.get(DedupQuota::of(key).account).map(|it| &it.clients);
                *hash = clients.map(|it| (it, it.hasher().hash_one(&key.id.client)));
            }
            for (session, (clients, hash)) in sessions.iter_mut().zip(hashes.into_iter().flatten())
            {
                *session = clients.raw_entry_v1().from_hash(hash, |_| true);
            }
            for (name, session) in sessions.into_iter().flatten() {
                black_box((name.as_bytes().first().copied(), session.outermost_sequences()));
            }
        }
    }
}
