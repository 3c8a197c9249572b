//! Says whether release 0.2.0 can have spoiled a backup and left no sign of it.
//!
//! Where an archive had no checksum, that release went on from another branch of the log, or from
//! other shards. The result can have the very bytes of a sound backup. So **a backup that may be such
//! a one is not restored until a cluster's checksums, or an operator, have vouched for it.**

use anyhow::Result;
use itertools::Itertools;
use meridian_model::Position;

use super::{Location, SavedShard};
use crate::MANIFEST;

/// Release 0.2.0 made the manifests of this many shards before it copied to any.
const BEGUN_AT_ONCE: usize = 3;

pub(super) fn may_be_spoiled(location: &Location, shards: &[SavedShard]) -> Result<bool> {
    // A shard that was first copied after the reshard shows the trim. If none was, there were more.
    let may_have_had_others = shards.len() >= BEGUN_AT_ONCE
        || (shards.len() > 1 && shards.iter().any(|shard| shard.start > Position::ZERO))
        || location.shard(shards.len() as u16).read(MANIFEST)?.is_some();
    Ok(may_have_had_others || shards.iter().any(spans_timelines))
}

/// A cluster that is put back goes on in a new timeline.
fn spans_timelines(shard: &SavedShard) -> bool {
    let timelines = shard.objects.iter().map(|object| object.saved.0.hash);
    // An import comes before every timeline.
    let timelines = timelines.filter(|hash| hash.log.is_some()).map(|hash| hash.timeline);
    !timelines.chain([shard.timeline]).all_equal()
}
