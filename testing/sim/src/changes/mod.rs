//! An operator adds, removes, replaces and upgrades machines at random, while others crash, are cut
//! off, come back with bad disks, or die for good. Afterwards every move must end, and every dead machine's
//! roles must run elsewhere.

#[cfg(test)]
mod blackouts;
mod upgrades;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use meridian_model::cluster::{
    Amendment, Change, ChangeError, Membership, Move, NodeConfig, RoleName, Stage,
};
use meridian_model::{Cluster, Peer, Region};
use meridian_protocol::RegionHealth;
use meridian_protocol::status::Status;
use meridian_replication::{addressees_of_word, awaiting_word};
use meridian_steward::{Placement, RoleReport, recall, stranded_replica};

use crate::clients;
use crate::faults::Nemesis;
use crate::operator::{give_word, members_beside, statuses};
use crate::rng::SimRng;
use crate::tasks::{Sim, TaskHandle};
use crate::world::{NodeIndex, World, between, both_ways};

const LENGTH: Duration = Duration::from_secs(14);
/// Planned moves go a few at a time, and dozens may be queued.
const SETTLING: Duration = Duration::from_secs(120);
const LONGEST_FAULT: Duration = Duration::from_secs(8);
/// Long enough for a move to be given up.
const LONG_OUTAGE: Duration = Duration::from_secs(14);
const MOST_REQUESTS: u64 = 4;
const FAULTS: &[&str] =
    &["crash", "kill", "blackout", "cut", "cut one way", "bad disk", "bad disk", "death"];

#[derive(Clone)]
struct Upheaval {
    sim: Sim,
    /// One machine at a time has a bad disk, or is dead and not yet made good.
    has_bad_disk: Rc<Cell<bool>>,
    destroyed: Rc<RefCell<Vec<NodeIndex>>>,
}

pub(crate) async fn run(sim: &Sim) -> Vec<TaskHandle> {
    let (mut rng, end) = (sim.rng(), sim.now() + LENGTH);
    let upheaval =
        Upheaval { sim: sim.clone(), has_bad_disk: Rc::default(), destroyed: Rc::default() };
    sim.world().start_agents();
    sim.world().await_within("every move and repair to end", LENGTH + SETTLING);
    let mut tasks = clients::start(sim, end + LONGEST_FAULT);
    tasks.push(sim.spawn(make_requests(sim.clone())));
    let is_outdated = sim.plan.cluster.editions().written < meridian_model::Edition::NEWEST;
    let upgrades = rng.chance(0.3) || (sim.plan.marks && is_outdated);
    tasks.extend(upgrades.then(|| sim.spawn(upgrades::run(sim.clone()))));
    let gap = rng.millis(1_000..=6_000);
    while sim.now() < end {
        sim.sleep(rng.up_to(gap)).await;
        tasks.push(sim.spawn(upheaval.clone().strike()));
    }
    let faults = sim.spawn({
        let sim = sim.clone();
        async move { sim.join(&tasks).await }
    });
    while !(upheaval.tidy_up() && faults.has_ended()) {
        sim.sleep(rng.millis(500..=1_500)).await;
        // Otherwise whatever is missing will be back.
        if upheaval.has_bad_disk.get() {
            recall_stranded_replica(sim);
            vouch_beside_a_stranded_replica(sim);
        }
        upheaval.vouch_beside_the_missing();
    }
    Vec::new()
}

/// Each is tried a few times, since stewards amend the configuration too.
async fn make_requests(sim: Sim) {
    let mut rng = sim.rng();
    for _ in 0..rng.within(1..=MOST_REQUESTS) {
        let node = rng.pick(&Vec::from_iter(sim.world().cluster().present_nodes()));
        let kind = rng.below(7);
        for _ in 0..rng.within(1..=2) {
            let mut plan = Placement::new(&sim.world().cluster(), [], []);
            if draw_request(&mut plan, node, kind).is_ok() {
                propose(&sim, plan, &mut rng);
            }
            sim.sleep(rng.millis(0..=300)).await;
        }
        sim.sleep(rng.up_to(LENGTH / 3)).await;
    }
}

fn draw_request(plan: &mut Placement, node: NodeIndex, kind: usize) -> Result<(), ChangeError> {
    let region = plan.cluster.region_of(node);
    match kind {
        0 | 1 => admit(plan, region, vec![RoleName::Gateway]).map(|new| plan.fill(&[new])),
        2 | 3 => {
            let heir = admit(plan, region, Vec::new())?;
            plan.apply(Change::Dismiss(node))?;
            plan.bequeath(node, heir)
        }
        4 | 5 => plan.apply(Change::Dismiss(node)).and_then(|()| plan.evacuate(node)),
        _ => {
            let is_leaving = |it: &NodeIndex| plan.cluster.membership(*it) == Membership::Leaving;
            let leaving = plan.cluster.present_nodes().find(is_leaving);
            plan.apply(Change::Keep(leaving.unwrap_or(node)))
        }
    }
}

