//! Turns clients' calls into messages to the log and the stores, and their answers into replies.
//!
//! A gateway keeps nothing that matters: it may crash at any moment, and its callers resend. Each
//! call is a [`Task`] that takes up to three steps. It waits for credit, and until the region has caught
//! up with what the caller has seen; it asks the stores, all at one position; it sends something to the log.

mod admission;
mod copies;
mod evidence;
mod fair_queue;
mod hedges;
pub(crate) mod pages;
mod queries;
mod rack;
mod reading;
mod room;
mod routes;
mod sending;
mod slots;
mod steps;
mod turns;
mod view;
mod watchdog;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{Call, Code, Error, Reply, Request, Response};
use meridian_model::query::Answer;
use meridian_model::{Bookmark, Cluster, Epoch, Instant, Key, Peer, Position, codec, cost, limits};
use meridian_protocol::hop::Hop;
use meridian_protocol::status::{GatewayStatus, Status};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{
    Appended, Boot, Effect, Input, Leader, Message, Order, Relay, Role, SendTo, Ticket,
};
use serde::Serialize;
use smallvec::SmallVec;

use self::admission::{Admission, Claim};
use self::fair_queue::Flow;
use self::queries::Queries;
use self::rack::Rack;
use self::room::Rooms;
use self::sending::{Logged, Sendings};
pub use self::slots::SLOTS_BYTES;
use self::turns::{Pause, Standing, Turns};
use self::view::View;
use self::watchdog::{PROBE, Watchdog, is_decision, is_failure};

/// Calls beyond this are refused, unless its host says otherwise.
const TASK_BYTES: usize = 256 << 20;
/// How often deadlines and resends are looked at, while there is any call in progress.
const SWEEP: Duration = Duration::from_millis(20);
/// Hubs speak at every heartbeat. A gateway that has heard nobody for this long is cut off from its
/// own region, and gives each call only a moment, so that its caller can turn to another gateway.
const ISOLATED_AFTER: Duration = Duration::from_millis(600);
const PATIENCE_IF_ISOLATED: Duration = Duration::from_millis(100);
const RETRY_HINT: Duration = Duration::from_millis(250);

/// The host's name for a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// Who a call is from, as far as fairness needs to know.
#[derive(Clone, Debug, Default)]
pub struct Sender {
    /// Of its token.
    pub holder: Option<Key>,
    /// Tells its session from the others that are open, if it came in one.
    pub session: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct TaskId(u64);

struct Task {
    id: TaskId,
    caller: CallId,
    /// Of the token that it came with.
    holder: Option<Key>,
    session: Option<u64>,
    call: Call,
    bookmark: Bookmark,
    started: Instant,
    deadline: Instant,
    /// When it had finished waiting for the region to catch up.
    proceeded: Instant,
    bytes: usize,
    /// To the log and the stores. For a transaction it is revised when its evidence is known.
    cost: usize,
    /// It is heavy or costly, and so slow by design.
    is_slow: bool,
    /// Once it has had credit.
    claim: Option<Claim>,
    stage: Stage,
    standing: Standing,
}

impl Task {
    /// When it times out, if it stays in its stage.
    fn due(&self) -> Instant {
        if let Stage::Admitting { until, .. } = self.stage { until } else { self.deadline }
    }
}

enum Stage {
    /// For the region to catch up.
    Waiting(Freshness),
    /// For credit. It is refused if it has none by that time.
    Admitting {
        claim: Claim,
        flow: Flow,
        until: Instant,
    },
    Asking(Asking),
    Logging(Ticket),
    /// For its turn on a hot field.
    Paused(Box<Pause>),
}

/// Whether the gateway knows of everything that was acked before the call.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Freshness {
    Unknown,
    /// A barrier is on its way through the sequencer.
    Asked(Ticket),
    /// The bookmark covers the barrier.
    Known,
}

struct Asking {
    at: Position,
    plan: reading::Plan,
    /// One for each part of the plan.
    tickets: SmallVec<[Ticket; 2]>,
    answers: Vec<Option<Answer>>,
    /// What those count for against [`limits::ANSWER_BYTES`].
    found: usize,
}

