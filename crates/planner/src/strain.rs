//! How near a machine is to each of its limits. 1 is at the limit.

use std::time::Duration;

use crate::{Demand, Size};

/// The cores kept idle on a one-core machine: if transactions wait for it, since a queue's tail
/// grows long before it is full; and otherwise, for bursts. Like any spare capacity in a queue,
/// they grow with the square root of the cores.
const IDLE_IF_URGENT: f64 = 0.5;
const IDLE: f64 = 0.25;
/// A region that catches up in half the time that it was away applies three times the usual.
const CATCHING_UP: f64 = 3.0;
/// What is left of a pressed role's rounds.
const PRESSED: f64 = 0.2;
/// The rest of a disk is its reserve, and room to merge.
const FULLEST_DISK: f64 = 14.0 / 16.0;
/// A node gives its logs no more than this when it has other things to keep.
const LOGS_BESIDE_STORES: f64 = 9.0 / 16.0;
/// A transaction may wait this long for its fold, out of some 30 ms that it has to spare.
const LONGEST_FOLDS: Duration = Duration::from_millis(6);
const MEMORY_PER_CORE: f64 = 4.0 * GIB;
/// The rest of the memory is for caches.
const FULLEST_MEMORY: f64 = 0.6;
pub(crate) const GIB: f64 = (1u64 << 30) as f64;

/// Worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    /// It cannot keep up, however long its rounds become.
    Cores,
    Disk,
    Memory,
    /// It keeps up, but waits will be long.
    Waits,
    /// The same, for the one thread of a role.
    Thread,
    /// A hub has so many peers that folds are far apart.
    Crowd,
    CatchingUp,
    /// Its logs cannot be kept for the whole outage.
    Backlog,
}

impl Limit {
    pub const ALL: [Self; 8] = [
        Self::Cores,
        Self::Disk,
        Self::Memory,
        Self::Waits,
        Self::Thread,
        Self::Crowd,
        Self::CatchingUp,
        Self::Backlog,
    ];

    pub(crate) fn strain(self, demand: &Demand, size: Size) -> f64 {
        let (cores, disk) = (f64::from(size.cores), usable_disk(size));
        let idle = cores.sqrt() * if demand.is_urgent { IDLE_IF_URGENT } else { IDLE };
        let least = demand.cores - demand.elastic * (1.0 - PRESSED);
        match self {
            Self::Cores => least / cores,
            Self::Disk => demand.disk / disk,
            Self::Memory => demand.memory / (cores * MEMORY_PER_CORE * FULLEST_MEMORY),
            Self::Waits => demand.cores / (cores - idle),
            Self::Thread => demand.thread / (1.0 - IDLE),
            Self::CatchingUp => (least + demand.applying * (CATCHING_UP - 1.0)) / cores,
            Self::Crowd => demand.fold_pace.div_duration_f64(LONGEST_FOLDS),
            Self::Backlog => demand.backlog / room_for_logs(demand, size),
        }
    }
}

/// A disk that is already full is counted as having a little, so that strains stay comparable.
fn room_for_logs(demand: &Demand, size: Size) -> f64 {
    let (whole, left) = (f64::from(size.disk_gb) * GIB, usable_disk(size) - demand.disk);
    if demand.disk > 0.0 { left.clamp(whole / 16.0, whole * LOGS_BESIDE_STORES) } else { left }
}

fn usable_disk(size: Size) -> f64 {
    f64::from(size.disk_gb) * GIB * FULLEST_DISK
}

pub(crate) fn worst(demand: &Demand, size: Size) -> f64 {
    Limit::ALL.into_iter().map(|limit| limit.strain(demand, size)).fold(0.0, f64::max)
}

/// Grows ever faster towards each limit, so that the least sum of these is an even spread.
pub(crate) fn pressure(demand: &Demand, size: Size) -> f64 {
    let shared = [Limit::Disk, Limit::Memory, Limit::Waits, Limit::CatchingUp, Limit::Backlog];
    shared.into_iter().map(|limit| limit.strain(demand, size).powi(6)).sum()
}
