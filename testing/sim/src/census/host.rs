//! Runs the roles on machines that take time over each message, and counts the messages.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{Call, Error, Request, Response};
use meridian_model::{Bookmark, Cluster, Instant, Lookup, Peer, Position, codec, limits};
use meridian_planner::Load;
use meridian_protocol::disk::SyncId;
use meridian_protocol::status::Status;
use meridian_protocol::{Boot, Effect, Input, Message, Order};
use meridian_roles::gateway::CallId;
use meridian_stores::Job;

use super::count::{CLIENTS, Census, Count, topic};
use super::traffic::{Errand, POLL, Traffic};
use super::{Costs, Site};
use crate::dice::Dice;
use crate::plan::Plan;
use crate::world::{Agenda, Disk, Hosted, Process};

const SYNC: Duration = Duration::from_micros(800);
/// A store's job, on a thread of its own.
const JOB: Duration = Duration::from_micros(100);
/// After founding, for the merger's lead to move to the best region.
const SETTLING: Duration = Duration::from_secs(4);
const FOUNDING: Duration = Duration::from_secs(30);

type Pid = usize;

enum Event {
    Arrive(Pid, Mail),
    Turn(Pid),
    Alarm(Pid),
    /// The next call is due.
    Draw,
    Pause,
}

enum Mail {
    Input(Input),
    /// From another machine, with what its bytes cost. It has no topic if it came with another.
    Message(Peer, Message, Option<&'static str>, f64),
    Call(Box<(Caller, Call)>),
    Job(Box<Job>),
}

#[derive(Clone, Copy)]
struct Caller {
    errand: Errand,
    started: Duration,
}

struct Seat {
    peer: Peer,
    node: usize,
    hosted: Hosted,
    disk: Disk,
    syncing: Option<SyncId>,
    inbox: Vec<Mail>,
    has_turn: bool,
    last_turn: Duration,
    alarm: Duration,
    count: Count,
}

struct Machine {
    cores: f64,
    /// Its clock is this far ahead.
    lead: Duration,
    busy_until: Duration,
    /// When it last sent to each machine, in bulk or not. What leaves at one instant is one packet.
    sent: Lookup<(usize, bool), Duration>,
}

pub(super) struct Host {
    plan: Plan,
    costs: Costs,
    agenda: Agenda<Event>,
    seats: Vec<Seat>,
    pids: Lookup<Peer, Pid>,
    machines: Vec<Machine>,
    traffic: Option<(Traffic, f64)>,
    callers: Lookup<u64, Caller>,
    calls: u64,
    census: Census,
}

impl Host {
    pub(super) fn new(cluster: Arc<Cluster>, costs: Costs, site: Site) -> Self {
        let (mut plan, mut dice) = (Plan::calm(cluster), Dice::new(1));
        plan.round_trips = (site.round_trip, site.to_other_regions);
        let machine = |cores: Option<u16>| Machine {
            cores: cores.unwrap_or(1).into(),
            lead: dice.micros(0..=site.clock_skew.as_micros() as u64),
            busy_until: Duration::ZERO,
            sent: Lookup::default(),
        };
        let machines: Vec<_> =
            plan.cluster.nodes().iter().map(|it| it.cores).map(machine).collect();
        let seat = |peer| {
            let process = Process::new(&plan, peer);
            let now = Instant::ZERO + machines[process.node].lead;
            Seat {
                peer,
                node: process.node,
                hosted: process.open(&plan, Boot(dice.any()), now).expect("its disk is sound"),
                disk: process.tapes,
                syncing: None,
                inbox: Vec::new(),
                has_turn: false,
                last_turn: Duration::ZERO,
                alarm: Duration::MAX,
                count: Count::default(),
            }
        };
        let seats = plan.cluster.peers().map(seat).collect();
        let mut pids = Lookup::default();
        plan.cluster.peers().zip(0..).for_each(|(peer, pid)| _ = pids.insert(peer, pid));
        let (agenda, (traffic, callers, calls, census)) = (Agenda::new(), Default::default());
        Self { plan, costs, agenda, seats, pids, machines, traffic, callers, calls, census }
    }

