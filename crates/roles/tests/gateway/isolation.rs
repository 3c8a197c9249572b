//! A gateway that is cut off from its own region lets its callers go, to try another.

use std::time::Duration;

use meridian_model::Position;
use meridian_model::api::{Ack, Call, Code};
use meridian_protocol::{RegionHealth, RegionMetadata};

use super::harness::*;

/// Sends a write that is never answered, while a hub is heard for `heard_ms`. Gives the time at
/// which the write ended, in ms.
fn unknown_after(heard_ms: u64) -> u64 {
    let mut gateway = TestGateway::new(cluster(1, 3, 1));
    gateway.hear_hub(progress(1, 0), metadata(Some(1)));
    gateway.call(write("shipment/1", "loaded", Ack::Global));
    while gateway.ms() < 10_000 {
        gateway.tick();
        if let Some(result) = gateway.result() {
            assert_eq!(result.unwrap_err().code, Code::Unknown);
            return gateway.ms();
        }
        gateway.wait(100);
        if gateway.ms() <= heard_ms {
            gateway.hear_hub(progress(1, 0), metadata(Some(1)));
        }
    }
    panic!("the call outlived its timeout");
}

#[test]
fn a_call_is_given_up_early_only_when_nobody_is_heard() {
    assert_eq!(unknown_after(0), 600);
    assert_eq!(unknown_after(u64::MAX), 5_000);
}

/// How a wait for events ends, if the hub goes on reporting this health, or falls silent.
fn idle_watch(health: Option<RegionHealth>) -> Option<Code> {
    let mut gateway = TestGateway::new(cluster(3, 3, 1));
    gateway.hear_hub(progress(1, 7), metadata(Some(1)));
    gateway.timeout = Duration::from_secs(1);
    gateway.call(Call::Events {
        filter: Default::default(),
        after: Some(Position(7)),
        limit: 1,
        options: Default::default(),
    });
    loop {
        gateway.tick();
        if let Some((_, error)) = gateway.ended().pop() {
            return error;
        }
        gateway.wait(100);
        if let Some(health) = health {
            gateway.hear_hub(progress(1, 7), RegionMetadata { health, ..metadata(Some(1)) });
        }
    }
}

#[test]
fn a_watch_is_told_that_the_log_is_idle_only_by_a_gateway_that_would_hear_of_more() {
    use RegionHealth::*;
    assert_eq!(idle_watch(Some(Open)), None);
    for health in [None, Some(CutOff), Some(Behind), Some(Starting)] {
        assert_eq!(idle_watch(health), Some(Code::Unavailable), "{health:?}");
    }
}

/// A client takes a refusal that comes at its deadline for a timeout, and asks the same gateway again.
#[test]
fn an_idle_watch_in_a_region_that_is_cut_off_is_refused_in_time_to_try_another() {
    let mut gateway = TestGateway::new(cluster(3, 3, 1));
    let health = RegionHealth::CutOff;
    gateway.hear_hub(progress(1, 7), RegionMetadata { health, ..metadata(Some(1)) });
    gateway.call(Call::Events {
        filter: Default::default(),
        after: Some(Position(7)),
        limit: 1,
        options: Default::default(),
    });
    gateway.tick();
    assert_eq!(gateway.ended().pop().map(|(_, error)| error), Some(Some(Code::Unavailable)));
}
