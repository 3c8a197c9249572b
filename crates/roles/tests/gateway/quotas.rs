//! A write is told that it was refused for its quota only if no copy of it can still run.

use meridian_model::api::{Ack, Code};
use meridian_model::{Lane, Peer, Stripe};
use meridian_protocol::{AppendResult, DenialReason, Message};

use super::harness::*;

/// What the caller is told, if the stripe is led in each of these terms and then denies its write.
fn told_after(terms: &[u64]) -> Code {
    let (mut gateway, mut copies) = (TestGateway::new(cluster(1, 3, 1)), Vec::new());
    gateway.call(write("e", 1, Ack::Regional));
    for &term in terms {
        gateway.wait(50);
        gateway.hear(HUB, Message::RegionMetadata(metadata(Some(term))));
        copies.extend(gateway.tick().all.into_iter().filter_map(|(_, message)| match message {
            Message::Append { term, writes, .. } => Some((term, writes[0].0)),
            _ => None,
        }));
    }
    assert!(copies.iter().map(|(term, _)| term).eq(terms));

    let leader = Peer::Stripe { region: REGION, stripe: Stripe(0), lane: Lane(0) };
    let denial = AppendResult {
        correlation_id: copies[0].1,
        result: Err(DenialReason::OverQuota { retry_after_s: 1 }),
    };
    gateway.hear(leader, Message::Appended(vec![denial], point(0)));
    gateway.result().unwrap().unwrap_err().code
}

#[test]
fn one_leaders_denial_is_a_refusal_unless_another_was_sent_a_copy() {
    assert_eq!(told_after(&[1]), Code::Overloaded);
    assert_eq!(told_after(&[1, 2]), Code::Unknown);
}
