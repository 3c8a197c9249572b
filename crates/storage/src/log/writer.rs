//! Turns changes into atomic, synced writes, and recycles the files that are no longer needed.
//!
//! Files are freed oldest first. A metadata value is copied forward when nothing else keeps its file
//! alive, and a record only if it keeps [too many dead ones](super::compaction).
//!
//! A [purge](DiskChange::Purge) starts a new file, and deletes the earlier ones as they are freed, since a
//! recycled file keeps its old bytes.
//!
//! A write waits for space instead of failing, so a role sees a full disk as a very slow one.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use meridian_model::{Index, Position};
use meridian_protocol::disk::{DiskChange, TapeRecord};

use super::appender::DirectAppender;
use super::compaction;
use super::directory::LogDirectory;
use super::index::FileExtent;
use super::item::{ItemHeader, ItemLocation, LogItem, SLOTS, WRITES_AT};
use super::reader::LogReader;
use crate::failure::{RoleFailure, spawn_thread};
use crate::space::{SpaceLevel, SpaceMonitor, is_full};
use crate::volume::BLOCK_BYTES;

/// A file is full at about this size, or at `1 / FILES_PER_DISK` of a small disk.
const FILE_BYTES: u64 = 16 << 20;
const FILES_PER_DISK: u64 = 256;
/// How much of an old file is compacted in one write.
const STEP_BYTES: u32 = 1 << 20;
/// A log is trimmed more often than this, so a file that stays unused for this long is surplus.
const SPARE_FOR: Duration = Duration::from_secs(30);
/// Freeing gigabytes at once can hold up every sync on the disk for minutes.
const FREEING_PAUSE: Duration = Duration::from_secs(1);
const RETRY_PURGE_AFTER: Duration = Duration::from_secs(10);

pub(super) struct LogWriter {
    reader: Arc<LogReader>,
    space: Arc<SpaceMonitor>,
    current: ActiveFile,
    staged: Vec<u8>,
    items: Vec<(ItemHeader, ItemLocation)>,
    /// The first file that is needed, as of the last commit.
    oldest: u64,
    spares: RecycledFiles,
    /// The file and offset before which no record is live.
    compacted: (u64, u32),
    /// How far a purge that is under way goes, and from when it may try to end.
    purging: Option<(Position, Instant)>,
    /// No other replica has what recovery may drop as torn. So a write is
    /// [confirmed](Self::confirm) durably before it counts.
    pub(super) is_only_copy: bool,
}

/// The file that is being written.
struct ActiveFile {
    number: u64,
    salt: u32,
    previous_end: u32,
    /// How many writes have been synced.
    writes: usize,
    /// Nothing says that the last write was synced, and its start item has only a part of it.
    is_unconfirmed: bool,
    appender: DirectAppender,
    /// Starting a file delays writes, and a group's replicas all write the same bytes. So each
    /// replica randomizes this size, and the other two carry the quorum meanwhile.
    full_at: usize,
}

/// Files that await reuse, oldest first, each with the time at which it became free.
struct RecycledFiles {
    files: VecDeque<(u64, Instant)>,
    freed_at: Instant,
    /// The first file since the last purge began. No earlier one is reused.
    first_clean: u64,
}

impl LogWriter {
    /// Every restart begins a new file, so nothing is ever appended after a torn write.
    pub(super) fn new(
        reader: Arc<LogReader>,
        space: Arc<SpaceMonitor>,
        (newest, end): (u64, u32),
        spares: Vec<u64>,
    ) -> Result<Self, RoleFailure> {
        let now = Instant::now();
        let files = spares.into_iter().map(|file| (file, now)).collect();
        let mut spares = RecycledFiles { files, freed_at: now, first_clean: 0 };
        let current = ActiveFile::start(newest + 1, end, &reader.dir, &space, &mut spares)?;
        let oldest = reader.index().files.keys().next().copied().unwrap_or(current.number);
        let (staged, items, compacted) = Default::default();
        Ok(Self {
            reader,
            space,
            current,
            staged,
            items,
            oldest,
            spares,
            compacted,
            purging: None,
            is_only_copy: false,
        })
    }

