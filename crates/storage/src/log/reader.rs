//! Reads records and metadata from the log's files, and verifies every item's checksum.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use meridian_model::Index;
use meridian_protocol::disk::{RecoveredTape, TapeId, TapeReader, TapeRecord};

use super::directory::LogDirectory;
use super::index::{FileExtent, LogIndex, Run};
use super::item::{ItemHeader, ItemLocation, LogItem, WRITES_AT};
use super::recovery::{RecoveredLog, corrupt_at, damaged, recover};
use super::writer::LogWriter;
use crate::ScrubThrottle;
use crate::failure::RoleFailure;
use crate::space::SpaceMonitor;

/// Tapes are interleaved. One read spans at most this many times the bytes that were asked for.
const SPARSENESS: usize = 4;
const SCRUBBED_BYTES: u32 = 256 << 10;

pub(super) struct LogReader {
    pub(super) dir: LogDirectory,
    index: Mutex<LogIndex>,
    /// See [`clean_through`](super::clean_through).
    pub(super) clean_through: AtomicU64,
}

impl LogReader {
    pub(super) fn open(
        dir: LogDirectory,
        space: &Arc<SpaceMonitor>,
    ) -> Result<(Arc<Self>, LogWriter), RoleFailure> {
        space.retry_until_space(|| dir.volume.create_folder(&dir.path))?;
        // Even if the folder existed: the process that created it may have been killed before its
        // sync.
        dir.volume.sync_parent(&dir.path).map_err(RoleFailure::of_sync)?;
        let RecoveredLog { index, newest, spares } = recover(&dir)?;
        dir.void_marks()?;
        let clean_through = AtomicU64::new(dir.clean_through()?.0);
        let tapes = Arc::new(Self { dir, index: Mutex::new(index), clean_through });
        let writer = LogWriter::new(Arc::clone(&tapes), Arc::clone(space), newest, spares)?;
        Ok((tapes, writer))
    }

