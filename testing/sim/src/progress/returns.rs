//! A machine returns from a long absence to hubs that are as busy as at the whole peak.
//!
//! Its return may cost no election, no long turn and no repeated work, and it must catch up while
//! the load goes on.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use meridian_model::api::{Ack, Call, Reply};
use meridian_model::{Outcome, Position, Read, Selection, Value, WriteTarget};
use meridian_protocol::AdminCommand;
use meridian_protocol::status::Status;

use super::*;
use crate::clients::{set, transact};
use crate::failover::leaders;
use crate::load::{TIMEOUT, serial_write, set_serial, shipment};
use crate::tasks::TaskHandle;
use crate::world::{CoreUse, Prices, World};

/// Each transaction stands for forty of the peak's. Together they fill the central region's blocks
/// about as fast as the peak does.
const PER_S: u32 = 1_000;
const TRANSACTION_BYTES: usize = 2_880;
const NAME_BYTES: usize = 240;
/// Measured on real hubs: about 10 µs for a verdict, and 3 for splitting it. These keep a hub's core
/// two thirds busy.
const PRICES: Prices = Prices {
    per_call: Duration::ZERO,
    per_byte: Duration::from_nanos(10),
    per_submission: Duration::ZERO,
    per_read: Duration::ZERO,
    per_byte_read: Duration::from_nanos(10),
    per_verdict_learned: Duration::from_micros(400),
    per_verdict_split: Duration::from_micros(120),
};
/// Old records have left the page cache, and the disk is a busy network volume.
const COLD_DISKS: Prices = Prices { per_read: Duration::from_millis(10), ..PRICES };
const WARM_UP: Duration = Duration::from_secs(2);
const CATCHING_UP: Duration = Duration::from_secs(30);
/// Well within the silence for which a leader is replaced.
const LONGEST_TURN: Duration = Duration::from_millis(60);
const LONGEST_WAIT: Duration = Duration::from_millis(200);

/// Where a transaction's bytes are. Those that it writes take a run far more memory.
#[derive(Clone, Copy)]
enum Bulk {
    Read,
    Written,
}

/// A load on the central region, and a core for each hub.
struct Peak {
    sim: Sim,
    is_on: Rc<Cell<bool>>,
    load: TaskHandle,
    waits: Rc<RefCell<Vec<Wait>>>,
}

/// When a transaction began, and how long it took to commit.
type Wait = (Duration, Option<Duration>);

/// What an event cost.
#[derive(Debug, Default)]
struct Aftermath {
    caught_up_in: Duration,
    changes_of_leader: usize,
    /// Of the hubs that stayed.
    longest_turn: Duration,
    most_reads_in_turns: u32,
    /// Of a hub that was struck.
    own_longest_turn: Duration,
    own_longest_loan: Duration,
    longest_wait: Duration,
    failed: usize,
    /// From the start: how many more verdicts there were than transactions.
    repeats: usize,
    /// The most verdicts that a hub split beyond those that it learned.
    split_again: usize,
}

fn transaction(serial: i64, position: Position, bulk: Bulk) -> Call {
    let (mut reads, mut writes) = (Vec::new(), vec![set_serial(shipment(serial), serial)]);
    match bulk {
        Bulk::Read => reads.extend((0..TRANSACTION_BYTES / NAME_BYTES).map(|nth| Read {
            entity: format!("{nth:0NAME_BYTES$}").into(),
            attributes: Selection::only(["status"]),
            position,
        })),
        Bulk::Written => {
            let photo = Value::Bytes(vec![0; TRANSACTION_BYTES].into());
            writes.push(set(WriteTarget::Key(shipment(-1 - serial % 64)), "photo", Some(photo)));
        }
    }
    transact(None, reads, writes)
}

impl Peak {
    async fn begin(sim: &Sim, bulk: Bulk, prices: Prices) -> Self {
        hubs(sim).into_iter().for_each(|hub| sim.world().add_core(vec![hub], prices));
        let (is_on, waits) = (Rc::new(Cell::new(true)), Rc::new(RefCell::new(Vec::new())));
        let (caller, goes_on, log) = (sim.clone(), is_on.clone(), waits.clone());
        let load = sim.spawn(async move {
            let (gateway, mut calls) = (gateway(&caller, CENTRAL), Vec::new());
            for serial in (0..).take_while(|_| goes_on.get()) {
                let position = caller.world().status(gateway).expect("it runs").position();
                let (sim, log, began) = (caller.clone(), log.clone(), caller.now());
                calls.push(caller.spawn(async move {
                    let reply =
                        sim.ask(gateway, transaction(serial, position, bulk), TIMEOUT).await;
                    let is_done = matches!(reply, Some(Reply::Transact(Outcome::Committed { .. })));
                    log.borrow_mut().push((began, is_done.then(|| sim.now() - began)));
                }));
                caller.sleep(Duration::from_secs(1) / PER_S).await;
            }
            caller.join(&calls).await;
        });
        sim.sleep(WARM_UP).await;
        Self { sim: sim.clone(), is_on, load, waits }
    }