    pub(super) fn stage(&mut self, change: DiskChange) {
        let nothing = Bytes::new();
        match change {
            DiskChange::Append { tape, first, records } => {
                assert!(!records.is_empty(), "a tape is cut short only by replacing its end");
                for (TapeRecord { term, context, data }, index) in
                    records.into_iter().zip(first.0..)
                {
                    let (tape, index) = (tape.slot(), Index(index));
                    self.add(ItemHeader::Record { tape, index, term, context }, &data);
                }
            }
            DiskChange::Trim { tape, through } => {
                self.add(ItemHeader::Trim { tape: tape.slot(), through }, &nothing);
            }
            DiskChange::Clear { tape } => {
                self.stage(DiskChange::Trim { tape, through: Index(u64::MAX) })
            }
            DiskChange::Put { tape, key, value } => {
                self.add(ItemHeader::Metadata { tape: tape.slot(), key }, &value);
            }
            DiskChange::Purge(through) => {
                self.purging = Some((through, Instant::now()));
                self.spares.first_clean = self.current.number + 1;
            }
        }
    }

    pub(super) fn staged_bytes(&self) -> usize {
        self.staged.len()
    }

    /// Atomically makes the staged changes durable.
    pub(super) fn commit(&mut self) -> io::Result<usize> {
        let (began, oldest) = (self.current.appender.end() as u32, self.oldest_needed());
        self.add(ItemHeader::Commit { began, oldest }, &Bytes::new());
        self.space.retry_until_space(|| {
            self.spares.delete_surplus(&self.reader.dir, &self.space);
            self.current.write(&self.staged)
        })?;
        self.current.sync(&self.reader.dir, &self.space)?;
        if self.is_only_copy && self.current.is_unconfirmed {
            self.confirm()?;
            self.current.appender.sync()?;
        }
        let mut index = self.reader.index();
        index.add_file(self.current.number, self.current.salt);
        self.items.drain(..).for_each(|(header, location)| index.insert(&header, location));
        assert!(!index.has_gap(), "a tape has no gaps");
        let dead = std::mem::replace(&mut self.oldest, oldest)..oldest;
        self.spares.files.extend(dead.map(|file| (file, Instant::now())));
        let bytes = self.staged.len();
        self.staged.clear();
        self.staged.shrink_to(FILE_BYTES as usize);
        Ok(bytes)
    }

