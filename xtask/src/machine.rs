//! The cores and the memory that the checks divide among themselves.

use std::fs::{self, Permissions};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::thread::available_parallelism;

use tempfile::TempDir;

const MEMORY: &str = "/dev/shm";

/// How many cores this thread, and the programs that it starts, may use.
pub(crate) fn cores() -> usize {
    available_parallelism().map_or(1, usize::from)
}

/// Keeps this thread, and the programs that it starts, to these of `total` equal shares of its cores.
#[cfg(target_os = "linux")]
pub(crate) fn keep_to_shares(shares: Range<usize>, total: usize) {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let allowed = sched_getaffinity(None).expect("a thread may ask which cores it has");
    let allowed: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
    let [first, end] = [shares.start, shares.end].map(|share| share * allowed.len() / total);
    let mut own = CpuSet::new();
    allowed[first..end].iter().for_each(|core| own.set(*core));
    sched_setaffinity(None, &own).expect("a thread may give up some of its cores");
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn keep_to_shares(_shares: Range<usize>, _total: usize) {}

/// A temporary folder, in memory if there is room, so that one test's writes delay no other's syncs.
pub(crate) fn folder_in_memory() -> TempDir {
    let folder = if has_room_in_memory() { TempDir::new_in(MEMORY) } else { TempDir::new() };
    let folder = folder.expect("there is a temporary folder");
    // PostgreSQL runs as another user, who must reach the folder that a test makes for it.
    fs::set_permissions(&folder, Permissions::from_mode(0o755)).expect("the folder is ours");
    folder
}

#[cfg(target_os = "linux")]
fn has_room_in_memory() -> bool {
    /// A container often has only 64 MiB there.
    const LEAST_FREE_BYTES: u64 = 32 << 30;

    rustix::fs::statvfs(MEMORY).is_ok_and(|memory| {
        // Some tests compile a program or a library in their folder, and run it.
        let runs_programs = !memory.f_flag.contains(rustix::fs::StatVfsMountFlags::NOEXEC);
        runs_programs && memory.f_bavail * memory.f_frsize >= LEAST_FREE_BYTES
    })
}

#[cfg(not(target_os = "linux"))]
fn has_room_in_memory() -> bool {
    false
}
