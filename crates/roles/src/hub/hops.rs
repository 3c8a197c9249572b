//! Times the hops of a transaction that lie inside a hub.

use meridian_model::{Index, Instant};
use meridian_protocol::Effect;
use meridian_protocol::hop::{Hop, Stopwatch};

use super::Hub;

pub(super) struct Hops {
    seal: Stopwatch,
    replicate: Stopwatch,
    /// For each region.
    batches: Vec<Stopwatch>,
    fold: Vec<Stopwatch>,
    gate: Stopwatch,
    vote: Stopwatch,
    screen: Stopwatch,
}

impl Hops {
    pub(super) fn new(regions: usize) -> Self {
        let each = |hop| (0..regions).map(|_| Stopwatch::new(hop)).collect();
        Self {
            seal: Stopwatch::new(Hop::Seal),
            replicate: Stopwatch::new(Hop::Replicate),
            batches: each(Hop::Batches),
            fold: each(Hop::Fold),
            gate: Stopwatch::new(Hop::Gate),
            vote: Stopwatch::new(Hop::Vote),
            screen: Stopwatch::new(Hop::Screen),
        }
    }
}

impl Hub {
    pub(super) fn time_hops(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let Self { hops, logs, merger, certifier, me, .. } = self;
        let span = |entered: Index, left: Index| (entered.0, left.0);
        let (blocks, folds) = (&logs.sequencer.group, &merger.group);
        hops.seal.watch(now, logs.sequencer.proposals(), effects);
        hops.replicate.watch(now, span(blocks.last_index(), blocks.committed().head()), effects);
        for (region, ready) in logs.ready.iter().enumerate() {
            if region != me.region().index() {
                hops.batches[region].watch(now, (logs.of(region).head().0, ready.0), effects);
            }
            match merger.proposed(region) {
                Some(folded) => hops.fold[region].watch(now, (ready.0, folded.0), effects),
                None => hops.fold[region] = Stopwatch::new(Hop::Fold),
            }
        }
        hops.gate.watch(now, span(folds.arrived(), folds.last_index()), effects);
        hops.vote.watch(now, span(folds.last_index(), folds.committed().head()), effects);
        let certified = certifier.head().fold.into();
        hops.screen.watch(now, span(folds.committed().head(), certified), effects);
    }
}
