//! The four passes of a check. All machines take each together, and none holds more than a block
//! of the record, a partition or a slice for each of its threads.

#![allow(clippy::disallowed_methods, reason = "the passes run on threads")]

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Mutex;

use meridian_model::Bucket;

use crate::facts::FactWriter;
use crate::imported::ImportedEntities;
use crate::local::{Partitioner, RunOverview, Sketch};
use crate::partition::{self, PartitionSummary};
use crate::record::{RecordedHistory, SpoolReader};
use crate::setup::Partition;
use crate::shuffle::ShuffleFiles;
use crate::slices::{self, Edges};
use crate::slicing::Slicing;
use crate::{CheckReport, CheckResources, Mesh, Setup, lock};

/// A partition takes about twice this much memory while it is checked.
const PARTITION_BYTES: u64 = 96 << 20;
/// A record is not split finer than this merely to keep threads busy.
const SMALL_PARTITION_BYTES: u64 = 8 << 20;

/// Checks the spools of all the `mesh`'s machines against every promise. Each machine calls this
/// with its own finished spool, and all get the same report.
pub fn check(
    spool: &Path,
    setup: &Setup<'_>,
    mesh: &Mesh,
    resources: &CheckResources<'_>,
) -> io::Result<CheckReport> {
    let checker = Checker { setup, mesh, resources };
    let mut reader = SpoolReader::open(spool, resources.consumes_spool)?;
    let mut sketch = checker.sketch(&mut reader)?;
    let mut overview = RunOverview::default();
    mesh.gather(&sketch.overview(resources.threads))?.into_iter().for_each(|it| overview.add(it));
    let count = resources.partitions.unwrap_or_else(|| partitions_for(&overview));

    let [partitions, slices] = [(); 2].map(|()| ShuffleFiles::new(count, mesh, resources.folder));
    let (partitions, slices) = (partitions?, slices?);
    let slicing = &overview.positions.cut_into(count);
    let files = [&partitions, &slices];
    let store = |set, number, block: &_| files[set as usize].store(number, block);
    let mut report = mesh.deliver(store, || checker.partition(reader, sketch, files, slicing))?;
    let (found, own) =
        mesh.deliver(store, || checker.check_partitions(&overview, files, slicing))?;
    report.add(found);

    let mut summary = PartitionSummary::default();
    mesh.gather(&own)?.into_iter().for_each(|part| summary.add(part));
    let (found, edges) = checker.check_slices(&slices, &overview, &summary)?;
    report.add(found);

    let (mut whole, mut all_edges) = (CheckReport::default(), BTreeMap::new());
    for (report, edges) in mesh.gather(&(report, edges))? {
        whole.add(report);
        all_edges.extend(edges);
    }
    whole.add(slices::check_edges(all_edges.into_values()));
    Ok(whole.finish())
}

fn partitions_for(overview: &RunOverview) -> u16 {
    let busy = overview.threads.min(overview.bytes / SMALL_PARTITION_BYTES);
    overview.bytes.div_ceil(PARTITION_BYTES).max(busy).clamp(1, Bucket::COUNT.into()) as u16
}

struct Checker<'a> {
    setup: &'a Setup<'a>,
    mesh: &'a Mesh,
    resources: &'a CheckResources<'a>,
}

