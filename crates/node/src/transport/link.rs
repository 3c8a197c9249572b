//! The sending end of a connection: a queue of frames, and a task that dials and writes.
//!
//! TCP backs off for minutes during a long cut, and a new connection's first packet for seconds.
//! So a link gives up on a connection that brings no receipts, and then starts a fresh attempt
//! several times a second without waiting for the earlier ones to fail.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, bail};
use meridian_model::Peer;
use meridian_protocol::Message;
use meridian_trust::{Keyring, Stream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::frame::Frame;
use super::{HANDSHAKE_PATIENCE, PATIENCE, mismatch};
use crate::Hello;
use crate::metrics::Traffic;

/// With this much queued, further messages are dropped.
pub(super) const QUEUE_BYTES: usize = 32 << 20;
/// So they are with only this much, while all the node's links together hold too much.
pub(super) const FREE_BYTES: usize = 64 << 10;
/// A frame this large takes no more messages.
const FRAME_BYTES: usize = 256 << 10;
const DIAL_INTERVAL: Duration = Duration::from_millis(150);
/// While there is no connection, messages older than this are dropped.
pub(super) const STALE: Duration = Duration::from_millis(500);

/// What all of a node's links hold beyond their free bytes.
pub(super) struct Backlog {
    bytes: AtomicUsize,
    most: usize,
}

impl Backlog {
    pub(super) fn new(most: usize) -> Self {
        Self { bytes: AtomicUsize::new(0), most }
    }

    fn has_room(&self, queued: usize) -> bool {
        queued < FREE_BYTES
            || (queued < QUEUE_BYTES && self.bytes.load(Ordering::Relaxed) < self.most)
    }

    /// One link's queue has changed in size.
    fn note(&self, before: usize, after: usize) {
        let [before, after] = [before, after].map(|bytes| bytes.saturating_sub(FREE_BYTES));
        if before != after {
            self.bytes.fetch_add(after.wrapping_sub(before), Ordering::Relaxed);
        }
    }
}

pub(super) struct Link {
    address: String,
    hello: Hello,
    keyring: Option<Arc<Keyring>>,
    queue: Mutex<Queue>,
    filled: Notify,
    backlog: Arc<Backlog>,
    traffic: Traffic,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Queued>,
    bytes: usize,
}

struct Queued {
    frame: Frame,
    messages: u64,
    /// When the link first saw it waiting for a connection. It then takes no more messages.
    stranded: Option<Instant>,
}

impl Link {
    pub(super) fn open(
        address: String,
        hello: Hello,
        keyring: Option<Arc<Keyring>>,
        backlog: Arc<Backlog>,
        traffic: Traffic,
    ) -> Arc<Self> {
        let (queue, filled) = Default::default();
        let link = Arc::new(Self { address, hello, keyring, queue, filled, backlog, traffic });
        tokio::spawn(Arc::clone(&link).run());
        link
    }

    pub(super) fn push(&self, from: Peer, to: Peer, message: &Message) {
        let mut queue = self.queue();
        let Queue { frames, bytes } = &mut *queue;
        let before = *bytes;
        if !self.backlog.has_room(before) {
            self.traffic.dropped_messages.inc();
            return;
        }
        let was_empty = frames.is_empty();
        let is_open = |last: &Queued| last.stranded.is_none() && last.frame.len() < FRAME_BYTES;
        if frames.back().is_some_and(is_open) {
            *bytes -= frames[frames.len() - 1].frame.len();
        } else {
            frames.push_back(Queued { frame: Frame::new(), messages: 0, stranded: None });
        }
        let last = frames.back_mut().expect("there is an open frame");
        if last.frame.push(from, to, message) {
            last.messages += 1;
        } else {
            self.traffic.dropped_messages.inc();
            tracing::error!(%from, %to, "a message is too large to send");
        }
        *bytes += last.frame.len();
        self.backlog.note(before, *bytes);
        drop(queue);
        if was_empty {
            self.filled.notify_one();
        }
    }

    pub(super) fn queued_bytes(&self) -> usize {
        self.queue().bytes
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("a panic stops the process")
    }

    async fn run(self: Arc<Self>) {
        loop {
            let stream = self.dial().await;
            self.traffic.connections.inc();
            let opened = Instant::now();
            let (reader, writer) = tokio::io::split(stream);
            let waiting = Waiting::default();
            let error = tokio::select! {
                biased;
                Err(error) = self.write(writer, &waiting) => error,
                error = watch(reader, &waiting) => error,
            };
            tracing::info!(to = self.hello.to, "connection lost: {error}");
            self.drop_while(|_| true);
            // A peer that hangs up at once must not be dialled in a tight loop.
            tokio::time::sleep_until(opened + DIAL_INTERVAL).await;
        }
    }

    async fn dial(self: &Arc<Self>) -> Stream {
        let mut attempts = JoinSet::new();
        let mut next_attempt = pin!(sleep(Duration::ZERO));
        let mut complaint = String::new();
        loop {
            let is_wanted = self.queued_bytes() > 0;
            tokio::select! {
                () = self.filled.notified(), if !is_wanted => {}
                () = &mut next_attempt, if is_wanted => {
                    self.drop_stale();
                    attempts.spawn(timeout(HANDSHAKE_PATIENCE, Arc::clone(self).attempt()));
                    next_attempt.as_mut().reset(Instant::now() + DIAL_INTERVAL);
                }
                Some(Ok(Ok(attempt))) = attempts.join_next() => match attempt {
                    Ok(stream) => {
                        self.drop_stale();
                        return stream;
                    }
                    Err(error) if error.to_string() == complaint => {}
                    Err(error) => {
                        complaint = error.to_string();
                        let (to, address) = (&self.hello.to, &self.address);
                        tracing::warn!("cannot talk to {to} at {address}: {complaint}");
                    }
                },
            }
        }
    }

    async fn attempt(self: Arc<Self>) -> Result<Stream> {
        let mut stream = TcpStream::connect(&self.address).await?;
        stream.set_nodelay(true)?;
        // Once a connection is given up, the kernel must not deliver its backlog minutes later.
        socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        let hello = self.hello.to_bytes();
        let mut stream = match &self.keyring {
            Some(keyring) => {
                stream.write_all(&hello).await?;
                keyring.dial_node(&self.hello.to, stream).await?
            }
            None => stream.into(),
        };
        stream.write_all(&hello).await?;
        stream.flush().await?;
        if let Some(why) = mismatch(&self.hello, &Hello::read(&mut stream).await?) {
            bail!(why);
        }
        Ok(stream)
    }

    fn drop_stale(&self) {
        let now = Instant::now();
        for queued in &mut self.queue().frames {
            queued.stranded.get_or_insert(now);
        }
        self.drop_while(|queued| queued.stranded.is_some_and(|since| now - since > STALE));
    }

    fn drop_while(&self, unwanted: impl Fn(&Queued) -> bool) {
        let mut queue = self.queue();
        while let Some(queued) = queue.frames.pop_front_if(|queued| unwanted(queued)) {
            self.release(&mut queue, &queued);
            self.traffic.dropped_messages.inc_by(queued.messages);
        }
    }

    fn pop(&self) -> Option<Queued> {
        let mut queue = self.queue();
        queue.frames.pop_front().inspect(|queued| self.release(&mut queue, queued))
    }

    fn release(&self, queue: &mut Queue, queued: &Queued) {
        self.backlog.note(queue.bytes, queue.bytes - queued.frame.len());
        queue.bytes -= queued.frame.len();
    }

    async fn write(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        waiting: &Waiting,
    ) -> io::Result<()> {
        loop {
            while let Some(Queued { frame, messages, .. }) = self.pop() {
                let bytes = frame.seal();
                waiting.start_writing();
                writer.write_all(&bytes).await?;
                writer.flush().await?;
                waiting.writing.store(false, Ordering::Relaxed);
                self.traffic.sent_frames.inc();
                self.traffic.sent_messages.inc_by(messages);
                self.traffic.sent_bytes.inc_by(bytes.len() as u64);
            }
            self.filled.notified().await;
        }
    }
}

/// What the two halves of a connection tell each other about receipts.
#[derive(Default)]
struct Waiting {
    /// Something has been written since the last receipt.
    owed: AtomicBool,
    newly_owed: Notify,
    writing: AtomicBool,
}

impl Waiting {
    fn start_writing(&self) {
        self.writing.store(true, Ordering::Relaxed);
        if !self.owed.swap(true, Ordering::Relaxed) {
            self.newly_owed.notify_one();
        }
    }
}

/// Returns when the connection has closed, or has owed a receipt for too long.
async fn watch(mut reader: impl AsyncRead + Unpin, waiting: &Waiting) -> io::Error {
    let mut receipts = [0; 64];
    loop {
        let overdue = async {
            while !waiting.owed.load(Ordering::Relaxed) {
                waiting.newly_owed.notified().await;
            }
            sleep(PATIENCE).await;
        };
        tokio::select! {
            // If this process was paused, the receipt and the deadline are both waiting.
            biased;
            read = reader.read(&mut receipts) => match read {
                Ok(0) => return io::Error::other("the other end closed it"),
                Ok(_) => waiting.owed.store(waiting.writing.load(Ordering::Relaxed), Ordering::Relaxed),
                Err(error) => return error,
            },
            () = overdue => return io::Error::other("it has gone silent"),
        }
    }
}
