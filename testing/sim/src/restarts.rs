//! A region restarts whole. It may have lost power or come back from snapshots, and cannot tell which.

mod in_part;
mod lost_acks;
mod lost_tails;
mod orphans;

use std::time::Duration;

use meridian_model::api::{Ack, At, Call, CallRequest, Code, Reply};
use meridian_model::cluster::ClusterFile;
use meridian_model::{
    Bookmark, Cluster, ClusterId, Lane, Outcome, Peer, Region, Selection, Stripe,
};
use meridian_protocol::planted::{Bug, plant};
use meridian_protocol::status::Status;
use meridian_protocol::{AdminCommand, Message, Trouble};
use meridian_replication::awaiting_word;

use crate::clients::probe::{self, RequiredService};
use crate::clients::transact;
use crate::faults::{Fault, Nemesis, Scope};
use crate::flood::Flood;
use crate::load::{SteadyLoad, TIMEOUT, serial_write, set_serial, shipment};
use crate::operator::statuses;
use crate::oracle::{CallContext, OperationId};
use crate::plan::{Scenario, SimPlan};
use crate::scenario::{CONVERGENCE, vouch};
use crate::tasks::Sim;
use crate::world::{Backup, Link, both_ways, regions_of_nodes};
use crate::{SimFailure, disaster};

const EAST: Region = Region(0);
const CENTRAL: Region = Region(1);
const WEST: Region = Region(2);
const REGIONAL: &[RequiredService] = &[RequiredService::Writes(Ack::Regional)];
const ALL: &[RequiredService] = &[
    RequiredService::Writes(Ack::Regional),
    RequiredService::Writes(Ack::Global),
    RequiredService::Transactions,
];
/// Longer than anything waits for a region that does not answer.
const LONG: Duration = Duration::from_secs(8);
const MOMENT: Duration = Duration::from_secs(1);

fn story(plan: impl Fn() -> SimPlan, body: impl AsyncFnOnce(&Sim) + Copy + 'static) {
    for seed in 0..4 {
        tell(seed, plan(), body).unwrap();
    }
}

fn tell(
    seed: u64,
    plan: SimPlan,
    body: impl AsyncFnOnce(&Sim) + 'static,
) -> Result<(), SimFailure> {
    crate::measure(seed, plan, async move |sim: &Sim| {
        sim.world().await_within("the story to end", 2 * CONVERGENCE);
        sim.sleep(MOMENT).await;
        body(sim).await;
    })
}

fn compact(regions: &[&str], replicas: u8) -> SimPlan {
    SimPlan::quiet(Cluster::new(ClusterFile::compact(ClusterId(1), regions, replicas, 1)).unwrap())
}

fn lone_replicas() -> SimPlan {
    compact(&["east", "central", "west"], 1)
}

fn peers(sim: &Sim, region: Region) -> Vec<Peer> {
    sim.plan.cluster.peers().filter(|peer| peer.region() == region).collect()
}

fn first_node(sim: &Sim, region: Region) -> usize {
    regions_of_nodes(&sim.plan.cluster).iter().position(|home| *home == region).unwrap()
}

fn links(sim: &Sim, region: Region) -> Vec<Link> {
    Nemesis::new(sim).links(Fault::Isolate(Scope::Region), first_node(sim, region), &mut sim.rng())
}

fn cut_off(sim: &Sim, region: Region) -> Vec<Link> {
    let links = links(sim, region);
    sim.world().network.cut(&links);
    links
}

fn back_up(sim: &Sim, peers: &[Peer]) -> Vec<(Peer, Backup)> {
    peers.iter().map(|peer| (*peer, sim.world().back_up(*peer))).collect()
}

