//! A gateway that is cut off from its own region lets its callers go, to try another.

use meridian_model::api::{Ack, Code};

use crate::harness::*;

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
