//! The CPU time and memory that a process uses.

use std::collections::BTreeMap;
use std::fs;

use rustix::time::{ClockId, Timespec, clock_gettime};
use serde::{Deserialize, Serialize};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
}

impl Usage {
    /// `None` if there is no such process.
    pub fn of(process: u32) -> Option<Self> {
        Self::read(process, ProcessRefreshKind::nothing().with_cpu())
    }

    /// This is called often, so it avoids `sysinfo`'s CPU time, which reads every core's counters
    /// too.
    pub(crate) fn own() -> Self {
        let Timespec { tv_sec, tv_nsec } = clock_gettime(ClockId::ProcessCPUTime);
        let usage = Self::read(std::process::id(), ProcessRefreshKind::nothing());
        Self { cpu_seconds: tv_sec as f64 + tv_nsec as f64 / 1e9, ..usage.unwrap_or_default() }
    }

    fn read(process: u32, wanted: ProcessRefreshKind) -> Option<Self> {
        let (pid, wanted) = (Pid::from_u32(process), wanted.without_tasks().with_memory());
        let mut system = System::new().ok()?;
        let _ = system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, wanted);
        system.process(pid).map(|process| Self {
            cpu_seconds: process.accumulated_cpu_time() as f64 / 1e3,
            resident_bytes: process.memory(),
        })
    }
}

/// The milliseconds that this process's running threads have spent on a core, and then those spent
/// waiting for one, summed by name. Only Linux tells them.
pub(crate) fn thread_times() -> [BTreeMap<String, u64>; 2] {
    let read = |thread: fs::DirEntry| {
        let text = |file| fs::read_to_string(thread.path().join(file)).ok();
        text("comm").zip(text("schedstat"))
    };
    let mut totals = [BTreeMap::new(), BTreeMap::new()];
    for (name, times) in threads().filter_map(read) {
        let nanos = times.split(' ').map_while(|field| field.parse::<u64>().ok());
        for (total, nanos) in totals.iter_mut().zip(nanos) {
            *total.entry(name.trim_end().to_owned()).or_default() += nanos / 1_000_000;
        }
    }
    totals
}

/// How often this process's running threads have gone idle. Only Linux tells that.
pub(crate) fn sleeps() -> u64 {
    let read = |thread: fs::DirEntry| {
        let status = fs::read_to_string(thread.path().join("status")).ok()?;
        let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        count?.trim().parse::<u64>().ok()
    };
    threads().filter_map(read).sum()
}

fn threads() -> impl Iterator<Item = fs::DirEntry> {
    fs::read_dir("/proc/self/task").into_iter().flatten().flatten()
}

/// The milliseconds that this machine's cores have been idle, and then those that its host has
/// taken from them. Only Linux tells them.
pub(crate) fn machine_times() -> [u64; 2] {
    const MS_PER_TICK: u64 = 10;
    let text = fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks = Vec::from_iter(text.split_whitespace().skip(1).map_while(|it| it.parse().ok()));
    match ticks[..] {
        [_, _, _, idle, waiting_for_disk, _, _, stolen, ..] => {
            [idle + waiting_for_disk, stolen].map(|ticks: u64| ticks * MS_PER_TICK)
        }
        _ => [0, 0],
    }
}

/// The memory limit of this process's cgroup, if it has one.
pub(crate) fn memory_limit() -> Option<u64> {
    let (pid, mut system) = (Pid::from_u32(std::process::id()), System::new().ok()?);
    let (only, wanted) = (ProcessesToUpdate::Some(&[pid]), ProcessRefreshKind::nothing());
    let _ = system.refresh_processes_specifics(only, true, wanted.without_tasks());
    Some(system.process(pid)?.cgroup_limits()?.total_memory).filter(|limit| *limit > 0)
}
