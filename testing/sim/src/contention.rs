//! A storm on hot containers, offered open loop to the real roles, and what came of it.
//!
//! Machines here are never short of CPU, so the figures show the policy alone, and a seed always
//! gives the same ones. The oracle checks every answer, as in any other run.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use meridian_model::api::{
    Ack, At, Call, CallRequest, CallResponse, Code, Error, IdempotencyKey, Reply,
};
use meridian_model::{
    Bookmark, Key, Outcome, Peer, Position, Read, Region, RequestId, Selection, Transaction, Value,
    ValueRef, WriteTarget,
};

use crate::clients::set;
use crate::faults::{FaultScope, Nemesis, SimFault};
use crate::oracle::{CallContext, SERIAL};
use crate::rng::SimRng;
use crate::scenario::CONVERGENCE;
use crate::tasks::{Sim, TaskHandle};

/// A commit counts if it comes this soon.
const PROMPT: Duration = Duration::from_secs(1);
const CLIENTS_PER_REGION: usize = 150;
const BUSIEST: usize = 10;
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const FAULT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Contention {
    pub per_s: f64,
    pub containers: usize,
    pub zipf: f64,
    pub length: Duration,
    pub retry_policy: RetryPolicy,
    /// Between a read, or a rejection, and the commit.
    pub think: Duration,
    pub deadline: Duration,
    pub gateways_per_region: usize,
    pub moves_every: Duration,
    /// Plain writes to the same containers' other attributes, for each transaction.
    pub reports: usize,
    /// The share of the transactions that write the container's slot without reading it.
    pub blind: f64,
    /// It comes a third of the way through, and lasts two seconds.
    pub fault: Option<ContentionFault>,
}

/// The storm of `testing/workloads/hot.toml`.
impl Default for Contention {
    fn default() -> Self {
        Self {
            per_s: 2_000.0,
            containers: 10_000,
            zipf: 0.99,
            length: Duration::from_secs(10),
            retry_policy: RetryPolicy::Library,
            think: Duration::ZERO,
            deadline: PROMPT,
            gateways_per_region: 3,
            moves_every: Duration::MAX,
            reports: 0,
            blind: 0.0,
            fault: None,
        }
    }
}

/// How callers try again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryPolicy {
    /// As the client library does: at once after a rejection, and by the hint after a refusal.
    Library,
    /// The same, but after a rejection it waits, with jitter, and reads again.
    Backoff,
    /// No id, no bookmark and any gateway. Whatever it is told, it reads and tries again at once.
    Plain,
    /// As the library does, but under a new name each time.
    Renamed,
    /// It never reads again, and resends at once whatever is refused.
    Stubborn,
    /// As the library does, but half of those who are rejected walk away.
    Fickle,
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
    /// Those that entered the log.
    pub attempts: u64,
    pub refusals: u64,
    /// For each region: all within a second, and those on the ten busiest containers.
    pub commits: [u64; 3],
    pub busiest_commits: [u64; 3],
    /// For each second of the run, the commits on the ten busiest.
    pub busiest_by_second: Vec<u64>,
    /// How long each blind write to the ten busiest took. No other figure counts blind writes.
    pub blind_waits: Vec<Duration>,
}

impl ContentionResult {
    pub fn committed(&self) -> u64 {
        self.commits.iter().sum()
    }

    pub fn committed_share(&self) -> f64 {
        self.committed() as f64 / self.offered as f64
    }

    pub fn attempts_per_commit(&self) -> f64 {
        self.attempts as f64 / self.committed() as f64
    }

    pub fn shares(commits: [u64; 3]) -> [f64; 3] {
        commits.map(|own| own as f64 / commits.iter().sum::<u64>() as f64)
    }
}

/// One transaction, from its arrival until it commits or its time is up.
struct Dispatcher {
    sim: Sim,
    rng: SimRng,
    retry_policy: RetryPolicy,
    region: Region,
    /// Among its region's.
    client: usize,
    container: Key,
    think: Duration,
    deadline: Duration,
    bookmark: Option<Bookmark>,
    figures: Rc<RefCell<ContentionResult>>,
    /// Shared by all, for ids and serial numbers.
    sequence: Rc<RefCell<u64>>,
}

