//! Runs the roles on machines that take time over each message, and counts the messages.

use std::time::Duration;

use meridian_model::api::{Call, CallRequest, CallResponse, Error};
use meridian_model::{
    Bookmark, Cluster, Instant, Lane, Peer, Region, UnorderedMap, codec, durations, limits,
};
use meridian_planner::ExpectedLoad;
use meridian_protocol::disk::SyncId;
use meridian_protocol::status::Status;
use meridian_protocol::{AdminCommand, BootId, Effect, Input, Message};
use meridian_roles::gateway::{CallId, CallerId};
use meridian_stores::StoreJob;

use super::count::{Census, RoleCounters, Topic, percentile};
use super::traffic::{CensusTraffic, POLL, Purpose};
use crate::plan::SimPlan;
use crate::rng::SimRng;
use crate::world::{EventQueue, SimDisk, SimProcess, SimRole};

/// CPU to send or receive a message, to carry a kilobyte, and to sync. These were measured on
/// one-core virtual machines with a user-space tunnel; a real network card is several times cheaper.
const MESSAGE_US: f64 = 80.0;
const KILOBYTE_US: f64 = 9.0;
const SYNC_US: f64 = 450.0;
/// The least time between two iterations of a role's loop.
const LOOP_INTERVAL: Duration = Duration::from_millis(1);
/// The most that two clocks differ by under NTP.
const CLOCK_SKEW_US: u64 = 500;
const SYNC: Duration = Duration::from_micros(800);
/// A store's job, on a thread of its own.
const JOB: Duration = Duration::from_micros(100);
/// After the bootstrap, for the merger's leadership to move to the best region.
const SETTLING: Duration = Duration::from_secs(4);
const BOOTSTRAPPING: Duration = Duration::from_secs(30);

type RoleIndex = usize;

#[allow(clippy::large_enum_variant, reason = "nearly every event is an arrival")]
enum Due {
    Arrive(RoleIndex, Arrival),
    Run(RoleIndex),
    Alarm(RoleIndex),
    /// The next call is due.
    Draw,
    Pause,
}

enum Arrival {
    Input(Input),
    /// From another machine, with what its bytes cost. It has no topic if it came with another.
    Message(Peer, Message, Option<Topic>, f64),
    Call(Box<(PendingCall, Call)>),
    Job(Box<StoreJob>),
}

#[derive(Clone, Copy)]
struct PendingCall {
    operation: Purpose,
    started: Duration,
}

struct CensusRole {
    peer: Peer,
    node: usize,
    hosted: SimRole,
    disk: SimDisk,
    syncing: Option<SyncId>,
    inbox: Vec<Arrival>,
    is_scheduled: bool,
    last_run: Duration,
    alarm: Duration,
    count: RoleCounters,
}

struct CensusMachine {
    cores: f64,
    /// Its clock is this far ahead.
    skew: Duration,
    busy_until: Duration,
    /// When it last sent to each machine, in bulk or not. What leaves at one instant is one packet.
    sent: UnorderedMap<(usize, bool), Duration>,
}

pub(super) struct CensusHost {
    plan: SimPlan,
    queue: EventQueue<Due>,
    roles: Vec<CensusRole>,
    pids: UnorderedMap<Peer, RoleIndex>,
    machines: Vec<CensusMachine>,
    traffic: CensusTraffic,
    next_call_s: f64,
    callers: UnorderedMap<u64, PendingCall>,
    /// Of the first write that was acked.
    oldest_bookmark: Option<Bookmark>,
    calls: u64,
    latencies: Latencies,
    /// As [`CensusHost::records`] were when counting began.
    records_before: [u64; 4],
}

/// For each region.
#[derive(Default)]
struct Latencies {
    transactions: [Vec<Duration>; 3],
    writes: [Vec<Duration>; 3],
    gets: [Vec<Duration>; 3],
}

