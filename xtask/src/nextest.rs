//! Runs the Rust tests with [cargo-nextest](https://nexte.st), which gives each test a process.
//!
//! Every test is in exactly one of [`pure`], [`processes`], [`disks`] and [`progress`]. The timeouts
//! and the order of the tests are in `.config/nextest.toml`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use serde_json::Value;

use crate::shell::{Priority, cargo, has_postgres, saves_output, succeeds, target, with_priority};
use crate::{build, machine, test_files};

const VERSION: &str = "0.9.148";
/// It is not optimised, so that it is built in less time than the tests beside it.
const INSTALL: &str = "install cargo-nextest --locked --quiet --debug --config profile.dev.debug=false \
    --no-default-features --features default-no-update";

/// The tests that wait for no socket and no timer, and so do not mind a busy machine.
const PURE: &str = "(package(/^meridian-(api|certifier|checker|flow|formats|freight|fuzz|log|model\
    |planner|protocol|replication|roles|sim|steward|storage|stores)$/) \
    - binary(postgres) - (package(meridian-api) & test(/^secrets::/)))";
/// The pure tests that take most of the time. The quick run leaves them out.
const SLOW: &str = "(package(meridian-sim) | (package(meridian-replication) & test(/^model::/)))";
/// The tests of real processes whose subject is the disk.
const DISKS: &str = "test(/^(bench|processes::(damage|full_disks|power_loss|stalls))::/)";

pub(crate) fn pure() -> bool {
    is_ready() && succeeds(&mut with_priority(Priority::Test, &run("pure", PURE)))
}

pub(crate) fn quick() -> bool {
    let tests = run("pure", &format!("{PURE} - {SLOW}"));
    is_ready() && succeeds(&mut with_priority(Priority::Test, &tests))
}

/// The tests that use sockets, timers and real processes. A new crate's tests are among these.
pub(crate) fn processes() -> bool {
    let folder = machine::folder_in_memory();
    let mut tests = run("default", &format!("all() - {PURE} - {DISKS}"));
    is_ready() && has_postgres() && succeeds(tests.env("TMPDIR", folder.path()))
}

pub(crate) fn disks() -> bool {
    is_ready() && succeeds(&mut run("default", &format!("{DISKS} - {PURE}")))
}

/// The tests that hold real processes to a time. They are ignored unless they are asked for.
pub(crate) fn progress() -> bool {
    let folder = machine::folder_in_memory();
    let mut tests = run("progress", "all()");
    is_ready() && succeeds(tests.arg("--run-ignored=only").env("TMPDIR", folder.path()))
}

/// Builds nextest from crates.io, since that is the one source which every machine with Rust reaches.
pub(crate) fn is_installed() -> bool {
    static IS_INSTALLED: LazyLock<bool> = LazyLock::new(|| {
        let scratch = tempfile::tempdir().expect("there is a temporary folder");
        let mut install = cargo(INSTALL);
        install.args(["--version", VERSION]).arg("--root").arg(home());
        program().exists() || succeeds(install.arg("--target-dir").arg(scratch.path()))
    });
    *IS_INSTALLED
}

/// Builds the tests, and records where they are, so that running them never waits for Cargo's lock
/// on the target folder. A check that holds that lock for long calls this first.
pub(crate) fn is_ready() -> bool {
    static IS_READY: LazyLock<bool> = LazyLock::new(|| {
        let mut metadata =
            cargo("metadata --locked --format-version=1 --filter-platform=host-tuple");
        let mut list = nextest("list --workspace --locked --cargo-quiet");
        list.args(["--list-type=binaries-only", "--message-format=json"]);
        is_installed()
            && build::has_tests()
            && saves_output(&mut metadata, &packages_file())
            && saves_output(&mut list, &programs_file())
            && has_every_test_file()
    });
    *IS_READY
}

fn has_every_test_file() -> bool {
    let listing = fs::read(programs_file()).expect("the list was just saved");
    let listing: Value = serde_json::from_slice(&listing).expect("nextest prints JSON");
    let programs = listing["rust-binaries"].as_object().expect("it lists the programs").values();
    test_files::are_all_linked(programs.filter_map(|it| it["binary-path"].as_str()).map(Path::new))
}

fn run(profile: &str, filter: &str) -> Command {
    let mut run = nextest("run");
    run.args(["--profile", profile, "--filterset", filter]);
    run.arg("--cargo-metadata").arg(packages_file());
    run.arg("--binaries-metadata").arg(programs_file());
    run
}

fn nextest(arguments: &str) -> Command {
    let mut nextest = Command::new(program());
    nextest.arg("nextest").args(arguments.split_whitespace());
    nextest
}

fn home() -> PathBuf {
    target().join(format!("tools/nextest-{VERSION}"))
}

fn program() -> PathBuf {
    home().join("bin/cargo-nextest")
}

fn packages_file() -> PathBuf {
    home().join("packages.json")
}

fn programs_file() -> PathBuf {
    home().join("programs.json")
}
