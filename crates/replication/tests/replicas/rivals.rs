//! Two candidates at once, in a group that spans regions.

use raft::eraftpb::MessageType;

use crate::harness::{GroupHarness, InFlightMessage, MERGER};

#[test]
fn two_candidates_that_cannot_hear_each_other_do_not_split_the_vote() {
    let mut bench = GroupHarness::bootstrapped(MERGER);
    // Each passes the pre-vote with the middle region, before anybody is asked for a vote.
    for (candidate, side) in [(6, [3, 4, 6, 7]), (0, [0, 1, 3, 4])] {
        bench.favourite = candidate;
        bench.loses = |letter| letter.kind == Some(MessageType::MsgRequestVote);
        assert!(bench.reaches(&side, |bench| bench.replicas[candidate].group.term() > 0));
        (0..2).for_each(|_| bench.step(&[candidate]));
    }
    // The middle region hears them in different orders.
    bench.loses = |letter| letter.kind == Some(MessageType::MsgRequestPreVote);
    for (candidate, voter) in [(6, 7), (0, 1), (6, 3), (0, 4), (0, 3), (6, 4)] {
        bench.replay(candidate, voter, MessageType::MsgRequestVote);
    }
    assert!(bench.leads(0));
}

#[test]
fn a_longer_log_that_has_passed_no_pre_vote_does_not_unseat_a_winner() {
    let mut bench = GroupHarness::bootstrapped(MERGER);
    assert!(bench.elects(0, &Vec::from_iter(0..MERGER)));
    bench.propose(0, "doubtful", &[0, 3]);
    // The first region is lost. The one survivor with that record asks for pre-votes, unheard.
    (0..200).for_each(|_| bench.step(&[3]));
    assert!(bench.elects(6, &[3, 4, 5, 6, 7, 8]));
    let asked_for_votes = |it: &InFlightMessage| it.kind == Some(MessageType::MsgRequestVote);
    assert!(!bench.sent.iter().any(|letter| letter.from == 3 && asked_for_votes(letter)));
}
