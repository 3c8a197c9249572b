//! A hub's part in noticing that the global log has forked.
//!
//! Hubs send each other their marks, and ignore any hub whose log differs. **A hub that differs
//! from most hubs of any region stops,** and so do its gateways. So a fork between regions stops
//! both sides, each of which may have acked what the other lacks, until an operator has emptied
//! one. A single hub that differs stops only itself. The marks' hashes take in the verdicts, so all
//! this holds too for hubs that decide one log differently.

use std::time::Duration;

use meridian_model::{Instant, Peer};
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_protocol::records::Watermark;
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Agreement, Effect, Message, RegionHealth, SendTo};
use meridian_replication::Dissenters;

use super::{Hub, hubs, stripe_replicas};

const TAPE: TapeId = TapeId::VerdictBatches;
/// How often a mark that has not changed is sent again, over a link that has not broken.
const REPEAT: Duration = Duration::from_millis(500);

/// They are saved, or a restart out of their reach would let the hub answer again.
pub(super) fn recover_dissenters(disk: &RecoveredDisk) -> Dissenters {
    Dissenters::recover(TAPE, disk)
}

impl Hub {
    pub(super) fn has_diverged(&self) -> bool {
        self.dissenters.outvote(self.cluster.lanes().len())
    }

    pub(super) fn health(&self) -> RegionHealth {
        if self.has_diverged() { RegionHealth::Diverged } else { self.health_monitor.health }
    }

    pub(super) fn announce_mark(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let Some(mark) = self.certifier.verdict_batches().mark() else { return };
        let others = hubs(&self.cluster).filter(|hub| *hub != self.me);
        for peer in others.chain(stripe_replicas(&self.cluster, self.me.region())) {
            let wants_answer = self.dissenters.contains(peer);
            let last = self.announced.remove(&peer);
            let is_routine = !wants_answer && self.links.round_trip(peer).is_some();
            let recent =
                last.filter(|(sent, at)| is_routine && *sent == mark && now - *at < REPEAT);
            if recent.is_none() {
                effects.send(peer, Message::LogMark { mark, wants_answer });
            }
            if is_routine {
                self.announced.insert(peer, recent.unwrap_or((mark, now)));
            }
        }
    }

    pub(super) fn on_mark(
        &mut self,
        from: Peer,
        mark: Watermark,
        wants_answer: bool,
        effects: &mut Vec<Effect>,
    ) {
        let agreement = self.compare(mark);
        if wants_answer || agreement == Agreement::Different {
            effects.send(from, Message::MarkChecked(mark, agreement));
        }
        self.note_agreement(from, agreement);
    }

    pub(super) fn on_mark_checked(&mut self, from: Peer, mark: Watermark, agreement: Agreement) {
        // The mark may be from before this hub's folder was emptied.
        if self.compare(mark) == Agreement::Same {
            self.note_agreement(from, agreement);
        }
    }

    fn compare(&self, mark: Watermark) -> Agreement {
        self.certifier.verdict_batches().compare_with(&self.certifier.history, mark)
    }

    fn note_agreement(&mut self, peer: Peer, agreement: Agreement) {
        if matches!(peer, Peer::Hub { .. }) && self.dissenters.note(peer, agreement) {
            self.dissenters.save(TAPE, &mut self.disk);
        }
    }

    /// All that a stopped hub does. To the rest of it, this is a pause.
    pub(super) fn tick_diverged(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        if now >= self.next_heartbeat {
            self.next_heartbeat = now.next_beat(HEARTBEAT);
            self.announce_mark(now, effects);
            if let Some(mut stage) = self.stage.home.take() {
                let metadata = self.region_metadata(now, stage.subscribers.revision);
                stage.subscribers.announce(metadata, effects);
                self.stage.home = Some(stage);
            }
        }
        self.disk.flush(now, effects);
    }
}
