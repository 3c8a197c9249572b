//! One session of the table: its socket, the requests that have partly arrived, and the answers that
//! have yet to be sent.
//!
//! For backpressure, it is read only while the session has room and its socket takes all that is sent.

use std::convert::Infallible;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_api::frames::{self, Deframer, PING};
use meridian_api::proto::MESSAGE_BYTES;
use meridian_api::trust::NonblockingStream;
use meridian_model::api::{CallRequest, Error};
use meridian_model::shedding::Ticket;
use mio::event::Event;
use tokio::sync::oneshot;

use super::mailbox::{Delivery, RowAddress};
use super::{Direction, READ_BYTES};
use crate::front::bridge::Submit;
use crate::front::bridge::memory::{MemoryCharge, ResponseCharge};
use crate::front::net::pacing::HolderId;
use crate::front::wire::session::outbox::AnswerQueue;
use crate::front::wire::session::upgrade::NewSession;
use crate::front::wire::session::{ServerSession, SessionAddress};

/// A message of this size takes about a millisecond to decode or encode, and a larger one is left
/// to another thread. A few dozen of the largest would hold the gateway's for a second.
const OFFLOAD_BYTES: usize = 256 << 10;
/// How often a client hears from us while its request trickles in, with its pings stuck behind.
const PONG_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Row {
    pub(super) tenant: HolderId,
    /// Since when it has been in the table's queue for each [`Direction`], if it is.
    pub(super) queued_at: [Option<Instant>; 2],
    session: ServerSession,
    address: Arc<RowAddress>,
    stream: NonblockingStream,
    has_failed: bool,

    deframer: Deframer,
    /// For the bytes that the deframer holds, beyond one read's worth.
    charge: Option<MemoryCharge>,
    /// The deframer may hold whole requests, which have yet to be started.
    holds_requests: bool,
    /// Nothing more is read until a large request has been decoded and started.
    decoding: Offloaded<Box<DecodedFrame>>,
    /// While the deframer holds part of a request: since when, or when the last pong was due.
    receiving_since: Option<Instant>,
    /// The client has closed its side.
    is_closed: bool,

    answers: AnswerQueue,
    /// The message that the socket has yet to take all of.
    unsent: Option<OutgoingMessage>,
    is_socket_full: bool,
    /// Only pongs are sent until a large answer has been encoded.
    encoding: Offloaded<OutgoingMessage>,

    /// Dropping it ends the connection's task, and so frees its place on the node.
    _connection: oneshot::Sender<Infallible>,
}

/// Work that a row has given to another thread.
#[derive(Default)]
enum Offloaded<T> {
    #[default]
    None,
    Running,
    Done(T),
}

impl<T> Offloaded<T> {
    fn take_done(&mut self) -> Option<T> {
        match std::mem::take(self) {
            Self::Done(result) => Some(result),
            other => {
                *self = other;
                None
            }
        }
    }
}

/// A large request, and the deframer that it came out of.
pub(super) struct DecodedFrame {
    tag: u64,
    bytes: usize,
    request: Result<(CallRequest, Ticket), Error>,
    deframer: Deframer,
    _charge: Option<MemoryCharge>,
}

pub(super) struct OutgoingMessage {
    bytes: Vec<u8>,
    sent: usize,
    _charges: Vec<ResponseCharge>,
}

impl Row {
    pub(super) fn new(new: NewSession, address: Arc<RowAddress>) -> io::Result<Self> {
        let NewSession { front, tenant, stream, early_input, connection } = new;
        let mut deframer = Deframer::default();
        deframer.feed(&early_input, MESSAGE_BYTES, |_, _| false).map_err(io::Error::other)?;
        Ok(Self {
            tenant,
            queued_at: [None; 2],
            answers: front.answer_queue(),
            session: ServerSession::new(front, SessionAddress::Row(Arc::clone(&address))),
            address,
            stream,
            has_failed: false,
            deframer,
            charge: None,
            holds_requests: true,
            decoding: Offloaded::None,
            receiving_since: None,
            is_closed: false,
            unsent: None,
            is_socket_full: false,
            encoding: Offloaded::None,
            _connection: connection,
        })
    }

    /// Tells the gateway, which sheds by it, how long this row has waited for a turn.
    pub(super) fn report_wait(&self, wait: Duration) {
        self.session.front.service.note_wait(wait);
    }

