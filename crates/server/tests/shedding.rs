//! A gateway's level, as callers of each protocol meet it.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use futures_util::stream;
use meridian_api::proto::v1::meridian_client::MeridianClient;
use meridian_api::proto::v1::request::Call;
use meridian_api::proto::v1::response::Reply;
use meridian_api::proto::{error_from_status, v1};
use meridian_harness::{TestCluster, read_head};
use meridian_model::api::Code;
use meridian_model::shedding::Level;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tonic::transport::Channel;

async fn shedding(shares: [u16; 3]) -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.state().level = Some(Level(shares));
    cluster
}

async fn head_of(cluster: &TestCluster, call: &str, headers: &str, body: &str) -> String {
    let mut socket = TcpStream::connect(cluster.address(0)).await.unwrap();
    let length = body.len();
    let request =
        format!("POST /v1/{call} HTTP/1.0\r\nContent-Length: {length}\r\n{headers}\r\n{body}");
    socket.write_all(request.as_bytes()).await.unwrap();
    read_head(&mut socket).await
}

/// The body is no call, so the status is 400 just if the gateway has tried to decode it.
async fn is_shed(cluster: &TestCluster, call: &str, headers: &str) -> bool {
    match &head_of(cluster, call, headers, "?").await[9..12] {
        "429" => true,
        "400" => false,
        status => panic!("the status was {status}"),
    }
}

#[tokio::test]
async fn an_http_call_is_shed_by_its_path_and_headers_before_it_is_decoded() {
    let cluster = &shedding([1_000, 600, 300]).await;
    assert!(is_shed(cluster, "write", "").await && is_shed(cluster, "writes", "").await);
    for (call, stage, draw, is_due) in [
        ("read", "", 599, true),
        ("search", "", 600, false),
        ("read", "meridian-transaction: first\r\n", 299, true),
        ("read", "meridian-transaction: first\r\n", 300, false),
        ("read", "meridian-transaction: later\r\n", 0, false),
        ("write", "meridian-transaction: later\r\n", 999, true),
        ("transact", "", 0, false),
        ("stamp", "", 0, false),
    ] {
        let headers = format!("{stage}meridian-draw: {draw}\r\n");
        assert_eq!(is_shed(cluster, call, &headers).await, is_due, "{call} with {headers}");
    }
}

#[tokio::test]
async fn a_transaction_is_shed_only_if_it_has_read_nothing() {
    let cluster = &shedding([1_000; 3]).await;
    let writes = r#""writes": [{"entity": "e", "set": {"n": 1}}]"#;
    let head = head_of(cluster, "transact", "", &format!("{{{writes}}}")).await;
    assert_eq!(&head[9..12], "429");
    let reads = r#""reads": [{"entity": "e", "position": 0}]"#;
    let head = head_of(cluster, "transact", "", &format!("{{{reads}, {writes}}}")).await;
    assert_eq!(&head[9..12], "200");
}

#[tokio::test]
async fn http_answers_have_the_level_only_while_the_gateway_is_busy() {
    let cluster = &shedding([1_000, 0, 0]).await;
    for call in ["stamp", "write"] {
        assert!(head_of(cluster, call, "", "").await.contains("meridian-level: 1000,0,0\r\n"));
    }
    cluster.state().level = None;
    assert!(!head_of(cluster, "stamp", "", "").await.contains("meridian-level"));
}

#[tokio::test]
async fn a_malformed_ticket_is_invalid() {
    let cluster = &TestCluster::start().await;
    for header in ["meridian-draw: 1000", "meridian-draw: -1", "meridian-transaction: yes"] {
        assert_eq!(&head_of(cluster, "stamp", &format!("{header}\r\n"), "").await[9..12], "400");
    }
}

#[tokio::test]
async fn grpc_calls_and_sessions_are_shed_alike_and_told_the_level() {
    let cluster = shedding([500, 0, 0]).await;
    let endpoint = Channel::from_shared(format!("http://{}", cluster.address(0))).unwrap();
    let mut client = MeridianClient::new(endpoint.connect().await.unwrap());
    let mut unary = tonic::Request::new(v1::WriteRequest::default());
    unary.metadata_mut().insert("meridian-draw", 499.into());
    let status = client.write(unary).await.unwrap_err();
    assert_eq!(error_from_status(&status).code, Code::Overloaded);
    assert_eq!(status.metadata().get("meridian-level").unwrap(), "500,0,0");

    for (draw, code) in [(499, v1::Code::Overloaded), (500, v1::Code::Invalid)] {
        let call = Some(Call::Write(v1::WriteRequest { ack: 9, ..Default::default() }));
        let requests = vec![v1::Request { call, draw: Some(draw), ..Default::default() }];
        let session = client.session(stream::iter([v1::SessionRequest { requests, ping: false }]));
        let message = session.await.unwrap().into_inner().message().await.unwrap().unwrap();
        let [v1::Response { reply: Some(Reply::Error(error)), level, .. }] = &message.responses[..]
        else {
            panic!("the answer was {message:?}")
        };
        assert_eq!((error.code(), level.as_str()), (code, "500,0,0"));
    }
}
