//! What a host does for a role: gives it a batch of inputs and a tick, and carries out its effects.

use std::time::Duration;

use meridian_flow::tenant::Charge;
use meridian_model::api::Code;
use meridian_model::{Index, Origin, Peer, codec};
use meridian_protocol::disk::{DiskChange, SyncId, TapeId};
use meridian_protocol::status::{GroupStatus, HubStatus, Status, StripeStatus};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{BootId, Effect, Input, Message};
use meridian_roles::gateway::CallId;
use meridian_stores::{JobClass, StoreJob};

use super::clock::SimClock;
use super::costly::CostlyStore;
use super::process::{ProcessInput, SimRole, Volatile};
use super::shedding::{account_of, admit, charge_for, level_at};
use super::{Pid, SimEvent, World};
use crate::Detail;
use crate::trace::headline;

/// The most that a runnable process waits for a core. Whatever arrives meanwhile joins its batch.
const SCHEDULING: Duration = Duration::from_micros(800);
/// The most that a sync or a save takes on a slow disk.
const SLOW_DISK: Duration = Duration::from_millis(800);
/// The fraction of messages that are encoded and decoded on their way.
const ENCODED: f64 = 0.1;

impl World {
    pub(super) fn boot(&mut self, pid: Pid) {
        let (now, process) = (self.now(), &mut self.processes[pid]);
        if process.down == 0 && process.volatile.is_none() {
            let clock = SimClock::new(now, self.plan.drift, &mut self.rng);
            match process.start(&self.plan, BootId(self.rng.any()), clock, now) {
                Ok(()) => self.make_runnable(pid),
                Err(error) => self.store_failed(pid, &error),
            }
        }
    }

    pub(super) fn arrive(&mut self, pid: Pid, arrival: ProcessInput) {
        match (&mut self.processes[pid].volatile, arrival) {
            (None, ProcessInput::Call(id, _)) => self.hang_up(id, Code::Unavailable),
            (None, _) => {}
            (Some(volatile), ProcessInput::Done(boot, _) | ProcessInput::Returned(boot, ..))
                if boot != volatile.boot => {}
            (Some(volatile), arrival) => {
                volatile.inbox.push(arrival);
                self.make_runnable(pid);
            }
        }
    }

    pub(super) fn make_runnable(&mut self, pid: Pid) {
        if let Some(volatile) = self.processes[pid].volatile.as_mut().filter(|it| !it.runnable) {
            volatile.runnable = true;
            let delay = Duration::from_micros(10) + self.rng.up_to(SCHEDULING);
            self.queue.after(delay, SimEvent::Run(pid));
        }
    }

    pub(super) fn alarm(&mut self, pid: Pid) {
        let now = self.now();
        let Some(volatile) = &mut self.processes[pid].volatile else { return };
        if volatile.alarm.take_if(|alarm| *alarm == now).is_none() {
            return;
        }
        if volatile.clock.read(now) >= volatile.wake_at {
            self.make_runnable(pid);
        } else {
            self.set_alarm(pid);
        }
    }

    fn set_alarm(&mut self, pid: Pid) {
        let (now, volatile) = (self.now(), self.volatile(pid));
        let delay = volatile.clock.until(now, volatile.wake_at);
        if volatile.alarm.is_none_or(|alarm| now + delay < alarm) {
            volatile.alarm = Some(now + delay);
            self.queue.after(delay, SimEvent::Alarm(pid));
        }
    }

    pub(super) fn run(&mut self, pid: Pid) {
        let process = &mut self.processes[pid];
        let Some(volatile) = &mut process.volatile else { return };
        volatile.runnable = false;
        if process.paused > 0 {
            return;
        }
        self.trace.absorb(self.queue.now(), &pid.to_le_bytes());
        self.oracle.set_time(self.queue.now());
        let effects = self.step(pid);
        for effect in effects {
            match effect {
                Effect::Send { to, message } => self.send(pid, to, message),
                Effect::Write { changes, sync } => self.write(pid, changes, sync),
                Effect::Configured(cluster) => self.configured(pid, cluster),
                Effect::LeaderLeft(departure) => {
                    self.narrate(format_args!("{}: {departure:?}", self.processes[pid].peer));
                }
                Effect::HopTime(..) => {}
            }
        }
        self.observe(pid);
        self.borrow_stage(pid);
        self.start_loads(pid);
        self.hand_out_jobs(pid);
        self.finish_calls(pid);
        self.oracle.scan(&mut self.coverage);
        self.set_alarm(pid);
    }

