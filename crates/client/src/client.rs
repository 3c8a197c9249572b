//! The client's identity and bookmark, and the low-level path that every call takes.

use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meridian_model::api::{self, Call, CallRequest, CallResponse};
use meridian_model::{Bookmark, Credentials, Key, Stamp, limits};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::{StdRng, SysRng};
use tokio::time::timeout;

use crate::calls::wrong_reply;
use crate::hedge::Hedger;
use crate::ids::IdAllocator;
use crate::link::Access;
use crate::pending_values::hide_assumption;
use crate::prepared::Preparer;
use crate::routes::RegionRoutes;
use crate::writes::Memory;
use crate::{Config, Error, PreparedRequest, lock, resend, writes};

/// About 95 bits, and short enough to be stored without an allocation.
const RANDOM_NAME_CHARS: usize = 16;

/// A connection to a cluster, on which any number of calls may be in progress.
///
/// Make one, and clone it for each task. Clones are cheap, and share the connection and the
/// bookmark, so each reads the others' writes. It must be used inside a Tokio runtime. Like the
/// runtime, it cannot be used in a forked child, which must make its own.
#[derive(Clone)]
pub struct Client {
    shared: Arc<ClientShared>,
    pub(crate) timeout: Duration,
    pub(crate) attempts: u32,
    /// See [`Client::anchored`].
    anchor: Option<Arc<Mutex<Option<Bookmark>>>>,
}

struct ClientShared {
    routes: RegionRoutes,
    hedger: Hedger,
    ids: Arc<IdAllocator>,
    bookmark: Mutex<Option<Bookmark>>,
    memory: Mutex<Memory>,
    stamp: Mutex<Option<Stamp>>,
    /// The id of the process that made it.
    process: u32,
}

impl Client {
    /// Makes a client that connects when it is first used.
    pub fn new(config: Config) -> Self {
        let mut name = config.label.to_string();
        // The thread's generator would give the same name in every forked child.
        let mut random = StdRng::try_from_rng(&mut SysRng).expect("the system has randomness");
        Alphanumeric.append_string(&mut random, &mut name, RANDOM_NAME_CHARS);
        let routes = RegionRoutes::new(config.regions, config.prefers_first, &config.access);
        let ids = IdAllocator::new(&name);
        let (hedger, bookmark, memory, stamp) = Default::default();
        let process = std::process::id();
        let shared =
            Arc::new(ClientShared { routes, hedger, ids, bookmark, memory, stamp, process });
        let timeout = config.timeout.min(limits::TIMEOUT);
        Self { shared, timeout, attempts: config.attempts, anchor: None }
    }

    /// Makes a client, and waits until it is [ready](Client::ready).
    pub async fn connect(config: Config) -> Result<Self, Error> {
        let client = Self::new(config);
        client.ready().await?;
        Ok(client)
    }

    /// Waits, up to the timeout, until a gateway has accepted the connection and the credentials.
    pub async fn ready(&self) -> Result<(), Error> {
        let mut failure = resend::no_answer();
        let connected = timeout(self.timeout, async {
            loop {
                match self.shared.routes.link()?.reserve().await {
                    Ok(_) => return Ok::<_, api::Error>(()),
                    Err(error) if resend::is_denial(&error) => return Err(error),
                    Err(error) => failure = error,
                }
            }
        });
        Ok(connected.await.unwrap_or(Err(failure))?)
    }

