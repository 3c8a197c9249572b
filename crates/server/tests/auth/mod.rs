//! Cross-origin requests at a plain gateway; and unauthenticated connections, revocation and quotas
//! at a secured one.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

mod floods;
mod revocation;
mod shares;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use axum::body::Body;
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use meridian_api::frames;
use meridian_api::trust::{Authority, ClientTls, Keyring, MaybeTlsStream, Quota, Rights, Secrets};
use meridian_harness::{TestCluster, read_head, upgrade};
use meridian_model::api::{Call, CallRequest, CallResponse, Code, Reply};
use meridian_model::cluster::ClusterFile;
use meridian_model::query::KeyFilter;
use meridian_model::{Bookmark, Cluster, ClusterId, Position, Token, limits};
use meridian_server::front::{Authenticator, GatewayJob, Responder, Service};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

const LONG: Duration = Duration::from_secs(40);
const BUDGET: usize = 1 << 20;
const GRPC_UNAUTHENTICATED: &str = "16";
const READ: &str = r#"{"entities": ["a"]}"#;

/// One secured gateway, which answers reads and keeps writes waiting.
struct Secured {
    cluster: Arc<Cluster>,
    secrets: Secrets,
    keyring: Arc<Keyring>,
    held: mpsc::UnboundedReceiver<GatewayJob>,
    /// How many calls the front end has refused.
    refused: Arc<AtomicUsize>,
    _dir: TempDir,
}

struct StubGateway {
    hold: mpsc::UnboundedSender<GatewayJob>,
    refused: Arc<AtomicUsize>,
}

impl Service for StubGateway {
    fn submit(&self, job: GatewayJob) {
        match job {
            GatewayJob::Call(request, caller) if matches!(request.call, Call::Read { .. }) => {
                caller.send(answer(Reply::Read { position: Position(1), entities: Vec::new() }));
            }
            GatewayJob::Call(request, caller) if request.call == Call::Stamp => {
                let stamp = Some(Default::default());
                caller.send(answer(Reply::Stamp).map(|it| CallResponse { stamp, ..it }));
            }
            job => drop(self.hold.send(job)),
        }
    }

    fn refused(&self, _: &Call, _: Code) {
        self.refused.fetch_add(1, SeqCst);
    }
}

fn answer<E>(reply: Reply) -> Result<CallResponse, E> {
    Ok(CallResponse {
        reply,
        bookmark: Bookmark::at(ClusterId(1), Position(1)),
        stamp: None,
        redacted: false,
    })
}

struct Connection(BufReader<MaybeTlsStream>);

/// An HTTP/2 connection, each of whose streams may show another token.
struct Multiplexed(http2::SendRequest<Body>);

impl Secured {
    async fn start(connections: usize) -> Self {
        Self::with(connections, BUDGET, Handle::current()).await
    }

