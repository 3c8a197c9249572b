//! The certifier's dedup table: each transaction's outcome by its id, so that a resend gets the
//! same.
//!
//! The table is a function of the verdicts alone, so it is the same whether a certifier made them
//! or adopted them.
//!
//! **An erasure drops the values of every earlier outcome,** since they may be the erased entity's.
//! Resends lose them at once. The bytes go as the next checkpoint is encoded, so no verdict waits for that.

use bytes::Bytes;
use meridian_model::api::IdempotencyKey;
use meridian_model::{LogTime, Outcome, Position, codec};
use meridian_protocol::flat::{FlatVerdict, FlatWrite};
use meridian_protocol::planted::Bug;
use meridian_protocol::{CorrelationId, DenialReason};
use meridian_replication::{DedupResult, DedupTable, MemorySize, Refusals};
use serde::{Deserialize, Serialize};

/// The memory of a `Box<Bytes>`, without its contents.
const BOX_BYTES: usize = 48;

/// Nearly every transaction commits, and is then remembered in a few bytes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum StoredOutcome {
    Committed(Position),
    /// The encoding of any other result, [abridged](Outcome::abridged). Zeros fill the place of
    /// any values that have been dropped, since quotas go by its length.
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

    fn result(&self, last_erasure: Position) -> Result<Outcome, DenialReason> {
        match self {
            Self::Committed(position) => Ok(Outcome::Committed { position: *position }),
            Self::Other(bytes) => match codec::decode_prefix(bytes).expect("`of` encoded it") {
                Ok::<Outcome, _>(it) if it.position() < last_erasure => Ok(it.without_values()),
                result => result,
            },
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

    fn drop_values_before(&mut self, erasure: Position) {
        let result = self.result(erasure);
        if let Self::Other(bytes) = self {
            let mut rest = Vec::from(codec::encode(&result));
            assert!(rest.len() <= bytes.len(), "an outcome is no longer without its values");
            rest.resize(bytes.len(), 0);
            **bytes = rest.into();
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    pub table: DedupTable<StoredOutcome>,
    /// The sends that were denied for lack of quota, so that no duplicate of one can commit later.
    refusals: Refusals,
    /// A checkpoint has no value from before an erasure, so it needs neither of these.
    #[serde(skip)]
    last_erasure: Position,
    /// The last erasure whose values a checkpoint has been told to drop.
    #[serde(skip)]
    dropped_before: Position,
}

impl Outcomes {
    /// The answer for a request whose id has been used before. `None` if the id is new.
    pub(crate) fn lookup(&self, key: &IdempotencyKey) -> Option<Result<Outcome, DenialReason>> {
        match self.table.lookup(key) {
            DedupResult::New => None,
            DedupResult::Seen(first) => Some(first.result(self.last_erasure)),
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

    #[inline]
    pub(crate) fn note_write(&mut self, position: Position, write: FlatWrite<'_>) {
        if write.is_erasure() && !Bug::KeepErasedOutcomes.is_planted() {
            self.last_erasure = position;
        }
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
        if std::mem::replace(&mut self.dropped_before, self.last_erasure) < self.last_erasure {
            self.table.drop_values_in_snapshot(self.last_erasure);
        }
    }
}
