//! Just enough of an HTTP client for a node's admin calls.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use meridian_api::trust::ClientTls;
use meridian_model::cluster::NodeConfig;
use meridian_model::{Cluster, Credentials};
use serde::Serialize;
use serde::de::DeserializeOwned;

const ANSWER_BYTES: usize = 64 << 20;

/// A `host:port`, with the credentials to present if it is secured.
#[derive(Clone, Copy)]
pub struct HttpEndpoint<'a> {
    pub address: &'a str,
    pub credentials: Option<&'a Credentials>,
}

impl<'a> HttpEndpoint<'a> {
    pub fn of(cluster: &'a Cluster, node: &'a NodeConfig) -> Self {
        Self { address: &node.api, credentials: cluster.credentials() }
    }
}

impl<'a, A: AsRef<str> + ?Sized> From<&'a A> for HttpEndpoint<'a> {
    fn from(address: &'a A) -> Self {
        Self { address: address.as_ref(), credentials: None }
    }
}

pub async fn get<T: DeserializeOwned>(
    server: impl Into<HttpEndpoint<'_>>,
    path: &str,
    timeout: Duration,
) -> Result<T> {
    parse(request(server, path, None, timeout).await?)
}

pub async fn post<T: DeserializeOwned>(
    server: impl Into<HttpEndpoint<'_>>,
    path: &str,
    body: &impl Serialize,
    timeout: Duration,
) -> Result<T> {
    parse(request(server, path, Some(serde_json::to_vec(body)?), timeout).await?)
}

/// A `POST` if there is a body, and otherwise a `GET`. Returns the status code and the body.
pub async fn request(
    server: impl Into<HttpEndpoint<'_>>,
    path: &str,
    body: Option<Vec<u8>>,
    timeout: Duration,
) -> Result<(u16, Bytes)> {
    AdminConnection::default().request(server.into(), path, body, timeout).await
}

/// A keep-alive connection, since a handshake costs both ends far more than a request. It connects
/// on first use, and again after any failure.
#[derive(Default)]
pub struct AdminConnection(Option<SendRequest<Full<Bytes>>>);

impl AdminConnection {
    pub async fn get<T: DeserializeOwned>(
        &mut self,
        server: HttpEndpoint<'_>,
        path: &str,
        timeout: Duration,
    ) -> Result<T> {
        parse(self.request(server, path, None, timeout).await?)
    }

    /// Posts a body that is not JSON, for an answer that is.
    pub(crate) async fn post_bytes<T: DeserializeOwned>(
        &mut self,
        server: HttpEndpoint<'_>,
        path: &str,
        body: Vec<u8>,
        timeout: Duration,
    ) -> Result<T> {
        parse(self.request(server, path, Some(body), timeout).await?)
    }

    /// As the function [`request`].
    pub async fn request(
        &mut self,
        server: HttpEndpoint<'_>,
        path: &str,
        body: Option<Vec<u8>>,
        timeout: Duration,
    ) -> Result<(u16, Bytes)> {
        let request = build(server, path, body)?;
        let exchange = async {
            let mut sender = match self.0.take().filter(SendRequest::is_ready) {
                Some(sender) => sender,
                None => connect(server).await?,
            };
            let answer = read_whole(sender.send_request(request).await?).await?;
            self.0 = Some(sender);
            Ok(answer)
        };
        within(timeout, exchange).await
    }
}

/// The body of an answer that may be of any length.
pub(crate) struct Download {
    body: Incoming,
    /// How long the server may be silent.
    timeout: Duration,
}

impl Download {
    /// A `POST` if there is a body, and otherwise a `GET`.
    pub(crate) async fn begin(
        server: HttpEndpoint<'_>,
        path: &str,
        body: Option<Vec<u8>>,
        timeout: Duration,
    ) -> Result<Self> {
        let request = build(server, path, body)?;
        let exchange = async {
            let response = connect(server).await?.send_request(request).await?;
            if response.status() != 200 {
                return Err(refusal(&read_whole(response).await?.1));
            }
            Ok(Self { body: response.into_body(), timeout })
        };
        within(timeout, exchange).await
    }

    /// It is an error if there is no more.
    pub(crate) async fn more(&mut self) -> Result<Bytes> {
        let frame = async { Ok(self.body.frame().await.context("the answer was cut short")??) };
        Ok(within(self.timeout, frame).await?.into_data().unwrap_or_default())
    }
}

fn build(
    server: HttpEndpoint<'_>,
    path: &str,
    body: Option<Vec<u8>>,
) -> Result<Request<Full<Bytes>>> {
    let mut request = Request::builder()
        .method(if body.is_some() { Method::POST } else { Method::GET })
        .uri(path)
        .header("host", server.address)
        .header("content-type", "application/json");
    if let Some(Credentials { token, .. }) = server.credentials {
        request = request.header("authorization", format!("Bearer {}", token.reveal()));
    }
    Ok(request.body(Full::new(Bytes::from(body.unwrap_or_default())))?)
}

async fn read_whole(response: Response<Incoming>) -> Result<(u16, Bytes)> {
    let (head, body) = response.into_parts();
    let body = Limited::new(body, ANSWER_BYTES).collect().await;
    Ok((head.status.as_u16(), body.map_err(anyhow::Error::from_boxed)?.to_bytes()))
}

async fn within<T>(timeout: Duration, exchange: impl Future<Output = Result<T>>) -> Result<T> {
    let answer = tokio::time::timeout(timeout, exchange).await;
    answer.ok().with_context(|| format!("no answer within {timeout:?}"))?
}

async fn connect(
    HttpEndpoint { address, credentials }: HttpEndpoint<'_>,
) -> Result<SendRequest<Full<Bytes>>> {
    let socket = meridian_api::dial::connect(address).await?;
    socket.set_nodelay(true)?;
    // Otherwise a closed connection holds its port for a minute, and polling takes all that there are.
    socket.set_zero_linger()?;
    let stream = TokioIo::new(match credentials {
        Some(it) => ClientTls::new(&it.roots)?.secure(address, socket).await?,
        None => socket.into(),
    });
    let (sender, connection) = http1::handshake(stream).await?;
    tokio::spawn(connection);
    Ok(sender)
}

fn parse<T: DeserializeOwned>((code, body): (u16, Bytes)) -> Result<T> {
    if code != 200 {
        return Err(refusal(&body));
    }
    Ok(serde_json::from_slice(&body)?)
}

pub(crate) fn refusal(body: &[u8]) -> anyhow::Error {
    let json: serde_json::Value = serde_json::from_slice(body).unwrap_or_default();
    anyhow!("{}", json["error"]["message"].as_str().unwrap_or(&String::from_utf8_lossy(body)))
}
