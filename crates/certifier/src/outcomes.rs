//! What a certifier remembers of each transaction, for its resends.
//!
//! It is a function of the verdicts alone, so a certifier that copies verdict batches has the same
//! table as one that makes them.

use bytes::Bytes;
use meridian_model::api::IdempotencyKey;
use meridian_model::{LogTime, Outcome, Position, codec};
use meridian_protocol::records::Verdict;
use meridian_protocol::status::DedupStatus;
use meridian_protocol::{CorrelationId, DenialReason};
use meridian_replication::{DedupResult, DedupTable, MemorySize, Refusals};
use serde::{Deserialize, Serialize};

/// The memory of a box and of a buffer, without what is in the buffer.
const BOX_BYTES: usize = 48;

/// Nearly every transaction commits, and is then remembered in a few bytes.
#[derive(Debug, Serialize, Deserialize)]
enum StoredOutcome {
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
    table: DedupTable<StoredOutcome>,
    refusals: Refusals,
}

impl Outcomes {
    /// The answer for a request whose id has been used before. `None` if it is to be judged.
    pub(crate) fn lookup(
        &self,
        idempotency_key: &IdempotencyKey,
    ) -> Option<Result<Outcome, DenialReason>> {
        match self.table.lookup(idempotency_key) {
            DedupResult::New => None,
            DedupResult::Seen(first) => Some(first.result()),
            DedupResult::Reused => Some(Err(DenialReason::IdReused)),
            DedupResult::TooOld => Some(Err(DenialReason::TooOld)),
        }
    }

    /// Whether a new request may be given this result. It may not if that cannot be remembered.
    pub(crate) fn admits(
        &self,
        idempotency_key: &IdempotencyKey,
        correlation_id: CorrelationId,
        result: Result<&Outcome, &DenialReason>,
    ) -> bool {
        !self.refusals.covers(idempotency_key, correlation_id)
            && StoredOutcome::of(result)
                .is_none_or(|ending| self.table.has_room(idempotency_key, &ending))
    }

    pub(crate) fn learn(&mut self, time: LogTime, verdict: &Verdict) {
        let Verdict { position, caller, idempotency_key, result, .. } = verdict;
        let is_first = match result {
            Ok(outcome) => outcome.position() == *position,
            Err(DenialReason::OverQuota) => {
                return self.refusals.add(time, idempotency_key, caller.correlation_id);
            }
            Err(_) => matches!(self.table.lookup(idempotency_key), DedupResult::New),
        };
        if is_first && let Some(ending) = StoredOutcome::of(result.as_ref()) {
            self.table.insert(time, idempotency_key, ending);
        }
    }

    pub(crate) fn sweep(&mut self, time: LogTime) {
        self.table.sweep(time);
    }

    /// Of its own encoding, followed by `more`.
    pub(crate) fn start_snapshot(&mut self, more: &impl Serialize) {
        self.table.start_snapshot(&(&self.refusals, more));
    }

    pub(crate) fn has_snapshot(&self) -> bool {
        self.table.has_snapshot()
    }

    pub(crate) fn continue_snapshot(&mut self, bytes: usize) -> Option<Vec<u8>> {
        self.table.continue_snapshot(bytes)
    }

    pub(crate) fn status(&self) -> DedupStatus {
        self.table.status()
    }
}
