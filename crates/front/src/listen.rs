//! Accepts connections, and speaks HTTP/1.1 or HTTP/2 on each, as its first bytes decide.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::{BoxError, Router};
use futures_util::TryFutureExt;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::upgrade::Upgrade;

/// About what an open connection takes, apart from its calls.
pub const CONNECTION_BYTES: usize = 64 << 10;
/// Calls and watches in progress on one HTTP/2 connection.
const STREAMS: u32 = 256;
const HEADER_BYTES: u32 = 64 << 10;
/// What an HTTP/2 client may send ahead of what has been read.
const WINDOW_BYTES: u32 = 1 << 20;
/// For a connection's first request to arrive; and over HTTP/1.1, each later one's headers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// A silent client is probed after this long, to find out whether its machine is still there.
const KEEP_ALIVE: Duration = Duration::from_secs(30);
/// After a failure to accept, such as running out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Serves `router` until the future is dropped, which closes every connection. With `most` of them
/// open, new ones wait in the kernel's queue.
pub async fn serve(listener: TcpListener, router: Router, most: usize) -> Infallible {
    let builder = Arc::new(builder());
    // Builds each route's service now, and not again for every request.
    let router = router.with_state(());
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < most => match accepted {
                Ok((socket, _)) => {
                    connections.spawn(converse(socket, builder.clone(), router.clone()));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client's connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
}

fn builder() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    (builder.http1())
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(HEADER_BYTES as usize);
    (builder.http2())
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE)
        .keep_alive_timeout(KEEP_ALIVE)
        .max_concurrent_streams(STREAMS)
        .max_header_list_size(HEADER_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .initial_stream_window_size(WINDOW_BYTES);
    builder
}

async fn converse(socket: TcpStream, builder: Arc<Builder<TokioExecutor>>, router: Router) {
    // Boxed, so that a connection that becomes a session gives back the memory of its HTTP.
    let ended = match Box::pin(speak_http(socket, builder, router)).await {
        Ok(Some(upgrade)) => upgrade.run().await,
        ended => ended.map(drop),
    };
    if let Err(error) = ended {
        tracing::debug!(%error, "a client's connection failed");
    }
}

async fn speak_http(
    socket: TcpStream,
    builder: Arc<Builder<TokioExecutor>>,
    router: Router,
) -> Result<Option<Upgrade>, BoxError> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEP_ALIVE))?;
    let (router, asked) = (TowerToHyperService::new(router), AtomicBool::new(false));
    let upgrade = Arc::new(OnceLock::new());
    let service = service_fn(|request| {
        asked.store(true, Ordering::Relaxed);
        let upgrade = upgrade.clone();
        router.call(request).inspect_ok(move |response| {
            if let Some(accepted) = response.extensions().get::<Upgrade>() {
                upgrade.get_or_init(|| accepted.clone());
            }
        })
    });
    let mut connection =
        pin!(builder.serve_connection_with_upgrades(TokioIo::new(socket), service));
    match timeout(IDLE_TIMEOUT, &mut connection).await {
        Ok(ended) => ended?,
        Err(_) if asked.load(Ordering::Relaxed) => connection.await?,
        Err(elapsed) => return Err(elapsed.into()),
    }
    Ok(upgrade.get().cloned())
}
