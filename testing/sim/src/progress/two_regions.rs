//! One region is away. The two that are left must go on, whatever their logs had come to hold.

use std::time::Duration;

use meridian_model::api::{Ack, IdempotencyKey};
use meridian_model::{Peer, Region, RequestId};
use meridian_protocol::RegionHealth;
use meridian_protocol::status::Status;

use super::*;
use crate::clients::transact;
use crate::faults::{Fault, Nemesis, Scope};
use crate::lagging_copies::LaggingCopies;
use crate::load::{SteadyLoad, TIMEOUT, serial_write, set_serial, shipment};
use crate::world::between;

/// The lane of the merger's leader, and the regions, starting from its own.
fn leader(sim: &Sim) -> (u8, [Region; 3]) {
    let world = sim.world();
    let leader = world.status(hub(EAST, 0)).and_then(|status| status.groups().nth(1)?.leader);
    let Some(Peer::Hub { region, lane }) = leader else { panic!("the merger has no leader") };
    (lane.0, [0, 1, 2].map(|step| Region((region.0 + step) % 3)))
}

/// Only the leader's own lane has copied a batch when its region is lost, with that replica and
/// with another hub. So every quorum needs the leader, which must not have folded that batch.
#[test]
fn a_batch_is_lost_with_its_region_and_its_only_other_copy() {
    for seed in 0..4 {
        tell(seed, spread_out(), async |sim| {
            let (lane, [home, partner, away]) = leader(sim);
            let holder = replica(home, lane);
            let late = peers(sim, |it| is_replica(it) && it.region() != away && it != holder);
            starve(sim, &late, Some(away));
            for serial in 0..20 {
                let write = serial_write(shipment(serial), serial, None, Ack::Regional);
                sim.fire(gateway(sim, away), write, TIMEOUT);
                sim.sleep(Duration::from_millis(20)).await;
            }
            let lost = [holder, hub(home, lane + 1)];
            let down = crash(sim, |it| it.region() == away || lost.contains(&it));
            starve(sim, &late, None);
            go_on(sim, &[home, partner]).await;
            restart(sim, &down);
        });
    }
}

#[test]
fn a_region_and_a_member_of_each_group_are_lost_after_any_faults() {
    (0..24).for_each(lose_members_after_any_faults);
}

fn lose_members_after_any_faults(seed: u64) {
    let kinds = [Fault::Isolate, Fault::OneWay, Fault::SlowDisk];
    let mut faults = kinds.map(|kind| [Scope::Node, Scope::Region].map(kind)).concat();
    faults.extend([Fault::RegionLink, Fault::NodeLink, Fault::CutRoles, Fault::Split]);
    faults.extend([Fault::Pause(Scope::Node), Fault::Lag(LaggingCopies::Mirrors)]);
    let plan = if seed.is_multiple_of(3) { SimPlan::demo() } else { spread_out() };
    tell(seed, plan, async move |sim| {
        let (nemesis, mut rng, load) = (Nemesis::new(sim), sim.rng(), SteadyLoad::new(sim));
        for region in [EAST, CENTRAL, WEST] {
            sim.spawn(load.clone().write(region, 8, rng.pick(&[Ack::Regional, Ack::Global])));
        }
        let (length, count) = (rng.millis(100..=4_000), rng.pick(&[0, 1, 1, 2, 3]));
        let inject = |_| nemesis.inject(rng.pick(&faults), nemesis.choose_victim(), length);
        let injected: Vec<_> = (0..count).map(inject).collect();
        sim.sleep(length - rng.millis(0..=100)).await;

        let away = rng.pick(&[EAST, CENTRAL, WEST]);
        let left = [1, 2].map(|step| Region((away.0 + step) % 3));
        let mut members = left.map(|region| replica(region, rng.below(3) as u8)).to_vec();
        members.push(hub(rng.pick(&left), rng.below(3) as u8));
        let members = rng.some(&members, 0.8);
        let mut down = crash(sim, |it| it.region() == away || members.contains(&it));
        let is_back = |peer: &mut Peer| peer.region() != away && rng.chance(0.3);
        restart(sim, &down.extract_if(.., is_back).collect::<Vec<_>>());
        sim.join(&injected).await;
        load.stop();
        go_on(sim, &left).await;
        restart(sim, &down);
    });
}

