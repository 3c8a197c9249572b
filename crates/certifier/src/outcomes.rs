//! The certifier's dedup table: each transaction's outcome by its id, so that a resend gets the
//! same.
//!
//! The table is a function of the verdicts alone, so it is the same whether a certifier made them
//! or adopted them.

use bytes::Bytes;
use meridian_model::api::IdempotencyKey;
use meridian_model::{LogTime, Outcome, Position, codec};
use meridian_protocol::flat::FlatVerdict;
use meridian_protocol::{CorrelationId, DenialReason};
use meridian_replication::{DedupResult, DedupTable, MemorySize, Refusals};
use serde::{Deserialize, Serialize};

/// The memory of a `Box<Bytes>`, without its contents.
const BOX_BYTES: usize = 48;

/// Nearly every transaction commits, and is then remembered in a few bytes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum StoredOutcome {
    Committed(Position),
    /// The encoding of any other result, [abridged](Outcome::abridged).
    Other(Box<Bytes>),
}

impl StoredOutcome {
    /// `None` for a denial that leaves the id free, to be sent again.
    fn of(result: Result<&Outcome, &DenialReason>) -> Option<Self> {
        let result = match result {
            Ok(Outcome::Committed { position }) => return Some(Self::Committed(*position)),
            Ok(outcome) => Ok(outcome.abridged()),
            Err(DenialReason::TooLarge) => Err(DenialReason::TooLarge),
            Err(_) => return None,
        };
        Some(Self::Other(Box::new(codec::encode(&result))))
    }

    fn result(&self) -> Result<Outcome, DenialReason> {
        match self {
            Self::Committed(position) => Ok(Outcome::Committed { position: *position }),
            Self::Other(bytes) => codec::decode(bytes).expect("`of` encoded it"),
        }
    }
}

impl MemorySize for StoredOutcome {
    fn weight(&self) -> usize {
        match self {
            Self::Committed(_) => 0,
            Self::Other(bytes) => BOX_BYTES + bytes.len(),
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    pub table: DedupTable<StoredOutcome>,
    /// The sends that were denied for lack of quota, so that no duplicate of one can commit later.
    refusals: Refusals,
}

impl Outcomes {
    /// The answer for a request whose id has been used before. `None` if the id is new.
    pub(crate) fn lookup(&self, key: &IdempotencyKey) -> Option<Result<Outcome, DenialReason>> {
        match self.table.lookup(key) {
            DedupResult::New => None,
            DedupResult::Seen(first) => Some(first.result()),
            DedupResult::Reused => Some(Err(DenialReason::IdReused)),
            DedupResult::TooOld => Some(Err(DenialReason::TooOld)),
        }
    }

    /// Fails if the table has no room for this result. A result that cannot be remembered must not be
    /// given.
    pub(crate) fn admit(
        &self,
        key: &IdempotencyKey,
        correlation_id: CorrelationId,
        result: Result<&Outcome, &DenialReason>,
    ) -> Result<(), DenialReason> {
        let has_room = !self.refusals.covers(key, correlation_id)
            && StoredOutcome::of(result).is_none_or(|stored| self.table.has_room(key, &stored));
        if has_room { Ok(()) } else { Err(self.table.over_quota(key)) }
    }

    pub(crate) fn record(&mut self, time: LogTime, key: &IdempotencyKey, verdict: &FlatVerdict) {
        let FlatVerdict { position, caller, result, .. } = verdict;
        let is_first = match result {
            Ok(outcome) => outcome.position() == *position,
            Err(DenialReason::OverQuota { .. }) => {
                return self.refusals.add(time, key, caller.correlation_id);
            }
            Err(_) => matches!(self.table.lookup(key), DedupResult::New),
        };
        if !is_first {
            self.table.touch(time, key);
        } else if let Some(stored) = StoredOutcome::of(result.as_ref()) {
            self.table.insert(time, key, stored);
        }
    }

    /// Starts a snapshot of this value's encoding, followed by that of `more`.
    pub(crate) fn start_snapshot(&mut self, more: &impl Serialize) {
        self.table.start_snapshot(&(&self.refusals, more));
    }
}
