//! Finds a route to each leader: direct, or else through another replica of its group.
//!
//! A gateway has too many leaders to ping. It probes one only when a request has gone unanswered
//! for a while: first directly, and then by every route at once. The first to answer wins, however
//! long it has taken.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Cluster, Instant, Lane, Peer};
use meridian_protocol::{Effect, Message};

/// A route that has answered is not probed again for this long.
const TRUSTED_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct LeaderRoute {
    via: Option<Lane>,
    /// Answers to earlier probes are ignored.
    probing_since: Option<Instant>,
    trusted_until: Instant,
}

#[derive(Debug)]
pub(super) struct LeaderRoutes {
    lanes: Vec<Lane>,
    /// By leader. One that is not here is sent to directly.
    routes: BTreeMap<Peer, LeaderRoute>,
}

impl LeaderRoutes {
    pub(super) fn new(cluster: &Cluster) -> Self {
        Self { lanes: cluster.lanes().collect(), routes: BTreeMap::new() }
    }

    pub(super) fn send(&self, leader: Peer, message: Message, effects: &mut Vec<Effect>) {
        let via = self.routes.get(&leader).and_then(|route| route.via);
        effects.push(message.sent_to(leader, via.map(|lane| leader.in_lane(lane))));
    }

    /// Call it every heartbeat for each present leader, with whether it has kept a request waiting.
    pub(super) fn tick(&mut self, now: Instant, leader: Peer, late: bool, out: &mut Vec<Effect>) {
        let route = self.routes.entry(leader).or_default();
        // A detour is dropped as soon as the direct route works again.
        if now < route.trusted_until || !(late || route.via.is_some()) {
            route.probing_since = None;
            return;
        }
        out.push(Message::RouteProbe(now).sent_to(leader, None));
        if *route.probing_since.get_or_insert(now) < now {
            let others = self.lanes.iter().map(|lane| leader.in_lane(*lane));
            let probe = |via| Message::RouteProbe(now).sent_to(leader, Some(via));
            out.extend(others.filter(|via| *via != leader).map(probe));
        }
    }

    /// Handles the echo of a probe. Returns whether the route to `leader` has changed.
    pub(super) fn on_probe(
        &mut self,
        now: Instant,
        (leader, via): (Peer, Option<Lane>),
        sent: Instant,
    ) -> bool {
        let is_asked = |it: &&mut LeaderRoute| it.probing_since.is_some_and(|since| since <= sent);
        let Some(route) = self.routes.get_mut(&leader).filter(is_asked) else { return false };
        let has_changed = route.via != via;
        *route = LeaderRoute { via, probing_since: None, trusted_until: now + TRUSTED_FOR };
        has_changed
    }
}
