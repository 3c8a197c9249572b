//! A role's bounded input queue. The role drains it whole, once in each loop iteration.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};

use meridian_model::{LogId, Peer, Position, cost};
use meridian_protocol::disk::TapeLoad;
use meridian_protocol::status::Status;
use meridian_protocol::{Input, LogCut, Message};
use meridian_storage::failure::RoleFailure;
use tokio::sync::{oneshot, watch};

use crate::lock;
use crate::status::last_status::LastStatus;

/// Beyond this many messages, further ones are dropped.
const MESSAGES: usize = 32_768;

pub(crate) type Inboxes = BTreeMap<Peer, Arc<Inbox>>;

pub(crate) enum InboxItem {
    Input(Input),
    /// With its sender's [`meridian_protocol::Role::log`].
    Message {
        from: Peer,
        log: Option<LogId>,
        message: Message,
    },
    Status(oneshot::Sender<Status>),
    /// For a gateway.
    Call(Box<crate::front::GatewayJob>),
    Session(Box<crate::front::NewSession>),
    /// For a store.
    Done(Box<meridian_stores::JobDone>),
    StoreTask(StoreTask),
    /// For a replica, which purges its log through this position if that has been trimmed past the cut.
    Purge(Position, Arc<LogCut>),
    /// For a hub.
    Returned(Box<meridian_roles::VerdictStage>),
    /// A replica's load has ended, perhaps in failure. That means nothing if it is no longer wanted.
    Loaded(Option<Box<(TapeLoad, RoleFailure)>>),
    Failed(RoleFailure),
    /// For the node's agent, from the node with this number.
    Node(usize, Box<meridian_steward::NodeMessage>),
}

/// Work on a store for an operator. It is dropped unless the log vouches for the store.
pub(crate) type StoreTask =
    Box<dyn FnOnce(&dyn meridian_stores::Store) -> meridian_stores::Result<()> + Send>;

pub(crate) struct Inbox {
    state: Mutex<InboxState>,
    /// Beyond this many bytes from other nodes, further messages are dropped. One large message may
    /// fill it, so small ones have an extra quarter to themselves.
    max_bytes: usize,
    /// Its role has stopped for good, since the only copy of its data is damaged.
    pub(crate) is_role_damaged: AtomicBool,
    pub(crate) last_status: LastStatus,
    /// The role's own log, for the threads that send on its behalf. `u64::MAX` if it has none.
    log: AtomicU64,
    is_retired: watch::Sender<bool>,
}

#[derive(Default)]
struct InboxState {
    items: Vec<InboxItem>,
    /// How many of `items` count against the limits.
    offered: usize,
    bytes: usize,
    small_bytes: usize,
    dropped: u64,
    waker: Option<Waker>,
}

impl Inbox {
    pub(crate) fn new(max_bytes: usize) -> Self {
        Self {
            state: Mutex::default(),
            max_bytes,
            is_role_damaged: false.into(),
            last_status: LastStatus::default(),
            log: u64::MAX.into(),
            is_retired: watch::Sender::new(false),
        }
    }

    /// Tells its role to stop, and to close its folder.
    pub(crate) fn retire(&self) {
        self.is_retired.send_replace(true);
    }

    /// Does `work`, but drops it if the role is retired first.
    pub(crate) async fn unless_retired<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut is_retired = self.is_retired.subscribe();
        tokio::select! {
            biased;
            _ = is_retired.wait_for(|is_retired| *is_retired) => None,
            done = work => Some(done),
        }
    }

    pub(crate) fn is_retired(&self) -> bool {
        *self.is_retired.borrow()
    }

    pub(crate) fn log(&self) -> Option<LogId> {
        self.log.load(Relaxed).try_into().ok().map(LogId)
    }

    pub(crate) fn set_log(&self, log: Option<LogId>) {
        self.log.store(log.map_or(u64::MAX, |log| log.0.into()), Relaxed);
    }

    pub(crate) fn deliver(&self, from: Peer, log: Option<LogId>, message: Message, bytes: usize) {
        self.offer(InboxItem::Message { from, log, message }, bytes);
    }

    /// False if the inbox is full.
    pub(crate) fn offer(&self, item: InboxItem, bytes: usize) -> bool {
        let mut state = lock(&self.state);
        let is_small = bytes < cost::HEAVY;
        let has_room =
            state.bytes < self.max_bytes || (is_small && state.small_bytes < self.max_bytes / 4);
        if state.offered >= MESSAGES || !has_room {
            state.dropped += 1;
            return false;
        }
        state.offered += 1;
        state.bytes += bytes;
        state.small_bytes += if is_small { bytes } else { 0 };
        add(state, item);
        true
    }

    /// Adds an item that must not be lost. Its sender bounds how many there are.
    pub(crate) fn put(&self, item: InboxItem) {
        add(lock(&self.state), item);
    }

    /// Swaps the items with an empty list, so that neither side allocates.
    pub(crate) fn take(&self, empty: &mut Vec<InboxItem>) {
        let mut state = lock(&self.state);
        (state.offered, state.bytes, state.small_bytes) = (0, 0, 0);
        std::mem::swap(&mut state.items, empty);
    }

    /// Waits until the inbox is not empty.
    pub(crate) async fn arrival(&self) {
        poll_fn(|context| {
            let mut state = lock(&self.state);
            if !state.items.is_empty() {
                return Poll::Ready(());
            }
            state.waker = Some(context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    pub(crate) fn depth(&self) -> usize {
        lock(&self.state).items.len()
    }

    pub(crate) fn dropped(&self) -> u64 {
        lock(&self.state).dropped
    }
}

fn add(mut state: MutexGuard<'_, InboxState>, item: InboxItem) {
    state.items.push(item);
    let waker = state.waker.take();
    drop(state);
    if let Some(waker) = waker {
        waker.wake();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_message_keeps_out_no_small_one() {
        let inbox = Inbox::new(8 << 20);
        let offer = |bytes| inbox.offer(InboxItem::Input(Input::Tick), bytes);
        assert!(offer(16 << 20) && !offer(1 << 20));
        assert_eq!((0..10_000).filter(|_| offer(1 << 10)).count(), 2 << 10);
    }
}
