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
use meridian_model::{Key, LogTime, Outcome, Position, Rules, codec};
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
    /// The same for a decline, after the list that it has as its [`CopiedFrom`].
    Traced(Box<Bytes>),
}

/// The entities from which a decline's values were copied. `None` under rules that do not
/// [trace copies](Rules::traces_copies), when it may be any.
pub(crate) type CopiedFrom<'a> = Option<&'a [Key]>;

impl StoredOutcome {
    /// `None` for a denial that leaves the id free, to be sent again.
    fn of(result: Result<&Outcome, &DenialReason>, copied_from: CopiedFrom<'_>) -> Option<Self> {
        let result = match result {
            Ok(Outcome::Committed { position }) => return Some(Self::Committed(*position)),
            Ok(outcome) => Ok(outcome.abridged()),
            Err(DenialReason::TooLarge) => Err(DenialReason::TooLarge),
            Err(_) => return None,
        };
        Some(match (&result, copied_from) {
            (Ok(Outcome::Declined { values_omitted: false, .. }), Some(sources)) => {
                Self::Traced(Box::new(codec::encode(&(sources, &result))))
            }
            _ => Self::Other(Box::new(codec::encode(&result))),
        })
    }

    /// The result as it is after these erasures, and where its encoding begins.
    fn result(&self, erasures: &[&Erasures]) -> (Result<Outcome, DenialReason>, usize) {
        let (bytes, is_traced) = match self {
            Self::Committed(position) => {
                return (Ok(Outcome::Committed { position: *position }), 0);
            }
            Self::Other(bytes) => (bytes, false),
            Self::Traced(bytes) => (bytes, true),
        };
        let mut rest = &bytes[..];
        let sources: Option<Vec<Key>> =
            is_traced.then(|| codec::take(&mut rest).expect("`of` encoded it"));
        let is_erased = |it: &Outcome| {
            erasures.iter().any(|some| may_show_erased(it, sources.as_deref(), some))
        };
        let result = match codec::decode_prefix(rest).expect("`of` encoded it") {
            Ok(it) if is_erased(&it) => Ok(it.without_values()),
            result => result,
        };
        (result, bytes.len() - rest.len())
    }
}

fn may_show_erased(outcome: &Outcome, copied_from: CopiedFrom<'_>, erasures: &Erasures) -> bool {
    let is_erased = |entity| erasures.has_after(entity, outcome.position());
    match (outcome, copied_from) {
        (Outcome::Committed { .. } | Outcome::Expired { .. }, _) => false,
        // Each value was committed to the entity that its conflict names.
        (Outcome::Rejected { conflicts, .. }, _) => {
            conflicts.iter().any(|it| is_erased(&it.entity))
        }
        (Outcome::Declined { reason, .. }, Some(sources)) => {
            reason.fields().map(|it| &it.entity).chain(sources).any(is_erased)
        }
        (Outcome::Declined { position, .. }, None) => erasures.has_any_after(*position),
    }
}

impl MemorySize for StoredOutcome {
    fn weight(&self) -> usize {
        match self {
            Self::Committed(_) => 0,
            Self::Other(bytes) | Self::Traced(bytes) => BOX_BYTES + bytes.len(),
        }
    }

    fn drop_erased_values(&mut self, erasures: &Erasures) {
        let (result, start) = self.result(&[erasures]);
        if let Self::Other(bytes) | Self::Traced(bytes) = self {
            let mut rest = bytes[..start].to_vec();
            codec::encode_into(&result, &mut rest);
            assert!(rest.len() <= bytes.len(), "an outcome is no longer without its values");
            rest.resize(bytes.len(), 0);
            **bytes = Bytes::copy_from_slice(&rest);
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
    /// Writes with the marker, under rules that reserve no names. A hub may yet learn that those
    /// were [not their rules](meridian_model::Cluster::unstated_rules).
    #[serde(skip)]
    mere_removals: Erasures,
}

impl Outcomes {
    /// The answer for a request whose id has been used before. `None` if the id is new.
    pub(crate) fn lookup(
        &self,
        key: &IdempotencyKey,
        rules: Rules,
    ) -> Option<Result<Outcome, DenialReason>> {
        match if rules.doubts_reuse() { self.table.judge(key) } else { self.table.lookup(key) } {
            DedupResult::New => None,
            DedupResult::Seen(first) => {
                Some(first.result(&[&self.erasures, &self.being_dropped]).0)
            }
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
        copied_from: CopiedFrom<'_>,
    ) -> Result<(), DenialReason> {
        let has_room = !self.refusals.covers(key, correlation_id)
            && StoredOutcome::of(result, copied_from)
                .is_none_or(|stored| self.table.has_room(key, &stored));
        if has_room { Ok(()) } else { Err(self.table.over_quota(key)) }
    }

    #[inline]
    pub(crate) fn note_write(&mut self, position: Position, write: FlatWrite<'_>, rules: Rules) {
        if write.is_erasure() && !Bug::KeepErasedOutcomes.is_planted() {
            let list =
                if rules.reserves_names() { &mut self.erasures } else { &mut self.mere_removals };
            list.add(String::from_utf8_lossy(write.entity).into(), position);
        }
    }

    /// Takes every write with the marker so far for an erasure.
    pub(crate) fn reserve_names(&mut self) {
        self.erasures.add_all(&std::mem::take(&mut self.mere_removals));
    }

    pub(crate) fn record(
        &mut self,
        time: LogTime,
        key: &IdempotencyKey,
        verdict: &FlatVerdict,
        copied_from: CopiedFrom<'_>,
    ) {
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
        } else if let Some(stored) = StoredOutcome::of(result.as_ref(), copied_from) {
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
