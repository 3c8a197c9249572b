//! What a census found.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use meridian_model::{Cluster, Peer};
use meridian_planner::RoleKind;
use meridian_protocol::disk::TapeId;
use meridian_protocol::{Message, TapeMessage};

/// Of one role, while it was being counted.
#[derive(Clone, Debug, Default)]
pub(super) struct RoleCounters {
    /// Both ways, by topic. Those that leave for one machine together count as the first of them.
    pub(super) messages: BTreeMap<&'static str, u64>,
    pub(super) bytes: u64,
    pub(super) machines: BTreeSet<usize>,
    pub(super) memory: usize,
    pub(super) turns: u64,
    pub(super) syncs: u64,
}

/// Each figure is the most that any role of one part came to.
#[derive(Clone, Debug, Default)]
pub struct CensusRow {
    pub roles: usize,
    /// The other machines that it heard from or spoke to.
    pub peers: usize,
    /// A second, sent and received, with those of clients.
    pub messages: f64,
    /// Of those, the ones that are not one for each call.
    pub rounds: f64,
    pub bytes: f64,
    pub memory: usize,
    /// Of the role with the most messages.
    pub topics: BTreeMap<&'static str, f64>,
}

#[derive(Clone, Debug, Default)]
pub struct Census {
    pub nodes: usize,
    pub cores: u32,
    pub rows: BTreeMap<RoleKind, CensusRow>,
    /// For each region, how long its transactions took, their reads included, in order.
    pub transactions: Vec<Vec<Duration>>,
    pub writes: Vec<Vec<Duration>>,
    pub gets: Vec<Vec<Duration>>,
    pub searches: Vec<Vec<Duration>>,
    /// A second, in the whole cluster: the packets between machines, by topic.
    pub packets: BTreeMap<&'static str, f64>,
    /// The same of the roles' turns, and of their syncs.
    pub turns: f64,
    pub syncs: f64,
    /// Calls that ended in an error.
    pub failures: u64,
}

pub(super) const CLIENTS: &str = "clients";
const QUERIES: &str = "queries";

pub(super) fn topic(message: &Message) -> &'static str {
    match message {
        Message::Tape(_, TapeMessage::Follow { .. }) => "follows",
        Message::Raft(tape, _) | Message::SyncNotice(tape, _) | Message::Tape(tape, _) => {
            match tape {
                TapeId::Batches(_) => "batches",
                TapeId::Blocks(_) => "blocks",
                TapeId::Folds => "folds",
                TapeId::VerdictBatches | TapeId::CommitBatches => "shares",
                TapeId::Feed => "feeds",
            }
        }
        Message::Append { .. } | Message::Appended(_) => "writes",
        Message::StripeReport(_) | Message::Sealed { .. } => "reports",
        Message::Submit(..) | Message::Refused(..) | Message::BarrierPassed(..) => "proposals",
        Message::Progress(_) => "progress",
        Message::ScreenRequest(_) | Message::ScreenResponse(_) => "screens",
        Message::Queries(_) | Message::Answers { .. } => QUERIES,
        _ => "heartbeats",
    }
}

impl Census {
    pub(super) fn add(
        &mut self,
        cluster: &Cluster,
        peer: Peer,
        count: &RoleCounters,
        span: Duration,
    ) {
        let part = match peer {
            Peer::Hub { .. } => RoleKind::Hub,
            Peer::Stripe { .. } => RoleKind::Stripe,
            Peer::Store { kind, .. } => RoleKind::Store(kind),
            Peer::Gateway { .. } if cluster.is_express(peer) => RoleKind::Express,
            Peer::Gateway { .. } => RoleKind::Gateway,
        };
        let rate = |count: u64| count as f64 / span.as_secs_f64();
        let topics: BTreeMap<_, _> = count.messages.iter().map(|(it, n)| (*it, rate(*n))).collect();
        for (topic, rate) in topics.iter().filter(|(topic, _)| **topic != CLIENTS) {
            // Its sender and its receiver have each counted it.
            *self.packets.entry(topic).or_default() += rate / 2.0;
        }
        self.turns += rate(count.turns);
        self.syncs += rate(count.syncs);
        let rounds = topics.iter().filter(|(topic, _)| ![CLIENTS, QUERIES].contains(topic));
        let (row, messages) = (self.rows.entry(part).or_default(), topics.values().sum());
        row.roles += 1;
        row.peers = row.peers.max(count.machines.len());
        row.rounds = row.rounds.max(rounds.map(|(_, rate)| rate).sum());
        row.bytes = row.bytes.max(rate(count.bytes));
        row.memory = row.memory.max(count.memory);
        if messages > row.messages {
            (row.messages, row.topics) = (messages, topics);
        }
    }

    pub(super) fn waits_mut(&mut self) -> [&mut Vec<Vec<Duration>>; 4] {
        [&mut self.transactions, &mut self.writes, &mut self.gets, &mut self.searches]
    }

    /// For each region. A region that finished none waited for ever.
    pub fn percentile(waits: &[Vec<Duration>], percent: usize) -> Vec<Duration> {
        let of = |waits: &Vec<Duration>| waits.get(waits.len() * percent / 100).copied();
        waits.iter().map(|waits| of(waits).unwrap_or(Duration::MAX)).collect()
    }
}

impl fmt::Display for Census {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} nodes, {} cores, {} failed calls", self.nodes, self.cores, self.failures)?;
        writeln!(f, "{:<16} roles peers messages/s in rounds  MB/s    MB", "the busiest")?;
        for (part, CensusRow { roles, peers, messages, rounds, bytes, memory, topics }) in
            &self.rows
        {
            let (part, bytes, memory) = (part.to_string(), bytes / 1e6, *memory as f64 / 1e6);
            write!(f, "{part:<16} {roles:>5} {peers:>5} {messages:>10.0} {rounds:>9.0} ")?;
            write!(f, "{bytes:>5.1} {memory:>5.1} ")?;
            topics.iter().try_for_each(|(topic, rate)| write!(f, " {topic} {rate:.0}"))?;
            writeln!(f)?;
        }
        let (Self { turns, syncs, .. }, packets) = (self, self.packets.values().sum::<f64>());
        write!(f, "in all, a second: {turns:.0} turns, {syncs:.0} syncs, {packets:.0} packets:")?;
        self.packets.iter().try_for_each(|(topic, rate)| write!(f, " {topic} {rate:.0}"))?;
        writeln!(f)?;
        let all = [&self.transactions, &self.writes, &self.gets, &self.searches];
        let named = ["transactions", "writes", "gets", "searches"].into_iter().zip(all);
        for (name, waits) in named.filter(|(_, waits)| waits.iter().all(|it| !it.is_empty())) {
            let [p50, p99] = [50, 99].map(|percent| Self::percentile(waits, percent));
            let count: usize = waits.iter().map(Vec::len).sum();
            writeln!(f, "{count} {name}: p50 {p50:.1?}, p99 {p99:.1?}")?;
        }
        Ok(())
    }
}
