//! Accepts connections from other nodes, identifies them, and hands each to its executor.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io::ErrorKind::{ConnectionReset, UnexpectedEof};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use meridian_api::trust::MaybeTlsStream;
use meridian_model::api::excerpt;
use meridian_model::codec::DecodeError::Version;
use tokio::io::{AsyncRead, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use super::connection::CloseReason;
use super::dial::{HANDSHAKE_TIMEOUT, SPARE_ATTEMPTS};
use super::hello::{Channel, Hello, HelloError, mismatch};
use super::local_node::{LinkKey, LocalNode};
use super::{Transport, socket};
use crate::executors::Executor;
use crate::strangers::{Stranger, Strangers};

/// A dialler's first hello comes with the connection, however far away it is.
const HELLO_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// A misconfigured peer retries several times a second, and must not flood the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

impl Stranger for AbortHandle {
    fn is_pending(&self) -> bool {
        !self.is_finished()
    }

    fn close(self) {
        self.abort();
    }
}

impl Transport {
    /// Anybody can start a handshake, so they run on `runtime`, where they hold up no role.
    pub(crate) async fn listen(
        self: Arc<Self>,
        listener: TcpListener,
        runtime: Handle,
    ) -> Infallible {
        let (mut handshakes, mut connections) = (JoinSet::new(), JoinSet::new());
        let mut open: BTreeMap<usize, VecDeque<AbortHandle>> = BTreeMap::new();
        let (mut strangers, mut quiet_until) = (Strangers::default(), Instant::now());
        loop {
            tokio::select! {
                accepted = listener.accept(), if handshakes.len() <= self.handshakes => match accepted {
                    Ok((stream, address)) => {
                        if handshakes.len() == self.handshakes {
                            strangers.close_one();
                        }
                        let handshake = timeout(HANDSHAKE_TIMEOUT, Arc::clone(&self).handshake(stream));
                        let handshake = async move { (address, handshake.await) };
                        let handshake = handshakes.spawn_on(handshake, &runtime);
                        strangers.push(address.ip().into(), handshake, handshakes.len());
                    }
                    Err(error) => {
                        tracing::warn!("cannot accept a node's connection: {error}");
                        sleep(ACCEPT_PAUSE).await;
                    }
                },
                Some(ended) = handshakes.join_next() => match ended {
                    Ok((_, Ok(Ok(Some((stream, key, process)))))) => {
                        let serving = Arc::clone(&self).serve(stream, key, process);
                        let newest = connections.spawn_on(serving, &self.local.threads.runtime(key.channel.from));
                        self.evict_oldest(open.entry(key.host).or_default(), newest, key.host);
                    }
                    Ok((_, Ok(Ok(None)) | Err(_))) | Err(_) => {}
                    Ok((address, Ok(Err(error)))) => {
                        self.local.traffic.refused_connections.inc();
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

    /// Bounds one node's connections. A dialler may be unable to close a connection that it
    /// abandons, so the oldest are evicted: a node is never locked out by its own stale
    /// connections.
    fn evict_oldest(&self, open: &mut VecDeque<AbortHandle>, newest: AbortHandle, host: usize) {
        open.retain(|connection| !connection.is_finished());
        open.push_back(newest);
        let most = most_with_attempts(&self.local, host);
        for oldest in open.drain(..open.len().saturating_sub(most)) {
            self.local.traffic.refused_connections.inc();
            oldest.abort();
        }
    }

    /// Runs the handshake. Returns the key of the link back, and the process that dialled; or
    /// `None` if it hung up, as a spare attempt does.
    async fn handshake(
        self: Arc<Self>,
        socket: TcpStream,
    ) -> Result<Option<(MaybeTlsStream, LinkKey, u64)>> {
        let Some((mut stream, theirs)) = self.identify(socket).await? else { return Ok(None) };
        let host = self.local.cluster().node_named(&theirs.from);
        // Reply even to a peer that will be refused, so that both logs can say why.
        let is_question = theirs.to == super::unfinished_upgrade::QUESTION;
        let to = if is_question { &theirs.to } else { host.map_or("", |_| &theirs.from) };
        let ours = self.local.hello_to(to, theirs.channel.reversed());
        let answered = async {
            stream.write_all(&ours.to_bytes()).await?;
            stream.flush().await
        };
        if answered.await.is_err() || is_question {
            return Ok(None);
        }
        if host.is_none() && theirs.config_hash == ours.config_hash {
            // It is refused in any case, and dials again.
            let _ = super::introduction::receive(&mut stream, &theirs.from, &self.local).await;
        }
        let host =
            host.with_context(|| format!("no node here is named {:?}", excerpt(&theirs.from)))?;
        if let Some(why) = mismatch(&ours, &theirs) {
            bail!(why);
        }
        // The peer's configuration may give a node other executors. Any will do in place of one.
        let layout = self.local.layout.load();
        let known =
            |node, executor| layout.executors(node).take(&executor).unwrap_or(Executor::MAIN);
        let (from, to) = (known(self.local.me, ours.channel.from), known(host, ours.channel.to));
        let channel = Channel { from, to, ..ours.channel };
        Ok(Some((stream, LinkKey { host, channel }, theirs.process)))
    }

    /// In a secured cluster, the hello that this returns is from the node that the certificate
    /// names.
    async fn identify(&self, mut socket: TcpStream) -> Result<Option<(MaybeTlsStream, Hello)>> {
        if socket::tune(&socket).is_err() {
            return Ok(None);
        }
        let claim = timeout(HELLO_TIMEOUT, hello(&mut socket)).await.unwrap_or(Ok(None));
        if self.local.keyring.is_none() && matches!(claim, Err(HelloError::Decode(Version(_)))) {
            // Send our versions, so that the peer's log can say why too. A peer that expects TLS
            // learns them when we dial it.
            let _ = socket.write_all(&self.local.hello_to("", Channel::default()).to_bytes()).await;
        }
        let Some(claim) = claim? else { return Ok(None) };
        let Some(keyring) = &self.local.keyring else { return Ok(Some((socket.into(), claim))) };
        let claimed = || format!("it claims to be {:?}", excerpt(&claim.from));
        let mut stream = match keyring.accept_node(&claim.from, socket).await {
            Err(error) if [UnexpectedEof, ConnectionReset].contains(&error.kind()) => {
                return Ok(None);
            }
            stream => stream.with_context(claimed)?,
        };
        let Some(theirs) = hello(&mut stream).await? else { return Ok(None) };
        ensure!(theirs == claim, "{}, and then to be {:?}", claimed(), excerpt(&theirs.from));
        Ok(Some((stream, theirs)))
    }

    /// Runs on the executor that the connection is for.
    async fn serve(self: Arc<Self>, mut stream: MaybeTlsStream, key: LinkKey, process: u64) {
        // The dialler logs a connection that is merely lost.
        if stream.move_here().is_ok()
            && let reason @ CloseReason::Refused(_) =
                self.link(key).accept(stream, process, &self.local).await
        {
            reason.log(key.host, &self.local);
        }
    }
}

async fn hello(stream: &mut (impl AsyncRead + Unpin)) -> Result<Option<Hello>, HelloError> {
    match Hello::read(stream).await {
        Err(HelloError::Io(_)) => Ok(None),
        hello => Ok(Some(hello?)),
    }
}

/// [`super::NodeLayout::most_connections`], plus the spare attempts that a distant node makes before it learns that
/// one has succeeded. Those carry nothing, and are closed a round trip later.
pub(super) fn most_with_attempts(node: &LocalNode, host: usize) -> usize {
    node.layout.load().most_connections(node.me, host) * (1 + SPARE_ATTEMPTS as usize / 2)
}
