//! The folders of one hub and of its stripes, as a release left them.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use meridian_model::{Cluster, Origin, Region, Stripe};
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_replication::Tape;
use meridian_storage::log::{DiskMetrics, LogStore};
use meridian_storage::space::SpaceMonitor;
use tempfile::TempDir;

pub(crate) struct Recording {
    pub cluster: Cluster,
    pub folds: Tape,
    /// For each region.
    pub blocks: Vec<Tape>,
    pub batches: BTreeMap<(Stripe, Region), Tape>,
    pub verdict_batches: Tape,
    /// For each stripe.
    pub commit_batches: Vec<Tape>,
    _open: (Vec<LogStore>, TempDir),
}

impl Recording {
    pub(crate) fn open(commit: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("logs/{commit}.tar.xz"));
        let unpacked = Command::new("tar").arg("-xf").arg(archive).current_dir(&folder).status();
        assert!(unpacked.unwrap().success(), "`tar` needs `xz`");
        let file = std::fs::read_to_string(folder.path().join("cluster.toml")).unwrap();
        let (cluster, mut logs) = (Cluster::parse(&file).unwrap(), Vec::new());
        let mut open = |role: &str| {
            let space = SpaceMonitor::watch(folder.path(), None).unwrap();
            let (path, metrics) = (folder.path().join(role), DiskMetrics::default());
            let (log, disk) = LogStore::open(&path, &space, true, metrics, drop).unwrap();
            logs.push(log);
            disk
        };
        let hub = open("hub");
        let stripes =
            Vec::from_iter(cluster.stripes().map(|it| (it, open(&format!("stripe-{}", it.0)))));
        let batches = stripes.iter().flat_map(|(stripe, disk)| {
            let of = |region| tape(TapeId::Batches(Origin::first(region)), disk);
            cluster.regions().map(move |region| ((*stripe, region), of(region)))
        });
        Self {
            folds: tape(TapeId::Folds, &hub),
            blocks: cluster
                .regions()
                .map(|it| tape(TapeId::Blocks(Origin::first(it)), &hub))
                .collect(),
            batches: batches.collect(),
            verdict_batches: tape(TapeId::VerdictBatches, &hub),
            commit_batches: stripes.iter().map(|it| tape(TapeId::CommitBatches, &it.1)).collect(),
            cluster,
            _open: (logs, folder),
        }
    }
}

fn tape(id: TapeId, disk: &RecoveredDisk) -> Tape {
    let tape = Tape::open(id, disk, 1 << 20);
    assert_eq!(tape.base().0, 0, "{id:?} was trimmed before it was recorded");
    tape
}
