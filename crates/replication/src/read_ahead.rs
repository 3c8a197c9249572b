//! A read-ahead cache for a tape's old records.
//!
//! Several readers may be catching up at different indexes, each asking for one record after
//! another. A read that continues an earlier one fetches a whole chunk. Any other fetches one
//! record.
//!
//! Whoever can wait [loads](ReadAhead::load) a record before reading it, so that the role's thread
//! does not wait for the disk. And the chunk after the one being read is loaded meanwhile, so a reader
//! that cannot wait seldom has to.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use meridian_model::Index;
use meridian_protocol::disk::{TapeId, TapeLoad, TapeReader, TapeRecord};

/// Two for each reader that may be behind: the other regions, the screen, and every store's feed.
pub(crate) const CHUNKS: usize = 24;
/// How many of those may be loading. Further readers wait for one to finish.
const LOADS: usize = 8;
/// A chunk that nobody waits for yet is loaded only while fewer than this are loading.
const EARLY_LOADS: usize = LOADS / 2;

#[derive(Clone)]
struct ReadAheadChunk {
    first: Index,
    records: Vec<TapeRecord>,
    bytes: usize,
}

impl ReadAheadChunk {
    fn new(first: Index, records: Vec<TapeRecord>) -> Self {
        Self { first, bytes: records.iter().map(|record| record.data.len()).sum(), records }
    }

    fn holds(&self, index: Index) -> bool {
        (self.first..self.end()).contains(&index)
    }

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
    /// Oldest first.
    loads: RefCell<Vec<TapeLoad>>,
}

impl ReadAhead {
    pub(crate) fn new(reader: Arc<dyn TapeReader>, tape: TapeId, chunk_bytes: usize) -> Self {
        Self { reader, tape, chunk_bytes, chunks: RefCell::default(), loads: RefCell::default() }
    }

    /// Whether the first of these synced records is in memory. If not, ask again at the next tick.
    pub(crate) fn load(&self, range: RangeInclusive<Index>) -> bool {
        let (first, last) = range.into_inner();
        if let Some(next) = self.end_of_chunk(first) {
            self.load_early(next..=last);
            return true;
        }
        let is_own = |load: &TapeLoad| *load.range.start() == first;
        // Its own is kept last, so that a large record of another reader's cannot push it out.
        self.keep_finished(|load| !is_own(load));
        self.start_load(first..=last, LOADS);
        self.keep_finished(is_own)
    }

    fn load_early(&self, range: RangeInclusive<Index>) {
        if !range.is_empty() && self.end_of_chunk(*range.start()).is_none() {
            self.start_load(range, EARLY_LOADS);
        }
    }

    /// If the record is in memory.
    fn end_of_chunk(&self, index: Index) -> Option<Index> {
        self.chunks.borrow().iter().rfind(|chunk| chunk.holds(index)).map(ReadAheadChunk::end)
    }

    /// Unless it has been started, or `most` others have.
    fn start_load(&self, range: RangeInclusive<Index>, most: usize) {
        let mut loads = self.loads.borrow_mut();
        if loads.len() < most && !loads.iter().any(|load| load.range.start() == range.start()) {
            let load = TapeLoad::new(self.tape, range, self.chunk_bytes);
            loads.push(load.clone());
            self.reader.load(load);
        }
    }

    /// Calls `look` with a non-empty prefix of the synced records in `range`.
    pub(crate) fn read<T>(
        &self,
        range: RangeInclusive<Index>,
        look: impl FnOnce(&[TapeRecord]) -> T,
    ) -> T {
        let (first, last) = (*range.start(), *range.end());
        if self.end_of_chunk(first).is_none() {
            let is_own = |load: &TapeLoad| *load.range.start() == first;
            self.keep_finished(|load| !is_own(load));
            self.keep_finished(is_own);
        }
        let at = self.chunks.borrow().iter().rposition(|chunk| chunk.holds(first));
        let found = at.and_then(|at| self.chunks.borrow_mut().remove(at));
        let chunk = found.unwrap_or_else(|| {
            let is_sequential = self.chunks.borrow().iter().any(|chunk| chunk.end() == first);
            let max_bytes = if is_sequential { self.chunk_bytes } else { 0 };
            let chunk = ReadAheadChunk::new(first, self.reader.read(self.tape, range, max_bytes));
            self.make_room_for(&chunk);
            chunk
        });
        let seen = look(&chunk.records[(first - chunk.first) as usize..]);
        let next = (chunk.records.len() > 1).then(|| chunk.end());
        self.chunks.borrow_mut().push_back(chunk);
        next.inspect(|next| self.load_early(*next..=last));
        seen
    }

    /// For when records have been replaced.
    pub(crate) fn forget(&mut self) {
        self.chunks.get_mut().clear();
        self.loads.get_mut().clear();
    }