    pub(super) fn index(&self) -> MutexGuard<'_, LogIndex> {
        self.index.lock().expect("a panic stops the process")
    }

    pub(super) fn found(&self) -> Result<BTreeMap<TapeId, RecoveredTape>, RoleFailure> {
        let mut found = BTreeMap::<_, RecoveredTape>::new();
        for (tape, runs) in &self.index().tapes {
            found.entry(*tape).or_default().last = runs.last();
        }
        let metadata = self.index().metadata.clone();
        for ((tape, key), location) in metadata {
            found.entry(tape).or_default().metadata.insert(key, self.metadata_at(location)?);
        }
        Ok(found)
    }

    pub(super) fn metadata_at(&self, location: ItemLocation) -> Result<Bytes, RoleFailure> {
        let (ItemLocation { file, offset, .. }, salt) = (location, self.salt(location.file));
        let bytes = self.bytes(location)?;
        let item = LogItem::read(&bytes, (salt, offset)).ok_or_else(|| corrupt_at(file, offset))?;
        Ok(Bytes::copy_from_slice(item.payload))
    }

    pub(super) fn read(
        &self,
        tape: TapeId,
        range: RangeInclusive<Index>,
        max_bytes: usize,
    ) -> Result<Vec<TapeRecord>, RoleFailure> {
        let (slot, first) = (tape.slot(), *range.start());
        loop {
            let runs = self.runs(slot, range.clone(), max_bytes);
            let Some(file) = runs.first().map(|(_, run)| run.span.file) else {
                return Err(RoleFailure::Damaged(format!("record {first} of {tape:?} is missing")));
            };
            match self.fetch(slot, range.clone(), &runs, max_bytes) {
                // The records have been moved meanwhile, and their file may have been recycled.
                Err(_) if self.index().span_of(slot, first).is_none_or(|it| it.file != file) => {}
                records => return records,
            }
        }
    }

    /// Verifies every file, unless the `oldest` has been trimmed since the last scrub. Such a log
    /// is turning over, and its files would be gone before any corruption mattered.
    pub(super) fn scrub(
        &self,
        oldest: &mut u64,
        throttle: ScrubThrottle<'_>,
    ) -> Result<(), RoleFailure> {
        let files = self.index().files.clone();
        let first = files.keys().next().copied().unwrap_or_default();
        if std::mem::replace(oldest, first) != first {
            return Ok(());
        }
        for (file, FileExtent { salt, end }) in files {
            let mut offset = WRITES_AT;
            while offset < end {
                let checked = self.check(
                    ItemLocation { file, offset, length: end - offset },
                    salt,
                    |_, _| (),
                );
                // The file may have been recycled meanwhile.
                if !self.index().files.contains_key(&file)
                    || !throttle(*checked.as_ref().unwrap_or(&0) as usize)
                {
                    return Ok(());
                }
                offset += checked?;
            }
        }
        Ok(())
    }

    /// Verifies and visits some of the items at the start of `span`, and returns their total length.
    pub(super) fn check(
        &self,
        span: ItemLocation,
        salt: u32,
        mut visit: impl FnMut(LogItem<'_>, ItemLocation),
    ) -> Result<u32, RoleFailure> {
        let ItemLocation { file, offset, .. } = span;
        let mut bytes =
            self.bytes(ItemLocation { length: span.length.min(SCRUBBED_BYTES), ..span })?;
        if let Some(length) = LogItem::length(&bytes).filter(|length| *length > SCRUBBED_BYTES) {
            bytes = self.bytes(ItemLocation { length: span.length.min(length), ..span })?;
        }
        let mut checked = 0;
        while let Some(item) = LogItem::read(&bytes[checked as usize..], (salt, offset + checked)) {
            let location = ItemLocation { file, offset: offset + checked, length: item.length };
            checked += item.length;
            visit(item, location);
        }
        if checked == 0 { Err(corrupt_at(file, offset)) } else { Ok(checked) }
    }

    /// The run of the first record in `range`, and those that one read should take with it.
    fn runs(
        &self,
        tape: TapeId,
        range: RangeInclusive<Index>,
        max_bytes: usize,
    ) -> Vec<(Index, Run)> {
        let index = self.index();
        let Some(held) = index.tapes.get(&tape) else { return Vec::new() };
        let mut runs = held.from(*range.start()).take_while(|(first, _)| first <= range.end());
        let Some(first @ (_, Run { span: start, .. })) = runs.next() else { return Vec::new() };
        let (mut bytes, mut last) = (0, start);
        let fits = |&(_, Run { span, bytes: size, .. }): &(Index, Run)| {
            bytes += size as usize;
            span.file == start.file
                && span.offset >= std::mem::replace(&mut last, span).end()
                && bytes <= max_bytes
                && (span.end() - start.offset) as usize / SPARSENESS <= max_bytes
        };
        [first].into_iter().chain(runs.take_while(fits)).collect()
    }

    /// The first record in `range`, and those after it in these runs while they fit. The runs must be
    /// in one file, in order.
    fn fetch(
        &self,
        tape: TapeId,
        range: RangeInclusive<Index>,
        runs: &[(Index, Run)],
        max_bytes: usize,
    ) -> Result<Vec<TapeRecord>, RoleFailure> {
        let ItemLocation { file, offset: start, .. } = runs[0].1.span;
        let (salt, length) = (self.salt(file), runs[runs.len() - 1].1.span.end() - start);
        let bytes = self.bytes(ItemLocation { file, offset: start, length })?;
        let (mut records, mut size, mut next) = (Vec::new(), 0, *range.start());
        for (first, run) in runs {
            let mut offset = run.span.offset;
            while next <= run.last(*first).min(*range.end()) {
                let rest = &bytes[(offset - start) as usize..(run.span.end() - start) as usize];
                let LogItem { header, payload, length } =
                    LogItem::read(rest, (salt, offset)).ok_or_else(|| corrupt_at(file, offset))?;
                offset += length;
                if let ItemHeader::Record { tape: on, index, term, context }
                | ItemHeader::Moved { tape: on, index, term, context } = header
                    && (on, index) == (tape, next)
                {
                    size += length as usize;
                    if size > max_bytes && !records.is_empty() {
                        return Ok(records);
                    }
                    let data = Bytes::copy_from_slice(payload);
                    records.push(TapeRecord { term, context, data });
                    next += 1;
                }
            }
        }
        Ok(records)
    }

    fn salt(&self, file: u64) -> u32 {
        self.index().files.get(&file).map_or(0, |extent| extent.salt)
    }

    fn bytes(&self, span: ItemLocation) -> Result<Vec<u8>, RoleFailure> {
        let ItemLocation { file, offset, length } = span;
        let mut bytes = vec![0; length as usize];
        let read = self.dir.volume.open(&self.dir.path_of(file)).and_then(|file| {
            // The kernel's default read-ahead is megabytes, and every sync would queue behind it.
            file.expect_random_reads();
            file.read(offset.into(), &mut bytes)
        });
        read.map(|()| bytes).map_err(|error| match error.kind() {
            ErrorKind::NotFound | ErrorKind::UnexpectedEof => damaged(file, "is short or missing"),
            _ => error.into(),
        })
    }
}

impl TapeReader for LogReader {
    fn read(
        &self,
        tape: TapeId,
        range: RangeInclusive<Index>,
        max_bytes: usize,
    ) -> Vec<TapeRecord> {
        LogReader::read(self, tape, range, max_bytes).unwrap_or_else(|failure| failure.unwind())
    }
}
