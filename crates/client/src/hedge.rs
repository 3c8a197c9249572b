//! Hedging: moves a read or a transaction off a gateway that has stalled, within milliseconds.
//!
//! When a call is slow, compared with this client's recent calls, its gateway is pinged. A pong
//! means that the delay lies behind the gateway, where any other gateway would meet it too. If no
//! pong comes in the time of a few reads, a second gateway is dialled, and the client goes on with
//! whichever answers first. So a client never moves because it ran late itself, nor to a gateway
//! that is no better. An overloaded gateway is not even pinged: it is slow, and so are the others.
//!
//! Plain writes and watches are never hedged. They finish on the link that they have, and later
//! ones use the new link.

use std::future::pending;
use std::pin::pin;
use std::sync::Mutex;
use std::time::Duration;

use meridian_model::api::{Call, CallRequest, Error};
use meridian_model::cost;
use tokio::time::{Instant, sleep, timeout};

use crate::link::{GatewayAnswer, GatewayLink, PingResult};
use crate::lock;
use crate::routes::RegionRoutes;

/// Added to every hedging delay, however steady the latency has been. Timers are no finer.
const MARGIN: Duration = Duration::from_millis(2);
/// A stalled gateway is given the time of this many reads before another is dialled. A dial takes
/// as many round trips, and its TLS handshake costs both ends as much as a dozen calls.
const GRACE_READS: u32 = 3;
const MIN_GRACE: Duration = Duration::from_millis(10);
const MAX_GRACE: Duration = Duration::from_millis(50);
/// The budget for hedging, so that it cannot feed an overload: one dial for this many calls that
/// have been served. A refusal earns nothing.
const CALLS_PER_DIAL: u32 = 50;
/// A move sends again all that the stalled gateway has yet to answer, so each of those costs this many.
const CALLS_PER_RESEND: u32 = 10;
/// The budget starts with this many dials, and never holds more.
const MAX_SAVED_DIALS: u32 = 3;

/// The kinds of call whose latencies are tracked separately.
#[derive(Clone, Copy)]
pub(crate) enum HedgeKind {
    Read,
    PipelinedRead,
    Query,
    Transaction,
}

impl HedgeKind {
    /// `None` for a call that is not hedged.
    pub(crate) fn of(call: &Call) -> Option<Self> {
        match call {
            Call::Read { .. } => Some(Self::Read),
            Call::PipelinedRead { .. } => Some(Self::PipelinedRead),
            Call::Search { .. } | Call::History { .. } | Call::Scan { .. } => Some(Self::Query),
            Call::Transact { idempotency_key, .. } => {
                idempotency_key.as_ref().map(|_| Self::Transaction)
            }
            Call::Write { .. } | Call::Writes { .. } => None,
            Call::Events { .. } | Call::Verify { .. } | Call::Import { .. } | Call::Stamp => None,
        }
    }
}

/// One client's recent latencies, and its budget for hedging.
#[derive(Default)]
pub(crate) struct Hedger(Mutex<HedgerState>);

#[derive(Default)]
struct HedgerState {
    /// Indexed by [`HedgeKind`].
    latencies: [RecentLatencies; 4],
    /// The calls that must yet be served to pay for past dials and moves.
    debt: u32,
}

impl Hedger {
    /// Waits for the answer to a request that has just been sent on `link`. `None` means that the
    /// client has moved to another gateway, and should send it there.
    pub(crate) async fn wait(
        &self,
        routes: &RegionRoutes,
        link: &GatewayLink,
        (kind, request): (HedgeKind, &CallRequest),
        answer: impl Future<Output = Result<GatewayAnswer, Error>>,
    ) -> Option<Result<GatewayAnswer, Error>> {
        let (sent, hedge_after) = (Instant::now(), self.timeout(kind));
        let mut answer = pin!(answer);
        let answer = match timeout(hedge_after, &mut answer).await {
            Ok(answer) => answer,
            // A ping would wait behind the request itself, which is also costly to send twice.
            Err(_) if request.call.memory() >= cost::HEAVY => answer.await,
            Err(_) => tokio::select! {
                biased;
                answer = answer => answer,
                // Boxed, to keep the future small for the calls that are on time.
                () = Box::pin(self.leave_if_stalled(routes, link, hedge_after)) => return None,
            },
        };
        let mut state = lock(&self.0);
        // A refusal comes at once, and says nothing of how long a call that is served takes.
        if !matches!(&answer, Ok(Err(error)) if error.code.is_refusal()) {
            state.latencies[kind as usize].record(sent.elapsed());
        }
        state.debt = state.debt.saturating_sub(matches!(answer, Ok(Ok(_))).into());
        Some(answer)
    }

