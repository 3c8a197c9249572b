//! A stripe replica's part in keeping a forked log at home: see [`meridian_protocol::ForkCheck`].
//!
//! Until it is checked it sends no batch abroad, and takes no share from there. The share might name
//! batches under whose numbers it has others.

use meridian_model::{Instant, Peer};
use meridian_protocol::disk::TapeId;
use meridian_protocol::{BootId, Effect, SendTo};

use super::StripeReplica;

impl StripeReplica {
    /// Whether tapes may pass between the two.
    pub(super) fn may_talk_to(&self, peer: Peer) -> bool {
        peer.region() == self.me.region() || self.batches.log.group.is_checked()
    }

    pub(super) fn compare_tails(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let remote = self.remote_replicas();
        self.batches.log.group.compare_tails(now, remote, true, effects);
    }

    pub(super) fn on_tail_digest_request(
        &self,
        from: Peer,
        tape: TapeId,
        boot: BootId,
        effects: &mut Vec<Effect>,
    ) {
        if let Some(mirror) = self.batches.mirrors.iter().flatten().find(|it| it.tape.id() == tape)
        {
            effects.send(from, mirror.tail_digest(boot));
        }
    }
}
