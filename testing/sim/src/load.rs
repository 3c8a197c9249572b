//! Plain writes and cold transactions at a steady rate, for the scenarios that measure latency.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use meridian_model::api::{Ack, At, Call, Reply};
use meridian_model::{
    Key, Outcome, Peer, Read, Region, Selection, ValueRef, WriteIntent, WriteTarget, durations,
};

use crate::clients::{set, transact};
use crate::oracle::SERIAL;
use crate::tasks::Sim;

/// The rates in each region.
pub(crate) const WRITES_PER_S: u32 = 100;
pub(crate) const TRANSACTIONS_PER_S: u32 = 40;
pub(crate) const TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn shipment(number: i64) -> Key {
    format!("shipment/{number}").into()
}

/// A plain write with no id, which the oracle recognises by its serial number.
pub(crate) fn serial_write(entity: Key, serial: i64, filler: Option<&[u8]>, ack: Ack) -> Call {
    let filler = filler.map(|bytes| ("photo", Some(ValueRef::Bytes(bytes))));
    let changes = filler.into_iter().chain([(SERIAL, Some(ValueRef::Integer(serial)))]).collect();
    Call::Write { idempotency_key: None, entity, changes, ack }
}

pub(crate) fn set_serial(entity: Key, serial: i64) -> WriteIntent {
    set(WriteTarget::Key(entity), SERIAL, Some(serial.into()))
}

/// Transactions and writes, offered open loop for as long as `is_on`.
#[derive(Clone)]
pub(crate) struct SteadyLoad {
    sim: Sim,
    is_on: Rc<Cell<bool>>,
    serial: Rc<Cell<i64>>,
    /// When each transaction began, and its latency.
    latencies: Rc<RefCell<Vec<(Duration, Duration)>>>,
    reads: Rc<RefCell<Vec<Duration>>>,
}

impl SteadyLoad {
    pub(crate) fn new(sim: &Sim) -> Self {
        let (serial, latencies, reads) = Default::default();
        Self { sim: sim.clone(), is_on: Rc::new(Cell::new(true)), serial, latencies, reads }
    }

    /// The same load, with its latencies counted separately.
    pub(crate) fn apart(&self) -> Self {
        Self { latencies: Rc::default(), reads: Rc::default(), ..self.clone() }
    }

    /// A load that is stopped separately.
    #[cfg(test)]
    pub(crate) fn another(&self) -> Self {
        Self { is_on: Rc::new(Cell::new(true)), ..self.clone() }
    }

    pub(crate) fn stop(&self) {
        self.is_on.set(false);
    }

    /// Of the transactions that began within `span`, sorted. One that did not commit counts as `MAX`.
    pub(crate) fn latencies(&self, span: Range<Duration>) -> Vec<Duration> {
        let latencies = self.latencies.borrow();
        let within = latencies.iter().filter(|(began, _)| span.contains(began));
        let mut latencies: Vec<Duration> = within.map(|(_, waited)| *waited).collect();
        latencies.sort_unstable();
        latencies
    }

    /// The latencies of the transactions' reads alone, sorted.
    pub(crate) fn reads(&self) -> Vec<Duration> {
        let mut reads = self.reads.borrow().clone();
        reads.sort_unstable();
        reads
    }

    pub(crate) async fn write(self, region: Region, bytes: u32, ack: Ack) {
        let mut rng = self.sim.rng();
        while self.is_on.get() {
            let filler: Vec<u8> = (0..bytes).map(|_| rng.any() as u8).collect();
            let serial = self.next();
            let call = serial_write(shipment(serial % 64), serial, Some(&filler), ack);
            self.sim.fire(self.gateway(region), call, TIMEOUT);
            self.sim.sleep(Duration::from_secs(1) / WRITES_PER_S).await;
        }
    }

    pub(crate) async fn transact(self, region: Region) {
        let (mut rng, mut attempts) = (self.sim.rng(), Vec::new());
        while self.is_on.get() {
            let (load, began) = (self.clone(), self.sim.now());
            attempts.push(self.sim.spawn(async move {
                let waited = load.reassign(region).await.map(|()| load.sim.now() - began);
                load.latencies.borrow_mut().push((began, waited.unwrap_or(Duration::MAX)));
            }));
            let gap = 2.0 * rng.fraction() / f64::from(TRANSACTIONS_PER_S);
            self.sim.sleep(durations::seconds(gap)).await;
        }
        self.sim.join(&attempts).await;
    }

    /// Reads a shipment that nobody else touches, and commits with that read.
    async fn reassign(&self, region: Region) -> Option<()> {
        let serial = self.next();
        let entity = Key::from(format!("shipment/cold-{serial}"));
        let attributes = Selection::only(["status"]);
        let entities = vec![(entity.clone(), attributes.clone())];
        let began = self.sim.now();
        let look = self.call(region, Call::Read { entities, at: At::Recent }).await?;
        self.reads.borrow_mut().push(self.sim.now() - began);
        let Reply::Read { position, .. } = look else { unreachable!("it was a read") };
        let reads = vec![Read { entity: entity.clone(), attributes, position }];
        let verdict =
            self.call(region, transact(None, reads, vec![set_serial(entity, serial)])).await?;
        matches!(verdict, Reply::Transact(Outcome::Committed { .. })).then_some(())
    }

    async fn call(&self, region: Region, call: Call) -> Option<Reply> {
        self.sim.ask(self.gateway(region), call, TIMEOUT).await
    }

    fn gateway(&self, region: Region) -> Peer {
        let gateways = self.sim.plan.cluster.gateways(region);
        gateways[self.serial.get() as usize % gateways.len()]
    }

    pub(crate) fn next(&self) -> i64 {
        self.serial.replace(self.serial.get() + 1)
    }
}