/// Those that have none of these disks keep their own.
async fn restart(sim: &Sim, peers: &[Peer], disks: Vec<(Peer, Backup)>) {
    peers.iter().for_each(|peer| sim.world().crash(*peer));
    sim.sleep(MOMENT).await;
    let restored = disks.first().map(|(peer, _)| peer.region());
    disks.into_iter().for_each(|(peer, disk)| sim.world().swap_disk(peer, disk));
    restored.into_iter().for_each(|region| sim.world().restored(region));
    peers.iter().for_each(|peer| sim.world().restart(*peer));
}

async fn commit(sim: &Sim, region: Region) {
    let call = transact(None, Vec::new(), vec![set_serial(shipment(1), 1)]);
    let verdict = sim.ask(sim.plan.cluster.gateways(region)[0], call, TIMEOUT).await;
    assert!(matches!(verdict, Some(Reply::Transact(Outcome::Committed { .. }))), "{verdict:?}");
}

/// Promise 19's bound, from now.
async fn assert_serves(sim: &Sim, regions: &[Region], services: &[RequiredService]) {
    let bound = Duration::from_secs(3) + 5 * sim.plan.longest_round_trip();
    let mut probes = Vec::new();
    for gateway in regions.iter().map(|region| sim.plan.cluster.gateways(*region)[0]) {
        let probe = |it| probe::held_to(sim.clone(), gateway, it, bound, sim.now() + MOMENT);
        probes.extend(services.iter().map(|service| sim.spawn(probe(*service))));
    }
    sim.join(&probes).await;
}

async fn assert_waits(sim: &Sim, region: Region) {
    let write = serial_write(shipment(2), 2, None, Ack::Regional);
    let ack = sim.ask(sim.plan.cluster.gateways(region)[0], write, LONG).await;
    assert_eq!(ack, None, "r{region} gave an ack before it had been compared");
    for replica in peers(sim, region).into_iter().filter(|peer| peer.lane().is_some()) {
        let trouble = sim.world().status(replica).and_then(Status::trouble);
        assert_eq!(trouble, Some(Trouble::Uncompared), "{replica}");
    }
}

/// The region decides nothing, `status` asks for a word for just these, and that ends the wait.
async fn assert_waits_until_vouched_for(sim: &Sim, region: Region, restarted: &[Peer]) {
    sim.sleep(LONG).await;
    let call = transact(None, Vec::new(), vec![set_serial(shipment(3), 3)]);
    assert_eq!(sim.ask(sim.plan.cluster.gateways(region)[0], call, LONG).await, None);
    let awaiting = awaiting_word(&sim.plan.cluster, &statuses(sim, &sim.world()));
    assert_eq!(awaiting, restarted.iter().copied().filter(|it| it.lane().is_some()).collect());
    vouch(sim, region);
    assert_serves(sim, &[region], ALL).await;
}

fn machine(sim: &Sim, region: Region, nth: usize) -> Vec<Peer> {
    Nemesis::new(sim).peers(Scope::Node, first_node(sim, region) + nth)
}

#[test]
fn a_region_with_one_machine_down_and_one_restarted_waits_until_it_is_vouched_for() {
    for plan in [SimPlan::demo, || compact(&["east"], 3)] {
        story(plan, async |sim| {
            machine(sim, EAST, 2).iter().for_each(|peer| sim.world().crash(*peer));
            restart(sim, &machine(sim, EAST, 1), Vec::new()).await;
            assert_waits_until_vouched_for(sim, EAST, &machine(sim, EAST, 1)).await;
            machine(sim, EAST, 2).iter().for_each(|peer| sim.world().restart(*peer));
        });
    }
}

