//! The benchmark's own cluster: its layout, and the folder that it lives in.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};
use meridian_model::durations;
use meridian_model::{Cluster, Name};
use meridian_planner::ExpectedLoad;
use tempfile::TempDir;

use super::workload::RunPlan;
use crate::local::{
    FEWEST_NODES, FaultTarget, LocalCluster, LocalLayout, LocalOptions, TargetRole,
};

/// With a `layout_scale`, the size of this machine does not count, so that every machine gets the same layout.
const CORES_OF_A_PLANNED_NODE: usize = 4;

/// How large the benchmark's own cluster is, where that is not to follow from the load.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LocalSize {
    /// The nodes of each region.
    pub nodes: Option<u16>,
    /// The scale of the workload that the roles are laid out for.
    pub layout_scale: Option<f64>,
}

/// A new folder, which is deleted when dropped. Unless `parent` says where, it is on a real disk.
pub(crate) fn scratch(parent: Option<&Path>) -> Result<TempDir> {
    let create = |parent: &Path| tempfile::TempDir::with_prefix_in("meridian-bench-", parent);
    if let Some(parent) = parent {
        return create(parent).with_context(|| format!("cannot make a folder in {parent:?}"));
    }
    let usual: [PathBuf; 3] = [std::env::temp_dir(), "/var/tmp".into(), ".".into()];
    usual.iter().filter(|it| !is_memory(it)).find_map(|it| create(it).ok()).with_context(|| {
        format!("none of {usual:?} is a writable folder on a real disk; name one with --dir")
    })
}

