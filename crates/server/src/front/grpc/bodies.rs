//! Brings the bodies of gRPC calls within the gateway's allowance.
//!
//! The library gives each direction of a call a buffer that grows to its largest message, and stays
//! so for as long as the call does. For requests, that much is charged. A stream of responses may
//! last for days after one large page, so it is framed here instead, and has no such buffer.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};

use axum::body::Body;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use bytes::{BufMut, Bytes};
use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use meridian_api::proto::{MESSAGE_BYTES, status_from_error};
use meridian_model::api::Error;
use prost::Message;
use tonic::Status;

use crate::front::memory::{MemoryCharge, ResponseCharge, stamped};
use crate::front::service::FrontEnd;

/// A flag, and the length of the message that follows.
const HEADER_BYTES: usize = 5;
/// Messages this small come with the connection.
const FREE_BYTES: usize = 8 << 10;

/// In place of a stream of responses, since [`streamed`] sends those.
pub(super) type StreamedSeparately<T> = stream::Empty<Result<T, Status>>;

/// What a handler leaves in its response, for [`meter`].
#[derive(Clone)]
enum ResponseExtension {
    ResponseCharge(Arc<ResponseCharge>),
    Body(Arc<Mutex<Body>>),
}

/// Leaves the caller's [`FrontEnd`] in the request.
pub(super) async fn meter(
    State(front): State<Arc<FrontEnd>>,
    mut request: Request,
    next: Next,
) -> Response {
    let front = front.for_caller(request.extensions());
    request.extensions_mut().insert(Arc::clone(&front));
    let offload = front.offload.clone();
    let mut intake = RequestMeter {
        front,
        header: Vec::new(),
        left: 0,
        size: 0,
        largest: FREE_BYTES,
        paid: None,
    };
    let request = request.map(|body| {
        let pieces = body.into_data_stream().map(move |piece| {
            let piece = piece.map_err(|error| Status::from_error(error.into_inner()))?;
            let ended = intake.follow(&piece).map_err(status_from_error)?;
            Ok::<_, Status>((piece, ended))
        });
        // The library decodes a message as soon as it has the last piece.
        Body::from_stream(pieces.and_then(move |(piece, ended)| {
            offload.clone().yield_to_others(ended).map(|()| Ok(piece))
        }))
    });
    let mut response = next.run(request).await;
    match response.extensions_mut().remove() {
        None => response,
        Some(ResponseExtension::ResponseCharge(response_charge)) => response.map(|body| {
            let idempotency_key =
                move |frame: Frame<_>| frame.map_data(|it| stamped(it, response_charge.clone()));
            Body::new(body.map_frame(idempotency_key))
        }),
        Some(ResponseExtension::Body(body)) => {
            response.map(|_| std::mem::take(&mut *body.lock().expect("nobody else has it")))
        }
    }
}

pub(super) fn single<T>(message: T, response_charge: Option<ResponseCharge>) -> tonic::Response<T> {
    let mut response = tonic::Response::new(message);
    if let Some(response_charge) = response_charge {
        response.extensions_mut().insert(ResponseExtension::ResponseCharge(response_charge.into()));
    }
    response
}

/// Each message comes with what is to be kept until it has been sent.
pub(super) fn streamed<T: Message + 'static, P: Send + 'static>(
    messages: impl Stream<Item = Result<(T, P), Status>> + Send + 'static,
) -> tonic::Response<StreamedSeparately<T>> {
    let frames = stream::unfold(Some(messages.boxed()), async |messages| {
        let mut messages = messages?;
        let (frame, rest) = match messages.next().await.unwrap_or_else(|| Err(Status::ok(""))) {
            Ok((message, response_charge)) => {
                (Frame::data(stamped(framed(&message), response_charge)), Some(messages))
            }
            Err(ending) => (trailers(&ending), None),
        };
        Some((Ok::<_, Infallible>(frame), rest))
    });
    let mut response = tonic::Response::new(stream::empty());
    let body = Body::new(StreamBody::new(frames));
    response.extensions_mut().insert(ResponseExtension::Body(Arc::new(body.into())));
    response
}

fn framed(message: &impl Message) -> Vec<u8> {
    let length = message.encoded_len();
    let mut bytes = Vec::with_capacity(HEADER_BYTES + length);
    bytes.put_u8(0);
    bytes.put_u32(length as u32);
    message.encode(&mut bytes).expect("a vector has room");
    bytes
}

fn trailers(status: &Status) -> Frame<Bytes> {
    let mut trailers = axum::http::HeaderMap::new();
    status.add_header(&mut trailers).expect("a status is escaped before it is written");
    Frame::trailers(trailers)
}

/// Follows the messages of a request as they arrive, and pays for the largest.
struct RequestMeter {
    front: Arc<FrontEnd>,
    /// As much as has come of the next message's header; or what is left of this message.
    header: Vec<u8>,
    left: usize,
    /// Of this message, until it has ended.
    size: usize,
    largest: usize,
    paid: Option<MemoryCharge>,
}

impl RequestMeter {
    /// Gives the size of the messages that end in `piece`.
    fn follow(&mut self, mut piece: &[u8]) -> Result<usize, Error> {
        let mut ended = 0;
        loop {
            let passed = self.left.min(piece.len());
            (self.left, piece) = (self.left - passed, &piece[passed..]);
            if self.left == 0 {
                ended += std::mem::take(&mut self.size);
            }
            let Some(byte) = piece.split_off_first() else { return Ok(ended) };
            self.header.push(*byte);
            let Ok([_, length @ ..]) = <[u8; HEADER_BYTES]>::try_from(&*self.header) else {
                continue;
            };
            self.header.clear();
            self.left = u32::from_be_bytes(length) as usize;
            self.size = self.left;
            // The library refuses one that is too large, before it makes room for it.
            if (self.largest + 1..=MESSAGE_BYTES).contains(&self.left) {
                (self.largest, self.paid) = (self.left, None);
                self.paid = Some(self.front.charge(self.largest)?);
            }
        }
    }
}
