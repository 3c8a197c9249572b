//! One connection, from either end: frames come in, and go out if its link has chosen it.
//!
//! TCP backs off for minutes during a long cut. So an end that has been sent messages always
//! answers, with an empty frame if it has nothing to say, and one that hears nothing dials again.
//! It keeps the silent connection meanwhile, since the network may only have become slow: if so, the
//! answer comes before any new connection could.
//!
//! Whatever is wrong with a connection closes it, and nothing else.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, ensure};
use bytes::Buf;
use meridian_api::trust::MaybeTlsStream;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::Transport;
use super::dial::{DIAL_INTERVAL, Dialler};
use super::frame::{self, Envelope, FrameBuilder};
use super::link::OutboundLink;
use super::read_buffer::ReadBuffer;

/// The longest that messages go unanswered.
pub(super) const RECEIPT_INTERVAL: Duration = Duration::from_millis(400);
/// A connection that has been written to and brings nothing for this long is to be replaced.
const TIMEOUT: Duration = Duration::from_secs(1);
/// After this long it is given up, replaced or not: that is twice the longest round trip.
const LONGEST_SILENCE: Duration = Duration::from_secs(4);
/// A connection that stops in the middle of a frame for this long is closed, to free its buffer.
const STALL: Duration = Duration::from_secs(3);
const LONG_TURN_BYTES: usize = 64 << 10;

/// Why a connection is over.
pub(super) enum CloseReason {
    Lost(io::Error),
    /// The other end said what no node may.
    Refused(Error),
}

impl From<io::Error> for CloseReason {
    fn from(error: io::Error) -> Self {
        Self::Lost(error)
    }
}

impl CloseReason {
    pub(super) fn lost(why: &'static str) -> Self {
        Self::Lost(io::Error::other(why))
    }
}

#[derive(Default)]
pub(super) struct PeerConnection {
    /// Of the other end. See [`crate::Hello::process`].
    pub(super) process: u64,
    /// There may be something to write.
    pub(super) filled: Notify,
    pub(super) first_message: Notify,
    /// An answer, to this end and by it.
    owed: ReplyDeadline,
    owing: ReplyDeadline,
    writing: AtomicBool,
    must_probe: AtomicBool,
}

impl PeerConnection {
    pub(super) fn to(process: u64) -> Self {
        Self { process, ..Self::default() }
    }

    /// Has it ask for an answer, and so end if none comes.
    pub(super) fn probe(&self) {
        self.must_probe.store(true, Ordering::Relaxed);
        self.filled.notify_one();
    }

    pub(super) async fn serve(
        self: &Arc<Self>,
        stream: MaybeTlsStream,
        link: &Arc<OutboundLink>,
        node: &Arc<Transport>,
    ) -> CloseReason {
        // Frames have a task of their own, so that none of the timers here or above is polled for
        // each of them. The set ends that task when it is dropped.
        let mut carrying = JoinSet::new();
        carrying.spawn(Arc::clone(self).carry(stream, Arc::clone(link), Arc::clone(node)));
        tokio::select! {
            // If this process was paused, an answer and its deadline are both waiting. Sockets are
            // polled before timers, so the answer is read first.
            biased;
            Some(Ok(ending)) = carrying.join_next() => ending,
            () = self.watch_liveness(link, node) => CloseReason::lost("it has gone silent"),
            never = self.send_receipts() => match never {},
        }
    }

