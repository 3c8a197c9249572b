//! Opens a connection to another node, however far away it is and whenever the network returns.
//!
//! The kernel retries a lost SYN only after seconds. So a fresh attempt starts several times a
//! second, without waiting for the earlier ones. A lost attempt looks like a slow one, so most time
//! out soon, and every few attempts one is given long enough for any network.

use std::io;
use std::io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result, bail};
use meridian_api::dial::connect_with;
use meridian_api::trust::MaybeTlsStream;
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep_until, timeout};

use super::hello::{Hello, HelloError, mismatch};
use super::local_node::{LinkKey, LocalNode};
use super::socket::{tune, widen_window};

/// A handshake takes three round trips with TLS, and each may take two seconds.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
pub(super) const DIAL_INTERVAL: Duration = Duration::from_millis(150);
/// One attempt in this many has the whole of [`HANDSHAKE_TIMEOUT`]; twice as many have half of it,
/// and so on. So at most this many reach the other node before the first is answered.
pub(super) const SPARE_ATTEMPTS: u32 = 8;

/// A connection whose handshake is complete, and the process that it reached.
pub(super) type DialResult = (MaybeTlsStream, u64);

/// Dropping it cancels its attempts.
pub(super) struct Dialler<'a> {
    key: LinkKey,
    node: &'a Arc<LocalNode>,
    attempts: JoinSet<Result<Result<DialResult>, Elapsed>>,
    started: u32,
    next_attempt: Instant,
    last_warning: String,
}

impl<'a> Dialler<'a> {
    pub(super) fn new(key: LinkKey, node: &'a Arc<LocalNode>) -> Self {
        let (attempts, last_warning) = Default::default();
        Self { key, node, attempts, started: 0, next_attempt: Instant::now(), last_warning }
    }

    /// Tries until it succeeds.
    pub(super) async fn reach(mut self) -> DialResult {
        loop {
            if let Some(reached) = self.step(true).await {
                return reached;
            }
        }
    }

    /// Returns when an attempt has ended; or, if it `may_start` one, when it has done that.
    pub(super) async fn step(&mut self, may_start: bool) -> Option<DialResult> {
        tokio::select! {
            biased;
            Some(ended) = self.attempts.join_next() => match ended.ok()?.ok()? {
                Ok(reached) => return Some(reached),
                Err(error) => {
                    if is_refusal(&error) {
                        self.node.report_refusal(self.key);
                    }
                    self.warn(error.to_string());
                }
            },
            () = sleep_until(self.next_attempt), if may_start => self.start(),
            else => std::future::pending().await,
        }
        None
    }

    fn start(&mut self) {
        let shares = 1 << (self.started | SPARE_ATTEMPTS).trailing_zeros();
        let limit = HANDSHAKE_TIMEOUT * shares / SPARE_ATTEMPTS;
        self.attempts.spawn(timeout(limit, attempt(self.key, Arc::clone(self.node))));
        self.started = self.started.wrapping_add(1);
        self.next_attempt = Instant::now() + DIAL_INTERVAL;
    }

    fn warn(&mut self, warning: String) {
        if warning != self.last_warning {
            let (to, address) = (self.node.name(self.key.host), self.node.address(self.key.host));
            tracing::warn!("cannot talk to {to} at {address}: {warning}");
            self.last_warning = warning;
        }
    }
}

/// Whether nothing listens at the address. A proxy says so by hanging up before the hello. A node that
/// is frozen or cut off says nothing.
fn is_refusal(error: &Error) -> bool {
    let cause = match error.downcast_ref() {
        Some(HelloError::Io(cause)) => Some(cause),
        _ => error.downcast_ref::<io::Error>(),
    };
    cause.is_some_and(|it| {
        matches!(it.kind(), ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof)
    })
}

async fn attempt(key: LinkKey, node: Arc<LocalNode>) -> Result<DialResult> {
    let mut stream = connect_with(&node.address(key.host), widen_window).await?;
    tune(&stream)?;
    let ours = node.hello_to(&node.name(key.host), key.channel);
    let mut stream = match &node.keyring {
        Some(keyring) => {
            stream.write_all(&ours.to_bytes()).await?;
            keyring.dial_node(&ours.to, stream).await?
        }
        None => stream.into(),
    };
    stream.write_all(&ours.to_bytes()).await?;
    stream.flush().await?;
    let theirs = Hello::read(&mut stream).await?;
    if theirs.to.is_empty() && (theirs.config_hash, &theirs.from) == (ours.config_hash, &ours.to) {
        super::introduction::send(&mut stream, &node).await?;
    }
    if let Some(why) = mismatch(&ours, &theirs) {
        bail!(why);
    }
    Ok((stream, theirs.process))
}
