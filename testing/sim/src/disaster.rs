//! A region is destroyed under load, and an operator rebuilds it with the real procedure.
//!
//! Each hazard comes in some of the runs: a node elsewhere that alone copied the region's last
//! writes, and is down until the new log has grown; parts of the region that were not destroyed;
//! an old disk that turns up later; an operator who is interrupted; a second operator, whose commands
//! are late; a [`latecomer`], whose commands come at the worst moment; and a second disaster. In an
//! [`erosion`], the disks elsewhere that hold the region's log are wiped first, as fast as is allowed.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use meridian_model::{Lane, Peer, Region, Stripe};
use meridian_protocol::Trouble;
use meridian_protocol::rebuild::{Rebuild, RebuildStep, RebuildWait};
use meridian_protocol::status::Status;

use crate::clients::{self, probe};
use crate::faults::{Fault, Nemesis, Scope};
use crate::operator::statuses;
use crate::rng::SimRng;
use crate::scenario::CONVERGENCE;
use crate::tasks::{Sim, TaskHandle};
use crate::world::{Backup, NodeIndex, World, both_ways, regions_of_nodes};

/// How long the clients work for each disaster, which is longer than most take.
pub(crate) const LOAD: Duration = Duration::from_secs(9);
const OPERATOR_INTERVAL: Duration = Duration::from_millis(50);
/// The operator gives up after this many steps, and runs the command again.
const OPERATOR_STEPS: u64 = 100;
/// How long a wiped replica is given to claim that it has caught up, without the records to do so.
const HAZARD_WINDOW: Duration = Duration::from_millis(1_500);
/// How long a region is down while it is restored, and then how long it is left to run.
const RESTORING: Duration = Duration::from_secs(3);
/// How long a latecomer's commands wait for the new region to give an ack that they could lose.
const FAULT_DELAY: Duration = Duration::from_secs(2);

/// A node of another region that is being kept down.
type Absent = Rc<Cell<Option<NodeIndex>>>;

struct Disaster {
    sim: Sim,
    nemesis: Nemesis,
    rng: SimRng,
    absent: Absent,
}

pub(crate) async fn run(sim: &Sim, faults: &[Fault]) -> Vec<TaskHandle> {
    let (nemesis, mut rng, cluster) = (Nemesis::new(sim), sim.rng(), &sim.plan.cluster);
    let homes = regions_of_nodes(cluster);
    let (first, tail_holder) = (nemesis.choose_victim(), nemesis.choose_victim());
    let has_tail_holder = cluster.lanes().len() > 1 && homes[tail_holder] != homes[first];
    let mut tail_holder = (has_tail_holder && rng.chance(0.7)).then_some(tail_holder);
    let mut victims = vec![first];
    if rng.chance(0.3) {
        let other = nemesis.choose_victim();
        let holds_the_tail = tail_holder.is_some_and(|at| homes[at] == homes[other]);
        victims.push(if holds_the_tail { first } else { other });
    }
    let end = sim.now() + LOAD * victims.len() as u32;
    let mut tasks = clients::start(sim, end);
    let absent = Rc::default();
    if faults.is_empty() {
        let spared = cluster.regions().filter(|at| victims.iter().all(|hit| homes[*hit] != *at));
        let probe = |region| sim.spawn(probe::final_answers(sim.clone(), region, end, true));
        tasks.extend(spared.map(probe));
    } else {
        tasks.push(sim.spawn(storm(sim.clone(), faults.to_vec(), end, Rc::clone(&absent))));
    }
    let mut disaster = Disaster { sim: sim.clone(), nemesis, rng, absent };
    for victim in victims {
        sim.world().await_within("a region to be rebuilt", LOAD * 2 + CONVERGENCE);
        disaster.inject_hazards(victim, tail_holder.take()).await;
    }
    bring_back(sim, &disaster.absent);
    let mut world = sim.world();
    let lost = world.oracle.lost_acks();
    world.coverage.add("rebuild: regional acks lost", lost as u64);
    world.await_within("the clients to finish", LOAD * 2 + CONVERGENCE);
    tasks
}