    async fn with(connections: usize, budget: usize, handshakes: Handle) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut file = ClusterFile::example(ClusterId(1), &["east"], 1, 1);
        (file.secure, file.nodes[0].api) = (true, listener.local_addr().unwrap().to_string());
        let (cluster, _dir) = (Arc::new(Cluster::new(file).unwrap()), tempfile::tempdir().unwrap());
        let secrets = Secrets::at(_dir.path());
        Authority::create(&cluster, &secrets).unwrap();
        let keyring = Keyring::open(secrets.clone(), cluster.id(), "east-1").unwrap();
        let authenticator = Authenticator::secured(Arc::clone(&keyring), handshakes)
            .with_memory_for_streams(budget);
        let (hold, held) = mpsc::unbounded_channel();
        let refused = Arc::default();
        let service = StubGateway { hold, refused: Arc::clone(&refused) };
        let router = meridian_server::front::router(Arc::clone(&cluster), service, budget)
            .route("/admin/order", axum::routing::post(async |order: Bytes| order));
        tokio::spawn(meridian_server::front::serve(listener, router, authenticator, connections));
        Self { cluster, secrets, keyring, held, refused, _dir }
    }

    fn token(&self, holder: &str, quota: Quota) -> Token {
        self.token_for(holder, quota, 10 * LONG)
    }

    fn token_for(&self, holder: &str, quota: Quota, life: Duration) -> Token {
        let rights = Rights { read: vec!["".into()], write: vec!["".into()], ..Rights::default() };
        self.token_with(holder, rights, quota, life)
    }

    fn token_with(&self, holder: &str, rights: Rights, quota: Quota, life: Duration) -> Token {
        let authority = Authority::open(&self.cluster, &self.secrets).unwrap();
        authority.token(holder, rights, quota, SystemTime::now() + life).unwrap()
    }

    fn revoke(&self, holder: &str) {
        Authority::open(&self.cluster, &self.secrets).unwrap().revoke(holder).unwrap();
        assert!(self.keyring.reload().unwrap());
    }

    async fn next_call(&mut self) -> Responder {
        match timeout(LONG, self.held.recv()).await.expect("a call arrives") {
            Some(GatewayJob::Call(_, caller)) => caller,
            _ => panic!("it is not a call"),
        }
    }

    async fn socket(&self) -> TcpStream {
        TcpStream::connect(&self.cluster.nodes()[0].api).await.unwrap()
    }

    async fn connect(&self) -> Connection {
        let dialler = ClientTls::new(&self.secrets.credentials(None).unwrap().roots).unwrap();
        Connection(BufReader::new(dialler.secure("127.0.0.1", self.socket().await).await.unwrap()))
    }

    async fn multiplex(&self) -> Multiplexed {
        let socket = TokioIo::new(self.connect().await.0);
        let (sender, connection) = http2::handshake(TokioExecutor::new(), socket).await.unwrap();
        tokio::spawn(connection);
        Multiplexed(sender)
    }

    async fn wait_until_admitted(&self, token: &Token) {
        let freed = async { while self.connect().await.read(token).await != 200 {} };
        timeout(LONG, freed).await.expect("its holder has a connection to spare");
    }
}

impl Multiplexed {
    fn send(
        &mut self,
        token: &Token,
        path: &str,
        body: Body,
    ) -> impl Future<Output = hyper::Result<hyper::Response<Incoming>>> + use<> {
        let request = hyper::Request::post(format!("https://127.0.0.1{path}"))
            .header("authorization", format!("Bearer {}", token.reveal()))
            .header("content-type", "application/grpc");
        self.0.send_request(request.body(body).unwrap())
    }

    async fn read(&mut self, token: &Token) -> u16 {
        self.send(token, "/v1/read", READ.into()).await.unwrap().status().as_u16()
    }

    /// A gRPC session that makes no call.
    async fn open_session(&mut self, token: &Token) -> Incoming {
        let session = self.send(token, "/meridian.v1.Meridian/Session", unfinished(b""));
        let (head, body) = session.await.unwrap().into_parts();
        assert!(!head.headers.contains_key("grpc-status"), "{head:?}");
        body
    }
}

fn unfinished(start: &'static [u8]) -> Body {
    let start = stream::iter([std::io::Result::Ok(Bytes::from_static(start))]);
    Body::from_stream(start.chain(stream::pending()))
}

impl Connection {
    async fn send(&mut self, headers: &str, call: &str, body: &str) {
        let length = body.len();
        let text =
            format!("POST /v1/{call} HTTP/1.1\r\n{headers}content-length: {length}\r\n\r\n{body}");
        self.0.write_all(text.as_bytes()).await.unwrap();
        self.0.flush().await.unwrap();
    }

    /// Every answer here ends with a line of JSON.
    async fn status(&mut self) -> u16 {
        let mut answer = String::new();
        while !answer.ends_with("}\n") {
            assert_ne!(timeout(LONG, self.0.read_line(&mut answer)).await.unwrap().unwrap(), 0);
        }
        answer[9..12].parse().unwrap()
    }

