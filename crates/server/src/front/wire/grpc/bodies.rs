//! Frames the messages of gRPC calls, and charges them to the gateway's memory budget.
//!
//! Tonic's buffer for a stream grows to its largest message, and stays so for as long as the call
//! does, which may be days. So messages are framed here instead, with no such buffer.

use std::convert::Infallible;
use std::io::Read;
use std::sync::Arc;

use axum::body::{Body, BodyDataStream};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flate2::bufread::GzDecoder;
use futures_util::{Stream, StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use meridian_api::proto::{MESSAGE_BYTES, status_from_error};
use meridian_model::Cluster;
use meridian_model::api::Error;
use tokio::time::timeout;
use tonic::Status;
use tonic::metadata::MetadataValue;

use crate::front::bridge::FrontEnd;
use crate::front::bridge::memory::{MemoryCharge, ResponseCharge, with_charge};
use crate::front::wire::errors::{late_body, why_cut_off};
use crate::front::wire::http::BODY_TIMEOUT;

/// A flag, and the length of the message that follows.
pub(super) const HEADER_BYTES: usize = 5;
/// This much of a session's requests is not charged for: it is part of the session's fixed cost.
pub(super) const FREE_BYTES: usize = 8 << 10;
/// The size that a response's buffer starts at.
const BUFFER_BYTES: usize = 512;
/// A compressed message is inflated this much at a time.
const INFLATE_BYTES: usize = 64 << 10;

/// Reads the messages in a request's body. Each is charged for as it arrives, and must keep
/// arriving.
pub(super) struct RequestMessages {
    front: Arc<FrontEnd>,
    pieces: BodyDataStream,
    /// What is left of the latest piece.
    piece: Bytes,
    /// How much of a message is not charged for.
    free: usize,
}

/// Bytes of a request, with their charge.
type Received = (Vec<u8>, Option<MemoryCharge>);

impl RequestMessages {
    /// The one message of a call that does not stream its requests.
    pub(super) async fn only(front: Arc<FrontEnd>, body: Body) -> Result<Received, Status> {
        let pieces = body.into_data_stream();
        let mut messages = Self { front, pieces, piece: Bytes::new(), free: HEADER_BYTES };
        let message = messages.message().await?;
        if messages.has_more_soon().await? {
            return Err(Status::internal("the call must have exactly one request message"));
        }
        messages.front.offload.clone().yield_to_others(message.0.len()).await;
        Ok(message)
    }

    /// The messages of a session, which may be idle between them. Their charges end as they are
    /// given out.
    pub(super) fn of_session(
        front: Arc<FrontEnd>,
        body: Body,
    ) -> impl Stream<Item = Result<Bytes, Status>> + Send {
        let pieces = body.into_data_stream();
        let messages = Self { front, pieces, piece: Bytes::new(), free: FREE_BYTES };
        stream::try_unfold(messages, async |mut messages| {
            if !messages.has_more().await? {
                return Ok(None);
            }
            let (message, _charge) = messages.message().await?;
            // It is decoded as soon as it is given out, so a large one yields first.
            messages.front.offload.clone().yield_to_others(message.len()).await;
            Ok(Some((message.into(), messages)))
        })
    }

    async fn message(&mut self) -> Result<Received, Status> {
        let (is_compressed, length) = match self.read(HEADER_BYTES).await?.0[..] {
            [flag @ (0 | 1), a, b, c, d] => (flag == 1, u32::from_be_bytes([a, b, c, d]) as usize),
            _ => return Err(Status::internal("a message has an unknown flag")),
        };
        check_length(length)?;
        let received = self.read(length).await?;
        if is_compressed { Box::pin(inflate(&self.front, &received.0)).await } else { Ok(received) }
    }

    async fn read(&mut self, length: usize) -> Result<Received, Status> {
        let (mut bytes, mut charge) = (Vec::new(), None);
        while bytes.len() < length {
            if !self.has_more_soon().await? {
                return Err(Status::internal("the request ended before its message did"));
            }
            let part = self.piece.split_to(self.piece.len().min(length - bytes.len()));
            let total = bytes.len() + part.len();
            if total > self.free {
                drop(charge);
                charge = Some(self.front.charge(total).map_err(status_from_error)?);
            }
            bytes.extend_from_slice(&part);
        }
        Ok((bytes, charge))
    }

    async fn has_more_soon(&mut self) -> Result<bool, Status> {
        timeout(BODY_TIMEOUT, self.has_more()).await.map_err(|_| status_from_error(late_body()))?
    }

    /// Waits for the next byte, or for the end.
    async fn has_more(&mut self) -> Result<bool, Status> {
        while self.piece.is_empty() {
            // Even an empty piece may keep the connection's whole buffer.
            self.piece = Bytes::new();
            let Some(piece) = self.pieces.next().await else { return Ok(false) };
            self.piece = piece.map_err(|error| match why_cut_off(&error) {
                Some(refusal) => status_from_error(refusal),
                None => Status::from_error(error.into_inner()),
            })?;
        }
        Ok(true)
    }
}

fn check_length(length: usize) -> Result<(), Status> {
    if length > MESSAGE_BYTES {
        let why = format!("a message may have {MESSAGE_BYTES} bytes");
        return Err(status_from_error(Error::invalid(why)));
    }
    Ok(())
}

/// A small message may grow a thousandfold, so each step is charged first, and lets others run.
async fn inflate(front: &FrontEnd, gzip: &[u8]) -> Result<Received, Status> {
    let (mut decoder, mut bytes) = (GzDecoder::new(gzip), Vec::new());
    loop {
        let charge = front.charge(bytes.len() + INFLATE_BYTES).map_err(status_from_error)?;
        let step = decoder.by_ref().take(INFLATE_BYTES as u64).read_to_end(&mut bytes);
        let step =
            step.map_err(|_| status_from_error(Error::invalid("a message's gzip is bad")))?;
        check_length(bytes.len())?;
        if step < INFLATE_BYTES {
            return Ok((bytes, Some(charge)));
        }
        tokio::task::yield_now().await;
    }
}

pub(super) fn unknown_encoding() -> Status {
    let mut status = Status::unimplemented("messages may be compressed only with gzip");
    status.metadata_mut().insert("grpc-accept-encoding", MetadataValue::from_static("gzip"));
    status
}

/// Frames the message that `write` appends. The `charges` are held until it has been sent.
pub(super) async fn response_message(
    front: &FrontEnd,
    charges: Vec<ResponseCharge>,
    write: impl FnOnce(&Cluster, &mut Vec<u8>) + Send + 'static,
) -> Bytes {
    let (cluster, charged) = (front.cluster.clone(), charges.iter().map(|it| it.bytes).sum());
    let encode = move || with_charge(framed(charged, |out| write(&cluster, out)), charges);
    front.offload.run(charged, encode).await
}

/// The message that `write` appends, of about `expected` bytes, behind its header.
pub(super) fn framed(expected: usize, write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(BUFFER_BYTES + expected);
    bytes.resize(HEADER_BYTES, 0);
    write(&mut bytes);
    let length = (bytes.len() - HEADER_BYTES) as u32;
    bytes[1..HEADER_BYTES].copy_from_slice(&length.to_be_bytes());
    bytes.shrink_to(BUFFER_BYTES);
    bytes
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