/// Only two remote replicas are allowed to copy a region's log, which is enough to fold it. Each is then
/// wiped, once the previous one reports that it has caught up, and then the region is destroyed.
pub(crate) async fn erosion(sim: &Sim) -> Vec<TaskHandle> {
    let (nemesis, mut rng, cluster) = (Nemesis::new(sim), sim.rng(), &sim.plan.cluster);
    let tasks = clients::start(sim, sim.now() + LOAD);
    sim.world().await_within("a region to be rebuilt", LOAD * 2 + CONVERGENCE);
    let victim = nemesis.choose_victim();
    let region = regions_of_nodes(cluster)[victim];
    let eroded = rng.chance(0.7).then(|| Stripe(rng.below(cluster.stripes().len()) as u16));
    let holds_it = |peer: &Peer| match *peer {
        Peer::Stripe { stripe, .. } => eroded == Some(stripe),
        Peer::Hub { .. } => eroded.is_none(),
        _ => false,
    };
    let remote: Vec<Peer> =
        cluster.peers().filter(holds_it).filter(|peer| peer.region() != region).collect();
    let mut others = remote.clone();
    let holders = [(); 2].map(|()| others.remove(rng.below(others.len())));
    others.iter().for_each(|peer| sim.world().starve(*peer, Some(region)));
    sim.sleep(rng.millis(1_000..=3_000)).await;
    for holder in holders {
        sim.world().starve(holder, Some(region));
        let wipe = nemesis.clone();
        let wiped = sim.spawn(async move {
            wipe.damage_disk(vec![(holder, Backup::default())], Duration::ZERO).await
        });
        for fed in [&[holder][..], &remote] {
            sim.sleep(HAZARD_WINDOW).await;
            if nemesis.has_bad_disk() {
                fed.iter().for_each(|peer| sim.world().starve(*peer, None));
            }
        }
        sim.join(&[wiped]).await;
    }
    sim.world().coverage.note("rebuild: the other copies were wiped first");
    let mut disaster = Disaster { sim: sim.clone(), nemesis, rng, absent: Rc::default() };
    disaster.destroy(victim, region).await;
    remote.iter().for_each(|peer| sim.world().starve(*peer, None));
    disaster.rebuild(region).await;
    disaster.await_recovery().await;
    sim.world().await_within("the clients to finish", LOAD + CONVERGENCE);
    tasks
}

/// A region comes back from backups that are older than what the others have of its log. It must
/// commit nothing, and report what is wrong. The operator then follows the advice of `status`.
pub(crate) async fn restoration(sim: &Sim) -> Vec<TaskHandle> {
    let (nemesis, mut rng) = (Nemesis::new(sim), sim.rng());
    let tasks = clients::start(sim, sim.now() + LOAD);
    sim.world().await_within("a region to be rebuilt", LOAD * 2 + CONVERGENCE);
    let victim = nemesis.choose_victim();
    let peers = nemesis.peers(Scope::Region, victim);
    let replicas: Vec<Peer> = peers.iter().copied().filter(|peer| peer.lane().is_some()).collect();
    sim.sleep(rng.millis(300..=2_000)).await;
    let backups: Vec<_> = peers.iter().map(|peer| (*peer, sim.world().back_up(*peer))).collect();
    // Each restart is registered, so even an idle group's log then grows.
    for peer in replicas.iter().filter(|peer| peer.lane() == Some(Lane(0))) {
        sim.world().crash(*peer);
        sim.world().restart(*peer);
    }
    let disaster = Disaster { sim: sim.clone(), nemesis, rng, absent: Rc::default() };
    disaster.await_recovery().await;
    for (peer, backup) in backups {
        sim.world().crash(peer);
        sim.world().swap_disk(peer, backup);
    }
    sim.sleep(RESTORING).await;
    peers.iter().for_each(|peer| sim.world().restart(*peer));
    sim.sleep(RESTORING).await;
    for peer in replicas {
        let trouble = sim.world().status(peer).and_then(Status::trouble);
        assert_eq!(trouble, Some(Trouble::OldCopies), "{peer} is old");
    }
    sim.world().coverage.note("rebuild: old disks stood still");
    start_over(sim, victim).await;
    tasks
}

