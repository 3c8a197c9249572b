//! A session on an upgraded connection, from a client that keeps to none of the limits.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_api::frames::{self, Deframer, PING};
use meridian_api::proto::SESSION_REQUESTS;
use meridian_harness::{GatewayBehaviour, TestCluster, serve_stub, upgrade, write};
use meridian_model::api::{Call, CallRequest, CallResponse, Code, Reply};
use meridian_model::shedding::Level;
use meridian_model::{Bookmark, ClusterId, Position, limits};
use meridian_server::front::GatewayJob;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// Sends all this, closes its side, and gives what each tag was answered with.
async fn session(address: &str, frames: &[u8]) -> BTreeMap<u64, Vec<Option<Code>>> {
    let mut socket = TcpStream::connect(address).await.unwrap();
    upgrade(&mut socket, "").await;
    let mut received = Vec::new();
    let (mut reader, mut writer) = socket.split();
    let send = async { writer.write_all(frames).await.and(writer.shutdown().await) };
    tokio::try_join!(send, reader.read_to_end(&mut received)).unwrap();

    let mut answers = BTreeMap::<u64, Vec<_>>::new();
    let take = |tag, body: &[u8]| {
        let error = if tag == PING { None } else { frames::read_answer(body).err() };
        answers.entry(tag).or_default().push(error.map(|error| error.code));
        true
    };
    Deframer::default().feed(&received, usize::MAX, take).unwrap();
    answers
}

#[tokio::test]
async fn a_session_has_bounded_calls_in_progress_and_answers_each_once() {
    const WRITES: u64 = 4_000;
    let write = CallRequest { call: write(), bookmark: None, timeout: limits::TIMEOUT };
    let mut sent = Vec::new();
    (1..=WRITES)
        .for_each(|tag| frames::put_request(tag, &write, write.timeout, &mut sent).unwrap());
    // A body of one byte that is no request; then a ping, to show that the session goes on.
    sent.extend([&1_u32.to_le_bytes()[..], &(WRITES + 1).to_le_bytes(), &[255]].concat());
    frames::put_ping(&mut sent);

    let cluster = TestCluster::start().await;
    cluster.set([3], GatewayBehaviour::Slow);
    let (answers, ()) = tokio::join!(session(cluster.address(3), &sent), async {
        cluster.until(|state| state.held.len() >= SESSION_REQUESTS).await;
        assert_eq!(cluster.state().held.len(), SESSION_REQUESTS);
        cluster.set([3], GatewayBehaviour::Healthy);
        cluster.release();
    });
    let due = (PING..=WRITES + 1).map(|tag| (tag, vec![(tag > WRITES).then_some(Code::Invalid)]));
    assert_eq!(answers, due.collect());
}

#[tokio::test]
async fn a_frame_that_there_is_no_memory_for_is_refused_and_the_session_goes_on() {
    // The gateway keeps the first 200 calls, and drops the others.
    let kept = std::sync::Mutex::new(Vec::new());
    let (full, is_full) = tokio::sync::watch::channel(false);
    let gateway = move |job: GatewayJob| match &mut *kept.lock().unwrap() {
        kept if kept.len() < 200 => {
            kept.push(job);
            full.send_replace(kept.len() == 200);
        }
        _ => drop(job),
    };
    let (address, _) = serve_stub(gateway, 1 << 20).await;
    let put = |tag, call, sent: &mut _| {
        frames::put_request(tag, &meridian_harness::request(call), limits::TIMEOUT, sent).unwrap();
    };
    let (mut other, mut sent) = (TcpStream::connect(&address).await.unwrap(), Vec::new());
    upgrade(&mut other, "").await;
    (1..=200).for_each(|tag| put(tag, write(), &mut sent));
    other.write_all(&std::mem::take(&mut sent)).await.unwrap();
    is_full.clone().wait_for(|it| *it).await.unwrap();

    put(1, Call::Import { recipe: "x".repeat(300 << 10) }, &mut sent);
    put(2, write(), &mut sent);
    let due = [(1, vec![Some(Code::Overloaded)]), (2, vec![Some(Code::Unknown)])];
    assert_eq!(session(&address, &sent).await, due.into());
}

#[tokio::test]
async fn a_client_that_never_pings_gets_no_pong() {
    let (cluster, request, mut sent) =
        (TestCluster::start().await, meridian_harness::request(write()), Vec::new());
    frames::put_request(1, &request, request.timeout, &mut sent).unwrap();
    let mut socket = TcpStream::connect(cluster.address(0)).await.unwrap();
    upgrade(&mut socket, "").await;
    for piece in sent.chunks(sent.len() / 4) {
        socket.write_all(piece).await.unwrap();
        tokio::time::sleep(Duration::from_millis(150)).await;
    }
    let (_length, tag) = (socket.read_u32_le().await.unwrap(), socket.read_u64_le().await.unwrap());
    assert_eq!(tag, 1);
}

