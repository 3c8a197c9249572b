//! One sorted file: [blocks](super::block), and then their [`Summary`].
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

use super::block::Probe;
use super::summary::{Fences, Site, Summary, ends_early};
use super::{Flow, Search};
use crate::engine::EngineTuning;
use crate::volume::{Handle, Janitor, Volume};
use crate::{Pace, SCRUB_BYTES, StoreError};

/// Further tables open their files for each read.
const OPEN_FILES: usize = 512;

/// A scan reads twice as much each time, up to this.
const READ_AHEAD_BYTES: usize = 128 << 10;

/// The folder of an engine's tables, and what they share.
pub(super) struct Shelf {
    pub(super) volume: Arc<dyn Volume>,
    pub(super) folder: PathBuf,
    pub(super) tuning: EngineTuning,
    open_files: AtomicUsize,
    janitor: Janitor,
    /// Higher than that of any table or run.
    pub(super) next_number: AtomicU64,
    /// The folder may have another owner now, so a late reader must delete nothing in it.
    pub(super) is_closed: AtomicBool,
}

impl Shelf {
    pub(super) fn new(volume: Arc<dyn Volume>, folder: PathBuf, tuning: EngineTuning) -> Self {
        let (open_files, janitor, next_number, is_closed) = Default::default();
        Self { volume, folder, tuning, open_files, janitor, next_number, is_closed }
    }

    pub(super) fn take_number(&self) -> u64 {
        self.next_number.fetch_add(1, SeqCst)
    }

    pub(super) fn path(&self, number: u64) -> PathBuf {
        self.folder.join(number.to_string())
    }

