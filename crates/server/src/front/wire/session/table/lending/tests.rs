use std::collections::{BTreeSet, HashSet};
use std::future::poll_fn;
use std::thread;

use meridian_api::frames::{self, Deframer};
use meridian_model::api::{Call, CallRequest, Error};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, ClusterId, limits};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use super::*;
use crate::front::{Authenticator, FrontEnd, GatewayJob, routes, serve};

const CALLS: u64 = 3_000;

/// Makes [`CALLS`] calls on one session, of which a few are very large, and checks that each is
/// answered once.
async fn client(address: std::net::SocketAddr) {
    let mut socket = TcpStream::connect(address).await.unwrap();
    meridian_harness::upgrade(&mut socket, "").await;
    let (mut reader, mut writer) = socket.split();
    let send = async {
        for tag in 1..=CALLS {
            let recipe = "x".repeat(if tag % 500 == 0 { 300 << 10 } else { 1 });
            let (call, timeout, mut frame) = (Call::Import { recipe }, limits::TIMEOUT, Vec::new());
            let request = CallRequest { call, bookmark: None, timeout };
            frames::put_request(tag, &request, timeout, &mut frame).unwrap();
            writer.write_all(&frame).await?;
        }
        writer.shutdown().await
    };
    let (mut received, mut tags) = (Vec::new(), BTreeSet::new());
    tokio::try_join!(send, reader.read_to_end(&mut received)).unwrap();
    let note = |tag, body: &[u8]| {
        assert_eq!(frames::read_answer(body).unwrap_err().message, "it reached the gateway");
        tags.insert(tag)
    };
    assert!(Deframer::default().feed(&received, usize::MAX, note).unwrap());
    assert_eq!(tags, (1..=CALLS).collect());
}

type Inbox = mpsc::UnboundedReceiver<(thread::ThreadId, GatewayJob)>;

/// So many tables, the jobs of those that are lent, the sessions that arrive, and where they do.
async fn listen(
    tables: usize,
) -> (SessionTables, Inbox, mpsc::UnboundedReceiver<NewSession>, std::net::SocketAddr) {
    let (submit, inbox) = mpsc::unbounded_channel();
    let service = Arc::new(move |job| drop(submit.send((thread::current().id(), job))));
    let tables = SessionTables::new(tables, service.clone()).unwrap();
    let (hand_over, arrivals) = mpsc::unbounded_channel();
    let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 1)).unwrap();
    let front = FrontEnd::new(cluster.into(), service, move |it| drop(hand_over.send(it)), 1 << 30);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(listener, routes(front), Authenticator::plain(""), 100));
    (tables, inbox, arrivals, address)
}

#[tokio::test]
async fn a_lent_table_reads_only_one_turn_ahead_of_a_gateway_that_is_slow() {
    const SESSIONS: usize = 64;
    const EACH: usize = 100;
    let (mut tables, mut inbox, mut arrivals, address) = listen(1).await;
    let (timeout, mut calls, mut sockets) = (limits::TIMEOUT, Vec::new(), Vec::new());
    let request = CallRequest { call: Call::Stamp, bookmark: None, timeout };
    (1..=EACH)
        .for_each(|tag| frames::put_request(tag as u64, &request, timeout, &mut calls).unwrap());
    for _ in 0..SESSIONS {
        let mut socket = TcpStream::connect(address).await.unwrap();
        meridian_harness::upgrade(&mut socket, "").await;
        socket.write_all(&calls).await.unwrap();
        tables.add(arrivals.recv().await.unwrap());
        sockets.push(socket);
    }
    tables.lend(1, |_| Handle::current());
    let mut jobs = Vec::new();
    while jobs.len() < SESSIONS * EACH {
        tables.receive(&mut |_| unreachable!("the table is lent"));
        inbox.recv_many(&mut jobs, 1).await;
        for _ in 0..100 {
            tokio::task::yield_now().await;
        }
        let waiting = inbox.len();
        assert!(waiting < CALLS_PER_TURN + EACH, "{waiting} calls wait for one turn");
        jobs.extend(std::iter::from_fn(|| inbox.try_recv().ok()));
    }
}

#[tokio::test]
async fn every_call_is_answered_once_while_its_table_is_lent_and_called_back() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let helper = runtime.handle().clone();
    thread::spawn(move || runtime.block_on(std::future::pending::<()>()));

    let (mut tables, mut inbox, mut arrivals, address) = listen(2).await;

    // Each call is answered in the turn after the one that read it.
    let (mut jobs, mut readers, mut answered) = (Vec::new(), HashSet::new(), 0);
    let gateway = async {
        loop {
            for (reader, job) in std::mem::take(&mut jobs) {
                let GatewayJob::Call(_, responder) = job else { continue };
                tables.answer(responder, Err(Error::invalid("it reached the gateway")));
                readers.insert(reader);
                answered += 1;
            }
            tables.receive(&mut |job| jobs.push((thread::current().id(), job)));
            tables.send();
            tables.lend(answered / 500 % 3, |_| helper.clone());
            let is_behind = tables.is_behind() || !jobs.is_empty();
            tokio::select! {
                Some(session) = arrivals.recv() => tables.add(session),
                _ = inbox.recv_many(&mut jobs, 100) => {}
                () = poll_fn(|context| tables.poll_news(context)) => {}
                () = tokio::task::yield_now(), if is_behind => {}
            }
        }
    };
    let clients = futures_util::future::join_all([address; 4].map(client));
    tokio::select! {
        () = gateway => {}
        _ = clients => {}
    }
    assert_eq!(readers.len(), 2, "both threads have read calls");
}
