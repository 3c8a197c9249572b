//! Which gateways make gets wait for others to the same machine, and for how long.

use meridian_model::api::Call;
use meridian_model::cluster::{NodeConfig, RoleName};
use meridian_model::query::EntityState;
use meridian_model::{Instant, Shard, StoreKind};
use meridian_protocol::{Message, Role};

use super::harness::*;

/// The gateway under test is one of so many, and the key-value copy is beside the last.
fn gateway(gateways: usize, is_express: bool) -> TestGateway {
    let (mut file, kv) = (cluster(1, 1, 1), RoleName::Store(StoreKind::Kv, Shard(0)));
    file.nodes[0].roles.retain(|role| *role != kv);
    file.nodes[0].express = is_express;
    for number in 1..gateways {
        let (name, roles) = (format!("gateway-{number}"), vec![RoleName::Gateway]);
        file.nodes.push(NodeConfig { name, region: "east".into(), roles, ..Default::default() });
    }
    file.nodes.last_mut().unwrap().roles.push(kv);
    let mut gateway = TestGateway::new(file);
    gateway.caller.connection = Some(1);
    gateway
}

/// Offers a get every `gap` microseconds for a second, after a `first` call. Returns the messages that
/// the store was sent in the second half of it, and the longest that a get waited to be sent.
fn offer(mut gateway: TestGateway, first: Call, gap: u64) -> (usize, u64) {
    let (mut messages, mut longest, mut waiting_since) = (0, 0, None);
    gateway.hear_hub(progress(1, 1), metadata(Some(1)));
    gateway.call(first);
    for micros in (0..1_000_000).step_by(100) {
        gateway.now = Instant::from_micros(micros);
        if micros % gap == 0 {
            gateway.hear_hub(progress(1, 1), metadata(Some(1)));
            gateway.call(read(["a"]));
            waiting_since.get_or_insert(micros);
        } else if gateway.now < gateway.role.wake_at() {
            continue;
        }
        let sent = gateway.tick();
        for asked in &sent.queries {
            gateway.answer(asked, 1, found(asked, &EntityState::default(), 0));
        }
        if sent.all.iter().any(|(_, message)| matches!(message, Message::Queries(_))) {
            messages += usize::from(micros >= 500_000);
            longest = longest.max(micros - waiting_since.take().unwrap());
        }
    }
    (messages, longest)
}

#[test]
fn a_busy_gateway_sends_gets_together_and_holds_none_for_over_two_milliseconds() {
    let (messages, longest) = offer(gateway(4, false), read(["a"]), 500);
    assert!(messages <= 200 && longest == 2_000, "{messages} messages; {longest} µs");
}

#[test]
fn no_get_waits_at_a_gateway_that_has_few_or_in_a_small_region() {
    assert_eq!(offer(gateway(4, false), read(["a"]), 5_000), (100, 0));
    assert_eq!(offer(gateway(3, false), read(["a"]), 500), (1_000, 0));
}

#[test]
fn no_get_waits_at_an_express_gateway_or_on_a_connection_that_has_sent_a_transaction() {
    assert_eq!(offer(gateway(4, true), read(["a"]), 500), (1_000, 0));
    assert_eq!(offer(gateway(4, false), transact(set(1)), 500), (1_000, 0));
}

#[test]
fn a_read_that_may_be_a_transactions_takes_the_waiting_gets_along() {
    let mut gateway = gateway(4, false);
    gateway.hear_hub(progress(1, 1), metadata(Some(1)));
    gateway.call(transact(set(1)));
    gateway.caller.connection = Some(2);
    (0..50).for_each(|_| gateway.call(read(["a"])));
    gateway.tick();

    gateway.call(read(["a"]));
    assert!(gateway.tick().queries.is_empty());
    gateway.caller.connection = Some(1);
    gateway.call(read(["a"]));
    gateway.caller.connection = Some(2);
    gateway.call(read(["a"]));
    assert_eq!(gateway.tick().queries.len(), 3);
}
