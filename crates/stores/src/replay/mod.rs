//! Builds a store from the archives that hold its buckets.
//!
//! Each archive [gives](Store::replay_after) its writes as a run of chunks, in order of position. A
//! [`Replay`] merges the runs and applies them, so the store ends as one that had followed the log:
//! with the same versions and tombstones, and with its hits in the same order.
//!
//! An archive does not know where folds ended. So until the last chunk the store has a
//! [midway](Watermark::midway) watermark. Its owner saves it as it goes, and a later replay, from any
//! copies, goes on from its position.

mod history;
mod staging;

use std::sync::Arc;

pub use history::ReplayedHistory;
pub(crate) use history::{EntrySource, Row};
use meridian_model::codec::Trailing;
use meridian_model::{
    Buckets, FoldNumber, Format, LogTime, Name, Position, StoreKind, codec, limits,
};
use meridian_protocol::records::{FeedBatch, Watermark};
use serde::{Deserialize, Serialize};
use staging::StagedImport;
pub(crate) use staging::discard as discard_staged;

use crate::StoreError::BadCheckpoint;
use crate::{BlobStore, Chunk, Result, Store};

/// The store that a replay is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplayTarget {
    pub kind: StoreKind,
    /// It is given no value that was written before an erasure at or before this position.
    pub purged_through: Position,
}

impl From<StoreKind> for ReplayTarget {
    fn from(kind: StoreKind) -> Self {
        Self { kind, purged_through: Position::ZERO }
    }
}

/// The contents of one chunk of a replay.
#[derive(Serialize, Deserialize)]
pub(crate) struct Piece {
    pub(crate) number: u64,
    pub(crate) buckets: Buckets,
    /// The pieces so far have every write through this position.
    pub(crate) after: Position,
    /// The import's rows run on through pieces that end at position 0.
    pub(crate) history: ReplayedHistory,
    pub(crate) through: Position,
    /// The log had reached `through` by then.
    pub(crate) time: LogTime,
    /// See [`FeedBatch::floor`].
    pub(crate) floor: Position,
    /// Where the last piece ends.
    pub(crate) end: Watermark,
    /// See [`ReplayTarget::purged_through`]. Absent if that is 0.
    pub(crate) purged_through: Trailing<Position>,
}

impl Piece {
    pub(crate) fn pack(&self, last: bool) -> Chunk {
        Chunk { number: self.number, data: codec::seal(Format::Peer, self).into(), last }
    }

    /// A store panics on rows that are out of order, and nothing from the network may cause that.
    fn unpack(chunk: &Chunk) -> Result<Self> {
        let piece: Self = codec::unseal(Format::Peer, &chunk.data).map_err(|_| BadCheckpoint)?;
        let Self { number, buckets, after, ref history, through, end, .. } = piece;
        let ReplayedHistory { rows, sources, dates } = history;
        let is_inside = |at: Position| after < at && at <= through;
        let fits = |(at, write): &Row| {
            let is_imported = through == Position::ZERO
                && !write.removed
                && write.changes.iter().next().is_some()
                && write.changes.iter().all(|(_, value)| value.is_some());
            (*at > after || is_imported)
                && *at <= through
                && write.entity.len() <= limits::KEY_BYTES
                && buckets.holds(&write.entity)
        };
        let is_sound = number == chunk.number
            && [after, through, end.position].is_sorted()
            && (!chunk.last || through == end.position)
            && piece.floor <= end.position
            && end.destination().is_none()
            && rows.is_sorted_by(|one, next| (one.0, &one.1.entity) < (next.0, &next.1.entity))
            && rows.iter().all(fits)
            && sources.is_sorted_by_key(|(at, _)| *at)
            // The mark that ends an undated span may repeat a position.
            && dates.is_sorted_by(|one, next| one.0 <= next.0 && one.1 <= next.1)
            && sources.iter().map(|it| it.0).chain(dates.iter().map(|it| it.1)).all(is_inside);
        is_sound.then_some(piece).ok_or(BadCheckpoint)
    }
}

/// One replay into one store.
pub struct Replay {
    into: ReplayTarget,
    /// The names of the cluster's regions.
    regions: Vec<Name>,
    sources: Vec<Source>,
    staging: Arc<dyn BlobStore>,
    /// The highest of any piece.
    floor: Position,
}

