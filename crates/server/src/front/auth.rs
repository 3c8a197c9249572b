//! Authenticates every request before it is routed. **A path that is not listed needs an
//! administrator's token.**
//!
//! A secured node requires a token. A plain node trusts whoever can reach it, but guards against
//! cross-origin requests and DNS rebinding, so that this does not include every web page that its
//! user visits.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, HOST, ORIGIN};
use axum::http::{HeaderValue, Request};
use axum::response::{IntoResponse, Response};
use meridian_api::proto::{SERVICE_NAME, status_from_error};
use meridian_api::trust::{Keyring, MaybeTlsStream, host_of};
use meridian_model::api::{Code, Error};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::errors::HttpError;
use super::memory::Disconnector;
use super::token::{ConnectionTokens, HolderUsages};
use crate::lock;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Decides who is admitted. All of a node's listeners share one, and so share its quotas.
#[derive(Clone)]
pub struct Authenticator(Arc<AuthPolicy>);

enum AuthPolicy {
    Plain { host: String },
    Secured { keyring: Arc<Keyring>, usages: HolderUsages, handshakes: Handle },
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
            _ if matches!(path, "/livez" | "/readyz" | "/v1/openapi.yaml") => Self::Nothing,
            _ if matches!(path, "/metrics" | "/admin/status" | "/admin/overview") => Self::Monitor,
            // The console's files, so that it can ask for a token.
            _ if path == "/" || path.starts_with("/console/") => Self::Nothing,
            Some(("v1" | SERVICE_NAME, _)) => Self::Token,
            _ => Self::Admin,
        }
    }
}

impl Authenticator {
    /// Plain HTTP with no tokens, for a server whose address in the cluster file is `address`.
    pub fn plain(address: &str) -> Self {
        Self(Arc::new(AuthPolicy::Plain { host: host_of(address).to_owned() }))
    }

    /// TLS handshakes run on `handshakes`. Anybody can start one, and it costs as much as several
    /// calls, so that runtime should serve nothing else.
    pub fn secured(keyring: Arc<Keyring>, handshakes: Handle) -> Self {
        Self(Arc::new(AuthPolicy::Secured { keyring, usages: HolderUsages::default(), handshakes }))
    }

    pub(crate) fn is_secured(&self) -> bool {
        matches!(*self.0, AuthPolicy::Secured { .. })
    }

    /// The runtime on which to [open](ConnectionAuth::open) a connection.
    pub(crate) fn handshakes(&self) -> Handle {
        match &*self.0 {
            AuthPolicy::Plain { .. } => Handle::current(),
            AuthPolicy::Secured { handshakes, .. } => handshakes.clone(),
        }
    }

    pub(crate) fn for_connection(&self, socket: &TcpStream) -> Arc<ConnectionAuth> {
        let is_local = socket.local_addr().is_ok_and(|it| it.ip().to_canonical().is_loopback());
        let (disconnector, is_authenticated, tokens) = Default::default();
        let authenticator = self.clone();
        Arc::new(ConnectionAuth { authenticator, disconnector, is_local, is_authenticated, tokens })
    }
}

/// One connection's authentication state.
pub(crate) struct ConnectionAuth {
    authenticator: Authenticator,
    pub disconnector: Disconnector,
    is_local: bool,
    /// It has shown a valid token or, where none is needed, made a request.
    is_authenticated: AtomicBool,
    tokens: Mutex<ConnectionTokens>,
}

impl ConnectionAuth {
    pub(crate) fn is_secured(&self) -> bool {
        self.authenticator.is_secured()
    }

    pub(crate) fn is_authenticated(&self) -> bool {
        self.is_authenticated.load(Ordering::Relaxed)
    }

    /// Disconnects if one of its tokens has been invalid for two reviews in a row.
    pub(crate) fn review(&self) {
        if lock(&self.tokens).review() {
            self.disconnector.hang_up();
        }
    }

    pub(crate) async fn open(&self, socket: TcpStream) -> std::io::Result<MaybeTlsStream> {
        match &*self.authenticator.0 {
            AuthPolicy::Plain { .. } => Ok(socket.into()),
            AuthPolicy::Secured { keyring, .. } => {
                timeout(HANDSHAKE_TIMEOUT, keyring.accept_client(socket)).await?
            }
        }
    }

    /// Admits a request, leaving in its extensions the connection's [`Disconnector`] and, if the
    /// path needs one, the caller's verified token.
    pub(crate) fn admit<B>(&self, request: &mut Request<B>) -> Result<(), Error> {
        match &*self.authenticator.0 {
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
                    RequiredAccess::Admin => token.rights().require_admin()?,
                }
                request.extensions_mut().insert(token);
            }
        }
        request.extensions_mut().insert(self.disconnector.clone());
        self.is_authenticated.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// A browser names the calling page's site in `Origin`. With DNS rebinding a site points its
    /// own name at loopback, so that its page seems to be ours; that shows in `Host`.
    fn reject_cross_origin<B>(&self, own_host: &str, request: &Request<B>) -> Result<(), Error> {
        let header = |name| request.headers().get(name).map(text);
        let asked = request.uri().authority().map(|it| it.as_str()).or(header(HOST));
        let is_public_name = |host: &str| host.contains('.') && host.parse::<IpAddr>().is_err();
        let is_rebound = self.is_local
            && asked.map(host_of).is_some_and(|host| host != own_host && is_public_name(host));
        let is_foreign = header(ORIGIN).is_some_and(|origin| {
            let site = origin.split_once("://").map(|(_, site)| site);
            site.is_none_or(|site| Some(site) != asked && !is_loopback(host_of(site)))
        });
        if is_rebound || is_foreign {
            let why = "without TLS, this node takes no call from another site's page, nor by a \
                       domain name that is not in the cluster file";
            return Err(Error::new(Code::Forbidden, why));
        }
        Ok(())
    }
}

/// The answer to a request that was not admitted, in the protocol that it came in.
pub(crate) fn reject<B>(request: &Request<B>, error: Error) -> Response {
    let kind = request.headers().get(CONTENT_TYPE).map(text);
    if kind.is_some_and(|kind| kind.starts_with("application/grpc")) {
        status_from_error(error).into_http()
    } else {
        HttpError::from(error).into_response()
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

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
}
