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
pub(crate) use self::pattern::GreyPattern;
use crate::clients::{self, probe::RequiredService};
use crate::scenario::CONVERGENCE;
use crate::tasks::{Sim, TaskHandle};

/// With no `incident`, the pattern is drawn at random.
pub(crate) async fn run(sim: &Sim, incident: Option<Incident>) -> Vec<TaskHandle> {
    // Long enough for the merger's lead to have gone to its best region, as it would have.
    let warm_up = sim.rng().millis(1_000..=2_000) + 4 * sim.plan.longest_round_trip();
    sim.world().await_within("the warm-up", warm_up + CONVERGENCE);
    sim.sleep(warm_up).await;
    let pattern = match incident {
        Some(incident) => incident.pattern(sim).await,
        None => GreyPattern::draw(sim),
    };
    let claims = liveness::requirements(&sim.plan, &pattern);
    let is_final =
        |claim: &liveness::LivenessRequirement| claim.service == RequiredService::Transactions;
    assert!(incident.is_none() || claims.iter().any(is_final), "nothing is owed");
    let longest = claims.iter().map(|claim| claim.stall).fold(liveness::STALL, Duration::max);
    let (mended, end) = (sim.now() + 2 * longest, sim.now() + 3 * longest);
    sim.world().await_within("the clients to finish", 4 * longest + CONVERGENCE);

    let mut tasks = clients::start(sim, mended);
    for liveness::LivenessRequirement { gateway, service, stall } in claims {
        sim.world().narrate(format_args!("{gateway} is owed {service:?} within {stall:.2?}"));
        sim.world().coverage.note("grey: gateway owed progress");
        tasks.push(sim.spawn(clients::probe::held_to(sim.clone(), gateway, service, stall, end)));
    }
    pattern.hold(sim, mended - sim.now()).await;
    tasks
}
