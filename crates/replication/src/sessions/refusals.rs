//! Makes a refusal for want of room final.
//!
//! `refused` promises that a send had no effect. But another copy of that send may be on its way,
//! from the gateway or repeated by the network, and may find room when it comes. So once a ticket
//! has been refused, it is refused again.
//!
//! A gateway's tickets rise, so it is enough to keep the highest that was refused, for each holder
//! and each boot of a gateway. An earlier request of that holder's which arrives after it is
//! refused too, and may be sent afresh.

use std::collections::BTreeMap;

use meridian_model::api::Stamp;
use meridian_model::{Key, LogTime, limits};
use meridian_protocol::Ticket;
use serde::{Deserialize, Serialize};

use super::quota::Quota;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Refusals(BTreeMap<(Key, u32), (Ticket, LogTime)>);

impl Refusals {
    pub fn covers(&self, stamp: &Stamp, ticket: Ticket) -> bool {
        !self.0.is_empty() && self.0.get(&key(stamp, ticket)).is_some_and(|it| ticket <= it.0)
    }

    pub fn add(&mut self, time: LogTime, stamp: &Stamp, ticket: Ticket) {
        let key = key(stamp, ticket);
        if !self.0.contains_key(&key) {
            self.0.retain(|_, (_, last)| time - *last <= limits::RESEND_HORIZON);
        }
        let (highest, last) = self.0.entry(key).or_insert((ticket, time));
        (*highest, *last) = (ticket.max(*highest), time);
    }
}

/// Each boot counts up from a random number, so a ticket's high bits tell the boots apart. Where
/// they do not, more is refused than need be, and never less.
fn key(stamp: &Stamp, ticket: Ticket) -> (Key, u32) {
    (Quota::of(stamp).account.into(), (ticket.0 >> 32) as u32)
}
