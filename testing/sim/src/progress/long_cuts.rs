//! A region returns from a cut so long that its hubs start again from a checkpoint.

use std::ops::Range;

use meridian_model::api::{Ack, At, Call, Reply};
use meridian_model::{Selection, Value, ValueRef, WriteTarget};

use super::*;
use crate::clients::{set, transact};
use crate::load::{TIMEOUT, set_serial, shipment};
use crate::oracle::SERIAL;
use crate::world::Prices;

const CUT_S: i64 = 80;
const PLAIN_WRITES: i64 = 10;
const VALUE_BYTES: usize = 64_000;

/// The central region commits one large transaction a second meanwhile. At first it also takes plain
/// writes, whose data no verdict batch carries.
async fn cut_off_west(sim: &Sim) {
    opens(sim, EAST).await;
    sim.sleep(Duration::from_secs(1)).await;
    sim.world().network.cut(&links_abroad(sim, WEST));
    commit_each_second(sim, 0..CUT_S).await;
    sim.world().network.heal(&links_abroad(sim, WEST));
}

async fn commit_each_second(sim: &Sim, serials: Range<i64>) {
    for serial in serials {
        let photo = Value::Bytes(vec![serial as u8; VALUE_BYTES].into());
        if serial < PLAIN_WRITES {
            let changes = [("photo", photo.as_ref()), (SERIAL, ValueRef::Integer(CUT_S + serial))];
            let changes = changes.into_iter().map(|(name, value)| (name, Some(value))).collect();
            let entity = shipment(CUT_S + serial);
            let write = Call::Write { idempotency_key: None, entity, changes, ack: Ack::Global };
            sim.fire(gateway(sim, CENTRAL), write, TIMEOUT);
        }
        let photo = set(WriteTarget::Key(shipment(-1)), "photo", Some(photo));
        let writes = vec![set_serial(shipment(serial), serial), photo];
        sim.fire(gateway(sim, CENTRAL), transact(None, Vec::new(), writes), TIMEOUT);
        sim.sleep(Duration::from_secs(1)).await;
    }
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

/// At the whole peak, the stripes take longer to fetch what they missed than a hub would to replay it.
#[test]
fn hubs_that_rejoin_do_not_replay_what_is_decided_while_their_stripes_catch_up() {
    tell(1, spread_out(), async |sim| {
        sim.world().await_within("the stripes to catch up", 4 * Duration::from_secs(CUT_S as u64));
        let hubs = [0, 1, 2].map(|lane| hub(WEST, lane));
        hubs.iter().for_each(|hub| sim.world().add_core(vec![*hub], Prices::default()));
        cut_off_west(sim).await;
        let replicas = peers(sim, |it| is_replica(it) && it.region() == WEST);
        starve(sim, &replicas, Some(CENTRAL));
        commit_each_second(sim, 2 * CUT_S..3 * CUT_S).await;
        starve(sim, &replicas, None);
        opens(sim, WEST).await;
        sim.sleep(TIMEOUT).await;
        for hub in hubs {
            let learned = sim.world().take_core_use(hub).verdicts_learned;
            assert!(learned < CUT_S as usize / 2, "{hub} replayed {learned} verdicts");
        }
    });
}

/// West is cut off again before its stripes have any of the plain writes. These roles then restart.
async fn serves_after_a_brief_return(sim: &Sim, restarts: impl Fn(Peer) -> bool) {
    cut_off_west(sim).await;
    let replicas = peers(sim, |it| is_replica(it) && it.region() == WEST);
    starve(sim, &replicas, Some(CENTRAL));
    sim.sleep(Duration::from_secs(4)).await;
    sim.world().network.cut(&links_abroad(sim, WEST));
    restart(sim, &crash(sim, restarts));
    sim.sleep(Duration::from_secs(2)).await;
    let read =
        Call::Read { entities: vec![(shipment(0), Selection::only(["status"]))], at: At::Recent };
    let reply = sim.ask(gateway(sim, WEST), read, TIMEOUT).await;
    assert!(matches!(reply, Some(Reply::Read { .. })), "west served no snapshot");
    starve(sim, &replicas, None);
    sim.world().network.heal(&links_abroad(sim, WEST));
}

#[test]
fn a_region_whose_hubs_rejoin_before_its_stripes_can_still_serve_its_snapshot() {
    tell(1, spread_out(), async |sim| serves_after_a_brief_return(sim, |_| false).await);
}

#[test]
fn a_region_serves_its_snapshot_though_its_hubs_restart_between_two_cuts() {
    let restarts =
        |it: Peer| it.region() == WEST && matches!(it, Peer::Hub { .. } | Peer::Gateway { .. });
    tell(1, spread_out(), async move |sim| serves_after_a_brief_return(sim, restarts).await);
}

#[test]
fn even_at_a_gateway_that_restarts() {
    tell(1, spread_out(), async |sim| {
        serves_after_a_brief_return(sim, |it| it == gateway(sim, WEST)).await;
    });
}
