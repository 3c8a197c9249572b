//! A gateway takes calls before its first tick, when it has measured no rate yet.

use meridian_flow::Grant;
use meridian_model::api::{Ack, Call, Code};
use meridian_model::*;
use meridian_protocol::{CertifierProgress, RegionHealth, RegionMetadata};

use super::harness::*;

#[test]
fn a_write_that_waits_for_an_index_can_be_refused_before_the_first_tick() {
    let mut gateway = TestGateway::new(cluster(1, 3, 1));
    let (rates, prepaid_percent, queue) = Default::default();
    let grant = Some(Box::new(Grant { rates, prepaid_percent, queue }));
    gateway.hear_hub(CertifierProgress { grant, ..progress(1, 1) }, metadata(Some(1)));
    for _ in 0..2 {
        let changes = [("status", Some(ValueRef::String("loaded")))].into_iter().collect();
        let (idempotency_key, entity) = (None, "shipment/1".into());
        gateway.call(Call::Write { idempotency_key, entity, changes, ack: Ack::Regional });
    }
    gateway.hear_hub(progress(1, 1), RegionMetadata { epoch: Epoch(1), ..metadata(Some(1)) });
    assert!(gateway.ended().contains(&(2, Some(Code::Overloaded))));
}

#[test]
fn a_stamp_is_not_taken_from_a_hub_that_is_still_replaying() {
    let mut gateway = TestGateway::new(cluster(1, 1, 1));
    let starting = RegionMetadata { health: RegionHealth::Starting, ..metadata(Some(1)) };
    gateway.hear_hub(progress(1, 1), starting);
    gateway.call(Call::Stamp);
    gateway.hear_hub(progress(9, 900), metadata(Some(2)));
    gateway.wait(100);
    gateway.tick();
    let stamp = gateway.result().unwrap().unwrap().stamp.unwrap();
    assert_eq!(stamp.extent.position, Position(900), "a new stamp is older than the log");
}

/// Its `regional` writes need stamps, though the global log may not go on for long.
#[test]
fn a_region_that_stays_starting_gives_stamps_once_its_hub_has_come_no_further() {
    let mut gateway = TestGateway::new(cluster(3, 1, 1));
    let mut stamp_at = |position| {
        let starting = RegionMetadata { health: RegionHealth::Starting, ..metadata(Some(1)) };
        let time = LogTime::from_micros(position);
        gateway.hear_hub(CertifierProgress { time, ..progress(position, position) }, starting);
        gateway.call(Call::Stamp);
        gateway.wait(300);
        gateway.tick();
        gateway.result().map(|it| it.unwrap().stamp.unwrap().extent.position)
    };
    let first = [1, 2, 3, 4, 5, 6, 6, 6, 6].into_iter().find_map(&mut stamp_at);
    assert_eq!(first, Some(Position(6)));
}

// Known issue: stamps-are-stale-after-a-restart.
#[test]
#[should_panic(expected = "a new stamp is older than the log")]
fn a_stamp_is_not_taken_from_a_hub_whose_replay_has_paused() {
    let mut gateway = TestGateway::new(cluster(1, 1, 1));
    let starting = RegionMetadata { health: RegionHealth::Starting, ..metadata(Some(1)) };
    for _ in 0..5 {
        gateway.hear_hub(progress(1, 1), starting.clone());
        gateway.wait(300);
    }
    gateway.call(Call::Stamp);
    gateway.tick();
    gateway.hear_hub(progress(9, 900), metadata(Some(2)));
    gateway.wait(100);
    gateway.tick();
    let stamp = gateway.result().unwrap().unwrap().stamp.unwrap();
    assert_eq!(stamp.extent.position, Position(900), "a new stamp is older than the log");
}
