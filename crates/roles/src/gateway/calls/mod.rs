//! The calls in progress. Each is an [`OpenCall`], which is what all kinds have, and the state
//! machine of its kind.
//!
//! A machine is given [`Event`]s, and acts on the gateway's four parts, which know it only by its
//! [`CallNumber`]. It waits on one part at a time, and its [`Phase`] says which. The [`table`]
//! gives every kind the same deadlines, and the same way to end.

mod arrival;
mod context;
mod held;
mod import;
mod marks;
mod read;
mod stamp;
mod table;
mod transact;
mod verify;
mod watch;
mod watch_values;
mod write;

use std::time::Duration;

use meridian_model::api::{Error, PendingValue, Reply};
use meridian_model::query::KeyFilter;
use meridian_model::{Position, Stripe};
use meridian_protocol::CorrelationId;
use meridian_protocol::turns::TurnSignal;

use self::context::{Context, OpenCall};
pub(super) use self::table::Calls;
use super::log::Logged;
use super::stores::Answer;

/// How often deadlines and resends are looked at, while there is any call in progress.
pub(super) const SWEEP: Duration = Duration::from_millis(20);

/// The reply, or `None` if the call goes on.
type Step = Result<Option<Reply>, Error>;

pub(super) enum Event {
    /// The call is new, or what it awaited of the region may have come, or a shard that it was
    /// asking has gone. It checks the region afresh.
    Start,
    /// Its permit has been given the claim that it queued with.
    Admitted,
    Answer(CorrelationId, Answer),
    /// A change may match its filter. None does through this position.
    Changed(Position),
    Logged(Logged),
    Signal(TurnSignal),
    /// A chain's values, from a hub that had certified through this position.
    Pending(Vec<PendingValue>, Position),
    /// No signal will come in time.
    WaitOver,
    /// Some pause of blind writers has ended early.
    PauseEnded,
    /// This is its last chance to answer. A call that is queued or has been submitted is not given
    /// it.
    TimedOut,
}

/// What a call is waiting for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Region,
    Admission,
    Stores,
    /// The answer to this submission, which may therefore have taken effect.
    Log(CorrelationId),
    /// Its turn on a hot field, or the end of a pause.
    Turn,
    /// A change on the stream's tail.
    Tail,
}

trait Machine: Send {
    /// An event that does not fit the call's state is ignored, since peers repeat themselves.
    fn step(&mut self, event: Event, cx: &mut Context) -> Step;

    fn phase(&self) -> Phase;

    /// Cancels whatever its state has outstanding with the stores or the log.
    fn stop(&self, cx: &mut Context);

    /// Whether it changes data, and so is wanted even once its caller has gone.
    fn is_change(&self) -> bool {
        false
    }

    /// If the watchdog follows this kind of call: its stripe, or `None` for the sequencer.
    fn log_group(&self) -> Option<Option<Stripe>> {
        None
    }

    /// If it follows the stream: its filter, and the position that it has come to.
    fn subscription(&self) -> Option<(&KeyFilter, Position)> {
        None
    }
}
