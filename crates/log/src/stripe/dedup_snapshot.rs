//! A stripe's dedup table as of a folded batch. Other regions keep one, so that resends are still
//! recognised after the stripe's region has been destroyed and rebuilt.
//!
//! Every later epoch includes the folded batches, so a snapshot is never rolled back. Any replica that
//! holds the later batches and their positions can bring it up to date. **Its table is the one that a
//! replay of the folded log gives,** so all holders have forgotten just the names that the region had.
//! With any other table, a write that was told `too_old` could run.
//!
//! A snapshot that release 0.3.0 made also has writes that were not yet folded. While those are the
//! holder's too, it goes on from that very table. Otherwise it undoes them.

use std::time::Duration;

use bytes::{Buf, Bytes};
use meridian_model::{BatchNumber, codec};
use meridian_protocol::UnpackedBatch;
use meridian_protocol::records::{BatchRun, StripeLength};
use meridian_replication::{CommittedTape, DedupResult, TableDecoder};

use super::StripeState;
use super::locator::{WriteLocation, WriteLocator};

/// The last batch that the snapshot covers; `None` if it is malformed. No bytes at all stand for
/// the snapshot of an empty log.
pub fn reach(snapshot: &[u8]) -> Option<BatchNumber> {
    if snapshot.is_empty() {
        return Some(BatchNumber::ZERO);
    }
    Some(codec::decode_prefix::<StripeLength>(snapshot).ok()?.batches)
}

/// Extends a snapshot to cover the batches through `through`, which must be folded. It works
/// incrementally, since neither a large table nor seconds of a busy log fit in one tick.
pub struct DedupSnapshotBuilder {
    state: StripeState,
    /// The holder's batches after the old snapshot's reach, until they have been compared with its own.
    /// It has no ids.
    compared: Option<StripeState>,
    /// The log's length at `through`, if the old snapshot's table goes further.
    end: Option<StripeLength>,
    /// Until the old snapshot has been read: its table, and the bytes that are left.
    unread: Option<(TableDecoder<WriteLocation>, Bytes)>,
    /// Once all the batches have been applied.
    locator: Option<WriteLocator>,
    ids_kept_for: Duration,
    pub through: BatchNumber,
    /// The finished snapshot lacks the position of a write, whose run this replica missed.
    pub(super) has_gaps: bool,
}

impl DedupSnapshotBuilder {
    pub fn open(snapshot: Bytes, through: BatchNumber, ids_kept_for: Duration) -> Option<Self> {
        let (mut state, mut unread) = (StripeState::default(), None);
        if !snapshot.is_empty() {
            let rest = &mut &snapshot[..];
            (state.folded, state.length, state.time, state.measured) = codec::take(rest).ok()?;
            let table = TableDecoder::new(rest).ok()?;
            unread = Some((table, snapshot.slice_ref(rest)));
        }
        let compared = Some(StripeState { length: state.folded, ..StripeState::default() });
        let end = (through <= state.folded.batches).then_some(state.folded);
        let (locator, has_gaps) = (None, false);
        Some(Self { state, compared, end, unread, locator, ids_kept_for, through, has_gaps })
    }

    /// For a checkpoint of the replica's own committed batches, which ends no later than `through`.
    pub(super) fn of_own_log(self) -> Self {
        Self { compared: None, end: None, ..self }
    }

    /// Does all the work at once, with the positions that `runs` give. `None` if a batch is missing
    /// or the snapshot is malformed.
    pub fn build<'a>(
        mut self,
        batches: CommittedTape<'_>,
        runs: impl Iterator<Item = &'a BatchRun>,
    ) -> Option<Bytes> {
        self.advance(batches, u64::MAX)?;
        self.finish(runs, usize::MAX)
    }

    /// Reads about `bytes` of batches, and returns whether it now knows where the replay begins.
    fn compare(&mut self, batches: CommittedTape<'_>, bytes: u64) -> bool {
        let Some(own) = &mut self.compared else { return true };
        let (theirs, enough) = (self.state.length, own.length.bytes.saturating_add(bytes));
        while own.length.batches < theirs.batches
            && let Some(batch) = batches.get(own.length.batches.next())
        {
            if own.length.bytes >= enough {
                return false;
            }
            own.apply((&batch, &UnpackedBatch::of(&batch)), self.ids_kept_for, |_, _, _, _| ());
            self.end = self.end.or((own.length.batches == self.through).then_some(own.length));
        }
        // One leader proposes only one sequence of batches.
        let is_prefix = own.length.batches < theirs.batches
            && own.length.last_proposed.leader == theirs.last_proposed.leader
            && self.end.is_some();
        if own.length != theirs && !is_prefix {
            self.state.length = self.state.folded;
        }
        self.compared = None;
        true
    }

    /// Reads about `bytes` of the old snapshot and of batches, and returns whether that was the last.
    /// `None` if a batch is missing or the snapshot is malformed.
    pub fn advance(&mut self, batches: CommittedTape<'_>, bytes: u64) -> Option<bool> {
        if !self.compare(batches, bytes) {
            return Some(false);
        }
        if let Some((decoder, unread)) = &mut self.unread {
            let (rest, bytes) = (&mut &unread[..], bytes.try_into().unwrap_or(usize::MAX));
            let table = decoder.advance(rest, bytes, is_after(self.state.length)).ok()?;
            let read = unread.len() - rest.len();
            unread.advance(read);
            let Some(table) = table else { return Some(false) };
            self.state.prerequisites = codec::decode_prefix(unread).ok()?;
            (self.state.dedup, self.unread) = (table, None);
        }
        let enough = self.state.length.bytes.saturating_add(bytes);
        while self.state.length.batches < self.through && self.state.length.bytes < enough {
            let batch = batches.get(self.state.length.batches.next())?;
            self.state.apply(
                (&batch, &UnpackedBatch::of(&batch)),
                self.ids_kept_for,
                |dedup, time, key, location| {
                    if matches!(dedup.lookup(key), DedupResult::New | DedupResult::TooOld) {
                        dedup.insert(time, key, location);
                    }
                },
            );
        }
        Some(self.state.length.batches >= self.through)
    }

    /// Encodes about `bytes` more of the new snapshot, and returns it if it is finished. Only the first
    /// call reads `runs`.
    pub fn finish<'a>(
        &mut self,
        runs: impl Iterator<Item = &'a BatchRun>,
        bytes: usize,
    ) -> Option<Bytes> {
        self.state.folded = self.end.unwrap_or(self.state.length);
        let locator = self.locator.get_or_insert_with(|| {
            let mut locator = WriteLocator::default();
            runs.for_each(|run| locator.learn(run));
            locator.placed = self.state.folded;
            locator
        });
        let saved = self.state.save(locator, bytes)?;
        self.has_gaps = saved.has_gaps;
        Some(saved.encoded)
    }
}

fn is_after(end: StripeLength) -> impl Fn(&WriteLocation) -> bool {
    move |it| matches!(it, WriteLocation::Regional(offset) if *offset > end.writes)
}

/// The state at the snapshot's [`reach`], without the writes that were not yet folded.
pub(super) fn open(snapshot: &[u8]) -> Option<StripeState> {
    let mut state =
        if snapshot.is_empty() { StripeState::default() } else { codec::decode(snapshot).ok()? };
    state.length = state.folded;
    (state.prerequisites, state.latest) = Default::default();
    state.dedup.undo(is_after(state.folded));
    Some(state)
}
