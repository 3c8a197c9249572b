//! Entries' times while machines are paused, far apart, or have wrong dates. The oracle checks each
//! time that is given, and each read at one.

use std::time::Duration;

use meridian_model::api::{Ack, At, Call, CallRequest, Reply};
use meridian_model::cluster::ClusterFile;
use meridian_model::{
    Cluster, ClusterId, Date, DateSpan, Edition, Lane, Peer, Position, Region, Selection,
};
use meridian_protocol::Message;
use meridian_protocol::disk::TapeId;
use meridian_protocol::planted::{Bug, plant};

use crate::fast_clocks::merger_leader;
use crate::load::{SteadyLoad, TIMEOUT, serial_write, shipment};
use crate::oracle::CallContext;
use crate::plan::SimPlan;
use crate::tasks::Sim;
use crate::world::FIRST_DATE;

const EAST: Region = Region(0);
const YEAR: Duration = Duration::from_secs(365 * 24 * 60 * 60);
/// Long enough for every hub to hear of the others' new dates.
const HEARD: Duration = Duration::from_secs(1);
const TOLERANCE: Duration = Duration::from_millis(500);

fn three_regions() -> SimPlan {
    let file = ClusterFile::compact(ClusterId(1), &["east", "central", "west"], 3, 1);
    SimPlan::quiet(Cluster::new(file).unwrap())
}

async fn set_dates(sim: &Sim, regions: &[Region], first: Date) {
    for peer in sim.plan.cluster.peers().filter(|peer| regions.contains(&peer.region())) {
        sim.world().set_first_date(peer, first);
    }
    sim.sleep(HEARD).await;
}

fn timeout(sim: &Sim) -> Duration {
    TIMEOUT.max(5 * sim.plan.longest_round_trip())
}

async fn write(sim: &Sim, region: Region, serial: i64) -> (Position, Date) {
    let call = serial_write(shipment(0), serial, None, Ack::Global);
    let reply = sim.ask(sim.plan.cluster.gateways(region)[0], call, timeout(sim)).await;
    let Some(Reply::Write { position: Some(position) }) = reply else { panic!("{reply:?}") };
    (position, sim.world().oracle.time_near(position))
}

fn read_at(date: Date) -> Call {
    Call::Read { entities: vec![(shipment(0), Selection::All)], at: At::Time(date) }
}

async fn position_at(sim: &Sim, region: Region, date: Date) -> Option<Position> {
    let reply = sim.ask(sim.plan.cluster.gateways(region)[0], read_at(date), timeout(sim)).await;
    reply.as_ref().map(crate::oracle::position_in)
}

#[test]
fn one_regions_wrong_dates_move_no_entrys_time() {
    let story = async |sim: &Sim| {
        let faults =
            sim.plan.cluster.regions().flat_map(|it| [(it, FIRST_DATE + YEAR), (it, Date::ZERO)]);
        for (serial, (region, wrong)) in (1..).zip(faults) {
            set_dates(sim, &[region], wrong).await;
            let (position, time) = write(sim, region, serial).await;
            let now = FIRST_DATE + sim.now();
            assert!((time - now).max(now - time) < TOLERANCE, "it is {now}, and not {time}");
            for region in sim.plan.cluster.regions() {
                assert_eq!(position_at(sim, region, time).await, Some(position));
            }
            set_dates(sim, &[region], FIRST_DATE).await;
        }
    };
    crate::measure(0, three_regions(), story).unwrap();
}

async fn set_every_date_back(sim: &Sim) {
    let (east, all) = (Region(0), Vec::from_iter(sim.plan.cluster.regions()));
    set_dates(sim, &all, FIRST_DATE + Duration::from_secs(20)).await;
    let (_, before) = write(sim, east, 1).await;
    set_dates(sim, &all, FIRST_DATE).await;
    let (position, after) = write(sim, east, 2).await;
    assert!(after >= before);
    assert_eq!(position_at(sim, east, after).await, None, "more entries may yet have that time");
    sim.sleep(Duration::from_secs(20)).await;
    assert_eq!(position_at(sim, east, after).await, None, "nobody knows when that was merged");
    assert_eq!(position_at(sim, east, today(sim)).await, Some(position));
}

#[test]
fn time_stands_still_while_every_date_is_behind_it() {
    crate::measure(0, three_regions(), set_every_date_back).unwrap();
}

