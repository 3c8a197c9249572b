//! Every request passes here before it is routed. **A path that is not listed is for administrators.**
//!
//! A secured node wants a token. A plain one trusts whoever can reach it, which must not come to
//! mean every web page that its user visits.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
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

use super::http::HttpError;
use super::memory::Disconnector;
use super::token::{ConnectionTokens, HolderUsages};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Who is let in. One serves all of a node's listeners, so that they share its quotas.
#[derive(Clone)]
pub struct Authenticator(Arc<AuthPolicy>);

enum AuthPolicy {
    Plain { host: String },
    Secured { keyring: Arc<Keyring>, accounts: HolderUsages, handshakes: Handle },
}

enum RequiredAccess {
    Nothing,
    /// Each call is then held to the token's rights.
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
    /// Plain HTTP with no token, for a server that goes by `address`.
    pub fn plain(address: &str) -> Self {
        Self(Arc::new(AuthPolicy::Plain { host: host_of(address).to_owned() }))
    }

    /// TLS handshakes run on `handshakes`. Anybody can start one, and it costs as much as several calls,
    /// so that should be a runtime which serves nothing else.
    pub fn secured(keyring: Arc<Keyring>, handshakes: Handle) -> Self {
        Self(Arc::new(AuthPolicy::Secured {
            keyring,
            accounts: HolderUsages::default(),
            handshakes,
        }))
    }

    pub(crate) fn is_secured(&self) -> bool {
        matches!(*self.0, AuthPolicy::Secured { .. })
    }

    /// Where to [open](ConnectionAuth::open) a connection.
    pub(crate) fn handshakes(&self) -> Handle {
        match &*self.0 {
            AuthPolicy::Plain { .. } => Handle::current(),
            AuthPolicy::Secured { handshakes, .. } => handshakes.clone(),
        }
    }

    pub(crate) fn for_connection(&self, socket: &TcpStream) -> Arc<ConnectionAuth> {
        let is_local = socket.local_addr().is_ok_and(|it| it.ip().to_canonical().is_loopback());
        let (disconnector, is_known, tokens) = Default::default();
        Arc::new(ConnectionAuth {
            authenticator: self.clone(),
            disconnector,
            is_local,
            is_known,
            tokens,
        })
    }
}

/// One connection's dealings with the gate.
pub(crate) struct ConnectionAuth {
    authenticator: Authenticator,
    pub disconnector: Disconnector,
    is_local: bool,
    /// It has shown a good token; or where none is wanted, made a request.
    is_known: AtomicBool,
    tokens: Mutex<ConnectionTokens>,
}

impl ConnectionAuth {
    pub(crate) fn is_secured(&self) -> bool {
        self.authenticator.is_secured()
    }

    pub(crate) fn is_known(&self) -> bool {
        self.is_known.load(Ordering::Relaxed)
    }

    /// Hangs up if any of its tokens has lapsed, and had at the last review too.
    pub(crate) fn review(&self) {
        if self.tokens().review() {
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

    /// Leaves the connection's [`Disconnector`] in the request; and the caller's pass, if it needs
    /// one.
    pub(crate) fn admit<B>(&self, request: &mut Request<B>) -> Result<(), Error> {
        match &*self.authenticator.0 {
            AuthPolicy::Plain { host } => self.reject_cross_origin(host, request)?,
            AuthPolicy::Secured { keyring, accounts, .. } => {
                let need = RequiredAccess::of(request.uri().path());
                if let RequiredAccess::Nothing = need {
                    return Ok(());
                }
                let pass = self.tokens().show(keyring, accounts, bearer(request)?)?;
                match need {
                    RequiredAccess::Nothing | RequiredAccess::Token => {}
                    RequiredAccess::Monitor => pass.rights().require_monitor()?,
                    RequiredAccess::Admin => pass.rights().require_admin()?,
                }
                request.extensions_mut().insert(pass);
            }
        }
        request.extensions_mut().insert(self.disconnector.clone());
        self.is_known.store(true, Ordering::Relaxed);
        Ok(())
    }

    fn tokens(&self) -> MutexGuard<'_, ConnectionTokens> {
        self.tokens.lock().expect("nothing panics while it holds the passes")
    }

    /// A browser says which site's page is calling. A site may also point a name of its own at
    /// loopback, so that its page seems to be ours; then it shows in the host that was asked for.
    fn reject_cross_origin<B>(&self, own_host: &str, request: &Request<B>) -> Result<(), Error> {
        let header = |name| request.headers().get(name).map(text);
        let asked = request.uri().authority().map(|it| it.as_str()).or(header(HOST));
        let could_be_rented = |host: &str| host.contains('.') && host.parse::<IpAddr>().is_err();
        let is_rebound = self.is_local
            && asked.map(host_of).is_some_and(|host| host != own_host && could_be_rented(host));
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
