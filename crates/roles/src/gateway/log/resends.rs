//! Sends requests again in portions, each only once the leader has read the one before.
//!
//! A leader reads all that has reached it in one turn, and is silent meanwhile. If every gateway sent
//! a new one everything that was pending, a long queue would depose each leader in turn.
//!
//! A leader echoes a probe when it comes to it, so one that follows a portion shows that the portion
//! has been read. See journal/bugs/resends-depose-each-leader.md.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Instant, Peer};

/// What a leader may have to read of resends, from all gateways together. It is more than the
/// requests that gather in a failover at the peak, and takes tens of milliseconds.
const UNREAD_BYTES: usize = 8 << 20;
/// The least that a request counts for.
const REQUEST_BYTES: usize = 1 << 10;
/// A portion's probe is taken to be lost after this long.
const ECHO_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Debug)]
struct Portion {
    began: Instant,
    bytes: usize,
    /// When a probe was sent behind it.
    probed: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct ResendPortions {
    portion_bytes: usize,
    /// By leader.
    unread: BTreeMap<Peer, Portion>,
}

impl ResendPortions {
    pub(super) fn among(gateways: usize) -> Self {
        Self { portion_bytes: UNREAD_BYTES / gateways.max(1), unread: BTreeMap::new() }
    }

    /// Counts these requests in the leader's portion, unless it is full. Then it returns when to ask
    /// again if no echo comes.
    pub(super) fn take(
        &mut self,
        now: Instant,
        leader: Peer,
        requests: usize,
        bytes: impl FnOnce() -> usize,
    ) -> Result<(), Instant> {
        let fresh = || Portion { began: now, bytes: 0, probed: None };
        let portion = self.unread.entry(leader).or_insert_with(fresh);
        let expires = portion.probed.unwrap_or(portion.began) + ECHO_TIMEOUT;
        if now >= expires {
            *portion = fresh();
        } else if portion.bytes >= self.portion_bytes {
            return Err(expires);
        }
        portion.bytes += bytes().max(requests * REQUEST_BYTES);
        Ok(())
    }

    /// Whether a probe must follow what has just been sent to this leader.
    pub(super) fn take_probe(&mut self, now: Instant, leader: Peer) -> bool {
        let is_due = |it: &&mut Portion| it.bytes >= self.portion_bytes && it.probed.is_none();
        self.unread.get_mut(&leader).filter(is_due).map(|it| it.probed = Some(now)).is_some()
    }

    /// Handles the echo of any probe. Returns whether it makes room for another portion.
    pub(super) fn on_echo(&mut self, leader: Peer, sent: Instant) -> bool {
        let probed = self.unread.get(&leader).and_then(|portion| portion.probed);
        probed.is_some_and(|at| at <= sent) && self.unread.remove(&leader).is_some()
    }
}