    async fn become_session(&mut self, token: &Token) {
        upgrade(&mut self.0, &bearer(token)).await;
    }

    async fn read(&mut self, token: &Token) -> u16 {
        self.send(&bearer(token), "read", READ).await;
        self.status().await
    }
}

fn one_connection() -> Quota {
    Quota { connections: NonZeroU32::new(1), ..Quota::default() }
}

fn bearer(token: &Token) -> String {
    format!("authorization: Bearer {}\r\n", token.reveal())
}

#[tokio::test]
async fn a_plain_gateway_refuses_cross_origin_requests() {
    let cluster = TestCluster::start().await;
    for (headers, status) in [
        ("host: 127.0.0.1:1\r\n", 200),
        ("host: [::1]:1\r\norigin: http://[::1]:1\r\n", 200),
        ("host: localhost:1\r\norigin: http://localhost:1\r\nsec-fetch-site: same-origin\r\n", 200),
        ("host: laptop:1\r\norigin: http://laptop:1\r\n", 403),
        ("host: 127.0.0.1:1\r\norigin: http://localhost:2\r\n", 403),
        ("host: 127.0.0.1:1\r\norigin: http://127.0.0.1:2\r\n", 403),
        ("host: localhost\r\norigin: capacitor://localhost\r\n", 403),
        ("host: 127.0.0.1:1\r\nsec-fetch-site: cross-site\r\n", 403),
        ("host: 127.0.0.1:1\r\nsec-fetch-site: same-site\r\n", 403),
        ("host: 127.0.0.1:1\r\norigin: https://evil.example\r\n", 403),
        ("host: 127.0.0.1:1\r\norigin: http://127.0.0.1.evil.example\r\n", 403),
        ("host: 127.0.0.1:1\r\norigin: null\r\n", 403),
        ("host: evil.example:1\r\norigin: http://evil.example:1\r\n", 403),
        ("host: evil.example:1\r\n", 403),
    ] {
        let socket = TcpStream::connect(cluster.address(0)).await.unwrap();
        let mut connection = Connection(BufReader::new(socket.into()));
        connection.send(headers, "read", READ).await;
        assert_eq!(connection.status().await, status, "{headers}");
    }
}

#[tokio::test]
async fn a_connection_has_no_more_right_than_each_requests_own_token() {
    let gateway = Secured::start(10).await;
    let (mut connection, good) = (gateway.connect().await, gateway.token("a", Quota::default()));
    assert_eq!(connection.read(&good).await, 200);
    connection.send("", "read", "").await;
    assert_eq!(connection.status().await, 401);
    connection.send(&bearer(&good.reveal()[..100].parse().unwrap()), "read", "").await;
    assert_eq!(connection.status().await, 401);
}

#[tokio::test]
async fn unauthenticated_connections_are_evicted_first_and_soon_closed() {
    let gateway = Secured::start(4).await;
    let (mut regular, token) = (gateway.connect().await, gateway.token("a", Quota::default()));
    assert_eq!(regular.read(&token).await, 200);
    let mut mute = Vec::new();
    for _ in 0..100 {
        mute.push(gateway.socket().await);
    }
    // Had these to time out three at a time, they would take minutes.
    let mut newcomer = timeout(LONG, gateway.connect()).await.unwrap();
    assert_eq!(newcomer.read(&token).await, 200);

    let mut tokenless = gateway.connect().await;
    tokenless.send("", "read", "").await;
    assert_eq!(tokenless.status().await, 401);
    assert!(timeout(LONG, tokenless.0.read_u8()).await.unwrap().is_err());
    assert!(timeout(LONG, mute[99].read_u8()).await.unwrap().is_err());
    assert_eq!(regular.read(&token).await, 200);
}

