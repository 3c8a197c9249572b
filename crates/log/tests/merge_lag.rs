//! When a voter counts as one that would leave blocks unfolded.

use std::time::Duration;

use meridian_log::{BacklogLimiter, MergeLagDetector};
use meridian_model::{BlockNumber, Instant, Lane, Peer, Region};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Readiness, RegionHealth};
use meridian_replication::LinkMonitor;

const ROUND_TRIP: Duration = Duration::from_secs(2);

fn hubs() -> impl Iterator<Item = Peer> {
    (0..9).map(|at| Peer::Hub { region: Region(at / 3), lane: Lane(at % 3) })
}

/// A voter of this region that has only its own blocks.
fn readiness(region: Region) -> Readiness {
    let mut ready = vec![BlockNumber::ZERO; 3];
    ready[region.index()] = BlockNumber(5);
    let (reach, queue, borrowed_queue, index_queue, is_short_of_room, log_end, date, live_timeline) =
        Default::default();
    let health = RegionHealth::Open;
    Readiness {
        health,
        ready,
        reach,
        queue,
        borrowed_queue,
        index_queue,
        is_short_of_room,
        log_end,
        resigned: None,
        date,
        live_timeline,
    }
}

/// A winner that seemed to lag would stand aside, and a second election would miss promise 19's bound.
#[test]
fn nobody_lags_until_a_detour_that_ends_a_cut_has_had_time_to_carry_the_blocks() {
    let me = Peer::Hub { region: Region(0), lane: Lane(0) };
    let (mut detector, mut now) = (MergeLagDetector::new(me, 3, hubs()), Instant::ZERO);
    let (mut links, mut backlogs) = (LinkMonitor::new(me, hubs()), BacklogLimiter::new(3, 9));
    // Whether it lags at each heartbeat, in touch with this many regions.
    let mut lags = |regions: u8, span: Duration| {
        let heartbeat = |_| {
            now = now + HEARTBEAT;
            for hub in hubs().filter(|hub| hub.region().0 < regions) {
                links.set_detour(hub, Some(ROUND_TRIP * hub.region().0.into()));
                backlogs.on_readiness(now, hub, readiness(hub.region()));
            }
            detector.review(now, &readiness(me.region()).ready, &links, &backlogs).missing > 0
        };
        Vec::from_iter((0..span.as_millis() / HEARTBEAT.as_millis()).map(heartbeat))
    };
    assert!(!lags(1, 2 * ROUND_TRIP).contains(&false));
    assert!(!lags(2, 3 * ROUND_TRIP).contains(&true), "it would have stood aside");
    assert_eq!(lags(2, ROUND_TRIP / 2).last(), Some(&true));
}
