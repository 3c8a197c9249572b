//! Runs the `meridian` binary, and waits for conditions.

use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use meridian_lab::local::LocalOptions;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub(crate) const BINARY: &str = env!("CARGO_BIN_EXE_meridian");
/// Only a test that is going to fail waits this long.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);
/// Enough for 32 nodes.
const PORTS_OF_A_CLUSTER: u32 = 96;

pub(crate) fn meridian(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments.split_whitespace()).current_dir(dir);
    for variable in ["CLUSTER", "SECRETS", "TOKEN", "REGION"] {
        command.env_remove(format!("MERIDIAN_{variable}"));
    }
    command
}

/// The exit code, and everything that was printed.
pub(crate) fn run(dir: &Path, arguments: &str) -> (i32, String) {
    let output = meridian(dir, arguments).output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code().expect("it exits by itself"), printed)
}

#[track_caller]
pub(crate) fn succeed(dir: &Path, arguments: &str) -> Value {
    let (code, printed) = run(dir, &format!("{arguments} --json"));
    assert_eq!(code, 0, "{arguments}: {printed}");
    serde_json::from_str(&printed).unwrap()
}

/// A process that is killed when it is dropped.
pub(crate) struct RunningCommand(pub(crate) Child);

impl RunningCommand {
    /// Gives the line in which it says that it is ready.
    pub(crate) fn until_ready(dir: &Path, arguments: &str) -> (Self, Value) {
        Self::when_ready(meridian(dir, &format!("{arguments} --json")))
    }

    pub(crate) fn when_ready(mut command: Command) -> (Self, Value) {
        let mut running = Self(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut line = String::new();
        BufReader::new(running.0.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let said: Value = serde_json::from_str(&line).unwrap();
        assert_eq!(said["status"], "ready", "{line}");
        (running, said)
    }

    /// Whether it then exited with success.
    pub(crate) fn stop(&mut self, signal: Signal) -> bool {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap().success()
    }
}

impl Drop for RunningCommand {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub(crate) async fn eventually<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = check().await {
            return found;
        }
        assert!(started.elapsed() < TIMEOUT, "it never came about that {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// The first of `count` ports in a row that no other test will use, even while nothing listens there.
///
/// Linux routes all of 127.0.0.0/8 to loopback, so each test process has an address of its own,
/// made from its id. The ports are below those that the kernel hands out. Other systems have only
/// 127.0.0.1, where processes merely begin at different ports.
fn own_ports(count: u32) -> SocketAddrV4 {
    const PORTS: Range<u32> = 10_000..32_000;
    static TAKEN: AtomicU32 = AtomicU32::new(0);

    let (id, taken) = (std::process::id(), TAKEN.fetch_add(count, Ordering::Relaxed));
    let (host, offset) = match cfg!(target_os = "linux") {
        true => (Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 0).to_bits() + id), taken),
        false => (Ipv4Addr::LOCALHOST, taken + id % 100 * 200),
    };
    SocketAddrV4::new(host, (PORTS.start + offset % PORTS.len() as u32) as u16)
}

/// An address that is this test's alone. So is the port after it, which `node add` needs too.
pub(crate) fn own_address() -> String {
    own_ports(2).to_string()
}

/// The arguments that start a demo on addresses that are this test's alone.
pub(crate) fn own_demo(arguments: &str) -> String {
    format!("demo --listen {} {arguments}", own_ports(PORTS_OF_A_CLUSTER))
}

/// The options for a cluster on addresses that are this test's alone.
pub(crate) fn own_cluster(dir: &Path) -> LocalOptions {
    let first_address = Some(own_ports(PORTS_OF_A_CLUSTER));
    LocalOptions { first_address, ..LocalOptions::new(BINARY, dir) }
}

/// Runs a command that shows its progress, and gives its result.
pub(crate) async fn complete(dir: &Path, arguments: &str) -> Value {
    let mut command = meridian(dir, &format!("{arguments} --json"));
    let mut running = RunningCommand(command.stdout(Stdio::piped()).spawn().unwrap());
    let exit =
        eventually(&format!("{arguments} ends"), async || running.0.try_wait().unwrap()).await;
    let result: Value = serde_json::from_reader(running.0.stdout.take().unwrap()).unwrap();
    assert!(exit.success(), "{arguments}: {result}");
    result
}
