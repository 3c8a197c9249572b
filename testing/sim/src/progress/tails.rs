//! The slowest calls, while machines are restarted on purpose or are starved by their hosts.

use std::cell::Cell;
use std::rc::Rc;

use meridian_model::durations::Scaled;
use meridian_protocol::AdminCommand;

use super::*;
use crate::load::SteadyLoad;
use crate::percentile;
use crate::world::Prices;

/// Gives each machine one core, and returns their roles.
fn machines(sim: &Sim, prices: Prices) -> Vec<Vec<Peer>> {
    let cluster = &sim.plan.cluster;
    let all =
        Vec::from_iter(cluster.present_nodes().map(|it| Vec::from_iter(cluster.hosted_by(it))));
    all.iter().for_each(|roles| sim.world().add_core(roles.clone(), prices));
    all
}

/// Each of central's machines hands over its groups, is down for half a second, and has four to recover.
/// The load takes about a quarter of each core. The gateway stays up, since clients are not simulated.
// Known issue: upgrades-raise-the-tail.
#[test]
#[should_panic(expected = "the restarts raised the p99")]
fn a_restart_every_five_seconds_leaves_the_tail_within_half_as_much_again() {
    tell(1, with_own_machine(RoleName::Gateway), async |sim| {
        let prices = Prices { per_byte: Duration::from_nanos(400), ..Prices::default() };
        let (machines, load) = (machines(sim, prices), SteadyLoad::new(sim));
        for region in sim.plan.cluster.regions() {
            sim.spawn(load.clone().write(region, 1_000, Ack::Global));
        }
        let (dispatcher, began) = (sim.spawn(load.clone().transact(CENTRAL)), sim.now());
        sim.sleep(Duration::from_secs(3)).await;
        let rolled = sim.now();
        for hub in [0, 1, 2].map(|lane| hub(CENTRAL, lane)) {
            let roles = machines.iter().find(|roles| roles.contains(&hub)).unwrap();
            for replica in roles.iter().filter(|it| it.lane().is_some()) {
                sim.world().send_admin(*replica, AdminCommand::StepDown);
            }
            sim.sleep(Duration::from_millis(300)).await;
            roles.iter().for_each(|role| sim.world().kill(*role));
            sim.sleep(Duration::from_millis(500)).await;
            restart(sim, roles);
            sim.sleep(Duration::from_millis(4_200)).await;
        }
        load.stop();
        sim.join(&[dispatcher]).await;
        let spans = [began..rolled, rolled..sim.now()];
        let [usual, p99] = spans.map(|span| percentile(&load.latencies(span), 99));
        assert!(p99 <= usual.scaled(1.5), "the restarts raised the p99 from {usual:?} to {p99:?}");
    });
}

/// No machine waits over 400 ms for its core, and a typical call takes under a second. But leaders are
/// taken for dead, and one election follows another.
// Known issue: starved-cores-pass-the-bound.
#[test]
#[should_panic(expected = "stalled past")]
fn no_call_passes_the_bound_while_every_core_is_starved() {
    for seed in 1..=8 {
        tell(seed, SimPlan::demo(), async |sim| {
            let is_on = Rc::new(Cell::new(true));
            for roles in machines(sim, Prices::default()) {
                let (host, is_on, mut rng) = (sim.clone(), is_on.clone(), sim.rng());
                sim.spawn(async move {
                    while is_on.get() {
                        let slice = rng.millis(0..=400);
                        host.world().take_core_away(roles[0], slice);
                        host.sleep(slice + Duration::from_millis(5)).await;
                    }
                });
            }
            go_on(sim, &[EAST, CENTRAL, WEST]).await;
            is_on.set(false);
        });
    }
}
