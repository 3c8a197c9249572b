//! Makes the benchmark's own cluster as noisy as machines on crowded hosts are.
//!
//! A node that is stopped by a signal looks idle, while one that waits for a core looks busy. So one core
//! is kept crowded, and each node is moved there for a moment, again and again. So is each relay, at
//! other moments, since a queue that has no late packets behind it is gone before it is reported.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};
use meridian_model::cluster::RoleName;
use meridian_model::durations::{self, Scaled};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::workload::{NoiseSpec, Workload};
use crate::local::{FaultKind, FaultSpec, LocalCluster};

/// A thread that is moved among this many gets almost none of the core.
const SPINNERS: usize = 24;

/// Delays the links of every node that is more than a hub, for as long as the cluster runs.
pub(super) async fn delay_links(spec: &NoiseSpec, local: &LocalCluster) -> Result<()> {
    let cluster = local.cluster();
    for region in &cluster.file().regions {
        let nodes = cluster.nodes().iter().filter(|it| it.region == *region);
        for (from_last, worker) in nodes.filter(|it| it.roles != [RoleName::Hub]).rev().enumerate()
        {
            let ms = spec.link_ms + if from_last < spec.slow_nodes { spec.slow_link_ms } else { 0 };
            if ms > 0 {
                let (kind, target) = (FaultKind::SlowLink, worker.name.clone());
                local.inject(&FaultSpec { kind, target, ms: Some(ms) }).await?;
            }
        }
    }
    Ok(())
}

/// Nodes and relays wait for their cores until this is dropped.
pub(super) struct CoreThieves {
    is_on: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
    cores: Vec<usize>,
    local: Arc<LocalCluster>,
}

/// What loses its core at one moment.
#[derive(Clone, Copy)]
enum Victim {
    Node(usize),
    /// By the id of its thread in this process.
    Relay(u32),
}

impl Victim {
    fn move_to(self, cores: &[usize], local: &LocalCluster) {
        let threads = match self {
            Self::Node(node) => local.process_id(node).map(threads_of).unwrap_or_default(),
            Self::Relay(thread) => vec![thread],
        };
        threads.into_iter().for_each(|thread| affinity::confine(thread, cores));
    }
}

impl CoreThieves {
    pub(super) fn start(workload: &Workload, local: &Arc<LocalCluster>) -> Result<Option<Self>> {
        let NoiseSpec { lost_share: (least, most), slice_ms, .. } = workload.noise;
        if most == 0.0 {
            return Ok(None);
        }
        let cores = affinity::allowed();
        ensure!(cores.len() >= 2, "noise.lost_share needs Linux, and at least two cores");
        let (free, crowded) = cores.split_at(cores.len() - 1);
        let (is_on, local) = (Arc::new(AtomicBool::new(true)), Arc::clone(local));
        let mut thieves = Self { is_on, threads: Vec::new(), cores: cores.clone(), local };
        thieves.confine_all(free);
        for _ in 0..SPINNERS {
            let (is_on, crowded) = (Arc::clone(&thieves.is_on), crowded.to_vec());
            thieves.threads.push(thread::spawn(move || {
                affinity::confine(affinity::THIS_THREAD, &crowded);
                while is_on.load(Ordering::Relaxed) {
                    std::hint::spin_loop();
                }
            }));
        }

        let mut rng = Pcg64Mcg::seed_from_u64(workload.seed);
        let nodes = Vec::from_iter(thieves.local.own_nodes().into_iter().map(Victim::Node));
        for mut victims in [nodes, relays()] {
            victims.shuffle(&mut rng);
            for (rank, &victim) in victims.iter().enumerate() {
                let share = least + (most - least) * (rank as f64 + 0.5) / victims.len() as f64;
                thieves.rob(victim, share, slice_ms, Pcg64Mcg::from_rng(&mut rng));
            }
        }
        Ok(Some(thieves))
    }

    /// Keeps the victim on the crowded core for this `share` of the time.
    fn rob(
        &mut self,
        victim: Victim,
        share: f64,
        (shortest, longest): (f64, f64),
        mut rng: Pcg64Mcg,
    ) {
        let (is_on, local) = (Arc::clone(&self.is_on), Arc::clone(&self.local));
        let cores = self.cores.clone();
        self.threads.push(thread::spawn(move || {
            let (free, crowded) = cores.split_at(cores.len() - 1);
            let mut draw = |from: f64, to: f64| -> Duration {
                durations::seconds(rng.random_range(from..=to) / 1e3)
            };
            while is_on.load(Ordering::Relaxed) {
                victim.move_to(crowded, &local);
                thread::sleep(draw(shortest, longest));
                victim.move_to(free, &local);
                thread::park_timeout(draw(0.0, shortest + longest).scaled((1.0 - share) / share));
            }
        }));
    }

    /// This process and every node.
    fn confine_all(&self, cores: &[usize]) {
        let nodes = self.local.own_nodes().into_iter().filter_map(|it| self.local.process_id(it));
        let threads = nodes.chain([std::process::id()]).flat_map(threads_of);
        threads.for_each(|thread| affinity::confine(thread, cores));
    }
}

impl Drop for CoreThieves {
    fn drop(&mut self) {
        self.is_on.store(false, Ordering::Relaxed);
        self.threads.iter().for_each(|it| it.thread().unpark());
        self.threads.drain(..).for_each(|it| _ = it.join());
        self.confine_all(&self.cores);
    }
}

/// None, if the process has ended.
fn threads_of(process: u32) -> Vec<u32> {
    let entries = std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten();
    entries.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok()).collect()
}

fn relays() -> Vec<Victim> {
    let is_relay = |thread: &u32| {
        std::fs::read(format!("/proc/self/task/{thread}/comm")).is_ok_and(|it| it == b"relay\n")
    };
    threads_of(std::process::id()).into_iter().filter(is_relay).map(Victim::Relay).collect()
}

#[cfg(target_os = "linux")]
mod affinity {
    use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

    pub(super) const THIS_THREAD: u32 = 0;

    pub(super) fn allowed() -> Vec<usize> {
        let set = sched_getaffinity(None).unwrap_or_default();
        (0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)).collect()
    }

    /// Does nothing if the thread has ended.
    pub(super) fn confine(thread: u32, cores: &[usize]) {
        let mut set = CpuSet::new();
        cores.iter().for_each(|core| set.set(*core));
        let _ = sched_setaffinity(Pid::from_raw(thread as i32), &set);
    }
}

#[cfg(not(target_os = "linux"))]
mod affinity {
    pub(super) const THIS_THREAD: u32 = 0;

    pub(super) fn allowed() -> Vec<usize> {
        Vec::new()
    }

    pub(super) fn confine(_thread: u32, _cores: &[usize]) {}
}
