//! Contended transactions on hot containers, offered open loop to the real roles.
//!
//! Machines here are never short of CPU, so the figures show the policy alone, and a seed always
//! gives the same ones. The oracle checks every answer, as in any other run.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use meridian_model::api::{
    Ack, At, Call, CallRequest, CallResponse, Code, Error, IdempotencyKey, Rehearsal, Reply,
};
use meridian_model::durations::{self, Scaled};
use meridian_model::{
    Bookmark, Condition, Field, Key, Outcome, Peer, Position, Read, Region, RequestId, Selection,
    Test, Value, WriteTarget,
};

use crate::clients::{set, transact};
use crate::faults::{Fault, Nemesis, Scope};
use crate::load::{serial_write, set_serial};
use crate::oracle::CallContext;
use crate::rng::SimRng;
use crate::scenario::CONVERGENCE;
use crate::tasks::Sim;

/// A commit counts if it comes this soon.
const PROMPT: Duration = Duration::from_secs(1);
const CLIENTS_PER_REGION: usize = 150;
/// The skew of `testing/workloads/hot.toml`.
const ZIPF: f64 = 0.99;
const BUSIEST: usize = 10;
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
/// As in the libraries.
const PIPELINED_RUNS: u32 = 6;
const FAULT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Contention {
    pub per_s: f64,
    pub containers: usize,
    pub length: Duration,
    pub retry_policy: RetryPolicy,
    /// Between a read and its transaction, on average.
    pub think: Duration,
    pub gateways_per_region: usize,
    pub moves_every: Duration,
    /// Plain writes to the same containers' other attributes, for each transaction.
    pub reports: usize,
    /// It begins a third of the way through, and lasts two seconds.
    pub fault: Option<ContentionFault>,
}

