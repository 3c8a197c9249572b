//! What a hub does when a region's log is closed.
//!
//! It learns of that from its own judge, or sooner from another hub: a judge that lacks the new
//! epoch's blocks could not rule its way to anything later.

use meridian_model::{BlockNumber, Instant};
use meridian_protocol::records::Closing;
use meridian_protocol::{Effect, Message, SendTo};

use super::health::Vitals;
use super::{Hub, hubs, stripe_replicas};

impl Hub {
    pub(super) fn learn_closings(&mut self, now: Instant, closings: Vec<Closing>) {
        if closings.len() > self.closings.len() {
            closings.iter().for_each(|closing| self.close(now, closing));
            self.closings = closings;
            self.next_heartbeat = now;
        }
    }

    pub(super) fn learn_own_closings(&mut self, now: Instant) {
        if self.court.closings().len() > self.closings.len() {
            self.learn_closings(now, self.court.closings().to_vec());
        }
    }

    pub(super) fn tell_closings(&self, effects: &mut Vec<Effect>) {
        if !self.closings.is_empty() {
            let others = hubs(&self.cluster).filter(|hub| *hub != self.me);
            for peer in others.chain(stripe_replicas(&self.cluster, self.me.region())) {
                effects.send(peer, Message::Closings(self.closings.clone()));
            }
        }
    }

    fn close(&mut self, now: Instant, closing: &Closing) {
        let (log, logs) = (closing.last.origin, &mut self.logs);
        if !self.cluster.regions().any(|region| logs.origin(region) == log) {
            return;
        }
        let ready: &mut BlockNumber = &mut logs.ready[log.region.index()];
        *ready = closing.last.number.min(*ready);
        if let Some(mirror) = &mut logs.mirrors[log.region.index()] {
            mirror.succeed(log.next().epoch, closing.last.number.into(), &mut self.disk);
        } else {
            logs.sequencer.succeed(closing, now, &mut self.disk);
            logs.publisher.retarget(logs.own_tape());
            // What it knew of its health was measured in the old log's blocks.
            self.vitals = Vitals::new(now);
            self.lane.forget_holdings();
        }
    }
}
