//! A region goes round one machine that keeps stalling, and names none when all of them do.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use meridian_model::api::{At, Call, CallRequest, Code, Reply};
use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};
use meridian_model::{Key, Read, Selection, Shard, StoreKind};
use meridian_protocol::status::{GatewayStatus, Status};
use meridian_roles::gateway::CallerId;

use super::noisy_fleet::{self, Noise};
use super::*;
use crate::clients::transact;
use crate::faults::Nemesis;
use crate::load::{SteadyLoad, TIMEOUT, serial_write, set_serial, shipment};
use crate::oracle::CallContext;
use crate::plan::{REGIONS, complete, demo_file};
use crate::world::{Prices, World};

/// For how many milliseconds a machine is stopped, and then runs.
type Stalls = (u64, u64);
const STARVED: Stalls = (23, 2);
const STALLING: Stalls = (80, 40);

/// Half of them only write, and half run transactions.
const CLIENTS: u64 = 24;
/// The time that the region has to go round a slow machine, and the time for which waits are measured.
const GRACE: Duration = Duration::from_secs(8);
const MEASURED: Duration = Duration::from_secs(4);
/// How much longer than before the slowest hundredth may then wait.
const ALLOWED: Duration = Duration::from_millis(8);

/// Three hubs and three workers in each region. Two of the workers have a key-value copy.
fn plan(gateways: usize) -> SimPlan {
    let store = |kind| RoleName::Store(kind, Shard(0));
    let others = [StoreKind::Index, StoreKind::Archive, StoreKind::Stream].map(store);
    let mut hosted = vec![vec![store(StoreKind::Kv)], vec![store(StoreKind::Kv)], others.into()];
    hosted.iter_mut().for_each(|roles| roles.push(RoleName::Stripe(Stripe(0))));
    hosted[..gateways].iter_mut().for_each(|roles| roles.push(RoleName::Gateway));
    hosted.extend(vec![vec![RoleName::Hub]; 3]);
    let in_region = |region: &'static str| {
        (1..).zip(hosted.clone()).map(move |(number, roles)| {
            let (name, region) = (format!("{region}-{number}"), region.to_owned());
            NodeConfig { name, region, roles, ..NodeConfig::default() }
        })
    };
    let nodes = REGIONS.into_iter().flat_map(in_region).collect();
    SimPlan::quiet(complete(ClusterFile { nodes, ..demo_file(1) }))
}

/// East's clients. As in the libraries, each keeps to one gateway until that is `unavailable`.
#[derive(Clone)]
struct Clients {
    sim: Sim,
    load: SteadyLoad,
    is_on: Rc<Cell<bool>>,
    /// The waits of writes, and of transactions.
    waits: Rc<RefCell<[Vec<Duration>; 2]>>,
    refusals: Rc<Cell<u64>>,
}

impl Clients {
    fn new(sim: &Sim) -> Self {
        let (is_on, load) = (Rc::new(Cell::new(true)), SteadyLoad::new(sim));
        Self { sim: sim.clone(), load, is_on, waits: Rc::default(), refusals: Rc::default() }
    }

    async fn run(self, connection: u64, mut gateways: Vec<Peer>) {
        let mut rng = self.sim.rng();
        while self.is_on.get() {
            self.sim.sleep(rng.micros(0..=40_000)).await;
            let (began, serial, kind) = (self.sim.now(), self.load.next(), connection as usize % 2);
            let mut call = async |call| self.call(connection, &mut gateways, call).await;
            if kind == 0 {
                call(serial_write(shipment(serial % 64), serial, None, Ack::Global)).await;
            } else {
                let (entity, attributes) = (Key::from(format!("cold/{serial}")), Selection::All);
                let entities = vec![(entity.clone(), attributes.clone())];
                let look = call(Call::Read { entities, at: At::Recent }).await;
                let Reply::Read { position, .. } = look else { unreachable!("it was a read") };
                let reads = vec![Read { entity: entity.clone(), attributes, position }];
                call(transact(None, reads, vec![set_serial(entity, serial)])).await;
            }
            self.waits.borrow_mut()[kind].push(self.sim.now() - began);
        }
    }

    async fn call(&self, connection: u64, gateways: &mut [Peer], call: Call) -> Reply {
        loop {
            let request = CallRequest { call: call.clone(), bookmark: None, timeout: TIMEOUT };
            let from =
                CallerId { connection: Some(connection), is_library: true, ..CallerId::default() };
            let context = CallContext { from, ..CallContext::default() };
            match self.sim.call(gateways[0], request, context).await.1 {
                Ok(response) => return response.reply,
                Err(error) => assert_eq!(error.code, Code::Unavailable, "{error}"),
            }
            gateways.rotate_left(1);
            self.refusals.set(self.refusals.get() + 1);
        }
    }

    /// Of the writes and of the transactions that end in the next while.
    async fn p99s(&self) -> [Duration; 2] {
        self.waits.take();
        self.sim.sleep(MEASURED).await;
        self.waits.take().map(|mut waits| {
            waits.sort_unstable();
            waits[waits.len() * 99 / 100]
        })
    }
}

/// East's gateways, beginning with this one.
fn gateways_from(sim: &Sim, first: usize) -> Vec<Peer> {
    let mut gateways = sim.plan.cluster.gateways(EAST);
    let first = first % gateways.len();
    gateways.rotate_left(first);
    gateways
}

fn gateway_statuses(sim: &Sim) -> Vec<GatewayStatus> {
    let status = |peer| match sim.world().status(peer) {
        Some(Status::Gateway(status)) => Some(status.clone()),
        _ => None,
    };
    sim.plan.cluster.peers().filter_map(status).collect()
}