pub struct Gateway {
    cluster: Arc<Cluster>,
    me: Peer,
    view: View,
    admission: Admission,
    rooms: Rooms,
    sendings: Sendings,
    queries: Queries,
    turns: Turns,
    watchdog: Watchdog,
    tasks: Rack<TaskId, Task>,
    /// No task is due sooner, so until then a sweep need not look at them.
    first_deadline: Instant,
    task_bytes: usize,
    most_task_bytes: usize,
    next_task: TaskId,
    /// The tasks in [`Stage::Waiting`], and whether anything that they wait for has changed.
    waiting: BTreeSet<TaskId>,
    has_news: bool,
    finished: Vec<(CallId, Result<Response, Error>)>,
    /// For the next tick to report.
    timings: Vec<Effect>,
    /// When the last message came, from anyone.
    heard: Instant,
    next_heartbeat: Instant,
    /// Of the last two heartbeats.
    lateness: [Duration; 2],
    next_sweep: Instant,
}

impl Gateway {
    pub fn new(cluster: Arc<Cluster>, me: Peer, boot: Boot, now: Instant) -> Self {
        let Peer::Gateway { region, number } = me else { panic!("{me} is not a gateway") };
        // Verdicts for an earlier boot may still arrive, so its tickets must not be used again.
        let first_ticket = Ticket(boot.0 >> 2);
        let gateways = cluster.peers().filter(|peer| matches!(peer, Peer::Gateway { .. })).count();
        Self {
            me,
            view: View::new(&cluster, region),
            admission: Admission::new(now, gateways),
            rooms: Rooms::new(&cluster),
            sendings: Sendings::new(&cluster, region, number, first_ticket),
            queries: Queries::new(&cluster, region, number, first_ticket),
            turns: Turns::default(),
            watchdog: Watchdog::new(&cluster),
            tasks: Rack::new(),
            first_deadline: Instant::NEVER,
            task_bytes: 0,
            most_task_bytes: TASK_BYTES,
            next_task: TaskId(0),
            waiting: BTreeSet::new(),
            has_news: false,
            finished: Vec::new(),
            timings: Vec::new(),
            heard: now,
            next_heartbeat: now,
            lateness: Default::default(),
            next_sweep: now,
            cluster,
        }
    }

    /// With this much for its calls, and what they have fetched.
    #[must_use]
    pub fn within(mut self, bytes: usize) -> Self {
        self.admission.keep_within(bytes);
        Self { most_task_bytes: bytes, ..self }
    }

    /// Starts a call. Like any input, it is acted on at the next tick. Every call is
    /// [`Gateway::finished`] by its timeout.
    pub fn call(&mut self, now: Instant, caller: CallId, request: Request) {
        self.call_as(now, caller, Sender::default(), request);
    }

    /// The same, for a call of whose sender something is known.
    pub fn call_as(&mut self, now: Instant, caller: CallId, sender: Sender, request: Request) {
        let Request { mut call, bookmark, timeout } = request;
        let bookmark = bookmark.unwrap_or_else(|| Bookmark::at(self.cluster.id(), Position::ZERO));
        let bytes = call.memory();
        if let Err(error) = self.accept(&call, bytes, &bookmark) {
            if is_failure(&error) {
                self.note_failure(now..now, &call);
            }
            self.finished.push((caller, Err(error)));
            return;
        }
        call.take_fingerprint();
        self.next_task.0 += 1;
        let task = Task {
            id: self.next_task,
            caller,
            holder: sender.holder,
            session: sender.session,
            bytes,
            cost: admission::cost_of(&call, self.cluster.attributes()),
            is_slow: false,
            claim: None,
            call,
            bookmark,
            started: now,
            deadline: now + timeout.min(limits::TIMEOUT),
            proceeded: now,
            stage: Stage::Waiting(Freshness::Unknown),
            standing: Standing::Unasked,
        };
        self.task_bytes += task.bytes;
        self.drive(now, task, |gateway, task| gateway.start(now, task));
    }

