//! A gateway's level, as its front end applies it.

use meridian_flow::Account;
use meridian_model::api::{Call, Error};
use meridian_model::shedding::{DRAWS, Level, Priority, Ticket};
use meridian_roles::gateway::Gateway;

use crate::oracle::CallContext;
use crate::rng::SimRng;

pub(super) fn account_of(context: &CallContext) -> Account {
    Account::of(context.from.holder.as_ref(), context.from.session)
}

pub(super) fn level_at(gateway: &Gateway, account: &Account) -> Option<Level> {
    Some(gateway.levels()?.of(account))
}

pub(super) fn admit(
    level: Option<Level>,
    call: &Call,
    ticket: Ticket,
    rng: &mut SimRng,
) -> Result<(), Error> {
    let Some(level) = level.filter(|level| *level != Level::default()) else { return Ok(()) };
    let own_draw = rng.below(DRAWS.into()) as u16;
    level.admit_at_gateway(Priority::of_call(call, ticket.stage), ticket.draw, own_draw)
}
