//! One shard of a backup, opened to be extended.

use std::sync::Arc;

use meridian_model::{FoldNumber, LogPoint, Position, Timeline};
use meridian_protocol::records::Watermark;

use super::Location;
use crate::archive::Archive;
use crate::archive::object::ObjectMeta;
use crate::archive::transfer::ChunkBody;
use crate::{Chunk, Result, Store, StoreSpec, lock};

pub struct ShardWriter(Archive);

/// A position that a log must have, if a shard is of its history.
#[derive(Clone, Copy)]
pub struct Landmark {
    pub position: Position,
    /// Unknown for a write that was saved only on a later one. A log that has lost it has skipped it.
    pub timeline: Option<Timeline>,
}

/// What a donor's first chunk says of the writes that the shard already has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Continuation {
    /// There are none, or the chunk is taken only if the donor has the same.
    Checked,
    /// One side has no checksum of them, so the donor may be on another branch of the log.
    Unchecked,
    /// The donor has forgotten those that come next, and would replace them all.
    Broken,
}

impl ShardWriter {
    /// Makes an empty shard if there is none.
    pub fn open(location: &Location, spec: &StoreSpec) -> Result<Self> {
        let archive = location.open_archive(spec)?;
        lock(&archive.live).saved.require_whole()?;
        Ok(Self(archive))
    }

    pub fn saved(&self) -> Watermark {
        self.0.saved()
    }

    /// The first position whose state it has.
    pub fn start(&self) -> Position {
        lock(&self.0.live).saved.forgotten.through
    }

    /// Whether a run ended inside a base.
    pub fn is_inside_base(&self) -> bool {
        lock(&self.0.live).saved.is_inside_base()
    }

    /// The last write that it saved on each timeline, in order, and then its end. A log that has the
    /// end has them all, unless the shard mixes two branches.
    pub fn landmarks(&self) -> Vec<Landmark> {
        let saved = lock(&self.0.live).saved.clone();
        let runs =
            saved.objects.chunk_by(|a, b| a.saved.0.hash.timeline == b.saved.0.hash.timeline);
        let lasts = runs.filter_map(<[_]>::last).filter(|it| !it.is_imported());
        let last_write = |object: &Arc<ObjectMeta>| {
            let (mark, position) = (object.saved.0, object.last_position);
            // An undated timeline has no floor, to tell its writes from those of the one before.
            let is_its_own = (Position(1)..position).contains(&mark.hash.timeline.floor());
            let is_known = is_its_own && mark.destination().is_none();
            Landmark { position, timeline: is_known.then_some(mark.hash.timeline) }
        };
        let LogPoint { position, timeline } =
            saved.mark.destination().unwrap_or(saved.mark.point());
        let end = Landmark { position, timeline: Some(timeline) };
        // The start of a base lacks what the writes through that base's end have replaced.
        let base_end = Landmark { position: saved.forgotten.through, timeline: None };
        let base_end = saved.is_inside_base().then_some(base_end);
        lasts.map(last_write).chain([end]).chain(base_end).collect()
    }

    pub fn continuation(&self, first: &Chunk) -> Result<Continuation> {
        let is_counted = !lock(&self.0.live).saved.forgotten.is_uncounted;
        let has_checksum = is_counted && !self.is_inside_base();
        Ok(match ChunkBody::unpack(first)? {
            ChunkBody::Begin(Some((Position::ZERO, _))) => Continuation::Checked,
            ChunkBody::Begin(Some((_, Some(_)))) if has_checksum => Continuation::Checked,
            ChunkBody::Begin(Some(_)) => Continuation::Unchecked,
            _ => Continuation::Broken,
        })
    }

    /// Takes the next chunk of a donor's checkpoint.
    pub fn take(&self, chunk: &Chunk) -> Result<()> {
        if chunk.number > 0 {
            return self.0.restore(chunk);
        }
        // Copies trim at different positions, so their bases begin with different rows.
        let replaced_checksum = match ChunkBody::unpack(chunk)? {
            ChunkBody::Begin(Some((after, theirs))) if self.is_inside_base() => {
                self.0.restore(&ChunkBody::Begin(Some((after, None))).pack(0))?;
                Some(theirs)
            }
            _ => self.0.restore(chunk).map(|()| None)?,
        };
        let mut writer = lock(&self.0.writer);
        let incoming = writer.incoming.as_mut().expect("a first chunk begins a restore");
        (incoming.is_incremental, incoming.keeps_base_part) = (true, true);
        let catalog = &mut incoming.catalog;
        // A cluster that is put back uses folds' numbers again, even if it has lost no write.
        catalog.mark.fold = FoldNumber::ZERO;
        if let Some(theirs) = replaced_checksum {
            let lacking = theirs.unwrap_or_default() - catalog.checksum();
            catalog.forgotten.writes += lacking;
            catalog.forgotten.is_uncounted = theirs.is_none();
        }
        Ok(())
    }
}