    pub fn finished(&mut self) -> impl Iterator<Item = (CallId, Result<Response, Error>)> + '_ {
        self.finished.drain(..)
    }

    /// Ends each read that has a costly query, and whose caller `has_gone`.
    pub fn drop_unwanted(&mut self, now: Instant, has_gone: impl Fn(CallId) -> bool) {
        let tasks = self.queries.costly_tasks().filter_map(|id| self.tasks.get(id));
        let reads = tasks.filter(|task| !matches!(task.call, Call::Transact { .. }));
        for id in Vec::from_iter(reads.filter(|task| has_gone(task.caller)).map(|task| task.id)) {
            self.resume(now, id, |_, _| Err(unavailable("the caller has gone")));
        }
    }

    fn accept(&self, call: &Call, bytes: usize, bookmark: &Bookmark) -> Result<(), Error> {
        call.validate(self.cluster.attributes())?;
        if bookmark.cluster != self.cluster.id() {
            return Err(Error::invalid("the bookmark is from another cluster"));
        }
        let regions = self.cluster.regions().len();
        if bookmark.unmerged.iter().any(|block| block.origin.region.index() >= regions) {
            return Err(Error::invalid("the bookmark names a region that does not exist"));
        }
        self.require_memory(0, bytes)
    }

    /// Whether a task that `holds` so much may take `more`. A large one leaves room for small ones,
    /// but one task alone is never too much.
    fn require_memory(&self, holds: usize, more: usize) -> Result<(), Error> {
        let (others, pool) = (self.task_bytes - holds, self.most_task_bytes);
        let own = (holds + more).min(pool / 3);
        if others + own + cost::headroom(own, pool) <= pool { Ok(()) } else { Err(overloaded()) }
    }

    /// Counts what a task has fetched and must now keep.
    fn charge(&mut self, task: &mut Task, fetched: &impl Serialize) -> Result<(), Error> {
        let bytes = codec::encoded_len(fetched);
        self.require_memory(task.bytes, bytes)?;
        task.bytes += bytes;
        self.task_bytes += bytes;
        Ok(())
    }

    /// Takes one step of a task, which then either finishes or is put away.
    fn drive(
        &mut self,
        now: Instant,
        mut task: Task,
        step: impl FnOnce(&mut Self, &mut Task) -> Step,
    ) {
        if matches!(task.stage, Stage::Waiting(_)) {
            self.waiting.remove(&task.id);
        }
        let ending = step(self, &mut task).transpose();
        if ending.is_none() && matches!(task.stage, Stage::Waiting(_)) {
            self.waiting.insert(task.id);
        }
        let Some(ending) = ending else {
            if matches!(task.stage, Stage::Waiting(_) | Stage::Paused(_)) {
                self.admission.set_aside(&mut task);
            }
            self.first_deadline = self.first_deadline.min(task.due());
            self.tasks.insert(task.id, task);
            return;
        };
        self.note_ending(now, &task, &ending);
        self.abandon(&task);
        self.task_bytes -= task.bytes;
        self.admission.release(&mut task);
        let hop = match ending {
            Ok(Reply::Read { .. }) => Some(Hop::Read),
            Ok(Reply::Transact(_)) if !matches!(task.stage, Stage::Paused(_)) => Some(Hop::Verdict),
            _ => None,
        };
        self.timings.extend(hop.map(|hop| Effect::Took(hop, now - task.proceeded)));
        let Task { caller, mut bookmark, .. } = task;
        self.view.settle(&mut bookmark);
        self.finished.push((caller, ending.map(|reply| Response { reply, bookmark })));
    }

    fn resume(
        &mut self,
        now: Instant,
        id: TaskId,
        step: impl FnOnce(&mut Self, &mut Task) -> Step,
    ) {
        if let Some(task) = self.tasks.remove(id) {
            self.drive(now, task, step);
        }
    }

    /// Stops whatever a task's stage still has outstanding.
    fn abandon(&mut self, task: &Task) {
        match &task.stage {
            Stage::Waiting(Freshness::Asked(ticket)) | Stage::Logging(ticket) => {
                self.sendings.cancel(*ticket);
                self.turns.forget(*ticket);
            }
            Stage::Paused(pause) => self.turns.forget(pause.ticket),
            Stage::Waiting(_) => {}
            Stage::Admitting { claim, flow, .. } => self.admission.cancel(*claim, flow, task),
            Stage::Asking(asking) => asking.tickets.iter().for_each(|t| self.queries.cancel(*t)),
        }
    }

    fn receive(&mut self, now: Instant, from: Peer, message: Message) {
        self.heard = now;
        let is_local = from.region() == self.me.region();
        match (from, message) {
            (Peer::Store { .. }, Message::Answers { applied, answers }) => {
                self.queries.copies.heard(from, applied);
                for (ticket, answer) in answers {
                    let ending = self.queries.answered(now, self.view.head(), from, ticket, answer);
                    if let Some((task, answer)) = ending {
                        self.resume(now, task, |gateway, task| {
                            gateway.on_answer(now, task, ticket, answer)
                        });
                    }
                }
            }
            _ if !is_local => {}
            (_, Message::RouteProbe(sent)) => self.sendings.on_probe(now, (from, None), sent),
            // Only a replica of the leader's own group carries its answers.
            (_, Message::Relay(Relay::From(leader), body))
                if self.cluster.has(leader)
                    && from.lane().is_some_and(|lane| leader.in_lane(lane) == from) =>
            {
                match codec::decode(&body) {
                    Ok(Message::RouteProbe(sent)) => {
                        self.sendings.on_probe(now, (leader, from.lane()), sent);
                    }
                    Ok(Message::Relay(..)) | Err(_) => {}
                    Ok(answer) => self.receive(now, leader, answer),
                }
            }
            (Peer::Hub { lane, .. }, Message::Bulletin(bulletin)) => {
                self.enter(now, bulletin.epoch);
                self.rooms.on_bulletin(now, lane, &bulletin);
                let has_new_leader = self.view.on_bulletin(now, lane, bulletin);
                if has_new_leader {
                    self.next_sweep = now;
                    self.sendings.look_again(now);
                }
            }
            (Peer::Hub { .. }, Message::Progress(mut progress)) => {
                let own = progress.folded.get(self.me.region().index());
                self.enter(now, own.map_or(Epoch(0), |last| last.origin.epoch));
                let verdicts = std::mem::take(&mut progress.verdicts);
                self.has_news |= self.view.on_progress(now, progress);
                if verdicts.iter().any(|(_, verdict)| is_decision(verdict)) {
                    self.watchdog.on_decided(now, None);
                }
                for (ticket, verdict) in verdicts {
                    let ending = self.sendings.answered(now, ticket, verdict.map(Logged::Ruled));
                    self.on_logged(now, ending);
                }
            }
            (Peer::Hub { .. }, Message::Hot(fields)) => self.turns.on_hot(now, fields),
            (Peer::Hub { .. }, Message::Cues(cues)) => {
                cues.into_iter().for_each(|(ticket, cue)| self.on_cue(now, ticket, cue));
            }
            (Peer::Hub { .. }, Message::Passed(tickets, block)) => {
                for ticket in tickets {
                    let ending = self.sendings.answered(now, ticket, Ok(Logged::Passed(block)));
                    self.on_logged(now, ending);
                }
            }
            (Peer::Hub { .. }, Message::Refused(tickets, denial)) => {
                for ticket in tickets {
                    let ending = self.sendings.answered(now, ticket, Err(denial));
                    self.on_logged(now, ending);
                }
            }
            (Peer::Stripe { stripe, .. }, Message::Appended(answers)) => {
                if answers.iter().any(|answer| answer.result.is_ok()) {
                    self.watchdog.on_decided(now, Some(stripe));
                }
                for Appended { ticket, result } in answers {
                    let ending = self.sendings.answered(now, ticket, result.map(Logged::Written));
                    self.on_logged(now, ending);
                }
            }
            _ => {}
        }
    }

    /// If the region has been rebuilt under this gateway, gives up every call. A write may have
    /// been let through because the old log put it after its bookmark, which the new one does not.
    fn enter(&mut self, now: Instant, epoch: Epoch) {
        if self.view.enter(epoch) {
            self.sendings.drop_unsent();
            for id in self.tasks.keys().collect::<Vec<_>>() {
                self.resume(now, id, |gateway, task| gateway.time_out(now, task));
            }
        }
    }

    fn on_logged(&mut self, now: Instant, ending: Option<(TaskId, sending::Ending)>) {
        match ending {
            Some((PROBE, Ok(Logged::Passed(block)))) => self.on_probe_sealed(block),
            Some((task, ending)) => {
                self.resume(now, task, |gateway, task| gateway.conclude(now, task, ending));
            }
            None => {}
        }
    }

    fn tick(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        if now >= self.next_heartbeat {
            self.lateness = [self.lateness[1], now - self.next_heartbeat];
            self.admission.renew(now, self.queue(), self.view.head());
            self.next_heartbeat = now.next_beat(HEARTBEAT);
            self.has_news |= self.view.check_health(now);
            self.sendings.heartbeat(now, &self.view, effects);
            self.watch(now);
            self.queries.copies.heartbeat(self.view.head());
            for lane in self.cluster.lanes() {
                effects.send(Peer::Hub { region: self.me.region(), lane }, Message::Listen);
            }
        }
        if std::mem::take(&mut self.has_news) {
            for id in self.waiting.clone() {
                self.resume(now, id, |gateway, task| gateway.start(now, task));
            }
        }
        if now >= self.next_sweep {
            self.sweep(now);
        }
        self.start_admitted_calls(now);
        self.sendings.flush(now, self.view.epoch(), effects);
        self.queries.flush(now, effects);
        let usher = |Leader { lane, .. }| Peer::Hub { region: self.me.region(), lane };
        self.turns.flush(self.view.leader(None).map(usher), effects);
        effects.append(&mut self.timings);
    }

    /// The gateway's own thread is a stage too. A full one makes every heartbeat wait, and a stall
    /// only one.
    fn queue(&self) -> Duration {
        self.view.queue().saturating_add(self.lateness[0].min(self.lateness[1]))
    }

    fn sweep(&mut self, now: Instant) {
        self.next_sweep = now.next_beat(SWEEP);
        let is_isolated = now - self.heard >= ISOLATED_AFTER;
        if is_isolated || now >= self.first_deadline {
            let overdue = self.tasks.values().filter(|task| {
                task.due() <= now || is_isolated && now - task.started >= PATIENCE_IF_ISOLATED
            });
            for id in overdue.map(|task| task.id).collect::<Vec<_>>() {
                self.resume(now, id, |gateway, task| gateway.time_out(now, task));
            }
            let deadlines = self.tasks.values().map(Task::due);
            self.first_deadline = deadlines.min().unwrap_or(Instant::NEVER);
        }
        self.sweep_pauses(now);
        for ending in self.sendings.sweep(now, &self.view) {
            self.on_logged(now, Some(ending));
        }
        self.queries.sweep(now, self.view.head(), self.view.health());
    }
}