/// What one archive has given.
struct Source {
    buckets: Buckets,
    chunks: u64,
    import: StagedImport,
    /// At most one piece's, since only the source that is furthest behind is asked for more.
    history: ReplayedHistory,
    through: Position,
    time: LogTime,
    end: Watermark,
    has_ended: bool,
}

impl Source {
    fn new(number: usize, buckets: Buckets) -> Self {
        let (chunks, history, through, time, end, has_ended) = Default::default();
        let import = StagedImport::new(number);
        Self { buckets, chunks, import, history, through, time, end, has_ended }
    }

    fn reach(&self) -> (bool, Position, bool, FoldNumber) {
        (self.chunks > 0, self.through, self.has_ended, self.end.fold)
    }
}

impl Replay {
    /// `parts` are the store's buckets, divided among the archives that hold them. An import is
    /// kept in `staging` until all of it has come.
    pub fn new(
        (into, regions): (ReplayTarget, Vec<Name>),
        parts: &[Buckets],
        staging: Arc<dyn BlobStore>,
    ) -> Self {
        let sources = parts.iter().enumerate().map(|(nth, part)| Source::new(nth, *part));
        Self { into, regions, sources: sources.collect(), staging, floor: Position::ZERO }
    }

    /// The part whose next chunk it needs.
    pub fn wanted(&self) -> usize {
        let sources = self.sources.iter().enumerate();
        sources.min_by_key(|(_, source)| source.reach()).expect("a store has buckets").0
    }

    /// Takes the next chunk of the part that it [wanted](Self::wanted); number 0 starts that part
    /// over. Returns whether the store is now saved at the end of a fold, and can follow a feed.
    ///
    /// After `BadCheckpoint` the part must start over. After any other error, so must everything.
    pub fn take(&mut self, store: &dyn Store, chunk: &Chunk) -> Result<bool> {
        self.receive(store.applied().position, chunk)?;
        let Source { chunks, through, time, has_ended, .. } = self.sources[self.wanted()];
        if chunks == 0 || (through <= store.applied().position && !has_ended) {
            return Ok(false);
        }
        if store.applied().position == Position::ZERO {
            let parts = Vec::from_iter(self.sources.iter().map(|source| &source.import));
            staging::import(store, &*self.staging, &parts)?;
        }
        let ends = self.sources.iter().map(|source| source.end);
        let end = ends.min_by_key(|end| (end.position, end.fold)).expect("a store has buckets");
        let (after, hash) = (store.applied().position, Watermark::midway(through, end).hash);
        let empty = FeedBatch {
            after: through,
            through,
            hash,
            time,
            floor: self.floor,
            ..FeedBatch::default()
        };
        let parts = self.sources.iter_mut().map(|source| &mut source.history);
        let history = ReplayedHistory::merged(parts, (after, through));
        let span = FeedBatch { after, ..empty.clone() };
        if self.into.kind == StoreKind::Archive {
            store.inherit(&span, &history);
        } else {
            let regions = Some(&self.regions[..]).filter(|_| self.into.kind == StoreKind::Stream);
            for batch in history.into_batches(span, regions) {
                store.apply(FoldNumber::ZERO, &[batch])?;
            }
        }
        if has_ended {
            store.apply(end.fold, &[FeedBatch { hash: end.hash, ..empty }])?;
        }
        if has_ended || after == Position::ZERO {
            store.save()?;
        }
        Ok(has_ended)
    }

    fn receive(&mut self, applied: Position, chunk: &Chunk) -> Result<()> {
        let (piece, nth) = (Piece::unpack(chunk)?, self.wanted());
        let source = &mut self.sources[nth];
        let follows = match piece.number {
            0 => piece.after <= applied && applied <= piece.end.position,
            _ => {
                (piece.number, piece.after, piece.end)
                    == (source.chunks, source.through, source.end)
            }
        };
        let purged_through = piece.purged_through.0.unwrap_or_default();
        if !follows || (piece.buckets, purged_through) != (source.buckets, self.into.purged_through)
        {
            return Err(BadCheckpoint);
        }
        if piece.number == 0 {
            *source = Source::new(nth, source.buckets);
        }
        if piece.through > Position::ZERO {
            source.history.append(piece.history);
        } else if applied == Position::ZERO {
            source.import.push(&*self.staging, &piece.history.rows)?;
        }
        self.floor = self.floor.max(piece.floor);
        (source.chunks, source.has_ended) = (piece.number + 1, chunk.last);
        (source.through, source.time, source.end) = (piece.through, piece.time, piece.end);
        Ok(())
    }
}
