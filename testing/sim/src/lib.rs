//! A deterministic simulator: the real hubs, stripes, stores and gateways, in a fake world.
//!
//! One seed decides everything: the shape of the cluster, what its clients do, and what breaks
//! when. An oracle checks every record and every answer against the promises, and every run must
//! converge once its faults are mended. The same seed gives the same run.
//!
//! Read `scenario.rs` first, then `plan.rs`, `faults.rs` and `oracle/`.

pub mod census;
mod clients;
mod contention;
mod coverage;
mod deposed_leader;
mod disaster;
mod failover;
mod fast_clocks;
mod faults;
mod flood;
mod fork;
mod grey;
mod lagging_copies;
mod load;
mod oracle;
mod overload;
mod plan;
mod rejoin;
mod replacement;
mod rng;
mod rollback;
mod scenario;
mod stalls;
mod sweep;
mod tasks;
mod trace;
mod world;

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Once};
use std::time::Duration;

pub use contention::{Contention, ContentionFault, ContentionResult, RetryPolicy};
pub use coverage::PathCoverage;
pub use failover::{FailedMachine, FailoverResult, Outage, OutageKind};
pub use flood::Flood;
pub use grey::Incident;
pub use overload::{Hiccup, Overload, OverloadResult};
use plan::SimPlan;
pub use rejoin::{Bottleneck, RejoinResult};
use rng::SimRng;
use scenario::Measurements;
pub use stalls::RegionLatencies;
pub use sweep::{SeedSweep, sweep};
use tasks::Sim;
pub use trace::Detail;
use world::World;

/// From this seed on, most of the copies of a shard or a stripe fall behind together.
pub const LAGS: u64 = 175_000_000;
/// From this seed on, machines are replaced one after another, and run on beside their successors.
pub const REPLACEMENTS: u64 = 200_000_000;
/// From this seed on, a region is restored from backups that lack folds which it voted for.
pub const ROLLBACKS: u64 = 225_000_000;
/// From this seed on, leaders are cut off one after another, so that many a fold is replaced.
pub const DEPOSED_LEADERS: u64 = 250_000_000;
/// From this seed on, every cluster is so large that its paces are widened.
pub const WIDE: u64 = 500_000_000;
/// From this seed on, links break and slow in any pattern, and whoever is owed progress must have it.
pub const GREY: u64 = 750_000_000;
/// From this seed on, every run destroys a region and rebuilds it.
pub const DISASTERS: u64 = 1_000_000_000;
/// From this one on, every run instead has a crowd that fights over two containers.
pub const CROWDS: u64 = 2_000_000_000;
/// From this one on, some clocks race for minutes, and old requests are then resent.
pub const FAST_CLOCKS: u64 = 3_000_000_000;
/// From this one on, those clocks are in every region.
pub const SCATTERED_FAST_CLOCKS: u64 = 3_500_000_000;

/// A run that kept every promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SimReport {
    /// A hash of what happened and when.
    pub trace: u64,
    pub tally: PathCoverage,
}

/// A broken promise, or a panic in a role.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "seed {seed} failed after {at:.3?}: {message}\n\
     replay it: cargo run --release -p meridian-sim -- {seed} --trace scenario"
)]
pub struct SimFailure {
    pub seed: u64,
    pub at: Duration,
    pub message: String,
}

/// Runs one seed, on this thread.
pub fn run(seed: u64, detail: Detail) -> Result<SimReport, SimFailure> {
    let mut rng = SimRng::new(seed);
    let plan = match seed {
        ..LAGS => SimPlan::draw(&mut rng),
        LAGS..REPLACEMENTS => SimPlan::draw_lags(&mut rng),
        REPLACEMENTS..ROLLBACKS => SimPlan::draw_replacements(&mut rng),
        ROLLBACKS..DEPOSED_LEADERS => SimPlan::draw_rollback(&mut rng),
        DEPOSED_LEADERS..WIDE => SimPlan::draw_deposed_leader(&mut rng),
        WIDE..GREY => SimPlan::draw_wide(&mut rng),
        GREY..DISASTERS => SimPlan::draw_grey(&mut rng),
        DISASTERS..CROWDS => SimPlan::draw_disaster(&mut rng),
        CROWDS..FAST_CLOCKS => SimPlan::draw_crowd(&mut rng),
        FAST_CLOCKS..SCATTERED_FAST_CLOCKS => SimPlan::draw_fast_clocks(&mut rng),
        SCATTERED_FAST_CLOCKS.. => SimPlan::draw_scattered_fast_clocks(&mut rng),
    };
    run_plan(seed, plan, rng, detail, Measurements::default())
}

