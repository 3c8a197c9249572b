//! Says when entries' times are ahead of the cluster's date.

use meridian_model::Date;

use crate::diagnosis::Finding;
use crate::status::ClusterStatus;

impl ClusterStatus {
    /// The time at which they stand still, if they do.
    pub(crate) fn time_ahead(&self) -> Option<Date> {
        let hubs = self.cluster.regions().flat_map(|region| self.hubs(region));
        hubs.max_by_key(|hub| hub.merger.committed)?.time_ahead
    }

    /// It is no symptom: it may have no remedy, so nothing that waits for health must wait for it.
    pub fn finding_on_times(&self) -> Option<Finding> {
        let mut details = vec![format!("every new entry is given the time {}", self.time_ahead()?)];
        if self.cluster.retention().is_some() {
            details
                .push("the retention deletes no more history until then, so disks may fill".into());
        }
        Some(Finding {
            details,
            headline: "Entries' times are ahead of the date, so `at_time` refuses recent times"
                .into(),
            advice: "If the hubs' clocks are slow, set them. If they are right, name positions \
                     instead of times until the date has caught up."
                .into(),
            runbook: "docs/operations/runbook.md#times-are-ahead".into(),
            is_severe: false,
            count: 1,
        })
    }
}
