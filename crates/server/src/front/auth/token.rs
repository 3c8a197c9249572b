//! Verified tokens: what their calls may do, and their holders' quotas on this node.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use meridian_api::trust::{CheckedToken, Claims, Keyring, Rights};
use meridian_flow::tenant::{RateLimit, Tenant};
use meridian_model::api::{Call, CallResponse, Code, Error, Reply};
use meridian_model::{Key, Outcome, Token};
use tokio::sync::SetOnce;

use crate::front::net::pacing::HolderId;
use crate::front::tenant_clock;
use crate::front::wire::errors::{CallResult, overloaded};
use crate::lock;

/// Idle holders are forgotten each time that this many more have come.
const SWEEP_EVERY: usize = 1_024;
/// One in this many of a node's connections is kept for probes and administrators.
const RESERVED_PLACES: usize = 16;

/// Each holder's use of this node. Only the token authority can create holders, which bounds their
/// number.
///
/// A holder gets a new entry after each revocation, so that nothing that a stolen token has taken,
/// such as memory for calls that wait for minutes, counts against the next token.
#[derive(Default)]
pub(crate) struct HolderUsages {
    holders: Mutex<BTreeMap<(Key, u32), Arc<HolderUsage>>>,
    next_id: AtomicU64,
    /// How many connections the node takes, and how many slots its holders have in all.
    places: AtomicUsize,
    taken: Arc<AtomicUsize>,
}

#[derive(Default)]
struct HolderUsage {
    /// Names it in the ledgers of memory.
    id: u64,
    connections: AtomicUsize,
    rate: Mutex<RateLimit>,
}

/// One unit of a holder's connection quota, released when it is dropped.
struct ConnectionSlot {
    usage: Arc<HolderUsage>,
    taken: Arc<AtomicUsize>,
}

/// A token that one connection has shown. Each call, session and watch keeps the one it came with.
pub(crate) struct VerifiedToken {
    keyring: Arc<Keyring>,
    checked: CheckedToken,
    usage: Arc<HolderUsage>,
    /// Set by the first review that finds it expired or revoked.
    expiry: SetOnce<Error>,
}

/// The tokens in use on one connection, whose HTTP/2 streams may each show a different one.
///
/// The latest comes last, and is kept even if unused: its signature need not be checked again, and
/// an authenticated connection always counts against some holder. One holder's tokens share a slot.
/// The slots are kept here, since a call may hold its token long after the connection ends.
#[derive(Default)]
pub(crate) struct ConnectionTokens(Vec<(Arc<VerifiedToken>, Arc<ConnectionSlot>)>);

impl HolderUsages {
    pub(crate) fn add_places(&self, connections: usize) {
        self.places.fetch_add(connections, Ordering::Relaxed);
    }

    fn of(&self, claims: &Claims) -> Arc<HolderUsage> {
        let name = (claims.holder.clone(), claims.generation);
        let mut usages = self.holders.lock().expect("nothing panics under this lock");
        if usages.len().is_multiple_of(SWEEP_EVERY) && !usages.contains_key(&name) {
            usages.retain(|_, usage| Arc::strong_count(usage) > 1);
        }
        let id = || self.next_id.fetch_add(1, Ordering::Relaxed);
        let new = || HolderUsage { id: id(), ..HolderUsage::default() }.into();
        Arc::clone(usages.entry(name).or_insert_with(new))
    }

    /// Whatever its quota, a holder leaves as many places free as it has, and the reserve. So it
    /// has under half of them, and the next holder under half of the rest.
    fn take_slot(
        &self,
        usage: &Arc<HolderUsage>,
        claims: &Claims,
    ) -> Result<ConnectionSlot, Error> {
        let own = usage.connections.fetch_add(1, Ordering::Relaxed);
        let places = self.places.load(Ordering::Relaxed);
        let free = places.saturating_sub(self.taken.fetch_add(1, Ordering::Relaxed));
        let slot = ConnectionSlot { usage: Arc::clone(usage), taken: Arc::clone(&self.taken) };
        match claims.quota.connections.filter(|most| own >= most.get() as usize) {
            Some(most) => Err(overloaded(&format!("this token may have {most} connections here"))),
            None if free <= own + places / RESERVED_PLACES && !claims.rights.admin => {
                Err(overloaded("this token has its share of the connections that this node takes"))
            }
            None => Ok(slot),
        }
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.usage.connections.fetch_sub(1, Ordering::Relaxed);
        self.taken.fetch_sub(1, Ordering::Relaxed);
    }
}

