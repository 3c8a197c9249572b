//! A gateway takes calls before its first tick, when it has measured no rate yet.

use meridian_flow::Grant;
use meridian_model::api::{Ack, Call, Code};
use meridian_model::*;
use meridian_protocol::{CertifierProgress, RegionMetadata};

use crate::harness::*;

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
