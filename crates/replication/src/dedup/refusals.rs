//! Makes a refusal for lack of quota final.
//!
//! `refused` promises that a request had no effect. But a duplicate of it may be in flight, and may
//! find room when it arrives. So a correlation id that has been refused is always refused again.
//!
//! A gateway's correlation ids rise, so it is enough to keep the highest that was refused, for each
//! holder or address, and each boot of a gateway. An earlier request from that holder which arrives later is
//! refused too, unless it has a stamp, and may be sent afresh.

use std::collections::BTreeMap;

use meridian_model::api::{CallerAddress, IdempotencyKey};
use meridian_model::{Key, LogTime};
use meridian_protocol::CorrelationId;
use serde::{Deserialize, Serialize};

use super::by_age::HORIZON;
use super::quota::DedupQuota;

/// An account, an address in it, and a boot of a gateway.
type Slot = (Key, Option<CallerAddress>, u32);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Refusals(BTreeMap<Slot, (CorrelationId, LogTime)>);

impl Refusals {
    pub fn covers(&self, key: &IdempotencyKey, id: CorrelationId) -> bool {
        let may_be_refused = key.stamp.is_none() && !self.0.is_empty();
        may_be_refused && self.0.get(&slot(key, id)).is_some_and(|it| id <= it.0)
    }

    pub fn add(&mut self, time: LogTime, key: &IdempotencyKey, id: CorrelationId) {
        let slot = slot(key, id);
        if !self.0.contains_key(&slot) {
            self.0.retain(|_, (_, last)| time - *last <= HORIZON);
        }
        let (highest, last) = self.0.entry(slot).or_insert((id, time));
        (*highest, *last) = (id.max(*highest), time);
    }
}

/// Each boot counts up from a random number, so a correlation id's high bits tell the boots apart.
/// Where they do not, more is refused than need be, and never less.
fn slot(key: &IdempotencyKey, id: CorrelationId) -> Slot {
    let DedupQuota { account, address, .. } = DedupQuota::of(key);
    (account.into(), address, (id.0 >> 32) as u32)
}