    /// Notes that the last write was synced, so that damage to it cannot pass for a tear. The next
    /// write would do that too. The note is true whether or not it lasts, so it is not synced.
    pub(super) fn confirm(&mut self) -> io::Result<()> {
        if !std::mem::take(&mut self.current.is_unconfirmed) {
            return Ok(());
        }
        self.current
            .write_start(&[])
            .or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })
    }

    pub(super) fn is_full(&self) -> bool {
        self.current.appender.end() >= self.current.full_at
            || self.current.number < self.spares.first_clean
    }

    /// Ends a purge once the files from before it have been freed and deleted.
    pub(super) fn end_purge(&mut self) {
        let (dir, first_clean) = (&self.reader.dir, self.spares.first_clean);
        let first = self.spares.files.front().map_or(self.oldest, |(file, _)| *file);
        let may_end =
            |(_, from): &mut (_, Instant)| first >= first_clean && *from <= Instant::now();
        let Some((through, _)) = self.purging.take_if(may_end) else { return };
        match dir.remove_all_before(first_clean).and_then(|()| dir.mark_clean(first_clean, through))
        {
            Ok(()) => self.reader.clean_through.store(through.0, Ordering::Release),
            Err(error) => {
                tracing::error!("cannot purge {}: {error}", dir.path.display());
                self.purging = Some((through, Instant::now() + RETRY_PURGE_AFTER));
            }
        }
    }

    /// Must directly follow a commit.
    pub(super) fn start_file(&mut self) -> io::Result<()> {
        let (number, end) = (self.current.number + 1, self.current.appender.end() as u32);
        self.current =
            ActiveFile::start(number, end, &self.reader.dir, &self.space, &mut self.spares)?;
        Ok(())
    }

    /// Stages the metadata of files that hold no live record. Must precede any newer staged change.
    pub(super) fn carry_metadata_forward(&mut self) -> Result<(), RoleFailure> {
        let index = self.reader.index();
        let kept = index.oldest_record().unwrap_or(self.current.number);
        let stranded = index.metadata.iter().filter(|(_, location)| location.file < kept);
        let stranded: Vec<_> = stranded.map(|(name, location)| (*name, *location)).collect();
        drop(index);
        for ((tape, key), location) in stranded {
            self.add(ItemHeader::Metadata { tape, key }, &self.reader.metadata_at(location)?);
            // However large the metadata grows, it must not fill each new file by itself.
            self.current.full_at += 2 * location.length as usize;
        }
        Ok(())
    }

    /// Stages copies of some of the oldest records, if that is worth while, and returns how much of
    /// their file it has gone through. Must precede any newer staged change, and a commit.
    pub(super) fn carry_records_forward(&mut self) -> Result<u32, RoleFailure> {
        let reader = Arc::clone(&self.reader);
        let index = reader.index();
        let current = self.current.number;
        // A purge leaves a file with more than this to be trimmed, which costs no write.
        let holds_up_purge = index.oldest_record().is_some_and(|file| {
            file < self.spares.first_clean.min(current)
                && index.live_bytes(file) <= STEP_BYTES.into()
        });
        if !holds_up_purge
            && !compaction::is_due(&index, current, file_bytes(&self.space), &self.space)
        {
            return Ok(0);
        }
        let file = index.oldest_record().expect("a record is to be moved");
        let FileExtent { salt, end } = index.files[&file];
        drop(index);
        self.carry_metadata_forward()?;
        let (_, start) = self.compacted.max((file, WRITES_AT));
        // A recycled file keeps its length, so the new one is not filled much past its size.
        let room = self.current.full_at.saturating_sub(self.current.appender.end());
        let most = self.staged.len().max(room.min(STEP_BYTES as usize));
        let mut offset = start;
        while offset < end && offset - start < STEP_BYTES && self.staged.len() <= most {
            let rest = ItemLocation { file, offset, length: end - offset };
            reader.check(rest, salt, |item, location| {
                if self.staged.len() > most {
                    return;
                }
                offset = location.end();
                if let ItemHeader::Record { tape, index, term, context }
                | ItemHeader::Moved { tape, index, term, context } = item.header
                    && reader.index().span_of(tape, index).is_some_and(|it| it.contains(location))
                {
                    let moved = ItemHeader::Moved { tape, index, term, context };
                    self.add(moved, &Bytes::copy_from_slice(item.payload));
                }
            })?;
        }
        self.compacted = (file, offset);
        Ok(offset - start)
    }

    /// Deletes trimmed files if the disk is low on space. That takes up to two more commits, which
    /// an idle log might not otherwise make. Must directly follow a commit.
    pub(super) fn free_space(&mut self) -> io::Result<()> {
        if self.space.level() == SpaceLevel::Normal {
            return Ok(());
        }
        let kept = self.reader.index().oldest_record().unwrap_or(self.current.number);
        // Corrupt metadata is reported before the next write.
        while self.oldest < kept && self.carry_metadata_forward().is_ok() {
            self.commit()?;
        }
        self.spares.delete_all(&self.reader.dir);
        Ok(())
    }

    /// Uses only durable state, so that a torn write cannot have freed the file that it replaces.
    fn oldest_needed(&self) -> u64 {
        let index = self.reader.index();
        let metadata = index.metadata.values().map(|location| location.file);
        metadata.chain(index.oldest_record()).fold(self.current.number, u64::min)
    }

    fn add(&mut self, header: ItemHeader, payload: &Bytes) {
        let ActiveFile { number: file, salt, ref appender, .. } = self.current;
        let offset = u32::try_from(appender.end() + self.staged.len());
        let offset = offset.expect("no write is gigabytes long");
        let length = LogItem::write(&header, payload, (salt, offset), &mut self.staged);
        self.items.push((header, ItemLocation { file, offset, length }));
    }
}

