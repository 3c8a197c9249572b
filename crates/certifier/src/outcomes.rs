//! The certifier's dedup table: each transaction's outcome by its id, so that a resend gets the
//! same.
//!
//! The table is a function of the verdicts alone, so it is the same whether a certifier made them
//! or adopted them.
//!
//! **An erasure drops the values of every earlier outcome that may show the erased entity's.**
//! Resends lose them at once. The bytes go as the next checkpoint is encoded, so no verdict waits for
//! that, and the erasure is then forgotten. A resend gets the same whenever checkpoints are taken.

use std::sync::Arc;

use bytes::Bytes;
use meridian_model::api::IdempotencyKey;
use meridian_model::{LogTime, Outcome, Position, codec};
use meridian_protocol::flat::{FlatVerdict, FlatWrite};
use meridian_protocol::planted::Bug;
use meridian_protocol::{CorrelationId, DenialReason};
use meridian_replication::{DedupResult, DedupTable, Erasures, MemorySize, Refusals};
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

    fn result(&self, erasures: &[&Erasures]) -> Result<Outcome, DenialReason> {
        match self {
            Self::Committed(position) => Ok(Outcome::Committed { position: *position }),
            Self::Other(bytes) => match codec::decode_prefix(bytes).expect("`of` encoded it") {
                Ok::<Outcome, _>(it) if erasures.iter().any(|some| may_show_erased(&it, some)) => {
                    Ok(it.without_values())
                }
                result => result,
            },
        }
    }
}

fn may_show_erased(outcome: &Outcome, erasures: &Erasures) -> bool {
    match outcome {
        Outcome::Committed { .. } | Outcome::Expired { .. } => false,
        // Each value was committed to the entity that its conflict names.
        Outcome::Rejected { position, conflicts, .. } => {
            conflicts.iter().any(|it| erasures.has_after(&it.entity, *position))
        }
        // Its own writes may have copied a value from an entity that it does not name.
        Outcome::Declined { position, .. } => erasures.has_any_after(*position),
    }
}

impl MemorySize for StoredOutcome {
    fn weight(&self) -> usize {
        match self {
            Self::Committed(_) => 0,
            Self::Other(bytes) => BOX_BYTES + bytes.len(),
        }
    }

    fn drop_erased_values(&mut self, erasures: &Erasures) {
        let result = self.result(&[erasures]);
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
    /// Since the last checkpoint was started. A checkpoint has no erased value, so it needs none.
    #[serde(skip)]
    erasures: Erasures,
    /// Earlier ones, until a checkpoint has finished dropping their values.
    #[serde(skip)]
    being_dropped: Arc<Erasures>,
}

impl Outcomes {
    /// The answer for a request whose id has been used before. `None` if the id is new.
    pub(crate) fn lookup(&self, key: &IdempotencyKey) -> Option<Result<Outcome, DenialReason>> {
        match self.table.lookup(key) {
            DedupResult::New => None,
            DedupResult::Seen(first) => Some(first.result(&[&self.erasures, &self.being_dropped])),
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
            self.erasures.add(String::from_utf8_lossy(write.entity).into(), position);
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
        // The last snapshot may have been abandoned.
        self.erasures.add_all(&self.being_dropped);
        self.being_dropped = Arc::new(std::mem::take(&mut self.erasures));
        if !self.being_dropped.is_empty() {
            self.table.drop_values_in_snapshot(&self.being_dropped);
        }
    }

    /// Encodes about this much more of the snapshot, and returns it if it is finished.
    pub(crate) fn continue_snapshot(&mut self, bytes: usize) -> Option<Vec<u8>> {
        self.table.continue_snapshot(bytes).inspect(|_| self.being_dropped = Arc::default())
    }
}
