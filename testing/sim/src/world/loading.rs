//! Does a replica's [loads](TapeLoad) outside its turns, one at a time and in order.

use std::time::Duration;

use meridian_protocol::disk::TapeLoad;

use super::{Pid, SimEvent, World};

/// What a load takes, unless its process has a price for reads.
const LOAD: Duration = Duration::from_micros(30);

impl World {
    pub(super) fn start_loads(&mut self, pid: Pid) {
        for load in self.processes[pid].tapes.take_loads() {
            let (now, takes) = (self.now(), LOAD.max(self.prices_of(pid).per_read));
            let until = &mut self.processes[pid].loading_until;
            *until = now.max(*until) + takes;
            self.queue.after(*until - now, SimEvent::Load(pid, Box::new(load)));
        }
    }

    pub(super) fn finish_load(&mut self, pid: Pid, load: &TapeLoad) {
        self.processes[pid].tapes.perform(load);
        self.make_runnable(pid);
    }
}
