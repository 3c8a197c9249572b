//! Turns changes into atomic, synced writes, and puts files that nothing needs to use again.
//!
//! A tape is only ever trimmed from its front, so files die oldest first and no record is ever
//! copied. A note is copied forward when it is all that keeps a file alive.
//!
//! A write waits for room instead of failing. To its role a full disk is then only a very slow one.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use meridian_model::Index;
use meridian_protocol::disk::{DiskChange, TapeRecord};

use super::appender::DirectAppender;
use super::directory::LogDirectory;
use super::item::{ItemHeader, ItemLocation, LogItem};
use super::tapes::LogReader;
use crate::failure::{RoleFailure, spawn_thread};
use crate::space::{SpaceLevel, SpaceMonitor};

/// A new file is started once about this much is in the last, or this share of a small disk.
const FILE_BYTES: u64 = 16 << 20;
const FILES_PER_DISK: u64 = 256;
/// A log is trimmed more often than this, so a file that has been spare this long is one too many.
const SPARE_FOR: Duration = Duration::from_secs(30);
/// Freeing gigabytes at once can hold up every sync on the disk for minutes.
const FREEING_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct LogWriter {
    tapes: Arc<LogReader>,
    space: Arc<SpaceMonitor>,
    current: ActiveFile,
    staged: Vec<u8>,
    items: Vec<(ItemHeader, ItemLocation)>,
    /// The first file that is needed, as of the last commit.
    oldest: u64,
    spares: RecycledFiles,
}

/// The file that is being written.
struct ActiveFile {
    number: u64,
    salt: u32,
    appender: DirectAppender,
    /// Starting a file holds up writes, and a group's replicas all write the same bytes. So each
    /// draws its own moment, and the other two carry the quorum.
    full_at: usize,
}

/// Files that nothing needs, oldest first, each with the time that it became so.
struct RecycledFiles {
    files: VecDeque<(u64, Instant)>,
    freed_at: Instant,
}

