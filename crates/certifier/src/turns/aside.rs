//! Those who would write a field without having read it, while they make way for a turn.
//!
//! They cannot beat each other, so they all go at once, and none is ever refused.

use std::time::Duration;

use meridian_model::Instant;
use meridian_protocol::Ticket;
use meridian_protocol::turns::{Cue, Knock};

use super::Cues;

/// The longest that one waits. It is never more than a third of its caller's patience.
const LIMIT: Duration = Duration::from_millis(300);
/// With this many, they go at once.
const MOST: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Aside {
    callers: Vec<(u16, Ticket)>,
    due: Option<Instant>,
}

impl Aside {
    pub(super) fn is_empty(&self) -> bool {
        self.callers.is_empty()
    }

    /// When they must go, whatever becomes of the turn.
    pub(super) fn due(&self) -> Instant {
        self.due.unwrap_or(Instant::NEVER)
    }

    pub(super) fn join(&mut self, now: Instant, gateway: u16, knock: &Knock) {
        self.callers.push((gateway, knock.ticket));
        let wait =
            if self.callers.len() < MOST { LIMIT.min(knock.patience / 3) } else { Duration::ZERO };
        self.due = Some(self.due().min(now + wait));
    }

    pub(super) fn let_in(&mut self, cues: &mut Cues) {
        let callers = std::mem::take(self).callers.into_iter();
        cues.extend(callers.map(|(gateway, ticket)| (gateway, ticket, Cue::Enter(None))));
    }
}
