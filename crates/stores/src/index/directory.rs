//! Numbers entities in the order that the log first makes them searchable, for ever.
//!
//! *Key pages* list the keys by number. *Buckets* lead the other way: they pair numbers with
//! fingerprints, and a match is confirmed on its key page. Both are so small (about a dozen bytes
//! an entity) that their caches usually hold them all, and then a write costs the engine no read.
//! They are filled in one pass at opening, which is far cheaper than a miss for each.

use std::hint::black_box;
use std::sync::Arc;

use meridian_model::Key;
use meridian_storage::engine::Engine;

use super::key_page::{self, KEYS_PER_PAGE, KeyReader, place};
use super::rows::{DocId, RowLayout, RowTable, damaged, group_in};
use crate::StoreError;

/// Two bytes of a key's hash, and its entity.
pub(super) type DirectoryEntry = [u8; 6];

/// A key's bucket, and its fingerprint there.
pub(super) type BucketSlot = (u16, [u8; 2]);

pub(super) fn locate(shape: RowLayout, key: &str) -> BucketSlot {
    let [a, b, c, d, ..] = shape.hash(key.as_bytes()).to_le_bytes();
    (u16::from_le_bytes([a, b]), [c, d])
}

pub(super) fn pointer([a, b]: [u8; 2], entity: DocId) -> DirectoryEntry {
    let [c, d, e, f] = entity.to_le_bytes();
    [a, b, c, d, e, f]
}

fn rank(pointer: &DirectoryEntry) -> u16 {
    u16::from_be_bytes([pointer[0], pointer[1]])
}

/// About where a fingerprint lies among `count` that are sorted, since they are spread evenly.
fn expected(fingerprint: [u8; 2], count: usize) -> usize {
    (usize::from(u16::from_be_bytes(fingerprint)) * count) >> u16::BITS
}

/// How many pointers of a sorted bucket come before those with this fingerprint.
fn seek(bucket: &[u8], fingerprint: [u8; 2]) -> usize {
    let (pointers, wanted) = (bucket.as_chunks().0, u16::from_be_bytes(fingerprint));
    let (before, after) = pointers.split_at(expected(fingerprint, pointers.len()));
    let back = before.iter().rev().take_while(|pointer| rank(pointer) >= wanted).count();
    before.len() - back + after.iter().take_while(|pointer| rank(pointer) < wanted).count()
}

fn matches(bucket: &[u8], fingerprint: [u8; 2]) -> impl Iterator<Item = DocId> {
    let rest: &[DirectoryEntry] = &bucket.as_chunks().0[seek(bucket, fingerprint)..];
    let matching = rest.iter().take_while(move |pointer| pointer[..2] == fingerprint);
    matching.map(|&[_, _, a, b, c, d]| DocId::from_le_bytes([a, b, c, d]))
}

pub(super) struct EntityDirectory {
    engine: Arc<dyn Engine>,
    shape: RowLayout,
    entities: u32,
    /// Each is sorted by fingerprint.
    buckets: DirectoryCache,
    key_pages: DirectoryCache,
    /// The keys of the last key page, until it is full.
    open_key_page: Vec<Key>,
    /// The engine lacks some of them.
    behind: bool,
}

impl EntityDirectory {
    pub(super) fn open(
        engine: Arc<dyn Engine>,
        shape: RowLayout,
        entities: u32,
        cache_bytes: usize,
    ) -> Result<Self, StoreError> {
        let mut keys = KeyReader::new(&*engine);
        let open_key_page = (entities - entities % KEYS_PER_PAGE..entities).map(|at| keys.get(at));
        let open_key_page = open_key_page.collect::<Result<_, _>>()?;
        let (mut buckets, mut key_pages) =
            (DirectoryCache::new(cache_bytes / 2), DirectoryCache::new(cache_bytes / 2));
        buckets.fill(&*engine, RowTable::Buckets, u32::from(u16::MAX) + 1, sorted)?;
        key_pages.fill(&*engine, RowTable::KeyPages, place(entities).0, |key_page| key_page)?;
        Ok(Self { engine, shape, entities, buckets, key_pages, open_key_page, behind: false })
    }

    pub(super) fn entities(&self) -> u32 {
        self.entities
    }