/// The one intact machine had missed everything. The others are stopped for the word, as `status` says.
#[test]
fn a_word_for_one_machine_does_not_cover_two_old_ones_that_start_later() {
    story(SimPlan::demo, async |sim| {
        let (intact, old) = (machine(sim, WEST, 2), [0, 1].map(|nth| machine(sim, WEST, nth)));
        let old = old.concat();
        intact.iter().for_each(|peer| sim.world().crash(*peer));
        sim.sleep(2 * MOMENT).await;
        let snapshots = back_up(sim, &old);
        commit(sim, WEST).await;
        let links = cut_off(sim, WEST);
        old.iter().for_each(|peer| sim.world().crash(*peer));
        snapshots.into_iter().for_each(|(peer, disk)| sim.world().swap_disk(peer, disk));
        sim.world().restored(WEST);
        sim.sleep(MOMENT).await;
        intact.iter().for_each(|peer| sim.world().restart(*peer));
        sim.sleep(MOMENT).await;
        vouch(sim, WEST);
        sim.sleep(MOMENT).await;
        old.iter().for_each(|peer| sim.world().restart(*peer));
        let ack = sim.ask(sim.plan.cluster.gateways(WEST)[0], regional(2), LONG).await;
        assert_eq!(ack, None, "an ack on a fork");
        sim.world().network.heal(&links);
        disaster::start_over(sim, first_node(sim, WEST)).await;
    });
}

#[test]
fn the_word_for_one_region_brings_back_the_merger_while_another_is_away() {
    story(SimPlan::demo, async |sim| {
        let links = cut_off(sim, WEST);
        machine(sim, EAST, 2).iter().for_each(|peer| sim.world().crash(*peer));
        restart(sim, &machine(sim, EAST, 1), Vec::new()).await;
        assert_waits_until_vouched_for(sim, EAST, &machine(sim, EAST, 1)).await;
        assert_serves(sim, &[CENTRAL], ALL).await;
        machine(sim, EAST, 2).iter().for_each(|peer| sim.world().restart(*peer));
        sim.world().network.heal(&links);
    });
}

#[test]
fn a_region_that_loses_power_and_one_disk_waits_until_it_is_vouched_for() {
    for plan in [SimPlan::demo, || compact(&["east"], 3)] {
        story(plan, async |sim| {
            commit(sim, EAST).await;
            let mut lost = machine(sim, EAST, 2);
            lost.retain(|peer| peer.lane().is_some());
            lost.iter().for_each(|peer| sim.world().crash(*peer));
            lost.iter().for_each(|peer| sim.world().swap_disk(*peer, Backup::default()));
            restart(sim, &peers(sim, EAST), Vec::new()).await;
            lost.iter().for_each(|peer| sim.world().restart(*peer));
            let intact = [machine(sim, EAST, 0), machine(sim, EAST, 1)].concat();
            assert_waits_until_vouched_for(sim, EAST, &intact).await;
        });
    }
}

/// East and central commit a transaction. Central is put back to before that, and meets west. East
/// is then cut off, or else each of its messages is this much later.
async fn central_forgets_a_verdict(sim: &Sim, easts_delay: Option<Duration>, loses_a_disk: bool) {
    let (central, wests_links) = (peers(sim, CENTRAL), cut_off(sim, WEST));
    sim.sleep(2 * MOMENT).await;
    let mut snapshots = back_up(sim, &central);
    if loses_a_disk {
        let hub = snapshots.iter_mut().find(|(peer, _)| matches!(peer, Peer::Hub { .. }));
        hub.unwrap().1 = Backup::default();
    }
    commit(sim, EAST).await;
    let easts_links = links(sim, EAST);
    match easts_delay {
        Some(by) => easts_links.iter().for_each(|(a, b)| sim.world().network.slow(*a, *b, by)),
        None => sim.world().network.cut(&easts_links),
    }
    restart(sim, &central, snapshots).await;
    sim.world().network.heal(&wests_links);
    sim.sleep(2 * LONG).await;
    let mut world = sim.world();
    match easts_delay {
        Some(by) => easts_links.iter().for_each(|(a, b)| world.network.speed_up(*a, *b, by)),
        None => world.network.heal(&easts_links),
    }
}

#[test]
fn a_verdict_survives_while_the_region_that_has_it_is_away() {
    story(SimPlan::demo, async |sim| central_forgets_a_verdict(sim, None, false).await);
}

