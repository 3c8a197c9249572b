//! A leader within a region that can send, and receives nothing.

use crate::harness::{ALL, GroupHarness};

/// The leader, 400 ms after the links were found to be broken. Those that work take this long.
fn leader_soon_after(millis: u64) -> Option<usize> {
    let mut rig = GroupHarness::led_by_the_first(3);
    rig.only_candidate = usize::MAX;
    rig.loses = |sent| sent.to == 0;
    rig.measure_links(|_, to| (to != 0).then_some(millis));
    (0..40).for_each(|_| rig.step(ALL));
    ALL.iter().copied().rfind(|member| rig.leads(*member))
}

#[test]
fn followers_with_a_quick_link_replace_it_without_waiting_for_it_to_step_down() {
    assert_eq!(leader_soon_after(1), Some(1));
}

#[test]
fn followers_whose_own_link_is_slow_give_its_links_time_too() {
    assert_eq!(leader_soon_after(300), Some(0));
}