    fn step(&mut self, pid: Pid) -> Vec<Effect> {
        let (time, process) = (self.queue.now(), &mut self.processes[pid]);
        let (me, volatile) = (process.peer, process.volatile.as_mut().expect("it is running"));
        let (now, mut effects) = (volatile.clock.read(time), Vec::new());
        for arrival in volatile.inbox.drain(..) {
            let arrival = match arrival {
                ProcessInput::Message(from, log, message) => {
                    if !volatile.hosted.role().hears(log, &message) {
                        continue;
                    }
                    ProcessInput::Input(Input::Message { from, message })
                }
                other => other,
            };
            match (arrival, &mut volatile.hosted) {
                (ProcessInput::Input(input), hosted) => {
                    self.trace.print(Detail::Wire, time, format_args!("{me} gets {input:?}"));
                    if let Input::Configured(cluster) = &input {
                        volatile.index = cluster.serving(meridian_model::StoreKind::Index).first;
                    }
                    hosted.role().step(now, input, &mut effects);
                }
                (ProcessInput::Returned(_, stage), SimRole::Log(hub)) => hub.take_back(now, stage),
                (ProcessInput::Done(_, done), SimRole::Store(replica, _)) => {
                    replica.done(now, *done)
                }
                (ProcessInput::Call(id, call), SimRole::Gateway(gateway)) => {
                    let (request, mut context) = *call;
                    context.index = volatile.index;
                    let (from, account, ticket) =
                        (context.from.clone(), account_of(&context), context.ticket);
                    self.trace.print(Detail::Calls, time, format_args!("{me} {id:?} {request:?}"));
                    if self.oracle.has_logged(&request.call) {
                        self.coverage.note("client: write resent after it was logged");
                    }
                    self.oracle.called(
                        id,
                        me.region(),
                        volatile.status.position(),
                        &request,
                        context,
                    );
                    let level = level_at(gateway, &account);
                    let mut charge = Charge::default();
                    let admitted =
                        admit(level, &request.call, ticket, &mut self.rng).and_then(|()| {
                            charge = charge_for(&mut volatile.requests, &from, &request.call)?;
                            Ok(())
                        });
                    volatile.calls.insert(id.0, (now + request.timeout, charge));
                    match admitted {
                        Ok(()) => {
                            gateway.count(|| account, ticket.stage, &request);
                            gateway.call(now, id, from, request);
                        }
                        Err(refusal) => volatile.shed.push((id, refusal)),
                    }
                }
                _ => unreachable!("{me} was sent what is meant for another kind of role"),
            }
        }
        if let Peer::Hub { .. } | Peer::Gateway { .. } = me {
            let date = process.first_date + time;
            volatile.hosted.role().step(now, Input::Date(date), &mut effects);
        }
        volatile.hosted.role().step(now, Input::Tick, &mut effects);
        volatile.wake_at = volatile.hosted.role().wake_at();
        effects
    }

    pub(super) fn send(&mut self, pid: Pid, to: Peer, mut message: Message) {
        let (now, Some(receiver)) = (self.now(), self.route(pid, to)) else { return };
        if self.processes[receiver].misses(&message) {
            return;
        }
        if matches!(message, Message::FetchDedupSnapshot(log) if self.oracle.is_open(log)) {
            self.coverage.note("recovery: positions fetched");
        }
        self.oracle.check_table(self.processes[pid].peer, to, &message);
        if matches!(message, Message::Cancel(_)) {
            self.coverage.note("query: costly one cancelled");
        }
        if self.rng.chance(ENCODED) {
            let bytes = codec::encode(&message);
            self.trace.absorb(now, &bytes);
            message = codec::decode(&bytes).expect("whatever a role sends can be decoded");
        }
        let (from, here, there) =
            (self.processes[pid].peer, self.processes[pid].node, self.processes[receiver].node);
        let log = self.volatile(pid).hosted.role().log();
        let queued = self.network.transmit(now, (here, there), &message);
        for message in std::iter::repeat_n(message, self.network.copies(here, there)) {
            let arrival = ProcessInput::Message(from, log, message);
            let delay = queued + self.network.delay(now, here, there);
            self.queue.after(delay, SimEvent::Arrive(receiver, arrival));
        }
    }

