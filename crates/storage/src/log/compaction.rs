//! Decides when the oldest live records are copied to the log's end, so that the dead files behind
//! them can be freed.
//!
//! Usually all tapes are trimmed together, and nothing is copied. But a tape that waits for a region
//! stands still at the front, while the others go on and are trimmed behind it.

use super::index::LogIndex;
use super::item::WRITES_AT;
use crate::space::SpaceMonitor;

/// On a disk that is short of room, this many bytes may be copied to free one.
pub(super) const MOST_COPIED: u64 = 8;
/// On any other, a byte is copied only to free this many.
const LEAST_FREED: u64 = 4;
/// A disk is never short of room while more than one part in this many is free.
const SHORT_AT: u64 = 4;
/// Less than this many files' worth is not worth freeing.
const LEAST_FILES: u64 = 4;
/// A file with no more than this alive costs about as much as any other write.
const SMALL_BYTES: u64 = 64 << 10;

/// Whether some of the oldest files, all before `current`, hold enough that is dead.
pub(super) fn is_due(
    index: &LogIndex,
    current: u64,
    file_bytes: u64,
    space: &SpaceMonitor,
) -> bool {
    let disk = space.status();
    let Some(oldest) = index.oldest_record().filter(|oldest| *oldest < current) else {
        return false;
    };
    // A copy that ran out of room would hold up the very writes that trim the log.
    if index.live_bytes(oldest) > SMALL_BYTES.max(disk.free_bytes / 2) {
        return false;
    }
    // Copying is costly, so it can wait for as long as the log has room to double.
    let log_bytes: u64 = index.files.values().map(|extent| u64::from(extent.end)).sum();
    let is_short = disk.free_bytes < (space.reserve() + log_bytes).min(disk.bytes / SHORT_AT);
    let (mut all, mut live) = (0, 0);
    index.files.range(oldest..current).any(|(file, extent)| {
        all += u64::from(extent.end - WRITES_AT);
        live += index.live_bytes(*file);
        let least = if is_short { live / MOST_COPIED } else { live * LEAST_FREED };
        all - live >= least.max(LEAST_FILES * file_bytes)
    })
}
