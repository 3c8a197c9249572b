//! What a fault can do to a process. Faults may overlap, so each effect counts the faults that hold it.

use std::time::Duration;

use meridian_model::api::Code;
use meridian_model::{Peer, Region};
use meridian_protocol::disk::RecoveredDisk;
use meridian_protocol::{AdminCommand, Input, Message};
use meridian_roles::gateway::CallId;
use meridian_stores::{MemoryDisk, StoreError};

use super::disk::{DiskImage, SimDisk};
use super::process::ProcessInput;
use super::{Pid, SimEvent, SimProcess, World};
use crate::rng::SimRng;

/// A copy of one process's disk. The default is an empty disk.
#[derive(Default)]
pub(crate) struct Backup(DiskImage, MemoryDisk, DiskOrigin);

/// What has been done to a replica's disk since it was last registered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum DiskOrigin {
    Own,
    #[default]
    Emptied,
    PutBack,
    /// The machine that it replaced has been registered since, so it has missed a boot.
    Overtaken,
}

impl Backup {
    /// Its host will know that it is a copy.
    pub(crate) fn declared(mut self, rng: &mut SimRng) -> Self {
        self.0.set_id(rng.any());
        self
    }
}

impl SimProcess {
    pub(super) fn back_up(&self) -> Backup {
        Backup(self.tapes.image(), self.rows.copy(), DiskOrigin::PutBack)
    }

    pub(super) fn take_disk(&mut self, Backup(image, rows, origin): Backup) {
        assert!(self.volatile.is_none(), "a disk is swapped only while its process is down");
        (self.tapes, self.rows, self.disk_origin) = (SimDisk::holding(image), rows, origin);
    }
}

impl World {
    /// It stays down until a matching [`World::restart`].
    pub(crate) fn crash(&mut self, peer: Peer) {
        let pid = self.pid(peer);
        self.processes[pid].down += 1;
        self.die(pid);
    }

    /// A crash of the process alone. Its machine closes its connections, so its peers are told.
    pub(crate) fn kill(&mut self, peer: Peer) {
        self.crash(peer);
        self.reset_connections(peer);
    }

    /// Tells the other nodes' roles that it is disconnected, whether or not it still runs.
    pub(crate) fn reset_connections(&mut self, peer: Peer) {
        let here = self.process(peer).node;
        self.reset_connections_of(peer, here);
    }

    pub(super) fn reset_connections_of(&mut self, peer: Peer, here: super::NodeIndex) {
        let now = self.now();
        for pid in 0..self.processes.len() {
            let there = self.processes[pid].node;
            if there != here && self.network.copies(here, there) > 0 {
                let notice = SimEvent::Arrive(pid, ProcessInput::Input(Input::Disconnected(peer)));
                self.queue.after(self.network.delay(now, here, there), notice);
            }
        }
    }

    pub(crate) fn restart(&mut self, peer: Peer) {
        let pid = self.pid(peer);
        self.processes[pid].down -= 1;
        self.boot(pid);
    }

    /// Where the dedup tables forget, its clock stops too, as a suspended machine's does.
    pub(crate) fn pause(&mut self, peer: Peer) {
        let (now, stops_clock) = (self.now(), self.plan.forgets_after.is_some());
        let process = self.process(peer);
        process.paused += 1;
        process.volatile.iter_mut().filter(|_| stops_clock).for_each(|it| it.clock.stop(now));
    }

    pub(crate) fn resume(&mut self, peer: Peer) {
        let pid = self.pid(peer);
        let (now, process) = (self.now(), &mut self.processes[pid]);
        process.paused -= 1;
        if process.paused == 0 {
            process.volatile.iter_mut().for_each(|it| it.clock.go_on(now));
        }
        self.make_runnable(pid);
    }

    pub(crate) fn slow_disk(&mut self, peer: Peer) {
        self.process(peer).slowed += 1;
    }

    pub(crate) fn restore_disk_speed(&mut self, peer: Peer) {
        self.process(peer).slowed -= 1;
    }

    pub(crate) fn slow_every_sync(&mut self, peer: Peer, least: std::time::Duration) {
        self.process(peer).least_sync = least;
    }

    pub(crate) fn hold_store(&mut self, peer: Peer) {
        self.send_admin(peer, AdminCommand::Hold(true));
    }

    pub(crate) fn release_store(&mut self, peer: Peer) {
        self.send_admin(peer, AdminCommand::Hold(false));
    }

