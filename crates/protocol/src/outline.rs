//! Which of another region's batches a stripe replica has, told in a few numbers.
//!
//! A restored region may use its batches' numbers again, so a number does not say which batch a
//! mirror has. But as in Raft, **a leader and a number identify a batch and all that came before
//! it,** and a mirror takes only batches that continue its own.

use meridian_model::{BatchNumber, codec};
use serde::{Deserialize, Serialize};

use crate::records::{BatchId, BatchRecord, StripeLength};

/// Consecutive batches of one leader, and the control records that follow them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Stretch {
    last: BatchId,
    through: BatchNumber,
}

/// An outline of one mirror's batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchOutline {
    /// Through here they are known to be the global log's, or have been trimmed.
    folded: BatchNumber,
    /// The end of the control records that directly follow those.
    idle_through: BatchNumber,
    stretches: Vec<Stretch>,
}

impl BatchOutline {
    /// Of a mirror that has the global log's batches through here, and no more.
    pub fn folded_through(folded: BatchNumber) -> Self {
        Self { folded, idle_through: folded, stretches: Vec::new() }
    }

    /// The last batch that it outlines.
    pub fn end(&self) -> BatchNumber {
        self.stretches.last().map_or(self.idle_through, |it| it.through)
    }

    /// Adds the record after [`Self::end`].
    pub fn push(&mut self, record: &[u8]) {
        let number = self.end().next();
        let Ok(BatchRecord { leader, .. }) = codec::decode(record) else {
            *self.stretches.last_mut().map_or(&mut self.idle_through, |it| &mut it.through) =
                number;
            return;
        };
        self.stretches.pop_if(|it| it.last == BatchId { leader, number: number.previous() });
        self.stretches.push(Stretch { last: BatchId { leader, number }, through: number });
    }

    /// The batches through `last` have been found to be the global log's.
    pub fn on_folded(&mut self, last: BatchNumber) {
        if last > self.folded {
            (self.folded, self.idle_through) = (last, self.idle_through.max(last));
            let passed = self.stretches.iter().take_while(|it| it.last.number <= last).count();
            let end = self.stretches.drain(..passed).map(|it| it.through).next_back();
            self.idle_through = self.idle_through.max(end.unwrap_or_default());
        }
    }

    /// Forgets the batches that are not folded, and any after `head`.
    pub fn rewind(&mut self, head: BatchNumber) {
        *self = Self::folded_through(self.folded.min(head));
    }

    /// Whether the mirror has the very batches of a log of this length.
    pub fn includes(&self, length: &StripeLength) -> bool {
        let StripeLength { batches, last_proposed: last, .. } = *length;
        let includes = |it: &Stretch| match last.number == batches {
            true => it.last.leader == last.leader && it.last.number >= batches,
            false => it.last == last && it.through >= batches,
        };
        (last.number <= self.folded && batches <= self.idle_through)
            || self.stretches.iter().any(includes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::Batch;

    /// Each batch is given by its leader, and a control record by 0.
    fn length(log: &[u32]) -> StripeLength {
        let batches = (1..).map(BatchNumber).zip(log).filter(|(_, leader)| **leader > 0);
        let last = batches.last().map(|(number, &leader)| BatchId { leader, number });
        let (batches, last_proposed) = (BatchNumber(log.len() as u64), last.unwrap_or_default());
        StripeLength { batches, last_proposed, ..StripeLength::default() }
    }

    #[test]
    fn it_includes_each_prefix_of_its_log_and_of_no_other_branch() {
        let held = [0, 1, 1, 0, 0, 1, 1, 0, 2, 2, 0];
        let batch = |leader| {
            Batch::default().pack(Default::default(), false, leader, Vec::new(), Vec::new())
        };
        for (folded, known) in (0..=held.len()).flat_map(|it| (0..=11).map(move |n| (it, n))) {
            let mut outline = BatchOutline::default();
            let mut extend = |folded, through| {
                outline.on_folded(BatchNumber(folded as u64));
                for leader in held.iter().take(through).skip(outline.end().0 as usize) {
                    outline.push(&if *leader > 0 { batch(*leader) } else { Vec::new() });
                }
            };
            extend(0, known);
            extend(folded, held.len());
            for shared in 0..=held.len() {
                assert!(outline.includes(&length(&held[..shared])), "{shared} in {outline:?}");
                for fork in [&[0][..], &[0, 0, 0], &[0, 3], &[0, 3, 3, 0]] {
                    let other = [&held[..shared], fork].concat();
                    let is_wrong = outline.includes(&length(&other)) != held.starts_with(&other);
                    assert!(shared < folded || !is_wrong, "{other:?} and {outline:?}");
                }
            }
        }
    }
}
