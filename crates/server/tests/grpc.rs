//! The gRPC API, through a client generated from `proto/`.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::stream;
use meridian_api::proto::v1::meridian_client::MeridianClient;
use meridian_api::proto::v1::response::Reply;
use meridian_api::proto::v1::watch_response::Kind;
use meridian_api::proto::{MESSAGE_BYTES, SESSION_REQUESTS, error_from_status, v1};
use meridian_harness::{GatewayBehaviour, TestCluster, serve_stub, too_old};
use meridian_model::Position;
use meridian_model::api::{Code, Error};
use meridian_server::front::GatewayJob;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::Streaming;
use tonic::transport::Channel;

const LONG: Duration = Duration::from_secs(20);

async fn connect(cluster: &TestCluster) -> MeridianClient<Channel> {
    let endpoint = Channel::from_shared(format!("http://{}", cluster.address(3))).unwrap();
    MeridianClient::new(endpoint.connect().await.unwrap()).max_decoding_message_size(usize::MAX)
}

fn write(entity: &str, bytes: usize) -> v1::WriteRequest {
    let value = Some(v1::Value { kind: Some(v1::value::Kind::Bytes(vec![7; bytes].into())) });
    let set = vec![v1::Attribute { name: "seal".into(), value }];
    v1::WriteRequest { entity: entity.into(), set, ..Default::default() }
}

fn read(entity: &str) -> v1::ReadRequest {
    let entities = vec![v1::Selection { entity: entity.into(), attributes: Vec::new() }];
    v1::ReadRequest { entities, ..Default::default() }
}

fn batch(calls: impl Iterator<Item = Option<v1::request::Call>>) -> v1::SessionRequest {
    let requests =
        calls.zip(0..).map(|(call, tag)| v1::Request { tag, call, ..Default::default() }).collect();
    v1::SessionRequest { requests, ping: true }
}

async fn session(cluster: &TestCluster, batch: v1::SessionRequest) -> Vec<v1::Response> {
    let mut client = connect(cluster).await;
    let mut replies = client.session(stream::iter([batch])).await.unwrap().into_inner();
    let (mut responses, mut pongs) = (Vec::new(), 0);
    while let Some(message) = replies.message().await.unwrap() {
        responses.extend(message.responses);
        pongs += u32::from(message.pong);
    }
    assert_eq!(pongs, 1);
    responses
}

#[tokio::test]
async fn unary_calls_answer_or_carry_a_typed_error() {
    let cluster = TestCluster::start().await;
    let mut client = connect(&cluster).await;
    let written = client.write(write("a", 1 << 20)).await.unwrap().into_inner();
    assert_eq!(written.position, Some(cluster.nth(1).0));
    let own = v1::ReadRequest { bookmark: written.bookmark, ..read("a") };
    let found = client.read(own).await.unwrap().into_inner();
    assert!(found.entities[0].cells[0].value == write("a", 1 << 20).set[0].value);

    cluster.set([3], GatewayBehaviour::Refusing(too_old(Position(1))));
    let at = Some(v1::At { snapshot: Some(v1::at::Snapshot::Exactly(0)) });
    let status = client.read(v1::ReadRequest { at, ..read("a") }).await.unwrap_err();
    let error = error_from_status(&status);
    assert_eq!((status.code(), error.code), (tonic::Code::OutOfRange, Code::TooOld));
    assert_eq!(error.kept, Some((Position(1), Position(1))));

    cluster.set([3], GatewayBehaviour::Healthy);
    let status = client.write(v1::WriteRequest { ack: 9, ..write("a", 1) }).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::InvalidArgument);
    let status = client.write(write("a", MESSAGE_BYTES)).await.unwrap_err();
    assert_eq!(error_from_status(&status).code, Code::Invalid);
    assert_eq!(cluster.log().await.len(), 1);
}

