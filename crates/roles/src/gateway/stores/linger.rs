//! Lets a query wait a moment for others that go to the same machine, so that they share one frame, and
//! their answers another.
//!
//! A frame costs more than the get that it carries, and in a large cluster every gateway asks many
//! machines. Transactions must not pay for the saving. So no query waits at an express gateway, or if
//! its connection has lately sent a transaction. Such a query takes along those that were waiting for
//! its machine. See journal/queries-linger.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meridian_model::{Cluster, Instant, Peer};

/// The longest that a query waits. A host's timer may add a millisecond.
const LINGER: Duration = Duration::from_millis(2);
/// In a region with no more gateways than this, frames are too few to be worth a wait.
const FEW_GATEWAYS: usize = 3;
/// With fewer queries than this in a heartbeat, hardly any would share a frame.
const BUSY_QUERIES: u32 = 50;
/// A connection's last transaction is remembered for between one and two of these.
const MEMORY_PERIOD: Duration = Duration::from_secs(30);

pub(super) struct Linger {
    cluster: Arc<Cluster>,
    me: Peer,
    /// The queries that have begun since the last heartbeat.
    queries: u32,
    is_on: bool,
    /// The connections that have sent a transaction in the last period, and in this one.
    transacting: [BTreeSet<u64>; 2],
    period_ends: Instant,
    /// When the queries for each machine leave, if they are waiting.
    departures: BTreeMap<usize, Instant>,
}

impl Linger {
    pub(super) fn new(cluster: Arc<Cluster>, me: Peer) -> Self {
        let (queries, is_on, transacting, period_ends, departures) = Default::default();
        Self { cluster, me, queries, is_on, transacting, period_ends, departures }
    }

    pub(super) fn configure(&mut self, cluster: Arc<Cluster>) {
        self.cluster = cluster;
    }

    pub(super) fn heartbeat(&mut self, now: Instant) {
        self.is_on = std::mem::take(&mut self.queries) >= BUSY_QUERIES
            && !self.cluster.is_express(self.me)
            && self.cluster.gateways(self.me.region()).len() > FEW_GATEWAYS;
        if now >= self.period_ends {
            self.period_ends = now + MEMORY_PERIOD;
            self.transacting = [std::mem::take(&mut self.transacting[1]), BTreeSet::new()];
        }
    }

    pub(super) fn note_transaction(&mut self, connection: u64) {
        self.transacting[1].insert(connection);
    }

    /// Whether the queries of this connection's reads may wait.
    pub(super) fn applies_to(&self, connection: u64) -> bool {
        self.is_on && !self.transacting.iter().any(|it| it.contains(&connection))
    }

    /// When a new query for this copy will be sent, at the latest.
    pub(super) fn departure(&mut self, now: Instant, copy: Peer, may_wait: bool) -> Instant {
        self.queries = self.queries.saturating_add(1);
        let machine = may_wait.then(|| self.cluster.host(copy)).flatten();
        let Some(machine) = machine.filter(|it| Some(*it) != self.cluster.host(self.me)) else {
            self.release(now, copy);
            return now;
        };
        now.max(*self.departures.entry(machine).or_insert(now + LINGER))
    }

    /// Has all the queries for this copy's machine sent at the next flush.
    pub(super) fn release(&mut self, now: Instant, copy: Peer) {
        if self.is_on || !self.departures.is_empty() {
            self.departures.extend(self.cluster.host(copy).map(|machine| (machine, now)));
        }
    }

    pub(super) fn release_due(&mut self, now: Instant) {
        self.departures.retain(|_, departure| now < *departure);
    }

    pub(super) fn holds(&self, copy: Peer) -> bool {
        !self.departures.is_empty()
            && self.cluster.host(copy).is_some_and(|it| self.departures.contains_key(&it))
    }

    pub(super) fn wake_at(&self) -> Instant {
        self.departures.values().copied().min().unwrap_or(Instant::NEVER)
    }
}