fn file_bytes(space: &SpaceMonitor) -> u64 {
    FILE_BYTES.min(space.bytes() / FILES_PER_DISK)
}

impl ActiveFile {
    fn start(
        number: u64,
        previous_end: u32,
        dir: &LogDirectory,
        space: &SpaceMonitor,
        spares: &mut RecycledFiles,
    ) -> io::Result<Self> {
        let path = dir.pending_path_of(number);
        if let Some((spare, _)) = spares.files.pop_back_if(|(file, _)| *file >= spares.first_clean)
        {
            // If the rename fails, a new file will do.
            let _ = dir.volume.rename(&dir.path_of(spare), &path);
        }
        let appender = space.retry_until_space(|| {
            spares.delete_surplus(dir, space);
            DirectAppender::open(&*dir.volume, &path, WRITES_AT as usize)
        })?;
        // Its name shows that the file before it must exist.
        dir.volume.sync_parent(&path)?;
        let usual = file_bytes(space) as f64;
        let full_at = WRITES_AT as usize + (usual * rand::random_range(0.75..1.25)) as usize;
        Ok(Self {
            number,
            salt: rand::random(),
            previous_end,
            writes: 0,
            is_unconfirmed: false,
            appender,
            full_at,
        })
    }

    /// Safe to retry.
    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.is_unconfirmed = self.appender.end() % BLOCK_BYTES + bytes.len() >= BLOCK_BYTES;
        self.write_start(bytes)?;
        self.appender.write(bytes)
    }

    /// Writes the start item for the next write. The first fills both slots.
    fn write_start(&mut self, bytes: &[u8]) -> io::Result<()> {
        let began = self.appender.end() as u32;
        let header =
            ItemHeader::start(self.salt, self.previous_end, began, began + bytes.len() as u32);
        let last_block = self.appender.last_block_after(bytes).into();
        let slots = if self.writes == 0 { &SLOTS } else { &SLOTS[self.writes % 2..][..1] };
        for &slot in slots {
            let mut item = Vec::new();
            LogItem::write(&header, &last_block, (self.number as u32, slot), &mut item);
            self.appender.overwrite(slot as usize, &item)?;
        }
        Ok(())
    }

    fn sync(&mut self, dir: &LogDirectory, space: &SpaceMonitor) -> io::Result<()> {
        self.appender.sync()?;
        if self.writes == 0 {
            let (pending, path) = (dir.pending_path_of(self.number), dir.path_of(self.number));
            space.retry_until_space(|| dir.volume.rename(&pending, &path))?;
            dir.volume.sync_parent(&path)?;
            dir.mark_newest(self.number);
        }
        self.writes += 1;
        Ok(())
    }
}

impl RecycledFiles {
    fn delete_all(&mut self, dir: &LogDirectory) {
        self.files.drain(..).for_each(|(file, _)| dir.remove(file));
    }

    /// Deletes one surplus file; or every free file, if the disk is low on space.
    fn delete_surplus(&mut self, dir: &LogDirectory, space: &SpaceMonitor) {
        if space.level() > SpaceLevel::Normal {
            self.delete_all(dir);
        }
        let is_surplus = |(file, since): &mut (u64, Instant)| {
            (since.elapsed() >= SPARE_FOR || *file < self.first_clean)
                && self.freed_at.elapsed() >= FREEING_PAUSE
        };
        if let Some((surplus, _)) = self.files.pop_front_if(is_surplus) {
            self.freed_at = Instant::now();
            // The file's blocks are freed at its last close, which is slow.
            let file = dir.volume.open(&dir.path_of(surplus));
            dir.remove(surplus);
            spawn_thread("log-closer", move || drop(file));
        }
    }
}
