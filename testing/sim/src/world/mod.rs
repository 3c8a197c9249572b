//! The fake world that hosts the real roles: time, links, disks and clocks.
//!
//! It does what a node's host does, and no role can tell the difference. Everything that a role
//! writes, commits or answers is shown to the [`Oracle`] as it happens.

mod builds;
mod clock;
mod costly;
mod disk;
mod event_queue;
mod hosting;
mod injection;
mod lending;
mod loading;
mod network;
mod nodes;
mod process;
mod purging;
mod replacing;
mod shared_core;
mod shedding;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use disk::SimDisk;
pub(crate) use event_queue::EventQueue;
pub(crate) use injection::Backup;
use meridian_model::api::{CallRequest, CallResponse, Code, Error};
use meridian_model::{Cluster, Peer};
use meridian_protocol::disk::{SyncId, TapeLoad};
use meridian_protocol::status::Status;
use meridian_protocol::{AdminCommand, BootId, Input};
use meridian_roles::gateway::CallId;
use meridian_steward::NodeMessage;
use meridian_stores::StoreJob;
use network::SimNetwork;
pub(crate) use network::{Link, NodeIndex, STRAGGLE, between, both_ways, regions_of_nodes};
use nodes::SimNode;
#[cfg(test)]
pub(crate) use process::FIRST_DATE;
use process::ProcessInput;
pub(crate) use process::{SimProcess, SimRole};
use replacing::OldMachine;
use shared_core::SharedCore;
#[cfg(test)]
pub(crate) use shared_core::{CoreUse, Prices};

use crate::oracle::{CallContext, Oracle};
use crate::plan::SimPlan;
use crate::rng::SimRng;
use crate::tasks::WaitId;
use crate::trace::Trace;
use crate::{Detail, PathCoverage};

/// Several times what the busiest healthy run takes. Past this, some role is spinning.
const MAX_EVENTS: u32 = 20_000_000;

/// A process, by its place in [`World::processes`].
type Pid = usize;

#[allow(clippy::large_enum_variant, reason = "most events are arrivals")]
enum SimEvent {
    Arrive(Pid, ProcessInput),
    /// The process gets a core, and takes in whatever has arrived.
    Run(Pid),
    /// A process has had its turn on this [`SharedCore`].
    CoreFree(usize),
    /// Its `wake_at` may have come.
    Alarm(Pid),
    Synced(Pid, BootId, SyncId),
    RunStage(Pid, BootId, Box<meridian_roles::VerdictStage>),
    Load(Pid, Box<TapeLoad>),
    /// One of a store's threads takes up a job.
    Work(Pid, BootId, Box<StoreJob>),
    Boot(Pid),
    /// A node's agent is due, or gets a message from another.
    Agent(NodeIndex, Option<(NodeIndex, NodeMessage)>),
    Resume(WaitId),
}

/// A client's side of a call.
struct CallSlot {
    wait: WaitId,
    answer: Option<Result<CallResponse, Error>>,
}

pub(crate) struct World {
    plan: Arc<SimPlan>,
    queue: EventQueue<SimEvent>,
    /// In the order of their peers, and then the successors of replaced machines.
    processes: Vec<SimProcess>,
    pids: meridian_model::UnorderedMap<Peer, Pid>,
    old_machines: BTreeMap<Peer, OldMachine>,
    /// The last configuration that any hub has seen committed.
    cluster: Arc<Cluster>,
    nodes: Vec<SimNode>,
    /// What each process that a node has stopped last said of itself.
    last_words: BTreeMap<Pid, Status>,
    call_slots: BTreeMap<u64, CallSlot>,
    calls: u64,
    /// The level on each gateway's latest answer to callers with no token or session, and when that was.
    pub(crate) levels_told: BTreeMap<Peer, (Option<meridian_model::shedding::Level>, Duration)>,
    cores: Vec<SharedCore>,
    /// Which of those each process runs on, if any.
    core_users: meridian_model::UnorderedMap<Peer, usize>,
    /// What the run is waiting for, and the time by which it must have happened.
    deadline: (&'static str, Duration),
    pub(crate) network: SimNetwork,
    pub(crate) rng: SimRng,
    pub(crate) oracle: Oracle,
    pub(crate) trace: Trace,
    pub(crate) coverage: PathCoverage,
}

impl World {
    /// Every role is started, from an empty disk.
    pub(crate) fn new(plan: Arc<SimPlan>, mut rng: SimRng, detail: Detail) -> Self {
        let mut world = Self {
            queue: EventQueue::new(),
            processes: plan.cluster.peers().map(|peer| SimProcess::new(&plan, peer)).collect(),
            pids: meridian_model::UnorderedMap::default(),
            old_machines: BTreeMap::new(),
            cluster: plan.cluster.clone(),
            nodes: Vec::new(),
            last_words: BTreeMap::new(),
            call_slots: BTreeMap::new(),
            calls: 0,
            levels_told: BTreeMap::new(),
            cores: Vec::new(),
            core_users: meridian_model::UnorderedMap::default(),
            deadline: ("nothing", Duration::MAX),
            network: SimNetwork::new(&plan, rng.fork()),
            rng,
            oracle: Oracle::new(plan.clone()),
            trace: Trace::new(detail),
            coverage: PathCoverage::default(),
            plan,
        };
        world.narrate(format_args!("the plan:\n{}", world.plan));
        for pid in 0..world.processes.len() {
            world.pids.insert(world.processes[pid].peer, pid);
            world.boot(pid);
        }
        world
    }

