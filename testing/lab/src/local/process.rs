//! One node's process, which never outlives this one.
//!
//! A node stops when its standard input closes, and that happens however its parent dies. A paused
//! node would not notice, so each leads a process group of its own: the kernel hangs up on a
//! stopped group that loses its parent.
//!
//! Each line of that input is how many milliseconds to add to every sync.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

/// The node's end. It blocks, and ends this process when its parent has gone.
pub fn follow_parent() -> ! {
    let delays = io::stdin().lines().map_while(Result::ok).filter_map(|line| line.parse().ok());
    delays.for_each(meridian_storage::volume::slow::delay_syncs);
    std::process::exit(0)
}

pub(crate) struct NodeProcess {
    binary: PathBuf,
    cluster_file: PathBuf,
    name: String,
    /// For a node that is not in the cluster file: where it fetches the configuration.
    pub(crate) join: Option<String>,
    pub(crate) dir: PathBuf,
    pub(crate) log: PathBuf,
    child: Option<Child>,
}

impl NodeProcess {
    pub(crate) fn new(binary: &Path, cluster_file: &Path, name: &str) -> Self {
        let dir = cluster_file.with_file_name(name);
        let log = cluster_file.with_file_name(format!("{name}.log"));
        let (binary, cluster_file, name) = (binary.into(), cluster_file.into(), name.into());
        Self { binary, cluster_file, name, join: None, dir, log, child: None }
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(["start", "--until-stdin-closes", "--node", &self.name]);
        command.arg("--cluster").arg(&self.cluster_file).arg("--dir").arg(&self.dir);
        command.args(self.join.iter().flat_map(|address| ["--join", address]));
        command.env_remove("MERIDIAN_SECRETS");
        command.stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        command
    }

    pub(crate) fn start(&mut self) -> Result<()> {
        if self.child.is_none() {
            let log = File::options().create(true).append(true).open(&self.log)?;
            let child = self.command().stderr(log).spawn();
            let binary = self.binary.display();
            self.child = Some(child.with_context(|| format!("cannot run {binary}"))?);
        }
        Ok(())
    }

    pub(crate) fn id(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Returns at once, so that many nodes can die in the same instant. Follow it with `reap`.
    pub(crate) fn kill(&self) {
        self.signal(Signal::KILL);
    }

    /// Returns once it has stopped gracefully.
    pub(crate) fn stop(&mut self) -> Result<()> {
        self.signal(Signal::TERM);
        self.resume();
        // `Child::wait` would close its input, which ends it at once.
        self.has_become(WaitIdOptions::EXITED);
        let status = self.child.take().map(|mut child| child.wait()).transpose()?;
        // A node that has only just started has no handler for the signal yet.
        let has_failed = status.and_then(|it| it.code()).is_some_and(|code| code != 0);
        ensure!(!has_failed, "a node failed as it stopped; see {}", self.log.display());
        Ok(())
    }

    pub(crate) fn reap(&mut self) {
        self.kill();
        if let Some(mut child) = self.child.take() {
            let _ = child.wait();
        }
    }

    /// Returns once every thread has stopped.
    pub(crate) fn pause(&self) {
        self.signal(Signal::STOP);
        self.has_become(WaitIdOptions::STOPPED | WaitIdOptions::EXITED);
    }

    pub(crate) fn resume(&self) {
        self.signal(Signal::CONT);
    }

    pub(crate) fn delay_syncs(&mut self, ms: u32) {
        if let Some(input) = self.child.as_mut().and_then(|child| child.stdin.as_mut()) {
            // If it has crashed, that is reported elsewhere.
            let _ = writeln!(input, "{ms}");
        }
    }

    /// If it ended without being asked to: the end of its log.
    pub(crate) fn log_tail(&self) -> Option<String> {
        self.has_become(WaitIdOptions::EXITED | WaitIdOptions::NOHANG).then(|| {
            let log = std::fs::read_to_string(&self.log).unwrap_or_default();
            let lines: Vec<&str> = log.lines().collect();
            lines[lines.len().saturating_sub(5)..].join("\n")
        })
    }

    fn signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            // It has not been waited for, so its id cannot have passed to another process.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// Leaves a dead child unreaped, so that its id stays its own until `reap`.
    fn has_become(&self, state: WaitIdOptions) -> bool {
        self.child.as_ref().is_some_and(|child| {
            let id = WaitId::Pid(Pid::from_child(child));
            matches!(waitid(id, state | WaitIdOptions::NOWAIT), Ok(Some(_)))
        })
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.reap();
    }
}
