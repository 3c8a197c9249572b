//! Queries that wait: first for their position, and then for a place at their job class.
//!
//! Each of those queues has its own limit. So a flood of searches, or of reads that are ahead of
//! the store, cannot crowd out a get that could be answered now. Anyone can ask for a position
//! that will never come, so when too many wait, the one that is furthest ahead is refused.
//!
//! A costly query may take seconds. Its gateway is told so at every heartbeat, for as long as its
//! job class makes progress, and so need not ask another copy. It is stopped once nobody waits for
//! it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use meridian_model::query::{Query, QueryBudget, QueryError};
use meridian_model::{Instant, Peer, Position, limits};
use meridian_protocol::{CorrelationId, Effect, Message, QueryRequest, SendTo};

use super::digests::DigestJobs;
use super::job::{JobClass, JobKind, QueryResponse, QueuedQuery, StoreJob};
use crate::QueryMeter;

/// What one queue may hold: some 25,000 small gets. Queries past it are refused.
pub(super) const QUEUE_BYTES: usize = 8 << 20;

/// Urgent queries share a job up to about 16 small gets. More would save few hand-offs.
const URGENT_JOB_BYTES: usize = 5 << 10;

pub(super) struct WaitingQuery {
    pub(super) question: QueuedQuery,
    until: Instant,
    weight: usize,
}

/// A costly query that a job is working on.
struct RunningQuery {
    asker: (Peer, CorrelationId),
    until: Instant,
    query_meter: Arc<QueryMeter>,
    /// At the last heartbeat.
    spent: Option<u64>,
}

#[derive(Default)]
struct JobQueue {
    waiting: VecDeque<WaitingQuery>,
    bytes: usize,
    jobs_out: usize,
    running: Vec<RunningQuery>,
}

#[derive(Default)]
pub(super) struct QueryScheduler {
    /// By the position that they wait for, and then in order of arrival.
    parked: BTreeMap<(Position, u64), WaitingQuery>,
    parked_bytes: usize,
    arrivals: u64,
    queues: BTreeMap<JobClass, JobQueue>,
    pub(super) digests: DigestJobs,
    /// The answers that no job sends.
    replies: BTreeMap<Peer, Vec<(CorrelationId, QueryResponse)>>,
}