impl Checker<'_> {
    fn sketch(&self, reader: &mut SpoolReader) -> io::Result<Sketch> {
        let blocks = Mutex::new(reader.forwards());
        let sketches = self.on_every_thread(|| {
            let mut sketch = Sketch::default();
            while let Some(block) = next(&blocks) {
                sketch.add(&RecordedHistory::unpack([block])?);
            }
            Ok(sketch)
        });
        Ok(Sketch::sum(sketches?))
    }

    fn partition(
        &self,
        reader: SpoolReader,
        sketch: Sketch,
        [partitions, slices]: [&ShuffleFiles<'_>; 2],
        slicing: &Slicing,
    ) -> io::Result<CheckReport> {
        let clock = self.mesh.number() as u16;
        let facts = || FactWriter::new(slices, slicing);
        let partitioner = || Partitioner::new(self.setup, &sketch, clock, partitions, facts());
        let blocks = Mutex::new(reader.backwards());
        let reports = self.on_every_thread(|| {
            let mut partitioner = partitioner();
            while let Some(block) = next(&blocks) {
                partitioner.route(&RecordedHistory::unpack([block])?)?;
            }
            partitioner.finish()
        });
        let mut last = partitioner();
        last.route_searches()?;
        last.check_invalids();
        let mut report = last.finish()?;
        reports?.into_iter().for_each(|found| report.add(found));
        Ok(report)
    }

    fn list_imported(&self, partitions: u16) -> io::Result<Vec<ImportedEntities>> {
        let is_own =
            Vec::from_iter((0..partitions).map(|it| self.mesh.owner(it) == self.mesh.number()));
        let count = self.setup.imported.count();
        let each = count.div_ceil(self.resources.threads.max(1) as u64);
        let starts = Mutex::new((0..).map(|nth| nth * each));
        let parts = self.on_every_thread(|| {
            let start = next(&starts).expect("they never end");
            Ok(ImportedEntities::list(self.setup, start..count.min(start + each), &is_own))
        });
        let mut lists = Vec::from_iter((0..partitions).map(|_| ImportedEntities::default()));
        for part in parts? {
            lists.iter_mut().zip(part).for_each(|(imported, more)| imported.add(more));
        }
        Ok(lists)
    }

    fn check_partitions(
        &self,
        overview: &RunOverview,
        [partitions, slices]: [&ShuffleFiles<'_>; 2],
        slicing: &Slicing,
    ) -> io::Result<(CheckReport, PartitionSummary)> {
        let mut lists = self.list_imported(slicing.count)?;
        let with_imported = |number: u16| (number, std::mem::take(&mut lists[usize::from(number)]));
        let numbers = Mutex::new(partitions.own_by_size().into_iter().map(with_imported));
        let sum = Mutex::new((CheckReport::default(), PartitionSummary::default()));
        self.on_every_thread(|| {
            let mut facts = FactWriter::new(slices, slicing);
            while let Some((number, imported)) = next(&numbers) {
                let partition = Partition { number, of: slicing.count };
                let record = RecordedHistory::unpack(partitions.take(number)?)?;
                let (report, summary) =
                    partition::check(record, partition, imported, self.setup, overview, &mut facts);
                let mut sum = lock(&sum);
                sum.0.add(report);
                sum.1.add(summary);
            }
            facts.finish()
        })?;
        Ok(std::mem::take(&mut lock(&sum)))
    }

    fn check_slices(
        &self,
        slices: &ShuffleFiles<'_>,
        overview: &RunOverview,
        summary: &PartitionSummary,
    ) -> io::Result<(CheckReport, Vec<(u16, Edges)>)> {
        let numbers = Mutex::new(slices.own_by_size().into_iter());
        let sum = Mutex::new((CheckReport::default(), Vec::new()));
        self.on_every_thread(|| {
            while let Some(number) = next(&numbers) {
                let (report, edges) = slices::check(slices.take(number)?, overview, summary)?;
                let mut sum = lock(&sum);
                sum.0.add(report);
                sum.1.push((number, edges));
            }
            Ok(())
        })?;
        Ok(std::mem::take(&mut lock(&sum)))
    }

    fn on_every_thread<T: Send>(
        &self,
        work: impl Fn() -> io::Result<T> + Sync,
    ) -> io::Result<Vec<T>> {
        std::thread::scope(|scope| {
            let threads =
                Vec::from_iter((0..self.resources.threads.max(1)).map(|_| scope.spawn(&work)));
            threads.into_iter().map(|thread| thread.join().expect("a pass panicked")).collect()
        })
    }
}

/// Gives the lock back before the item is worked on.
fn next<I: Iterator>(items: &Mutex<I>) -> Option<I::Item> {
    lock(items).next()
}
