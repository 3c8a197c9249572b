//! One write or transaction as its client sees it, however many times it was sent.

use meridian_model::api::{Call, IdempotencyKey};
use meridian_model::{
    BatchNumber, Changes, Edit, LogTime, Outcome, Position, Region, RequestId, Stripe, Transaction,
    Value, ValueRef,
};
use meridian_protocol::records::BatchedWrite;

use crate::clients::SimToken;

/// A request with no id, or with another's, sets this attribute to a number of its own, so that it
/// can be recognised.
pub(crate) const SERIAL: &str = "serial";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum OperationId {
    Id(RequestId),
    Serial(i64),
}

impl OperationId {
    /// `None` for a call that is not a write or a transaction.
    pub(crate) fn of_call(call: &Call) -> Option<Self> {
        match call {
            Call::Write { idempotency_key, changes, .. } => {
                Self::of_write(idempotency_key.as_ref(), changes)
            }
            Call::Transact { idempotency_key, transaction } => {
                Self::of_transaction(idempotency_key.as_ref(), transaction)
            }
            _ => None,
        }
    }

    pub(super) fn of_update(write: &BatchedWrite) -> Option<Self> {
        Self::of_write(Some(&write.idempotency_key), &write.changes)
    }

    fn of_write(key: Option<&IdempotencyKey>, changes: &Changes) -> Option<Self> {
        match changes.get(SERIAL).flatten() {
            Some(ValueRef::Integer(serial)) => Some(Self::Serial(serial)),
            _ => Self::of_key(key),
        }
    }

    pub(super) fn of_transaction(
        key: Option<&IdempotencyKey>,
        transaction: &Transaction,
    ) -> Option<Self> {
        let mut edits = transaction.writes.iter().flat_map(|intent| &intent.edits);
        match edits.find(|(name, _)| name == SERIAL) {
            Some((_, Edit::Set(Value::Integer(serial)))) => Some(Self::Serial(*serial)),
            _ => Self::of_key(key),
        }
    }

    fn of_key(key: Option<&IdempotencyKey>) -> Option<Self> {
        key?.id.public().map(Self::Id)
    }
}

pub(crate) fn idempotency_key_of(call: &Call) -> Option<&IdempotencyKey> {
    match call {
        Call::Write { idempotency_key, .. } | Call::Transact { idempotency_key, .. } => {
            idempotency_key.as_ref()
        }
        _ => None,
    }
}

/// What a bookmark ought to stand for, worked out from the answers that went into it.
#[derive(Clone, Debug, Default)]
pub(crate) struct ExpectedBookmark {
    pub(crate) position: Position,
    /// Regional acks, which came with no position.
    pub(crate) writes: Vec<OperationId>,
}

#[derive(Debug)]
pub(super) struct TrackedOperation {
    pub(super) call: Call,
    pub(super) cover: ExpectedBookmark,
    pub(super) token: Option<SimToken>,
    pub(super) sends: Vec<SendAttempt>,
    /// Where a plain write lies in its region's log, once that is final.
    pub(super) batch: Option<(Region, Stripe, BatchNumber)>,
    /// Its first place in the global log. A plain write's outcome is always `Committed`.
    pub(super) outcome: Option<Outcome>,
    /// The region through whose log it came to that outcome.
    pub(super) origin: Option<Region>,
}

#[derive(Debug)]
pub(super) struct SendAttempt {
    pub(super) region: Region,
    /// The latest position that had been acked anywhere.
    pub(super) acked: Position,
    /// The log's time, as far as the gateway had heard.
    pub(super) time: LogTime,
    /// How many regional acks its region had given.
    pub(super) regional_acks: usize,
    /// The gateway said that this send had no effect.
    pub(super) refused: bool,
}

impl TrackedOperation {
    /// Whether its token's quota is one that a run can use up.
    pub(super) fn may_pass_its_quota(&self) -> bool {
        self.token.as_ref().is_some_and(SimToken::has_small_quota)
    }

    /// The earliest send that can account for its being in this region's log.
    pub(super) fn cause(&self, op: &OperationId, region: Region) -> &SendAttempt {
        let cause = self.sends.iter().find(|send| send.region == region && !send.refused);
        cause.unwrap_or_else(|| panic!("a refusal had an effect: {op:?} is in r{region}'s log"))
    }
}
