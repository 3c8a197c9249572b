//! Where the archive's files are kept: a local folder, the simulator's disk, or an object store.
//!
//! A file appears atomically, and is durable by the time the call that created it returns.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use meridian_storage::SCRUB_BYTES;

use crate::{MemoryDisk, Result, StoreError};

pub trait BlobStore: Send + Sync {
    fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        let mut upload = self.upload(path)?;
        upload.write(&bytes)?;
        upload.finish()
    }

    /// The name to give a new file. Where a delete may take effect after it has returned, this must
    /// make a variant of `path` that has never been used.
    fn unused_path(&self, path: String) -> String {
        path
    }

    /// For a file that may not fit in memory.
    fn upload(&self, path: &str) -> Result<Box<dyn Upload>>;

    /// Reads exactly `range`. A missing or short file counts as corruption.
    fn read(&self, path: &str, range: Range<u64>) -> Result<Bytes>;

    /// Makes the reads at the same time, if that is any quicker.
    fn read_many(&self, parts: &[(&str, Range<u64>)]) -> Vec<Result<Bytes>> {
        parts.iter().map(|(path, range)| self.read(path, range.clone())).collect()
    }

    /// Whether each read costs a round trip, so that it pays to read what may not be needed.
    fn is_remote(&self) -> bool {
        false
    }

    /// How much of a file to read at a time, for one who wants all of it.
    fn sequential_bytes(&self) -> usize {
        if self.is_remote() { 8 << 20 } else { SCRUB_BYTES }
    }

    /// The size of every file under `folder`; an empty name lists everything. It may leave
    /// out any file but the manifest.
    fn list(&self, folder: &str) -> Result<BTreeMap<String, u64>>;

    /// Up to `limit` files whose paths sort after `after`, in order. Only a store where a put may
    /// take effect after it has failed need give any.
    fn late_arrivals(&self, _after: &str, _limit: usize) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    /// A crash may undo the deletion.
    fn delete(&self, path: &str) -> Result<()>;

    /// Deletes them in fewer requests, if that is any quicker.
    fn delete_many(&self, paths: &[String]) -> Result<()> {
        paths.iter().try_for_each(|path| self.delete(path))
    }
}

/// Dropping an unfinished upload leaves no file.
pub trait Upload: Send {
    fn write(&mut self, bytes: &[u8]) -> Result<()>;

    fn finish(self: Box<Self>) -> Result<()>;
}

pub(super) fn damaged(path: &str, problem: impl std::fmt::Display) -> StoreError {
    StoreError::Damaged(format!("{path}: {problem}"))
}

impl BlobStore for MemoryDisk {
    fn upload(&self, path: &str) -> Result<Box<dyn Upload>> {
        Ok(Box::new(MemoryUpload { disk: self.clone(), path: path.into(), bytes: Vec::new() }))
    }

    fn read(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let files = self.files();
        let holds = |file: &&Bytes| range.start <= range.end && range.end <= file.len() as u64;
        let file = files.get(path).filter(holds).ok_or_else(|| damaged(path, "it is too short"))?;
        Ok(file.slice(range.start as usize..range.end as usize))
    }

    fn list(&self, folder: &str) -> Result<BTreeMap<String, u64>> {
        let files = self.files();
        let within = files.iter().filter(|(path, _)| path.starts_with(folder));
        Ok(within.map(|(path, bytes)| (path.clone(), bytes.len() as u64)).collect())
    }

    fn delete(&self, path: &str) -> Result<()> {
        self.set_file(path, None)
    }
}

struct MemoryUpload {
    disk: MemoryDisk,
    path: String,
    bytes: Vec<u8>,
}

impl Upload for MemoryUpload {
    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<()> {
        self.disk.set_file(&self.path, Some(self.bytes.into()))
    }
}