#[test]
fn a_verdict_survives_while_the_region_that_has_it_is_distant() {
    const DELAY: Option<Duration> = Some(Duration::from_millis(900));
    story(SimPlan::demo, async |sim| central_forgets_a_verdict(sim, DELAY, false).await);
    story(SimPlan::demo, async |sim| {
        central_forgets_a_verdict(sim, DELAY, true).await;
        // Its sequencer has one empty disk and two old ones, for which nobody can vouch.
        assert_serves(sim, &[EAST, WEST], ALL).await;
        let ack = sim.ask(sim.plan.cluster.gateways(CENTRAL)[0], regional(2), LONG).await;
        assert_eq!(ack, None, "an ack that the rebuild would lose");
        disaster::start_over(sim, first_node(sim, CENTRAL)).await;
    });
}

#[test]
fn after_a_power_cut_a_region_goes_on_by_itself_though_a_node_of_each_other_is_down() {
    story(SimPlan::demo, async |sim| {
        let nodes = [EAST, WEST].map(|region| first_node(sim, region) + 2);
        let down = nodes.map(|node| Nemesis::new(sim).peers(Scope::Node, node)).concat();
        down.iter().for_each(|peer| sim.world().crash(*peer));
        restart(sim, &peers(sim, CENTRAL), Vec::new()).await;
        assert_serves(sim, &[EAST, CENTRAL, WEST], ALL).await;
        down.iter().for_each(|peer| sim.world().restart(*peer));
    });
}

#[test]
fn after_a_blackout_every_region_goes_on_by_itself() {
    for plan in [SimPlan::demo, lone_replicas, || compact(&["east"], 3), || compact(&["east"], 1)] {
        story(plan, async |sim| {
            let cluster = &sim.plan.cluster;
            restart(sim, &Vec::from_iter(cluster.peers()), Vec::new()).await;
            assert_serves(sim, &Vec::from_iter(cluster.regions()), ALL).await;
        });
    }
}

async fn two_regions_outlive_a_blackout(sim: &Sim) {
    commit(sim, WEST).await;
    let empty = peers(sim, WEST).into_iter().map(|peer| (peer, Backup::default()));
    restart(sim, &Vec::from_iter(sim.plan.cluster.peers()), empty.collect()).await;
    for region in [EAST, CENTRAL] {
        sim.sleep(LONG / 2).await;
        let call = transact(None, Vec::new(), vec![set_serial(shipment(3), 3)]);
        assert_eq!(sim.ask(sim.plan.cluster.gateways(region)[0], call, LONG / 2).await, None);
        let awaiting = awaiting_word(&sim.plan.cluster, &statuses(sim, &sim.world()));
        assert!(hubs(sim, region).iter().all(|hub| awaiting.contains(hub)), "{awaiting:?}");
        vouch(sim, region);
    }
    assert_serves(sim, &[EAST, CENTRAL], ALL).await;
    disaster::start_over(sim, first_node(sim, WEST)).await;
}

#[test]
fn after_a_blackout_two_regions_beside_an_empty_one_wait_until_both_are_vouched_for() {
    story(SimPlan::demo, two_regions_outlive_a_blackout);
}

#[test]
fn it_waits_for_a_region_that_is_away_until_that_is_back_or_an_operator_vouches() {
    for plan in [SimPlan::demo, lone_replicas] {
        story(plan, async |sim| {
            let links = cut_off(sim, WEST);
            restart(sim, &peers(sim, CENTRAL), Vec::new()).await;
            assert_waits(sim, CENTRAL).await;
            vouch(sim, CENTRAL);
            assert_serves(sim, &[EAST, CENTRAL], ALL).await;
            sim.world().network.heal(&links);
        });
        story(plan, async |sim| {
            let links = cut_off(sim, WEST);
            restart(sim, &peers(sim, CENTRAL), Vec::new()).await;
            assert_waits(sim, CENTRAL).await;
            sim.world().network.heal(&links);
            assert_serves(sim, &[EAST, CENTRAL], ALL).await;
        });
    }
}