    /// Also touches the memory that finding the keys will need, so that the cache misses overlap.
    pub(super) fn locate<'a>(&self, keys: impl Iterator<Item = &'a str>) -> Vec<BucketSlot> {
        let located: Vec<BucketSlot> = keys.map(|key| locate(self.shape, key)).collect();
        let bucket =
            |&(bucket, fingerprint): &BucketSlot| (self.buckets.peek(bucket.into()), fingerprint);
        let buckets: Vec<_> = located.iter().map(bucket).collect();
        touch(
            buckets
                .iter()
                .map(|(bucket, fingerprint)| bucket.get(expected(*fingerprint, bucket.len()))),
        );
        let first =
            |&(bucket, fingerprint): &(_, _)| matches(bucket, fingerprint).next().map(place);
        let places: Vec<_> = buckets.iter().filter_map(first).collect();
        let key_page =
            |&(key_page, line): &(u32, _)| (self.key_pages.peek(key_page as usize), line);
        let key_pages: Vec<_> = places.iter().map(key_page).collect();
        touch(key_pages.iter().flat_map(|(key_page, line)| key_page::landmarks(key_page, *line)));
        located
    }

    pub(super) fn find(
        &mut self,
        key: &str,
        (bucket, fingerprint): BucketSlot,
    ) -> Result<Option<DocId>, StoreError> {
        let engine = &*self.engine;
        let pointers = self.buckets.get(bucket.into(), || read_bucket(engine, bucket))?;
        for entity in matches(pointers, fingerprint) {
            if entity >= self.entities {
                return Err(damaged("a bucket points past the last entity"));
            }
            let (key_page, line) = place(entity);
            let found = if key_page == place(self.entities).0 {
                self.open_key_page.get(line).is_some_and(|open| open == key)
            } else {
                let key_page =
                    self.key_pages.get(key_page as usize, || key_page::read(engine, key_page))?;
                let (prefix, suffix) = key_page::line(key_page, line)?;
                key.as_bytes().strip_prefix(prefix) == Some(suffix)
            };
            if found {
                return Ok(Some(entity));
            }
        }
        Ok(None)
    }

    /// Numbers a key that [`EntityDirectory::find`] did not find.
    pub(super) fn add(
        &mut self,
        key: &Key,
        (bucket, fingerprint): BucketSlot,
    ) -> Result<DocId, StoreError> {
        let entity = self.entities;
        self.entities = one_more(entity)?;
        let pointer = pointer(fingerprint, entity);
        self.engine.put(&RowTable::Buckets.key(bucket.into(), entity.into()), &pointer);
        self.buckets.insert(bucket.into(), &pointer, |held| {
            seek(held, fingerprint) * size_of::<DirectoryEntry>()
        });
        self.open_key_page.push(key.clone());
        self.behind = true;
        if self.open_key_page.len() == KEYS_PER_PAGE as usize {
            self.publish();
            self.open_key_page.clear();
        }
        Ok(entity)
    }

    /// Lets [`KeyReader`] see every key that was added.
    pub(super) fn publish(&mut self) {
        if std::mem::take(&mut self.behind) {
            self.engine
                .put(&key_page::row_key(self.entities - 1), &key_page::write(&self.open_key_page));
        }
    }
}

pub(super) fn one_more(entities: u32) -> Result<u32, StoreError> {
    let full = || StoreError::Disk("an index shard is full at 2^32 keys; use more shards".into());
    entities.checked_add(1).ok_or_else(full)
}

fn touch<'a>(bytes: impl Iterator<Item = Option<&'a u8>>) {
    black_box(bytes.flatten().fold(0, |sum, byte| sum ^ byte));
}

fn sorted(mut bucket: Vec<u8>) -> Vec<u8> {
    bucket.as_chunks_mut().0.sort_by_key(rank);
    bucket.shrink_to_fit();
    bucket
}

fn read_bucket(engine: &dyn Engine, bucket: u16) -> Result<Vec<u8>, StoreError> {
    let mut pointers = Vec::new();
    for row in RowTable::Buckets.group(engine, bucket.into()) {
        pointers.extend_from_slice(&row?.value);
    }
    Ok(sorted(pointers))
}

/// Byte strings by number. Each stands for dozens of unrelated entities, so none is much hotter
/// than another, and they are evicted simply in turn.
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

    /// Takes the table's groups below `count`, each with its rows joined, until it is full.
    fn fill(
        &mut self,
        engine: &dyn Engine,
        table: RowTable,
        count: u32,
        finish: impl Fn(Vec<u8>) -> Vec<u8>,
    ) -> Result<(), StoreError> {
        let mut joined = Vec::new();
        for row in engine.range(&table.key(0, 0), &table.key(count, 0)) {
            let row = row?;
            // The last group is left out, with all that follow it: they are read when needed.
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

    fn get(
        &mut self,
        number: usize,
        read: impl FnOnce() -> Result<Vec<u8>, StoreError>,
    ) -> Result<&[u8], StoreError> {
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

    /// Empty unless that string is held.
    fn peek(&self, number: usize) -> &[u8] {
        self.slots.get(number).and_then(Option::as_deref).unwrap_or_default()
    }

    /// Does nothing unless that string is held.
    fn insert(&mut self, number: usize, more: &[u8], place: impl FnOnce(&[u8]) -> usize) {
        if let Some(Some(bytes)) = self.slots.get_mut(number) {
            let place = place(bytes);
            bytes.splice(place..place, more.iter().copied());
            self.bytes += more.len();
        }
    }
}
