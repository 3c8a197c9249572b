//! The memory that a gateway has for calls in progress, and for answers that wait to be sent.
//!
//! A small call can have a large answer, and its client may never read it. So such an answer is
//! charged for until the socket has taken it. Answers may use only part of the memory, which leaves
//! room for writes. When that part is used up, stalled clients are disconnected. A large charge
//! always leaves [headroom](cost::headroom) for smaller ones.
//!
//! With tokens, that headroom is kept within each tenant's own half. Of the whole, a tenant leaves
//! as much free as it has already (a dynamic threshold, as in a switch's shared buffer). So one that
//! has little finds room for a call of any size, and one that has much hurts only itself.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Instant, codec, cost, limits};

/// What a call is charged on top of its size. It also covers an answer of up to this size.
pub const CALL_BYTES: usize = 2 << 10;
/// Under memory pressure, a client that has left an answer unread for this long is disconnected.
const STALL: Duration = Duration::from_secs(3);
/// Tenants' large charges leave one part in this many of the whole for small ones.
const RESERVED_PARTS: usize = 16;

/// Who is charged. A holder's tokens for administrators have an account apart from its others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tenant {
    pub id: u64,
    /// An administrator may use all of the memory, with any number of calls.
    pub is_admin: bool,
}

impl Tenant {
    /// For a ledger that knows only the holder's name. Two names with one hash would share an account.
    pub fn named(holder: &str) -> Self {
        Self { id: codec::hash(holder.as_bytes()), is_admin: false }
    }
}

/// Which limits a charge counts against.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Purpose {
    /// So many calls, or none for a request that is still arriving.
    Calls(usize),
    /// An answer, or anything else that must leave a quarter of the memory for calls.
    Answer,
}

/// Whose memory has run out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shortage {
    Gateway,
    Tenant(Tenant),
}

/// What has been taken. It must be given to [`Ledger::release`].
#[must_use]
#[derive(Debug, Default)]
pub struct Charge {
    tenant: Option<Tenant>,
    of_whole: Amounts,
    of_tenant: Amounts,
    /// Its number among the unread answers, if it is for one.
    unread: Option<u64>,
}

