//! Authenticates every request before it is routed. **A path that is not listed needs an
//! administrator's token.**
//!
//! A secured node requires a token. A plain node trusts whoever can reach it, but guards against
//! cross-origin requests and DNS rebinding, so that this does not include every web page that its
//! user visits.

pub(super) mod token;

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, HOST, ORIGIN};
use axum::http::{HeaderValue, Request};
use axum::response::Response;
use futures_util::{StreamExt, stream};
use meridian_api::proto::{SERVICE_NAME, status_from_error};
use meridian_api::trust::{Keyring, MaybeTlsStream, host_of};
use meridian_model::api::{CallerAddress, Code, Error};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};
use tokio::time::timeout;

use crate::front::SheddingBoard;
use crate::front::auth::token::{ConnectionTokens, HolderUsages, VerifiedToken};
use crate::front::bridge::memory::{Disconnector, MemoryBudget};
use crate::front::net::handshakes::HandshakeQueues;
use crate::front::net::idle::IdleState;
use crate::front::net::pacing::{HolderId, Pacer};
use crate::front::net::streams::StreamMeter;
use crate::front::wire::errors::overloaded;
use crate::front::wire::grpc::{health, reflection};
use crate::front::wire::sse;
use crate::lock;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// HTTP/1.1 has this limit too. HTTP/2 can repeat a header for one byte.
const HEADERS: usize = 100;
/// What a connection may send to a secured node before it shows a good token. It is then asked to
/// close.
const UNAUTHENTICATED_BYTES: usize = 64 << 10;
/// This much more is still served, since it may have been on its way: a probe must not fail.
const CLOSING_BYTES: usize = 48 << 10;
/// Each request counts for this much of that, besides its size. The console's page takes a dozen.
const UNAUTHENTICATED_REQUEST_BYTES: usize = 3 << 10;
/// The gRPC sessions whose buffers are part of their connection's fixed cost.
const FREE_SESSIONS: usize = 2;
const DEFAULT_STREAMS_BYTES: usize = 64 << 20;

/// Decides who is admitted. All of a node's listeners share one, and so share its quotas.
#[derive(Clone)]
pub struct Authenticator {
    policy: Arc<AuthPolicy>,
    pacer: Arc<Pacer>,
    for_streams: MemoryBudget,
}

enum AuthPolicy {
    Plain {
        host: String,
    },
    Secured {
        keyring: Arc<Keyring>,
        usages: HolderUsages,
        handshakes: Handle,
        queues: HandshakeQueues,
    },
}

enum RequiredAccess {
    Nothing,
    /// Each call is then checked against the token's rights.
    Token,
    Monitor,
    Admin,
}

impl RequiredAccess {
    fn of(path: &str) -> Self {
        match path.trim_start_matches('/').split_once('/') {
            _ if matches!(path, "/livez" | "/readyz" | "/servingz" | "/v1/openapi.yaml") => {
                Self::Nothing
            }
            _ if matches!(path, "/metrics" | "/admin/status" | "/admin/overview") => Self::Monitor,
            _ if path == crate::CONFIGURATION_PATH => Self::Monitor,
            _ if path == crate::purge::REMAINS_PATH => Self::Monitor,
            // The console's files, so that it can ask for a token.
            _ if path == "/" || path.starts_with("/console/") => Self::Nothing,
            Some((health::SERVICE, _)) => Self::Nothing,
            Some(("v1" | SERVICE_NAME | reflection::V1 | reflection::V1_ALPHA, _)) => Self::Token,
            _ => Self::Admin,
        }
    }
}

impl Authenticator {
    /// Plain HTTP with no tokens, for a server whose address in the cluster file is `address`.
    pub fn plain(address: &str) -> Self {
        Self::new(AuthPolicy::Plain { host: host_of(address).to_owned() })
    }

    /// TLS handshakes run on `handshakes`. Anybody can start one, and it costs as much as several
    /// calls, so that runtime should serve nothing else.
    pub fn secured(keyring: Arc<Keyring>, handshakes: Handle) -> Self {
        let (usages, queues) = Default::default();
        Self::new(AuthPolicy::Secured { keyring, usages, handshakes, queues })
    }

    fn new(policy: AuthPolicy) -> Self {
        let for_streams = MemoryBudget::new(DEFAULT_STREAMS_BYTES);
        Self { policy: policy.into(), pacer: Arc::default(), for_streams }
    }

    /// Sets the memory for what HTTP/2 connections take beyond their fixed cost.
    #[must_use]
    pub fn with_memory_for_streams(self, bytes: usize) -> Self {
        Self { for_streams: MemoryBudget::new(bytes), ..self }
    }

