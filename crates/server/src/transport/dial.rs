//! Opens a connection to another node, however far away it is and whenever the network returns.
//!
//! The kernel retries a lost SYN only after seconds. So a fresh attempt starts several times a
//! second, without waiting for the earlier ones. A lost attempt looks like a slow one, so most time
//! out soon, and every few attempts one is given long enough for any network.
//!
//! A link's first attempt is its own, and so is one after news of a heal. All others come out of the node's
//! [budget](super::dial_budget), so that a long cut makes no storm.

use std::io;
use std::io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result, bail};
use meridian_api::dial::connect_with;
use meridian_api::trust::MaybeTlsStream;
use tokio::io::AsyncWriteExt;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep_until, timeout};

use super::hello::{Hello, HelloError, mismatch};
use super::local_node::{LinkKey, LocalNode};
use super::socket::{tune, widen_window};
use crate::lock;

/// A handshake takes three round trips with TLS, and each may take two seconds.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
pub(super) const DIAL_INTERVAL: Duration = Duration::from_millis(150);
/// One attempt in this many has the whole of [`HANDSHAKE_TIMEOUT`]; twice as many have half of it,
/// and so on. So at most this many reach the other node before the first is answered.
pub(super) const SPARE_ATTEMPTS: u32 = 8;
/// A heal brings news for each node, so an attempt that news has prompted is given this long by itself.
const NEWS_INTERVAL: Duration = Duration::from_secs(1);

/// A connection whose handshake is complete, and the process that it reached.
pub(super) type DialResult = (MaybeTlsStream, u64);

/// Dropping it cancels its attempts.
pub(super) struct Dialler<'a> {
    key: LinkKey,
    node: &'a Arc<LocalNode>,
    attempts: JoinSet<Result<Result<DialResult>, Elapsed>>,
    /// Whether its next attempt needs nothing from the budget.
    has_own_attempt: bool,
    next_attempt: Instant,
    news: watch::Receiver<()>,
    heeds_news_from: Instant,
    last_warning: String,
}

impl<'a> Dialler<'a> {
    pub(super) fn new(key: LinkKey, node: &'a Arc<LocalNode>) -> Self {
        let (attempts, last_warning) = Default::default();
        let (now, news) = (Instant::now(), lock(&node.dials).news(node.place_of(key.host).0));
        Self {
            key,
            node,
            attempts,
            has_own_attempt: true,
            next_attempt: now,
            news,
            heeds_news_from: now,
            last_warning,
        }
    }

    /// Tries until it succeeds.
    pub(super) async fn reach(mut self) -> DialResult {
        loop {
            if let Some(reached) = self.step(true).await {
                return reached;
            }
        }
    }

    /// Returns when an attempt has ended; or, if it `may_start` one, when it has tried to.
    pub(super) async fn step(&mut self, may_start: bool) -> Option<DialResult> {
        let heeds_news = may_start && Instant::now() >= self.heeds_news_from;
        tokio::select! {
            biased;
            Some(ended) = self.attempts.join_next() => match ended.ok()?.ok()? {
                Ok(reached) => return Some(reached),
                Err(error) => {
                    if is_refusal(&error) {
                        self.node.report_refusal(self.key.host);
                        self.heeds_news_from = Instant::now();
                    }
                    self.warn(error.to_string());
                }
            },
            Ok(()) = self.news.changed(), if heeds_news => {
                (self.has_own_attempt, self.heeds_news_from) = (true, Instant::now() + NEWS_INTERVAL);
                self.start();
            }
            () = sleep_until(self.next_attempt), if may_start => self.start(),
            else => std::future::pending().await,
        }
        None
    }

    fn start(&mut self) {
        let now = Instant::now();
        self.next_attempt = now + DIAL_INTERVAL;
        let number = match std::mem::take(&mut self.has_own_attempt) {
            true => Ok(0),
            false => lock(&self.node.dials).take(now, self.node.place_of(self.key.host)),
        };
        match number {
            Ok(number) => {
                let shares = 1 << (number | SPARE_ATTEMPTS).trailing_zeros();
                let limit = HANDSHAKE_TIMEOUT * shares / SPARE_ATTEMPTS;
                self.attempts.spawn(timeout(limit, attempt(self.key, Arc::clone(self.node))));
            }
            Err(due) => self.next_attempt = self.next_attempt.min(due),
        }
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
