//! An operator purges what the clients erase, over and over, among the changes and faults of [`reshards`].
//! Meanwhile whole shards lose their disks, and are replayed.
//!
//! Some writes have a *secret*, which no other has. Whenever a purge ends, every disk is searched for the
//! secrets that it was to remove.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use meridian_model::cluster::Change;
use meridian_model::{Peer, Position};
use meridian_protocol::status::Status;
use meridian_protocol::{AdminCommand, LogCut};
use meridian_steward::Placement;

use crate::clients::Action;
use crate::plan::{Scenario, SimPlan};
use crate::rng::SimRng;
use crate::tasks::{Sim, TaskHandle};
use crate::world::World;
use crate::{changes, clients, reshards};

/// As long as the clients of [`changes`] run.
const LENGTH: Duration = Duration::from_secs(20);
const SETTLING: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(300);
/// A secret is known by its last letters, since a store may share its first with another value's.
const ENDING: &str = "qzq";
const KNOWN_BY: usize = 8;

pub(crate) fn secret(rng: &mut SimRng) -> String {
    format!("{:016x}{ENDING}", rng.any())
}

pub(crate) type Secrets = BTreeSet<Vec<u8>>;

/// Also those inside any zstd frame.
pub(crate) fn secrets_in(bytes: &[u8]) -> Secrets {
    const FRAME: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
    let windows = bytes.windows(KNOWN_BY + ENDING.len());
    let mut found =
        Secrets::from_iter(windows.filter(|it| it.ends_with(ENDING.as_bytes())).map(Vec::from));
    for start in (0..bytes.len()).filter(|start| bytes[*start..].starts_with(&FRAME)) {
        let length = zstd::zstd_safe::find_frame_compressed_size(&bytes[start..]).unwrap_or(0);
        let inside = zstd::decode_all(&bytes[start..start + length]).unwrap_or_default();
        found.extend(secrets_in(&inside));
    }
    found
}

pub(crate) fn draw(rng: &mut SimRng) -> SimPlan {
    let mut plan = reshards::draw(rng);
    (plan.tiny, plan.marks) = (true, rng.chance(0.4));
    let readers = [Action::Read, Action::Scan, Action::History, Action::Search, Action::Verify];
    let writers =
        [Action::WriteSecret, Action::WriteSecret, Action::ReadThenCommit, Action::Resend];
    plan.actions.extend(readers.into_iter().chain(writers).chain([Action::Erase]));
    plan.with_scenario(Scenario::Purges { saves_seldom: rng.chance(0.4) })
}

pub(crate) async fn run(sim: &Sim) -> Vec<TaskHandle> {
    let (purges, losses) =
        (sim.spawn(purge_often(sim.clone())), sim.spawn(lose_shards(sim.clone())));
    // The other clients have gone by the time that the archive is purged.
    let (region, is_done) =
        (sim.rng().pick(&Vec::from_iter(sim.plan.cluster.regions())), Rc::default());
    let reader = clients::read_until(sim, region, Rc::clone(&is_done));
    let mut tasks =
        if sim.rng().chance(0.5) { reshards::run(sim).await } else { changes::run(sim).await };
    sim.world().await_within("the purges to end", SETTLING);
    sim.join(&[purges, losses]).await;
    let last = sim.world().oracle.erasures().last().copied();
    purge(sim, last.unwrap_or_default()).await;
    is_done.set(true);
    tasks.push(reader);
    tasks
}

async fn purge_often(sim: Sim) {
    let (mut rng, end) = (sim.rng(), sim.now() + LENGTH);
    while sim.now() < end {
        sim.sleep(rng.millis(1_000..=8_000)).await;
        let erasures = sim.world().oracle.erasures().to_vec();
        let Some(&last) = erasures.last() else { continue };
        let any = rng.pick(&erasures);
        purge(&sim, rng.pick(&[last, last, any])).await;
    }
}

/// What `meridian purge` does, if it is run again whenever it fails.
async fn purge(sim: &Sim, through: Position) {
    let begun = |world: &World| world.cluster().sets().map(|it| it.purged_through).max();
    let through = through.max(begun(&sim.world()).unwrap_or_default());
    if through.is_zero() {
        return;
    }
    let before = sim.world().places_of_erased_secrets(through);
    for (holder, _) in before {
        let is_log = holder.lane().is_some();
        let path =
            if is_log { "purge: a secret was in a log" } else { "purge: a secret was in a store" };
        sim.world().coverage.note(path);
    }
    sim.world().narrate(format_args!("the operator purges through {through}"));
    let erased = sim.world().oracle.erased_secrets(through);
    while sim.world().cluster().sets_purged_through() < through {
        let mut plan = Placement::new(&sim.world().cluster(), [], []);
        if sim.world().are_all_up() && plan.purge(through).is_ok() && !plan.changes.is_empty() {
            changes::propose(sim, plan, &mut sim.rng());
        }
        sim.sleep(POLL).await;
        sim.world().check_new_copies(through, &erased);
        sim.world().check_order_of_hits();
    }
    sim.until(are_all_refilled).await;
    let cut = {
        let world = sim.world();
        let cluster = world.cluster();
        LogCut::of(&cluster, cluster.peers().filter_map(|it| Some((it, world.status(it)?))))
    };
    while !has_nothing_left(&mut sim.world(), through, &cut) {
        sim.sleep(POLL).await;
    }
    let left = sim.world().places_of_erased_secrets(through);
    assert_eq!(left, [], "erased values are left after a purge through {through}");
    sim.world().check_order_of_hits();
    while sim.world().cluster().purged_through() < through {
        let mut plan = Placement::new(&sim.world().cluster(), [], []);
        plan.apply(Change::EndPurge(through)).expect("no set is ever less purged than it was");
        changes::propose(sim, plan, &mut sim.rng());
        sim.sleep(POLL).await;
    }
    sim.world().coverage.note("purge: ended");
}

fn are_all_refilled(world: &World) -> bool {
    world.are_all_up()
        && world.cluster().peers().all(|it| world.status(it).is_some_and(Status::is_refilled))
}

/// One round of the command's, whose polls of the status also start the probes.
fn has_nothing_left(world: &mut World, through: Position, cut: &LogCut) -> bool {
    if !are_all_refilled(world) {
        return false;
    }
    let mut is_clear = !world.has_leftovers();
    for replica in Vec::from_iter(world.cluster().peers().filter(|it| it.lane().is_some())) {
        world.send_admin(replica, AdminCommand::Probe);
        is_clear &= world.purge_log(replica, through, cut);
    }
    is_clear
}

/// Every copy of some shard that the archive can rebuild, in a set of any stage.
async fn lose_shards(sim: Sim) {
    let (mut rng, end) = (sim.rng(), sim.now() + LENGTH);
    while sim.now() < end {
        sim.sleep(rng.millis(500..=12_000)).await;
        let (cluster, is_replayable) = (
            sim.world().cluster(),
            |it: &Peer| matches!(it, Peer::Store { kind, .. } if kind.is_replayable()),
        );
        let copy = rng.pick(&Vec::from_iter(cluster.peers().filter(is_replayable)));
        sim.world().narrate(format_args!("FAULT {copy} and its siblings lose their disks"));
        for lost in cluster.siblings(copy).into_iter().chain([copy]) {
            sim.world().empty_store(lost);
        }
    }
}
