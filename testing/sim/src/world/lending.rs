//! A hub's second thread, which runs its [`VerdictStage`] while the first goes on.

use std::time::Duration;

use meridian_protocol::{BootId, Effect};
use meridian_roles::VerdictStage;

use super::process::{ProcessInput, SimRole, Volatile};
use super::{Pid, SimEvent, World};

/// The most that the thread takes to wake: usually, and in the given fraction of loans. Then much
/// happens to the hub before its stage is back.
const WAKING: Duration = Duration::from_micros(60);
const STALL: Duration = Duration::from_millis(20);
const STALLED: f64 = 0.005;

impl World {
    pub(super) fn borrow_stage(&mut self, pid: Pid) {
        if let Some(Volatile { hosted: SimRole::Log(role), boot, .. }) =
            &mut self.processes[pid].volatile
            && let Some(stage) = role.lend()
        {
            let most = if self.rng.chance(STALLED) { STALL } else { WAKING };
            self.queue.after(self.rng.up_to(most), SimEvent::RunStage(pid, *boot, stage));
        }
    }

    pub(super) fn run_stage(&mut self, pid: Pid, boot: BootId, mut stage: Box<VerdictStage>) {
        let time = self.now();
        let Some(volatile) = self.processes[pid].volatile_of(boot) else { return };
        let (now, mut effects) = (volatile.clock.read(time), Vec::new());
        let turn = self.on_second_thread(pid, || stage.run(now, &mut effects));
        for effect in effects {
            let Effect::Send { to, message } = effect else { unreachable!("it only sends") };
            self.send(pid, to, message);
        }
        self.queue.after(turn, SimEvent::Arrive(pid, ProcessInput::Returned(boot, stage)));
    }
}
