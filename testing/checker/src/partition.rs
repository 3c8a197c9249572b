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
use crate::rebuild::transactions::{RebuiltTransactions, check_sighting};
use crate::record::RecordedHistory;
use crate::setup::Partition;
use crate::{CheckReport, Setup};

/// What the shares find out that every slice needs.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PartitionSummary {
    /// The least positions that regional acks can have, by the block that each one's bookmark names.
    pub blocks: BTreeMap<Origin, PrefixMax>,
    /// The ids of the transactions that some share could not place.
    pub open: BTreeSet<Option<RequestId>>,
}

impl PartitionSummary {
    pub(crate) fn sum(all: Vec<Self>) -> Self {
        let mut sum = Self::default();
        all.into_iter().for_each(|gleanings| sum.add(gleanings));
        sum
    }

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
    share: Partition,
    imported: ImportedEntities,
    setup: &Setup<'_>,
    overview: &RunOverview,
    facts: &mut FactWriter<'_>,
) -> (CheckReport, PartitionSummary) {
    let findings = BreachCollector::new();
    let survey = FrameIndex::of(&record);
    let mut coverage = Coverage::new(&overview.watches, share.buckets());
    histories::add_coverage(&record, &survey.histories, &mut coverage);
    let scans = Scans::of(&record, &survey.scans);
    let transactions = RebuiltTransactions::of(&record, &survey, &findings);
    final_state::tell_held(&record, &survey.closing, setup, facts);
    order::tell_import(&record, &survey.imports, &findings, facts);

    // One share has every entity, and so resolves every target by itself.
    let wild = || if share.of > 1 { overview.wild() } else { Timeline::default() };
    let mut timelines = Timelines::new(share, wild());
    let open = transactions.cast_doubts(&record, &mut timelines, &findings);
    let auditor =
        FinalStateCheck::new(&record, setup, &findings, &scans, &transactions, share, wild());
    let placer = Placer {
        record: &record,
        setup,
        findings: &findings,
        coverage: &coverage,
        transactions: &transactions,
        anywhere: &timelines.anywhere,
        elsewhere: &wild(),
        end: overview.end,
    };
    let mut placings = Placings { facts, blocks: BTreeMap::new(), of_transactions: Vec::new() };
    let mut ledger = auditor.final_state(&survey.closing);
    for (key, mut dossier) in placer.by_entity(&survey) {
        placer.place(key, &mut dossier, &mut timelines.entities, &mut placings);
        auditor.audit(key, &dossier.writes, &mut ledger);
    }
    auditor.audit_rest(ledger);

    let Placings { facts, mut blocks, of_transactions: mut shown } = placings;
    blocks.values_mut().for_each(PrefixMax::settle);
    shown.sort_unstable_by_key(|(position, sighting)| (*position, sighting.write));
    let mut log = RebuiltLog { record, setup, coverage, timelines, imported };
    transactions.replay(&mut log, &shown, facts);
    for (position, sighting) in shown {
        let attempt = transactions.at(position).expect("it was set aside for this transaction");
        check_sighting(&log, attempt, sighting, &findings);
    }
    observations::give(&log, &transactions, &findings, facts);
    reads::check(&log, &survey.reads, &findings);
    scans.check(&log, &findings);
    searches::check(&log, &survey.searches, &findings);
    histories::check(&log, &survey.histories, &findings);
    events::check(&log, &survey.sightings, &findings);
    (
        findings.into_report(|spot| log.record.describe(spot, None)),
        PartitionSummary { blocks, open },
    )
}
