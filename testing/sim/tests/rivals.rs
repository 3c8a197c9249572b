//! Promise 21: of the regions whose callers fight over one entity, none starves.

use std::time::Duration;

use meridian_sim::{Claim, ContentionResult, Rivals, Stream, rivals};

fn setup(claims: [Claim; 3], distance_ms: Option<u64>) -> Rivals {
    let distance = distance_ms.map(Duration::from_millis);
    Rivals { claims, distance, length: Duration::from_secs(20), stream: None }
}

fn assert_shares(least: f64, claims: [Claim; 3], distance_ms: Option<u64>) {
    assert_run_shares(least, 1, setup(claims, distance_ms));
}

fn assert_run_shares(least: f64, seed: u64, setup: Rivals) {
    let commits = rivals(seed, setup).unwrap();
    println!("{setup:?}: {commits:?}");
    let shares = ContentionResult::shares(commits);
    assert!(shares.iter().all(|share| *share >= least), "a region starved: {commits:?}");
}

#[test]
fn callers_who_share_an_attribute_take_turns_whether_or_not_they_read_the_rest() {
    assert_shares(0.2, [Claim::Holder; 3], None);
    assert_shares(0.2, [Claim::HolderOfWhole; 3], None);
    assert_shares(0.2, [Claim::Holder, Claim::Holder, Claim::HolderOfWhole], None);
    assert_shares(0.2, [Claim::HolderOfWhole, Claim::HolderOfWhole, Claim::Holder], None);
}

#[test]
fn callers_who_read_a_whole_entity_take_turns_though_they_share_no_attribute() {
    assert_shares(0.2, [Claim::OwnAttribute; 3], None);
    assert_shares(0.2, [Claim::NewAttribute; 3], None);
}

#[test]
fn a_distant_region_has_time_for_its_turns() {
    for distance_ms in [300, 600, 1_000] {
        assert_shares(0.1, [Claim::Holder; 3], Some(distance_ms));
    }
}

#[test]
fn the_most_distant_region_has_time_for_its_turns() {
    (1..=4).for_each(|seed| assert_run_shares(0.1, seed, setup([Claim::Holder; 3], Some(2_000))));
}

/// Each of its turns takes as long as twenty of the others' or more, so its few commits take most of
/// the time.
#[test]
fn the_most_distant_region_has_a_twentieth_of_the_commits_in_the_long_run() {
    for (distance_ms, length_s) in [(1_000, 60), (2_000, 100)] {
        let length = Duration::from_secs(length_s);
        let setup = Rivals { length, ..setup([Claim::Holder; 3], Some(distance_ms)) };
        assert_run_shares(0.05, 1, setup);
    }
}

/// Each region must commit about once in two seconds.
fn assert_commits_beside(stream: Stream, claim: Claim) {
    let setup =
        Rivals { stream: Some(stream), length: Duration::from_secs(11), ..setup([claim; 3], None) };
    let commits = rivals(1, setup).unwrap();
    println!("{setup:?}: {commits:?}");
    assert!(commits[..2].iter().all(|count| *count >= 4), "a near region starved: {commits:?}");
    assert!(commits.iter().all(|count| *count >= 4), "the stream starved its readers: {commits:?}");
}

#[test]
fn transactions_that_only_write_an_attribute_make_way_for_those_who_read_it_first() {
    assert_commits_beside(Stream::Transactions, Claim::Holder);
    assert_commits_beside(Stream::Transactions, Claim::HolderOfWhole);
}

#[test]
fn so_do_plain_writes() {
    assert_commits_beside(Stream::PlainWrites, Claim::Holder);
    assert_commits_beside(Stream::PlainWrites, Claim::HolderOfWhole);
}

#[test]
fn a_transaction_that_only_reads_a_busy_attribute_commits_in_the_end() {
    assert_commits_beside(Stream::PlainWrites, Claim::Onlooker);
    assert_commits_beside(Stream::Transactions, Claim::Onlooker);
    assert_commits_beside(Stream::NewAttributes, Claim::OnlookerOfWhole);
}

// Known issue: writes-starve-readers.
#[test]
#[should_panic(expected = "the stream starved its distant readers")]
fn so_does_one_from_a_region_that_is_a_second_away() {
    let stream = Some(Stream::PlainWrites);
    let commits = rivals(1, Rivals { stream, ..setup([Claim::Onlooker; 3], Some(1_000)) }).unwrap();
    assert!(commits[..2].iter().all(|count| *count >= 4), "{commits:?}");
    assert!(commits[2] >= 4, "the stream starved its distant readers: {commits:?}");
}

#[test]
fn chains_starve_no_region_whether_it_is_distant_or_its_callers_accept_no_pending_value() {
    use Claim::{Holder, HolderInChain};
    assert_shares(0.2, [HolderInChain, HolderInChain, Holder], None);
    assert_shares(0.2, [Holder, Holder, HolderInChain], None);
    assert_shares(0.1, [HolderInChain; 3], Some(1_000));
}

#[test]
fn chains_whose_links_are_made_side_by_side_starve_no_region() {
    use Claim::{Holder, HolderInLine};
    assert_shares(0.2, [HolderInLine, HolderInLine, Holder], None);
    assert_shares(0.2, [Holder, Holder, HolderInLine], None);
    assert_shares(0.1, [HolderInLine; 3], Some(1_000));
}

#[test]
fn blind_writers_make_way_for_chains() {
    assert_commits_beside(Stream::PlainWrites, Claim::HolderInLine);
    assert_commits_beside(Stream::PlainWrites, Claim::HolderInChain);
}

/// As beside blind writers, it must commit about once in two seconds.
#[test]
fn callers_who_only_pretend_to_follow_a_chain_make_way_for_a_distant_reader() {
    let claims = [Claim::HolderOutOfTurn, Claim::HolderOutOfTurn, Claim::Holder];
    let commits = rivals(1, setup(claims, None)).unwrap();
    println!("{commits:?}");
    assert!(commits[2] >= 8, "{commits:?}");
}

#[test]
fn readers_who_never_write_do_not_crowd_others_out_of_a_chain() {
    let stream = Some(Stream::IdleReads);
    assert_run_shares(0.1, 1, Rivals { stream, ..setup([Claim::HolderInChain; 3], None) });
}

/// The last region's callers only read what the others take turns to write. Each side must go on.
fn assert_turns_leave_gaps(writers: Claim, readers: Claim) {
    for seed in 1..=3 {
        let commits = rivals(seed, setup([writers, writers, readers], None)).unwrap();
        println!("{writers:?}, {readers:?}: {commits:?}");
        assert!(commits[2] >= 8, "those who only read starved: {commits:?}");
        assert!(
            commits[..2].iter().all(|it| *it >= 60),
            "the gaps starved the writers: {commits:?}"
        );
    }
}

#[test]
fn callers_who_read_two_contended_attributes_commit_once_in_two_seconds() {
    assert_turns_leave_gaps(Claim::OneDoor, Claim::OnlookerOfWhole);
}

#[test]
fn callers_who_only_read_a_contended_attribute_commit_once_in_two_seconds() {
    assert_turns_leave_gaps(Claim::Holder, Claim::Onlooker);
}

#[test]
fn callers_who_only_read_a_contended_entity_commit_once_in_two_seconds() {
    assert_turns_leave_gaps(Claim::NewAttribute, Claim::OnlookerOfWhole);
}

#[test]
fn callers_who_only_read_a_chained_attribute_commit_once_in_two_seconds() {
    assert_turns_leave_gaps(Claim::HolderInChain, Claim::Onlooker);
}