    /// Has its connections tell `board` how long they wait to be read.
    #[must_use]
    pub(crate) fn reporting_to(self, board: Arc<SheddingBoard>) -> Self {
        Self { pacer: Pacer::new(board).into(), ..self }
    }

    /// Counts a listener's places among those that the holders share.
    pub(crate) fn add_places(&self, connections: usize) {
        if let AuthPolicy::Secured { usages, .. } = &*self.policy {
            usages.add_places(connections);
        }
    }

    pub(crate) fn is_secured(&self) -> bool {
        matches!(*self.policy, AuthPolicy::Secured { .. })
    }

    /// The runtime on which to [open](ConnectionAuth::open) a connection.
    pub(crate) fn handshakes(&self) -> Handle {
        match &*self.policy {
            AuthPolicy::Plain { .. } => Handle::current(),
            AuthPolicy::Secured { handshakes, .. } => handshakes.clone(),
        }
    }

    pub(crate) fn for_connection(&self, socket: &TcpStream) -> Arc<ConnectionAuth> {
        let is_local = socket.local_addr().is_ok_and(|it| it.ip().to_canonical().is_loopback());
        Arc::new(ConnectionAuth {
            authenticator: self.clone(),
            disconnector: Disconnector::default(),
            address: socket.peer_addr().ok().map(|it| it.ip().into()),
            is_local,
            is_authenticated: false.into(),
            spent: 0.into(),
            closing: SetOnce::new(),
            free_sessions: Semaphore::new(FREE_SESSIONS).into(),
            tokens: Mutex::default(),
            streams: StreamMeter::default(),
            idle: Arc::default(),
        })
    }
}

/// One connection's authentication state.
pub(crate) struct ConnectionAuth {
    authenticator: Authenticator,
    pub disconnector: Disconnector,
    address: Option<CallerAddress>,
    is_local: bool,
    /// It has shown a valid token or, where none is needed, made a request.
    is_authenticated: AtomicBool,
    /// Its use of [`UNAUTHENTICATED_BYTES`], and whether that is all gone.
    spent: AtomicUsize,
    closing: SetOnce<()>,
    free_sessions: Arc<Semaphore>,
    tokens: Mutex<ConnectionTokens>,
    pub streams: StreamMeter,
    pub idle: Arc<IdleState>,
}

impl ConnectionAuth {
    pub(crate) fn is_secured(&self) -> bool {
        self.authenticator.is_secured()
    }

    pub(crate) fn is_authenticated(&self) -> bool {
        self.is_authenticated.load(Ordering::Relaxed)
    }

    /// What paces its reads, and in whose name. A plain node's callers are all one holder.
    pub(crate) fn pacer(&self) -> (&Arc<Pacer>, HolderId) {
        let holder = if self.is_secured() { lock(&self.tokens).holder_id() } else { Some(0) };
        (&self.authenticator.pacer, holder)
    }

    /// `None` until it has shown a good token, before which it can send little.
    pub(crate) fn stream_budget(&self) -> Option<MemoryBudget> {
        let tenant = lock(&self.tokens).tenant();
        (tenant.is_some() || !self.is_secured())
            .then(|| self.authenticator.for_streams.of(tenant, self.disconnector.clone()))
    }

    /// Counts what it has sent, until it shows a good token.
    pub(crate) fn spend(&self, bytes: usize) {
        if self.is_secured()
            && !self.is_authenticated()
            && self.spent.fetch_add(bytes, Ordering::Relaxed) + bytes > UNAUTHENTICATED_BYTES
        {
            let _ = self.closing.set(());
        }
    }

    /// It has sent all that it may without a good token. It is no longer read, and will be closed.
    pub(crate) fn is_exhausted(&self) -> bool {
        !self.is_authenticated()
            && self.spent.load(Ordering::Relaxed) > UNAUTHENTICATED_BYTES + CLOSING_BYTES
    }

    /// Waits until it is to be asked to close.
    pub(crate) async fn closing(&self) {
        self.closing.wait().await;
    }

    pub(crate) fn free_session(&self) -> Option<OwnedSemaphorePermit> {
        Arc::clone(&self.free_sessions).try_acquire_owned().ok()
    }

    /// Disconnects if one of its tokens has been invalid for two reviews in a row.
    pub(crate) fn review(&self) {
        if lock(&self.tokens).review() {
            self.disconnector.hang_up();
        }
    }