#[test]
fn the_oracle_catches_a_time_that_runs_backwards() {
    plant(Some(Bug::LetTimeGoBack));
    let failure = crate::measure(0, three_regions(), set_every_date_back).unwrap_err();
    plant(None);
    assert!(failure.message.contains("wrong time of fold"), "{}", failure.message);
}

fn today(sim: &Sim) -> Date {
    FIRST_DATE + sim.now()
}

fn one_region(nodes: u8, edition: Edition) -> SimPlan {
    let file = ClusterFile { edition, ..ClusterFile::compact(ClusterId(1), &["east"], nodes, 1) };
    SimPlan::quiet(Cluster::new(file).unwrap())
}

/// Returns a write's position, and a moment a second after its ack. That is a second ago.
async fn write_and_wait(sim: &Sim, serial: i64) -> (Position, Date) {
    let (position, _) = write(sim, EAST, serial).await;
    sim.sleep(HEARD).await;
    let moment = today(sim);
    sim.sleep(HEARD).await;
    (position, moment)
}

async fn restart_all(sim: &Sim) {
    sim.plan.cluster.peers().for_each(|peer| sim.world().crash(peer));
    sim.plan.cluster.peers().for_each(|peer| sim.world().restart(peer));
    sim.sleep(4 * HEARD).await;
}

#[test]
fn right_clocks_date_every_entry_through_a_round_trip_of_two_seconds() {
    let story = async |sim: &Sim| {
        sim.world().await_within("the story to end", Duration::from_secs(120));
        for serial in 0..9 {
            let (region, sent) = (Region(serial % 3), today(sim));
            let (position, time) = write(sim, region, serial.into()).await;
            assert!((sent..today(sim)).contains(&time), "sent at {sent}, and misdated {time}");
            assert_eq!(position_at(sim, region, time).await, Some(position));
        }
    };
    let mut plan = three_regions();
    plan.round_trips.1 = [Duration::from_secs(2); 3];
    crate::measure(0, plan, story).unwrap();
}

/// The leader wakes to heartbeats from before the pause, and to writes that it can fold at once.
#[test]
fn right_clocks_date_every_entry_after_a_pause() {
    let story = async |sim: &Sim| {
        sim.world().await_within("the story to end", Duration::from_secs(120));
        let load = SteadyLoad::new(sim);
        let writer = sim.spawn(load.clone().write(EAST, 10, Ack::Global));
        let first = sim.world().oracle.entries();
        for pause in [8_000, 300, 2_000].map(Duration::from_millis).repeat(3) {
            sim.sleep(2 * HEARD).await;
            sim.plan.cluster.peers().for_each(|peer| sim.world().pause(peer));
            sim.sleep(pause).await;
            sim.plan.cluster.peers().for_each(|peer| sim.world().resume(peer));
        }
        load.stop();
        sim.join(&[writer]).await;
        write(sim, EAST, -1).await;
        let world = sim.world();
        for nth in first + 1..=world.oracle.entries() {
            let time = world.oracle.time_near(world.oracle.position_after(nth));
            assert!(!time.is_undated(), "entry {nth} is undated");
        }
    };
    for forgets_after in [None, Some(YEAR)] {
        // A plan that forgets also stops the monotonic clocks of its paused processes.
        let mut plan = one_region(3, Edition::NEWEST);
        plan.forgets_after = forgets_after;
        crate::measure(0, plan, story).unwrap();
    }
}

/// One hub of three has this date. The write that it is needed for is undated, and no other.
async fn need_a_wrong_clock(sim: &Sim, first_date: Date, is_leader: bool) {
    sim.world().await_within("the story to end", Duration::from_secs(120));
    let leader = merger_leader(sim).expect("the cluster is healthy");
    let others = sim.plan.cluster.peers().filter(|it| matches!(it, Peer::Hub { .. }));
    let others = Vec::from_iter(others.filter(|it| *it != leader));
    let (wrong, stopped) = (if is_leader { leader } else { others[0] }, others[1]);
    sim.world().set_first_date(wrong, first_date);
    sim.world().oracle.times.tolerance = Some(Duration::from_millis(250));
    let (first, before) = write_and_wait(sim, 1).await;

    sim.world().crash(stopped);
    sim.sleep(15 * HEARD).await;
    let before_second = today(sim);
    sim.sleep(5 * HEARD).await;
    let (second, during) = write_and_wait(sim, 2).await;
    assert!(refusal_at(sim, during).await.contains("stand still"));
    assert_eq!(position_at(sim, EAST, before).await, Some(first));

    sim.world().restart(stopped);
    sim.sleep(4 * HEARD).await;
    let after = today(sim);
    for _ in 0..2 {
        for time in [before_second, during] {
            let refusal = refusal_at(sim, time).await;
            let names_both = [first, second].iter().all(|it| refusal.contains(&it.to_string()));
            assert!(names_both, "{refusal}");
        }
        assert_eq!(position_at(sim, EAST, before).await, Some(first));
        assert_eq!(position_at(sim, EAST, after).await, Some(second));
        restart_all(sim).await;
    }
}