/// East's machines lose each other, so its hubs still vote but accept no fold, just as west moves to
/// 2 s from central. Central's leader must get the folds that it inherited to west before it gives
/// up, though messages arrive out of order.
#[test]
fn a_near_region_votes_but_accepts_no_fold_as_the_other_moves_away() {
    for seed in 0..8 {
        let mut plan = SimPlan::demo();
        plan.round_trips.1 = [240, 1_000, 50].map(Duration::from_millis);
        (plan.conditions.reorders, plan.conditions.jitter) = (true, Duration::from_millis(2));
        tell(seed, plan, async |sim| {
            let [east, central, west] =
                [EAST, CENTRAL, WEST].map(|region| nodes(sim, |it| it.region() == region));
            let (cut, slowed) = (between(&east, &east), both_ways(&central, &west));
            let (load, by) = (SteadyLoad::new(sim), Duration::from_millis(880));
            let stall = Duration::from_secs(3) + 5 * Duration::from_secs(2);
            sim.spawn(load.clone().write(CENTRAL, 8, Ack::Global));
            sim.world().network.cut(&cut);
            slowed.iter().for_each(|(from, to)| sim.world().network.slow(*from, *to, by));
            let (gateway, end) = (gateway(sim, WEST), sim.now() + stall);
            held_to(sim.clone(), gateway, RequiredService::Transactions, stall, end).await;
            load.stop();
            sim.world().network.heal(&cut);
            slowed.iter().for_each(|(from, to)| sim.world().network.speed_up(*from, *to, by));
        });
    }
}

/// The sequencer's leader hears the gateway, and knows the first verdict, but cannot send it.
#[test]
fn a_resend_is_answered_at_a_gateway_that_cannot_hear_its_leader() {
    tell(1, spread_out(), async |sim| {
        let (gateway, id) = (gateway(sim, EAST), RequestId { client: "truck".into(), sequence: 1 });
        let writes = vec![set_serial(shipment(1), 1)];
        let call = transact(Some(IdempotencyKey::new(id, 0)), Vec::new(), writes);
        let first = sim.ask(gateway, call.clone(), bound(sim)).await.expect("nothing is broken");
        let leader = sim.world().status(hub(EAST, 0)).and_then(|it| it.groups().next()?.leader);
        let links = between(&nodes(sim, |it| Some(it) == leader), &nodes(sim, |it| it == gateway));
        sim.world().network.cut(&links);
        assert_eq!(sim.ask(gateway, call, bound(sim)).await, Some(first));
        sim.world().network.heal(&links);
    });
}

/// The only hub of the leader's region that still reaches the other has missed the last few folds.
#[test]
fn the_only_hub_that_reaches_abroad_has_the_shorter_log() {
    tell(1, spread_out(), async |sim| {
        let ((lane, [home, partner, away]), load) = (leader(sim), SteadyLoad::new(sim));
        let down = crash(sim, |it| it.region() == away);
        let [leader, bridge, other] =
            [0, 1, 2].map(|at| nodes(sim, |it| it == hub(home, lane + at)));
        let abroad = nodes(sim, |it| it == hub(partner, it.lane().unwrap_or_default().0));
        let (brief, broken) =
            (both_ways(&leader, &bridge), both_ways(&[leader, other].concat(), &abroad));
        sim.spawn(load.clone().write(home, 8, Ack::Regional));
        sim.sleep(Duration::from_secs(1)).await;
        sim.world().network.cut(&[&brief[..], &broken].concat());
        sim.sleep(Duration::from_secs(2)).await;
        sim.world().network.heal(&brief);
        load.stop();
        go_on(sim, &[home, partner]).await;
        sim.world().network.heal(&broken);
        restart(sim, &down);
    });
}

