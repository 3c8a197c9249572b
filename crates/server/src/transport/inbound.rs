//! Takes the connections that other nodes dial, learns whose they are, and hands each to its
//! executor.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io::ErrorKind::{ConnectionReset, UnexpectedEof};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use meridian_api::trust::MaybeTlsStream;
use meridian_model::codec::DecodeError::Version;
use tokio::io::{AsyncRead, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use super::connection::CloseReason;
use super::{HANDSHAKE_TIMEOUT, LinkKey, Transport, executors, mismatch, most_with_attempts};
use crate::{Channel, Hello, HelloError};

/// A dialler's first hello comes with the connection, however far away it is.
const HELLO_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// A stranger is retrying several times a second, and must not fill the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

impl Transport {
    pub(crate) async fn listen(self: Arc<Self>, listener: TcpListener) -> Infallible {
        let (mut handshakes, mut connections) = (JoinSet::new(), JoinSet::new());
        let mut open: BTreeMap<usize, VecDeque<AbortHandle>> = BTreeMap::new();
        let mut quiet_until = Instant::now();
        loop {
            tokio::select! {
                accepted = listener.accept(), if handshakes.len() < self.handshakes => match accepted {
                    Ok((stream, address)) => {
                        let greeting = timeout(HANDSHAKE_TIMEOUT, Arc::clone(&self).greet(stream));
                        handshakes.spawn(async move { (address, greeting.await) });
                    }
                    Err(error) => {
                        tracing::warn!("cannot accept a node's connection: {error}");
                        sleep(ACCEPT_PAUSE).await;
                    }
                },
                Some(Ok((address, greeted))) = handshakes.join_next() => match greeted {
                    Ok(Ok(Some((stream, way, process)))) => {
                        let serving = Arc::clone(&self).serve(stream, way, process);
                        let newest = connections.spawn_on(serving, self.threads.runtime(way.channel.from));
                        self.make_way(open.entry(way.host).or_default(), newest, way.host);
                    }
                    Ok(Ok(None)) | Err(_) => {}
                    Ok(Err(error)) => {
                        self.traffic.refused_connections.inc();
                        if Instant::now() >= quiet_until {
                            quiet_until = Instant::now() + WARNING_INTERVAL;
                            tracing::warn!("refused a connection from {address}: {error:#}");
                        }
                    }
                },
                Some(_) = connections.join_next() => {}
            }
        }
    }

    /// A dialler that gives up on a connection may not be able to say so. The oldest are the ones to
    /// close, so that a node is never locked out by its former self.
    fn make_way(&self, open: &mut VecDeque<AbortHandle>, newest: AbortHandle, host: usize) {
        open.retain(|connection| !connection.is_finished());
        open.push_back(newest);
        let most = most_with_attempts(&self.cluster, &self.threads, self.me, host);
        for oldest in open.drain(..open.len().saturating_sub(most)) {
            self.traffic.refused_connections.inc();
            oldest.abort();
        }
    }

    /// Gives the way back, and the process that dialled; `None` if it hung up, as a spare attempt does.
    async fn greet(
        self: Arc<Self>,
        socket: TcpStream,
    ) -> Result<Option<(MaybeTlsStream, LinkKey, u64)>> {
        let Some((mut stream, theirs)) = self.identify(socket).await? else { return Ok(None) };
        let host = self.cluster.node_named(&theirs.from);
        // It is answered even if it will be refused, so that both logs can say why.
        let ours = self.hello_to(host.map_or("", |_| &theirs.from), theirs.channel.reversed());
        let answered = async {
            stream.write_all(&ours.to_bytes()).await?;
            stream.flush().await
        };
        if answered.await.is_err() {
            return Ok(None);
        }
        let host = host.with_context(|| format!("no node here is named {:.64?}", theirs.from))?;
        if let Some(why) = mismatch(&ours, &theirs) {
            bail!(why);
        }
        // Its cluster file may give a node other cores, and so other executors. Any will do for
        // those.
        let known = |node, executor| {
            let seats = executors(&self.cluster, &self.threads, node);
            seats.get(&executor).or(seats.first()).copied().context("a node with no roles")
        };
        let (from, to) = (known(self.me, ours.channel.from)?, known(host, ours.channel.to)?);
        let channel = Channel { from, to, ..ours.channel };
        Ok(Some((stream, LinkKey { host, channel }, theirs.process)))
    }

    /// In a secured cluster, the hello that it gives is from the node that the certificate names.
    async fn identify(&self, mut socket: TcpStream) -> Result<Option<(MaybeTlsStream, Hello)>> {
        if super::tune(&socket).is_err() {
            return Ok(None);
        }
        let claim = timeout(HELLO_TIMEOUT, hello(&mut socket)).await.unwrap_or(Ok(None));
        if self.keyring.is_none() && matches!(claim, Err(HelloError::Decode(Version(_)))) {
            // So that its log can say why too. One that expects TLS learns it when we dial it.
            let _ = socket.write_all(&self.hello_to("", Channel::default()).to_bytes()).await;
        }
        let Some(claim) = claim? else { return Ok(None) };
        let Some(keyring) = &self.keyring else { return Ok(Some((socket.into(), claim))) };
        let claimed = || format!("it says that it is {:.64?}", claim.from);
        let mut stream = match keyring.accept_node(&claim.from, socket).await {
            Err(error) if [UnexpectedEof, ConnectionReset].contains(&error.kind()) => {
                return Ok(None);
            }
            stream => stream.with_context(claimed)?,
        };
        let Some(theirs) = hello(&mut stream).await? else { return Ok(None) };
        ensure!(theirs == claim, "{}, and then that it is {:.64?}", claimed(), theirs.from);
        Ok(Some((stream, theirs)))
    }

    /// Runs on the executor that the connection is for.
    async fn serve(self: Arc<Self>, mut stream: MaybeTlsStream, way: LinkKey, process: u64) {
        // A connection that only breaks is its dialler's to report.
        if stream.move_here().is_ok()
            && let ending @ CloseReason::Refused(_) =
                self.link(way).accept(stream, process, &self).await
        {
            self.log_lost_connection(way.host, ending);
        }
    }
}

async fn hello(stream: &mut (impl AsyncRead + Unpin)) -> Result<Option<Hello>, HelloError> {
    match Hello::read(stream).await {
        Err(HelloError::Io(_)) => Ok(None),
        hello => Ok(Some(hello?)),
    }
}
