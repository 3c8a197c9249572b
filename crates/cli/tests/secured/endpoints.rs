//! Every endpoint, tried with no credentials, wrong ones, expired ones and insufficient ones.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use meridian_admin::http;
use meridian_api::frames;
use meridian_api::json::Endpoint;
use meridian_api::trust::{Authority, ClientTls, MaybeTlsStream, Secrets};
use meridian_client::{Client, Config, Start, update};
use meridian_model::api::Code;
use meridian_model::query::KeyFilter;
use meridian_model::{Credentials, Token};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{SecuredCluster, TIMEOUT};

const GRPC_UNAUTHENTICATED: &str = "16";
const GRPC_DENIED: &str = "7";
/// A gRPC message with nothing in it.
const EMPTY: [u8; 5] = [0; 5];

impl SecuredCluster {
    async fn connect(&self) -> TokioIo<MaybeTlsStream> {
        let socket = TcpStream::connect(self.address()).await.unwrap();
        let dialler = ClientTls::new(&self.operator().roots).unwrap();
        TokioIo::new(dialler.secure(self.address(), socket).await.unwrap())
    }

    /// `route` is a method and a path.
    async fn http(&self, route: &str, token: Option<&Token>) -> Response<Incoming> {
        let (mut sender, connection) = http1::handshake(self.connect().await).await.unwrap();
        tokio::spawn(connection);
        sender.send_request(request(route, token, b"")).await.unwrap()
    }

    async fn grpc(&self, method: &str, token: Option<&Token>, body: &[u8]) -> Response<Incoming> {
        self.grpc_at(&format!("meridian.v1.Meridian/{method}"), token, body).await
    }

    async fn grpc_at(&self, path: &str, token: Option<&Token>, body: &[u8]) -> Response<Incoming> {
        let handshake = http2::handshake(TokioExecutor::new(), self.connect().await);
        let (mut sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        let route = format!("POST https://{}/{path}", self.address());
        let mut request = request(&route, token, body);
        request.headers_mut().insert("content-type", "application/grpc".parse().unwrap());
        sender.send_request(request).await.unwrap()
    }

    /// An administrator's token from another authority, one that has expired, and nonsense.
    fn bad_credentials(&self) -> [Credentials; 3] {
        let (rogue, now) = (Secrets::at(self.dir.path().join("rogue")), SystemTime::now());
        Authority::create(self.local.cluster(), &rogue).unwrap();
        let nonsense =
            Credentials { token: "open.sesame".parse().unwrap(), ..self.operator().clone() };
        [self.admin_until(&rogue, now + TIMEOUT), self.admin_until(&self.secrets, now), nonsense]
    }
}

fn request(route: &str, token: Option<&Token>, body: &[u8]) -> Request<Full<Bytes>> {
    let (method, path) = route.split_once(' ').unwrap();
    let mut request = Request::builder().method(method).uri(path);
    if let Some(token) = token {
        request = request.header("authorization", format!("Bearer {}", token.reveal()));
    }
    if path == frames::PATH {
        request = request.header("connection", "upgrade").header("upgrade", frames::PROTOCOL);
    }
    request.body(Bytes::copy_from_slice(body).into()).unwrap()
}

/// Everything in the answer, once it has ended.
async fn whole(response: Response<Incoming>) -> (String, Option<String>) {
    let (head, body) = response.into_parts();
    let body = timeout(TIMEOUT, body.collect()).await.expect("it ends").unwrap();
    let status = body.trailers().unwrap_or(&head.headers).get("grpc-status").cloned();
    let text = String::from_utf8_lossy(&body.to_bytes()).into_owned();
    (text, status.map(|status| status.to_str().unwrap().to_owned()))
}

fn grpc_methods() -> Vec<&'static str> {
    let lines = include_str!("../../../../proto/meridian/v1/service.proto").lines();
    lines.filter_map(|line| line.trim().strip_prefix("rpc ")?.split('(').next()).collect()
}

