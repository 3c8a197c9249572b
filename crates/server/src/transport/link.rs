//! What one executor has to say to another: a queue of frames, and a task that dials.
//!
//! When two nodes have dialled each other, the later in the cluster file answers on the other's
//! connection. TCP's acknowledgements then ride on messages, and are no longer half of all packets.
//! It still dials first, and answers only the process that it reached: a machine that has been
//! replaced, and has lost its address, must never be asked for a vote. And it keeps probing
//! its own: a node that cannot dial would else be heard by some roles only, and lead to no purpose.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use meridian_api::trust::MaybeTlsStream;
use meridian_model::Peer;
use meridian_protocol::Message;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::connection::{CloseReason, PeerConnection};
use super::dial::{DIAL_INTERVAL, DialResult, Dialler};
use super::frame::FrameBuilder;
use super::{LinkKey, Transport};
use crate::metrics::TransportMetrics;

/// With this much queued, further messages are dropped.
pub(super) const QUEUE_BYTES: usize = 32 << 20;
/// So they are with only this much, while all the node's links together hold too much.
pub(super) const FREE_BYTES: usize = 64 << 10;
/// A frame this large takes no more messages.
const FRAME_BYTES: usize = 256 << 10;
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// While there is no connection, messages older than this are dropped.
pub(super) const STALE: Duration = Duration::from_millis(500);

/// What all of a node's links hold beyond their free bytes.
pub(super) struct SendBudget {
    bytes: AtomicUsize,
    most: usize,
}

impl SendBudget {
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

pub(super) struct OutboundLink {
    pub(super) key: LinkKey,
    /// It answers on the other node's connection.
    defers: bool,
    queue: Mutex<SendQueue>,
    /// There is something to send, and no connection.
    wanted: Notify,
    backlog: Arc<SendBudget>,
    traffic: TransportMetrics,
}

#[derive(Default)]
struct SendQueue {
    frames: VecDeque<QueuedFrame>,
    bytes: usize,
    dialled: Option<Dialled>,
    /// The newest connection that the other node has dialled, if this link defers.
    accepted: Option<Arc<PeerConnection>>,
    /// The next `dialled`, until the link's task has taken it up.
    replacement: Option<DialResult>,
}

struct Dialled {
    connection: Arc<PeerConnection>,
    hang_up: Arc<Notify>,
}

impl SendQueue {
    /// The connection that frames leave by.
    fn carrier(&self) -> Option<&PeerConnection> {
        let dialled = &self.dialled.as_ref()?.connection;
        Some(self.accepted.as_ref().filter(|it| it.process == dialled.process).unwrap_or(dialled))
    }

    fn is_carried_by(&self, line: &PeerConnection) -> bool {
        self.carrier().is_some_and(|carrier| std::ptr::eq(carrier, line))
    }
}

struct QueuedFrame {
    frame: FrameBuilder,
    messages: u64,
    /// When the link first saw it waiting for a connection. It then takes no more messages.
    stranded: Option<Instant>,
}

impl OutboundLink {
    /// Call it inside the runtime of the executor that sends.
    pub(super) fn open(key: LinkKey, node: Arc<Transport>) -> Arc<Self> {
        let link = Arc::new(Self {
            key,
            defers: key.host < node.me,
            queue: Mutex::default(),
            wanted: Notify::new(),
            backlog: Arc::clone(&node.sending),
            traffic: node.traffic.clone(),
        });
        tokio::spawn(Arc::clone(&link).run(node));
        link
    }

    pub(super) fn push(&self, from: Peer, to: Peer, message: &Message) {
        let mut queue = self.queue();
        let SendQueue { frames, bytes, .. } = &mut *queue;
        let before = *bytes;
        if !self.backlog.has_room(before) {
            self.traffic.dropped_messages.inc();
            return;
        }
        let was_empty = frames.is_empty();
        let is_open =
            |last: &QueuedFrame| last.stranded.is_none() && last.frame.len() < FRAME_BYTES;
        if frames.back().is_some_and(is_open) {
            *bytes -= frames[frames.len() - 1].frame.len();
        } else {
            frames.push_back(QueuedFrame {
                frame: FrameBuilder::new(),
                messages: 0,
                stranded: None,
            });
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
        if was_empty {
            queue.carrier().map_or(&self.wanted, |line| &line.filled).notify_one();
        }
    }

    pub(super) fn queued_bytes(&self) -> usize {
        self.queue().bytes
    }

    fn queue(&self) -> MutexGuard<'_, SendQueue> {
        self.queue.lock().expect("a panic stops the process")
    }

    /// Serves a connection that the other node has dialled.
    pub(super) async fn accept(
        self: &Arc<Self>,
        stream: MaybeTlsStream,
        process: u64,
        node: &Arc<Transport>,
    ) -> CloseReason {
        let line = Arc::new(PeerConnection::to(process));
        let offer = async {
            // Until then it may be a spare attempt, which its dialler is about to drop.
            line.first_message.notified().await;
            let _offer = AcceptedConnection::of(self, &line);
            std::future::pending().await
        };
        tokio::select! {
            biased;
            ending = line.serve(stream, self, node) => ending,
            never = offer, if self.defers => never,
        }
    }

