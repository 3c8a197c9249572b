//! The gateway's side of turns. A transaction on a hot field may wait twice: for entry before it is
//! submitted, and in the field's wait queue after it is rejected. A pipelined read waits once it
//! has its snapshot. The sequencer's leader ends each wait with a signal.
//!
//! Every wait also has a time limit, and ends if that leader is replaced. The call then goes on as
//! if the field were cold.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::api::PendingValue;
use meridian_model::query::Cell;
use meridian_model::{Instant, Key, Peer, Position, Value, cost};
use meridian_protocol::turns::{TurnRequest, WaitQueueId};
use meridian_protocol::{CorrelationId, Effect, LeaderHint, Message, SendTo};

use super::Log;
use crate::gateway::CallNumber;
use crate::gateway::region::RegionState;

const REMEMBERED_OFFERS: usize = 256;
/// The most that the cells of one may cost.
const OFFER_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct Turns {
    /// The calls that have requested or claimed a turn, or are paused. One that has claimed a turn
    /// does not wait until it is rejected.
    pub(super) expecting: BTreeMap<CorrelationId, (CallNumber, Option<TurnWait>)>,
    requests: Vec<TurnRequest>,
    announced_reads: Vec<(TurnRequest, Vec<PendingValue>)>,
    /// The last readers who were given pending values, and have sent no link.
    offered: VecDeque<Offer>,
}

/// A reader has been given pending values of an entity.
pub(crate) struct Offer {
    pub wait_queue: WaitQueueId,
    pub entity: Key,
    /// Its snapshot, and a few small cells of the entity there. Its link may need no other pre-read.
    pub position: Position,
    pub cells: Vec<Cell>,
}

pub(super) struct TurnWait {
    /// The leader that is to send the signal.
    coordinator: Option<LeaderHint>,
    until: Instant,
}

impl Log {
    pub(crate) fn request_turn(&mut self, request: TurnRequest) {
        self.turns.requests.push(request);
    }

    pub(crate) fn request_link(&mut self, request: TurnRequest, announced: &[PendingValue]) {
        match announced {
            [] => self.request_turn(request),
            _ => self.turns.announced_reads.push((request, announced.to_vec())),
        }
    }

    /// Has a call wait for a signal with this `id`, but no longer than `until`.
    pub(crate) fn await_signal(
        &mut self,
        call: CallNumber,
        id: CorrelationId,
        until: Instant,
        view: &RegionState,
    ) {
        let wait = TurnWait { coordinator: view.leader(None), until };
        self.turns.expecting.insert(id, (call, Some(wait)));
    }

    /// The call that expects signals with this `id`.
    pub(crate) fn expecting(&self, id: CorrelationId) -> Option<CallNumber> {
        self.turns.expecting.get(&id).map(|(call, _)| *call)
    }

    /// The calls that wait for a signal, or for a pause to end.
    pub(crate) fn awaiting_turns(&self) -> Vec<CallNumber> {
        self.turns
            .expecting
            .values()
            .filter_map(|(call, wait)| wait.as_ref().map(|_| *call))
            .collect()
    }

    /// Forgets the pauses that have ended, and returns the calls whose waits no signal will end in
    /// time.
    pub(crate) fn overdue_turns(&mut self, now: Instant, view: &RegionState) -> Vec<CallNumber> {
        self.pauses.expire(now);
        let is_over = |wait: &TurnWait| now >= wait.until || wait.coordinator != view.leader(None);
        let overdue =
            self.turns.expecting.values().filter(|(_, it)| it.as_ref().is_some_and(is_over));
        overdue.map(|(call, _)| *call).collect()
    }

    pub(crate) fn remember_offer(&mut self, mut offer: Offer) {
        let mut bytes = 0;
        offer.cells.retain(|cell| {
            bytes += cost::attribute(&cell.attribute, cell.value.as_ref().map(Value::as_ref));
            bytes <= OFFER_BYTES
        });
        offer.cells.shrink_to_fit();
        self.turns.offered.push_front(offer);
        self.turns.offered.truncate(REMEMBERED_OFFERS);
    }

    /// An offer's cells may be values that a replaced log has lost.
    pub(crate) fn forget_offers(&mut self) {
        self.turns.offered.clear();
    }

    /// An offer in this queue that no link has followed yet: one from where the link has `read`, or else
    /// the newest.
    pub(crate) fn take_offer(
        &mut self,
        wait_queue: WaitQueueId,
        read: Option<Position>,
    ) -> Option<Offer> {
        let offers =
            self.turns.offered.iter().zip(0..).filter(|(it, _)| it.wait_queue == wait_queue);
        let (_, at) = offers.min_by_key(|(it, _)| Some(it.position) != read)?;
        self.turns.offered.remove(at)
    }

    pub(crate) fn flush_turns(&mut self, coordinator: Option<Peer>, effects: &mut Vec<Effect>) {
        let requests = std::mem::take(&mut self.turns.requests);
        if let Some(coordinator) = coordinator.filter(|_| !requests.is_empty()) {
            effects.send(coordinator, Message::TurnRequests(requests));
        }
        let reads = std::mem::take(&mut self.turns.announced_reads);
        if let Some(coordinator) = coordinator.filter(|_| !reads.is_empty()) {
            effects.send(coordinator, Message::AnnouncedReads(reads));
        }
    }
}
