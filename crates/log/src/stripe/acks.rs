//! The writes that wait for their ack, by stripe offset, and the responses that wait to be sent.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::api::Ack;
use meridian_model::{BatchNumber, LogPoint, Peer, Region, StripeOffset};
use meridian_protocol::records::BatchRun;
use meridian_protocol::{
    AppendResult, CorrelationId, DenialReason, Effect, Message, Seal, SendTo, WriteAck,
};

use super::locator::position_in;

/// Writes and resends are refused while this many wait for the same kind of ack.
const MAX_WAITERS: usize = 200_000;
const MAX_DENIALS: usize = 1 << 14;
/// The most memory that both queues take, with half-empty B-tree nodes.
#[expect(clippy::disallowed_methods, reason = "it only goes into the sum of a node's memory")]
pub(super) const BYTES: usize = 4 * MAX_WAITERS * size_of::<(StripeOffset, AckWaiter)>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct AckWaiter {
    pub gateway: Peer,
    pub correlation_id: CorrelationId,
}

impl AckWaiter {
    pub(super) fn new(gateway: Peer, correlation_id: CorrelationId) -> Self {
        Self { gateway, correlation_id }
    }
}

type AckQueue = BTreeSet<(StripeOffset, AckWaiter)>;

#[derive(Debug, Default)]
pub(super) struct PendingAcks {
    regional: AckQueue,
    global: AckQueue,
    /// By the batch that must be folded first: see [`super::too_old`].
    too_old: BTreeSet<(BatchNumber, AckWaiter)>,
    outbox: BTreeMap<Peer, Vec<AppendResult>>,
}

impl PendingAcks {
    pub(super) fn len(&self) -> usize {
        self.regional.len() + self.global.len() + self.too_old.len()
    }

    pub(super) fn is_full(&self, ack: Ack) -> bool {
        MAX_WAITERS <= if ack == Ack::Regional { self.regional.len() } else { self.global.len() }
    }

    pub(super) fn awaits_seal(&self) -> bool {
        !self.regional.is_empty()
    }

    pub(super) fn first_awaiting_seal(&self) -> Option<StripeOffset> {
        self.regional.first().map(|(offset, _)| *offset)
    }

    pub(super) fn wait(&mut self, waiter: AckWaiter, ack: Ack, offset: StripeOffset) {
        let queue = if ack == Ack::Regional { &mut self.regional } else { &mut self.global };
        queue.insert((offset, waiter));
    }

    /// Past the limit it is not answered, and its gateway sends it again.
    pub(super) fn deny_once_folded(&mut self, waiter: AckWaiter, batch: BatchNumber) {
        if self.too_old.len() < MAX_DENIALS {
            self.too_old.insert((batch, waiter));
        }
    }

    pub(super) fn forget_waiters(&mut self) {
        self.too_old.clear();
        self.regional.clear();
        self.global.clear();
    }

    /// Acks only the writes that this very block holds, since a later one may be lost without them.
    pub(super) fn sealed(&mut self, Seal { block, after, through }: Seal) {
        let least =
            AckWaiter::new(Peer::Gateway { region: Region(0), number: 0 }, CorrelationId(0));
        let held = (after.next(), least)..(through.max(after).next(), least);
        for (_, waiter) in Vec::from_iter(self.regional.extract_if(held, |_| true)) {
            self.answer(waiter, Ok(WriteAck::Regional(block)));
        }
    }

    /// A position also does for a regional ack.
    pub(super) fn placed(&mut self, run: &BatchRun) {
        let through = run.growth.to.writes;
        while let Some((offset, waiter)) = next_through(&mut self.global, through)
            .or_else(|| next_through(&mut self.regional, through))
        {
            // If this replica missed the write's run, a resend gets the position once the gap is
            // filled.
            let position = position_in(run, offset).ok_or(DenialReason::Deferred);
            self.answer(waiter, position.map(WriteAck::Global));
        }
        while let Some((_, waiter)) = next_through(&mut self.too_old, run.growth.to.batches) {
            self.answer(waiter, Err(DenialReason::TooOld));
        }
    }

    pub(super) fn answer(&mut self, waiter: AckWaiter, result: Result<WriteAck, DenialReason>) {
        let AckWaiter { gateway, correlation_id } = waiter;
        self.outbox.entry(gateway).or_default().push(AppendResult { correlation_id, result });
    }

    pub(super) fn send(&mut self, end: LogPoint, effects: &mut Vec<Effect>) {
        for (gateway, answers) in std::mem::take(&mut self.outbox) {
            effects.send(gateway, Message::Appended(answers, end));
        }
    }
}

fn next_through<T: Ord>(
    queue: &mut BTreeSet<(T, AckWaiter)>,
    through: T,
) -> Option<(T, AckWaiter)> {
    queue.first().filter(|(offset, _)| *offset <= through)?;
    queue.pop_first()
}
