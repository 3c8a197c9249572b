//! When each operation is due. The schedule depends on the plan alone, and never on how the
//! cluster answers: that is what makes the load open loop.
//!
//! Each client has a Poisson process and a random generator of its own. So a thread draws only its
//! own clients' operations, and the load is the same however many threads and machines share it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Exp1;
use rand_pcg::Pcg64Mcg;

use super::workload::{Burst, RunPlan};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Write,
    Cold,
    Hot,
    Get,
    Search,
    History,
}

impl Operation {
    pub const ALL: [Self; 6] =
        [Self::Write, Self::Cold, Self::Hot, Self::Get, Self::Search, Self::History];

    pub fn is_transaction(self) -> bool {
        matches!(self, Self::Cold | Self::Hot)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledOperation {
    /// Since the load began.
    pub due: Duration,
    pub operation: Operation,
    pub region: usize,
    /// Depots are numbered region by region, and then dispatchers.
    pub client: u32,
    /// Decides everything else about the operation.
    pub seed: u64,
}

/// The operations of some clients, in order. Their rates step at the edges of the bursts.
pub struct Schedule<'a> {
    plan: &'a RunPlan,
    groups: Vec<ClientGroup>,
    clients: Vec<ArrivalProcess>,
    /// When each of `clients` is next due, in nanoseconds.
    next: BinaryHeap<Reverse<(u64, u32)>>,
}

/// The depots, or the dispatchers, of one region.
struct ClientGroup {
    region: usize,
    /// Of each of its clients, outside any burst: in all, and of updates.
    rate: f64,
    update_rate: f64,
    operations: WeightedIndex<f64>,
}

struct ArrivalProcess {
    rng: Pcg64Mcg,
    now_s: f64,
    /// The chance that its next operation is one that a burst of updates has added.
    extra_updates: f64,
    number: u32,
    group: u32,
}

impl<'a> Schedule<'a> {
    pub fn new(plan: &'a RunPlan) -> Self {
        Self::of(plan, |_| true)
    }

    /// Only of the clients whose numbers are `wanted`.
    pub fn of(plan: &'a RunPlan, wanted: impl Fn(u32) -> bool) -> Self {
        let salt = Pcg64Mcg::seed_from_u64(plan.workload.seed).next_u64();
        let (mut groups, mut clients, mut numbers) = (Vec::new(), Vec::new(), 0..0);
        for (transacts, counts) in [(false, &plan.depots), (true, &plan.dispatchers)] {
            let rates = Operation::ALL
                .map(|it| if it.is_transaction() == transacts { plan.rate(it) } else { 0.0 });
            for (region, count) in counts.iter().enumerate() {
                numbers = numbers.end..numbers.end + *count as u32;
                // It fails if every rate is 0.
                let Ok(operations) = WeightedIndex::new(rates) else { continue };
                clients.extend(numbers.clone().filter(|it| wanted(*it)).map(|number| {
                    ArrivalProcess {
                        rng: Pcg64Mcg::seed_from_u64(salt ^ u64::from(number)),
                        now_s: 0.0,
                        extra_updates: 0.0,
                        number,
                        group: groups.len() as u32,
                    }
                }));
                let [rate, update_rate] =
                    [operations.total_weight(), rates[Operation::Write as usize]]
                        .map(|whole| whole * plan.shares[region] / *count as f64);
                groups.push(ClientGroup { region, rate, update_rate, operations });
            }
        }
        let first = |(nth, client): (u32, &mut ArrivalProcess)| {
            Some(Reverse((client.advance(plan, &groups[client.group as usize])?, nth)))
        };
        let next = (0..).zip(&mut clients).filter_map(first).collect();
        Self { plan, groups, clients, next }
    }
}

impl ArrivalProcess {
    /// Moves to its next operation, and gives the time in nanoseconds. A gap that crosses an edge
    /// is drawn afresh from that edge, which is exact because a Poisson process has no memory.
    fn advance(&mut self, plan: &RunPlan, group: &ClientGroup) -> Option<u64> {
        let end_s = plan.duration.as_secs_f64();
        while self.now_s < end_s {
            let ([factor, for_updates], edge_s) = factors_at(&plan.workload.bursts, self.now_s);
            let extra = group.update_rate * (for_updates - 1.0);
            self.extra_updates = extra / (group.rate + extra);
            let gap_s = self.rng.sample::<f64, _>(Exp1) / ((group.rate + extra) * factor);
            let limit_s = edge_s.min(end_s);
            self.now_s = limit_s.min(self.now_s + gap_s);
            if self.now_s < limit_s {
                return Some((self.now_s * 1e9) as u64);
            }
        }
        None
    }
}

impl Iterator for Schedule<'_> {
    type Item = ScheduledOperation;

    fn next(&mut self) -> Option<ScheduledOperation> {
        let mut first = self.next.peek_mut()?;
        let Reverse((due, nth)) = *first;
        let client = &mut self.clients[nth as usize];
        let group = &self.groups[client.group as usize];
        let is_extra = client.extra_updates > 0.0 && client.rng.random_bool(client.extra_updates);
        let arrival = ScheduledOperation {
            due: Duration::from_nanos(due),
            operation: if is_extra {
                Operation::Write
            } else {
                Operation::ALL[client.rng.sample(&group.operations)]
            },
            region: group.region,
            client: client.number,
            seed: client.rng.next_u64(),
        };
        match client.advance(self.plan, group) {
            Some(due) => *first = Reverse((due, nth)),
            None => drop(PeekMut::pop(first)),
        }
        Some(arrival)
    }
}

/// What all rates are multiplied by now, and updates on top of that; and when those may next change.
fn factors_at(bursts: &[Burst], now_s: f64) -> ([f64; 2], f64) {
    let spans = bursts.iter().map(|burst| (burst.at_s..burst.at_s + burst.for_s, burst));
    let mut factors = [1.0; 2];
    for (_, burst) in spans.clone().filter(|(span, _)| span.contains(&now_s)) {
        factors[usize::from(burst.updates_only)] *= burst.factor;
    }
    let edges = spans.flat_map(|(span, _)| [span.start, span.end]);
    (factors, edges.filter(|edge| *edge > now_s).fold(f64::INFINITY, f64::min))
}