impl CensusHost {
    pub(super) fn new(cluster: Cluster, load: ExpectedLoad, local_round_trip: Duration) -> Self {
        let (mut plan, mut rng) = (SimPlan::quiet(cluster), SimRng::new(1));
        plan.round_trips.0 = local_round_trip;
        let machine = |cores: Option<u16>| CensusMachine {
            cores: cores.unwrap_or(1).into(),
            skew: rng.micros(0..=CLOCK_SKEW_US),
            busy_until: Duration::ZERO,
            sent: UnorderedMap::default(),
        };
        let machines: Vec<_> =
            plan.cluster.nodes().iter().map(|it| it.cores).map(machine).collect();
        let role = |peer| {
            let process = SimProcess::new(&plan, peer);
            let now = Instant::ZERO + machines[process.node].skew;
            CensusRole {
                peer,
                node: process.node,
                hosted: process.open(&plan, BootId(rng.any()), now).expect("its disk is sound"),
                disk: process.tapes,
                syncing: None,
                inbox: Vec::new(),
                is_scheduled: false,
                last_run: Duration::ZERO,
                alarm: Duration::MAX,
                count: RoleCounters::default(),
            }
        };
        let roles = plan.cluster.peers().map(role).collect();
        let mut pids = UnorderedMap::default();
        plan.cluster.peers().zip(0..).for_each(|(peer, pid)| _ = pids.insert(peer, pid));
        let (queue, traffic) = (EventQueue::new(), CensusTraffic::new(&plan.cluster, load));
        let (next_call_s, callers, oldest_bookmark, calls, latencies) = Default::default();
        Self {
            plan,
            queue,
            roles,
            pids,
            machines,
            traffic,
            next_call_s,
            callers,
            oldest_bookmark,
            calls,
            latencies,
            records_before: [0; 4],
        }
    }

    pub(super) fn bootstrap(&mut self) {
        for pid in 0..self.roles.len() {
            let boot = self.status(pid).groups().next().map_or(BootId(0), |group| group.boot);
            self.arrive(pid, Arrival::Input(Input::Admin(AdminCommand::Bootstrap(boot))));
        }
        self.run_for(SETTLING);
        while (0..self.roles.len()).any(|pid| self.status(pid).trouble().is_some()) {
            assert!(self.queue.now() < BOOTSTRAPPING, "the cluster was not bootstrapped");
            self.run_for(SETTLING / 8);
        }
    }

    pub(super) fn start_load(&mut self) {
        let started = self.queue.now();
        for (gateway, operation, call) in self.traffic.subscribers() {
            self.call(gateway, PendingCall { operation, started }, call, Duration::ZERO);
        }
        self.next_call_s = started.as_secs_f64();
        self.queue.after(Duration::ZERO, Due::Draw);
    }

    pub(super) fn start_counting(&mut self) {
        self.roles.iter_mut().for_each(|role| role.count = RoleCounters::default());
        self.latencies = Latencies::default();
        self.records_before = self.records();
    }

    /// How many folds one hub knows of, and how many blocks of each region.
    fn records(&mut self) -> [u64; 4] {
        let pid = self.pid(Peer::Hub { region: Region(0), lane: Lane(0) });
        let Status::Hub(hub) = self.status(pid) else { unreachable!("it is a hub") };
        let [east, central, west] = [0, 1, 2].map(|region| hub.blocks[region].number.0);
        [hub.merger.committed.0, east, central, west]
    }

    pub(super) fn run_for(&mut self, span: Duration) {
        self.queue.after(span, Due::Pause);
        loop {
            match self.queue.advance().expect("there is a pause to come") {
                Due::Arrive(pid, input) => self.arrive(pid, input),
                Due::Run(pid) => self.run_once(pid),
                Due::Alarm(pid) if self.roles[pid].alarm == self.queue.now() => {
                    self.roles[pid].alarm = Duration::MAX;
                    self.wake(pid);
                }
                Due::Alarm(_) => {}
                Due::Draw => self.draw(),
                Due::Pause => return,
            }
        }
    }

    pub(super) fn finish(mut self, allocated: impl Fn() -> usize) -> Census {
        let (before, after) = (self.records_before, self.records());
        let [folds, blocks @ ..] =
            [0, 1, 2, 3].map(|nth| (after[nth] - before[nth]) as f64 / super::SPAN.as_secs_f64());
        let Self { plan, roles, mut latencies, queue, .. } = self;
        drop(queue);
        let mut census = Census {
            transactions_p50: latencies.transactions.each_mut().map(|it| percentile(it, 50)),
            transactions_p99: latencies.transactions.each_mut().map(|it| percentile(it, 99)),
            writes_p99: latencies.writes.each_mut().map(|it| percentile(it, 99)),
            gets_p99: latencies.gets.each_mut().map(|it| percentile(it, 99)),
            folds,
            blocks,

            ..Census::default()
        };
        for CensusRole { peer, hosted, count, disk, .. } in roles {
            // A role and its disk share records, which count as the role's if the disk goes first.
            drop(disk);
            let before = allocated();
            drop(hosted);
            census.add(&plan.cluster, peer, &count, before.saturating_sub(allocated()));
        }
        census
    }

    fn status(&mut self, pid: RoleIndex) -> Status {
        let now = self.clock(pid);
        self.roles[pid].hosted.role().status(now)
    }

    fn clock(&self, pid: RoleIndex) -> Instant {
        Instant::ZERO + self.queue.now() + self.machines[self.roles[pid].node].skew
    }