    fn write(&mut self, pid: Pid, changes: Vec<DiskChange>, sync: Option<SyncId>) {
        let (me, now) = (self.processes[pid].peer, self.now());
        self.trace.print(Detail::Wire, now, format_args!("{me} writes {changes:?} {sync:?}"));
        self.oracle.check_redundancy(me, &changes);
        for change in &changes {
            // A replica may commit a record and trim it, all between two looks at its status.
            if let DiskChange::Trim { tape, through } = change
                && crate::oracle::decides(me, *tape)
            {
                self.show_committed(pid, *tape, *through);
            }
            // A hub may commit the end of an epoch and act on it in the same way.
            if let DiskChange::Append { tape: TapeId::Blocks(origin), .. } = change
                && self.oracle.is_yet_to_open(*origin)
                && let volatile = self.volatile(pid)
                && let Status::Hub(hub) = volatile.hosted.role().status(volatile.clock.read(now))
            {
                self.show_committed(pid, TapeId::Folds, hub.merger.committed);
            }
            self.coverage.change(me, change);
            self.oracle.written(me, change);
            self.processes[pid].tapes.change(change);
        }
        self.processes[pid].tapes.queue(changes, sync);
        self.start_sync(pid);
    }

    fn start_sync(&mut self, pid: Pid) {
        let wanted = self.processes[pid].tapes.wanted();
        if let Some(sync) = wanted.filter(|_| !self.volatile(pid).syncing) {
            self.volatile(pid).syncing = true;
            let (delay, boot) = (self.disk_delay(pid), self.volatile(pid).boot);
            let process = &self.processes[pid];
            let work_time = process.work_time(process.tapes.unsynced_bytes());
            let delay = delay.max(process.least_sync);
            self.queue.after(delay + work_time, SimEvent::Synced(pid, boot, sync));
        }
    }

    fn disk_delay(&mut self, pid: Pid) -> Duration {
        let most = if self.processes[pid].slowed > 0 { SLOW_DISK } else { self.plan.sync };
        Duration::from_micros(50) + self.rng.up_to(most)
    }

    pub(super) fn synced(&mut self, pid: Pid, boot: BootId, sync: SyncId) {
        let process = &mut self.processes[pid];
        let Some(volatile) = process.volatile_of(boot) else { return };
        volatile.syncing = false;
        for change in process.tapes.sync(sync) {
            self.oracle.synced(process.peer, &change);
        }
        self.arrive(pid, ProcessInput::Input(Input::Synced(sync)));
        self.start_sync(pid);
    }

    /// Takes the role's status, and shows the oracle whatever it now calls committed.
    fn observe(&mut self, pid: Pid) {
        let (time, me, volatile) = (self.now(), self.processes[pid].peer, self.volatile(pid));
        let now = volatile.clock.read(time);
        let status = volatile.hosted.role().status(now);
        let origin = |group: &GroupStatus| Origin { region: me.region(), epoch: group.epoch };
        match &status {
            Status::Hub(HubStatus { sequencer, merger, blocks, .. }) => {
                self.show_committed(pid, TapeId::Blocks(origin(sequencer)), sequencer.committed);
                self.show_committed(pid, TapeId::Folds, merger.committed);
                let copies = blocks.iter().filter(|last| last.origin.region != me.region());
                copies.for_each(|last| self.oracle.holds_copy(me, *last));
            }
            Status::Stripe(StripeStatus { group, .. }) => {
                self.show_committed(pid, TapeId::Batches(origin(group)), group.committed);
            }
            Status::Store(store) => self.oracle.saved(me, store.saved.fold),
            Status::Gateway(_) => {}
        }
        self.note_registration(pid, &status);
        let volatile = self.processes[pid].volatile.as_mut().expect("it is running");
        self.coverage.transition(me, &volatile.status, &status);
        if self.trace.shows(Detail::Scenario) && headline(&volatile.status) != headline(&status) {
            self.trace.print(Detail::Scenario, time, format_args!("{me} is {}", headline(&status)));
        }
        volatile.status = status;
    }

