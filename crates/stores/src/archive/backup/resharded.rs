//! Finds a backup that release 0.2.0 began with one count of shards, and finished with another.
//!
//! The oldest writes of its shards are then those of other buckets. Some shard has entities that are
//! not its own, or else the first shard has only the lower part of its own.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use meridian_model::{Bucket, Buckets, Position};

use super::summary::SOURCE_FILE;
use super::{Location, SavedShard};
use crate::MANIFEST;

/// Narrow buckets that are less likely than this are no accident.
const CHANCE: f64 = 1e-6;

pub(super) fn check(location: &Location, shards: &[SavedShard]) -> Result<()> {
    let sample = |it: &SavedShard| oldest_buckets(it).with_context(|| it.location.to_string());
    let samples: Vec<_> = shards.iter().map(sample).collect::<Result<_>>()?;
    let are_in =
        |sample: &BTreeSet<Bucket>, part: Buckets| sample.iter().all(|it| part.contains(*it));
    let are_own = shards.iter().zip(&samples).all(|(shard, sample)| are_in(sample, shard.buckets));

    let (count, first) = (shards.len() as u16, &samples[0]);
    let is_narrow = !first.is_empty() && are_in(first, Buckets::part(0, count + 1));
    // Keys may have been picked for their buckets, so that alone shows nothing.
    let lacks_some = is_narrow
        && (location.shard(count).read(MANIFEST)?.is_some()
            || (is_lopsided(shards, first.len()) && location.read(SOURCE_FILE)?.is_none()));
    ensure!(
        are_own && !lacks_some,
        "{location} was begun before the archive was resharded and finished after, so it lacks \
         entities or has some twice: back up again, to a new folder"
    );
    Ok(())
}

/// Whether so many narrow buckets are too many for chance, in a trimmed history whose other shards
/// were all being written at the time. Without a trim, a checksum would have stopped the second run.
fn is_lopsided(shards: &[SavedShard], narrow: usize) -> bool {
    let (count, through) = (shards.len() as f64, shards[0].objects[0].last_position);
    let was_written =
        |shard: &SavedShard| shard.objects.first().is_some_and(|it| it.first_position <= through);
    (count / (count + 1.0)).powi(narrow as i32) < CHANCE
        && shards.len() > 1
        && shards.iter().all(was_written)
        && shards.iter().any(|shard| shard.start > Position::ZERO)
}

/// Those of the entities in the first row group of the oldest object.
fn oldest_buckets(shard: &SavedShard) -> Result<BTreeSet<Bucket>> {
    let mut buckets = BTreeSet::new();
    let Some(object) = shard.objects.first() else { return Ok(buckets) };
    if let Some(group) = object.directory(&*shard.blobs)?.first() {
        let bytes = shard.blobs.read(&object.file.path, group.range())?;
        object.scan((group, bytes), "", None, |row| _ = buckets.insert(Bucket::of(row.entity)))?;
    }
    Ok(buckets)
}
