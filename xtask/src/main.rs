//! `cargo xtask test` runs the checks, cheapest first. `cargo xtask test NAME...` runs only some.
//! `cargo xtask record-formats` writes the golden files of the formats that have not been released.

#![allow(clippy::disallowed_methods, reason = "it times the checks")]

mod interop;

use std::env;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::thread::available_parallelism;
use std::time::Instant;

/// Each check's name, and its arguments to cargo. For `extremes` and `interop` that is only the
/// first step.
const CHECKS: &[(&str, &str)] = &[
    ("format", "fmt --all --check"),
    ("lint", "clippy --workspace --all-targets --locked -- -D warnings"),
    ("tests", "test --workspace --locked"),
    // It goes by the clock, so it has the machine to itself.
    (
        "progress",
        "test --workspace --locked --test progress -- --ignored --test-threads 1 --nocapture",
    ),
    ("simulator", "run --release --locked -p meridian-sim -- 0..2000"),
    ("replacements", "run --release --locked -p meridian-sim -- 200000000..200000100"),
    ("links", "run --release --locked -p meridian-sim -- 750000000..750000400"),
    ("disasters", "run --release --locked -p meridian-sim -- 1000000000..1000000400"),
    ("crowds", "run --release --locked -p meridian-sim -- 2000000000..2000000200"),
    ("clocks", "run --release --locked -p meridian-sim -- 3000000000..3000000016"),
    ("scattered-clocks", "run --release --locked -p meridian-sim -- 3500000000..3500000004"),
    ("interop", "build --locked"),
    ("bench", "run --locked -- bench workloads/ci.toml"),
    ("extremes", "build --release --locked"),
];
/// It is run only when named. It allows a wait of a second, which a busy disk alone can use up.
const ON_REQUEST: &str = "extremes";

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    if arguments == ["record-formats"] {
        let mut cargo = cargo();
        cargo.args(["test", "--workspace", "--test", "golden"]).env("MERIDIAN_RECORD_FORMATS", "1");
        return if succeeds(&mut cargo) { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    let names: Vec<&str> = CHECKS.iter().map(|(name, _)| *name).collect();
    let chosen = match arguments.split_first() {
        Some((task, chosen))
            if task == "test" && chosen.iter().all(|name| names.contains(&name.as_str())) =>
        {
            chosen
        }
        _ => {
            eprintln!(
                "usage: cargo xtask test [{}]...\n       cargo xtask record-formats",
                names.join(" | ")
            );
            return ExitCode::from(2);
        }
    };
    let wanted = |name: &str| {
        (chosen.is_empty() && name != ON_REQUEST) || chosen.iter().any(|choice| choice == name)
    };
    let mut checks = CHECKS.iter().filter(|(name, _)| wanted(name));
    if checks.all(|(name, arguments)| passes(name, arguments)) {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

fn passes(name: &str, arguments: &str) -> bool {
    eprintln!("== {name}: cargo {arguments}");
    let started = Instant::now();
    let passed = (!["tests", "interop"].contains(&name) || has_postgres())
        && succeeds(cargo().args(arguments.split_whitespace()))
        && (name != "extremes" || withstands_extremes())
        && (name != "interop" || interop::passes());
    let verdict = if passed { "passed" } else { "FAILED" };
    eprintln!("== {name} {verdict} in {:.0?}", started.elapsed());
    passed
}

/// Its nine nodes plan on a core each. With fewer, it would time the machine and not the cluster.
fn withstands_extremes() -> bool {
    if !cfg!(target_os = "linux") || available_parallelism().is_ok_and(|cores| cores.get() < 10) {
        eprintln!("NOT RUN: the extreme requests need Linux and ten cores");
        return true;
    }
    let target = env::var_os("CARGO_TARGET_DIR").unwrap_or_else(|| "target".into());
    let run = ["run", "--locked", "-p", "meridian-extremes", "--", "--binary"];
    succeeds(cargo().args(run).arg(Path::new(&target).join("release/meridian")))
}

fn cargo() -> Command {
    Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()))
}

/// Debian keeps its programs off the path.
fn has_postgres() -> bool {
    let find = "command -v initdb || ls /usr/lib/postgresql/*/bin/initdb";
    let install = "[ $(id -u) = 0 ] && apt-get update && apt-get install --yes postgresql";
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("({find}) >/dev/null 2>&1 || ({install})")]);
    let has = succeeds(shell.env("DEBIAN_FRONTEND", "noninteractive"));
    if !has {
        eprintln!("install PostgreSQL 15 or later, and put its initdb on the path");
    }
    has
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

fn succeeds(command: &mut Command) -> bool {
    let status = command.current_dir(root()).status();
    let program = command.get_program().display();
    status.inspect_err(|why| eprintln!("cannot run {program}: {why}")).is_ok_and(|it| it.success())
}
