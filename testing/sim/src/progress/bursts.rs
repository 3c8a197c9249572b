//! Loads that come all at once.

use std::cell::RefCell;
use std::rc::Rc;

use meridian_model::api::{At, Call, CallRequest, Code, Reply};
use meridian_model::shedding::{self, Stage};
use meridian_model::{Key, Outcome, Read, Selection, StoreKind, limits};

use meridian_roles::gateway::CallerId;

use super::*;
use crate::clients::transact;
use crate::flood::Flood;
use crate::load::{SteadyLoad, serial_write, set_serial, shipment};
use crate::oracle::CallContext;
use crate::plan::Scenario;

/// The transactions that every key-value store can apply in a second.
const CAPACITY: u32 = 600;

/// How a story's callers behave.
#[derive(Clone, Copy)]
struct Callers {
    timeout: Duration,
    /// They heed the gateway's level and mark their reads, as the client libraries do.
    listen: bool,
}

const DEAF: Callers = Callers { timeout: limits::DEFAULT_TIMEOUT, listen: false };
const LISTENING: Callers = Callers { listen: true, ..DEAF };

/// Tries again when it is told to, if that is within the deadline.
async fn call_until(sim: &Sim, gateway: Peer, call: Call, deadline: Duration) -> Option<Reply> {
    loop {
        let timeout = deadline.checked_sub(sim.now())?;
        let request = CallRequest { call: call.clone(), bookmark: None, timeout };
        match sim.call(gateway, request, CallContext::default()).await.1 {
            Ok(response) => return Some(response.reply),
            Err(error) => {
                let is_in_time = |hint: &Duration| sim.now() + *hint < deadline;
                let hint = error.retry_after.filter(|_| error.code.is_refusal());
                sim.sleep(hint.filter(is_in_time)?).await;
            }
        }
    }
}

/// Reads a shipment that nobody else touches, and commits with that read.
async fn reassign(sim: &Sim, gateway: Peer, serial: i64, callers: Callers) -> Option<Outcome> {
    let (entity, deadline) =
        (Key::from(format!("shipment/cold-{serial}")), sim.now() + callers.timeout);
    let send = async |call, stage| match callers.listen {
        true => library::call(sim, gateway, call, stage, deadline).await,
        false => call_until(sim, gateway, call, deadline).await,
    };
    let get = Call::Read { entities: vec![(entity.clone(), Selection::All)], at: At::Recent };
    let Reply::Read { position, .. } = send(get, Stage::First).await? else {
        unreachable!("it was a read")
    };
    let reads = vec![Read { entity: entity.clone(), attributes: Selection::All, position }];
    let call = transact(None, reads, vec![set_serial(entity, serial)]);
    let Reply::Transact(outcome) = send(call, Stage::Unmarked).await? else {
        unreachable!("it was a transaction")
    };
    Some(outcome)
}

/// Offers each stage's multiple of the capacity for so many seconds. Gives the latency of each
/// transaction, by the second in which it began. One that did not commit counts as `MAX`.
async fn offer_transactions(sim: &Sim, stages: &[(f64, u32)]) -> Vec<Vec<Duration>> {
    offer_through(sim, &peers(sim, |it| matches!(it, Peer::Gateway { .. })), stages).await
}

async fn offer_through(sim: &Sim, gateways: &[Peer], stages: &[(f64, u32)]) -> Vec<Vec<Duration>> {
    let stores = peers(sim, |it| matches!(it, Peer::Store { kind: StoreKind::Kv, .. }));
    stores.iter().for_each(|peer| sim.world().limit_speed(*peer, Some(CAPACITY)));
    let seconds = offer(sim, gateways, CAPACITY, stages, DEAF).await;
    stores.iter().for_each(|peer| sim.world().limit_speed(*peer, None));
    seconds
}

