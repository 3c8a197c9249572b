//! What a gateway sees of the [cores](meridian_flow::Shared::Cores): the work that it has served, how
//! much of the time its thread runs or waits to, and how long a usual get takes.
//!
//! A get needs almost no work and crosses no wide-area link. So its time is that of waiting for
//! threads, and for a store to catch up, which is just what a transaction suffers.

use std::time::Duration;

use meridian_flow::{BusyShare, ByClass, Claim, Meter, Resource, Shared, Usage};
use meridian_model::Instant;
use meridian_protocol::CoresUsage;

#[derive(Default)]
pub(super) struct CoreUsage {
    pub(super) thread: BusyShare,
    served: ByClass<Meter>,
    /// How long each of this round's light gets took.
    pub(super) gets: Vec<Duration>,
}

impl CoreUsage {
    pub(super) fn on_served(&mut self, claim: &Claim) {
        self.served[claim.class() as usize].add(claim.amount(Resource::Shared(Shared::Cores)));
    }

    /// Ends the round that was `due` to end then.
    pub(super) fn end_round(&mut self, now: Instant, due: Instant) -> CoresUsage {
        self.gets.sort_unstable();
        let usual = self.gets.get(self.gets.len() / 2).copied().unwrap_or_default();
        self.gets.clear();
        let served = self.served.each_mut().map(|it| it.take(now, Duration::ZERO).done);
        let Usage { busy, queue, .. } = Usage::new(0.0, self.thread.get(), usual.max(now - due));
        CoresUsage { served, busy, queue }
    }
}
