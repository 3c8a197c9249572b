//! gRPC, framed by hand so that a caller can stop halfway.

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures_util::future::try_join_all;
use hyper::HeaderMap;
use hyper_util::rt::{TokioExecutor, TokioIo};
use meridian_api::proto::v1::request::Call;
use meridian_api::proto::v1::response::Reply;
use meridian_api::proto::v1::watch_request::Start;
use meridian_api::proto::{self, MESSAGE_BYTES, SERVICE_NAME, v1};
use meridian_model::api::CallRequest;
use prost::Message;

use super::{
    ANSWERED, GatewayEndpoint, HUNG_UP, Pace, RequestOutcome, Wire, WireRequests, drain, outcome,
    over,
};

fn call(request: &CallRequest) -> Call {
    let mut bytes = Vec::new();
    proto::encode_request(request, request.timeout, &mut bytes);
    v1::Request::decode(&*bytes).ok().and_then(|it| it.call).expect("it was just encoded")
}

fn session_message(requests: &[CallRequest]) -> v1::SessionRequest {
    let tagged =
        |(tag, request)| v1::Request { tag, call: Some(call(request)), ..Default::default() };
    v1::SessionRequest { requests: (1..).zip(requests).map(tagged).collect(), ping: false }
}

fn frame(message: &impl Message, into: &mut BytesMut) {
    into.put_u8(0);
    into.put_u32(message.encoded_len() as u32);
    message.encode(into).expect("the buffer grows");
}

fn message(method: &str, message: &impl Message) -> (String, Bytes) {
    let mut bytes = BytesMut::new();
    frame(message, &mut bytes);
    (format!("/{SERVICE_NAME}/{method}"), bytes.freeze())
}

/// A scan, or a call for events, is sent as the watch that begins with it.
pub(super) fn encode(request: &CallRequest) -> (String, Bytes) {
    let watch = |filter, start, bookmark| v1::WatchRequest {
        filter,
        start,
        bookmark,
        ..Default::default()
    };
    match call(request) {
        Call::Write(it) => message("Write", &it),
        Call::Writes(it) => message("Writes", &it),
        Call::Transact(it) => message("Transact", &it),
        Call::Read(it) => message("Read", &it),
        Call::Search(it) => message("Search", &it),
        Call::History(it) => message("History", &it),
        Call::Verify(it) => message("Verify", &it),
        Call::Stamp(it) => message("Stamp", &it),
        Call::Import(it) => message("Import", &it),
        Call::Scan(it) => {
            message("Watch", &watch(it.filter, Some(Start::Snapshot(true)), it.bookmark))
        }
        Call::Events(it) => {
            message("Watch", &watch(it.filter, it.after.map(Start::After), it.bookmark))
        }
    }
}

/// In one message if a gateway would take that, and otherwise in one each.
pub(super) fn encode_session(requests: &[CallRequest]) -> (String, Bytes) {
    let whole = session_message(requests);
    let (path, bytes) = message("Session", &whole);
    if whole.encoded_len() <= MESSAGE_BYTES {
        return (path, bytes);
    }
    let mut bytes = BytesMut::new();
    for request in whole.requests {
        frame(&v1::SessionRequest { requests: vec![request], ping: false }, &mut bytes);
    }
    (path, bytes.freeze())
}

pub(super) fn round_trip(request: &CallRequest) -> Result<CallRequest> {
    let bytes = session_message(std::slice::from_ref(request)).encode_to_vec();
    ensure!(bytes.len() <= MESSAGE_BYTES, "the message is too large");
    let (_, requests) = proto::decode_session(&bytes.into())?;
    Ok(proto::decode_request(&requests[0].1)?)
}

pub(super) async fn exchange(
    to: &GatewayEndpoint,
    encoded: &WireRequests,
    pace: Pace,
) -> Result<Vec<RequestOutcome>> {
    let stream = TokioIo::new(to.connect().await?);
    let (sender, connection) =
        hyper::client::conn::http2::handshake(TokioExecutor::new(), stream).await?;
    let calls = encoded.messages.iter().map(async |(path, body)| {
        let request = to.request(encoded.method, &format!("http://{}{path}", to.address));
        let request = request.header("content-type", "application/grpc").header("te", "trailers");
        let request = (0..encoded.repeated_headers).fold(request, |it, _| it.header("x", ""));
        let response = sender.clone().send_request(request.body(pace.body(body))?).await?;
        pace.before_reading().await;
        let (mut failure, mut answers) = (failure_in(response.headers()), BytesMut::new());
        let is_session = encoded.protocol == Wire::GrpcSession;
        let mut outcomes = Vec::new();
        drain(response.into_body(), encoded.is_watch, |frame| match frame.data_ref() {
            Some(data) if is_session => {
                answers.extend_from_slice(data);
                take_answers(&mut answers, &mut outcomes);
            }
            Some(_) => {}
            None => failure = failure.or(frame.trailers_ref().and_then(failure_in)),
        })
        .await
        .context("the gateway hung up")?;
        let (requests, unsaid) =
            if is_session { (encoded.requests, HUNG_UP) } else { (1, ANSWERED) };
        outcomes.resize(requests, failure.unwrap_or(unsaid));
        anyhow::Ok(outcomes)
    });
    Ok(over(connection, try_join_all(calls)).await?.concat())
}

fn failure_in(headers: &HeaderMap) -> Option<RequestOutcome> {
    let status = tonic::Status::from_header_map(headers).filter(|it| it.code() != tonic::Code::Ok);
    status.map(|status| proto::error_from_status(&status).code.name())
}

/// Takes the whole messages from the start of a session's responses.
fn take_answers(bytes: &mut BytesMut, outcomes: &mut Vec<RequestOutcome>) {
    while let Some([_, length @ ..]) = bytes.first_chunk::<5>()
        && let length = u32::from_be_bytes(*length) as usize
        && bytes.len() >= 5 + length
    {
        bytes.advance(5);
        let message = v1::SessionResponse::decode(bytes.split_to(length).freeze());
        let responses = message.into_iter().flat_map(|it| it.responses);
        outcomes.extend(responses.map(|response| match response.reply {
            Some(Reply::Error(_)) | None => {
                outcome(proto::decode_response(&response.encode_to_vec()))
            }
            Some(_) => ANSWERED,
        }));
    }
}
