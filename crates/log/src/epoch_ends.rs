//! Derives, from the folds, where each destroyed region's log ended. The rebuilt region's next
//! epoch starts from there.

use std::collections::BTreeMap;

use meridian_model::{Region, Stripe};
use meridian_protocol::records::{EpochEnd, FoldLayout, StripeLength};
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct EpochEnds {
    /// How much of each region's stripes is folded.
    lengths: BTreeMap<Region, BTreeMap<Stripe, StripeLength>>,
    all: Vec<EpochEnd>,
}

impl EpochEnds {
    /// Oldest first.
    pub fn all(&self) -> &[EpochEnd] {
        &self.all
    }

    /// Applies the next fold. A fold that closes a region's log takes no block from that region.
    pub fn add_fold(&mut self, layout: &FoldLayout) {
        for run in &layout.runs {
            let lengths = self.lengths.entry(run.origin.region).or_default();
            lengths.insert(run.growth.stripe, run.growth.to);
        }
        for last in layout.closed.iter().skip(self.all.len()) {
            let region = last.origin.region;
            self.all.push(EpochEnd {
                last: *last,
                position: layout.through,
                entries: layout.taken[region.index()],
                lengths: self.lengths.get(&region).cloned().unwrap_or_default(),
            });
        }
    }
}