#[tokio::test]
async fn calls_do_not_wait_for_handshakes() {
    let handshakes = Builder::new_multi_thread().worker_threads(1).enable_time().build().unwrap();
    let gateway = Secured::with(10, BUDGET, handshakes.handle().clone()).await;
    let (mut regular, token) = (gateway.connect().await, gateway.token("a", Quota::default()));
    assert_eq!(regular.read(&token).await, 200);
    let ((release, stall), (stalled, is_stalled)) =
        (std::sync::mpsc::channel(), oneshot::channel());
    handshakes.spawn(async move { stalled.send(()).map(|()| stall.recv()) });
    is_stalled.await.unwrap();

    let mut newcomer = Box::pin(gateway.connect());
    for _ in 0..20 {
        assert!((&mut newcomer).now_or_never().is_none());
        assert_eq!(regular.read(&token).await, 200);
    }
    release.send(()).unwrap();
    assert_eq!(newcomer.await.read(&token).await, 200);
    handshakes.shutdown_background();
}

/// The gateway runs on this thread, so it meets each caller only after that has done all this.
#[tokio::test]
async fn no_handshake_is_begun_for_a_caller_that_has_left() {
    let gateway = Secured::start(10).await;
    for has_left in [false, true] {
        let mut caller = std::net::TcpStream::connect(&gateway.cluster.nodes()[0].api).unwrap();
        // An empty ClientHello, which TLS answers with an alert.
        std::io::Write::write_all(&mut caller, &[22, 3, 1, 0, 4, 1, 0, 0, 0]).unwrap();
        if has_left {
            caller.shutdown(std::net::Shutdown::Write).unwrap();
        }
        caller.set_nonblocking(true).unwrap();
        let answer = timeout(LONG, TcpStream::from_std(caller).unwrap().read_u8()).await.unwrap();
        assert_eq!(answer.is_err(), has_left);
    }
}

#[tokio::test]
async fn a_holder_keeps_to_its_connections_and_its_rate() {
    let gateway = Secured::start(10).await;
    let tokens = ["a", "a", "b"].map(|holder| gateway.token(holder, one_connection()));
    let [mut first, mut second] = [gateway.connect().await, gateway.connect().await];
    assert_eq!(first.read(&tokens[0]).await, 200);
    assert_eq!(second.read(&tokens[1]).await, 429);
    assert_eq!(gateway.connect().await.read(&tokens[2]).await, 200);
    drop(first);
    gateway.wait_until_admitted(&tokens[1]).await;

    let slow = gateway.token("c", Quota { calls_per_s: NonZeroU32::new(3), ..Quota::default() });
    let (started, mut answered) = (tokio::time::Instant::now(), 0);
    for _ in 0..100 {
        answered += u64::from(gateway.connect().await.read(&slow).await == 200);
    }
    assert!((3..=3 * (started.elapsed().as_secs() + 2)).contains(&answered), "{answered}");
}

#[tokio::test]
async fn a_connection_still_counts_after_it_has_shown_a_bad_token() {
    let gateway = Secured::start(10).await;
    let (mut first, token) = (gateway.connect().await, gateway.token("a", one_connection()));
    assert_eq!(first.read(&token).await, 200);
    assert_eq!(first.read(&"open.sesame".parse().unwrap()).await, 401);
    assert_eq!(gateway.connect().await.read(&token).await, 429);

    let renewed =
        gateway.token("a", Quota { calls_per_s: NonZeroU32::new(100), ..one_connection() });
    assert_eq!(first.read(&renewed).await, 200);
    assert_eq!(gateway.connect().await.read(&token).await, 429);
}

#[tokio::test]
async fn a_revoked_token_cannot_keep_its_holders_connections() {
    let gateway = Secured::start(10).await;
    let mut thief = gateway.connect().await;
    thief.become_session(&gateway.token("a", one_connection())).await;
    gateway.revoke("a");
    assert!(timeout(LONG, thief.0.read_u8()).await.expect("it is closed").is_err());
    let renewed = gateway.token("a", one_connection());
    gateway.wait_until_admitted(&renewed).await;
}

