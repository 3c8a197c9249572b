//! A log refuses writes only when what it must keep fills its budget.

use meridian_sim::{Flood, flood};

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
