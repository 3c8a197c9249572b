//! How near a machine is to each of its limits, and what it lacks, in plain words.

use std::collections::BTreeSet;
use std::fmt;

use crate::{Assignment, ExpectedLoad, RoleKind};

/// Tail latency rises well before a CPU is saturated. The idle half also absorbs bursts, and catch-up
/// after a partition. The machine's work on packets may take some of it.
pub(crate) const BUSIEST_CORES: f64 = 0.5;
const BUSIEST_CORES_WITH_PACKETS: f64 = 0.75;
/// The highest utilization of a role's own thread by its work. The thread also has its fixed
/// overhead, and must be able to catch up at several times its usual rate.
pub(crate) const BUSIEST_THREAD: f64 = 0.3;
/// A gateway never has to catch up, so no machine is added for it until it lacks room for twice its load.
const BUSIEST_GATEWAY_THREAD: f64 = 0.45;
/// The rest of a disk is its reserve, and room for compaction.
const FULLEST_DISK: f64 = 14.0 / 16.0;
/// A node gives its logs no more than this when it has other things to keep.
const LOGS_BESIDE_STORES: f64 = 9.0 / 16.0;
const MEMORY_PER_CORE: f64 = 4.0 * GIB;
/// The rest of the memory is for caches.
const FULLEST_MEMORY: f64 = 0.6;
const GIB: f64 = (1u64 << 30) as f64;

/// Worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resource {
    Disk,
    Memory,
    Cores,
    Thread,
    /// Its logs cannot be kept for the whole outage.
    Backlog,
}

impl Resource {
    pub const ALL: [Self; 5] = [Self::Disk, Self::Memory, Self::Cores, Self::Thread, Self::Backlog];
}

impl Assignment {
    /// 1 is at the limit.
    pub fn utilization(&self, resource: Resource) -> f64 {
        let Self { demand, size, .. } = self;
        let (cores, disk) = (f64::from(size.cores), f64::from(size.disk_gb) * GIB);
        match resource {
            Resource::Disk => demand.disk / (disk * FULLEST_DISK),
            Resource::Memory => demand.memory / (cores * MEMORY_PER_CORE * FULLEST_MEMORY),
            Resource::Cores => {
                let with_packets = (demand.cores + demand.network) / BUSIEST_CORES_WITH_PACKETS;
                with_packets.max(demand.cores / BUSIEST_CORES) / cores
            }
            Resource::Thread => {
                (demand.thread / BUSIEST_THREAD).max(demand.gateway_thread / BUSIEST_GATEWAY_THREAD)
            }
            // A disk that is already full is counted as having a little left.
            Resource::Backlog => {
                let left = disk * FULLEST_DISK - demand.disk;
                demand.backlog / left.clamp(disk / 16.0, disk * LOGS_BESIDE_STORES)
            }
        }
    }

    pub(crate) fn fits(&self) -> bool {
        Resource::ALL.into_iter().all(|resource| self.utilization(resource) <= 1.0)
    }

    fn explanation(&self, resource: Resource, load: &ExpectedLoad) -> String {
        let (Self { demand, size, .. }, utilization) = (self, self.utilization(resource));
        let (cores, has) = (demand.cores + demand.network, size.cores);
        match resource {
            Resource::Disk => format!(
                "needs {:.0} GiB of disk for its data and {} minutes of writes, and has {}",
                (utilization * f64::from(size.disk_gb)).ceil(),
                load.span.as_secs() / 60,
                size.disk_gb
            ),
            Resource::Memory => {
                format!("needs {:.1} GiB of memory, and room for caches", demand.memory / GIB)
            }
            Resource::Cores if demand.work > f64::from(has) => {
                format!("cannot keep up: it needs {cores:.1} cores, and has {has}")
            }
            Resource::Cores => {
                format!("will have {cores:.1} of its {has} cores busy, so latency will be high")
            }
            Resource::Thread => format!(
                "has a role whose work alone takes {:.0}% of its one thread, so latency will be high",
                demand.thread.max(demand.gateway_thread) * 100.0
            ),
            Resource::Backlog => format!(
                "can keep the log for an outage of {:.1} minutes, not {}; after a longer one, the \
                 returning region's stores are copied whole",
                load.outage.as_secs_f64() / 60.0 / utilization,
                load.outage.as_secs() / 60
            ),
        }
    }
}

/// A resource that some machines have too little of.
#[derive(Clone, Debug, PartialEq)]
pub struct Shortage {
    pub resource: Resource,
    machines: usize,
    /// The machine that is shortest of it.
    worst: String,
    explanation: String,
}

impl Shortage {
    /// Worst first.
    pub(crate) fn all(load: &ExpectedLoad, assignments: &[(&str, &Assignment)]) -> Vec<Self> {
        let shortage = |resource: Resource| {
            let used = |(_, it): &&(&str, &Assignment)| it.utilization(resource);
            let past = assignments.iter().filter(|it| used(it) > 1.0);
            let (name, assignment) = past.clone().max_by(|a, b| used(a).total_cmp(&used(b)))?;
            let kinds: BTreeSet<RoleKind> = assignment.roles.iter().map(|it| it.1).collect();
            let kinds: Vec<String> = kinds.iter().map(RoleKind::to_string).collect();
            let worst = format!("{name} ({})", kinds.join(", "));
            let explanation = assignment.explanation(resource, load);
            Some(Self { resource, machines: past.count(), worst, explanation })
        };
        Resource::ALL.into_iter().filter_map(shortage).collect()
    }
}

impl fmt::Display for Shortage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.worst, self.explanation)?;
        match self.machines {
            1 => Ok(()),
            all => write!(f, "; it is the worst of {all} such machines"),
        }
    }
}

impl fmt::Display for RoleKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Hub => "hub",
            Self::Express => "express gateway",
            Self::Stripe => "stripe",
            Self::Store(kind) => kind.name(),
            Self::Gateway => "gateway",
        })
    }
}
