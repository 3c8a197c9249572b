//! Two candidates at once.

use meridian_model::{Lane, Peer, Region};
use meridian_replication::{FitnessInputs, LinkMonitor};
use raft::eraftpb::MessageType;

use super::harness::{GroupHarness, InFlightMessage, MERGER, peer};

#[test]
fn two_candidates_that_cannot_hear_each_other_do_not_split_the_vote() {
    let mut rig = GroupHarness::bootstrapped(MERGER);
    // Each passes the pre-vote with the middle region, before anybody is asked for a vote.
    for (candidate, side) in [(6, [3, 4, 6, 7]), (0, [0, 1, 3, 4])] {
        rig.only_candidate = candidate;
        rig.loses = |sent| sent.kind == Some(MessageType::MsgRequestVote);
        assert!(rig.reaches(&side, |rig| rig.replicas[candidate].group.term() > 0));
        (0..2).for_each(|_| rig.step(&[candidate]));
    }
    // The middle region hears them in different orders.
    rig.loses = |sent| sent.kind == Some(MessageType::MsgRequestPreVote);
    for (candidate, voter) in [(6, 7), (0, 1), (6, 3), (0, 4), (0, 3), (6, 4)] {
        rig.replay(candidate, voter, MessageType::MsgRequestVote);
    }
    assert!(rig.leads(0));
}

#[test]
fn a_longer_log_that_has_passed_no_pre_vote_does_not_unseat_a_winner() {
    let mut rig = GroupHarness::led_by_the_first(MERGER);
    rig.propose(0, "doubtful", &[0, 3]);
    // The first region is lost. The one survivor with that record asks for pre-votes, unheard.
    (0..200).for_each(|_| rig.step(&[3]));
    assert!(rig.elects(6, &[3, 4, 5, 6, 7, 8]));
    let asked_for_votes = |it: &InFlightMessage| it.kind == Some(MessageType::MsgRequestVote);
    assert!(!rig.sent.iter().any(|sent| sent.from == 3 && asked_for_votes(sent)));
}

/// Its term would make the voters refuse a candidate that could win.
#[test]
fn one_that_knows_it_cannot_win_declines_a_candidates_invitation() {
    for can_win in [true, false] {
        let mut rig = GroupHarness::led_by_the_first(MERGER);
        rig.only_candidate = 3;
        (0..200).for_each(|_| rig.step(&[3, 6]));
        let me = Peer::Hub { region: Region(2), lane: Lane(0) };
        if !can_win {
            let no_links = LinkMonitor::new(me, std::iter::empty());
            rig.replicas[6].group.update_fitness(&no_links, FitnessInputs::default());
        }
        let term = rig.replicas[6].group.term();
        rig.invite(3, 6);
        assert_eq!(rig.replicas[6].group.term() > term, can_win);
    }
}

/// The link between them has just slowed, so the one that yields has begun again when its answer comes.
#[test]
fn two_candidates_whose_requests_cross_on_a_slow_link_do_not_split_the_vote() {
    let mut rig = GroupHarness::led_by_the_first(3);
    let term = rig.replicas[1].group.term();
    let asks = |rig: &mut GroupHarness, member: usize| {
        let (since, kind) = (rig.sent.len(), Some(MessageType::MsgRequestPreVote));
        assert!(rig.reaches(&[member], |rig| rig.sent[since..].iter().any(|it| it.kind == kind)));
    };
    let arrives = |rig: &mut GroupHarness, from, to, kind| {
        let is_it = |it: &&InFlightMessage| (it.from, it.to, it.kind) == (from, to, Some(kind));
        rig.deliver(rig.sent.iter().rfind(is_it).unwrap().clone());
        rig.step(&[to]);
    };
    [1, 2].into_iter().for_each(|member| asks(&mut rig, member));
    arrives(&mut rig, 1, 2, MessageType::MsgRequestPreVote);
    arrives(&mut rig, 2, 1, MessageType::MsgRequestPreVote);
    asks(&mut rig, 2);
    arrives(&mut rig, 2, 1, MessageType::MsgRequestPreVoteResponse);
    arrives(&mut rig, 1, 2, MessageType::MsgRequestPreVoteResponse);
    rig.only_candidate = usize::MAX;
    assert!(rig.reaches(&[1, 2], |rig| rig.leads(1) || rig.leads(2)));
    assert_eq!(rig.replicas[1].group.term(), term + 1);
}