pub(crate) async fn run(
    sim: &Sim,
    rush: Contention,
    figures: Rc<RefCell<ContentionResult>>,
) -> Vec<TaskHandle> {
    sim.world().await_within("the rush to end", rush.length + CONVERGENCE);
    let (mut rng, start, sequence) = (sim.rng(), sim.now(), Rc::default());
    let weights = (1..=rush.containers).map(|rank| (rank as f64).powf(-rush.zipf));
    let sums: Vec<f64> = weights.scan(0.0, |sum, it| Some((*sum += it, *sum).1)).collect();
    let mut tasks =
        Vec::from_iter(rush.fault.map(|it| sim.spawn(inject_fault(sim.clone(), it, rush))));
    figures.borrow_mut().busiest_by_second.resize((rush.length + PROMPT).as_secs() as usize + 1, 0);
    while sim.now() < start + rush.length {
        let drawn = rng.fraction() * sums[rush.containers - 1];
        let rank = sums.partition_point(|sum| *sum < drawn);
        let moves = (sim.now() - start).div_duration_f64(rush.moves_every) as usize;
        let mut dispatcher = Dispatcher {
            sim: sim.clone(),
            rng: rng.fork(),
            retry_policy: rush.retry_policy,
            region: Region(rng.below(3) as u8),
            client: rng.below(CLIENTS_PER_REGION),
            container: format!("container/{}", moves * rush.containers + rank).into(),
            think: rush.think,
            deadline: sim.now() + rush.deadline,
            bookmark: None,
            figures: Rc::clone(&figures),
            sequence: Rc::clone(&sequence),
        };
        (0..rush.reports).for_each(|_| dispatcher.report_position());
        tasks.push(if rush.blind > 0.0 && rng.chance(rush.blind) {
            sim.spawn(dispatcher.write_blindly(rank < BUSIEST))
        } else {
            sim.spawn(dispatcher.run(start, rank < BUSIEST))
        });
        sim.sleep(Duration::from_secs_f64(-(1.0 - rng.fraction()).ln() / rush.per_s)).await;
    }
    tasks
}

async fn inject_fault(sim: Sim, mishap: ContentionFault, rush: Contention) {
    sim.sleep(rush.length / 3).await;
    let cluster = &sim.plan.cluster;
    let (fault, region) = match mishap {
        ContentionFault::LeaderCrashes => (SimFault::Crash(FaultScope::Node), Region(0)),
        ContentionFault::Cut => (SimFault::Isolate(FaultScope::Region), Region(2)),
    };
    let hub = Peer::Hub { region, lane: meridian_model::Lane(0) };
    let leader = sim.world().status(hub).and_then(|status| status.groups().next()?.leader);
    let victim = leader.and_then(|leader| cluster.host(leader)).expect("nothing is broken yet");
    sim.join(&[Nemesis::new(&sim).inject(fault, victim, FAULT)]).await;
}

impl Dispatcher {
    async fn run(mut self, start: Duration, is_busiest: bool) {
        let due = self.sim.now() + PROMPT;
        let is_committed = self.reassign().await.is_some() && self.sim.now() <= due;
        let (figures, region) = (&mut *self.figures.borrow_mut(), self.region.index());
        figures.offered += 1;
        figures.commits[region] += u64::from(is_committed);
        if is_committed && is_busiest {
            figures.busiest_commits[region] += 1;
            figures.busiest_by_second[(self.sim.now() - start).as_secs() as usize] += 1;
        }
    }

    async fn write_blindly(mut self, is_busiest: bool) {
        let (start, sequence) = (self.sim.now(), self.next());
        self.call(Call::Transact { idempotency_key: None, transaction: self.move_to(sequence) })
            .await;
        self.figures.borrow_mut().blind_waits.extend(is_busiest.then(|| self.sim.now() - start));
    }

    fn move_to(&self, sequence: u64) -> Transaction {
        let (container, slot) = (self.container.clone(), Key::from(format!("slot/{sequence}")));
        let writes = vec![
            set(WriteTarget::Key(container), "slot", Some(slot.clone().into())),
            set(WriteTarget::Key(slot), SERIAL, Some(serial(sequence))),
        ];
        Transaction { writes, ..Default::default() }
    }