async fn offer(
    sim: &Sim,
    gateways: &[Peer],
    capacity: u32,
    stages: &[(f64, u32)],
    callers: Callers,
) -> Vec<Vec<Duration>> {
    let (seconds, mut tasks) = (Rc::new(RefCell::new(Vec::new())), Vec::new());
    let shares = stages.iter().flat_map(|(share, length)| (0..*length).map(move |_| *share));
    for (second, share) in shares.enumerate() {
        let count = (share * f64::from(capacity)) as u32;
        seconds.borrow_mut().push(Vec::new());
        for _ in 0..count {
            let (caller, seconds, serial) = (sim.clone(), seconds.clone(), tasks.len());
            let gateway = gateways[serial % gateways.len()];
            tasks.push(sim.spawn(async move {
                let began = caller.now();
                let outcome = reassign(&caller, gateway, serial as i64, callers).await;
                let latency = outcome.filter(Outcome::is_committed).map(|_| caller.now() - began);
                seconds.borrow_mut()[second].push(latency.unwrap_or(Duration::MAX));
            }));
            sim.sleep(Duration::from_secs(1) / count).await;
        }
    }
    sim.join(&tasks).await;
    seconds.take()
}

/// In any three of these seconds, enough transactions began and committed for 70% of the capacity.
fn assert_served(seconds: &[Vec<Duration>], capacity: u32) {
    assert!(least_served_percent(seconds, capacity) >= 70, "commits collapsed");
}

/// Of the capacity, in any three of these seconds, rounded down.
fn least_served_percent(seconds: &[Vec<Duration>], capacity: u32) -> usize {
    let commits = |it: &Vec<Duration>| it.iter().filter(|it| **it < Duration::MAX).count();
    let commits = Vec::from_iter(seconds.iter().map(commits));
    let worst = commits.windows(3).map(|it| it.iter().sum::<usize>()).min().unwrap();
    let percent = 100 * worst / 3 / capacity as usize;
    println!("the worst 3 s had {percent}% of the capacity: {commits:?}");
    percent
}

#[test]
fn most_of_the_capacity_is_served_throughout_a_burst_of_transactions() {
    tell(1, SimPlan::demo(), async |sim| {
        let seconds = offer_transactions(sim, &[(0.5, 2), (3.0, 12)]).await;
        assert_served(&seconds[2..], CAPACITY);
    });
}

#[test]
fn all_is_normal_five_seconds_after_it() {
    tell(1, SimPlan::demo(), async |sim| {
        let seconds = offer_transactions(sim, &[(0.5, 2), (3.0, 4), (0.5, 7)]).await;
        let longest = |seconds: &[Vec<Duration>]| seconds.concat().into_iter().max().unwrap();
        let (before, after) = (longest(&seconds[..2]), longest(&seconds[11..]));
        assert!(before < Duration::from_secs(1));
        assert!(after < 3 * before, "transactions are still slow: {after:?}, against {before:?}");
    });
}

#[test]
fn and_after_a_long_one_at_a_single_gateway() {
    tell(8, SimPlan::demo(), async |sim| {
        let gateways = peers(sim, |it| matches!(it, Peer::Gateway { .. }));
        let seconds = offer_through(sim, &gateways[..1], &[(0.5, 2), (3.0, 12), (0.5, 7)]).await;
        let longest = |seconds: &[Vec<Duration>]| seconds.concat().into_iter().max().unwrap();
        let (before, after) = (longest(&seconds[..2]), longest(&seconds[19..]));
        assert!(after < 3 * before, "transactions are still slow: {after:?}, against {before:?}");
    });
}

/// Its last refused callers come back just after it has ended. All must be normal within 3 s.
#[test]
fn and_after_one_of_seven_seconds() {
    tell(1, SimPlan::demo(), async |sim| {
        let gateways = peers(sim, |it| matches!(it, Peer::Gateway { .. }));
        let seconds = offer_through(sim, &gateways[..1], &[(0.5, 2), (3.0, 7), (0.5, 7)]).await;
        let longest = |seconds: &[Vec<Duration>]| seconds.concat().into_iter().max().unwrap();
        let (before, after) = (longest(&seconds[..2]), longest(&seconds[12..]));
        assert!(after < 3 * before, "transactions are still slow: {after:?}, against {before:?}");
    });
}

/// Plain writes flood these gateways for 12 s.
async fn flood_with_writes(sim: Sim, gateways: Vec<Peer>) {
    let per_s = CAPACITY * 5 / 2;
    for (nth, gateway) in (0..12 * i64::from(per_s)).zip(gateways.iter().cycle()) {
        let write = serial_write(shipment(nth % 64), (1 << 20) + nth, None, Ack::Global);
        sim.fire(*gateway, write, limits::DEFAULT_TIMEOUT);
        sim.sleep(Duration::from_secs(1) / per_s).await;
    }
}

