//! A request, with all that must be remembered to resend it safely.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use meridian_model::api::{Call, CallRequest, Code, Error, IdempotencyKey, in_another_region};
use meridian_model::shedding::Stage;
use meridian_model::{Bookmark, Position, Region, RequestId, Stamp, limits};

use crate::ids::{IdAllocator, SequenceGuard};
use crate::link::IdScope;
use crate::writes::Progress;

/// A request with its idempotency key. However often it is [sent](crate::Client::send), it takes
/// effect at most once.
///
/// It is made by [`Client::prepare`](crate::Client::prepare), or from a [`CallRequest`], which is
/// then sent exactly as it is. Until a prepared request is dropped, the cluster is asked to
/// remember its outcome, and those of the later requests under the same [name](crate::Client::name).
/// So drop it once you will not send it again.
#[derive(Debug)]
pub struct PreparedRequest {
    pub(crate) request: CallRequest,
    pub(crate) sends: u32,
    /// The gateway that it was last sent to. For a plain write, that fixes the region.
    pub(crate) gateway: Option<Arc<str>>,
    /// A bit for each of its [regions](Self::regions).
    pub(crate) regions: u32,
    /// Some send may have taken effect.
    pub(crate) may_have_run: bool,
    /// Its latest delivery showed that no send of it, or of any of its writes, can still run.
    pub(crate) is_final: bool,
    /// Where to look for it in the stream, if an error has said so for its oldest stamp.
    pub(crate) look_after: Option<Position>,
    /// When another process first sent it, if that did not pass on its stamp.
    unstamped_since: Option<SystemTime>,
    /// It is a plain write, or asks about one.
    pub(crate) stays_in_region: bool,
    /// Each send has the bookmark that its client has by then, unless this is `None`.
    pub(crate) prepared_by: Option<Preparer>,
    /// The results of many writes, while any of them is unknown.
    pub(crate) progress: Option<Box<Progress>>,
    /// Its stamps are no longer chosen afresh for each send.
    pub(crate) keeps_stamps: bool,
    /// Where the first such send's id is remembered.
    pub(crate) scope: Option<IdScope>,
    /// How long after the timeout an answer may still arrive.
    pub(crate) transfer_time: Duration,
    /// Its first condition is the client's own test of pending values.
    pub(crate) has_assumption: bool,
    /// Where in a transaction it is.
    pub(crate) stage: Stage,
    pub(crate) _guard: Option<SequenceGuard>,
}

/// The client that prepared a request.
#[derive(Debug)]
pub(crate) struct Preparer {
    pub(crate) ids: Arc<IdAllocator>,
    /// The bookmark of the answer that the request goes on from, which is never forgotten.
    pub(crate) anchor: Option<Bookmark>,
}

impl From<CallRequest> for PreparedRequest {
    fn from(request: CallRequest) -> Self {
        Self {
            stays_in_region: matches!(request.call, Call::Write { .. } | Call::Writes { .. }),
            request,
            sends: 0,
            gateway: None,
            regions: 0,
            may_have_run: false,
            is_final: false,
            look_after: None,
            unstamped_since: None,
            prepared_by: None,
            progress: None,
            keeps_stamps: false,
            scope: None,
            transfer_time: Duration::ZERO,
            has_assumption: false,
            stage: Stage::Unmarked,
            _guard: None,
        }
    }
}

impl PreparedRequest {
    /// The request, with the idempotency key that every send carries. The key
    /// has a stamp once the request has been sent, or [stamped](crate::Client::stamp).
    pub fn request(&self) -> &CallRequest {
        &self.request
    }

    /// Marks a read or a search as part of a transaction, so that an overloaded gateway sheds other gets
    /// before it. [`Client::transact`](crate::Client::transact) marks its own.
    #[must_use]
    pub fn in_transaction(mut self, stage: Stage) -> Self {
        self.stage = stage;
        self
    }

    /// The id of a write or a transaction, as subscribers will see it.
    pub fn id(&self) -> Option<&RequestId> {
        self.request.call.idempotency_key().map(|key| &key.id)
    }