    /// Most reads are of one block, and a scan reads ahead for itself. What the kernel added would
    /// only push other blocks out of its cache.
    fn open(&self, number: u64) -> Result<Box<dyn Handle>, StoreError> {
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
pub(crate) struct Label {
    pub(super) number: u64,
    pub(super) bytes: u64,
    summary_at: u64,
    summary_hash: u64,
}

impl Label {
    pub(super) fn new(number: u64, summary_at: u64, summary: &[u8]) -> Self {
        let bytes = summary_at + summary.len() as u64;
        Self { number, bytes, summary_at, summary_hash: xxh3_64(summary) }
    }

    /// Opens the file, and reads its summary.
    fn check(&self, shelf: &Shelf) -> Result<(Box<dyn Handle>, Vec<u8>), StoreError> {
        let file = shelf.open(self.number)?;
        if file.bytes()? != self.bytes {
            return Err(shelf.damaged(self.number));
        }
        let mut summary = vec![0; self.bytes.saturating_sub(self.summary_at) as usize];
        file.read(self.summary_at, &mut summary)?;
        if xxh3_64(&summary) != self.summary_hash {
            return Err(shelf.damaged(self.number));
        }
        Ok((file, summary))
    }
}

/// Its file goes with its last reader, unless a manifest may name it.
pub(super) struct Table {
    shelf: Arc<Shelf>,
    pub(super) label: Label,
    pub(super) summary: Summary,
    fences: Fences,
    file: Option<Box<dyn Handle>>,
    pub(super) is_listed: AtomicBool,
}

impl Table {
    pub(super) fn open(
        shelf: &Arc<Shelf>,
        label: Label,
        is_listed: bool,
    ) -> Result<Self, StoreError> {
        let (file, summary) = label.check(shelf)?;
        let summary: Summary = codec::decode(&summary)?;
        let fences = summary.fences()?;
        let take = |open| (open < OPEN_FILES).then_some(open + 1);
        let file = shelf.open_files.fetch_update(SeqCst, SeqCst, take).ok().map(|_| file);
        Ok(Self {
            shelf: Arc::clone(shelf),
            label,
            summary,
            fences,
            file,
            is_listed: is_listed.into(),
        })
    }

    pub(super) fn first_key(&self) -> &[u8] {
        &self.summary.first_key
    }

    pub(super) fn last_key(&self) -> &[u8] {
        &self.summary.last_key
    }

    fn read(&self, at: u64, into: &mut [u8], may_wait: bool) -> Result<(), StoreError> {
        let file = match &self.file {
            Some(file) => file,
            None => &self.shelf.open(self.label.number)?,
        };
        if may_wait {
            return Ok(file.read(at, into)?);
        }
        file.read_cached(at, into)?.then_some(()).ok_or(StoreError::WouldBlock)
    }

    /// Checks a block as it was stored, and uncompresses it by way of `buffer` if it has to.
    fn unpack<'a>(
        &self,
        site: Site,
        stored: &'a [u8],
        buffer: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], StoreError> {
        // A new one asks the processor what it can do, which is slow in a virtual machine.
        thread_local!(static ZSTD: RefCell<Decompressor<'static>> = RefCell::default());
        let damaged = || self.shelf.damaged(self.label.number);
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

    pub(super) fn search(&self, search: &mut Search<'_>, buffer: &mut Vec<u8>) -> Flow {
        if !self.summary.may_hold(search.print) {
            return Ok(ControlFlow::Continue(()));
        }
        let (key, mut plain) = (search.key, Vec::new());
        let mut index = Probe::new(self.summary.index_near(&self.fences, key, search.below), key);
        while let Some(last) = index.next()? {
            if ends_early(&last, search.below) {
                continue;
            }
            let site = Site::in_index(&last)?;
            buffer.resize(site.bytes, 0);
            self.read(site.at, buffer, search.may_wait)?;
            let mut block = Probe::new(self.unpack(site, buffer, &mut plain)?, key);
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
    pub(super) fn scrub(&self, pace: Pace<'_>) -> Result<bool, StoreError> {
        // By its name, as a restart would find it.
        let (file, summary) = self.label.check(&self.shelf)?;
        let (mut index, mut window) = (Probe::new(self.summary.index(), &[]), Window::default());
        let mut unpaced = summary.len();
        while let Some(last) = index.next()? {
            let site = Site::in_index(&last)?;
            if !site.holds(window.over(site, self.label, |at, into| Ok(file.read(at, into)?))?) {
                return Err(self.shelf.damaged(self.label.number));
            }
            unpaced += site.bytes;
            if unpaced >= SCRUB_BYTES && !pace(std::mem::take(&mut unpaced)) {
                return Ok(false);
            }
        }
        Ok(pace(unpaced))
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        let shelf = &*self.shelf;
        shelf.open_files.fetch_sub(self.file.is_some().into(), SeqCst);
        if !self.is_listed.load(SeqCst) && !shelf.is_closed.load(SeqCst) {
            // If this fails, the next opening clears the file away.
            shelf.volume.remove_gently(&shelf.path(self.label.number), &shelf.janitor).ok();
        }
    }
}

/// A part of a file, which moves only forwards.
#[derive(Default)]
struct Window {
    at: u64,
    bytes: Vec<u8>,
}

impl Window {
    fn over(
        &mut self,
        site: Site,
        label: Label,
        read: impl FnOnce(u64, &mut [u8]) -> Result<(), StoreError>,
    ) -> Result<&[u8], StoreError> {
        if site.at + site.bytes as u64 > self.at + self.bytes.len() as u64 {
            let left = (label.summary_at - site.at) as usize;
            let length = (2 * self.bytes.len()).min(READ_AHEAD_BYTES).min(left).max(site.bytes);
            self.bytes.resize(length, 0);
            self.at = site.at;
            read(self.at, &mut self.bytes)?;
        }
        Ok(&self.bytes[(site.at - self.at) as usize..][..site.bytes])
    }
}

/// Reads a table's blocks in order.
pub(super) struct Scan {
    table: Arc<Table>,
    /// From the next block on.
    index: Bytes,
    window: Window,
    plain: Vec<u8>,
}

impl Scan {
    /// From the first block that has a key from `start` on.
    pub(super) fn new(table: Arc<Table>, start: &[u8]) -> Result<Self, StoreError> {
        let near = table.summary.index_near(&table.fences, start, Position(u64::MAX));
        let mut index = Probe::new(near, start);
        let mut rest = index.rest;
        while index.next()?.is_some_and(|last| last.order.is_lt()) {
            rest = index.rest;
        }
        let index = table.summary.index().slice_ref(rest);
        Ok(Self { table, index, window: Window::default(), plain: Vec::new() })
    }

    pub(super) fn next_block(&mut self) -> Result<Option<&[u8]>, StoreError> {
        let (table, mut index) = (&*self.table, Probe::new(&self.index, &[]));
        let Some(last) = index.next()? else { return Ok(None) };
        let (site, passed) = (Site::in_index(&last)?, self.index.len() - index.rest.len());
        bytes::Buf::advance(&mut self.index, passed);
        let stored = self.window.over(site, table.label, |at, into| table.read(at, into, true))?;
        table.unpack(site, stored, &mut self.plain).map(Some)
    }
}
