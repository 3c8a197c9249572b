//! An experiment, to measure what one log for all of a node's stripe replicas would save. It
//! cannot recover, so it is for new folders only.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::{Arc, Mutex};

use meridian_model::{Index, Origin, Region};
use meridian_protocol::disk::{Change, Record, Recovered, Shelf, SyncId, TapeId};

use super::Disk;
use crate::failure::Failure;
use crate::metrics::DiskMetrics;
use crate::space::Space;

type Report = Box<dyn Fn(Result<SyncId, Failure>) + Send>;

static LOG: Mutex<Option<Disk>> = Mutex::new(None);
static REPORTS: Mutex<Vec<Report>> = Mutex::new(Vec::new());
const OWNER_SHIFT: u32 = 56;

pub(super) fn open(
    dir: &Path,
    space: &Arc<Space>,
    metrics: DiskMetrics,
    report: Report,
) -> Result<(Disk, Recovered), Failure> {
    let mut log = LOG.lock().expect("a panic stops the process");
    if log.is_none() {
        let route = |synced: Result<SyncId, Failure>| {
            let SyncId(id) = synced.expect("the experiment meets no damage");
            let reports = REPORTS.lock().expect("a panic stops the process");
            reports[(id >> OWNER_SHIFT) as usize](Ok(SyncId(id % (1 << OWNER_SHIFT))));
        };
        *log = Some(Disk::open_own(&dir.with_file_name("stripes"), space, metrics, route)?.0);
    }
    let Disk { tapes, writes, .. } = log.as_ref().expect("it has been opened");
    let mut reports = REPORTS.lock().expect("a panic stops the process");
    let owner = reports.len() as u8;
    reports.push(report);
    let shelf = Arc::new(Part { owner, whole: tapes.clone() });
    let (tapes, writes) = (Arc::clone(tapes), writes.clone());
    let disk = Disk { tapes, writes, writer: std::thread::spawn(|| {}), owner: Some(owner) };
    Ok((disk, Recovered { tapes: Default::default(), shelf, identity: Default::default() }))
}

/// Gives one replica's tapes and syncs names that no other's have.
pub(super) fn tag(owner: u8, changes: &mut [Change], sync: &mut Option<SyncId>) {
    for change in changes {
        let (Change::Append { tape, .. }
        | Change::Trim { tape, .. }
        | Change::Clear { tape }
        | Change::Put { tape, .. }) = change;
        *tape = rename(owner, *tape);
    }
    sync.iter_mut().for_each(|sync| sync.0 |= u64::from(owner) << OWNER_SHIFT);
}

fn rename(owner: u8, tape: TapeId) -> TapeId {
    let region = if let TapeId::Batches(origin) = tape { origin.region.0 } else { 7 };
    TapeId::Batches(Origin::first(Region(region + 8 * owner)))
}

struct Part {
    owner: u8,
    whole: Arc<dyn Shelf>,
}

impl Shelf for Part {
    fn read(&self, tape: TapeId, range: RangeInclusive<Index>, max_bytes: usize) -> Vec<Record> {
        self.whole.read(rename(self.owner, tape), range, max_bytes)
    }
}
