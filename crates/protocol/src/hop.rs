//! A breakdown of a transaction's latency, for the metrics.
//!
//! Each role times the hops that begin and end with it, so no two clocks are ever compared. The
//! remainder is time on the network.

use std::collections::VecDeque;

use meridian_model::Instant;

use crate::Effect;

/// How many start times one hop tracks. Beyond this, items go untimed.
const STARTS: usize = 1_024;

/// In the order that a transaction meets them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hop {
    /// A gateway waits for the key-value store.
    Read,
    /// The sequencer's leader has a proposal, and has yet to put it in a block.
    Seal,
    /// That block is on its way to a majority of the region's disks.
    Replicate,
    /// A hub has another region's block, and its lane has yet to sync the batches that it names.
    Batches,
    /// The merger's leader is ready for a block, and has yet to fold it.
    Fold,
    /// A voter has been sent a fold that it is not yet ready for.
    Gate,
    /// A voter has accepted a fold, and has yet to learn that it committed. In the leader's region
    /// this is the wide-area round trip.
    Vote,
    /// A certifier has a committed fold, and waits for the screens.
    Screen,
    /// A gateway has sent a proposal, and waits for its verdict: every hop from `Seal` on.
    Verdict,
}

impl Hop {
    pub const ALL: [Self; 9] = [
        Self::Read,
        Self::Seal,
        Self::Replicate,
        Self::Batches,
        Self::Fold,
        Self::Gate,
        Self::Vote,
        Self::Screen,
        Self::Verdict,
    ];

    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// Times a hop through which numbered things pass in order.
#[derive(Debug)]
pub struct Stopwatch {
    hop: Hop,
    entered: u64,
    /// For each group of items inside the hop: its last number, and when it entered.
    starts: VecDeque<(u64, Instant)>,
}

impl Stopwatch {
    pub fn new(hop: Hop) -> Self {
        Self { hop, entered: 0, starts: VecDeque::new() }
    }

    /// Call it on every tick, with the last number to have entered the hop and to have left it.
    pub fn watch(&mut self, now: Instant, (entered, left): (u64, u64), effects: &mut Vec<Effect>) {
        if entered < self.entered {
            self.starts.retain(|(last, _)| *last <= entered);
        } else if entered > self.entered && self.starts.len() < STARTS {
            self.starts.push_back((entered, now));
        }
        self.entered = entered;
        while let Some((_, start)) = self.starts.pop_front_if(|(last, _)| *last <= left) {
            effects.push(Effect::HopTime(self.hop, now - start));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_group_is_timed_from_entering_to_leaving_unless_it_is_rolled_back() {
        let mut stopwatch = Stopwatch::new(Hop::Vote);
        let mut watch = |micros, span| {
            let mut effects = Vec::new();
            stopwatch.watch(Instant::from_micros(micros), span, &mut effects);
            let micros = |effect| match effect {
                Effect::HopTime(_, time) => time.as_micros(),
                _ => unreachable!("it only reports"),
            };
            effects.into_iter().map(micros).collect::<Vec<_>>()
        };
        assert_eq!(watch(10, (1, 1)), [0]);
        assert_eq!(watch(20, (3, 1)), []);
        assert_eq!(watch(30, (4, 2)), []);
        assert_eq!(watch(35, (5, 4)), [15, 5]);
        assert_eq!(watch(40, (4, 4)), []);
        assert_eq!(watch(90, (5, 5)), [0]);
    }
}