    /// Its slot is its own, and so is always free.
    async fn reassign(&mut self) -> Option<()> {
        let (mut position, mut rejections) = (self.look().await?, 0);
        loop {
            self.sim.sleep(self.think).await;
            let Ok(response) = self.attempt(position).await? else {
                position = self.look().await?;
                continue;
            };
            let read_again = response.says_read_again();
            let Reply::Transact(outcome) = response.reply else { unreachable!() };
            position = match (outcome, self.retry_policy) {
                (Outcome::Committed { .. }, _) => return Some(()),
                (_, RetryPolicy::Fickle) if self.rng.chance(0.5) => return None,
                (_, RetryPolicy::Backoff) => {
                    let most = FIRST_BACKOFF * (1 << rejections);
                    self.sim.sleep(most.mul_f64(self.rng.fraction())).await;
                    self.look().await?
                }
                (outcome, RetryPolicy::Stubborn) => outcome.position(),
                (outcome, RetryPolicy::Library | RetryPolicy::Renamed | RetryPolicy::Fickle)
                    if !read_again =>
                {
                    outcome.position()
                }
                _ => self.look().await?,
            };
            rejections += 1;
        }
    }

    async fn look(&mut self) -> Option<Position> {
        let entities = vec![(self.container.clone(), Selection::only(["slot"]))];
        loop {
            let call = Call::Read { entities: entities.clone(), at: At::Recent };
            match self.call(call).await?.map(|response| response.reply) {
                Ok(Reply::Read { position, .. }) => return Some(position),
                _ => self.sim.sleep(FIRST_BACKOFF).await,
            }
        }
    }

    /// Here and below, `None` if its time is up.
    async fn attempt(&mut self, position: Position) -> Option<Result<CallResponse, Error>> {
        let (entity, attributes) = (self.container.clone(), Selection::only(["slot"]));
        let (sequence, reads) = (self.next(), vec![Read { entity, attributes, position }]);
        let transaction = Transaction { reads, ..self.move_to(sequence) };
        let name =
            if self.retry_policy == RetryPolicy::Renamed { sequence } else { self.client as u64 };
        let client = format!("r{}-desk-{name}", self.region).into();
        let idempotency_key = IdempotencyKey::new(RequestId { client, sequence }, 0);
        let idempotency_key = (self.retry_policy != RetryPolicy::Plain).then_some(idempotency_key);
        let call = Call::Transact { idempotency_key, transaction };
        for refusals in 0.. {
            let answer = self.call(call.clone()).await?;
            let refusal = answer.as_ref().err().filter(|error| error.code.is_refusal());
            self.figures.borrow_mut().attempts += u64::from(refusal.is_none());
            self.figures.borrow_mut().refusals += u64::from(refusal.is_some());
            let hint = refusal.and_then(|refusal| refusal.retry_after).unwrap_or(FIRST_BACKOFF);
            match (self.retry_policy, answer) {
                (RetryPolicy::Plain, Err(error)) if error.code == Code::Unknown => return None,
                (RetryPolicy::Plain, answer) | (_, answer @ Ok(_)) => return Some(answer),
                (RetryPolicy::Stubborn, _) => {}
                _ => {
                    let jitter = 1.0 + self.rng.fraction() / 4.0;
                    let wait = hint.mul_f64(jitter) * (1 << refusals.min(4));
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
        if let (Ok(response), false) = (&answer, self.retry_policy == RetryPolicy::Plain) {
            self.bookmark = Some(response.bookmark.clone());
        }
        Some(answer)
    }

    fn report_position(&mut self) {
        let changes = [(SERIAL, Some(ValueRef::Integer(self.next() as i64)))].into_iter().collect();
        let entity = self.container.clone();
        let call = Call::Write { idempotency_key: None, entity, changes, ack: Ack::Global };
        let (request, gateway) =
            (CallRequest { call, bookmark: None, timeout: PROMPT }, self.gateway());
        self.sim.world().call(gateway, request, CallContext::default(), None);
    }

    fn gateway(&mut self) -> Peer {
        let gateways = self.sim.plan.cluster.gateways(self.region);
        let number = if self.retry_policy == RetryPolicy::Plain {
            self.rng.any() as usize
        } else {
            self.client
        };
        gateways[number % gateways.len()]
    }

    fn next(&self) -> u64 {
        self.sequence.replace_with(|last| *last + 1)
    }
}

fn serial(number: u64) -> Value {
    Value::Integer(number as i64)
}