    /// See [`SimProcess::speed`].
    pub(crate) fn limit_speed(&mut self, peer: Peer, speed: Option<u32>) {
        self.process(peer).speed = speed;
    }

    pub(crate) fn fill_disk(&mut self, peer: Peer) {
        self.slow_disk(peer);
        self.arrive(self.pid(peer), ProcessInput::Input(Input::LowOnDisk(true)));
    }

    pub(crate) fn free_disk(&mut self, peer: Peer) {
        self.restore_disk_speed(peer);
        self.arrive(self.pid(peer), ProcessInput::Input(Input::LowOnDisk(false)));
    }

    #[cfg(test)]
    pub(crate) fn step_date(&mut self, peer: Peer, step: meridian_protocol::DateStep) {
        self.arrive(self.pid(peer), ProcessInput::Input(Input::DateStepped(step)));
    }

    /// See [`SimProcess::first_date`]. The oracle no longer expects true times, unless it is told to.
    #[cfg(test)]
    pub(crate) fn set_first_date(&mut self, peer: Peer, date: meridian_model::Date) {
        self.process(peer).first_date = date;
        self.oracle.times.tolerance = None;
    }

    /// Gives it a message that has been on its way for long.
    #[cfg(test)]
    pub(crate) fn deliver_late(&mut self, from: Peer, to: Peer, message: Message) {
        self.arrive(self.pid(to), ProcessInput::Input(Input::Message { from, message }));
    }

    /// A stripe replica's tape of one region's batches, as a restart would find it.
    #[cfg(test)]
    pub(crate) fn batches(&self, peer: Peer, of: Region) -> meridian_replication::Tape {
        let id = meridian_protocol::disk::TapeId::Batches(meridian_model::Origin::first(of));
        let disk = SimDisk::holding(self.processes[self.pid(peer)].tapes.image()).recover();
        meridian_replication::Tape::open(id, &disk, 0)
    }

    /// The messages by which a stripe replica would ship each record of its own group.
    #[cfg(test)]
    pub(crate) fn own_batches(&self, peer: Peer) -> Vec<Message> {
        use meridian_model::{Index, Origin};
        let id = meridian_protocol::disk::TapeId::Batches(Origin::first(peer.region()));
        let tape = self.batches(peer, peer.region());
        let message = |first: Index| {
            let parent = tape.committed().fingerprint(first.previous());
            let records = Vec::from_iter(tape.committed().get(first));
            Message::Tape(id, meridian_protocol::TapeMessage::Records { first, parent, records })
        };
        (tape.base().next().0..=tape.head().0).map(Index).map(message).collect()
    }

    /// From now on it gets no records of this region's log; with `None`, it gets everything.
    pub(crate) fn starve(&mut self, peer: Peer, of: Option<Region>) {
        self.narrate(format_args!("{peer} is starved of {of:?}"));
        self.process(peer).starved_of = of;
    }

    /// From now on it gets none of these messages.
    pub(crate) fn drop_messages(&mut self, peer: Peer, is_lost: fn(&Message) -> bool) {
        self.process(peer).drops = is_lost;
    }

    /// Every disk of the region has just been lost. The oracle is shown what is left elsewhere.
    pub(crate) fn destroyed(&mut self, region: Region) {
        let mut disks = self.disks();
        disks.retain(|(peer, _)| peer.region() != region);
        self.oracle.destroyed(region, &disks);
    }

    /// Every disk of the region has just been put back. The oracle is shown what is left anywhere.
    pub(crate) fn restored(&mut self, region: Region) {
        self.oracle.restored(region, &self.disks());
    }

    /// The same, while its lost batches are still on their way to other regions, and so stay final.
    #[cfg(test)]
    pub(crate) fn restored_with_batches_in_flight(&mut self, region: Region) {
        self.oracle.blocks_restored(region, &self.disks());
    }

    /// The same, while these holders are away. What only they have is lost too, unless it is folded.
    #[cfg(test)]
    pub(crate) fn restored_without(&mut self, region: Region, absent: &[Peer]) {
        let (absent, present): (Vec<_>, Vec<_>) =
            self.disks().into_iter().partition(|it| absent.contains(&it.0));
        self.oracle.restored(region, &present);
        self.oracle.expect_lost_tails(region, &absent);
    }

