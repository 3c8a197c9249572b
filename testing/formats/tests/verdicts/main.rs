//! This build decides each release's log as that release did, byte for byte.
//!
//! `testing/interop/record_old_verdicts.py` made the recordings, with the releases' own binaries.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "these tests do IO")]

mod recording;

use std::collections::BTreeSet;

use meridian_certifier::{
    Certification, Certifier, ConflictWindow, PlacedBatch, Screen, WindowSize, WriteFilter,
};
use meridian_model::cluster::ClusterFile;
use meridian_model::{
    BlockId, BlockNumber, Cluster, Decline, Edition, FoldNumber, Origin, Outcome, Rules, erasure,
};
use meridian_protocol::flat::FlatVerdictBatch;
use meridian_protocol::planted::{Bug, plant};
use meridian_protocol::records::{self, BatchRun, FoldLayout, VerdictBatch};
use meridian_protocol::{DenialReason, UnpackedBatch};

use self::recording::Recording;

const RELEASE_0_3_0: &str = "392a65a0";
const RELEASE_0_4_0: &str = "c12d1be9";
const RELEASES: [&str; 2] = [RELEASE_0_3_0, RELEASE_0_4_0];

/// A hub's certifier and its stripes' screens, with no network between them.
struct Replay<'a> {
    log: &'a Recording,
    rules: Rules,
    certifier: Certifier,
    window: ConflictWindow,
    filter: WriteFilter,
    screens: Vec<Screen>,
    fold: FoldNumber,
    layout: FoldLayout,
}

impl<'a> Replay<'a> {
    fn new(log: &'a Recording, rules: Rules) -> Self {
        let first = |it| BlockId { origin: Origin::first(it), number: BlockNumber::ZERO };
        let folded = Vec::from_iter(log.cluster.regions().map(first));
        let stripes = log.cluster.stripes().len();
        let mut certifier = Certifier::default();
        certifier.set_unstated_rules(rules);
        Self {
            log,
            rules,
            certifier,
            window: ConflictWindow::new(WindowSize::for_stripes(stripes as u64)),
            filter: WriteFilter::new(stripes),
            screens: log.cluster.stripes().map(|_| Screen::default()).collect(),
            fold: FoldNumber::ZERO,
            layout: FoldLayout { taken: vec![0; folded.len()], folded, ..FoldLayout::default() },
        }
    }

    fn recorded(&self, fold: FoldNumber) -> FlatVerdictBatch {
        FlatVerdictBatch::read(self.log.verdict_batches.committed().get(fold).unwrap())
    }

    /// Certifies every fold, and calls `between` after each. The error tells of the first that differs.
    fn run(mut self, mut between: impl FnMut(&mut Self)) -> Result<(), String> {
        while self.fold < self.log.verdict_batches.head().into() {
            let made = self.certify_next();
            let (fold, recorded) = (self.fold, self.recorded(self.fold));
            if made.record != recorded.record {
                let [made, recorded] =
                    [made, recorded].map(|it| records::read::<VerdictBatch>(&it.record));
                let first = made.verdicts.iter().zip(&recorded.verdicts).find(|(a, b)| a != b);
                return Err(format!("the verdict batch of fold {fold} differs: {first:?}"));
            }
            let parts = made.commit_batches(&self.log.cluster);
            for (part, tape) in parts.iter().zip(&self.log.commit_batches) {
                if tape.committed().get(fold).is_some_and(|recorded| recorded != part) {
                    return Err(format!("a commit batch of fold {fold} differs"));
                }
            }
            between(&mut self);
        }
        Ok(())
    }

    fn certify_next(&mut self) -> FlatVerdictBatch {
        self.fold += 1;
        let Recording { cluster, folds, blocks, batches, .. } = self.log;
        let blocks = Vec::from_iter(blocks.iter().map(|tape| tape.committed()));
        let record = folds.committed().get(self.fold).unwrap();
        let proposals = meridian_log::lay_out(&self.layout, &record, &blocks).unwrap();
        for (stripe, screen) in cluster.stripes().zip(&mut self.screens) {
            let placed = |&BatchRun { origin, growth, mut first }: &BatchRun| {
                let tape = batches[&(stripe, origin.region)].committed();
                tape.between(growth.from.batches.into(), growth.to.batches.into()).map(move |it| {
                    let batch = UnpackedBatch::of(&it);
                    let (at, writes) = (first, batch.writes().len());
                    first += writes as u64;
                    PlacedBatch { first: at, writes, batch: batch.into() }
                })
            };
            let runs = proposals.layout.runs.iter().filter(|run| run.growth.stripe == stripe);
            screen.advance(runs.flat_map(placed));
        }
        let horizon = self.window.open(self.fold, &proposals.layout);
        self.filter.add_fold(&proposals);
        let mut certification = Certification::new(proposals, horizon, cluster, &self.filter);
        for stripe in certification.unanswered().to_vec() {
            let found = self.screens[stripe.index()].answer(certification.probes(stripe));
            certification.answer(stripe, found.unwrap());
        }
        self.window.settle(horizon);
        let made = self.certifier.certify_fold(certification);
        self.layout = made.layout.clone();
        made
    }

    fn checkpoint(&mut self) -> Vec<u8> {
        self.certifier.start_checkpoint();
        self.certifier.continue_checkpoint(usize::MAX).unwrap().into()
    }

