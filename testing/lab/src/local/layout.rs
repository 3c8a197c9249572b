//! Has the planner lay out a cluster whose nodes all share this machine.

use anyhow::Result;
use meridian_admin::new_cluster_id;
use meridian_model::Attributes;
use meridian_model::cluster::{ClusterFile, NodeConfig};
use meridian_planner::{Costs, ExpectedLoad, MachineSize, PlanInput, RoleKind, plan};

/// A region needs a node for each replica. Few, large nodes are the cheapest, because roles on one
/// node talk without a socket.
pub const FEWEST_NODES: u16 = 3;

/// A node is given enough cores that its roles' work, without their fixed overhead, keeps each this
/// busy. It gets no more, since roles that share a core share a thread and need no wake-ups.
const BUSIEST_CORE: f64 = 0.16;
/// Where the hubs have nodes of their own, no vote waits for a worker's thread, so it may be busier.
const BUSIEST_CORE_OF_A_WORKER: f64 = 0.25;

/// What a [`crate::local::LocalCluster`] is planned for.
#[derive(Clone, Copy, Debug)]
pub struct LocalLayout<'a> {
    pub regions: &'a [&'a str],
    /// In each region. They are named `REGION-1` and so on; of six or more, the first three are
    /// hubs and nothing else.
    pub nodes: u16,
    pub fewest_stripes: u16,
    pub load: ExpectedLoad,
    /// Of this machine.
    pub cores: usize,
}

impl<'a> LocalLayout<'a> {
    /// For almost no load. Each node runs all its roles on one thread.
    pub fn light(regions: &'a [&'a str], nodes: u16) -> Self {
        Self { regions, nodes, fewest_stripes: 1, load: ExpectedLoad::PEAK.scaled(0.0), cores: 1 }
    }

    /// Its addresses are empty, for the cluster to fill in.
    pub fn plan(&self) -> Result<ClusterFile> {
        // A node's cores decide how many threads it has, and those are not rationed. So a node of a
        // large cluster may have as many as one of the smallest.
        let share = self.cores / (self.regions.len() * usize::from(FEWEST_NODES)).max(1);
        let size = MachineSize { cores: share.clamp(1, u16::MAX.into()) as u16, disk_gb: u32::MAX };
        let machine = |region: &str, number| {
            let (name, region) = (format!("{region}-{number}"), region.to_owned());
            (NodeConfig { name, region, ..NodeConfig::default() }, size)
        };
        let machines =
            self.regions.iter().flat_map(|it| (1..=self.nodes).map(move |nth| machine(it, nth)));
        let input = PlanInput {
            spread: true,
            // A process pays for its own packets on the loopback interface.
            costs: Costs { packet_us: 0.0, ..Costs::default() },
            fewest_stripes: self.fewest_stripes,
            ..PlanInput::new(self.load)
        };
        let plan = plan(new_cluster_id(), &input, &machines.collect::<Vec<_>>())?;

        let busiest = plan.assignments.iter().map(|it| it.demand.work).fold(0.0, f64::max);
        let mut roles = plan.assignments.iter().map(|it| &it.roles[..]);
        let has_dedicated_hubs = roles.any(|roles| matches!(roles, [(_, RoleKind::Hub)]));
        let most = if has_dedicated_hubs { BUSIEST_CORE_OF_A_WORKER } else { BUSIEST_CORE };
        let cores = ((busiest / most).ceil() as u16).clamp(1, size.cores);
        let mut file = plan.with_attributes(Attributes::freight()).cluster.file().clone();
        file.nodes.iter_mut().for_each(|node| node.cores = Some(cores));
        Ok(file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REGIONS: [&str; 3] = ["east", "central", "west"];

    #[test]
    fn a_node_plans_on_no_more_cores_than_its_load_needs_or_the_machine_has() {
        let cores = |nodes, scale, cores| {
            let load = ExpectedLoad::PEAK.scaled(scale);
            let layout = LocalLayout { load, cores, ..LocalLayout::light(&REGIONS, nodes) };
            layout.plan().unwrap().nodes[0].cores
        };
        assert_eq!(cores(3, 0.02, 32), Some(1));
        assert_eq!(cores(3, 0.1, 32), Some(3));
        assert_eq!(cores(3, 1.0, 32), Some(3));
        assert_eq!(cores(3, 1.0, 2), Some(1));
        assert_eq!(cores(11, 0.02, 32), Some(1));
        assert_eq!(cores(11, 0.05, 32), Some(2));
    }

    #[test]
    fn three_light_nodes_are_the_compact_layout() {
        let planned =
            LocalLayout { fewest_stripes: 2, ..LocalLayout::light(&REGIONS, 3) }.plan().unwrap();
        let mut compact = ClusterFile::example(planned.id, &REGIONS, 3, 2);
        for node in &mut compact.nodes {
            node.cores = Some(1);
            node.roles.sort_unstable();
        }
        assert_eq!(planned, compact);
    }
}
