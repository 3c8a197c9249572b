//! Gets one answer from one shard, from whichever of its copies can give it.
//!
//! Every copy gives the same answer at a position, so a slow one is simply passed over: first for
//! another in the region, and then for one abroad. It gets its traffic back once it has caught up.
//! A bookmark may name any position, so a copy is not blamed for lacking one past the region's head.
//! A copy in PostgreSQL is there for SQL, and is asked only when no other has answered.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::query::{Answer, AuditId, Query, QueryError};
use meridian_model::{Cluster, Instant, Lookup, Peer, Position, Region, Shard, StoreKind};
use meridian_protocol::{Asked, Effect, Health, Message, SendTo, Ticket};

use crate::TaskId;

/// How often a copy that is being passed over is given a query anyway, to see how it does.
const PROBE_EVERY: Duration = Duration::from_millis(20);
/// Added to the patience for a copy in another region.
const ABROAD: Duration = Duration::from_millis(200);
/// The least time before a query is repeated to a copy that is itself slow.
const BUSY_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Address {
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
}

pub(crate) struct Queries {
    home: Region,
    /// Each shard's copies, the region's own first.
    copies: BTreeMap<(StoreKind, Shard), Vec<Peer>>,
    /// The key-value copies that are in PostgreSQL.
    spares: BTreeMap<Shard, Vec<Peer>>,
    /// The copies being passed over, and when each was last probed.
    slow: BTreeMap<Peer, Instant>,
    /// How far each of the region's key-value copies had come when it last answered.
    applied: Lookup<Peer, Position>,
    /// The region's head at the last two heartbeats, older first.
    heads: [Position; 2],
    next_ticket: Ticket,
    pending: BTreeMap<Ticket, Pending>,
    outbox: BTreeMap<Peer, Vec<Asked>>,
}

impl Queries {
    pub(crate) fn new(cluster: &Cluster, home: Region, first: Ticket) -> Self {
        let mut regions: Vec<Region> = cluster.regions().collect();
        regions.sort_by_key(|region| region.0.abs_diff(home.0));
        let shards =
            StoreKind::ALL.map(|kind| cluster.shards(kind).map(move |shard| (kind, shard)));
        let copies = |kind, shard, are_spare| {
            let copies = regions.iter().flat_map(|region| cluster.copies(*region, kind, shard));
            copies.filter(|copy| cluster.postgres(*copy).is_some() == are_spare).collect()
        };
        let with_copies = |(kind, shard)| ((kind, shard), copies(kind, shard, false));
        let with_spares = |shard| (shard, copies(StoreKind::Kv, shard, true));
        Self {
            home,
            copies: shards.into_iter().flatten().map(with_copies).collect(),
            spares: cluster.shards(StoreKind::Kv).map(with_spares).collect(),
            slow: BTreeMap::new(),
            applied: Lookup::default(),
            heads: [Position::ZERO; 2],
            next_ticket: first,
            pending: BTreeMap::new(),
            outbox: BTreeMap::new(),
        }
    }

    /// `positions` are [`Asked::at`] and [`Asked::once`].
    pub(crate) fn start(
        &mut self,
        now: Instant,
        (task, deadline): (TaskId, Instant),
        address: Address,
        (at, once): (Position, Position),
        query: Query,
    ) -> Ticket {
        let ticket = self.next_ticket;
        self.next_ticket.0 += 1;
        let asked = Asked { ticket, at, once, patience: deadline - now, query };
        let copy = self.first_choice(now, address, &asked);
        let last = (copy, 0);
        let mut pending =
            Pending { task, address, asked, deadline, last, asked_at: now, ask_again_at: now };
        pending.ask(now, copy, self.home, &mut self.outbox);
        self.pending.insert(ticket, pending);
        ticket
    }

    /// Its tickets start afresh at each boot, so no other gateway or boot makes the same.
    pub(crate) fn new_audit(&self) -> AuditId {
        AuditId(self.next_ticket.0)
    }

    pub(crate) fn cancel(&mut self, ticket: Ticket) {
        self.pending.remove(&ticket);
    }

    pub(crate) fn heartbeat(&mut self, head: Position) {
        self.heads = [self.heads[1], head];
    }

    pub(crate) fn heard(&mut self, from: Peer, applied: Position) {
        if applied >= self.heads[0] {
            self.slow.remove(&from);
        }
        if matches!(from, Peer::Store { region, kind: StoreKind::Kv, .. } if region == self.home) {
            self.applied.insert(from, applied);
        }
    }