#[tokio::test]
async fn a_deadline_shortens_a_timeout_and_never_lengthens_it() {
    let cluster = TestCluster::start().await;
    let mut client = connect(&cluster).await;
    for (timeout_ms, given_ms) in [(120_000, 59_800), (30_000, 30_000), (0, 5_000)] {
        cluster.set([3], GatewayBehaviour::Slow);
        let mut request = tonic::Request::new(v1::ReadRequest { timeout_ms, ..read("a") });
        request.set_timeout(Duration::from_secs(60));
        let (answer, ()) = tokio::join!(client.read(request), async {
            cluster.until(|state| !state.held.is_empty()).await;
            assert_eq!(cluster.state().held[0].request.timeout.as_millis(), given_ms);
            cluster.release();
        });
        answer.unwrap();
    }
}

#[tokio::test]
async fn a_session_has_bounded_calls_in_progress_and_answers_each_once() {
    let cluster = TestCluster::start().await;
    cluster.set([3], GatewayBehaviour::Slow);
    let writes = (0..4_000).map(|_| Some(v1::request::Call::Write(write("a", 1))));
    let (responses, ()) = tokio::join!(session(&cluster, batch(writes.chain([None]))), async {
        cluster.until(|state| !state.held.is_empty()).await;
        assert_eq!(cluster.state().held.len(), SESSION_REQUESTS);
        cluster.set([3], GatewayBehaviour::Healthy);
        cluster.release();
    });
    assert_eq!(responses.len(), 4_001);
    assert_eq!(BTreeSet::from_iter(responses.iter().map(|it| it.tag)), (0..=4_000).collect());
    for response in responses {
        assert_eq!(matches!(response.reply, Some(Reply::Error(_))), response.tag == 4_000);
    }
}

#[tokio::test]
async fn large_answers_do_not_pile_up_behind_a_session() {
    let cluster = TestCluster::start().await;
    connect(&cluster).await.write(write("a", 1 << 20)).await.unwrap();
    let reads = (0..100).map(|_| Some(v1::request::Call::Read(read("a"))));
    let calls = reads.chain([Some(v1::request::Call::Write(write("b", 1)))]);
    cluster.set([3], GatewayBehaviour::Slow);
    let (responses, ()) = tokio::join!(session(&cluster, batch(calls)), async {
        cluster.until(|state| state.held.len() == 101).await;
        // This blocks the session's thread, so every answer is queued before any is sent.
        cluster.release();
        cluster.wait_for_node();
    });
    let replies = responses.into_iter().map(|it| it.reply.unwrap());
    let (mut answered, mut refused, mut written) = (0, 0, 0);
    replies.for_each(|reply| match reply {
        Reply::Read(_) => answered += 1,
        Reply::Error(error) if error.code() == v1::Code::Overloaded => refused += 1,
        _ => written += 1,
    });
    assert_eq!((answered, refused, written), (16, 84, 1));
}

#[tokio::test]
async fn a_skipped_position_is_an_invalid_argument() {
    let cluster = TestCluster::start().await;
    let mut client = connect(&cluster).await;
    let skipped = client.write(write("a", 1)).await.unwrap().into_inner().position.unwrap() - 2;
    for snapshot in [v1::at::Snapshot::Exactly(skipped), v1::at::Snapshot::AtLeast(skipped)] {
        let at = Some(v1::At { snapshot: Some(snapshot) });
        let status = client.read(v1::ReadRequest { at, ..read("a") }).await.unwrap_err();
        assert_eq!(status.code(), tonic::Code::InvalidArgument);
    }
    let start = Some(v1::watch_request::Start::After(skipped));
    let watch = async {
        client
            .watch(v1::WatchRequest { start, ..Default::default() })
            .await?
            .into_inner()
            .message()
            .await
    };
    assert_eq!(watch.await.unwrap_err().code(), tonic::Code::InvalidArgument);
}

#[tokio::test]
async fn a_paged_snapshot_is_at_one_position_and_the_log_follows_it() {
    let cluster = TestCluster::start().await;
    let writes = (0..2_500).map(|n| Some(v1::request::Call::Write(write(&n.to_string(), 1))));
    session(&cluster, batch(writes)).await;
    let mut client = connect(&cluster).await;
    let start = Some(v1::watch_request::Start::Snapshot(true));
    let watch = v1::WatchRequest { start, ..Default::default() };
    let mut stream = client.watch(watch).await.unwrap().into_inner();
    client.write(write("later", 1)).await.unwrap();
    let mut keys = Vec::new();
    let entry = loop {
        match stream.message().await.unwrap().unwrap().kind.unwrap() {
            Kind::Snapshot(page) => {
                assert_eq!(page.position, cluster.nth(2_500).0);
                keys.extend(page.entities.into_iter().map(|entity| entity.key));
            }
            Kind::Events(events) if events.entries.is_empty() => {}
            Kind::Events(events) => break events.entries[0].clone(),
        }
    };
    assert!(keys.len() == 2_500 && keys.is_sorted_by(|a, b| a < b));
    assert_eq!(
        (entry.position, entry.origin.unwrap().name.as_str()),
        (cluster.nth(2_501).0, "east")
    );
}