    fn draw(&mut self) {
        let (now, (gap, (gateway, operation, call))) = (self.queue.now(), self.traffic.draw());
        self.next_call_s += gap;
        let due = durations::seconds(self.next_call_s);
        self.queue.after(due.saturating_sub(now), Due::Draw);
        self.call(gateway, PendingCall { operation, started: now }, call, Duration::ZERO);
    }

    fn call(&mut self, gateway: Peer, caller: PendingCall, call: Call, after: Duration) {
        let (pid, input) = (self.pid(gateway), Arrival::Call(Box::new((caller, call))));
        self.queue.after(after + self.transit(gateway, gateway), Due::Arrive(pid, input));
    }

    fn arrive(&mut self, pid: RoleIndex, input: Arrival) {
        self.roles[pid].inbox.push(input);
        self.wake(pid);
    }

    /// A role runs at most once in each interval, and not while its machine is busy.
    fn wake(&mut self, pid: RoleIndex) {
        let role = &mut self.roles[pid];
        if !std::mem::replace(&mut role.is_scheduled, true) {
            let rested = role.last_run + LOOP_INTERVAL;
            let at = rested.max(self.machines[role.node].busy_until);
            self.queue.after(at.saturating_sub(self.queue.now()), Due::Run(pid));
        }
    }

    fn run_once(&mut self, pid: RoleIndex) {
        let (time, now, mut effects) = (self.queue.now(), self.clock(pid), Vec::new());
        (self.roles[pid].is_scheduled, self.roles[pid].last_run) = (false, time);
        for input in std::mem::take(&mut self.roles[pid].inbox) {
            self.take(pid, now, input, &mut effects);
        }
        self.roles[pid].hosted.role().step(now, Input::Tick, &mut effects);
        while let SimRole::Log(hub) = &mut self.roles[pid].hosted
            && let Some(mut stage) = hub.lend()
        {
            stage.run(now, &mut effects);
            hub.take_back(now, stage);
            hub.step(now, Input::Tick, &mut effects);
        }
        for effect in effects {
            match effect {
                Effect::HopTime(..) | Effect::LeaderLeft(_) | Effect::Configured(_) => {}
                Effect::Send { to, message } => self.send(pid, to, message),
                Effect::Write { changes, sync } => {
                    let disk = &mut self.roles[pid].disk;
                    changes.iter().for_each(|change| disk.change(change));
                    disk.queue(changes, sync);
                }
            }
        }
        self.dispatch(pid);
        let role = &mut self.roles[pid];
        let sleep = role.hosted.role().wake_at() - now;
        if time + sleep < role.alarm {
            role.alarm = time + sleep;
            self.queue.after(sleep, Due::Alarm(pid));
        }
        for load in role.disk.take_loads() {
            self.roles[pid].disk.perform(&load);
            self.wake(pid);
        }
    }

    fn take(&mut self, pid: RoleIndex, now: Instant, input: Arrival, effects: &mut Vec<Effect>) {
        match input {
            Arrival::Message(_, _, topic, carrying) => {
                self.charge(pid, carrying);
                topic.into_iter().for_each(|topic| _ = self.charge_for_message(pid, topic));
            }
            Arrival::Call(_) => _ = self.charge_for_message(pid, Topic::Clients),
            _ => {}
        }
        let role = &mut self.roles[pid];
        match (input, &mut role.hosted) {
            (Arrival::Input(input), hosted) => {
                if let Input::Synced(sync) = input {
                    role.syncing = None;
                    role.disk.sync(sync);
                }
                hosted.role().step(now, input, effects);
            }
            (Arrival::Message(from, message, ..), hosted) => {
                hosted.role().step(now, Input::Message { from, message }, effects);
            }
            (Arrival::Job(job), SimRole::Store(replica, store)) => {
                replica.done(now, job.run(&**store).expect("its disk is sound"));
            }
            (Arrival::Call(call), SimRole::Gateway(gateway)) => {
                let ((caller, call), timeout) = (*call, limits::DEFAULT_TIMEOUT);
                self.calls += 1;
                self.callers.insert(self.calls, caller);
                // Every client has been answered before, though long ago.
                let bookmark = self.oldest_bookmark.clone();
                // Clients that run transactions have connections of their own.
                let transacts = matches!(caller.operation, Purpose::Look | Purpose::Commit);
                gateway.call(
                    now,
                    CallId(self.calls),
                    CallerId { connection: Some(transacts.into()), ..CallerId::default() },
                    CallRequest { call, bookmark, timeout },
                );
            }
            _ => unreachable!("{} was sent what is meant for another kind of role", role.peer),
        }
    }

