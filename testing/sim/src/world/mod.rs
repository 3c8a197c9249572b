//! The fake world that hosts the real roles: time, wires, disks and clocks.
//!
//! It does what a node's host does, and no role can tell the difference. Everything that a role
//! writes, commits or answers is shown to the [`Oracle`] as it happens.

mod agenda;
mod clock;
mod costly;
mod disk;
mod hosting;
mod levers;
mod network;
mod process;
mod replacing;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use agenda::Agenda;
pub(crate) use disk::Disk;
pub(crate) use hosting::SLOW_DISK;
pub(crate) use levers::Backup;
use meridian_model::Peer;
use meridian_model::api::{Code, Error, Request, Response};
use meridian_protocol::disk::SyncId;
use meridian_protocol::status::Status;
use meridian_protocol::{Boot, Input, Order};
use meridian_roles::gateway::CallId;
use meridian_stores::Job;
use network::Network;
pub(crate) use network::{Node, regions_of_nodes};
use process::Arrival;
pub(crate) use process::{Hosted, Process};
use replacing::OldMachine;

use crate::dice::Dice;
use crate::oracle::{Context, Oracle};
use crate::plan::Plan;
use crate::tasks::Wait;
use crate::trace::Trace;
use crate::{Detail, Tally};

/// Several times what the busiest healthy run takes. Past this, some role is spinning.
const MOST_EVENTS: u32 = 20_000_000;

/// A process, by its place in [`World::processes`].
type Pid = usize;

enum Event {
    Arrive(Pid, Arrival),
    /// The process gets a core, and takes in whatever has arrived.
    Run(Pid),
    /// Its `wake_at` may have come.
    Alarm(Pid),
    Synced(Pid, Boot, SyncId),
    /// One of a store's threads takes up a job.
    Work(Pid, Boot, Box<Job>),
    Boot(Pid),
    Resume(Wait),
}

/// A client's side of a call.
struct Line {
    wait: Wait,
    answer: Option<Result<Response, Error>>,
}

pub(crate) struct World {
    plan: Arc<Plan>,
    agenda: Agenda<Event>,
    /// In the order of their peers, and then the successors of replaced machines.
    processes: Vec<Process>,
    pids: meridian_model::Lookup<Peer, Pid>,
    old_machines: BTreeMap<Peer, OldMachine>,
    lines: BTreeMap<u64, Line>,
    calls: u64,
    /// What the run is waiting for, and the time by which it must have happened.
    deadline: (&'static str, Duration),
    pub(crate) network: Network,
    pub(crate) dice: Dice,
    pub(crate) oracle: Oracle,
    pub(crate) trace: Trace,
    pub(crate) tally: Tally,
}

impl World {
    /// Every role is started, from an empty disk.
    pub(crate) fn new(plan: Arc<Plan>, mut dice: Dice, detail: Detail) -> Self {
        let mut world = Self {
            agenda: Agenda::new(),
            processes: plan.cluster.peers().map(|peer| Process::new(&plan, peer)).collect(),
            pids: meridian_model::Lookup::default(),
            old_machines: BTreeMap::new(),
            lines: BTreeMap::new(),
            calls: 0,
            deadline: ("nothing", Duration::MAX),
            network: Network::new(&plan, dice.fork()),
            dice,
            oracle: Oracle::new(plan.clone()),
            trace: Trace::new(detail),
            tally: Tally::default(),
            plan,
        };
        world.tell(format_args!("the plan:\n{}", world.plan));
        for pid in 0..world.processes.len() {
            world.pids.insert(world.processes[pid].peer, pid);
            world.boot(pid);
        }
        world
    }

    pub(crate) fn now(&self) -> Duration {
        self.agenda.now()
    }

    pub(crate) fn events(&self) -> u32 {
        self.agenda.scheduled()
    }

    /// Adds a line to the story of the run.
    pub(crate) fn tell(&self, line: fmt::Arguments<'_>) {
        self.trace.print(Detail::Story, self.now(), line);
    }

    /// Fails the run unless this is called again within `limit`.
    pub(crate) fn await_within(&mut self, what: &'static str, limit: Duration) {
        self.tell(format_args!("waiting for {what}"));
        self.deadline = (what, self.now() + limit);
    }

    /// What the role said of itself when it last ran; `None` if it is down.
    pub(crate) fn status(&self, peer: Peer) -> Option<&Status> {
        self.processes[self.pid(peer)].life.as_ref().map(|life| &life.status)
    }

    pub(crate) fn order(&mut self, peer: Peer, order: Order) {
        self.tell(format_args!("{peer} is told {order:?}"));
        self.arrive(self.pid(peer), Arrival::Input(Input::Order(order)));
    }

    pub(crate) fn order_after(&mut self, lag: Duration, peer: Peer, order: Order) {
        self.tell(format_args!("{peer} is told {order:?}, after {lag:?}"));
        let order = Arrival::Input(Input::Order(order));
        self.agenda.after(lag, Event::Arrive(self.pid(peer), order));
    }

    /// Gives a request to a gateway, and ends `wait` when there is an answer to collect.
    pub(crate) fn call(
        &mut self,
        gateway: Peer,
        request: Request,
        context: Context,
        wait: Option<Wait>,
    ) -> CallId {
        self.calls += 1;
        let id = CallId(self.calls);
        self.lines.extend(wait.map(|wait| (id.0, Line { wait, answer: None })));
        let call = Arrival::Call(id, Box::new((request, context)));
        let delay = self.dice.micros(50..=1_000);
        self.agenda.after(delay, Event::Arrive(self.pid(gateway), call));
        id
    }

    pub(crate) fn collect(&mut self, id: CallId) -> Option<Result<Response, Error>> {
        self.lines.remove(&id.0)?.answer
    }

    pub(crate) fn resume_after(&mut self, delay: Duration, wait: Wait) {
        self.agenda.after(delay, Event::Resume(wait));
    }

    /// Runs the roles until it is some task's turn.
    pub(crate) fn run_until_resume(&mut self) -> Wait {
        loop {
            let event = self.agenda.advance().expect("a live role always has an alarm set");
            assert!(self.events() < MOST_EVENTS, "no progress: some role is spinning");
            let (awaited, deadline) = self.deadline;
            assert!(self.now() <= deadline, "no progress: still waiting for {awaited}");
            match event {
                Event::Arrive(pid, arrival) => self.arrive(pid, arrival),
                Event::Run(pid) => self.run(pid),
                Event::Alarm(pid) => self.alarm(pid),
                Event::Synced(pid, boot, sync) => self.synced(pid, boot, sync),
                Event::Work(pid, boot, job) => self.work(pid, boot, *job),
                Event::Boot(pid) => self.boot(pid),
                Event::Resume(wait) => return wait,
            }
        }
    }

    /// Prints what every role says of itself.
    pub(crate) fn roll_call(&self) {
        for Process { peer, life, .. } in &self.processes {
            self.tell(format_args!("{peer}: {:?}", life.as_ref().map(|life| &life.status)));
        }
    }

    fn pid(&self, peer: Peer) -> Pid {
        *self.pids.get(&peer).unwrap_or_else(|| panic!("{peer} is not in the cluster"))
    }

    fn answer(&mut self, id: CallId, answer: Result<Response, Error>) {
        if let Some(line) = self.lines.get_mut(&id.0) {
            line.answer = Some(answer);
            self.agenda.after(self.dice.micros(50..=1_000), Event::Resume(line.wait));
        }
    }

    fn hang_up(&mut self, id: CallId, code: Code) {
        self.answer(id, Err(Error::new(code, "the gateway is down")));
    }
}
