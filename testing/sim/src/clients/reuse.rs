//! Requests that only look like a resend, and resends that do not look like one.

use std::time::Duration;

use meridian_model::api::{Ack, Call};
use meridian_model::{Target, Transaction};

use super::{Client, Errand, cargo};

impl Client {
    /// Sends a different request of the same kind under the errand's id, within `delay`.
    pub(super) fn reuse_id(&mut self, errand: &Errand, delay: Duration) {
        let (name, value) = self.serial();
        let call = match errand.call.clone() {
            Call::Write { stamp, entity, ack, .. } => {
                let entity =
                    if self.dice.chance(0.7) { entity } else { cargo::entity(&mut self.dice) };
                let changes = cargo::changes(&mut self.dice, Some((name, value)));
                Call::Write { stamp, entity, changes, ack }
            }
            Call::Transact { stamp, transaction: Transaction { reads, .. } } => {
                let target = Target::Key(cargo::entity(&mut self.dice));
                let writes = vec![cargo::set(target, &name, Some(value))];
                Call::Transact {
                    stamp,
                    transaction: Transaction { reads, writes, ..Default::default() },
                }
            }
            other => unreachable!("{other:?} has no id"),
        };
        // The stamp has been through the door already.
        if self.admit(call.clone()).is_some() {
            let region = if self.dice.chance(0.8) { errand.home } else { self.any_region() };
            self.echo(&Errand { call, ..errand.clone() }, region, delay);
        }
    }

    /// The same write, perhaps with its attributes in another order, or asking for another ack.
    pub(super) fn respelled(&mut self, mut errand: Errand) -> Errand {
        if let Call::Write { changes, ack, .. } = &mut errand.call
            && self.dice.chance(0.5)
        {
            *changes = Vec::from_iter(changes.iter()).into_iter().rev().collect();
            *ack = self.dice.pick(&[Ack::Global, Ack::Regional]);
        }
        errand
    }
}
