//! A read-ahead cache for a tape's old records.
//!
//! Several readers may be catching up at different indexes, each asking for one record after
//! another. A read that continues an earlier one fetches a whole chunk. Any other fetches one
//! record.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use meridian_model::Index;
use meridian_protocol::disk::{TapeId, TapeReader, TapeRecord};

/// Two for each reader that may be behind: the other regions, the screen, and every store's feed.
pub(crate) const CHUNKS: usize = 24;

#[derive(Clone)]
struct ReadAheadChunk {
    first: Index,
    records: Vec<TapeRecord>,
    bytes: usize,
}

impl ReadAheadChunk {
    fn end(&self) -> Index {
        self.first + self.records.len() as u64
    }
}

#[derive(Clone)]
pub(crate) struct ReadAhead {
    reader: Arc<dyn TapeReader>,
    tape: TapeId,
    chunk_bytes: usize,
    /// The last used is at the back.
    chunks: RefCell<VecDeque<ReadAheadChunk>>,
}

impl ReadAhead {
    pub(crate) fn new(reader: Arc<dyn TapeReader>, tape: TapeId, chunk_bytes: usize) -> Self {
        Self { reader, tape, chunk_bytes, chunks: RefCell::default() }
    }

    /// Calls `look` with a non-empty prefix of the synced records in `range`.
    pub(crate) fn read<T>(
        &self,
        range: RangeInclusive<Index>,
        look: impl FnOnce(&[TapeRecord]) -> T,
    ) -> T {
        let (first, mut chunks) = (*range.start(), self.chunks.borrow_mut());
        let holds = |chunk: &ReadAheadChunk| (chunk.first..chunk.end()).contains(&first);
        let found = chunks.iter().rposition(holds).and_then(|at| chunks.remove(at));
        let chunk = found.unwrap_or_else(|| {
            let is_sequential = chunks.iter().any(|chunk| chunk.end() == first);
            let max_bytes = if is_sequential { self.chunk_bytes } else { 0 };
            let records = self.reader.read(self.tape, range, max_bytes);
            let bytes = records.iter().map(|record| record.data.len()).sum();
            // One record may be larger than the whole cache's limit.
            let mut kept = bytes + chunks.iter().map(|chunk| chunk.bytes).sum::<usize>();
            while (chunks.len() == CHUNKS || kept > CHUNKS * self.chunk_bytes)
                && let Some(oldest) = chunks.pop_front()
            {
                kept -= oldest.bytes;
            }
            ReadAheadChunk { first, records, bytes }
        });
        let seen = look(&chunk.records[(first - chunk.first) as usize..]);
        chunks.push_back(chunk);
        seen
    }

    /// For when records have been replaced, or are not likely to be wanted again.
    pub(crate) fn forget(&mut self) {
        self.chunks.get_mut().clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record has as many bytes as its index.
    struct Growing;

    impl TapeReader for Growing {
        fn read(&self, _: TapeId, range: RangeInclusive<Index>, _: usize) -> Vec<TapeRecord> {
            let data = vec![0; range.start().0 as usize].into();
            vec![TapeRecord { data, ..TapeRecord::default() }]
        }
    }

    #[test]
    fn large_records_are_kept_only_as_far_as_there_is_room() {
        let reader = ReadAhead::new(Arc::new(Growing), TapeId::VerdictBatches, 100);
        let kept_after = |indexes: RangeInclusive<u64>| {
            indexes.map(Index).for_each(|index| reader.read(index..=index, |_| ()));
            reader.chunks.borrow().len()
        };
        assert_eq!([1..=50, 1_000..=1_050, 5_000..=5_050].map(kept_after), [CHUNKS, 2, 1]);
    }
}
