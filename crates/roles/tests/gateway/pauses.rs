//! Calls that write a field blindly wait while its readers are given a gap, but never for long.

use std::time::Duration;

use meridian_model::api::{Ack, Call};
use meridian_model::{Field, Position, Read, Selection, Transaction, ValueRef};
use meridian_protocol::Message;
use meridian_protocol::turns::WHOLE_ENTITY;

use super::harness::*;

/// When the call is sent to the log, if the hub announces these pauses of `attribute`, each at
/// some time and for so long.
fn sent_at(call: Call, attribute: &str, timeout_ms: u64, pauses: &[(u64, u64)]) -> u64 {
    let (mut gateway, mut call) = (TestGateway::new(cluster(1, 1, 1)), Some(call));
    gateway.timeout = Duration::from_millis(timeout_ms);
    loop {
        gateway.hear_hub(progress(1, 1), metadata(Some(1)));
        if let Some((_, ms)) = pauses.iter().find(|(at, _)| *at == gateway.ms()) {
            let pause = (Field::new("e", attribute), Duration::from_millis(*ms));
            gateway.hear(HUB, Message::Pauses(vec![pause]));
        }
        call.take().into_iter().for_each(|call| gateway.call(call));
        let sent = gateway.tick().all;
        if sent.iter().any(|(_, it)| matches!(it, Message::Append { .. } | Message::Submit(..))) {
            return gateway.ms();
        }
        assert_eq!(gateway.ended(), []);
        gateway.wait(20);
    }
}

#[test]
fn only_a_blind_write_of_the_paused_field_waits() {
    let read = Read { entity: "e".into(), attributes: Selection::All, position: Position(1) };
    for (call, attribute, expected) in [
        (write("e", 1, Ack::Global), "a", 400),
        (write("e", 1, Ack::Global), WHOLE_ENTITY, 400),
        (transact(set(1)), "a", 400),
        (write("e", 1, Ack::Global), "b", 0),
        (write("f", 1, Ack::Global), "a", 0),
        (transact(Transaction { reads: vec![read], ..set(1) }), "a", 0),
    ] {
        assert_eq!(sent_at(call.clone(), attribute, 5_000, &[(0, 400)]), expected, "{call:?}");
    }
}

#[test]
fn it_waits_for_one_pause_at_most_and_for_well_under_its_timeout_and_a_second() {
    let sent_at = |timeout_ms, pauses| sent_at(write("e", 1, Ack::Global), "a", timeout_ms, pauses);
    assert_eq!(sent_at(5_000, &[(0, 400), (100, 0)]), 100);
    assert_eq!(sent_at(5_000, &[(0, 400), (380, 400)]), 400);
    assert_eq!(sent_at(300, &[(0, 400)]), 100);
    assert_eq!(sent_at(5_000, &[(0, 60_000)]), 800);
}

/// Or an attribute that a client sets again and again would be left with a value from the pause.
#[test]
fn a_write_that_comes_as_the_pause_ends_overtakes_none_that_waited() {
    let (mut gateway, mut sent) = (TestGateway::new(cluster(1, 1, 1)), Vec::new());
    gateway.hear_hub(progress(1, 1), metadata(Some(1)));
    gateway.hear(HUB, Message::Pauses(vec![(Field::new("e", "a"), Duration::from_millis(305))]));
    for value in 0..100 {
        gateway.hear_hub(progress(1, 1), metadata(Some(1)));
        gateway.call(write("e", value, Ack::Regional));
        for (_, message) in gateway.tick().all {
            let Message::Append { writes, .. } = message else { continue };
            sent.extend(writes.into_iter().flat_map(|(.., run)| run).map(|write| write.changes));
        }
        gateway.wait(4);
    }
    let values = Vec::from_iter(sent.iter().map(|changes| changes.iter().next().unwrap().1));
    assert_eq!(values[..90], Vec::from_iter((0..90).map(|it| Some(ValueRef::Integer(it)))));
}
