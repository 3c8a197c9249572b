//! Opens a TCP connection to `HOST:PORT`, for nodes, clients and commands alike.
//!
//! The system's resolver blocks, and cannot be cancelled. So each name has at most one lookup at a
//! time, on a thread of its own, and names that hang hold up nothing else. Answers are not kept: a
//! machine that has lost its name must not be reached by it.
//!
//! A name's addresses are raced, as in RFC 8305, so that a silent one hides no other.

#![allow(clippy::disallowed_methods, reason = "this module does IO")]

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

/// How long an address is tried alone, before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(100);

/// Holds `None` until the lookup has ended.
type Lookup = watch::Receiver<Option<Result<Vec<SocketAddr>, Arc<io::Error>>>>;

/// The lookups in progress, by name.
static LOOKUPS: Mutex<BTreeMap<String, Lookup>> = Mutex::new(BTreeMap::new());

/// It has no timeout of its own.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    connect_with(address, |_| Ok(())).await
}

/// Like [`connect`]. Each socket is given to `prepare` before it connects.
pub async fn connect_with(
    address: &str,
    prepare: fn(&TcpSocket) -> io::Result<()>,
) -> io::Result<TcpStream> {
    let addresses = match address.parse() {
        Ok(literal) => vec![literal],
        Err(_) => resolve(address, |name| Ok(name.to_socket_addrs()?.collect())).await?,
    };
    race(addresses, prepare).await
}

/// Joins the lookup of `name` that is in progress, or else starts one with `resolver`.
async fn resolve(
    name: &str,
    resolver: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let lookups = || LOOKUPS.lock().unwrap_or_else(PoisonError::into_inner);
    let mut lookup = {
        let mut in_progress = lookups();
        if !in_progress.contains_key(name) {
            let ((answer, lookup), owned) = (watch::channel(None), name.to_owned());
            std::thread::Builder::new().name("lookup".into()).spawn(move || {
                let addresses = resolver(&owned).map_err(Arc::new);
                lookups().remove(&owned);
                answer.send_replace(Some(addresses));
            })?;
            in_progress.insert(name.to_owned(), lookup);
        }
        in_progress[name].clone()
    };
    let answer = lookup.wait_for(Option::is_some).await.map_err(io::Error::other)?;
    answer.clone().expect("it has ended").map_err(|error| io::Error::new(error.kind(), error))
}

async fn race(
    addresses: Vec<SocketAddr>,
    prepare: fn(&TcpSocket) -> io::Result<()>,
) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.into_iter(), JoinSet::new());
    let mut last_error = io::Error::other("it names no address");
    loop {
        if let Some(address) = untried.next() {
            attempts.spawn(async move {
                let socket =
                    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
                prepare(&socket)?;
                socket.connect(address).await
            });
        }
        tokio::select! {
            ended = attempts.join_next() => match ended.transpose()? {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = sleep(HEAD_START), if untried.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    const LONG: Duration = Duration::from_secs(20);

    #[tokio::test]
    async fn a_silent_first_address_does_not_hide_the_second() {
        // A listener whose queue is full answers nobody, like a machine that is off.
        let silent = TcpSocket::new_v4().unwrap();
        silent.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let silent = silent.listen(0).unwrap();
        let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let live = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&silent, &live].map(|it| it.local_addr().unwrap());
        let stream = timeout(LONG, race(addresses.into(), |_| Ok(()))).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }

    #[tokio::test]
    async fn a_name_that_hangs_is_looked_up_once_and_holds_up_no_other() {
        let mut releases = Vec::new();
        for _ in 0..600 {
            let (release, released) = mpsc::channel();
            releases.push(release);
            let hang = move |_: &str| released.recv().map_err(io::Error::other);
            assert!(timeout(Duration::ZERO, resolve("west.test:1", hang)).await.is_err());
        }
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let found = timeout(LONG, resolve("east.test:1", move |_| Ok(vec![address]))).await;
        assert_eq!(found.unwrap().unwrap(), [address]);
        assert_eq!(releases.iter().filter(|it| it.send(Vec::new()).is_ok()).count(), 1);
    }

    #[tokio::test]
    async fn a_name_that_has_moved_is_looked_up_afresh() {
        for host in [1, 2] {
            let address = SocketAddr::from(([127, 0, 0, host], 1));
            let found = resolve("moved.test:1", move |_| Ok(vec![address])).await;
            assert_eq!(found.unwrap(), [address]);
        }
    }
}
