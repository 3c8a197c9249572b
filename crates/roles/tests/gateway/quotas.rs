//! A write is told that it was refused for its quota only if no copy of it can still run.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{Ack, Call, CallRequest, Code};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, ClusterId, Epoch, Instant, Lane, Peer, Region, Stripe, ValueRef};
use meridian_protocol::{
    AppendResult, BootId, DenialReason, DiskPressure, Effect, Input, LeaderHint, Message,
    RegionHealth, RegionMetadata, Role,
};
use meridian_roles::gateway::{CallId, Gateway};

const REGION: Region = Region(0);

/// What the caller is told, if the stripe is led in each of these terms and then denies its write.
fn told_after(terms: &[u64]) -> Code {
    let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 3, 1)).unwrap();
    let me = Peer::Gateway { region: REGION, number: 0 };
    let mut gateway = Gateway::new(Arc::new(cluster), me, BootId(1), Instant::ZERO);
    let changes = [("a", Some(ValueRef::Integer(1)))].into_iter().collect();
    let call =
        Call::Write { idempotency_key: None, entity: "e".into(), changes, ack: Ack::Regional };
    let request = CallRequest { call, bookmark: None, timeout: Duration::from_secs(5) };
    gateway.call(Instant::ZERO, CallId(1), request);

    let (mut now, mut effects) = (Instant::ZERO, Vec::new());
    for &term in terms {
        now = now + Duration::from_millis(50);
        let region_metadata = RegionMetadata {
            revision: (BootId(0), term),
            epoch: Epoch(0),
            health: RegionHealth::Open,
            round_trip: Duration::ZERO,
            sequencer: None,
            stripes: vec![Some(LeaderHint { term, lane: Lane(0) })],
            disk_pressure: DiskPressure::Normal,
            stripe_disk_pressure: Vec::new(),
        };
        let (from, message) =
            (Peer::Hub { region: REGION, lane: Lane(0) }, Message::RegionMetadata(region_metadata));
        gateway.step(now, Input::Message { from, message }, &mut effects);
        gateway.step(now, Input::Tick, &mut effects);
    }
    let copies = effects.iter().filter_map(|effect| match effect {
        Effect::Send { message: Message::Append { term, writes, .. }, .. } => {
            Some((*term, writes[0].0))
        }
        _ => None,
    });
    let (sent_to, correlation_ids): (Vec<_>, Vec<_>) = copies.unzip();
    assert_eq!(sent_to, terms);

    let from = Peer::Stripe { region: REGION, stripe: Stripe(0), lane: Lane(0) };
    let message = Message::Appended(vec![AppendResult {
        correlation_id: correlation_ids[0],
        result: Err(DenialReason::OverQuota),
    }]);
    gateway.step(now, Input::Message { from, message }, &mut Vec::new());
    gateway.finished().next().unwrap().1.unwrap_err().code
}

#[test]
fn one_leaders_denial_is_a_refusal_unless_another_was_sent_a_copy() {
    assert_eq!(told_after(&[1]), Code::Overloaded);
    assert_eq!(told_after(&[1, 2]), Code::Unknown);
}
