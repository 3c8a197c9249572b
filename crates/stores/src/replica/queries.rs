//! Query scheduling: a query waits first for its position, and then in its job class's queue.
//!
//! Each queue has its own limit. So a flood of searches, or of reads that are ahead of the store,
//! cannot crowd out a get that could be answered now. A client can ask for a position that will
//! never come, so when too many queries are parked, the one that is furthest ahead is refused.
//!
//! A costly query may take seconds. While its job class makes progress, its gateway gets a
//! keep-alive at every heartbeat, and need not try another copy. It is cancelled once nobody waits
//! for it. One with no limit may also be [stopped](Preemption) for another token's, and start again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use meridian_model::query::{Query, QueryBudget, QueryError};
use meridian_model::{Instant, LogPoint, Peer, Position, limits};
use meridian_protocol::{CorrelationId, Effect, Message, Preemption, QueryRequest, SendTo};

use super::digests::DigestJobs;
use super::job::{JobClass, JobKind, QueryResponse, QueuedQuery, StoreJob};
use super::read_usage::ReadUsage;
use crate::QueryMeter;

/// What one queue may hold: some 25,000 small gets. Queries past it are refused.
pub(super) const QUEUE_BYTES: usize = 8 << 20;

/// Urgent queries share a job up to about 16 small gets, or 256 if more wait than the jobs can hold.
/// A store gets one round of jobs for each round of its thread's other work. With small jobs, a
/// gateway on that thread that was refusing a flood would leave it almost no time.
const URGENT_JOB_BYTES: (usize, usize) = (5 << 10, 80 << 10);

#[derive(Clone)]
pub(super) struct WaitingQuery {
    pub(super) request: QueuedQuery,
    /// When the store had its position.
    ready: Instant,
    until: Instant,
    weight: usize,
}

/// A costly query that a job is running.
struct RunningQuery {
    caller: (Peer, CorrelationId),
    /// To queue it again.
    again: WaitingQuery,
    since: Instant,
    meter: Arc<QueryMeter>,
    /// The work spent as of the last heartbeat.
    spent: Option<u64>,
}

#[derive(Default)]
struct JobQueue {
    waiting: VecDeque<WaitingQuery>,
    bytes: usize,
    in_flight: usize,
    /// Oldest first.
    running: Vec<RunningQuery>,
    preemption: Preemption<u32>,
}

#[derive(Default)]
pub(super) struct QueryScheduler {
    /// By the position that they wait for, and then in order of arrival.
    parked: BTreeMap<(Position, u64), WaitingQuery>,
    parked_bytes: usize,
    arrivals: u64,
    queues: BTreeMap<JobClass, JobQueue>,
    usage: ReadUsage,
    pub(super) digests: DigestJobs,
    /// The answers that no job sends.
    replies: BTreeMap<Peer, Vec<(CorrelationId, QueryResponse)>>,
}

fn job_class_of(QueuedQuery { query, budget, .. }: &QueuedQuery) -> JobClass {
    match query {
        Query::Digest { .. } => JobClass::Digest,
        _ if *budget > QueryBudget::Light => JobClass::Costly(*budget),
        Query::Get(_) | Query::Conflicts(_) | Query::Events { .. } | Query::ChangedKeys { .. } => {
            JobClass::Urgent
        }
        Query::Scan { .. }
        | Query::ScanWithMarks { .. }
        | Query::Search { .. }
        | Query::Select { .. }
        | Query::History { .. }
        | Query::PositionAt(_) => JobClass::Query,
    }
}

impl QueryScheduler {
    pub(super) fn admit(
        &mut self,
        now: Instant,
        from: Peer,
        asked: Vec<QueryRequest>,
        applied: Position,
    ) {
        for QueryRequest { correlation_id: id, at, once, timeout, budget, holder, query } in asked {
            let weight = size_of::<WaitingQuery>() + query.cost();
            let request = QueuedQuery { from, id, at, budget, holder, query };
            let waiting = WaitingQuery {
                request,
                ready: now,
                until: now + timeout.min(limits::TIMEOUT),
                weight,
            };
            if once.max(at) <= applied {
                self.enqueue(now, waiting);
                continue;
            }
            self.parked_bytes += weight;
            self.arrivals += 1;
            self.parked.insert((once.max(at), self.arrivals), waiting);
            while self.parked_bytes > QUEUE_BYTES
                && let Some((_, furthest)) = self.parked.pop_last()
            {
                self.parked_bytes -= furthest.weight;
                self.refuse(&furthest);
            }
        }
    }

