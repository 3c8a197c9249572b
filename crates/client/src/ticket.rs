//! A request, with all that must be remembered to resend it safely.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use meridian_model::api::{Call, Request, Stamp};
use meridian_model::{Bookmark, Key, RequestId};
use smallvec::SmallVec;

use crate::lock;

/// Made by [`Client::prepare`](crate::Client::prepare), or from a [`Request`] that is then sent
/// exactly as it is. Send it as often as you like: with an id, it takes effect once.
///
/// Until a prepared ticket is dropped, the cluster is asked to remember its outcome and those of
/// the client's later requests. So do not keep one for longer than you might resend it.
#[derive(Debug)]
pub struct Ticket {
    pub(crate) request: Request,
    pub(crate) sends: u32,
    /// Where it was last sent. For a plain write, that fixes the region.
    pub(crate) gateway: Option<Arc<str>>,
    /// Some send may have taken effect.
    pub(crate) may_have_run: bool,
    pub(crate) _claim: Option<Claim>,
}

impl From<Request> for Ticket {
    fn from(request: Request) -> Self {
        Self { request, sends: 0, gateway: None, may_have_run: false, _claim: None }
    }
}

impl Ticket {
    /// With the id and the bookmark that every send carries.
    pub fn request(&self) -> &Request {
        &self.request
    }

    pub fn id(&self) -> Option<&RequestId> {
        match &self.request.call {
            Call::Write { stamp, .. } | Call::Transact { stamp, .. } => {
                stamp.as_ref().map(|stamp| &stamp.id)
            }
            _ => None,
        }
    }

    /// Whether it takes effect once however often it is sent. An import's recipe is its id.
    pub(crate) fn is_idempotent(&self) -> bool {
        match &self.request.call {
            Call::Writes { writes, .. } => writes.iter().all(|write| write.stamp.is_some()),
            Call::Import { .. } => true,
            _ => self.id().is_some(),
        }
    }

    /// How many times it has been handed to a gateway.
    pub fn sends(&self) -> u32 {
        self.sends
    }

    /// The address of the gateway that it was last sent to.
    pub fn gateway(&self) -> Option<&str> {
        self.gateway.as_deref()
    }

    /// Applies afresh to each [`Client::send`](crate::Client::send).
    #[must_use]
    pub fn with_timeout(mut self, timeout: Duration) -> Self {
        self.request.timeout = timeout;
        self
    }

    #[must_use]
    pub fn with_bookmark(mut self, bookmark: Option<Bookmark>) -> Self {
        self.request.bookmark = bookmark;
        self
    }
}

/// Hands out one client's ids, and knows which of them may still be resent.
#[derive(Debug)]
pub(crate) struct Ledger {
    pub client: Key,
    sequences: Mutex<Sequences>,
}

#[derive(Debug, Default)]
struct Sequences {
    last: u64,
    /// In order.
    claimed: SmallVec<[u64; 4]>,
}

/// Keeps `settled_below` at or below one sequence, for as long as it lives.
#[derive(Debug)]
pub(crate) struct Claim {
    ledger: Arc<Ledger>,
    sequence: u64,
}

impl Ledger {
    pub(crate) fn new(client: Key) -> Arc<Self> {
        Arc::new(Self { client, sequences: Mutex::default() })
    }

    /// Fills in the stamps that are missing. `None` if there are none.
    pub(crate) fn stamp<'a>(
        self: &Arc<Self>,
        stamps: impl IntoIterator<Item = &'a mut Option<Stamp>>,
    ) -> Option<Claim> {
        let mut sequences = lock(&self.sequences);
        let first = sequences.last + 1;
        let settled_below = sequences.claimed.first().copied().unwrap_or(first);
        for stamp in stamps.into_iter().filter(|stamp| stamp.is_none()) {
            sequences.last += 1;
            let id = RequestId { client: self.client.clone(), sequence: sequences.last };
            *stamp = Some(Stamp::new(id, settled_below));
        }
        (sequences.last >= first).then(|| {
            sequences.claimed.push(first);
            Claim { ledger: self.clone(), sequence: first }
        })
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let claimed = &mut lock(&self.ledger.sequences).claimed;
        claimed.remove(claimed.binary_search(&self.sequence).expect("it is claimed until now"));
    }
}