    fn send(&mut self, pid: RoleIndex, to: Peer, message: Message) {
        let (from, receiver) = (self.roles[pid].peer, self.pid(to));
        let (here, there) = (self.roles[pid].node, self.roles[receiver].node);
        // Encoded, so that each role's memory is its own.
        let bytes = codec::encode(&message);
        let message: Message = codec::decode(&bytes).expect("whatever a role sends can be decoded");
        if here == there {
            let input = Arrival::Input(Input::Message { from, message });
            return self.queue.after(Duration::ZERO, Due::Arrive(receiver, input));
        }
        for (pid, other) in [(pid, there), (receiver, here)] {
            self.roles[pid].count.machines.insert(other);
        }
        let count = &mut self.roles[pid].count;
        count.bytes += bytes.len() as u64;
        if matches!(to, Peer::Store { .. }) {
            count.bytes_to_stores += bytes.len() as u64;
        }
        let carrying = bytes.len() as f64 / 1e3 * KILOBYTE_US;
        self.charge(pid, carrying);
        let (now, link) = (self.queue.now(), (there, message.is_bulk()));
        let is_first = self.machines[here].sent.insert(link, now) != Some(now);
        let topic = is_first.then(|| Topic::of(&message, [from, to]));
        let queued = match topic {
            Some(topic) => self.charge_for_message(pid, topic),
            None => self.charge(pid, 0.0),
        };
        let input = Arrival::Message(from, message, topic, carrying);
        self.queue.after(queued + self.transit(from, to), Due::Arrive(receiver, input));
    }

    /// Starts a sync, or a store's jobs, or sends a gateway's answers.
    fn dispatch(&mut self, pid: RoleIndex) {
        let role = &mut self.roles[pid];
        match &mut role.hosted {
            SimRole::Log(_) => {
                if let Some(sync) = role.disk.wanted().filter(|_| role.syncing.is_none()) {
                    role.syncing = Some(sync);
                    role.count.syncs += 1;
                    let (input, queued) =
                        (Arrival::Input(Input::Synced(sync)), self.charge(pid, 0.0));
                    self.charge(pid, SYNC_US);
                    self.queue.after(queued + SYNC, Due::Arrive(pid, input));
                }
            }
            SimRole::Store(replica, _) => {
                for job in replica.jobs() {
                    self.queue.after(JOB, Due::Arrive(pid, Arrival::Job(Box::new(job))));
                }
            }
            SimRole::Gateway(gateway) => {
                for (CallId(id), answer) in gateway.finished().collect::<Vec<_>>() {
                    let caller = self.callers.remove(&id).expect("a call finishes once");
                    self.answer(pid, caller, answer);
                }
            }
        }
    }

    fn answer(&mut self, pid: RoleIndex, caller: PendingCall, answer: Result<CallResponse, Error>) {
        let (gateway, PendingCall { operation, started }) = (self.roles[pid].peer, caller);
        let delay = self.charge_for_message(pid, Topic::Clients) + self.transit(gateway, gateway);
        let (now, region) = (self.queue.now(), gateway.region().index());
        let CallResponse { reply, bookmark, .. } =
            answer.unwrap_or_else(|error| panic!("{operation:?} failed: {error}"));
        if matches!(operation, Purpose::Write) {
            self.oldest_bookmark.get_or_insert(bookmark);
        }
        let waited = now + delay - started;
        match (operation, self.traffic.follow(operation, reply)) {
            (Purpose::Write, _) => self.latencies.writes[region].push(waited),
            (Purpose::Get, _) => self.latencies.gets[region].push(waited),
            (Purpose::Commit, _) => self.latencies.transactions[region].push(waited),
            (Purpose::Watch(_), Some((operation, call))) => {
                let after = delay + POLL.saturating_sub(waited);
                self.call(gateway, PendingCall { operation, started: now + after }, call, after);
            }
            (_, Some((operation, call))) => {
                self.call(gateway, PendingCall { operation, started }, call, delay)
            }
            (_, None) => {}
        }
    }

    fn charge_for_message(&mut self, pid: RoleIndex, topic: Topic) -> Duration {
        self.roles[pid].count.messages[topic as usize] += 1;
        self.charge(pid, MESSAGE_US)
    }

    /// Gives the role's machine some work, and returns how long it is until that is done.
    fn charge(&mut self, pid: RoleIndex, micros: f64) -> Duration {
        let (now, machine) = (self.queue.now(), &mut self.machines[self.roles[pid].node]);
        let work = durations::seconds(micros / 1e6 / machine.cores);
        machine.busy_until = machine.busy_until.max(now) + work;
        machine.busy_until - now
    }

    fn transit(&self, from: Peer, to: Peer) -> Duration {
        self.plan.round_trip(from.region(), to.region()) / 2
    }

    fn pid(&self, peer: Peer) -> RoleIndex {
        *self.pids.get(&peer).expect("roles speak only to those in the cluster")
    }
}
