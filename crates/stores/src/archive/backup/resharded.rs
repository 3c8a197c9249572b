//! Finds a backup that release 0.2.0 began with one count of shards, and finished with another.
//!
//! The oldest writes of its shards are then those of other buckets. Some shard has entities that are
//! not its own, or else the first shard has only the lower part of its own.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use meridian_model::{Bucket, Buckets};

use super::{Location, SavedShard};
use crate::MANIFEST;

pub(super) fn check(location: &Location, shards: &[SavedShard]) -> Result<()> {
    let sample = |it: &SavedShard| oldest_buckets(it).with_context(|| it.location.to_string());
    let samples: Vec<_> = shards.iter().map(sample).collect::<Result<_>>()?;
    let are_in =
        |sample: &BTreeSet<Bucket>, part: Buckets| sample.iter().all(|it| part.contains(*it));
    let are_own = shards.iter().zip(&samples).all(|(shard, sample)| are_in(sample, shard.buckets));

    let (count, first) = (shards.len() as u16, &samples[0]);
    let is_narrow = !first.is_empty() && are_in(first, Buckets::part(0, count + 1));
    // Keys may have been picked for their buckets, so that alone shows nothing.
    let lacks_some = is_narrow && location.shard(count).read(MANIFEST)?.is_some();
    ensure!(
        are_own && !lacks_some,
        "{location} was begun before the archive was resharded and finished after, so it lacks \
         entities or has some twice: back up again, to a new folder"
    );
    Ok(())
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