/// Plain writes flood all but the first `spared` gateways. Then transactions begin at the first, at
/// half of the capacity.
fn transact_beside_a_flood(spared: usize) {
    tell(1, SimPlan::demo(), async move |sim| {
        let gateways = peers(sim, |it| matches!(it, Peer::Gateway { .. }));
        let flood = sim.spawn(flood_with_writes(sim.clone(), gateways[spared..].to_vec()));
        let latencies = offer_through(sim, &gateways[..1], &[(0.01, 4), (0.5, 8)]).await.concat();
        sim.join(&[flood]).await;
        let failed = latencies.iter().filter(|it| **it == Duration::MAX).count();
        assert!(failed <= latencies.len() / 100, "{failed} transactions gave way to writes");
    });
}

#[test]
fn transactions_that_begin_in_a_flood_of_writes_displace_it() {
    transact_beside_a_flood(0);
}

#[test]
fn and_one_that_is_at_other_gateways() {
    transact_beside_a_flood(1);
}

#[test]
fn most_of_the_capacity_goes_to_a_burst_of_transactions_in_a_flood_of_writes() {
    tell(1, SimPlan::demo(), async |sim| {
        let gateways = peers(sim, |it| matches!(it, Peer::Gateway { .. }));
        let flood = sim.spawn(flood_with_writes(sim.clone(), gateways));
        let seconds = offer_transactions(sim, &[(0.01, 4), (3.0, 8)]).await;
        sim.join(&[flood]).await;
        assert_served(&seconds[4..], CAPACITY);
    });
}

/// The transactions that nine nodes can commit in a second, on one core of the speed below.
const CORES_CAPACITY: u32 = 2_700;

/// Both costs are twice those that match real nodes on two cores.
async fn offer_on_one_core(
    sim: &Sim,
    stages: &[(f64, u32)],
    callers: Callers,
) -> Vec<Vec<Duration>> {
    sim.world().share_one_core(Duration::from_micros(16), Duration::from_nanos(130));
    offer(
        sim,
        &peers(sim, |it| matches!(it, Peer::Gateway { .. })),
        CORES_CAPACITY,
        stages,
        callers,
    )
    .await
}

#[test]
fn one_shared_core_keeps_up_with_its_capacity() {
    tell(1, SimPlan::demo(), async |sim| {
        let last = offer_on_one_core(sim, &[(1.0, 6)], DEAF).await.pop().unwrap();
        let prompt = last.iter().filter(|it| **it < Duration::from_secs(1)).count();
        assert!(prompt >= last.len() * 9 / 10, "only {prompt} committed within a second");
    });
}

#[test]
fn and_serves_most_of_it_throughout_a_burst() {
    tell(1, SimPlan::demo(), async |sim| {
        let seconds = offer_on_one_core(sim, &[(0.5, 2), (3.0, 12)], DEAF).await;
        assert_served(&seconds[2..], CORES_CAPACITY);
    });
}

#[test]
fn one_shared_core_serves_four_fifths_of_its_capacity_throughout_a_burst() {
    tell(1, SimPlan::demo(), async |sim| {
        let seconds = offer_on_one_core(sim, &[(0.5, 2), (3.0, 8)], LISTENING).await;
        let served = least_served_percent(&seconds[2..], CORES_CAPACITY);
        assert!(served >= 80, "{served}% was served, and the aim is 80%");
    });
}

#[test]
fn one_shared_core_serves_four_fifths_of_its_capacity_to_callers_that_ignore_the_level() {
    tell(1, SimPlan::demo(), async |sim| {
        let seconds = offer_on_one_core(sim, &[(0.5, 2), (3.0, 8)], DEAF).await;
        let served = least_served_percent(&seconds[2..], CORES_CAPACITY);
        assert!(served >= 80, "{served}% was served, and the aim is 80%");
    });
}

/// Callers have 300 ms. Short queues make smaller batches, so the core then commits only four fifths as many.
#[test]
fn one_shared_core_serves_most_of_a_burst_of_transactions_with_short_timeouts() {
    tell(1, SimPlan::demo(), async |sim| {
        let hasty = Callers { timeout: Duration::from_millis(300), ..LISTENING };
        let seconds = offer_on_one_core(sim, &[(0.5, 2), (3.0, 8)], hasty).await;
        let commits = seconds[2..].concat().into_iter().filter(|it| *it < Duration::MAX).count();
        let percent = 100 * commits / 8 / (CORES_CAPACITY as usize * 4 / 5);
        assert!(percent >= 80, "{percent}% was served, and the aim is 80%");
    });
}

