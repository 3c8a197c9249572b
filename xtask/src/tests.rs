//! The workspace's test programs. Cargo would run them one after another, and most keep only a few
//! cores busy. So those that do not mind a busy machine are run side by side.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{LazyLock, Mutex};
use std::thread;

use serde_json::Value;

use crate::shell::{cargo, cores, in_background, installs, root, succeeds, target};

/// The crates whose tests wait for no socket and no timer, the slowest first.
const PURE: &[&str] = &[
    "sim",
    "stores",
    "storage",
    "replication",
    "fuzz",
    "checker",
    "certifier",
    "log",
    "roles",
    "planner",
    "steward",
    "freight",
    "formats",
    "api",
    "flow",
    "protocol",
    "model",
];
/// The few of their tests that do.
const IMPURE: &[&str] = &["stores/postgres", "api/api"];
/// Of the rest, those that take more than a few seconds.
const SLOW: &[&str] = &[
    "sim/planted",
    "sim/stalls",
    "sim/census",
    "sim/rejoin",
    "sim/failover",
    "sim/contention",
    "sim/grey",
    "sim/reach",
    "stores/contract",
    "stores/large",
    "stores/meridian_stores",
    "storage/meridian_storage",
    "replication/model",
    "checker/promises",
];
const CORES_FOR_EACH: usize = 4;
/// Nearly every test of these starts nine nodes. With one test for each core, they starve each
/// other of the cores and the disk.
const CLUSTERS: &[&str] = &["cli/cli"];
const CORES_FOR_A_CLUSTER: usize = 3;

/// One build serves every check but the simulator's. It includes the `meridian` binary.
static PROGRAMS: LazyLock<Option<Vec<Program>>> = LazyLock::new(build);

struct Program {
    /// Its crate's.
    folder: PathBuf,
    name: String,
    path: PathBuf,
}

impl Program {
    fn from_artifact(artifact: &Value) -> Option<Self> {
        let manifest = PathBuf::from(artifact["manifest_path"].as_str()?);
        artifact["profile"]["test"].as_bool()?.then_some(Self {
            folder: manifest.parent()?.to_owned(),
            name: artifact["target"]["name"].as_str()?.to_owned(),
            path: artifact["executable"].as_str()?.into(),
        })
    }

    /// Its crate's place in [`PURE`].
    fn rank(&self) -> Option<usize> {
        PURE.iter().position(|name| self.folder.ends_with(name)).filter(|_| !self.is_in(IMPURE))
    }

    fn is_slow(&self) -> bool {
        self.is_in(SLOW)
    }

    fn is_in(&self, list: &[&str]) -> bool {
        list.iter().any(|name| self.folder.join(&self.name).ends_with(name))
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.path);
        command.current_dir(&self.folder);
        command
    }
}

fn build() -> Option<Vec<Program>> {
    let mut cargo = cargo("test --workspace --locked --no-run");
    cargo.arg("--message-format=json-render-diagnostics").current_dir(root());
    let built = cargo.stderr(Stdio::inherit()).output().ok().filter(|it| it.status.success())?;
    let messages = serde_json::Deserializer::from_slice(&built.stdout).into_iter::<Value>();
    let messages: Vec<Value> = messages.collect::<Result<_, _>>().ok()?;
    let programs: Vec<Program> = messages.iter().filter_map(Program::from_artifact).collect();
    crate::test_files::are_all_linked(programs.iter().map(|it| &*it.path)).then_some(programs)
}

pub(crate) fn are_built() -> bool {
    PROGRAMS.is_some()
}

/// Builds `meridian` with newer formats, for upgrading to. It takes the usual binary's place for a
/// while, so no other check may be running.
pub(crate) fn builds_next_release(to: &Path) -> bool {
    // With any test among the targets, dependencies have the features that they were built with.
    let build = || cargo("build --workspace --locked --bin meridian --test cli");
    succeeds(build().args(["--features", "meridian-cli/next-release"]))
        && succeeds(Command::new("cp").arg(target().join("debug/meridian")).arg(to))
        && succeeds(&mut build())
}

pub(crate) fn pure() -> bool {
    side_by_side(|_| true)
        && succeeds(&mut in_background(&cargo("test --workspace --locked --doc")))
}

pub(crate) fn quick() -> bool {
    side_by_side(|program| !program.is_slow())
}

fn side_by_side(is_wanted: fn(&Program) -> bool) -> bool {
    let Some(programs) = &*PROGRAMS else { return false };
    let mut pure: Vec<_> =
        programs.iter().filter(|it| it.rank().is_some() && is_wanted(it)).collect();
    pure.sort_by_key(|program| (!program.is_slow(), program.rank()));
    let queue = Mutex::new(pure.into_iter());
    let work = || {
        let taken = std::iter::from_fn(|| queue.lock().expect("no holder panics").next());
        taken.filter(|program| !succeeds(&mut in_background(&program.command()))).count()
    };
    thread::scope(|scope| {
        let workers = (0..cores().div_ceil(CORES_FOR_EACH)).map(|_| scope.spawn(work));
        workers.collect::<Vec<_>>().into_iter().all(|it| it.join().is_ok_and(|failed| failed == 0))
    })
}

pub(crate) fn with_clocks() -> bool {
    let Some(programs) = &*PROGRAMS else { return false };
    let others = programs.iter().filter(|program| program.rank().is_none());
    let passes = |program: &Program| {
        let at_once =
            if program.is_in(CLUSTERS) { cores().div_ceil(CORES_FOR_A_CLUSTER) } else { cores() };
        succeeds(program.command().arg(format!("--test-threads={at_once}")))
    };
    has_postgres() && others.filter(|program| !passes(program)).count() == 0
}

/// The tests that hold real processes to a time. They are ignored unless they are asked for.
pub(crate) fn progress() -> bool {
    let Some(programs) = &*PROGRAMS else { return false };
    let mut timed = programs.iter().filter(|program| program.folder.ends_with("cli"));
    let arguments = ["--ignored", "--test-threads", "1", "--nocapture"];
    timed.all(|program| succeeds(program.command().args(arguments)))
}

/// Debian keeps its programs off the path.
pub(crate) fn has_postgres() -> bool {
    let has = installs("command -v initdb || ls /usr/lib/postgresql/*/bin/initdb", "postgresql");
    if !has {
        eprintln!("install PostgreSQL 15 or later, and put its initdb on the path");
    }
    has
}
