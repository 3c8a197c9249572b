//! A session: many concurrent calls on one stream, which is a gRPC call or an upgraded connection.
//!
//! One task reads the requests and sends the answers. For backpressure, it reads only while the
//! session has room and the client keeps taking what is sent.
//!
//! A call's timeout counts from when it is read. If the gateway read a flood more slowly than it
//! came, it would serve only callers who had given up. So a session that is being refused for overload,
//! and whose reader is behind, refuses its requests undecoded until it has caught up.

pub(crate) mod outbox;
pub(crate) mod upgrade;

use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use meridian_api::proto::{self, SESSION_REQUESTS};
use meridian_model::api::{Code, Error};
use meridian_model::shedding::Level;

use crate::front::bridge::memory::ResponseCharge;
use crate::front::bridge::responder::ResponseTarget;
use crate::front::bridge::{ClientPing, FrontEnd, GatewayJob};
use crate::front::net::pacing::PacedReader;
use crate::front::wire::errors::{CallResult, overloaded};
use crate::front::wire::session::outbox::SessionOutbox;

/// Answers are gathered for one write until they have about this much.
const MESSAGE_BYTES: usize = 64 << 10;
/// A session counts as overloaded for this long after such a refusal, whose hint it repeats up to a limit.
const OVERLOADED_FOR: Duration = Duration::from_secs(1);
const LONGEST_HINT: Duration = Duration::from_secs(10);

pub(crate) struct ServerSession {
    pub front: Arc<FrontEnd>,
    unanswered: usize,
    /// A ping is at the gateway. Its answer also serves any pings that arrive meanwhile.
    pinged: bool,
    /// Only a client that has ever sent a ping expects pongs.
    pub expects_pongs: bool,
    /// When a call was last refused for overload, and its hint.
    refused: Option<(Instant, Duration)>,
    outbox: Arc<SessionOutbox>,
}

impl ServerSession {
    pub(crate) fn new(front: Arc<FrontEnd>) -> Self {
        let (unanswered, pinged, expects_pongs, refused) = Default::default();
        Self { outbox: front.outbox(), front, unanswered, pinged, expects_pongs, refused }
    }

    /// A full session should read on until it meets a request, so that pings get through.
    pub(crate) fn has_room(&self) -> bool {
        self.unanswered < SESSION_REQUESTS && !self.outbox.is_overdrawn()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.unanswered == 0 && !self.pinged
    }

    /// The answer to each request that `reader` gives now, if they are to be refused undecoded.
    pub(crate) fn shedding(&self, reader: &PacedReader) -> Option<Error> {
        let (at, hint) = self.refused?;
        (at.elapsed() < OVERLOADED_FOR && reader.is_behind()).then(|| {
            overloaded("requests come faster than the gateway can read them")
                .for_lack_of("cores")
                .retry_after(hint)
        })
    }

    /// What goes with each answer that is sent now.
    pub(crate) fn level(&self) -> Option<Level> {
        self.front.level(Some(self.outbox.id()))
    }

    pub(crate) fn refuse(&mut self, tag: u64, refusal: Error) {
        self.unanswered += 1;
        self.outbox.push(tag, Err(refusal));
    }

    /// Starts the call in an encoded `Request`, unless it is shed.
    pub(crate) fn start(&mut self, tag: u64, encoded: &[u8]) {
        let decoded = proto::peek_request(encoded).and_then(|(family, ticket)| {
            self.front.check_level(Some(self.outbox.id()), family, ticket)?;
            Ok((proto::decode_request(encoded)?, ticket))
        });
        match decoded {
            Ok((request, ticket)) => {
                self.unanswered += 1;
                let caller = ResponseTarget::Session { outbox: self.outbox.clone(), tag };
                self.front.submit(request, encoded.len(), ticket, caller);
            }
            Err(error) => self.refuse(tag, error),
        }
    }

    pub(crate) fn ping(&mut self) {
        self.expects_pongs = true;
        if !std::mem::replace(&mut self.pinged, true) {
            self.front.service.submit(GatewayJob::Ping(ClientPing(self.outbox.clone())));
        }
    }

    /// Gives `send` one message's worth of answers, each with its weight. Returns whether a pong goes
    /// with them, and their charges. If there is nothing to send, `sender` is woken when there is.
    pub(crate) fn take(
        &mut self,
        sender: &Waker,
        mut send: impl FnMut(u64, CallResult, usize),
    ) -> (bool, Vec<ResponseCharge>) {
        let (mut taken, mut charges) = (0, Vec::new());
        while taken < MESSAGE_BYTES
            && let Some(response) = self.outbox.pop(sender)
        {
            taken += response.weight;
            self.unanswered -= 1;
            charges.extend(response.charges.into_iter().flatten());
            if let Err(Error { code: Code::Overloaded, retry_after, .. }) = &response.answer {
                self.refused = retry_after.map(|hint| (Instant::now(), hint.min(LONGEST_HINT)));
            }
            send(response.tag, response.answer, response.weight);
        }
        (self.take_pong(sender), charges)
    }

    pub(crate) fn take_pong(&mut self, sender: &Waker) -> bool {
        let pong = self.pinged && self.outbox.take_pong(sender);
        self.pinged &= !pong;
        pong
    }
}

impl Drop for ServerSession {
    /// Calls in progress may keep the outbox for minutes.
    fn drop(&mut self) {
        self.outbox.close();
    }
}
