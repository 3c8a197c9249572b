//! Appends to one file with direct IO, so that a sync has as little as possible to do.
//!
//! Writes bypass the page cache, and land on preallocated blocks where they can. A sync then
//! involves neither the file system's journal nor other files' dirty pages.

use std::io;
use std::path::Path;

use crate::volume::{BLOCK_BYTES as BLOCK, FileHandle, Volume};

/// While writes average less than this, one that extends the file also preallocates zeros. With
/// larger writes, writing everything twice would cost more than it saved.
const SMALL_BYTES: usize = 6 << 10;
const ZEROS_BYTES: usize = 128 << 10;
/// A buffer that one large write grew past this size is freed.
pub(super) const KEPT_BYTES: usize = 4 << 20;

pub(super) struct DirectAppender {
    file: Box<dyn FileHandle>,
    /// The file's length. Beyond `end` it holds zeros, or data from before it was recycled.
    length: usize,
    end: usize,
    usual_bytes: usize,
    /// The partial block before `end`, which the next write rewrites.
    last_block: Vec<u8>,
    buffer: Vec<u8>,
}

impl DirectAppender {
    /// Starts at `end`, between two blocks, and creates the file if need be.
    pub(super) fn open(volume: &dyn Volume, path: &Path, end: usize) -> io::Result<Self> {
        let file = volume.open_direct(path)?;
        let length = file.bytes()? as usize;
        Ok(Self { file, length, end, usual_bytes: 0, last_block: vec![], buffer: vec![] })
    }

    pub(super) fn end(&self) -> usize {
        self.end
    }

    /// What the partial block before the end will hold once `bytes` have been appended.
    pub(super) fn last_block_after(&self, bytes: &[u8]) -> Vec<u8> {
        let length = (self.end + bytes.len()) % BLOCK;
        match bytes.len().checked_sub(length) {
            Some(skipped) => bytes[skipped..].to_vec(),
            None => [&self.last_block, bytes].concat(),
        }
    }

    /// Replaces whole blocks before the ones that are appended to.
    pub(super) fn overwrite(&mut self, at: usize, bytes: &[u8]) -> io::Result<()> {
        let blocks = aligned(&mut self.buffer, bytes.len().next_multiple_of(BLOCK));
        blocks[..bytes.len()].copy_from_slice(bytes);
        blocks[bytes.len()..].fill(0);
        self.file.write(at as u64, blocks)
    }

    /// Safe to retry after a failure.
    pub(super) fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (start, filled) =
            (self.end - self.last_block.len(), self.last_block.len() + bytes.len());
        let mut size = filled.next_multiple_of(BLOCK);
        self.usual_bytes = (7 * self.usual_bytes + bytes.len()) / 8;
        if start + size > self.length && self.usual_bytes <= SMALL_BYTES {
            size += ZEROS_BYTES;
        }
        if self.buffer.len() > KEPT_BYTES.max(2 * size) {
            self.buffer = Vec::new();
        }
        let blocks = aligned(&mut self.buffer, size);
        blocks[..self.last_block.len()].copy_from_slice(&self.last_block);
        blocks[self.last_block.len()..filled].copy_from_slice(bytes);
        blocks[filled..].fill(0);
        self.file.write(start as u64, blocks)?;
        self.last_block.clear();
        self.last_block.extend_from_slice(&blocks[filled - filled % BLOCK..filled]);
        (self.end, self.length) = (start + filled, self.length.max(start + size));
        Ok(())
    }

    pub(super) fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }
}

/// An aligned part of `buffer`, which grows if need be.
fn aligned(buffer: &mut Vec<u8>, size: usize) -> &mut [u8] {
    if buffer.len() < size + BLOCK {
        *buffer = vec![0; (size + BLOCK).next_power_of_two()];
    }
    let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK;
    &mut buffer[start..start + size]
}
