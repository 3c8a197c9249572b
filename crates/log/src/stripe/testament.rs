//! A stripe's checkpoint as other regions keep it, so that its request ids outlive its region.
//!
//! A testament speaks only for the part of the log that was folded when it was made. That part is
//! in every later epoch, so a testament never has to be taken back. Whoever holds one, and the
//! batches and runs that follow it, can bring it up to date.

use bytes::Bytes;
use meridian_model::{BatchNumber, codec};
use meridian_protocol::records::{Length, Run};
use meridian_replication::{Decided, Memory};

use super::State;
use super::places::{Place, Places};

/// The last batch that it speaks for. An empty testament is that of an empty log.
pub fn reach(testament: &[u8]) -> BatchNumber {
    codec::decode_prefix::<Length>(testament).unwrap_or_default().batches
}

/// Makes it speak for the batches through `through`, which must be folded, with the positions
/// that `runs` give them. `None` if some of them are not held.
pub fn extend<'a>(
    testament: &[u8],
    through: BatchNumber,
    batches: Decided<'_>,
    runs: impl Iterator<Item = &'a Run>,
) -> Option<Bytes> {
    let mut draft = Draft::open(testament, through)?;
    draft.advance(batches, u64::MAX)?;
    Some(draft.finish(runs))
}

/// The same a little at a time. Seconds of a busy log take too long to go through in one tick.
pub struct Draft {
    state: State,
    through: BatchNumber,
}

impl Draft {
    pub fn open(testament: &[u8], through: BatchNumber) -> Option<Self> {
        Some(Self { state: open(testament)?, through })
    }

    pub fn through(&self) -> BatchNumber {
        self.through
    }

    /// Takes in batches until they come to `bytes`, and says whether that was the last of them.
    /// `None` if some of them are not held.
    pub fn advance(&mut self, batches: Decided<'_>, bytes: u64) -> Option<bool> {
        let enough = self.state.length.bytes.saturating_add(bytes);
        while self.state.length.batches < self.through && self.state.length.bytes < enough {
            let batch = batches.get(self.state.length.batches.next())?;
            self.state.apply(&batch, |sessions, time, update, place| {
                let stamp = &update.stamp();
                if matches!(sessions.recall(stamp), Memory::New | Memory::TooOld) {
                    sessions.remember(time, stamp, place);
                }
            });
        }
        Some(self.state.length.batches >= self.through)
    }

    pub fn finish<'a>(mut self, runs: impl Iterator<Item = &'a Run>) -> Bytes {
        let mut places = Places::default();
        runs.for_each(|run| places.learn(run));
        self.state.settle(&places);
        self.state.settled = self.state.length;
        codec::encode(&self.state)
    }
}

/// The state at the testament's reach, without the writes that were not yet folded.
pub(super) fn open(testament: &[u8]) -> Option<State> {
    let mut state =
        if testament.is_empty() { State::default() } else { codec::decode(testament).ok()? };
    let settled = state.settled;
    state.sessions.undo(|place| matches!(place, Place::Regional(at) if *at > settled.writes));
    state.length = settled;
    Some(state)
}
