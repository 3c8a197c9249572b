//! Assigns permanent doc ids to entities, in the order that the log first makes them searchable.
//!
//! *Key pages* map doc ids to keys. *Hash buckets* map keys to doc ids: they hold fingerprints, and
//! a match is confirmed on the key page. Both are small (about a dozen bytes an entity), so their
//! caches usually hold everything, and a write then needs no engine read. The caches are warmed by
//! one scan at startup, which is far cheaper than a miss for each entry.

use std::hint::black_box;
use std::sync::Arc;

use meridian_model::Key;
use meridian_storage::engine::{Engine, Rows};

use super::key_page::{self, KEYS_PER_PAGE, KeyReader, slot_of};
use super::rows::{DocId, RowLayout, RowTable, damaged, group_in, number_in};
use crate::{Result, StoreError};

/// Two bytes of a key's hash, and six of its doc id.
pub(super) type DirectoryEntry = [u8; 8];

/// Their entries alone would take two petabytes.
const MAX_KEYS: DocId = 1 << 48;

/// A key's bucket, and its fingerprint there.
pub(super) type BucketSlot = (u16, [u8; 2]);

pub(super) fn locate(layout: RowLayout, key: &str) -> BucketSlot {
    let [a, b, c, d, ..] = layout.hash(key.as_bytes()).to_le_bytes();
    (u16::from_le_bytes([a, b]), [c, d])
}

pub(super) fn entry([a, b]: [u8; 2], entity: DocId) -> DirectoryEntry {
    (entity << 16 | u64::from(u16::from_le_bytes([a, b]))).to_le_bytes()
}

fn rank(entry: &DirectoryEntry) -> u16 {
    u16::from_be_bytes([entry[0], entry[1]])
}

/// The likely index of a fingerprint among `count` sorted ones, which are uniformly distributed.
fn expected(fingerprint: [u8; 2], count: usize) -> usize {
    (usize::from(u16::from_be_bytes(fingerprint)) * count) >> u16::BITS
}

/// The number of entries in a sorted bucket that are less than `fingerprint`.
fn seek(bucket: &[u8], fingerprint: [u8; 2]) -> usize {
    let (entries, wanted) = (bucket.as_chunks().0, u16::from_be_bytes(fingerprint));
    let (before, after) = entries.split_at(expected(fingerprint, entries.len()));
    let back = before.iter().rev().take_while(|entry| rank(entry) >= wanted).count();
    before.len() - back + after.iter().take_while(|entry| rank(entry) < wanted).count()
}

fn matches(bucket: &[u8], fingerprint: [u8; 2]) -> impl Iterator<Item = DocId> {
    let rest: &[DirectoryEntry] = &bucket.as_chunks().0[seek(bucket, fingerprint)..];
    let matching = rest.iter().take_while(move |entry| entry[..2] == fingerprint);
    matching.map(|entry| DocId::from_le_bytes(*entry) >> 16)
}

pub(super) struct EntityDirectory {
    engine: Arc<dyn Engine>,
    layout: RowLayout,
    entities: DocId,
    /// Each bucket is sorted by fingerprint.
    buckets: DirectoryCache,
    key_pages: DirectoryCache,
    /// The keys of the last key page, until it is full.
    open_page: Vec<Key>,
    /// The open key page has keys that are not in the engine yet.
    is_dirty: bool,
}

impl EntityDirectory {
    pub(super) fn open(
        engine: Arc<dyn Engine>,
        layout: RowLayout,
        entities: DocId,
        cache_bytes: usize,
    ) -> Result<Self> {
        let mut keys = KeyReader::new(&*engine);
        let open_page = (entities - entities % KEYS_PER_PAGE..entities).map(|at| keys.get(at));
        let open_page = open_page.collect::<Result<_, _>>()?;
        let (mut buckets, mut key_pages) =
            (DirectoryCache::new(cache_bytes / 2), DirectoryCache::new(cache_bytes / 2));
        let rows = engine.range(&RowTable::Buckets.key(0, 0), &RowTable::Buckets.key(u32::MAX, 0));
        buckets.fill(rows, |key| group_in(key).map(u64::from), sorted)?;
        let rows = engine.range(&key_page::row_key(0), &key_page::row_key(entities));
        key_pages.fill(rows, number_in, |page| page)?;
        Ok(Self { engine, layout, entities, buckets, key_pages, open_page, is_dirty: false })
    }

    pub(super) fn entities(&self) -> DocId {
        self.entities
    }

