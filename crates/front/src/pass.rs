//! A good token at work: what its calls may do, and how much of this node its holder may take.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use meridian_model::api::{Call, Code, Error, Reply, Response};
use meridian_model::{Key, Token};
use meridian_trust::{Keyring, Proof, Rights};

use crate::allowance::Share;
use crate::service::{Answer, overloaded};

/// A holder that has been quiet may make this much of its calls at once.
const BURST: Duration = Duration::from_secs(1);
/// Each time that this many more holders have come, the idle ones are forgotten.
const SWEEP_EVERY: usize = 1_024;

/// What each holder is taking of this node. Only the authority can add to their number.
#[derive(Default)]
pub(crate) struct Accounts(Mutex<BTreeMap<Key, Arc<Account>>>);

#[derive(Default)]
struct Account {
    connections: AtomicU32,
    /// When its calls so far would have ended, had they come at exactly its rate.
    paid_until: Mutex<Option<Instant>>,
    /// Its part of the gateway's allowance.
    share: OnceLock<Share>,
}

/// It counts as one of its holder's connections for as long as it lives.
pub(crate) struct Pass {
    keyring: Arc<Keyring>,
    proof: Proof,
    account: Arc<Account>,
}

impl Accounts {
    /// For a connection that is to give up its `last` pass for this one.
    pub(crate) fn pass(
        &self,
        keyring: &Arc<Keyring>,
        token: Token,
        last: Option<&Pass>,
    ) -> Result<Arc<Pass>, Error> {
        let proof = keyring.check(token)?;
        let (account, most) = (self.of(&proof.grant.holder), proof.grant.quota.connections);
        let is_renewal = last.is_some_and(|last| Arc::ptr_eq(&last.account, &account));
        let others = account.connections.fetch_add(1, Ordering::Relaxed) - u32::from(is_renewal);
        let pass = Pass { keyring: Arc::clone(keyring), proof, account };
        match most.filter(|most| others >= most.get()) {
            Some(most) => Err(overloaded(&format!("this token may have {most} connections here"))),
            None => Ok(Arc::new(pass)),
        }
    }

    fn of(&self, holder: &Key) -> Arc<Account> {
        let mut accounts = self.0.lock().expect("nothing panics while it holds the accounts");
        if accounts.len().is_multiple_of(SWEEP_EVERY) && !accounts.contains_key(holder) {
            accounts.retain(|_, account| Arc::strong_count(account) > 1);
        }
        Arc::clone(accounts.entry(holder.clone()).or_default())
    }
}

impl Pass {
    pub(crate) fn rights(&self) -> &Rights {
        &self.proof.grant.rights
    }

    /// It takes as long wherever the two differ, since a proxy's callers may share a connection.
    pub(crate) fn is_for(&self, token: &str) -> bool {
        let own = self.proof.token.reveal();
        let differences = own.bytes().zip(token.bytes()).fold(0, |sum, (a, b)| sum | (a ^ b));
        own.len() == token.len() && differences == 0
    }

    /// A token may expire or be revoked in the middle of a session or a watch.
    pub(crate) fn confirm(&self) -> Result<(), Error> {
        self.keyring.confirm(&self.proof)
    }

    /// Only an administrator may take more than half of a gateway's `bytes`.
    pub(crate) fn share(&self, bytes: usize) -> Option<Share> {
        let half = || Share::half_of(bytes);
        (!self.rights().admin).then(|| self.account.share.get_or_init(half).clone())
    }

    pub(crate) fn admit(&self, call: &mut Call) -> Result<(), Error> {
        self.confirm()?;
        self.pace()?;
        self.proof.grant.confine(call)
    }

    pub(crate) fn release(&self, mut response: Response) -> Answer {
        // A query may have waited for minutes, and hold what was written after the token lapsed.
        if !matches!(
            response.reply,
            Reply::Write { .. } | Reply::Transact(_) | Reply::Import { .. }
        ) {
            self.confirm()?;
        }
        self.proof.grant.release(&mut response.reply).map(|()| response)
    }

    fn pace(&self) -> Result<(), Error> {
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

impl Drop for Pass {
    fn drop(&mut self) {
        self.account.connections.fetch_sub(1, Ordering::Relaxed);
    }
}
