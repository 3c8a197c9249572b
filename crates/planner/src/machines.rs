//! A region's machines, while they are being given their roles.

use meridian_model::cluster::RoleName;

use crate::{Assignment, Demand, MachineSize, PlanInput, Resource, RoleCounts, RoleKind};

/// What a role's place decides. A busy thread is as busy on any machine.
const SHARED: [Resource; 4] =
    [Resource::Disk, Resource::Memory, Resource::Cores, Resource::Backlog];

pub(crate) struct Machines<'a> {
    input: &'a PlanInput,
    shape: RoleCounts,
    assignments: Vec<Assignment>,
}

impl<'a> Machines<'a> {
    pub(crate) fn new(input: &'a PlanInput, shape: RoleCounts, sizes: &[MachineSize]) -> Self {
        let empty = |&size| Assignment { size, roles: Vec::new(), demand: Demand::default() };
        Self { input, shape, assignments: sizes.iter().map(empty).collect() }
    }

    /// Gives a role to the first of the `hosts` that has room for it, or else to the one that it
    /// overfills least. No machine gets the same role twice.
    pub(crate) fn give(
        &mut self,
        hosts: impl IntoIterator<Item = usize>,
        role: RoleName,
        kind: RoleKind,
    ) {
        let demand = self.input.demand(self.shape, kind);
        let with_role = |host: usize| {
            let Assignment { size, demand: held, .. } = self.assignments[host];
            Assignment { size, roles: Vec::new(), demand: [held, demand].into_iter().sum() }
        };
        let fullest = |host: usize, resources: &[Resource]| {
            let loaded = with_role(host);
            resources.iter().map(|it| loaded.utilization(*it)).fold(0.0, f64::max)
        };
        // Too little room for a backlog is the mildest shortage, so it yields to the others.
        let overfilled = |host: &usize| fullest(*host, &SHARED[..3]);
        let mut hosts = Vec::from_iter(hosts);
        hosts.retain(|host| self.assignments[*host].roles.iter().all(|it| it.0 != role));
        let roomy = hosts.iter().find(|host| fullest(**host, &SHARED) <= 1.0);
        let best = || hosts.iter().min_by(|a, b| overfilled(a).total_cmp(&overfilled(b)));
        let host = *roomy.or_else(best).expect("a role has no more copies than it has hosts");
        self.assignments[host].demand = with_role(host).demand;
        self.assignments[host].roles.push((role, kind));
    }

    pub(crate) fn into_assignments(self) -> Vec<Assignment> {
        self.assignments
    }
}
