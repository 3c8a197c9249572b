//! Queries that wait: first for their position, and then for a place at their desk.
//!
//! Each of those queues has its own limit. So a flood of searches, or of reads that are ahead of
//! the store, cannot crowd out a get that could be answered now. Anyone can ask for a position
//! that will never come, so when too many wait, the one that is furthest ahead is refused.
//!
//! A costly query may take seconds. Its gateway is told so at every heartbeat, for as long as its desk
//! makes progress, and so need not ask another copy. It is stopped once nobody waits for it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use meridian_model::query::{Budget, Query, QueryError};
use meridian_model::{Instant, Peer, Position, limits};
use meridian_protocol::{Asked, Effect, Message, SendTo, Ticket};

use super::audits::Audits;
use super::job::{Desk, Job, Question, Response, Work};
use crate::Gauge;

/// What one queue may hold: some 25,000 small gets. Queries past it are refused.
pub(super) const QUEUE_BYTES: usize = 8 << 20;

/// Urgent queries share a job up to about 16 small gets. More would save few hand-offs.
const URGENT_JOB_BYTES: usize = 5 << 10;

pub(super) struct Waiting {
    pub(super) question: Question,
    until: Instant,
    weight: usize,
}

/// A costly query that a job is working on.
struct Running {
    asker: (Peer, Ticket),
    until: Instant,
    gauge: Arc<Gauge>,
    /// At the last heartbeat.
    spent: Option<u64>,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Waiting>,
    bytes: usize,
    jobs_out: usize,
    running: Vec<Running>,
}

#[derive(Default)]
pub(super) struct Queries {
    /// By the position that they wait for, and then in order of arrival.
    parked: BTreeMap<(Position, u64), Waiting>,
    parked_bytes: usize,
    arrivals: u64,
    lines: BTreeMap<Desk, Line>,
    pub(super) audits: Audits,
    /// The answers that no job sends.
    replies: BTreeMap<Peer, Vec<(Ticket, Response)>>,
}

fn desk_of(Question { query, budget, .. }: &Question) -> Desk {
    match query {
        Query::Digest { .. } => Desk::Digest,
        _ if *budget > Budget::Light => Desk::Costly(*budget),
        Query::Get(_) | Query::Events { .. } => Desk::Urgent,
        Query::Scan { .. } | Query::Search { .. } | Query::History { .. } => Desk::Query,
    }
}