    /// Later records that are loading are still wanted, or a disk that is slower than the trimming
    /// would never deliver any.
    pub(crate) fn trim(&mut self, through: Index) {
        self.chunks.get_mut().clear();
        self.loads.get_mut().retain(|it| *it.range.start() > through && it.records().is_none());
    }

    /// Moves some finished loads to the cache, and returns whether there were any.
    fn keep_finished(&self, is_chosen: impl Fn(&TapeLoad) -> bool) -> bool {
        let is_kept = |load: &mut TapeLoad| is_chosen(load) && load.records().is_some();
        let finished = Vec::from_iter(self.loads.borrow_mut().extract_if(.., is_kept));
        for load in &finished {
            let records = load.records().expect("it has finished").to_vec();
            let chunk = ReadAheadChunk::new(*load.range.start(), records);
            self.make_room_for(&chunk);
            self.chunks.borrow_mut().push_back(chunk);
        }
        !finished.is_empty()
    }

    /// One record may be larger than the whole cache's limit.
    fn make_room_for(&self, new: &ReadAheadChunk) {
        let (mut chunks, most) = (self.chunks.borrow_mut(), CHUNKS - self.loads.borrow().len());
        let mut kept = new.bytes + chunks.iter().map(|chunk| chunk.bytes).sum::<usize>();
        while (chunks.len() >= most || kept > most * self.chunk_bytes)
            && let Some(oldest) = chunks.pop_front()
        {
            kept -= oldest.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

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

    /// It refuses to be read in a turn.
    #[derive(Default)]
    struct Hosted(Mutex<Vec<TapeLoad>>);

    impl TapeReader for Hosted {
        fn read(&self, _: TapeId, range: RangeInclusive<Index>, _: usize) -> Vec<TapeRecord> {
            panic!("{range:?} was read in a turn")
        }

        fn load(&self, load: TapeLoad) {
            self.0.lock().unwrap().push(load);
        }
    }

    impl Hosted {
        /// Returns how many were still wanted.
        fn finish_loads(&self) -> usize {
            let mut loads = std::mem::take(&mut *self.0.lock().unwrap());
            loads.retain(TapeLoad::is_wanted);
            loads.iter().for_each(|load| Growing.load(load.clone()));
            loads.len()
        }
    }

    fn hosted() -> (Arc<Hosted>, ReadAhead) {
        let disk = Arc::new(Hosted::default());
        (disk.clone(), ReadAhead::new(disk, TapeId::VerdictBatches, 100))
    }

    fn at(index: u64) -> RangeInclusive<Index> {
        Index(index)..=Index(index)
    }

    #[test]
    fn a_record_is_loaded_once_however_often_it_is_asked_for() {
        let (disk, reader) = hosted();
        assert!((0..5).all(|_| !reader.load(at(7))));
        assert_eq!(disk.finish_loads(), 1);
        assert!(reader.load(at(7)));
        assert_eq!(reader.read(at(7), |records| records[0].data.len()), 7);
    }

    #[test]
    fn the_next_chunk_is_loaded_while_one_is_read() {
        let (disk, reader) = hosted();
        assert!(!reader.load(Index(1)..=Index(9)));
        for first in (1..=9).map(Index) {
            disk.finish_loads();
            // Once to see whether a message is due, and once to see when the next is.
            assert!((0..2).all(|_| reader.load(first..=Index(9))), "it waited for {first:?}");
        }
    }

    #[test]
    fn the_next_chunk_is_loaded_for_a_reader_that_cannot_wait() {
        let (disk, reader) = hosted();
        assert!(!reader.load(Index(1)..=Index(20)));
        for first in (1..=20).map(Index) {
            for load in std::mem::take(&mut *disk.0.lock().unwrap()) {
                load.finish(vec![TapeRecord::default(); 4]);
            }
            reader.read(first..=Index(20), |_| ());
        }
    }

    #[test]
    fn every_reader_is_served_though_each_record_fills_the_cache() {
        let (disk, reader) = hosted();
        let mut waiting = Vec::from_iter(5_000..5_020);
        for _ in 0..=waiting.len() {
            waiting.retain(|index| !(reader.load(at(*index)) && reader.read(at(*index), |_| true)));
            assert!(disk.finish_loads() <= LOADS);
        }
        assert_eq!(waiting, [0; 0]);
    }

    #[test]
    fn a_load_is_given_up_only_if_its_record_is_trimmed_or_replaced() {
        let (disk, mut reader) = hosted();
        assert!(!reader.load(at(3)) && !reader.load(at(4)));
        reader.trim(Index(3));
        assert_eq!(disk.finish_loads(), 1);
        reader.forget();
        assert!(!reader.load(at(4)), "it would be the record from before");
    }
}
