//! Requests that only look like a resend, and resends that do not look like one.

use std::time::Duration;

use meridian_model::api::{Ack, Call};
use meridian_model::{Changes, Transaction, WriteTarget};

use super::{ClientOperation, SimClient, data};

impl SimClient {
    /// Sends a different request of the same kind under the operation's id, within `delay`.
    pub(super) fn reuse_id(&mut self, operation: &ClientOperation, delay: Duration) {
        let (name, value) = self.serial();
        let call = match operation.call.clone() {
            Call::Write { idempotency_key, entity, ack, .. } => {
                let entity =
                    if self.rng.chance(0.7) { entity } else { data::entity(&mut self.rng) };
                let changes = data::changes(&mut self.rng, Some((name, value)));
                Call::Write { idempotency_key, entity, changes, ack }
            }
            Call::Transact { idempotency_key, transaction: Transaction { reads, .. } } => {
                let target = WriteTarget::Key(data::entity(&mut self.rng));
                let writes = vec![data::set(target, &name, Some(value))];
                data::transact(idempotency_key, reads, writes)
            }
            other => unreachable!("{other:?} has no id"),
        };
        // The id is already scoped to its token, so only the check is repeated.
        if self.admit(call.clone()).is_some() {
            let region = if self.rng.chance(0.8) { operation.home } else { self.any_region() };
            self.duplicate(&ClientOperation { call, ..operation.clone() }, region, delay);
        }
    }

    /// The same write, perhaps with its attributes in another order, or asking for another ack.
    pub(super) fn reordered(&mut self, mut operation: ClientOperation) -> ClientOperation {
        if let Call::Write { changes, ack, .. } = &mut operation.call
            && self.rng.chance(0.5)
        {
            let reversed = Changes::from_iter(Vec::from_iter(changes.iter()).into_iter().rev());
            *changes = reversed.with_as_of(changes.as_of());
            *ack = self.rng.pick(&[Ack::Global, Ack::Regional]);
        }
        operation
    }
}
