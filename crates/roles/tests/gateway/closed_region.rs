//! What a gateway tells its callers while its region is cut off or catching up.

use meridian_model::api::{Code, Error};
use meridian_model::{Bookmark, ClusterId, Lane, Peer, Position};
use meridian_protocol::{Message, RegionHealth, RegionMetadata};

use super::harness::*;

/// Has the first `hubs` of the region's three report this health, with the log at position 10.
fn hear(gateway: &mut TestGateway, hubs: u8, health: RegionHealth) {
    for lane in 0..hubs {
        let hub = Peer::Hub { region: REGION, lane: Lane(lane) };
        gateway.hear(hub, Message::Progress(progress(1, 10)));
        gateway.hear(hub, Message::RegionMetadata(RegionMetadata { health, ..metadata(Some(1)) }));
    }
    gateway.tick();
}

fn refusal_of_a_transaction(hubs: u8, health: RegionHealth) -> Error {
    let mut gateway = TestGateway::new(cluster(3, 3, 1));
    hear(&mut gateway, hubs, health);
    gateway.call(transact(set(1)));
    gateway.tick();
    gateway.result().unwrap().unwrap_err()
}

/// One hub that says that it is cut off may be alone on a machine with this gateway.
#[test]
fn a_refusal_is_region_wide_only_if_most_hubs_are_heard() {
    for health in [RegionHealth::CutOff, RegionHealth::Behind, RegionHealth::Starting] {
        let refusals = [1, 2, 3].map(|hubs| refusal_of_a_transaction(hubs, health));
        assert!(refusals.iter().all(|it| it.code == Code::Unavailable));
        assert_eq!(refusals.map(|it| it.region_wide), [false, true, true], "{health:?}");
    }
}

#[test]
fn a_transaction_that_a_cut_overtakes_is_unknown_through_no_fault_of_its_gateway() {
    let mut gateway = TestGateway::new(cluster(3, 3, 1));
    hear(&mut gateway, 3, RegionHealth::Open);
    gateway.call(transact(set(1)));
    gateway.tick();
    gateway.wait(100);
    hear(&mut gateway, 3, RegionHealth::CutOff);
    let error = gateway.result().unwrap().unwrap_err();
    assert_eq!((error.code, error.region_wide), (Code::Unknown, true));
}

#[test]
fn a_region_that_is_catching_up_soon_refuses_a_read_whose_bookmark_is_ahead_of_it() {
    let mut gateway = TestGateway::new(cluster(3, 3, 1));
    hear(&mut gateway, 3, RegionHealth::Behind);
    let mut refused_after_ms = |position| {
        let began = gateway.ms();
        gateway.bookmark = Some(Bookmark::at(ClusterId(1), Position(position)));
        gateway.call(read(["shipment/1"]));
        loop {
            hear(&mut gateway, 3, RegionHealth::Behind);
            if let Some(result) = gateway.result() {
                assert!(result.unwrap_err().region_wide);
                return gateway.ms() - began;
            }
            gateway.wait(100);
        }
    };
    assert_eq!(refused_after_ms(500), 300);
    assert_eq!(refused_after_ms(600), 0, "it is further than one that was waited for in vain");
    assert_eq!(refused_after_ms(11), 300, "it may be from another gateway of this region");
}
