//! Numbers the clients (depots, which write and read, region by region; then dispatchers, which run
//! transactions), and divides this machine's among its workers. With enough workers the dispatchers
//! get their own, since a real one never queues behind a depot.

use crate::bench::caller::DISPATCHER;
use crate::bench::schedule::Operation;
use crate::bench::team::Team;
use crate::bench::workload::RunPlan;

/// Calls a second that leave a worker more than half idle. At 15,000 they queued for tens of
/// milliseconds whenever its core was slowed by a neighbour.
const WORKER_CALLS: f64 = 9_000.0;

pub(crate) struct ClientAssignment {
    /// Of all the machines' clients.
    pub count: usize,
    /// The label, number and region of each of this machine's clients.
    pub own: Vec<(&'static str, u32, usize)>,
    pub workers: usize,
    /// The last so many workers have the dispatchers. If it is 0, all have some.
    dispatching: usize,
}

impl ClientAssignment {
    pub(crate) fn new(plan: &RunPlan, team: &Team, most_workers: usize) -> Self {
        let (mut total, mut own) = (0, Vec::new());
        for (label, counts) in [("depot", &plan.depots), (DISPATCHER, &plan.dispatchers)] {
            for (region, count) in counts.iter().enumerate() {
                let ours = (0..*count as usize).filter(|nth| team.has(region, *nth));
                own.extend(ours.map(|nth| (label, (total + nth) as u32, region)));
                total += *count as usize;
            }
        }
        let burst = plan.workload.highest_burst();
        let share = own.len() as f64 / total as f64;
        let transactions = plan.rate(Operation::Cold) + plan.rate(Operation::Hot);
        let needs = |calls: f64| (calls * share * burst / WORKER_CALLS).ceil() as usize;
        let dispatching = needs(2.0 * transactions);
        let others = needs(plan.total_rate() - transactions).max(1);
        let (workers, dispatching) = divide(dispatching, others, most_workers);
        Self { count: total, own, workers, dispatching }
    }

    pub(super) fn has_dispatchers(&self, worker: usize) -> bool {
        self.dispatching == 0 || worker + self.dispatching >= self.workers
    }

    pub(super) fn clients(&self, worker: usize) -> impl Iterator<Item = (&str, u32, usize)> {
        let first_dispatching = self.workers - self.dispatching;
        let is_dispatching = worker >= first_dispatching;
        let (nth, of) = match is_dispatching {
            true => (worker - first_dispatching, self.dispatching),
            false => (worker, first_dispatching),
        };
        let is_its_kind = move |(label, ..): &(&str, _, _)| {
            self.dispatching == 0 || (*label == DISPATCHER) == is_dispatching
        };
        self.own.iter().copied().filter(is_its_kind).skip(nth).step_by(of)
    }
}

/// How many workers there are, and how many of them have the dispatchers, given how many each kind
/// of client needs. Where there cannot be so many, dispatchers count double: their rounds are short,
/// so their workers fill first, and their waits are what the benchmark is for.
fn divide(dispatching: usize, others: usize, most_workers: usize) -> (usize, usize) {
    let workers = (dispatching + others).min(most_workers);
    (workers, dispatching.min(2 * dispatching * workers / (2 * dispatching + others)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dispatchers_are_the_last_to_go_short_of_workers_but_never_take_them_all() {
        assert_eq!(divide(3, 12, 16), (15, 3));
        assert_eq!(divide(4, 18, 16), (16, 4));
        assert_eq!(divide(9, 1, 4), (4, 3));
        assert_eq!(divide(1, 1, 1), (1, 0));
    }
}
