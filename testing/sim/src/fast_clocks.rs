//! Some clocks race until they have counted more than the half hour in which a resend is
//! promised its first outcome. Then requests from
//! before, only minutes old, are resent, and the oracle sees whether any runs again.
//!
//! The clocks are a whole region's, which may also be cut off. If there is only one region, they are
//! one machine's. Or they are *scattered*: those of a region's hubs and stripe replicas, and of one
//! lane's in both other regions, which is the most that is tolerated.

use std::num::NonZeroU32;
use std::time::Duration;

use meridian_model::api::{Ack, Call, IdempotencyKey};
use meridian_model::{Lane, Peer, Region, RequestId, ValueRef};
use meridian_protocol::AdminCommand;
use meridian_protocol::status::Status;

use crate::clients::transact;
use crate::faults::{Fault, Nemesis, Scope};
use crate::load::{TIMEOUT, serial_write, set_serial, shipment};
use crate::oracle::SERIAL;
use crate::scenario::CONVERGENCE;
use crate::tasks::Sim;
use crate::world::regions_of_nodes;

const RATE: u32 = 10;
const COUNTED: Duration = Duration::from_secs(38 * 60);
/// Between the writes that keep the stripes' time moving.
const INTERVAL: Duration = Duration::from_millis(100);
const SILENT_CLIENTS: i64 = 8;

pub(crate) async fn run(sim: &Sim, is_scattered: bool) {
    let is_alone = sim.plan.cluster.regions().len() == 1;
    race(sim, if is_alone { Scope::Node } else { Scope::Region }, is_scattered, None).await;
}

/// With a `quota_kib`, the silent clients have a token.
async fn race(sim: &Sim, scope: Scope, is_scattered: bool, quota_kib: Option<NonZeroU32>) {
    let (nemesis, mut rng, cluster) = (Nemesis::new(sim), sim.rng(), &sim.plan.cluster);
    let span = COUNTED / RATE;
    sim.world().await_within("old requests to be resent", span + 2 * CONVERGENCE);
    let is_alone = cluster.regions().len() == 1;
    let leaders_node = merger_leader(sim).and_then(|leader| cluster.host(leader));
    let victim = leaders_node.filter(|_| is_alone).unwrap_or_else(|| nemesis.choose_victim());
    let region = regions_of_nodes(cluster)[victim];
    let mut peers = nemesis.peers(scope, victim);
    send_all(sim, region, quota_kib).await;

    let is_cut_off = !is_alone && rng.chance(0.3);
    let cut = is_cut_off.then(|| nemesis.inject(Fault::Isolate(Scope::Region), victim, span));
    if is_scattered {
        let lane = Some(Lane(rng.below(cluster.lanes().len()) as u8));
        peers.retain(|peer| peer.lane().is_some());
        peers.extend(cluster.peers().filter(|peer| peer.region() != region && peer.lane() == lane));
    }
    peers.iter().for_each(|peer| sim.world().race_clock(*peer, RATE));
    let (end, mut serial) = (sim.now() + span, SILENT_CLIENTS);
    while sim.now() < end {
        serial += 1;
        let call = serial_write(shipment(serial % SILENT_CLIENTS), serial, None, Ack::Regional);
        sim.fire(rng.pick(&cluster.gateways(region)), call, TIMEOUT);
        // A racing machine sees stalls and gives up leadership, so its successor steps down.
        if let Some(other) = merger_leader(sim).filter(|it| is_alone && !peers.contains(it)) {
            sim.world().send_admin(other, AdminCommand::StepDown);
        }
        sim.sleep(INTERVAL).await;
    }
    peers.iter().for_each(|peer| sim.world().race_clock(*peer, 1));
    sim.join(cut.as_slice()).await;
    send_all(sim, region, quota_kib).await;
}

pub(crate) fn merger_leader(sim: &Sim) -> Option<Peer> {
    let leader = |peer: Peer| match sim.world().status(peer)? {
        Status::Hub(hub) => hub.merger.leader,
        _ => None,
    };
    sim.plan.cluster.peers().find_map(leader)
}

/// The same requests each time, each until it is answered.
async fn send_all(sim: &Sim, region: Region, quota_kib: Option<NonZeroU32>) {
    let gateway = sim.plan.cluster.gateways(region)[0];
    for client in 0..SILENT_CLIENTS {
        let holder = quota_kib.map_or(String::new(), |_| format!("depot{}", RequestId::SCOPE));
        let id = RequestId { client: format!("{holder}silent-{client}").into(), sequence: 1 };
        let idempotency_key = Some(IdempotencyKey { quota_kib, ..IdempotencyKey::new(id, 0) });
        let entity = shipment(client);
        let call = if client % 2 == 0 {
            transact(idempotency_key, Vec::new(), vec![set_serial(entity, client)])
        } else {
            let changes = [(SERIAL, Some(ValueRef::Integer(client)))].into_iter().collect();
            Call::Write { idempotency_key, entity, changes, ack: Ack::Regional }
        };
        while sim.ask(gateway, call.clone(), TIMEOUT).await.is_none() {
            sim.sleep(INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::cluster::ClusterFile;
    use meridian_model::{Cluster, ClusterId};
    use meridian_protocol::DateStep;

    use super::*;
    use crate::plan::SimPlan;

    #[test]
    fn a_cluster_of_one_region_runs_nothing_twice_though_all_its_clocks_race() {
        for replicas in [1, 3] {
            let file = ClusterFile::compact(ClusterId(1), &["east"], replicas, 1);
            let plan = SimPlan::quiet(Cluster::new(file).unwrap());
            crate::measure(0, plan, async |sim| race(sim, Scope::Region, false, None).await)
                .unwrap();
        }
    }

    /// The token's quota is so small that its few clients are a crowd. The drawn seeds have room to spare.
    #[test]
    fn nor_for_a_crowd_while_one_clock_of_three_races() {
        let file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
        let story = async |sim: &Sim| race(sim, Scope::Node, false, NonZeroU32::new(8)).await;
        crate::measure(0, SimPlan::quiet(Cluster::new(file).unwrap()), story).unwrap();
    }

    #[test]
    fn nor_does_it_for_a_crowd_if_a_time_service_keeps_setting_its_date_back() {
        const POLL: Duration = Duration::from_secs(3);
        for replicas in [1, 3] {
            let file = ClusterFile::compact(ClusterId(1), &["east"], replicas, 1);
            let story = async |sim: &Sim| {
                let service = sim.clone();
                sim.spawn(async move {
                    for _ in 0..COUNTED.as_secs() / 30 {
                        service.sleep(POLL).await;
                        let to = service.now();
                        for peer in service.plan.cluster.peers() {
                            service.world().step_date(peer, DateStep { to });
                        }
                    }
                });
                race(sim, Scope::Region, false, NonZeroU32::new(8)).await;
            };
            crate::measure(0, SimPlan::quiet(Cluster::new(file).unwrap()), story).unwrap();
        }
    }
}