    /// Every copy of the region's log must have only final records.
    #[cfg(test)]
    pub(crate) fn assert_no_lost_tails(&self, region: Region) {
        self.oracle.assert_no_lost_tails(region, &self.disks());
    }

    /// As [`Self::restored`], for a region that will be told that its disks are intact.
    pub(crate) fn allow_fork(&mut self, region: Region) {
        let mut disks = self.disks();
        disks.retain(|(peer, _)| peer.region() == region);
        self.oracle.allow_fork(region, &disks);
    }

    fn disks(&self) -> Vec<(Peer, RecoveredDisk)> {
        let disk = |it: &SimProcess| (it.peer, SimDisk::holding(it.tapes.image()).recover());
        self.processes.iter().map(disk).collect()
    }

    /// What a hub's or a stripe replica's tapes take on its disk.
    #[cfg(test)]
    pub(crate) fn log_bytes(&self, peer: Peer) -> u64 {
        self.processes[self.pid(peer)].tapes.durable_bytes()
    }

    pub(crate) fn leap_clock(&mut self, peer: Peer, span: Duration) {
        let pid = self.pid(peer);
        self.processes[pid].volatile.iter_mut().for_each(|volatile| volatile.clock.leap(span));
        self.make_runnable(pid);
    }

    pub(crate) fn race_clock(&mut self, peer: Peer, times: u32) {
        self.narrate(format_args!("{peer}'s clock runs at {times} times its rate"));
        let (pid, now) = (self.pid(peer), self.now());
        self.processes[pid].volatile.iter_mut().for_each(|it| it.clock.race(now, times));
        self.make_runnable(pid);
    }

    pub(crate) fn back_up(&self, peer: Peer) -> Backup {
        self.processes[self.pid(peer)].back_up()
    }

    /// Whether it has been given no other disk since it was last registered.
    pub(crate) fn has_own_disk(&self, peer: Peer) -> bool {
        self.processes[self.pid(peer)].disk_origin == DiskOrigin::Own
    }

    /// Whether it has been given a backup since then.
    pub(crate) fn was_put_back(&self, peer: Peer) -> bool {
        self.processes[self.pid(peer)].disk_origin == DiskOrigin::PutBack
    }

    pub(crate) fn swap_disk(&mut self, peer: Peer, disk: Backup) {
        self.narrate(format_args!("{peer} is given disk {:x}: {:?}", disk.0.id(), disk.2));
        self.process(peer).take_disk(disk);
    }

    /// The store's disk fails after this many more steps of writing; with `None`, it does not.
    pub(crate) fn fail_store_after(&mut self, peer: Peer, steps: Option<u64>) {
        let rows = &self.processes[self.pid(peer)].rows;
        steps.map_or_else(|| rows.repair(), |steps| rows.fail_after(steps));
    }

    pub(super) fn store_failed(&mut self, pid: Pid, error: &StoreError) {
        let peer = self.processes[pid].peer;
        assert!(matches!(error, StoreError::Disk(_)), "{peer} has corrupted its own data: {error}");
        self.narrate(format_args!("{peer} dies while writing"));
        self.coverage.note("fault: store died while saving");
        self.die(pid);
        // Sometimes it dies again, while it is recovering.
        let again = self.rng.chance(0.3).then(|| self.rng.within(0..=3));
        self.fail_store_after(peer, again);
        self.queue.after(self.rng.up_to(Duration::from_millis(500)), SimEvent::Boot(pid));
    }

    fn process(&mut self, peer: Peer) -> &mut SimProcess {
        let pid = self.pid(peer);
        &mut self.processes[pid]
    }

    pub(super) fn die(&mut self, pid: Pid) {
        let process = &mut self.processes[pid];
        let Some(volatile) = process.volatile.take() else { return };
        let unsynced = process.tapes.unsynced();
        let kept = self.rng.below(unsynced + 1);
        let kept = self.rng.pick(&[0, 0, kept, unsynced]);
        self.coverage.add("fault: unsynced writes lost", (unsynced - kept) as u64);
        for change in process.tapes.crash(kept) {
            self.oracle.synced(process.peer, &change);
        }
        let unread = volatile.inbox.iter().filter_map(|arrival| match arrival {
            ProcessInput::Call(id, _) => Some(*id),
            _ => None,
        });
        for id in volatile.calls.keys().copied().map(CallId).chain(unread) {
            self.coverage.note("fault: call lost with its gateway");
            self.hang_up(id, Code::Unknown);
        }
    }
}
