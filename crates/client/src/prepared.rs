//! A request, with all that must be remembered to resend it safely.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use meridian_model::api::{Call, CallRequest, IdempotencyKey};
use meridian_model::{Bookmark, Key, RequestId};

use crate::lock;

/// Made by [`Client::prepare`](crate::Client::prepare), or from a [`CallRequest`] that is then sent
/// exactly as it is. Send it as often as you like: with an id, it takes effect once.
///
/// Until a prepared ticket is dropped, the cluster is asked to remember its outcome and those of
/// the client's later requests. So do not keep one for longer than you might resend it.
#[derive(Debug)]
pub struct PreparedRequest {
    pub(crate) request: CallRequest,
    pub(crate) sends: u32,
    /// Where it was last sent. For a plain write, that fixes the region.
    pub(crate) gateway: Option<Arc<str>>,
    /// Some send may have taken effect.
    pub(crate) may_have_run: bool,
    pub(crate) _guard: Option<SequenceGuard>,
}

impl From<CallRequest> for PreparedRequest {
    fn from(request: CallRequest) -> Self {
        Self { request, sends: 0, gateway: None, may_have_run: false, _guard: None }
    }
}

impl PreparedRequest {
    /// With the id and the bookmark that every send carries.
    pub fn request(&self) -> &CallRequest {
        &self.request
    }

    pub fn id(&self) -> Option<&RequestId> {
        match &self.request.call {
            Call::Write { idempotency_key, .. } | Call::Transact { idempotency_key, .. } => {
                idempotency_key.as_ref().map(|idempotency_key| &idempotency_key.id)
            }
            _ => None,
        }
    }

    /// Whether it takes effect once however often it is sent. An import's recipe is its id.
    pub(crate) fn is_idempotent(&self) -> bool {
        match &self.request.call {
            Call::Writes { writes, .. } => {
                writes.iter().all(|write| write.idempotency_key.is_some())
            }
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
pub(crate) struct IdAllocator {
    pub client: Key,
    sequences: Mutex<Sequences>,
}

#[derive(Debug, Default)]
struct Sequences {
    last: u64,
    /// In order.
    claimed: Vec<u64>,
}

/// Keeps `settled_below` at or below one sequence, for as long as it lives.
#[derive(Debug)]
pub(crate) struct SequenceGuard {
    ids: Arc<IdAllocator>,
    sequence: u64,
}

impl IdAllocator {
    pub(crate) fn new(client: Key) -> Arc<Self> {
        Arc::new(Self { client, sequences: Mutex::default() })
    }

    /// Fills in the stamps that are missing. `None` if there are none.
    pub(crate) fn idempotency_key<'a>(
        self: &Arc<Self>,
        idempotency_keys: impl IntoIterator<Item = &'a mut Option<IdempotencyKey>>,
    ) -> Option<SequenceGuard> {
        let mut sequences = lock(&self.sequences);
        let first = sequences.last + 1;
        let settled_below = sequences.claimed.first().copied().unwrap_or(first);
        for idempotency_key in
            idempotency_keys.into_iter().filter(|idempotency_key| idempotency_key.is_none())
        {
            sequences.last += 1;
            let id = RequestId { client: self.client.clone(), sequence: sequences.last };
            *idempotency_key = Some(IdempotencyKey::new(id, settled_below));
        }
        (sequences.last >= first).then(|| {
            sequences.claimed.push(first);
            SequenceGuard { ids: self.clone(), sequence: first }
        })
    }
}

impl Drop for SequenceGuard {
    fn drop(&mut self) {
        let claimed = &mut lock(&self.ids.sequences).claimed;
        claimed.remove(claimed.binary_search(&self.sequence).expect("it is claimed until now"));
    }
}
