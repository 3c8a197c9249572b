//! `meridian-sim 0..2000` sweeps seeds; `meridian-sim 17 --trace scenario` replays one.
//! `meridian-sim --families full` sweeps the seeds that every change must pass.

use std::num::{NonZeroUsize, ParseIntError};
use std::ops::Range;
use std::process::ExitCode;
use std::thread::available_parallelism;

use clap::Parser;
use meridian_sim::{Detail, FamilyResult, SeedSweep, SweepLength};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Meridian's real roles in a fake world, and checks every promise.
#[derive(Parser)]
struct SimArgs {
    /// One seed, or a range such as 0..2000. From 175000000 on, each has copies that lag;
    /// from 200000000 on, each replaces machines; from 225000000 on, each restores a region,
    /// and from 240000000 on does not tell it; from 245000000 on, its hubs are older than its stripes;
    /// from 250000000 on, each deposes leaders; from 400000000 on, each moves roles;
    /// from 470000000 on, clients filter, sort and count;
    /// from 480000000 on, each changes machines and replaces shards;
    /// from 490000000 on, each has a retention or daily bases of seconds;
    /// from 500000000 on, each has a large cluster;
    /// from 600000000 on, each has narrow links, and from 650000000 on it recovers under load;
    /// from 750000000 on, each breaks and slows links; from 1000000000 on, each destroys a region;
    /// from 2000000000 on, each has contention on two hot containers, from 2250000000 on in chains;
    /// from 2500000000 on, each forgets
    /// request ids within seconds; from 2750000000 on, each has runs of writes; from 3000000000 on, each
    /// has clocks that race, and from 3500000000 on they are in every region;
    /// from 4000000000 on, most writes have an `as_of`; from 5000000000 on, clients erase entities,
    /// and from 6000000000 on those are purged.
    #[arg(value_parser = parse_seeds, default_value = "0..2000")]
    seeds: Range<u64>,
    /// Sweep the seeds of every family that CI runs, and check the paths that they reach.
    #[arg(long, value_enum, conflicts_with_all = ["seeds", "trace"])]
    families: Option<SweepLength>,
    /// Print what happens. The seeds then run one after another.
    #[arg(long, value_enum)]
    trace: Option<Detail>,
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, ParseIntError> {
    match text.split_once("..") {
        Some((start, end)) => Ok(start.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

fn main() -> ExitCode {
    let SimArgs { seeds, families, trace, threads } = SimArgs::parse();
    let threads = threads.or(available_parallelism().ok()).unwrap_or(NonZeroUsize::MIN);
    if let Some(length) = families {
        return report(&meridian_sim::sweep_families(length, threads));
    }
    let sweep = match trace {
        Some(detail) => meridian_sim::sweep(seeds, NonZeroUsize::MIN, detail),
        None => meridian_sim::sweep(seeds, threads, Detail::Quiet),
    };
    print(&sweep);
    if sweep.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn print(SeedSweep { passed, failures, reached, runs_reaching, trace }: &SeedSweep) {
    println!("{:<40} {:>12} {:>8}", "reached", "times", "in runs");
    for (what, count) in reached.iter() {
        println!("{what:<40} {count:>12} {:>8}", runs_reaching.get(what));
    }
    failures.iter().for_each(|failure| println!("\n{failure}"));
    println!("\n{passed} passed, {} failed; trace {trace:016x}", failures.len());
}

fn report(results: &[FamilyResult]) -> ExitCode {
    let (mut all_passed, mut failed, mut missed) = (0, 0, 0);
    for FamilyResult { family, seeds, passed, failures, expected_failures, missed_paths } in results
    {
        println!("{:<32} {passed:>5} passed of {seeds:?}", family.name);
        failures.iter().for_each(|failure| println!("{failure}\n"));
        expected_failures.iter().for_each(|it| println!("seed {} shows an open bug", it.seed));
        missed_paths.iter().for_each(|path| println!("no run reached {path:?}"));
        all_passed += passed;
        failed += failures.len();
        missed += missed_paths.len();
    }
    println!("\n{all_passed} passed, {failed} failed; {missed} required paths were not reached");
    if failed + missed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
