//! An in-memory engine for the simulator: no threads, no clocks, and a disk that fails on request.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use meridian_model::Position;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    CompactionFilterFactory, CompactionScope, Engine, FilterDecision, LookupLimits, RESERVED, Row,
    Rows, Slice, VersionVisitor,
};
use crate::{Result, StoreError, lock};

type MemoryFiles = Arc<BTreeMap<String, Bytes>>;
/// A row's key and version, which sort as rows do.
type VersionedKey = (Slice, Reverse<Position>);
type MemoryTable = Arc<BTreeMap<VersionedKey, Slice>>;

/// What survives a crash of a [`MemoryEngine`]. Clones are handles to the same disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<MemoryMedia>>);

#[derive(Clone, Default)]
struct MemoryMedia {
    rows: MemoryTable,
    metadata: Option<Vec<u8>>,
    /// For a store that keeps files instead of rows.
    files: MemoryFiles,
    steps: u64,
    fails_at: Option<u64>,
    is_uncached: bool,
}

impl MemoryDisk {
    /// An independent disk with the same contents.
    #[must_use]
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(MemoryMedia { fails_at: None, ..lock(&self.0).clone() })))
    }

    /// Lets this many more write steps succeed, and fails the rest until [`Self::repair`]. A save
    /// has one step before it takes effect, and one after.
    pub fn fail_after(&self, steps: u64) {
        let mut media = lock(&self.0);
        media.fails_at = Some(media.steps + steps);
    }

    /// From now on, a lookup of a saved row counts as a page cache miss.
    pub fn stop_caching(&self) {
        lock(&self.0).is_uncached = true;
    }

    pub fn repair(&self) {
        lock(&self.0).fails_at = None;
    }

    pub fn used_bytes(&self) -> usize {
        let media = lock(&self.0);
        let rows = media.rows.iter().map(|((key, _), value)| key.len() + value.len());
        rows.chain(media.files.values().map(Bytes::len)).sum()
    }

    /// Every key, value and file that it holds.
    pub fn contents(&self) -> Vec<Vec<u8>> {
        let media = lock(&self.0);
        let rows = media.rows.iter().flat_map(|((key, _), value)| [key.to_vec(), value.to_vec()]);
        rows.chain(media.files.values().map(|file| file.to_vec())).collect()
    }

    pub fn files(&self) -> MemoryFiles {
        Arc::clone(&lock(&self.0).files)
    }

    /// Writes or deletes a whole file, with a step on each side.
    pub fn set_file(&self, path: &str, bytes: Option<Bytes>) -> Result<()> {
        let mut media = lock(&self.0);
        media.step()?;
        let files = Arc::make_mut(&mut media.files);
        match bytes {
            Some(bytes) => files.insert(path.into(), bytes),
            None => files.remove(path),
        };
        media.step()
    }
}

impl MemoryMedia {
    fn must_read(&self, row_key: &VersionedKey) -> bool {
        self.is_uncached && self.rows.contains_key(row_key)
    }

    fn step(&mut self) -> Result<()> {
        if self.fails_at == Some(self.steps) {
            return Err(StoreError::Disk("an injected failure".into()));
        }
        self.steps += 1;
        Ok(())
    }
}

/// Dropping the engine simulates a crash.
pub struct MemoryEngine {
    disk: MemoryDisk,
    recovered_metadata: Option<Vec<u8>>,
    live: Mutex<MemoryState>,
}

#[derive(Default)]
struct MemoryState {
    rows: MemoryTable,
    /// The writes since the last save, oldest first.
    unsaved: Vec<(VersionedKey, Option<Slice>)>,
    /// How many of those writes are sealed, and with what metadata.
    sealed: Option<(usize, Vec<u8>)>,
    unsealed_bytes: usize,
    make_filter: Option<CompactionFilterFactory>,
}

fn set(rows: &mut MemoryTable, key: VersionedKey, value: Option<Slice>) {
    match value {
        Some(value) => Arc::make_mut(rows).insert(key, value),
        None => Arc::make_mut(rows).remove(&key),
    };
}

impl MemoryEngine {
    pub fn open(disk: &MemoryDisk) -> Self {
        let MemoryMedia { rows, metadata, .. } = lock(&disk.0).clone();
        let live = Mutex::new(MemoryState { rows, ..MemoryState::default() });
        Self { disk: disk.clone(), recovered_metadata: metadata, live }
    }

    fn write(&self, key: &[u8], version: Position, value: Option<&[u8]>) {
        assert!(key.first().is_some_and(|first| *first != RESERVED), "not a usable key");
        let mut live = lock(&self.live);
        live.unsealed_bytes += key.len() + value.map_or(0, <[u8]>::len);
        let (key, value) = ((Slice::from(key), Reverse(version)), value.map(Slice::from));
        live.unsaved.push((key.clone(), value.clone()));
        set(&mut live.rows, key, value);
    }
}

impl MemoryState {
    fn flush(&mut self, writes: usize, media: &mut MemoryMedia) {
        for (key, value) in self.unsaved.drain(..writes) {
            set(&mut media.rows, key, value);
        }
    }