    /// The latest position at which none of these parts should have to wait, as far as is known.
    pub(crate) fn at_hand(&self, parts: &[(Address, Query)]) -> Position {
        let copies = parts.iter().flat_map(|(address, _)| match address {
            Address::AnyCopy(kind, shard) => &self.copies[&(*kind, *shard)][..],
            Address::Exactly(copy) => std::slice::from_ref(copy),
        });
        let local =
            copies.filter(|copy| copy.region() == self.home && !self.slow.contains_key(copy));
        local
            .map(|copy| self.applied.get(copy).copied().unwrap_or_default())
            .min()
            .unwrap_or_default()
    }

    pub(crate) fn answered(
        &mut self,
        now: Instant,
        head: Position,
        from: Peer,
        ticket: Ticket,
        answer: Result<Answer, QueryError>,
    ) -> Option<(TaskId, Result<Answer, QueryError>)> {
        if answer != Err(QueryError::Unavailable) {
            return Some((self.pending.remove(&ticket)?.task, answer));
        }
        let pending = self.pending.get_mut(&ticket);
        if pending.as_ref().is_none_or(|pending| pending.asked.at <= head) {
            self.slow.entry(from).or_insert(now);
        }
        let pending = pending.filter(|pending| pending.last.0 == from)?;
        pending.ask_again_at = now;
        None
    }

    pub(crate) fn sweep(&mut self, now: Instant, head: Position, health: Health) {
        for pending in self.pending.values_mut().filter(|pending| now >= pending.ask_again_at) {
            let (last, _) = pending.last;
            let copy = match pending.address {
                Address::Exactly(copy) => copy,
                Address::AnyCopy(kind, shard) => {
                    if pending.asked.at <= head {
                        self.slow.entry(last).or_insert(Instant::ZERO);
                    }
                    let reachable =
                        |copy: &&Peer| health != Health::CutOff || copy.region() == self.home;
                    let spares = self.spares.get(&shard).filter(|_| kind == StoreKind::Kv);
                    let copies =
                        self.copies[&(kind, shard)].iter().chain(spares.into_iter().flatten());
                    let later = copies.clone().skip_while(|copy| **copy != last).skip(1);
                    let next = *later.chain(copies).find(reachable).expect("a region has a copy");
                    // When every copy is slow, asking twice only adds to the cause.
                    if self.slow.contains_key(&next) && now - pending.asked_at < BUSY_PATIENCE {
                        continue;
                    }
                    next
                }
            };
            pending.ask(now, copy, self.home, &mut self.outbox);
        }
    }

    pub(crate) fn flush(&mut self, effects: &mut Vec<Effect>) {
        for (copy, queries) in std::mem::take(&mut self.outbox) {
            effects.send(copy, Message::Queries(queries));
        }
    }

    /// Spreads queries over the region's copies, and probes any that it passes over.
    fn first_choice(&mut self, now: Instant, address: Address, asked: &Asked) -> Peer {
        let (kind, shard) = match address {
            Address::Exactly(copy) => return copy,
            Address::AnyCopy(kind, shard) => (kind, shard),
        };
        let copies = &self.copies[&(kind, shard)];
        let (local, abroad) = copies.split_at(copies.partition_point(|c| c.region() == self.home));
        let (skipped, rest) = local.split_at((asked.ticket.0 % local.len() as u64) as usize);
        let candidates = rest.iter().chain(skipped).chain(abroad);
        let choice =
            *candidates.clone().find(|copy| !self.slow.contains_key(copy)).unwrap_or(&rest[0]);
        for copy in candidates.take_while(|copy| **copy != choice) {
            let probed = self.slow.get_mut(copy).expect("it was passed over for being slow");
            if now - *probed >= PROBE_EVERY {
                *probed = now;
                let probe = Asked { patience: ABROAD, ..asked.clone() };
                self.outbox.entry(*copy).or_default().push(probe);
            }
        }
        choice
    }
}

impl Pending {
    fn ask(
        &mut self,
        now: Instant,
        copy: Peer,
        home: Region,
        outbox: &mut BTreeMap<Peer, Vec<Asked>>,
    ) {
        let patience = Duration::from_millis(match self.asked.query {
            Query::Get(_) => 50,
            Query::Events { .. } => 200,
            Query::Search { .. } | Query::History { .. } | Query::Scan { .. } => 500,
            Query::Digest { .. } => 4_000,
        });
        let journey = if copy.region() == home { Duration::ZERO } else { ABROAD };
        // Backing off keeps a store that is merely busy from being asked ever more often.
        self.ask_again_at = now + patience * (1 << self.last.1.min(8)) + journey;
        (self.last, self.asked_at) = ((copy, self.last.1 + 1), now);
        let asked = Asked { patience: self.deadline - now, ..self.asked.clone() };
        outbox.entry(copy).or_default().push(asked);
    }
}
