//! The receiving end of a connection. Whatever is wrong with one closes it, and nothing else.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io::ErrorKind::{ConnectionReset, UnexpectedEof};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Buf;
use meridian_trust::Stream;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use super::frame::{self, Envelope};
use super::intake::Intake;
use super::{HANDSHAKE_PATIENCE, RECEIPT_INTERVAL, Transport, mismatch, most_connections};
use crate::Hello;
use crate::seats::Seat;

/// A connection that stops in the middle of a frame for this long is closed, to free its buffer.
const STALL: Duration = Duration::from_secs(3);
/// The kernel probes a connection that has been idle this long, in case its dialler has gone.
const KEEPALIVE: Duration = Duration::from_secs(10);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// A stranger is retrying several times a second, and must not fill the log.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

impl Transport {
    pub(crate) async fn listen(self: Arc<Self>, listener: TcpListener) -> Infallible {
        let (mut handshakes, mut connections) = (JoinSet::new(), JoinSet::new());
        let mut open: BTreeMap<usize, VecDeque<AbortHandle>> = BTreeMap::new();
        let mut quiet_until = Instant::now();
        loop {
            tokio::select! {
                accepted = listener.accept(), if handshakes.len() < self.handshakes => match accepted {
                    Ok((stream, address)) => {
                        let greeting = timeout(HANDSHAKE_PATIENCE, Arc::clone(&self).greet(stream));
                        handshakes.spawn(async move { (address, greeting.await) });
                    }
                    Err(error) => {
                        tracing::warn!("cannot accept a node's connection: {error}");
                        sleep(ACCEPT_PAUSE).await;
                    }
                },
                Some(Ok((address, greeted))) = handshakes.join_next() => match greeted {
                    Ok(Ok(Some((stream, host)))) => {
                        let newest = connections.spawn(Arc::clone(&self).serve(stream, host));
                        self.make_way(open.entry(host).or_default(), newest, host);
                    }
                    Ok(Ok(None)) | Err(_) => {}
                    Ok(Err(error)) => {
                        self.traffic.refused_connections.inc();
                        if Instant::now() >= quiet_until {
                            quiet_until = Instant::now() + COMPLAINT_INTERVAL;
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
        let most = most_connections(&self.cluster, &self.threads, self.me, host);
        for oldest in open.drain(..open.len().saturating_sub(most)) {
            self.traffic.refused_connections.inc();
            oldest.abort();
        }
    }

    /// Gives the index of the node that dialled; `None` if it hung up, as a spare attempt does.
    async fn greet(self: Arc<Self>, socket: TcpStream) -> Result<Option<(Stream, usize)>> {
        let Some((mut stream, theirs)) = self.identify(socket).await? else { return Ok(None) };
        let host = self.cluster.node_named(&theirs.from);
        // It is answered even if it will be refused, so that both logs can say why.
        let ours = self.hello_to(host.map_or("", |_| &theirs.from));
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
        Ok(Some((stream, host)))
    }

    /// In a secured cluster, the hello that it gives is from the node that the certificate names.
    async fn identify(&self, mut socket: TcpStream) -> Result<Option<(Stream, Hello)>> {
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE);
        if socket
            .set_nodelay(true)
            .and(SockRef::from(&socket).set_tcp_keepalive(&keepalive))
            .is_err()
        {
            return Ok(None);
        }
        let Some(claim) = hello(&mut socket).await? else { return Ok(None) };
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

    async fn serve(self: Arc<Self>, stream: Stream, host: usize) {
        if let Err(error) = Arc::clone(&self).settle(stream, host).await {
            self.traffic.refused_connections.inc();
            let from = &self.cluster.nodes()[host].name;
            tracing::warn!("closed a connection from {from}: {error:#}");
        }
    }

    /// Reads a connection here until its first message shows which seat it is for, and then there.
    async fn settle(self: Arc<Self>, mut stream: Stream, host: usize) -> Result<()> {
        let mut intake = Intake::default();
        let Some(seat) = self.receive(&mut stream, &mut intake, host, false).await? else {
            return Ok(());
        };
        let runtime = self.threads.runtime(seat).clone();
        let seated = async move {
            stream.move_here()?;
            self.receive(&mut stream, &mut intake, host, true).await
        };
        let mut task = JoinSet::new();
        task.spawn_on(seated, &runtime);
        task.join_all().await.into_iter().try_for_each(|ended| ended.map(drop))
    }

    /// Unless it `is_seated`, it returns as soon as it knows the seat. A connection that breaks is
    /// not an error: its dialler will say so, and dial again.
    async fn receive(
        &self,
        stream: &mut Stream,
        intake: &mut Intake,
        host: usize,
        is_seated: bool,
    ) -> Result<Option<Seat>> {
        let (mut envelopes, mut seat) = (Vec::new(), None);
        let (mut next_receipt, mut owed) = (pin!(sleep(Duration::ZERO)), is_seated);
        while is_seated || seat.is_none() {
            intake.make_room(&self.receiving).await;
            let (is_midway, buffer) = (!intake.buffer.is_empty(), &mut intake.buffer);
            tokio::select! {
                biased;
                () = &mut next_receipt, if owed => {
                    owed = false;
                    next_receipt.as_mut().reset(Instant::now() + RECEIPT_INTERVAL);
                    if stream.write_u8(0).await.and(stream.flush().await).is_err() {
                        return Ok(None);
                    }
                }
                read = stream.read_buf(buffer) => {
                    let Ok(count @ 1..) = read else { return Ok(None) };
                    owed = true;
                    stream.delay_acks();
                    self.traffic.received_bytes.inc_by(count as u64);
                    while let Some(size) = frame::open(buffer, &mut envelopes)? {
                        buffer.advance(size);
                        self.traffic.received_messages.inc_by(envelopes.len() as u64);
                        let first = envelopes.first().map(|envelope| envelope.to);
                        envelopes.drain(..).try_for_each(|envelope| self.admit(envelope, host))?;
                        seat = seat.or_else(|| first.map(|to| self.threads.seat(to)));
                    }
                }
                () = async { sleep(STALL).await }, if is_midway => return Ok(None),
            }
        }
        Ok(seat)
    }

    fn admit(&self, Envelope { from, to, message, bytes }: Envelope, host: usize) -> Result<()> {
        ensure!(
            self.cluster.host(from) == Some(host),
            "it spoke for {from}, which it does not run"
        );
        let inbox = self.inboxes.get(&to);
        inbox.with_context(|| format!("{to} does not run here"))?.deliver(from, message, bytes);
        Ok(())
    }
}

async fn hello(stream: &mut (impl AsyncRead + Unpin)) -> Result<Option<Hello>> {
    match Hello::read(stream).await {
        Err(crate::HelloError::Io(_)) => Ok(None),
        hello => Ok(Some(hello?)),
    }
}
