//! Numbers the clients, depots region by region and then dispatchers, and deals this machine's out
//! among its workers.

use crate::caller::DISPATCHER;
use crate::schedule::Arrival;
use crate::team::Team;
use crate::workload::Plan;

/// Operations a second that leave a worker about half idle, so that few queue behind others.
const WORKER_RATE: f64 = 15_000.0;

pub(crate) struct Roster {
    /// The number of each group's first client, and at the end the count of all.
    firsts: Vec<usize>,
    /// The label, number and region of each of this machine's clients.
    pub own: Vec<(&'static str, u32, usize)>,
    pub workers: usize,
}

impl Roster {
    pub(crate) fn new(plan: &Plan, team: &Team, most_workers: usize) -> Self {
        let (mut firsts, mut own) = (vec![0], Vec::new());
        for (label, counts) in [("depot", &plan.depots), (DISPATCHER, &plan.dispatchers)] {
            for (region, count) in counts.iter().enumerate() {
                let first = firsts[firsts.len() - 1];
                let ours = (0..*count as usize).filter(|nth| team.has(region, *nth));
                own.extend(ours.map(|nth| (label, (first + nth) as u32, region)));
                firsts.push(first + *count as usize);
            }
        }
        let surge = plan.workload.bursts.iter().map(|burst| burst.factor).fold(1.0, f64::max);
        let share = own.len() as f64 / firsts[firsts.len() - 1] as f64;
        let wanted = (plan.total_rate() * share * surge / WORKER_RATE).ceil() as usize;
        Self { firsts, own, workers: wanted.clamp(1, most_workers) }
    }

    /// Of all the machines' clients.
    pub(super) fn count(&self) -> usize {
        self.firsts[self.firsts.len() - 1]
    }

    pub(super) fn number(&self, arrival: &Arrival) -> usize {
        let (kind, regions) =
            (usize::from(arrival.operation.is_transaction()), self.firsts.len() / 2);
        self.firsts[kind * regions + arrival.region] + arrival.client as usize
    }

    pub(super) fn clients(&self, worker: usize) -> impl Iterator<Item = (&str, u32, usize)> {
        self.own.iter().copied().skip(worker).step_by(self.workers)
    }
}