    pub(super) fn found(&mut self) {
        self.start_counting();
        for pid in 0..self.seats.len() {
            let boot = self.status(pid).groups().next().map_or(Boot(0), |group| group.boot);
            self.arrive(pid, Mail::Input(Input::Order(Order::Found(boot))));
        }
        self.run_for(SETTLING);
        while (0..self.seats.len()).any(|pid| self.status(pid).trouble().is_some()) {
            assert!(self.agenda.now() < FOUNDING, "the cluster was not founded");
            self.run_for(SETTLING / 8);
        }
    }

    pub(super) fn offer(&mut self, load: Load) {
        let mut traffic = Traffic::new(&self.plan.cluster, load);
        for (gateway, errand, call) in traffic.subscribers() {
            self.call(gateway, Caller { errand, started: self.agenda.now() }, call, Duration::ZERO);
        }
        self.traffic = Some((traffic, self.agenda.now().as_secs_f64()));
        self.agenda.after(Duration::ZERO, Event::Draw);
    }

    pub(super) fn start_counting(&mut self) {
        self.seats.iter_mut().for_each(|seat| seat.count = Count::default());
        let waits = vec![Vec::new(); self.plan.cluster.regions().len()];
        self.census.waits_mut().into_iter().for_each(|it| it.clone_from(&waits));
    }

    pub(super) fn run_for(&mut self, span: Duration) {
        self.agenda.after(span, Event::Pause);
        loop {
            match self.agenda.advance().expect("there is a pause to come") {
                Event::Arrive(pid, mail) => self.arrive(pid, mail),
                Event::Turn(pid) => self.turn(pid),
                Event::Alarm(pid) if self.seats[pid].alarm == self.agenda.now() => {
                    self.seats[pid].alarm = Duration::MAX;
                    self.wake(pid);
                }
                Event::Alarm(_) => {}
                Event::Draw => self.draw(),
                Event::Pause => return,
            }
        }
    }

    pub(super) fn finish(self, span: Duration, allocated: impl Fn() -> usize) -> Census {
        let Self { plan, seats, machines, mut census, agenda, .. } = self;
        drop(agenda);
        for Seat { peer, hosted, mut count, disk, .. } in seats {
            // A role and its disk share records, which are the role's if the disk goes first.
            drop(disk);
            let before = allocated();
            drop(hosted);
            count.memory = before.saturating_sub(allocated());
            census.add(&plan.cluster, peer, &count, span);
        }
        census.nodes = machines.len();
        census.cores = machines.iter().map(|machine| machine.cores as u32).sum();
        census.waits_mut().into_iter().flatten().for_each(|it| it.sort_unstable());
        census
    }

    fn status(&mut self, pid: Pid) -> Status {
        let now = self.clock(pid);
        self.seats[pid].hosted.role().status(now)
    }

    fn clock(&self, pid: Pid) -> Instant {
        Instant::ZERO + self.agenda.now() + self.machines[self.seats[pid].node].lead
    }

    fn draw(&mut self) {
        let (now, (traffic, due)) = (self.agenda.now(), self.traffic.as_mut().expect("it is on"));
        let (gap, (gateway, errand, call)) = traffic.draw();
        *due += gap;
        self.agenda.after(Duration::from_secs_f64(*due).saturating_sub(now), Event::Draw);
        self.call(gateway, Caller { errand, started: now }, call, Duration::ZERO);
    }

    fn call(&mut self, gateway: Peer, caller: Caller, call: Call, after: Duration) {
        let (pid, mail) = (self.pid(gateway), Mail::Call(Box::new((caller, call))));
        self.agenda.after(after + self.journey(gateway, gateway), Event::Arrive(pid, mail));
    }

    fn arrive(&mut self, pid: Pid, mail: Mail) {
        self.seats[pid].inbox.push(mail);
        self.wake(pid);
    }