impl LogWriter {
    /// Every boot starts a file, so nothing is ever written after a tear.
    pub(super) fn new(
        tapes: Arc<LogReader>,
        space: Arc<SpaceMonitor>,
        (newest, end): (u64, u32),
        spares: Vec<u64>,
    ) -> Result<Self, RoleFailure> {
        let now = Instant::now();
        let files = spares.into_iter().map(|file| (file, now)).collect();
        let mut spares = RecycledFiles { files, freed_at: now };
        let current = ActiveFile::start(newest + 1, &tapes.dir, &space, &mut spares)?;
        let oldest = tapes.index().files.keys().next().copied().unwrap_or(current.number);
        let (staged, items) = Default::default();
        let mut writer = Self { tapes, space, current, staged, items, oldest, spares };
        writer.stage_start(end);
        Ok(writer)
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
        }
    }

    pub(super) fn staged_bytes(&self) -> usize {
        self.staged.len()
    }

    /// Makes what is staged durable, as a whole.
    pub(super) fn commit(&mut self) -> io::Result<usize> {
        let (began, oldest) = (self.current.appender.end() as u32, self.oldest_needed());
        self.add(ItemHeader::Commit { began, oldest }, &Bytes::new());
        self.space.retry_until_space(|| {
            self.spares.shed(&self.tapes.dir, &self.space);
            self.current.appender.write(&self.staged)
        })?;
        self.current.appender.sync()?;
        let mut catalog = self.tapes.index();
        self.items.drain(..).for_each(|(label, place)| catalog.enter(&label, place));
        let dead = std::mem::replace(&mut self.oldest, oldest)..oldest;
        self.spares.files.extend(dead.map(|file| (file, Instant::now())));
        let bytes = self.staged.len();
        self.staged.clear();
        self.staged.shrink_to(FILE_BYTES as usize);
        Ok(bytes)
    }

    pub(super) fn is_full(&self) -> bool {
        self.current.appender.end() >= self.current.full_at
    }

    /// Call it straight after a commit.
    pub(super) fn start_file(&mut self) -> io::Result<()> {
        let (number, end) = (self.current.number + 1, self.current.appender.end() as u32);
        self.current = ActiveFile::start(number, &self.tapes.dir, &self.space, &mut self.spares)?;
        self.stage_start(end);
        Ok(())
    }

    /// Stages the notes in files that hold nothing else. Call it before staging anything newer.
    pub(super) fn carry_metadata_forward(&mut self) -> Result<(), RoleFailure> {
        let catalog = self.tapes.index();
        let kept = catalog.oldest_record().unwrap_or(self.current.number);
        let stranded = catalog.metadata.iter().filter(|(_, place)| place.file < kept);
        let stranded: Vec<_> = stranded.map(|(name, place)| (*name, *place)).collect();
        drop(catalog);
        for ((tape, key), place) in stranded {
            self.add(ItemHeader::Metadata { tape, key }, &self.tapes.metadata_at(place)?);
            // However large the notes grow, they must not fill each file as soon as it starts.
            self.current.full_at += 2 * place.length as usize;
        }
        Ok(())
    }

    /// Deletes what a trim has left dead, if the disk is short of room. That takes up to two more
    /// commits, which an idle log might not otherwise make. Call it straight after a commit.
    pub(super) fn make_room(&mut self) -> io::Result<()> {
        if self.space.level() == SpaceLevel::Normal {
            return Ok(());
        }
        let kept = self.tapes.index().oldest_record().unwrap_or(self.current.number);
        // A damaged note is reported before the next write.
        while self.oldest < kept && self.carry_metadata_forward().is_ok() {
            self.commit()?;
        }
        self.spares.delete_all(&self.tapes.dir);
        Ok(())
    }

    /// By what is durable already, so that a torn write cannot have given away what it replaces.
    fn oldest_needed(&self) -> u64 {
        let catalog = self.tapes.index();
        let notes = catalog.metadata.values().map(|place| place.file);
        notes.chain(catalog.oldest_record()).fold(self.current.number, u64::min)
    }

    fn stage_start(&mut self, previous_end: u32) {
        self.add(ItemHeader::start(self.current.salt, previous_end), &Bytes::new());
    }

    fn add(&mut self, label: ItemHeader, payload: &Bytes) {
        let ActiveFile { number: file, salt, ref appender, .. } = self.current;
        let offset = u32::try_from(appender.end() + self.staged.len());
        let offset = offset.expect("no write is gigabytes long");
        let salt = if offset == 0 { file as u32 } else { salt };
        let length = LogItem::write(&label, payload, (salt, offset), &mut self.staged);
        self.items.push((label, ItemLocation { file, offset, length }));
    }
}

impl ActiveFile {
    fn start(
        number: u64,
        dir: &LogDirectory,
        space: &SpaceMonitor,
        spares: &mut RecycledFiles,
    ) -> io::Result<Self> {
        let path = dir.path_of(number);
        if let Some((spare, _)) = spares.files.pop_back() {
            // If it cannot be had, a new file will do.
            let _ = dir.volume.rename(&dir.path_of(spare), &path);
        }
        let appender = space.retry_until_space(|| {
            spares.shed(dir, space);
            DirectAppender::open(&*dir.volume, &path)
        })?;
        dir.volume.sync_parent(&path)?;
        let usual = FILE_BYTES.min(space.bytes() / FILES_PER_DISK) as f64;
        let full_at = (usual * rand::random_range(0.75..1.25)) as usize;
        Ok(Self { number, salt: rand::random(), appender, full_at })
    }
}

impl RecycledFiles {
    fn delete_all(&mut self, dir: &LogDirectory) {
        self.files.drain(..).for_each(|(file, _)| dir.remove(file));
    }

    /// Deletes one that has not been wanted; or all of them, if the disk is short of room.
    fn shed(&mut self, dir: &LogDirectory, space: &SpaceMonitor) {
        if space.level() > SpaceLevel::Normal {
            self.delete_all(dir);
        }
        let is_surplus = |(_, since): &mut (u64, Instant)| {
            since.elapsed() >= SPARE_FOR && self.freed_at.elapsed() >= FREEING_PAUSE
        };
        if let Some((surplus, _)) = self.files.pop_front_if(is_surplus) {
            self.freed_at = Instant::now();
            // Its blocks are freed when it is last closed, which is slow.
            let file = dir.volume.open(&dir.path_of(surplus));
            dir.remove(surplus);
            spawn_thread("log-closer", move || drop(file));
        }
    }
}
