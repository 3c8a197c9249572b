//! The client's identity and bookmark, and the low-level path that every call takes.

use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meridian_model::api::{self, Call, CallRequest, CallResponse};
use meridian_model::{Bookmark, Credentials, limits};
use rand::distr::{Alphanumeric, SampleString};
use tokio::time::timeout;

use crate::hedge::Hedger;
use crate::link::Access;
use crate::prepared::IdAllocator;
use crate::routes::RegionRoutes;
use crate::{Config, Error, PreparedRequest, lock, resend, writes};

/// About 95 bits, and short enough to be stored without an allocation.
const RANDOM_NAME_CHARS: usize = 16;

/// One connection to a gateway, on which any number of calls may be in progress. Clones share the
/// connection, the ids and the bookmark. It must be used inside a Tokio runtime.
#[derive(Clone)]
pub struct Client {
    shared: Arc<ClientShared>,
    pub(crate) timeout: Duration,
    pub(crate) attempts: u32,
}

struct ClientShared {
    routes: RegionRoutes,
    hedger: Hedger,
    ids: Arc<IdAllocator>,
    bookmark: Mutex<Option<Bookmark>>,
}

impl Client {
    /// Connects when it is first used.
    pub fn new(config: Config) -> Self {
        let mut name = config.label.to_string();
        Alphanumeric.append_string(&mut rand::rng(), &mut name, RANDOM_NAME_CHARS);
        let (routes, ids) = (
            RegionRoutes::new(config.regions, config.prefers_first, &config.access),
            IdAllocator::new(name.into()),
        );
        let (hedger, bookmark) = Default::default();
        let shared = Arc::new(ClientShared { routes, hedger, ids, bookmark });
        Self { shared, timeout: config.timeout.min(limits::TIMEOUT), attempts: config.attempts }
    }

    /// Also waits until it is [ready](Client::ready).
    pub async fn connect(config: Config) -> Result<Self, Error> {
        let client = Self::new(config);
        client.ready().await?;
        Ok(client)
    }

    /// Waits, up to the timeout, for a gateway to answer.
    pub async fn ready(&self) -> Result<(), Error> {
        let mut failure = resend::no_answer();
        let connected = timeout(self.timeout, async {
            loop {
                match self.shared.routes.link(None, 0)?.reserve().await {
                    Ok(_) => return Ok::<_, api::Error>(()),
                    Err(error) if resend::is_denial(&error) => return Err(error),
                    Err(error) => failure = error,
                }
            }
        });
        Ok(connected.await.unwrap_or(Err(failure))?)
    }

    /// The same client, with another timeout for the calls made through this handle.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(limits::TIMEOUT), ..self.clone() }
    }

    /// For a new token, or a new `ca.pem`. The client and its clones keep their ids, their bookmark
    /// and their watches, and connect afresh.
    pub fn set_credentials(&self, credentials: &Credentials) {
        self.shared.routes.set_access(&Access::with(credentials));
    }

    /// The `client` in its requests' ids.
    pub fn name(&self) -> &str {
        &self.shared.ids.client
    }

    /// Covers everything that this client has written and seen.
    pub fn bookmark(&self) -> Option<Bookmark> {
        lock(&self.shared.bookmark).clone()
    }

    /// From now on, answers also include everything that another client's bookmark covers.
    pub fn join_bookmark(&self, other: &Bookmark) -> Result<(), Error> {
        match &mut *lock(&self.shared.bookmark) {
            Some(own) if own.cluster == other.cluster => own.join(other),
            Some(_) => Err(api::Error::invalid("that bookmark is from another cluster"))?,
            none => *none = Some(other.clone()),
        }
        Ok(())
    }

    /// Starts afresh: the way on after a bookmark that the cluster cannot honour.
    pub fn forget_bookmark(&self) {
        *lock(&self.shared.bookmark) = None;
    }

    /// Gives a call the client's bookmark and timeout, and an id if it takes one and has none.
    pub fn prepare(&self, mut call: Call) -> PreparedRequest {
        let ledger = &self.shared.ids;
        let _guard = match &mut call {
            Call::Write { idempotency_key, .. } | Call::Transact { idempotency_key, .. } => {
                ledger.idempotency_key([idempotency_key])
            }
            Call::Writes { writes, .. } => {
                ledger.idempotency_key(writes.iter_mut().map(|it| &mut it.idempotency_key))
            }
            _ => None,
        };
        let request = CallRequest { call, bookmark: self.bookmark(), timeout: self.timeout };
        PreparedRequest { _guard, ..request.into() }
    }

    /// Sends the ticket's request, and resends it as needed until its timeout. After an `Unknown`
    /// error, or if this future is dropped, send the same ticket again to learn the outcome.
    pub async fn send(&self, ticket: &mut PreparedRequest) -> Result<CallResponse, api::Error> {
        let ClientShared { routes, hedger, .. } = &*self.shared;
        let response = match ticket.request.call {
            // Boxed, or every call's future would have room for it.
            Call::Writes { .. } => Box::pin(writes::deliver(routes, hedger, ticket)).await?,
            _ => resend::deliver(routes, hedger, ticket).await?,
        };
        self.absorb(ticket.request.bookmark.as_ref(), &response.bookmark);
        Ok(response)
    }

    /// Prepares and sends any call. The reply has the call's name.
    pub async fn call(&self, call: Call) -> Result<CallResponse, Error> {
        self.call_keeping_ticket(call).await.map(|(response, _)| response)
    }

    pub(crate) async fn call_keeping_ticket(
        &self,
        call: Call,
    ) -> Result<(CallResponse, PreparedRequest), Error> {
        let mut ticket = self.prepare(call);
        match self.send(&mut ticket).await {
            Ok(response) => Ok((response, ticket)),
            Err(cause) if ticket.may_have_run => {
                Err(Error::Unknown { cause, ticket: ticket.into() })
            }
            Err(cause) => Err(Error::Failed(cause)),
        }
    }

    /// `answered` covers all that was `sent`. A block that it no longer lists has been merged, and
    /// is dropped here too, so that a bookmark does not carry it for ever.
    fn absorb(&self, sent: Option<&Bookmark>, answered: &Bookmark) {
        match &mut *lock(&self.shared.bookmark) {
            Some(own) if own.cluster == answered.cluster => {
                own.unmerged
                    .retain(|block| !sent.is_some_and(|sent| sent.unmerged.contains(block)));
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