    async fn carry(
        self: Arc<Self>,
        mut stream: MaybeTlsStream,
        link: Arc<OutboundLink>,
        node: Arc<Transport>,
    ) -> CloseReason {
        stream.delay_acks();
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            biased;
            Err(error) = self.write(writer, &link, &node) => error.into(),
            Err(ending) = self.read(reader, link.key.host, &node) => ending,
        }
    }

    pub(super) fn is_silent(&self) -> bool {
        self.owed.is_overdue(TIMEOUT)
    }

    /// Returns when one has proved that the connection is dead.
    async fn watch_liveness(&self, link: &OutboundLink, node: &Arc<Transport>) {
        loop {
            self.owed.overdue(TIMEOUT).await;
            let answered = async {
                while self.is_silent() {
                    sleep(DIAL_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                () = answered => {}
                () = self.owed.overdue(LONGEST_SILENCE) => return,
                fresh = Dialler::new(link.key, node).reach() => if self.is_silent() {
                    return link.replace(self, fresh);
                },
            }
        }
    }

    async fn write(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        link: &OutboundLink,
        node: &Transport,
    ) -> io::Result<Infallible> {
        loop {
            let (frame, messages) = match link.pop(self) {
                Some(queued) => queued,
                None if self.must_probe.swap(false, Ordering::Relaxed) => {
                    (FrameBuilder::probe(), 0)
                }
                None if self.owing.is_overdue(RECEIPT_INTERVAL) => (FrameBuilder::new(), 0),
                None => {
                    self.filled.notified().await;
                    continue;
                }
            };
            let bytes = frame.seal();
            self.owing.settle();
            if bytes.len() > frame::RECEIPT_BYTES {
                self.owed.incur();
            }
            self.writing.store(true, Ordering::Relaxed);
            writer.write_all(&bytes).await?;
            writer.flush().await?;
            self.writing.store(false, Ordering::Relaxed);
            node.traffic.sent_frames.inc();
            node.traffic.sent_messages.inc_by(messages);
            node.traffic.sent_bytes.inc_by(bytes.len() as u64);
            yield_to_executor(bytes.len()).await;
        }
    }

    async fn send_receipts(&self) -> Infallible {
        loop {
            self.owing.overdue(RECEIPT_INTERVAL).await;
            self.filled.notify_one();
            sleep(RECEIPT_INTERVAL).await;
        }
    }

    async fn read(
        &self,
        mut reader: impl AsyncRead + Unpin,
        host: usize,
        node: &Transport,
    ) -> Result<Infallible, CloseReason> {
        let (mut intake, mut envelopes, mut is_new) = (ReadBuffer::default(), Vec::new(), true);
        loop {
            intake.make_room(&node.receiving).await;
            let (is_midway, buffer) = (!intake.buffer.is_empty(), &mut intake.buffer);
            let count = tokio::select! {
                biased;
                count = reader.read_buf(buffer) => count?,
                () = async { sleep(STALL).await }, if is_midway => {
                    return Err(CloseReason::lost("it stopped in the middle of a frame"));
                }
            };
            if count == 0 {
                return Err(CloseReason::lost("the other end closed it"));
            }
            node.traffic.received_bytes.inc_by(count as u64);
            self.owed.settle();
            if self.writing.load(Ordering::Relaxed) {
                self.owed.incur();
            }
            let malformed = |error| CloseReason::Refused(anyhow!("{error}"));
            let mut is_asked = false;
            while let Some(size) = frame::open(buffer, &mut envelopes).map_err(malformed)? {
                buffer.advance(size);
                is_asked |= size > frame::RECEIPT_BYTES;
            }
            if is_asked || !buffer.is_empty() {
                self.owing.incur();
            }
            node.traffic.received_messages.inc_by(envelopes.len() as u64);
            for envelope in envelopes.drain(..) {
                admit(envelope, host, node).map_err(CloseReason::Refused)?;
                if std::mem::take(&mut is_new) {
                    self.first_message.notify_one();
                }
            }
            yield_to_executor(count).await;
        }
    }
}

/// A socket that is always ready would otherwise keep its thread for a hundred turns.
async fn yield_to_executor(bytes: usize) {
    if bytes >= LONG_TURN_BYTES {
        tokio::task::yield_now().await;
    }
}

fn admit(envelope: Envelope, host: usize, node: &Transport) -> Result<()> {
    let Envelope { from, to, message, bytes } = envelope;
    let is_its = node.threads.locate(from).is_some_and(|(at, _)| at == host);
    ensure!(is_its, "it spoke for {from}, which it does not run");
    let inbox = node.inboxes.get(&to);
    inbox.with_context(|| format!("{to} does not run here"))?.deliver(from, message, bytes);
    Ok(())
}

/// Since when an answer has been due. Incurring and settling one touch no timer.
#[derive(Default)]
struct ReplyDeadline {
    since: Mutex<Option<Instant>>,
    incurred: Notify,
}

impl ReplyDeadline {
    fn since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.since.lock().expect("a panic stops the process")
    }

    fn incur(&self) {
        self.since().get_or_insert_with(Instant::now);
        self.incurred.notify_one();
    }

    fn settle(&self) {
        *self.since() = None;
    }

    fn is_overdue(&self, grace: Duration) -> bool {
        self.since().is_some_and(|since| since.elapsed() >= grace)
    }

    async fn overdue(&self, grace: Duration) {
        while !self.is_overdue(grace) {
            let since = *self.since();
            match since {
                Some(since) => sleep_until(since + grace).await,
                None => self.incurred.notified().await,
            }
        }
    }
}