/// A session whose messages are sent one by one.
async fn open_session(
    address: &str,
) -> (mpsc::UnboundedSender<v1::SessionRequest>, Streaming<v1::SessionResponse>) {
    let endpoint = Channel::from_shared(format!("http://{address}")).unwrap();
    let mut client = MeridianClient::new(endpoint.connect().await.unwrap());
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let messages = stream::poll_fn(move |context| receiver.poll_recv(context));
    (sender, client.session(messages).await.unwrap().into_inner())
}

fn writes(count: usize, bytes: usize) -> v1::SessionRequest {
    let write = Some(v1::request::Call::Write(write("b", bytes)));
    v1::SessionRequest { ping: false, ..batch(std::iter::repeat_n(write, count)) }
}

#[tokio::test]
async fn a_session_of_large_writes_and_large_reads_is_answered() {
    let cluster = TestCluster::start().await;
    connect(&cluster).await.write(write("a", 20_000)).await.unwrap();
    let (sender, mut replies) = open_session(cluster.address(3)).await;
    let reads = batch([Some(v1::request::Call::Read(read("a")))].into_iter());
    let mut messages = [reads, writes(1, 20_000)].into_iter().cycle();
    let (mut answered, mut room) = (0, 16);
    while answered < 400 {
        messages.by_ref().take(room).for_each(|message| sender.send(message).unwrap());
        let reply = timeout(LONG, replies.message()).await.expect("the session goes on");
        room = reply.unwrap().unwrap().responses.len();
        answered += room;
    }
}

#[tokio::test]
async fn a_session_answers_its_open_calls_before_it_ends_with_an_error() {
    // With 1,000 writes in progress there is no memory for a large message. Nor may any message
    // have more than 4,000 requests.
    for (open, last, code) in
        [(1_000, writes(1, 900 << 10), Code::Overloaded), (1, writes(5_000, 1), Code::Invalid)]
    {
        let (hold, mut held) = mpsc::unbounded_channel();
        let (address, _) = serve_stub(move |job| drop(hold.send(job)), 4 << 20).await;
        let ((sender, mut replies), mut running) = (open_session(&address).await, Vec::new());
        sender.send(writes(open, 1)).unwrap();
        while running.len() < open {
            running.extend(held.recv().await);
        }
        sender.send(last).unwrap();
        let early = timeout(Duration::from_secs(2), replies.message()).await;
        assert!(early.is_err(), "while its writes ran, it got {early:?}");

        for job in running {
            let GatewayJob::Call(_, caller) = job else { continue };
            caller.send(Err(Error::new(Code::Unknown, "it took too long")));
        }
        let mut answered = 0;
        let ending = loop {
            match timeout(LONG, replies.message()).await.unwrap() {
                Ok(message) => answered += message.unwrap().responses.len(),
                Err(status) => break error_from_status(&status).code,
            }
        };
        assert_eq!((answered, ending, held.len()), (open, code, 0));
    }
}

#[tokio::test]
async fn an_idle_session_is_not_charged_for_its_earlier_messages() {
    let (address, _) = serve_stub(drop::<GatewayJob>, 4 << 20).await;
    let mut idle = Vec::new();
    for _ in 0..8 {
        let (sender, mut replies) = open_session(&address).await;
        sender.send(writes(1, 500 << 10)).unwrap();
        let reply = replies.message().await.unwrap().unwrap().responses.remove(0).reply;
        assert!(matches!(reply, Some(Reply::Error(it)) if it.code() == v1::Code::Unknown));
        idle.push((sender, replies));
    }
}