#[test]
fn a_cut_off_region_takes_regional_writes_once_it_is_vouched_for_until_it_restarts_again() {
    story(SimPlan::demo, async |sim| {
        let links = cut_off(sim, WEST);
        restart(sim, &peers(sim, WEST), Vec::new()).await;
        vouch(sim, WEST);
        assert_serves(sim, &[WEST], REGIONAL).await;
        restart(sim, &peers(sim, WEST), Vec::new()).await;
        assert_waits(sim, WEST).await;
        sim.world().network.heal(&links);
    });
}

/// A hub's folder is backed up while it waits to start on a new disk. Once it has been taken in there,
/// it is given that backup, just as its region restarts.
#[test]
fn a_region_that_restarts_with_a_hubs_backup_from_before_its_move_waits_until_it_is_vouched_for() {
    let plan = || compact(&["east"], 3);
    story(plan, async |sim| {
        let (hub, nemesis) = (hubs(sim, EAST)[2], Nemesis::new(sim));
        let give_a_copy = |backup: Backup, span| {
            let (nemesis, disks) = (nemesis.clone(), vec![(hub, backup.declared(&mut sim.rng()))]);
            sim.spawn(async move { nemesis.damage_disk(disks, span).await })
        };
        let first = sim.world().back_up(hub);
        let moved = give_a_copy(first, 2 * MOMENT);
        sim.sleep(MOMENT).await;
        let second = sim.world().back_up(hub);
        sim.join(&[moved]).await;
        commit(sim, EAST).await;

        give_a_copy(second, MOMENT);
        restart(sim, &peers(sim, EAST), Vec::new()).await;
        assert_waits_until_vouched_for(sim, EAST, &hubs(sim, EAST)[..2]).await;
    });
}

fn hubs(sim: &Sim, region: Region) -> Vec<Peer> {
    peers(sim, region).into_iter().filter(|it| matches!(it, Peer::Hub { .. })).collect()
}

async fn rebuild_if_old(sim: &Sim, region: Region) {
    sim.sleep(LONG).await;
    let is_old =
        |hub: &Peer| sim.world().status(*hub).and_then(Status::trouble) == Some(Trouble::OldCopies);
    if hubs(sim, region).iter().all(is_old) {
        disaster::start_over(sim, first_node(sim, region)).await;
    }
}

/// The first machine was down, so its snapshot lacks nothing that it ever had.
#[test]
fn a_verdict_survives_a_region_that_is_restored_one_machine_after_another() {
    story(SimPlan::demo, async |sim| {
        let (nemesis, links) = (Nemesis::new(sim), cut_off(sim, WEST));
        let nodes = nemesis.nodes(Scope::Region, first_node(sim, CENTRAL));
        let machines = Vec::from_iter(nodes.iter().map(|it| nemesis.peers(Scope::Node, *it)));
        machines[0].iter().for_each(|peer| sim.world().crash(*peer));
        sim.sleep(2 * MOMENT).await;
        let snapshots = Vec::from_iter(machines.iter().map(|machine| back_up(sim, machine)));
        commit(sim, EAST).await;
        let easts_links = cut_off(sim, EAST);
        sim.sleep(3 * MOMENT).await;
        machines[0].iter().for_each(|peer| sim.world().restart(*peer));
        for (machine, disks) in machines.iter().zip(snapshots).skip(1) {
            sim.sleep(2 * MOMENT).await;
            restart(sim, machine, disks).await;
        }
        sim.world().network.heal(&links);
        sim.sleep(LONG).await;
        sim.world().network.heal(&easts_links);
    });
}

