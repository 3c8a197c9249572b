//! The same seed gives the same run: on any thread, in any process, and whatever is printed.

use std::num::NonZeroUsize;
use std::process::Command;

use meridian_sim::{Detail, run, sweep};

fn last_line(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_meridian-sim")).args(arguments).output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{printed}");
    printed.lines().last().unwrap().to_owned()
}

#[test]
fn another_process_gives_the_same_traces() {
    let here = sweep(0..16, NonZeroUsize::new(4).unwrap(), Detail::Quiet);
    assert_eq!(here.failures, []);
    let there = last_line(&["0..16", "--threads", "3"]);
    assert_eq!(there, format!("16 passed, 0 failed; trace {:016x}", here.trace));
}

#[test]
fn printing_a_run_does_not_change_it() {
    assert_eq!(last_line(&["16", "--trace", "calls"]), last_line(&["16"]));
}

#[test]
fn another_seed_gives_another_trace() {
    let trace = |seed| run(seed, Detail::Quiet).unwrap().trace;
    assert_ne!(trace(17), trace(18));
}
