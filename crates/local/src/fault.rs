//! Faults, and their undoing. They may overlap: a node returns when the last that hit it ends.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use meridian_model::{Peer, Region};
use meridian_protocol::Order;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::cluster::{LocalCluster, START_PATIENCE};
use crate::survey::POLL;
use crate::target::{Part, Target, nodes_of};
use crate::{Survey, mirror, order};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// The nodes hit hear only each other. Their clients still reach them.
    Cut,
    CutLink,
    /// Half a cut: nobody outside hears the nodes hit. On a link, the first region is not heard.
    Mute,
    /// The other half: they hear nobody outside.
    Deafen,
    /// As by a firewall: the connections that they dial are lost, and those dialled to them work.
    BarOut,
    /// The reverse.
    BarIn,
    Kill,
    Pause,
    /// On one machine this is only a kill: what was written but not synced survives.
    PowerLoss,
    /// A kill, and the node returns with an empty disk.
    Wipe,
    /// The disk is copied. When the fault ends, the node is killed and restarted from the copy.
    OldDisk,
    /// Every shard of a store, in the target's region, stops applying.
    Lag,
}

impl FaultKind {
    /// Whether it loses messages, one way or both, and leaves the nodes alone.
    pub fn cuts(self) -> bool {
        matches!(self, Self::Cut | Self::CutLink | Self::Mute | Self::Deafen) || self.bars()
    }

    /// Whether it goes by who dialled, and not by who sends.
    pub(crate) fn bars(self) -> bool {
        matches!(self, Self::BarOut | Self::BarIn)
    }