/// A sync there costs nothing, which would flatter every figure.
#[cfg(target_os = "linux")]
pub(crate) fn is_memory(path: &Path) -> bool {
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    rustix::fs::statfs(path).is_ok_and(|disk| disk.f_type as u32 == TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn is_memory(_: &Path) -> bool {
    false
}

pub(crate) async fn start(
    plan: &RunPlan,
    binary: &Path,
    dir: &Path,
    size: LocalSize,
    secure: bool,
    ordered: Vec<Name>,
) -> Result<LocalCluster> {
    let mut layout = ClusterFile { secure, ..layout(plan, size, crate::bench::cores())? };
    layout.attributes.ordered.extend(ordered);
    let cluster = Cluster::new(layout.clone())?;
    let divides_a_region = plan.faults().any(|fault| {
        let target = fault.fault_spec().aim(&cluster);
        fault.kind.is_on_links() && target.is_ok_and(|it| it.may_divide_a_region(&cluster))
    });
    let round_trips = plan.workload.regions.round_trip_ms.iter();
    let options = LocalOptions {
        binary: binary.into(),
        dir: dir.into(),
        round_trips: round_trips.map(|ms| durations::seconds(ms / 1e3)).collect(),
        relay_within_regions: divides_a_region || !plan.workload.noise.is_quiet(),
        seed: plan.workload.seed,
        first_address: None,
    };
    LocalCluster::start(layout, options).await.context("the local cluster did not start")
}

/// With no count of `nodes`, a region has three; and a role that a fault is aimed at gets more, of
/// its own, so that the fault hits that role and nothing else.
pub(crate) fn layout(plan: &RunPlan, size: LocalSize, cores: usize) -> Result<ClusterFile> {
    let LocalSize { nodes, layout_scale } = size;
    let regions: Vec<&str> = plan.regions().iter().map(String::as_str).collect();
    let light = LocalLayout::light(&regions, nodes.unwrap_or(FEWEST_NODES));
    let (load, cores) = layout_scale.map_or((plan.load(), cores), |scale| {
        let load = ExpectedLoad {
            entities: plan.load().entities,
            ..plan.workload.load(1.0).scaled(scale)
        };
        (load, regions.len() * usize::from(FEWEST_NODES) * CORES_OF_A_PLANNED_NODE)
    });
    let mut file = LocalLayout { load, cores, ..light }.plan()?;
    let compact = Cluster::new(file.clone())?;
    for fault in &plan.workload.faults {
        if let FaultTarget::One(region, part) = fault.fault_spec().aim(&compact)?
            && nodes.is_none()
        {
            let only = region.map(|region| compact.region_name(region));
            let split = |node: NodeConfig| {
                let aimed_at = only.is_none_or(|only| only == node.region);
                if aimed_at { set_apart(node, part) } else { vec![node] }
            };
            file.nodes = file.nodes.into_iter().flat_map(split).collect();
        }
    }
    Ok(file)
}

fn set_apart(node: NodeConfig, part: TargetRole) -> Vec<NodeConfig> {
    let label = |role: &RoleName| match (part, *role) {
        (TargetRole::Sequencer | TargetRole::Merger | TargetRole::Certifier, RoleName::Hub) => {
            Some("hub")
        }
        (TargetRole::Stripe, RoleName::Stripe(_)) => Some("stripe"),
        (TargetRole::Gateway, RoleName::Gateway) => Some("gateway"),
        (TargetRole::Store(aimed), RoleName::Store(kind, _)) if aimed == kind => Some(kind.name()),
        _ => None,
    };
    let (moved, kept): (Vec<_>, Vec<_>) = node.roles.iter().partition(|role| label(role).is_some());
    match moved.first().and_then(label).filter(|_| !kept.is_empty()) {
        Some(label) => {
            let apart =
                NodeConfig { name: format!("{}-{label}", node.name), roles: moved, ..node.clone() };
            vec![NodeConfig { roles: kept, ..node }, apart]
        }
        None => vec![node],
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::workload::{Scale, Workload};

    const FAILURES: &str = include_str!("../../../workloads/failures.toml");

    fn lay_out(toml: &str, nodes: Option<u16>) -> Result<Cluster> {
        let scale = Scale { load: 0.25, data: None, duration_s: None };
        let size = LocalSize { nodes, layout_scale: None };
        Ok(Cluster::new(layout(&RunPlan::new(Workload::parse(toml)?, scale)?, size, 32)?)?)
    }

    #[test]
    fn a_light_load_on_a_small_machine_can_have_the_layout_of_the_peak() {
        let scale = Scale { load: 0.01, data: None, duration_s: None };
        let plan = RunPlan::new(Workload::parse(FAILURES).unwrap(), scale).unwrap();
        let spares = |layout_scale| {
            let file = layout(&plan, LocalSize { nodes: Some(12), layout_scale }, 2).unwrap();
            file.nodes.iter().filter(|node| node.roles.is_empty()).count()
        };
        assert!(spares(None) > 0);
        assert_eq!(spares(Some(1.0)), 0);
    }

    #[test]
    fn a_role_that_a_fault_is_aimed_at_has_its_nodes_to_itself() {
        let cluster = lay_out(FAILURES, None).unwrap();
        assert_eq!(cluster.file().replicas, 3);
        for (region, aimed) in [("west", "hub"), ("central", "stripe"), ("east", "kv")] {
            let is_aimed = |role: &RoleName| role.to_string().starts_with(aimed);
            for node in cluster.nodes().iter().filter(|node| node.region == region) {
                assert_eq!(node.roles.iter().any(is_aimed), node.roles.iter().all(is_aimed));
            }
        }
    }

    #[test]
    fn a_stated_count_of_nodes_is_kept_to() {
        assert_eq!(lay_out(FAILURES, Some(11)).unwrap().nodes().len(), 33);
    }

    #[test]
    fn a_fault_that_cannot_be_applied_is_refused_before_anything_starts() {
        let corrupted =
            [("central-west", "central"), ("east/kv", "east-west"), ("east/", "north/")];
        for (good, bad) in corrupted.into_iter().chain([("\"pause\"", "\"lag\"")]) {
            assert!(lay_out(&FAILURES.replace(good, bad), None).is_err(), "{bad}");
        }
    }
}
