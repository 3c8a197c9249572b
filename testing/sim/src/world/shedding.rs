//! A gateway's level and its memory for requests, as its front end applies them.

use meridian_flow::tenant::{CALL_BYTES, Charge, Ledger, Purpose, Tenant};
use meridian_flow::{Account, Refusal, Resource};
use meridian_model::api::{Call, Error};
use meridian_model::shedding::{DRAWS, Level, Priority, Ticket};
use meridian_roles::gateway::{CallerId, Gateway};

use crate::oracle::CallContext;
use crate::rng::SimRng;

/// As on a node of a few cores.
pub(super) const REQUESTS_BYTES: usize = 256 << 20;

pub(super) fn charge_for(
    ledger: &mut Ledger<()>,
    from: &CallerId,
    call: &Call,
) -> Result<Charge, Error> {
    let tenant = from.holder.as_deref().map(Tenant::named);
    let charged = ledger.charge(tenant, Purpose::Calls(1), CALL_BYTES + call.memory());
    charged.map_err(|_| Refusal::of(Resource::Memory).into())
}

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