    fn show_committed(&mut self, pid: Pid, tape: TapeId, through: Index) {
        let shown = self.volatile(pid).shown.entry(tape).or_default();
        if *shown < through {
            let after = std::mem::replace(shown, through);
            self.oracle.times.now = super::process::FIRST_DATE + self.now();
            let process = &self.processes[pid];
            for (index, data) in process.tapes.written(tape, after, through) {
                self.oracle.committed(process.peer, tape, index, &data);
            }
        }
    }

    fn hand_out_jobs(&mut self, pid: Pid) {
        let Volatile { hosted: SimRole::Store(replica, _), boot, .. } = self.volatile(pid) else {
            return;
        };
        let (jobs, boot): (Vec<StoreJob>, _) = (replica.jobs().collect(), *boot);
        for job in jobs {
            let delay = match job.job_class() {
                JobClass::Urgent | JobClass::Apply => self.rng.up_to(SCHEDULING),
                // Longer than a store makes a query wait for one.
                JobClass::Digest if self.rng.chance(0.05) => self.rng.up_to(Duration::from_secs(2)),
                _ => self.disk_delay(pid),
            };
            self.queue.after(delay, SimEvent::Work(pid, boot, Box::new(job)));
        }
    }

    /// A store's thread does a job. If the disk fails under it, the process dies and starts again.
    pub(super) fn work(&mut self, pid: Pid, boot: BootId, job: StoreJob) {
        let Some(Volatile { hosted: SimRole::Store(_, store), .. }) =
            self.processes[pid].volatile_of(boot)
        else {
            return;
        };
        let (before, is_apply) = (store.applied().position, job.job_class() == JobClass::Apply);
        match job.run(&CostlyStore(&**store)) {
            Ok(mut done) => {
                let applied =
                    if is_apply { store.applied().point().entries_since(before) } else { 0 };
                let work_time = self.processes[pid].work_time(applied);
                done.processor_time = Some(work_time);
                let delay = self.rng.up_to(SCHEDULING) + work_time;
                let done = ProcessInput::Done(boot, Box::new(done));
                self.queue.after(delay, SimEvent::Arrive(pid, done));
            }
            Err(error) => self.store_failed(pid, &error),
        }
    }

    fn finish_calls(&mut self, pid: Pid) {
        let (time, process) = (self.queue.now(), &mut self.processes[pid]);
        let Some(Volatile {
            hosted: SimRole::Gateway(gateway), calls, requests, shed, clock, ..
        }) = &mut process.volatile
        else {
            return;
        };
        let (me, finished): (_, Vec<_>) = (
            process.peer,
            shed.drain(..).map(|(id, it)| (id, Err(it))).chain(gateway.finished()).collect(),
        );
        if !finished.is_empty() {
            self.levels_told
                .insert(me, (level_at(gateway, &meridian_flow::Account::Anonymous), time));
        }
        for (id, _) in &finished {
            let call = calls.remove(&id.0);
            let (_, charge) =
                call.unwrap_or_else(|| panic!("{me} finished {id:?}, which it did not have"));
            requests.release(charge);
        }
        let overdue = calls.iter().find(|(_, (due, _))| clock.read(time) > *due + HEARTBEAT);
        assert_eq!(overdue.map(|(id, _)| CallId(*id)), None, "{me} holds a call past its timeout");
        for (id, answer) in finished {
            let line = format!("{me} {id:?} gets {answer:?}");
            self.trace.absorb(time, line.as_bytes());
            self.trace.print(Detail::Calls, time, format_args!("{line}"));
            self.coverage.answer(&answer);
            self.oracle.answered(id, &answer);
            self.answer(id, answer);
        }
    }

    fn volatile(&mut self, pid: Pid) -> &mut Volatile {
        self.processes[pid].volatile.as_mut().expect("it is running")
    }
}
