//! A good token at work: what its calls may do, and how much of this node its holder may take.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use meridian_api::trust::{CheckedToken, Claims, Keyring, Rights};
use meridian_model::api::{Call, CallResponse, Code, Error, Reply};
use meridian_model::{Key, Token};
use tokio::sync::SetOnce;

use super::memory::HolderBudget;
use super::service::{CallResult, overloaded};

/// A holder that has been quiet may make this much of its calls at once.
const BURST: Duration = Duration::from_secs(1);
/// Each time that this many more holders have come, the idle ones are forgotten.
const SWEEP_EVERY: usize = 1_024;

/// What each holder is taking of this node. Only the authority can add to their number.
///
/// A holder has a new account after each revocation, so that nothing a thief has taken, such as
/// room for calls that wait for minutes, counts against the next token.
#[derive(Default)]
pub(crate) struct HolderUsages(Mutex<BTreeMap<(Key, u32), Arc<HolderUsage>>>);

#[derive(Default)]
struct HolderUsage {
    connections: AtomicU32,
    /// When its calls so far would have ended, had they come at exactly its rate.
    paid_until: Mutex<Option<Instant>>,
    /// Its part of the gateway's allowance.
    share: OnceLock<HolderBudget>,
}

/// One of a holder's connections. It is given back when it is dropped.
struct ConnectionSlot(Arc<HolderUsage>);

/// A token that one connection has shown. Each call, session and watch keeps the one it came with.
pub(crate) struct VerifiedToken {
    keyring: Arc<Keyring>,
    proof: CheckedToken,
    account: Arc<HolderUsage>,
    /// Set by the first review that finds it expired or revoked.
    expiry: SetOnce<Error>,
}

/// The passes in use on one connection, whose HTTP/2 streams may each show another token.
///
/// The one shown last comes last, and is kept though nothing uses it: its signature need not be
/// checked again, and a known connection always counts against some holder. Passes of one holder
/// share a slot. The slots are here, since a call may keep its pass long after the connection ends.
#[derive(Default)]
pub(crate) struct ConnectionTokens(Vec<(Arc<VerifiedToken>, Arc<ConnectionSlot>)>);

impl HolderUsages {
    fn of(&self, grant: &Claims) -> Arc<HolderUsage> {
        let name = (grant.holder.clone(), grant.generation);
        let mut accounts = self.0.lock().expect("nothing panics while it holds the accounts");
        if accounts.len().is_multiple_of(SWEEP_EVERY) && !accounts.contains_key(&name) {
            accounts.retain(|_, account| Arc::strong_count(account) > 1);
        }
        Arc::clone(accounts.entry(name).or_default())
    }
}

impl ConnectionSlot {
    fn take(account: &Arc<HolderUsage>, grant: &Claims) -> Result<Self, Error> {
        let others = account.connections.fetch_add(1, Ordering::Relaxed);
        let slot = Self(Arc::clone(account));
        match grant.quota.connections.filter(|most| others >= most.get()) {
            Some(most) => Err(overloaded(&format!("this token may have {most} connections here"))),
            None => Ok(slot),
        }
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.0.connections.fetch_sub(1, Ordering::Relaxed);
    }
}

impl ConnectionTokens {
    /// The pass for a request that shows `token`.
    pub(crate) fn show(
        &mut self,
        keyring: &Arc<Keyring>,
        accounts: &HolderUsages,
        token: &str,
    ) -> Result<Arc<VerifiedToken>, Error> {
        let (pass, slot) = match self.0.iter().rposition(|(pass, _)| pass.is_for(token)) {
            Some(at) => self.0[at].0.confirm().map(|()| self.0.remove(at))?,
            None => self.issue(keyring, accounts, token.parse()?)?,
        };
        self.0.retain(|(pass, _)| is_in_use(pass));
        self.0.push((Arc::clone(&pass), slot));
        Ok(pass)
    }

    /// Tells the sessions of each token that has lapsed. Gives whether one that had been told is
    /// still here, which only closing the connection will end.
    pub(crate) fn review(&mut self) -> bool {
        let last = self.0.pop();
        self.0.retain(|(pass, _)| is_in_use(pass));
        self.0.extend(last);
        let mut lapsed = self.0.iter().filter_map(|(pass, _)| Some((pass, pass.confirm().err()?)));
        lapsed.any(|(pass, why)| pass.expiry.set(why).is_err())
    }

    fn issue(
        &self,
        keyring: &Arc<Keyring>,
        accounts: &HolderUsages,
        token: Token,
    ) -> Result<(Arc<VerifiedToken>, Arc<ConnectionSlot>), Error> {
        let proof = keyring.check(token)?;
        let account = accounts.of(&proof.grant);
        let slot = match self.0.iter().find(|(_, slot)| Arc::ptr_eq(&slot.0, &account)) {
            Some((_, slot)) => Arc::clone(slot),
            None => ConnectionSlot::take(&account, &proof.grant)?.into(),
        };
        let pass =
            VerifiedToken { keyring: Arc::clone(keyring), proof, account, expiry: SetOnce::new() };
        Ok((pass.into(), slot))
    }
}

fn is_in_use(pass: &Arc<VerifiedToken>) -> bool {
    Arc::strong_count(pass) > 1
}

impl VerifiedToken {
    pub(crate) fn rights(&self) -> &Rights {
        &self.proof.grant.rights
    }

    pub(crate) fn holder(&self) -> &Key {
        &self.proof.grant.holder
    }

    /// It takes as long wherever the two differ, since a proxy's callers may share a connection.
    fn is_for(&self, token: &str) -> bool {
        let own = self.proof.token.reveal();
        let differences = own.bytes().zip(token.bytes()).fold(0, |sum, (a, b)| sum | (a ^ b));
        own.len() == token.len() && differences == 0
    }

    /// A token may expire or be revoked in the middle of a session or a watch.
    fn confirm(&self) -> Result<(), Error> {
        self.keyring.confirm(&self.proof)
    }

    /// Waits for a review to find that it has lapsed.
    pub(crate) async fn expiry(&self) -> Error {
        self.expiry.wait().await.clone()
    }

    /// Only an administrator may take more than half of a gateway's `bytes`.
    pub(crate) fn share(&self, bytes: usize) -> Option<HolderBudget> {
        let half = || HolderBudget::half_of(bytes);
        (!self.rights().admin).then(|| self.account.share.get_or_init(half).clone())
    }

    pub(crate) fn admit(&self, call: &mut Call) -> Result<(), Error> {
        self.confirm()?;
        self.throttle()?;
        self.proof.grant.confine(call)
    }

    pub(crate) fn release(&self, mut response: CallResponse) -> CallResult {
        // A query may have waited for minutes, and hold what was written after the token lapsed.
        if !matches!(
            response.reply,
            Reply::Write { .. } | Reply::Writes(_) | Reply::Transact(_) | Reply::Import { .. }
        ) {
            self.confirm()?;
        }
        self.proof.grant.release(&mut response.reply).map(|()| response)
    }

    fn throttle(&self) -> Result<(), Error> {
        let Some(rate) = self.proof.grant.quota.calls_per_s else { return Ok(()) };
        let mut paid_until = self.account.paid_until.lock().expect("no arithmetic here panics");
        let now = Instant::now();
        let next = paid_until.unwrap_or(now).max(now) + Duration::from_secs(1) / rate.get();
        if next > now + BURST {
            let why = format!("this token may make {rate} calls a second here");
            return Err(Error::new(Code::Overloaded, why).retry_after(next - (now + BURST)));
        }
        *paid_until = Some(next);
        Ok(())
    }
}
