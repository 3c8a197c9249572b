//! Turns a load and a list of machines into a cluster file, or a load into a list of machines.
//!
//! Every region stores and applies the writes of all regions, so each is planned for all the data.
//! [`Costs`] has the measurements, `demand` what follows from them for each role, `shaping` how
//! many of each there are, and `dealing` where they run; or `spreading` does both, for a plan that
//! is to use every machine. The same input gives the same plan.

mod costs;
mod dealing;
mod demand;
mod load;
mod shaping;
mod shortage;
mod sizing;
mod spreading;
mod strain;

use std::collections::BTreeMap;

pub use costs::Costs;
pub use dealing::Hand;
pub use demand::{Demand, Part, Shape};
pub use load::Load;
use meridian_model::cluster::{ClusterError, ClusterFile, Node};
use meridian_model::{Attributes, Cluster, ClusterId, StoreKind};
use serde::Serialize;
pub use shortage::Shortage;
pub use sizing::machines_for;
pub use strain::Limit;

/// Plans whose busiest machines are this near each other are told apart by the cores they use.
const ALIKE: f64 = 0.1;

/// From this many machines on, one of them is stalling so often that reads need a way round it.
const MACHINES_FOR_TWO_COPIES: usize = 6;

/// Everything that a plan depends on, besides the machines.
#[derive(Clone, Copy, Debug)]
pub struct Brief {
    pub load: Load,
    pub costs: Costs,
    /// Of each group in each region.
    pub replicas: u8,
    /// Of each key-value shard in each region. `None` leaves it to the number of machines.
    pub copies: Option<u8>,
    pub strategy: Strategy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strategy {
    /// Split the load no further than the machines call for. Some may be left idle.
    Fit,
    /// Use every machine whatever the load, and take all but the hubs' to be alike.
    Spread { fewest_stripes: u16 },
}

/// A machine is taken to have 4 GiB of memory for each core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Size {
    pub cores: u16,
    pub disk_gb: u32,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub cluster: Cluster,
    pub shape: Shape,
    /// Of one role of each part, in the first region.
    pub demands: BTreeMap<Part, Demand>,
    /// One for each of the cluster's nodes.
    pub hands: Vec<Hand>,
    pub shortages: Vec<Shortage>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error("{0} needs {1} machines, one for each replica")]
    TooFew(String, usize),
    #[error("{0} has no cores, or no disk")]
    Empty(String),
    #[error("no number of such machines holds this load")]
    TooLarge,
    #[error(transparent)]
    Cluster(#[from] ClusterError),
}

impl Brief {
    /// With three replicas, and the costs as measured.
    pub fn new(load: Load) -> Self {
        Self { load, costs: Costs::default(), replicas: 3, copies: None, strategy: Strategy::Fit }
    }

    /// With no other region to turn to, a lone copy would stop reads whenever its machine did.
    fn copies_of(&self, kind: StoreKind, regions: usize, machines: usize) -> u8 {
        let least = if regions == 1 { self.replicas.min(2) } else { 1 };
        let usual = if machines >= MACHINES_FOR_TWO_COPIES { 2 } else { 1 };
        if kind == StoreKind::Kv { self.copies.unwrap_or(usual).max(least) } else { least }
    }

    fn fewest_machines(&self) -> usize {
        self.replicas.max(self.copies.unwrap_or(1)).into()
    }
}

