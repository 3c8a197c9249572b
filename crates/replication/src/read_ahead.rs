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
pub(crate) const PIECES: usize = 24;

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
    tape_reader: Arc<dyn TapeReader>,
    tape: TapeId,
    piece_bytes: usize,
    /// The last used is at the back.
    pieces: RefCell<VecDeque<ReadAheadChunk>>,
}

impl ReadAhead {
    pub(crate) fn new(tape_reader: Arc<dyn TapeReader>, tape: TapeId, piece_bytes: usize) -> Self {
        Self { tape_reader, tape, piece_bytes, pieces: RefCell::default() }
    }

    /// Calls `look` with a non-empty prefix of the synced records in `range`.
    pub(crate) fn read<T>(
        &self,
        range: RangeInclusive<Index>,
        look: impl FnOnce(&[TapeRecord]) -> T,
    ) -> T {
        let (first, mut pieces) = (*range.start(), self.pieces.borrow_mut());
        let holds = |piece: &ReadAheadChunk| (piece.first..piece.end()).contains(&first);
        let found = pieces.iter().rposition(holds).and_then(|at| pieces.remove(at));
        let piece = found.unwrap_or_else(|| {
            let goes_on = pieces.iter().any(|piece| piece.end() == first);
            let records =
                self.tape_reader.read(self.tape, range, if goes_on { self.piece_bytes } else { 0 });
            let bytes = records.iter().map(|record| record.data.len()).sum();
            // One record may be larger than the whole cache's limit.
            let mut kept = bytes + pieces.iter().map(|piece| piece.bytes).sum::<usize>();
            while (pieces.len() == PIECES || kept > PIECES * self.piece_bytes)
                && let Some(oldest) = pieces.pop_front()
            {
                kept -= oldest.bytes;
            }
            ReadAheadChunk { first, records, bytes }
        });
        let seen = look(&piece.records[(first - piece.first) as usize..]);
        pieces.push_back(piece);
        seen
    }

    /// For when records have been replaced, or are not likely to be wanted again.
    pub(crate) fn forget(&mut self) {
        self.pieces.get_mut().clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record has as many bytes as its index.
    struct Growing;

    impl TapeReader for Growing {
        fn read(&self, _: TapeId, range: RangeInclusive<Index>, _: usize) -> Vec<TapeRecord> {
            vec![TapeRecord {
                data: vec![0; range.start().0 as usize].into(),
                ..TapeRecord::default()
            }]
        }
    }

    #[test]
    fn large_records_are_kept_only_as_far_as_there_is_room() {
        let tape_reader = ReadAhead::new(Arc::new(Growing), TapeId::VerdictBatches, 100);
        let kept_after = |indexes: RangeInclusive<u64>| {
            indexes.map(Index).for_each(|index| tape_reader.read(index..=index, |_| ()));
            tape_reader.pieces.borrow().len()
        };
        assert_eq!([1..=50, 1_000..=1_050, 5_000..=5_050].map(kept_after), [PIECES, 2, 1]);
    }
}