/// Runs a storm on hot containers, on this thread.
pub fn contention(seed: u64, rush: Contention) -> Result<ContentionResult, SimFailure> {
    let findings = Measurements::default();
    run_plan(
        seed,
        SimPlan::for_contention(rush),
        SimRng::new(seed),
        Detail::Quiet,
        findings.clone(),
    )?;
    Ok(findings.contention.take())
}

/// Runs a long cut and the merge of its backlog, on this thread.
pub fn rejoin(seed: u64, hindrance: Bottleneck) -> Result<RejoinResult, SimFailure> {
    let findings = Measurements::default();
    run_plan(
        seed,
        SimPlan::for_rejoin(hindrance),
        SimRng::new(seed),
        Detail::Quiet,
        findings.clone(),
    )?;
    Ok(findings.rejoin.take())
}

/// Runs large values onto small disks, on this thread.
pub fn flood(seed: u64, flood: Flood) -> Result<(), SimFailure> {
    run_plan(
        seed,
        SimPlan::for_flood(flood),
        SimRng::new(seed),
        Detail::Quiet,
        Measurements::default(),
    )
    .map(drop)
}

/// Runs plain writes at or past the stores' capacity, on this thread.
pub fn overload(seed: u64, overload: Overload) -> Result<OverloadResult, SimFailure> {
    let findings = Measurements::default();
    run_plan(
        seed,
        SimPlan::for_overload(overload),
        SimRng::new(seed),
        Detail::Quiet,
        findings.clone(),
    )?;
    Ok(findings.overload.take())
}

/// Runs one named pattern of grey failures, on this thread.
pub fn incident(seed: u64, incident: Incident) -> Result<(), SimFailure> {
    let mut rng = SimRng::new(seed);
    let plan = SimPlan::for_incident(incident, &mut rng);
    run_plan(seed, plan, rng, Detail::Quiet, Measurements::default()).map(drop)
}

/// Runs the loss of one machine, on this thread.
pub fn failover(seed: u64, outage: Outage) -> Result<FailoverResult, SimFailure> {
    let findings = Measurements::default();
    run_plan(
        seed,
        SimPlan::for_failover(outage),
        SimRng::new(seed),
        Detail::Quiet,
        findings.clone(),
    )?;
    Ok(findings.failover.take())
}

/// Runs eleven machines a region that all stall at random, on this thread. Gives each region's waits.
pub fn stalls(seed: u64) -> Result<Vec<RegionLatencies>, SimFailure> {
    let findings = Measurements::default();
    run_plan(seed, SimPlan::for_stalls(), SimRng::new(seed), Detail::Quiet, findings.clone())?;
    Ok(findings.waits.take())
}

fn run_plan(
    seed: u64,
    plan: SimPlan,
    rng: SimRng,
    detail: Detail,
    findings: Measurements,
) -> Result<SimReport, SimFailure> {
    let plan = Arc::new(plan);
    let sim = Sim::new(plan.clone(), World::new(plan, rng, detail));
    let ending = catch(detail, || sim.run(scenario::run(sim.clone(), findings)));
    let mut world = sim.world();
    if let Err(message) = ending {
        world.statuses();
        return Err(SimFailure { seed, at: world.now(), message });
    }
    let mut tally = std::mem::take(&mut world.coverage);
    tally.add("world: events", world.events().into());
    tally.add("world: milliseconds", world.now().as_millis() as u64);
    tally.add("log: positions", world.oracle.head().0);
    Ok(SimReport { trace: world.trace.hash(), tally })
}

/// Turns a panic into its message and place, so that a sweep can report it with its seed. A run
/// that is being traced also prints it as usual, with a backtrace if the environment asks for one.
fn catch(detail: Detail, body: impl FnOnce()) -> Result<(), String> {
    thread_local! {
        static QUIET: Cell<bool> = const { Cell::new(false) };
        static CAUGHT: Cell<String> = const { Cell::new(String::new()) };
    }
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            CAUGHT.set(info.to_string());
            if !QUIET.get() {
                usual(info);
            }
        }));
    });
    QUIET.set(detail == Detail::Quiet);
    let ending = panic::catch_unwind(AssertUnwindSafe(body));
    QUIET.set(false);
    ending.map_err(|_| CAUGHT.take())
}
