//! Large values at a steady rate, with no fault, on disks that hold little more than they must keep.
//!
//! That is two of the certifier's windows for a stripe replica, and one for a hub. No replica may run
//! out of room.

use std::time::Duration;

use meridian_model::api::{Ack, Call, Request};
use meridian_model::{Peer, Region, Target, Transaction, Value, ValueRef};
use meridian_protocol::Room;
use meridian_protocol::status::Status;
use meridian_roles::{Budget, Reach};

use crate::clients::set;
use crate::load::TIMEOUT;
use crate::oracle::{Context, SERIAL};
use crate::story::CONVERGENCE;
use crate::tasks::{Handle, Sim};

const VALUE_BYTES: u64 = 16 << 10;
const VALUES_PER_S: u32 = 20;
const BYTES_PER_S: u64 = VALUE_BYTES * VALUES_PER_S as u64;
const LENGTH: Duration = Duration::from_secs(45);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flood {
    Writes,
    /// They fill a window in two seconds, which is far sooner than stores save by the clock.
    HeavyWrites,
    Transactions,
}

impl Flood {
    pub(crate) fn budget(self) -> Budget {
        let usual = Reach::default();
        let (seconds, reach) = match self {
            // A hub has each value twice: in a block, and in a ruling.
            Self::Writes | Self::Transactions => (25, usual),
            Self::HeavyWrites => (7, Reach { weight: 2 * BYTES_PER_S, ..usual }),
        };
        // A tape measures itself in quarters of its tail, which must be as small as the disk is.
        Budget { reach, tail_bytes: 128 << 10, ..Budget::within(seconds * BYTES_PER_S / 11 * 20) }
    }

    fn call(self, serial: i64, value: Vec<u8>) -> Call {
        let entity = format!("shipment/{}", serial % 64).into();
        if self == Self::Transactions {
            let values = [("photo", Value::Bytes(value.into())), (SERIAL, Value::Integer(serial))];
            let write = |(name, value)| set(Target::Key(Clone::clone(&entity)), name, Some(value));
            let writes = values.map(write).into();
            let transaction = Transaction { writes, ..Transaction::default() };
            return Call::Transact { stamp: None, transaction };
        }
        let changes = [("photo", ValueRef::Bytes(&value)), (SERIAL, ValueRef::Integer(serial))];
        let changes = changes.into_iter().map(|(name, value)| (name, Some(value))).collect();
        Call::Write { stamp: None, entity, changes, ack: Ack::Global }
    }
}

pub(crate) async fn tell(sim: &Sim, flood: Flood) -> Vec<Handle> {
    let (cluster, mut dice) = (&sim.plan.cluster, sim.dice());
    sim.world().await_within("the flood to end", LENGTH + CONVERGENCE);
    for serial in 0..LENGTH.as_secs() as i64 * i64::from(VALUES_PER_S) {
        let call = flood.call(serial, (0..VALUE_BYTES).map(|_| dice.any() as u8).collect());
        let gateway = cluster.gateways(Region((serial % 3) as u8))[0];
        let request = Request { call, bookmark: None, timeout: TIMEOUT };
        sim.world().call(gateway, request, Context::default(), None);
        sim.sleep(Duration::from_secs(1) / VALUES_PER_S).await;
        cluster.peers().for_each(|peer| assert_has_room(sim, peer));
    }
    Vec::new()
}

fn assert_has_room(sim: &Sim, peer: Peer) {
    let room = match sim.world().status(peer) {
        Some(Status::Hub(hub)) => hub.room,
        Some(Status::Stripe(stripe)) => stripe.room,
        _ => return,
    };
    assert_eq!(room, Room::Ample, "{peer} has no room");
}
