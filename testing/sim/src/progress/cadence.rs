//! Busy regions seal their blocks in step, so the merger folds half as often for the same wait.
//!
//! Every process's clock starts anywhere and drifts, so none of this can rest on clocks that agree.

use meridian_protocol::status::{HubStatus, Status};

use super::noisy_fleet::{self, Noise};
use super::*;
use crate::divergence::single_node;
use crate::load::SteadyLoad;
use crate::percentile;
use crate::world::Prices;

/// Each stream of transactions offers 40 a second.
const BUSY_STREAMS: usize = 20;
const ALL: [Region; 3] = [EAST, CENTRAL, WEST];
const MOST_FOLDS: u64 = 180;
/// What a busy region's median transaction may take beyond one round trip, with its read. With a block
/// and a fold every 3 ms it took 11 to 12 ms.
const BUSY_WAIT: Duration = Duration::from_millis(13);
/// The same at 40 transactions a second. A wait for the next round would add 3 ms.
const LIGHT_WAIT: Duration = Duration::from_millis(10);
const SECOND: Duration = Duration::from_secs(1);

/// One second of transactions.
#[derive(Debug)]
struct Sample {
    folds: u64,
    /// For each region that was sent any.
    medians: Vec<Duration>,
}

impl Sample {
    /// `floors_ms` are the round trips that the regions' commits need.
    #[track_caller]
    fn assert_in_step(&self, floors_ms: &[u64]) {
        assert!(self.folds <= MOST_FOLDS, "{self:?}");
        self.assert_waits(floors_ms, BUSY_WAIT);
    }

    #[track_caller]
    fn assert_waits(&self, floors_ms: &[u64], beyond: Duration) {
        println!("{self:?}");
        let limits = floors_ms.iter().map(|floor| Duration::from_millis(*floor) + beyond);
        assert!(self.medians.iter().zip(limits).all(|(it, limit)| *it <= limit), "{self:?}");
    }
}

/// The hub that has heard of the most folds.
fn best_informed(sim: &Sim) -> HubStatus {
    let status = |peer| match sim.world().status(peer) {
        Some(Status::Hub(status)) => Some(status.clone()),
        _ => None,
    };
    let hubs = sim.plan.cluster.peers().filter_map(status);
    hubs.max_by_key(|hub| hub.merger.committed).expect("a hub is up")
}

/// Offers the load for half a second, and then measures it.
async fn sample(sim: &Sim, whole: &SteadyLoad, regions: &[Region], streams: usize) -> Sample {
    let running = whole.another();
    let loads = Vec::from_iter(regions.iter().map(|region| (*region, running.apart())));
    let each = loads.iter().flat_map(|it| std::iter::repeat_n(it, streams));
    let tasks = Vec::from_iter(each.map(|(region, it)| sim.spawn(it.clone().transact(*region))));
    sim.sleep(SECOND / 2).await;
    let (span, before) = (sim.now()..sim.now() + SECOND, best_informed(sim).merger.committed);
    sim.sleep(SECOND).await;
    let folds = best_informed(sim).merger.committed - before;
    running.stop();
    sim.join(&tasks).await;
    let median = |(_, load): &(_, SteadyLoad)| percentile(&load.latencies(span.clone()), 50);
    Sample { folds, medians: loads.iter().map(median).collect() }
}

#[test]
fn busy_regions_keep_in_step_after_every_hubs_clock_has_leapt() {
    tell(1, SimPlan::demo(), async |sim| {
        let (load, mut rng) = (SteadyLoad::new(sim), sim.rng());
        sample(sim, &load, &ALL, BUSY_STREAMS).await.assert_in_step(&[40, 40, 80]);
        for hub in peers(sim, |it| matches!(it, Peer::Hub { .. })) {
            sim.world().leap_clock(hub, rng.micros(0..=20_000));
        }
        sample(sim, &load, &ALL, BUSY_STREAMS).await.assert_in_step(&[40, 40, 80]);
    });
}

#[test]
fn busy_regions_fall_into_step_with_a_new_leader_of_the_merger() {
    tell(2, SimPlan::demo(), async |sim| {
        let load = SteadyLoad::new(sim);
        sample(sim, &load, &ALL, BUSY_STREAMS).await.assert_in_step(&[40, 40, 80]);
        let leader = best_informed(sim).merger.leader.expect("it has been folding");
        let down = crash(sim, |it| it == leader);
        sim.sleep(2 * SECOND).await;
        restart(sim, &down);
        sim.sleep(2 * SECOND).await;
        assert_ne!(best_informed(sim).merger.leader, Some(leader));
        sample(sim, &load, &ALL, BUSY_STREAMS).await.assert_in_step(&[40, 40, 80]);
    });
}

#[test]
fn a_region_that_is_cut_off_delays_no_fold_and_its_backlog_is_merged_under_load() {
    tell(3, SimPlan::demo(), async |sim| {
        let (load, links) = (SteadyLoad::new(sim), links_abroad(sim, WEST));
        sample(sim, &load, &ALL, BUSY_STREAMS).await;
        sim.world().network.cut(&links);
        let writers = load.another();
        let writing = [(); 10].map(|()| sim.spawn(writers.clone().write(WEST, 8, Ack::Regional)));
        sample(sim, &load, &[EAST, CENTRAL], BUSY_STREAMS).await.assert_in_step(&[40, 40]);
        writers.stop();
        sim.join(&writing).await;

        sim.world().network.heal(&links);
        sample(sim, &load, &[EAST, CENTRAL], BUSY_STREAMS).await.assert_waits(&[40, 40], BUSY_WAIT);
        let west = sim.world().status(hub(WEST, 0)).cloned();
        assert!(matches!(west, Some(Status::Hub(HubStatus { backlog: 0, .. }))), "{west:?}");
    });
}

#[test]
fn transactions_of_a_light_load_wait_for_no_round() {
    tell(4, SimPlan::demo(), async |sim| {
        let load = SteadyLoad::new(sim);
        sample(sim, &load, &ALL, BUSY_STREAMS).await;
        sample(sim, &load, &ALL, 1).await.assert_waits(&[40, 40, 80], LIGHT_WAIT);
    });
}

#[test]
fn a_busy_lone_node_still_folds_every_three_milliseconds() {
    tell(5, single_node(), async |sim| {
        let sample = sample(sim, &SteadyLoad::new(sim), &[EAST], BUSY_STREAMS).await;
        assert!(sample.folds > 250, "{sample:?}");
    });
}

/// With a block and a fold every 3 ms, these machines made 300 folds a second.
#[test]
fn machines_that_stall_now_and_then_fold_once_in_a_round() {
    tell(7, SimPlan::eleven_per_region(), async |sim| {
        let noise = Noise::start_milder(sim, Prices::default(), 0.04, 0);
        let sample = sample(sim, &SteadyLoad::new(sim), &ALL, BUSY_STREAMS).await;
        noise.stop();
        assert!(sample.folds <= MOST_FOLDS, "{sample:?}");
    });
}

#[test]
fn a_noisy_fleet_that_cannot_keep_in_step_folds_no_more_often() {
    tell(6, noisy_fleet::plan(), async |sim| {
        let noise = Noise::start(sim, Prices::default());
        let sample = sample(sim, &SteadyLoad::new(sim), &ALL, BUSY_STREAMS).await;
        noise.stop();
        assert!(sample.folds <= MOST_FOLDS, "{sample:?}");
        sample.assert_waits(&[40, 40, 80], Duration::from_millis(350));
    });
}
