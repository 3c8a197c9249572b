//! A request, with all that must be remembered to resend it safely.

use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use meridian_api::in_another_region;
use meridian_model::api::{Call, CallRequest, Code, Error, IdempotencyKey};
use meridian_model::{Bookmark, Key, RequestId, limits};
use tokio::time::Instant;

use crate::link::IdScope;
use crate::lock;

/// A request with its idempotency key. However often it is [sent](crate::Client::send), it takes
/// effect at most once. So it is not sent again once the cluster may have forgotten its key, 30
/// minutes after the first send that may have run.
///
/// It is made by [`Client::prepare`](crate::Client::prepare), or from a [`CallRequest`], which is
/// then sent exactly as it is. Until a prepared request is dropped, the cluster is asked to
/// remember its outcome and those of the client's later requests. So drop it once you will not send
/// it again.
#[derive(Debug)]
pub struct PreparedRequest {
    pub(crate) request: CallRequest,
    pub(crate) sends: u32,
    /// The gateway that it was last sent to. For a plain write, that fixes the region.
    pub(crate) gateway: Option<Arc<str>>,
    /// Some send may have taken effect.
    pub(crate) may_have_run: bool,
    /// When the first such send was. The monotonic clock stops while a machine sleeps.
    pub(crate) first_sent: Option<(Instant, SystemTime)>,
    /// Where that send's id is remembered.
    pub(crate) scope: Option<IdScope>,
    /// How long after the timeout an answer may still arrive.
    pub(crate) transfer_time: Duration,
    pub(crate) _guard: Option<SequenceGuard>,
}

impl From<CallRequest> for PreparedRequest {
    fn from(request: CallRequest) -> Self {
        let (sends, gateway, may_have_run, first_sent, scope, transfer_time, _guard) =
            Default::default();
        Self { request, sends, gateway, may_have_run, first_sent, scope, transfer_time, _guard }
    }
}

impl PreparedRequest {
    /// The request, with the idempotency key and the bookmark that every send carries.
    pub fn request(&self) -> &CallRequest {
        &self.request
    }

    /// The id of a write or a transaction, as subscribers will see it.
    pub fn id(&self) -> Option<&RequestId> {
        match &self.request.call {
            Call::Write { idempotency_key, .. } | Call::Transact { idempotency_key, .. } => {
                idempotency_key.as_ref().map(|key| &key.id)
            }
            _ => None,
        }
    }

    /// Whether it is safe to send twice. An import is recognised by its recipe.
    pub(crate) fn is_idempotent(&self) -> bool {
        match &self.request.call {
            Call::Writes { writes, .. } => {
                writes.iter().all(|write| write.idempotency_key.is_some())
            }
            Call::Import { .. } => true,
            _ => self.id().is_some(),
        }
    }

    /// Whether it might now run as a new request, though an earlier send has run.
    pub(crate) fn may_be_forgotten(&self) -> bool {
        self.first_sent.is_some_and(|(monotonic, wall)| {
            monotonic.elapsed().max(wall.elapsed().unwrap_or_default()) > limits::RESEND_WINDOW
        })
    }

    pub(crate) fn is_plain_write(&self) -> bool {
        matches!(self.request.call, Call::Write { .. } | Call::Writes { .. })
    }

    /// Fails if a send there would not be recognised as a resend. A cluster that has since been
    /// secured does recognise it.
    pub(crate) fn check_scope(&self, there: &IdScope) -> Result<(), Error> {
        match &self.scope {
            Some(first) if first.holder.is_some() && first.holder != there.holder => {
                Err(Error::new(Code::Forbidden, "only the holder that first sent it can resend it"))
            }
            Some(first) if first.region != there.region && self.is_plain_write() => {
                Err(in_another_region())
            }
            _ => Ok(()),
        }
    }

    /// Declares that another process sent this request, no earlier than `time`, and did not learn
    /// its outcome. Sending it then settles it.
    #[must_use]
    pub fn first_sent_at(mut self, time: SystemTime) -> Self {
        (self.may_have_run, self.first_sent) = (true, Some((Instant::now(), time)));
        self
    }

    /// How many times it has been sent to a gateway.
    pub fn sends(&self) -> u32 {
        self.sends
    }

    /// The address of the gateway that it was last sent to.
    pub fn gateway(&self) -> Option<&str> {
        self.gateway.as_deref()
    }

    /// Sets the time allowed for each call of [`Client::send`](crate::Client::send).
    #[must_use]
    pub fn with_timeout(mut self, timeout: Duration) -> Self {
        self.request.timeout = timeout;
        self
    }

    /// Sends this bookmark instead of the client's.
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
    /// The first sequence of each request that may still be sent, in order.
    unsettled: Vec<u64>,
}

/// While it lives, `settled_below` stays at or below its sequence, so the cluster remembers it.
#[derive(Debug)]
pub(crate) struct SequenceGuard {
    ids: Arc<IdAllocator>,
    sequence: u64,
}

impl IdAllocator {
    pub(crate) fn new(client: Key) -> Arc<Self> {
        Arc::new(Self { client, sequences: Mutex::default() })
    }

    /// Fills in the keys that are missing. Returns `None` if none was.
    pub(crate) fn assign<'a>(
        self: &Arc<Self>,
        keys: impl IntoIterator<Item = &'a mut Option<IdempotencyKey>>,
    ) -> Option<SequenceGuard> {
        let mut sequences = lock(&self.sequences);
        let first = sequences.last + 1;
        let settled_below = sequences.unsettled.first().copied().unwrap_or(first);
        for key in keys.into_iter().filter(|key| key.is_none()) {
            sequences.last += 1;
            let id = RequestId { client: self.client.clone(), sequence: sequences.last };
            *key = Some(IdempotencyKey::new(id, settled_below));
        }
        (sequences.last >= first).then(|| {
            sequences.unsettled.push(first);
            SequenceGuard { ids: self.clone(), sequence: first }
        })
    }
}

impl Drop for SequenceGuard {
    fn drop(&mut self) {
        let unsettled = &mut lock(&self.ids.sequences).unsettled;
        unsettled
            .remove(unsettled.binary_search(&self.sequence).expect("only its guard removes it"));
    }
}
