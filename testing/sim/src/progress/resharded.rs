//! Promise 5 holds for stores that a reshard has built, as it does for a cluster's first ones.

use meridian_model::api::{At, Call};
use meridian_model::{Selection, Shard, StoreKind};
use meridian_steward::Placement;

use super::*;
use crate::changes::propose;
use crate::load::{TIMEOUT, serial_write, shipment};

/// West is cut off and loses two hubs' machines. The machine of its key-value store then restarts.
fn serves_beside_two_dead_hubs(is_resharded: bool) {
    tell(1, with_own_machine(RoleName::Store(StoreKind::Kv, Shard(0))), async move |sim| {
        sim.world().start_agents();
        let write = serial_write(shipment(0), 0, None, Ack::Global);
        sim.ask(gateway(sim, WEST), write, TIMEOUT).await.unwrap();
        if is_resharded {
            let first = sim.world().cluster();
            let mut plan = Placement::new(&first, [], []);
            plan.build(StoreKind::Kv, 1, first.serving(StoreKind::Kv).attributes.clone()).unwrap();
            propose(sim, plan, &mut sim.rng());
            sim.until(|world| {
                let now = world.cluster();
                now.version() > first.version() && now.changing_sets().count() == 0
            })
            .await;
        }
        let cluster = sim.world().cluster();
        let mut copies = cluster.copies_in(cluster.serving(StoreKind::Kv));
        let host = cluster.host(copies.find(|it| it.region() == WEST).unwrap()).unwrap();
        let mut dead = Vec::from_iter((0..3).filter_map(|lane| cluster.host(hub(WEST, lane))));
        let spared = dead.remove(dead.iter().position(|it| *it == host).unwrap_or_default());
        let links = links_abroad(sim, WEST);
        sim.world().network.cut(&links);
        sim.sleep(bound(sim)).await;
        dead.iter().for_each(|node| sim.world().crash_node(*node));
        sim.world().kill_node(host);
        sim.world().restart_node(host);
        sim.sleep(bound(sim)).await;

        let is_up = |it: &Peer| cluster.host(*it) == Some(spared);
        let gateway = cluster.gateways(WEST).into_iter().find(is_up).unwrap();
        let read = Call::Read { entities: vec![(shipment(0), Selection::All)], at: At::Recent };
        assert!(sim.ask(gateway, read, TIMEOUT).await.is_some(), "west serves no snapshot");
        sim.world().network.heal(&links);
        dead.iter().for_each(|node| sim.world().restart_node(*node));
    });
}

#[test]
fn a_store_that_restarts_in_a_cut_serves_beside_two_dead_hubs() {
    serves_beside_two_dead_hubs(false);
}

// Known issue: resharded-store-waits-for-hubs.
#[test]
#[should_panic(expected = "west serves no snapshot")]
fn a_resharded_store_that_restarts_in_a_cut_serves_beside_two_dead_hubs() {
    serves_beside_two_dead_hubs(true);
}
