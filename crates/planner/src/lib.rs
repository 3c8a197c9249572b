//! Turns a load and a list of machines into a cluster file.
//!
//! Every region stores and applies the writes of all regions, so each is planned for all the data.
//! [`Costs`] has the measurements, `demand` what follows from them for each role, and `cells` how
//! many of each there are and where they run. A plan is the smallest layout that has no [`Shortage`].
//! The same input gives the same plan.

mod cells;
mod costs;
mod demand;
mod load;
mod machines;
mod shortage;
mod zones;

use std::num::NonZeroU32;

pub use costs::Costs;
pub use demand::{Demand, RoleCounts, RoleKind};
pub use load::ExpectedLoad;
use meridian_model::cluster::{ClusterError, ClusterFile, NodeConfig, RoleName};
use meridian_model::{Attributes, Cluster, ClusterId, Edition};
use serde::Serialize;
pub use shortage::{Resource, Shortage};

use crate::cells::Layout;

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
    /// Replicas of each Raft group in each region.
    pub replicas: u8,
    /// Copies of each key-value shard in each region. `None` chooses by the machines and disks.
    pub copies: Option<u8>,
    pub fewest_stripes: u16,
    /// Keep every machine. Those that the load does not need are spares.
    pub spread: bool,
}

/// A machine is taken to have 4 GiB of memory for each core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct MachineSize {
    pub cores: u16,
    pub disk_gb: u32,
}

/// The roles placed on one machine, and their expected demand.
#[derive(Clone, Debug)]
pub struct Assignment {
    pub size: MachineSize,
    pub roles: Vec<(RoleName, RoleKind)>,
    pub demand: Demand,
}

#[derive(Clone, Debug)]
pub struct ClusterPlan {
    /// Lists only the machines that the load needs, unless it is spread.
    pub cluster: Cluster,
    pub shape: RoleCounts,
    /// One for each of the cluster's nodes.
    pub assignments: Vec<Assignment>,
    pub shortages: Vec<Shortage>,
    /// Each group's replicas are in as many zones as they could be.
    pub are_zones_apart: bool,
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
    /// A plan starts with no special attributes.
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

/// Places roles on the machines. If they are too few it still returns a plan, with its shortages.
pub fn plan(
    id: ClusterId,
    input: &PlanInput,
    machines: &[(NodeConfig, MachineSize)],
) -> Result<ClusterPlan, PlanError> {
    let mut regions: Vec<String> = Vec::new();
    for (node, size) in machines {
        if size.cores == 0 || size.disk_gb == 0 {
            return Err(PlanError::Empty(node.name.clone()));
        }
        regions.extend((!regions.contains(&node.region)).then(|| node.region.clone()));
    }
    let machines = zones::in_turn(&regions, machines);
    let within = |region| machines.iter().filter(move |(node, _)| node.region == region);
    let sizes = regions.iter().map(|region| within(region.clone()).map(|it| it.1).collect());
    let sizes: Vec<Vec<MachineSize>> = sizes.collect();
    for (region, sizes) in regions.iter().zip(&sizes) {
        if sizes.len() < input.fewest_machines() {
            return Err(PlanError::TooFew(region.clone(), input.fewest_machines()));
        } else if sizes.len() > MOST_MACHINES {
            return Err(PlanError::TooMany(region.clone()));
        }
    }
    let (replicas, attributes) = (input.replicas, Attributes::default());
    // The shape of the cluster is checked before anything is worked out from it.
    let names: Vec<&str> = regions.iter().map(String::as_str).collect();
    Cluster::new(ClusterFile::compact(id, &names, replicas, 1))?;

    let is_good = |placed: &[Assignment]| fits(placed) && zones::are_apart(&machines, placed);
    let search = if input.spread { spread } else { smallest_that_fits };
    let fitted = search(input, &sizes, &is_good).map(|it| it.with_spare_gateways(&sizes, &is_good));
    let Placement { shape, assignments, .. } =
        fitted.unwrap_or_else(|| on_every_machine(input, &sizes));
    let are_zones_apart = zones::are_apart(&machines, &assignments);
    let nodes = machines.iter().zip(assignments);
    let needed = nodes.filter(|(_, assignment)| input.spread || !assignment.roles.is_empty());
    let (nodes, assignments): (Vec<NodeConfig>, Vec<Assignment>) = needed
        .map(|((node, _), assignment)| (fill_cluster_file(node, &assignment), assignment))
        .unzip();
    let named: Vec<_> = nodes.iter().map(|node| node.name.as_str()).zip(&assignments).collect();
    let shortages = Shortage::all(&input.load, &named);
    let RoleCounts { stripes, shards, .. } = shape;
    let (secure, edition) = (false, Edition::NEWEST);
    let file =
        ClusterFile { id, secure, edition, regions, replicas, stripes, shards, attributes, nodes };
    Ok(ClusterPlan { cluster: Cluster::new(file)?, shape, assignments, shortages, are_zones_apart })
}

/// The plan for as many machines of one size as the load needs, named `REGION-1` and so on.
pub fn plan_for_size(
    id: ClusterId,
    input: &PlanInput,
    regions: &[impl AsRef<str>],
    size: MachineSize,
) -> Result<ClusterPlan, PlanError> {
    let machine = |region: &str, number| {
        let (name, region) = (format!("{region}-{number}"), region.to_owned());
        (NodeConfig { name, region, cores: Some(size.cores), ..NodeConfig::default() }, size)
    };
    let plenty =
        regions.iter().flat_map(|it| (1..=MOST_MACHINES).map(|nth| machine(it.as_ref(), nth)));
    let plan = plan(id, &PlanInput { spread: false, ..*input }, &Vec::from_iter(plenty))?;
    fits(&plan.assignments).then_some(plan).ok_or(PlanError::TooLarge)
}

fn fill_cluster_file(node: &NodeConfig, assignment: &Assignment) -> NodeConfig {
    let mut roles: Vec<_> = assignment.roles.iter().map(|(role, _)| *role).collect();
    roles.sort_unstable();
    let express = assignment.roles.iter().any(|(_, kind)| *kind == RoleKind::Express);
    let steps = (assignment.demand.work * HEAP_MIB_PER_CORE) as u32 / HEAP_STEP_MIB;
    let prefault_mib = NonZeroU32::new(steps * HEAP_STEP_MIB);
    NodeConfig { roles, express, prefault_mib, ..node.clone() }
}

/// The assignments of all regions, in the order of their machines.
struct Placement<'a> {
    layout: Layout<'a>,
    shape: RoleCounts,
    assignments: Vec<Assignment>,
}

