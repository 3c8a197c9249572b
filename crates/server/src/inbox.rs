//! Everything that is waiting for one role. The role takes it all at once.

use std::future::poll_fn;
use std::sync::{Mutex, MutexGuard};
use std::task::{Poll, Waker};

use meridian_model::{Peer, cost};
use meridian_protocol::status::Status;
use meridian_protocol::{Input, Message};
use meridian_storage::failure::RoleFailure;
use tokio::sync::oneshot;

/// Past this many, messages are dropped.
const MESSAGES: usize = 32_768;

pub(crate) enum InboxItem {
    Input(Input),
    Status(oneshot::Sender<Status>),
    /// For a gateway.
    Call(Box<crate::front::GatewayJob>),
    /// For a store.
    Done(Box<meridian_stores::JobDone>),
    Failed(RoleFailure),
}

pub(crate) struct Inbox {
    state: Mutex<InboxState>,
    /// And past this much. Only those from other nodes are counted. One large message may fill it, so
    /// small ones have a quarter as much again to themselves.
    most_bytes: usize,
}

#[derive(Default)]
struct InboxState {
    items: Vec<InboxItem>,
    /// Of `items`, what may be refused.
    offered: usize,
    bytes: usize,
    small_bytes: usize,
    dropped: u64,
    sleeper: Option<Waker>,
}

impl Inbox {
    pub(crate) fn new(most_bytes: usize) -> Self {
        Self { state: Mutex::default(), most_bytes }
    }

    pub(crate) fn deliver(&self, from: Peer, message: Message, bytes: usize) {
        self.offer(InboxItem::Input(Input::Message { from, message }), bytes);
    }

    /// False if the inbox is full.
    pub(crate) fn offer(&self, mail: InboxItem, bytes: usize) -> bool {
        let mut state = self.state();
        let is_small = bytes < cost::HEAVY;
        let has_room =
            state.bytes < self.most_bytes || (is_small && state.small_bytes < self.most_bytes / 4);
        if state.offered >= MESSAGES || !has_room {
            state.dropped += 1;
            return false;
        }
        state.offered += 1;
        state.bytes += bytes;
        state.small_bytes += if is_small { bytes } else { 0 };
        add(state, mail);
        true
    }

    /// For mail that must not be lost, and whose sender bounds it.
    pub(crate) fn put(&self, mail: InboxItem) {
        add(self.state(), mail);
    }

    /// Swaps the mail with an empty list, so that neither side allocates.
    pub(crate) fn take(&self, empty: &mut Vec<InboxItem>) {
        let mut state = self.state();
        (state.offered, state.bytes, state.small_bytes) = (0, 0, 0);
        std::mem::swap(&mut state.items, empty);
    }

    /// Waits until there is mail.
    pub(crate) async fn arrival(&self) {
        poll_fn(|context| {
            let mut state = self.state();
            if !state.items.is_empty() {
                return Poll::Ready(());
            }
            state.sleeper = Some(context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    pub(crate) fn depth(&self) -> usize {
        self.state().items.len()
    }

    pub(crate) fn dropped(&self) -> u64 {
        self.state().dropped
    }

    fn state(&self) -> MutexGuard<'_, InboxState> {
        self.state.lock().expect("a panic stops the process")
    }
}

fn add(mut state: MutexGuard<'_, InboxState>, mail: InboxItem) {
    state.items.push(mail);
    let sleeper = state.sleeper.take();
    drop(state);
    if let Some(sleeper) = sleeper {
        sleeper.wake();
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
