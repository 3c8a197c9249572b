//! The Rust client's frames, on an upgraded connection.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use meridian_api::frames::{self, PATH, PROTOCOL};
use meridian_api::trust::MaybeTlsStream;
use meridian_model::api::{CallRequest, CallResponse, Error};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};

use super::{GatewayEndpoint, Pace, RequestOutcome, WireRequests, outcome};

/// A frame's length, and its tag.
const HEADER_BYTES: usize = 12;

pub(crate) struct RawSession(BufReader<MaybeTlsStream>);

impl RawSession {
    pub(crate) async fn open(to: &GatewayEndpoint) -> Result<Self> {
        let mut stream = BufReader::new(to.connect().await?);
        let token = to.authorization().map(|it| format!("Authorization: {it}\r\n"));
        let (host, token) = (&to.address, token.unwrap_or_default());
        let upgrade = format!("Connection: upgrade\r\nUpgrade: {PROTOCOL}\r\n");
        let head = format!("GET {PATH} HTTP/1.1\r\nHost: {host}\r\n{upgrade}{token}\r\n");
        stream.write_all(head.as_bytes()).await?;
        stream.flush().await?;
        let mut answer = Vec::new();
        while !answer.ends_with(b"\r\n\r\n") {
            answer.push(stream.read_u8().await?);
        }
        let answer = String::from_utf8_lossy(&answer);
        ensure!(answer.starts_with("HTTP/1.1 101"), "no session was opened: {answer}");
        Ok(Self(stream))
    }

    /// The outer error is the connection's, and the inner one the gateway's answer.
    pub(crate) async fn call(
        &mut self,
        request: CallRequest,
    ) -> Result<Result<CallResponse, Error>> {
        self.0.write_all(&encode(&[request])?).await?;
        self.0.flush().await?;
        Ok(next_answer(&mut self.0).await?.1)
    }

    pub(super) async fn exchange(
        self,
        encoded: &WireRequests,
        pace: Pace,
    ) -> Result<Vec<RequestOutcome>> {
        let (mut reader, mut writer) = tokio::io::split(self.0);
        let send = async {
            writer.write_all(&pace.split(&encoded.messages[0].1).0).await?;
            anyhow::Ok(writer.flush().await?)
        };
        let receive = async {
            pace.before_reading().await;
            let mut outcomes = BTreeMap::new();
            while outcomes.len() < encoded.requests {
                let (tag, answer) = next_answer(&mut reader).await?;
                outcomes.insert(tag, outcome(answer));
            }
            Ok(outcomes.into_values().collect())
        };
        Ok(tokio::try_join!(send, receive)?.1)
    }
}

async fn next_answer(
    from: &mut (impl AsyncRead + Unpin),
) -> Result<(u64, Result<CallResponse, Error>)> {
    let length = from.read_u32_le().await.context("the gateway hung up")?;
    let (tag, mut body) = (from.read_u64_le().await?, vec![0; length as usize]);
    from.read_exact(&mut body).await?;
    Ok((tag, frames::read_answer(&body)))
}

pub(super) fn encode(requests: &[CallRequest]) -> Result<Bytes> {
    let mut bytes = Vec::new();
    for (tag, request) in (1..).zip(requests) {
        frames::put_request(tag, request, request.timeout, &mut bytes)?;
    }
    Ok(bytes.into())
}

pub(super) fn round_trip(request: &CallRequest) -> Result<CallRequest> {
    Ok(frames::read_request(&encode(std::slice::from_ref(request))?[HEADER_BYTES..])?)
}
