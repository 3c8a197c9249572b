//! Pipelined readers share their region's turn. Callers 2, 5, 8 and 11 are in one region.

use super::*;

impl TurnsHarness {
    /// Caller 2 has the turn, 1 is next, and these wait to read.
    fn with_readers(readers: impl IntoIterator<Item = u64>) -> Self {
        let mut regions = Self::with_queue(&[2, 1]);
        assert_eq!(regions.released(), [2]);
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
        let wait_queue = WaitQueueId::of(&slot(HOT));
        let claim = TurnClaim { wait_queue, turn: TurnUse::None, timeout_ms: 1_000 };
        let seen = PreRead {
            position: self.head,
            inputs: vec![Some(stored.into()).into()],
            overtaken: None,
        };
        self.propose(caller, transaction, Some(claim), Some(seen));
    }

    #[track_caller]
    fn assert_handed_to(&mut self, caller: u64) {
        let pending = TurnSignal::Pending(vec![(slot(HOT), Some("slot/1".into()))]);
        assert_eq!(std::mem::take(&mut self.signals), [(caller, pending)]);
    }
}

#[test]
fn readers_are_handed_the_value_one_at_a_time_and_the_last_ends_the_turn() {
    let mut regions = TurnsHarness::with_readers([5, 8]);
    regions.take_turn(2);
    for reader in [5, 8] {
        regions.assert_handed_to(reader);
        regions.link(reader, "slot/1");
    }
    assert_eq!(regions.released(), [1]);
}

#[test]
fn a_reader_who_vanishes_is_passed_over_and_the_last_to_do_so_costs_a_short_timeout() {
    let mut regions = TurnsHarness::with_readers([5, 8]);
    regions.take_turn(2);
    regions.assert_handed_to(5);
    regions.wait(30);
    regions.assert_handed_to(8);
    regions.wait(70);
    assert_eq!(regions.released(), [1]);
}

#[test]
fn a_link_that_fails_ends_the_turn_and_its_value_is_handed_on_no_further() {
    let mut regions = TurnsHarness::with_readers([5, 8, 11]);
    regions.take_turn(2);
    regions.assert_handed_to(5);
    regions.link(5, "slot/2");
    assert_eq!(regions.released(), [1]);
    regions.assert_handed_to(8);
    regions.wait(30);
    assert_eq!(regions.signals, [(11, TurnSignal::Pending(Vec::new()))]);
}

#[test]
fn a_chain_makes_way_for_another_region_and_those_whom_it_leaves_too_long_are_refused() {
    let readers = || (5..).step_by(3).take(12);
    let mut regions = TurnsHarness::with_readers(readers());
    regions.take_turn(2);
    for reader in readers().take(8) {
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
    let (claim, position) = (regions.enter(2), regions.head);
    let reads = vec![Read { entity: HOT.into(), attributes: Selection::only(["slot"]), position }];
    let conditions = vec![Condition::Test(slot(HOT), Test::Absent)];
    let seen = PreRead { position, inputs: vec![Some("slot/2".into()).into()], overtaken: None };
    regions.propose(2, Transaction { reads, conditions, ..set_slot(HOT) }, claim, Some(seen));
    assert_eq!(regions.released(), [1]);
    regions.wait(700);
    assert_eq!(regions.signals, [(5, TurnSignal::Pending(Vec::new()))]);
}
