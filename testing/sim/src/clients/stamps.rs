//! Where the dedup tables forget within seconds, clients go by several names, which fall silent and
//! return. Most of them stamp their ids, and a few stamps are forged.

use std::time::Duration;

use meridian_model::api::{Call, Code, Error, IdempotencyKey};
use meridian_model::{BlockNumber, Position, Stamp};

use super::{ClientOperation, SimClient};

/// More than a small quota has room for, if they have no stamps.
const NAMES: usize = 6;
/// The fraction of stamped requests that are followed by one with a stamp from the future.
const FORGERIES: f64 = 0.03;

impl SimClient {
    /// Until a region has answered, the client has only the oldest stamp for it.
    pub(super) fn name_and_stamp(&mut self, mut key: IdempotencyKey) -> IdempotencyKey {
        if let Some(stamps) = &self.stamps {
            key.id.client = format!("{}.{}", key.id.client, self.rng.below(NAMES)).into();
            let oldest = Stamp { region: self.region, ..Stamp::default() };
            let stamp = stamps.get(&self.region).copied().unwrap_or(oldest);
            key.stamp = self.rng.chance(self.identity.borrow().stamped).then_some(stamp);
        }
        key
    }

    pub(super) fn keep_stamp(&mut self, stamp: Option<Stamp>) {
        if let (Some(stamps), Some(stamp)) = (&mut self.stamps, stamp) {
            stamps.insert(stamp.region, stamp);
        }
    }

    pub(super) async fn refresh_stamp(&mut self, error: &Error) {
        if self.stamps.is_some() && error.code == Code::TooOld {
            self.sim.world().coverage.note("client: too old for a table that forgets");
            Box::pin(self.ask(Call::Stamp, None)).await;
        }
    }

    pub(super) fn perhaps_forge(&mut self, operation: &ClientOperation) {
        let is_stamped = operation.call.idempotency_key().is_some_and(|key| key.stamp.is_some());
        if !is_stamped || !self.rng.chance(FORGERIES) {
            return;
        }
        let mut forged = operation.clone();
        let key = forged.call.idempotency_key_mut().expect("it has a stamp");
        key.id.client.push_str(".forged");
        key.stamp.iter_mut().for_each(|stamp| {
            (stamp.extent.position, stamp.extent.block) = (Position(1 << 52), BlockNumber(1 << 52));
        });
        self.duplicate(&forged, operation.home, Duration::ZERO);
    }
}
