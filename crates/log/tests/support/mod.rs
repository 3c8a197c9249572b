//! A Raft group of one, which commits a record as soon as its disk syncs.

use meridian_model::cluster::{ClusterFile, NodeConfig};
use meridian_model::{Cluster, ClusterId, Instant, Peer};
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_protocol::{AdminCommand, BootId, Effect};
use meridian_replication::{DiskQueue, RaftGroup, RaftGroupConfig};

/// It has a spare, since a cluster of one node batches at a pace of its own.
pub(crate) fn cluster(stripes: u16) -> Cluster {
    let mut file = ClusterFile::example(ClusterId(1), &["east"], 1, stripes);
    file.nodes.push(NodeConfig {
        name: "spare".into(),
        region: "east".into(),
        ..NodeConfig::default()
    });
    Cluster::new(file).unwrap()
}

/// Bootstrapped, and not yet elected.
pub(crate) fn group_of_one(tape: TapeId, me: Peer, disk: &mut DiskQueue) -> RaftGroup {
    let config = RaftGroupConfig::local(tape, vec![me], me, BootId(1), usize::MAX);
    let mut group = RaftGroup::open(config, &RecoveredDisk::empty(), Instant::ZERO);
    group.on_admin(AdminCommand::Bootstrap(BootId(1)), disk);
    group
}

/// Completes every sync that has been asked for.
pub(crate) fn sync(group: &mut RaftGroup, disk: &mut DiskQueue, now: Instant) {
    let mut effects = Vec::new();
    disk.flush(now, &mut effects);
    for effect in effects {
        if let Effect::Write { sync: Some(sync), .. } = effect {
            group.on_synced(sync, &mut Vec::new());
        }
    }
}
