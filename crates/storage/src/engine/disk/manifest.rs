//! The manifest: the one file that lists the SSTs of each sorted run, with the store's metadata.
//!
//! Replacing it by a rename is the engine's only atomic step. An SST that it does not list is an
//! orphan from a crash, and is deleted at startup. Whatever is not named as an SST is somebody else's.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use meridian_model::{Format, codec};

use super::run::{SortedRun, TableSlice};
use super::table::{SsTable, TableFolder, TableMeta};
use crate::Result;
use crate::volume::Volume;

const MANIFEST_FILE: &str = "manifest";

/// By number, and so oldest first.
pub(super) type Runs = BTreeMap<u64, SortedRun>;

#[derive(Clone, Default)]
pub(super) struct EngineManifest {
    pub(super) metadata: Option<Vec<u8>>,
    pub(super) runs: Runs,
}

/// The metadata; and for each run, its number and the SST and start key of each slice.
pub(crate) type EncodedManifest = (Option<Vec<u8>>, Vec<(u64, Vec<(TableMeta, Vec<u8>)>)>);

impl EngineManifest {
    /// The metadata of the last save in a folder. It changes nothing, and needs no space.
    pub(super) fn read_metadata(volume: &dyn Volume, folder: &Path) -> Result<Option<Vec<u8>>> {
        let sealed = volume.read_whole(&folder.join(MANIFEST_FILE))?;
        Ok(codec::unseal::<EncodedManifest>(Format::Tables, &sealed)?.0)
    }

    /// Reads the manifest, or creates one in an empty folder.
    pub(super) fn open(folder: &Path, ssts: &Arc<TableFolder>) -> Result<Self> {
        let volume = &*ssts.volume;
        let is_new = || volume.list(&ssts.folder).is_err_and(|it| it.kind() == ErrorKind::NotFound);
        let path = folder.join(MANIFEST_FILE);
        let (metadata, stored): EncodedManifest = match volume.read_whole(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound && is_new() => {
                volume.create_folder(folder)?;
                Self::default().write(volume, folder)?;
                EncodedManifest::default()
            }
            read => codec::unseal(Format::Tables, &read?)?,
        };
        // The manifest may come from a rename that was never synced. It must be durable before the
        // tables' folder implies that it exists, and before its predecessor's files are deleted.
        volume.sync_folder(folder)?;
        volume.create_folder(&ssts.folder)?;
        folder.ancestors().take(2).try_for_each(|folder| volume.sync_folder(folder))?;
        let mut manifest = Self { metadata, runs: Runs::new() };
        for (number, slices) in stored {
            let open = |(meta, start): (TableMeta, Vec<u8>)| {
                let table = Arc::new(SsTable::open(ssts, meta, true)?);
                Ok(TableSlice { table, start: start.into() })
            };
            let slices = slices.into_iter().map(open).collect::<Result<_>>()?;
            manifest.runs.insert(number, SortedRun(slices));
        }
        let numbers = manifest.table_numbers();
        let highest = numbers.last().max(manifest.runs.keys().last());
        ssts.next_number.store(highest.map_or(0, |highest| highest + 1), SeqCst);
        for path in volume.list(&ssts.folder)? {
            let number = path.file_name().and_then(|name| name.to_str()?.parse().ok());
            if number.is_some_and(|it| !numbers.contains(&it) && ssts.path(it) == path) {
                volume.remove(&path)?;
            }
        }
        Ok(manifest)
    }

    pub(super) fn tables(&self) -> impl Iterator<Item = &Arc<SsTable>> {
        self.runs.values().flat_map(|run| &run.0).map(|slice| &slice.table)
    }

    pub(super) fn table_numbers(&self) -> BTreeSet<u64> {
        self.tables().map(|table| table.meta.number).collect()
    }

    /// Adds `tables`, which are in key order. Those with append-only keys extend the last
    /// append-only run. The others extend `run`, or make a new run.
    pub(super) fn add(&mut self, ssts: &TableFolder, mut tables: Vec<SsTable>, run: Option<u64>) {
        let tuning = &ssts.tuning;
        let append_only =
            tables.split_off(tables.partition_point(|it| !tuning.is_append_only(it.first_key())));
        let last = self.runs.iter().rfind(|(_, run)| run.is_append_only(tuning));
        let last =
            last.filter(|(_, run)| append_only.first().map(SsTable::first_key) > run.last_key());
        for (run, tables) in [(last.map(|(number, _)| *number), append_only), (run, tables)] {
            let number = run.unwrap_or_else(|| ssts.take_number());
            self.runs.entry(number).or_default().append(tables);
        }
    }

    /// Makes `next` the durable manifest. After a failure a restart may find either manifest, so
    /// the SSTs of both are kept.
    pub(super) fn replace(
        &mut self,
        volume: &dyn Volume,
        folder: &Path,
        mut next: Self,
    ) -> Result<()> {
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

    fn write(&self, volume: &dyn Volume, folder: &Path) -> Result<()> {
        let slice = |slice: &TableSlice| (slice.table.meta, slice.start.to_vec());
        let runs = self.runs.iter().map(|(at, run)| (*at, run.0.iter().map(slice).collect()));
        let stored: EncodedManifest = (self.metadata.clone(), runs.collect());
        Ok(volume.replace(&folder.join(MANIFEST_FILE), &codec::seal(Format::Tables, &stored))?)
    }
}