    pub(crate) async fn open(&self, socket: TcpStream) -> std::io::Result<MaybeTlsStream> {
        match &*self.authenticator.policy {
            AuthPolicy::Plain { .. } => Ok(socket.into()),
            AuthPolicy::Secured { keyring, queues, .. } => {
                timeout(HANDSHAKE_TIMEOUT, queues.accept(self.address, socket, keyring)).await?
            }
        }
    }

    /// Admits a request, leaving in its extensions this connection and, if the path needs one, the
    /// caller's verified token.
    pub(crate) fn admit(self: &Arc<Self>, request: &mut Request<Body>) -> Result<(), Error> {
        if self.is_exhausted() {
            return Err(overloaded("this connection has sent too much without a good token"));
        }
        let admitted = self.authenticate(request);
        request.extensions_mut().insert(Arc::clone(self));
        self.spend(UNAUTHENTICATED_REQUEST_BYTES);
        admitted
    }

    fn authenticate(&self, request: &mut Request<Body>) -> Result<(), Error> {
        if request.headers().len() > HEADERS {
            return Err(Error::invalid(format!("a request may have {HEADERS} headers")));
        }
        match &*self.authenticator.policy {
            AuthPolicy::Plain { host } => self.reject_cross_origin(host, request)?,
            AuthPolicy::Secured { keyring, usages, .. } => {
                let need = RequiredAccess::of(request.uri().path());
                if let RequiredAccess::Nothing = need {
                    return Ok(());
                }
                let token = lock(&self.tokens).show(keyring, usages, bearer(request)?)?;
                match need {
                    RequiredAccess::Nothing | RequiredAccess::Token => {}
                    RequiredAccess::Monitor => token.rights().require_monitor()?,
                    RequiredAccess::Admin => {
                        token.rights().require_admin()?;
                        confirm_at_end(request.body_mut(), Arc::clone(&token));
                    }
                }
                request.extensions_mut().insert(token);
            }
        }
        request.extensions_mut().insert(self.address);
        self.is_authenticated.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// A browser names the calling page's site in `Origin`; where it leaves that out, as for an
    /// image, `Sec-Fetch-Site` says whether the page is ours. With DNS rebinding a site points its
    /// own name at loopback, so that its page seems to be ours; that shows in `Host`.
    fn reject_cross_origin<B>(&self, own_host: &str, request: &Request<B>) -> Result<(), Error> {
        let header = |name: &str| request.headers().get(name).map(text);
        let asked = request.uri().authority().map(|it| it.as_str()).or(header(HOST.as_str()));
        let is_own = |host: &str| {
            [own_host, "localhost"].iter().any(|own| host.eq_ignore_ascii_case(own))
                || host.parse::<IpAddr>().is_ok()
        };
        let is_rebound = self.is_local && asked.is_some_and(|it| !is_own(host_of(it)));
        let is_foreign = match (header(ORIGIN.as_str()), header("sec-fetch-site")) {
            (Some(origin), _) => !matches!(
                origin.split_once("://"),
                Some(("http" | "https", site)) if Some(site) == asked
            ),
            // Any page may link to the console.
            (None, Some("cross-site" | "same-site")) => request.uri().path() != "/",
            (None, _) => false,
        };
        if is_rebound || is_foreign {
            let why = "without TLS, this node takes no call from another site's page, nor by a \
                       domain name that is not in the cluster file";
            return Err(Error::new(Code::Forbidden, why));
        }
        Ok(())
    }
}

/// Fails the body if its token has expired or been revoked by the time that it ends. Otherwise an
/// order could be begun beforehand, and finished afterwards.
fn confirm_at_end(body: &mut Body, token: Arc<VerifiedToken>) {
    let end = async move { token.confirm().map(|()| Bytes::new()).map_err(axum::Error::new) };
    *body = Body::from_stream(std::mem::take(body).into_data_stream().chain(stream::once(end)));
}

/// The answer to a request that was not admitted, in the protocol that it came in.
pub(crate) fn reject<B>(request: &Request<B>, error: Error) -> Response {
    let kind = request.headers().get(CONTENT_TYPE).map(text);
    if kind.is_some_and(|kind| kind.starts_with("application/grpc")) {
        status_from_error(error).into_http()
    } else {
        sse::failure(error, sse::is_event_source(request))
    }
}

fn bearer<B>(request: &Request<B>) -> Result<&str, Error> {
    let parts = request.headers().get(AUTHORIZATION).and_then(|it| text(it).split_once(' '));
    let token = parts.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    let missing = || Error::new(Code::Unauthenticated, "send a token, as `Authorization: Bearer`");
    token.map(|(_, token)| token.trim()).ok_or_else(missing)
}

fn text(header: &HeaderValue) -> &str {
    header.to_str().unwrap_or_default()
}
