//! Keeps a stripe's batches out of the region's blocks until another region has received them.
//!
//! A fold cannot commit until the batches that it names are on disks abroad, and every transaction
//! behind it waits as well. Among many stripes, some batch is always late. So a batch is *released*
//! to the sequencer only when it has crossed: a late one then delays its own writes and nothing else.
//! By the time that its block follows, it has had a round trip to reach every disk that it needs.
//!
//! This decides only when a write gets its place. No promise rests on it, since voters check the
//! disks for themselves.

use std::collections::VecDeque;

use meridian_model::BatchNumber;
use meridian_protocol::records::Length;

/// Past this many, the oldest are released only together with later ones.
const BATCHES: usize = 4_096;

#[derive(Debug, Default)]
pub(super) struct HoldBack {
    released: Length,
    /// The stripe's length after each later batch.
    held: VecDeque<Length>,
}

impl HoldBack {
    pub(super) fn released(&self) -> Length {
        self.released
    }

    /// Takes in a committed batch, which has brought the stripe to this length.
    pub(super) fn hold(&mut self, length: Length) {
        if self.held.len() == BATCHES {
            self.held.pop_front();
        }
        self.held.push_back(length);
    }

    pub(super) fn release_through(&mut self, last: BatchNumber) {
        while let Some(length) = self.held.pop_front_if(|length| length.batches <= last) {
            self.released = length;
        }
    }
}