    /// Strikes these roles, and ends the load once they have been level with the log for a second.
    async fn end_after(self, struck: &[Peer], event: fn(&mut World, Peer)) -> Aftermath {
        let Self { sim, is_on, load, waits } = self;
        let stayed = Vec::from_iter(hubs(&sim).into_iter().filter(|hub| !struck.contains(hub)));
        let uses = || Vec::from_iter(stayed.iter().map(|hub| sim.world().take_core_use(*hub)));
        let (before, began, mut known) = (uses(), sim.now(), leaders(&sim));
        known.retain(|(leader, ..)| !struck.contains(leader));
        struck.iter().for_each(|peer| event(&mut sim.world(), *peer));
        let (mut it, mut heads) = (Aftermath::default(), VecDeque::from([Position(u64::MAX); 10]));
        while sim.now() - began < CATCHING_UP.min(it.caught_up_in + Duration::from_secs(1)) {
            sim.sleep(Duration::from_millis(50)).await;
            let now = leaders(&sim);
            it.changes_of_leader += known.iter().filter(|it| !now.contains(it)).count();
            known = now;
            known.retain(|(leader, ..)| !struck.contains(leader));
            let world = sim.world();
            heads.push_back(world.oracle.head());
            let recent = heads.pop_front().expect("it has just grown");
            let is_level = |it: &Status| it.trouble().is_none() && it.position() >= recent;
            if !struck.iter().all(|peer| world.status(*peer).is_some_and(is_level)) {
                it.caught_up_in = world.now() - began;
            }
        }
        is_on.set(false);
        sim.join(&[load]).await;
        sim.sleep(LONGEST_WAIT).await;

        let (after, waits) = (uses(), waits.borrow());
        let since = || waits.iter().filter(|(at, _)| *at >= began).map(|(_, wait)| *wait);
        let split_again = |it: &CoreUse| it.verdicts_split - it.verdicts_learned;
        let verdicts = before[0].verdicts_learned + after[0].verdicts_learned;
        it.longest_turn = after.iter().map(|it| it.longest_turn).max().unwrap();
        it.most_reads_in_turns = after.iter().map(|it| it.reads_in_turns).max().unwrap();
        let own = hubs(&sim).into_iter().filter(|hub| struck.contains(hub));
        let own = Vec::from_iter(own.map(|hub| sim.world().take_core_use(hub)));
        it.own_longest_turn = own.iter().map(|it| it.longest_turn).max().unwrap_or_default();
        it.own_longest_loan = own.iter().map(|it| it.longest_loan).max().unwrap_or_default();
        it.longest_wait = since().flatten().max().unwrap();
        it.failed = since().filter(Option::is_none).count();
        it.repeats = verdicts.saturating_sub(waits.len());
        it.split_again = after.iter().map(split_again).max().unwrap();
        println!("{}: {it:?}", std::thread::current().name().unwrap_or_default());
        it
    }
}

fn hubs(sim: &Sim) -> Vec<Peer> {
    peers(sim, |it| matches!(it, Peer::Hub { .. }))
}

fn sequencers_leader(sim: &Sim) -> Peer {
    let mut leaders = leaders(sim).into_iter().filter(|(_, group, _)| *group == 0);
    leaders.find(|(it, ..)| it.region() == CENTRAL && !is_replica(*it)).unwrap().0
}

fn assert_harmless(it: &Aftermath) {
    assert!(it.longest_turn <= LONGEST_TURN && it.longest_wait <= LONGEST_WAIT, "{it:?}");
    assert_eq!((it.changes_of_leader, it.failed, it.repeats), (0, 0, 0), "{it:?}");
    assert!(it.caught_up_in < CATCHING_UP, "{it:?}");
}

fn hub_returns(prices: Prices, leave: fn(&mut World, Peer), come_back: fn(&mut World, Peer)) {
    tell(0, SimPlan::machine_per_lane(), async move |sim| {
        let peak = Peak::begin(sim, Bulk::Read, prices).await;
        let hub = sequencers_leader(sim);
        leave(&mut sim.world(), hub);
        sim.sleep(Duration::from_secs(15)).await;
        assert_harmless(&peak.end_after(&[hub], come_back).await);
    });
}

