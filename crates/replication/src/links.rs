//! A failure detector: which peers a role can reach, and the round trip to each.
//!
//! Every heartbeat each end pings the other, and echoes the last ping that it received. So a link
//! counts as working only while it works both ways. Echoes arrive in a steady stream however long
//! the round trip is, so a fixed timeout detects a break.
//!
//! Pings wait for the role's thread at both ends, so a busy role finds every round trip long. That
//! is right for timeouts. To place leaders, use [`LinkMonitor::distance`], or they would flee from
//! the load, and take it along.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meridian_model::{Instant, Peer, Region};
use meridian_protocol::PeerPing;
use meridian_protocol::timing::{FAILURE_TIMEOUT, HEARTBEAT};

/// A link whose echoes have stopped for this long is broken.
const BROKEN: Duration = Duration::from_millis(400);
/// A ping is echoed for this long after it came. The echo adds the time that it was held.
const LONGEST_HOLD: Duration = Duration::from_millis(HEARTBEAT.as_millis() as u64 * 3 / 2);
/// A round trip is the least of this many samples, which leaves out brief queues.
const SAMPLES: usize = 4;
/// A distance is the least round trip of the last one or two of these periods.
const DISTANCE_PERIOD: Duration = Duration::from_secs(5);
/// The most of a round trip that is put down to busy threads. A ping waits for about three turns,
/// and a leader whose turns are any longer than this allows is replaced for its silence.
const BUSY_THREADS: Duration = FAILURE_TIMEOUT.saturating_mul(3);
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
    /// The least round trip in the last period and in this one, and when this one ends.
    least: [Option<Duration>; 2],
    period_ends: Instant,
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
            link.update_least(now);
            pings.push((*peer, link.ping(now)));
        }
        pings
    }

    /// By the way that messages take. `None` if there is none that works.
    pub fn round_trip(&self, peer: Peer) -> Option<Duration> {
        let by_link = || self.links.get(&peer).and_then(|link| link.detour.or(link.round_trip));
        if peer == self.me { Some(Duration::ZERO) } else { by_link() }
    }

    /// The round trip, without what busy threads may have added to it lately.
    pub fn distance(&self, peer: Peer) -> Option<Duration> {
        let round_trip = self.round_trip(peer)?;
        let link = self.links.get(&peer).filter(|link| link.detour.is_none());
        let least =
            link.iter().flat_map(|link| link.least).flatten().fold(round_trip, Duration::min);
        Some(least.max(round_trip.saturating_sub(BUSY_THREADS)))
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

    /// The [distance](Self::distance) to a majority of `peers`, if one can be reached.
    pub fn to_majority_of(&self, peers: impl Iterator<Item = Peer>) -> Option<Duration> {
        let mut distances: Vec<_> = peers.map(|peer| self.distance(peer)).collect();
        distances.sort_unstable_by_key(|distance| distance.unwrap_or(Duration::MAX));
        *distances.get(distances.len() / 2)?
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
        // Each process's clock starts near zero, so an echo from the future was meant for an earlier
        // one. Taken for a round trip of zero, it would draw the lead here.
        if let Some(echo) = ping.echo.filter(|echo| *echo < now + LONGEST_HOLD) {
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

    fn update_least(&mut self, now: Instant) {
        if now >= self.period_ends {
            (self.least, self.period_ends) = ([self.least[1], None], now + DISTANCE_PERIOD);
        }
        self.least[1] = self.least[1].into_iter().chain(self.round_trip).min();
    }

    /// Whether pings are arriving, with or without an echo.
    pub(crate) fn is_heard(&self, now: Instant) -> bool {
        self.ping.is_some_and(|(_, came)| now - came < BROKEN)
    }

    fn fresh_ping(&self, now: Instant) -> Option<(Instant, Instant)> {
        self.ping.filter(|(_, came)| now - *came < LONGEST_HOLD)
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::Lane;

    use super::*;

    const ME: Peer = Peer::Hub { region: Region(0), lane: Lane(0) };
    const PEER: Peer = Peer::Hub { region: Region(1), lane: Lane(0) };
    const ROUND_TRIP: Duration = Duration::from_millis(80);

    /// A second of heartbeats, from `start` on, in which the peer echoes what `echo` gives.
    fn distance_after(
        links: &mut LinkMonitor,
        start: Duration,
        echo: impl Fn(Instant) -> Instant,
    ) -> Option<Duration> {
        for now in (0..10).map(|beat| Instant::ZERO + start + HEARTBEAT * beat) {
            let ping = PeerPing { sent: now, echo: Some(echo(now)), ..PeerPing::default() };
            links.on_ping(now, PEER, &ping);
            links.heartbeat(now);
        }
        links.distance(PEER)
    }

    #[test]
    fn echoes_of_an_earlier_process_do_not_make_a_peer_look_near() {
        let (mut links, second) = (LinkMonitor::new(ME, [PEER].into_iter()), 10 * HEARTBEAT);
        assert_eq!(distance_after(&mut links, second, |now| now + 60 * second), None);
        let measured = distance_after(&mut links, 2 * second, |now| {
            Instant::ZERO + (now - Instant::ZERO - ROUND_TRIP)
        });
        assert_eq!(measured, Some(ROUND_TRIP));
    }

    #[test]
    fn a_neighbour_whose_clock_races_stays_in_reach() {
        let mut links = LinkMonitor::new(ME, [PEER].into_iter());
        let measured = distance_after(&mut links, HEARTBEAT, |now| now + HEARTBEAT);
        assert_eq!(measured, Some(Duration::ZERO));
    }
}
