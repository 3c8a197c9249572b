//! Gets one answer from one shard, from whichever of its copies can give it.
//!
//! A get that is later than usual is [hedged](Hedges) to another copy in the region. Any query that
//! misses a longer timeout goes to the next of the [`Copies`], here or abroad. A bookmark may name any
//! position, so a copy is not blamed for lacking one past the region's head.
//!
//! A query that is slow through its own cost must not be taken to every copy. So it is first given a
//! light [`Budget`]. If that runs out it waits for one of the [`Slots`] of the next, and stays with
//! one copy for as long as that reports progress.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::query::{Answer, AuditId, Budget, Query, QueryError};
use meridian_model::{Cluster, Instant, Peer, Position, Region, Shard, StoreKind, cost};
use meridian_protocol::planted::Bug;
use meridian_protocol::{Asked, Effect, Health, Message, SendTo, Ticket};

use super::TaskId;
use super::copies::Copies;
use super::hedges::Hedges;
use super::slots::Slots;

/// Added to the patience for a copy in another region.
const ABROAD: Duration = Duration::from_millis(200);
/// The least time before a query is repeated to a copy that is itself slow, or a costly one to any.
const BUSY_PATIENCE: Duration = Duration::from_millis(500);
/// Enough for two copies in each of three regions.
const BRISK_TRIES: u32 = 6;

#[derive(Clone, Copy, Debug)]
pub(super) enum Address {
    AnyCopy(StoreKind, Shard),
    Exactly(Peer),
}

struct Pending {
    task: TaskId,
    address: Address,
    asked: Asked,
    deadline: Instant,
    /// The copy asked last, and how many have been.
    last: (Peer, u32),
    asked_at: Instant,
    ask_again_at: Instant,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// It is costly, and takes no slot until the region has reached its position.
    Early,
    /// For a slot, since `asked_at`.
    Queued,
    Asked,
}

pub(super) struct Queries {
    home: Region,
    pub(super) copies: Copies,
    pub(super) hedges: Hedges,
    next_ticket: Ticket,
    pending: BTreeMap<Ticket, Pending>,
    slots: Slots,
    outbox: BTreeMap<Peer, Vec<Asked>>,
    cancelled: BTreeMap<Peer, Vec<Ticket>>,
}

/// A large question is costly whatever its answer, if only to send.
pub(super) fn first_budget(query: &Query) -> Budget {
    if query.cost() < cost::HEAVY { Budget::Light } else { Budget::Medium }
}

impl Queries {
    pub(super) fn new(cluster: &Cluster, home: Region, gateway: u16, first: Ticket) -> Self {
        Self {
            home,
            copies: Copies::new(cluster, home, gateway),
            hedges: Hedges::new(),
            next_ticket: first,
            pending: BTreeMap::new(),
            slots: Slots::default(),
            outbox: BTreeMap::new(),
            cancelled: BTreeMap::new(),
        }
    }

    /// `positions` are [`Asked::at`] and [`Asked::once`], and then the region's head.
    pub(super) fn start(
        &mut self,
        now: Instant,
        (task, deadline): (TaskId, Instant),
        address: Address,
        (at, once, head): (Position, Position, Position),
        query: Query,
    ) -> Ticket {
        let ticket = self.next_ticket;
        self.next_ticket.0 += 1;
        let budget = first_budget(&query);
        let asked = Asked { ticket, at, once, patience: deadline - now, budget, query };
        let copy = self.first_choice(now, address, &asked);
        let (last, phase, [asked_at, ask_again_at]) = ((copy, 0), Phase::Early, [now; 2]);
        let mut pending =
            Pending { task, address, asked, deadline, last, asked_at, ask_again_at, phase };
        if budget == Budget::Light {
            pending.ask(now, copy, self.home, &mut self.outbox);
            if once <= head && self.has_second_copy(&pending) {
                self.hedges.watch(now, ticket);
            }
        } else if once <= head {
            pending.queue(now, &mut self.slots);
        }
        self.pending.insert(ticket, pending);
        ticket
    }

    /// Its tickets start afresh at each boot, so no other gateway or boot makes the same.
    pub(super) fn new_audit(&self) -> AuditId {
        AuditId(self.next_ticket.0)
    }

    pub(super) fn cancel(&mut self, ticket: Ticket) {
        self.remove(ticket, None);
    }

