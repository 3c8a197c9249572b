//! An SST: sorted [blocks](super::block), followed by a [`TableFooter`].
//!
//! The manifest has the footer's hash, and the footer has each block's hash. So nothing is decoded
//! unless this store wrote it there, and an intact SST from another store counts as corruption.
//!
//! A point read is one system call, for one block. The page cache is the only block cache.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use bytes::Bytes;
use meridian_model::{Position, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zstd::bulk::Decompressor;

use super::block::BlockSeeker;
use super::footer::{BlockHandle, FencePointers, TableFooter, ends_early};
use super::{LookupFlow, PointLookup};
use crate::engine::EngineTuning;
use crate::volume::{DeleteScheduler, FileHandle, Volume, open_file_limit};
use crate::{Result, SCRUB_BYTES, ScrubThrottle, StoreError};

/// Beyond this many SSTs, files are opened for each read.
const OPEN_FILES: usize = 512;
/// Likewise once all of a process's engines hold its limit on open files divided by this. Its
/// connections may take half, and failing to open a file stops it.
const SHARE_OF_LIMIT: usize = 4;
static OPEN_IN_PROCESS: AtomicUsize = AtomicUsize::new(0);

/// A scan doubles its read-ahead each time, up to this.
const READ_AHEAD_BYTES: usize = 128 << 10;

/// An engine's folder of SSTs, and the state that they share.
pub(super) struct TableFolder {
    pub(super) volume: Arc<dyn Volume>,
    pub(super) folder: PathBuf,
    pub(super) tuning: EngineTuning,
    open_files: AtomicUsize,
    deleter: DeleteScheduler,
    /// Higher than the number of any SST or run.
    pub(super) next_number: AtomicU64,
    /// Once the engine is closed the folder may have a new owner, so late readers delete nothing.
    pub(super) is_closed: AtomicBool,
}

impl TableFolder {
    pub(super) fn new(volume: Arc<dyn Volume>, folder: PathBuf, tuning: EngineTuning) -> Self {
        let (open_files, deleter, next_number, is_closed) = Default::default();
        Self { volume, folder, tuning, open_files, deleter, next_number, is_closed }
    }

    pub(super) fn take_number(&self) -> u64 {
        self.next_number.fetch_add(1, SeqCst)
    }

    pub(super) fn path(&self, number: u64) -> PathBuf {
        self.folder.join(number.to_string())
    }

    /// Turns off the kernel's read-ahead, which would only evict other blocks. Most reads are of
    /// one block, and a scan does its own read-ahead.
    fn open(&self, number: u64) -> Result<Box<dyn FileHandle>> {
        let file = self.volume.open(&self.path(number))?;
        file.expect_random_reads();
        Ok(file)
    }

    /// Counts one more file as being kept open, if that is allowed.
    fn may_keep_open(&self) -> bool {
        let is_within = |open: &AtomicUsize, most| open.fetch_add(1, SeqCst) < most;
        let may = is_within(&self.open_files, OPEN_FILES)
            & is_within(&OPEN_IN_PROCESS, open_file_limit() / SHARE_OF_LIMIT);
        if !may {
            self.count_closed();
        }
        may
    }

    fn count_closed(&self) {
        self.open_files.fetch_sub(1, SeqCst);
        OPEN_IN_PROCESS.fetch_sub(1, SeqCst);
    }

    fn damaged(&self, number: u64) -> StoreError {
        StoreError::Damaged(format!("{} is not as it was written", self.path(number).display()))
    }
}

/// An SST's entry in the manifest.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TableMeta {
    pub(super) number: u64,
    pub(super) bytes: u64,
    footer_at: u64,
    footer_hash: u64,
}

impl TableMeta {
    pub(super) fn new(number: u64, footer_at: u64, footer: &[u8]) -> Self {
        let bytes = footer_at + footer.len() as u64;
        Self { number, bytes, footer_at, footer_hash: xxh3_64(footer) }
    }

    /// Opens the file, and reads and verifies its footer.
    fn check(&self, ssts: &TableFolder) -> Result<(Box<dyn FileHandle>, Vec<u8>)> {
        let file = ssts.open(self.number)?;
        if file.bytes()? != self.bytes {
            return Err(ssts.damaged(self.number));
        }
        let mut footer = vec![0; self.bytes.saturating_sub(self.footer_at) as usize];
        file.read(self.footer_at, &mut footer)?;
        if xxh3_64(&footer) != self.footer_hash {
            return Err(ssts.damaged(self.number));
        }
        Ok((file, footer))
    }
}

/// The file is deleted when its last reader has finished, unless a manifest may list it.
pub(super) struct SsTable {
    ssts: Arc<TableFolder>,
    pub(super) meta: TableMeta,
    pub(super) footer: TableFooter,
    fences: FencePointers,

    file: Option<Box<dyn FileHandle>>,
    pub(super) is_listed: AtomicBool,
}

impl SsTable {
    pub(super) fn open(ssts: &Arc<TableFolder>, meta: TableMeta, is_listed: bool) -> Result<Self> {
        let (file, footer) = meta.check(ssts)?;
        let footer: TableFooter = codec::decode(&footer)?;

        let fences = footer.fences()?;
        let file = ssts.may_keep_open().then_some(file);
        Ok(Self { ssts: Arc::clone(ssts), meta, footer, fences, file, is_listed: is_listed.into() })
    }

    pub(super) fn first_key(&self) -> &[u8] {
        &self.footer.first_key
    }

    pub(super) fn last_key(&self) -> &[u8] {
        &self.footer.last_key
    }