    pub(super) fn on_event(&mut self, event: &Event) {
        self.has_failed |= event.is_error() || event.is_write_closed();
        self.is_socket_full &= !event.is_writable();
        if event.is_readable() || event.is_read_closed() {
            self.stream.on_readable(event.is_read_closed());
        }
    }

    pub(super) fn take(&mut self, delivery: Delivery) {
        match delivery {
            Delivery::Answer(tag, answer) => self.answers.push(tag, answer),
            Delivery::Pong => self.answers.has_pong = true,
            Delivery::Decoded(frame) => self.decoding = Offloaded::Done(frame),
            Delivery::Encoded(message) => self.encoding = Offloaded::Done(message),
        }
    }

    /// Whether a turn in this direction would do anything.
    pub(super) fn wants(&self, direction: Direction) -> bool {
        match (direction, &self.decoding, &self.encoding) {
            _ if self.has_failed || self.is_socket_full => false,
            (Direction::Receiving, Offloaded::Running, _) => false,
            (Direction::Receiving, Offloaded::Done(_), _) => true,
            (Direction::Receiving, ..) if self.holds_requests => self.has_room(),
            (Direction::Receiving, ..) => !self.is_closed && self.stream.may_have_input(),
            (Direction::Sending, ..) if self.unsent.is_some() || self.answers.has_pong => true,
            (Direction::Sending, _, Offloaded::None) => !self.answers.is_empty(),
            (Direction::Sending, _, Offloaded::Running) => false,
            (Direction::Sending, _, Offloaded::Done(_)) => true,
        }
    }

    /// A client that has closed its side is still owed its answers. The end of its input is read
    /// only once every request before it has been started.
    pub(super) fn is_over(&self) -> bool {
        let has_sent_all = || self.unsent.is_none() && matches!(self.encoding, Offloaded::None);
        self.has_failed || (self.is_closed && self.session.is_idle() && has_sent_all())
    }

    /// Reads once, into `space`, and starts as many requests as there is room for.
    pub(super) fn receive(&mut self, now: Instant, space: &mut [u8], submit: Submit<'_>) {
        if !self.wants(Direction::Receiving) {
            return;
        }
        let received = if let Some(frame) = self.decoding.take_done() {
            self.session.start_decoded(frame.tag, frame.bytes, frame.request, submit);
            self.deframer = frame.deframer;
            self.admit(&[], submit)
        } else if self.holds_requests {
            self.admit(&[], submit)
        } else {
            self.read(now, space, submit)
        };
        self.note_failure(received);
    }