/// The nodes that any gateway of the cluster takes to be slow.
fn named(sim: &Sim) -> BTreeSet<String> {
    gateway_statuses(sim).into_iter().flat_map(|status| status.slow_nodes).collect()
}

struct Outcome {
    /// How much the p99 of writes, and that of transactions, rose.
    added: [Duration; 2],
    refusals: u64,
}

/// Has one of east's nodes stall under load. It must be named, and forgiven once it has recovered.
async fn slow_down(sim: &Sim, node: NodeIndex, (stopped, running): Stalls) -> Outcome {
    let clients = Clients::new(sim);
    let start = |nth| sim.spawn(clients.clone().run(nth, gateways_from(sim, nth as usize / 2)));
    let tasks = Vec::from_iter((0..CLIENTS).map(start));
    let usual = clients.p99s().await;

    let (nemesis, staller, end) = (Nemesis::new(sim), sim.clone(), sim.now() + GRACE + MEASURED);
    let roles = Vec::from_iter(sim.plan.cluster.hosted_by(node));
    sim.spawn(async move {
        let mut rng = staller.rng();
        while staller.now() < end {
            nemesis.hold(&roles, Duration::from_millis(stopped), World::pause, World::resume).await;
            staller.sleep(Duration::from_millis(running) + rng.micros(0..=1_000)).await;
        }
    });
    sim.sleep(GRACE).await;
    let slow = clients.p99s().await;
    assert_eq!(named(sim), [sim.plan.cluster.nodes()[node].name.clone()].into());
    clients.is_on.set(false);
    sim.join(&tasks).await;

    sim.sleep(Duration::from_secs(20)).await;
    assert_eq!(named(sim), BTreeSet::new());
    let added = [0, 1].map(|kind| slow[kind].saturating_sub(usual[kind]));
    Outcome { added, refusals: clients.refusals.get() }
}

fn is_gone_round(node: NodeIndex, stalls: Stalls) {
    tell(node as u64, plan(3), async move |sim| {
        let Outcome { added, refusals } = slow_down(sim, node, stalls).await;
        assert!(added.iter().all(|added| *added <= ALLOWED), "the waits rose by {added:?}");
        assert!(refusals <= CLIENTS / 3, "{refusals} calls were refused");
    });
}

#[test]
fn writes_and_transactions_go_round_any_starved_worker() {
    (0..3).for_each(|worker| is_gone_round(worker, STARVED));
}

#[test]
fn writes_and_transactions_go_round_any_stalling_worker() {
    (0..3).for_each(|worker| is_gone_round(worker, STALLING));
}

#[test]
fn writes_and_transactions_go_round_any_starved_hub() {
    (3..6).for_each(|hub| is_gone_round(hub, STARVED));
}

#[test]
fn a_regions_only_gateway_refuses_nobody_however_slow_it_is() {
    tell(1, plan(1), async |sim| assert_eq!(slow_down(sim, 0, STALLING).await.refusals, 0));
}

/// So many clients begin at each of east's gateways, whose cores can each take about sixty. Returns the p99s of
/// the first seconds and of some later ones, and how many calls were refused before those and in all.
async fn crowd(sim: &Sim, at_each: [usize; 3]) -> ([[Duration; 2]; 2], [u64; 2]) {
    for gateway in sim.plan.cluster.gateways(EAST) {
        let prices = Prices { per_call: Duration::from_micros(1_000), ..Prices::default() };
        sim.world().add_core(vec![gateway], prices);
    }
    let clients = Clients::new(sim);
    let firsts = (0..).zip(at_each).flat_map(|(gateway, count)| vec![gateway; count]);
    let start = |(nth, first): (u64, usize)| {
        // As in the libraries, clients differ in their order of the other gateways.
        let mut gateways = gateways_from(sim, first);
        gateways[1..].rotate_left(nth as usize / 2 % 2);
        sim.spawn(clients.clone().run(nth, gateways))
    };
    let tasks = Vec::from_iter((0..).zip(firsts).map(start));
    let first = clients.p99s().await;
    sim.sleep(2 * GRACE).await;
    let (moves, later) = (clients.refusals.get(), clients.p99s().await);
    clients.is_on.set(false);
    sim.join(&tasks).await;
    ([first, later], [moves, clients.refusals.get()])
}

#[test]
fn a_crowded_gateway_hands_clients_to_idle_ones_and_then_keeps_the_rest() {
    tell(1, plan(3), async |sim| {
        let ([first, later], [moves, in_all]) = crowd(sim, [96, 0, 0]).await;
        assert!(later[1] < first[1] * 2 / 3, "transactions took {first:?}, and then {later:?}");
        assert!(moves > 30 && in_all == moves, "{moves} moved, and {in_all} by the end");
    });
}

#[test]
fn nobody_moves_when_all_gateways_are_crowded() {
    tell(1, plan(3), async |sim| assert_eq!(crowd(sim, [72; 3]).await.1, [0; 2]));
}

#[test]
fn no_machine_is_named_when_all_are_noisy() {
    for plan in [noisy_fleet::plan(), plan(3)] {
        tell(1, plan, async |sim| {
            let noise = Noise::start(sim, Prices::default());
            for tenth in 0..150 {
                sim.sleep(Duration::from_millis(100)).await;
                assert_eq!(named(sim), BTreeSet::new(), "after {tenth} tenths of a second");
            }
            noise.stop();
        });
    }
}
