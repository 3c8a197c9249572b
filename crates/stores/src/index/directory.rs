//! Assigns permanent doc ids to entities, in the order that the log first makes them searchable.
//!
//! *Key pages* map doc ids to keys. *Hash buckets* map keys to doc ids: they hold fingerprints, and
//! a match is confirmed on the key page. Both are small (about a dozen bytes an entity), so their
//! caches usually hold everything, and a write then needs no engine read. The caches are warmed by
//! one scan at startup, which is far cheaper than a miss for each entry.

use std::hint::black_box;
use std::sync::Arc;

use meridian_model::Key;
use meridian_storage::engine::Engine;

use super::key_page::{self, KEYS_PER_PAGE, KeyReader, slot_of};
use super::rows::{DocId, RowLayout, RowTable, damaged, group_in};
use crate::{Result, StoreError};

/// Two bytes of a key's hash, and its doc id.
pub(super) type DirectoryEntry = [u8; 6];

/// A key's bucket, and its fingerprint there.
pub(super) type BucketSlot = (u16, [u8; 2]);

pub(super) fn locate(layout: RowLayout, key: &str) -> BucketSlot {
    let [a, b, c, d, ..] = layout.hash(key.as_bytes()).to_le_bytes();
    (u16::from_le_bytes([a, b]), [c, d])
}

pub(super) fn entry([a, b]: [u8; 2], entity: DocId) -> DirectoryEntry {
    let [c, d, e, f] = entity.to_le_bytes();
    [a, b, c, d, e, f]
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
    matching.map(|&[_, _, a, b, c, d]| DocId::from_le_bytes([a, b, c, d]))
}

pub(super) struct EntityDirectory {
    engine: Arc<dyn Engine>,
    layout: RowLayout,
    entities: u32,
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
        entities: u32,
        cache_bytes: usize,
    ) -> Result<Self> {
        let mut keys = KeyReader::new(&*engine);
        let open_page = (entities - entities % KEYS_PER_PAGE..entities).map(|at| keys.get(at));
        let open_page = open_page.collect::<Result<_, _>>()?;
        let (mut buckets, mut key_pages) =
            (DirectoryCache::new(cache_bytes / 2), DirectoryCache::new(cache_bytes / 2));
        buckets.fill(&*engine, RowTable::Buckets, u32::from(u16::MAX) + 1, sorted)?;
        key_pages.fill(&*engine, RowTable::KeyPages, slot_of(entities).0, |page| page)?;
        Ok(Self { engine, layout, entities, buckets, key_pages, open_page, is_dirty: false })
    }

    pub(super) fn entities(&self) -> u32 {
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
        let page = |&(number, slot): &(u32, _)| (self.key_pages.peek(number as usize), slot);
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
                let page =
                    self.key_pages.get(number as usize, || key_page::read(engine, number))?;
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
        self.engine.put(&RowTable::Buckets.key(bucket.into(), entity.into()), &entry);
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

pub(super) fn one_more(entities: u32) -> Result<u32> {
    let full = || StoreError::Disk("an index shard is full at 2^32 keys; use more shards".into());
    entities.checked_add(1).ok_or_else(full)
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
    slots: Vec<Option<Vec<u8>>>,
    next_victim: usize,
    bytes: usize,
    limit: usize,
}

impl DirectoryCache {
    fn new(limit: usize) -> Self {
        Self { slots: Vec::new(), next_victim: 0, bytes: 0, limit }
    }

    /// Loads the table's groups below `count`, each with its rows concatenated, until the cache is
    /// full.
    fn fill(
        &mut self,
        engine: &dyn Engine,
        table: RowTable,
        count: u32,
        finish: impl Fn(Vec<u8>) -> Vec<u8>,
    ) -> Result<()> {
        let mut joined = Vec::new();
        for row in engine.range(&table.key(0, 0), &table.key(count, 0)) {
            let row = row?;
            // The last group is left out. It and any later ones are read on demand.
            while self.slots.len() < group_in(&row.key)? as usize {
                if self.bytes > self.limit {
                    return Ok(());
                }
                self.bytes += joined.len();
                self.slots.push(Some(finish(std::mem::take(&mut joined))));
            }
            joined.extend_from_slice(&row.value);
        }
        Ok(())
    }

    fn get(&mut self, number: usize, read: impl FnOnce() -> Result<Vec<u8>>) -> Result<&[u8]> {
        if number >= self.slots.len() {
            self.slots.resize(number + 1, None);
        }
        while self.bytes > self.limit {
            self.next_victim = (self.next_victim + 1) % self.slots.len();
            self.bytes -= self.slots[self.next_victim].take().map_or(0, |bytes| bytes.len());
        }
        match &mut self.slots[number] {
            Some(bytes) => Ok(bytes),
            empty => Ok(empty.insert(read().inspect(|bytes| self.bytes += bytes.len())?)),
        }
    }

    /// Empty unless that string is cached.
    fn peek(&self, number: usize) -> &[u8] {
        self.slots.get(number).and_then(Option::as_deref).unwrap_or_default()
    }

    /// Does nothing unless that string is cached.
    fn insert(&mut self, number: usize, more: &[u8], offset_of: impl FnOnce(&[u8]) -> usize) {
        if let Some(Some(bytes)) = self.slots.get_mut(number) {
            let offset = offset_of(bytes);
            bytes.splice(offset..offset, more.iter().copied());
            self.bytes += more.len();
        }
    }
}
