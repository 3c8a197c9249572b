//! Grey failures: links that break or slow between single machines, while others pause or limp.
//!
//! A [`Pattern`] strikes a healthy cluster all at once, and lasts for twice the longest stall that
//! promise 19 allows, so that waiting it out is a failure. [`owed`] works out from the pattern alone
//! which gateways must go on giving final answers, and probes hold each of them to it.

mod owed;
mod pattern;
mod stories;

use std::time::Duration;

use meridian_model::api::Ack;

pub(crate) use self::pattern::Pattern;
pub use self::stories::Incident;
use crate::clients::{self, probe::Duty};
use crate::story::CONVERGENCE;
use crate::tasks::{Handle, Sim};

/// Promise 19 allows a stall of this long, and so many round trips between regions.
const STALL: Duration = Duration::from_secs(3);
const ROUND_TRIPS: u32 = 5;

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
    let round_trip = pattern.longest_round_trip(&sim.plan);
    let stall = STALL + ROUND_TRIPS * round_trip;
    let (mended, end) = (sim.now() + 2 * stall, sim.now() + 3 * stall);
    sim.world().await_within("the clients to finish", 4 * stall + CONVERGENCE);

    let mut tasks = clients::start(sim, mended);
    let claims = owed::claims(&sim.plan, &pattern, round_trip);
    assert!(incident.is_none() || claims.iter().any(|it| it.needs_positions), "nothing is owed");
    for claim in claims {
        sim.world().tell(format_args!("{claim:?} is owed within {stall:.2?}"));
        sim.world().tally.note("grey: gateway owed progress");
        let mut duties = vec![Duty::Writes(Ack::Regional)];
        if claim.needs_positions {
            duties.extend([Duty::Writes(Ack::Global), Duty::Transactions]);
            duties.extend(claim.reaches_stores.then_some(Duty::ReadThenCommit));
        }
        let probe = |duty| clients::probe::held_to(sim.clone(), claim.gateway, duty, stall, end);
        tasks.extend(duties.into_iter().map(|duty| sim.spawn(probe(duty))));
    }
    pattern.hold(sim, mended - sim.now()).await;
    tasks
}