/// How callers try again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryPolicy {
    /// As the client library does: at once after a rejection, and by the hint after a refusal.
    Library,
    /// The same, with pipelined reads. Of every hundred callers who are given a pending value, this
    /// many vanish. They do not count as offered. The libraries of 0.3.0 do not rehearse.
    Pipelined { vanishing_percent: usize, rehearses: bool },
    /// No id, no bookmark and any gateway. Whatever it is told, it reads and tries again at once.
    Plain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContentionFault {
    /// The first region's sequencer loses its leader.
    LeaderCrashes,
    /// The last region is cut off.
    Cut,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ContentionResult {
    pub offered: u64,
    /// The attempts that entered the log.
    pub attempts: u64,
    pub refusals: u64,
    /// For each region: all within a second, and those on the ten busiest containers.
    pub commits: [u64; 3],
    pub busiest_commits: [u64; 3],
    /// All within a second on the busiest one.
    pub hottest_commits: u64,
    /// For each second of the run, the commits on the ten busiest.
    pub busiest_by_second: Vec<u64>,
}

impl ContentionResult {
    pub fn committed(&self) -> u64 {
        self.commits.iter().sum()
    }

    pub fn shares(commits: [u64; 3]) -> [f64; 3] {
        commits.map(|own| own as f64 / commits.iter().sum::<u64>() as f64)
    }
}

/// One transaction, from its arrival until it commits or its time is up.
struct Dispatcher {
    sim: Sim,
    rng: SimRng,
    retries: RetryPolicy,
    think: Duration,
    region: Region,
    /// Its index among its region's clients.
    client: usize,
    container: Key,
    deadline: Duration,
    bookmark: Option<Bookmark>,
    /// What its last read brought.
    pending: Vec<(Field, Option<Value>)>,
    rehearsal: Rehearsal,
    /// Names the slot that it moves the container to.
    slot: Key,
    runs: u32,
    has_vanished: bool,
    result: Rc<RefCell<ContentionResult>>,
    /// Shared by all, for ids and serial numbers.
    sequence: Rc<RefCell<u64>>,
}

pub(crate) async fn run(sim: &Sim, load: Contention) -> ContentionResult {
    let result: Rc<RefCell<ContentionResult>> = Rc::default();
    sim.world().await_within("the load to end", load.length + CONVERGENCE);
    let (mut rng, start, sequence) = (sim.rng(), sim.now(), Rc::default());
    let weights = (1..=load.containers).map(|rank| (rank as f64).powf(-ZIPF));
    let sums: Vec<f64> = weights.scan(0.0, |sum, it| Some((*sum += it, *sum).1)).collect();
    let mut tasks =
        Vec::from_iter(load.fault.map(|it| sim.spawn(inject_fault(sim.clone(), it, load))));
    result.borrow_mut().busiest_by_second.resize((load.length + PROMPT).as_secs() as usize + 1, 0);
    while sim.now() < start + load.length {
        let drawn = rng.fraction() * sums[load.containers - 1];
        let rank = sums.partition_point(|sum| *sum < drawn);
        let moves = (sim.now() - start).div_duration_f64(load.moves_every) as usize;
        let mut dispatcher = Dispatcher {
            sim: sim.clone(),
            rng: rng.fork(),
            retries: load.retry_policy,
            think: load.think,
            region: Region(rng.below(3) as u8),
            client: rng.below(CLIENTS_PER_REGION),
            container: format!("container/{}", moves * load.containers + rank).into(),
            deadline: sim.now() + PROMPT,
            bookmark: None,
            pending: Vec::new(),
            rehearsal: match load.retry_policy {
                RetryPolicy::Pipelined { rehearses: true, .. } => Rehearsal::Offered,
                _ => Rehearsal::None,
            },
            slot: format!("slot/{}", tasks.len()).into(),
            runs: 0,
            has_vanished: false,
            result: Rc::clone(&result),
            sequence: Rc::clone(&sequence),
        };
        (0..load.reports).for_each(|_| dispatcher.report_position());
        tasks.push(sim.spawn(dispatcher.run(start, rank)));
        sim.sleep(durations::seconds(-(1.0 - rng.fraction()).ln() / load.per_s)).await;
    }
    sim.join(&tasks).await;
    result.take()
}

async fn inject_fault(sim: Sim, kind: ContentionFault, load: Contention) {
    sim.sleep(load.length / 3).await;
    let cluster = &sim.plan.cluster;
    let (fault, region) = match kind {
        ContentionFault::LeaderCrashes => (Fault::Crash(Scope::Node), Region(0)),
        ContentionFault::Cut => (Fault::Isolate(Scope::Region), Region(2)),
    };
    let hub = Peer::Hub { region, lane: meridian_model::Lane(0) };
    let leader = sim.world().status(hub).and_then(|status| status.groups().next()?.leader);
    let victim = leader.and_then(|leader| cluster.host(leader)).expect("nothing is broken yet");
    sim.join(&[Nemesis::new(&sim).inject(fault, victim, FAULT)]).await;
}

impl Dispatcher {
    async fn run(mut self, start: Duration, rank: usize) {
        let due = self.sim.now() + PROMPT;
        let is_committed = self.reassign().await.is_some() && self.sim.now() <= due;
        let (result, region) = (&mut *self.result.borrow_mut(), self.region.index());
        result.offered += u64::from(!self.has_vanished);
        result.hottest_commits += u64::from(is_committed && rank == 0);
        result.commits[region] += u64::from(is_committed);
        if is_committed && rank < BUSIEST {
            result.busiest_commits[region] += 1;
            result.busiest_by_second[(self.sim.now() - start).as_secs() as usize] += 1;
        }
    }

    /// Moves the container to a slot of its own, which is therefore always free.
    async fn reassign(&mut self) -> Option<()> {
        let mut position = self.look(false).await?;
        loop {
            self.think().await;
            let response = self.attempt(position).await?.ok();
            let may_retry = self.retries != RetryPolicy::Plain
                && self.pending.is_empty()
                && response.as_ref().is_some_and(|it| !it.says_read_again());
            // It may have met a field that is about to be known as hot.
            let is_cold = may_retry && self.rehearsal == Rehearsal::Offered && self.may_pipeline();
            position = match response.map(|it| it.reply) {
                Some(Reply::Transact(Outcome::Committed { .. })) => return Some(()),
                _ if is_cold => self.look(false).await?,
                Some(Reply::Transact(outcome)) if may_retry => outcome.position(),
                reply => {
                    self.look(matches!(reply, Some(Reply::Transact(Outcome::Rejected { .. }))))
                        .await?
                }
            };
        }
    }

    fn may_pipeline(&self) -> bool {
        let RetryPolicy::Pipelined { rehearses, .. } = self.retries else { return false };
        !rehearses || self.runs < PIPELINED_RUNS
    }

    /// Even with no time, this lets the other callers that are due at this instant go first.
    async fn think(&mut self) {
        self.runs += 1;
        let spread = if self.think.is_zero() { 0.0 } else { 0.5 + self.rng.fraction() };
        self.sim.sleep(self.think.scaled(spread)).await;
    }

    async fn look(&mut self, was_rejected: bool) -> Option<Position> {
        let entities = vec![(self.container.clone(), Selection::only(["slot"]))];
        self.pending.clear();
        let is_pipelined = !was_rejected && self.may_pipeline();
        loop {
            let pipelined = is_pipelined.then(|| self.rehearsal.clone());
            let call = Call::read(entities.clone(), At::Recent, pipelined);
            match self.call(call).await?.map(|response| response.reply) {
                Ok(Reply::Read { position, .. }) => return Some(position),
                Ok(reply) if reply.asks_to_rehearse() => {
                    self.think().await;
                    let field = Field::new(self.container.clone(), "slot");
                    self.rehearsal = Rehearsal::Done(vec![(field, Some(self.slot.clone().into()))]);
                }
                Ok(Reply::PendingRead { position, pending, .. })
                    if let RetryPolicy::Pipelined { vanishing_percent, .. } = self.retries =>
                {
                    (self.pending, self.has_vanished) =
                        (pending, self.rng.below(100) < vanishing_percent);
                    return (!self.has_vanished).then_some(position);
                }
                _ => self.sim.sleep(FIRST_BACKOFF).await,
            }
        }
    }

    /// Here and below, `None` if its time is up.
    async fn attempt(&mut self, position: Position) -> Option<Result<CallResponse, Error>> {
        let (entity, attributes) = (self.container.clone(), Selection::only(["slot"]));
        let (sequence, reads) = (self.next(), vec![Read { entity, attributes, position }]);
        let slot = self.slot.clone();
        let writes = vec![
            set(WriteTarget::Key(self.container.clone()), "slot", Some(slot.clone().into())),
            set_serial(slot, sequence as i64),
        ];
        let client = format!("r{}-desk-{}", self.region, self.client).into();
        let id = IdempotencyKey::new(RequestId { client, sequence }, 0);
        let call = transact((self.retries != RetryPolicy::Plain).then_some(id), reads, writes);
        let call = assuming(call, &self.pending);
        for refusals in 0.. {
            let answer = self.call(call.clone()).await?;
            let refusal = answer.as_ref().err().filter(|error| error.code.is_refusal());
            self.result.borrow_mut().attempts += u64::from(refusal.is_none());
            self.result.borrow_mut().refusals += u64::from(refusal.is_some());
            let hint = refusal.and_then(|refusal| refusal.retry_after).unwrap_or(FIRST_BACKOFF);
            match (self.retries, answer) {
                (RetryPolicy::Plain, Err(error)) if error.code == Code::Unknown => return None,
                (RetryPolicy::Plain, answer) | (_, answer @ Ok(_)) => return Some(answer),
                _ => {
                    let jitter = 1.0 + self.rng.fraction() / 4.0;
                    let wait = hint.scaled(jitter) * (1 << refusals.min(4));
                    if self.sim.now() + wait >= self.deadline {
                        return None;
                    }
                    self.sim.sleep(wait).await;
                }
            }
        }
        unreachable!("its time is up first")
    }

    async fn call(&mut self, call: Call) -> Option<Result<CallResponse, Error>> {
        let left = self.deadline.checked_sub(self.sim.now()).filter(|left| !left.is_zero())?;
        let request =
            CallRequest { call, bookmark: self.bookmark.clone(), timeout: left - left / 10 };
        let gateway = self.gateway();
        let (_, answer) = self.sim.call(gateway, request, CallContext::default()).await;
        if let (Ok(response), false) = (&answer, self.retries == RetryPolicy::Plain) {
            self.bookmark = Some(response.bookmark.clone());
        }
        Some(answer)
    }

    fn report_position(&mut self) {
        let call = serial_write(self.container.clone(), self.next() as i64, None, Ack::Global);
        let gateway = self.gateway();
        self.sim.fire(gateway, call, PROMPT);
    }

    fn gateway(&mut self) -> Peer {
        let gateways = self.sim.plan.cluster.gateways(self.region);
        let is_plain = self.retries == RetryPolicy::Plain;
        let number = if is_plain { self.rng.any() as usize } else { self.client };
        gateways[number % gateways.len()]
    }

    fn next(&self) -> u64 {
        self.sequence.replace_with(|last| *last + 1)
    }
}

/// Has a transaction that read one attribute assume its pending value instead, if there is one.
pub(crate) fn assuming(mut call: Call, pending: &[(Field, Option<Value>)]) -> Call {
    if let Call::Transact { transaction, .. } = &mut call
        && let Some((field, value)) = pending
            .iter()
            .find(|it| transaction.reads[0].attributes.contains(&it.0.attribute))
            .cloned()
    {
        transaction.reads.clear();
        transaction.conditions.push(Condition::Test(field, Test::Pending(value)));
    }
    call
}
