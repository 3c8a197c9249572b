//! The sessions on upgraded connections, as rows of a table that the gateway's own turn serves.
//!
//! A turn [receives](SessionTable::receive) from the sockets that are ready and starts their calls,
//! runs the gateway, and [sends](SessionTable::send) what it has answered. No task or other thread
//! lies between, except to decode or encode a very large message, or while the gateway is so busy
//! that it is [`lending`] the table to another thread.
//!
//! Receiving and sending each have a time slice in a turn, which the tenants share equally. What is
//! left over waits for the next turn, after the thread's other tasks have run.

pub(crate) mod lending;
pub(crate) mod mailbox;
mod row;

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use meridian_flow::tenant::Turns;
use mio::unix::SourceFd;
use mio::{Events, Interest, Token};
use tokio::net::unix::pipe;

use self::mailbox::{Delivery, Mailbox, RowAddress, RowId};
use self::row::Row;
use crate::front::bridge::Submit;
use crate::front::net::pacing::{HolderId, TIME_SLICE};
use crate::front::wire::session::upgrade::NewSession;

/// The most that is read from a connection in one of its turns. A message that needs more is
/// charged for while it arrives.
const READ_BYTES: usize = 16 << 10;
/// How many sockets one system call may report as ready.
const EVENTS: usize = 1_024;

struct SessionTable {
    sockets: mio::Poll,
    events: Events,
    /// Readable when `sockets` has events. It wakes the thread that it was made on.
    readiness: (pipe::Receiver, ThreadId),
    rows: HashMap<RowId, Box<Row>>,
    last_row: RowId,
    mailbox: Arc<Mailbox>,
    /// The rows that wait for a turn, in each [`Direction`].
    turns: [Turns<HolderId, RowId>; 2],
    /// One buffer for each direction serves all rows, so it stays in the core's cache.
    input: Box<[u8; READ_BYTES]>,
    output: Vec<u8>,
    delivered: Vec<(RowId, Delivery)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Receiving,
    Sending,
}

impl SessionTable {
    /// Call it inside a runtime.
    fn new() -> io::Result<Self> {
        let sockets = mio::Poll::new()?;
        Ok(Self {
            readiness: watch(&sockets)?,
            sockets,
            events: Events::with_capacity(EVENTS),
            rows: HashMap::default(),
            last_row: 0,
            mailbox: Arc::default(),
            turns: Default::default(),
            input: Box::new([0; READ_BYTES]),
            output: Vec::new(),
            delivered: Vec::new(),
        })
    }

    fn add(&mut self, session: NewSession) {
        self.last_row += 1;
        let (id, socket) = (self.last_row, session.stream.socket().as_raw_fd());
        let both = Interest::READABLE | Interest::WRITABLE;
        let registered = self.sockets.registry().register(&mut SourceFd(&socket), Token(id), both);
        match registered.and_then(|()| Row::new(session, RowAddress::new(id, &self.mailbox))) {
            Ok(row) => _ = self.rows.insert(id, Box::new(row)),
            Err(error) => tracing::debug!(%error, "a client's session could not begin"),
        }
        self.change(id, |_| ());
    }

    /// Reads the requests that have arrived, and gives their calls and pings to `submit`.
    fn receive(&mut self, submit: Submit<'_>) {
        self.take_events();
        self.take_mail();
        self.serve(Direction::Receiving, submit);
    }

    /// Writes the answers that are waiting.
    fn send(&mut self) {
        self.take_mail();
        self.serve(Direction::Sending, &mut |_| unreachable!("sending starts no call"));
    }

    /// Whether the last turn has left work over.
    fn is_behind(&self) -> bool {
        self.may_serve(Direction::Receiving) || self.may_serve(Direction::Sending)
    }

    fn may_serve(&self, direction: Direction) -> bool {
        !self.turns[direction as usize].is_empty()
            && (direction == Direction::Sending || self.mailbox.has_credit())
    }

    /// Waits for a socket to be ready, or for something from another thread.
    fn poll_news(&mut self, context: &mut Context<'_>) -> Poll<()> {
        match self.readiness.0.poll_read_ready(context) {
            Poll::Ready(_) => Poll::Ready(()),
            Poll::Pending => self.mailbox.poll_filled(context),
        }
    }

    fn take_events(&mut self) {
        // If no descriptor is free the table still works, but is woken through its previous thread.
        if self.readiness.1 != thread::current().id()
            && let Ok(readiness) = watch(&self.sockets)
        {
            self.readiness = readiness;
        }
        let Self { sockets, events, readiness, rows, turns, .. } = self;
        let _ = readiness.0.try_io(|| {
            loop {
                sockets.poll(events, Some(Duration::ZERO))?;
                for event in &*events {
                    change(rows, turns, event.token().0, |row| row.on_event(event));
                }
                if events.iter().count() < EVENTS {
                    // This error clears the readiness.
                    return Err::<(), _>(io::ErrorKind::WouldBlock.into());
                }
            }
        });
    }

    fn take_mail(&mut self) {
        self.mailbox.take(&mut self.delivered).into_iter().for_each(|session| self.add(session));
        for (id, delivery) in self.delivered.drain(..) {
            change(&mut self.rows, &mut self.turns, id, |row| row.take(delivery));
        }
    }

    fn change(&mut self, id: RowId, edit: impl FnOnce(&mut Row)) {
        change(&mut self.rows, &mut self.turns, id, edit);
    }

    /// Gives rows their turns in one direction, for one time slice at most.
    fn serve(&mut self, direction: Direction, submit: Submit<'_>) {
        let began = Instant::now();
        let mut now = began;
        while now < began + TIME_SLICE && self.may_serve(direction) {
            let Self { rows, turns, input, output, .. } = self;
            let mut served = 0;
            turns[direction as usize].serve_next(|id| {
                served = id;
                let Some(row) = rows.get_mut(&id) else { return (Duration::ZERO, None) };
                let waited = row.queued_at[direction as usize].map(|since| now - since);
                waited.filter(|it| *it > TIME_SLICE).inspect(|it| row.report_wait(*it));
                match direction {
                    Direction::Receiving => row.receive(now, &mut input[..], submit),
                    Direction::Sending => row.send(output),
                }
                let has_more = row.wants(direction);
                let before = std::mem::replace(&mut now, Instant::now());
                row.queued_at[direction as usize] = has_more.then_some(now);
                (now - before, has_more.then_some(id))
            });
            change(rows, turns, served, |_| ());
        }
    }
}

/// Edits a row, if its session is still open. The row is then queued for the turns that it wants,
/// or removed if it is over.
fn change(
    rows: &mut HashMap<RowId, Box<Row>>,
    turns: &mut [Turns<HolderId, RowId>; 2],
    id: RowId,
    edit: impl FnOnce(&mut Row),
) {
    let Some(row) = rows.get_mut(&id) else { return };
    edit(row);
    if row.is_over() {
        rows.remove(&id);
        return;
    }
    for direction in [Direction::Receiving, Direction::Sending] {
        if row.queued_at[direction as usize].is_none() && row.wants(direction) {
            row.queued_at[direction as usize] = Some(Instant::now());
            turns[direction as usize].push(row.tenant, id);
        }
    }
}

/// Has this thread's runtime watch `sockets`. It is no pipe, but nothing is read from it, and
/// Tokio's general wrapper for a descriptor cannot be made in safe code.
fn watch(sockets: &mio::Poll) -> io::Result<(pipe::Receiver, ThreadId)> {
    let descriptor = sockets.registry().as_fd().try_clone_to_owned()?;
    Ok((pipe::Receiver::from_owned_fd_unchecked(descriptor)?, thread::current().id()))
}
