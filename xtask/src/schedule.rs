//! Runs checks side by side, and reports how long each took.
//!
//! One stage follows another. The jobs of a stage run side by side, and the checks of a job run in
//! order. A failure stops nothing, so that one run shows every check that fails.

use std::thread;
use std::time::{Duration, Instant};

use crate::machine::{cores, keep_to_shares};
use crate::shell::{FAILURES, NOT_RUN};

/// With fewer cores, the jobs of a stage take turns, and each has the whole machine.
const CORES_OF_A_LARGE_MACHINE: usize = 24;

/// A name, and a function that runs the check and returns whether it passed.
pub(crate) type Check = (&'static str, fn() -> bool);
pub(crate) type Stage<'a> = &'a [Job<'a>];

pub(crate) struct Job<'a> {
    pub(crate) cores: Cores,
    pub(crate) checks: &'a [Check],
}

#[derive(Clone, Copy)]
pub(crate) enum Cores {
    /// The job may use every core.
    Shared,
    /// The machine's cores are divided among such jobs, in proportion to this number.
    OwnShare(usize),
}

struct Outcome {
    name: String,
    passed: bool,
    took: Duration,
}

pub(crate) fn passes(stages: &[Stage<'_>]) -> bool {
    let (started, mut outcomes) = (Instant::now(), Vec::new());
    for (stage, number) in stages.iter().zip(1..) {
        let stage_started = Instant::now();
        let checks = run_stage(stage);
        let total = sum_up(format!("stage {number}"), &checks, stage_started);
        outcomes.extend(checks.into_iter().chain((stages.len() > 1).then_some(total)));
    }
    outcomes.push(sum_up("all".into(), &outcomes, started));
    for failure in FAILURES.lock().expect("every check has ended").iter() {
        eprintln!("== a command that failed ended with:\n{failure}");
    }
    for Outcome { name, passed, took } in &outcomes {
        eprintln!("== {name} {} in {took:.0?}", if *passed { "passed" } else { "FAILED" });
    }
    for why in NOT_RUN.lock().expect("every check has ended").iter() {
        eprintln!("== NOT RUN: {why}");
    }
    outcomes.iter().all(|outcome| outcome.passed)
}

fn sum_up(name: String, parts: &[Outcome], started: Instant) -> Outcome {
    Outcome { name, passed: parts.iter().all(|part| part.passed), took: started.elapsed() }
}

fn run_stage(jobs: Stage<'_>) -> Vec<Outcome> {
    if cores() < CORES_OF_A_LARGE_MACHINE {
        return jobs.iter().flat_map(run_job).collect();
    }
    let share = |job: &Job<'_>| match job.cores {
        Cores::Shared => 0,
        Cores::OwnShare(share) => share,
    };
    let (total, mut taken) = (jobs.iter().map(share).sum(), 0);
    thread::scope(|scope| {
        let running = Vec::from_iter(jobs.iter().map(|job| {
            let shares = taken..taken + share(job);
            taken = shares.end;
            scope.spawn(move || {
                if !shares.is_empty() {
                    keep_to_shares(shares, total);
                }
                run_job(job)
            })
        }));
        running.into_iter().flat_map(|job| job.join().expect("no check panics")).collect()
    })
}

fn run_job(job: &Job<'_>) -> Vec<Outcome> {
    let run = |(name, check): &Check| {
        eprintln!("== {name}");
        let started = Instant::now();
        Outcome { name: name.to_string(), passed: check(), took: started.elapsed() }
    };
    job.checks.iter().map(run).collect()
}
