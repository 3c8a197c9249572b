//! Pipelined readers share their region's turn. Callers 2, 5, 8 and 11 are in one region.

use super::*;

pub(super) fn claim_with_no_turn() -> TurnClaim {
    TurnClaim { wait_queue: WaitQueueId::of(&slot(HOT)), turn: TurnUse::None, timeout_ms: 1_000 }
}

pub(super) fn handed(value: &str) -> TurnSignal {
    TurnSignal::Pending(vec![(slot(HOT), Some(value.into()))])
}

impl TurnsHarness {
    /// Caller 3 has the turn, and then come the chain for which these wait to read, and caller 1. The
    /// chain's bid has found slot 0.
    pub(super) fn with_readers(readers: impl IntoIterator<Item = u64>) -> Self {
        let mut regions = Self::with_queue(&[3]);
        assert_eq!(regions.released(), [3]);
        assert_eq!(regions.read(2), Some(TurnSignal::Pending(Vec::new())));
        regions.link(2, "slot/0");
        regions.log(1, HOT, Position(1), Some(claim_with_no_turn()), None);
        readers.into_iter().for_each(|reader| assert_eq!(regions.read(reader), None));
        regions
    }

    fn read(&mut self, caller: u64) -> Option<TurnSignal> {
        self.send(caller, None, LONG)
    }

    /// Logs a transaction that assumes the pending slot, which the store shows as `stored`.
    fn link(&mut self, caller: u64, stored: &str) {
        let assumed = Condition::Test(slot(HOT), Test::Pending(Some("slot/1".into())));
        let transaction = Transaction { conditions: vec![assumed], ..set_slot(HOT) };
        let seen = PreRead {
            position: self.head,
            inputs: vec![Some(stored.into()).into()],
            overtaken: None,
        };
        self.propose(caller, transaction, Some(claim_with_no_turn()), Some(seen));
    }

    #[track_caller]
    fn assert_handed_to(&mut self, caller: u64) {
        assert_eq!(std::mem::take(&mut self.signals), [(caller, handed("slot/1"))]);
    }
}

#[test]
fn readers_are_handed_the_value_one_at_a_time_and_the_last_ends_the_turn() {
    let mut regions = TurnsHarness::with_readers([5, 8]);
    regions.take_turn(3);
    for reader in [5, 8] {
        regions.assert_handed_to(reader);
        regions.link(reader, "slot/1");
    }
    assert_eq!(regions.released(), [1]);
}

#[test]
fn a_reader_who_vanishes_is_passed_over_and_the_last_to_do_so_costs_the_turns_timeout() {
    let mut regions = TurnsHarness::with_readers([5, 8]);
    regions.take_turn(3);
    regions.assert_handed_to(5);
    regions.wait(30);
    regions.assert_handed_to(8);
    regions.wait(220);
    assert_eq!(regions.released(), [1]);
}

#[test]
fn a_chain_whose_link_fails_goes_on_from_the_value_that_was_found() {
    let mut regions = TurnsHarness::with_readers([5, 8, 11]);
    regions.take_turn(3);
    regions.assert_handed_to(5);
    regions.link(5, "slot/2");
    assert_eq!(regions.signals, [(8, handed("slot/1")), (11, handed("slot/2"))]);
}

#[test]
fn a_turn_outlasts_a_stall_of_two_tenths_of_a_second_between_links() {
    let mut regions = TurnsHarness::with_readers([5, 8]);
    regions.take_turn(3);
    regions.link(5, "slot/1");
    regions.wait(200);
    assert!(regions.released().is_empty());
    regions.link(8, "slot/1");
    assert_eq!(regions.released(), [1]);
}

#[test]
fn a_chain_makes_way_for_another_region_and_those_whom_it_leaves_too_long_are_refused() {
    let readers = || (5..).step_by(3).take(13);
    let mut regions = TurnsHarness::with_readers(readers());
    regions.take_turn(3);
    for reader in readers().take(9) {
        regions.assert_handed_to(reader);
        regions.wait(20);
        regions.link(reader, "slot/1");
    }
    assert_eq!(regions.released(), [1]);
    assert_eq!(regions.signals.pop(), readers().last().zip(Some(TurnSignal::Pending(Vec::new()))));
    regions.wait(700);
    assert_eq!(regions.signals.iter().filter(|it| matches!(it.1, Full(_))).count(), 2);
}

#[test]
fn no_reader_is_handed_a_value_that_has_been_erased() {
    let mut regions = TurnsHarness::with_readers([]);
    regions.take_turn(3);
    let mut erasure = set_slot(HOT);
    erasure.writes[0].remove = true;
    erasure.writes[0].edits = vec![(erasure::MARKER.into(), Edit::Set(true.into()))];
    regions.propose(0, erasure, None, None);
    assert_eq!(regions.commits.last(), Some(&0));
    regions.read(5).into_iter().for_each(|signal| regions.signals.push((5, signal)));
    regions.wait(700);
    assert!(
        regions.signals.contains(&(5, TurnSignal::Pending(Vec::new()))),
        "{:?}",
        regions.signals
    );
}

#[test]
fn readers_of_a_field_that_nobody_writes_wait_for_one_caller_at_most() {
    let (mut regions, nothing) = (TurnsHarness::hot(), TurnSignal::Pending(Vec::new()));
    assert_eq!(regions.read(2).as_ref(), Some(&nothing));
    assert_eq!([5, 8, 11].map(|reader| regions.read(reader)), [None, None, None]);
    regions.wait(30);
    assert_eq!(regions.signals.iter().filter(|it| it.1 == nothing).count(), 3);
}

#[test]
fn the_values_of_a_caller_who_never_asked_for_a_chain_are_not_shown_if_it_fails() {
    let mut regions = TurnsHarness::with_readers([5]);
    let (claim, position) = (regions.enter(3), regions.head);
    let reads = vec![Read { entity: HOT.into(), attributes: Selection::only(["slot"]), position }];
    let conditions = vec![Condition::Test(slot(HOT), Test::Absent)];
    let seen = PreRead { position, inputs: vec![Some("slot/2".into()).into()], overtaken: None };
    regions.propose(3, Transaction { reads, conditions, ..set_slot(HOT) }, claim, Some(seen));
    regions.wait(700);
    assert_eq!(regions.released(), [1]);
    assert_eq!(regions.signals, [(5, handed("slot/0"))]);
}