impl<'a> Placement<'a> {
    fn of(regions: &[Vec<MachineSize>], layout: Layout<'a>) -> Self {
        let least = *regions.iter().flatten().min().expect("there is a machine");
        Self::of_shape(regions, layout, layout.shape(least))
    }

    fn of_shape(regions: &[Vec<MachineSize>], layout: Layout<'a>, shape: RoleCounts) -> Self {
        let assignments = regions.iter().flat_map(|sizes| layout.place(shape, sizes));
        Self { layout, shape, assignments: assignments.collect() }
    }

    /// Some machines are always slow, and their gateways' clients go to the others. So machines that
    /// are needed anyway take more gateways, while those are busy and there is room.
    fn with_spare_gateways(
        mut self,
        regions: &[Vec<MachineSize>],
        is_good: PlacementTest<'_>,
    ) -> Self {
        while let Some(shape) = self.layout.with_another_gateway(self.shape)
            && let more = Self::of_shape(regions, self.layout, shape)
            && is_good(&more.assignments)
            && more.machines_used() == self.machines_used()
        {
            self = more;
        }
        self
    }

    fn machines_used(&self) -> usize {
        self.assignments.iter().filter(|it| !it.roles.is_empty()).count()
    }

    fn utilization(&self, resource: Resource) -> f64 {
        self.assignments.iter().map(|it| it.utilization(resource)).fold(0.0, f64::max)
    }
}

type PlacementTest<'a> = &'a dyn Fn(&[Assignment]) -> bool;

/// Ignores dedicated hubs, whose load no number of extra machines would lower.
fn fits(assignments: &[Assignment]) -> bool {
    let mut others = assignments.iter().filter(|it| !matches!(it.roles[..], [(_, RoleKind::Hub)]));
    others.all(Assignment::fits)
}

/// Beyond the smallest cluster, dedicated hubs are preferred, so that no other role's IO delays
/// their syncs.
fn smallest_that_fits<'a>(
    input: &'a PlanInput,
    regions: &[Vec<MachineSize>],
    is_good: PlacementTest<'_>,
) -> Option<Placement<'a>> {
    let smallest = Layout::both(input, regions.len(), input.fewest_machines());
    let on_all = Layout::both(input, regions.len(), fewest(regions));
    let fewest_machines = |layout: Layout<'a>| {
        let placed = layout.growing().map(|layout| Placement::of(regions, layout));
        placed.filter(|it| is_good(&it.assignments)).min_by_key(Placement::machines_used)
    };
    smallest.into_iter().chain(on_all).find_map(fewest_machines)
}

/// The fewest cells that fit, with the hubs and the copies that so many machines allow.
fn spread<'a>(
    input: &'a PlanInput,
    regions: &[Vec<MachineSize>],
    is_good: PlacementTest<'_>,
) -> Option<Placement<'a>> {
    let largest = Layout::both(input, regions.len(), fewest(regions))[0];
    largest.growing().map(|it| Placement::of(regions, it)).find(|it| is_good(&it.assignments))
}

/// The machines of the region that has fewest.
fn fewest(regions: &[Vec<MachineSize>]) -> usize {
    regions.iter().map(Vec::len).min().expect("there is a region")
}

/// Uses every machine that all regions have. Hubs share machines with workers only if that relieves a shortage of cores,
/// and the second key-value copy is dropped if the disks cannot hold it.
fn on_every_machine<'a>(input: &'a PlanInput, regions: &[Vec<MachineSize>]) -> Placement<'a> {
    let place = |layout: Layout<'a>| Placement::of(regions, layout);
    let within_disks = |layout: Layout<'a>| match place(layout) {
        placement if placement.utilization(Resource::Disk) <= 1.0 => placement,
        _ => place(layout.with_copies(1)),
    };
    let mut layouts = Layout::both(input, regions.len(), fewest(regions));
    layouts.truncate(if input.spread { 1 } else { 2 });
    let short = |placement: &Placement<'_>| placement.utilization(Resource::Cores).max(1.0);
    let best = layouts.into_iter().map(within_disks).min_by(|a, b| short(a).total_cmp(&short(b)));
    best.expect("the machines were counted")
}
