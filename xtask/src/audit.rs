//! A short run of the outside audit in `testing/audit/`, on a secured cluster of the debug build.

use std::process::Command;

use crate::shell::{installs, skip, succeeds, target};
use crate::{build, machine};

/// These wait for conditions, with long timeouts. Only the upgrade is also held to promise 19's bound.
const SCENARIOS: &[&str] = &[
    "cuts_during_a_merge",
    "everything_dies_twice",
    "a_bad_disk_and_a_blackout",
    "every_node_is_upgraded_rolled_back_and_upgraded",
];
const HAS_TOOLS: &str = "python3 -c 'import ctypes, ssl, tomllib' && command -v cc";
/// The package `iter` came with Go 1.23.
const HAS_PORCUPINE: &str = "cd testing/audit/porcupine && go list iter && go mod download";

pub(crate) fn passes() -> bool {
    if !cfg!(target_os = "linux") {
        skip("the audit needs Linux");
        return true;
    }
    let temporary = machine::folder_in_memory();
    let folder = temporary.path().join("audit");
    let mut audit = Command::new("python3");
    audit.args(["-B", "testing/audit/run.py", "--secure", "--keep"]).arg(&folder);
    audit.args(SCENARIOS.iter().flat_map(|name| ["--scenario", name]));
    audit.arg("--next").arg(build::next_release());
    let mut porcupine = Command::new("go");
    porcupine.args(["run", "-C", "testing/audit/porcupine", "."]).arg(folder.join("pairs.jsonl"));

    let passed = installs(HAS_TOOLS, "python3 gcc")
        && build::has_next_release()
        && succeeds(audit.arg(target().join("debug/meridian")))
        && (!has_porcupine() || succeeds(&mut porcupine));
    if !passed {
        eprintln!("the audit's logs and record are kept in {}", temporary.keep().display());
    }
    passed
}

fn has_porcupine() -> bool {
    let mut shell = Command::new("sh");
    let output = shell.args(["-c", HAS_PORCUPINE]).current_dir(crate::shell::root()).output();
    let has = output.is_ok_and(|it| it.status.success());
    if !has {
        skip("Porcupine needs Go 1.23, and its module");
    }
    has
}
