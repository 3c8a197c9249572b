//! What a gateway does once the hubs have named a machine as slow.

use meridian_model::api::Code;
use meridian_protocol::{Message, SlowMachineReport};

use super::harness::*;

/// Makes two gets at once every tenth of a second, for ten seconds, while the hub names the gateway's own machine,
/// which has the region's only copy. Returns the numbers of the pairs that were refused.
fn refused(may_send_clients_away: bool, connection: fn(u64) -> u64) -> Vec<u64> {
    let (mut gateway, mut refused) = (TestGateway::new(cluster(3, 1, 1)), Vec::new());
    for call in 0..100 {
        let report = SlowMachineReport {
            sent: gateway.now,
            nodes: vec![0],
            may_send_clients_away,
            is_crowded: false,
        };
        gateway.hear(HUB, Message::SlowMachines(report));
        gateway.hear_hub(progress(1, 1), metadata(Some(1)));
        gateway.tick();
        gateway.caller.connection = Some(connection(call));
        (0..2).for_each(|_| gateway.call(read(["a"])));
        for asked in gateway.tick().queries {
            assert_eq!(asked.0.region(), REGION, "a slow copy is nearer than a remote one");
            gateway.answer(&asked, 1, found(&asked, &Default::default(), 0));
        }
        match gateway.ended()[..] {
            [(_, None), (_, None)] => {}
            [(_, Some(Code::Unavailable)), (_, Some(Code::Unavailable))] => refused.push(call),
            ref ended => panic!("calls that come together must fare alike: {ended:?}"),
        }
        gateway.wait(100);
    }
    refused
}

#[test]
fn a_caller_that_stays_is_refused_only_once_in_two_seconds() {
    assert_eq!(refused(true, |_| 1), [20, 41, 62, 83]);
}

#[test]
fn a_connection_that_makes_few_calls_is_not_refused() {
    assert!(refused(true, |call| call % 10).is_empty());
}

#[test]
fn nobody_is_refused_unless_the_other_gateways_have_room() {
    assert!(refused(false, |_| 1).is_empty());
}
