//! Deals the clients out among the workers: depots region by region, then dispatchers.

use crate::schedule::Arrival;
use crate::workload::Plan;

/// Operations a second that leave a worker more than half idle, so that few queue behind others.
const WORKER_RATE: f64 = 15_000.0;

pub(super) struct Roster {
    /// The number of each group's first client, and at the end the count of all.
    firsts: Vec<usize>,
    pub workers: usize,
}

impl Roster {
    pub(super) fn new(plan: &Plan) -> Self {
        let mut firsts = vec![0];
        for group in plan.depots.iter().chain(&plan.dispatchers) {
            firsts.push(firsts[firsts.len() - 1] + *group as usize);
        }
        let surge = plan.workload.bursts.iter().map(|burst| burst.factor).fold(1.0, f64::max);
        let wanted = (plan.total_rate() * surge / WORKER_RATE).ceil() as usize;
        Self { firsts, workers: wanted.clamp(1, crate::cores().div_ceil(2)) }
    }

    pub(super) fn len(&self) -> usize {
        self.firsts[self.firsts.len() - 1]
    }

    fn regions(&self) -> usize {
        self.firsts.len() / 2
    }

    pub(super) fn number(&self, arrival: &Arrival) -> usize {
        let kind = usize::from(arrival.operation.is_transaction());
        self.firsts[kind * self.regions() + arrival.region] + arrival.client as usize
    }

    /// The label, number and region of each of one worker's clients.
    pub(super) fn clients(
        &self,
        worker: usize,
    ) -> impl Iterator<Item = (&'static str, u32, usize)> {
        (worker..self.len()).step_by(self.workers).map(|number| {
            let group = self.firsts.partition_point(|first| *first <= number) - 1;
            let label = if group < self.regions() { "depot" } else { crate::caller::DISPATCHER };
            (label, number as u32, group % self.regions())
        })
    }
}
