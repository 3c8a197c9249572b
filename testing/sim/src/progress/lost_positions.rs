//! A region that has skipped part of the log asks the others for the positions of its writes there.

use meridian_log::dedup_snapshot::DedupSnapshotBuilder;
use meridian_model::api::{Call, IdempotencyKey};
use meridian_model::{Origin, RequestId};
use meridian_protocol::Message;
use meridian_replication::IDS_KEPT_FOR;

use super::*;
use crate::load::{TIMEOUT, serial_write, shipment};

/// One holder gets the table that a replica builds if it has missed the write's run, as a rebase can
/// bring it. West's leader then sends every holder the whole one.
// Known issue: resend-finds-no-position.
#[test]
#[should_panic(expected = "a holder keeps a table that lacks a position")]
fn a_table_of_ids_that_lacks_positions_gives_way_to_a_whole_one() {
    tell(1, SimPlan::demo(), async |sim| {
        let mut write = serial_write(shipment(0), 0, None, Ack::Global);
        let Call::Write { idempotency_key, .. } = &mut write else { unreachable!("it is a write") };
        let id = RequestId { client: "scanner".into(), sequence: 1 };
        *idempotency_key = Some(IdempotencyKey::new(id, 0));
        sim.ask(gateway(sim, WEST), write, TIMEOUT).await.unwrap();
        sim.sleep(TIMEOUT).await;

        let [skipped, other] = [0, 1].map(|lane| replica(EAST, lane));
        let batches = sim.world().batches(skipped, WEST);
        let builder =
            DedupSnapshotBuilder::open([].as_slice().into(), batches.head().into(), IDS_KEPT_FOR);
        let lacking = builder.unwrap().build(batches.committed(), [].iter()).unwrap();
        let message = Message::DedupSnapshot(Origin::first(WEST), lacking);
        sim.world().deliver_late(replica(WEST, 0), skipped, message);

        let table = |holder| sim.world().batches(holder, WEST).checkpoint().cloned();
        while table(other).is_none_or(|(reach, _)| reach < batches.head()) {
            sim.sleep(TIMEOUT).await;
        }
        sim.sleep(TIMEOUT).await;
        assert!(table(skipped) == table(other), "a holder keeps a table that lacks a position");
    });
}
