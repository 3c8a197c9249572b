//! Frames the messages of gRPC calls, and charges them to the gateway's memory budget.
//!
//! Tonic's buffer for a stream grows to its largest message, and stays so for as long as the call
//! does. For requests, that much is charged. A stream of responses may last for days after one
//! large page, so responses are framed here instead, with no such buffer.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::{Buf, Bytes};
use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use meridian_api::proto::{MESSAGE_BYTES, status_from_error};
use meridian_model::Cluster;
use meridian_model::api::Error;
use tonic::codec::{BufferSettings, DecodeBuf, Decoder};
use tonic::{Status, Streaming};

use crate::front::memory::{MemoryCharge, ResponseCharge, with_charge};
use crate::front::service::FrontEnd;

/// A flag, and the length of the message that follows.
const HEADER_BYTES: usize = 5;
/// Messages up to this size are not charged for.
const FREE_BYTES: usize = 8 << 10;
/// The size that buffers start at. It is small, since thousands of streams may be idle.
const BUFFER_BYTES: usize = 512;

/// The messages in a request's body, still encoded.
pub(super) fn request_messages(front: Arc<FrontEnd>, body: Body) -> Streaming<Bytes> {
    let (offload, header) = (front.offload.clone(), Vec::new());
    let mut meter =
        RequestMeter { front, header, left: 0, size: 0, largest: FREE_BYTES, charge: None };
    let pieces = body.into_data_stream().map(move |piece| {
        let piece = piece.map_err(|error| Status::from_error(error.into_inner()))?;
        let ended = meter.follow(&piece).map_err(status_from_error)?;
        Ok::<_, Status>((piece, ended))
    });
    // A message is decoded as soon as its last piece is passed on, so a large one yields first.
    let pieces = pieces
        .and_then(move |(piece, ended)| offload.clone().yield_to_others(ended).map(|()| Ok(piece)));
    Streaming::new_request(Undecoded, Body::from_stream(pieces), None, Some(MESSAGE_BYTES))
}

struct Undecoded;

impl Decoder for Undecoded {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(buffer.copy_to_bytes(buffer.remaining())))
    }

    fn buffer_settings(&self) -> BufferSettings {
        BufferSettings::new(BUFFER_BYTES, BUFFER_BYTES)
    }
}

/// Frames the message that `write` appends. The `charges` are held until it has been sent.
pub(super) async fn response_message(
    front: &FrontEnd,
    charges: Vec<ResponseCharge>,
    write: impl FnOnce(&Cluster, &mut Vec<u8>) + Send + 'static,
) -> Bytes {
    let (cluster, charged) = (front.cluster.clone(), charges.iter().map(|it| it.bytes).sum());
    let encode = move || {
        let mut bytes = Vec::with_capacity(BUFFER_BYTES + charged);
        bytes.resize(HEADER_BYTES, 0);
        write(&cluster, &mut bytes);
        let length = (bytes.len() - HEADER_BYTES) as u32;
        bytes[1..HEADER_BYTES].copy_from_slice(&length.to_be_bytes());
        bytes.shrink_to(BUFFER_BYTES);
        with_charge(bytes, charges)
    };
    front.offload.run(charged, encode).await
}

/// Sends framed messages, and then the status: that of the first error, or OK.
pub(super) fn response(
    messages: impl Stream<Item = Result<Bytes, Status>> + Send + 'static,
) -> Response {
    let frames = stream::unfold(Some(messages.boxed()), async |messages| {
        let mut messages = messages?;
        let (frame, rest) = match messages.next().await.unwrap_or_else(|| Err(Status::ok(""))) {
            Ok(message) => (Frame::data(message), Some(messages)),
            Err(status) => (trailers(&status), None),
        };
        Some((Ok::<_, Infallible>(frame), rest))
    });
    ([(CONTENT_TYPE, "application/grpc")], Body::new(StreamBody::new(frames))).into_response()
}

fn trailers(status: &Status) -> Frame<Bytes> {
    let mut trailers = axum::http::HeaderMap::new();
    status.add_header(&mut trailers).expect("a status is escaped before it is written");
    Frame::trailers(trailers)
}

/// Follows the messages of a request as they arrive, and charges for the largest.
struct RequestMeter {
    front: Arc<FrontEnd>,
    /// The part of the next message's header that has arrived.
    header: Vec<u8>,
    /// The bytes of the current message that have yet to arrive.
    left: usize,
    /// The size of the current message, until it has ended.
    size: usize,
    largest: usize,
    charge: Option<MemoryCharge>,
}

impl RequestMeter {
    /// Returns the size of the messages that end in `piece`.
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
            // Tonic refuses a message that is too large, before it makes room for it.
            if (self.largest + 1..=MESSAGE_BYTES).contains(&self.left) {
                (self.largest, self.charge) = (self.left, None);
                self.charge = Some(self.front.charge(self.largest)?);
            }
        }
    }
}