    /// Returns once the client has left the gateway. It pings less and less often, since a call may
    /// be held for seconds on purpose.
    async fn leave_if_stalled(
        &self,
        routes: &RegionRoutes,
        link: &GatewayLink,
        mut pause: Duration,
    ) {
        while link.is_overloaded() || self.probe(routes, link).await == PingResult::Answered {
            pause *= 2;
            sleep(pause).await;
        }
    }

    async fn probe(&self, routes: &RegionRoutes, link: &GatewayLink) -> PingResult {
        let is_first = link.ping();
        // Of the calls that share a link, the one that sent the ping dials for all.
        let second_try = async {
            if is_first {
                sleep(self.grace_period()).await;
                self.try_another(routes, link).await;
            }
            pending().await
        };
        tokio::select! {
            biased;
            result = link.probe_result() => result,
            never = second_try => never,
        }
    }

    /// Dropping this future closes the new connection.
    async fn try_another(&self, routes: &RegionRoutes, stalled: &GatewayLink) {
        while routes.is_current(stalled) {
            let Some(spare) = routes.dial_another(stalled, || self.try_spend_dial()) else {
                return;
            };
            if spare.reserve().await.is_ok() {
                routes.switch(stalled, spare);
                // The dial has paid for a few.
                let resends = CALLS_PER_RESEND * stalled.unanswered() as u32;
                lock(&self.0).debt += resends.saturating_sub(CALLS_PER_DIAL);
            }
        }
        stalled.abandon();
    }

    fn timeout(&self, kind: HedgeKind) -> Duration {
        lock(&self.0).latencies[kind as usize].limit()
    }

    fn grace_period(&self) -> Duration {
        (GRACE_READS * self.timeout(HedgeKind::Read)).clamp(MIN_GRACE, MAX_GRACE)
    }

    fn try_spend_dial(&self) -> bool {
        let debt = &mut lock(&self.0).debt;
        let can_pay = *debt + CALLS_PER_DIAL <= MAX_SAVED_DIALS * CALLS_PER_DIAL;
        *debt += if can_pay { CALLS_PER_DIAL } else { 0 };
        can_pay
    }
}

/// The latest few, newest first. They start at zero, which costs a new client a few pings.
#[derive(Default)]
struct RecentLatencies([u16; 8]);

impl RecentLatencies {
    const UNIT: Duration = Duration::from_micros(100);

    fn record(&mut self, took: Duration) {
        self.0.rotate_right(1);
        self.0[0] = u16::try_from(took.as_micros() / Self::UNIT.as_micros()).unwrap_or(u16::MAX);
    }

    /// The upper quartile plus the interquartile range. TCP's mean and deviation would not do: one
    /// transaction that waited seconds for its turn would delay hedging for the next dozen.
    fn limit(&self) -> Duration {
        let mut sorted = self.0;
        sorted.sort_unstable();
        let [_, _, lower, _, _, upper, _, _] = sorted.map(u32::from);
        Self::UNIT * (upper + (upper - lower)) + MARGIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit_after(millis: [u64; 8]) -> Duration {
        let mut latencies = RecentLatencies::default();
        millis.into_iter().for_each(|took| latencies.record(Duration::from_millis(took)));
        latencies.limit() - MARGIN
    }

    #[test]
    fn the_limit_follows_the_spread_and_ignores_outliers() {
        assert_eq!(limit_after([50; 8]).as_millis(), 50);
        assert_eq!(limit_after([50, 4_000, 50, 50, 50, 50, 60_000, 50]).as_millis(), 50);
        assert_eq!(limit_after([40, 60, 40, 60, 40, 60, 40, 60]).as_millis(), 80);
    }
}
