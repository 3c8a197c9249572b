//! What a judge remembers of each transaction, for its resends.
//!
//! It is a function of the verdicts alone, so a judge that copies rulings has the same table as one
//! that makes them.

use bytes::Bytes;
use meridian_model::api::Stamp;
use meridian_model::{LogTime, Outcome, Position, codec};
use meridian_protocol::records::Verdict;
use meridian_protocol::status::IdsStatus;
use meridian_protocol::{Denial, Ticket};
use meridian_replication::{Memory, Refusals, Sessions, Weighed};
use serde::{Deserialize, Serialize};

/// The memory of a box and of a buffer, without what is in the buffer.
const BOX_BYTES: usize = 48;

/// Nearly every transaction commits, and is then remembered in a few bytes.
#[derive(Debug, Serialize, Deserialize)]
enum Ending {
    Committed(Position),
    /// The encoding of any other result, [abridged](Outcome::abridged).
    Other(Box<Bytes>),
}

impl Ending {
    /// `None` for a denial that leaves the id free, to be sent again.
    fn of(result: Result<&Outcome, &Denial>) -> Option<Self> {
        let result = match result {
            Ok(Outcome::Committed { position }) => return Some(Self::Committed(*position)),
            Ok(outcome) => Ok(outcome.abridged()),
            Err(Denial::TooLarge) => Err(Denial::TooLarge),
            Err(_) => return None,
        };
        Some(Self::Other(Box::new(codec::encode(&result))))
    }

    fn result(&self) -> Result<Outcome, Denial> {
        match self {
            Self::Committed(position) => Ok(Outcome::Committed { position: *position }),
            Self::Other(bytes) => codec::decode(bytes).expect("`of` encoded it"),
        }
    }
}

impl Weighed for Ending {
    fn weight(&self) -> usize {
        match self {
            Self::Committed(_) => 0,
            Self::Other(bytes) => BOX_BYTES + bytes.len(),
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    sessions: Sessions<Ending>,
    refusals: Refusals,
}

impl Outcomes {
    /// The answer for a request whose id has been used before. `None` if it is to be judged.
    pub(crate) fn recall(&self, stamp: &Stamp) -> Option<Result<Outcome, Denial>> {
        match self.sessions.recall(stamp) {
            Memory::New => None,
            Memory::Seen(first) => Some(first.result()),
            Memory::Reused => Some(Err(Denial::IdReused)),
            Memory::TooOld => Some(Err(Denial::TooOld)),
        }
    }

    /// Whether a new request may be given this result. It may not if that cannot be remembered.
    pub(crate) fn admits(
        &self,
        stamp: &Stamp,
        ticket: Ticket,
        result: Result<&Outcome, &Denial>,
    ) -> bool {
        !self.refusals.covers(stamp, ticket)
            && Ending::of(result).is_none_or(|ending| self.sessions.has_room(stamp, &ending))
    }

    pub(crate) fn learn(&mut self, time: LogTime, verdict: &Verdict) {
        let Verdict { position, caller, stamp, result, .. } = verdict;
        let is_first = match result {
            Ok(outcome) => outcome.position() == *position,
            Err(Denial::OverQuota) => return self.refusals.add(time, stamp, caller.ticket),
            Err(_) => matches!(self.sessions.recall(stamp), Memory::New),
        };
        if is_first && let Some(ending) = Ending::of(result.as_ref()) {
            self.sessions.remember(time, stamp, ending);
        }
    }

    pub(crate) fn sweep(&mut self, time: LogTime) {
        self.sessions.sweep(time);
    }

    /// Of its own encoding, followed by `more`.
    pub(crate) fn start_snapshot(&mut self, more: &impl Serialize) {
        self.sessions.start_snapshot(&(&self.refusals, more));
    }

    pub(crate) fn has_snapshot(&self) -> bool {
        self.sessions.has_snapshot()
    }

    pub(crate) fn continue_snapshot(&mut self, bytes: usize) -> Option<Vec<u8>> {
        self.sessions.continue_snapshot(bytes)
    }

    pub(crate) fn status(&self) -> IdsStatus {
        self.sessions.status()
    }
}
