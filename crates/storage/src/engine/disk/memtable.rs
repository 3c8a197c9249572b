//! The memtable: unflushed records in an [`Arena`], chained by the hash of their key.
//!
//! ```text
//! record   version   older record, value's length   key's length   key   value
//! ```
//!
//! A write appends a record and moves one pointer. It compares no keys, so a chain can mix keys
//! whose hashes collide, and readers check each key. A point read takes no lock, so a descheduled
//! writer blocks no reader. Sorting waits until a flush or a range scan needs it. Records never
//! change, so the arena's length is a snapshot.

use std::cmp::Ordering;
use std::hash::BuildHasher;
use std::ops::{ControlFlow, Range};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};

use meridian_model::Position;

use super::arena::{Arena, words};
use super::block::{BlockBuilder, RowChange};
use super::merge_iterator::{BlockSource, BlockSources};
use super::{LookupFlow, PointLookup, lock};
use crate::Result;
use crate::engine::{KeyBuf, Slice};

const HEADER_WORDS: usize = 3;
const PREFIX_WORDS: usize = 3;
const MIN_SLOTS: usize = 64;

/// A range scan reads blocks of this many records, or fewer if they are large.
const BLOCK_RECORDS: usize = 64;
const BLOCK_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Memtable {
    arena: Arena,
    /// The length of the arena, in words.
    length: AtomicUsize,
    records: AtomicUsize,
    chains: AtomicUsize,
    /// Each hash table is twice the size of the previous one, which a reader may still be using.
    heads: [OnceLock<HashSlots>; 26],
    newest_heads: AtomicUsize,
    hasher: foldhash::fast::RandomState,
    order: Mutex<SortedSegments>,
}

/// Open addressing. A slot is 0, or a 32-bit hash followed by a [`RecordPointer`].
struct HashSlots(Box<[AtomicU64]>);

/// A record's offset in the arena plus one, or 0 for none.
type RecordPointer = u32;

impl HashSlots {
    fn with_slots(slots: usize) -> Self {
        Self(std::iter::repeat_with(AtomicU64::default).take(slots).collect())
    }

    /// The slot for `hash`, which may be empty, and the pointer in that slot.
    #[inline]
    fn find(&self, hash: u32) -> (&AtomicU64, RecordPointer) {
        let mut nth = hash as usize;
        loop {
            let slot = &self.0[nth & (self.0.len() - 1)];
            let held = slot.load(Acquire);
            if held == 0 || (held >> 32) as u32 == hash {
                return (slot, held as RecordPointer);
            }
            nth += 1;
        }
    }

    fn doubled(&self) -> Self {
        let larger = Self::with_slots(2 * self.0.len());
        for held in self.0.iter().map(|slot| slot.load(Relaxed)).filter(|held| *held != 0) {
            larger.find((held >> 32) as u32).0.store(held, Relaxed);
        }
        larger
    }
}

struct MemtableRecord {
    version: Position,
    older: RecordPointer,
    key_at: usize,
    key_bytes: usize,
    /// `None` is a tombstone.
    value_bytes: Option<usize>,
}

impl MemtableRecord {
    fn value_at(&self) -> usize {
        self.key_at + words(self.key_bytes)
    }
}

/// The records before `sorted_to`, in a few sorted segments: oldest and longest first.
#[derive(Default)]
struct SortedSegments {
    sorted_to: usize,
    segments: Vec<Arc<Vec<SortEntry>>>,
    /// An allocation to reuse for the next segment.
    spare: Vec<SortEntry>,
}

/// A record's offset, with enough of its key that sorting seldom reads the record.
#[derive(Clone, Copy)]
struct SortEntry {
    prefix: [u64; PREFIX_WORDS],
    key_bytes: u32,
    at: u32,
}

impl Memtable {
    /// An empty memtable that reuses this one's memory, which avoids rehashing and page faults.
    pub(super) fn recycled(mut self) -> Self {
        let mut next = Self { arena: self.arena, ..Self::default() };
        if let Some(mut heads) = self.heads[*self.newest_heads.get_mut()].take() {
            heads.0.fill_with(AtomicU64::default);
            next.heads[0] = heads.into();
        }
        let longest =
            self.order.into_inner().expect("no holder panics").segments.into_iter().next();
        let mut spare = longest.and_then(Arc::into_inner).unwrap_or_default();
        spare.clear();
        next.order = SortedSegments { spare, ..SortedSegments::default() }.into();
        next
    }

    fn chains(&self) -> usize {
        self.chains.load(Relaxed)
    }