/// Gives the nodes their roles. It plans for machines that are too few as well as it can, and lists
/// what they are short of.
pub fn plan(id: ClusterId, brief: &Brief, machines: &[(Node, Size)]) -> Result<Plan, PlanError> {
    let mut regions: Vec<String> = Vec::new();
    for (node, size) in machines {
        if size.cores == 0 || size.disk_gb == 0 {
            return Err(PlanError::Empty(node.name.clone()));
        }
        regions.extend((!regions.contains(&node.region)).then(|| node.region.clone()));
    }
    let within = |region| machines.iter().filter(move |(node, _)| node.region == region);
    let sizes = regions.iter().map(|region| within(region.clone()).map(|it| it.1).collect());
    let sizes: Vec<Vec<Size>> = sizes.collect();
    let fewest = brief.fewest_machines();
    if let Some((region, _)) = regions.iter().zip(&sizes).find(|(_, it)| it.len() < fewest) {
        return Err(PlanError::TooFew(region.clone(), fewest));
    }
    let (replicas, attributes) = (brief.replicas, Attributes::freight());
    // The shape of the cluster is checked before anything is worked out from it.
    let names: Vec<&str> = regions.iter().map(String::as_str).collect();
    Cluster::new(ClusterFile::compact(id, &names, replicas, 1))?;

    let (shape, dealt) = arrange(brief, regions.len(), &sizes);
    let hands = dealt.concat();
    let nodes = regions.iter().flat_map(|region| within(region.clone())).zip(&hands);
    let nodes: Vec<Node> = nodes.map(|((node, _), hand)| furnish(node, hand)).collect();
    let named: Vec<_> = nodes.iter().map(|node| node.name.as_str()).zip(&hands).collect();
    let shortages = Shortage::all(&brief.load, &named);
    let model = demand::Model::new(brief, shape, regions.len(), sizes[0].len());
    let parts = dealt[0].iter().flat_map(|hand| &hand.roles);
    let demands = parts.map(|(_, part)| (*part, model.demand(*part))).collect();
    let Shape { stripes, shards, .. } = shape;
    let file =
        ClusterFile { id, regions, replicas, stripes, shards, attributes, nodes, secure: false };
    Ok(Plan { cluster: Cluster::new(file)?, shape, demands, hands, shortages })
}

fn furnish(node: &Node, hand: &Hand) -> Node {
    let mut roles: Vec<_> = hand.roles.iter().map(|(role, _)| *role).collect();
    roles.sort_unstable();
    let express = hand.roles.iter().any(|(_, part)| *part == Part::Express);
    Node { roles, express, ..node.clone() }
}

/// The best shape for some of `regions` regions, and each one's hands.
fn arrange(brief: &Brief, regions: usize, machines: &[Vec<Size>]) -> (Shape, Vec<Vec<Hand>>) {
    let smallest = machines.iter().min_by_key(|region| region.len()).expect("there is a region");
    if let Strategy::Spread { fewest_stripes } = brief.strategy {
        let shape = spreading::shape(brief, fewest_stripes, regions, smallest.len());
        let hands = machines.iter().map(|region| spreading::deal(brief, shape, regions, region));
        return (shape, hands.collect());
    }
    let deal = |shape| {
        let hands = machines.iter().map(|region| dealing::deal(brief, shape, regions, region));
        (shape, hands.collect::<Vec<_>>())
    };
    let options = shaping::Shaper::new(brief, regions, smallest).candidates().into_iter().map(deal);
    let judged = options.map(|option| (faults(&option.1), option));
    judged.min_by(|a, b| a.0.partial_cmp(&b.0).expect("costs are numbers")).expect("one is tried").1
}

/// How far past its limits it is; then how busy its busiest machine is; then the cores it uses.
/// A hub that has its machine to itself cannot be helped, except by giving it fewer peers.
fn faults(regions: &[Vec<Hand>]) -> [f64; 4] {
    let hands = || regions.iter().flatten();
    let worst = |limit: Limit| {
        let counted = hands().filter(|hand| limit == Limit::Crowd || !hand.is_lone_hub());
        counted.map(|hand| hand.strain(limit)).fold(0.0, f64::max)
    };
    let past = |limits: &[Limit]| limits.iter().map(|it| (worst(*it) - 1.0).max(0.0)).sum::<f64>();
    let (grave, lesser) = Limit::ALL.split_at(Limit::Waits as usize);
    let cores = hands().map(|hand| hand.demand.cores).sum();
    let rounded = |strain: f64| (strain / ALIKE).ceil();
    [rounded(past(grave)), rounded(past(lesser)), rounded(worst(Limit::Waits)), cores]
}
