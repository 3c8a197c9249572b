//! A file that the manifest names, with the size and checksum that it must have.

use std::ops::Range;

use bytes::Bytes;
use meridian_model::codec;
use meridian_storage::SCRUB_BYTES;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::FORMAT;
use super::blob_store::{BlobStore, damaged};
use crate::{ScrubThrottle, StoreError};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FileRef {
    pub(super) path: String,
    pub(super) bytes: u64,
    pub(super) crc32c: u32,
}

/// Ties a sealed part of a file to whatever points at it. A seal shows only that the part is
/// sound, and so is the same part of another archive's file. This is no CRC, since all sealed
/// bytes have the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PartChecksum(u32);

impl PartChecksum {
    pub(super) fn of(sealed: &[u8]) -> Self {
        Self(xxh3_64(sealed) as u32)
    }
}

impl FileRef {
    pub(super) fn empty(path: String) -> Self {
        Self { path, ..Self::default() }
    }

    pub(super) fn of(path: String, bytes: &[u8]) -> Self {
        let mut file = Self::empty(path);
        file.extend(bytes);
        file
    }

    pub(super) fn extend(&mut self, bytes: &[u8]) {
        self.bytes += bytes.len() as u64;
        self.crc32c = crc32c::crc32c_append(self.crc32c, bytes);
    }

    pub(super) fn unseal<T: DeserializeOwned>(
        &self,
        blob_store: &dyn BlobStore,
        place: Range<u64>,
        expected: PartChecksum,
    ) -> Result<T, StoreError> {
        let sealed = blob_store.read(&self.path, place)?;
        if PartChecksum::of(&sealed) != expected {
            return Err(damaged(&self.path, "it is not what the manifest names"));
        }
        codec::unseal(FORMAT, &sealed).map_err(|why| damaged(&self.path, why))
    }

    /// Reads on from the part already `seen`. The last piece is given only if the whole is sound.
    pub(super) fn read_on(
        &self,
        blob_store: &dyn BlobStore,
        seen: &mut Self,
        most: usize,
    ) -> Result<Bytes, StoreError> {
        let end = self.bytes.min(seen.bytes.saturating_add(most as u64));
        let piece = blob_store.read(&self.path, seen.bytes..end)?;
        seen.extend(&piece);
        if end == self.bytes && seen.crc32c != self.crc32c {
            return Err(damaged(&self.path, "its checksum does not match"));
        }
        Ok(piece)
    }

    pub(super) fn verify(&self, blob_store: &dyn BlobStore) -> Result<(), StoreError> {
        self.scrub(blob_store, &mut |_| true).map(drop)
    }

    /// Whether it read to the end.
    pub(super) fn scrub(
        &self,
        blob_store: &dyn BlobStore,
        pace: ScrubThrottle<'_>,
    ) -> Result<bool, StoreError> {
        let mut seen = Self::default();
        while seen.bytes < self.bytes {
            if !pace(self.read_on(blob_store, &mut seen, SCRUB_BYTES)?.len()) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
