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
pub(crate) struct PeerLink {
    /// When the latest ping from the other end was sent, by its clock; and when it came.
    ping: Option<(Instant, Instant)>,
    /// Since the link was last broken.
    samples: VecDeque<Duration>,
    echoed: Instant,
    /// As of the last heartbeat.
    round_trip: Option<Duration>,
    /// The round trip of the [detour](crate::Router) that is used in its place.
    detour: Option<Duration>,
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

    /// Returns whether it is the latest from that peer.
    pub fn on_ping(&mut self, now: Instant, from: Peer, ping: &PeerPing) -> bool {
        self.links.get_mut(&from).is_some_and(|link| link.on_ping(now, ping))
    }

    /// Returns the ping that each peer must now be sent.
    pub fn heartbeat(&mut self, now: Instant) -> Vec<(Peer, PeerPing)> {
        let mut pings = Vec::with_capacity(self.links.len());
        for (peer, link) in &mut self.links {
            link.round_trip = link.measure(now);
            pings.push((*peer, link.ping(now)));
        }
        pings
    }

    /// By the way that messages take. `None` if there is none that works.
    pub fn round_trip(&self, peer: Peer) -> Option<Duration> {
        let by_link = || self.links.get(&peer).and_then(|link| link.detour.or(link.round_trip));
        if peer == self.me { Some(Duration::ZERO) } else { by_link() }
    }

    /// Whether a [detour](crate::Router) is used in place of the link.
    pub fn is_relayed(&self, peer: Peer) -> bool {
        self.links.get(&peer).is_some_and(|link| link.detour.is_some())
    }

    pub(crate) fn direct(&self, peer: Peer) -> Option<Duration> {
        self.links.get(&peer)?.round_trip
    }

    pub fn set_detour(&mut self, peer: Peer, round_trip: Option<Duration>) {
        let round_trip = round_trip.map(|it| it.min(LONGEST));
        self.links.entry(peer).and_modify(|link| link.detour = round_trip);
    }

    pub(crate) fn me(&self) -> Peer {
        self.me
    }

    pub(crate) fn peers(&self) -> impl Iterator<Item = Peer> {
        self.links.keys().copied()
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
    /// Returns whether it is the latest.
    pub(crate) fn on_ping(&mut self, now: Instant, ping: &PeerPing) -> bool {
        if self.fresh_ping(now).is_some_and(|(sent, _)| ping.sent <= sent) {
            return false;
        }
        self.ping = Some((ping.sent, now));
        if let Some(echo) = ping.echo {
            self.samples.truncate(if now - self.echoed < BROKEN { SAMPLES - 1 } else { 0 });
            self.samples.push_front((now - echo).min(LONGEST));
            self.echoed = now;
        }
        true
    }

    pub(crate) fn ping(&self, now: Instant) -> PeerPing {
        let echo = self.fresh_ping(now).map(|(sent, came)| sent + (now - came));
        PeerPing { sent: now, echo, ..PeerPing::default() }
    }

    /// The round trip, unless the link is broken.
    pub(crate) fn measure(&self, now: Instant) -> Option<Duration> {
        // A lone echo may have been delayed since before a break.
        let is_working = now - self.echoed < BROKEN && self.samples.len() > 1;
        self.samples.iter().copied().min().filter(|_| is_working)
    }

    /// Whether pings are arriving, with or without an echo.
    pub(crate) fn is_heard(&self, now: Instant) -> bool {
        self.ping.is_some_and(|(_, came)| now - came < BROKEN)
    }

    fn fresh_ping(&self, now: Instant) -> Option<(Instant, Instant)> {
        self.ping.filter(|(_, came)| now - *came < HEARTBEAT * 3 / 2)
    }
}