    pub(super) fn answered(&mut self, now: Instant, class: JobClass, left: Vec<WaitingQuery>) {
        self.usage.on_finished(now, class);
        self.queues.entry(class).or_default().in_flight -= 1;
        left.into_iter().for_each(|waiting| self.join(JobClass::Disk, waiting));
    }

    pub(super) fn answered_costly(&mut self, meter: &Arc<QueryMeter>) {
        for queue in self.queues.values_mut() {
            let done = queue.running.extract_if(.., |it| Arc::ptr_eq(&it.meter, meter));
            queue.in_flight -= done.count();
        }
    }

    /// Only costly queries are worth cancelling.
    pub(super) fn cancel(&mut self, from: Peer, ids: &[CorrelationId]) {
        for (_, queue) in
            self.queues.iter_mut().filter(|(class, _)| matches!(class, JobClass::Costly(_)))
        {
            queue.drop_if(|caller, _| caller.0 == from && ids.contains(&caller.1));
        }
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        applied: LogPoint,
        jobs: &mut Vec<StoreJob>,
        effects: &mut Vec<Effect>,
    ) {
        while let Some(first) = self.parked.first_entry()
            && first.key().0 <= applied.position
        {
            let waiting = first.remove();
            self.parked_bytes -= waiting.weight;
            self.enqueue(now, waiting);
        }
        for (class, queue) in &mut self.queues {
            jobs.extend(std::iter::from_fn(|| queue.job(now, *class, &mut self.usage)));
        }
        self.digests.tick(now, jobs, |to, id, response| {
            self.replies.entry(to).or_default().push((id, response));
        });
        for (gateway, answers) in std::mem::take(&mut self.replies) {
            effects.send(gateway, Message::Answers { applied, usage: self.usage.last, answers });
        }
    }

    /// Drops expired queries, and sends keep-alives for the costly ones.
    pub(super) fn heartbeat(&mut self, now: Instant) {
        self.usage.end_round(now);
        self.remove(|until| until < now);
        for queue in self.queues.values_mut() {
            let has_moved = |it: &mut RunningQuery| it.spent.replace(it.meter.spent()) != it.spent;
            if queue.running.iter_mut().map(has_moved).fold(false, |any, moved| any | moved) {
                for (to, id) in queue.callers() {
                    let keep_alive = (id, Err(QueryError::InProgress));
                    self.replies.entry(to).or_default().push(keep_alive);
                }
            }
        }
    }

    pub(super) fn refuse_all(&mut self) {
        self.digests.abandon_all();
        self.remove(|_| true).iter().for_each(|waiting| self.refuse(waiting));
    }

    pub(super) fn are_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    pub(super) fn waiting(&self) -> usize {
        self.parked.len() + self.queues.values().map(|queue| queue.waiting.len()).sum::<usize>()
    }

    /// `unwanted` is given each query's deadline.
    fn remove(&mut self, unwanted: impl Fn(Instant) -> bool) -> Vec<WaitingQuery> {
        let parked = self.parked.extract_if(.., |_, waiting| unwanted(waiting.until));
        let mut removed: Vec<WaitingQuery> = parked.map(|(_, waiting)| waiting).collect();
        self.parked_bytes -= removed.iter().map(|waiting| waiting.weight).sum::<usize>();
        for queue in self.queues.values_mut() {
            removed.extend(queue.drop_if(|_, until| unwanted(until)));
        }
        removed
    }

    fn enqueue(&mut self, now: Instant, waiting: WaitingQuery) {
        match job_class_of(&waiting.request) {
            JobClass::Digest if self.digests.ask(now, &waiting.request, waiting.until) => {}
            JobClass::Digest => self.refuse(&waiting),
            class => self.join(class, WaitingQuery { ready: now, ..waiting }),
        }
    }

    fn join(&mut self, class: JobClass, waiting: WaitingQuery) {
        let QueuedQuery { from, id, budget, .. } = waiting.request;
        let queue = self.queues.entry(class).or_default();
        if budget > QueryBudget::Light && queue.callers().any(|caller| caller == (from, id)) {
            return;
        } else if queue.bytes >= QUEUE_BYTES {
            return self.refuse(&waiting);
        }
        queue.bytes += waiting.weight;
        queue.waiting.push_back(waiting);
    }

    fn refuse(&mut self, WaitingQuery { request, .. }: &WaitingQuery) {
        let refusal = (request.id, Err(QueryError::Unavailable));
        self.replies.entry(request.from).or_default().push(refusal);
    }
}