/// What `status` advises for a region of old disks: empty them, and rebuild it.
pub(crate) async fn start_over(sim: &Sim, victim: NodeIndex) {
    let (nemesis, rng) = (Nemesis::new(sim), sim.rng());
    let region = regions_of_nodes(&sim.plan.cluster)[victim];
    let mut disaster = Disaster { sim: sim.clone(), nemesis, rng, absent: Rc::default() };
    disaster.destroy(victim, region).await;
    disaster.rebuild(region).await;
    disaster.await_recovery().await;
    sim.world().await_within("the clients to finish", LOAD + CONVERGENCE);
}

/// The same, for a region that has been emptied, with commands that arrive after `lag`.
#[cfg(test)]
pub(crate) async fn rebuild(sim: &Sim, region: Region, lag: Duration) {
    command(sim, region, u64::MAX, lag).await;
}

/// Nothing is promised to a group with one member down and another restarted, so when the other
/// faults end, so does any absence.
async fn storm(sim: Sim, faults: Vec<Fault>, end: Duration, absent: Absent) {
    let (nemesis, mut rng, mut injected) = (Nemesis::new(&sim), sim.rng(), Vec::new());
    while sim.now() < end {
        let span = rng.up_to(Duration::from_secs(2));
        injected.push(nemesis.inject(rng.pick(&faults), nemesis.choose_victim(), span));
        sim.sleep(rng.up_to(Duration::from_secs(3))).await;
    }
    sim.join(&injected).await;
    bring_back(&sim, &absent);
}

fn bring_back(sim: &Sim, absent: &Cell<Option<NodeIndex>>) {
    let peers = absent.take().into_iter().flat_map(|node| sim.plan.cluster.hosted_by(node));
    peers.for_each(|peer| sim.world().restart(peer));
}

impl Disaster {
    async fn inject_hazards(&mut self, victim: NodeIndex, tail_holder: Option<NodeIndex>) {
        let (sim, cluster) = (self.sim.clone(), self.sim.plan.cluster.clone());
        let region = regions_of_nodes(&cluster)[victim];
        sim.sleep(self.rng.millis(300..=2_500)).await;
        if tail_holder.is_some() || self.rng.chance(0.6) {
            self.grow_a_tail(victim, tail_holder).await;
        }
        let old_disks = self.nemesis.copy_disks(victim, true);
        self.destroy(victim, region).await;
        self.rebuild(region).await;
        self.await_recovery().await;
        if cluster.lanes().len() > 1 && self.rng.chance(0.4) {
            sim.world().coverage.note("rebuild: a disk of the old region turned up");
            self.nemesis.damage_disk(old_disks, self.rng.millis(0..=300)).await;
            self.await_recovery().await;
        }
        sim.sleep(self.rng.millis(0..=1_500)).await;
    }

    /// Cuts the region off, so that its log runs ahead of the folds. Only `tail_holder` still copies it.
    async fn grow_a_tail(&mut self, victim: NodeIndex, tail_holder: Option<NodeIndex>) {
        let mut inside = self.nemesis.nodes(Scope::Region, victim);
        inside.extend(tail_holder);
        let mut outside = self.nemesis.nodes(Scope::Everything, victim);
        outside.retain(|node| !inside.contains(node));
        self.nemesis.cut(&both_ways(&inside, &outside), self.rng.millis(200..=1_500)).await;
        if let Some(tail_holder) = tail_holder {
            let mut world = self.sim.world();
            world.coverage.note("rebuild: a node elsewhere was down with a longer tail");
            self.sim.plan.cluster.hosted_by(tail_holder).for_each(|peer| world.crash(peer));
            self.absent.set(Some(tail_holder));
        }
    }

    async fn destroy(&mut self, victim: NodeIndex, region: Region) {
        self.sim.world().narrate(format_args!("DESTROYED r{region}"));
        let mut peers = self.nemesis.peers(Scope::Region, victim);
        if self.rng.chance(0.3) {
            self.sim.world().coverage.note("rebuild: gateways lived through it");
            peers.retain(|peer| !matches!(peer, Peer::Gateway { .. }));
        }
        let survivor = self.rng.pick(&peers);
        let survivor = matches!(survivor, Peer::Stripe { .. }).then_some(survivor);
        for peer in &peers {
            let mut world = self.sim.world();
            world.crash(*peer);
            if Some(*peer) != survivor {
                world.swap_disk(*peer, Backup::default());
            }
        }
        self.sim.world().destroyed(region);
        self.sim.sleep(self.rng.millis(0..=1_500)).await;
        peers.iter().for_each(|peer| self.sim.world().restart(*peer));
    }

