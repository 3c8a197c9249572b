//! A failure detector: which peers a role can reach, and the round trip to each.
//!
//! Every heartbeat each end pings the other, and echoes the last ping that it received. So a link
//! counts as working only while it works both ways. Echoes arrive in a steady stream however long
//! the round trip is, so a fixed timeout detects a break.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meridian_model::{Instant, Peer, Region};
use meridian_protocol::PeerPing;
use meridian_protocol::timing::HEARTBEAT;

/// A link whose echoes have stopped for this long is broken.
const BROKEN: Duration = Duration::from_millis(400);
/// A round trip is the least of this many samples, which leaves out queueing.
const SAMPLES: usize = 4;
/// No timeout is stretched by more than this.
const LONGEST: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
struct PeerLink {
    /// When the latest ping from the other end was sent, by its clock; and when it came.
    ping: Option<(Instant, Instant)>,
    /// Since the link was last broken.
    samples: VecDeque<Duration>,
    echoed: Instant,
    /// As of the last heartbeat.
    round_trip: Option<Duration>,
}

#[derive(Debug)]
pub struct LinkMonitor {
    me: Peer,
    links: BTreeMap<Peer, PeerLink>,
}

impl LinkMonitor {
    /// Each of `peers` must have a link back.
    pub fn new(me: Peer, peers: impl Iterator<Item = Peer>) -> Self {
        let others = peers.filter(|peer| *peer != me);
        Self { me, links: others.map(|peer| (peer, PeerLink::default())).collect() }
    }

    pub fn on_ping(&mut self, now: Instant, from: Peer, ping: PeerPing) {
        let Some(link) = self.links.get_mut(&from) else { return };
        if link.fresh_ping(now).is_some_and(|(sent, _)| ping.sent <= sent) {
            return;
        }
        link.ping = Some((ping.sent, now));
        if let Some(echo) = ping.echo {
            link.samples.truncate(if now - link.echoed < BROKEN { SAMPLES - 1 } else { 0 });
            link.samples.push_front((now - echo).min(LONGEST));
            link.echoed = now;
        }
    }

    /// Returns the ping that each peer must now be sent.
    pub fn heartbeat(&mut self, now: Instant) -> Vec<(Peer, PeerPing)> {
        let mut pings = Vec::with_capacity(self.links.len());
        for (peer, link) in &mut self.links {
            // A lone echo may have been delayed since before a break.
            let is_working = now - link.echoed < BROKEN && link.samples.len() > 1;
            link.round_trip = link.samples.iter().copied().min().filter(|_| is_working);
            let echo = link.fresh_ping(now).map(|(sent, came)| sent + (now - came));
            pings.push((*peer, PeerPing { sent: now, echo }));
        }
        pings
    }

    /// `None` if the link is broken, or there is none.
    pub fn round_trip(&self, peer: Peer) -> Option<Duration> {
        if peer == self.me { Some(Duration::ZERO) } else { self.links.get(&peer)?.round_trip }
    }

    /// How long it takes to hear back from a majority of `peers`, if one can be reached.
    pub fn to_majority_of(&self, peers: impl Iterator<Item = Peer>) -> Option<Duration> {
        let mut round_trips: Vec<_> = peers.map(|peer| self.round_trip(peer)).collect();
        round_trips.sort_unstable_by_key(|round_trip| round_trip.unwrap_or(Duration::MAX));
        *round_trips.get(round_trips.len() / 2)?
    }

    /// Whether some of these `others` in `region` can be reached, and most of them in no other.
    pub(crate) fn reaches_only(
        &self,
        region: Region,
        others: impl Iterator<Item = Peer> + Clone,
    ) -> bool {
        let all = others.chain([self.me]);
        let within = |region| all.clone().filter(move |peer| peer.region() == region);
        let mut elsewhere = all.clone().map(Peer::region).filter(|it| *it != region);
        within(region).any(|peer| self.round_trip(peer).is_some())
            && elsewhere.all(|it| self.to_majority_of(within(it)).is_none())
    }
}

impl PeerLink {
    fn fresh_ping(&self, now: Instant) -> Option<(Instant, Instant)> {
        self.ping.filter(|(_, came)| now - *came < HEARTBEAT * 3 / 2)
    }
}
