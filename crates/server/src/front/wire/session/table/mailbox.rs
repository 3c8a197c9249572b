//! The way to a row of the table for whoever does not hold the table: another thread, or the last
//! of a call's many writes to finish.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use super::row::{DecodedFrame, OutgoingMessage};
use crate::front::wire::errors::CallResult;
use crate::front::wire::session::upgrade::NewSession;
use crate::lock;

/// No two rows of a table ever have the same one.
pub(super) type RowId = usize;

pub(super) enum Delivery {
    /// With its request's tag.
    Answer(u64, CallResult),
    Pong,
    Decoded(Box<DecodedFrame>),
    Encoded(OutgoingMessage),
}

/// Each session's limit on unanswered requests bounds it, and every turn empties it.
#[derive(Default)]
pub(super) struct Mailbox(Mutex<MailboxState>);

#[derive(Default)]
struct MailboxState {
    deliveries: Vec<(RowId, Delivery)>,
    arrivals: Vec<NewSession>,
    /// The jobs that the table may yet pass on before the gateway's next turn. `None` is any number.
    credit: Option<usize>,
    /// It had run out, and has been renewed since the table last took its mail.
    has_new_credit: bool,
    /// Set only between the table's turns.
    waker: Option<Waker>,
}

impl Mailbox {
    pub(super) fn open(&self, session: NewSession) {
        self.add(|state| state.arrivals.push(session));
    }

    fn add(&self, add: impl FnOnce(&mut MailboxState)) {
        let mut state = lock(&self.0);
        add(&mut state);
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// The gateway has taken all that the table has passed on, and will take this much more in its next turn.
    pub(super) fn renew_credit(&self, jobs: usize) {
        if lock(&self.0).credit.replace(jobs) == Some(0) {
            self.add(|state| state.has_new_credit = true);
        }
    }

    /// Call it before the job is passed on, so that a turn is sure to follow.
    pub(super) fn spend_credit(&self) {
        lock(&self.0).credit.iter_mut().for_each(|jobs| *jobs = jobs.saturating_sub(1));
    }

    pub(super) fn has_credit(&self) -> bool {
        lock(&self.0).credit != Some(0)
    }

    /// Swaps the deliveries with an empty list, so that neither side allocates. Returns the
    /// sessions that have arrived.
    pub(super) fn take(&self, empty: &mut Vec<(RowId, Delivery)>) -> Vec<NewSession> {
        let mut state = lock(&self.0);
        (state.waker, state.has_new_credit) = (None, false);
        std::mem::swap(&mut state.deliveries, empty);
        std::mem::take(&mut state.arrivals)
    }

    pub(super) fn poll_filled(&self, context: &Context<'_>) -> Poll<()> {
        let mut state = lock(&self.0);
        if !state.deliveries.is_empty() || !state.arrivals.is_empty() || state.has_new_credit {
            return Poll::Ready(());
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }
}

pub(crate) struct RowAddress {
    pub(super) id: RowId,
    mailbox: Arc<Mailbox>,
    is_closed: AtomicBool,
}

impl RowAddress {
    pub(super) fn new(id: RowId, mailbox: &Arc<Mailbox>) -> Arc<Self> {
        Arc::new(Self { id, mailbox: Arc::clone(mailbox), is_closed: false.into() })
    }

    pub(crate) fn answer(&self, tag: u64, answer: CallResult) {
        self.deliver(Delivery::Answer(tag, answer));
    }

    pub(crate) fn pong(&self) {
        self.deliver(Delivery::Pong);
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    pub(crate) fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }

    pub(super) fn is_in(&self, mailbox: &Arc<Mailbox>) -> bool {
        Arc::ptr_eq(&self.mailbox, mailbox)
    }

    pub(super) fn deliver(&self, delivery: Delivery) {
        if !self.is_closed() {
            self.mailbox.add(|state| state.deliveries.push((self.id, delivery)));
        }
    }
}
