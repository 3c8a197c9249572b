//! Lets the calls on a link ask whether its gateway is running. They share one ping, and any bytes
//! from the gateway count as its answer.

use std::task::Waker;
use std::time::Duration;

use meridian_api::frames;

use super::GatewayLink;
use crate::lock;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum PingState {
    #[default]
    None,
    Sent,
    /// It is still unanswered, and the client has moved to another gateway.
    Abandoned,
}

/// How a probe ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PingResult {
    Answered,
    Abandoned,
}

impl GatewayLink {
    /// Starts a probe. Returns false if one is in progress already.
    pub(crate) fn ping(&self) -> bool {
        let mut state = lock(&self.shared.state);
        if state.probe != PingState::None {
            return false;
        }
        (state.probe, state.batch_delay) = (PingState::Sent, Duration::ZERO);
        frames::put_ping(&mut state.outgoing);
        let driver = state.driver.take();
        drop(state);
        driver.into_iter().for_each(Waker::wake);
        true
    }

    /// Waits for the probe to end.
    pub(crate) async fn probe_result(&self) -> PingResult {
        let ended = self.shared.probe_result.notified();
        if lock(&self.shared.state).probe == PingState::Sent {
            ended.await;
        }
        if lock(&self.shared.state).probe == PingState::Abandoned {
            PingResult::Abandoned
        } else {
            PingResult::Answered
        }
    }

    /// Ends the probe, unless the gateway has just answered. The link stays open for the calls that
    /// still wait on it.
    pub(crate) fn abandon(&self) {
        let mut state = lock(&self.shared.state);
        if state.probe == PingState::Sent {
            state.probe = PingState::Abandoned;
            drop(state);
            self.shared.probe_result.notify_waiters();
        }
    }
}
