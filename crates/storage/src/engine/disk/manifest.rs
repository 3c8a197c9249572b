//! The one file that says what is saved: the note, and the tables of each run.
//!
//! It is replaced whole, by a rename, and that is the engine's only atomic step. A table that it
//! does not name is left over from a crash.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use meridian_model::{Format, codec};

use super::run::{SortedRun, TableSlice};
use super::table::{SsTable, TableFolder, TableMeta};
use crate::StoreError;
use crate::volume::Volume;

const MANIFEST_FILE: &str = "manifest";

/// By number, and so oldest first.
pub(super) type Runs = BTreeMap<u64, SortedRun>;

#[derive(Clone, Default)]
pub(super) struct EngineManifest {
    pub(super) metadata: Option<Vec<u8>>,
    pub(super) runs: Runs,
}

/// The note; and for each run its number, and each piece's table and start.
pub(crate) type EncodedManifest = (Option<Vec<u8>>, Vec<(u64, Vec<(TableMeta, Vec<u8>)>)>);

impl EngineManifest {
    /// Reads it, or starts one in an empty folder.
    pub(super) fn open(folder: &Path, table_folder: &Arc<TableFolder>) -> Result<Self, StoreError> {
        let volume = &*table_folder.volume;
        let (metadata, stored): EncodedManifest =
            match volume.read_whole(&folder.join(MANIFEST_FILE)) {
                Err(error)
                    if error.kind() == ErrorKind::NotFound
                        && volume.list(&table_folder.folder).is_err() =>
                {
                    volume.create_folder(folder)?;
                    Self::default().write(volume, folder)?;
                    EncodedManifest::default()
                }
                read => codec::unseal(Format::Tables, &read?)?,
            };
        // What was read may be a rename that no sync followed. It must last before the tables'
        // folder says that there is a manifest, and before the files of the last one go.
        volume.sync_folder(folder)?;
        volume.create_folder(&table_folder.folder)?;
        folder.ancestors().take(2).try_for_each(|folder| volume.sync_folder(folder))?;
        let mut manifest = Self { metadata, runs: Runs::new() };
        for (number, pieces) in stored {
            let open = |(label, start): (TableMeta, Vec<u8>)| {
                Ok(TableSlice {
                    table: Arc::new(SsTable::open(table_folder, label, true)?),
                    start: start.into(),
                })
            };
            let pieces = pieces.into_iter().map(open).collect::<Result<_, StoreError>>()?;
            manifest.runs.insert(number, SortedRun(pieces));
        }
        let numbers = manifest.table_numbers();
        let highest = numbers.last().max(manifest.runs.keys().last());
        table_folder.next_number.store(highest.map_or(0, |highest| highest + 1), SeqCst);
        let listed: BTreeSet<_> =
            numbers.into_iter().map(|number| table_folder.path(number)).collect();
        for path in volume.list(&table_folder.folder)?.iter().filter(|path| !listed.contains(*path))
        {
            volume.remove(path)?;
        }
        Ok(manifest)
    }

    pub(super) fn tables(&self) -> impl Iterator<Item = &Arc<SsTable>> {
        self.runs.values().flat_map(|run| &run.0).map(|piece| &piece.table)
    }

    pub(super) fn table_numbers(&self) -> BTreeSet<u64> {
        self.tables().map(|table| table.meta.number).collect()
    }

    /// Takes in `tables`, which are in order. Those of rising keys go on from the last such; the
    /// others go on the end of `run`, or else make a new one.
    pub(super) fn add(
        &mut self,
        table_folder: &TableFolder,
        mut tables: Vec<SsTable>,
        run: Option<u64>,
    ) {
        let tuning = &table_folder.tuning;
        let rising =
            tables.split_off(tables.partition_point(|it| !tuning.is_rising(it.first_key())));
        let last = self.runs.iter().rfind(|(_, run)| run.is_rising(tuning));
        let last = last.filter(|(_, run)| rising.first().map(SsTable::first_key) > run.last_key());
        for (run, tables) in [(last.map(|(number, _)| *number), rising), (run, tables)] {
            let number = run.unwrap_or_else(|| table_folder.take_number());
            self.runs.entry(number).or_default().append(tables);
        }
    }

    /// Makes `next` durable in its place. After a failure either may be found, so the tables of
    /// both are kept.
    pub(super) fn replace(
        &mut self,
        volume: &dyn Volume,
        folder: &Path,
        mut next: Self,
    ) -> Result<(), StoreError> {
        next.runs.retain(|_, run| !run.0.is_empty());
        next.tables().for_each(|table| table.is_listed.store(true, SeqCst));
        next.write(volume, folder)?;
        let listed = next.table_numbers();
        for table in self.tables() {
            table.is_listed.store(listed.contains(&table.meta.number), SeqCst);
        }
        *self = next;
        Ok(())
    }

    fn write(&self, volume: &dyn Volume, folder: &Path) -> Result<(), StoreError> {
        let piece = |piece: &TableSlice| (piece.table.meta, piece.start.to_vec());
        let runs = self.runs.iter().map(|(at, run)| (*at, run.0.iter().map(piece).collect()));
        let stored: EncodedManifest = (self.metadata.clone(), runs.collect());
        Ok(volume.replace(&folder.join(MANIFEST_FILE), &codec::seal(Format::Tables, &stored))?)
    }
}