    /// Also prefetches the memory that [`Self::find`] will read, so that the cache misses overlap.
    pub(super) fn locate<'a>(&self, keys: impl Iterator<Item = &'a str>) -> Vec<BucketSlot> {
        let located: Vec<BucketSlot> = keys.map(|key| locate(self.layout, key)).collect();
        let bucket =
            |&(bucket, fingerprint): &BucketSlot| (self.buckets.peek(bucket.into()), fingerprint);
        let buckets: Vec<_> = located.iter().map(bucket).collect();
        prefetch(buckets.iter().map(|(bytes, hash)| bytes.get(expected(*hash, bytes.len()))));
        let first =
            |&(bucket, fingerprint): &(_, _)| matches(bucket, fingerprint).next().map(slot_of);
        let slots: Vec<_> = buckets.iter().filter_map(first).collect();
        let page = |&(number, slot): &(u64, _)| (self.key_pages.peek(number), slot);
        let pages: Vec<_> = slots.iter().map(page).collect();
        prefetch(pages.iter().flat_map(|(page, slot)| key_page::prefetch_targets(page, *slot)));
        located
    }

    pub(super) fn find(
        &mut self,
        key: &str,
        (bucket, fingerprint): BucketSlot,
    ) -> Result<Option<DocId>> {
        let engine = &*self.engine;
        let entries = self.buckets.get(bucket.into(), || read_bucket(engine, bucket))?;
        for entity in matches(entries, fingerprint) {
            if entity >= self.entities {
                return Err(damaged("a bucket points past the last entity"));
            }
            let (number, slot) = slot_of(entity);
            let found = if number == slot_of(self.entities).0 {
                self.open_page.get(slot).is_some_and(|open| open == key)
            } else {
                let page = self.key_pages.get(number, || key_page::read(engine, number))?;
                let (prefix, suffix) = key_page::key_at(page, slot)?;
                key.as_bytes().strip_prefix(prefix) == Some(suffix)
            };
            if found {
                return Ok(Some(entity));
            }
        }
        Ok(None)
    }

    /// Assigns a doc id to a key that [`Self::find`] did not find.
    pub(super) fn add(&mut self, key: &Key, (bucket, fingerprint): BucketSlot) -> Result<DocId> {
        let entity = self.entities;
        self.entities = one_more(entity)?;
        let entry = entry(fingerprint, entity);
        self.engine.put(&RowTable::Buckets.key(bucket.into(), entity), &entry);
        self.buckets.insert(bucket.into(), &entry, |held| {
            seek(held, fingerprint) * size_of::<DirectoryEntry>()
        });
        self.open_page.push(key.clone());
        self.is_dirty = true;
        if self.open_page.len() == KEYS_PER_PAGE as usize {
            self.publish();
            self.open_page.clear();
        }
        Ok(entity)
    }

    /// Makes every added key visible to [`KeyReader`].
    pub(super) fn publish(&mut self) {
        if std::mem::take(&mut self.is_dirty) {
            let page = key_page::write(&self.open_page);
            self.engine.put(&key_page::row_key(self.entities - 1), &page);
        }
    }
}

pub(super) fn one_more(entities: DocId) -> Result<DocId> {
    let full = || StoreError::Disk("an index shard is full at 2^48 keys".into());
    (entities < MAX_KEYS).then(|| entities + 1).ok_or_else(full)
}

fn prefetch<'a>(bytes: impl Iterator<Item = Option<&'a u8>>) {
    black_box(bytes.flatten().fold(0, |sum, byte| sum ^ byte));
}

fn sorted(mut bucket: Vec<u8>) -> Vec<u8> {
    bucket.as_chunks_mut().0.sort_by_key(rank);
    bucket.shrink_to_fit();
    bucket
}

fn read_bucket(engine: &dyn Engine, bucket: u16) -> Result<Vec<u8>> {
    let mut entries = Vec::new();
    for row in RowTable::Buckets.group(engine, bucket.into()) {
        entries.extend_from_slice(&row?.value);
    }
    Ok(sorted(entries))
}

/// A cache of byte strings by number. Each string covers dozens of unrelated entities, so none is
/// much hotter than another, and eviction is round-robin.
struct DirectoryCache {
    /// Each string with its number, at that number modulo `max_slots`.
    slots: Vec<Option<(u64, Vec<u8>)>>,
    max_slots: u64,
    next_victim: usize,
    bytes: usize,
    limit: usize,
}

impl DirectoryCache {
    fn new(limit: usize) -> Self {
        // There is one for each bucket, and for each key page that could fit.
        let max_slots =
            (limit as u64 / (2 * KEYS_PER_PAGE)).max(1 << u16::BITS).next_power_of_two();
        Self { slots: Vec::new(), max_slots, next_victim: 0, bytes: 0, limit }
    }