    async fn rebuild(&mut self, region: Region) {
        let second = self.rng.chance(0.4).then(|| {
            let (sim, start) = (self.sim.clone(), self.rng.millis(0..=800));
            let lag = self.rng.millis(0..=2_000);
            self.sim.world().coverage.note("rebuild: two commands at once");
            self.sim.spawn(async move {
                sim.sleep(start).await;
                command(&sim, region, OPERATOR_STEPS, lag).await;
            })
        });
        let is_late = second.is_none() && self.rng.chance(0.5);
        let second =
            second.or(is_late.then(|| self.sim.spawn(latecomer(self.sim.clone(), region))));
        loop {
            let is_interrupted = self.rng.chance(0.3);
            let steps = if is_interrupted { self.rng.within(1..=30) } else { OPERATOR_STEPS };
            if command(&self.sim, region, steps, Duration::ZERO).await {
                break;
            }
            self.sim.world().coverage.note("rebuild: command run again");
            self.sim.sleep(self.rng.millis(0..=1_000)).await;
        }
        self.sim.join(second.as_slice()).await;
        self.sim.world().coverage.note("rebuild: done");
    }

    /// Until then another bad disk would be one too many.
    async fn await_recovery(&self) {
        let (cluster, head) = (&self.sim.plan.cluster, self.sim.world().oracle.head());
        let is_recovered = |world: &World, peer| {
            world.status(peer).is_some_and(|it| it.trouble().is_none() && it.position() >= head)
        };
        for peer in cluster.peers().filter(|peer| cluster.host(*peer) != self.absent.get()) {
            self.sim.until(|world| is_recovered(world, peer)).await;
        }
    }
}

/// One run of `meridian rebuild`, whose commands arrive after `lag`. Returns whether it finished.
async fn command(sim: &Sim, region: Region, steps: u64, lag: Duration) -> bool {
    let (mut rebuild, mut rng) = (Rebuild::of(region), sim.rng());
    for _ in 0..steps {
        let step = rebuild.next(&sim.plan.cluster, &statuses(sim, &sim.world()));
        let commands = match step {
            RebuildStep::Wait(_, commands) => commands,
            RebuildStep::Done(_) => return true,
            RebuildStep::Refuse(why) => panic!("r{region} cannot be rebuilt: {why:?}"),
        };
        for (peer, admin) in commands.into_iter().filter(|_| rng.chance(0.7)) {
            sim.world().send_admin_after(lag, peer, admin);
        }
        sim.sleep(OPERATOR_INTERVAL).await;
    }
    false
}

/// A second command that begins as late as one can, just before the first bootstraps the sequencer. Its
/// first commands are held up until the region has given an ack that is not yet merged.
async fn latecomer(sim: Sim, region: Region) {
    let mut held = Vec::new();
    loop {
        match Rebuild::of(region).next(&sim.plan.cluster, &statuses(&sim, &sim.world())) {
            RebuildStep::Wait(RebuildWait::Opening, _)
            | RebuildStep::Done(_)
            | RebuildStep::Refuse(_) => break,
            RebuildStep::Wait(_, commands) if !commands.is_empty() => held = commands,
            RebuildStep::Wait(..) => {}
        }
        sim.sleep(OPERATOR_INTERVAL / 2).await;
    }
    let end = sim.now() + FAULT_DELAY;
    while sim.now() < end && !sim.world().oracle.is_merging(region) {
        sim.sleep(Duration::from_millis(2)).await;
    }
    let mut world = sim.world();
    if world.oracle.is_merging(region) {
        world.coverage.note("rebuild: late commands met an unmerged ack");
    }
    held.into_iter().for_each(|(peer, admin)| world.send_admin(peer, admin));
}