    /// A role takes one turn in a round at most, and none while its machine is busy.
    fn wake(&mut self, pid: Pid) {
        let seat = &mut self.seats[pid];
        if !std::mem::replace(&mut seat.has_turn, true) {
            let rested = seat.last_turn + Duration::from_secs_f64(self.costs.round_ms / 1e3);
            let at = rested.max(self.machines[seat.node].busy_until);
            self.agenda.after(at.saturating_sub(self.agenda.now()), Event::Turn(pid));
        }
    }

    fn turn(&mut self, pid: Pid) {
        let (time, now, mut effects) = (self.agenda.now(), self.clock(pid), Vec::new());
        (self.seats[pid].has_turn, self.seats[pid].last_turn) = (false, time);
        for mail in std::mem::take(&mut self.seats[pid].inbox) {
            self.take(pid, now, mail, &mut effects);
        }
        self.seats[pid].hosted.role().step(now, Input::Tick, &mut effects);
        self.seats[pid].count.turns += 1;
        for effect in effects {
            match effect {
                Effect::Took(..) => {}
                Effect::Send { to, message } => self.send(pid, to, message),
                Effect::Write { changes, sync } => {
                    let disk = &mut self.seats[pid].disk;
                    changes.iter().for_each(|change| disk.change(change));
                    disk.queue(changes, sync);
                }
            }
        }
        self.dispatch(pid);
        let seat = &mut self.seats[pid];
        let sleep = seat.hosted.role().wake_at() - now;
        if time + sleep < seat.alarm {
            seat.alarm = time + sleep;
            self.agenda.after(sleep, Event::Alarm(pid));
        }
    }

    fn take(&mut self, pid: Pid, now: Instant, mail: Mail, effects: &mut Vec<Effect>) {
        match mail {
            Mail::Message(_, _, topic, carrying) => {
                self.charge(pid, carrying);
                topic.into_iter().for_each(|topic| _ = self.charge_for_message(pid, topic));
            }
            Mail::Call(_) => _ = self.charge_for_message(pid, CLIENTS),
            _ => {}
        }
        let seat = &mut self.seats[pid];
        match (mail, &mut seat.hosted) {
            (Mail::Input(input), hosted) => {
                if let Input::Synced(sync) = input {
                    seat.syncing = None;
                    seat.disk.sync(sync);
                }
                hosted.role().step(now, input, effects);
            }
            (Mail::Message(from, message, ..), hosted) => {
                hosted.role().step(now, Input::Message { from, message }, effects);
            }
            (Mail::Job(job), Hosted::Store(replica, store)) => {
                replica.done(now, job.run(&**store).expect("its disk is sound"));
            }
            (Mail::Call(call), Hosted::Gateway(gateway)) => {
                let ((caller, call), timeout) = (*call, limits::DEFAULT_TIMEOUT);
                self.calls += 1;
                self.callers.insert(self.calls, caller);
                // Every client has been answered before, though long ago.
                let bookmark = Some(Bookmark::at(self.plan.cluster.id(), Position(1)));
                gateway.call(now, CallId(self.calls), Request { call, bookmark, timeout });
            }
            _ => unreachable!("{} was sent what is meant for another kind of role", seat.peer),
        }
    }

    fn send(&mut self, pid: Pid, to: Peer, message: Message) {
        let (from, receiver) = (self.seats[pid].peer, self.pid(to));
        let (here, there) = (self.seats[pid].node, self.seats[receiver].node);
        // Encoded, so that each role's memory is its own.
        let bytes = codec::encode(&message);
        let message: Message = codec::decode(&bytes).expect("whatever a role sends can be decoded");
        if here == there {
            let mail = Mail::Input(Input::Message { from, message });
            return self.agenda.after(Duration::ZERO, Event::Arrive(receiver, mail));
        }
        for (pid, other) in [(pid, there), (receiver, here)] {
            self.seats[pid].count.bytes += bytes.len() as u64;
            self.seats[pid].count.machines.insert(other);
        }
        let carrying = bytes.len() as f64 / 1e3 * self.costs.kilobyte_us;
        self.charge(pid, carrying);
        let (now, link) = (self.agenda.now(), (there, message.is_bulk()));
        let is_first = self.machines[here].sent.insert(link, now) != Some(now);
        let topic = is_first.then(|| topic(&message));
        let queued = match topic {
            Some(topic) => self.charge_for_message(pid, topic),
            None => self.charge(pid, 0.0),
        };
        let mail = Mail::Message(from, message, topic, carrying);
        self.agenda.after(queued + self.journey(from, to), Event::Arrive(receiver, mail));
    }

