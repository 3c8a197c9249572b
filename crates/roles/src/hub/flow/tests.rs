use meridian_model::ClusterId;
use meridian_model::cluster::ClusterFile;

use super::*;

const LONG: Duration = Duration::from_secs(1);
const EAST: u8 = 0;
const CENTRAL: u8 = 1;
const WEST: u8 = 2;

/// The queue that a backlog of the west's yields to, while those `others` are open. Each region has
/// two index shards, and `is_slow` says by its region and number whether one lags.
fn live_queue(others: &[u8], is_slow: fn(u8, u16) -> bool) -> Duration {
    let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 2);
    let cluster = Cluster::new(file).unwrap();
    let (mut flow, now) = (FlowControl::new(&cluster, Region(EAST)), Instant::ZERO);
    for at in others.iter().copied().chain([WEST]) {
        let region = Region(at);
        let copy = |shard| {
            let copy = Peer::Store { region, kind: StoreKind::Index, shard: Shard(shard), copy: 0 };
            (copy, Usage::new(1.0, 0.0, if is_slow(at, shard) { LONG } else { Duration::ZERO }))
        };
        let hub = crate::hubs_of(&cluster, region).next().unwrap();
        let report = RegionFlow { is_open: at != WEST, ..RegionFlow::default() };
        flow.hear(now, hub, FlowMessage::Region(Box::new(report)));
        flow.hear(now, hub, FlowMessage::Stores([0, 1].map(copy).into()));
    }
    (0..5).for_each(|_| _ = flow.allocate(f64::INFINITY));
    flow.live_queue()
}

#[test]
fn a_backlog_yields_to_an_index_shard_only_if_it_lags_in_every_open_region() {
    let queue = |is_slow| live_queue(&[EAST, CENTRAL], is_slow);
    assert_eq!(queue(|region, shard| region != WEST && shard == 1), LONG - INDEX_QUEUE);
    assert_eq!(queue(|region, _| region != EAST), Duration::ZERO);
    assert_eq!(queue(|region, shard| u16::from(region) == shard), Duration::ZERO);
}

#[test]
fn it_yields_to_the_only_open_regions_index_only_if_the_rejoining_regions_lags_too() {
    assert_eq!(live_queue(&[EAST], |region, _| region == EAST), Duration::ZERO);
    assert_eq!(live_queue(&[EAST], |_, _| true), LONG - INDEX_QUEUE);
}
