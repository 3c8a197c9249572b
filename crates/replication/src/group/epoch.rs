//! Epochs: how a group starts again when its region is rebuilt.
//!
//! The new epoch's group has the same members as the old, and nothing else in common. A replica
//! enters it empty, whatever it held. Its tape then starts where the old log ended, with a
//! checkpoint and no records, exactly as if it had been sent a snapshot.

use bytes::Bytes;
use meridian_model::{Epoch, Index, Instant};
use meridian_protocol::BootId;

use super::RaftGroup;
use super::storage::PersistentState;
use crate::DiskQueue;

impl RaftGroup {
    pub fn epoch(&self) -> Epoch {
        self.tape().id().epoch()
    }

    /// Erases everything, and becomes an empty replica of a later epoch's group.
    pub fn enter_next_epoch(&mut self, epoch: Epoch, now: Instant, disk: &mut DiskQueue) {
        self.node.mut_store().tape.erase(epoch, disk);
        self.restart(PersistentState::default(), now, disk);
    }

    /// Whether this replica has yet to learn where its epoch starts, even from a leader.
    pub fn awaits_initial_checkpoint(&self) -> bool {
        self.term() < self.epoch().first_term()
    }

    /// Starts the tape after `last`, the end of the previous epoch, with `state` as its checkpoint.
    pub fn install_initial_checkpoint(
        &mut self,
        last: Index,
        state: Bytes,
        now: Instant,
        disk: &mut DiskQueue,
    ) {
        assert!(self.awaits_initial_checkpoint(), "only a replica that knows nothing takes one");
        let term = self.epoch().first_term();
        // The library gives term 0 to any index that it lacks, so only index 0 may really have it.
        let last_term = if last == Index::ZERO { 0 } else { term };
        self.node.mut_store().tape.rebase(last, last_term, Some((last, state)), disk);
        self.restart(PersistentState { term, commit: last, ..Default::default() }, now, disk);
    }

    pub(super) fn bootstrap(&mut self, boot: BootId, epoch: Epoch, disk: &mut DiskQueue) {
        let is_for_this_boot =
            (boot, epoch, epoch.first_term()) == (self.config.boot, self.epoch(), self.term());
        if is_for_this_boot && !self.abandoned {
            self.join(disk);
            // A new log is no old copy, even in a group of one, and no absent holder has more of it.
            self.vouch();
            self.set_awaits_region(false);
        }
    }

    pub(super) fn abandon(&mut self, epoch: Epoch) {
        self.abandoned |= epoch == self.epoch() && self.joining.is_none();
    }

    fn restart(&mut self, state: PersistentState, now: Instant, disk: &mut DiskQueue) {
        let low_on_disk = self.low_on_disk;
        *self = Self::start(self.config.clone(), self.node.store().reset(state), now);
        self.set_low_on_disk(low_on_disk);
        self.node.store().save_registrations(disk);
        self.last_sync = self.node.store().save_state(disk);
        disk.expedite();
    }
}
