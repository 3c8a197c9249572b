//! Which of a node's replicas are known to hold nothing that their group lacks.
//!
//! Nothing compares a replica's old folder with the log. If the cluster was put back while the node was
//! away, the folder may have the last copy of acked writes, and the node cannot tell that from a repair.
//! So **a replica's folder is deleted only on evidence from this boot,** and any other is set aside.

use std::collections::BTreeSet;

use meridian_model::Cluster;
use meridian_model::cluster::{RoleName, Stage};

use crate::RoleReport;

#[derive(Debug, Default)]
pub struct SpentReplicas(BTreeSet<RoleName>);

impl SpentReplicas {
    /// Takes the latest reports of the node's roles, which were gathered under `cluster`. A replica's last
    /// report decides: it must have been empty, or have been handing over to a group that had confirmed it.
    pub fn note(&mut self, cluster: &Cluster, roles: &[RoleReport]) {
        for replica in roles.iter().filter(|it| it.peer.lane().is_some()) {
            let stage = cluster.move_of(replica.peer).map(|it| it.stage);
            if replica.is_empty || (replica.is_refilled && stage == Some(Stage::HandingOver)) {
                self.0.insert(replica.peer.into());
            } else {
                self.0.remove(&replica.peer.into());
            }
        }
    }

    /// Whether this role's old folder must be kept. A store's is compared with the log instead.
    pub fn must_keep(&self, role: RoleName) -> bool {
        matches!(role, RoleName::Hub | RoleName::Stripe(_)) && !self.0.contains(&role)
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::cluster::{Change, ClusterFile, NodeConfig};
    use meridian_model::{ClusterId, Lane, Peer, Region};

    use super::*;
    use crate::tests::running;

    #[test]
    fn a_replicas_folder_is_kept_unless_it_was_last_seen_empty_or_handing_over() {
        let role = Peer::Hub { region: Region(0), lane: Lane(0) };
        let mut file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
        let (name, region) = ("spare".into(), "east".into());
        file.nodes.push(NodeConfig { name, region, ..NodeConfig::default() });
        let settled = Cluster::new(file).unwrap();
        let mut moving = settled.clone();
        moving.apply(&Change::Queue { role, to: 3, is_repair: false }).unwrap();
        moving.apply(&Change::Advance(role)).unwrap();
        let mut spent = SpentReplicas::default();
        assert!(spent.must_keep(role.into()));
        for (cluster, is_refilled, is_empty, is_kept) in [
            (&moving, true, false, false),
            (&settled, true, false, true),
            (&settled, false, true, false),
            (&moving, false, false, true),
        ] {
            spent.note(cluster, &[RoleReport { is_refilled, is_empty, ..running(role, true) }]);
            spent.note(&settled, &[]);
            assert_eq!(spent.must_keep(role.into()), is_kept);
        }
    }
}