fn job_class_of(QueuedQuery { query, budget, .. }: &QueuedQuery) -> JobClass {
    match query {
        Query::Digest { .. } => JobClass::Digest,
        _ if *budget > QueryBudget::Light => JobClass::Costly(*budget),
        Query::Get(_) | Query::Events { .. } => JobClass::Urgent,
        Query::Scan { .. } | Query::Search { .. } | Query::History { .. } => JobClass::Query,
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
        for QueryRequest { correlation_id, at, once, timeout, budget, query } in asked {
            let weight = size_of::<WaitingQuery>() + query.cost();
            let question = QueuedQuery { from, correlation_id, at, budget, query };
            let waiting =
                WaitingQuery { question, until: now + timeout.min(limits::TIMEOUT), weight };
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

    pub(super) fn answered(&mut self, job_class: JobClass, left: Vec<WaitingQuery>) {
        self.queues.entry(job_class).or_default().jobs_out -= 1;
        left.into_iter().for_each(|waiting| self.join(JobClass::Disk, waiting));
    }

    pub(super) fn answered_costly(&mut self, query_meter: &Arc<QueryMeter>) {
        for line in self.queues.values_mut() {
            let done = line.running.extract_if(.., |it| Arc::ptr_eq(&it.query_meter, query_meter));
            line.jobs_out -= done.count();
        }
    }

    /// Only costly queries are worth looking for.
    pub(super) fn cancel(&mut self, from: Peer, correlation_ids: &[CorrelationId]) {
        for (_, line) in
            self.queues.iter_mut().filter(|(job_class, _)| matches!(job_class, JobClass::Costly(_)))
        {
            line.drop_if(|asker, _| asker.0 == from && correlation_ids.contains(&asker.1));
        }
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        applied: Position,
        jobs: &mut Vec<StoreJob>,
        effects: &mut Vec<Effect>,
    ) {
        while let Some(first) = self.parked.first_entry().filter(|first| first.key().0 <= applied) {
            let waiting = first.remove();
            self.parked_bytes -= waiting.weight;
            self.enqueue(now, waiting);
        }
        for (job_class, line) in &mut self.queues {
            jobs.extend(std::iter::from_fn(|| line.job(now, *job_class)));
        }
        self.digests.tick(now, jobs, |to, correlation_id, response| {
            self.replies.entry(to).or_default().push((correlation_id, response));
        });
        for (gateway, answers) in std::mem::take(&mut self.replies) {
            effects.send(gateway, Message::Answers { applied, answers });
        }
    }

    /// Drops the queries that nobody waits for any more, and reports on the costly ones.
    pub(super) fn heartbeat(&mut self, now: Instant) {
        self.remove(|until| until < now);
        for line in self.queues.values_mut() {
            let has_moved =
                |it: &mut RunningQuery| it.spent.replace(it.query_meter.spent()) != it.spent;
            if line.running.iter_mut().map(has_moved).fold(false, |any, moved| any | moved) {
                for (to, correlation_id) in line.askers() {
                    self.replies
                        .entry(to)
                        .or_default()
                        .push((correlation_id, Err(QueryError::InProgress)));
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
        self.parked.len() + self.queues.values().map(|line| line.waiting.len()).sum::<usize>()
    }

    /// `goes` is given the time until which a query is wanted.
    fn remove(&mut self, goes: impl Fn(Instant) -> bool) -> Vec<WaitingQuery> {
        let parked = self.parked.extract_if(.., |_, waiting| goes(waiting.until));
        let mut removed: Vec<WaitingQuery> = parked.map(|(_, waiting)| waiting).collect();
        self.parked_bytes -= removed.iter().map(|waiting| waiting.weight).sum::<usize>();
        for line in self.queues.values_mut() {
            removed.extend(line.drop_if(|_, until| goes(until)));
        }
        removed
    }

    fn enqueue(&mut self, now: Instant, waiting: WaitingQuery) {
        match job_class_of(&waiting.question) {
            JobClass::Digest if self.digests.ask(now, &waiting.question, waiting.until) => {}
            JobClass::Digest => self.refuse(&waiting),
            job_class => self.join(job_class, waiting),
        }
    }

    fn join(&mut self, job_class: JobClass, waiting: WaitingQuery) {
        let QueuedQuery { from, correlation_id, budget, .. } = waiting.question;
        let line = self.queues.entry(job_class).or_default();
        if budget > QueryBudget::Light && line.askers().any(|asker| asker == (from, correlation_id))
        {
            return;
        } else if line.bytes >= QUEUE_BYTES {
            return self.refuse(&waiting);
        }
        line.bytes += waiting.weight;
        line.waiting.push_back(waiting);
    }

    fn refuse(&mut self, WaitingQuery { question, .. }: &WaitingQuery) {
        let refusal = (question.correlation_id, Err(QueryError::Unavailable));
        self.replies.entry(question.from).or_default().push(refusal);
    }
}

impl JobQueue {
    /// Who waits for each query that is waiting or running.
    fn askers(&self) -> impl Iterator<Item = (Peer, CorrelationId)> {
        let running = self.running.iter().filter(|it| !it.query_meter.is_abandoned());
        let waiting = self.waiting.iter().map(|it| (it.question.from, it.question.correlation_id));
        running.map(|it| it.asker).chain(waiting)
    }

    /// Stops those that are running, and gives those that were waiting.
    fn drop_if(
        &mut self,
        goes: impl Fn((Peer, CorrelationId), Instant) -> bool,
    ) -> VecDeque<WaitingQuery> {
        let running = self.running.iter().filter(|it| goes(it.asker, it.until));
        running.for_each(|it| it.query_meter.abandon());
        let goes =
            |it: &WaitingQuery| goes((it.question.from, it.question.correlation_id), it.until);
        let gone: VecDeque<WaitingQuery>;
        (gone, self.waiting) = self.waiting.drain(..).partition(goes);
        self.bytes -= gone.iter().map(|waiting| waiting.weight).sum::<usize>();
        gone
    }

    fn job(&mut self, now: Instant, job_class: JobClass) -> Option<StoreJob> {
        if self.jobs_out == job_class.width() {
            return None;
        }
        let first = self.pop(now)?;
        self.jobs_out += 1;
        if let JobClass::Costly(budget) = job_class {
            let WaitingQuery { question, until, .. } = first;
            let (asker, query_meter) =
                ((question.from, question.correlation_id), Arc::new(QueryMeter::new(budget)));
            self.running.push(RunningQuery {
                asker,
                until,
                query_meter: Arc::clone(&query_meter),
                spent: None,
            });
            return Some(StoreJob(JobKind::AnswerCostly { question, query_meter }));
        }
        let (mut bytes, mut questions) = (first.weight, vec![first]);
        while job_class == JobClass::Urgent
            && bytes < URGENT_JOB_BYTES
            && let Some(next) = self.pop(now)
        {
            bytes += next.weight;
            questions.push(next);
        }
        Some(StoreJob(JobKind::Answer { job_class, questions }))
    }

    /// The first that is still wanted.
    fn pop(&mut self, now: Instant) -> Option<WaitingQuery> {
        let popped = std::iter::from_fn(|| self.waiting.pop_front());
        popped.inspect(|waiting| self.bytes -= waiting.weight).find(|it| it.until >= now)
    }
}

/// A replica that is dropped leaves no thread working for it.
impl Drop for RunningQuery {
    fn drop(&mut self) {
        self.query_meter.abandon();
    }
}
