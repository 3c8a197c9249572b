//! Every node loses power at some stage of a replica's move. It must end with no operator, unless a
//! disk is lost too.

use std::time::Duration;

use meridian_model::api::Ack;
use meridian_model::cluster::{Amendment, Change, ClusterFile, Stage};
use meridian_model::{Cluster, ClusterId, Index, Lane, Peer, Region, Stripe};
use meridian_protocol::ReplicaState;
use meridian_protocol::status::Status;
use meridian_steward::Placement;

use super::{admit, recall_stranded_replica, vouch_beside_a_stranded_replica};
use crate::load::SteadyLoad;
use crate::operator::{attend, vouch_for};
use crate::plan::SimPlan;
use crate::scenario::CONVERGENCE;
use crate::tasks::Sim;
use crate::world::World;

const HUB: Peer = Peer::Hub { region: Region(0), lane: Lane(0) };
const STRIPE: Peer = Peer::Stripe { region: Region(0), stripe: Stripe(0), lane: Lane(0) };
const MOMENT: Duration = Duration::from_secs(1);
const UNTRIMMED_SEEDS: u64 = 12;
/// These trim the log before the move begins.
const TRIMMED_SEEDS: u64 = 4;
const REGIONS: &[&str] = &["east", "central", "west"];

fn survives_a_blackout(
    regions: &[&str],
    role: Peer,
    is_due: fn(&World, Peer) -> bool,
    within: Duration,
    loses_a_disk: bool,
) {
    let file = ClusterFile::compact(ClusterId(1), regions, 3, 1);
    let story = async move |sim: &Sim| {
        sim.world().start_agents();
        sim.world().await_within("the move to end", CONVERGENCE);
        sim.sleep(MOMENT).await;
        let (cluster, load) = (sim.world().cluster(), SteadyLoad::new(sim));
        sim.spawn(load.clone().write(role.region(), 8, Ack::Regional));
        if sim.plan.tiny {
            let is_trimmed = |it: &Status| it.groups().all(|group| group.base > Index::ZERO);
            sim.until(|world| world.status(role).is_some_and(is_trimmed)).await;
        }
        let mut plan = Placement::new(&cluster, [], []);
        let to = admit(&mut plan, role.region(), Vec::new()).unwrap();
        plan.apply(Change::Queue { role, to, is_repair: false }).unwrap();
        sim.world().propose(0, &Amendment { expects: cluster.version(), changes: plan.changes });
        sim.until(|world| is_due(world, role)).await;
        sim.sleep(sim.rng().up_to(within)).await;
        (0..=to).for_each(|node| sim.world().crash_node(node));
        load.stop();
        if loses_a_disk {
            let node = cluster.host(role.in_lane(Lane(1))).unwrap();
            let empty = sim.world().empty_backup(node);
            sim.world().swap_node_disk(node, empty);
        }
        sim.sleep(MOMENT).await;
        (0..=to).for_each(|node| sim.world().restart_node(node));
        if loses_a_disk {
            sim.sleep(10 * MOMENT).await;
            recall_stranded_replica(sim);
            vouch_beside_a_stranded_replica(sim);
            sim.spawn(attend(sim.clone()));
        }
        sim.until(|world| world.cluster().moves().is_empty()).await;
        let is_recalled = sim.world().coverage.get("operator: recalled a replica") > 0;
        let host = if is_recalled { cluster.host(role) } else { Some(to) };
        assert_eq!(sim.world().cluster().host(role), host);
        let is_vouched =
            sim.world().coverage.get("operator: vouched beside a stranded replica") > 0;
        assert!(!is_recalled || (cluster.regions().len() == 1 && role == HUB), "a needless recall");
        is_recalled || is_vouched
    };
    let plan = |seed| {
        let mut plan = SimPlan::quiet(Cluster::new(file.clone()).unwrap());
        plan.tiny |= seed >= UNTRIMMED_SEEDS;
        plan
    };
    let needs_operator = |seed: &u64| crate::measure(*seed, plan(*seed), story).unwrap();
    let seeds = 0..UNTRIMMED_SEEDS + if loses_a_disk { TRIMMED_SEEDS } else { 0 };
    assert_eq!(seeds.filter(needs_operator).count() > 0, loses_a_disk);
}

