//! Grants turns on hot fields. Every hub tracks the wait queues, but only the sequencer's leader
//! signals.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Instant, Peer};
use meridian_protocol::{Effect, Message, SendTo, Submission};

use super::Hub;

impl Hub {
    pub(super) fn extend_chains(&mut self, now: Instant, submissions: &mut [Submission]) {
        let is_coordinator = self.is_turn_coordinator();
        for submission in submissions.iter_mut().filter(|_| is_coordinator) {
            if let Submission::Proposal(proposal) = submission {
                self.turns.on_proposal(now, proposal);
            }
        }
    }

    pub(super) fn send_turn_signals(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let pauses = self.turns.take_pauses();
        if !pauses.is_empty() && self.is_turn_coordinator() {
            self.subscribers.all().for_each(|it| effects.send(it, Message::Pauses(pauses.clone())));
        }
        let signals = self.turns.tick(now).into_iter().filter(|_| self.is_turn_coordinator());
        let mut by_gateway: BTreeMap<u16, Vec<_>> = BTreeMap::new();
        for (gateway, id, signal) in signals {
            by_gateway.entry(gateway).or_default().push((id, signal));
        }
        for (number, signals) in by_gateway {
            if self.subscribers.has(number) {
                let gateway = Peer::Gateway { region: self.me.region(), number };
                effects.send(gateway, Message::TurnSignals(signals, self.certifier.head().point()));
            }
        }
    }

    pub(super) fn announce_hot_fields(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.turns.set_round_trip(self.furthest());
        let fields = self.turns.review(now);
        if self.is_turn_coordinator() && !fields.is_empty() {
            for gateway in self.subscribers.transacting(now) {
                effects.send(gateway, Message::HotFields(fields.clone()));
            }
        }
    }

    pub(super) fn announce_filling_window(&self, effects: &mut Vec<Effect>) {
        let rate = self.certifier.approached_rate(self.furthest());
        if let Some(rate) = rate.filter(|_| self.is_turn_coordinator()) {
            self.subscribers.all().for_each(|it| effects.send(it, Message::WindowFilling(rate)));
        }
    }

    fn furthest(&self) -> Duration {
        self.round_trips().flatten().max().unwrap_or_default()
    }

    fn is_turn_coordinator(&self) -> bool {
        self.logs.sequencer.group.leader() == Some(self.me)
    }
}
