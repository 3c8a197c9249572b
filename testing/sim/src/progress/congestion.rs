//! One region's links abroad are narrowed to about half of what they carry. They lose nothing, so
//! all that crosses them comes later and later, the leader's heartbeats included.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use meridian_model::api::Reply;
use meridian_model::{Value, WriteTarget};

use super::*;
use crate::clients::{set, transact};
use crate::load::{SteadyLoad, TIMEOUT, set_serial, shipment};

/// In each region.
const PER_S: u32 = 100;
const VALUE_BYTES: usize = 2_000;
const NARROWED_FOR: Duration = Duration::from_secs(12);

/// Offers transactions while `is_on`, and notes when each verdict comes.
async fn offer(
    sim: Sim,
    region: Region,
    serials: SteadyLoad,
    is_on: Rc<Cell<bool>>,
    verdicts: Rc<RefCell<Vec<Duration>>>,
) {
    let mut calls = Vec::new();
    while is_on.get() {
        let (serial, photo) = (serials.next(), Value::Bytes(vec![0; VALUE_BYTES].into()));
        let photo = set(WriteTarget::Key(shipment(-1 - serial % 64)), "photo", Some(photo));
        let call = transact(None, Vec::new(), vec![set_serial(shipment(serial), serial), photo]);
        let (caller, verdicts) = (sim.clone(), verdicts.clone());
        calls.push(sim.spawn(async move {
            let reply = caller.ask(gateway(&caller, region), call, TIMEOUT).await;
            if matches!(reply, Some(Reply::Transact(_))) {
                verdicts.borrow_mut().push(caller.now());
            }
        }));
        sim.sleep(Duration::from_secs(1) / PER_S).await;
    }
    sim.join(&calls).await;
}

// Known issue: rewinds-clog-the-link.
#[test]
#[should_panic(expected = "records were sent again while still queued")]
fn narrow_links_queue_no_more_than_is_due() {
    tell(1, SimPlan::demo(), async |sim| {
        let (serials, is_on) = (SteadyLoad::new(sim), Rc::new(Cell::new(true)));
        let loads = [EAST, CENTRAL, WEST].map(|region| {
            sim.spawn(offer(sim.clone(), region, serials.clone(), is_on.clone(), Rc::default()))
        });
        let links = links_abroad(sim, CENTRAL);
        sim.world().network.limit_bandwidth(&links, Some(140_000));
        sim.sleep(NARROWED_FOR).await;
        // Central's values go to six hubs abroad, and each other region's to its three.
        let due = f64::from(12 * PER_S) * VALUE_BYTES as f64 * NARROWED_FOR.as_secs_f64();
        let now = sim.now();
        let times = sim.world().network.queued_bytes(now, &links) / due;
        assert!(times <= 1.0, "records were sent again while still queued: {times:.1} times");
        is_on.set(false);
        sim.world().network.limit_bandwidth(&links, None);
        sim.join(&loads).await;
    });
}

/// Whether the other regions' verdicts kept within promise 19's bound.
fn others_go_on(seed: u64, congested: Region, bytes_per_s: u32) -> bool {
    let is_in_time = Rc::new(Cell::new(true));
    let verdict = is_in_time.clone();
    tell(seed, SimPlan::demo(), async move |sim| {
        let (serials, is_on) = (SteadyLoad::new(sim), Rc::new(Cell::new(true)));
        let regions = [EAST, CENTRAL, WEST].map(|region| {
            let verdicts = Rc::new(RefCell::new(Vec::new()));
            let load = offer(sim.clone(), region, serials.clone(), is_on.clone(), verdicts.clone());
            (region, verdicts, sim.spawn(load))
        });
        sim.sleep(Duration::from_secs(1)).await;
        let links = links_abroad(sim, congested);
        sim.world().network.limit_bandwidth(&links, Some(bytes_per_s));
        sim.sleep(NARROWED_FOR).await;
        for (_, verdicts, _) in regions.iter().filter(|it| it.0 != congested) {
            let times = [&verdicts.borrow()[..], &[sim.now()]].concat();
            let longest = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
            assert!(longest <= 2 * bound(sim), "a region had no verdict for {longest:?}");
            is_in_time.set(is_in_time.get() && longest <= bound(sim));
        }
        is_on.set(false);
        sim.world().network.limit_bandwidth(&links, None);
        sim.join(&regions.map(|(.., load)| load)).await;
    });
    verdict.get()
}

/// Those of twelve seeds from this one that miss it, with the leader's region congested.
fn misses_of_the_bound(first: u64) -> Vec<u64> {
    let runs = (first..).zip([60_000, 100_000, 140_000, 180_000].repeat(3));
    std::thread::scope(|scope| {
        let run = |(seed, width)| scope.spawn(move || others_go_on(seed, CENTRAL, width));
        let runs = Vec::from_iter(runs.map(run));
        let results = (first..).zip(runs.into_iter().map(|it| it.join().unwrap()));
        results.filter(|(_, is_in_time)| !is_in_time).map(|(seed, _)| seed).collect()
    })
}

/// A leader that stays in office while its commits trickle on misses the bound at every width.
#[test]
fn a_congested_region_that_leads_holds_up_no_other() {
    for first in (0..180).step_by(12) {
        let seeds = misses_of_the_bound(first);
        assert!(seeds.is_empty(), "another region was held up, in seeds {seeds:?}");
    }
}
