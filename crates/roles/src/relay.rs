//! Relays a gateway's requests through another replica, to a leader that it cannot reach directly.
//!
//! Moving the leader would not do: two gateways may each reach replicas that the other cannot. The
//! gateway picks the route, and the leader answers by the route of the latest request.

use std::collections::BTreeMap;
use std::sync::Arc;

use meridian_model::{Cluster, Lane, Peer, codec};
use meridian_protocol::RelayHop::{From, To};
use meridian_protocol::{Effect, Message, RelayedSeed, SendTo};

#[derive(Debug)]
pub(crate) struct RelayRouter {
    pub(crate) cluster: Arc<Cluster>,
    me: Peer,
    /// The gateways whose last request came through another replica, and its lane.
    detours: BTreeMap<Peer, Lane>,
}

impl RelayRouter {
    pub(crate) fn new(cluster: Arc<Cluster>, me: Peer) -> Self {
        Self { cluster, me, detours: BTreeMap::new() }
    }

    /// Sees every message first. Returns any that the role should handle, with its true sender.
    pub(crate) fn receive(
        &mut self,
        from: Peer,
        message: Message,
        effects: &mut Vec<Effect>,
    ) -> Option<(Peer, Message)> {
        let me = self.me;
        let is_fellow =
            |peer: Peer| peer != me && peer.lane().map(|it| me.in_lane(it)) == Some(peer);
        let is_gateway =
            |peer: Peer| matches!(peer, Peer::Gateway { region, .. } if region == me.region());
        let (gateway, message, via) = match message {
            Message::Relay(To(end) | From(end), _) if !self.cluster.has(end) => return None,
            Message::Relay(To(to), body) => {
                if (is_gateway(from) && is_fellow(to)) || (is_fellow(from) && is_gateway(to)) {
                    effects.send(to, Message::Relay(From(from), body));
                }
                return None;
            }
            Message::Relay(From(gateway), body) if is_fellow(from) && is_gateway(gateway) => {
                (gateway, codec::decode(&body).ok()?, from.lane())
            }
            message if is_gateway(from) => (from, message, None),
            message => return Some((from, message)),
        };
        match (&message, via) {
            (Message::RouteProbe(_), _) => {
                effects.push(message.sent_to(gateway, via.map(|lane| me.in_lane(lane))));
                return None;
            }
            (Message::Append { .. } | Message::Submit(..), Some(lane)) => {
                self.detours.insert(gateway, lane);
            }
            (Message::Append { .. } | Message::Submit(..), None) => {
                _ = self.detours.remove(&gateway)
            }
            _ => {}
        }
        Some((gateway, message))
    }

    /// Whether this gateway's last request came through another replica.
    pub(crate) fn is_detoured(&self, gateway: Peer) -> bool {
        self.detours.contains_key(&gateway)
    }

    /// Sends the answers among `effects` back by the route that their requests took.
    pub(crate) fn reroute(&self, effects: &mut [Effect]) {
        if self.detours.is_empty() {
            return;
        }
        for effect in effects {
            if let Effect::Send { to, message } = effect
                && let Message::Appended(..) | Message::BarrierPassed(..) | Message::Refused(..) =
                    message
                && let Some(lane) = self.detours.get(to)
            {
                *effect = message.clone().sent_to(*to, Some(self.me.in_lane(*lane)));
            }
        }
    }
}

/// Where a stripe replica passes on what a store has sent for a sibling abroad: to its twin there,
/// which passes it to that sibling.
pub(crate) fn next_hop(
    cluster: &Cluster,
    me: Peer,
    sender: Peer,
    &RelayedSeed { from, to, .. }: &RelayedSeed,
) -> Option<Peer> {
    let Peer::Stripe { region: home, stripe, lane } = me else { return None };
    let twin = |store: Peer| Peer::Stripe { region: store.region(), stripe, lane };
    if !cluster.may_seed(from, to) || from.region() == to.region() {
        None
    } else if from.region() == home {
        (sender == from).then(|| twin(to))
    } else {
        (sender == twin(from) && to.region() == home).then_some(to)
    }
}