/// All three have restarted, so only the one that reaches both others can win. Its first request was
/// lost, and it yields to a rival that asks between every two of its own.
#[test]
fn a_rival_that_cannot_win_does_not_spoil_every_campaign() {
    let mut rig = GroupHarness::led_by_the_first(3);
    (0..3).for_each(|member| rig.restart(member));
    rig.only_candidate = usize::MAX;
    rig.loses = |sent| sent.from != 1 && sent.to != 1;
    let asks = |rig: &mut GroupHarness, member: usize| {
        let since = rig.sent.len();
        let is_it = |it: &InFlightMessage| it.kind == Some(MessageType::MsgRequestPreVote);
        assert!(rig.reaches(&[member], |rig| rig.sent[since..].iter().any(is_it)));
        rig.sent.split_off(since).into_iter().filter(is_it).collect::<Vec<_>>()
    };
    let campaigns = |rig: &mut GroupHarness, member: usize| {
        let requests = asks(rig, member).into_iter().filter(|it| it.from == 1 || it.to == 1);
        requests.for_each(|request| rig.deliver(request));
        (0..5).for_each(|_| rig.step(&[0, 1, 2]));
    };
    asks(&mut rig, 1);
    let wins = (0..2).any(|_| {
        [0, 1].into_iter().for_each(|member| campaigns(&mut rig, member));
        rig.leads(1)
    });
    assert!(wins);
}

/// A detour has brought the leader's word, ahead of the heartbeats that are still on a slow link.
#[test]
fn the_late_heartbeats_of_a_leader_that_has_resigned_hold_up_no_pre_vote() {
    // A log that ends before the leader's term is news from before its election.
    for has_resigned in [true, false] {
        let mut rig = GroupHarness::led_by_the_first(MERGER);
        rig.propose(0, "a", &Vec::from_iter(0..MERGER));
        rig.sent.clear();
        (0..200).for_each(|_| rig.step(&[1]));
        let voter = &mut rig.replicas[3].group;
        let end = (if has_resigned { voter.term() } else { 0 }, voter.last_index());
        voter.on_log_end(peer(MERGER, 0), Some(end));
        rig.replay(1, 3, MessageType::MsgRequestPreVote);
        let answer = (3, 1, Some(MessageType::MsgRequestPreVoteResponse));
        assert_eq!(rig.sent.iter().any(|it| (it.from, it.to, it.kind) == answer), has_resigned);
    }
}

/// The votes are queued on their way back, for longer than the test lasts.
#[test]
fn voters_with_a_quorum_of_their_own_do_not_wait_for_a_congested_candidate() {
    let mut rig = GroupHarness::led_by_the_first(MERGER);
    rig.measure_links(|from, to| match (from / 3, to / 3) {
        (here, there) if here == there => Some(1),
        (0, _) | (_, 0) => Some(1_000),
        _ => Some(20),
    });
    let (term, healthy) = (rig.replicas[0].group.term(), Vec::from_iter(3..MERGER));
    rig.only_candidate = 1;
    rig.loses = |sent| sent.to == 1 && sent.kind == Some(MessageType::MsgRequestVoteResponse);
    assert!(rig.reaches(&Vec::from_iter(1..MERGER), |rig| rig.replicas[3].group.term() > term));

    let voted = rig.replicas[3].now;
    rig.only_candidate = MERGER;
    assert!(rig.reaches(&healthy, |rig| healthy.iter().any(|it| rig.leads(*it))));
    let waited = rig.replicas[3].now - voted;
    assert!(waited.as_millis() < 1_500, "they had no leader for {waited:?}");
}
