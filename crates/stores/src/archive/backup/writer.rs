//! One shard of a backup, opened to be extended.

use std::collections::BTreeMap;

use meridian_model::{FoldNumber, LogPoint, Position};
use meridian_protocol::records::Watermark;

use super::Location;
use crate::archive::Archive;
use crate::archive::transfer::{ChunkBody, base_part};
use crate::{Chunk, Result, Store, StoreSpec, lock};

pub struct ShardWriter(Archive);

/// What a donor's first chunk says of the writes that the shard already has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Continuation {
    /// There are none, or the chunk is taken only if the donor has the same.
    Checked,
    /// One side has no checksum of them, so the donor may be on another branch of the log.
    Unchecked,
    /// The donor has forgotten those that come next, and would replace them all.
    Broken,
    /// They are only part of a base, which the donor's replaces.
    OtherBase,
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

    /// Tells a donor which base it has the start of, if a run ended inside one.
    pub fn base_part(&self) -> Option<u64> {
        let saved = lock(&self.0.live).saved.clone();
        base_part(&saved, saved.mark.position)
    }

    /// Its last write on each timeline that it names, in order, and then its end. A log that has the
    /// end has them all, unless the shard mixes two branches.
    pub fn points(&self) -> Vec<LogPoint> {
        let saved = lock(&self.0.live).saved.clone();
        let writes = saved.objects.iter().filter(|it| it.saved.0.destination().is_none());
        let writes = writes.map(|it| it.saved.0.hash.at(it.last_position));
        let writes = writes.filter(|it| it.position > it.timeline.floor());
        let lasts = BTreeMap::from_iter(writes.map(|it| (it.timeline.floor(), it)));
        // An undated timeline has no floor, to tell its writes from those of the one before.
        let dated = lasts.range(Position(1)..).map(|(_, point)| *point);
        dated.chain([saved.mark.destination().unwrap_or(saved.mark.point())]).collect()
    }

    pub fn continuation(&self, first: &Chunk) -> Result<Continuation> {
        let has_checksum = !lock(&self.0.live).saved.forgotten.is_uncounted;
        Ok(match ChunkBody::unpack(first)? {
            ChunkBody::Begin(Some((Position::ZERO, _))) => Continuation::Checked,
            ChunkBody::Begin(Some((_, Some(_)))) if has_checksum => Continuation::Checked,
            ChunkBody::Begin(Some(_)) => Continuation::Unchecked,
            _ if self.base_part().is_some() => Continuation::OtherBase,
            _ => Continuation::Broken,
        })
    }

    /// Takes the next chunk of a donor's checkpoint.
    pub fn take(&self, chunk: &Chunk) -> Result<()> {
        self.0.restore(chunk)?;
        // A cluster that is put back uses folds' numbers again, even if it has lost no write.
        if let Some(incoming) = lock(&self.0.writer).incoming.as_mut().filter(|_| chunk.number == 0)
        {
            incoming.catalog.mark.fold = FoldNumber::ZERO;
            (incoming.is_incremental, incoming.keeps_base_part) = (true, true);
        }
        Ok(())
    }
}
