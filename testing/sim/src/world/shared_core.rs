//! A processor that some processes share, for the stories in which cores are the limit.
//!
//! Processes get it in turn, and keep it for as long as their work takes. Without one, a process
//! waits for under a millisecond, whatever the others do. A neighbour on the same host may take the core
//! away. A process that wants it meanwhile counts as busy, as a thread on a run queue does.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{Peer, codec};
use meridian_protocol::Message;

use super::process::ProcessInput;
use super::{Pid, SimEvent, SimRole, World};

/// What a turn costs, and each input in it, apart from the bytes of messages.
const TURN: Duration = Duration::from_micros(3);
const INPUT: Duration = Duration::from_micros(3);

#[derive(Clone, Copy, Default)]
pub(crate) struct Prices {
    /// Even if it is refused.
    pub(crate) per_call: Duration,
    /// Work with no price of its own is taken to be in proportion to the messages that bring it.
    pub(crate) per_byte: Duration,
    /// For each proposal or barrier that a hub is sent, even a copy.
    pub(crate) per_submission: Duration,
    /// The wait for a tape's disk. A load's is not spent on the core.
    pub(crate) per_read: Duration,
    /// For using records from a tape's disk, or sending them on, whoever has read them.
    pub(crate) per_byte_read: Duration,
    pub(crate) per_verdict_learned: Duration,
    pub(crate) per_verdict_split: Duration,
}

/// What a core has been used for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CoreUse {
    pub(crate) longest_turn: Duration,
    /// Of a hub's second thread, which has a core to itself. The verdicts are of both threads.
    pub(crate) longest_loan: Duration,
    pub(crate) reads_in_turns: u32,
    pub(crate) verdicts_learned: usize,
    pub(crate) verdicts_split: usize,
}

pub(super) struct SharedCore {
    prices: Prices,
    is_busy: bool,
    waiting: VecDeque<Pid>,
    used: CoreUse,
    /// All the turns that have ended, and all the waits for a neighbour.
    busy: Duration,
    /// The turns alone.
    running: Duration,
    /// A neighbour has it until then.
    taken_until: Duration,
}

impl Prices {
    fn of_verdicts(&self, [learned, split]: [usize; 2]) -> Duration {
        self.per_verdict_learned * learned as u32 + self.per_verdict_split * split as u32
    }

    fn of(&self, input: &ProcessInput) -> Duration {
        match input {
            ProcessInput::Call(..) => self.per_call,
            ProcessInput::Message(.., it) => {
                let submissions = if let Message::Submit(_, all) = it { all.len() } else { 0 };
                INPUT
                    + self.per_byte * codec::encoded_len(it) as u32
                    + self.per_submission * submissions as u32
            }
            ProcessInput::Input(_) | ProcessInput::Done(..) | ProcessInput::Returned(..) => INPUT,
        }
    }
}

#[cfg(test)]
impl World {
    pub(crate) fn share_one_core(&mut self, per_call: Duration, per_byte: Duration) {
        let everybody = self.plan.cluster.peers().collect();
        self.add_core(everybody, Prices { per_call, per_byte, ..Prices::default() });
    }

    pub(crate) fn add_core(&mut self, users: Vec<Peer>, prices: Prices) {
        let (is_busy, waiting, used, busy, running, taken_until) = Default::default();
        users.into_iter().for_each(|user| _ = self.core_users.insert(user, self.cores.len()));
        self.cores.push(SharedCore { prices, is_busy, waiting, used, busy, running, taken_until });
    }

    /// Gives this process's core to a neighbour for a while. A turn that has begun still ends.
    pub(crate) fn take_core_away(&mut self, user: Peer, span: Duration) {
        let core = self.core_of(user).expect("it has been given a core");
        self.cores[core].taken_until = self.now() + span;
    }

    /// Of this process's core, since the last call.
    pub(crate) fn take_core_use(&mut self, user: Peer) -> CoreUse {
        let core = self.core_of(user).expect("it has been given a core");
        std::mem::take(&mut self.cores[core].used)
    }
}

impl World {
    fn core_of(&self, user: Peer) -> Option<usize> {
        self.core_users.get(&user).copied()
    }

    pub(super) fn prices_of(&self, pid: Pid) -> Prices {
        self.core_of(self.processes[pid].peer).map(|it| self.cores[it].prices).unwrap_or_default()
    }

    /// Returns how long the work takes.
    pub(super) fn on_second_thread(&mut self, pid: Pid, work: impl FnOnce()) -> Duration {
        take_verdict_counts();
        work();
        let [learned, split] = take_verdict_counts();
        let turn = TURN + self.prices_of(pid).of_verdicts([learned, split]);
        if let Some(core) = self.core_of(self.processes[pid].peer) {
            let used = &mut self.cores[core].used;
            used.longest_loan = used.longest_loan.max(turn);
            used.verdicts_learned += learned;
            used.verdicts_split += split;
        }
        turn
    }

    pub(super) fn await_core(&mut self, pid: Pid) {
        let process = &self.processes[pid];
        let Some(core) = self.core_of(process.peer).filter(|_| process.paused == 0) else {
            return self.run(pid);
        };
        self.cores[core].waiting.push_back(pid);
        if !self.cores[core].is_busy {
            self.pass_core_on(core);
        }
    }

    pub(super) fn pass_core_on(&mut self, core: usize) {
        let SharedCore { prices, is_busy, waiting, busy, taken_until, .. } = &mut self.cores[core];
        *is_busy = !waiting.is_empty();
        let wait = taken_until.saturating_sub(self.queue.now());
        if *is_busy && !wait.is_zero() {
            *busy += wait;
            return self.queue.after(wait, SimEvent::CoreFree(core));
        }
        let (prices, Some(pid)) = (*prices, waiting.pop_front()) else { return };
        let process = &mut self.processes[pid];
        if let Some(volatile) = &mut process.volatile {
            let now = volatile.clock.read(self.queue.now());
            volatile.hosted.role().note_busy(now, self.cores[core].busy);
            if let SimRole::Gateway(gateway) = &mut volatile.hosted {
                gateway.note_running(now, self.cores[core].running);
            }
        }
        let inputs = process.volatile.iter().flat_map(|it| &it.inbox);
        let for_inputs: Duration = inputs.map(|it| prices.of(it)).sum();
        take_verdict_counts();
        self.run(pid);
        let read = self.processes[pid].tapes.take_reads();
        let [learned, split] = take_verdict_counts();
        let turn = TURN
            + for_inputs
            + prices.per_read * read.in_turns
            + prices.per_byte_read * read.bytes as u32
            + prices.of_verdicts([learned, split]);
        self.queue.after(turn, SimEvent::CoreFree(core));
        self.cores[core].busy += turn;
        self.cores[core].running += turn;
        let used = &mut self.cores[core].used;
        used.longest_turn = used.longest_turn.max(turn);
        used.reads_in_turns += read.in_turns;
        used.verdicts_learned += learned;
        used.verdicts_split += split;
    }
}

/// The verdicts learned, and those split, since the last call.
#[cfg(test)]
fn take_verdict_counts() -> [usize; 2] {
    use meridian_protocol::work::Work;
    [Work::VerdictsLearned, Work::VerdictsSplit].map(Work::take)
}

/// Only tests have cores, and only there do roles count.
#[cfg(not(test))]
fn take_verdict_counts() -> [usize; 2] {
    [0; 2]
}
