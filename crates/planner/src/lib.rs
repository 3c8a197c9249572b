//! Turns a load and a list of machines into a cluster file.
//!
//! Every region stores and applies the writes of all regions, so each is planned for all the data.
//! [`Costs`] has the measurements, `demand` what follows from them for each role, and `ring` how many
//! of each there are and where they run. A plan is the smallest ring that has no [`Shortage`]. The same
//! input gives the same plan.

mod costs;
mod demand;
mod load;
mod ring;
mod shortage;

use std::num::NonZeroU32;

pub use costs::Costs;
pub use demand::{Demand, RoleCounts, RoleKind};
pub use load::ExpectedLoad;
use meridian_model::cluster::{ClusterError, ClusterFile, NodeConfig, RoleName};
use meridian_model::{Attributes, Cluster, ClusterId};
use serde::Serialize;
pub use shortage::{Resource, Shortage};

use crate::ring::Ring;

/// In one region.
const MOST_MACHINES: usize = 512;
/// The heap that a node soon has for each core of work.
const HEAP_MIB_PER_CORE: f64 = 1024.0;
const HEAP_STEP_MIB: u32 = 128;

/// Everything that a plan depends on, besides the machines.
#[derive(Clone, Copy, Debug)]
pub struct PlanInput {
    pub load: ExpectedLoad,
    pub costs: Costs,
    /// Of each group in each region.
    pub replicas: u8,
    /// Of each key-value shard in each region. `None` leaves it to the machines and their disks.
    pub copies: Option<u8>,
    pub fewest_stripes: u16,
    /// Use every machine, though fewer would hold the load.
    pub spread: bool,
}

/// A machine is taken to have 4 GiB of memory for each core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct MachineSize {
    pub cores: u16,
    pub disk_gb: u32,
}

/// What one machine has been dealt.
#[derive(Clone, Debug)]
pub struct Assignment {
    pub size: MachineSize,
    pub roles: Vec<(RoleName, RoleKind)>,
    pub demand: Demand,
}

#[derive(Clone, Debug)]
pub struct ClusterPlan {
    /// It has only the machines that are needed.
    pub cluster: Cluster,
    pub shape: RoleCounts,
    /// One for each of the cluster's nodes.
    pub assignments: Vec<Assignment>,
    pub shortages: Vec<Shortage>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error("{0} needs {1} machines, one for each replica")]
    TooFew(String, usize),
    #[error("{0} has more than {MOST_MACHINES} machines")]
    TooMany(String),
    #[error("{0} has no cores, or no disk")]
    Empty(String),
    #[error("no number of such machines holds this load")]
    TooLarge,
    #[error(transparent)]
    Cluster(#[from] ClusterError),
}

impl ClusterPlan {
    /// It is made with none.
    #[must_use]
    pub fn with_attributes(self, attributes: Attributes) -> Self {
        let file = ClusterFile { attributes, ..self.cluster.file().clone() };
        Self { cluster: Cluster::new(file).expect("any attributes will do"), ..self }
    }
}

impl PlanInput {
    /// With three replicas, and the costs as measured.
    pub fn new(load: ExpectedLoad) -> Self {
        let costs = Costs::default();
        Self { load, costs, replicas: 3, copies: None, fewest_stripes: 1, spread: false }
    }

    fn fewest_machines(&self) -> usize {
        self.replicas.max(self.copies.unwrap_or(1)).into()
    }
}

/// Gives the nodes their roles. It plans for machines that are too few as well as it can, and lists
/// what they are short of.
pub fn plan(
    id: ClusterId,
    brief: &PlanInput,
    machines: &[(NodeConfig, MachineSize)],
) -> Result<ClusterPlan, PlanError> {
    let mut regions: Vec<String> = Vec::new();
    for (node, size) in machines {
        if size.cores == 0 || size.disk_gb == 0 {
            return Err(PlanError::Empty(node.name.clone()));
        }
        regions.extend((!regions.contains(&node.region)).then(|| node.region.clone()));
    }
    let within = |region| machines.iter().filter(move |(node, _)| node.region == region);
    let sizes = regions.iter().map(|region| within(region.clone()).map(|it| it.1).collect());
    let sizes: Vec<Vec<MachineSize>> = sizes.collect();
    for (region, sizes) in regions.iter().zip(&sizes) {
        if sizes.len() < brief.fewest_machines() {
            return Err(PlanError::TooFew(region.clone(), brief.fewest_machines()));
        } else if sizes.len() > MOST_MACHINES {
            return Err(PlanError::TooMany(region.clone()));
        }
    }
    let (replicas, attributes) = (brief.replicas, Attributes::default());
    // The shape of the cluster is checked before anything is worked out from it.
    let names: Vec<&str> = regions.iter().map(String::as_str).collect();
    Cluster::new(ClusterFile::compact(id, &names, replicas, 1))?;

    let fitted = if brief.spread { None } else { smallest_that_fits(brief, &sizes) };
    let Placement { shape, assignments } =
        fitted.unwrap_or_else(|| on_every_machine(brief, &sizes));
    let nodes = regions.iter().flat_map(|region| within(region.clone())).zip(assignments);
    let needed = nodes.filter(|(_, hand)| !hand.roles.is_empty());
    let (nodes, assignments): (Vec<NodeConfig>, Vec<Assignment>) =
        needed.map(|((node, _), hand)| (fill_cluster_file(node, &hand), hand)).unzip();
    let named: Vec<_> = nodes.iter().map(|node| node.name.as_str()).zip(&assignments).collect();
    let shortages = Shortage::all(&brief.load, &named);
    let RoleCounts { stripes, shards, .. } = shape;
    let file =
        ClusterFile { id, regions, replicas, stripes, shards, attributes, nodes, secure: false };
    Ok(ClusterPlan { cluster: Cluster::new(file)?, shape, assignments, shortages })
}

