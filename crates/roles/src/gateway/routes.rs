//! Finds a way to each leader: straight there, or else through another replica of its group.
//!
//! A gateway does not ping its leaders, which are many. It probes one only when a request has gone
//! unanswered for a while: first directly, and then by every way at once. The first to answer wins,
//! however long it has taken.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Cluster, Instant, Lane, Peer};
use meridian_protocol::{Effect, Message};

/// A way that has answered is not probed again for this long.
const TRUSTED_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct LeaderRoute {
    via: Option<Lane>,
    /// An answer to an earlier probe has lost its race already.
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
    pub(super) fn maintain(
        &mut self,
        now: Instant,
        leader: Peer,
        is_late: bool,
        out: &mut Vec<Effect>,
    ) {
        let route = self.routes.entry(leader).or_default();
        // A detour is left as soon as the direct way works again.
        if now < route.trusted_until || !(is_late || route.via.is_some()) {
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

    /// A probe that was `sent` then is back. Returns whether the way to `leader` has changed.
    pub(super) fn on_probe(
        &mut self,
        now: Instant,
        (leader, via): (Peer, Option<Lane>),
        sent: Instant,
    ) -> bool {
        let route = self.routes.get_mut(&leader);
        let Some(route) = route.filter(|route| route.probing_since.is_some_and(|it| it <= sent))
        else {
            return false;
        };
        let has_changed = route.via != via;
        *route = LeaderRoute { via, probing_since: None, trusted_until: now + TRUSTED_FOR };
        has_changed
    }
}
