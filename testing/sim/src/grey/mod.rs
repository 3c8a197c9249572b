//! Grey failures: links that break or slow between single machines, while others pause or limp.
//!
//! A [`GreyPattern`] strikes a healthy cluster all at once, and lasts for twice the longest stall
//! that promise 19 allows, so that waiting it out is a failure. [`liveness`] works out from the
//! pattern alone which gateways must go on giving final answers, and probes hold each of them to
//! it.

mod incidents;
mod liveness;
mod pattern;

use std::time::Duration;

pub use self::incidents::Incident;
use self::liveness::Requirement;
pub(crate) use self::pattern::GreyPattern;
use crate::clients::{self, probe::RequiredService};
use crate::scenario::CONVERGENCE;
use crate::tasks::{Sim, TaskHandle};

/// With no `incident`, the pattern is drawn at random.
pub(crate) async fn run(sim: &Sim, incident: Option<Incident>) -> Vec<TaskHandle> {
    // Long enough for the merger's leadership to have moved to the best region.
    let warm_up = sim.rng().millis(1_000..=2_000) + 4 * sim.plan.longest_round_trip();
    sim.world().await_within("the warm-up", warm_up + CONVERGENCE);
    sim.sleep(warm_up).await;
    let pattern = match incident {
        Some(incident) => incident.pattern(sim).await,
        None => GreyPattern::draw(sim),
    };
    let requirements = liveness::requirements(&sim.plan, &pattern);
    let is_final = |it: &Requirement| it.service == RequiredService::Transactions;
    assert!(
        incident.is_none() || requirements.iter().any(is_final),
        "the incident requires no progress"
    );
    let longest = requirements.iter().map(|it| it.stall).fold(liveness::STALL, Duration::max);
    let (healed, end) = (sim.now() + 2 * longest, sim.now() + 3 * longest);
    sim.world().await_within("the clients to finish", 4 * longest + CONVERGENCE);

    let mut tasks = clients::start(sim, healed);
    for Requirement { gateway, service, stall } in requirements {
        sim.world().narrate(format_args!("{gateway} must serve {service:?} within {stall:.2?}"));
        sim.world().coverage.note("grey: progress required of a gateway");
        tasks.push(sim.spawn(clients::probe::held_to(sim.clone(), gateway, service, stall, end)));
    }
    pattern.hold(sim, healed - sim.now()).await;
    tasks
}