// Known issue: short-timeouts-in-a-burst.
#[test]
#[should_panic(expected = "of the capacity was served in the burst's first second")]
fn one_shared_core_serves_most_of_its_capacity_in_the_first_second_of_such_a_burst() {
    tell(1, SimPlan::demo(), async |sim| {
        let hasty = Callers { timeout: Duration::from_millis(300), ..LISTENING };
        let seconds = offer_on_one_core(sim, &[(0.5, 2), (3.0, 2)], hasty).await;
        let commits = seconds[2].iter().filter(|it| **it < Duration::MAX).count();
        let percent = 100 * commits / (CORES_CAPACITY as usize * 4 / 5);
        assert!(percent >= 80, "{percent}% of the capacity was served in the burst's first second");
    });
}

/// The load before and after the burst leaves a quarter of the capacity unused.
// Known issue: slow-recovery-after-a-burst.
#[test]
#[should_panic(expected = "transactions are still slow")]
fn a_busy_shared_core_is_back_to_normal_five_seconds_after_a_burst() {
    tell(1, SimPlan::demo(), async |sim| {
        let seconds = offer_on_one_core(sim, &[(0.75, 2), (3.0, 4), (0.75, 7)], LISTENING).await;
        let p99 = |seconds: &[Vec<Duration>]| {
            let mut waits = seconds.concat();
            waits.sort_unstable();
            crate::percentile(&waits, 99)
        };
        let (before, after) = (p99(&seconds[..2]), p99(&seconds[11..]));
        assert!(after < 3 * before, "transactions are still slow: {after:?}, against {before:?}");
    });
}

/// The oracle fails the run if any write that was refused reaches the log. So that this means something, many
/// must be shed just as others are running out of time in the log.
#[test]
fn no_write_that_is_refused_in_an_overload_takes_effect() {
    tell(1, SimPlan::demo(), async |sim| {
        sim.world().share_one_core(Duration::from_micros(16), Duration::from_nanos(130));
        let gateways = peers(sim, |it| matches!(it, Peer::Gateway { .. }));
        let (errors, mut calls) = (Rc::new(RefCell::new(Vec::new())), Vec::new());
        for (serial, &gateway) in (0..30_000).zip(gateways.iter().cycle()) {
            let (caller, errors) = (sim.clone(), errors.clone());
            let call = serial_write(shipment(serial % 4_096), serial, None, Ack::Global);
            let request = CallRequest { call, bookmark: None, timeout: Duration::from_millis(300) };
            calls.push(sim.spawn(async move {
                let (_, answer) = caller.call(gateway, request, CallContext::default()).await;
                errors.borrow_mut().extend(answer.err());
            }));
            sim.sleep(Duration::from_secs(1) / 15_000).await;
        }
        sim.join(&calls).await;
        let errors = errors.take();
        let shed =
            errors.iter().filter(|it| it.lacked_resource() == Some(shedding::RESOURCE)).count();
        let in_doubt = errors.iter().filter(|it| it.code == Code::Unknown).count();
        assert!(shed > 1_000 && in_doubt > 1_000, "{shed} were shed, and {in_doubt} left in doubt");
    });
}

/// Eight gateways are flooded with regional writes of 2 KB to one entity, as in the extremes' seed
/// 101. Each has the megabyte of them that a node would let in. A bystander writes at the ninth.
fn write_beside_a_flood_on_one_core(per_byte: Duration) {
    tell(1, SimPlan::demo(), async move |sim| {
        sim.world().share_one_core(Duration::from_micros(8), per_byte);
        let gateways = peers(sim, |it| matches!(it, Peer::Gateway { .. }));
        let (load, end) = (SteadyLoad::new(sim), sim.now() + Duration::from_millis(1_500));
        let flood = Vec::from_iter(gateways[1..].repeat(500).into_iter().map(|gateway| {
            let (caller, load) = (sim.clone(), load.clone());
            sim.spawn(async move {
                while caller.now() < end {
                    let filler = Some(&[7; 2_097][..]);
                    let write = serial_write(shipment(0), load.next(), filler, Ack::Regional);
                    caller.ask(gateway, write, limits::DEFAULT_TIMEOUT).await;
                }
            })
        }));
        let (mut longest, mut is_acked) = (Duration::ZERO, true);
        while sim.now() < end {
            let (began, write) =
                (sim.now(), serial_write(shipment(1), load.next(), None, Ack::Global));
            is_acked &= sim.ask(gateways[0], write, limits::DEFAULT_TIMEOUT).await.is_some();
            longest = longest.max(sim.now() - began);
        }
        sim.join(&flood).await;
        assert!(longest <= Duration::from_secs(1), "the bystander waited {longest:?}");
        assert!(is_acked, "the bystander was refused");
    });
}

