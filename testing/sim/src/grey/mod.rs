//! Grey failures: links that break or slow between single machines, while others pause or limp.
//!
//! A [`Pattern`] strikes a healthy cluster all at once, and lasts for twice the longest stall that
//! promise 19 allows, so that waiting it out is a failure. [`owed`] works out from the pattern alone
//! which gateways must go on giving final answers, and probes hold each of them to it.

mod owed;
mod pattern;
mod stories;

use std::time::Duration;

pub(crate) use self::pattern::Pattern;
pub use self::stories::Incident;
use crate::clients::{self, probe::Duty};
use crate::story::CONVERGENCE;
use crate::tasks::{Handle, Sim};

/// With no `incident`, the pattern is drawn at random.
pub(crate) async fn tell(sim: &Sim, incident: Option<Incident>) -> Vec<Handle> {
    // Long enough for the merger's lead to have gone to its best region, as it would have.
    let warm_up = sim.dice().millis(1_000..=2_000) + 4 * sim.plan.longest_round_trip();
    sim.world().await_within("the warm-up", warm_up + CONVERGENCE);
    sim.sleep(warm_up).await;
    let pattern = match incident {
        Some(incident) => incident.pattern(sim).await,
        None => Pattern::draw(sim),
    };
    let claims = owed::claims(&sim.plan, &pattern);
    let is_final = |claim: &owed::Claim| claim.duty == Duty::Transactions;
    assert!(incident.is_none() || claims.iter().any(is_final), "nothing is owed");
    let longest = claims.iter().map(|claim| claim.stall).fold(owed::STALL, Duration::max);
    let (mended, end) = (sim.now() + 2 * longest, sim.now() + 3 * longest);
    sim.world().await_within("the clients to finish", 4 * longest + CONVERGENCE);

    let mut tasks = clients::start(sim, mended);
    for owed::Claim { gateway, duty, stall } in claims {
        sim.world().tell(format_args!("{gateway} is owed {duty:?} within {stall:.2?}"));
        sim.world().tally.note("grey: gateway owed progress");
        tasks.push(sim.spawn(clients::probe::held_to(sim.clone(), gateway, duty, stall, end)));
    }
    pattern.hold(sim, mended - sim.now()).await;
    tasks
}
