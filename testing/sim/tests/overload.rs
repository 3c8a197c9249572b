//! Promise 21: a load that the stores can hold is never refused, and one that they cannot is shared
//! fairly, behind the transactions.

use std::time::Duration;

use meridian_model::{Lane, Region};
use meridian_sim::{Hiccup, Overload, OverloadResult, overload, percentile};

/// With no overload, a write from the furthest region takes up to 200 ms, and a transaction 130.
const NORMAL: Duration = Duration::from_millis(250);

fn even(share: f64) -> [f64; 3] {
    [share / 3.0; 3]
}

fn run(usual: [f64; 3], during: [f64; 3], seconds: u64, hiccup: Option<Hiccup>) -> OverloadResult {
    run_with_text(0, usual, during, seconds, hiccup)
}

fn run_with_text(
    words: usize,
    usual: [f64; 3],
    during: [f64; 3],
    seconds: u64,
    hiccup: Option<Hiccup>,
) -> OverloadResult {
    let length = Duration::from_secs(seconds);
    let result = overload(1, Overload { usual, during, length, hiccup, words }).unwrap();
    let OverloadResult { acked, refused, latencies, longest_afterwards, .. } = &result;
    println!(
        "{during:.2?} {hiccup:?}: acked {acked:.2?}, {refused} refused; transactions {:.0?}; \
         then {longest_afterwards:.0?}",
        [50, 90, 99].map(|percent| percentile(latencies, percent))
    );
    result
}

#[test]
fn a_step_from_idle_is_not_refused() {
    let result = run(even(0.0), even(0.8), 4, None);
    assert!(result.refused == 0 && result.acked.iter().sum::<f64>() > 0.75);
}

#[test]
fn nothing_is_refused_for_a_pause_of_any_machine() {
    for (region, lane) in [(0, 0), (1, 0), (1, 1), (2, 2)] {
        let pause = Hiccup::Pause(Region(region), Lane(lane));
        let result = run(even(0.8), even(0.8), 1, Some(pause));
        assert!(result.refused == 0 && result.longest_afterwards < NORMAL);
    }
}

#[test]
fn a_region_with_slow_stores_is_not_shed_and_slows_no_other() {
    let result = run(even(0.8), even(0.8), 5, Some(Hiccup::SlowStores(Region(2))));
    assert!(result.refused == 0 && result.acked.iter().all(|share| *share > 0.25));
}

/// As many as a light write may have.
const WORDS: usize = 200;

#[test]
fn writes_that_every_index_is_too_slow_for_stop_no_search() {
    let waited = run(even(0.1), even(0.8), 4, Some(Hiccup::SlowIndexes)).search.unwrap();
    println!("the search took {waited:?}");
    assert!(waited < Duration::from_secs(1), "the writes stopped a search for {waited:?}");
}

#[test]
fn text_that_every_index_is_too_slow_for_stops_no_search() {
    let waited =
        run_with_text(WORDS, even(0.1), even(0.8), 4, Some(Hiccup::SlowIndexes)).search.unwrap();
    println!("the search took {waited:?}");
    assert!(waited < Duration::from_secs(1), "the writes stopped a search for {waited:?}");
}

/// The indexes apply a quarter of the capacity, and the transactions take a tenth.
#[test]
fn writers_are_slowed_to_what_slow_indexes_can_apply_and_no_further() {
    for words in [0, 5] {
        let result = run_with_text(words, even(0.1), even(0.8), 4, Some(Hiccup::SlowIndexes));
        assert!(result.acked.iter().sum::<f64>() > 0.13 && result.longest_afterwards < NORMAL);
        assert!(result.search.unwrap() < Duration::from_secs(1));
    }
}

#[test]
fn one_slow_index_holds_up_no_text() {
    let result = run_with_text(WORDS, even(0.1), even(0.8), 4, Some(Hiccup::SlowIndex(Region(0))));
    assert!(result.refused == 0 && result.acked.iter().sum::<f64>() > 0.75);
}

#[test]
fn a_burst_keeps_the_stores_busy_and_is_shared_evenly_behind_the_transactions() {
    let result = run(even(0.7), even(2.0), 20, None);
    assert!(result.acked.iter().all(|share| *share > 0.3) && result.longest_afterwards < NORMAL);
    // The slowest are those of the first second, before the gateways have learned of the queue.
    let [p90, p99] = [90, 99].map(|percent| percentile(&result.latencies, percent));
    assert!(p90 < NORMAL && p99 < 3 * NORMAL);
}

#[test]
fn one_regions_flood_leaves_the_others_their_share() {
    let result = run([1.5, 0.1, 0.1], [1.5, 1.5, 0.1], 15, None);
    let [_, latecomer, modest] = result.acked;
    assert!(latecomer > 0.25 && modest > 0.09);
}
