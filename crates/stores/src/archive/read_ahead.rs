//! Turns many small reads into few round trips, for a blob store that is far away.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use bytes::Bytes;
use lru::LruCache;

use super::blob_store::{BlobStore, Upload};
use super::file::FileRef;
use crate::{Result, lock};

/// Reads one file forwards. Each request is four times the last, so one who stops early wastes little.
#[derive(Default)]
pub(super) struct ReadAhead {
    start: u64,
    held: Bytes,
}

impl ReadAhead {
    /// It holds no more than `max_bytes`, unless `range` is longer.
    pub(super) fn read(
        &mut self,
        blobs: &dyn BlobStore,
        (file, range): (&FileRef, Range<u64>),
        max_bytes: usize,
    ) -> Result<Bytes> {
        if ![self.start, range.start, range.end, self.start + self.held.len() as u64].is_sorted() {
            let ahead = range.start.saturating_add(max_bytes.min(4 * self.held.len()) as u64);
            let held = blobs.read(&file.path, range.start..ahead.min(file.bytes).max(range.end))?;
            *self = Self { start: range.start, held };
        }
        Ok(self.held.slice((range.start - self.start) as usize..(range.end - self.start) as usize))
    }
}

/// A file's path, and where a part of it starts and ends.
type Part = (String, u64, u64);

/// The memory of a cached part, beyond its path and its bytes.
const ENTRY_BYTES: usize = 128;

/// The parts that queries have fetched lately. A query that outgrows its budget starts again, and
/// all histories read the same directories. Files are immutable, so no entry is ever stale.
pub(super) struct PartCache {
    parts: LruCache<Part, Bytes>,
    bytes: usize,
    max_bytes: usize,
}

impl PartCache {
    pub(super) fn new(max_bytes: usize) -> Self {
        Self { parts: LruCache::unbounded(), bytes: 0, max_bytes }
    }

    /// It makes a copy, since a slice of a response would keep the whole of a connection's buffer.
    fn insert(&mut self, part: Part, bytes: &[u8]) {
        let weight = |part: &Part, bytes: &[u8]| ENTRY_BYTES + part.0.len() + bytes.len();
        if !self.parts.contains(&part) {
            self.bytes += weight(&part, bytes);
            self.parts.put(part, Bytes::copy_from_slice(bytes));
        }
        while self.bytes > self.max_bytes {
            let (part, bytes) = self.parts.pop_lru().expect("something takes those bytes");
            self.bytes -= weight(&part, &bytes);
        }
    }
}

/// One query's view of a blob store, with the parts that it has said it will read.
pub(super) struct Prefetcher<'a> {
    blobs: &'a dyn BlobStore,
    cache: &'a Mutex<PartCache>,
    /// An error is kept too, and fails the query only if that part turns out to be needed.
    fetched: Mutex<BTreeMap<Part, Result<Bytes>>>,
}

impl<'a> Prefetcher<'a> {
    pub(super) fn new(blobs: &'a dyn BlobStore, cache: &'a Mutex<PartCache>) -> Self {
        Self { blobs, cache, fetched: Mutex::default() }
    }

    pub(super) fn fetch<'p>(&self, parts: impl IntoIterator<Item = (&'p str, Range<u64>)>) {
        let key = |(path, range): &(&str, Range<u64>)| ((*path).to_owned(), range.start, range.end);
        let mut fetched = lock(&self.fetched);
        let mut parts =
            Vec::from_iter(parts.into_iter().filter(|it| !fetched.contains_key(&key(it))));
        parts.dedup();
        parts.retain(|part| {
            let Some(cached) = lock(self.cache).parts.get(&key(part)).cloned() else { return true };
            fetched.insert(key(part), Ok(cached));
            false
        });
        for (part, read) in parts.iter().zip(self.blobs.read_many(&parts)) {
            read.iter().for_each(|bytes| lock(self.cache).insert(key(part), bytes));
            fetched.insert(key(part), read);
        }
    }

    /// Frees the parts of the files in one folder.
    pub(super) fn release(&self, folder: &str) {
        lock(&self.fetched).retain(|(path, ..), _| !path.starts_with(folder));
    }
}

impl BlobStore for Prefetcher<'_> {
    fn read(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let fetched = lock(&self.fetched).get(&(path.into(), range.start, range.end)).cloned();
        fetched.unwrap_or_else(|| self.blobs.read(path, range))
    }

    fn is_remote(&self) -> bool {
        self.blobs.is_remote()
    }

    fn upload(&self, _: &str) -> Result<Box<dyn Upload>> {
        unreachable!("a query only reads")
    }

    fn list(&self, _: &str) -> Result<BTreeMap<String, u64>> {
        unreachable!("a query only reads")
    }

    fn delete(&self, _: &str) -> Result<()> {
        unreachable!("a query only reads")
    }
}
