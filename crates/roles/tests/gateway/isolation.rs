//! A gateway that is cut off from its own region lets its callers go, to try another.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{Ack, Call, CallRequest, Code};
use meridian_model::cluster::ClusterFile;
use meridian_model::{BlockId, Cluster, ClusterId, Epoch, Instant, Lane, Peer, Region, ValueRef};
use meridian_protocol::{
    BootId, CertifierProgress, DiskPressure, Input, LeaderHint, Message, RegionHealth,
    RegionMetadata, Role,
};
use meridian_roles::gateway::{CallId, Gateway};

const REGION: Region = Region(0);
const TIMEOUT: Duration = Duration::from_secs(5);

/// Sends a write that is never answered, while a hub is heard for `heard_ms`. Gives the time at
/// which the write ended, in ms.
fn unknown_after(heard_ms: u64) -> u64 {
    let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 3, 1)).unwrap();
    let me = Peer::Gateway { region: REGION, number: 0 };
    let mut gateway = Gateway::new(Arc::new(cluster), me, BootId(1), Instant::ZERO);
    let leader = Some(LeaderHint { term: 1, lane: Lane(0) });
    let region_metadata = RegionMetadata {
        revision: (BootId(0), 0),
        epoch: Epoch(0),
        health: RegionHealth::Open,
        round_trip: Duration::ZERO,
        sequencer: leader,
        stripes: vec![leader],
        disk_pressure: DiskPressure::Normal,
        stripe_disk_pressure: Vec::new(),
    };
    let mut progress =
        CertifierProgress { folded: vec![BlockId::default()], ..CertifierProgress::default() };
    progress.head.fold.0 = 1;
    let changes = [("status", Some(ValueRef::String("loaded")))].into_iter().collect();
    let call = Call::Write {
        idempotency_key: None,
        entity: "shipment/1".into(),
        changes,
        ack: Ack::Global,
    };
    let mut request = Some(CallRequest { call, bookmark: None, timeout: TIMEOUT });

    for ms in (0..10_000).step_by(100) {
        let now = Instant::ZERO + Duration::from_millis(ms);
        let news =
            [Message::Progress(progress.clone()), Message::RegionMetadata(region_metadata.clone())];
        for message in news.into_iter().filter(|_| ms <= heard_ms) {
            let from = Peer::Hub { region: REGION, lane: Lane(0) };
            gateway.step(now, Input::Message { from, message }, &mut Vec::new());
        }
        request.take().into_iter().for_each(|request| gateway.call(now, CallId(1), request));
        gateway.step(now, Input::Tick, &mut Vec::new());
        if let Some((_, ending)) = gateway.finished().next() {
            assert_eq!(ending.unwrap_err().code, Code::Unknown);
            return ms;
        }
    }
    panic!("the call outlived its timeout");
}

#[test]
fn a_call_is_given_up_early_only_when_nobody_is_heard() {
    assert_eq!(unknown_after(0), 600);
    assert_eq!(unknown_after(u64::MAX), 5_000);
}