/// The plan for as many machines of one size as the load needs, named `REGION-1` and so on.
pub fn plan_for_size(
    id: ClusterId,
    brief: &PlanInput,
    regions: &[impl AsRef<str>],
    size: MachineSize,
) -> Result<ClusterPlan, PlanError> {
    let machine = |region: &str, number| {
        let (name, region) = (format!("{region}-{number}"), region.to_owned());
        (NodeConfig { name, region, cores: Some(size.cores), ..NodeConfig::default() }, size)
    };
    let plenty =
        regions.iter().flat_map(|it| (1..=MOST_MACHINES).map(|nth| machine(it.as_ref(), nth)));
    let plan = plan(id, &PlanInput { spread: false, ..*brief }, &Vec::from_iter(plenty))?;
    fits(&plan.assignments).then_some(plan).ok_or(PlanError::TooLarge)
}

fn fill_cluster_file(node: &NodeConfig, hand: &Assignment) -> NodeConfig {
    let mut roles: Vec<_> = hand.roles.iter().map(|(role, _)| *role).collect();
    roles.sort_unstable();
    let express = hand.roles.iter().any(|(_, part)| *part == RoleKind::Express);
    let steps = (hand.demand.work * HEAP_MIB_PER_CORE) as u32 / HEAP_STEP_MIB;
    NodeConfig {
        roles,
        express,
        prefault_mib: NonZeroU32::new(steps * HEAP_STEP_MIB),
        ..node.clone()
    }
}

/// The hands of all regions, in the order of their machines.
struct Placement {
    shape: RoleCounts,
    assignments: Vec<Assignment>,
}

impl Placement {
    fn utilization(&self, limit: Resource) -> f64 {
        self.assignments.iter().map(|hand| hand.utilization(limit)).fold(0.0, f64::max)
    }
}

/// A hub that has its machine to itself cannot be helped by any more of them.
fn fits(hands: &[Assignment]) -> bool {
    let mut others = hands.iter().filter(|hand| !matches!(hand.roles[..], [(_, RoleKind::Hub)]));
    others.all(|hand| Resource::ALL.into_iter().all(|limit| hand.utilization(limit) <= 1.0))
}

/// Past the smallest cluster, hubs run alone if they can, so that nothing is ahead of their syncs.
fn smallest_that_fits(brief: &PlanInput, regions: &[Vec<MachineSize>]) -> Option<Placement> {
    let most = regions.iter().map(Vec::len).min()?;
    let counts = brief.fewest_machines()..=most;
    let mut rings =
        Vec::from_iter(counts.flat_map(|count| Ring::both(brief, regions.len(), count)));
    rings[1..].sort_by_key(|ring| !ring.has_lone_hubs());
    let dealt = rings.into_iter().map(|ring| {
        let shape = ring.shape();
        Placement {
            shape,
            assignments: regions.iter().flat_map(|sizes| ring.place(shape, sizes)).collect(),
        }
    });
    dealt.into_iter().find(|dealt| fits(&dealt.assignments))
}

/// Here hubs share machines only if that relieves workers that are short of cores. Data comes before
/// a second copy of it.
fn on_every_machine(brief: &PlanInput, regions: &[Vec<MachineSize>]) -> Placement {
    let deal = |ring: Ring<'_>| {
        let shape = ring.shape();
        let hands = regions.iter().flat_map(|sizes| ring.filling(sizes.len()).place(shape, sizes));
        Placement { shape, assignments: hands.collect() }
    };
    let within_disks = |ring: Ring<'_>| match deal(ring) {
        dealt if dealt.utilization(Resource::Disk) <= 1.0 => dealt,
        _ => deal(ring.with_copies(1)),
    };
    let fewest = regions.iter().map(Vec::len).min().expect("there is a region");
    let mut rings = Ring::both(brief, regions.len(), fewest);
    rings.truncate(if brief.spread { 1 } else { 2 });
    let short = |dealt: &Placement| dealt.utilization(Resource::Cores).max(1.0);
    let best = rings.into_iter().map(within_disks).min_by(|a, b| short(a).total_cmp(&short(b)));
    best.expect("the machines were counted")
}