#[test]
fn a_blackout_while_a_replica_drains_needs_no_operator() {
    for role in [HUB, STRIPE] {
        survives_a_blackout(REGIONS, role, is_draining, MOMENT / 2, false);
    }
}

#[test]
fn a_blackout_while_a_hub_of_the_only_region_drains_needs_no_operator() {
    survives_a_blackout(&REGIONS[..1], HUB, is_draining, MOMENT / 10, false);
}

fn is_draining(world: &World, role: Peer) -> bool {
    world.cluster().is_draining(role)
}

#[test]
fn nor_does_one_while_its_registered_successor_waits_for_other_regions_batches() {
    let is_backfilling = |world: &World, role| {
        let has_records = |it: &Status| {
            it.groups().any(|it| {
                it.replica_state == ReplicaState::Empty
                    && it.committed > Index::ZERO
                    && it.suspended.is_none()
            })
        };
        world.cluster().move_of(role).is_some_and(|it| it.stage == Stage::Joining)
            && world.status(role).is_some_and(has_records)
    };
    survives_a_blackout(REGIONS, STRIPE, is_backfilling, MOMENT / 20, false);
}

fn is_joining(world: &World, role: Peer) -> bool {
    world.cluster().move_of(role).is_some_and(|it| it.stage == Stage::Joining)
}

#[test]
fn vouch_ends_a_blackout_that_took_a_second_disk_from_a_joining_group_of_the_only_region() {
    for role in [HUB, STRIPE] {
        survives_a_blackout(&REGIONS[..1], role, is_joining, MOMENT / 1_000, true);
    }
}

#[test]
fn vouching_for_the_other_regions_ends_a_blackout_that_took_a_second_disk_from_a_joining_group() {
    for role in [HUB, STRIPE] {
        survives_a_blackout(REGIONS, role, is_joining, MOMENT / 1_000, true);
    }
}

// Known issue: drained-replica-is-not-given-back.
#[test]
#[should_panic(expected = "the replica is back, and still suspended")]
fn vouch_lets_a_drained_replica_take_the_place_of_one_whose_disk_hangs() {
    let story = async |sim: &Sim| {
        sim.world().start_agents();
        sim.world().await_within("the replica to be given back", CONVERGENCE);
        sim.sleep(MOMENT).await;
        let cluster = sim.world().cluster();
        let mut plan = Placement::new(&cluster, [], []);
        let to = admit(&mut plan, STRIPE.region(), Vec::new()).unwrap();
        plan.apply(Change::Queue { role: STRIPE, to, is_repair: false }).unwrap();
        sim.world().propose(0, &Amendment { expects: cluster.version(), changes: plan.changes });
        let group = |world: &World, peer| world.status(peer)?.groups().next().cloned();
        let members @ [_, sound, hung] = [0, 1, 2].map(|lane| STRIPE.in_lane(Lane(lane)));
        sim.until(|world| group(world, sound).is_some_and(|it| it.suspended.is_some())).await;
        sim.world().slow_every_sync(hung, CONVERGENCE);
        sim.until(|world| group(world, STRIPE).is_some()).await;
        assert_eq!(sim.world().cluster().host(STRIPE), cluster.host(STRIPE));
        sim.sleep(MOMENT).await;
        vouch_for(sim, &members);
        sim.sleep(10 * MOMENT).await;
        let state = group(&sim.world(), STRIPE).unwrap().replica_state;
        assert_eq!(state, ReplicaState::Registered, "the replica is back, and still suspended");
        sim.world().slow_every_sync(hung, Duration::ZERO);
    };
    let cluster = Cluster::new(ClusterFile::compact(ClusterId(1), REGIONS, 3, 1)).unwrap();
    crate::measure(0, SimPlan::quiet(cluster), story).unwrap();
}
