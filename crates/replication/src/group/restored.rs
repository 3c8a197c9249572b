//! Disks that are known to be copies, such as backups.
//!
//! Any restart may be from an old disk, but one that the host knows to be a copy surely is. Nothing
//! but an operator can vouch for it. Its replica is
//! [`ReplicaState::Restored`], and only one such counts in any region. The persistent state names
//! the last disk that was known to be good, so a restart does not clear this.
//!
//! A regional group is cleared by comparing its tape with *every* remote copy, and then counts as
//! after a power loss. The merger's tape has no copies, so the other regions must register its
//! voters.

use meridian_protocol::planted::Bug;
use meridian_protocol::{ForkCheck, ReplicaState};

use super::RaftGroup;
use crate::DiskQueue;

impl RaftGroup {
    pub(super) fn is_on_copied_disk(&self) -> bool {
        let store = self.node.store();
        store.state.disk != store.disk && !Bug::TrustRestored.is_planted()
    }

    pub(super) fn is_restored(&self) -> bool {
        // Another member's provisional comparison may have lacked a holder. Its own has lacked none.
        let is_compared =
            || self.fork_check == ForkCheck::Provisional || self.fork_check() == ForkCheck::Checked;
        self.replica_state == ReplicaState::Unregistered
            && self.is_on_copied_disk()
            && (self.voter_set.spans_regions() || !is_compared())
    }

    /// Once the replica is registered and checked, its disk no longer counts as a copy.
    pub(super) fn adopt_disk(&mut self, disk: &mut DiskQueue) {
        if self.replica_state == ReplicaState::Registered && self.is_checked() {
            self.accept_disk(disk);
        }
    }

    /// An empty replica that holds its registration has all of its group's log, and has fenced off any
    /// other disk of its member. If it restarted empty, a power cut would leave the group no third.
    /// So it restarts as a known copy does: unregistered, until its role has backfilled the rest.
    pub(super) fn keep_registration_through_restarts(&mut self) {
        let store = self.node.mut_store();
        if !store.state.joined {
            (store.state.joined, store.state.disk) = (true, !store.disk);
        }
    }

    pub(super) fn accept_disk(&mut self, disk: &mut DiskQueue) {
        if self.is_on_copied_disk() {
            let store = self.node.mut_store();
            store.state.disk = store.disk;
            store.save_state(disk);
        }
    }
}