fn admit(
    plan: &mut Placement,
    region: Region,
    roles: Vec<RoleName>,
) -> Result<NodeIndex, ChangeError> {
    let (new, region) = (plan.cluster.nodes().len(), plan.cluster.region_name(region).to_owned());
    let [name, api, peer] = ["node", "api", "peer"].map(|what| format!("{what}-{new}"));
    let node = NodeConfig { name, region, api, peer, roles, ..NodeConfig::default() };
    plan.apply(Change::Admit(node.into())).map(|()| new)
}

pub(crate) fn propose(sim: &Sim, Placement { changes, .. }: Placement, rng: &mut SimRng) {
    let cluster = sim.world().cluster();
    let via = rng.pick(&Vec::from_iter(cluster.present_nodes()));
    sim.world().propose(via, &Amendment { expects: cluster.version(), changes });
}

impl Upheaval {
    /// Most faults hit a node that some move depends on.
    async fn strike(self) {
        let (sim, mut rng, cluster) = (&self.sim, self.sim.rng(), self.sim.world().cluster());
        let mut victims = Vec::from_iter(cluster.present_nodes());
        let moving = Vec::from_iter(cluster.moves().iter().copied().filter(|it| it.has_begun()));
        if !moving.is_empty() && rng.chance(0.8) {
            let it = rng.pick(&moving);
            let holders = cluster.holders(it.role.region(), it.role.into());
            victims =
                holders.filter_map(|peer| cluster.host(peer)).chain([it.from, it.to]).collect();
        }
        let victim = rng.pick(&victims);
        let span = if rng.chance(0.15) { LONG_OUTAGE } else { rng.up_to(LONGEST_FAULT) };
        let region = Vec::from_iter(cluster.nodes_in(cluster.region_of(victim)));
        let kind = rng.pick(FAULTS);
        let side = match kind {
            "blackout" => Vec::from_iter(cluster.present_nodes()),
            _ if rng.chance(0.2) => region,
            _ => vec![victim],
        };
        let rest = Vec::from_iter(cluster.present_nodes().filter(|node| !side.contains(node)));
        sim.world()
            .narrate(format_args!("FAULT {kind} at node {victim} of {side:?}, for {span:.2?}"));
        match kind {
            "crash" | "kill" | "blackout" => {
                let stop = if kind == "kill" { World::kill_node } else { World::crash_node };
                side.iter().for_each(|node| stop(&mut sim.world(), *node));
                sim.sleep(span).await;
                side.iter().for_each(|node| sim.world().restart_node(*node));
            }
            "cut" => Nemesis::new(sim).cut(&both_ways(&side, &rest), span).await,
            "cut one way" => {
                let links =
                    if rng.chance(0.5) { between(&side, &rest) } else { between(&rest, &side) };
                Nemesis::new(sim).cut(&links, span).await;
            }
            _ if self.has_bad_disk.replace(true) => {}
            "bad disk" => self.damage_disk(victim, span, &mut rng).await,
            _ => self.destroy(victim).await,
        }
        sim.world().narrate(format_args!("HEALED {kind} at node {victim}"));
    }

    async fn damage_disk(&self, node: NodeIndex, span: Duration, rng: &mut SimRng) {
        let (sim, old) = (&self.sim, self.sim.world().back_up_node(node));
        sim.sleep(span / 2).await;
        if !is_relied_on(&sim.world().cluster(), node) {
            let disk = if rng.chance(0.5) { old } else { sim.world().empty_backup(node) };
            sim.world().narrate(format_args!("node {node} gets the bad disk"));
            sim.world().crash_node(node);
            sim.world().swap_node_disk(node, disk);
            sim.sleep(rng.up_to(span / 2)).await;
            sim.world().restart_node(node);
            self.until_redundant().await;
            sim.world().coverage.note("recovery: from a bad disk");
        }
        self.has_bad_disk.set(false);
    }

    async fn destroy(&self, node: NodeIndex) {
        if !is_relied_on(&self.sim.world().cluster(), node) {
            self.sim.world().crash_node(node);
            self.sim.world().narrate(format_args!("node {node} is destroyed"));
            self.destroyed.borrow_mut().push(node);
            self.until_redundant().await;
        }
        self.has_bad_disk.set(false);
    }

    async fn until_redundant(&self) {
        let is_redundant = |world: &World| {
            let cluster = world.cluster();
            let mut with_data =
                cluster.peers().filter(|it| RoleName::from(*it) != RoleName::Gateway);
            with_data.all(|peer| world.status(peer).is_some_and(Status::is_refilled))
        };
        self.sim.until(is_redundant).await;
    }

