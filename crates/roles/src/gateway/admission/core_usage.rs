//! What a gateway sees of the [cores](meridian_flow::Shared::Cores): the work that it has served, how
//! much of the time its thread runs or waits to, and how long a usual get takes.
//!
//! A get needs almost no work and crosses no wide-area link. So its time is that of waiting for
//! threads, and for a store to catch up, which is just what a transaction suffers.

use std::time::Duration;

use meridian_flow::{BusyShare, ByClass, Claim, Meter, ROUND, Resource, Round, Shared, Usage};
use meridian_model::Instant;
use meridian_protocol::CoresUsage;

#[derive(Default)]
pub(super) struct CoreUsage {
    pub(super) thread: BusyShare,
    served: ByClass<Meter>,
    /// How long each of this round's light gets took.
    pub(super) gets: Vec<Duration>,
    /// How long the usual one took in the round before.
    earlier_get: Option<Duration>,
    /// The longest that a connection has waited for its turn in this round.
    pub(super) unread: Duration,
    /// The part of its timeout that each of this round's light changes took, and their latest mean.
    pub(super) changes: Vec<f64>,
    timeout_taken: f64,
    round_began: Instant,
}

impl CoreUsage {
    pub(super) fn on_served(&mut self, claim: &Claim) {
        self.served[claim.class() as usize].add(claim.amount(Resource::Shared(Shared::Cores)));
    }

    /// Ends the round that was `due` to end then. Returns what the hubs and the shedder are to know of it.
    pub(super) fn end_round(&mut self, now: Instant, due: Instant) -> (CoresUsage, Round) {
        self.gets.sort_unstable();
        let usual = self.gets.get(self.gets.len() / 2).copied();
        self.gets.clear();
        // Busy stores answer in lumps, so one round without an answer does not show that the queue has gone.
        let usual = usual.or(std::mem::replace(&mut self.earlier_get, usual)).unwrap_or_default();
        self.timeout_taken = match self.changes.len() {
            0 => self.timeout_taken / 2.0,
            count => self.changes.drain(..).sum::<f64>() / count as f64,
        };
        let served = self.served.each_mut().map(|it| it.take(now, Duration::ZERO).done);
        let Usage { busy, queue, .. } = Usage::new(0.0, self.thread.get(), usual.max(now - due));
        let cores = CoresUsage { served, busy, queue };
        let total = cores.total();
        let round = Round {
            length: (now - std::mem::replace(&mut self.round_began, now)).max(ROUND / 2),
            served_per_s: total.done.into(),
            at_cores: total.queued_only_if_saturated().queue + std::mem::take(&mut self.unread),
            timeout_taken: if total.is_saturated() { self.timeout_taken } else { 0.0 },
            ..Round::default()
        };
        (cores, round)
    }
}
