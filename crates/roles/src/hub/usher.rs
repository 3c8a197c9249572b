//! Speaks for the hub's turns. Every hub keeps them, and only the sequencer's leader is heard.

use std::collections::BTreeMap;

use meridian_model::{Instant, Peer};
use meridian_protocol::turns::Knock;
use meridian_protocol::{Effect, Message, SendTo};

use super::Hub;

impl Hub {
    pub(super) fn on_knocks(&mut self, now: Instant, gateway: u16, knocks: Vec<Knock>) {
        for knock in knocks {
            self.turns.knock(now, gateway, knock, self.court.judge());
        }
    }

    pub(super) fn give_cues(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let cues = self.turns.tick(now).into_iter().filter(|_| self.is_usher());
        let mut by_gateway: BTreeMap<u16, Vec<_>> = BTreeMap::new();
        for (gateway, ticket, cue) in cues {
            by_gateway.entry(gateway).or_default().push((ticket, cue));
        }
        for (number, cues) in by_gateway {
            if self.listeners.gateways().any(|listener| listener == number) {
                effects.send(self.gateway(number), Message::Cues(cues));
            }
        }
    }

    pub(super) fn name_hot_fields(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let fields = self.turns.review(now);
        if self.is_usher() && !fields.is_empty() {
            for gateway in self.listeners.transacting(now) {
                effects.send(gateway, Message::Hot(fields.clone()));
            }
        }
    }

    fn is_usher(&self) -> bool {
        self.logs.sequencer.group.leader() == Some(self.me)
    }

    fn gateway(&self, number: u16) -> Peer {
        Peer::Gateway { region: self.me.region(), number }
    }
}