    /// The senders and receivers that it parts, when it comes between these nodes and those.
    fn severs(self, these: &[usize], those: &[usize]) -> Vec<(usize, usize)> {
        match self {
            Self::Mute | Self::BarOut => pairs(these, those),
            Self::Deafen | Self::BarIn => pairs(those, these),
            _ => [pairs(these, those), pairs(those, these)].concat(),
        }
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for FaultKind {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

/// A fault that has been injected, and what it hit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    id: u64,
    pub kind: FaultKind,
    pub target: String,
    /// Indexes into the cluster's nodes. For a link, the nodes at both its ends.
    pub nodes: Vec<usize>,
    /// The regions that it takes down or cuts off whole.
    pub regions: Vec<Region>,
    /// Each sender, or dialler, with a node that it cannot reach.
    severed: Vec<(usize, usize)>,
    held: Vec<Peer>,
}

impl Fault {
    fn kills(&self, node: usize) -> bool {
        matches!(self.kind, FaultKind::Kill | FaultKind::PowerLoss | FaultKind::Wipe)
            && self.nodes.contains(&node)
    }

    fn pauses(&self, node: usize) -> bool {
        self.kind == FaultKind::Pause && self.nodes.contains(&node)
    }
}

impl LocalCluster {
    /// Starts a fault, which lasts until it is undone. Targets are those of a workload file.
    pub async fn inject(&self, kind: FaultKind, target: &str) -> Result<Fault> {
        let _turn = self.turn.lock().await;
        let fault = self.aim(kind, target).await?;
        self.state().faults.push(fault.clone());
        self.routes(fault.kind, &fault.severed).for_each(|(route, way)| route.cut(way));
        match kind {
            FaultKind::Cut | FaultKind::CutLink | FaultKind::Mute | FaultKind::Deafen => {}
            FaultKind::BarOut | FaultKind::BarIn => {}
            FaultKind::Kill | FaultKind::PowerLoss => self.kill(&fault.nodes).await?,
            FaultKind::Pause => fault.nodes.iter().for_each(|node| self.process(*node).pause()),
            FaultKind::Wipe => {
                self.kill(&fault.nodes).await?;
                self.each(&fault.nodes, |_, process| Ok(mirror::remove(&process.dir)?)).await?;
            }
            FaultKind::OldDisk => {
                let id = fault.id;
                let copied = self.each(&fault.nodes, move |_, process| {
                    let copy = copy_of(&process.dir, id);
                    Ok(mirror::snapshot(&process.dir, &copy, || process.pause())?)
                });
                let copied = copied.await;
                self.settle(&fault.nodes).await.and(copied)?;
            }
            FaultKind::Lag => self.settle(&fault.nodes).await?,
        }
        Ok(fault)
    }

    /// Ends a fault, unless it has ended already. It does not wait for anything to catch up.
    pub async fn undo(&self, fault: &Fault) -> Result<()> {
        let _turn = self.turn.lock().await;
        if self.state().faults.extract_if(.., |active| active.id == fault.id).count() == 0 {
            return Ok(());
        }
        self.routes(fault.kind, &fault.severed).for_each(|(route, way)| route.mend(way));
        if fault.kind == FaultKind::OldDisk {
            let id = fault.id;
            self.kill(&fault.nodes).await?;
            let restored = self.each(&fault.nodes, move |_, process| {
                mirror::remove(&process.dir)?;
                Ok(std::fs::rename(copy_of(&process.dir, id), &process.dir)?)
            });
            restored.await?;
        }
        self.settle(&fault.nodes).await
    }

    /// Ends every fault, and says which there were.
    pub async fn heal(&self) -> Result<Vec<Fault>> {
        let faults = self.faults();
        for fault in &faults {
            self.undo(fault).await?;
        }
        Ok(faults)
    }

    /// Starts again every node that has ended though no fault killed it.
    pub async fn restart_crashed(&self) -> Result<()> {
        let _turn = self.turn.lock().await;
        let nodes = 0..self.cluster().nodes().len();
        let crashed: Vec<_> = nodes.filter(|at| self.process(*at).last_words().is_some()).collect();
        self.kill(&crashed).await?;
        self.settle(&crashed).await
    }

    pub fn faults(&self) -> Vec<Fault> {
        self.state().faults.clone()
    }

    /// Whether no fault has it killed or paused.
    pub fn is_running(&self, node: usize) -> bool {
        !self.state().faults.iter().any(|fault| fault.kills(node) || fault.pauses(node))
    }

    async fn aim(&self, kind: FaultKind, text: &str) -> Result<Fault> {
        let cluster = self.cluster();
        let target = Target::parse(cluster, text)?;
        let survey = Survey::take_of(&self.as_operator()?, |node| self.is_running(node)).await;
        let resolve = || target.resolve(&survey, &mut self.state().rng);
        let (mut severed, mut held) = (Vec::new(), Vec::new());
        let mut nodes = match (kind, target) {
            (_, Target::Link(a, b)) if kind.cuts() => {
                let (a, b) = (nodes_of(cluster, a), nodes_of(cluster, b));
                severed = kind.severs(&a, &b);
                [a, b].concat()
            }
            (FaultKind::CutLink, _) => bail!("cut_link needs a link, such as east-west"),
            _ if kind.cuts() => {
                let inside = resolve()?;
                let outside = (0..cluster.nodes().len()).filter(|node| !inside.contains(node));
                severed = kind.severs(&inside, &outside.collect::<Vec<_>>());
                inside
            }
            (FaultKind::Lag, _) => {
                held = self.stores_of(target, &resolve()?);
                ensure!(!held.is_empty(), "only a store can lag, and {text} names none");
                held.iter().filter_map(|peer| cluster.host(*peer)).collect()
            }
            _ => resolve()?,
        };
        nodes.sort_unstable();
        nodes.dedup();
        ensure!(
            self.routes(kind, &severed).count() == 2 * severed.len(),
            "this cluster has no relays inside a region, so it cannot cut off one node"
        );
        let regions = match (kind, target) {
            (FaultKind::Lag, _) => Vec::new(),
            (_, Target::All) => cluster.regions().collect(),
            (_, Target::Region(region)) => vec![region],
            _ => Vec::new(),
        };
        let mut state = self.state();
        state.injected += 1;
        Ok(Fault { id: state.injected, kind, target: text.into(), nodes, regions, severed, held })
    }

    /// The whole of the store that `target` names, or else every store on `nodes`.
    fn stores_of(&self, target: Target, nodes: &[usize]) -> Vec<Peer> {
        let cluster = self.cluster();
        let hosted: Vec<Peer> = nodes.iter().flat_map(|node| cluster.hosted_by(*node)).collect();
        let named = |peer: &Peer| match target {
            Target::One(_, store @ Part::Store(_)) => {
                store.includes(*peer) && hosted.iter().any(|near| near.region() == peer.region())
            }
            Target::One(_, part) if part != Part::Any => false,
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
        let faults = Arc::new(self.faults());
        let active = Arc::clone(&faults);
        let settled = self.each(nodes, move |node, process| {
            if !active.iter().any(|fault| fault.kills(node)) {
                process.start()?;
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
            for peer in self.cluster().hosted_by(*node) {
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
        while let Err(error) = order(&*self.as_operator()?, store, Order::Hold(hold)).await {
            if started.elapsed() > START_PATIENCE {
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

fn pairs(these: &[usize], those: &[usize]) -> Vec<(usize, usize)> {
    these.iter().flat_map(|a| those.iter().map(move |b| (*a, *b))).collect()
}

fn copy_of(dir: &std::path::Path, fault: u64) -> PathBuf {
    dir.with_added_extension(format!("old-{fault}"))
}
