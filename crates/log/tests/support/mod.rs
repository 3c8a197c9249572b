//! A Raft group of one, which commits a record as soon as its disk syncs.

use meridian_model::{Instant, Peer};
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_protocol::{AdminCommand, BootId, Effect};
use meridian_replication::{DiskQueue, RaftGroup, RaftGroupConfig};

/// Bootstrapped, and not yet elected.
pub(crate) fn group_of_one(tape: TapeId, me: Peer, disk: &mut DiskQueue) -> RaftGroup {
    let (members, boot, tail_bytes, message_bytes) = (vec![me], BootId(1), usize::MAX, 1 << 20);
    let config =
        RaftGroupConfig { tape, members, me, boot, tail_bytes, message_bytes, wide_area: false };
    let mut group = RaftGroup::open(config, &RecoveredDisk::empty(), Instant::ZERO);
    group.on_admin(AdminCommand::Bootstrap(boot), disk);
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