#[tokio::test]
async fn every_endpoint_needs_a_valid_token_and_no_log_shows_one() {
    let secured = SecuredCluster::start().await;
    let (bad, good) = (secured.bad_credentials(), Some(&secured.operator().token));
    let tokens = || bad.iter().map(|it| Some(&it.token)).chain([None]);
    let calls = Endpoint::PATHS.map(|(path, _)| format!("POST {path}"));
    let others = [
        "GET /v1/watch",
        "GET /v1/session",
        "GET /v1/gateways",
        "GET /metrics",
        "GET /admin/status",
        "GET /admin/configuration",
        "POST /admin/amendment",
    ];
    let sly = ["POST /admin/order", "GET /livez/../metrics", "GET //metrics", "GET /unlisted"];
    for route in calls.iter().map(String::as_str).chain(others).chain(sly) {
        for token in tokens() {
            let answer = secured.http(route, token).await;
            assert_eq!(answer.status(), 401, "{route}");
            assert_eq!(answer.headers()["www-authenticate"], "Bearer");
            let (text, _) = whole(answer).await;
            assert!(text.contains("unauthenticated"), "{text}");
            assert!(token.is_none_or(|token| !text.contains(token.reveal())));
        }
        let status = secured.http(route, good).await.status();
        assert!(status != 401 && status != 403, "{route}");
    }
    assert!(grpc_methods().len() > 10);
    for method in grpc_methods() {
        for token in tokens() {
            let (_, status) = whole(secured.grpc(method, token, &EMPTY).await).await;
            assert_eq!(status.unwrap(), GRPC_UNAUTHENTICATED, "{method}");
        }
        let answer = secured.grpc(method, good, &EMPTY).await;
        assert!(answer.headers().get("grpc-status").is_none_or(|it| it != GRPC_UNAUTHENTICATED));
    }
    for route in ["GET /livez", "GET /readyz", "GET /servingz", "GET /v1/openapi.yaml"] {
        assert_eq!(secured.http(route, None).await.status(), 200);
    }
    assert!(http::request(secured.address(), "/livez", None, TIMEOUT).await.is_err());

    let shown = bad.iter().chain([secured.operator()]).map(|it| it.token.reveal().to_owned());
    let key = fs::read_to_string(secured.secrets.node("east-1")).unwrap()[30..90].to_owned();
    let log = fs::read_to_string(secured.dir.path().join("east-1.log")).unwrap();
    assert!(log.contains("serves clients") && shown.chain([key]).all(|it| !log.contains(&it)));
}

#[tokio::test]
async fn health_needs_no_token_and_reflection_takes_any() {
    let secured = SecuredCluster::start().await;
    let status = async |path: &str, token| {
        whole(secured.grpc_at(path, token, &EMPTY).await).await.1.unwrap()
    };
    assert_eq!(status("grpc.health.v1.Health/Check", None).await, "0");
    let user = secured.token("user --read=a");
    let list_services = [0, 0, 0, 0, 2, 7 << 3 | 2, 0];
    for version in ["v1", "v1alpha"] {
        let path = format!("grpc.reflection.{version}.ServerReflection/ServerReflectionInfo");
        assert_eq!(status(&path, None).await, GRPC_UNAUTHENTICATED);
        let listed = secured.grpc_at(&path, Some(&user.token), &list_services).await;
        assert!(whole(listed).await.0.contains("meridian.v1.Meridian"));
    }
}

#[tokio::test]
async fn the_rust_client_and_the_commands_say_why_they_were_refused() {
    let secured = SecuredCluster::start().await;
    let bare = Client::new(Config::new([format!("https://{}", secured.address())]));
    assert_eq!(bare.get("a").await.unwrap_err().code(), Some(Code::Unauthenticated));
    let reasons = ["not one of this cluster's", "has expired", "not one of this cluster's"];
    for (credentials, why) in secured.bad_credentials().iter().zip(reasons) {
        let client = secured.client(credentials);
        let error = client.write(update("a").set("n", 1)).await.unwrap_err();
        assert_eq!(error.code(), Some(Code::Unauthenticated));
        assert!(error.to_string().contains(why), "{error}");
        assert!(client.ready().await.is_err());
        client.set_credentials(secured.operator());
        assert_eq!(client.get("a").await.unwrap().value("n"), None);

        fs::write(secured.dir.path().join("token"), credentials.token.reveal()).unwrap();
        for command in ["read a", "status", "verify", "watch"] {
            let (code, printed) = secured.run(&format!("{command} --token-file token"));
            assert!(code == 1 && printed.contains(why), "{command}: {printed}");
            assert!(!printed.contains(credentials.token.reveal()));
        }
    }
    for command in ["write a n=1", "read a", "status", "verify", "secrets confirm"] {
        assert_eq!(secured.run(command).0, 0, "{command}");
    }
    let (code, printed) = secured.run("status --secrets rogue");
    assert!(code == 1 && printed.contains("certificate"), "{printed}");
}

