//! Sends seeding's messages by way of the stripe, while a sibling abroad cannot be reached directly.
//!
//! A stripe's replicas find a way between two regions over any one link. The recipient picks a lane,
//! and the donor answers by the same, so a transfer's messages keep their order. The direct link is
//! probed meanwhile, since chunks should not share the way of the stripe's batches for long.

use std::collections::BTreeMap;

use meridian_model::{Instant, Peer};
use meridian_protocol::{Effect, Message, RelayedSeed, SeedMessage, SendTo};

/// Names no transfer, in a probe of the direct link.
const DIRECT_PROBE: u64 = u64::MAX;

pub(super) struct SeedRoutes {
    me: Peer,
    /// The stripe's replicas in this region.
    relays: Vec<Peer>,
    /// The donors that have been silent since they were last heard directly, and how often.
    silences: BTreeMap<Peer, usize>,
    /// Each recipient's last transfer that came by a relay, and that relay.
    relayed: BTreeMap<Peer, (u64, Peer)>,
}

fn is_request(message: &SeedMessage) -> bool {
    matches!(message, SeedMessage::Pull { .. } | SeedMessage::Probe { .. })
}

impl SeedRoutes {
    pub(super) fn new(me: Peer, relays: Vec<Peer>) -> Self {
        Self { me, relays, silences: BTreeMap::new(), relayed: BTreeMap::new() }
    }

    /// It will be asked by the next lane.
    pub(super) fn note_silent(&mut self, donor: Peer) {
        if donor.region() != self.me.region() {
            *self.silences.entry(donor).or_default() += 1;
        }
    }

    pub(super) fn is_relay(&self, peer: Peer) -> bool {
        self.relays.contains(&peer)
    }

    /// Sees every message from a sibling.
    pub(super) fn heard(&mut self, from: Peer, via: Option<Peer>, message: &SeedMessage) {
        let transfer = message.transfer();
        match (via, is_request(message)) {
            (Some(relay), true) => _ = self.relayed.insert(from, (transfer, relay)),
            (None, true) => self.relayed.retain(|peer, it| (*peer, it.0) != (from, transfer)),
            (None, false) => _ = self.silences.remove(&from),
            (Some(_), false) => {}
        }
    }

    /// Call it every heartbeat of a seeding.
    pub(super) fn probe(&self, now: Instant, effects: &mut Vec<Effect>) {
        for donor in self.silences.keys() {
            let probe = SeedMessage::Probe { transfer: DIRECT_PROBE, sent: now };
            effects.send(*donor, Message::Seeding(probe));
        }
    }

    pub(super) fn reroute(&self, effects: &mut [Effect]) {
        for effect in effects {
            if let Effect::Send { to, message: Message::Seeding(message) } = effect
                && let Some(relay) = self.relay_for(*to, message)
            {
                let relayed = RelayedSeed { from: self.me, to: *to, message: message.clone() };
                *effect = Effect::Send { to: relay, message: Message::RelayedSeed(relayed.into()) };
            }
        }
    }

    fn relay_for(&self, to: Peer, message: &SeedMessage) -> Option<Peer> {
        let transfer = message.transfer();
        if is_request(message) {
            let silences = self.silences.get(&to).filter(|_| transfer != DIRECT_PROBE)?;
            Some(self.relays[silences % self.relays.len()])
        } else {
            self.relayed.get(&to).filter(|it| it.0 == transfer).map(|it| it.1)
        }
    }
}
