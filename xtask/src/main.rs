//! `cargo xtask test` runs the checks. `cargo xtask test NAME...` runs only some.
//! `cargo xtask quick` runs the quickest, which is enough between one edit and the next.
//! `cargo xtask record-formats` writes the golden files of the formats that have not been released.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it runs and times checks")]

mod audit;
mod interop;
mod shell;
mod test_files;
mod tests;

use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use std::{env, thread};

use serde_json::Value;

use crate::shell::{NOT_RUN, cargo, cores, in_background, root, succeeds, target};

type Check = (&'static str, fn() -> bool);

/// One stage follows another. On a large machine, the checks of a stage run side by side.
const STAGES: &[&[Check]] = &[
    &[("format", is_formatted)],
    &[
        ("lint", || interop::passes_lints() && passes_lints()),
        ("tests", tests::pure),
        ("simulator", passes_sweeps),
        ("interop", interop::passes),
    ],
    // These go by the clock, so each has the machine to itself.
    &[("processes", tests::with_clocks)],
    &[("progress", tests::progress)],
    &[("audit", audit::passes)],
    &[("bench", passes_bench)],
];
/// Run only when named. The first allows a latency of one second, which a busy disk alone can use up.
/// The second builds every crate again, by itself.
const ON_REQUEST: &[Check] = &[("extremes", withstands_extremes), ("packages", packages_build)];
const QUICK: &[Check] =
    &[("format", is_formatted), ("lint", passes_lints), ("tests", tests::quick)];
const CORES_OF_A_LARGE_MACHINE: usize = 16;

/// Mixed faults, replacements, retention, snapshots, narrow links, recovery under load, broken links,
/// disasters, crowds, tables that forget, runs of writes, and two kinds of racing clocks.
const SWEEPS: &[&str] = &[
    "0..2000",
    "200000000..200000100",
    "400000000..400000060",
    "470000000..470000100",
    "475000000..475000050",
    "480000000..480000030",
    "490000000..490000100",
    "240000000..240000300",
    "245000000..245000050",
    "600000000..600000200",
    "650000000..650000100",
    "750000000..750000400",
    "1000000000..1000000400",
    "2000000000..2000000200",
    "2250000000..2250000100",
    "2500000000..2500000200",
    "2750000000..2750000200",
    "3000000000..3000000016",
    "3500000000..3500000004",
];

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let arguments: Vec<&str> = arguments.iter().map(String::as_str).collect();
    let checks = [&STAGES.concat()[..], ON_REQUEST].concat();
    let find = |name: &&str| checks.iter().find(|check| check.0 == *name).copied();
    let passed = match arguments[..] {
        ["test"] => passes(STAGES.iter().copied()),
        ["test", ref names @ ..] if names.iter().all(|name| find(name).is_some()) => {
            passes(names.iter().filter_map(find).collect::<Vec<_>>().chunks(1))
        }
        ["quick"] => passes(QUICK.chunks(1)),
        ["record-formats"] => {
            succeeds(cargo("test --workspace --test golden").env("MERIDIAN_RECORD_FORMATS", "1"))
        }
        _ => {
            let names: Vec<&str> = checks.iter().map(|check| check.0).collect();
            eprintln!("usage: cargo xtask test [{}]...", names.join(" | "));
            eprintln!("       cargo xtask quick\n       cargo xtask record-formats");
            return ExitCode::from(2);
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Stops after the first stage that fails.
fn passes<'a>(stages: impl Iterator<Item = &'a [Check]>) -> bool {
    let (started, mut results) = (Instant::now(), Vec::new());
    let at_once = if cores() >= CORES_OF_A_LARGE_MACHINE { usize::MAX } else { 1 };
    let passed = stages.flat_map(|stage| stage.chunks(at_once)).all(|checks| {
        thread::scope(|scope| {
            let running: Vec<_> = checks.iter().map(|check| scope.spawn(|| time(*check))).collect();
            results.extend(running.into_iter().map(|check| check.join().expect("it reports")));
        });
        results.iter().all(|(_, passed, _)| *passed)
    });
    results.push(("all", passed, started.elapsed()));
    for (name, passed, took) in results {
        eprintln!("== {name} {} in {took:.0?}", if passed { "passed" } else { "FAILED" });
    }
    for why in NOT_RUN.lock().expect("every check has ended").iter() {
        eprintln!("== NOT RUN: {why}");
    }
    passed
}

fn time((name, check): Check) -> (&'static str, bool, Duration) {
    eprintln!("== {name}");
    let started = Instant::now();
    (name, check(), started.elapsed())
}

fn is_formatted() -> bool {
    succeeds(&mut cargo("fmt --all --check"))
}

/// Lints the workspace, and then the binary without the lab or any test feature. Cargo locks the target
/// folder, so the tests are built first: more checks are waiting for those.
fn passes_lints() -> bool {
    let lints = ["--workspace --all-targets", "--no-default-features"];
    let clippy = |what| cargo(&format!("clippy {what} --locked -- -D warnings"));
    needs_nothing_from_testing()
        && tests::are_built()
        && lints.iter().all(|what| succeeds(&mut in_background(&clippy(what))))
        && is_documented()
}

fn is_documented() -> bool {
    let mut doc = in_background(&cargo("doc --workspace --no-deps --locked"));
    succeeds(doc.env("RUSTDOCFLAGS", "-D warnings"))
}

/// Outside tests, only `cli` may use a crate from `testing/`, and only through a feature.
fn needs_nothing_from_testing() -> bool {
    let mut metadata = cargo("metadata --no-deps --format-version 1");
    let printed = metadata.current_dir(root()).output().expect("cargo runs").stdout;
    let metadata: Value = serde_json::from_slice(&printed).expect("cargo reads the workspace");
    let list = |value: &Value| value.as_array().expect("it is a list").clone();
    let is_in = |path: &Value, folder| {
        path.as_str().is_some_and(|it| Path::new(it).starts_with(root().join(folder)))
    };
    let mut passed = true;
    for user in
        list(&metadata["packages"]).iter().filter(|it| is_in(&it["manifest_path"], "crates"))
    {
        for used in list(&user["dependencies"]).iter().filter(|it| is_in(&it["path"], "testing")) {
            let is_feature_of_cli = user["name"] == "meridian-cli" && used["optional"] == true;
            if !is_feature_of_cli && used["kind"] != "dev" {
                eprintln!("{} may not depend on {}", user["name"], used["name"]);
                passed = false;
            }
        }
    }
    passed
}

fn packages_build() -> bool {
    let unpublished = ["xtask", "*-sim", "*-fuzz", "*-formats", "*-extremes", "*-harness"];
    let excluded = unpublished.iter().flat_map(|name| ["--exclude", name]);
    succeeds(cargo("package --workspace --locked").args(excluded))
}

fn passes_sweeps() -> bool {
    let sweep = |seeds| cargo(&format!("run --release --locked -p meridian-sim -- {seeds}"));
    SWEEPS.iter().all(|seeds| succeeds(&mut in_background(&sweep(seeds))))
}

fn passes_bench() -> bool {
    let mut bench = std::process::Command::new(target().join("debug/meridian"));
    tests::are_built() && succeeds(bench.args(["bench", "testing/workloads/ci.toml"]))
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