    async fn run(self: Arc<Self>, node: Arc<Transport>) {
        loop {
            let replacement = self.queue().replacement.take();
            let (stream, process) = match replacement {
                Some(reached) => reached,
                None => self.dial(&node).await,
            };
            self.traffic.connections.inc();
            let opened = Instant::now();
            let (line, hang_up) = (Arc::new(PeerConnection::to(process)), Arc::new(Notify::new()));
            self.rewire(|queue| {
                queue.dialled =
                    Some(Dialled { connection: line.clone(), hang_up: hang_up.clone() });
            });
            let ending = tokio::select! {
                biased;
                () = hang_up.notified() => CloseReason::lost("the one that it shared has ended"),
                ending = line.serve(stream, &self, &node) => ending,
                never = self.probe_while_spare(&line), if self.defers => match never {},
            };
            node.log_lost_connection(self.key.host, ending);
            self.queue().dialled = None;
            self.drop_while(|_| true);
            // A peer that hangs up at once must not be dialled in a tight loop.
            tokio::time::sleep_until(opened + DIAL_INTERVAL).await;
        }
    }

    async fn probe_while_spare(&self, line: &PeerConnection) -> Infallible {
        loop {
            sleep(PROBE_INTERVAL).await;
            if !self.queue().is_carried_by(line) {
                line.probe();
            }
        }
    }

    /// Whichever connection is then the carrier must look at the queue.
    fn rewire(&self, change: impl FnOnce(&mut SendQueue)) {
        let mut queue = self.queue();
        change(&mut queue);
        queue.carrier().inspect(|line| line.filled.notify_one());
    }

    /// Within a region it makes no attempt while there is nothing to send. Between regions a
    /// handshake takes several long round trips, so the connection is kept ready.
    async fn dial(&self, node: &Arc<Transport>) -> DialResult {
        let mut dialler = Dialler::new(self.key, node);
        let is_kept_ready = node.is_in_another_region(self.key.host);
        loop {
            let is_wanted = is_kept_ready || self.queued_bytes() > 0;
            let reached = tokio::select! {
                () = self.wanted.notified(), if !is_wanted => None,
                reached = dialler.step(is_wanted) => reached,
            };
            self.drop_stale();
            if let Some(reached) = reached {
                return reached;
            }
        }
    }

    /// Goes over to a connection that was opened while `silent` brought nothing, unless that one
    /// has been given up meanwhile.
    pub(super) fn replace(&self, silent: &PeerConnection, fresh: DialResult) {
        let mut queue = self.queue();
        let is_dialled =
            queue.dialled.as_ref().is_some_and(|it| std::ptr::eq(&*it.connection, silent));
        if is_dialled || queue.is_carried_by(silent) {
            queue.accepted.take_if(|accepted| accepted.is_silent());
            queue.dialled.take().inspect(|dialled| dialled.hang_up.notify_one());
            queue.replacement = Some(fresh);
        }
    }

    fn drop_stale(&self) {
        let now = Instant::now();
        for queued in &mut self.queue().frames {
            queued.stranded.get_or_insert(now);
        }
        self.drop_while(|queued| queued.stranded.is_some_and(|since| now - since > STALE));
    }

    fn drop_while(&self, unwanted: impl Fn(&QueuedFrame) -> bool) {
        let mut queue = self.queue();
        while let Some(queued) = queue.frames.pop_front_if(|queued| unwanted(queued)) {
            self.release(&mut queue, &queued);
            self.traffic.dropped_messages.inc_by(queued.messages);
        }
    }

    /// The next frame and its count of messages, if `connection` is the carrier.
    pub(super) fn pop(&self, line: &PeerConnection) -> Option<(FrameBuilder, u64)> {
        let mut queue = self.queue();
        let is_carrier = queue.is_carried_by(line);
        let queued = queue.frames.pop_front_if(|_| is_carrier)?;
        self.release(&mut queue, &queued);
        Some((queued.frame, queued.messages))
    }

    fn release(&self, queue: &mut SendQueue, queued: &QueuedFrame) {
        self.backlog.note(queue.bytes, queue.bytes - queued.frame.len());
        queue.bytes -= queued.frame.len();
    }
}

/// Lets a link answer on an accepted connection, for as long as that is being served.
struct AcceptedConnection<'a>(&'a OutboundLink, &'a Arc<PeerConnection>);

impl<'a> AcceptedConnection<'a> {
    fn of(link: &'a OutboundLink, line: &'a Arc<PeerConnection>) -> Self {
        link.rewire(|queue| queue.accepted = Some(Arc::clone(line)));
        Self(link, line)
    }
}

impl Drop for AcceptedConnection<'_> {
    /// The link's own connection has been idle, and has most likely died of the same cause.
    fn drop(&mut self) {
        let Self(link, line) = *self;
        let mut queue = link.queue();
        if queue.is_carried_by(line) {
            queue.dialled.take().inspect(|dialled| dialled.hang_up.notify_one());
        }
        queue.accepted.take_if(|accepted| Arc::ptr_eq(accepted, line));
    }
}