    /// A clone whose calls have another [timeout](Config::timeout).
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(limits::TIMEOUT), ..self.clone() }
    }

    /// A clone for calls that go on from each other's positions. It keeps the bookmark of its last
    /// answer even if the client [forgets](Client::forget_bookmark) its own, since only a bookmark
    /// says which branch of the log a position is on.
    pub(crate) fn anchored(&self) -> Self {
        Self { anchor: Some(Arc::default()), ..self.clone() }
    }

    /// Reconnects with a new token or a new `ca.pem`. Calls in progress finish on the old
    /// connection. The client and its clones keep their bookmark and their watches.
    pub fn set_credentials(&self, credentials: &Credentials) {
        self.shared.routes.set_access(&Access::with(credentials));
    }

    pub(crate) fn holder(&self) -> Option<Key> {
        self.shared.routes.holder()
    }

    /// The `client` part of its requests' ids, which subscribers see.
    ///
    /// While a [prepared request](PreparedRequest) has been kept for over 5 seconds, later ones may
    /// go under a spare name, so that the cluster can forget them and remember that one. A spare
    /// name differs only in its last two characters, which are `.1` to `.f`.
    pub fn name(&self) -> &str {
        self.shared.ids.usual_name()
    }

    /// A token for everything that this client has written or read, or `None` before its first
    /// answer.
    ///
    /// It converts to and from a string, so it can be passed to another process.
    pub fn bookmark(&self) -> Option<Bookmark> {
        lock(&self.shared.bookmark).clone()
    }

    /// That of its latest answer, for an id of your own. The client stamps its own ids itself.
    pub fn last_stamp(&self) -> Option<Stamp> {
        *lock(&self.shared.stamp)
    }

    /// Makes later calls also include everything that another client's [bookmark](Client::bookmark)
    /// covers. Fails if the bookmark is from another cluster.
    pub fn join_bookmark(&self, other: &Bookmark) -> Result<(), Error> {
        match &mut *lock(&self.shared.bookmark) {
            Some(own) if own.can_join(other) => own.join(other),
            Some(_) => Err(api::Error::invalid("that bookmark is from another cluster"))?,
            none => *none = Some(other.clone()),
        }
        Ok(())
    }

    /// Drops the bookmark, and with it the guarantee of reading earlier writes.
    ///
    /// Use this when the cluster refuses the bookmark: for example, if it covers regional writes
    /// that were lost with their region. A transaction or a watch that has already seen lost writes
    /// still fails.
    pub fn forget_bookmark(&self) {
        *lock(&self.shared.bookmark) = None;
        *lock(&self.shared.memory) = Memory::default();
    }

    /// Prepares a call for [`Client::send`]. It gets the client's timeout, and an idempotency key if
    /// it takes one and has none. Each send has the client's bookmark as it is by then.
    pub fn prepare(&self, mut call: Call) -> PreparedRequest {
        let ids = &self.shared.ids;
        let _guard = match &mut call {
            Call::Write { idempotency_key, .. } | Call::Transact { idempotency_key, .. } => {
                ids.assign([idempotency_key])
            }
            Call::Writes { writes, .. } => {
                ids.assign(writes.iter_mut().map(|it| &mut it.idempotency_key))
            }
            _ => None,
        };
        let anchor = self.anchor.as_ref().and_then(|it| lock(it).clone());
        let bookmark = self.bookmark_with(anchor.clone());
        let mut prepared =
            PreparedRequest::from(CallRequest { call, bookmark, timeout: self.timeout });
        prepared._guard = _guard;
        prepared.prepared_by = Some(Preparer { ids: ids.clone(), anchor });
        prepared
    }

    fn bookmark_with(&self, other: Option<Bookmark>) -> Option<Bookmark> {
        match (other, self.bookmark()) {
            (Some(other), Some(mut own)) if own.can_join(&other) => {
                own.join(&other);
                Some(own)
            }
            (other, own) => other.or(own),
        }
    }

    /// Has a request cover what the client has written since it was prepared, and drop what the
    /// client has had to forget. Another client adds its bookmark to the preparer's.
    fn renew_bookmark(&self, prepared: &mut PreparedRequest) {
        let Some(Preparer { ids, anchor }) = &prepared.prepared_by else { return };
        let is_own = Arc::ptr_eq(ids, &self.shared.ids);
        let kept = if is_own { anchor.clone() } else { prepared.request.bookmark.take() };
        prepared.request.bookmark = self.bookmark_with(kept);
    }

    /// Fixes a prepared request's stamp before it is sent, and so a plain write's region. Call it
    /// before you save the [request](PreparedRequest::request) for another process to resend.
    pub async fn stamp(&self, prepared: &mut PreparedRequest) -> Result<(), Error> {
        if prepared.takes_new_stamp() {
            let (response, asked) = self.call_keeping_request(Call::Stamp).await?;
            prepared.set_stamp(response.stamp.ok_or_else(wrong_reply)?);
            (prepared.keeps_stamps, prepared.gateway) = (true, asked.gateway);
        }
        Ok(())
    }

    /// Sends a prepared request, and retries as needed until its timeout.
    ///
    /// After an error with [`Code::Unknown`](api::Code::Unknown), or if this future is dropped,
    /// send the same request again to learn its outcome. If that gives
    /// [`Code::TooOld`](api::Code::TooOld), [look in the stream](Client::find_in_stream).
    ///
    /// # Panics
    ///
    /// In a forked child of the process that made the client, where it would repeat request ids.
    pub async fn send(&self, prepared: &mut PreparedRequest) -> Result<CallResponse, api::Error> {
        let ClientShared { routes, hedger, process, .. } = &*self.shared;
        assert!(*process == std::process::id(), "this client was made before a fork");
        prepared.is_final = false;
        self.renew_bookmark(prepared);
        let answer = match prepared.request.call {
            // Boxed, or every call's future would have room for it.
            Call::Writes { .. } => {
                let memory = lock(&self.shared.memory).clone();
                Box::pin(writes::deliver(routes, hedger, memory, prepared)).await
            }
            _ => resend::deliver(routes, hedger, prepared).await,
        };
        prepared.note_ending(&answer);
        let mut response = answer?;
        if prepared.has_assumption {
            hide_assumption(&mut response.reply);
        }
        self.absorb(prepared.request.bookmark.as_ref(), &response.bookmark);
        if response.stamp.is_some() {
            *lock(&self.shared.stamp) = response.stamp;
        }
        if let Some(anchor) = &self.anchor {
            *lock(anchor) = Some(Bookmark { unmerged: Vec::new(), ..response.bookmark.clone() });
        }
        Ok(response)
    }

    /// Prepares and sends any call. The reply is the variant with the call's name.
    pub async fn call(&self, call: Call) -> Result<CallResponse, Error> {
        self.call_keeping_request(call).await.map(|(response, _)| response)
    }

    pub(crate) async fn call_keeping_request(
        &self,
        call: Call,
    ) -> Result<(CallResponse, PreparedRequest), Error> {
        let mut prepared = self.prepare(call);
        match self.send(&mut prepared).await {
            Ok(response) => Ok((response, prepared)),
            Err(cause) if prepared.may_have_run => {
                Err(Error::Unknown { cause, prepared: prepared.into() })
            }
            Err(cause) => Err(Error::Failed(cause)),
        }
    }

    /// Joins a response's bookmark into the client's. `answered` covers all that was `sent`, so a
    /// block or a point that it no longer lists is in the log. That is dropped, so that the bookmark
    /// stays small.
    fn absorb(&self, sent: Option<&Bookmark>, answered: &Bookmark) {
        match &mut *lock(&self.shared.bookmark) {
            Some(own) if own.can_join(answered) => {
                if let Some(sent) = sent {
                    own.unmerged.retain(|block| !sent.unmerged.contains(block));
                    own.points.retain(|point| !sent.points.contains(point));
                }
                own.join(answered);
            }
            Some(_) => {}
            none => *none = Some(answered.clone()),
        }
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Client").field("name", &self.name()).finish_non_exhaustive()
    }
}
