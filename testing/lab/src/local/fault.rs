//! Faults, and their undoing. They may overlap: a node returns when the last that hit it ends.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meridian_admin::{ClusterStatus, POLL, send_command};
use meridian_model::{Peer, Region};
use meridian_protocol::AdminCommand;
use serde::{Deserialize, Serialize};

use super::cluster::{LocalCluster, START_TIMEOUT};
use super::target::{FaultTarget, TargetRole};
use super::{FaultKind, FaultSpec, folder_copy};

/// A fault that has been injected, and what it hit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InjectedFault {
    id: u64,
    pub kind: FaultKind,
    pub target: String,
    pub ms: Option<u32>,
    /// Indexes into the cluster's nodes. For a link, the nodes at both its ends.
    pub nodes: Vec<usize>,
    /// The regions that it takes down or cuts off whole.
    pub regions: Vec<Region>,
    /// Each sender, or dialler, with a node that it cannot reach, or reaches slowly. They are sorted.
    links: Vec<(usize, usize)>,
    held: Vec<Peer>,
}

impl InjectedFault {
    fn delay(&self) -> Duration {
        Duration::from_millis(self.ms.unwrap_or(0).into())
    }

    fn acts_on(&self, link: &(usize, usize)) -> bool {
        self.links.binary_search(link).is_ok()
    }

    fn slows_disk(&self, node: usize) -> bool {
        self.kind == FaultKind::SlowDisk && self.nodes.contains(&node)
    }

    fn kills(&self, node: usize) -> bool {
        matches!(
            self.kind,
            FaultKind::Kill | FaultKind::Stop | FaultKind::PowerLoss | FaultKind::Wipe
        ) && self.nodes.contains(&node)
    }

    fn pauses(&self, node: usize) -> bool {
        self.kind == FaultKind::Pause && self.nodes.contains(&node)
    }
}

impl LocalCluster {
    /// Starts a fault, which lasts until it is undone. Targets are those of a workload file.
    pub async fn inject(&self, spec: &FaultSpec) -> Result<InjectedFault> {
        let _guard = self.fault_lock.lock().await;
        let fault = self.aim(spec).await?;
        self.state().faults.push(fault.clone());
        match fault.kind {
            FaultKind::Cut
            | FaultKind::CutLink
            | FaultKind::Mute
            | FaultKind::Deafen
            | FaultKind::BarOut
            | FaultKind::BarIn => {
                self.routes(fault.kind, &fault.links).for_each(|(route, way)| route.cut(way));
            }
            FaultKind::SlowLink | FaultKind::RoundTrip => self.set_delays(&fault),
            FaultKind::Kill | FaultKind::PowerLoss => self.kill(&fault.nodes).await?,
            FaultKind::Stop => self.each(&fault.nodes, |_, process| process.stop()).await?,
            FaultKind::Pause => fault.nodes.iter().for_each(|node| self.process(*node).pause()),
            FaultKind::Wipe => {
                self.kill(&fault.nodes).await?;
                self.each(&fault.nodes, |_, process| Ok(folder_copy::remove(&process.dir)?))
                    .await?;
            }
            FaultKind::OldDisk => {
                let id = fault.id;
                let copied = self.each(&fault.nodes, move |_, process| {
                    let copy = copy_of(&process.dir, id);
                    Ok(folder_copy::snapshot(&process.dir, &copy, || process.pause())?)
                });
                let copied = copied.await;
                self.settle(&fault.nodes).await.and(copied)?;
            }
            FaultKind::Lag | FaultKind::SlowDisk => self.settle(&fault.nodes).await?,
        }
        Ok(fault)
    }

    /// Ends a fault, unless it has ended already. It does not wait for anything to catch up.
    pub async fn undo(&self, fault: &InjectedFault) -> Result<()> {
        let _guard = self.fault_lock.lock().await;
        if self.state().faults.extract_if(.., |active| active.id == fault.id).count() == 0 {
            return Ok(());
        }
        if fault.kind.cuts() {
            self.routes(fault.kind, &fault.links).for_each(|(route, way)| route.heal(way));
        } else {
            self.set_delays(fault);
        }
        if fault.kind == FaultKind::OldDisk {
            let id = fault.id;
            self.kill(&fault.nodes).await?;
            let restored = self.each(&fault.nodes, move |_, process| {
                folder_copy::remove(&process.dir)?;
                Ok(std::fs::rename(copy_of(&process.dir, id), &process.dir)?)
            });
            restored.await?;
        }
        self.settle(&fault.nodes).await
    }

    /// Ends every fault, and says which there were.
    pub async fn heal(&self) -> Result<Vec<InjectedFault>> {
        let faults = self.faults();
        for fault in &faults {
            self.undo(fault).await?;
        }
        Ok(faults)
    }

    /// Starts again every node that has ended though no fault killed it.
    pub async fn restart_crashed(&self) -> Result<()> {
        let _guard = self.fault_lock.lock().await;
        let nodes = self.own_nodes().into_iter();
        let crashed: Vec<_> = nodes.filter(|at| self.process(*at).log_tail().is_some()).collect();
        self.kill(&crashed).await?;
        self.settle(&crashed).await
    }

    pub fn faults(&self) -> Vec<InjectedFault> {
        self.state().faults.clone()
    }

    /// Whether no fault has it killed or paused.
    pub fn is_running(&self, node: usize) -> bool {
        !self.state().faults.iter().any(|fault| fault.kills(node) || fault.pauses(node))
    }

