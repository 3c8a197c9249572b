//! A cache of decompressed batches. The screen and every feed want the same ones in quick
//! succession.

use std::cell::RefCell;
use std::collections::VecDeque;

use bytes::Bytes;
use meridian_protocol::records::Batch;

/// Enough to last from a fold's proposal until the slowest feed has taken it.
const BATCHES: usize = 96;
pub(crate) const BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct DecodedBatchCache(RefCell<VecDeque<(Bytes, Bytes)>>);

impl DecodedBatchCache {
    pub(super) fn of(&self, record: Bytes) -> Bytes {
        let mut kept = self.0.borrow_mut();
        // A record is identified by its address, which cannot be reused while the cache holds it.
        let is_it = |(packed, _): &&(Bytes, _)| std::ptr::eq(&packed[..], &record[..]);
        if let Some((_, plain)) = kept.iter().rfind(is_it) {
            return plain.clone();
        }
        let plain = Batch::unpack(&record);
        kept.push_back((record, plain.clone()));
        while kept.len() > BATCHES || kept.iter().map(|it| it.1.len()).sum::<usize>() > BYTES {
            kept.pop_front();
        }
        plain
    }
}