#[tokio::test]
async fn status_and_metrics_need_the_monitor_right_and_commands_an_administrator() {
    let secured = SecuredCluster::start().await;
    let (user, monitor) =
        (secured.token("user --read= --write="), secured.token("probe --monitor"));
    for (route, for_monitor) in [
        ("GET /metrics", 200),
        ("GET /admin/status", 200),
        ("GET /admin/configuration", 200),
        ("POST /admin/order", 403),
        ("POST /admin/amendment", 403),
        ("POST /admin/recall", 403),
        ("POST /admin/archive/pull", 403),
        ("POST /admin/archive/stage", 403),
        ("GET /unlisted", 403),
    ] {
        assert_eq!(secured.http(route, None).await.status(), 401, "{route}");
        assert_eq!(secured.http(route, Some(&user.token)).await.status(), 403, "{route}");
        let status = secured.http(route, Some(&monitor.token)).await.status();
        assert_eq!(status, for_monitor, "{route}");
    }
    assert_eq!(secured.http("GET /v1/watch", Some(&monitor.token)).await.status(), 403);
    for method in ["Verify", "Import", "Watch", "Scan", "Events", "Search"] {
        let (_, status) = whole(secured.grpc(method, Some(&monitor.token), &EMPTY).await).await;
        assert_eq!(status.unwrap(), GRPC_DENIED, "{method}");
    }
    // A session with one request, which is to verify.
    let session = secured.grpc("Session", Some(&user.token), &verify_in_a_session()).await;
    assert!(whole(session).await.0.contains("may not make an administrator's calls"));
}

fn verify_in_a_session() -> Vec<u8> {
    use meridian_api::proto::v1::{Request, SessionRequest, request::Call};
    use prost::Message;
    let requests = vec![Request {
        tag: 1,
        call: Some(Call::Verify(Default::default())),
        ..Default::default()
    }];
    let message = SessionRequest { requests, ping: false }.encode_to_vec();
    [&[0, 0, 0, 0, message.len() as u8], &message[..]].concat()
}

#[tokio::test]
async fn a_token_that_lapses_ends_the_watches_and_sessions_that_it_opened() {
    let secured = SecuredCluster::start().await;
    let revoked = secured.token("depot --read=");
    let expiring =
        secured.admin_until(&secured.secrets, SystemTime::now() + Duration::from_secs(10));
    let mut open = Vec::new();
    for (credentials, why) in [(&revoked, "has been revoked"), (&expiring, "has expired")] {
        let events = secured.http("GET /v1/watch", Some(&credentials.token)).await;
        let stream = secured.grpc("Watch", Some(&credentials.token), &EMPTY).await;
        assert!(events.status() == 200 && !stream.headers().contains_key("grpc-status"));
        let client = secured.client(credentials);
        let mut watch = client.watch(KeyFilter::default(), Start::Now);
        watch.next().await.unwrap();
        open.push((why, events, stream, watch, client));
    }
    assert_eq!(secured.run("secrets revoke depot").0, 0);
    for (why, events, stream, mut watch, client) in open {
        assert!(whole(events).await.0.contains(why));
        assert_eq!(whole(stream).await.1.unwrap(), GRPC_UNAUTHENTICATED);
        timeout(TIMEOUT, async { while watch.next().await.is_ok() {} }).await.unwrap();
        let refused = async || client.get("a").await.err();
        assert!(super::eventually(why, refused).await.to_string().contains(why));
    }
}

#[tokio::test]
async fn no_other_user_of_the_machine_can_read_a_key_or_a_nodes_data() {
    let secured = SecuredCluster::start().await;
    let SecuredCluster { secrets, dir, .. } = &secured;
    let keys = [secrets.authority(), secrets.admin_token(), secrets.node("east-1")];
    for path in keys.into_iter().chain([dir.path().join("east-1")]) {
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o077, 0, "{}", path.display());
    }
}

#[test]
fn a_node_without_tls_stays_on_loopback_unless_it_is_told() {
    let dir = tempfile::tempdir().unwrap();
    // The address is reserved for documents, so a node that gets as far as binding it fails.
    let start = |flag| super::run(dir.path(), &format!("start --listen 192.0.2.1:7400 {flag}")).1;
    assert!(start("").contains("pass --insecure"));
    let insecure = start("--insecure");
    assert!(insecure.contains("cannot listen") && !insecure.contains("--insecure"), "{insecure}");
}

#[tokio::test]
async fn a_running_gateway_takes_up_a_balancers_name_and_keeps_it_when_renewed() {
    let secured = SecuredCluster::start().await;
    let dialler = ClientTls::new(&secured.operator().roots).unwrap();
    for (renew, is_named) in [
        ("secrets renew", false),
        ("secrets renew --balancer db.example,db.example.org", true),
        ("secrets renew", true),
        ("secrets renew --drop-balancer db.example", false),
    ] {
        for command in [renew, "secrets confirm"] {
            let (code, printed) = secured.run(command);
            assert_eq!(code, 0, "{command}: {printed}");
        }
        let socket = TcpStream::connect(secured.address()).await.unwrap();
        assert_eq!(dialler.secure("db.example:443", socket).await.is_ok(), is_named, "{renew}");
    }
}
