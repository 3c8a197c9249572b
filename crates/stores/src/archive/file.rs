//! A file that the manifest lists, with its expected size and checksum.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use meridian_model::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::FORMAT;
use super::blob_store::{BlobStore, damaged};
use crate::{Result, ScrubThrottle};

/// The most files that [`read_each`] reads in one round trip.
const FILES_AT_ONCE: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FileRef {
    pub(super) path: String,
    pub(super) bytes: u64,
    pub(super) crc32c: u32,
}

/// Ties a checksummed part of a file to whatever points at it. The part's own CRC would also pass
/// for the same part of another archive's file. This is not a CRC, because all data that ends in
/// its own CRC has the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PartChecksum(u32);

impl PartChecksum {
    pub(super) fn of(sealed: &[u8]) -> Self {
        Self(xxh3_64(sealed) as u32)
    }
}

impl FileRef {
    pub(super) fn extend(&mut self, bytes: &[u8]) {
        self.bytes += bytes.len() as u64;
        self.crc32c = crc32c::crc32c_append(self.crc32c, bytes);
    }

    pub(super) fn unseal<T: DeserializeOwned>(
        &self,
        blobs: &dyn BlobStore,
        range: Range<u64>,
        expected: PartChecksum,
    ) -> Result<T> {
        self.decode(&blobs.read(&self.path, range)?, expected)
    }

    /// The same for a part that has been read.
    pub(super) fn decode<T: DeserializeOwned>(
        &self,
        sealed: &[u8],
        expected: PartChecksum,
    ) -> Result<T> {
        if PartChecksum::of(sealed) != expected {
            return Err(damaged(&self.path, "it is not what the manifest names"));
        }
        codec::unseal(FORMAT, sealed).map_err(|why| damaged(&self.path, why))
    }

    /// Reads the piece after the part already `seen`. The last piece is returned only if the whole
    /// file's checksum matches.
    pub(super) fn read_next(
        &self,
        blobs: &dyn BlobStore,
        seen: &mut Self,
        max_bytes: usize,
    ) -> Result<Bytes> {
        let end = self.bytes.min(seen.bytes.saturating_add(max_bytes as u64));
        let piece = blobs.read(&self.path, seen.bytes..end)?;
        seen.extend(&piece);
        if end == self.bytes {
            self.require_checksum(seen.crc32c)?;
        }
        Ok(piece)
    }

    fn require_checksum(&self, found: u32) -> Result<()> {
        let mismatch = || damaged(&self.path, "its checksum does not match");
        (found == self.crc32c).then_some(()).ok_or_else(mismatch)
    }

    /// Returns false if `throttle` stopped the scrub.
    pub(super) fn scrub(&self, blobs: &dyn BlobStore, throttle: ScrubThrottle<'_>) -> Result<bool> {
        let mut seen = Self::default();
        while seen.bytes < self.bytes {
            if !throttle(self.read_next(blobs, &mut seen, blobs.sequential_bytes())?.len()) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Each file's bytes in turn, once their checksum has been verified. Small files are read ahead, together,
/// so that the round trips follow the bytes and not the count of files.
pub(super) fn read_each<'a>(
    blobs: &dyn BlobStore,
    files: impl IntoIterator<Item = &'a FileRef>,
) -> impl Iterator<Item = Result<Bytes>> {
    let windows = files.into_iter().peekable().batching(move |files| {
        let mut window = vec![files.next()?];
        let mut room = (blobs.sequential_bytes() as u64).saturating_sub(window[0].bytes);
        while window.len() < FILES_AT_ONCE
            && let Some(file) = files.next_if(|it| it.bytes <= room)
        {
            room -= file.bytes;
            window.push(file);
        }
        let parts = Vec::from_iter(window.iter().map(|it| (&*it.path, 0..it.bytes)));
        Some(window.into_iter().zip(blobs.read_many(&parts)))
    });
    windows.flatten().map(|(file, bytes)| {
        let bytes = bytes?;
        file.require_checksum(crc32c::crc32c(&bytes)).map(|()| bytes)
    })
}
