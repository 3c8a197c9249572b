//! Runs the `meridian` binary, and waits for conditions. Several test programs share this.

#![allow(dead_code, reason = "no one test program uses all of it")]

use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use meridian_lab::local::Port;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub(crate) const BINARY: &str = env!("CARGO_BIN_EXE_meridian");
/// Only a test that is going to fail waits this long.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);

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

/// A machine as `node add` takes it, and what holds the two ports in a row that it needs.
///
/// They are below those that the kernel hands out, of which connections can hold every even one.
/// Two tests could both hold a TCP port that neither listens on, so a UDP port settles whose it is.
pub(crate) fn free_machine() -> (String, (UdpSocket, [Port; 2])) {
    let hold = |number: u16| {
        let wanted = format!("127.0.0.1:{number}");
        Port::reserve(&wanted).ok().filter(|port| port.address.port() == number)
    };
    let machines = (10_000..20_000).step_by(2).cycle().skip(rand::random_range(0..5_000));
    let held = machines.take(5_000).find_map(|api| {
        Some((UdpSocket::bind(("127.0.0.1", api)).ok()?, [hold(api)?, hold(api + 1)?]))
    });
    let (claim, ports) = held.expect("two ports in a row are free");
    (ports[0].address.to_string(), (claim, ports))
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
