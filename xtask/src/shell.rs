//! Running other programs, several at a time.

use std::env;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::time::Instant;

pub(crate) fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("it is in the workspace")
}

pub(crate) fn target() -> PathBuf {
    root().join(env::var_os("CARGO_TARGET_DIR").unwrap_or_else(|| "target".into()))
}

pub(crate) fn cargo(arguments: &str) -> Command {
    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    cargo.args(arguments.split_whitespace());
    cargo
}

/// The niceness of work that only needs cores. Work that waits for real processes runs at zero.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// Cargo runs one build at a time, so a delay to one build delays all that follow it.
    Compiler = 10,
    /// A long test cannot be divided among cores, so it must not be left until last.
    Test = 13,
    /// A sweep divides finely, so it fills whatever cores the others leave.
    Sweep = 19,
}

/// Keeps the program, its arguments and its folder. Set environment variables on the result.
pub(crate) fn with_priority(priority: Priority, command: &Command) -> Command {
    let mut nice = Command::new("nice");
    nice.args(["-n", &(priority as u8).to_string()]);
    nice.arg(command.get_program()).args(command.get_args());
    nice.current_dir(command.get_current_dir().unwrap_or(root()));
    nice
}

/// All that it prints is shown when it ends, so as not to be mixed with what others print.
pub(crate) fn succeeds(command: &mut Command) -> bool {
    let started = Instant::now();
    let (passed, printed) = run(command).unwrap_or_else(|why| (false, format!("{why}\n")));
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    let verdict = if passed { "passed" } else { "FAILED" };
    let report = format!("{printed}-- {verdict} in {:.0?}: {line}", started.elapsed());
    eprintln!("{report}");
    if !passed {
        FAILURES.lock().expect("nothing panics under this lock").push(last_lines(&report));
    }
    passed
}

/// The end of what each failed command printed. The summary repeats it, since a long log is often cut to its end.
pub(crate) static FAILURES: Mutex<Vec<String>> = Mutex::new(Vec::new());

fn last_lines(report: &str) -> String {
    const LINES: usize = 80;
    const COLUMNS: usize = 200;
    let skipped = report.lines().count().saturating_sub(LINES);
    let lines = report.lines().skip(skipped).map(|line| line.chars().take(COLUMNS).collect());
    lines.collect::<Vec<String>>().join("\n")
}

fn prepare(command: &mut Command) -> &mut Command {
    if command.get_current_dir().is_none() {
        command.current_dir(root());
    }
    // `cargo run` sets these for xtask itself. The build script of `ring` watches them, so if they were
    // passed on, each change between `cargo test` and `cargo xtask test` would build half the tree again.
    let is_about_xtask =
        |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for (name, _) in env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_about_xtask)) {
        command.env_remove(name);
    }
    command
}

fn run(command: &mut Command) -> io::Result<(bool, String)> {
    prepare(command);
    // A file and not a pipe, which a process that a failed test left behind would keep open.
    let mut log = tempfile::NamedTempFile::new()?;
    let output = log.reopen()?;
    // Backtraces would bury the message that says why a test failed.
    command.env("RUST_BACKTRACE", "0");
    let status = command.stdout(output.try_clone()?).stderr(output).status()?;
    let mut printed = Vec::new();
    log.read_to_end(&mut printed)?;
    Ok((status.success(), String::from_utf8_lossy(&printed).into_owned()))
}

/// Saves what a command prints on its standard output. Its errors are shown at once.
pub(crate) fn saves_output(command: &mut Command, to: &Path) -> bool {
    let file = File::create(to).expect("the target folder can be written");
    prepare(command).stdout(file).status().is_ok_and(|status| status.success())
}

/// Installs these Debian packages, if it may, unless `is_there` succeeds in a shell.
pub(crate) fn installs(is_there: &str, packages: &str) -> bool {
    let install = format!("[ $(id -u) = 0 ] && apt-get update && apt-get install --yes {packages}");
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("({is_there}) >/dev/null 2>&1 || ({install})")]);
    succeeds(shell.env("DEBIAN_FRONTEND", "noninteractive"))
}

/// Debian keeps its programs off the path.
pub(crate) fn has_postgres() -> bool {
    let has = installs("command -v initdb || ls /usr/lib/postgresql/*/bin/initdb", "postgresql");
    if !has {
        eprintln!("install PostgreSQL 15 or later, and put its initdb on the path");
    }
    has
}

/// The checks that this machine could not run. The summary ends with them.
pub(crate) static NOT_RUN: Mutex<Vec<&str>> = Mutex::new(Vec::new());

pub(crate) fn skip(why: &'static str) {
    NOT_RUN.lock().expect("nothing panics under this lock").push(why);
}
