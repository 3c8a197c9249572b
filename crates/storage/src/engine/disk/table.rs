//! One sorted file: [blocks](super::block), and then their [`TableFooter`].
//!
//! The manifest has the summary's hash, and the summary has each block's. So nothing is decoded
//! unless it is what this store wrote there, and another store's sound table is only damage.
//!
//! A point read is one call to the kernel, for one block. The page cache is the only cache.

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
use crate::volume::{DeleteScheduler, FileHandle, Volume};
use crate::{SCRUB_BYTES, ScrubThrottle, StoreError};

/// Further tables open their files for each read.
const OPEN_FILES: usize = 512;

/// A scan reads twice as much each time, up to this.
const READ_AHEAD_BYTES: usize = 128 << 10;

/// The folder of an engine's tables, and what they share.
pub(super) struct TableFolder {
    pub(super) volume: Arc<dyn Volume>,
    pub(super) folder: PathBuf,
    pub(super) tuning: EngineTuning,
    open_files: AtomicUsize,
    delete_scheduler: DeleteScheduler,
    /// Higher than that of any table or run.
    pub(super) next_number: AtomicU64,
    /// The folder may have another owner now, so a late reader must delete nothing in it.
    pub(super) is_closed: AtomicBool,
}

impl TableFolder {
    pub(super) fn new(volume: Arc<dyn Volume>, folder: PathBuf, tuning: EngineTuning) -> Self {
        let (open_files, delete_scheduler, next_number, is_closed) = Default::default();
        Self { volume, folder, tuning, open_files, delete_scheduler, next_number, is_closed }
    }

    pub(super) fn take_number(&self) -> u64 {
        self.next_number.fetch_add(1, SeqCst)
    }

    pub(super) fn path(&self, number: u64) -> PathBuf {
        self.folder.join(number.to_string())
    }

    /// Most reads are of one block, and a scan reads ahead for itself. What the kernel added would
    /// only push other blocks out of its cache.
    fn open(&self, number: u64) -> Result<Box<dyn FileHandle>, StoreError> {
        let file = self.volume.open(&self.path(number))?;
        file.expect_random_reads();
        Ok(file)
    }

    fn damaged(&self, number: u64) -> StoreError {
        StoreError::Damaged(format!("{} is not as it was written", self.path(number).display()))
    }
}

/// What a manifest says of a table.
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

    /// Opens the file, and reads its summary.
    fn check(
        &self,
        table_folder: &TableFolder,
    ) -> Result<(Box<dyn FileHandle>, Vec<u8>), StoreError> {
        let file = table_folder.open(self.number)?;
        if file.bytes()? != self.bytes {
            return Err(table_folder.damaged(self.number));
        }
        let mut footer = vec![0; self.bytes.saturating_sub(self.footer_at) as usize];
        file.read(self.footer_at, &mut footer)?;
        if xxh3_64(&footer) != self.footer_hash {
            return Err(table_folder.damaged(self.number));
        }
        Ok((file, footer))
    }
}

/// Its file goes with its last reader, unless a manifest may name it.
pub(super) struct SsTable {
    table_folder: Arc<TableFolder>,
    pub(super) meta: TableMeta,
    pub(super) footer: TableFooter,
    fences: FencePointers,
    file: Option<Box<dyn FileHandle>>,
    pub(super) is_listed: AtomicBool,
}

impl SsTable {
    pub(super) fn open(
        table_folder: &Arc<TableFolder>,
        meta: TableMeta,
        is_listed: bool,
    ) -> Result<Self, StoreError> {
        let (file, footer) = meta.check(table_folder)?;
        let footer: TableFooter = codec::decode(&footer)?;
        let fences = footer.fences()?;
        let take = |open| (open < OPEN_FILES).then_some(open + 1);
        let file = table_folder.open_files.fetch_update(SeqCst, SeqCst, take).ok().map(|_| file);
        Ok(Self {
            table_folder: Arc::clone(table_folder),
            meta,
            footer,
            fences,
            file,
            is_listed: is_listed.into(),
        })
    }

    pub(super) fn first_key(&self) -> &[u8] {
        &self.footer.first_key
    }

    pub(super) fn last_key(&self) -> &[u8] {
        &self.footer.last_key
    }

    fn read(&self, at: u64, into: &mut [u8], may_wait: bool) -> Result<(), StoreError> {
        let file = match &self.file {
            Some(file) => file,
            None => &self.table_folder.open(self.meta.number)?,
        };
        if may_wait {
            return Ok(file.read(at, into)?);
        }
        file.read_cached(at, into)?.then_some(()).ok_or(StoreError::WouldBlock)
    }