#[tokio::test]
async fn a_session_ends_with_its_own_token_whatever_its_connection_has_carried_since() {
    let gateway = Secured::start(10).await;
    let (mut shared, other) = (gateway.multiplex().await, gateway.token("other", one_connection()));
    let revoked = shared.open_session(&gateway.token("revoked", one_connection())).await;
    let expiring = gateway.token_for("expired", one_connection(), Duration::from_secs(10));
    let expired = shared.open_session(&expiring).await;
    assert_eq!(shared.read(&other).await, 200);
    gateway.revoke("revoked");
    for (holder, session) in [("revoked", revoked), ("expired", expired)] {
        let ended = timeout(LONG, session.collect()).await.expect("it ends").unwrap();
        assert_eq!(ended.trailers().unwrap()["grpc-status"], GRPC_UNAUTHENTICATED);
        gateway.wait_until_admitted(&gateway.token(holder, one_connection())).await;
    }
    assert_eq!(shared.read(&other).await, 200, "the other streams go on");
}

#[tokio::test]
async fn a_stream_that_will_not_end_with_its_token_takes_its_connection_along() {
    let gateway = Secured::start(10).await;
    let (mut shared, stolen) = (gateway.multiplex().await, gateway.token("a", one_connection()));
    let half_a_call = unfinished(&[0, 0, 0, 0, 9]);
    let stuck = shared.send(&stolen, "/meridian.v1.Meridian/Read", half_a_call);
    assert_eq!(shared.read(&gateway.token("b", one_connection())).await, 200);
    gateway.revoke("a");
    assert!(timeout(LONG, stuck).await.expect("it is closed").is_err());
}