    /// Tells the copy that is working on it to stop, unless that is the one which has `answered`.
    fn remove(&mut self, ticket: Ticket, answered: Option<Peer>) -> Option<TaskId> {
        let Pending { task, asked, last: (copy, _), asked_at, phase, .. } =
            self.pending.remove(&ticket)?;
        if asked.budget > Budget::Light {
            self.slots.leave(asked_at, asked.budget, ticket);
            if phase == Phase::Asked && answered != Some(copy) {
                self.cancelled.entry(copy).or_default().push(ticket);
            }
        }
        Some(task)
    }

    /// The tasks that have a costly query. One may come more than once.
    pub(super) fn costly_tasks(&self) -> impl Iterator<Item = TaskId> {
        self.slots.tickets().map(|ticket| self.pending[&ticket].task)
    }

    /// The latest position at which none of these parts should have to wait, as far as is known.
    pub(super) fn at_hand(&self, parts: &[(Address, Query)]) -> Position {
        let each = parts.iter().filter_map(|(address, _)| match *address {
            Address::AnyCopy(kind, shard) => self.copies.at_hand((kind, shard)),
            Address::Exactly(_) => None,
        });
        each.min().unwrap_or_default()
    }

    /// A task is also told when its query is over budget, which is not the end of it.
    pub(super) fn answered(
        &mut self,
        now: Instant,
        head: Position,
        from: Peer,
        ticket: Ticket,
        answer: Result<Answer, QueryError>,
    ) -> Option<(TaskId, Result<Answer, QueryError>)> {
        let task = match answer {
            Err(QueryError::OverBudget(budget)) => self.raise_budget(now, from, ticket, budget),
            Err(QueryError::InProgress) => self.wait_longer(now, from, ticket).and(None),
            Err(QueryError::Unavailable) => self.refused(now, head, from, ticket).and(None),
            _ => {
                let pending = self.pending.get(&ticket)?;
                if self.has_second_copy(pending) {
                    self.hedges.record(now - pending.asked_at);
                }
                self.remove(ticket, Some(from))
            }
        };
        Some((task?, answer))
    }

    /// It will go back to the copy that has just answered, which is known to be ready for it.
    fn raise_budget(
        &mut self,
        now: Instant,
        from: Peer,
        ticket: Ticket,
        spent: Budget,
    ) -> Option<TaskId> {
        let is_current = |it: &&mut Pending| it.phase == Phase::Asked && it.asked.budget == spent;
        let pending = self.pending.get_mut(&ticket).filter(is_current)?;
        self.slots.leave(pending.asked_at, spent, ticket);
        // Abroad, each try costs a long round trip, and the two largest budgets have as few slots.
        let is_last_try = from.region() != self.home && spent > Budget::Light;
        let budget = if is_last_try { Budget::Unlimited } else { spent.next() };
        (pending.asked.budget, pending.last) = (budget, (from, 0));
        pending.queue(now, &mut self.slots);
        Some(pending.task)
    }

    /// If that copy's answer is not wanted, then it was never told so, or the message was lost.
    fn wait_longer(&mut self, now: Instant, from: Peer, ticket: Ticket) -> Option<()> {
        let Some(pending) = self.pending.get_mut(&ticket).filter(|it| it.last.0 == from) else {
            self.cancelled.entry(from).or_default().push(ticket);
            return None;
        };
        pending.ask_again_at = pending.ask_again_at.max(now + BUSY_PATIENCE);
        Some(())
    }

    fn refused(&mut self, now: Instant, head: Position, from: Peer, ticket: Ticket) -> Option<()> {
        let pending = self.pending.get_mut(&ticket);
        if pending.as_ref().is_none_or(|pending| pending.asked.at <= head) {
            self.copies.mark_slow(from, now);
        }
        let pending = pending.filter(|pending| pending.last.0 == from)?;
        pending.ask_again_at = now;
        Some(())
    }

