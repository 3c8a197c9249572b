//! A log refuses writes only when what it must keep fills its budget.

use meridian_sim::{Flood, commit_far_away, flood};

#[test]
fn a_stripe_is_trimmed_as_fast_as_it_grows() {
    flood(1, Flood::Writes).unwrap();
}

#[test]
fn a_hub_is_trimmed_as_fast_as_it_grows() {
    flood(1, Flood::Transactions).unwrap();
}

#[test]
fn stores_save_when_the_space_is_wanted() {
    flood(1, Flood::HeavyWrites).unwrap();
}

#[test]
fn distant_transactions_commit_however_fast_the_window_fills() {
    assert!(commit_far_away(1, false).unwrap().is_committed());
    let outcome = commit_far_away(1, true).unwrap();
    assert!(outcome.is_committed(), "it did not commit: {outcome:?}");
}