#[test]
fn a_hub_that_missed_some_blocks_does_not_speak_for_those_that_have_lost_them() {
    story(SimPlan::demo, async |sim| {
        let (hubs, links) = (hubs(sim, CENTRAL), cut_off(sim, WEST));
        sim.world().crash(hubs[0]);
        sim.sleep(2 * MOMENT).await;
        let snapshots = back_up(sim, &hubs[1..]);
        commit(sim, CENTRAL).await;
        sim.sleep(MOMENT).await;
        let easts_links = cut_off(sim, EAST);
        restart(sim, &hubs[1..], snapshots).await;
        sim.world().restart(hubs[0]);
        let write = sim.ask(sim.plan.cluster.gateways(CENTRAL)[0], regional(2), LONG).await;
        assert_eq!(write, None, "an ack on a fork");
        sim.world().network.heal(&[links, easts_links].concat());
        rebuild_if_old(sim, CENTRAL).await;
    });
}

#[test]
fn after_a_blackout_a_region_that_was_once_rebuilt_can_be_vouched_for_beside_an_empty_one() {
    story(SimPlan::demo, async |sim| {
        disaster::start_over(sim, first_node(sim, CENTRAL)).await;
        two_regions_outlive_a_blackout(sim).await;
    });
}

#[test]
fn snapshots_from_before_a_rebuild_lose_no_verdict() {
    for plan in [SimPlan::demo, lone_replicas] {
        story(plan, async |sim| {
            let central = peers(sim, CENTRAL);
            let snapshots = back_up(sim, &central);
            disaster::start_over(sim, first_node(sim, CENTRAL)).await;
            assert_serves(sim, &[CENTRAL], ALL).await;
            let links = cut_off(sim, WEST);
            sim.sleep(2 * MOMENT).await;
            commit(sim, CENTRAL).await;
            let easts_links = cut_off(sim, EAST);
            central.iter().for_each(|peer| sim.world().crash(*peer));
            sim.sleep(MOMENT).await;
            snapshots.into_iter().for_each(|(peer, disk)| sim.world().swap_disk(peer, disk));
            central.iter().for_each(|peer| sim.world().restart(*peer));
            sim.world().network.heal(&links);
            sim.sleep(LONG).await;
            sim.world().network.heal(&easts_links);
            assert_serves(sim, &[EAST, WEST], ALL).await;
            disaster::start_over(sim, first_node(sim, CENTRAL)).await;
        });
    }
}

/// The bookmark that it is answered with.
async fn call(
    sim: &Sim,
    at: Region,
    call: Call,
    with: Option<&Bookmark>,
) -> Result<Bookmark, Code> {
    let request = CallRequest { call, bookmark: with.cloned(), timeout: TIMEOUT };
    let (_, answer) =
        sim.call(sim.plan.cluster.gateways(at)[0], request, CallContext::default()).await;
    answer.map(|response| response.bookmark).map_err(|error| error.code)
}

fn regional(serial: i64) -> Call {
    serial_write(shipment(serial), serial, None, Ack::Regional)
}

#[test]
fn hubs_that_name_batches_which_their_stripes_have_lost_stall_no_other_region() {
    story(SimPlan::demo, async |sim| {
        let (west, links) = (peers(sim, WEST), cut_off(sim, WEST));
        let is_stripe = |peer: &Peer| matches!(peer, Peer::Stripe { .. });
        let stripes = Vec::from_iter(west.iter().copied().filter(is_stripe));
        let snapshots = back_up(sim, &stripes);
        call(sim, WEST, regional(1), None).await.unwrap();
        restart(sim, &west, snapshots).await;
        sim.world().network.heal(&links);
        sim.sleep(LONG).await;
        for stripe in stripes {
            let trouble = sim.world().status(stripe).and_then(Status::trouble);
            assert_eq!(trouble, Some(Trouble::OldCopies), "{stripe}");
        }
        assert_serves(sim, &[EAST, CENTRAL], ALL).await;
        disaster::start_over(sim, first_node(sim, WEST)).await;
    });
}

