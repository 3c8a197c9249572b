//! Lets the calls on a link ask whether its gateway is running. They share one ping, and anything
//! that the gateway says answers it.

use std::task::Waker;
use std::time::Duration;

use meridian_api::frames;

use super::Link;
use crate::lock;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Probe {
    #[default]
    None,
    Sent,
    /// It is still unanswered, and the client has moved to another gateway.
    Abandoned,
}

/// How a probe ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum News {
    Heard,
    Abandoned,
}

impl Link {
    /// Starts a probe. False if there is one already.
    pub(crate) fn ping(&self) -> bool {
        let mut state = lock(&self.0.state);
        if state.probe != Probe::None {
            return false;
        }
        (state.probe, state.round) = (Probe::Sent, Duration::ZERO);
        frames::put_ping(&mut state.outgoing);
        let driver = state.driver.take();
        drop(state);
        driver.into_iter().for_each(Waker::wake);
        true
    }

    /// Waits for the probe to end.
    pub(crate) async fn news(&self) -> News {
        let ended = self.0.news.notified();
        if lock(&self.0.state).probe == Probe::Sent {
            ended.await;
        }
        if lock(&self.0.state).probe == Probe::Abandoned { News::Abandoned } else { News::Heard }
    }

    /// Ends the probe, unless the gateway has just spoken. The link stays open for whoever waits on.
    pub(crate) fn abandon(&self) {
        let mut state = lock(&self.0.state);
        if state.probe == Probe::Sent {
            state.probe = Probe::Abandoned;
            drop(state);
            self.0.news.notify_waiters();
        }
    }
}
