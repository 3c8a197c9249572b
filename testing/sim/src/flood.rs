//! Large values at a steady rate, with no fault, on disks that hold little more than they must keep.
//!
//! That is two of the certifier's windows for a stripe replica, and one for a hub. No replica may
//! report disk pressure.

use std::time::Duration;

use meridian_model::api::{Ack, At, Call, Reply};
use meridian_model::{Key, Outcome, Peer, Read, Region, Selection, Value, WriteTarget};
use meridian_protocol::DiskPressure;
use meridian_protocol::status::Status;
use meridian_roles::{RoleBudget, WindowSize};

use crate::clients::{set, transact};
use crate::load::{TIMEOUT, serial_write, set_serial, shipment};
use crate::scenario::CONVERGENCE;
use crate::tasks::Sim;

const VALUE_BYTES: u64 = 16 << 10;
const VALUES_PER_S: u32 = 20;
const BYTES_PER_S: u64 = VALUE_BYTES * VALUES_PER_S as u64;
const LENGTH: Duration = Duration::from_secs(45);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flood {
    Writes,
    /// They fill a window in two seconds, which is far sooner than stores save by the clock.
    HeavyWrites,
    /// They fill it in one, which is half the longest round trip.
    HeavierWrites,
    Transactions,
}

impl Flood {
    pub(crate) fn budget(self) -> RoleBudget {
        let usual = WindowSize::default();
        let (seconds, window_size) = match self {
            // A hub has each value twice: in a block, and in a verdict batch.
            Self::Writes | Self::Transactions => (25, usual),
            Self::HeavierWrites => (25, WindowSize { weight: BYTES_PER_S, ..usual }),
            Self::HeavyWrites => (7, WindowSize { weight: 2 * BYTES_PER_S, ..usual }),
        };
        // A tape measures itself in quarters of its tail, which must be as small as the disk is.
        let budget = RoleBudget::within(seconds * BYTES_PER_S / 11 * 20);
        RoleBudget { window_size, tail_bytes: 128 << 10, ..budget }
    }

    pub(crate) fn call(self, serial: i64, value: Vec<u8>) -> Call {
        let entity = shipment(serial % 64);
        if self != Self::Transactions {
            return serial_write(entity, serial, Some(&value), Ack::Global);
        }
        let photo =
            set(WriteTarget::Key(entity.clone()), "photo", Some(Value::Bytes(value.into())));
        transact(None, Vec::new(), vec![photo, set_serial(entity, serial)])
    }
}

pub(crate) async fn run(sim: &Sim, flood: Flood) {
    let check = || sim.plan.cluster.peers().for_each(|peer| assert_no_disk_pressure(sim, peer));
    offer(sim, flood, LENGTH, check).await;
}

/// Gives the outcome of a cold transaction from the last region, in the middle of a flood or none.
pub(crate) async fn commit_far_away(sim: &Sim, flood: Option<Flood>) -> Outcome {
    let (length, writer) = (Duration::from_secs(12), sim.clone());
    let writes = flood.map(|it| sim.spawn(async move { offer(&writer, it, length, || {}).await }));
    sim.world().await_within("the transaction to end", length + CONVERGENCE);
    sim.sleep(length / 2).await;
    let (gateway, entity) = (sim.plan.cluster.gateways(Region(2))[0], Key::from("shipment/cold"));
    let get = Call::Read { entities: vec![(entity.clone(), Selection::All)], at: At::Recent };
    let Some(Reply::Read { position, .. }) = sim.ask(gateway, get, length).await else {
        panic!("the read failed")
    };
    let reads = vec![Read { entity: entity.clone(), attributes: Selection::All, position }];
    let call = transact(None, reads, vec![set_serial(entity, 1 << 20)]);
    let Some(Reply::Transact(outcome)) = sim.ask(gateway, call, length).await else {
        panic!("there was no verdict")
    };
    sim.join(&Vec::from_iter(writes)).await;
    outcome
}

async fn offer(sim: &Sim, flood: Flood, length: Duration, check: impl Fn()) {
    let (cluster, mut rng) = (&sim.plan.cluster, sim.rng());
    sim.world().await_within("the flood to end", length + CONVERGENCE);
    for serial in 0..length.as_secs() as i64 * i64::from(VALUES_PER_S) {
        let call = flood.call(serial, (0..VALUE_BYTES).map(|_| rng.any() as u8).collect());
        let gateway = cluster.gateways(Region((serial % 3) as u8))[0];
        sim.fire(gateway, call, TIMEOUT);
        sim.sleep(Duration::from_secs(1) / VALUES_PER_S).await;
        check();
    }
}

fn assert_no_disk_pressure(sim: &Sim, peer: Peer) {
    let pressure = match sim.world().status(peer) {
        Some(Status::Hub(hub)) => hub.disk_pressure,
        Some(Status::Stripe(stripe)) => stripe.disk_pressure,
        _ => return,
    };
    assert_eq!(pressure, DiskPressure::Normal, "{peer} is under disk pressure");
}
