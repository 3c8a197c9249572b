//! How live calls' times steer the pace of a rejoin.

use meridian_log::{Pace, Slowdown};
use meridian_model::{Instant, Lane, Peer, Region, durations};
use meridian_protocol::timing::HEARTBEAT;

/// The least and the most pace in the second half of a minute. A hub's calls take `millis` in a round, by the
/// hub's number and the pace of half a second before. That pace is zero before the merge.
fn pace_with(millis: impl Fn(u8, u64, f64) -> f64) -> (f64, f64) {
    let (mut pace, mut hubs, mut speeds) =
        (Pace::default(), [Slowdown::default(); 9], vec![0.0; 5]);
    for round in 0..900 {
        let (now, is_merging) = (Instant::ZERO + HEARTBEAT * round as u32, round >= 300);
        for (nth, slowdown) in (0..).zip(&mut hubs) {
            let took = millis(nth, round, speeds[round as usize]);
            slowdown.observe(durations::seconds(took / 1e3), is_merging);
            let hub = Peer::Hub { region: Region(nth / 3), lane: Lane(nth % 3) };
            pace.on_slowdown(now, hub, slowdown.ratio().unwrap());
        }
        if is_merging {
            pace.steer(now);
        }
        speeds.push(if is_merging { pace.speed() } else { 0.0 });
    }
    speeds[600..].iter().fold((f64::MAX, 0.0), |(least, most), it| (it.min(least), it.max(most)))
}

#[test]
fn the_pace_settles_where_the_region_that_suffers_most_is_three_tenths_slower() {
    for region in 0..3 {
        let (least, most) =
            pace_with(|hub, _, speed| 100.0 + if hub / 3 == region { 5.0 * speed } else { 0.0 });
        assert!(5.5 < least && most < 6.5, "{least} to {most}");
    }
}

#[test]
fn the_pace_stays_at_three_times_the_write_rate_however_slow_calls_are() {
    assert_eq!(pace_with(|_, _, speed| if speed > 0.0 { 5_000.0 } else { 50.0 }), (3.0, 3.0));
}

#[test]
fn the_pace_does_not_fall_for_one_slow_hub_in_each_region() {
    let millis = |hub, _, speed| if hub % 3 == 0 && speed > 0.0 { 5_000.0 } else { 50.0 };
    assert_eq!(pace_with(millis), (10.0, 10.0));
}

#[test]
fn the_pace_stays_high_while_calls_times_vary_as_they_did_without_a_merge() {
    let times = [120.0, 300.0, 90.0, 150.0, 520.0, 410.0, 130.0, 100.0, 240.0, 180.0, 110.0];
    let (least, _) = pace_with(|hub, round, _| times[(round as usize + usize::from(hub / 3)) % 11]);
    assert!(least > 7.0, "{least}");
}

#[test]
fn the_pace_stays_high_while_the_regions_take_turns_to_be_slow_for_a_moment() {
    let is_slow = |hub, round| round / 2 % 3 == u64::from(hub / 3);
    let added = |speed| if speed > 0.0 { 1.15 } else { 1.0 };
    let (least, _) = pace_with(|hub, round, speed| {
        added(speed) * if is_slow(hub, round) { 400.0 } else { 100.0 }
    });
    assert!(least > 6.0, "{least}");
}