impl Charge {
    /// For an answer that must be kept though there is no room.
    pub fn of_nothing(tenant: Option<Tenant>) -> Self {
        Self { tenant, ..Self::default() }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Amounts {
    bytes: usize,
    /// The part of `bytes` that is for answers.
    answers: usize,
    calls: usize,
}

/// `C` is what disconnects a client.
pub struct Ledger<C> {
    size: usize,
    whole: Account<C>,
    /// Only those that hold something.
    tenants: BTreeMap<Tenant, Account<C>>,
    last_unread: u64,
}

struct Account<C> {
    held: Amounts,
    /// The answers that wait to be read, oldest first.
    unread: BTreeMap<u64, (Instant, C)>,
}

impl<C> Default for Account<C> {
    fn default() -> Self {
        Self { held: Amounts::default(), unread: BTreeMap::new() }
    }
}

/// One limit on bytes, and how much of it is taken.
#[derive(Clone, Copy)]
struct Pool {
    size: usize,
    taken: usize,
}

impl Pool {
    /// What to count for `bytes`, if that leaves free what `headroom` says. It is at most a third of
    /// the pool, so even a small pool admits one call of any size.
    fn fit(self, bytes: usize, headroom: fn(usize, usize) -> usize) -> Option<usize> {
        let bytes = bytes.min(self.size / 3);
        (self.taken + bytes + headroom(bytes, self.size) <= self.size).then_some(bytes)
    }
}

impl<C: Clone> Ledger<C> {
    pub fn new(size: usize) -> Self {
        Self { size, whole: Account::default(), tenants: BTreeMap::new(), last_unread: 0 }
    }

    /// Takes nothing unless there is room for all of it. A cluster without tokens has no tenants.
    pub fn charge(
        &mut self,
        tenant: Option<Tenant>,
        purpose: Purpose,
        bytes: usize,
    ) -> Result<Charge, Shortage> {
        let (held, mut charge) = (self.held_by(tenant), Charge::of_nothing(tenant));
        match (purpose, tenant) {
            (Purpose::Answer, _) => {
                let pool = |size, held: Amounts| Pool { size: size / 4 * 3, taken: held.answers };
                (charge.of_whole.answers, charge.of_tenant.answers) =
                    self.fit(tenant, held, bytes, pool)?;
            }
            (Purpose::Calls(calls), Some(tenant)) if !tenant.is_admin => {
                if held.calls + calls > limits::CALLS {
                    return Err(Shortage::Tenant(tenant));
                }
                charge.of_tenant.calls = calls;
            }
            (Purpose::Calls(_), _) => {}
        }
        let pool = |size, held: Amounts| Pool { size, taken: held.bytes };
        (charge.of_whole.bytes, charge.of_tenant.bytes) = self.fit(tenant, held, bytes, pool)?;
        self.update(&charge, |held, amount| held + amount, |_| ());
        Ok(charge)
    }

    /// Makes a `charge` for calls one of so many `bytes`, or else leaves it as it is.
    pub fn resize(&mut self, charge: &mut Charge, bytes: usize) -> Result<(), Shortage> {
        self.update(charge, |held, amount| held - amount, |_| ());
        let resized = self.charge(charge.tenant, Purpose::Calls(charge.of_tenant.calls), bytes);
        *charge = resized.inspect_err(|_| self.update(charge, |held, it| held + it, |_| ()))?;
        Ok(())
    }

    /// What to count in the gateway's `pool`, and in that of a tenant which has `held` so much.
    fn fit(
        &self,
        tenant: Option<Tenant>,
        held: Amounts,
        bytes: usize,
        pool: impl Fn(usize, Amounts) -> Pool,
    ) -> Result<(usize, usize), Shortage> {
        let whole = pool(self.size, self.whole.held);
        let Some(tenant) = tenant else {
            return Ok((whole.fit(bytes, cost::headroom).ok_or(Shortage::Gateway)?, 0));
        };
        let own = pool(self.share_of(tenant), held);
        let of_tenant = own.fit(bytes, cost::headroom).ok_or(Shortage::Tenant(tenant))?;
        let reserve = |bytes, size| cost::headroom(bytes, size).min(size / RESERVED_PARTS);
        let of_whole = whole.fit(bytes, reserve).ok_or(Shortage::Gateway)?;
        let is_fair = tenant.is_admin || whole.size - whole.taken - of_whole >= own.taken;
        is_fair.then_some((of_whole, of_tenant)).ok_or(Shortage::Tenant(tenant))
    }

    /// Until the charge is released, `client` has an answer to read.
    pub fn await_reader(&mut self, now: Instant, charge: &mut Charge, client: &C) {
        self.last_unread += 1;
        let number = *charge.unread.insert(self.last_unread);
        self.update(charge, |held, _| held, |it| _ = it.insert(number, (now, client.clone())));
    }

    pub fn release(&mut self, charge: Charge) {
        let forget = |unread: &mut BTreeMap<_, _>| _ = charge.unread.map(|it| unread.remove(&it));
        self.update(&charge, |held, amount| held - amount, forget);
    }

    /// The clients to disconnect for a shortage: those that have left an answer unread for long, of
    /// the tenant that has run out, or of all if the gateway has.
    pub fn stalled(&mut self, now: Instant, shortage: Shortage) -> Vec<C> {
        let account = match shortage {
            Shortage::Gateway => Some(&mut self.whole),
            Shortage::Tenant(tenant) => self.tenants.get_mut(&tenant),
        };
        let Some(Account { unread, .. }) = account else { return Vec::new() };
        let next = || Some(unread.first_entry().filter(|it| it.get().0 + STALL <= now)?.remove().1);
        std::iter::from_fn(next).collect()
    }

    /// Whether over a quarter of the whole, or of the tenant's share, is taken.
    pub fn is_crowded(&self, tenant: Option<Tenant>) -> bool {
        let is_crowded = |size: usize, held: Amounts| size - held.bytes < size / 4 * 3;
        is_crowded(self.size, self.whole.held)
            || tenant.is_some_and(|it| is_crowded(self.share_of(it), self.held_by(tenant)))
    }

    fn share_of(&self, tenant: Tenant) -> usize {
        if tenant.is_admin { self.size } else { self.size / 2 }
    }

    fn held_by(&self, tenant: Option<Tenant>) -> Amounts {
        tenant.and_then(|it| self.tenants.get(&it)).map(|it| it.held).unwrap_or_default()
    }

    /// Changes the accounts that a charge is in.
    fn update(
        &mut self,
        charge: &Charge,
        combine: fn(usize, usize) -> usize,
        edit_unread: impl Fn(&mut BTreeMap<u64, (Instant, C)>),
    ) {
        let apply = |Account { held, unread }: &mut Account<C>, amounts: Amounts| {
            held.bytes = combine(held.bytes, amounts.bytes);
            held.answers = combine(held.answers, amounts.answers);
            held.calls = combine(held.calls, amounts.calls);
            edit_unread(unread);
        };
        apply(&mut self.whole, charge.of_whole);
        if let Some(tenant) = charge.tenant {
            let account = self.tenants.entry(tenant).or_default();
            apply(account, charge.of_tenant);
            if account.held == Amounts::default() && account.unread.is_empty() {
                self.tenants.remove(&tenant);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: usize = 64 << 20;
    const CALL: Purpose = Purpose::Calls(1);

    fn tenant(id: u64) -> Option<Tenant> {
        Some(Tenant { id, is_admin: false })
    }

    fn fill(
        ledger: &mut Ledger<u64>,
        who: Option<Tenant>,
        why: Purpose,
        bytes: usize,
    ) -> Vec<Charge> {
        std::iter::from_fn(|| ledger.charge(who, why, bytes).ok()).collect()
    }

    #[test]
    fn each_greedy_tenant_gets_half_of_what_the_others_leave_and_all_is_given_back() {
        let mut ledger = Ledger::new(SIZE);
        let charges = [1, 2, 3].map(|id| fill(&mut ledger, tenant(id), CALL, 8 << 10));
        assert_eq!(charges.each_ref().map(|it| it.len() * (8 << 10) / (1 << 20)), [32, 16, 8]);
        let large = ledger.charge(tenant(4), CALL, 2 << 20).expect("a modest tenant has room");
        charges.into_iter().flatten().chain([large]).for_each(|it| ledger.release(it));
        assert_eq!((ledger.whole.held, ledger.tenants.len()), (Amounts::default(), 0));
    }

    #[test]
    fn a_charge_that_cannot_grow_keeps_what_it_has() {
        let (mut ledger, mut charge) = (Ledger::new(SIZE), Charge::of_nothing(tenant(1)));
        ledger.resize(&mut charge, 1 << 20).unwrap();
        let others = fill(&mut ledger, tenant(1), CALL, 8 << 10);
        assert!(ledger.resize(&mut charge, 2 << 20).is_err());
        others.into_iter().for_each(|it| ledger.release(it));
        assert_eq!(ledger.whole.held.bytes, 1 << 20);
    }

    #[test]
    fn only_an_administrator_may_have_more_calls_than_the_limit() {
        let mut ledger = Ledger::new(SIZE);
        assert_eq!(fill(&mut ledger, tenant(1), CALL, 1).len(), limits::CALLS);
        let admin = Some(Tenant { id: 1, is_admin: true });
        assert!(ledger.charge(admin, Purpose::Calls(limits::CALLS + 1), 1).is_ok());
    }

    #[test]
    fn unread_answers_leave_a_quarter_for_calls() {
        let mut ledger = Ledger::new(SIZE);
        assert_eq!(fill(&mut ledger, None, Purpose::Answer, 1 << 10).len(), 48 << 10);
        assert_eq!(fill(&mut ledger, None, CALL, 1 << 10).len(), 16 << 10);
    }

    #[test]
    fn a_tenant_that_runs_out_loses_only_its_own_clients_that_have_stalled() {
        let (mut ledger, start) = (Ledger::new(SIZE), Instant::ZERO);
        let mut answer = |now, id, client| {
            let mut charge = ledger.charge(tenant(id), Purpose::Answer, 1 << 20).unwrap();
            ledger.await_reader(now, &mut charge, &client);
            charge
        };
        let [_stalled, read, _of_another] =
            [(1, 10), (1, 11), (2, 20)].map(|it| answer(start, it.0, it.1));
        let _recent = answer(start + STALL / 2, 1, 12);
        ledger.release(read);
        fill(&mut ledger, tenant(1), Purpose::Answer, 1 << 20);
        let shortage = ledger.charge(tenant(1), Purpose::Answer, 1 << 20).unwrap_err();
        assert_eq!(ledger.stalled(start + STALL, shortage), [10]);
        assert!(ledger.stalled(start + STALL, Shortage::Gateway).contains(&20));
    }
}