    pub(crate) fn now(&self) -> Duration {
        self.queue.now()
    }

    pub(crate) fn cluster(&self) -> Arc<Cluster> {
        self.cluster.clone()
    }

    pub(crate) fn events(&self) -> u32 {
        self.queue.scheduled()
    }

    /// Adds a line to the run's trace.
    pub(crate) fn narrate(&self, line: fmt::Arguments<'_>) {
        self.trace.print(Detail::Scenario, self.now(), line);
    }

    /// Fails the run unless this is called again within `limit`.
    pub(crate) fn await_within(&mut self, what: &'static str, limit: Duration) {
        self.narrate(format_args!("waiting for {what}"));
        self.deadline = (what, self.now() + limit);
    }

    /// What the role said of itself when it last ran; `None` if it is down.
    pub(crate) fn status(&self, peer: Peer) -> Option<&Status> {
        self.processes[*self.pids.get(&peer)?].volatile.as_ref().map(|volatile| &volatile.status)
    }

    pub(crate) fn send_admin(&mut self, peer: Peer, admin: AdminCommand) {
        self.narrate(format_args!("{peer} is told {admin:?}"));
        self.arrive(self.pid(peer), ProcessInput::Input(Input::Admin(admin)));
    }

    pub(crate) fn send_admin_after(&mut self, lag: Duration, peer: Peer, admin: AdminCommand) {
        self.narrate(format_args!("{peer} is told {admin:?}, after {lag:?}"));
        let admin = ProcessInput::Input(Input::Admin(admin));
        self.queue.after(lag, SimEvent::Arrive(self.pid(peer), admin));
    }

    /// Gives a request to a gateway, and ends `wait` when there is an answer to collect.
    pub(crate) fn call(
        &mut self,
        gateway: Peer,
        request: CallRequest,
        context: CallContext,
        wait: Option<WaitId>,
    ) -> CallId {
        self.calls += 1;
        let id = CallId(self.calls);
        self.call_slots.extend(wait.map(|wait| (id.0, CallSlot { wait, answer: None })));
        let call = ProcessInput::Call(id, Box::new((request, context)));
        let delay = self.rng.micros(50..=1_000);
        match self.pids.get(&gateway) {
            Some(pid) => self.queue.after(delay, SimEvent::Arrive(*pid, call)),
            None => self.hang_up(id, Code::Unavailable),
        }
        id
    }

    pub(crate) fn collect(&mut self, id: CallId) -> Option<Result<CallResponse, Error>> {
        self.call_slots.remove(&id.0)?.answer
    }

    pub(crate) fn resume_after(&mut self, delay: Duration, wait: WaitId) {
        self.queue.after(delay, SimEvent::Resume(wait));
    }

    /// Runs the roles until some task is due.
    pub(crate) fn run_until_resume(&mut self) -> WaitId {
        loop {
            let event = self.queue.advance().expect("a live role always has an alarm set");
            assert!(self.events() < MAX_EVENTS, "no progress: some role is spinning");
            let (awaited, deadline) = self.deadline;
            assert!(self.now() <= deadline, "no progress: still waiting for {awaited}");
            match event {
                SimEvent::Arrive(pid, arrival) => self.arrive(pid, arrival),
                SimEvent::Run(pid) => self.await_core(pid),
                SimEvent::CoreFree(core) => self.pass_core_on(core),
                SimEvent::Alarm(pid) => self.alarm(pid),
                SimEvent::Synced(pid, boot, sync) => self.synced(pid, boot, sync),
                SimEvent::RunStage(pid, boot, stage) => self.run_stage(pid, boot, stage),
                SimEvent::Load(pid, load) => self.finish_load(pid, &load),
                SimEvent::Work(pid, boot, job) => self.work(pid, boot, *job),
                SimEvent::Boot(pid) => self.boot(pid),
                SimEvent::Agent(node, message) => self.run_agent(node, message),
                SimEvent::Resume(wait) => return wait,
            }
        }
    }

    /// Prints what every role says of itself.
    pub(crate) fn print_statuses(&self) {
        for SimProcess { peer, volatile, .. } in &self.processes {
            self.narrate(format_args!("{peer}: {:?}", volatile.as_ref().map(|it| &it.status)));
        }
    }

    fn pid(&self, peer: Peer) -> Pid {
        *self.pids.get(&peer).unwrap_or_else(|| panic!("{peer} is not in the cluster"))
    }

    fn answer(&mut self, id: CallId, answer: Result<CallResponse, Error>) {
        if let Some(slot) = self.call_slots.get_mut(&id.0) {
            slot.answer = Some(answer);
            self.queue.after(self.rng.micros(50..=1_000), SimEvent::Resume(slot.wait));
        }
    }

    fn hang_up(&mut self, id: CallId, code: Code) {
        self.answer(id, Err(Error::new(code, "the gateway is down")));
    }
}
