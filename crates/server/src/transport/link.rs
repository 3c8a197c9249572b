//! The outbound link from one executor to one on another node: a queue of frames, and a task that
//! dials.
//!
//! When two nodes have dialled each other, the later in the cluster file sends on the other's
//! connection. TCP's acks then ride on messages, instead of being half of all packets. Two rules
//! keep that safe:
//!
//! The later node still dials first, and shares a connection only with the process that it reached.
//! A machine that was replaced, and has lost its address, must never be asked for a vote.
//!
//! It keeps probing its own connection. Otherwise a node that can no longer dial would reach only
//! some roles, and could remain a leader that makes no progress.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meridian_api::trust::MaybeTlsStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::connection::{CloseReason, ConnectionOwner, PeerConnection};
use super::dial::{DIAL_INTERVAL, DialResult, Dialler};
use super::frame::{FrameBuilder, Payload};
use super::local_node::{LinkKey, LocalNode};
use crate::lock;
use crate::metrics::TransportMetrics;

/// With this much queued, further messages are dropped.
pub(super) const QUEUE_BYTES: usize = 32 << 20;
/// A link may always queue this much, even when the node's [`SendBudget`] is used up.
pub(super) const FREE_BYTES: usize = 64 << 10;
/// A frame this large takes no more messages.
const FRAME_BYTES: usize = 256 << 10;
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// While there is no connection, messages older than this are dropped.
pub(super) const STALE: Duration = Duration::from_millis(500);

/// The bytes that all of a node's links have queued beyond their [`FREE_BYTES`].
pub(super) struct SendBudget {
    bytes: AtomicUsize,
    limit: usize,
}

impl SendBudget {
    pub(super) fn new(limit: usize) -> Self {
        Self { bytes: AtomicUsize::new(0), limit }
    }

    fn has_room(&self, queued: usize) -> bool {
        queued < FREE_BYTES
            || (queued < QUEUE_BYTES && self.bytes.load(Ordering::Relaxed) < self.limit)
    }

    /// One link's queue has changed in size.
    fn update(&self, before: usize, after: usize) {
        let [before, after] = [before, after].map(|bytes| bytes.saturating_sub(FREE_BYTES));
        if before != after {
            self.bytes.fetch_add(after.wrapping_sub(before), Ordering::Relaxed);
        }
    }
}

pub(super) struct OutboundLink {
    key: LinkKey,
    /// Whether to send on the connection that the other node dialled.
    defers: bool,
    queue: Mutex<SendQueue>,
    /// There is something to send, and no connection.
    wanted: Notify,
    budget: Arc<SendBudget>,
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
    /// The connection that frames are sent on.
    fn carrier(&self) -> Option<&PeerConnection> {
        let dialled = &self.dialled.as_ref()?.connection;
        Some(self.accepted.as_ref().filter(|it| it.process == dialled.process).unwrap_or(dialled))
    }

    fn is_carried_by(&self, connection: &PeerConnection) -> bool {
        self.carrier().is_some_and(|carrier| std::ptr::eq(carrier, connection))
    }
}

struct QueuedFrame {
    frame: FrameBuilder,
    messages: u64,
    /// When the link first saw this frame waiting for a connection. It then takes no more messages.
    stranded: Option<Instant>,
}

impl OutboundLink {
    /// Call it inside the runtime of the executor that sends.
    pub(super) fn open(key: LinkKey, node: &Arc<LocalNode>, budget: &Arc<SendBudget>) -> Arc<Self> {
        let link = Arc::new(Self {
            key,
            defers: key.host < node.me,
            queue: Mutex::default(),
            wanted: Notify::new(),
            budget: Arc::clone(budget),
            traffic: node.traffic.clone(),
        });
        tokio::spawn(Arc::clone(&link).run(Arc::clone(node)));
        link
    }

    pub(super) fn push(&self, payload: &Payload) {
        let mut queue = lock(&self.queue);
        let SendQueue { frames, bytes, .. } = &mut *queue;
        let before = *bytes;
        if !self.budget.has_room(before) {
            self.traffic.dropped_messages.inc();
            return;
        }
        let was_empty = frames.is_empty();
        let is_open =
            |last: &QueuedFrame| last.stranded.is_none() && last.frame.len() < FRAME_BYTES;
        if frames.back().is_some_and(is_open) {
            *bytes -= frames[frames.len() - 1].frame.len();
        } else {
            let frame = FrameBuilder::new();
            frames.push_back(QueuedFrame { frame, messages: 0, stranded: None });
        }
        let last = frames.back_mut().expect("there is an open frame");
        if last.frame.push(payload) {
            last.messages += 1;
        } else {
            self.traffic.dropped_messages.inc();
            tracing::error!(to = self.key.host, "a message is too large to send");
        }
        *bytes += last.frame.len();
        self.budget.update(before, *bytes);
        if was_empty {
            queue.carrier().map_or(&self.wanted, |connection| &connection.filled).notify_one();
        }
    }

    pub(super) fn queued_bytes(&self) -> usize {
        lock(&self.queue).bytes
    }

