//! Reads tapes and notes back from a log's files, checking every item.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use meridian_model::Index;
use meridian_protocol::disk::{RecoveredTape, TapeId, TapeReader, TapeRecord};

use super::directory::LogDirectory;
use super::index::{FileExtent, LogIndex};
use super::item::{ItemHeader, ItemLocation, LogItem};
use super::recovery::{RecoveredLog, damaged, flawed, recover};
use super::writer::LogWriter;
use crate::ScrubThrottle;
use crate::failure::RoleFailure;
use crate::space::SpaceMonitor;

/// A tape's records lie among those of the others. One read spans at most this many times the
/// bytes that it is for.
const SPARSENESS: usize = 4;
const SCRUBBED_BYTES: u32 = 256 << 10;

pub(super) struct LogReader {
    pub(super) dir: LogDirectory,
    index: Mutex<LogIndex>,
}

impl LogReader {
    pub(super) fn open(
        dir: LogDirectory,
        space: &Arc<SpaceMonitor>,
    ) -> Result<(Arc<Self>, LogWriter), RoleFailure> {
        space.retry_until_space(|| dir.volume.create_folder(&dir.path))?;
        // Even if it was there already: the process that made it may have been killed just then.
        dir.volume.sync_parent(&dir.path).map_err(RoleFailure::of_sync)?;
        let RecoveredLog { index, newest, spares } = recover(&dir)?;
        let tapes = Arc::new(Self { dir, index: Mutex::new(index) });
        let writer = LogWriter::new(Arc::clone(&tapes), Arc::clone(space), newest, spares)?;
        Ok((tapes, writer))
    }

    pub(super) fn index(&self) -> MutexGuard<'_, LogIndex> {
        self.index.lock().expect("a panic stops the process")
    }

    pub(super) fn found(&self) -> Result<BTreeMap<TapeId, RecoveredTape>, RoleFailure> {
        let mut found = BTreeMap::<_, RecoveredTape>::new();
        for (tape, places) in &self.index().tapes {
            found.entry(*tape).or_default().last = places.last();
        }
        let notes = self.index().metadata.clone();
        for ((tape, note), place) in notes {
            found.entry(tape).or_default().metadata.insert(note, self.metadata_at(place)?);
        }
        Ok(found)
    }

    pub(super) fn metadata_at(&self, place: ItemLocation) -> Result<Bytes, RoleFailure> {
        Ok(self.fetch(&[place])?.remove(0).1)
    }

    pub(super) fn read(
        &self,
        tape: TapeId,
        range: RangeInclusive<Index>,
        max_bytes: usize,
    ) -> Result<Vec<TapeRecord>, RoleFailure> {
        let first = *range.start();
        let places = self.locations(tape.slot(), range, max_bytes);
        if places.is_empty() {
            return Err(RoleFailure::Damaged(format!("record {first} of {tape:?} is missing")));
        }
        let record = |(label, data)| match label {
            ItemHeader::Record { term, context, .. } => TapeRecord { term, context, data },
            _ => unreachable!("the catalog says that it is a record"),
        };
        Ok(self.fetch(&places)?.into_iter().map(record).collect())
    }

    /// Reads back every file, unless the `oldest` has gone since the last scrub. The others would
    /// then be gone too before they could matter.
    pub(super) fn scrub(
        &self,
        oldest: &mut u64,
        pace: ScrubThrottle<'_>,
    ) -> Result<(), RoleFailure> {
        let files = self.index().files.clone();
        let first = files.keys().next().copied().unwrap_or_default();
        if std::mem::replace(oldest, first) != first {
            return Ok(());
        }
        for (file, FileExtent { salt, start: mut offset, end }) in files {
            while offset < end {
                let checked = self.check(ItemLocation { file, offset, length: end - offset }, salt);
                // It may have been put to another use meanwhile.
                if !self.index().files.contains_key(&file)
                    || !pace(*checked.as_ref().unwrap_or(&0) as usize)
                {
                    return Ok(());
                }
                offset += checked?;
            }
        }
        Ok(())
    }

    /// Checks some of the items at the start of `span`, and gives their length.
    fn check(&self, span: ItemLocation, salt: u32) -> Result<u32, RoleFailure> {
        let ItemLocation { file, offset, .. } = span;
        let mut bytes =
            self.bytes(ItemLocation { length: span.length.min(SCRUBBED_BYTES), ..span })?;
        if let Some(length) = LogItem::length(&bytes).filter(|length| *length > SCRUBBED_BYTES) {
            bytes = self.bytes(ItemLocation { length: span.length.min(length), ..span })?;
        }
        let mut checked = 0;
        while let Some(item) = LogItem::read(&bytes[checked as usize..], (salt, offset + checked)) {
            checked += item.length;
        }
        if checked == 0 { Err(flawed(file, offset)) } else { Ok(checked) }
    }

    /// Of the first record in `range`, and of those after it that are worth taking in one read.
    fn locations(
        &self,
        tape: TapeId,
        range: RangeInclusive<Index>,
        max_bytes: usize,
    ) -> Vec<ItemLocation> {
        let (catalog, count) = (self.index(), range.end().next() - *range.start());
        let Some(held) = catalog.tapes.get(&tape) else { return Vec::new() };
        let mut places = held.from(*range.start()).take(count as usize);
        let Some(first) = places.next() else { return Vec::new() };
        let mut bytes = first.length as usize;
        let fits = |place: &ItemLocation| {
            bytes += place.length as usize;
            let span = || (place.end() - first.offset) as usize;
            place.file == first.file && bytes <= max_bytes && span() / SPARSENESS <= max_bytes
        };
        [first].into_iter().chain(places.take_while(fits)).collect()
    }

    /// The places are in one file, in order.
    fn fetch(&self, places: &[ItemLocation]) -> Result<Vec<(ItemHeader, Bytes)>, RoleFailure> {
        let (ItemLocation { file, offset: start, .. }, last) =
            (places[0], places[places.len() - 1]);
        let salt = self.index().files.get(&file).map_or(0, |extent| extent.salt);
        let bytes = self.bytes(ItemLocation { file, offset: start, length: last.end() - start })?;
        let open = |&ItemLocation { offset, .. }: &ItemLocation| {
            let item = LogItem::read(&bytes[(offset - start) as usize..], (salt, offset));
            let LogItem { header, payload, .. } = item.ok_or_else(|| flawed(file, offset))?;
            Ok((header, Bytes::copy_from_slice(payload)))
        };
        places.iter().map(open).collect()
    }

    fn bytes(
        &self,
        ItemLocation { file, offset, length }: ItemLocation,
    ) -> Result<Vec<u8>, RoleFailure> {
        let mut bytes = vec![0; length as usize];
        let read = self.dir.volume.open(&self.dir.path_of(file)).and_then(|file| {
            // The kernel's own guess is megabytes, and every sync would queue behind them.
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
