//! A disk that is known to be a copy, such as a backup.
//!
//! The rule for restarts allows for one old disk in a group, and takes a region of them for a power
//! loss. So when the host can tell that a disk has been copied, or is told so, its replica is
//! [`ReplicaState::Restored`], and only one such counts in any region. The ballot keeps the
//! identity of the disk on which it was last known to be good, so a restart changes nothing.
//!
//! A region's own group is cleared by comparing its tape with *every* copy abroad, and then counts
//! as after a power loss. Nobody has a copy of the merger's, so its other regions must vouch.

use meridian_protocol::planted::Bug;
use meridian_protocol::{ForkCheck, ReplicaState};

use super::RaftGroup;
use crate::DiskQueue;

impl RaftGroup {
    pub(super) fn is_on_a_copy(&self) -> bool {
        let store = self.node.store();
        store.state.disk != store.disk && !Bug::TrustRestored.is_planted()
    }

    pub(super) fn is_restored(&self) -> bool {
        self.replica_state == ReplicaState::Unregistered
            && self.is_on_a_copy()
            && (self.voter_set.spans_regions() || self.fork_check != ForkCheck::Checked)
    }

    /// Once it is as good as the original, the copy is the original.
    pub(super) fn adopt_disk(&mut self, disk: &mut DiskQueue) {
        if self.is_on_a_copy()
            && self.replica_state == ReplicaState::Registered
            && self.is_checked()
        {
            let store = self.node.mut_store();
            store.state.disk = store.disk;
            store.save_state(disk);
        }
    }
}