    pub(super) fn rows(&self) -> u64 {
        self.records.load(Relaxed) as u64
    }

    /// Includes the memory that sorting will take.
    pub(super) fn bytes(&self) -> usize {
        let words = self.length.load(Relaxed) + 3 * self.chains();
        8 * words + size_of::<SortEntry>() * self.records.load(Relaxed)
    }

    fn heads(&self) -> &HashSlots {
        self.heads[self.newest_heads.load(Acquire)].get_or_init(|| HashSlots::with_slots(MIN_SLOTS))
    }

    fn hash(&self, key: &[u8]) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    pub(super) fn prefetch(&self, keys: impl Iterator<Item = KeyBuf>) {
        let HashSlots(slots) = self.heads();
        let indexes = keys.map(|key| self.hash(&key) as usize & (slots.len() - 1));
        let indexes: smallvec::SmallVec<[usize; 64]> = indexes.collect();
        std::hint::black_box(indexes.iter().fold(0, |sum, at| sum ^ slots[*at].load(Relaxed)));
    }

    /// Only one thread may write at a time.
    pub(super) fn write(&self, RowChange { key, version, value }: RowChange<'_>) {
        let (heads, hash, at) = (self.heads(), self.hash(key), self.length.load(Relaxed));
        let (slot, older) = heads.find(hash);
        let value_bytes = value.map_or(0, |value| value.len() as u64 + 1);
        let header = [version.0, value_bytes << 32 | u64::from(older), key.len() as u64];
        let header = header.map(u64::to_le_bytes);
        let parts = [header.as_flattened(), key, value.unwrap_or_default()];
        let end = parts.into_iter().fold(at, |at, part| self.arena.write(at, part));
        self.length.store(end, Release);
        slot.store(u64::from(hash) << 32 | (at as u64 + 1), Release);

        let chains = self.chains() + usize::from(older == 0);
        self.chains.store(chains, Relaxed);
        self.records.store(self.records.load(Relaxed) + 1, Relaxed);
        if chains > heads.0.len() / 4 * 3 {
            let next = self.newest_heads.load(Relaxed) + 1;
            self.heads[next].get_or_init(|| heads.doubled());
            self.newest_heads.store(next, Release);
        }
    }

    #[inline(always)]
    fn record(&self, at: usize) -> MemtableRecord {
        let [version, both, key_bytes] =
            [self.arena.word(at), self.arena.word(at + 1), self.arena.word(at + 2)];
        MemtableRecord {
            version: Position(version),
            older: both as RecordPointer,
            key_at: at + HEADER_WORDS,
            key_bytes: key_bytes as usize,
            value_bytes: ((both >> 32) as usize).checked_sub(1),
        }
    }