/// Central is down, and so are the links between east and west that `is_broken` names by a role at
/// each end.
fn go_on_without_links(plan: SimPlan, is_broken: fn(Peer, Peer) -> bool) {
    tell(1, plan, async move |sim| {
        let down = crash(sim, |it| it.region() == CENTRAL);
        let links_of = |east: Peer| {
            let west = nodes(sim, |it| it.region() == WEST && is_broken(east, it));
            both_ways(&nodes(sim, |it| it == east), &west)
        };
        let east = peers(sim, |it| it.region() == EAST);
        let broken: Vec<Link> = east.into_iter().flat_map(links_of).collect();
        sim.world().network.cut(&broken);
        go_on(sim, &[EAST, WEST]).await;
        sim.world().network.heal(&broken);
        restart(sim, &down);
    });
}

#[test]
fn one_link_joins_a_stripe_to_its_twin() {
    go_on_without_links(spread_out(), |east, west| {
        is_replica(east) && (east, west) != (replica(EAST, 0), replica(WEST, 0))
    });
}

#[test]
fn no_link_joins_a_stripe_to_its_twin() {
    go_on_without_links(spread_out(), |east, west| is_replica(east) && is_replica(west));
}

#[test]
fn one_link_joins_the_two_regions() {
    go_on_without_links(SimPlan::demo(), |east, west| {
        [east, west].map(|it| matches!(it, Peer::Hub { .. })) == [true; 2]
            && (east, west) != (hub(EAST, 0), hub(WEST, 0))
    });
}

/// Every link between east and west, one way, but those from `near` to `far`.
fn all_links_but(sim: &Sim, [near, far]: [Peer; 2]) -> Vec<Link> {
    let [from, to] = [near, far].map(|end| nodes(sim, |it| it.region() == end.region()));
    let kept = between(&nodes(sim, |it| it == near), &nodes(sim, |it| it == far));
    between(&from, &to).into_iter().filter(|link| !kept.contains(link)).collect()
}

/// Central is down. East reaches west only between one pair, and west reaches east between another.
fn go_on_with_links(seed: u64, plan: SimPlan, ends: fn(&Sim) -> [[Peer; 2]; 2]) {
    tell(seed, plan, async move |sim| {
        let down = crash(sim, |it| it.region() == CENTRAL);
        let broken = ends(sim).map(|ends| all_links_but(sim, ends)).concat();
        sim.world().network.cut(&broken);
        go_on(sim, &[EAST, WEST]).await;
        sim.world().network.heal(&broken);
        restart(sim, &down);
    });
}

fn between_gateways(sim: &Sim) -> [[Peer; 2]; 2] {
    [[EAST, WEST], [WEST, EAST]].map(|ends| ends.map(|region| gateway(sim, region)))
}

#[test]
fn one_link_joins_two_machines_that_run_only_gateways() {
    go_on_with_links(1, spread_out(), between_gateways);
}

// Known issue: one-link.
#[test]
#[should_panic(expected = "stalled past")]
fn one_link_carries_each_way() {
    go_on_with_links(1, SimPlan::demo(), |_| {
        [[hub(EAST, 0), hub(WEST, 0)], [hub(WEST, 1), hub(EAST, 1)]]
    });
}

#[test]
fn one_link_is_left_between_distant_regions() {
    let mut plan = spread_out();
    plan.round_trips.1 = [40, 2_000, 2_000].map(Duration::from_millis);
    go_on_with_links(1, plan, between_gateways);
}

/// By then each end tries the other only now and then.
#[test]
fn one_link_returns_after_a_long_cut() {
    for (seed, millis) in [(1, 120), (2, 120), (3, 1_000)] {
        let mut plan = spread_out();
        plan.round_trips.1 = [40, millis, millis].map(Duration::from_millis);
        tell(seed, plan, async move |sim| {
            let down = crash(sim, |it| it.region() == CENTRAL);
            let broken = between_gateways(sim).map(|ends| all_links_but(sim, ends)).concat();
            let [east, west] = between_gateways(sim)[0].map(|end| nodes(sim, |it| it == end));
            let last = both_ways(&east, &west);
            sim.world().network.cut(&[&broken[..], &last].concat());
            sim.sleep(Duration::from_millis(10_000 + 170 * seed)).await;
            sim.world().network.heal(&last);
            go_on(sim, &[EAST, WEST]).await;
            sim.world().network.heal(&broken);
            restart(sim, &down);
        });
    }
}

