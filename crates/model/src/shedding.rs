//! The rule by which a gateway and its clients both decide whether a call is shed.
//!
//! A busy gateway puts a [`Level`] on each answer. A client draws a number for each call, keeps the call
//! back if the level sheds that draw, and otherwise sends the draw with it. The gateway applies its
//! current level to the same draw, so no call is thinned twice. It draws for a caller that does not.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use crate::api::{Call, Code, Error};
use crate::durations;

/// A draw is below this, and a share is at most this.
pub const DRAWS: u16 = 1_000;
/// The resource that the refusal of a shed call names.
pub const RESOURCE: &str = "cores";
/// How long a shed call waits before its second try.
pub const RETRY_AFTER: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// The calls that can be shed, in the order in which they yield.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Write,
    Get,
    /// A transaction's first call. Its later ones are never shed, or the first would have been in vain.
    Transaction,
}

/// Where in a transaction its caller says that a call is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Unmarked,
    First,
    Later,
}

/// As much of a call's kind as its path or its method shows, before it is decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallFamily {
    /// One plain write, or many.
    Write,
    /// A read, a search, a history or a scan.
    Query,
    Transact,
    /// Watches, stamps and operators' calls.
    Other,
}

/// What a caller sends with a call for the sake of shedding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ticket {
    pub stage: Stage,
    pub draw: Option<u16>,
}

/// The thousandths of each [`Priority`] that a busy gateway sheds for one token. An idle gateway has no
/// level. One that is all zeros says only that the gateway is slow because it is busy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Level(pub [u16; Priority::ALL.len()]);

impl Priority {
    pub const ALL: [Self; 3] = [Self::Write, Self::Get, Self::Transaction];

    /// `None` for a call that is never shed.
    pub fn of(family: CallFamily, stage: Stage) -> Option<Self> {
        match (family, stage) {
            (CallFamily::Write, _) => Some(Self::Write),
            (CallFamily::Query, Stage::Unmarked) => Some(Self::Get),
            (CallFamily::Query | CallFamily::Transact, Stage::First) => Some(Self::Transaction),
            (CallFamily::Query | CallFamily::Transact | CallFamily::Other, _) => None,
        }
    }

    /// As [`Self::of`], for a call that has been decoded.
    pub fn of_call(call: &Call, marked: Stage) -> Option<Self> {
        Self::of(CallFamily::of(call), Stage::of(call, marked))
    }
}

impl Stage {
    /// The stage that a call was `marked` with. A transaction that has read nothing is its own first call.
    pub fn of(call: &Call, marked: Self) -> Self {
        match call {
            Call::Transact { transaction: it, .. }
                if marked == Self::Unmarked && it.reads.is_empty() && it.searches.is_empty() =>
            {
                Self::First
            }
            _ => marked,
        }
    }
}

impl CallFamily {
    pub fn of(call: &Call) -> Self {
        match call {
            Call::Write { .. } | Call::Writes { .. } => Self::Write,
            Call::Read { .. }
            | Call::PipelinedRead { .. }
            | Call::Search { .. }
            | Call::History { .. }
            | Call::Scan { .. } => Self::Query,
            Call::Transact { .. } => Self::Transact,
            Call::Events { .. } | Call::Verify { .. } | Call::Import { .. } | Call::Stamp => {
                Self::Other
            }
        }
    }
}

impl Ticket {
    /// Fails if the draw is out of range.
    pub fn new(stage: Stage, draw: Option<u64>) -> Result<Self, Error> {
        if draw.is_some_and(|draw| draw >= DRAWS.into()) {
            return Err(Error::invalid(format!("a draw must be a whole number below {DRAWS}")));
        }
        Ok(Self { stage, draw: draw.map(|draw| draw as u16) })
    }
}

impl Level {
    /// Gives the refusal of a call that is shed. Like any refusal, it speaks only of this one send.
    pub fn admit(self, priority: Option<Priority>, draw: u16) -> Result<(), Error> {
        if priority.is_some_and(|priority| draw < self.0[priority as usize]) {
            let refusal = Error::new(Code::Overloaded, "the region has more work than it can take");
            return Err(refusal.for_lack_of(RESOURCE).retry_after(RETRY_AFTER));
        }
        Ok(())
    }

    /// As [`Self::admit`], at a gateway. It uses its `own_draw` for a caller that has sent none. Each try of such
    /// a caller costs a refusal, so the more is shed, the later it is told to come back.
    pub fn admit_at_gateway(
        self,
        priority: Option<Priority>,
        sent_draw: Option<u16>,
        own_draw: u16,
    ) -> Result<(), Error> {
        let (Some(priority), None) = (priority, sent_draw) else {
            return self.admit(priority, sent_draw.unwrap_or(own_draw));
        };
        let kept = 1.0 - f64::from(self.0[priority as usize]) / f64::from(DRAWS);
        let wait = durations::seconds(RETRY_AFTER.as_secs_f64() / kept.max(0.5).powi(6));
        self.admit(Some(priority), own_draw).map_err(|it| it.retry_after(wait.min(LONGEST_WAIT)))
    }
}

/// As it is sent, such as `400,0,0`.
impl fmt::Display for Level {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [writes, gets, transactions] = self.0;
        write!(out, "{writes},{gets},{transactions}")
    }
}

/// Anything after the third number is skipped, since a later release may add to it.
impl FromStr for Level {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut shares = text.split(',');
        let mut next = || shares.next().unwrap_or_default().parse();
        Ok(Self([next()?, next()?, next()?]))
    }
}
