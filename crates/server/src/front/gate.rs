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
use meridian_api::proto::status_from_error;
use meridian_api::proto::v1::meridian_server::SERVICE_NAME;
use meridian_api::trust::{Keyring, Stream, host_of};
use meridian_model::api::{Code, Error};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::allowance::Hook;
use super::http::Failure;
use super::pass::{Accounts, Passes};

const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);

/// Who is let in. One serves all of a node's listeners, so that they share its quotas.
#[derive(Clone)]
pub struct Gate(Arc<Policy>);

enum Policy {
    Plain { host: String },
    Secured { keyring: Arc<Keyring>, accounts: Accounts, handshakes: Handle },
}

enum Need {
    Nothing,
    /// Each call is then held to the token's rights.
    Token,
    Monitor,
    Admin,
}

impl Need {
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

impl Gate {
    /// Plain HTTP with no token, for a server that goes by `address`.
    pub fn plain(address: &str) -> Self {
        Self(Arc::new(Policy::Plain { host: host_of(address).to_owned() }))
    }

    /// TLS handshakes run on `handshakes`. Anybody can start one, and it costs as much as several calls,
    /// so that should be a runtime which serves nothing else.
    pub fn secured(keyring: Arc<Keyring>, handshakes: Handle) -> Self {
        Self(Arc::new(Policy::Secured { keyring, accounts: Accounts::default(), handshakes }))
    }

    pub(crate) fn is_secured(&self) -> bool {
        matches!(*self.0, Policy::Secured { .. })
    }

    /// Where to [open](Visit::open) a connection.
    pub(crate) fn handshakes(&self) -> Handle {
        match &*self.0 {
            Policy::Plain { .. } => Handle::current(),
            Policy::Secured { handshakes, .. } => handshakes.clone(),
        }
    }

    pub(crate) fn visit(&self, socket: &TcpStream) -> Arc<Visit> {
        let is_local = socket.local_addr().is_ok_and(|it| it.ip().to_canonical().is_loopback());
        let (hook, is_known, passes) = Default::default();
        Arc::new(Visit { gate: self.clone(), hook, is_local, is_known, passes })
    }
}

/// One connection's dealings with the gate.
pub(crate) struct Visit {
    gate: Gate,
    pub hook: Hook,
    is_local: bool,
    /// It has shown a good token; or where none is wanted, made a request.
    is_known: AtomicBool,
    passes: Mutex<Passes>,
}

impl Visit {
    pub(crate) fn is_secured(&self) -> bool {
        self.gate.is_secured()
    }

    pub(crate) fn is_known(&self) -> bool {
        self.is_known.load(Ordering::Relaxed)
    }

    /// Hangs up if any of its tokens has lapsed, and had at the last review too.
    pub(crate) fn review(&self) {
        if self.passes().review() {
            self.hook.hang_up();
        }
    }

    pub(crate) async fn open(&self, socket: TcpStream) -> std::io::Result<Stream> {
        match &*self.gate.0 {
            Policy::Plain { .. } => Ok(socket.into()),
            Policy::Secured { keyring, .. } => {
                timeout(HANDSHAKE_PATIENCE, keyring.accept_client(socket)).await?
            }
        }
    }

    /// Leaves the connection's [`Hook`] in the request; and the caller's pass, if it needs one.
    pub(crate) fn admit<B>(&self, request: &mut Request<B>) -> Result<(), Error> {
        match &*self.gate.0 {
            Policy::Plain { host } => self.keep_out_pages(host, request)?,
            Policy::Secured { keyring, accounts, .. } => {
                let need = Need::of(request.uri().path());
                if let Need::Nothing = need {
                    return Ok(());
                }
                let pass = self.passes().show(keyring, accounts, bearer(request)?)?;
                match need {
                    Need::Nothing | Need::Token => {}
                    Need::Monitor => pass.rights().require_monitor()?,
                    Need::Admin => pass.rights().require_admin()?,
                }
                request.extensions_mut().insert(pass);
            }
        }
        request.extensions_mut().insert(self.hook.clone());
        self.is_known.store(true, Ordering::Relaxed);
        Ok(())
    }

    fn passes(&self) -> MutexGuard<'_, Passes> {
        self.passes.lock().expect("nothing panics while it holds the passes")
    }

    /// A browser says which site's page is calling. A site may also point a name of its own at
    /// loopback, so that its page seems to be ours; then it shows in the host that was asked for.
    fn keep_out_pages<B>(&self, own_host: &str, request: &Request<B>) -> Result<(), Error> {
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
pub(crate) fn turn_away<B>(request: &Request<B>, error: Error) -> Response {
    let kind = request.headers().get(CONTENT_TYPE).map(text);
    if kind.is_some_and(|kind| kind.starts_with("application/grpc")) {
        status_from_error(error).into_http()
    } else {
        Failure::from(error).into_response()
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
