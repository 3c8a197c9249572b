//! Grants turns on hot fields. Every hub tracks the wait queues, but only the sequencer's leader
//! signals.

use std::collections::BTreeMap;

use meridian_certifier::Submitted;
use meridian_model::{Instant, Peer};
use meridian_protocol::{DiskPressure, Effect, Message, Premise, SendTo, Submission};

use super::Hub;
use super::verdict_stage::VerdictStage;

impl Hub {
    /// Returns those that the sequencer may have now. A proposal with a turn claim goes through the stage,
    /// and is held while that is lent.
    pub(super) fn extend_chains(
        &mut self,
        now: Instant,
        (from, premise): (Peer, Premise),
        mut submissions: Vec<Submission>,
    ) -> Vec<Submission> {
        if self.logs.sequencer.group.leader() != Some(self.me) {
            return submissions;
        }
        let Some(stage) = &mut self.stage.home else {
            return self
                .stage
                .hold((from, premise), submissions, |it| it.caller.turn_claim.is_some());
        };
        let has_claim = |it: &mut Submission| matches!(it, Submission::Proposal(it) if it.caller.turn_claim.is_some());
        for submission in submissions.extract_if(.., has_claim) {
            if let Submission::Proposal(proposal) = submission {
                stage.turns.on_proposal(now, Submitted { from, premise, proposal });
            }
        }
        submissions
    }

    /// Gives the sequencer the proposals that the stage has passed. Each is treated as if it had only
    /// just come.
    pub(super) fn submit_claims(&mut self, effects: &mut Vec<Effect>) {
        let passed = self.stage.home.as_mut().map(|stage| stage.turns.take_proposals());
        for Submitted { from, premise, proposal } in passed.into_iter().flatten() {
            if self.holds_true(premise) {
                let full = self.disk_pressure() != DiskPressure::Normal;
                self.logs.sequencer.submit(
                    from,
                    vec![Submission::Proposal(proposal)],
                    full,
                    effects,
                );
            }
        }
    }
}

impl VerdictStage {
    pub(super) fn send_turn_signals(
        &mut self,
        now: Instant,
        leads: bool,
        effects: &mut Vec<Effect>,
    ) {
        let pauses = self.turns.take_pauses();
        if !pauses.is_empty() && leads {
            self.subscribers.all().for_each(|it| effects.send(it, Message::Pauses(pauses.clone())));
        }
        let signals = self.turns.tick(now).into_iter().filter(|_| leads);
        let mut by_gateway: BTreeMap<u16, Vec<_>> = BTreeMap::new();
        for (gateway, id, signal) in signals {
            by_gateway.entry(gateway).or_default().push((id, signal));
        }
        for (number, signals) in by_gateway {
            if self.subscribers.has(number) {
                let gateway = Peer::Gateway { region: self.me.region(), number };
                effects.send(gateway, Message::TurnSignals(signals, self.certified.head().point()));
            }
        }
    }

    pub(super) fn announce_hot_fields(
        &mut self,
        now: Instant,
        leads: bool,
        effects: &mut Vec<Effect>,
    ) {
        let fields = self.turns.review(now);
        if leads && !fields.is_empty() {
            for gateway in self.subscribers.transacting(now) {
                effects.send(gateway, Message::HotFields(fields.clone()));
            }
        }
    }
}
