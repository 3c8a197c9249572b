//! A cluster of one node has no packets to save by making a write wait.

use super::*;
use crate::divergence::single_node;
use crate::load::{serial_write, shipment};

#[test]
fn one_caller_gets_over_150_writes_a_second_from_a_lone_node() {
    tell(1, single_node(), async |sim| {
        let (end, mut acked) = (sim.now() + Duration::from_secs(1), 0);
        while sim.now() < end {
            acked += 1;
            let write = serial_write(shipment(0), acked, None, Ack::Global);
            sim.ask(gateway(sim, EAST), write, bound(sim)).await.expect("it is acked");
        }
        assert!(acked > 150, "only {acked} writes were acked");
    });
}
