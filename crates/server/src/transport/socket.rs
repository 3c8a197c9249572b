//! TCP options for connections between nodes.

use std::io;
use std::sync::LazyLock;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};

/// As large as a tape's flow-control window.
const RECEIVE_BUFFER: u32 = 4 << 20;
/// The kernel probes a connection that has been idle this long, in case the other end has gone.
const KEEPALIVE: Duration = Duration::from_secs(10);

/// Sets a receive buffer that covers the bandwidth-delay product between regions. Call it before
/// the socket listens or connects.
///
/// The kernel's autotuning starts with a window of 64 KiB and widens it over many round trips, so a
/// sudden load is held up for a second (journal/receive-window.md). Setting a size turns autotuning
/// off, so it is set only where `net.core.rmem_max` allows the whole size.
pub(crate) fn widen_window(socket: &TcpSocket) -> io::Result<()> {
    static IS_ALLOWED: LazyLock<bool> = LazyLock::new(|| {
        let granted = TcpSocket::new_v4().and_then(|trial| {
            trial.set_recv_buffer_size(RECEIVE_BUFFER)?;
            trial.recv_buffer_size()
        });
        granted.is_ok_and(|bytes| bytes >= RECEIVE_BUFFER)
    });
    if *IS_ALLOWED { socket.set_recv_buffer_size(RECEIVE_BUFFER) } else { Ok(()) }
}

/// For either end of a connection.
pub(super) fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = SockRef::from(socket);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    #[cfg(target_os = "linux")]
    avoid_bbr(&socket);
    // Once a connection is given up, the kernel must not deliver its backlog minutes later.
    socket.set_linger(Some(Duration::ZERO))
}

/// Every ten seconds BBR probes the round-trip time, and for 200 ms allows only four packets in
/// flight. Between regions, that delays one message in fifty by up to a round trip. Reno is the
/// fallback because it needs no privilege.
#[cfg(target_os = "linux")]
fn avoid_bbr(socket: &SockRef<'_>) {
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        let chosen = socket.set_tcp_congestion(b"cubic");
        if let Err(error) = chosen.or_else(|_| socket.set_tcp_congestion(b"reno")) {
            tracing::debug!("a connection keeps BBR: {error}");
        }
    }
}