/// Decoding a flood would take the time that its refusal is meant to save.
#[tokio::test]
async fn a_session_that_ignores_its_level_is_refused_before_its_requests_are_decoded() {
    const CALLS: u64 = 500;
    let mut sent = Vec::new();
    for tag in 1..=CALLS {
        // A `write` whose one byte is no protobuf.
        sent.extend([&3_u32.to_le_bytes()[..], &tag.to_le_bytes(), &[2 << 3 | 2, 1, 255]].concat());
    }
    let cluster = TestCluster::start().await;
    for (shed, code) in [(1_000, Code::Overloaded), (0, Code::Invalid)] {
        cluster.state().level = Some(Level([shed, 0, 0]));
        let answers = session(cluster.address(3), &sent).await;
        assert_eq!(answers, (1..=CALLS).map(|tag| (tag, vec![Some(code)])).collect());
    }
}

/// Or a few dozen sessions could keep the node's roles from their thread for a second.
#[test]
fn a_large_answer_is_encoded_on_another_thread_while_pings_are_answered() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let (release, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        let gateway = |job| match job {
            GatewayJob::Ping(ping) => ping.answer(),
            GatewayJob::Call(_, caller) => {
                let (position, entities) = (Position(1), vec!["k".repeat(1 << 20).into()]);
                let reply = Reply::Search {
                    position,
                    entities,
                    next_page: None,
                    values: None,
                    count: None,
                };
                let bookmark = Bookmark::at(ClusterId(1), position);
                caller.send(Ok(CallResponse { reply, bookmark, stamp: None, redacted: false }));
            }
        };
        let mut socket = TcpStream::connect(serve_stub(gateway, 64 << 20).await.0).await.unwrap();
        upgrade(&mut socket, "").await;
        let (request, mut sent) = (meridian_harness::request(write()), Vec::new());
        frames::put_request(1, &request, request.timeout, &mut sent).unwrap();
        for _ in 0..3 {
            frames::put_ping(&mut sent);
            socket.write_all(&std::mem::take(&mut sent)).await.unwrap();
            let header = (socket.read_u32_le().await.unwrap(), socket.read_u64_le().await.unwrap());
            assert_eq!(header, (0, PING), "the answer was encoded on the node's thread");
        }
        // A client that has closed its side is still owed the answer.
        socket.shutdown().await.unwrap();
        drop(release);
        let mut answer = Vec::new();
        socket.read_to_end(&mut answer).await.unwrap();
        assert!(frames::read_answer(&answer[12..]).is_ok());
    });
}

#[test]
fn a_large_request_is_decoded_on_another_thread_and_keeps_its_place_in_its_session() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let (release, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        let (started, mut lengths) = tokio::sync::mpsc::unbounded_channel();
        let gateway = move |job| match job {
            GatewayJob::Ping(ping) => ping.answer(),
            GatewayJob::Call(CallRequest { call: Call::Import { recipe }, .. }, _) => {
                started.send(recipe.len()).unwrap();
            }
            GatewayJob::Call(..) => {}
        };
        let (address, _) = serve_stub(gateway, 64 << 20).await;
        let (mut socket, mut sent) = (TcpStream::connect(&address).await.unwrap(), Vec::new());
        upgrade(&mut socket, "").await;
        for (tag, length) in [(1, 300 << 10), (2, 1)] {
            let request = meridian_harness::request(Call::Import { recipe: "x".repeat(length) });
            frames::put_request(tag, &request, request.timeout, &mut sent).unwrap();
        }
        socket.write_all(&sent).await.unwrap();

        // The gateway has a turn for each of these, and so has read all of the large request.
        let mut ping = Vec::new();
        frames::put_ping(&mut ping);
        for _ in 0..50 {
            assert_eq!(session(&address, &ping).await, [(PING, vec![None])].into());
        }
        assert!(lengths.is_empty(), "the request was decoded on the node's thread");
        drop(release);
        assert_eq!([lengths.recv().await, lengths.recv().await], [Some(300 << 10), Some(1)]);
    });
}

#[tokio::test]
async fn a_session_ends_with_its_connections_task_though_a_call_is_in_progress() {
    let (hold, mut held) = tokio::sync::mpsc::unbounded_channel();
    let (address, server) = serve_stub(move |job| drop(hold.send(job)), 64 << 20).await;
    let (mut socket, mut sent) = (TcpStream::connect(&address).await.unwrap(), Vec::new());
    upgrade(&mut socket, "").await;
    frames::put_request(1, &meridian_harness::request(write()), limits::TIMEOUT, &mut sent)
        .unwrap();
    socket.write_all(&sent).await.unwrap();
    let Some(GatewayJob::Call(_, caller)) = held.recv().await else { panic!("no call came") };
    server.abort();
    assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
    let has_gone = async {
        while !caller.has_gone() {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(limits::TIMEOUT, has_gone).await.unwrap();
}
