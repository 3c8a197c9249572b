//! Finds the machines with the fewest cores that hold a load with nothing short.
//!
//! Hubs, express gateways and stripes get larger machines where they need them. All else runs on
//! one core.

use crate::shaping::Shaper;
use crate::{Brief, Hand, Limit, Part, PlanError, Shape, Size, arrange};

const CORES: [u16; 3] = [1, 2, 4];
/// In one region.
const MOST_MACHINES: usize = 1_024;

/// One region's machines, largest first. [`crate::plan`] may still find a hub short of something,
/// since a hub cannot be split.
pub fn machines_for(brief: &Brief, regions: usize, disk_gb: u32) -> Result<Vec<Size>, PlanError> {
    let sizes = CORES.map(|cores| Size { cores, disk_gb });
    let (small, largest) = (sizes[0], sizes[sizes.len() - 1]);
    let holds = |machines: &[Size], excused: Option<Limit>| {
        let is_well = |hand: &Hand| {
            let is_excused = |limit| {
                Some(limit) == excused
                    || (limit != Limit::Crowd && hand.is_lone_hub() && hand.size == largest)
            };
            Limit::ALL.into_iter().all(|limit| !hand.is_past(limit) || is_excused(limit))
        };
        arrange(brief, regions, &[machines.to_vec()]).1[0].iter().all(is_well)
    };
    let triples = (sizes.into_iter().flat_map(|hub| sizes.map(|express| [hub, express])))
        .flat_map(|[hub, express]| sizes.map(|stripe| [hub, express, stripe]));
    let triples = triples.filter(|sizes| sizes.is_sorted_by(|a, b| a >= b)).rev();
    let starts: Vec<_> = triples.map(|it| larger_machines(brief, regions, small, it)).collect();
    let cheapest = |excused| {
        starts.iter().fold(None, |best: Option<Vec<Size>>, large| {
            let with = |count: usize| [large.clone(), vec![small; count]].concat();
            let most = best.as_ref().map_or(MOST_MACHINES, |best| cores(best) - 1);
            let count = (most.checked_sub(cores(large)))
                .and_then(|most| least(most, |count| holds(&with(count), excused)));
            count.map(with).or(best)
        })
    };
    cheapest(None).or_else(|| cheapest(Some(Limit::Crowd))).ok_or(PlanError::TooLarge)
}

fn cores(machines: &[Size]) -> usize {
    machines.iter().map(|size| usize::from(size.cores)).sum()
}

/// The hubs' machines; and those of the express gateways and the stripes, unless they are `small`.
/// Each count is what the shaper would choose if it had plenty of that size.
fn larger_machines(brief: &Brief, regions: usize, small: Size, sizes: [Size; 3]) -> Vec<Size> {
    let [hub, express, stripe] = sizes;
    let mut machines = vec![hub; brief.fewest_machines()];
    for (size, part) in [(express, Part::Express), (stripe, Part::Stripe)] {
        let plenty = [&machines[..], &[size; MOST_MACHINES / 4], &[small; MOST_MACHINES]].concat();
        let Shape { express, stripes, .. } = Shaper::new(brief, regions, &plenty).candidates()[0];
        let count =
            if part == Part::Express { express } else { stripes * u16::from(brief.replicas) };
        machines.extend(vec![size; if size == small { 0 } else { count.into() }]);
    }
    machines
}

/// A count that is enough, where one fewer is not.
fn least(most: usize, is_enough: impl Fn(usize) -> bool) -> Option<usize> {
    let doubling = std::iter::successors(Some(0), |count| Some(2 * count + 1));
    let tries = doubling.take_while(|count| *count < most).chain([most]);
    let mut too_few = 0;
    let mut enough = tries.inspect(|count| too_few = count / 2).find(|count| is_enough(*count))?;
    while enough - too_few > 1 {
        let between = too_few.midpoint(enough);
        *(if is_enough(between) { &mut enough } else { &mut too_few }) = between;
    }
    Some(enough)
}
