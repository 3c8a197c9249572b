//! What a transaction may wait for before it is submitted, if it touches a hot field.
//!
//! One that reads and writes the field asks the sequencer's leader for entry. One that assumes
//! pending values is a link of a chain, and has its place already. One that only writes waits out
//! any pause. No transaction waits for more than one of these.

use std::time::Duration;

use meridian_model::Transaction;
use meridian_model::api::IdempotencyKey;
use meridian_protocol::CorrelationId;
use meridian_protocol::turns::{LONGEST_LINK_WAIT, TurnClaim, TurnRequest, TurnSignal, TurnUse};

use crate::gateway::calls::{Context, Event};
use crate::gateway::log::Offer;

/// A little longer than the leader keeps anyone waiting for entry.
const ENTRY_LIMIT: Duration = Duration::from_millis(400);
/// The longest that a rejection is held, whatever its caller's timeout.
const QUEUE_LIMIT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
pub(super) enum Turn {
    NotRequested,
    /// The transaction is submitted and answered like any other.
    Free,
    /// If it is rejected, its caller waits for a turn.
    Claiming(TurnClaim),
}

#[derive(Clone, Copy)]
pub(super) enum TurnWait {
    Entry(CorrelationId),
    Pause(CorrelationId),
}

impl Turn {
    pub(super) fn claim(self) -> Option<TurnClaim> {
        if let Self::Claiming(claim) = self { Some(claim) } else { None }
    }

    /// Begins the wait that the transaction needs, if it needs one and has had none. A link is given the
    /// `offer` that it follows.
    pub(super) fn request(
        &mut self,
        key: Option<&IdempotencyKey>,
        transaction: &Transaction,
        offer: &mut Option<Offer>,
        cx: &mut Context,
    ) -> Option<TurnWait> {
        let Self::NotRequested = self else { return None };
        let time_left = cx.time_left();
        let await_pause = |cx: &mut Context| {
            let end = cx.log.pauses().end_for_transaction(transaction)?;
            Some(TurnWait::Pause(cx.await_pause(end)))
        };
        let writable = cx.call.permit.writable();
        if let Some(wait_queue) = cx.log.hot_fields().queue_of_link(transaction, writable) {
            let timeout_ms = time_left.min(LONGEST_LINK_WAIT).as_millis() as u16;
            *self = Self::Claiming(TurnClaim { wait_queue, turn: TurnUse::None, timeout_ms });
            // Anybody can call a value pending, and would then be a blind writer that no pause stops.
            *offer = cx.log.take_offer(wait_queue, transaction.positions().max());
            // The leader may hold it until its turn, so its wait says nothing of the log.
            cx.call.is_slow |= offer.is_some();
            return if offer.is_some() { None } else { await_pause(cx) };
        }
        let Some((wait_queue, read)) =
            cx.log.hot_fields().queue_of_transaction(cx.now, transaction)
        else {
            return await_pause(cx);
        };
        let id = cx.log.spare_id();
        cx.log.request_turn(TurnRequest {
            correlation_id: id,
            wait_queue,
            read,
            idempotency_key: key.cloned(),
            timeout: time_left.min(QUEUE_LIMIT),
            is_for_read: false,
        });
        cx.await_turn(id, cx.now + ENTRY_LIMIT);
        Some(TurnWait::Entry(id))
    }
}

/// Whether its reads are seconds old. A full queue does not refuse such a transaction. It may be the resend
/// of one whose outcome is unknown, which only a verdict settles. It has surely been overtaken, so it spoils
/// no turn, and it claims none.
pub(super) fn is_old(transaction: &Transaction, cx: &Context) -> bool {
    transaction.positions().all(|read| read < cx.region.view().fresh_from())
}

impl TurnWait {
    /// How the transaction stands, if this event ends its wait.
    pub(super) fn step(
        self,
        event: Event,
        transaction: &Transaction,
        cx: &mut Context,
    ) -> Option<Turn> {
        match (self, event) {
            (_, Event::WaitOver | Event::Signal(TurnSignal::Full(_))) => Some(Turn::Free),
            (Self::Pause(_), Event::PauseEnded) => {
                cx.log.pauses().end_for_transaction(transaction).is_none().then_some(Turn::Free)
            }
            (Self::Entry(_), Event::Signal(TurnSignal::Enter(claim))) => {
                Some(claim.map_or(Turn::Free, Turn::Claiming))
            }
            (Self::Entry(id), Event::Signal(TurnSignal::Wait(longer))) => {
                cx.await_turn(id, cx.now + longer.min(QUEUE_LIMIT) + ENTRY_LIMIT);
                None
            }
            _ => None,
        }
    }
}