#[tokio::test]
async fn a_connection_counts_once_against_a_holder_and_only_while_it_is_open() {
    let mut gateway = Secured::start(10).await;
    let tokens = [1, 2, 3].map(|nth| gateway.token_for("a", one_connection(), 10 * nth * LONG));
    let (mut shared, mut sessions) = (gateway.multiplex().await, Vec::new());
    for token in &tokens {
        sessions.push(shared.open_session(token).await);
    }
    assert_eq!(shared.read(&gateway.token("b", one_connection())).await, 200);
    assert_eq!(gateway.connect().await.read(&tokens[0]).await, 429);

    let (mut gone, token) = (gateway.connect().await, gateway.token("c", one_connection()));
    gone.send(&bearer(&token), "search", r#"{"text": "later"}"#).await;
    let _still_waiting = gateway.held.recv().await;
    drop(gone);
    gateway.wait_until_admitted(&token).await;
}

#[tokio::test]
async fn what_a_revoked_token_has_taken_does_not_count_against_the_next() {
    let gateway = Secured::start(10).await;
    let mut thief = gateway.connect().await;
    thief.become_session(&gateway.token("a", one_connection())).await;
    gateway.revoke("a");
    assert_eq!(gateway.connect().await.read(&gateway.token("a", one_connection())).await, 200);
}

#[tokio::test]
async fn a_query_that_outwaits_its_token_is_not_answered() {
    let mut gateway = Secured::start(10).await;
    let (mut thief, token) = (gateway.connect().await, gateway.token("a", Quota::default()));
    thief.send(&bearer(&token), "search", r#"{"text": "later"}"#).await;
    let Some(GatewayJob::Call(_, caller)) = gateway.held.recv().await else { panic!("a call") };
    gateway.revoke("a");
    let (position, entities) = (Position(2), vec!["later".into()]);
    let reply = Reply::Search { position, entities, next_page: None, values: None, count: None };
    caller.send(Ok(CallResponse {
        redacted: false,
        reply,
        bookmark: Bookmark::at(ClusterId(1), position),
        stamp: None,
    }));
    assert_eq!(thief.status().await, 401);
}

#[tokio::test]
async fn a_holder_leaves_half_of_a_large_gateways_calls_to_the_others() {
    let mut gateway = Secured::with(100, 1 << 30, Handle::current()).await;
    let call = Call::Events {
        filter: KeyFilter::default(),
        after: None,
        limit: 1,
        options: Default::default(),
    };
    let (watch, mut sent) = (CallRequest { call, bookmark: None, timeout: LONG }, Vec::new());
    (1..=1_000).for_each(|tag| frames::put_request(tag, &watch, LONG, &mut sent).unwrap());
    let [greedy, modest] = ["greedy", "modest"].map(|it| gateway.token(it, Quota::default()));
    let mut waiting = Vec::new();
    for _ in 0..limits::CALLS / 1_000 {
        let mut session = gateway.connect().await;
        session.become_session(&greedy).await;
        session.0.write_all(&sent).await.and(session.0.flush().await).unwrap();
        for _ in 0..1_000 {
            waiting.push(gateway.held.recv().await);
        }
    }
    assert_eq!(gateway.connect().await.read(&greedy).await, 429);
    assert_eq!(gateway.connect().await.read(&modest).await, 200);
    waiting.pop();
    assert_eq!(gateway.connect().await.read(&greedy).await, 200);
}

#[tokio::test]
async fn a_greedy_holder_leaves_half_of_the_gateway_to_the_others() {
    let mut gateway = Secured::start(100).await;
    let write = format!(r#"{{"entity": "a", "set": {{"n": "{}"}}}}"#, "x".repeat(BUDGET / 10));
    let (mut waiting, mut taken) = (Vec::new(), Vec::new());
    for holder in ["greedy", "modest"] {
        let token = bearer(&gateway.token(holder, Quota::default()));
        loop {
            let mut connection = gateway.connect().await;
            connection.send(&token, "write", &write).await;
            let job = tokio::select! {
                job = gateway.held.recv() => job,
                status = connection.status() => break assert_eq!(status, 429),
            };
            waiting.push((job, connection));
        }
        taken.push(waiting.len());
    }
    // Calls as large as these may have half of a holder's share.
    assert_eq!(taken, [2, 4]);
}

/// The answers are far more than the sockets hold, and none is read until all have been given.
#[tokio::test]
async fn large_requests_and_answers_pass_whole_through_a_session_with_tls() {
    const CALLS: u64 = 12;
    let mut gateway = Secured::with(10, 256 << 20, Handle::current()).await;
    let (mut session, mut sent) = (gateway.connect().await, Vec::new());
    session.become_session(&gateway.token("a", Quota::default())).await;
    let large = "x".repeat(1 << 20);
    let changes = [("n", Some(meridian_model::ValueRef::String(&large)))].into_iter().collect();
    let ack = meridian_model::api::Ack::Global;
    let write = Call::Write { idempotency_key: None, entity: "e".into(), changes, ack };
    let request = meridian_harness::request(write);
    (1..=CALLS).for_each(|tag| frames::put_request(tag, &request, LONG, &mut sent).unwrap());
    session.0.write_all(&sent).await.and(session.0.flush().await).unwrap();

    let (position, entities) = (Position(1), vec![large.as_str().into()]);
    let reply = Reply::Search { position, entities, next_page: None, values: None, count: None };
    let mut callers = Vec::new();
    for _ in 0..CALLS {
        let Some(GatewayJob::Call(arrived, caller)) = gateway.held.recv().await else { panic!() };
        assert!(arrived.call == request.call);
        callers.push(caller);
    }
    callers.into_iter().for_each(|caller| caller.send(answer(reply.clone())));
    for tag in 1..=CALLS {
        let mut body = vec![0; session.0.read_u32_le().await.unwrap() as usize];
        assert_eq!(session.0.read_u64_le().await.unwrap(), tag);
        session.0.read_exact(&mut body).await.unwrap();
        assert!(frames::read_answer(&body).unwrap().reply == reply);
    }
}
