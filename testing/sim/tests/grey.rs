//! Promise 19 under broken and slow links: the patterns that once stalled, and some drawn at random.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meridian_sim::{Incident, incident};

fn rides_out(pattern: Incident) {
    (0..4).for_each(|seed| incident(seed, pattern).unwrap());
}

#[test]
fn a_merger_whose_leader_hears_of_no_batches() {
    rides_out(Incident::MergerWithoutBatches);
}

#[test]
fn a_sequencer_whose_leader_cannot_reach_a_stripe() {
    rides_out(Incident::SequencerWithoutStripe);
}

#[test]
fn a_gateway_that_cannot_reach_its_leaders() {
    rides_out(Incident::GatewayWithoutLeaders);
}

#[test]
fn a_gateway_that_cannot_reach_its_leaders_and_is_far_from_their_followers() {
    rides_out(Incident::DistantGatewayWithoutLeaders);
}

#[test]
fn a_stripe_whose_leader_gets_no_batches_from_one_region() {
    rides_out(Incident::StripeLeaderStarved);
}

#[test]
fn two_distant_regions_with_the_third_away() {
    rides_out(Incident::TwoDistantRegions);
}

#[test]
fn a_merger_whose_leader_is_far_from_everybody() {
    rides_out(Incident::DistantLeader);
}

#[test]
fn every_round_trip_jumping_to_two_seconds() {
    rides_out(Incident::AllDistant);
}

#[test]
fn a_distant_merger_whose_leader_receives_nothing_from_other_regions_and_nor_does_a_stripe() {
    rides_out(Incident::DistantStripeCutOff { outward: false, inward: true, pauses: false });
}

#[test]
fn a_distant_merger_whose_leader_pauses_while_a_stripe_cannot_send_to_other_regions() {
    rides_out(Incident::DistantStripeCutOff { outward: true, inward: false, pauses: true });
}

#[test]
fn a_distant_merger_whose_leader_pauses_while_the_next_in_line_is_starved() {
    rides_out(Incident::DistantSuccessorStarved);
}

#[test]
fn a_stripe_that_is_muted_as_every_round_trip_jumps_to_two_seconds() {
    (0..8).for_each(|seed| incident(seed, Incident::AllDistantAndStripeMuted).unwrap());
}

/// About one seed in three misses the bound, so this does not depend on how they are drawn.
// Known issue: far-elections.
#[test]
#[should_panic(expected = "stalled past")]
fn half_the_links_break_as_every_round_trip_jumps_to_two_seconds() {
    (0..32).for_each(|seed| incident(seed, Incident::AllDistantAndHalfTheLinksBroken).unwrap());
}

#[test]
fn one_good_link_between_two_regions() {
    for (seed, ms) in (0..8).zip([40, 400].into_iter().cycle()) {
        incident(seed, Incident::OneLink { round_trip: Duration::from_millis(ms) }).unwrap();
    }
}

const ONE_DISTANT_LINK: Incident = Incident::OneLink { round_trip: Duration::from_secs(2) };

/// Finding the detour takes up to 6 s of the 13. If it leads to the region without the leader, a
/// commit may take seven crossings more. No story forces that, so this tries many seeds.
#[test]
fn one_good_link_between_two_distant_regions() {
    const SEEDS: u64 = 500;
    let next_seed = AtomicU64::new(0);
    let search = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        let mut seeds = seeds.take_while(|seed| *seed < SEEDS);
        let failure = seeds.find_map(|seed| incident(seed, ONE_DISTANT_LINK).err());
        next_seed.store(SEEDS, Ordering::Relaxed);
        failure
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    // The lowest seed, whichever thread finishes first.
    let failure = std::thread::scope(|scope| {
        let searches = Vec::from_iter((0..threads).map(|_| scope.spawn(search)));
        searches.into_iter().filter_map(|it| it.join().unwrap()).min_by_key(|it| it.seed)
    });
    assert_eq!(failure, None);
}
