//! For tests of the front end alone, which give it their own [`Service`] and speak to it in bytes.

use std::convert::Infallible;

use meridian_api::frames::{PATH, PROTOCOL};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, ClusterId};
use meridian_server::front::{Authenticator, Service, router, serve};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;

/// Starts a front end with a memory budget of `bytes`. Returns its address and its task.
pub async fn serve_stub(service: impl Service, bytes: usize) -> (String, JoinHandle<Infallible>) {
    let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 1)).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let routes = router(cluster.into(), service, bytes);
    let authenticator = Authenticator::plain("").with_memory_for_streams(bytes);
    (address, tokio::spawn(serve(listener, routes, authenticator, usize::MAX)))
}

/// The request that upgrades a connection to a session. Each of `headers` ends with a line break.
pub fn upgrade_request(headers: &str) -> String {
    format!("GET {PATH} HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: {PROTOCOL}\r\n{headers}\r\n")
}

/// Upgrades a connection to a session.
pub async fn upgrade(socket: &mut (impl AsyncRead + AsyncWrite + Unpin), headers: &str) {
    socket.write_all(upgrade_request(headers).as_bytes()).await.unwrap();
    socket.flush().await.unwrap();
    assert_eq!(&read_head(socket).await[9..12], "101");
}

/// Reads an HTTP response's status line and headers, and nothing more.
pub async fn read_head(socket: &mut (impl AsyncRead + Unpin)) -> String {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(socket.read_u8().await.expect("a response arrives").into());
    }
    head
}

/// Opens connections that send nothing, from another loopback address than the usual one.
pub async fn flood(address: &str, count: usize) -> Vec<TcpStream> {
    let mut flood = Vec::new();
    for _ in 0..count {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        flood.push(socket.connect(address.parse().unwrap()).await.unwrap());
    }
    flood
}
