//! A busy region returns from a long cut, while part of the cluster is too slow for its backlog.
//!
//! Whatever is slow, the backlog alone may pay for it: the other regions' transactions must wait no
//! longer than they did, and the backlog must still be merged. The oracle checks every answer, as
//! in any other run.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use meridian_model::api::{Ack, At, Call, Reply, Request};
use meridian_model::{
    Key, Lane, Outcome, Peer, Read, Region, Selection, StoreKind, Target, Transaction, Value,
    ValueRef,
};
use meridian_protocol::Health;
use meridian_protocol::status::Status;

use crate::clients::set;
use crate::oracle::{Context, SERIAL};
use crate::tasks::{Handle, Sim};
use crate::world::{World, regions_of_nodes};

const EAST: Region = Region(0);
const CENTRAL: Region = Region(1);
const WEST: Region = Region(2);
const CALM: Duration = Duration::from_secs(3);
const CUT: Duration = Duration::from_secs(30);
const STALL: Duration = Duration::from_secs(4);
/// Even at its slowest, a backlog is made up in four times the length of its cut.
const MERGE: Duration = Duration::from_secs(130);
/// In every region. Only the west's are large: too thick a tape to be hurried as a thin one is.
const WRITES_PER_S: u32 = 100;
const WRITE_BYTES: u32 = 12_000;
/// In each of the other regions.
const TRANSACTIONS_PER_S: u32 = 40;
const TIMEOUT: Duration = Duration::from_secs(2);

/// What is wrong from the moment of the west's return.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    None,
    /// This many of the east's machines stop for a few seconds. What that costs is not counted.
    Stall(u8),
    /// Two of them do, and the west's disks are too slow for its votes to stand in for theirs.
    StallAndSlowWest,
    /// One of the east's hubs gets none of the backlog until all is merged.
    StuckHub,
    /// The other regions' key-value stores have room for only twice what the west writes.
    SlowStores,
    /// Their stripes' disks can take only that much.
    SlowDisks,
}

/// What the east's and the central region's transactions waited, and how long the merge took.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Toll {
    /// Sorted. One that did not commit waited for ever.
    pub before: Vec<Duration>,
    pub merging: Vec<Duration>,
    pub merged_in: Duration,
}

impl Toll {
    pub fn percentile(waits: &[Duration], percent: usize) -> Duration {
        waits[(waits.len() - 1) * percent / 100]
    }
}

/// Transactions and writes, offered open loop for as long as `is_on`.
#[derive(Clone)]
struct Load {
    sim: Sim,
    is_on: Rc<Cell<bool>>,
    serial: Rc<Cell<i64>>,
    /// When each transaction began, and what it waited.
    waits: Rc<RefCell<Vec<(Duration, Duration)>>>,
}

pub(crate) async fn tell(sim: &Sim, hindrance: Hindrance, toll: &RefCell<Toll>) -> Vec<Handle> {
    let (serial, waits) = Default::default();
    let load = Load { sim: sim.clone(), is_on: Rc::new(Cell::new(true)), serial, waits };
    let write = |region| sim.spawn(load.clone().write(region));
    let mut tasks: Vec<Handle> = sim.plan.cluster.regions().map(write).collect();
    tasks.extend([EAST, CENTRAL].map(|region| sim.spawn(load.clone().transact(region))));
    sim.world().await_within("the backlog to be merged", 2 * CALM + CUT + MERGE);
    // The merger's lead takes a moment to find the best region.
    sim.sleep(CALM).await;
    let calm = sim.now()..sim.now() + CALM - TIMEOUT / 4;
    sim.sleep(CALM).await;
    cut_off_west(sim).await;

    let rejoined = sim.now();
    hinder(sim, hindrance, true);
    match hindrance {
        Hindrance::Stall(machines) => stall(sim, machines).await,
        Hindrance::StallAndSlowWest => stall(sim, 2).await,
        _ => {}
    }
    let counted_from = sim.now();
    sim.until(|world| is_merged(world, hindrance)).await;
    let merging = counted_from..sim.now();
    load.is_on.set(false);
    hinder(sim, hindrance, false);
    sim.join(&tasks).await;

    let [before, waits] = [calm, merging.clone()].map(|span| {
        let waits = load.waits.borrow();
        let within = waits.iter().filter(|(began, _)| span.contains(began));
        let mut waits: Vec<Duration> = within.map(|(_, waited)| *waited).collect();
        waits.sort_unstable();
        waits
    });
    toll.replace(Toll { before, merging: waits, merged_in: merging.end - rejoined });
    Vec::new()
}

async fn cut_off_west(sim: &Sim) {
    let regions = regions_of_nodes(&sim.plan.cluster);
    let pairs = (0..regions.len()).flat_map(|from| (0..regions.len()).map(move |to| (from, to)));
    let links: Vec<_> =
        pairs.filter(|(from, to)| (regions[*from] == WEST) != (regions[*to] == WEST)).collect();
    links.iter().for_each(|(from, to)| sim.world().network.cut(*from, *to));
    sim.sleep(CUT).await;
    links.iter().for_each(|(from, to)| sim.world().network.mend(*from, *to));
}