    /// Starts a sync, or a store's jobs, or sends a gateway's answers.
    fn dispatch(&mut self, pid: Pid) {
        let seat = &mut self.seats[pid];
        match &mut seat.hosted {
            Hosted::Log(_) => {
                if let Some(sync) = seat.disk.wanted().filter(|_| seat.syncing.is_none()) {
                    seat.syncing = Some(sync);
                    seat.count.syncs += 1;
                    let (mail, queued) = (Mail::Input(Input::Synced(sync)), self.charge(pid, 0.0));
                    self.charge(pid, self.costs.sync_us);
                    self.agenda.after(queued + SYNC, Event::Arrive(pid, mail));
                }
            }
            Hosted::Store(replica, _) => {
                for job in replica.jobs() {
                    self.agenda.after(JOB, Event::Arrive(pid, Mail::Job(Box::new(job))));
                }
            }
            Hosted::Gateway(gateway) => {
                for (CallId(id), answer) in gateway.finished().collect::<Vec<_>>() {
                    let caller = self.callers.remove(&id).expect("a call finishes once");
                    self.answer(pid, caller, answer);
                }
            }
        }
    }

    fn answer(&mut self, pid: Pid, caller: Caller, answer: Result<Response, Error>) {
        let (gateway, Caller { errand, started }) = (self.seats[pid].peer, caller);
        let delay = self.charge_for_message(pid, CLIENTS) + self.journey(gateway, gateway);
        let (now, region) = (self.agenda.now(), gateway.region().index());
        let Ok(Response { reply, .. }) = answer else { return self.census.failures += 1 };
        let (waited, (traffic, _)) =
            (now + delay - started, self.traffic.as_mut().expect("it is on"));
        match (errand, traffic.follow(errand, reply)) {
            (Errand::Write, _) => self.census.writes[region].push(waited),
            (Errand::Get, _) => self.census.gets[region].push(waited),
            (Errand::Search, _) => self.census.searches[region].push(waited),
            (Errand::Commit, _) => self.census.transactions[region].push(waited),
            (Errand::Watch(_), Some((errand, call))) => {
                let after = delay + POLL.saturating_sub(waited);
                self.call(gateway, Caller { errand, started: now + after }, call, after);
            }
            (_, Some((errand, call))) => {
                self.call(gateway, Caller { errand, started }, call, delay)
            }
            (_, None) => {}
        }
    }

    fn charge_for_message(&mut self, pid: Pid, topic: &'static str) -> Duration {
        *self.seats[pid].count.messages.entry(topic).or_default() += 1;
        self.charge(pid, self.costs.message_us)
    }

    /// Gives the role's machine some work, and returns how long it is until that is done.
    fn charge(&mut self, pid: Pid, micros: f64) -> Duration {
        let (now, machine) = (self.agenda.now(), &mut self.machines[self.seats[pid].node]);
        let work = Duration::from_secs_f64(micros / 1e6 / machine.cores);
        machine.busy_until = machine.busy_until.max(now) + work;
        machine.busy_until - now
    }

    fn journey(&self, from: Peer, to: Peer) -> Duration {
        self.plan.round_trip(from.region(), to.region()) / 2
    }

    fn pid(&self, peer: Peer) -> Pid {
        *self.pids.get(&peer).expect("roles speak only to those in the cluster")
    }
}