    pub(super) fn sweep(&mut self, now: Instant, head: Position, health: Health) {
        for pending in self.pending.values_mut().filter(|pending| now >= pending.ask_again_at) {
            if pending.phase != Phase::Asked {
                if pending.phase == Phase::Early && pending.asked.once <= head {
                    pending.queue(now, &mut self.slots);
                }
                continue;
            }
            let (last, _) = pending.last;
            let copy = match pending.address {
                Address::Exactly(copy) => copy,
                Address::AnyCopy(kind, shard) => {
                    if pending.asked.at <= head {
                        self.copies.mark_slow(last, Instant::ZERO);
                    }
                    let next = self.copies.after((kind, shard), last, health);
                    // When every copy is slow, asking twice only adds to the cause.
                    if self.copies.is_slow(next) && now - pending.asked_at < BUSY_PATIENCE {
                        continue;
                    }
                    next
                }
            };
            pending.ask(now, copy, self.home, &mut self.outbox);
        }
    }

    pub(super) fn flush(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        for (copy, tickets) in std::mem::take(&mut self.cancelled) {
            effects.send(copy, Message::Cancel(tickets));
        }
        self.hedge(now);
        while let Some(ticket) = self.slots.grant(now) {
            let pending = self.pending.get_mut(&ticket).expect("it leaves the queue when it ends");
            pending.ask(now, pending.last.0, self.home, &mut self.outbox);
        }
        for (copy, queries) in std::mem::take(&mut self.outbox) {
            effects.send(copy, Message::Queries(queries));
        }
    }

    fn has_second_copy(&self, Pending { address, asked, last, .. }: &Pending) -> bool {
        let is_get = matches!(asked.query, Query::Get(_)) && last.0.region() == self.home;
        is_get
            && !Bug::NeverHedge.is_planted()
            && matches!(*address, Address::AnyCopy(kind, shard) if self.copies.local((kind, shard)).len() > 1)
    }

    /// The first copy keeps its query, and its timeout; but it gets no new ones until it answers.
    fn hedge(&mut self, now: Instant) {
        let is_light = |pending: &&Pending| pending.asked.budget == Budget::Light;
        let unanswered = |ticket| self.pending.get(&ticket).filter(is_light);
        while let Some(ticket) = self.hedges.next_late(now, |ticket| unanswered(ticket).is_some()) {
            let Pending { address, asked, last: (first, _), .. } = &self.pending[&ticket];
            self.copies.mark_late(now, *first, asked.once);
            if let Address::AnyCopy(kind, shard) = *address
                && let Some(second) = self.copies.second((kind, shard), *first)
                && self.hedges.spend()
            {
                self.outbox.entry(second).or_default().push(asked.clone());
            }
        }
    }

    fn first_choice(&mut self, now: Instant, address: Address, asked: &Asked) -> Peer {
        let probe = |copy| {
            if asked.budget == Budget::Light {
                let probe = Asked { patience: ABROAD, ..asked.clone() };
                self.outbox.entry(copy).or_default().push(probe);
            }
        };
        match address {
            Address::Exactly(copy) => copy,
            Address::AnyCopy(kind, shard) => self.copies.choose(now, (kind, shard), probe),
        }
    }
}

impl Pending {
    fn queue(&mut self, now: Instant, slots: &mut Slots) {
        (self.phase, self.asked_at) = (Phase::Queued, now);
        slots.join(now, self.asked.budget, self.asked.ticket);
    }

    fn ask(
        &mut self,
        now: Instant,
        copy: Peer,
        home: Region,
        outbox: &mut BTreeMap<Peer, Vec<Asked>>,
    ) {
        let patience = Duration::from_millis(match self.asked.query {
            _ if self.asked.budget > Budget::Light => BUSY_PATIENCE.as_millis() as u64,
            Query::Get(_) => 50,
            Query::Events { .. } => 200,
            Query::Search { .. } | Query::History { .. } | Query::Scan { .. } => 500,
            Query::Digest { .. } => 4_000,
        });
        let journey = if copy.region() == home { Duration::ZERO } else { ABROAD };
        // Backing off keeps a store that is merely busy from being asked ever more often.
        let backoff = patience * (1 << self.last.1.min(8)) + journey;
        // But most copies may be out of reach, and the one that is not must have its turn soon.
        let most = patience.max(BUSY_PATIENCE) * (1 << (self.last.1 / BRISK_TRIES).min(8));
        self.ask_again_at = now + backoff.min(most);
        (self.last, self.asked_at, self.phase) = ((copy, self.last.1 + 1), now, Phase::Asked);
        let asked = Asked { patience: self.deadline - now, ..self.asked.clone() };
        outbox.entry(copy).or_default().push(asked);
    }
}
