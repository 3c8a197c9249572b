//! A region returns from a cut so long that its hubs start again from a checkpoint.

use meridian_model::api::{At, Call, Reply};
use meridian_model::{Selection, Value, WriteTarget};

use super::*;
use crate::clients::{set, transact};
use crate::load::{TIMEOUT, set_serial, shipment};
use crate::world::Prices;

const CUT_S: i64 = 80;
const VALUE_BYTES: usize = 64_000;

/// The central region commits one large transaction a second meanwhile.
async fn cut_off_west(sim: &Sim) {
    opens(sim, EAST).await;
    sim.sleep(Duration::from_secs(1)).await;
    sim.world().network.cut(&links_abroad(sim, WEST));
    for serial in 0..CUT_S {
        let photo = Value::Bytes(vec![serial as u8; VALUE_BYTES].into());
        let photo = set(WriteTarget::Key(shipment(-1)), "photo", Some(photo));
        let writes = vec![set_serial(shipment(serial), serial), photo];
        sim.fire(gateway(sim, CENTRAL), transact(None, Vec::new(), writes), TIMEOUT);
        sim.sleep(Duration::from_secs(1)).await;
    }
    sim.world().network.heal(&links_abroad(sim, WEST));
}

#[test]
fn hubs_that_rejoin_after_a_long_cut_replay_only_the_last_verdicts() {
    tell(1, SimPlan::demo(), async |sim| {
        let hubs = [0, 1, 2].map(|lane| hub(WEST, lane));
        hubs.iter().for_each(|hub| sim.world().add_core(vec![*hub], Prices::default()));
        cut_off_west(sim).await;
        opens(sim, WEST).await;
        sim.sleep(TIMEOUT).await;
        for hub in hubs {
            let learned = sim.world().take_core_use(hub).verdicts_learned;
            assert!(learned < CUT_S as usize / 2, "{hub} replayed {learned} verdicts");
        }
    });
}

#[test]
fn a_region_whose_hubs_rejoin_before_its_stripes_can_still_serve_its_snapshot() {
    tell(1, spread_out(), async |sim| {
        cut_off_west(sim).await;
        let stripes = both_ways(
            &nodes(sim, |it| is_replica(it) && it.region() == WEST),
            &nodes(sim, |it| it.region() != WEST),
        );
        sim.world().network.limit_bandwidth(&stripes, Some(20_000));
        sim.sleep(Duration::from_secs(4)).await;
        sim.world().network.cut(&links_abroad(sim, WEST));
        sim.sleep(Duration::from_secs(2)).await;
        let read = Call::Read {
            entities: vec![(shipment(0), Selection::only(["status"]))],
            at: At::Recent,
        };
        let reply = sim.ask(gateway(sim, WEST), read, TIMEOUT).await;
        assert!(matches!(reply, Some(Reply::Read { .. })), "west served no snapshot");
        sim.world().network.limit_bandwidth(&stripes, None);
        sim.world().network.heal(&links_abroad(sim, WEST));
    });
}
