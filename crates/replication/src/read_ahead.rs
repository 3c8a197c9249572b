//! Reads a tape's old records from its disk in large pieces.
//!
//! Whoever is catching up asks for one record after another, and several may be doing so at
//! different places. A read that does not go on from an earlier one takes one record alone.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use meridian_model::Index;
use meridian_protocol::disk::{Record, Shelf, TapeId};

/// Two for each reader that may be behind: the other regions, the screen, and every store's feed.
const PIECES: usize = 24;

#[derive(Clone)]
pub(crate) struct ReadAhead {
    shelf: Arc<dyn Shelf>,
    tape: TapeId,
    piece_bytes: usize,
    /// Each with its first index; the last used is at the back.
    pieces: RefCell<VecDeque<(Index, Vec<Record>)>>,
}

impl ReadAhead {
    pub(crate) fn new(shelf: Arc<dyn Shelf>, tape: TapeId, piece_bytes: usize) -> Self {
        Self { shelf, tape, piece_bytes, pieces: RefCell::default() }
    }

    /// Shows `look` some of the synced records in `range`, starting with its first.
    pub(crate) fn read<T>(
        &self,
        range: RangeInclusive<Index>,
        look: impl FnOnce(&[Record]) -> T,
    ) -> T {
        let (first, mut pieces) = (*range.start(), self.pieces.borrow_mut());
        let end = |(start, records): &(Index, Vec<Record>)| *start + records.len() as u64;
        let holds = |piece: &(Index, Vec<Record>)| (piece.0..end(piece)).contains(&first);
        let found = pieces.iter().rposition(holds).and_then(|at| pieces.remove(at));
        let piece = found.unwrap_or_else(|| {
            let goes_on = pieces.iter().any(|piece| end(piece) == first);
            (first, self.shelf.read(self.tape, range, if goes_on { self.piece_bytes } else { 0 }))
        });
        let seen = look(&piece.1[(first - piece.0) as usize..]);
        if pieces.len() == PIECES {
            pieces.pop_front();
        }
        pieces.push_back(piece);
        seen
    }

    /// For when records have been replaced, or are not likely to be wanted again.
    pub(crate) fn forget(&mut self) {
        self.pieces.get_mut().clear();
    }
}