#[test]
fn a_late_message_from_a_dead_leader_does_not_hide_that_the_disks_are_old() {
    story(SimPlan::demo, async |sim| {
        let (west, first) = (peers(sim, WEST), first_node(sim, WEST));
        let snapshots = back_up(sim, &west);
        call(sim, WEST, regional(1), None).await.unwrap();
        sim.sleep(MOMENT).await;
        let nodes = Nemesis::new(sim).nodes(Scope::Region, first);
        let (links, by) = (both_ways(&nodes, &nodes), MOMENT * 5 / 4);
        links.iter().for_each(|(a, b)| sim.world().network.slow(*a, *b, by));
        sim.sleep(MOMENT / 6).await;
        restart(sim, &west, snapshots).await;
        links.iter().for_each(|(a, b)| sim.world().network.speed_up(*a, *b, by));
        sim.sleep(2 * MOMENT).await;
        for hub in hubs(sim, WEST) {
            let trouble = sim.world().status(hub).and_then(Status::trouble);
            assert_eq!(trouble, Some(Trouble::OldCopies), "{hub}");
        }
        disaster::start_over(sim, first).await;
    });
}

/// What west's replicas last told each other reaches their next boots, which have lost its subject.
#[test]
fn late_messages_from_a_lost_branch_neither_seal_nor_ack_anything() {
    for late_by in [1_050, 1_400, 2_000, 2_600, 3_400].map(Duration::from_millis) {
        story(SimPlan::demo, async move |sim| {
            let (west, cut) = (peers(sim, WEST), cut_off(sim, WEST));
            sim.sleep(MOMENT).await;
            let snapshots = back_up(sim, &west);
            let (load, nodes) = (SteadyLoad::new(sim), Nemesis::new(sim));
            sim.spawn(load.clone().write(WEST, 8, Ack::Regional));
            sim.sleep(MOMENT).await;
            let nodes = nodes.nodes(Scope::Region, first_node(sim, WEST));
            let links = both_ways(&nodes, &nodes);
            links.iter().for_each(|(a, b)| sim.world().network.slow(*a, *b, late_by));
            sim.sleep(MOMENT / 8).await;
            links.iter().for_each(|(a, b)| sim.world().network.speed_up(*a, *b, late_by));
            sim.world().network.conditions.reorders = true;
            restart(sim, &west, snapshots).await;
            sim.world().network.heal(&cut);
            sim.sleep(4 * MOMENT).await;
            load.stop();
            assert_serves(sim, &[EAST, CENTRAL, WEST], ALL).await;
        });
    }
}

/// One machine lacks some of what its neighbours hold, and no fold can tell it that it has caught up.
#[test]
fn a_cut_off_region_that_has_lost_power_can_then_lose_any_machine() {
    story(SimPlan::demo, async |sim| {
        let machine = |nth| machine(sim, WEST, nth);
        machine(0).iter().for_each(|peer| sim.world().crash(*peer));
        for serial in 10..30 {
            call(sim, EAST, regional(serial), None).await.unwrap();
        }
        let links = cut_off(sim, WEST);
        restart(sim, &[machine(1), machine(2)].concat(), Vec::new()).await;
        machine(0).iter().for_each(|peer| sim.world().restart(*peer));
        vouch(sim, WEST);
        for nth in [1, 2] {
            sim.sleep(3 * MOMENT).await;
            machine(nth).iter().for_each(|peer| sim.world().crash(*peer));
            let gateway = sim.plan.cluster.gateways(WEST)[0];
            sim.sleep(MOMENT).await;
            assert!(sim.ask(gateway, regional(nth as i64), 2 * MOMENT).await.is_some());
            machine(nth).iter().for_each(|peer| sim.world().restart(*peer));
        }
        sim.world().network.heal(&links);
    });
}

