//! The third pass: everything about the entities in one range of buckets, in memory.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{BlockId, Origin, Position, RequestId};
use serde::{Deserialize, Serialize};

use crate::checks::final_state::{self, FinalStateCheck};
use crate::checks::scans::Scans;
use crate::checks::{events, histories, observations, order, reads, searches};
use crate::facts::FactWriter;
use crate::findings::BreachCollector;
use crate::imported::ImportedEntities;
use crate::local::RunOverview;
use crate::prefix_max::PrefixMax;
use crate::rebuild::coverage::Coverage;
use crate::rebuild::frame_index::FrameIndex;
use crate::rebuild::log::{RebuiltLog, Timelines};
use crate::rebuild::placing::{Placer, Placings};
use crate::rebuild::timeline::Timeline;
use crate::rebuild::transactions::{RebuiltTransactions, check_observed};
use crate::record::RecordedHistory;
use crate::setup::Partition;
use crate::{CheckReport, Setup};

/// What the partitions find out that every slice needs.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PartitionSummary {
    /// The least positions that regional acks can have, by the block that each one's bookmark names.
    pub blocks: BTreeMap<Origin, PrefixMax>,
    /// The ids of the transactions that some partition could not place.
    pub open: BTreeSet<Option<RequestId>>,
}

impl PartitionSummary {
    pub(crate) fn add(&mut self, other: Self) {
        for (origin, steps) in other.blocks {
            self.blocks.entry(origin).or_default().add(steps);
        }
        self.open.extend(other.open);
    }

    /// The latest of the regional acks in `block` and the blocks before it.
    pub(crate) fn through(&self, block: BlockId) -> Position {
        let end = block.number.0.saturating_add(1);
        self.blocks.get(&block.origin).map_or(Position::ZERO, |steps| steps.before(end))
    }
}

pub(crate) fn check(
    record: RecordedHistory,
    partition: Partition,
    imported: ImportedEntities,
    setup: &Setup<'_>,
    overview: &RunOverview,
    facts: &mut FactWriter<'_>,
) -> (CheckReport, PartitionSummary) {
    let findings = BreachCollector::new();
    let index = FrameIndex::of(&record, setup.imported_at());
    let mut coverage = Coverage::new(&overview.watches, partition.buckets());
    histories::add_coverage(&record, &index.histories, &mut coverage);
    let scans = Scans::of(&record, &index.scans);
    let transactions = RebuiltTransactions::of(&record, &index, &findings);
    final_state::emit_held(&record, &index.closing, setup, facts);
    order::emit_import(&record, &index.imports, &findings, facts);

    // One partition has every entity, and so resolves every target by itself.
    let untargeted = || if partition.of > 1 { overview.untargeted() } else { Timeline::default() };
    let mut timelines =
        Timelines { partition, entities: Default::default(), anywhere: untargeted() };
    let open = transactions.add_unsettled(&record, &mut timelines, &findings);
    let final_check = FinalStateCheck::new(
        &record,
        setup,
        &findings,
        &scans,
        &transactions,
        partition,
        untargeted(),
    );
    let placer = Placer {
        record: &record,
        setup,
        findings: &findings,
        coverage: &coverage,
        transactions: &transactions,
        anywhere: &timelines.anywhere,
        elsewhere: &untargeted(),
        end: overview.end,
    };
    let mut placings = Placings { facts, blocks: BTreeMap::new(), of_transactions: Vec::new() };
    let mut final_state = final_check.final_state(&index.closing);
    for (key, mut observations) in placer.by_entity(&index) {
        placer.place(key, &mut observations, &mut timelines.entities, &mut placings);
        final_check.check_entity(key, &observations.writes, &mut final_state);
    }
    final_check.check_rest(final_state);

    let Placings { facts, mut blocks, of_transactions: mut shown } = placings;
    blocks.values_mut().for_each(PrefixMax::settle);
    shown.sort_unstable_by_key(|(position, observed)| (*position, observed.write));
    let mut log = RebuiltLog { record, setup, coverage, timelines, imported };
    transactions.replay(&mut log, &shown, facts);
    for (position, observed) in shown {
        let attempt = transactions.at(position).expect("it was set aside for this transaction");
        check_observed(&log, attempt, observed, &findings);
    }
    observations::give(&log, &transactions, &findings, facts);
    reads::check(&log, &index.reads, &findings);
    scans.check(&log, &findings);
    searches::check(&log, &index.searches, &findings);
    histories::check(&log, &index.histories, &findings);
    events::check(&log, &index.observed_writes, &findings);
    let report = findings.into_report(|offset| log.record.describe(offset, None));
    (report, PartitionSummary { blocks, open })
}
