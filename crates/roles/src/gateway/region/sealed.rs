//! Finds out whether the block in a write's bookmark was ever sealed.
//!
//! The write's batch will name that block, and a sequencer that restarts without it takes itself for
//! restored. Anybody can make up a bookmark, and could so turn a power cut into a rebuild. So **the
//! gateway names only blocks that a hub or a stripe has shown it.** Its own acks show most of them.
//! For a bookmark from another gateway it asks the hubs.

use meridian_model::{Instant, Peer, SealedBlock};
use meridian_protocol::timing::BEAT;
use meridian_protocol::{Effect, Message, SendTo};

#[derive(Default)]
pub(super) struct SealedBlocks {
    /// The latest of each generation.
    shown: Vec<SealedBlock>,
    /// Some call has found its block missing since the hubs were last asked.
    is_wanted: bool,
    next_question: Instant,
}

impl SealedBlocks {
    /// Returns whether it is news.
    pub(super) fn learn(&mut self, block: SealedBlock) -> bool {
        let is_new = !self.has(block);
        block.add_to(&mut self.shown);
        is_new
    }

    pub(super) fn has(&self, block: SealedBlock) -> bool {
        self.shown.iter().any(|last| last.covers(block))
    }

    pub(super) fn forget_if(&mut self, is_folded: impl Fn(SealedBlock) -> bool) {
        self.shown.retain(|block| !is_folded(*block));
    }

    pub(super) fn want_news(&mut self) {
        self.is_wanted = true;
    }

    pub(super) fn ask(
        &mut self,
        now: Instant,
        hubs: impl Iterator<Item = Peer>,
        out: &mut Vec<Effect>,
    ) {
        if now >= self.wake_at() {
            (self.is_wanted, self.next_question) = (false, now + BEAT);
            hubs.for_each(|hub| out.send(hub, Message::AskLastBlock));
        }
    }

    pub(super) fn wake_at(&self) -> Instant {
        if self.is_wanted { self.next_question } else { Instant::NEVER }
    }
}
