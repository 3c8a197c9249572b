//! Keeps a stripe's batches out of the region's blocks until another region has received them.
//!
//! A fold cannot commit until its batches are on disks in another region, and every later
//! transaction waits behind it. Among many stripes, some batch is always late. So a batch is
//! *released* to the sequencer only once it has been received remotely, and a late batch delays
//! only its own writes. By the time its block follows, it has had a round trip to reach every disk
//! that the gate checks.
//!
//! This affects only when a write gets its position. Durability does not depend on it.

use std::collections::VecDeque;

use meridian_model::{BatchNumber, KeyHash};
use meridian_protocol::records::StripeLength;

use crate::RecentKeys;

/// Past this many, the oldest are released only together with later ones.
const BATCHES: usize = 4_096;

#[derive(Debug, Default)]
pub(super) struct HoldBack {
    pub(super) released: StripeLength,
    /// The key hashes of the writes that have been released, and not yet reported.
    pub(super) keys: RecentKeys,
    /// For each later batch: the stripe's length after it, and the keys of its writes if known.
    held: VecDeque<(StripeLength, Vec<KeyHash>)>,
}

impl HoldBack {
    /// Holds a committed batch, which has brought the stripe to this length.
    pub(super) fn hold(&mut self, length: StripeLength, keys: Vec<KeyHash>) {
        if self.held.len() == BATCHES {
            self.held.pop_front();
        }
        self.held.push_back((length, keys));
    }

    pub(super) fn release_through(&mut self, last: BatchNumber) {
        while let Some((length, keys)) = self.held.pop_front_if(|(it, _)| it.batches <= last) {
            self.keys.extend(length.writes - self.released.writes, &keys);
            self.released = length;
        }
    }
}