/// Every link inside east takes this much longer each way. Its leaders must stay.
fn go_on_over_slow_links(seed: u64, millis: u64) {
    tell(seed, spread_out(), async move |sim| {
        let (east, by) = (nodes(sim, |it| it.region() == EAST), Duration::from_millis(millis));
        let links = between(&east, &east);
        let term = |peer| sim.world().status(peer).and_then(|it| Some(it.groups().next()?.term));
        let terms = || [hub(EAST, 0), replica(EAST, 0)].map(term);
        let before = terms();
        links.iter().for_each(|(from, to)| sim.world().network.slow(*from, *to, by));
        go_on(sim, &[EAST]).await;
        assert_eq!(terms(), before, "there was an election at {millis} ms");
        links.iter().for_each(|(from, to)| sim.world().network.speed_up(*from, *to, by));
    });
}

#[test]
fn every_link_inside_a_region_is_slow() {
    for seed in 1..=3 {
        [300, 450].into_iter().for_each(|millis| go_on_over_slow_links(seed, millis));
    }
}

/// A regional ack crosses six of them, even with no election.
// Known issue: slow-links-inside-a-region.
#[test]
#[should_panic(expected = "stalled past")]
fn every_link_inside_a_region_takes_most_of_a_second() {
    go_on_over_slow_links(1, 900);
}

/// East's leaders die, and of the two replicas that each group has left, one takes this long for
/// every sync. Each group must need only one election.
fn go_on_with_a_slow_disk(millis: u64) {
    tell(1, spread_out(), async move |sim| {
        let group = |peer| {
            let world = sim.world();
            let group = world.status(peer).and_then(|it| it.groups().next()).expect("it is up");
            (group.leader.expect("it has a leader"), group.term)
        };
        let leaders = [hub(EAST, 0), replica(EAST, 0)].map(group);
        let after = |it: Peer| it.in_lane(Lane((it.lane().expect("it is a replica").0 + 1) % 3));
        let slow = leaders.map(|(leader, _)| after(leader));
        let slow_by = |least| slow.iter().for_each(|it| sim.world().slow_every_sync(*it, least));
        slow_by(Duration::from_millis(millis));
        let down = crash(sim, |it| leaders.iter().any(|(leader, _)| *leader == it));
        go_on(sim, &[EAST]).await;
        assert_eq!(slow.map(|it| group(it).1), leaders.map(|(_, term)| term + 1));
        slow_by(Duration::ZERO);
        restart(sim, &down);
    });
}

#[test]
fn a_quorum_that_needs_a_slow_disk_elects_one_leader() {
    go_on_with_a_slow_disk(250);
}

/// The vote, the leader's first record and the call's own each wait for that disk in turn.
// Known issue: slow-disks-and-broken-links.
#[test]
#[should_panic(expected = "stalled past")]
fn a_quorum_needs_a_disk_whose_every_sync_takes_most_of_a_second() {
    go_on_with_a_slow_disk(800);
}

/// The merger has no suspensions, so east is short of a quorum in it.
#[test]
#[should_panic(expected = "r1/gateway.0 stalled past 3")]
fn a_hub_restarts_beside_a_dead_one() {
    tell(1, spread_out(), async |sim| {
        let down = crash(sim, |it| it.region() == WEST || it == hub(EAST, 0));
        // After a silent death, the sequencer would take a minute to suspend it.
        sim.world().reset_connections(hub(EAST, 0));
        go_on(sim, &[EAST, CENTRAL]).await;
        restart(sim, &crash(sim, |it| it == hub(EAST, 1)));
        let write = serial_write(shipment(1), SteadyLoad::new(sim).next(), None, Ack::Regional);
        sim.ask(gateway(sim, EAST), write, bound(sim)).await.expect("east's own groups go on");
        // Each service has one client name, and `go_on` has used the others' ids.
        let (service, end) =
            (RequiredService::ReadThenCommit, sim.now() + Duration::from_millis(1));
        held_to(sim.clone(), gateway(sim, CENTRAL), service, CONVERGENCE, end).await;
        restart(sim, &down);
    });
}