    /// A real compaction sees only some rows, so half of these passes skip half of the rows.
    fn compact(&mut self, media: &mut MemoryMedia) {
        let seed = media.steps;
        let whole = xxh3_64_with_seed(&[], seed).is_multiple_of(2);
        let scope = if whole { CompactionScope::Oldest } else { CompactionScope::Some };
        let Some(mut filter) = self.make_filter.as_ref().map(|make| make(scope)) else { return };
        let is_seen = |(key, Reverse(version)): &VersionedKey| {
            whole || xxh3_64_with_seed(key, seed ^ version.0 << 32).is_multiple_of(2)
        };
        let mut changes = Vec::new();
        for (row_key, value) in media.rows.iter().filter(|(row_key, _)| is_seen(row_key)) {
            match filter.decide(&row_key.0, row_key.1.0, value) {
                FilterDecision::Keep => {}
                FilterDecision::Replace(new) => changes.push((row_key.clone(), Some(new.into()))),
                FilterDecision::Remove => changes.push((row_key.clone(), None)),
            }
        }
        for (key, value) in changes {
            if !self.unsaved.iter().any(|(overwritten, _)| *overwritten == key) {
                set(&mut self.rows, key.clone(), value.clone());
            }
            set(&mut media.rows, key, value);
        }
    }
}

impl Engine for MemoryEngine {
    fn versions_within(
        &self,
        key: &[u8],
        at: Position,
        limits: &mut LookupLimits,
        visit: VersionVisitor<'_>,
    ) -> Result<()> {
        let row_keys = (key.into(), Reverse(at))..=(key.into(), Reverse(Position::ZERO));
        for (row_key @ (_, Reverse(version)), value) in lock(&self.live).rows.range(row_keys) {
            if !limits.may_wait && lock(&self.disk.0).must_read(row_key) {
                return Err(StoreError::WouldBlock);
            }
            if visit(*version, value)?.is_break() {
                break;
            }
        }
        Ok(())
    }

    fn range(&self, start: &[u8], end: &[u8]) -> Rows {
        let (rows, end) = (lock(&self.live).rows.clone(), Slice::from(end));
        let mut from = Bound::Included((Slice::from(start), Reverse(Position(u64::MAX))));
        Box::new(std::iter::from_fn(move || {
            let next = rows.range::<VersionedKey, _>((from.as_ref(), Bound::Unbounded)).next();
            let (row_key @ (key, Reverse(version)), value) = next.filter(|(it, _)| it.0 < end)?;
            from = Bound::Excluded(row_key.clone());
            Some(Ok(Row { key: key.clone(), version: *version, value: value.clone() }))
        }))
    }

    fn approximate_rows(&self) -> u64 {
        lock(&self.live).rows.len() as u64
    }

    fn last_saved_key(&self) -> Option<Slice> {
        lock(&self.disk.0).rows.keys().next_back().map(|(key, _)| key.clone())
    }

    fn put_version(&self, key: &[u8], version: Position, value: &[u8]) {
        self.write(key, version, Some(value));
    }

    fn delete(&self, key: &[u8]) {
        self.write(key, Position::ZERO, None);
    }

    fn unsealed_bytes(&self) -> usize {
        lock(&self.live).unsealed_bytes
    }

    fn seal(&self, metadata: &[u8]) {
        let mut live = lock(&self.live);
        live.sealed = Some((live.unsaved.len(), metadata.to_vec()));
        live.unsealed_bytes = 0;
    }

    fn save(&self) -> Result<()> {
        let (mut live, mut media) = (lock(&self.live), lock(&self.disk.0));
        media.step()?;
        let Some((writes, metadata)) = live.sealed.take() else { return Ok(()) };
        // Compacting first exposes a filter that drops rows which the saved state still needs.
        live.compact(&mut media);
        media.step()?;
        live.flush(writes, &mut media);
        media.metadata = Some(metadata);
        media.step()
    }

    fn recovered_metadata(&self) -> Option<Vec<u8>> {
        self.recovered_metadata.clone()
    }

    fn clear(&self, metadata: &[u8]) -> Result<()> {
        let (mut live, mut media) = (lock(&self.live), lock(&self.disk.0));
        media.step()?;
        media.metadata = Some(metadata.to_vec());
        media.step()?;
        (*live, media.rows) = Default::default();
        Ok(())
    }

    fn load(&self, rows: &mut dyn Iterator<Item = Row>) -> Result<()> {
        let rows: Vec<Row> = rows.collect();
        let in_order = |a: &Row, b: &Row| (&a.key, b.version) < (&b.key, a.version);
        assert!(rows.is_sorted_by(in_order), "loaded rows must be in order");
        rows.iter().for_each(|row| self.put_version(&row.key, row.version, &row.value));
        let (mut live, mut media) = (lock(&self.live), lock(&self.disk.0));
        media.step()?;
        let writes = live.unsaved.len();
        live.flush(writes, &mut media);
        (live.sealed, live.unsealed_bytes) = (None, 0);
        media.step()
    }

    fn discard(&self, start: &[u8], end: &[u8]) -> Result<()> {
        let (mut live, mut media) = (lock(&self.live), lock(&self.disk.0));
        let expired = media.rows.keys().filter(|it| *start <= *it.0 && *it.0 < *end);
        for key in Vec::from_iter(expired.cloned()) {
            media.step()?;
            set(&mut live.rows, key.clone(), None);
            set(&mut media.rows, key, None);
        }
        Ok(())
    }

    fn set_compaction_filter(&self, make_filter: CompactionFilterFactory) {
        lock(&self.live).make_filter = Some(make_filter);
    }
}