    fn slot(&self, number: u64) -> usize {
        (number & (self.max_slots - 1)) as usize
    }

    /// Loads the rows, concatenating those with one number, until the cache is full.
    fn fill(
        &mut self,
        rows: Rows,
        number_of: impl Fn(&[u8]) -> Result<u64>,
        finish: impl Fn(Vec<u8>) -> Vec<u8>,
    ) -> Result<()> {
        let mut joined = Vec::new();
        for row in rows {
            let row = row?;
            // The last number is left out. It and any later ones are read on demand.
            while let next = self.slots.len() as u64
                && next < number_of(&row.key)?
            {
                if self.bytes > self.limit || next == self.max_slots {
                    return Ok(());
                }
                self.bytes += joined.len();
                self.slots.push(Some((next, finish(std::mem::take(&mut joined)))));
            }
            joined.extend_from_slice(&row.value);
        }
        Ok(())
    }

    fn get(&mut self, number: u64, read: impl FnOnce() -> Result<Vec<u8>>) -> Result<&[u8]> {
        let slot = self.slot(number);
        if slot >= self.slots.len() {
            self.slots.resize(slot + 1, None);
        }
        while self.bytes > self.limit {
            self.next_victim = (self.next_victim + 1) % self.slots.len();
            self.bytes -= self.slots[self.next_victim].take().map_or(0, |(_, bytes)| bytes.len());
        }
        let other = self.slots[slot].take_if(|(its, _)| *its != number);
        self.bytes -= other.map_or(0, |(_, bytes)| bytes.len());
        match &mut self.slots[slot] {
            Some((_, bytes)) => Ok(bytes),
            empty => {
                let bytes = read().inspect(|bytes| self.bytes += bytes.len())?;
                Ok(&empty.insert((number, bytes)).1)
            }
        }
    }

    /// Empty unless that string is cached.
    fn peek(&self, number: u64) -> &[u8] {
        match self.slots.get(self.slot(number)) {
            Some(Some((its, bytes))) if *its == number => bytes,
            _ => &[],
        }
    }

    /// Does nothing unless that string is cached.
    fn insert(&mut self, number: u64, more: &[u8], offset_of: impl FnOnce(&[u8]) -> usize) {
        let slot = self.slot(number);
        if let Some(Some((its, bytes))) = self.slots.get_mut(slot)
            && *its == number
        {
            let offset = offset_of(bytes);
            bytes.splice(offset..offset, more.iter().copied());
            self.bytes += more.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::query::{Query, QueryAnswer};
    use meridian_model::{LogTime, Position, StoreKind, ValueRef, codec};

    use super::*;
    use crate::index::Index;
    use crate::{EngineStore, Medium, MemoryDisk, Store, Tuning, common};

    #[test]
    fn a_shard_goes_on_past_four_billion_keys() {
        let mut tuning = Tuning::tiny();
        (tuning.index.layout, tuning.index.flush_effort) = (RowLayout::DEFAULT, 1 << 20);
        let (spec, disk) = (common::spec(StoreKind::Index, tuning), MemoryDisk::default());
        let engine = Medium::Memory(&disk).engine(&tuning).unwrap();
        let store = EngineStore::<Index>::open(engine.clone(), &spec).unwrap();
        let counts = ((1u64 << 32) - 64, Position::ZERO, Position::ZERO);
        engine.put(&RowTable::Layout.key(0, 0), &codec::encode(&(RowLayout::DEFAULT, counts)));
        store.save().unwrap();

        let keys = Vec::from_iter((0..200).map(|nth| Key::from(format!("e{nth:03}"))));
        for (round, word) in (0..).zip(["fish", "crab", "fish"]) {
            let store = crate::open(&spec, Medium::Memory(&disk)).unwrap();
            for (key, nth) in keys.iter().zip(200 * round..) {
                let write = common::set(key, "description", ValueRef::String(word));
                let time = LogTime::from_micros(nth * 30_000);
                common::apply(&*store, time, [vec![write]]).unwrap();
            }
            store.save().unwrap();
            let found = ["fish", "crab"].map(|it| {
                let query = Query::Search { search: common::by_text(it), after: None, limit: 999 };
                let answer = store.answer(store.applied().position, &query);
                let Ok(QueryAnswer::Hits { hits, .. }) = answer else { panic!("{answer:?}") };
                Vec::from_iter(hits.into_iter().map(|(_, key)| key))
            });
            assert_eq!(found, ["fish", "crab"].map(|it| if it == word { &keys[..] } else { &[] }));
        }
    }
}
