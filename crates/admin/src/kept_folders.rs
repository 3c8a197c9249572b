//! Names the old folders that nodes have set aside for an operator.

use crate::diagnosis::Finding;
use crate::status::ClusterStatus;

impl ClusterStatus {
    /// It is no symptom: the cluster needs none of these folders, so nothing must wait for them to go.
    pub fn finding_on_kept_folders(&self) -> Option<Finding> {
        let details = Vec::from_iter(self.nodes.iter().flatten().flat_map(|node| {
            node.kept_folders.iter().map(|folder| format!("{} has kept {folder}", node.name))
        }));
        (!details.is_empty()).then(|| Finding {
            headline: "Old folders have been kept, and take up disk space".into(),
            advice: "Delete them, unless the cluster has been put back to older disks: they may \
                     then have the last copy of the writes that it lost."
                .into(),
            runbook: "docs/operations/runbook.md#the-global-log-has-forked".into(),
            is_severe: false,
            count: details.len(),
            details,
        })
    }
}