/// Its neighbours hold more of east's backlog than it will take, since it is short of room.
#[test]
fn a_cut_off_region_can_lose_any_machine_after_one_that_is_short_of_room_has_restarted() {
    let small_disks = || SimPlan::demo().with_scenario(Scenario::Flood(Flood::Writes));
    story(small_disks, async |sim| {
        let machine = |nth| machine(sim, WEST, nth);
        let abroad = [hubs(sim, CENTRAL), hubs(sim, WEST)].concat();
        abroad.iter().for_each(|hub| sim.world().starve(*hub, Some(EAST)));
        machine(0).iter().for_each(|peer| sim.world().crash(*peer));
        let neighbour = Peer::Stripe { region: WEST, stripe: Stripe(0), lane: Lane(1) };
        let load = SteadyLoad::new(sim);
        let fill = async |region, fifths| {
            let (load, bytes) = (load.another(), sim.plan.budget().refuse_bytes / 5 * fifths);
            sim.spawn(load.clone().write(region, 12_000, Ack::Regional));
            sim.until(|world| world.log_bytes(neighbour) > bytes).await;
            load.stop();
        };
        fill(EAST, 1).await;
        let links = cut_off(sim, WEST);
        fill(WEST, 4).await;
        // It gets its own region's batches first.
        machine(0).iter().for_each(|peer| sim.world().starve(*peer, Some(EAST)));
        machine(0).iter().for_each(|peer| sim.world().restart(*peer));
        sim.sleep(2 * MOMENT).await;
        machine(0).iter().for_each(|peer| sim.world().starve(*peer, None));
        sim.sleep(LONG).await;
        machine(1).iter().for_each(|peer| sim.world().crash(*peer));
        assert_serves(sim, &[WEST], REGIONAL).await;
        machine(1).iter().for_each(|peer| sim.world().restart(*peer));
        abroad.iter().for_each(|hub| sim.world().starve(*hub, None));
        sim.world().network.heal(&links);
    });
}

/// West runs on out of reach, and is rebuilt elsewhere. Its old machines are then heard from again.
#[test]
fn a_region_that_was_given_up_has_its_bookmarks_refused_and_drops_its_log_when_it_hears() {
    story(SimPlan::demo, async |sim| {
        let (west, links) = (peers(sim, WEST), cut_off(sim, WEST));
        let lost = call(sim, WEST, regional(1), None).await.unwrap();
        sim.sleep(MOMENT).await;
        let old = back_up(sim, &west);
        west.iter().for_each(|peer| sim.world().crash(*peer));
        sim.world().network.heal(&links);
        west.iter().for_each(|peer| sim.world().swap_disk(*peer, Backup::default()));
        sim.world().destroyed(WEST);
        west.iter().for_each(|peer| sim.world().restart(*peer));
        disaster::rebuild(sim, WEST, Duration::ZERO).await;
        sim.sleep(3 * MOMENT).await;
        let machine = Nemesis::new(sim).peers(Scope::Node, first_node(sim, WEST));
        for (peer, disk) in old.into_iter().filter(|(peer, _)| machine.contains(peer)) {
            sim.world().crash(peer);
            sim.world().swap_disk(peer, disk);
            sim.world().restart(peer);
        }
        sim.sleep(3 * MOMENT).await;
        assert_serves(sim, &[EAST, CENTRAL, WEST], ALL).await;
        for region in [EAST, WEST] {
            assert_eq!(call(sim, region, regional(2), Some(&lost)).await, Err(Code::Invalid));
        }
    });
}

#[test]
fn gateways_that_ran_on_find_the_leaders_of_a_restored_region_though_its_terms_went_back() {
    story(SimPlan::demo, async |sim| {
        let (mut west, links) = (peers(sim, WEST), cut_off(sim, WEST));
        west.retain(|peer| !matches!(peer, Peer::Gateway { .. }));
        sim.sleep(MOMENT).await;
        let snapshots = back_up(sim, &west);
        for _ in 0..4 {
            west.iter().for_each(|peer| sim.world().send_admin(*peer, AdminCommand::StepDown));
            sim.sleep(MOMENT).await;
        }
        restart(sim, &west, snapshots).await;
        sim.world().network.heal(&links);
        assert_serves(sim, &[WEST], ALL).await;
    });
}
