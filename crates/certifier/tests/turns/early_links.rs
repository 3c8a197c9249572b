//! Callers who announce what they will write make their links side by side. Caller `n` announces `slot/n`.

use super::chains::{claim_with_no_turn, handed};
use super::*;

impl TurnsHarness {
    /// These wait for their region's turn, and each but the last has been given the next one's value.
    fn with_line(callers: &[u64]) -> Self {
        let mut regions = Self::with_readers([]);
        callers.iter().for_each(|caller| regions.announce(*caller, LONG));
        let early = callers.windows(2).map(|it| (it[0], handed(&format!("slot/{}", it[1]))));
        assert_eq!(std::mem::take(&mut regions.signals), Vec::from_iter(early));
        regions.logged.clear();
        regions
    }

    fn announce(&mut self, caller: u64, timeout: Duration) {
        let (correlation_id, wait_queue) = (CorrelationId(caller), WaitQueueId::of(&slot(HOT)));
        let (read, idempotency_key, is_for_read) = (self.head, None, true);
        let request =
            TurnRequest { correlation_id, wait_queue, read, idempotency_key, timeout, is_for_read };
        let announced = [(slot(HOT), Some(format!("slot/{caller}").into()))];
        let now = Instant::ZERO + self.elapsed;
        self.turns[caller as usize % 3].await_link(now, 0, &request, &announced);
        self.collect_signals();
    }

    /// Sends a link that moves the container between these slots.
    fn moves(&mut self, caller: u64, (from, to): (u64, u64)) {
        let [from, to] = [from, to].map(|it| Value::from(format!("slot/{it}")));
        let mut link = set_slot(HOT);
        link.writes[0].edits[0].1 = Edit::Set(to);
        link.conditions.push(Condition::Test(slot(HOT), Test::Pending(Some(from))));
        let inputs = vec![Some("slot/1".into()).into()];
        let seen = PreRead { position: Position(1), inputs, overtaken: None };
        self.propose(caller, link, Some(claim_with_no_turn()), Some(seen));
    }
}

#[test]
fn a_line_is_made_during_another_regions_turn_and_commits_in_its_own_whatever_order_it_came_in() {
    let mut regions = TurnsHarness::with_line(&[5, 8, 11, 14]);
    regions.moves(8, (11, 8));
    regions.moves(11, (14, 11));
    regions.moves(8, (11, 8));
    regions.take_turn(3);
    assert_eq!(std::mem::take(&mut regions.signals), [(14, handed("slot/1"))]);
    regions.moves(14, (1, 14));
    assert!(regions.released().is_empty(), "the turn must wait for the end of the line");
    regions.moves(5, (8, 5));
    assert_eq!(regions.logged, [3, 14, 11, 8, 5]);
    assert_eq!(regions.commits[regions.commits.len() - 5..], regions.logged);
    assert_eq!(regions.released(), [1]);
}

#[test]
fn a_caller_with_little_time_left_joins_the_end_of_the_line() {
    let mut regions = TurnsHarness::with_line(&[5, 8]);
    regions.announce(11, Duration::from_millis(300));
    assert_eq!(regions.signals, [(11, handed("slot/5"))]);
}

#[test]
fn a_caller_who_vanishes_costs_only_its_successor_an_attempt() {
    let mut regions = TurnsHarness::with_line(&[17, 5, 8, 11, 14]);
    regions.moves(17, (5, 17));
    regions.moves(5, (8, 5));
    regions.moves(11, (14, 11));
    regions.wait(199);
    assert!(regions.logged.is_empty());
    regions.wait(1);
    assert_eq!(regions.logged, [5]);
    regions.announce(5, LONG);
    regions.take_turn(3);
    regions.moves(14, (1, 14));
    assert_eq!(regions.signals, [(14, handed("slot/1")), (5, handed("slot/11"))]);
    regions.moves(5, (11, 5));
    assert_eq!(regions.commits[regions.commits.len() - 5..], [3, 14, 11, 5, 17]);
}

#[test]
fn after_a_false_announcement_its_followers_are_declined_at_once_and_callers_go_one_at_a_time() {
    let mut regions = TurnsHarness::with_line(&[5, 8, 11]);
    regions.moves(5, (8, 5));
    regions.moves(8, (11, 99));
    assert_eq!(regions.logged, [5]);
    regions.announce(14, LONG);
    assert_eq!(regions.signals, []);
}

#[test]
fn an_early_link_is_not_held_for_the_whole_of_its_callers_time() {
    let mut regions = TurnsHarness::with_line(&[5, 8]);
    regions.moves(5, (8, 5));
    regions.wait(750);
    assert_eq!(regions.logged, [5]);
}
