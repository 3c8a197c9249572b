//! A plan as people read it: like machines together, with what each is expected to use.

use std::collections::BTreeMap;
use std::fmt;

use meridian_planner::{ClusterPlan, MachineSize, RoleCounts, RoleKind};
use serde::{Serialize, Serializer};

const GIB: f64 = (1u64 << 30) as f64;

pub(super) struct PlanSummary {
    shape: RoleCounts,
    busy_cores: f64,
    groups: Vec<MachineGroup>,
}

/// Machines of one region and size that run the same kinds of role.
#[derive(Serialize)]
struct MachineGroup {
    region: String,
    #[serde(flatten)]
    size: MachineSize,
    runs: String,
    nodes: Vec<String>,
    /// This and `data_gb` are the highest of any machine in the group.
    busy_cores: f64,
    data_gb: f64,
}

impl PlanSummary {
    pub(super) fn of(plan: &ClusterPlan) -> Self {
        let mut groups = BTreeMap::new();
        for (node, assignment) in plan.cluster.nodes().iter().zip(&plan.assignments) {
            let mut kinds: Vec<RoleKind> = assignment.roles.iter().map(|(_, kind)| *kind).collect();
            kinds.sort_unstable();
            let key = (plan.cluster.region_named(&node.region), kinds.clone(), assignment.size);
            let group = groups.entry(key).or_insert_with(|| MachineGroup {
                region: node.region.clone(),
                size: assignment.size,
                runs: describe(&kinds),
                nodes: Vec::new(),
                busy_cores: 0.0,
                data_gb: 0.0,
            });
            group.nodes.push(node.name.clone());
            group.busy_cores = group.busy_cores.max(assignment.demand.cores);
            group.data_gb =
                group.data_gb.max((assignment.demand.disk + assignment.demand.backlog) / GIB);
        }
        let busy_cores = plan.assignments.iter().map(|assignment| assignment.demand.cores).sum();
        Self { shape: plan.shape, busy_cores, groups: groups.into_values().collect() }
    }

    /// The first region's machines, as one would order them.
    pub(super) fn machines_to_order(&self) -> String {
        let mut counts: BTreeMap<MachineSize, usize> = BTreeMap::new();
        for group in self.groups.iter().filter(|group| group.region == self.groups[0].region) {
            *counts.entry(group.size).or_default() += group.nodes.len();
        }
        let line = |(MachineSize { cores, disk_gb }, count): (&MachineSize, &usize)| {
            let plural = if *cores == 1 { "" } else { "s" };
            format!("{count} of {cores} core{plural} and {disk_gb} GiB")
        };
        counts.iter().rev().map(line).collect::<Vec<_>>().join(", ")
    }
}

fn describe(kinds: &[RoleKind]) -> String {
    let named = |same: &[RoleKind]| match same.len() {
        1 => same[0].to_string(),
        count => format!("{count} x {}", same[0]),
    };
    let named: Vec<String> = kinds.chunk_by(PartialEq::eq).map(named).collect();
    if named.is_empty() { "nothing: a spare".to_owned() } else { named.join(", ") }
}

impl Serialize for PlanSummary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.groups.serialize(serializer)
    }
}

impl fmt::Display for PlanSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RoleCounts { stripes, shards, copies, express, ordinary, .. } = self.shape;
        let machines: usize = self.groups.iter().map(|group| group.nodes.len()).sum();
        let cores: usize =
            self.groups.iter().map(|it| it.nodes.len() * usize::from(it.size.cores)).sum();
        let (busy, first, order) =
            (self.busy_cores, &self.groups[0].region, self.machines_to_order());
        writeln!(
            f,
            "{machines} machines, {cores} cores, about {busy:.0} busy. In {first}: {order}."
        )?;
        writeln!(
            f,
            "Stripes: {stripes}. Shards: {} kv ({copies} of each), {} index, {} archive, {} stream. \
             Gateways: {express} express, {ordinary} ordinary.\n",
            shards.kv, shards.index, shards.archive, shards.stream
        )?;
        writeln!(f, "  {:<18} CORES  BUSY  DISK GIB  RUNS", "NODES")?;
        for MachineGroup { size, runs, nodes, busy_cores, data_gb, .. } in &self.groups {
            let names = match nodes.len() {
                1 => nodes[0].clone(),
                count => format!("{} +{}", nodes[0], count - 1),
            };
            let (cores, busy) = (size.cores, 100.0 * busy_cores / f64::from(size.cores));
            let disk = format!("{data_gb:.1} of {}", size.disk_gb);
            writeln!(f, "  {names:<18} {cores:>5} {busy:>4.0}% {disk:>9}  {runs}")?;
        }
        Ok(())
    }
}