    /// The key of each write or transaction in it.
    pub(crate) fn keys(&self) -> impl Iterator<Item = Option<&IdempotencyKey>> {
        let (one, many) = match &self.request.call {
            Call::Writes { writes, .. } => (None, &writes[..]),
            call => (call.idempotency_key().map(Some), &[][..]),
        };
        one.into_iter().chain(many.iter().map(|write| write.idempotency_key.as_ref()))
    }

    pub(crate) fn keys_mut(&mut self) -> impl Iterator<Item = &mut IdempotencyKey> {
        let (one, many) = match &mut self.request.call {
            Call::Writes { writes, .. } => (None, &mut writes[..]),
            call => (call.idempotency_key_mut(), &mut [][..]),
        };
        one.into_iter().chain(many.iter_mut().flat_map(|write| &mut write.idempotency_key))
    }

    /// Whether its next send may have any stamp, since no earlier one can take effect.
    pub(crate) fn takes_new_stamp(&self) -> bool {
        self._guard.is_some() && !self.may_have_run && !self.keeps_stamps
    }

    /// Whether the client made this id. One that its caller gave may be given again, with no stamp.
    pub(crate) fn owns(&self, id: &RequestId) -> bool {
        self._guard.as_ref().is_some_and(|guard| guard.covers(id))
    }

    pub(crate) fn set_stamp(&mut self, stamp: Stamp) {
        let guard = self._guard.take().expect("only the client's own ids are stamped");
        self.keys_mut().filter(|key| guard.covers(&key.id)).for_each(|key| key.stamp = Some(stamp));
        self._guard = Some(guard);
    }

    pub(crate) fn has_lost_stamp(&self) -> bool {
        self.unstamped_since.is_some()
    }

    /// In place of a stamp that was lost, the oldest is safe: it runs nowhere that has forgotten any.
    pub(crate) fn assume_oldest_stamp(&mut self, Stamp { region, .. }: Stamp) {
        let oldest = Stamp { region, ..Stamp::default() };
        self.keys_mut().for_each(|key| _ = key.stamp.get_or_insert(oldest));
    }

    /// Sends it wherever `first` must be resent.
    pub(crate) fn follow(&mut self, first: &Self) {
        (self.gateway, self.scope) = (first.gateway.clone(), first.scope.clone());
        self.stays_in_region = first.stays_in_region;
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

    /// Whether a release from before stamps might have forgotten it, and left no sign of that.
    pub(crate) fn may_be_forgotten(&self) -> bool {
        self.unstamped_since
            .is_some_and(|it| it.elapsed().unwrap_or_default() > limits::RESEND_WINDOW)
    }

    /// Fails if a send there would not be recognised as a resend. A cluster that has since been
    /// secured does recognise it.
    pub(crate) fn check_scope(&self, there: &IdScope) -> Result<(), Error> {
        match &self.scope {
            Some(first) if first.holder.is_some() && first.holder != there.holder => {
                Err(Error::new(Code::Forbidden, "only the holder that first sent it can resend it"))
            }
            Some(first) if first.region != there.region && self.stays_in_region => {
                Err(in_another_region())
            }
            _ => Ok(()),
        }
    }

    /// Declares that another process sent this request, no earlier than `time`, and did not learn
    /// its outcome. Sending it then settles it. If it has lost its stamp, it is too old after 30
    /// minutes, and may be sooner.
    #[must_use]
    pub fn first_sent_at(mut self, time: SystemTime) -> Self {
        let lacks_stamp = self.keys().flatten().any(|key| key.stamp.is_none());
        (self.may_have_run, self.unstamped_since) = (true, lacks_stamp.then_some(time));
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

    /// The regions that it has been sent to, but for those that refused it. If it has taken effect,
    /// it entered the log in one of these.
    pub fn regions(&self) -> impl Iterator<Item = Region> + use<> {
        let bits = self.regions;
        (0..u32::BITS as u8).filter(move |at| bits >> at & 1 == 1).map(Region)
    }

    pub(crate) fn note_region(&mut self, scope: &IdScope) {
        let region = scope.region.as_ref().and_then(|it| it.parse().ok());
        self.regions |= region.and_then(|it| 1_u32.checked_shl(it)).unwrap_or(0);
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
        (self.request.bookmark, self.prepared_by) = (bookmark, None);
        self
    }
}