#[test]
fn a_flood_of_writes_keeps_no_bystander_waiting_on_a_fast_core() {
    write_beside_a_flood_on_one_core(Duration::from_nanos(5));
}

#[test]
fn nor_on_a_slow_one() {
    write_beside_a_flood_on_one_core(Duration::from_nanos(50));
}

/// One token sends a gateway 150 MB at once, which is more than its half of the memory for requests.
#[test]
fn a_token_that_fills_its_memory_for_requests_is_refused_and_another_is_not() {
    tell(1, SimPlan::demo(), async |sim| {
        let (errors, gateway) = (Rc::new(RefCell::new(Vec::new())), gateway(sim, EAST));
        let send = |(serial, holder): (i64, &'static str)| {
            let (caller, errors) = (sim.clone(), errors.clone());
            let call = serial_write(shipment(serial), serial, Some(&[7; 500_000]), Ack::Global);
            let request = CallRequest { call, bookmark: None, timeout: Duration::from_millis(300) };
            let from = CallerId { holder: Some(holder.into()), ..CallerId::default() };
            sim.spawn(async move {
                let context = CallContext { from, ..CallContext::default() };
                let error = caller.call(gateway, request, context).await.1.err();
                let lacks_memory = error.is_some_and(|it| it.lacked_resource() == Some("memory"));
                errors.borrow_mut().extend(lacks_memory.then_some(holder));
            })
        };
        let mut calls = Vec::from_iter((1..).zip(["flood"; 300]).map(send));
        sim.sleep(Duration::from_millis(20)).await;
        calls.push(send((0, "modest")));
        sim.join(&calls).await;
        let refused = errors.take();
        assert!(refused.len() > 30 && !refused.contains(&"modest"), "{refused:?}");
    });
}

/// West is 2 s away, and [`Flood::HeavierWrites`] fill the window in half of that.
fn far_west() -> SimPlan {
    let mut plan = SimPlan::demo().with_scenario(Scenario::Flood(Flood::HeavierWrites));
    plan.round_trips.1[..2].fill(Duration::from_secs(2));
    plan
}

/// West begins four transactions in each of so many seconds, and none may expire.
async fn commit_far_away(sim: &Sim, seconds: i64) {
    let mut tasks = Vec::new();
    for nth in 0..4 * seconds {
        let caller = sim.clone();
        tasks.push(sim.spawn(async move {
            let (serial, timeout) = ((1 << 20) + nth, Duration::from_secs(20));
            let outcome =
                reassign(&caller, gateway(&caller, WEST), serial, Callers { timeout, ..DEAF })
                    .await;
            assert!(outcome.as_ref().is_some_and(Outcome::is_committed), "it ended as {outcome:?}");
        }));
        sim.sleep(Duration::from_millis(250)).await;
    }
    sim.join(&tasks).await;
}

#[test]
fn distant_transactions_commit_as_a_flood_begins() {
    tell(1, far_west(), async |sim| {
        let (load, caller) = (SteadyLoad::new(sim), sim.clone());
        let transactions = sim.spawn(async move { commit_far_away(&caller, 4).await });
        sim.sleep(Duration::from_secs(1)).await;
        for region in [EAST, CENTRAL] {
            sim.spawn(load.clone().write(region, 4_000, Ack::Global));
        }
        sim.join(&[transactions]).await;
        load.stop();
    });
}

#[test]
fn and_while_a_backlog_is_merged() {
    tell(1, far_west(), async |sim| {
        let (links, load) = (links_abroad(sim, CENTRAL), SteadyLoad::new(sim));
        sim.world().network.cut(&links);
        sim.sleep(bound(sim)).await;
        sim.spawn(load.clone().write(CENTRAL, 4_000, Ack::Regional));
        sim.sleep(Duration::from_secs(8)).await;
        load.stop();
        sim.world().network.heal(&links);
        commit_far_away(sim, 6).await;
    });
}
