//! When a request is sent again, where, and what its caller is told in the end.
//!
//! - Every send of a ticket has the same id, so it takes effect once. A write that has no id is
//!   not sent again once it may have run. An import's recipe is its id.
//! - A plain write stays in the region it first went to, as only that region remembers its id.
//! - A refusal speaks only of the send that it answers. Once any send may have run, no later
//!   error says otherwise.

use std::sync::Arc;
use std::time::Duration;

use meridian_api::has_effect;
use meridian_model::api::{Call, CallResponse, Code, Error, Reply};
use meridian_model::limits;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::PreparedRequest;
use crate::hedge::{HedgeKind, Hedger};
use crate::link::GatewayLink;
use crate::routes::RegionRoutes;

/// A gateway is told to finish this much early at most, so that its answer arrives in time.
const MARGIN: Duration = Duration::from_millis(200);
/// For a refusal that has no hint.
pub(crate) const DEFAULT_HINT: Duration = Duration::from_millis(50);
/// A refusal with a hint this short is waited out once, before another gateway is tried.
const BRIEF_HINT: Duration = Duration::from_millis(100);

pub(crate) async fn deliver(
    routes: &RegionRoutes,
    hedger: &Hedger,
    ticket: &mut PreparedRequest,
) -> Result<CallResponse, Error> {
    let timeout = ticket.request.timeout.min(limits::TIMEOUT);
    let deadline = Instant::now() + timeout;
    let settling = ticket.may_have_run;
    let mut delivery = RetryLoop {
        routes,
        hedger: Some(hedger),
        ticket,
        last_call: deadline - MARGIN.min(timeout / 10),
        detours: 0,
        overloads: 0,
        refusals: Vec::new(),
        failure: None,
    };
    let error = match timeout_at(deadline, delivery.run()).await {
        Ok(Ok(response)) => return Ok(response),
        Ok(Err(error)) => error,
        Err(_) => delivery.failure.unwrap_or_else(no_answer),
    };
    Err(match error.code {
        // The id has been forgotten, so there is no point in trying to settle it again.
        Code::TooOld if settling => error,
        _ if ticket.may_have_run => in_doubt(&error),
        Code::Unknown => Error { code: Code::Unavailable, ..error },
        _ => error,
    })
}

/// For an error of a request that an earlier send may have run.
pub(crate) fn in_doubt(error: &Error) -> Error {
    Error::new(Code::Unknown, format!("it may yet take effect: {}", error.message))
}

/// No other gateway would say otherwise.
pub(crate) fn is_denial(error: &Error) -> bool {
    matches!(error.code, Code::Unauthenticated | Code::Forbidden)
}

pub(crate) fn no_answer() -> Error {
    Error::new(Code::Unavailable, "no gateway answered in time")
}

struct RetryLoop<'a> {
    routes: &'a RegionRoutes,
    /// Until it has been hedged. Once is enough, in case it is the call that stalls gateways.
    hedger: Option<&'a Hedger>,
    ticket: &'a mut PreparedRequest,
    /// Nothing is sent after this, and gateways are told to answer by it.
    last_call: Instant,
    /// How many times it has turned to the next region.
    detours: usize,
    /// How many times it has been refused for overload. Each doubles the wait.
    overloads: u32,
    /// The gateways that have refused it, each with the time at which to ask it again.
    refusals: Vec<(Arc<str>, Instant)>,
    /// Why the latest try failed.
    failure: Option<Error>,
}

impl RetryLoop<'_> {
    async fn run(&mut self) -> Result<CallResponse, Error> {
        loop {
            let ticket = &*self.ticket;
            if ticket.may_have_run && !ticket.is_idempotent() {
                let unsafe_resend = || Error::invalid("without an id it cannot be sent again");
                return Err(self.failure.take().unwrap_or_else(unsafe_resend));
            }
            let plain = matches!(ticket.request.call, Call::Write { .. } | Call::Writes { .. });
            let link = self.routes.link(ticket.gateway().filter(|_| plain), self.detours)?;
            let now = Instant::now();
            let due = self.due(&link).map_or(now, |due| due.max(now));
            if due >= self.last_call {
                return Err(self.failure.take().unwrap_or_else(no_answer));
            } else if due > now {
                sleep_until(due).await;
                continue;
            }
            match self.send(&link).await {
                Ok(Err(error)) if error.code.is_refusal() || error.code == Code::Unknown => {
                    self.refused(&link, &error);
                    self.failure = Some(error);
                }
                Ok(answer) => return answer,
                Err(denial) if is_denial(&denial) => return Err(denial),
                Err(broken) => self.failure = Some(broken),
            }
        }
    }

    /// The outer error is the link's, and the inner one the gateway's.
    async fn send(&mut self, link: &GatewayLink) -> Result<Result<CallResponse, Error>, Error> {
        let room = link.reserve().await?;
        let ticket = &mut *self.ticket;
        let left = self.last_call.saturating_duration_since(Instant::now());
        let answer = match room.send(&ticket.request, left) {
            Ok(answer) => answer,
            Err(error) if error.code == Code::Invalid => return Ok(Err(error)),
            Err(closed) => return Err(closed),
        };
        // Recorded before waiting, since this future may be dropped at any moment.
        let had_run = ticket.may_have_run;
        ticket.may_have_run = has_effect(&ticket.request.call);
        ticket.sends += 1;
        ticket.gateway = Some(link.address().clone());
        let answer = match self.hedger.zip(HedgeKind::of(&ticket.request.call)) {
            Some((hedger, kind)) => {
                hedger.wait(self.routes, link, (kind, &ticket.request), answer).await
            }
            None => Some(answer.await),
        };
        let Some(answer) = answer.transpose()? else {
            self.hedger = None;
            return Err(no_answer());
        };
        let leaves_no_doubt = match &answer {
            // Each write's result says what this send did.
            Ok(response) => matches!(response.reply, Reply::Writes(_)),
            Err(error) => error.code != Code::Unknown,
        };
        if leaves_no_doubt {
            ticket.may_have_run = had_run;
        }
        Ok(answer)
    }

    fn due(&self, link: &GatewayLink) -> Option<Instant> {
        self.refusals.iter().find(|(address, _)| address == link.address()).map(|(_, due)| *due)
    }

    /// An overloaded gateway is waited for: taking the load elsewhere would only spread it.
    fn refused(&mut self, link: &GatewayLink, error: &Error) {
        let hint = error.retry_after.unwrap_or(DEFAULT_HINT).max(Duration::from_millis(1));
        self.overloads += u32::from(error.code == Code::Overloaded);
        let hint = hint.saturating_mul(1 << self.overloads.saturating_sub(1).min(4));
        let passing = hint <= BRIEF_HINT && self.due(link).is_none();
        let now = Instant::now();
        let stay = error.code == Code::Overloaded || passing || now >= self.last_call;
        if !stay && !self.routes.leave(link) {
            self.detours += 1;
        }
        // Jitter keeps callers that were refused together from coming back together.
        let due = now + hint.mul_f32(rand::random_range(1.0..1.25));
        self.refusals.retain(|(address, _)| address != link.address());
        self.refusals.push((link.address().clone(), due));
    }
}
