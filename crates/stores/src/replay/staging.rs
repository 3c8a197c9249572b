//! Keeps a replay's imported entities on the local disk, since a store takes an import in one pass.
//!
//! All of it can be fetched again, so a file that cannot be read is never taken for damage to the
//! store.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;

use itertools::Itertools;
use meridian_model::{Buckets, Changes, Format, Key, codec};

use super::Row;
use crate::{BlobStore, Dataset, Result, Store, StoreError};

const EXTENSION: &str = ".imported";

/// One archive's part, in key order.
pub(super) struct StagedImport {
    source: usize,
    /// Each file's path and size.
    files: Vec<(String, u64)>,
    entities: u64,
    last_key: Option<Key>,
}

impl StagedImport {
    pub(super) fn new(source: usize) -> Self {
        Self { source, files: Vec::new(), entities: 0, last_key: None }
    }

    pub(super) fn push(&mut self, blobs: &dyn BlobStore, rows: &[Row]) -> Result<()> {
        let Some(((_, first), (_, last))) = rows.first().zip(rows.last()) else { return Ok(()) };
        if self.last_key.as_ref().is_some_and(|before| *before >= first.entity) {
            return Err(StoreError::BadCheckpoint);
        }
        let path = format!("{}-{}{EXTENSION}", self.source, self.files.len());
        let sealed = codec::seal(Format::Peer, rows);
        let bytes = sealed.len() as u64;
        blobs.put(&path, sealed.into())?;
        self.files.push((path, bytes));
        self.entities += rows.len() as u64;
        self.last_key = Some(last.entity.clone());
        Ok(())
    }
}

struct StagedDataset<'a> {
    blobs: &'a dyn BlobStore,
    parts: &'a [&'a StagedImport],
    unreadable: OnceLock<&'a str>,
}

impl<'a> StagedDataset<'a> {
    fn read(&self, (path, bytes): &'a (String, u64)) -> Vec<Row> {
        let sealed = self.blobs.read(path, 0..*bytes).ok();
        let rows = sealed.and_then(|sealed| codec::unseal(Format::Peer, &sealed).ok());
        rows.unwrap_or_else(|| {
            self.unreadable.get_or_init(|| path);
            Vec::new()
        })
    }
}

impl Dataset for StagedDataset<'_> {
    fn entities(&self, buckets: Buckets) -> Box<dyn Iterator<Item = (Key, Changes)> + '_> {
        let parts = self.parts.iter().map(|part| part.files.iter().flat_map(|it| self.read(it)));
        let rows = parts.kmerge_by(|one, other| one.1.entity < other.1.entity);
        let held = rows.filter(move |(_, write)| buckets.holds(&write.entity));
        Box::new(held.map(|(_, write)| (write.entity, write.changes)))
    }

    fn estimate(&self, _: Buckets) -> u64 {
        self.parts.iter().map(|part| part.entities).sum()
    }
}

/// Makes the parts the store's initial state, even if they are empty, and deletes their files. After
/// an error the store must be opened again, which undoes that.
pub(super) fn import(
    store: &dyn Store,
    blobs: &dyn BlobStore,
    parts: &[&StagedImport],
) -> Result<()> {
    let dataset = StagedDataset { blobs, parts, unreadable: OnceLock::new() };
    store.import(&dataset, &AtomicU64::default())?;
    match dataset.unreadable.get() {
        Some(path) => Err(StoreError::Import(format!("from an archive: {path} is unreadable"))),
        None => discard(blobs),
    }
}

/// Deletes whatever any replay has staged.
pub(crate) fn discard(blobs: &dyn BlobStore) -> Result<()> {
    let files = blobs.list("")?;
    files.keys().filter(|path| path.ends_with(EXTENSION)).try_for_each(|path| blobs.delete(path))
}