    /// As a hub does that starts from a checkpoint of this fold, and has the verdict batches through the last.
    fn restart_from(&mut self, (saved, checkpoint): (FoldNumber, &[u8])) {
        self.certifier = Certifier::restore(checkpoint);
        self.certifier.set_unstated_rules(self.rules);
        let after = self.recorded(self.fold).horizon.fold.min(saved);
        for fold in (after.next().0..=self.fold.0).map(FoldNumber) {
            let take = if fold <= saved { Certifier::replay_writes } else { Certifier::adopt };
            let batch = self.recorded(fold);
            take(&mut self.certifier, &batch);
        }
        self.filter.skip_through(self.layout.through);
    }
}

fn replay(log: &Recording) -> Replay<'_> {
    Replay::new(log, log.cluster.unstated_rules())
}

#[test]
fn each_log_gives_the_same_bytes_straight_through() {
    for log in RELEASES.map(Recording::open) {
        assert_eq!(replay(&log).run(|_| ()), Ok(()));
    }
}

#[test]
fn each_log_gives_the_same_bytes_from_checkpoints() {
    for log in RELEASES.map(Recording::open) {
        let mut saved = (FoldNumber::ZERO, Vec::new());
        let restarts = |it: &mut Replay<'_>| {
            if it.fold.0.is_multiple_of(23) {
                saved = (it.fold, it.checkpoint());
            }
            if it.fold.0.is_multiple_of(37) {
                it.restart_from((saved.0, &saved.1));
            }
        };
        assert_eq!(replay(&log).run(restarts), Ok(()));
    }
}

#[test]
fn each_log_gives_the_same_bytes_from_its_releases_own_checkpoint() {
    for release in RELEASES {
        let log = Recording::open(release);
        let (saved, theirs) = log.verdict_batches.checkpoint().unwrap();
        assert!(saved.0 + 100 < log.verdict_batches.head().0);
        let restarts = |it: &mut Replay<'_>| {
            if it.fold == FoldNumber::from(*saved) {
                // Release 0.3.0 lists an empty set of dropped requests, where later ones list none.
                assert!(release == RELEASE_0_3_0 || it.checkpoint() == *theirs, "it is another");
                it.restart_from((it.fold, theirs));
            }
        };
        assert_eq!(replay(&log).run(restarts), Ok(()));
    }
}

#[test]
fn the_rules_of_any_other_release_fail_the_replay() {
    for log in RELEASES.map(Recording::open) {
        for rules in [Rules::SECOND, Rules::THIRD, Rules::FOURTH] {
            let result = Replay::new(&log, rules).run(|_| ());
            assert_eq!(result.is_ok(), rules == log.cluster.unstated_rules(), "{rules:?}");
        }
    }
}

#[test]
fn a_planted_mistake_fails_the_replay() {
    let log = Recording::open(RELEASE_0_4_0);
    for bug in [
        Bug::PointIntoLedger,
        Bug::KeepErasedOutcomes,
        Bug::TrustPendingValues,
        Bug::RejectedWriteConflicts,
        Bug::RejectWithLoser,
        Bug::DropSetAsOf,
        Bug::IgnoreEntrants,
        Bug::IgnoreFingerprints,
    ] {
        plant(Some(bug));
        let result = replay(&log).run(|_| ());
        plant(None);
        assert!(result.is_err_and(|why| why.contains("verdict batch")), "{bug:?}");
    }
}

#[test]
fn each_recording_has_the_verdicts_that_matter() {
    for (release, own) in [(RELEASE_0_3_0, "reserved key"), (RELEASE_0_4_0, "values omitted")] {
        let (log, mut found) = (Recording::open(release), BTreeSet::new());
        for record in
            log.verdict_batches.committed().between(Default::default(), log.verdict_batches.head())
        {
            let batch: VerdictBatch = records::read(&record);
            found.extend((batch.horizon.fold > FoldNumber::ZERO).then_some("horizon"));
            for verdict in &batch.verdicts {
                found.insert(match &verdict.result {
                    Ok(outcome) if outcome.omits_values() => "values omitted",
                    Ok(outcome) if outcome.position() < verdict.position => "resend",
                    Ok(Outcome::Declined { reason: Decline::WrongType { .. }, .. }) => "wrong type",
                    Ok(Outcome::Declined { .. }) => "declined",
                    Ok(Outcome::Rejected { .. }) => "rejected",
                    Err(DenialReason::TooOld) => "forgotten",
                    Err(DenialReason::OverQuota { .. }) => "over quota",
                    Err(DenialReason::IdReused) => "reused",
                    _ if verdict.writes.iter().any(|it| it.is_erasure()) => "marker",
                    _ if verdict.writes.iter().any(|it| erasure::is_reserved(&it.entity)) => {
                        "reserved key"
                    }
                    _ => "other",
                });
            }
        }
        let due = [
            "horizon",
            "resend",
            "wrong type",
            "declined",
            "rejected",
            "forgotten",
            "over quota",
            "reused",
            "marker",
            own,
        ];
        assert!(found.is_superset(&due.into()), "{release} has only {found:?}");
    }
}

/// See `journal/bugs/unfinished-upgrade-redoes-a-decline.md`.
#[test]
#[should_panic(expected = "WrongType")]
fn open_bug_a_log_that_release_0_4_0_decided_under_edition_2_gives_the_same_bytes() {
    let mut log = Recording::open(RELEASE_0_4_0);
    let file = ClusterFile { edition: Edition::SECOND, ..log.cluster.file().clone() };
    log.cluster = Cluster::new(file).unwrap();
    replay(&log).run(|_| ()).unwrap();
}
