//! A cache of unpacked batches. The dedup table, the screen and every feed want the same ones in
//! quick succession.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use meridian_protocol::UnpackedBatch;

/// Enough to last from a fold's proposal until the slowest feed has taken it.
const BATCHES: usize = 96;
pub const UNPACKED_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct DecodedBatchCache(RefCell<VecDeque<(Bytes, Arc<UnpackedBatch>)>>);

impl DecodedBatchCache {
    pub(super) fn of(&self, record: Bytes) -> Arc<UnpackedBatch> {
        let mut kept = self.0.borrow_mut();
        // A record is identified by its address, which cannot be reused while the cache holds it.
        let is_it = |(packed, _): &&(Bytes, _)| std::ptr::eq(&packed[..], &record[..]);
        if let Some((_, plain)) = kept.iter().rfind(is_it) {
            return plain.clone();
        }
        let plain = Arc::new(UnpackedBatch::of(&record));
        kept.push_back((record, plain.clone()));
        while kept.len() > BATCHES
            || kept.iter().map(|it| it.1.bytes()).sum::<usize>() > UNPACKED_BYTES
        {
            kept.pop_front();
        }
        plain
    }
}
