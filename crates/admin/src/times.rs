//! Says when hubs' clocks disagree, and when entries' times stand still.

use meridian_model::Date;
use meridian_protocol::status::Status;
use meridian_protocol::timing::CLOCK_TOLERANCE;

use crate::diagnosis::Finding;
use crate::status::ClusterStatus;

impl ClusterStatus {
    /// The time at which entries' times stand still, if they do.
    pub(crate) fn time_ahead(&self) -> Option<Date> {
        let hubs = self.cluster.regions().flat_map(|region| self.hubs(region));
        hubs.max_by_key(|hub| hub.merger.committed)?.time_ahead
    }

    /// It is no symptom: it may have no remedy, so nothing that waits for health must wait for it.
    pub fn finding_on_times(&self) -> Option<Finding> {
        let skewed = self.roles().filter_map(|(peer, status)| {
            let Status::Hub(hub) = status else { return None };
            let skew = hub.clock_skew.filter(|skew| *skew > CLOCK_TOLERANCE)?.as_secs_f64();
            Some(format!("the date of {} is {skew:.1} s from a quorum's", self.host_name(peer)))
        });
        let mut details = Vec::from_iter(skewed);
        let headline = match self.time_ahead() {
            None if details.is_empty() => return None,
            None => "Some hubs' clocks are wrong, so one more failure can leave entries undated",
            Some(time) => {
                details.push(format!("every new entry is undated, and is given the time {time}"));
                details.extend(self.cluster.retention().map(|_| {
                    "the retention deletes no more history meanwhile, so disks may fill".into()
                }));
                "Entries' times stand still, so `at_time` refuses recent times"
            }
        };
        Some(Finding {
            details,
            headline: headline.into(),
            advice:
                "Set the clocks that are wrong, and run a time service on every hub's machine. \
                     Name positions instead of times that are refused."
                    .into(),
            runbook: "docs/operations/runbook.md#clocks-disagree".into(),
            is_severe: false,
            count: 1,
        })
    }
}