async fn refusal_at(sim: &Sim, date: Date) -> String {
    let request = CallRequest { call: read_at(date), bookmark: None, timeout: TIMEOUT };
    let gateway = sim.plan.cluster.gateways(EAST)[0];
    sim.call(gateway, request, CallContext::default()).await.1.expect_err("it is undated").message
}

#[test]
fn one_wrong_clock_costs_only_the_span_in_which_it_was_needed() {
    let slow = Date::ZERO + (FIRST_DATE - Date::ZERO - Duration::from_secs(30));
    for date in [slow, Date::ZERO, FIRST_DATE + 3 * HEARD, FIRST_DATE + YEAR] {
        for is_leader in [false, true] {
            let story = async move |sim: &Sim| need_a_wrong_clock(sim, date, is_leader).await;
            crate::measure(0, one_region(3, Edition::NEWEST), story).unwrap();
        }
    }
}

#[test]
fn undated_times_are_refused_before_an_upgrade_is_finished() {
    let story = async |sim: &Sim| need_a_wrong_clock(sim, Date::ZERO, false).await;
    crate::measure(0, one_region(3, Edition::OLDEST), story).unwrap();
}

#[test]
fn the_present_is_refused_while_times_are_ahead_of_it() {
    let story = async |sim: &Sim| {
        let (position, before) = write_and_wait(sim, 1).await;
        set_dates(sim, &[EAST], FIRST_DATE + YEAR).await;
        write(sim, EAST, 2).await;
        set_dates(sim, &[EAST], FIRST_DATE).await;
        let (_, after) = write_and_wait(sim, 3).await;
        for _ in 0..2 {
            assert!(refusal_at(sim, after).await.contains("stand still"));
            assert_eq!(position_at(sim, EAST, before).await, Some(position));
            restart_all(sim).await;
        }
    };
    for edition in [Edition::OLDEST, Edition::NEWEST] {
        crate::measure(0, one_region(1, edition), story).unwrap();
    }
}

/// A lone node has an outage of 20 s. Later it boots with a date that is slow by as much, or by more.
#[test]
fn a_slow_date_at_boot_costs_no_earlier_time() {
    for lag in [20, 1_200].map(Duration::from_secs) {
        let story = async move |sim: &Sim| {
            sim.world().await_within("the story to end", Duration::from_secs(120));
            let mut answers = Vec::new();
            for (serial, lag) in [(1, Duration::ZERO), (2, lag + 20 * HEARD)] {
                answers.push(write_and_wait(sim, serial).await);
                sim.plan.cluster.peers().for_each(|peer| sim.world().crash(peer));
                set_dates(sim, &[EAST], Date::ZERO + (FIRST_DATE - Date::ZERO - lag)).await;
                sim.sleep(15 * HEARD).await;
                sim.plan.cluster.peers().for_each(|peer| sim.world().restart(peer));
                sim.sleep(4 * HEARD).await;
            }
            let (_, slow) = write_and_wait(sim, 3).await;
            set_dates(sim, &[EAST], FIRST_DATE).await;
            answers.push(write_and_wait(sim, 4).await);
            assert_eq!(position_at(sim, EAST, slow).await, None);
            for (position, time) in answers {
                assert_eq!(position_at(sim, EAST, time).await, Some(position), "at {time}");
            }
        };
        crate::measure(0, one_region(1, Edition::NEWEST), story).unwrap();
    }
}

