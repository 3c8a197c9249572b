//! Which source a follower takes, of a far origin and a near one that it would rather have.

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::{Index, Instant, Lane, Peer, Region};
use meridian_protocol::disk::TapeId;
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Effect, Message, TapeMessage, TapeOffer};
use meridian_replication::{Follower, LinkMonitor, TapeSource};

use super::disk::TAPE;

const NEAR: Peer = Peer::Hub { region: Region(0), lane: Lane(1) };
const ORIGIN: Peer = Peer::Hub { region: Region(1), lane: Lane(0) };

/// Those that it follows between the second and the fifth second. At each heartbeat, `heads` gives
/// the origin's, the near source's and its own. Both sources lead.
fn followed(heads: impl Fn(u64) -> [u64; 3]) -> Vec<Peer> {
    followed_on(TAPE, heads)
}

fn followed_on(tape: TapeId, heads: impl Fn(u64) -> [u64; 3]) -> Vec<Peer> {
    let near = TapeSource::ranked(NEAR, 4).or_as_leader(0);
    let mut follower = Follower::new(tape, [near, TapeSource::ranked(ORIGIN, 1)]);
    let mut followed = BTreeSet::new();
    for beat in 1..50 {
        let (now, mut effects) = (Instant::ZERO + HEARTBEAT * beat as u32, Vec::new());
        let [origin, near, own] = heads(beat).map(Index);
        for (from, head) in [(ORIGIN, origin), (NEAR, near)] {
            follower.offered(now, from, true, &[TapeOffer { tape, base: Index::ZERO, head }]);
        }
        follower.tick(now, own, own, &mut effects);
        for effect in effects.into_iter().filter(|_| beat >= 20) {
            let Effect::Send { to, message: Message::Tape(_, message) } = effect else { continue };
            followed.extend(matches!(message, TapeMessage::Follow { .. }).then_some(to));
        }
    }
    followed.into_iter().collect()
}

#[test]
fn a_backlog_is_taken_to_its_end_from_the_leader_that_passes_it_on() {
    assert_eq!(followed(|beat| [1_200 + 10 * beat, 35 * beat, 35 * beat]), [NEAR]);
}

#[test]
fn a_leader_that_is_stuck_or_far_behind_is_passed_over() {
    assert_eq!(followed(|beat| [9_000 + 10 * beat, 100, 100 + beat]), [ORIGIN]);
    assert_eq!(followed(|beat| [9_000 + 10 * beat, 35 * beat, 2_000 + 35 * beat]), [ORIGIN]);
}

#[test]
fn a_store_that_is_far_behind_keeps_its_source_though_another_is_further_ahead() {
    let heads = |beat| [9_000 + 10 * beat, 5_000, 35 * beat];
    assert_eq!(followed_on(TapeId::Feed, heads), [NEAR]);
}

#[test]
fn a_source_that_catches_up_in_fits_is_not_gone_back_to() {
    assert_eq!(followed(|beat| [10 * beat, 60 * (beat / 6), 10 * beat]), [ORIGIN]);
    assert_eq!(followed(|beat| [10 * beat; 3]), [NEAR]);
}

/// The source that `follower` has after these offers, by the near source and the origin.
fn source_after(follower: &mut Follower, tape: TapeId, beat: u32, heads: [u64; 3]) -> Option<Peer> {
    let (now, [near, origin, own]) = (Instant::ZERO + HEARTBEAT * beat, heads.map(Index));
    for (from, head) in [(NEAR, near), (ORIGIN, origin)] {
        follower.offered(now, from, false, &[TapeOffer { tape, base: Index::ZERO, head }]);
    }
    follower.tick(now, own, own, &mut Vec::new());
    follower.source()
}

#[test]
fn a_follower_that_has_caught_up_returns_at_once_to_the_source_that_derives_its_records() {
    let (tape, hub) = (TapeId::CommitBatches, TapeSource::ranked(NEAR, 0));
    let sources = [TapeSource { derives: true, ..hub }, TapeSource::ranked(ORIGIN, 2)];
    let mut follower = Follower::new(tape, sources);
    assert_eq!(source_after(&mut follower, tape, 1, [1_000, 1_000, 10]), Some(ORIGIN));
    assert_eq!(source_after(&mut follower, tape, 2, [1_010, 1_010, 900]), Some(ORIGIN));
    assert_eq!(source_after(&mut follower, tape, 3, [1_020, 1_020, 1_015]), Some(NEAR));
}

#[test]
fn a_distant_source_of_verdicts_is_followed_beforehand_once_the_near_ones_have_long_been_stuck() {
    let (tape, me) = (TapeId::VerdictBatches, Peer::Hub { region: Region(0), lane: Lane(0) });
    let mut links = LinkMonitor::new(me, [NEAR, ORIGIN].into_iter());
    links.set_detour(NEAR, Some(Duration::from_millis(1)));
    links.set_detour(ORIGIN, Some(Duration::from_secs(2)));
    let sources = [TapeSource::ranked(NEAR, 0), TapeSource::ranked(ORIGIN, 1)];
    let mut follower = Follower::new(tape, sources);
    follower.update_sources(&links);
    for beat in 1..100 {
        let expected = if beat <= 60 { NEAR } else { ORIGIN };
        assert_eq!(source_after(&mut follower, tape, beat, [7; 3]), Some(expected), "at {beat}");
    }
}
