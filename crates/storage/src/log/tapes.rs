//! Reads tapes and notes back from a log's files, checking every item.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use meridian_model::Index;
use meridian_protocol::disk::{Record, RecoveredTape, Shelf, TapeId};

use super::catalog::{Catalog, Extent};
use super::directory::Directory;
use super::item::{Item, Label, Place};
use super::recovery::{Recovery, damaged, flawed, recover};
use super::writer::Writer;
use crate::Pace;
use crate::failure::Failure;
use crate::space::Space;

/// A tape's records lie among those of the others. One read spans at most this many times the
/// bytes that it is for.
const SPARSENESS: usize = 4;
const SCRUBBED_BYTES: u32 = 256 << 10;

pub(super) struct Tapes {
    pub(super) dir: Directory,
    catalog: Mutex<Catalog>,
}

impl Tapes {
    pub(super) fn open(dir: Directory, space: &Arc<Space>) -> Result<(Arc<Self>, Writer), Failure> {
        space.insist(|| dir.volume.create_folder(&dir.path))?;
        // Even if it was there already: the process that made it may have been killed just then.
        dir.volume.sync_parent(&dir.path).map_err(Failure::of_sync)?;
        let Recovery { catalog, newest, spares } = recover(&dir)?;
        let tapes = Arc::new(Self { dir, catalog: Mutex::new(catalog) });
        let writer = Writer::new(Arc::clone(&tapes), Arc::clone(space), newest, spares)?;
        Ok((tapes, writer))
    }

    pub(super) fn catalog(&self) -> MutexGuard<'_, Catalog> {
        self.catalog.lock().expect("a panic stops the process")
    }

    pub(super) fn found(&self) -> Result<BTreeMap<TapeId, RecoveredTape>, Failure> {
        let mut found = BTreeMap::<_, RecoveredTape>::new();
        for (tape, places) in &self.catalog().tapes {
            found.entry(*tape).or_default().last = places.last();
        }
        let notes = self.catalog().notes.clone();
        for ((tape, note), place) in notes {
            found.entry(tape).or_default().notes.insert(note, self.note_at(place)?);
        }
        Ok(found)
    }

    pub(super) fn note_at(&self, place: Place) -> Result<Bytes, Failure> {
        Ok(self.fetch(&[place])?.remove(0).1)
    }

    pub(super) fn read(
        &self,
        tape: TapeId,
        range: RangeInclusive<Index>,
        max_bytes: usize,
    ) -> Result<Vec<Record>, Failure> {
        let first = *range.start();
        let places = self.places(tape.slot(), range, max_bytes);
        if places.is_empty() {
            return Err(Failure::Damaged(format!("record {first} of {tape:?} is missing")));
        }
        let record = |(label, data)| match label {
            Label::Record { term, context, .. } => Record { term, context, data },
            _ => unreachable!("the catalog says that it is a record"),
        };
        Ok(self.fetch(&places)?.into_iter().map(record).collect())
    }

    /// Reads back every file, unless the `oldest` has gone since the last scrub. The others would
    /// then be gone too before they could matter.
    pub(super) fn scrub(&self, oldest: &mut u64, pace: Pace<'_>) -> Result<(), Failure> {
        let files = self.catalog().files.clone();
        let first = files.keys().next().copied().unwrap_or_default();
        if std::mem::replace(oldest, first) != first {
            return Ok(());
        }
        for (file, Extent { salt, start: mut offset, end }) in files {
            while offset < end {
                let checked = self.check(Place { file, offset, length: end - offset }, salt);
                // It may have been put to another use meanwhile.
                if !self.catalog().files.contains_key(&file)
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
    fn check(&self, span: Place, salt: u32) -> Result<u32, Failure> {
        let Place { file, offset, .. } = span;
        let mut bytes = self.bytes(Place { length: span.length.min(SCRUBBED_BYTES), ..span })?;
        if let Some(length) = Item::length(&bytes).filter(|length| *length > SCRUBBED_BYTES) {
            bytes = self.bytes(Place { length: span.length.min(length), ..span })?;
        }
        let mut checked = 0;
        while let Some(item) = Item::read(&bytes[checked as usize..], (salt, offset + checked)) {
            checked += item.length;
        }
        if checked == 0 { Err(flawed(file, offset)) } else { Ok(checked) }
    }

    /// Of the first record in `range`, and of those after it that are worth taking in one read.
    fn places(&self, tape: TapeId, range: RangeInclusive<Index>, max_bytes: usize) -> Vec<Place> {
        let (catalog, count) = (self.catalog(), range.end().next() - *range.start());
        let Some(held) = catalog.tapes.get(&tape) else { return Vec::new() };
        let mut places = held.from(*range.start()).take(count as usize);
        let Some(first) = places.next() else { return Vec::new() };
        let mut bytes = first.length as usize;
        let fits = |place: &Place| {
            bytes += place.length as usize;
            let span = || (place.end() - first.offset) as usize;
            place.file == first.file && bytes <= max_bytes && span() / SPARSENESS <= max_bytes
        };
        [first].into_iter().chain(places.take_while(fits)).collect()
    }

    /// The places are in one file, in order.
    fn fetch(&self, places: &[Place]) -> Result<Vec<(Label, Bytes)>, Failure> {
        let (Place { file, offset: start, .. }, last) = (places[0], places[places.len() - 1]);
        let salt = self.catalog().files.get(&file).map_or(0, |extent| extent.salt);
        let bytes = self.bytes(Place { file, offset: start, length: last.end() - start })?;
        let open = |&Place { offset, .. }: &Place| {
            let item = Item::read(&bytes[(offset - start) as usize..], (salt, offset));
            let Item { label, payload, .. } = item.ok_or_else(|| flawed(file, offset))?;
            Ok((label, Bytes::copy_from_slice(payload)))
        };
        places.iter().map(open).collect()
    }

    fn bytes(&self, Place { file, offset, length }: Place) -> Result<Vec<u8>, Failure> {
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

impl Shelf for Tapes {
    fn read(&self, tape: TapeId, range: RangeInclusive<Index>, max_bytes: usize) -> Vec<Record> {
        Tapes::read(self, tape, range, max_bytes).unwrap_or_else(|failure| failure.unwind())
    }
}