#[test]
fn hubs_that_only_copy_verdicts_vouch_for_no_time() {
    let story = async |sim: &Sim| {
        let (all, west) = (Vec::from_iter(sim.plan.cluster.regions()), Region(2));
        let (position, before) = write(sim, Region(0), 1).await;
        sim.sleep(10 * HEARD).await;
        for peer in sim.plan.cluster.peers().filter(|peer| peer.region() == west) {
            sim.world().drop_messages(peer, |it| matches!(it, Message::Raft(TapeId::Folds, _)));
        }
        sim.sleep(4 * HEARD).await;
        set_dates(sim, &all, FIRST_DATE + YEAR).await;
        write(sim, Region(0), 2).await;
        set_dates(sim, &all, FIRST_DATE).await;
        write(sim, Region(0), 3).await;
        let misdated = FIRST_DATE + sim.now();
        sim.sleep(4 * HEARD).await;
        for region in all {
            assert_eq!(position_at(sim, region, misdated).await, None, "it is misdated");
            assert_eq!(position_at(sim, region, before).await, Some(position));
        }
        sim.plan.cluster.peers().for_each(|peer| sim.world().drop_messages(peer, |_| false));
    };
    crate::measure(0, three_regions(), story).unwrap();
}

#[test]
fn a_cut_off_region_answers_at_a_time_after_each_of_its_roles_has_restarted() {
    let story = async |sim: &Sim| {
        let west = Region(2);
        let (position, time) = write(sim, west, 1).await;
        sim.sleep(2 * HEARD).await;
        let (near, far): (Vec<_>, Vec<_>) =
            (sim.plan.cluster.peers()).partition(|it| it.region() == west);
        far.iter().for_each(|peer| sim.world().crash(*peer));
        for kind in [true, false] {
            for peer in near.iter().filter(|it| matches!(it, Peer::Hub { .. }) == kind) {
                sim.world().crash(*peer);
                sim.world().restart(*peer);
                sim.sleep(2 * HEARD).await;
            }
        }
        assert_eq!(position_at(sim, west, time).await, Some(position));
        far.iter().for_each(|peer| sim.world().restart(*peer));
    };
    crate::measure(0, three_regions(), story).unwrap();
}

/// Every date is ahead by `lead` for `span`, and a write is made in each second until times move again.
/// Returns a moment before that with its position, and a moment just after each of those writes.
async fn leap_and_return(sim: &Sim, lead: Duration, span: u32) -> ((Position, Date), Vec<Date>) {
    sim.world().await_within("the date to catch up", Duration::from_secs(200));
    let (before, mut misdated) = (write_and_wait(sim, 0).await, Vec::new());
    for (first, seconds) in [(FIRST_DATE + lead, span), (FIRST_DATE, lead.as_secs() as u32 - 1)] {
        for _ in 0..seconds {
            set_dates(sim, &[EAST], first).await;
            write(sim, EAST, misdated.len() as i64 + 1).await;
            misdated.push(today(sim));
        }
    }
    (before, misdated)
}

#[test]
fn a_date_that_leaps_and_returns_leaves_its_times_refused_through_restarts() {
    for (nodes, lead, span) in [(1, 8, 4), (1, 20, 35), (1, 3, 10), (3, 8, 4)] {
        let story = async move |sim: &Sim| {
            let ((position, before), misdated) =
                leap_and_return(sim, Duration::from_secs(lead), span).await;
            for serial in [-1, -2, -3] {
                for time in &misdated {
                    assert_eq!(position_at(sim, EAST, *time).await, None, "{time} is misdated");
                }
                assert_eq!(position_at(sim, EAST, before).await, Some(position));
                sim.sleep(15 * HEARD).await;
                let (position, after) = write_and_wait(sim, serial).await;
                assert_eq!(position_at(sim, EAST, after).await, Some(position));
                restart_all(sim).await;
            }
        };
        crate::measure(0, one_region(nodes, Edition::NEWEST), story).unwrap();
    }
}

#[test]
fn a_time_that_one_hub_doubts_is_soon_refused_in_every_region() {
    let story = async |sim: &Sim| {
        sim.world().await_within("the hubs' checkpoints", Duration::from_secs(120));
        let (position, time) = write_and_wait(sim, 1).await;
        assert_eq!(position_at(sim, Region(2), time).await, Some(position));
        // As if it had run another release, which found this span.
        let [first, second] = [0, 1].map(|lane| Peer::Hub { region: EAST, lane: Lane(lane) });
        let span = DateSpan { after: Date::ZERO, before: time + HEARD };
        sim.world().deliver_late(second, first, Message::DoubtfulTimes(vec![span]));
        sim.sleep(30 * HEARD).await;
        for region in sim.plan.cluster.regions() {
            assert_eq!(position_at(sim, region, time).await, None);
        }
    };
    crate::measure(0, three_regions(), story).unwrap();
}
