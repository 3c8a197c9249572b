//! The clusters that a census is taken of.

use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName, Shards};
use meridian_model::{Attributes, Cluster, ClusterId, Shard, StoreKind, Stripe};
use meridian_planner::{ClusterPlan, MachineSize, PlanError, PlanInput, plan, plan_for_size};

const REGIONS: [&str; 3] = ["east", "central", "west"];
const MACHINE: MachineSize = MachineSize { cores: 8, disk_gb: 200 };

/// What `meridian init` would make of the machines that it asks for.
pub fn as_planned(brief: &PlanInput) -> Result<ClusterPlan, PlanError> {
    plan_for_size(ClusterId(1), brief, &REGIONS, MACHINE).map(for_freight)
}

/// What `meridian bench --nodes` makes of so many machines in each region.
pub fn spread_over(nodes: u16, brief: &PlanInput) -> Result<ClusterPlan, PlanError> {
    let size = MachineSize { cores: 3, disk_gb: u32::MAX };
    let in_region =
        |region| (1..=nodes).map(move |number| (node(region, number, size.cores), size));
    let machines: Vec<_> = REGIONS.into_iter().flat_map(in_region).collect();
    plan(ClusterId(1), &PlanInput { spread: true, ..*brief }, &machines).map(for_freight)
}

fn for_freight(plan: ClusterPlan) -> ClusterPlan {
    plan.with_attributes(Attributes::freight())
}

/// A role to a machine, and 1,005 of them. It is split far more finely than the peak needs.
pub fn thousand_nodes() -> Cluster {
    const STRIPES: u16 = 16;
    const EXPRESS: usize = 16;
    const ORDINARY: usize = 60;
    let shards = Shards { kv: 96, index: 32, archive: 64, stream: 16 };
    let stripes = (0..STRIPES).flat_map(|stripe| [RoleName::Stripe(Stripe(stripe)); 3]);
    let stores = StoreKind::ALL
        .into_iter()
        .flat_map(|kind| (0..shards.of(kind)).map(move |it| RoleName::Store(kind, Shard(it))));
    let small = stripes.chain(stores).chain([RoleName::Gateway; ORDINARY]).map(|role| (role, 1));
    let large = [(RoleName::Hub, 4); 3].into_iter().chain([(RoleName::Gateway, 2); EXPRESS]);
    let roles: Vec<(RoleName, u16)> = large.chain(small).collect();
    let nodes = REGIONS.iter().flat_map(|region| {
        (1..).zip(&roles).map(move |(number, (role, cores))| NodeConfig {
            roles: vec![*role],
            express: *role == RoleName::Gateway && *cores > 1,
            ..node(region, number, *cores)
        })
    });
    let file = ClusterFile {
        id: ClusterId(1),
        regions: REGIONS.map(str::to_owned).into(),
        replicas: 3,
        stripes: STRIPES,
        shards,
        attributes: Attributes::freight(),
        nodes: nodes.collect(),
        secure: false,
    };
    Cluster::new(file).expect("it is complete")
}

fn node(region: &str, number: u16, cores: u16) -> NodeConfig {
    let (name, region) = (format!("{region}-{number}"), region.to_owned());
    NodeConfig { name, region, cores: Some(cores), ..NodeConfig::default() }
}