    /// Serves a connection that the other node has dialled.
    pub(super) async fn accept(
        self: &Arc<Self>,
        stream: MaybeTlsStream,
        process: u64,
        node: &Arc<LocalNode>,
    ) -> CloseReason {
        let connection = Arc::new(PeerConnection::to(process));
        let offer = async {
            // Until then it may be a spare attempt, which its dialler is about to drop.
            connection.first_message.notified().await;
            let _offer = AcceptedConnection::of(self, &connection);
            std::future::pending().await
        };
        tokio::select! {
            biased;
            reason = connection.serve(stream, self, node) => reason,
            never = offer, if self.defers => never,
        }
    }

    async fn run(self: Arc<Self>, node: Arc<LocalNode>) {
        loop {
            let replacement = lock(&self.queue).replacement.take();
            let (stream, process) = match replacement {
                Some(reached) => reached,
                None => self.dial(&node).await,
            };
            self.traffic.connections.inc();
            let opened = Instant::now();
            let connection = Arc::new(PeerConnection::to(process));
            let hang_up = Arc::new(Notify::new());
            let dialled = Dialled { connection: connection.clone(), hang_up: hang_up.clone() };
            self.rewire(|queue| queue.dialled = Some(dialled));
            let reason = tokio::select! {
                biased;
                () = hang_up.notified() => CloseReason::lost("the shared connection ended"),
                reason = connection.serve(stream, &self, &node) => reason,
                never = self.probe_while_spare(&connection), if self.defers => match never {},
            };
            reason.log(self.key.host, &node);
            lock(&self.queue).dialled = None;
            self.drop_while(|_| true);
            // A peer that hangs up at once must not be dialled in a tight loop.
            tokio::time::sleep_until(opened + DIAL_INTERVAL).await;
        }
    }

    async fn probe_while_spare(&self, connection: &PeerConnection) -> Infallible {
        loop {
            sleep(PROBE_INTERVAL).await;
            if !lock(&self.queue).is_carried_by(connection) {
                connection.probe();
            }
        }
    }

    /// Changes the link's connections, and wakes whichever is then the carrier.
    fn rewire(&self, change: impl FnOnce(&mut SendQueue)) {
        let mut queue = lock(&self.queue);
        change(&mut queue);
        queue.carrier().inspect(|connection| connection.filled.notify_one());
    }

    /// Within a region, dials only when there is something to send. Between regions a handshake
    /// takes several long round trips, so the connection is kept open.
    async fn dial(&self, node: &Arc<LocalNode>) -> DialResult {
        let mut dialler = Dialler::new(self.key, node);
        loop {
            let is_wanted = node.is_member_abroad(self.key.host) || self.queued_bytes() > 0;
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

    fn drop_stale(&self) {
        let now = Instant::now();
        for queued in &mut lock(&self.queue).frames {
            queued.stranded.get_or_insert(now);
        }
        self.drop_while(|queued| queued.stranded.is_some_and(|since| now - since > STALE));
    }

    fn drop_while(&self, unwanted: impl Fn(&QueuedFrame) -> bool) {
        let mut queue = lock(&self.queue);
        while let Some(queued) = queue.frames.pop_front_if(|queued| unwanted(queued)) {
            self.release(&mut queue, &queued);
            self.traffic.dropped_messages.inc_by(queued.messages);
        }
    }

    fn release(&self, queue: &mut SendQueue, queued: &QueuedFrame) {
        self.budget.update(queue.bytes, queue.bytes - queued.frame.len());
        queue.bytes -= queued.frame.len();
    }
}

impl ConnectionOwner for OutboundLink {
    fn key(&self) -> LinkKey {
        self.key
    }

    fn pop(&self, connection: &PeerConnection) -> Option<(FrameBuilder, u64)> {
        let mut queue = lock(&self.queue);
        let is_carrier = queue.is_carried_by(connection);
        let queued = queue.frames.pop_front_if(|_| is_carrier)?;
        self.release(&mut queue, &queued);
        Some((queued.frame, queued.messages))
    }

    fn replace(&self, silent: &PeerConnection, fresh: DialResult) {
        let mut queue = lock(&self.queue);
        let is_dialled =
            queue.dialled.as_ref().is_some_and(|it| std::ptr::eq(&*it.connection, silent));
        if is_dialled || queue.is_carried_by(silent) {
            queue.accepted.take_if(|accepted| accepted.is_silent());
            queue.dialled.take().inspect(|dialled| dialled.hang_up.notify_one());
            queue.replacement = Some(fresh);
        }
    }
}

/// Lets a link send on an accepted connection, for as long as that is being served.
struct AcceptedConnection<'a>(&'a OutboundLink, &'a Arc<PeerConnection>);

impl<'a> AcceptedConnection<'a> {
    fn of(link: &'a OutboundLink, connection: &'a Arc<PeerConnection>) -> Self {
        link.rewire(|queue| queue.accepted = Some(Arc::clone(connection)));
        Self(link, connection)
    }
}

impl Drop for AcceptedConnection<'_> {
    /// Also closes the link's own connection, which has been idle and has most likely died of the
    /// same cause.
    fn drop(&mut self) {
        let Self(link, connection) = *self;
        let mut queue = lock(&link.queue);
        if queue.is_carried_by(connection) {
            queue.dialled.take().inspect(|dialled| dialled.hang_up.notify_one());
        }
        queue.accepted.take_if(|accepted| Arc::ptr_eq(accepted, connection));
    }
}