    pub(super) fn search(&self, search: &mut PointLookup<'_>, buffer: &mut Vec<u8>) -> LookupFlow {
        let mut pointer = self.heads().find(self.hash(search.key)).1;
        while let Some(at) = pointer.checked_sub(1) {
            let record = self.record(at as usize);
            pointer = record.older;
            if record.version >= search.below {
                search.limits.steps = search.limits.steps.saturating_sub(1);
                if search.limits.steps == 0 {
                    return Ok(ControlFlow::Break(()));
                }
                continue;
            } else if self.arena.read(record.key_at, record.key_bytes, buffer) != search.key {
                continue;
            }
            let value = record.value_bytes.map(|it| self.arena.read(record.value_at(), it, buffer));
            if search.offer(record.version, value)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// A snapshot of the rows in `range`, newest segment first. Sorting is deferred until the
    /// first segment is read, so taking the snapshot is quick.
    pub(super) fn streams(self: &Arc<Self>, range: Range<Slice>) -> impl BlockSources + use<> {
        let (memtable, length) = (Arc::clone(self), self.length.load(Acquire));
        std::iter::once(memtable).flat_map(move |memtable| {
            let (segments, range) = (memtable.sorted(), range.clone());
            segments.into_iter().rev().map(move |segment| {
                let edge = |key| memtable.count_before(&segment, key);
                let left = edge(&range.start)..edge(&range.end);
                let (memtable, scratch) = (Arc::clone(&memtable), Default::default());
                Box::new(MemtableReader { memtable, length, segment, left, scratch }) as _
            })
        })
    }

    fn count_before(&self, segment: &[SortEntry], key: &[u8]) -> usize {
        let mut buffer = Vec::new();
        segment.partition_point(|entry| {
            let key_at = entry.at as usize + HEADER_WORDS;
            self.arena.read(key_at, entry.key_bytes as usize, &mut buffer) < key
        })
    }

    /// Sorts the new records, together with any segments that are at most twice as long.
    fn sorted(&self) -> Vec<Arc<Vec<SortEntry>>> {
        let SortedSegments { sorted_to, segments, spare } = &mut *lock(&self.order);
        let length = self.length.load(Acquire);
        if *sorted_to == length {
            return segments.clone();
        }
        let sorted: usize = segments.iter().map(|segment| segment.len()).sum();
        let mut entries = std::mem::take(spare);
        entries.reserve(self.records.load(Relaxed).saturating_sub(sorted));
        while *sorted_to < length {
            let record = self.record(*sorted_to);
            let prefix = std::array::from_fn(|nth| self.key_word(&record, nth));
            let (key_bytes, at) = (record.key_bytes as u32, *sorted_to as u32);
            entries.push(SortEntry { prefix, key_bytes, at });
            *sorted_to = record.value_at() + words(record.value_bytes.unwrap_or(0));
        }
        while let Some(older) = segments.pop_if(|older| older.len() <= 2 * entries.len()) {
            entries.extend_from_slice(&older);
        }
        entries.sort_unstable_by(|one, other| self.compare(one, other));
        segments.push(entries.into());
        segments.clone()
    }

    /// Big-endian, so that words compare as the key's bytes do.
    fn key_word(&self, record: &MemtableRecord, nth: usize) -> u64 {
        let is_held = nth < words(record.key_bytes);
        if is_held { self.arena.word(record.key_at + nth).swap_bytes() } else { 0 }
    }

    /// By key, and then newest first.
    #[inline]
    fn compare(&self, one: &SortEntry, other: &SortEntry) -> Ordering {
        let front = |it: &SortEntry| u128::from(it.prefix[0]) << 64 | u128::from(it.prefix[1]);
        let rest = |entry: &SortEntry| {
            let record = self.record(entry.at as usize);
            (PREFIX_WORDS..words(record.key_bytes)).map(move |nth| self.key_word(&record, nth))
        };
        let are_long = || one.key_bytes.min(other.key_bytes) as usize > 8 * PREFIX_WORDS;
        (front(one), one.prefix[2])
            .cmp(&(front(other), other.prefix[2]))
            .then_with(|| if are_long() { rest(one).cmp(rest(other)) } else { Ordering::Equal })
            .then_with(|| (one.key_bytes, other.at).cmp(&(other.key_bytes, one.at)))
    }
}

struct MemtableReader {
    memtable: Arc<Memtable>,
    /// The arena's length at the snapshot. Later records are skipped.
    length: usize,
    segment: Arc<Vec<SortEntry>>,
    left: Range<usize>,
    scratch: (BlockBuilder, Vec<u8>),
}

impl BlockSource for MemtableReader {
    fn next_block(&mut self, block: &mut Vec<u8>) -> Result<Option<Slice>> {
        if self.left.is_empty() {
            return Ok(None);
        }
        let (memtable, entries) = (&*self.memtable, self.segment[self.left.clone()].iter());
        // The records are scattered. Reading all the headers first overlaps the cache misses.
        let records: smallvec::SmallVec<[_; BLOCK_RECORDS]> =
            entries.take(BLOCK_RECORDS).map(|it| memtable.record(it.at as usize)).collect();
        let (builder, buffer) = &mut self.scratch;
        builder.restart();
        block.clear();
        for record in records {
            self.left.start += 1;
            if record.key_at > self.length {
                continue;
            }
            let value_from = 8 * words(record.key_bytes);
            let length = value_from + record.value_bytes.unwrap_or(0);
            let both = memtable.arena.read(record.key_at, length, buffer);
            let value = record.value_bytes.map(|_| &both[value_from..]);
            let key = &both[..record.key_bytes];
            builder.push(RowChange { key, version: record.version, value }, block);
            if block.len() >= BLOCK_BYTES {
                break;
            }
        }
        Ok(Some(Slice::default()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_copies_no_row_beyond_its_end() {
        let (memtable, mut block) = (Arc::new(Memtable::default()), Vec::new());
        for (key, bytes) in [(b"a", 10), (b"b", 100_000)] {
            memtable.write(RowChange {
                key,
                version: Position::ZERO,
                value: Some(&vec![0; bytes]),
            });
        }
        let mut source = memtable.streams(Slice::from("a")..Slice::from("b")).next().unwrap();
        assert!(source.next_block(&mut block).unwrap().is_some());
        assert!((10..100).contains(&block.len()), "{} bytes", block.len());
        assert!(source.next_block(&mut block).unwrap().is_none());
    }
}
