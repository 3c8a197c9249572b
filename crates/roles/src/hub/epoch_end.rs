//! What a hub does when a region's epoch ends, because the region is being rebuilt.
//!
//! It learns of that from its own certifier, or sooner from another hub: a certifier that lacks the
//! new epoch's blocks could not certify anything later.

use meridian_model::{BlockNumber, Index, Instant, Origin, Peer};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::EpochEnd;
use meridian_protocol::{Effect, Message, SendTo};

use super::health::HealthMonitor;
use super::{Hub, hubs, stripe_replicas};

impl Hub {
    pub(super) fn learn_epoch_ends(&mut self, now: Instant, epoch_ends: Vec<EpochEnd>) {
        if epoch_ends.len() > self.epoch_ends.len() {
            epoch_ends.iter().for_each(|epoch_end| self.close(now, epoch_end));
            self.epoch_ends = epoch_ends;
            self.next_heartbeat = now;
        }
    }

    pub(super) fn learn_own_epoch_ends(&mut self, now: Instant) {
        if self.certifier.epoch_ends.len() > self.epoch_ends.len() {
            self.learn_epoch_ends(now, self.certifier.epoch_ends.clone());
        }
    }

    pub(super) fn announce_epoch_ends(&self, effects: &mut Vec<Effect>) {
        if !self.epoch_ends.is_empty() {
            let others = hubs(&self.cluster).filter(|hub| *hub != self.me);
            for peer in others.chain(stripe_replicas(&self.cluster, self.me.region())) {
                effects.send(peer, Message::EpochEnds(self.epoch_ends.clone()));
            }
        }
    }

    /// Whether `source` has dropped blocks that this hub has yet to certify, only because its region
    /// was rebuilt. It may not have their verdicts either.
    pub(super) fn has_lost(&self, source: Peer, tape: TapeId, base: Index) -> bool {
        let region = source.region().index();
        let Some(Some(mirror)) = self.logs.mirrors.get(region) else { return false };
        let log = self.logs.origin(source.region());
        let end = self.epoch_ends.iter().find(|end| end.last.origin.next() == log);
        let is_rebuilt = log != Origin::first(log.region);
        tape == mirror.tape.id()
            && base > mirror.tape.head().max(self.certifier.layout.folded[region].number.into())
            && end.map_or(is_rebuilt, |end| base <= end.last.number.into())
    }

    fn close(&mut self, now: Instant, epoch_end: &EpochEnd) {
        let (log, logs) = (epoch_end.last.origin, &mut self.logs);
        if !self.cluster.regions().any(|region| logs.origin(region) == log) {
            return;
        }
        let ready: &mut BlockNumber = &mut logs.ready[log.region.index()];
        *ready = epoch_end.last.number.min(*ready);
        if let Some(mirror) = &mut logs.mirrors[log.region.index()] {
            mirror.enter_next_epoch(log.next().epoch, epoch_end.last.number.into(), &mut self.disk);
        } else {
            logs.sequencer.enter_next_epoch(epoch_end, now, &mut self.disk);
            logs.publisher.retarget(logs.own_tape());
            // Health was measured in the old epoch's blocks.
            self.health_monitor = HealthMonitor::new(now);
            self.lane.forget_held();
        }
    }
}
