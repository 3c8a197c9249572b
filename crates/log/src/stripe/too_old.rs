//! Says when a caller may be told that its write's id is too old.
//!
//! It will look for the write in the stream, and take it that no copy can run later. So **the batch
//! that ruled its id out must first be folded,** since a rebuilt region would otherwise lack it. If the
//! write ran and was forgotten, that was earlier.

use meridian_model::api::IdempotencyKey;
use meridian_model::{BatchNumber, RequestId, Stamp, UnorderedMap};

/// Past this many, all are forgotten, and their resends wait afresh.
const REMEMBERED: usize = 1 << 14;

/// That batch, as of each id's first denial. A gateway that waits long sends a second copy, and
/// can then say only `unknown`. So under load, a resend must not wait as long again.
#[derive(Default)]
pub(super) struct FirstDenials(UnorderedMap<RequestId, (Option<Stamp>, BatchNumber)>);

impl FirstDenials {
    /// The batch that must be folded, for a key that is too old as of this one.
    pub(super) fn batch_for(&mut self, key: &IdempotencyKey, since: BatchNumber) -> BatchNumber {
        if let Some((_, batch)) = self.0.get(&key.id).filter(|(stamp, _)| *stamp == key.stamp) {
            return *batch;
        }
        if self.0.len() >= REMEMBERED {
            *self = Self::default();
        }
        self.0.insert(key.id.clone(), (key.stamp, since));
        since
    }
}