    fn read(&self, at: u64, into: &mut [u8], may_wait: bool) -> Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => &self.ssts.open(self.meta.number)?,
        };
        if may_wait {
            return Ok(file.read(at, into)?);
        }
        file.read_cached(at, into)?.then_some(()).ok_or(StoreError::WouldBlock)
    }

    /// Verifies a stored block, and decompresses it into `buffer` if need be.
    fn unpack<'a>(
        &self,
        handle: BlockHandle,
        stored: &'a [u8],
        buffer: &'a mut Vec<u8>,
    ) -> Result<&'a [u8]> {
        // Creating a decompressor runs CPUID, which is slow in a virtual machine.
        thread_local!(static ZSTD: RefCell<Decompressor<'static>> = RefCell::default());
        let damaged = || self.ssts.damaged(self.meta.number);
        if !handle.matches(stored) {
            return Err(damaged());
        } else if handle.plain_bytes == 0 {
            return Ok(stored);
        }
        buffer.resize(handle.plain_bytes, 0);
        ZSTD.with_borrow_mut(|zstd| zstd.decompress_to_buffer(stored, &mut buffer[..]))
            .map_err(|_| damaged())?;
        Ok(buffer)
    }

    pub(super) fn search(&self, search: &mut PointLookup<'_>, buffer: &mut Vec<u8>) -> LookupFlow {
        if !self.footer.may_contain(search.hash) {
            return Ok(ControlFlow::Continue(()));
        }
        let (key, mut plain) = (search.key, Vec::new());
        let mut index =
            BlockSeeker::new(self.footer.index_near(&self.fences, key, search.below), key);
        while let Some(last) = index.next()? {
            if ends_early(&last, search.below) {
                continue;
            }
            let handle = BlockHandle::in_index(&last)?;
            buffer.resize(handle.bytes, 0);
            self.read(handle.at, buffer, search.limits.may_wait)?;
            let mut block = BlockSeeker::new(self.unpack(handle, buffer, &mut plain)?, key);
            while let Some(change) = block.next()? {
                if change.order.is_gt() {
                    return Ok(ControlFlow::Continue(()));
                } else if change.order.is_eq()
                    && search.offer(change.version, change.value)?.is_break()
                {
                    return Ok(ControlFlow::Break(()));
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Returns false if `throttle` stopped the scrub.
    pub(super) fn scrub(&self, throttle: ScrubThrottle<'_>) -> Result<bool> {
        // Opened by name, as a restart would open it.
        let (file, footer) = self.meta.check(&self.ssts)?;
        let (mut index, mut window) =
            (BlockSeeker::new(self.footer.index(), &[]), ReadWindow::default());
        let mut unreported = footer.len();
        while let Some(last) = index.next()? {
            let handle = BlockHandle::in_index(&last)?;
            if !handle.matches(window.over(handle, self.meta, |at, into| Ok(file.read(at, into)?))?)
            {
                return Err(self.ssts.damaged(self.meta.number));
            }
            unreported += handle.bytes;
            if unreported >= SCRUB_BYTES && !throttle(std::mem::take(&mut unreported)) {
                return Ok(false);
            }
        }
        Ok(throttle(unreported))
    }
}

impl Drop for SsTable {
    fn drop(&mut self) {
        let ssts = &*self.ssts;
        if self.file.is_some() {
            ssts.count_closed();
        }
        if !self.is_listed.load(SeqCst) && !ssts.is_closed.load(SeqCst) {
            let path = ssts.path(self.meta.number);
            // If this fails, the next startup deletes the orphan.
            ssts.volume.remove_throttled(&path, &ssts.deleter).ok();
        }
    }
}

/// A read-ahead buffer, which only moves forwards.
#[derive(Default)]
struct ReadWindow {
    at: u64,
    bytes: Vec<u8>,
}

impl ReadWindow {
    fn over(
        &mut self,
        handle: BlockHandle,
        meta: TableMeta,
        read: impl FnOnce(u64, &mut [u8]) -> Result<()>,
    ) -> Result<&[u8]> {
        if handle.at + handle.bytes as u64 > self.at + self.bytes.len() as u64 {
            let left = (meta.footer_at - handle.at) as usize;
            let length = (2 * self.bytes.len()).min(READ_AHEAD_BYTES).min(left).max(handle.bytes);
            self.bytes.resize(length, 0);
            self.at = handle.at;
            read(self.at, &mut self.bytes)?;
        }
        Ok(&self.bytes[(handle.at - self.at) as usize..][..handle.bytes])
    }
}

/// Reads an SST's blocks in order.
pub(super) struct TableScan {
    table: Arc<SsTable>,
    /// The index entries of the blocks that are still to be read.
    index: Bytes,
    window: ReadWindow,
    plain: Vec<u8>,
}

impl TableScan {
    /// Starts at the first block that has a key from `start` on.
    pub(super) fn new(table: Arc<SsTable>, start: &[u8]) -> Result<Self> {
        let near = table.footer.index_near(&table.fences, start, Position(u64::MAX));
        let mut index = BlockSeeker::new(near, start);
        let mut rest = index.rest;
        while index.next()?.is_some_and(|last| last.order.is_lt()) {
            rest = index.rest;
        }
        let index = table.footer.index().slice_ref(rest);
        Ok(Self { table, index, window: ReadWindow::default(), plain: Vec::new() })
    }

    pub(super) fn next_block(&mut self) -> Result<Option<&[u8]>> {
        let (table, mut index) = (&*self.table, BlockSeeker::new(&self.index, &[]));
        let Some(last) = index.next()? else { return Ok(None) };
        let (handle, passed) = (BlockHandle::in_index(&last)?, self.index.len() - index.rest.len());
        bytes::Buf::advance(&mut self.index, passed);
        let stored = self.window.over(handle, table.meta, |at, into| table.read(at, into, true))?;
        table.unpack(handle, stored, &mut self.plain).map(Some)
    }
}
