//! Shares a thread's time among the holders of tokens, by pacing what is read from their clients.
//!
//! The runtime runs every ready task before it comes back to any. A holder with a thousand busy
//! connections would thus get a thousand turns for each of anybody else's, and of the roles'. So a
//! holder's connections may read for one time slice, and must then wait until the thread's other
//! ready tasks have run. They wait in order. Connections with no good token count as one holder,
//! and so do all on a node without tokens. What has been read is thus dealt with before much more is,
//! which also bounds the memory of requests that have yet to be charged for.
//!
//! A reader holds nothing while it waits, so one that is no longer polled delays nobody.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use meridian_api::trust::{MaybeTlsStream, NonblockingStream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::front::SheddingBoard;
use crate::front::auth::ConnectionAuth;
use crate::lock;

pub(crate) const TIME_SLICE: Duration = Duration::from_millis(4);
/// How many waiting readers are woken for one slice. Those that it has no time for keep their places.
const READERS_PER_SLICE: usize = 128;
/// A reader that has read this much goes to the back of its holder's queue. HTTP/2 can fit a
/// thousand requests in it.
const QUANTUM: usize = 16 << 10;
/// The same, before it has shown a good token. Most first requests fit.
const UNAUTHENTICATED_QUANTUM: usize = 1 << 10;

/// Tells apart the holders that have connections. `None` is for connections with no good token.
pub(crate) type HolderId = Option<usize>;

/// The queue of each holder that has read on a thread since that thread's other tasks last ran.
#[derive(Default)]
pub(crate) struct Pacer(Mutex<PacerState>, Arc<SheddingBoard>);

#[derive(Default)]
struct PacerState {
    queues: HashMap<(ThreadId, HolderId), ReadQueue>,
    last_ticket: u64,
}

#[derive(Default)]
struct ReadQueue {
    /// Set by the slice's first read.
    slice_ends: Option<Instant>,
    /// By ticket.
    waiting: BTreeMap<u64, Waker>,
}

/// One reader of a connection's requests.
pub(crate) struct PacedReader {
    auth: Arc<ConnectionAuth>,
    /// Its place in the queue, kept until it has been let through.
    ticket: Option<u64>,
    /// The bytes read since it last waited.
    read: usize,
    /// When it took that ticket.
    waiting_since: Option<Instant>,
}

/// A client's socket, whose reads are paced.
pub(crate) struct PacedSocket {
    socket: MaybeTlsStream,
    reader: PacedReader,
}

impl Pacer {
    pub(crate) fn new(board: Arc<SheddingBoard>) -> Self {
        Self(Mutex::default(), board)
    }

    /// Starts a new slice each time that the thread's other tasks have run, until nobody waits.
    async fn renew_slices(self: Arc<Self>, key: (ThreadId, HolderId)) {
        loop {
            tokio::task::yield_now().await;
            let queues = &mut lock(&self.0).queues;
            let Some(queue) = queues.get_mut(&key).filter(|it| !it.waiting.is_empty()) else {
                queues.remove(&key);
                return;
            };
            queue.slice_ends = None;
            let next = std::iter::from_fn(|| queue.waiting.pop_first());
            next.take(READERS_PER_SLICE).for_each(|(_, reader)| reader.wake());
        }
    }
}

impl PacedReader {
    pub(crate) fn new(auth: Arc<ConnectionAuth>) -> Self {
        Self { auth, ticket: None, read: 0, waiting_since: None }
    }

    /// Waits until it may read, and gives the most that one read may take.
    pub(crate) fn poll_ready(&mut self, context: &Context<'_>) -> Poll<usize> {
        let (pacer, holder) = self.auth.pacer();
        let quantum = if holder.is_some() { QUANTUM } else { UNAUTHENTICATED_QUANTUM };
        let key = (thread::current().id(), holder);
        let PacerState { queues, last_ticket } = &mut *lock(&pacer.0);
        let queue = queues.entry(key).or_insert_with(|| {
            tokio::spawn(Arc::clone(pacer).renew_slices(key));
            ReadQueue::default()
        });
        let now = Instant::now();
        let has_time = now < *queue.slice_ends.get_or_insert(now + TIME_SLICE);
        match self.ticket {
            None if has_time && self.read < quantum => {}
            Some(ticket) if has_time && !queue.waiting.contains_key(&ticket) => {
                (self.ticket, self.read) = (None, 0);
                pacer.1.note_unread(now - self.waiting_since.take().unwrap_or(now));
            }
            _ => {
                *last_ticket += 1;
                self.waiting_since.get_or_insert(now);
                let ticket = *self.ticket.get_or_insert(*last_ticket);
                queue.waiting.insert(ticket, context.waker().clone());
                return Poll::Pending;
            }
        }
        Poll::Ready(quantum)
    }

    pub(crate) fn has_read(&mut self, bytes: usize) {
        self.read = self.read.saturating_add(bytes);
    }
}

impl PacedSocket {
    pub(crate) fn new(socket: MaybeTlsStream, auth: Arc<ConnectionAuth>) -> Self {
        Self { socket, reader: PacedReader::new(auth) }
    }

    /// Gives up the socket of a session, with the holder in whose name the table is to pace it.
    pub(crate) fn into_unpaced(self) -> io::Result<(HolderId, NonblockingStream)> {
        // A session is never evicted for being idle.
        self.reader.auth.idle.may_have_input();
        Ok((self.reader.auth.pacer().1, self.socket.into_nonblocking()?))
    }

    fn write<T>(&mut self, write: impl FnOnce(Pin<&mut MaybeTlsStream>) -> Polled<T>) -> Polled<T> {
        let polled = write(Pin::new(&mut self.socket));
        self.reader.auth.has_written(polled.is_pending());
        polled
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for PacedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Polled<()> {
        let Self { socket, reader } = self.get_mut();
        // It is about to be closed, by a timer.
        if reader.auth.is_exhausted() {
            return Poll::Pending;
        }
        let most = reader.poll_ready(context);
        if most.is_pending() {
            reader.auth.idle.may_have_input();
        }
        let (most, before) = (ready!(most), buffer.filled().len());
        let polled = if buffer.remaining() <= most {
            Pin::new(socket).poll_read(context, buffer)?
        } else {
            let mut part = ReadBuf::new(buffer.initialize_unfilled_to(most));
            let polled = Pin::new(socket).poll_read(context, &mut part)?;
            let bytes = part.filled().len();
            buffer.advance(bytes);
            polled
        };
        if polled.is_pending() {
            reader.auth.idle.has_no_input();
            return Poll::Pending;
        }
        let bytes = buffer.filled().len() - before;
        reader.has_read(bytes);
        reader.auth.idle.may_have_input();
        reader.auth.spend(bytes);
        reader.auth.has_received(&buffer.filled()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for PacedSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Polled<usize> {
        self.reader.auth.idle.has_written();
        self.get_mut().write(|socket| socket.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Polled<usize> {
        self.reader.auth.idle.has_written();
        self.get_mut().write(|socket| socket.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Polled<()> {
        self.get_mut().write(|socket| socket.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Polled<()> {
        Pin::new(&mut self.get_mut().socket).poll_shutdown(context)
    }
}
