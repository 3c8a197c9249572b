//! Says whether a backup shows that release 0.2.0 can have spoiled it.
//!
//! Where an archive had no checksum, that release went on from another branch of the log, or from
//! other shards. The result can have the very bytes of a sound backup. So **one that was copied from
//! such an archive, and may be either, is restored only on an operator's word.**

use anyhow::Result;
use itertools::Itertools;

use super::{Location, SavedShard};
use crate::MANIFEST;

pub(super) fn may_be_spoiled(location: &Location, shards: &[SavedShard]) -> Result<bool> {
    if shards.iter().all(|shard| shard.has_checksum) {
        return Ok(false);
    }
    // That release made the manifests of its first three shards before it copied to any.
    let may_have_had_others = shards.len() > 1 || location.shard(1).read(MANIFEST)?.is_some();
    Ok(may_have_had_others || shards.iter().any(spans_timelines))
}

/// A cluster that is put back goes on in a new timeline.
fn spans_timelines(shard: &SavedShard) -> bool {
    let timelines = shard.objects.iter().map(|object| object.saved.0.hash);
    // An import comes before every timeline.
    let timelines = timelines.filter(|hash| hash.log.is_some()).map(|hash| hash.timeline);
    !timelines.chain([shard.timeline]).all_equal()
}
