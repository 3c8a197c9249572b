//! A [noisy fleet](super::noisy_fleet) takes every write of a load that fits its cores.

use std::cell::Cell;
use std::rc::Rc;

use meridian_model::limits;

use super::noisy_fleet::{self, Noise};
use super::*;
use crate::load::{SteadyLoad, serial_write, shipment};
use crate::world::Prices;

const WRITES_PER_S: u32 = 4_500;
/// That takes a sixth of a gateway's core, which is half of what the unluckiest is left.
const PER_CALL: Duration = Duration::from_micros(300);
const LENGTH: Duration = Duration::from_secs(6);

/// Offers plain writes evenly to all gateways, beside transactions. Returns the share that was acked.
async fn acked_share(sim: &Sim, ack: Ack) -> f64 {
    let (load, acked) = (SteadyLoad::new(sim), Rc::new(Cell::new(0)));
    let transact = |region| sim.spawn(load.clone().transact(region));
    let mut tasks = Vec::from_iter(sim.plan.cluster.regions().map(transact));
    let gateways = peers(sim, |it| matches!(it, Peer::Gateway { .. }));
    let writes = WRITES_PER_S * LENGTH.as_secs() as u32;
    for (_, &gateway) in (0..writes).zip(gateways.iter().cycle()) {
        let (caller, acked, serial) = (sim.clone(), acked.clone(), load.next());
        tasks.push(sim.spawn(async move {
            let write = serial_write(shipment(serial % 4_096), serial, None, ack);
            let answer = caller.ask(gateway, write, limits::DEFAULT_TIMEOUT).await;
            acked.set(acked.get() + u32::from(answer.is_some()));
        }));
        sim.sleep(Duration::from_secs(1) / WRITES_PER_S).await;
    }
    load.stop();
    sim.join(&tasks).await;
    f64::from(acked.get()) / f64::from(writes)
}

fn acks_nearly_every_write(seed: u64, ack: Ack) {
    tell(seed, noisy_fleet::plan(), async move |sim| {
        let prices = Prices { per_call: PER_CALL, ..Prices::default() };
        let noise = Noise::start(sim, prices);
        let acked = 100.0 * acked_share(sim, ack).await;
        noise.stop();
        assert!(acked >= 99.9, "only {acked:.1}% of the writes were acked");
    });
}

#[test]
fn a_noisy_fleet_with_cores_to_spare_takes_writes_with_regional_acks() {
    acks_nearly_every_write(1, Ack::Regional);
}

#[test]
fn a_noisy_fleet_with_cores_to_spare_takes_writes_with_global_acks() {
    acks_nearly_every_write(2, Ack::Global);
}
