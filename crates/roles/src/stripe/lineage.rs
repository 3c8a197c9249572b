//! A stripe replica's part in keeping a forked log at home: see [`meridian_protocol::Lineage`].
//!
//! Until it is checked it sends no batch abroad, and takes no share from there. The share might name
//! batches under whose numbers it has others.

use meridian_model::{Instant, Peer};
use meridian_protocol::disk::TapeId;
use meridian_protocol::{Boot, Effect, SendTo};

use super::StripeReplica;

impl StripeReplica {
    /// Whether tapes may pass between the two.
    pub(super) fn deals_with(&self, peer: Peer) -> bool {
        peer.region() == self.me.region() || self.batches.log.group.is_checked()
    }

    pub(super) fn compare(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let abroad = self.abroad();
        self.batches.log.group.compare(now, abroad, true, effects);
    }

    pub(super) fn on_compare(
        &self,
        from: Peer,
        tape: TapeId,
        boot: Boot,
        effects: &mut Vec<Effect>,
    ) {
        if let Some(mirror) = self.batches.mirrors.iter().flatten().find(|it| it.tape.id() == tape)
        {
            effects.send(from, mirror.likeness(boot));
        }
    }
}