/// Every link of `region` to any other than its `neighbour`.
fn links_but_to(sim: &Sim, region: Region, neighbour: Region) -> Vec<Link> {
    let unreached = nodes(sim, |it| ![region, neighbour].contains(&it.region()));
    both_ways(&nodes(sim, |it| it.region() == region), &unreached)
}

fn is_cut_off(sim: &Sim, region: Region) -> bool {
    let world = sim.world();
    let health = |lane| match world.status(hub(region, lane)) {
        Some(Status::Hub(it)) => Some(it.health),
        _ => None,
    };
    (0..3).all(|lane| health(lane) == Some(RegionHealth::CutOff))
}

fn go_on_with_one_neighbour(seed: u64, [region, neighbour]: [Region; 2], restarts: bool) {
    tell(seed, SimPlan::five_regions(), async move |sim| {
        let links = links_but_to(sim, region, neighbour);
        sim.world().network.cut(&links);
        if restarts {
            sim.sleep(bound(sim)).await;
            restart(sim, &crash(sim, |it| it == hub(region, 0)));
        }
        go_on(sim, &Vec::from_iter(sim.plan.cluster.regions())).await;

        // The two are now a minority, and must know that promptly.
        let more = links_but_to(sim, neighbour, region);
        sim.world().network.cut(&more);
        sim.sleep(Duration::from_millis(2_500)).await;
        assert!(is_cut_off(sim, region) && is_cut_off(sim, neighbour));
        sim.world().network.heal(&[links, more].concat());
    });
}

#[test]
fn a_region_of_five_reaches_only_one_other() {
    go_on_with_one_neighbour(1, [WEST, CENTRAL], false);
    go_on_with_one_neighbour(1, [CENTRAL, Region(4)], true);
}

// Known issue: region-with-one-neighbour-is-cut-off.
#[test]
#[should_panic(expected = "stalled past")]
fn two_regions_of_five_each_reach_only_another_one() {
    tell(1, SimPlan::five_regions(), async |sim| {
        let links = [links_but_to(sim, WEST, CENTRAL), links_but_to(sim, Region(3), EAST)].concat();
        sim.world().network.cut(&links);
        sim.sleep(2 * bound(sim)).await;
        go_on(sim, &[WEST, Region(3)]).await;
        sim.world().network.heal(&links);
    });
}

/// Their nodes start in any order, and any node may stand still meanwhile, as on a crowded machine.
#[test]
fn two_regions_of_five_restart() {
    tell(1, SimPlan::five_regions(), async |sim| {
        let (mut rng, load) = (sim.rng(), SteadyLoad::new(sim));
        let (nemesis, regions) = (Nemesis::new(sim), Vec::from_iter(sim.plan.cluster.regions()));
        let first = rng.below(5);
        let lost = [first, first + 1 + rng.below(4)].map(|at| regions[at % 5]);
        for region in &regions {
            sim.spawn(load.clone().write(*region, 2, rng.pick(&[Ack::Regional, Ack::Global])));
        }
        sim.sleep(rng.millis(100..=500)).await;
        let mut down = crash(sim, |it| lost.contains(&it.region()));
        sim.sleep(rng.millis(0..=3_000)).await;
        let mut pauses = Vec::new();
        while !down.is_empty() {
            let node = sim.plan.cluster.host(rng.pick(&down));
            let is_there = |it: &mut Peer| sim.plan.cluster.host(*it) == node;
            restart(sim, &Vec::from_iter(down.extract_if(.., is_there)));
            let (victim, length) = (nemesis.choose_victim(), rng.millis(100..=2_000));
            pauses.push(nemesis.inject(Fault::Pause(Scope::Node), victim, length));
            sim.sleep(rng.millis(0..=300)).await;
        }
        sim.join(&pauses).await;
        sim.sleep(bound(sim)).await;
        load.stop();
        go_on(sim, &regions).await;
    });
}