/// Returns once the machines have had time to recover.
async fn stall(sim: &Sim, machines: u8) {
    let cluster = &sim.plan.cluster;
    let hosts =
        (0..machines).filter_map(|it| cluster.host(Peer::Hub { region: EAST, lane: Lane(it) }));
    let peers: Vec<Peer> = hosts.flat_map(|host| cluster.hosted_by(host)).collect();
    sim.sleep(STALL / 4).await;
    peers.iter().for_each(|peer| sim.world().pause(*peer));
    sim.sleep(STALL).await;
    peers.iter().for_each(|peer| sim.world().resume(*peer));
    sim.sleep(STALL / 2).await;
}

/// Begins a hindrance, or ends it.
fn hinder(sim: &Sim, hindrance: Hindrance, is_on: bool) {
    let mut world = sim.world();
    for peer in sim.plan.cluster.peers() {
        match (hindrance, peer) {
            (Hindrance::StuckHub, Peer::Hub { region: EAST, lane: Lane(0) }) => {
                world.starve(peer, is_on.then_some(WEST));
            }
            (Hindrance::StallAndSlowWest, Peer::Hub { region: WEST, .. }) => {
                let lever = if is_on { World::slow_disk } else { World::restore_disk_speed };
                lever(&mut world, peer);
            }
            _ if peer.region() == WEST => {}
            (Hindrance::SlowStores, Peer::Store { kind: StoreKind::Kv, .. }) => {
                let others = 2 * (WRITES_PER_S + TRANSACTIONS_PER_S);
                world.limit_speed(peer, is_on.then_some(others + 2 * WRITES_PER_S));
            }
            (Hindrance::SlowDisks, Peer::Stripe { .. }) => {
                world.limit_speed(peer, is_on.then_some(2 * WRITES_PER_S * WRITE_BYTES));
            }
            _ => {}
        }
    }
}

/// The west is level again. If it is too slow for that, its log is folded to within a second.
fn is_merged(world: &World, hindrance: Hindrance) -> bool {
    let hub = world.status(Peer::Hub { region: WEST, lane: Lane(0) });
    match hindrance {
        Hindrance::StallAndSlowWest => world.oracle.unfolded(WEST) < WRITES_PER_S as usize,
        _ => matches!(hub, Some(Status::Hub(hub)) if hub.health == Health::Open),
    }
}

impl Load {
    async fn write(self, region: Region) {
        let (mut dice, bytes) = (self.sim.dice(), if region == WEST { WRITE_BYTES } else { 8 });
        while self.is_on.get() {
            let filler: Vec<u8> = (0..bytes).map(|_| dice.any() as u8).collect();
            let serial = self.next();
            let changes =
                [("photo", ValueRef::Bytes(&filler)), (SERIAL, ValueRef::Integer(serial))];
            let changes = changes.into_iter().map(|(name, value)| (name, Some(value))).collect();
            let entity = format!("shipment/{}", serial % 64).into();
            let call = Call::Write { stamp: None, entity, changes, ack: Ack::Regional };
            let request = Request { call, bookmark: None, timeout: TIMEOUT };
            self.sim.world().call(self.gateway(region), request, Context::default(), None);
            self.sim.sleep(Duration::from_secs(1) / WRITES_PER_S).await;
        }
    }

    async fn transact(self, region: Region) {
        let (mut dice, mut attempts) = (self.sim.dice(), Vec::new());
        while self.is_on.get() {
            let (load, began) = (self.clone(), self.sim.now());
            attempts.push(self.sim.spawn(async move {
                let waited = load.reassign(region).await.map(|()| load.sim.now() - began);
                load.waits.borrow_mut().push((began, waited.unwrap_or(Duration::MAX)));
            }));
            let gap = 2.0 * dice.fraction() / f64::from(TRANSACTIONS_PER_S);
            self.sim.sleep(Duration::from_secs_f64(gap)).await;
        }
        self.sim.join(&attempts).await;
    }

    /// Reads a shipment that nobody else touches, and commits on the strength of that.
    async fn reassign(&self, region: Region) -> Option<()> {
        let serial = self.next();
        let entity = Key::from(format!("shipment/cold-{serial}"));
        let attributes = Selection::only(["status"]);
        let entities = vec![(entity.clone(), attributes.clone())];
        let look = self.call(region, Call::Read { entities, at: At::Recent }).await?;
        let Reply::Read { position, .. } = look else { unreachable!("it was a read") };
        let transaction = Transaction {
            reads: vec![Read { entity: entity.clone(), attributes, position }],
            writes: vec![set(Target::Key(entity), SERIAL, Some(Value::Integer(serial)))],
            ..Transaction::default()
        };
        let verdict = self.call(region, Call::Transact { stamp: None, transaction }).await?;
        matches!(verdict, Reply::Transact(Outcome::Committed { .. })).then_some(())
    }

    async fn call(&self, region: Region, call: Call) -> Option<Reply> {
        let request = Request { call, bookmark: None, timeout: TIMEOUT };
        let (_, answer) = self.sim.call(self.gateway(region), request, Context::default()).await;
        answer.ok().map(|response| response.reply)
    }

    fn gateway(&self, region: Region) -> Peer {
        let gateways = self.sim.plan.cluster.gateways(region);
        gateways[self.serial.get() as usize % gateways.len()]
    }

    fn next(&self) -> i64 {
        self.serial.replace(self.serial.get() + 1)
    }
}
