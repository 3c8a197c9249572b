//! Entries' times while machines' dates are wrong. The oracle checks each time that is given, and
//! each read at one.

use std::time::Duration;

use meridian_model::api::{Ack, At, Call, Reply};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, ClusterId, Date, Edition, Peer, Position, Region, Selection};
use meridian_protocol::Message;
use meridian_protocol::disk::TapeId;
use meridian_protocol::planted::{Bug, plant};

use crate::load::{TIMEOUT, serial_write, shipment};
use crate::plan::SimPlan;
use crate::tasks::Sim;
use crate::world::FIRST_DATE;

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

async fn write(sim: &Sim, region: Region, serial: i64) -> (Position, Date) {
    let call = serial_write(shipment(0), serial, None, Ack::Global);
    let reply = sim.ask(sim.plan.cluster.gateways(region)[0], call, TIMEOUT).await;
    let Some(Reply::Write { position: Some(position) }) = reply else { panic!("{reply:?}") };
    (position, sim.world().oracle.time_near(position))
}

async fn position_at(sim: &Sim, region: Region, date: Date) -> Option<Position> {
    let call = Call::Read { entities: vec![(shipment(0), Selection::All)], at: At::Time(date) };
    let reply = sim.ask(sim.plan.cluster.gateways(region)[0], call, TIMEOUT).await;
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
    assert_eq!(position_at(sim, east, after).await, Some(position));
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

/// One node's date is ahead for a second. Returns a time during that second, and one just after it.
async fn leap_and_return(sim: &Sim, lead: Duration) -> [Date; 2] {
    let (position, _) = write(sim, Region(0), 1).await;
    let before = FIRST_DATE + sim.now();
    sim.sleep(10 * HEARD).await;
    let mut times = [FIRST_DATE + lead, FIRST_DATE];
    for (serial, time) in (2..).zip(&mut times) {
        set_dates(sim, &[Region(0)], *time).await;
        write(sim, Region(0), serial).await;
        *time = FIRST_DATE + sim.now();
    }
    assert_eq!(position_at(sim, Region(0), before).await, Some(position));
    times
}

async fn assert_refused(sim: &Sim, times: [Date; 2]) {
    for time in times {
        assert_eq!(position_at(sim, Region(0), time).await, None, "{time} is misdated");
    }
}

fn one_node(edition: Edition) -> SimPlan {
    let file = ClusterFile { edition, ..ClusterFile::compact(ClusterId(1), &["east"], 1, 1) };
    SimPlan::quiet(Cluster::new(file).unwrap())
}

#[test]
fn the_present_is_refused_while_times_are_ahead_of_it() {
    for edition in [Edition::OLDEST, Edition::NEWEST] {
        let story = async |sim: &Sim| assert_refused(sim, leap_and_return(sim, YEAR).await).await;
        crate::measure(0, one_node(edition), story).unwrap();
    }
}

async fn outlive_a_leap(sim: &Sim) {
    sim.world().await_within("the date to catch up", Duration::from_secs(120));
    let times = leap_and_return(sim, Duration::from_secs(20)).await;
    sim.sleep(Duration::from_secs(60)).await;
    sim.plan.cluster.peers().for_each(|peer| sim.world().crash(peer));
    sim.plan.cluster.peers().for_each(|peer| sim.world().restart(peer));
    sim.sleep(4 * HEARD).await;
    let (position, time) = write(sim, Region(0), 4).await;
    assert_eq!(position_at(sim, Region(0), time).await, Some(position));
    assert_refused(sim, times).await;
}

#[test]
fn misdated_times_are_still_refused_after_the_date_has_caught_up_and_a_restart() {
    crate::measure(0, one_node(Edition::NEWEST), outlive_a_leap).unwrap();
}

#[test]
fn a_date_that_was_ahead_for_longer_than_its_lead_is_doubted_from_its_leap_on() {
    let story = async |sim: &Sim| {
        sim.world().await_within("the date to catch up", Duration::from_secs(120));
        let (position, before) = write(sim, Region(0), 1).await;
        sim.sleep(HEARD).await;
        set_dates(sim, &[Region(0)], FIRST_DATE + Duration::from_secs(20)).await;
        write(sim, Region(0), 2).await;
        let early = FIRST_DATE + sim.now();
        sim.sleep(Duration::from_secs(35)).await;
        set_dates(sim, &[Region(0)], FIRST_DATE).await;
        let late = FIRST_DATE + sim.now();
        sim.sleep(Duration::from_secs(25)).await;
        assert_refused(sim, [early, late]).await;
        assert_eq!(position_at(sim, Region(0), before).await, Some(position));
    };
    crate::measure(0, one_node(Edition::NEWEST), story).unwrap();
}

// Known issue: misdated-times-are-forgotten.
#[test]
#[should_panic(expected = "is misdated")]
fn misdated_times_are_still_refused_under_edition_1() {
    crate::measure(0, one_node(Edition::OLDEST), outlive_a_leap).unwrap();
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
