//! A leader within a region that can send, and receives nothing.

use super::harness::{ALL, GroupHarness};

/// Who leads 400 ms after the links were measured so many times, with pings that take this long.
fn leader_soon_after(heartbeats: usize, delay: fn(usize, usize) -> Option<u64>) -> Option<usize> {
    let mut rig = GroupHarness::led_by_the_first(3);
    rig.only_candidate = usize::MAX;
    rig.loses = |sent| sent.to == 0;
    (0..heartbeats).for_each(|_| rig.measure_links(delay));
    (0..40).for_each(|_| rig.step(ALL));
    ALL.iter().copied().rfind(|member| rig.leads(*member))
}

#[test]
fn followers_that_reach_each_other_replace_it_without_waiting_for_it_to_step_down() {
    assert_eq!(leader_soon_after(2, |_, to| (to != 0).then_some(1)), Some(1));
    assert_eq!(leader_soon_after(2, |_, to| (to != 0).then_some(300)), Some(1));
}

#[test]
fn it_is_given_time_while_every_link_may_only_have_slowed() {
    assert_eq!(leader_soon_after(2, |_, _| None), Some(0));
    assert_eq!(leader_soon_after(1, |_, to| (to != 0).then_some(300)), Some(0));
}