impl Queries {
    pub(super) fn admit(&mut self, now: Instant, from: Peer, asked: Vec<Asked>, applied: Position) {
        for Asked { ticket, at, once, patience, budget, query } in asked {
            let weight = size_of::<Waiting>() + query.cost();
            let question = Question { from, ticket, at, budget, query };
            let waiting = Waiting { question, until: now + patience.min(limits::TIMEOUT), weight };
            if once.max(at) <= applied {
                self.line_up(now, waiting);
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

    pub(super) fn answered(&mut self, desk: Desk, left: Vec<Waiting>) {
        self.lines.entry(desk).or_default().jobs_out -= 1;
        left.into_iter().for_each(|waiting| self.join(Desk::Disk, waiting));
    }

    pub(super) fn answered_costly(&mut self, gauge: &Arc<Gauge>) {
        for line in self.lines.values_mut() {
            let done = line.running.extract_if(.., |it| Arc::ptr_eq(&it.gauge, gauge));
            line.jobs_out -= done.count();
        }
    }

    /// Only costly queries are worth looking for.
    pub(super) fn cancel(&mut self, from: Peer, tickets: &[Ticket]) {
        for (_, line) in self.lines.iter_mut().filter(|(desk, _)| matches!(desk, Desk::Costly(_))) {
            line.drop_if(|asker, _| asker.0 == from && tickets.contains(&asker.1));
        }
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        applied: Position,
        jobs: &mut Vec<Job>,
        effects: &mut Vec<Effect>,
    ) {
        while let Some(first) = self.parked.first_entry().filter(|first| first.key().0 <= applied) {
            let waiting = first.remove();
            self.parked_bytes -= waiting.weight;
            self.line_up(now, waiting);
        }
        for (desk, line) in &mut self.lines {
            jobs.extend(std::iter::from_fn(|| line.job(now, *desk)));
        }
        self.audits.tick(now, jobs, |to, ticket, response| {
            self.replies.entry(to).or_default().push((ticket, response));
        });
        for (gateway, answers) in std::mem::take(&mut self.replies) {
            effects.send(gateway, Message::Answers { applied, answers });
        }
    }

    /// Drops the queries that nobody waits for any more, and reports on the costly ones.
    pub(super) fn heartbeat(&mut self, now: Instant) {
        self.remove(|until| until < now);
        for line in self.lines.values_mut() {
            let has_moved = |it: &mut Running| it.spent.replace(it.gauge.spent()) != it.spent;
            if line.running.iter_mut().map(has_moved).fold(false, |any, moved| any | moved) {
                for (to, ticket) in line.askers() {
                    self.replies.entry(to).or_default().push((ticket, Err(QueryError::InProgress)));
                }
            }
        }
    }

    pub(super) fn refuse_all(&mut self) {
        self.audits.abandon_all();
        self.remove(|_| true).iter().for_each(|waiting| self.refuse(waiting));
    }

    pub(super) fn are_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    pub(super) fn waiting(&self) -> usize {
        self.parked.len() + self.lines.values().map(|line| line.waiting.len()).sum::<usize>()
    }

    /// `goes` is given the time until which a query is wanted.
    fn remove(&mut self, goes: impl Fn(Instant) -> bool) -> Vec<Waiting> {
        let parked = self.parked.extract_if(.., |_, waiting| goes(waiting.until));
        let mut removed: Vec<Waiting> = parked.map(|(_, waiting)| waiting).collect();
        self.parked_bytes -= removed.iter().map(|waiting| waiting.weight).sum::<usize>();
        for line in self.lines.values_mut() {
            removed.extend(line.drop_if(|_, until| goes(until)));
        }
        removed
    }

    fn line_up(&mut self, now: Instant, waiting: Waiting) {
        match desk_of(&waiting.question) {
            Desk::Digest if self.audits.ask(now, &waiting.question, waiting.until) => {}
            Desk::Digest => self.refuse(&waiting),
            desk => self.join(desk, waiting),
        }
    }

    fn join(&mut self, desk: Desk, waiting: Waiting) {
        let Question { from, ticket, budget, .. } = waiting.question;
        let line = self.lines.entry(desk).or_default();
        if budget > Budget::Light && line.askers().any(|asker| asker == (from, ticket)) {
            return;
        } else if line.bytes >= QUEUE_BYTES {
            return self.refuse(&waiting);
        }
        line.bytes += waiting.weight;
        line.waiting.push_back(waiting);
    }

    fn refuse(&mut self, Waiting { question, .. }: &Waiting) {
        let refusal = (question.ticket, Err(QueryError::Unavailable));
        self.replies.entry(question.from).or_default().push(refusal);
    }
}

impl Line {
    /// Who waits for each query that is waiting or running.
    fn askers(&self) -> impl Iterator<Item = (Peer, Ticket)> {
        let running = self.running.iter().filter(|it| !it.gauge.is_abandoned());
        let waiting = self.waiting.iter().map(|it| (it.question.from, it.question.ticket));
        running.map(|it| it.asker).chain(waiting)
    }

    /// Stops those that are running, and gives those that were waiting.
    fn drop_if(&mut self, goes: impl Fn((Peer, Ticket), Instant) -> bool) -> VecDeque<Waiting> {
        let running = self.running.iter().filter(|it| goes(it.asker, it.until));
        running.for_each(|it| it.gauge.abandon());
        let goes = |it: &Waiting| goes((it.question.from, it.question.ticket), it.until);
        let gone: VecDeque<Waiting>;
        (gone, self.waiting) = self.waiting.drain(..).partition(goes);
        self.bytes -= gone.iter().map(|waiting| waiting.weight).sum::<usize>();
        gone
    }

    fn job(&mut self, now: Instant, desk: Desk) -> Option<Job> {
        if self.jobs_out == desk.width() {
            return None;
        }
        let first = self.pop(now)?;
        self.jobs_out += 1;
        if let Desk::Costly(budget) = desk {
            let Waiting { question, until, .. } = first;
            let (asker, gauge) = ((question.from, question.ticket), Arc::new(Gauge::new(budget)));
            self.running.push(Running { asker, until, gauge: Arc::clone(&gauge), spent: None });
            return Some(Job(Work::AnswerCostly { question, gauge }));
        }
        let (mut bytes, mut questions) = (first.weight, vec![first]);
        while desk == Desk::Urgent
            && bytes < URGENT_JOB_BYTES
            && let Some(next) = self.pop(now)
        {
            bytes += next.weight;
            questions.push(next);
        }
        Some(Job(Work::Answer { desk, questions }))
    }

    /// The first that is still wanted.
    fn pop(&mut self, now: Instant) -> Option<Waiting> {
        let popped = std::iter::from_fn(|| self.waiting.pop_front());
        popped.inspect(|waiting| self.bytes -= waiting.weight).find(|it| it.until >= now)
    }
}

/// A replica that is dropped leaves no thread working for it.
impl Drop for Running {
    fn drop(&mut self) {
        self.gauge.abandon();
    }
}