#[test]
fn a_leading_hub_that_was_paused_returns_harmlessly() {
    hub_returns(PRICES, World::pause, World::resume);
}

#[test]
fn a_leading_hub_that_was_killed_returns_harmlessly() {
    hub_returns(PRICES, World::crash, World::restart);
}

#[test]
fn a_hub_returns_harmlessly_though_every_old_record_waits_for_a_disk() {
    hub_returns(COLD_DISKS, World::crash, World::restart);
}

/// Its ordering thread gets a turn only at long intervals, as on a crowded host.
#[test]
fn a_hub_whose_turns_are_far_apart_catches_up_in_less_time_than_it_was_away() {
    const BETWEEN_TURNS: Duration = Duration::from_millis(90);
    const AWAY: Duration = Duration::from_secs(5);
    tell(0, SimPlan::machine_per_lane(), async move |sim| {
        let peak = Peak::begin(sim, Bulk::Read, Prices::default()).await;
        let (slow, is_on, neighbour) = (hub(WEST, 2), peak.is_on.clone(), sim.clone());
        sim.world().pause(slow);
        sim.sleep(AWAY).await;
        let crowding = sim.spawn(async move {
            while is_on.get() {
                neighbour.world().take_core_away(slow, BETWEEN_TURNS);
                neighbour.sleep(BETWEEN_TURNS + Duration::from_micros(1)).await;
            }
        });
        let it = peak.end_after(&[slow], World::resume).await;
        sim.join(&[crowding]).await;
        assert_harmless(&it);
        assert!(it.caught_up_in < AWAY, "{it:?}");
    });
}

/// One verdict takes every hub twice the silence for which a leader is replaced.
#[test]
fn ordering_goes_on_while_every_certifier_is_held_up() {
    tell(0, SimPlan::machine_per_lane(), async move |sim| {
        let prices = Prices { per_verdict_learned: Duration::from_millis(700), ..PRICES };
        hubs(sim).into_iter().for_each(|hub| sim.world().add_core(vec![hub], prices));
        let (gateway, before) = (gateway(sim, CENTRAL), leaders(sim));
        let (caller, position) = (sim.clone(), sim.world().status(gateway).unwrap().position());
        let slow = sim.spawn(async move {
            caller.ask(gateway, transaction(0, position, Bulk::Read), TIMEOUT).await.unwrap();
        });
        for serial in 1..40 {
            let write = serial_write(shipment(serial), serial, None, Ack::Regional);
            assert!(sim.ask(gateway, write, LONGEST_WAIT).await.is_some(), "write {serial} waited");
            sim.sleep(Duration::from_millis(20)).await;
        }
        sim.join(&[slow]).await;
        assert_eq!(leaders(sim), before);
        for used in hubs(sim).into_iter().map(|hub| sim.world().take_core_use(hub)) {
            assert!(used.longest_loan >= prices.per_verdict_learned, "{used:?}");
            assert!(used.longest_turn < Duration::from_millis(1), "{used:?}");
        }
    });
}

#[test]
fn stripe_replicas_that_return_copy_most_commit_batches_from_their_peers() {
    tell(0, SimPlan::machine_per_lane(), async move |sim| {
        let (peak, away) = (Peak::begin(sim, Bulk::Written, PRICES).await, 6);
        let absent =
            peers(sim, |it| is_replica(it) && (it.region(), it.lane()) == (CENTRAL, Some(Lane(0))));
        absent.iter().for_each(|peer| sim.world().pause(*peer));
        sim.sleep(Duration::from_secs(away)).await;
        let it = peak.end_after(&absent, World::resume).await;
        assert_harmless(&it);
        assert!(it.split_again < away as usize * PER_S as usize / 4, "{it:?}");
    });
}

#[test]
fn handing_over_under_load_logs_no_transaction_twice() {
    tell(0, SimPlan::machine_per_lane(), async move |sim| {
        let peak = Peak::begin(sim, Bulk::Read, PRICES).await;
        let step_down = |world: &mut World, hub| world.send_admin(hub, AdminCommand::StepDown);
        let hub = sequencers_leader(sim);
        let it = peak.end_after(&[hub], step_down).await;
        assert_ne!(sequencers_leader(sim), hub);
        assert_eq!((it.failed, it.repeats), (0, 0), "{it:?}");
    });
}