    async fn aim(&self, spec: &FaultSpec) -> Result<InjectedFault> {
        let status =
            ClusterStatus::take_of(&self.as_operator()?, |node| self.is_running(node)).await;
        let (cluster, kind) = (&status.cluster, spec.kind);
        self.take_up(cluster);
        let target = spec.aim(cluster)?;
        let resolve = |target: &FaultTarget| target.resolve(&status, &mut self.state().rng);
        let (mut links, mut held) = (Vec::new(), Vec::new());
        let mut nodes = match &target {
            FaultTarget::Link(ends) => {
                let (these, those) = (resolve(&ends[0])?, resolve(&ends[1])?);
                links = kind.parts(&these, &those);
                ensure!(!links.is_empty(), "both ends of {} are the same node", spec.target);
                [these, those].concat()
            }
            _ if kind.is_on_links() => {
                let inside = resolve(&target)?;
                let outside = self.own_nodes().into_iter().filter(|node| !inside.contains(node));
                links = kind.parts(&inside, &outside.collect::<Vec<_>>());
                inside
            }
            _ if kind == FaultKind::Lag => {
                held = self.stores_of(&target, &resolve(&target)?);
                ensure!(!held.is_empty(), "only a store can lag, and {} names none", spec.target);
                held.iter().filter_map(|peer| cluster.host(*peer)).collect()
            }
            _ => resolve(&target)?,
        };
        nodes.sort_unstable();
        nodes.dedup();
        let own = self.own_nodes();
        ensure!(nodes.iter().all(|node| own.contains(node)), "{} does not run here", spec.target);
        links.sort_unstable();
        links.dedup();
        ensure!(
            self.routes(kind, &links).count() == 2 * links.len(),
            "this cluster has no relays inside a region, so it cannot come between two nodes of one"
        );
        let regions = match target {
            _ if kind.only_slows() => Vec::new(),
            FaultTarget::All => cluster.regions().collect(),
            FaultTarget::Region(region) => vec![region],
            _ => Vec::new(),
        };
        let (FaultSpec { target, ms, .. }, mut state) = (spec.clone(), self.state());
        state.injected += 1;
        Ok(InjectedFault { id: state.injected, kind, target, ms, nodes, regions, links, held })
    }

    /// Gives each direction that `fault` acts on the delay that the active faults call for. The
    /// latest round trip replaces the usual one, and slowness adds to that.
    fn set_delays(&self, fault: &InjectedFault) {
        let faults = self.faults();
        for link in &fault.links {
            let delays = |kind| {
                let active = faults.iter().filter(move |it| it.kind == kind && it.acts_on(link));
                active.map(InjectedFault::delay)
            };
            for (route, way) in self.routes(fault.kind, &[*link]) {
                let trip = delays(FaultKind::RoundTrip).next_back().unwrap_or(route.round_trip);
                route.set_delay(way, trip / 2 + delays(FaultKind::SlowLink).sum::<Duration>());
            }
        }
    }

    /// The whole of the store that `target` names, or else every store on `nodes`.
    fn stores_of(&self, target: &FaultTarget, nodes: &[usize]) -> Vec<Peer> {
        let cluster = self.latest();
        let hosted: Vec<Peer> = nodes.iter().flat_map(|node| cluster.hosted_by(*node)).collect();
        let named = |peer: &Peer| match *target {
            FaultTarget::One(_, store @ TargetRole::Store(_)) => {
                store.includes(*peer) && hosted.iter().any(|near| near.region() == peer.region())
            }
            FaultTarget::One(_, part) if part != TargetRole::Any => false,
            _ => hosted.contains(peer),
        };
        cluster.peers().filter(|peer| matches!(peer, Peer::Store { .. })).filter(named).collect()
    }

    async fn kill(&self, nodes: &[usize]) -> Result<()> {
        nodes.iter().for_each(|node| self.process(*node).kill());
        self.each(nodes, |_, process| {
            process.reap();
            Ok(())
        })
        .await
    }

    /// Brings these nodes to the state that the faults still active call for.
    async fn settle(&self, nodes: &[usize]) -> Result<()> {
        let nodes = &Vec::from_iter(self.own_nodes().into_iter().filter(|it| nodes.contains(it)));
        let faults = Arc::new(self.faults());
        let active = Arc::clone(&faults);
        let settled = self.each(nodes, move |node, process| {
            if !active.iter().any(|fault| fault.kills(node)) {
                process.start()?;
                let slow = active.iter().filter(|fault| fault.slows_disk(node));
                process.delay_syncs(slow.filter_map(|fault| fault.ms).sum());
                if active.iter().any(|fault| fault.pauses(node)) {
                    process.pause();
                } else {
                    process.resume();
                }
            }
            Ok(())
        });
        settled.await?;
        for node in nodes.iter().filter(|node| self.is_running(**node)) {
            for peer in self.latest().hosted_by(*node) {
                let hold = faults.iter().any(|fault| fault.held.contains(&peer));
                // A restarted store has forgotten that it was held, so it is always told again.
                if hold || self.state().held.contains(&peer) {
                    self.hold(peer, hold).await?;
                }
            }
        }
        Ok(())
    }

    async fn hold(&self, store: Peer, hold: bool) -> Result<()> {
        let started = Instant::now();
        while let Err(error) =
            send_command(&*self.as_operator()?, store, AdminCommand::Hold(hold)).await
        {
            if started.elapsed() > START_TIMEOUT {
                return Err(error).context("a store could not be held or released");
            }
            tokio::time::sleep(POLL).await;
        }
        let held = &mut self.state().held;
        if hold {
            held.insert(store)
        } else {
            held.remove(&store)
        };
        Ok(())
    }
}

fn copy_of(dir: &std::path::Path, fault: u64) -> PathBuf {
    dir.with_added_extension(format!("old-{fault}"))
}