    /// A restarted replica needs an operator's word while a member of its group is on a destroyed machine.
    fn vouch_beside_the_missing(&self) {
        let (world, destroyed) = (self.sim.world(), self.destroyed.borrow());
        let cluster = world.cluster();
        let is_missing = |peer| cluster.host(peer).is_some_and(|host| destroyed.contains(&host));
        let is_excused = |peer: &Peer| {
            !world.was_put_back(*peer)
                && members_beside(&cluster, *peer).into_iter().any(is_missing)
        };
        let waiting = awaiting_word(&cluster, &statuses(&self.sim, &world));
        let excused = Vec::from_iter(waiting.into_iter().filter(is_excused));
        drop(world);
        self.sim
            .world()
            .coverage
            .add("operator: vouched beside a dead machine", excused.len() as u64);
        give_word(&self.sim, &excused);
    }

    /// Adds a machine where there is no room, and removes a dead one once it has been made good.
    /// Returns whether nothing is left to do.
    fn tidy_up(&self) -> bool {
        let (cluster, destroyed) = (self.sim.world().cluster(), self.destroyed.borrow());
        let is_leaving = |node| cluster.membership(node) == Membership::Leaving;
        let is_going = |node: &NodeIndex| is_leaving(*node) || destroyed.contains(node);
        let mut plan = Placement::new(&cluster, destroyed.iter().copied(), []);
        for node in cluster.present_nodes().filter(is_going) {
            let (region, roles) = (cluster.region_of(node), &cluster.nodes()[node].roles);
            let gateways = plan.cluster.gateways(region).into_iter();
            let needs_gateway =
                gateways.filter_map(|it| plan.cluster.host(it)).all(|it| is_going(&it));
            if needs_gateway || plan.clone().evacuate(node).is_err() {
                admit(&mut plan, region, vec![RoleName::Gateway]).expect("its name is new");
            } else if !is_leaving(node) && roles.iter().all(|role| *role == RoleName::Gateway) {
                plan.apply(Change::Dismiss(node)).expect("it is present");
            }
        }
        if !plan.changes.is_empty() {
            propose(&self.sim, plan, &mut self.sim.rng());
        }
        cluster.moves().is_empty() && !cluster.present_nodes().any(|node| is_going(&node))
    }
}

/// The first thing that `meridian vouch` does.
fn recall_stranded_replica(sim: &Sim) {
    let mut world = sim.world();
    let cluster = world.cluster();
    let stranded = |region| stranded_replica(&cluster, &statuses(sim, &world), region);
    let Some(role) = cluster.regions().find_map(stranded) else { return };
    let old_node = cluster.move_of(role).expect("it is moving").from;
    if world.is_up(old_node) {
        world.narrate(format_args!("the operator recalls {role}"));
        world.coverage.note("operator: recalled a replica");
        let recalled = recall(&cluster, cluster.version(), role).expect("it is moving");
        world.announce(old_node, recalled.into());
    }
}

/// What `status` advises if the log has stopped, and a group has lost a disk beside an empty successor.
fn vouch_beside_a_stranded_replica(sim: &Sim) {
    let world = sim.world();
    let (cluster, statuses) = (world.cluster(), statuses(sim, &world));
    let report = |peer| statuses.get(&peer).map(|it| RoleReport::of(peer, it));
    let is_stranded = |it: &&Move| {
        let others =
            cluster.lanes().map(|lane| it.role.in_lane(lane)).filter(|peer| *peer != it.role);
        it.stage == Stage::Joining
            && report(it.role).is_some_and(|it| it.is_empty)
            && others.filter_map(report).any(|it| it.lacks_a_vote)
    };
    let Some(stranded) = cluster.moves().iter().find(is_stranded) else { return };
    // Its own region's hubs may call themselves open, though no fold commits.
    let is_other = |it: &Region| *it != stranded.role.region() || cluster.regions().len() == 1;
    let others = cluster.regions().filter(is_other);
    let addressees =
        Vec::from_iter(others.flat_map(|it| addressees_of_word(&cluster, &statuses, it)));
    let is_open = |it| matches!(statuses[it], Status::Hub(hub) if hub.health == RegionHealth::Open);
    if addressees.iter().any(is_open) {
        return;
    }
    let intact = Vec::from_iter(addressees.into_iter().filter(|it| !world.was_put_back(*it)));
    drop(world);
    sim.world().coverage.note("operator: vouched beside a stranded replica");
    give_word(sim, &intact);
}

/// A replica whose old disk is dead, or may be fenced off, is its group's one bad disk, so the others
/// may have none. Nor may a shard's only copy.
fn is_relied_on(cluster: &Cluster, node: NodeIndex) -> bool {
    let is_short = |peer| {
        cluster.move_of(peer).is_some_and(|it| {
            it.stage == Stage::Joining || (it.is_repair && it.stage == Stage::Draining)
        })
    };
    cluster.hosted_by(node).any(|own| match own {
        Peer::Gateway { .. } => false,
        Peer::Store { .. } => {
            let is_independent = |it: &Peer| {
                cluster.is_incumbent(*it)
                    && cluster.eventual_host(*it) != cluster.eventual_host(own)
            };
            !cluster.siblings(own).iter().any(is_independent)
        }
        _ => cluster.holders(own.region(), own.into()).any(|it| it != own && is_short(it)),
    })
}