    /// Checks a block as it was stored, and uncompresses it by way of `buffer` if it has to.
    fn unpack<'a>(
        &self,
        site: BlockHandle,
        stored: &'a [u8],
        buffer: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], StoreError> {
        // A new one asks the processor what it can do, which is slow in a virtual machine.
        thread_local!(static ZSTD: RefCell<Decompressor<'static>> = RefCell::default());
        let damaged = || self.table_folder.damaged(self.meta.number);
        if !site.holds(stored) {
            return Err(damaged());
        } else if site.plain_bytes == 0 {
            return Ok(stored);
        }
        buffer.resize(site.plain_bytes, 0);
        ZSTD.with_borrow_mut(|zstd| zstd.decompress_to_buffer(stored, &mut buffer[..]))
            .map_err(|_| damaged())?;
        Ok(buffer)
    }

    pub(super) fn search(&self, search: &mut PointLookup<'_>, buffer: &mut Vec<u8>) -> LookupFlow {
        if !self.footer.may_hold(search.hash) {
            return Ok(ControlFlow::Continue(()));
        }
        let (key, mut plain) = (search.key, Vec::new());
        let mut index =
            BlockSeeker::new(self.footer.index_near(&self.fences, key, search.below), key);
        while let Some(last) = index.next()? {
            if ends_early(&last, search.below) {
                continue;
            }
            let site = BlockHandle::in_index(&last)?;
            buffer.resize(site.bytes, 0);
            self.read(site.at, buffer, search.may_wait)?;
            let mut block = BlockSeeker::new(self.unpack(site, buffer, &mut plain)?, key);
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

    /// Whether to go on.
    pub(super) fn scrub(&self, pace: ScrubThrottle<'_>) -> Result<bool, StoreError> {
        // By its name, as a restart would find it.
        let (file, footer) = self.meta.check(&self.table_folder)?;
        let (mut index, mut window) =
            (BlockSeeker::new(self.footer.index(), &[]), ReadWindow::default());
        let mut unpaced = footer.len();
        while let Some(last) = index.next()? {
            let site = BlockHandle::in_index(&last)?;
            if !site.holds(window.over(site, self.meta, |at, into| Ok(file.read(at, into)?))?) {
                return Err(self.table_folder.damaged(self.meta.number));
            }
            unpaced += site.bytes;
            if unpaced >= SCRUB_BYTES && !pace(std::mem::take(&mut unpaced)) {
                return Ok(false);
            }
        }
        Ok(pace(unpaced))
    }
}

impl Drop for SsTable {
    fn drop(&mut self) {
        let table_folder = &*self.table_folder;
        table_folder.open_files.fetch_sub(self.file.is_some().into(), SeqCst);
        if !self.is_listed.load(SeqCst) && !table_folder.is_closed.load(SeqCst) {
            // If this fails, the next opening clears the file away.
            table_folder
                .volume
                .remove_throttled(
                    &table_folder.path(self.meta.number),
                    &table_folder.delete_scheduler,
                )
                .ok();
        }
    }
}

/// A part of a file, which moves only forwards.
#[derive(Default)]
struct ReadWindow {
    at: u64,
    bytes: Vec<u8>,
}

impl ReadWindow {
    fn over(
        &mut self,
        site: BlockHandle,
        label: TableMeta,
        read: impl FnOnce(u64, &mut [u8]) -> Result<(), StoreError>,
    ) -> Result<&[u8], StoreError> {
        if site.at + site.bytes as u64 > self.at + self.bytes.len() as u64 {
            let left = (label.footer_at - site.at) as usize;
            let length = (2 * self.bytes.len()).min(READ_AHEAD_BYTES).min(left).max(site.bytes);
            self.bytes.resize(length, 0);
            self.at = site.at;
            read(self.at, &mut self.bytes)?;
        }
        Ok(&self.bytes[(site.at - self.at) as usize..][..site.bytes])
    }
}

/// Reads a table's blocks in order.
pub(super) struct TableScan {
    table: Arc<SsTable>,
    /// From the next block on.
    index: Bytes,
    window: ReadWindow,
    plain: Vec<u8>,
}

impl TableScan {
    /// From the first block that has a key from `start` on.
    pub(super) fn new(table: Arc<SsTable>, start: &[u8]) -> Result<Self, StoreError> {
        let near = table.footer.index_near(&table.fences, start, Position(u64::MAX));
        let mut index = BlockSeeker::new(near, start);
        let mut rest = index.rest;
        while index.next()?.is_some_and(|last| last.order.is_lt()) {
            rest = index.rest;
        }
        let index = table.footer.index().slice_ref(rest);
        Ok(Self { table, index, window: ReadWindow::default(), plain: Vec::new() })
    }

    pub(super) fn next_block(&mut self) -> Result<Option<&[u8]>, StoreError> {
        let (table, mut index) = (&*self.table, BlockSeeker::new(&self.index, &[]));
        let Some(last) = index.next()? else { return Ok(None) };
        let (site, passed) = (BlockHandle::in_index(&last)?, self.index.len() - index.rest.len());
        bytes::Buf::advance(&mut self.index, passed);
        let stored = self.window.over(site, table.meta, |at, into| table.read(at, into, true))?;
        table.unpack(site, stored, &mut self.plain).map(Some)
    }
}
