//! Queries that wait: first for their position, and then for a place at their desk.
//!
//! Each of those queues has its own limit. So a flood of searches, or of reads that are ahead of
//! the store, cannot crowd out a get that could be answered now. Anyone can ask for a position
//! that will never come, so when too many wait, the one that is furthest ahead is refused.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::query::{Query, QueryError};
use meridian_model::{Instant, Peer, Position, codec, limits};
use meridian_protocol::{Asked, Effect, Message, SendTo, Ticket};

use super::audits::Audits;
use super::job::{Desk, Job, Question, Response, Work};

/// What one queue may hold: some 40,000 small gets. Queries past it are refused.
pub(super) const QUEUE_BYTES: usize = 8 << 20;

/// Urgent queries share a job up to about 16 small gets. More would save few hand-offs, and would
/// make more of them wait for one that has to read the disk.
const URGENT_JOB_BYTES: usize = 3 << 10;

struct Waiting {
    question: Question,
    until: Instant,
    weight: usize,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Waiting>,
    bytes: usize,
    jobs_out: usize,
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

fn desk_of(query: &Query) -> Desk {
    match query {
        Query::Get(_) | Query::Events { .. } => Desk::Urgent,
        Query::Scan { .. } | Query::Search { .. } | Query::History { .. } => Desk::Query,
        Query::Digest { .. } => Desk::Digest,
    }
}

impl Queries {
    pub(super) fn admit(&mut self, now: Instant, from: Peer, asked: Vec<Asked>, applied: Position) {
        for Asked { ticket, at, once, patience, query } in asked {
            let weight = size_of::<Waiting>() + codec::encoded_len(&query);
            let question = Question { from, ticket, at, query };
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

    pub(super) fn answered(&mut self, desk: Desk) {
        self.lines.entry(desk).or_default().jobs_out -= 1;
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

    /// Drops the queries that nobody waits for any more.
    pub(super) fn expire(&mut self, now: Instant) {
        self.remove(|waiting| waiting.until < now);
    }

    pub(super) fn refuse_all(&mut self) {
        self.audits.abandon_all();
        self.remove(|_| true).iter().for_each(|waiting| self.refuse(waiting));
    }

    pub(super) fn waiting(&self) -> usize {
        self.parked.len() + self.lines.values().map(|line| line.waiting.len()).sum::<usize>()
    }

    fn remove(&mut self, goes: impl Fn(&Waiting) -> bool) -> Vec<Waiting> {
        let parked = self.parked.extract_if(.., |_, waiting| goes(waiting));
        let mut removed: Vec<Waiting> = parked.map(|(_, waiting)| waiting).collect();
        self.parked_bytes -= removed.iter().map(|waiting| waiting.weight).sum::<usize>();
        for line in self.lines.values_mut() {
            let gone: VecDeque<Waiting>;
            (gone, line.waiting) = line.waiting.drain(..).partition(&goes);
            line.bytes -= gone.iter().map(|waiting| waiting.weight).sum::<usize>();
            removed.extend(gone);
        }
        removed
    }

    fn line_up(&mut self, now: Instant, waiting: Waiting) {
        let line = match desk_of(&waiting.question.query) {
            Desk::Digest if self.audits.ask(now, &waiting.question, waiting.until) => return,
            Desk::Digest => return self.refuse(&waiting),
            desk => self.lines.entry(desk).or_default(),
        };
        if line.bytes >= QUEUE_BYTES {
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
    fn job(&mut self, now: Instant, desk: Desk) -> Option<Job> {
        if self.jobs_out == desk.width() {
            return None;
        }
        let room = if desk == Desk::Urgent { URGENT_JOB_BYTES } else { 1 };
        let (mut questions, mut bytes) = (Vec::new(), 0);
        while bytes < room
            && let Some(Waiting { question, until, weight }) = self.waiting.pop_front()
        {
            self.bytes -= weight;
            if until >= now {
                bytes += weight;
                questions.push(question);
            }
        }
        (!questions.is_empty()).then(|| {
            self.jobs_out += 1;
            Job(Work::Answer { desk, questions })
        })
    }
}