impl ConnectionTokens {
    /// The holder of the latest token.
    pub(crate) fn holder_id(&self) -> HolderId {
        self.0.last().map(|(verified, _)| Arc::as_ptr(&verified.usage).addr())
    }

    /// Who is charged for what the connection takes.
    pub(crate) fn tenant(&self) -> Option<Tenant> {
        self.0.last().map(|(verified, _)| verified.tenant())
    }

    /// Verifies the `token` that a request shows, or finds it among those verified before.
    pub(crate) fn show(
        &mut self,
        keyring: &Arc<Keyring>,
        usages: &HolderUsages,
        token: &str,
    ) -> Result<Arc<VerifiedToken>, Error> {
        let (verified, slot) = match self.0.iter().rposition(|(it, _)| it.is_for(token)) {
            Some(at) => self.0[at].0.confirm().map(|()| self.0.remove(at))?,
            None => self.verify(keyring, usages, token.parse()?)?,
        };
        self.0.retain(|(verified, _)| is_in_use(verified));
        self.0.push((Arc::clone(&verified), slot));
        Ok(verified)
    }

    /// Notifies the sessions of each token that has expired or been revoked. Returns whether one
    /// that was notified before is still in use, which only closing the connection will end.
    pub(crate) fn review(&mut self) -> bool {
        let last = self.0.pop();
        self.0.retain(|(verified, _)| is_in_use(verified));
        self.0.extend(last);
        let mut invalid =
            self.0.iter().filter_map(|(verified, _)| Some((verified, verified.confirm().err()?)));
        invalid.any(|(verified, why)| verified.expiry.set(why).is_err())
    }

    fn verify(
        &self,
        keyring: &Arc<Keyring>,
        usages: &HolderUsages,
        token: Token,
    ) -> Result<(Arc<VerifiedToken>, Arc<ConnectionSlot>), Error> {
        let checked = keyring.check(token)?;
        let usage = usages.of(&checked.claims);
        let slot = match self.0.iter().find(|(_, slot)| Arc::ptr_eq(&slot.usage, &usage)) {
            Some((_, slot)) => Arc::clone(slot),
            None => usages.take_slot(&usage, &checked.claims)?.into(),
        };
        let verified =
            VerifiedToken { keyring: Arc::clone(keyring), checked, usage, expiry: SetOnce::new() };
        Ok((verified.into(), slot))
    }
}

fn is_in_use(verified: &Arc<VerifiedToken>) -> bool {
    Arc::strong_count(verified) > 1
}

impl VerifiedToken {
    pub(crate) fn rights(&self) -> &Rights {
        &self.checked.claims.rights
    }

    pub(crate) fn holder(&self) -> &Key {
        &self.checked.claims.holder
    }

    /// Compares in constant time, since a proxy's callers may share a connection.
    fn is_for(&self, token: &str) -> bool {
        let own = self.checked.token.reveal();
        let differences = own.bytes().zip(token.bytes()).fold(0, |sum, (a, b)| sum | (a ^ b));
        own.len() == token.len() && differences == 0
    }

    /// A token may expire or be revoked in the middle of a session or a watch.
    pub(crate) fn confirm(&self) -> Result<(), Error> {
        self.keyring.confirm(&self.checked)
    }

    /// Waits until a review finds that the token has expired or been revoked.
    pub(crate) async fn expiry(&self) -> Error {
        self.expiry.wait().await.clone()
    }

    /// Who is charged for its calls.
    pub(crate) fn tenant(&self) -> Tenant {
        Tenant { id: self.usage.id, is_admin: self.rights().admin }
    }

    pub(crate) fn admit(&self, call: &mut Call) -> Result<(), Error> {
        self.confirm()?;
        self.throttle()?;
        self.checked.claims.confine(call)
    }

    pub(crate) fn release(&self, mut response: CallResponse) -> CallResult {
        // A query may have waited for minutes, and may hold data written after the token became
        // invalid. So may a rejection or a decline. Only a call that took effect must be told so.
        use Reply::{Import, Transact, Write, Writes};
        match response.reply {
            Write { .. } | Writes(_) | Import { .. } | Transact(Outcome::Committed { .. }) => {}
            _ => self.confirm()?,
        }
        self.checked.claims.release(&mut response.reply).map(|()| response)
    }

    fn throttle(&self) -> Result<(), Error> {
        let Some(rate) = self.checked.claims.quota.calls_per_s else { return Ok(()) };
        lock(&self.usage.rate).admit(tenant_clock(), rate).map_err(|wait| {
            let why = format!("this token may make {rate} calls a second here");
            Error::new(Code::Overloaded, why).retry_after(wait)
        })
    }
}
