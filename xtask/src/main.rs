//! `cargo xtask test` runs every check, and `cargo xtask test NAME...` runs only the named ones.
//! `cargo xtask test quick` runs the part that is worth five minutes before a merge.
//! `cargo xtask record-formats` writes the golden files of the formats that have not been released.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it runs and times checks")]

mod audit;
mod build;
mod interop;
mod lint;
mod machine;
mod nextest;
mod schedule;
mod shell;
mod test_files;

use std::env;
use std::process::{Command, ExitCode};

use crate::machine::cores;
use crate::schedule::{Check, Cores, Job, Stage};
use crate::shell::{Priority, cargo, succeeds, target, with_priority};

const FORMAT: Check = ("format", lint::is_formatted);
const BUILD: Check = ("build", build::has_tests);
const LINT: Check = ("lint", lint::rust_passes);
const SCRIPTS: Check = ("scripts", interop::passes_lints);
const PROCESSES: Check = ("processes", nextest::processes);

const ALL: &[Stage] = &[
    // These may have a busy machine. Their priorities decide which of them gets a core first.
    &[
        shared(&[BUILD, ("simulator", || passes_sweep("full"))]),
        shared(&[("nextest", nextest::is_installed), ("tests", nextest::pure)]),
        shared(&[("next-release", build::has_next_release), LINT, ("doctests", passes_doctests)]),
        shared(&[("interop", interop::passes)]),
        shared(&[FORMAT, SCRIPTS]),
    ],
    // These go by the clock, so each job has cores that nothing else uses.
    &[
        Job { cores: Cores::OwnShare(16), checks: &[PROCESSES] },
        Job { cores: Cores::OwnShare(6), checks: &[("audit", audit::passes)] },
        Job {
            cores: Cores::OwnShare(10),
            checks: &[
                ("progress", nextest::progress),
                ("disks", nextest::disks),
                ("bench", passes_bench),
            ],
        },
    ],
];
const QUICK: &[Stage] = &[
    &[
        shared(&[BUILD, ("short sweep", || passes_sweep("short"))]),
        shared(&[("quick tests", nextest::quick)]),
        shared(&[LINT]),
        shared(&[FORMAT, SCRIPTS]),
    ],
    &[shared(&[PROCESSES])],
];
/// Run only when named. The first allows a latency of one second, which a busy disk alone can use up.
/// The second builds every crate again, by itself.
const ON_REQUEST: &[Check] =
    &[("extremes", withstands_extremes), ("packages", lint::packages_build)];

const fn shared(checks: &'static [Check]) -> Job<'static> {
    Job { cores: Cores::Shared, checks }
}

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let arguments: Vec<&str> = arguments.iter().map(String::as_str).collect();
    let jobs = ALL.iter().copied().flatten();
    let checks: Vec<Check> = jobs.flat_map(|job| job.checks).chain(ON_REQUEST).copied().collect();
    let find = |name: &&str| checks.iter().find(|check| check.0 == *name).copied();
    let passed = match arguments[..] {
        ["test"] => schedule::passes(ALL),
        ["test", "quick"] => schedule::passes(QUICK),
        ["test", ref names @ ..] if names.iter().all(|name| find(name).is_some()) => {
            let named: Vec<Check> = names.iter().filter_map(find).collect();
            schedule::passes(&[&[Job { cores: Cores::Shared, checks: &named }]])
        }
        ["record-formats"] => {
            succeeds(cargo("test --workspace --test golden").env("MERIDIAN_RECORD_FORMATS", "1"))
        }
        _ => {
            let names: Vec<&str> = checks.iter().map(|check| check.0).collect();
            eprintln!("usage: cargo xtask test [{}]...", names.join(" | "));
            eprintln!("       cargo xtask test quick\n       cargo xtask record-formats");
            return ExitCode::from(2);
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// The seeds are listed in `testing/sim/src/families.rs`.
fn passes_sweep(length: &str) -> bool {
    let mut simulator = Command::new(target().join("debug/meridian-sim"));
    simulator.args(["--families", length]);
    build::has_tests() && succeeds(&mut with_priority(Priority::Sweep, &simulator))
}

fn passes_doctests() -> bool {
    let doctests = cargo("test --workspace --locked --doc");
    build::has_tests() && succeeds(&mut with_priority(Priority::Compiler, &doctests))
}

fn passes_bench() -> bool {
    let bench = |workload| {
        succeeds(Command::new(target().join("debug/meridian")).args(["bench", workload]))
    };
    build::has_tests()
        && ["testing/workloads/ci.toml", "testing/workloads/noisy.toml"].into_iter().all(bench)
}

/// Its nine nodes plan on a core each. With fewer, it would time the machine and not the cluster.
fn withstands_extremes() -> bool {
    if !cfg!(target_os = "linux") || cores() < 10 {
        eprintln!("the extreme requests need Linux and ten cores");
        return false;
    }
    let mut extremes = cargo("run --locked -p meridian-extremes -- --binary");
    succeeds(&mut cargo("build --release --locked"))
        && succeeds(extremes.arg(target().join("release/meridian")))
}