impl Role for Gateway {
    fn step(&mut self, now: Instant, input: Input, effects: &mut Vec<Effect>) {
        match input {
            Input::Message { from, message } => self.receive(now, from, message),
            Input::Tick => self.tick(now, effects),
            Input::Order(Order::Probe) => self.start_probe(now),
            Input::Synced(_) | Input::Order(_) | Input::Cramped(_) => {}
        }
    }

    fn wake_at(&self) -> Instant {
        let sweep = if self.tasks.is_empty() { Instant::NEVER } else { self.next_sweep };
        self.next_heartbeat
            .min(sweep)
            .min(self.admission.wake_at())
            .min(self.sendings.wake_at())
            .min(self.queries.hedges.wake_at())
    }

    fn status(&self, now: Instant) -> Status {
        let (health, head) = (self.view.health(), self.view.head());
        let (waiting, queue) = (self.tasks.len() as u64, self.queue());
        let (undecided, hedges) = (self.undecided(now), self.queries.hedges.count);
        let [admitting, queued] = self.admission.waiting();
        Status::Gateway(GatewayStatus {
            health,
            head,
            waiting,
            queued,
            admitting,
            queue,
            undecided,
            hedges,
        })
    }
}

/// The reply, or `None` if the task goes on.
type Step = Result<Option<Reply>, Error>;

fn overloaded() -> Error {
    Error::new(Code::Overloaded, "the region has more work than it can take")
        .retry_after(RETRY_HINT)
}

fn unavailable(why: &str) -> Error {
    Error::new(Code::Unavailable, why).retry_after(RETRY_HINT)
}
