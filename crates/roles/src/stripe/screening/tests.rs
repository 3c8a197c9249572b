use std::ops::RangeInclusive;
use std::sync::Arc;

use meridian_log::{StripeLog, Witnesses};
use meridian_model::api::Stamp;
use meridian_model::*;
use meridian_protocol::disk::{Record, Recovered, Shelf, TapeId};
use meridian_protocol::records::{Growth, Length, Update};
use meridian_protocol::{Boot, Paces, Probe};
use meridian_replication::{DiskQueue, Group, GroupConfig, Mirror, Publisher, Tape};

use super::*;

struct NoShelf;

impl Shelf for NoShelf {
    fn read(&self, _: TapeId, range: RangeInclusive<Index>, _: usize) -> Vec<Record> {
        panic!("{range:?} was read from the disk")
    }
}

/// A stripe that holds a batch of writes to `e`, and a run that puts one of them at `first`.
fn one_batch(writes: usize, first: u64) -> (Batches, Run) {
    let (stripe, origin) = (Stripe(0), Origin::first(Region(1)));
    let (own, other) = (TapeId::Batches(Origin::default()), TapeId::Batches(origin));
    let me = Peer::Stripe { region: Region(0), stripe, lane: Lane(0) };
    let config = GroupConfig {
        tape: own,
        members: vec![me],
        me,
        boot: Boot(1),
        tail_bytes: 1 << 20,
        message_bytes: 1 << 20,
        wide_area: false,
    };
    let empty = Recovered {
        tapes: BTreeMap::new(),
        shelf: Arc::new(NoShelf),
        identity: Default::default(),
    };
    let log = StripeLog::new(
        Group::open(config, &empty, Instant::ZERO),
        Witnesses::default(),
        Paces::default(),
    );

    let stamp = Stamp::new(RequestId { client: "c".into(), sequence: 1 }, 0);
    let changes = [("n", Some(ValueRef::Integer(1)))].into_iter().collect();
    let updates = vec![Update { stamp, entity: "e".into(), changes }; writes];
    let mut tape = Tape::open(other, &empty, 1 << 20);
    let batch = Batch { updates, ..Batch::default() }.pack(Default::default(), false);
    tape.extend([batch.into()], &mut DiskQueue::default());
    let mirrors = vec![None, Some(Mirror::new(tape, Publisher::new(other), []))];

    let to = Length { batches: BatchNumber(1), writes: StripeOffset(1), ..Length::default() };
    let growth = Growth { stripe, from: Length::default(), to };
    let run = Run { origin, growth, first: Position(first) };
    let (publisher, unpacked) = (Publisher::new(own), Default::default());
    (Batches { log, publisher, mirrors, unpacked, had_crossed: Default::default() }, run)
}

/// Where `e` was written before `before`, given the runs of every fold from the first.
fn ask(it: &mut Screening, batches: &Batches, runs: Vec<Vec<Run>>, before: u64) -> Vec<u64> {
    let (after, before) = (Position::ZERO, Position(before));
    let probes =
        vec![Probe { entity: "e".into(), attributes: Selection::All, after, before, budget: 0 }];
    let ask = Ask { fold: FoldNumber(runs.len() as u64), term: 1, runs, probes };
    it.on_ask(Instant::ZERO, Peer::Hub { region: Region(0), lane: Lane(0) }, ask);
    let mut effects = Vec::new();
    it.answer(Instant::ZERO, batches, &mut effects);
    let [Effect::Send { message: Message::Screened(screened), .. }] = &effects[..] else {
        panic!("{effects:?}")
    };
    screened.findings.as_ref().unwrap().touches.iter().map(|(_, it)| it.position.0).collect()
}

/// Two rival first folds have nothing for this stripe. The loser is empty, and the fold after it
/// has a write at 1. The winner has transactions at 1 and 2.
#[test]
fn a_guess_about_a_later_fold_has_no_part_in_an_answer() {
    for is_shared in [false, true] {
        let (mut screening, (batches, run)) = (Screening::after(FoldNumber::ZERO), one_batch(1, 1));
        assert_eq!(ask(&mut screening, &batches, vec![vec![], vec![run]], 2), [1]);
        if is_shared {
            let share = Share { through: Position(2), ..Share::default() };
            screening.on_share(FoldNumber(1), &share, &batches);
        }
        assert_eq!(ask(&mut screening, &batches, vec![vec![]], 2), []);
        let run = Run { first: Position(3), ..run };
        assert_eq!(ask(&mut screening, &batches, vec![vec![], vec![run]], 4), [3]);
    }
}

/// The question is late. Its fold named a region's log past where that was then closed, and the
/// rebuilt region's batch of the same number has three writes and not one.
#[test]
fn a_guess_from_before_a_closing_stays_within_its_positions() {
    let (mut screening, (batches, run)) = (Screening::after(FoldNumber::ZERO), one_batch(3, 1));
    let next = Run { first: Position(2), ..run };
    assert_eq!(ask(&mut screening, &batches, vec![vec![run, next]], 5), [2]);
    assert_eq!(ask(&mut screening, &batches, vec![vec![]], 5), []);
}

#[test]
fn large_questions_wait_only_as_far_as_there_is_room_and_the_earliest_always() {
    let probe = Probe {
        entity: "e".into(),
        attributes: Selection::All,
        after: Position::ZERO,
        before: Position(1),
        budget: 0,
    };
    let mut screening = Screening::after(FoldNumber::ZERO);
    for (fold, bytes, kept) in [(3, 3 << 20, 1), (2, 3 << 20, 2), (4, 3 << 20, 2), (1, 9 << 20, 1)]
    {
        let probes = vec![probe.clone(); bytes / cost::PART];
        let ask = Ask { fold: FoldNumber(fold), term: 1, runs: Vec::new(), probes };
        screening.on_ask(Instant::ZERO, Peer::Hub { region: Region(0), lane: Lane(0) }, ask);
        assert_eq!(screening.parked.len(), kept);
    }
    assert_eq!(screening.parked.keys().next().unwrap().0, FoldNumber(1));
}
