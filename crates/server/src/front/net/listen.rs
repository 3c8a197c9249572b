//! Accepts connections, and speaks HTTP/1.1 or HTTP/2 on each, as its first bytes decide.
//!
//! A connection is *unauthenticated* until it shows a valid token or, where none is needed, makes a
//! request. On a secured node such connections have a short timeout and are evicted first, so no
//! number of them can keep out a caller with a token. They may also send only a few requests, which
//! are read a little at a time. A connection that still uses an expired or revoked token is
//! closed, whatever others it has shown since. A node without tokens evicts [idle](crate::front::net::idle)
//! connections instead.
//!
//! A connection has two tasks, one after the other: its handshake, on another thread, and then its
//! service here. The listener spawns the second, a few at a time. If the handshake thread woke it
//! instead, thousands could queue ahead of the roles' own wake-ups from other threads.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use axum::body::Body;
use axum::{BoxError, Router};
use futures_util::future::{Either, ok};
use futures_util::{FutureExt, TryFutureExt};
use hyper::body::Incoming;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::service::{Service, service_fn};
use hyper::{Request, StatusCode, Version};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use meridian_api::trust::MaybeTlsStream;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::{Id, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::front::auth::{Authenticator, ConnectionAuth, reject};
use crate::front::net::pacing::PacedSocket;
use crate::front::net::streams::{STREAMS, WINDOW_BYTES, hold_for};
use crate::front::wire::direct::{is_direct, mark_direct};
use crate::front::wire::errors::RegionWide;
use crate::front::wire::session::upgrade::Upgrade;
use crate::strangers::{Stranger, Strangers};

/// About what an open connection takes, apart from its calls and its HTTP/2 streams.
pub const CONNECTION_BYTES: usize = 64 << 10;
const HEADER_BYTES: usize = 64 << 10;
/// HTTP/2 counts headers as decoded, and a few bytes can make a node decode this much.
const HTTP2_HEADER_BYTES: u32 = 16 << 10;
/// For a connection's first request to arrive; and over HTTP/1.1, each later one's headers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// For a connection to a secured node to show a token.
const TOKEN_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection whose token has expired or been revoked is closed after one or two of these.
const REVIEW_EVERY: Duration = Duration::from_secs(5);
/// For an unauthenticated connection that is being closed to finish the requests that needed no token.
const CLOSE_GRACE: Duration = Duration::from_secs(1);
/// A silent client is probed after this long, to find out whether its machine is still there.
const KEEP_ALIVE: Duration = Duration::from_secs(30);
/// After a failure to accept, such as running out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// A full node without tokens closes idle connections this often, up to one in so many of its places.
const EVICT_EVERY: Duration = Duration::from_millis(20);
const PLACES_PER_EVICTION: usize = 16;

/// The result of a handshake task. A serving task returns `None`.
type Opened = Option<(MaybeTlsStream, Arc<ConnectionAuth>)>;

/// Serves `router` until the future is dropped, which closes every connection. With `most` of them
/// open, a new one evicts another if it can, or else waits in the listen backlog.
pub async fn serve(
    listener: TcpListener,
    router: Router,
    authenticator: Authenticator,
    most: usize,
) -> Infallible {
    let builder = Arc::new(builder());
    authenticator.add_places(most);
    // Builds each route's service now, and not again for every request.
    let router = router.with_state(());
    let (mut connections, mut unauthenticated) = (JoinSet::new(), Strangers::default());
    let (mut auths, handshakes) =
        (BTreeMap::<Id, Weak<ConnectionAuth>>::new(), authenticator.handshakes());
    let mut reviews = interval(REVIEW_EVERY);
    reviews.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut evictions = interval(EVICT_EVERY);
    evictions.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let is_secured = authenticator.is_secured();
    loop {
        let has_room = connections.len() < most
            || (connections.len() == most && (!is_secured || unauthenticated.any()));
        tokio::select! {
            Some(ended) = connections.join_next_with_id() => {
                let (id, opened): (Id, Opened) = ended.unwrap_or_else(|error| (error.id(), None));
                auths.remove(&id);
                if let Some((stream, auth)) = opened.filter(|(_, it)| it.disconnector.is_attached()) {
                    let task = serve_connection(stream, auth.clone(), builder.clone(), router.clone());
                    let task = connections.spawn(task.map(|()| None));
                    auths.insert(task.id(), Arc::downgrade(&auth));
                    auth.disconnector.attach(task);
                }
            }
            _ = reviews.tick(), if is_secured => {
                auths.values().filter_map(Weak::upgrade).for_each(|auth| auth.review());
            }
            _ = evictions.tick(), if !is_secured && !has_room => {
                evict_idle(auths.values(), most.div_ceil(PLACES_PER_EVICTION));
            }
            accepted = listener.accept(), if has_room => match accepted {
                Ok((socket, address)) => {
                    if connections.len() >= most {
                        unauthenticated.close_one();
                    }
                    let auth = authenticator.for_connection(&socket);
                    let task = connections.spawn_on(open(socket, auth.clone()), &handshakes);
                    auth.disconnector.attach(task);
                    if is_secured {
                        unauthenticated.push(address.ip().into(), Arc::downgrade(&auth), connections.len());
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client's connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
}

/// Asks those that have been idle for longest to close.
fn evict_idle<'a>(connections: impl Iterator<Item = &'a Weak<ConnectionAuth>>, most: usize) {
    let (now, open) = (Instant::now(), connections.filter_map(Weak::upgrade));
    let mut idle = Vec::from_iter(open.filter_map(|it| Some((it.idle.evictable_since(now)?, it))));
    idle.sort_unstable_by_key(|(since, _)| *since);
    idle.iter().take(most).for_each(|(_, auth)| auth.idle.ask_to_close());
}

impl Stranger for Weak<ConnectionAuth> {
    fn is_pending(&self) -> bool {
        self.upgrade().is_some_and(|auth| !auth.is_authenticated())
    }

    fn close(self) {
        if let Some(auth) = self.upgrade() {
            auth.disconnector.hang_up();
        }
    }
}

fn builder() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    (builder.http1())
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(HEADER_BYTES);
    (builder.http2())
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE)
        .keep_alive_timeout(KEEP_ALIVE)
        .max_concurrent_streams(STREAMS as u32)
        // One part of an answer at a time. Thousands of small ones would take many times their size.
        .max_send_buf_size(1)
        .max_header_list_size(HTTP2_HEADER_BYTES)
        .initial_connection_window_size(WINDOW_BYTES as u32)
        .initial_stream_window_size(WINDOW_BYTES as u32);
    builder
}

async fn open(socket: TcpStream, auth: Arc<ConnectionAuth>) -> Opened {
    let opening = async {
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEP_ALIVE))?;
        auth.open(socket).await
    };
    let failed = |error: &_| tracing::debug!(%error, "a client's handshake failed");
    Some((opening.await.inspect_err(failed).ok()?, auth))
}

async fn serve_connection(
    socket: MaybeTlsStream,
    auth: Arc<ConnectionAuth>,
    builder: Arc<Builder<TokioExecutor>>,
    router: Router,
) {
    // Boxed, so that a connection that becomes a session gives back the memory of its HTTP.
    let ended = match Box::pin(serve_http(socket, &auth, builder, router)).await {
        Ok(Some(upgrade)) => upgrade.run().await,
        ended => ended.map(drop),
    };
    if let Err(error) = ended {
        tracing::debug!(%error, "a client's connection failed");
    }
}

async fn serve_http(
    socket: MaybeTlsStream,
    auth: &Arc<ConnectionAuth>,
    builder: Arc<Builder<TokioExecutor>>,
    router: Router,
) -> Result<Option<Upgrade>, BoxError> {
    let (router, upgrade) = (TowerToHyperService::new(router), Arc::new(OnceLock::new()));
    let go_away = Arc::new(Notify::new());
    let service = service_fn(|request: Request<Incoming>| {
        let mut request = request.map(Body::new);
        let admitted = auth.admit(&mut request);
        let is_direct = is_direct(request.headers());
        let is_stream = request.version() == Version::HTTP_2;
        let mut charge = is_stream.then(|| auth.open_stream(request.body_mut()));
        let refusal = admitted.err().or_else(|| charge.as_mut()?.refusal.take());
        let (upgrade, go_away) = (upgrade.clone(), is_stream.then(|| go_away.clone()));
        let response = match refusal {
            Some(error) => Either::Left(ok(reject(&request, error))),
            None => Either::Right(router.call(request)),
        };
        response.map_ok(move |mut response| {
            if is_direct {
                mark_direct(response.headers_mut());
            }
            // A balancer that passes TCP through can lead only a new connection to another gateway.
            let is_region_wide = response.extensions().get::<RegionWide>().is_some();
            if response.status() == StatusCode::SERVICE_UNAVAILABLE && !is_region_wide {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            // HTTP/2 says `Connection: close` by a frame.
            if let Some(go_away) = go_away
                && response.headers_mut().remove(CONNECTION).is_some_and(|it| it == "close")
            {
                go_away.notify_one();
            }
            if let Some(accepted) = response.extensions().get::<Upgrade>() {
                upgrade.get_or_init(|| accepted.clone());
            }
            match charge {
                Some(charge) => hold_for(charge, response),
                None => response,
            }
        })
    });
    let socket = TokioIo::new(PacedSocket::new(socket, Arc::clone(auth)));
    let mut connection = pin!(builder.serve_connection_with_upgrades(socket, service));
    let limit = if auth.is_secured() { TOKEN_TIMEOUT } else { IDLE_TIMEOUT };
    let stays_unauthenticated = async {
        let _ = timeout(limit, auth.closing()).await;
        if auth.is_authenticated() {
            std::future::pending::<()>().await;
        }
    };
    let ended = tokio::select! {
        biased;
        ended = &mut connection => Some(ended),
        () = stays_unauthenticated => None,
        () = auth.is_wasteful() => None,
        () = auth.idle.evicted() => None,
        () = go_away.notified() => None,
    };
    match ended {
        Some(ended) => ended?,
        None => {
            connection.as_mut().graceful_shutdown();
            match timeout(CLOSE_GRACE, &mut connection).await {
                // It has shown a token, perhaps in a call that was on its way.
                Err(_) if auth.is_authenticated() => connection.await?,
                ended => ended??,
            }
        }
    }
    Ok(upgrade.get().cloned())
}
