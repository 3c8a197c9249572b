//! Keeps an overload at the client, where a refusal costs the cluster nothing.
//!
//! To read a call and refuse it takes a gateway about a third of the time of serving it. So at three
//! times its capacity, refusals alone would fill its processor. A refusal therefore gives that kind of
//! call a congestion window, and the client itself refuses what does not fit. The window settles where
//! the gateway refuses one call for every few that it serves, which still shows it the demand.
//!
//! One call at a time is never held back. See `journal/three-times-capacity.md`.

use std::time::Duration;

use meridian_model::api::{Call, Code, Error};
use meridian_model::cost;
use tokio::time::Instant;

/// What a served call adds to the window. A refused one takes away one.
const GROWTH: f32 = 0.125;
/// The window is lifted once nothing has been refused for this long.
const LIFTED_AFTER: Duration = Duration::from_secs(2);
/// Or once a whole window has been served since, and at least this many calls. So a stall leaves none.
const LEAST_RUN: u32 = 32;
/// Held calls are told to come back at the rate that is served, divided by this. The rest is for new ones.
const RETRY_SPACING: u32 = 2;
const LONGEST_HINT: Duration = Duration::from_secs(10);
/// The queues that a cluster allows itself can use up a shorter timeout, and it then refuses nothing.
/// So such a call counts as refused if it runs out of time.
const SHORT_TIMEOUT: Duration = Duration::from_millis(600);
/// Only some calls of a kind need these, so the others must not wait for them.
const NARROW_RESOURCES: [&str; 3] = ["index_apply", "link", "bulk_link"];

/// The calls that come in such numbers that refusing them is costly.
#[derive(Clone, Copy)]
pub(super) enum ThrottledKind {
    Read,
    Write,
    Transaction,
}

impl ThrottledKind {
    pub(super) fn of(call: &Call) -> Option<Self> {
        let kind = match call {
            Call::Read { .. } | Call::PipelinedRead { .. } => Self::Read,
            Call::Write { .. } => Self::Write,
            Call::Transact { .. } => Self::Transaction,
            _ => return None,
        };
        (call.memory() < cost::HEAVY).then_some(kind)
    }
}

/// For one kind of call on one link.
#[derive(Default)]
pub(super) struct Throttle {
    in_flight: u32,
    window: Option<Box<CongestionWindow>>,
}

struct CongestionWindow {
    calls: f32,
    began: Instant,
    /// Since it began, and since the latest refusal.
    served: u32,
    run: u32,
    refusal: Error,
    refused_at: Instant,
    /// When the calls that it has held will all have come back.
    booked_until: Instant,
}

impl Throttle {
    /// Gives the refusal for a call that must not be sent now.
    pub(super) fn check(&mut self) -> Result<(), Error> {
        self.window.take_if(|it| it.refused_at.elapsed() >= LIFTED_AFTER);
        match &mut self.window {
            Some(window) if self.in_flight >= window.calls as u32 => Err(window.hold()),
            _ => Ok(()),
        }
    }

    pub(super) fn on_sent(&mut self) {
        self.in_flight += 1;
    }

    pub(super) fn on_answer<T>(&mut self, answer: &Result<T, Error>, timeout: Duration) {
        let in_flight = self.in_flight as f32;
        self.in_flight -= 1;
        match (answer, &mut self.window) {
            (Ok(_), Some(window)) => {
                window.calls += GROWTH;
                (window.served, window.run) = (window.served.saturating_add(1), window.run + 1);
                self.window.take_if(|it| it.run >= LEAST_RUN.max(it.calls as u32));
            }
            (Err(error), window) if let Some(refusal) = refusal_for(error, timeout) => {
                let window = window.get_or_insert_with(|| CongestionWindow::new(refusal).into());
                window.calls = (window.calls.min(in_flight) - 1.0).max(1.0);
                (window.run, window.refused_at) = (0, Instant::now());
            }
            _ => {}
        }
    }
}

impl CongestionWindow {
    fn new(refusal: Error) -> Self {
        let (now, calls, served, run) = (Instant::now(), f32::INFINITY, 0, 0);
        Self { calls, began: now, served, run, refusal, refused_at: now, booked_until: now }
    }

    fn hold(&mut self) -> Error {
        let now = Instant::now();
        let each = (now - self.began) / self.served.max(self.calls as u32) * RETRY_SPACING;
        let earliest = self.booked_until.max(now + crate::resend::DEFAULT_RETRY_AFTER);
        self.booked_until = (earliest + each).min(now + LONGEST_HINT);
        self.refusal.clone().retry_after(self.booked_until - now)
    }
}

/// What to tell the calls that are held back, if this error shows that there are too many of its kind.
fn refusal_for(error: &Error, timeout: Duration) -> Option<Error> {
    match error.code {
        // Other refusals, as of a hot attribute or a time in the future, name no resource.
        Code::Overloaded if !NARROW_RESOURCES.contains(&error.lacked_resource()?) => {
            Some(error.clone())
        }
        Code::Unknown if timeout < SHORT_TIMEOUT => Some(Error::new(
            Code::Overloaded,
            "the region is too busy to answer within the timeout",
        )),
        _ => None,
    }
}
