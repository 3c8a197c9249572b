//! One processor that every process shares, for the stories in which cores are the limit.
//!
//! Processes get it in turn, and keep it for as long as their inputs take. Without it, a process
//! waits for under a millisecond, whatever the others do.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::codec;

use super::process::ProcessInput;
use super::{Pid, SimEvent, World};

/// What a turn costs, and each input in it, apart from the bytes of messages.
const TURN: Duration = Duration::from_micros(3);
const INPUT: Duration = Duration::from_micros(3);

pub(super) struct SharedCore {
    /// Even if it is refused.
    per_call: Duration,
    /// All other work is taken to be in proportion to the messages that bring it.
    per_byte: Duration,
    is_busy: bool,
    waiting: VecDeque<Pid>,
}

impl SharedCore {
    fn cost(&self, input: &ProcessInput) -> Duration {
        match input {
            ProcessInput::Call(..) => self.per_call,
            ProcessInput::Message(.., it) => INPUT + self.per_byte * codec::encoded_len(it) as u32,
            ProcessInput::Input(_) | ProcessInput::Done(..) => INPUT,
        }
    }
}

impl World {
    #[cfg(test)]
    pub(crate) fn share_one_core(&mut self, per_call: Duration, per_byte: Duration) {
        self.core =
            Some(SharedCore { per_call, per_byte, is_busy: false, waiting: VecDeque::new() });
    }

    pub(super) fn await_core(&mut self, pid: Pid) {
        match &mut self.core {
            None => self.run(pid),
            Some(core) => {
                core.waiting.push_back(pid);
                if !core.is_busy {
                    self.pass_core_on();
                }
            }
        }
    }

    pub(super) fn pass_core_on(&mut self) {
        let core = self.core.as_mut().expect("it is shared");
        core.is_busy = !core.waiting.is_empty();
        if let Some(pid) = core.waiting.pop_front() {
            let inputs = self.processes[pid].volatile.iter().flat_map(|it| &it.inbox);
            let work: Duration = inputs.map(|it| core.cost(it)).sum();
            self.queue.after(TURN + work, SimEvent::CoreFree);
            self.run(pid);
        }
    }
}