    fn read(&mut self, now: Instant, space: &mut [u8], submit: Submit<'_>) -> io::Result<()> {
        match self.stream.read(space) {
            Ok(0) => self.is_closed = true,
            Ok(bytes) => {
                self.admit(&space[..bytes], submit)?;
                self.show_progress(now, submit);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn has_room(&self) -> bool {
        self.session.has_room() && !self.answers.is_overdrawn()
    }

    fn show_progress(&mut self, now: Instant, submit: Submit<'_>) {
        if self.deframer.held() == 0 || !self.session.expects_pongs {
            self.receiving_since = None;
        } else if now - *self.receiving_since.get_or_insert(now) >= PONG_INTERVAL {
            self.receiving_since = Some(now);
            self.session.ping(submit);
        }
    }

    /// A full session reads on until it meets a request, so that pings get through.
    fn admit(&mut self, piece: &[u8], submit: Submit<'_>) -> io::Result<()> {
        let Self { session, deframer, answers, .. } = self;
        let mut large = None;
        self.charge = None;
        let fed = deframer.feed(piece, MESSAGE_BYTES, |tag, body| {
            match tag {
                PING => session.ping(submit),
                _ if !session.has_room() || answers.is_overdrawn() => return false,
                _ if body.len() < OFFLOAD_BYTES => session.start(tag, body, submit),
                _ => match session.check_level(body) {
                    Ok(ticket) => {
                        large = Some(ticket);
                        return false;
                    }
                    Err(refusal) => session.refuse(tag, refusal),
                },
            }
            true
        });
        self.holds_requests = !fed.map_err(io::Error::other)?;
        while deframer.held() > READ_BYTES && self.charge.is_none() {
            match session.front.charge(deframer.held()) {
                Ok(charge) => self.charge = Some(charge),
                Err(refusal) => {
                    large = None;
                    match deframer.discard().expect("it holds more than a header") {
                        PING => session.ping(submit),
                        tag => session.refuse(tag, refusal),
                    }
                }
            }
        }
        large.into_iter().for_each(|ticket| self.decode_elsewhere(ticket));
        Ok(())
    }

    /// Lends the deframer to another thread, which takes the first request out of it.
    fn decode_elsewhere(&mut self, ticket: Ticket) {
        let (mut deframer, _charge) = (std::mem::take(&mut self.deframer), self.charge.take());
        self.decoding = Offloaded::Running;
        self.offload(deframer.held(), move || {
            let mut first = None;
            let take_first = |tag, body: &[u8]| {
                let is_first = first.is_none();
                first.get_or_insert_with(|| (tag, body.len(), frames::read_request(body)));
                is_first
            };
            // A later frame that is too large fails again when the row feeds it.
            let _ = deframer.feed(&[], MESSAGE_BYTES, take_first);
            let (tag, bytes, request) = first.expect("the deframer held a whole request");
            let request = request.map(|request| (request, ticket));
            Delivery::Decoded(Box::new(DecodedFrame { tag, bytes, request, deframer, _charge }))
        });
    }

    fn offload(&self, bytes: usize, work: impl FnOnce() -> Delivery + Send + 'static) {
        let (offload, address) = (self.session.front.offload.clone(), Arc::clone(&self.address));
        tokio::spawn(async move { address.deliver(offload.run(bytes, work).await) });
    }

    /// Sends one message, which is encoded in `space` unless it is large.
    pub(super) fn send(&mut self, space: &mut Vec<u8>) {
        if !self.wants(Direction::Sending) {
            return;
        }
        if let Some(mut message) = self.unsent.take().or_else(|| self.encoding.take_done()) {
            message.sent += self.write(&message.bytes[message.sent..]);
            self.unsent = Some(message).filter(|_| self.is_socket_full);
            return;
        }
        space.clear();
        let _charges = self.encode(space);
        let sent = self.write(space);
        if self.is_socket_full {
            self.unsent =
                Some(OutgoingMessage { bytes: space[sent..].to_vec(), sent: 0, _charges });
        }
    }

    /// Takes one message's worth of answers, and returns the charges to hold until `space` is sent.
    fn encode(&mut self, space: &mut Vec<u8>) -> Vec<ResponseCharge> {
        let (mut large, mut large_bytes, mut charges) = (Vec::new(), 0, Vec::new());
        let (front, level) = (Arc::clone(&self.session.front), self.session.level());
        if matches!(self.encoding, Offloaded::None) {
            charges = self.session.take(&mut self.answers, |tag, answer, weight| {
                if weight < OFFLOAD_BYTES {
                    return frames::put_answer(tag, &answer, level, &front.cluster, space);
                }
                large_bytes += weight;
                large.push((tag, answer));
            });
        }
        if self.session.take_pong(&mut self.answers) {
            frames::put_ping(space);
        }
        if large.is_empty() {
            return charges;
        }
        self.encoding = Offloaded::Running;
        self.offload(large_bytes, move || {
            let mut bytes = Vec::new();
            for (tag, answer) in large {
                frames::put_answer(tag, &answer, level, &front.cluster, &mut bytes);
            }
            Delivery::Encoded(OutgoingMessage { bytes, sent: 0, _charges: charges })
        });
        Vec::new()
    }

    /// Returns how many of the bytes the stream has taken.
    fn write(&mut self, bytes: &[u8]) -> usize {
        let mut sent = 0;
        let mut write_all = || {
            while sent < bytes.len() {
                sent += self.stream.write(&bytes[sent..])?;
            }
            self.stream.flush()
        };
        match write_all() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_socket_full = true,
            Ok(()) => self.stream.delay_next_ack(),
            failed => self.note_failure(failed),
        }
        sent
    }

    fn note_failure(&mut self, result: io::Result<()>) {
        if let Err(error) = result {
            tracing::debug!(%error, "a client's session failed");
            self.has_failed = true;
        }
    }
}
