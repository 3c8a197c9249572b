//! Finds a backup that release 0.2.0 began with one count of shards, and finished with another.
//!
//! The oldest writes of its shards are then those of other buckets. Some shard has entities that are
//! not its own, or else the first shard has only the lower part of its own.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use meridian_model::{Bucket, Buckets};

use super::{Location, SavedShard};
use crate::MANIFEST;

/// A coincidence that is less likely than this is none.
const LEAST_CHANCE: f64 = 1e-15;

pub(super) fn check(location: &Location, shards: &[SavedShard]) -> Result<()> {
    let sample = |it: &SavedShard| oldest_buckets(it).with_context(|| it.location.to_string());
    let samples: Vec<_> = shards.iter().map(sample).collect::<Result<_>>()?;
    let are_in =
        |sample: &BTreeSet<Bucket>, part: Buckets| sample.iter().all(|it| part.contains(*it));
    let are_own = shards.iter().zip(&samples).all(|(shard, sample)| are_in(sample, shard.buckets));

    let (count, first) = (shards.len() as u16, &samples[0]);
    let is_narrow = !first.is_empty() && are_in(first, Buckets::part(0, count + 1));
    let chance = (f64::from(count) / f64::from(count + 1)).powi(first.len() as i32);
    // Keys may have been picked for their buckets, but not while other shards were written too.
    let began = |shard: &SavedShard| shard.objects.first().map(|it| it.first_position);
    let until = shards[0].objects.first().map(|it| it.last_position);
    let is_spread = shards[1..].iter().filter_map(began).any(|it| Some(it) <= until);
    let lacks_some = is_narrow
        && ((is_spread && chance < LEAST_CHANCE)
            || location.shard(count).read(MANIFEST)?.is_some());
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
