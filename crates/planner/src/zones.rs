//! Keeps a group's replicas in different zones.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::cluster::{NodeConfig, RoleName};

use crate::{Assignment, MachineSize};

/// Lists each region's machines together, taking its zones in turn. A group's replicas are then on
/// neighbours, and so in different zones, if the machines are alike and the ring ends with a turn.
pub(crate) fn in_turn(
    regions: &[String],
    machines: &[(NodeConfig, MachineSize)],
) -> Vec<(NodeConfig, MachineSize)> {
    let (mut ordered, mut turns) = (BTreeMap::new(), BTreeMap::new());
    for (node, size) in machines {
        let region = regions.iter().position(|region| *region == node.region);
        let like = node.zone.as_ref().map(|zone| (zone, *size));
        let turn: &mut usize = turns.entry((region, like)).or_default();
        *turn += 1;
        ordered.insert((region, *turn, like), (node.clone(), *size));
    }
    ordered.into_values().collect()
}

/// Whether every group has a zone for each replica, or else is in all the zones of its region.
pub(crate) fn are_apart(machines: &[(NodeConfig, MachineSize)], placed: &[Assignment]) -> bool {
    let mut regions = BTreeMap::<_, BTreeSet<_>>::new();
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for ((node, _), assignment) in machines.iter().zip(placed) {
        regions.entry(&node.region).or_default().insert(&node.zone);
        for (role, _) in &assignment.roles {
            if matches!(role, RoleName::Hub | RoleName::Stripe(_)) {
                groups.entry((&node.region, *role)).or_default().push(&node.zone);
            }
        }
    }
    groups.iter().all(|((region, _), zones)| {
        BTreeSet::from_iter(zones).len() == zones.len().min(regions[region].len())
    })
}
