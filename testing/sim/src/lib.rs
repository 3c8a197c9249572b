//! A deterministic simulator: the real hubs, stripes, stores and gateways, in a fake world.
//!
//! One seed decides everything: the shape of the cluster, what its clients do, and what breaks
//! when. An oracle checks every record and every answer against the promises, and every run must
//! converge once its faults are mended. The same seed gives the same run.
//!
//! Read `story.rs` first, then `plan.rs`, `faults.rs` and `oracle/`.

pub mod census;
mod clients;
mod coup;
mod dice;
mod disaster;
mod failover;
mod faults;
mod flood;
mod fork;
mod grey;
mod haste;
mod laggards;
mod load;
mod oracle;
mod overload;
mod plan;
mod rejoin;
mod replacement;
mod rollback;
mod rush;
mod stalls;
mod story;
mod sweep;
mod tally;
mod tasks;
mod trace;
mod world;

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Once};
use std::time::Duration;

use dice::Dice;
pub use failover::{Aftermath, Machine, Outage, Upset};
pub use flood::Flood;
pub use grey::Incident;
pub use overload::{Hiccup, Overload, Service};
use plan::Plan;
pub use rejoin::{Hindrance, Toll};
pub use rush::{Figures, Manner, Mishap, Rush};
pub use stalls::Waits;
use story::Findings;
pub use sweep::{Sweep, sweep};
pub use tally::Tally;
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
pub const COUPS: u64 = 250_000_000;
/// From this seed on, every cluster is so large that its paces are widened.
pub const WIDE: u64 = 500_000_000;
/// From this seed on, links break and slow in any pattern, and whoever is owed progress must have it.
pub const GREY: u64 = 750_000_000;
/// From this seed on, every run destroys a region and rebuilds it.
pub const DISASTERS: u64 = 1_000_000_000;
/// From this one on, every run instead has a crowd that fights over two containers.
pub const CROWDS: u64 = 2_000_000_000;
/// From this one on, some clocks race for minutes, and old requests are then resent.
pub const HASTES: u64 = 3_000_000_000;
/// From this one on, those clocks are in every region.
pub const SCATTERED_HASTES: u64 = 3_500_000_000;

/// A run that kept every promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// A hash of what happened and when.
    pub trace: u64,
    pub tally: Tally,
}

/// A broken promise, or a panic in a role.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "seed {seed} failed after {at:.3?}: {message}\n\
     replay it: cargo run --release -p meridian-sim -- {seed} --trace story"
)]
pub struct Failure {
    pub seed: u64,
    pub at: Duration,
    pub message: String,
}

/// Runs one seed, on this thread.
pub fn run(seed: u64, detail: Detail) -> Result<Report, Failure> {
    let mut dice = Dice::new(seed);
    let plan = match seed {
        ..LAGS => Plan::draw(&mut dice),
        LAGS..REPLACEMENTS => Plan::draw_lags(&mut dice),
        REPLACEMENTS..ROLLBACKS => Plan::draw_replacements(&mut dice),
        ROLLBACKS..COUPS => Plan::draw_rollback(&mut dice),
        COUPS..WIDE => Plan::draw_coups(&mut dice),
        WIDE..GREY => Plan::draw_wide(&mut dice),
        GREY..DISASTERS => Plan::draw_grey(&mut dice),
        DISASTERS..CROWDS => Plan::draw_disaster(&mut dice),
        CROWDS..HASTES => Plan::draw_crowd(&mut dice),
        HASTES..SCATTERED_HASTES => Plan::draw_haste(&mut dice),
        SCATTERED_HASTES.. => Plan::draw_scattered_haste(&mut dice),
    };
    play(seed, plan, dice, detail, Findings::default())
}

/// Runs a storm on hot containers, on this thread.
pub fn rush(seed: u64, rush: Rush) -> Result<Figures, Failure> {
    let findings = Findings::default();
    play(seed, Plan::for_rush(rush), Dice::new(seed), Detail::Quiet, findings.clone())?;
    Ok(findings.figures.take())
}

/// Runs a long cut and the merge of its backlog, on this thread.
pub fn rejoin(seed: u64, hindrance: Hindrance) -> Result<Toll, Failure> {
    let findings = Findings::default();
    play(seed, Plan::for_rejoin(hindrance), Dice::new(seed), Detail::Quiet, findings.clone())?;
    Ok(findings.toll.take())
}

/// Runs large values onto small disks, on this thread.
pub fn flood(seed: u64, flood: Flood) -> Result<(), Failure> {
    play(seed, Plan::for_flood(flood), Dice::new(seed), Detail::Quiet, Findings::default())
        .map(drop)
}

/// Runs plain writes at or past the stores' capacity, on this thread.
pub fn overload(seed: u64, overload: Overload) -> Result<Service, Failure> {
    let findings = Findings::default();
    play(seed, Plan::for_overload(overload), Dice::new(seed), Detail::Quiet, findings.clone())?;
    Ok(findings.service.take())
}

/// Runs one named pattern of grey failures, on this thread.
pub fn incident(seed: u64, incident: Incident) -> Result<(), Failure> {
    let mut dice = Dice::new(seed);
    let plan = Plan::for_incident(incident, &mut dice);
    play(seed, plan, dice, Detail::Quiet, Findings::default()).map(drop)
}

/// Runs the loss of one machine, on this thread.
pub fn failover(seed: u64, outage: Outage) -> Result<Aftermath, Failure> {
    let findings = Findings::default();
    play(seed, Plan::for_failover(outage), Dice::new(seed), Detail::Quiet, findings.clone())?;
    Ok(findings.aftermath.take())
}

/// Runs eleven machines a region that all stall at random, on this thread. Gives each region's waits.
pub fn stalls(seed: u64) -> Result<Vec<Waits>, Failure> {
    let findings = Findings::default();
    play(seed, Plan::for_stalls(), Dice::new(seed), Detail::Quiet, findings.clone())?;
    Ok(findings.waits.take())
}

fn play(
    seed: u64,
    plan: Plan,
    dice: Dice,
    detail: Detail,
    findings: Findings,
) -> Result<Report, Failure> {
    let plan = Arc::new(plan);
    let sim = Sim::new(plan.clone(), World::new(plan, dice, detail));
    let ending = catch(detail, || sim.run(story::tell(sim.clone(), findings)));
    let mut world = sim.world();
    if let Err(message) = ending {
        world.roll_call();
        return Err(Failure { seed, at: world.now(), message });
    }
    let mut tally = std::mem::take(&mut world.tally);
    tally.add("world: events", world.events().into());
    tally.add("world: milliseconds", world.now().as_millis() as u64);
    tally.add("log: positions", world.oracle.head().0);
    Ok(Report { trace: world.trace.hash(), tally })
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