impl JobQueue {
    /// The sender and id of each query that is waiting or running.
    fn callers(&self) -> impl Iterator<Item = (Peer, CorrelationId)> {
        let running = self.running.iter().filter(|it| !it.meter.is_abandoned());
        let waiting = self.waiting.iter().map(|it| (it.request.from, it.request.id));
        running.map(|it| it.caller).chain(waiting)
    }

    /// Cancels the matching queries that are running, and returns those that were waiting.
    fn drop_if(
        &mut self,
        unwanted: impl Fn((Peer, CorrelationId), Instant) -> bool,
    ) -> VecDeque<WaitingQuery> {
        let running = self.running.iter().filter(|it| unwanted(it.caller, it.again.until));
        running.for_each(|it| it.meter.abandon());
        let unwanted = |it: &WaitingQuery| unwanted((it.request.from, it.request.id), it.until);
        let gone: VecDeque<WaitingQuery>;
        (gone, self.waiting) = self.waiting.drain(..).partition(unwanted);
        self.bytes -= gone.iter().map(|waiting| waiting.weight).sum::<usize>();
        gone
    }

    fn job(&mut self, now: Instant, class: JobClass, usage: &mut ReadUsage) -> Option<StoreJob> {
        if self.in_flight == class.width() {
            if class == JobClass::Costly(QueryBudget::Unlimited) {
                self.preempt(now);
            }
            return None;
        }
        let first = match class {
            JobClass::Costly(QueryBudget::Unlimited) => self.pop_for_idle_holder(now)?,
            _ => self.pop(now)?,
        };
        self.in_flight += 1;
        if let JobClass::Costly(budget) = class {
            let request = first.request.clone();
            let (caller, meter) = ((request.from, request.id), Arc::new(QueryMeter::new(budget)));
            self.running.push(RunningQuery {
                caller,
                again: first,
                since: now,
                meter: meter.clone(),
                spent: None,
            });
            return Some(StoreJob(JobKind::AnswerCostly { request, usage: usage.last, meter }));
        }
        let (mut bytes, mut requests) = (first.weight, vec![first]);
        let share = self.bytes / (class.width() - self.in_flight + 1);
        while class == JobClass::Urgent
            && bytes < share.clamp(URGENT_JOB_BYTES.0, URGENT_JOB_BYTES.1)
            && let Some(next) = self.pop(now)
        {
            bytes += next.weight;
            requests.push(next);
        }
        usage.on_started(class, requests.len(), requests[0].ready);
        Some(StoreJob(JobKind::Answer { class, requests, usage: usage.last }))
    }

    /// A query with no limit may run for minutes, so its holder leaves the other threads to others.
    fn pop_for_idle_holder(&mut self, now: Instant) -> Option<WaitingQuery> {
        let at = self.waiting.iter().position(|it| self.may_start(now, it))?;
        self.waiting.remove(at).inspect(|waiting| self.bytes -= waiting.weight)
    }

    fn may_start(&self, now: Instant, waiting: &WaitingQuery) -> bool {
        let is_own = |it: &RunningQuery| it.again.request.holder == waiting.request.holder;
        waiting.until >= now && !self.running.iter().any(is_own)
    }

    /// If a query must make way, it goes to the back, and its successor to the front.
    fn preempt(&mut self, now: Instant) -> Option<()> {
        let is_ending = self.running.iter().any(|it| it.meter.is_abandoned());
        let running = self.running.last_chunk().filter(|_| !is_ending)?;
        let waiting = self.waiting.iter().filter(|it| self.may_start(now, it));
        let waiting = Vec::from_iter(waiting.map(|it| it.request.holder));
        let holders = running.each_ref().map(|it| (it.again.request.holder, it.since));
        let (stopped, next) = self.preemption.successor(now, holders, waiting.into_iter())?;
        let RunningQuery { again, meter, .. } = &running[stopped];
        let at = self.waiting.iter().position(|it| it.request.holder == next && it.until >= now)?;
        self.waiting.make_contiguous()[..=at].rotate_right(1);
        meter.abandon();
        self.bytes += again.weight;
        self.waiting.push_back(again.clone());
        Some(())
    }

    /// The first query that has not expired.
    fn pop(&mut self, now: Instant) -> Option<WaitingQuery> {
        let popped = std::iter::from_fn(|| self.waiting.pop_front());
        popped.inspect(|waiting| self.bytes -= waiting.weight).find(|it| it.until >= now)
    }
}

/// Dropping a replica cancels its running queries.
impl Drop for RunningQuery {
    fn drop(&mut self) {
        self.meter.abandon();
    }
}
