use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use meridian_api::trust::{Authority, Quota, Rights, Secrets, unix_seconds};
use meridian_model::cluster::{ClusterFile, NodeConfig};
use meridian_model::{ClusterId, Lane, Region};
use meridian_protocol::{AdminCommand, Input, SeedMessage};
use proptest::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::frame::FrameBuilder;
use super::hello::Hello;
use super::*;
use crate::inbox::InboxItem;

const A: Peer = Peer::Hub { region: Region(0), lane: Lane(0) };
const B: Peer = Peer::Hub { region: Region(0), lane: Lane(1) };
const C: Peer = Peer::Hub { region: Region(0), lane: Lane(2) };
const LONG: Duration = Duration::from_secs(20);
const POOL: usize = 48 << 20;

/// The node of this index in a cluster where B's node is at `address`.
fn node(index: usize, id: i64, address: &str) -> Arc<Transport> {
    // With one core, everything that the node sends waits for the test's own thread, as it would
    // for a role's.
    let cluster = cluster(|file| {
        (file.id, file.nodes[0].cores, file.nodes[1].peer) =
            (ClusterId(id), Some(1), address.into());
    });
    host(&cluster, index, None)
}

/// One region of three nodes, as `edit` leaves it.
fn cluster(edit: impl FnOnce(&mut ClusterFile)) -> Arc<Cluster> {
    let mut file = ClusterFile::example(ClusterId(1), &["east"], 3, 1);
    edit(&mut file);
    Arc::new(Cluster::new(file).unwrap())
}

fn host(cluster: &Arc<Cluster>, index: usize, keyring: Option<Arc<Keyring>>) -> Arc<Transport> {
    let (inbox, handshakes) = (64 << 20, 1_024);
    let queues = QueueLimits {
        inbox,
        sending: POOL,
        receiving: POOL,
        calls: 0,
        clients: 0,
        streams: 0,
        handshakes,
    };
    Transport::new(Arc::clone(cluster), index, keyring, queues, &Metrics::default())
}

/// A cluster whose nodes are all at `address`.
fn secured(address: &str) -> (Arc<Cluster>, Secrets, tempfile::TempDir) {
    let place = |node: &mut NodeConfig| (node.peer, node.api) = (address.into(), address.into());
    let cluster = cluster(|file| file.nodes.iter_mut().for_each(place));
    let dir = tempfile::tempdir().unwrap();
    let secrets = Secrets::at(dir.path());
    Authority::create(&cluster, &secrets).unwrap();
    (cluster, secrets, dir)
}

async fn bind() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

async fn start_b() -> (Arc<Transport>, String) {
    let (listener, address) = bind().await;
    let b = node(1, 1, &address);
    tokio::spawn(Arc::clone(&b).listen(listener, Handle::current()));
    (b, address)
}

fn numbered(chunk: u64, bytes: usize) -> Message {
    let data = Bytes::from(vec![chunk as u8; bytes]);
    Message::Seeding(SeedMessage::Chunk { transfer: 0, chunk, data, last: false })
}

async fn receive(b: &Transport, count: usize) -> Vec<Message> {
    let mut items = Vec::new();
    while items.len() < count {
        timeout(LONG, b.local.layout.load().inboxes[&B].arrival())
            .await
            .expect("a message arrives");
        let mut more = Vec::new();
        b.local.layout.load().inboxes[&B].take(&mut more);
        items.extend(more.into_iter().filter(|it| matches!(it, InboxItem::Message { .. })));
    }
    let message = |items| match items {
        InboxItem::Message { from: A, message, .. } => message,
        _ => panic!("only A sends"),
    };
    items.into_iter().map(message).collect()
}

/// Sends for ever, ten times in each receipt interval.
async fn chatter(node: &Transport, from: Peer, to: Peer) {
    loop {
        node.send(from, to, Message::Subscribe(Default::default()));
        sleep(connection::RECEIPT_INTERVAL / 10).await;
    }
}

impl Transport {
    /// Its greeting to B's node.
    fn hello(&self) -> Hello {
        self.local.hello_to("east-2", Channel::default())
    }
}

/// Connects, sends `opening`, and reads the hello that comes back.
async fn greet(address: &str, opening: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(opening).await.unwrap();
    Hello::read(&mut stream).await.expect("it is answered");
    stream
}

/// A frame with one message.
fn frame_of(from: Peer, to: Peer, message: &Message) -> Vec<u8> {
    let mut frame = FrameBuilder::new();
    frame.push(&Payload::Roles { from, to, log: None, message: message.clone() });
    frame.seal()
}

#[tokio::test]
async fn messages_of_every_size_arrive_in_order_and_share_frames() {
    let (b, address) = start_b().await;
    let a = node(0, 1, &address);
    let sent: Vec<_> =
        (0..1_000).map(|n| numbered(n, if n == 500 { 20 << 20 } else { 9 })).collect();
    sent.iter().for_each(|message| a.send(A, B, message.clone()));
    assert!(receive(&b, sent.len()).await == sent);
    assert!(a.local.traffic.sent_frames.get() < 10);
}

/// A's node, in the east of three regions, and the hubs of the west that dial it.
struct Dialled {
    east: Arc<Transport>,
    address: String,
}

impl Dialled {
    async fn start() -> Self {
        let (listener, address) = bind().await;
        let mut file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 1);
        file.nodes.iter_mut().for_each(|node| node.peer.clone_from(&address));
        let east = host(&Arc::new(Cluster::new(file).unwrap()), 0, None);
        tokio::spawn(Arc::clone(&east).listen(listener, Handle::current()));
        Self { east, address }
    }

    async fn connect(&self, lane: u8, process: u64) -> (Peer, TcpStream) {
        let (hub, local) = (Peer::Hub { region: Region(2), lane: Lane(lane) }, &self.east.local);
        let from = local.name(local.cluster().host(hub).unwrap());
        let hello = Hello { from, process, ..local.hello_to("east-1", Channel::default()) };
        let mut connection = (hub, greet(&self.address, &hello.to_bytes()).await);
        assert!(self.delivers(&mut connection).await);
        connection
    }

    /// Otherwise the connection is closed.
    async fn delivers(&self, (hub, stream): &mut (Peer, TcpStream)) -> bool {
        let _closed = stream.write_all(&frame_of(*hub, A, &numbered(0, 9))).await;
        let (inbox, mut items) = (self.east.local.layout.load().inboxes[&A].clone(), Vec::new());
        let arrives = async {
            while !items.drain(..).any(|it| matches!(it, InboxItem::Message { .. })) {
                timeout(LONG, inbox.arrival()).await.expect("a message arrives");
                inbox.take(&mut items);
            }
        };
        tokio::select! {
            () = arrives => true,
            _ = async { stream.read_to_end(&mut Vec::new()).await } => false,
        }
    }
}

#[tokio::test]
async fn what_a_region_sent_before_it_started_again_is_not_delivered_afterwards() {
    let east = Dialled::start().await;
    let (mut restarted, mut silent) = (east.connect(0, 1).await, east.connect(1, 2).await);
    sleep(connection::RECEIPT_INTERVAL).await;
    let mut successor = east.connect(0, 3).await;
    assert!(!east.delivers(&mut restarted).await, "its earlier process was heard");
    assert!(!east.delivers(&mut silent).await, "its silent neighbour was heard");

    // One that does run on dials again, and cuts nobody off.
    let _replaced = east.connect(0, 1).await;
    assert!(east.delivers(&mut successor).await);
}

#[tokio::test]
async fn a_role_is_told_of_a_lost_connection_after_its_last_message() {
    let (b, address) = start_b().await;
    let mut stream = greet(&address, &node(0, 1, &address).hello().to_bytes()).await;
    stream.write_all(&frame_of(A, B, &numbered(0, 9))).await.unwrap();
    drop(stream);
    let (inbox, mut items) = (Arc::clone(&b.local.layout.load().inboxes[&B]), Vec::new());
    while !items.iter().any(|it| matches!(it, InboxItem::Input(Input::Disconnected(A)))) {
        timeout(LONG, inbox.arrival()).await.expect("the notice arrives");
        let mut more = Vec::new();
        inbox.take(&mut more);
        items.extend(more);
    }
    assert!(matches!(items[0], InboxItem::Message { from: A, .. }));
}

/// Sends to B until A has been told twice that B has stopped.
async fn learn_twice_that_b_has_stopped(address: &str) {
    let a = node(0, 1, address);
    let inbox = Arc::clone(&a.local.layout.load().inboxes[&A]);
    let learn = async {
        for _ in 0..2 {
            inbox.arrival().await;
            let mut items = Vec::new();
            inbox.take(&mut items);
            let InboxItem::Input(Input::Admin(command)) = &items[0] else { panic!("no command") };
            assert_eq!(*command, AdminCommand::HasStopped(Lane(1)));
        }
    };
    tokio::select! {
        () = chatter(&a, A, B) => {}
        learnt = timeout(LONG, learn) => learnt.expect("each refusal is reported"),
    }
}

#[tokio::test]
async fn a_replica_is_told_of_each_dial_that_a_members_machine_refuses() {
    let not_listening = TcpSocket::new_v4().unwrap();
    not_listening.bind(([127, 0, 0, 1], 0).into()).unwrap();
    learn_twice_that_b_has_stopped(&not_listening.local_addr().unwrap().to_string()).await;
}

#[tokio::test]
async fn a_proxy_that_hangs_up_before_the_hello_has_refused_the_dial() {
    let (proxy, address) = bind().await;
    tokio::spawn(async move { while proxy.accept().await.is_ok() {} });
    learn_twice_that_b_has_stopped(&address).await;
}

#[tokio::test]
async fn a_verdict_overtakes_bulk() {
    let (b, address) = start_b().await;
    let a = node(0, 1, &address);
    (0..30).for_each(|n| a.send(A, B, numbered(n, 1 << 20)));
    a.send(A, B, Message::Subscribe(Default::default()));
    assert_ne!(receive(&b, 31).await.last(), Some(&Message::Subscribe(Default::default())));
}

#[tokio::test]
async fn a_queue_to_an_unresponsive_node_is_bounded_and_then_dropped() {
    let (_unresponsive, address) = bind().await;
    let a = node(0, 1, &address);
    (0..100).for_each(|n| a.send(A, B, numbered(n, 1 << 20)));
    assert!(a.queued_bytes() <= link::QUEUE_BYTES + (2 << 20));
    let forgotten = async {
        while a.queued_bytes() > 0 {
            sleep(link::STALE / 10).await;
        }
    };
    timeout(LONG, forgotten).await.unwrap();
    assert_eq!(a.local.traffic.dropped_messages.get(), 100);
}

#[tokio::test]
async fn a_connection_that_goes_silent_is_replaced() {
    let (b, behind) = start_b().await;
    let (listener, address) = bind().await;
    let silenced = Arc::new(tokio::sync::Notify::new());
    let (silence, first) = (Arc::clone(&silenced), Arc::new(AtomicBool::new(true)));
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&behind).await.unwrap();
            let (silence, first) = (Arc::clone(&silence), Arc::clone(&first));
            tokio::spawn(async move {
                tokio::select! {
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                    () = silence.notified(), if first.swap(false, Ordering::Relaxed) => sleep(LONG * 2).await,
                }
            });
        }
    });
    let a = node(0, 1, &address);
    a.send(A, B, Message::Subscribe(Default::default()));
    receive(&b, 1).await;

    silenced.notify_one();
    sleep(connection::RECEIPT_INTERVAL / 10).await;
    tokio::select! {
        () = chatter(&a, A, B) => {}
        _ = receive(&b, 1) => assert_eq!(a.local.traffic.connections.get(), 2),
    }
}

/// Passes bytes to `behind` and back, each `delay` later. A connection takes a round trip to open.
async fn far_away(behind: String, delay: Arc<AtomicU64>) -> String {
    let (listener, address) = bind().await;
    let delay = move || Duration::from_millis(delay.load(Ordering::Relaxed));
    let carry = async |mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: &Delay| {
        let (sent, mut flight) = tokio::sync::mpsc::unbounded_channel();
        let take = async move {
            let mut bytes = Vec::new();
            while let Ok(1..) = from.read_buf(&mut bytes).await {
                let _ = sent.send((Instant::now() + delay(), std::mem::take(&mut bytes)));
            }
        };
        let give = async move {
            while let Some((due, bytes)) = flight.recv().await {
                sleep_until(due).await;
                let _ = to.write_all(&bytes).await;
            }
        };
        tokio::join!(take, give);
    };
    type Delay = dyn Fn() -> Duration + Sync;
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (behind, delay) = (behind.clone(), delay.clone());
            tokio::spawn(async move {
                sleep(2 * delay()).await;
                let (near, far) = (near.into_split(), TcpStream::connect(behind).await.unwrap());
                let far = far.into_split();
                tokio::join!(carry(near.0, far.1, &delay), carry(far.0, near.1, &delay));
            });
        }
    });
    address
}

#[tokio::test]
async fn a_connection_opens_over_a_round_trip_of_two_seconds_and_is_kept() {
    let (b, behind) = start_b().await;
    let a = node(0, 1, &far_away(behind, Arc::new(1_000.into())).await);
    let chatter = async {
        loop {
            a.send(A, B, Message::Subscribe(Default::default()));
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = chatter => {}
        _ = receive(&b, 30) => assert_eq!(a.local.traffic.connections.get(), 1),
    }
}

#[tokio::test]
async fn a_link_that_becomes_slow_loses_nothing() {
    let ((b, behind), delay) = (start_b().await, Arc::new(AtomicU64::new(0)));
    let a = node(0, 1, &far_away(behind, Arc::clone(&delay)).await);
    a.send(A, B, numbered(0, 9));
    receive(&b, 1).await;
    delay.store(1_000, Ordering::Relaxed);
    let sent: Vec<_> = (1..30).map(|n| numbered(n, 9)).collect();
    for message in &sent {
        a.send(A, B, message.clone());
        sleep(Duration::from_millis(100)).await;
    }
    assert!(receive(&b, sent.len()).await == sent);
}

/// A and B, and their listeners, which nothing serves yet.
async fn neighbours() -> ([Arc<Transport>; 2], [TcpListener; 2]) {
    let listeners = [bind().await, bind().await];
    let cluster = cluster(|file| {
        for (node, (_, address)) in file.nodes.iter_mut().zip(&listeners) {
            (node.peer, node.cores) = (address.clone(), Some(1));
        }
    });
    ([0, 1].map(|index| host(&cluster, index, None)), listeners.map(|(listener, _)| listener))
}

async fn next_for(peer: Peer, node: &Transport) {
    timeout(LONG, node.local.layout.load().inboxes[&peer].arrival())
        .await
        .expect("a message arrives");
    node.local.layout.load().inboxes[&peer].take(&mut Vec::new());
}

#[tokio::test]
async fn a_node_shares_a_connection_only_with_the_process_that_it_dialled() {
    let ([a, b], [for_a, for_b]) = neighbours().await;
    tokio::spawn(Arc::clone(&a).listen(for_a, Handle::current()));
    tokio::spawn(Arc::clone(&b).listen(for_b, Handle::current()));
    let ask_as = async |process| {
        let opening = [
            Hello { process, ..a.hello() }.to_bytes(),
            frame_of(A, B, &Message::Subscribe(Default::default())),
        ];
        let stream = greet(&b.local.address(1), &opening.concat()).await;
        next_for(B, &b).await;
        b.send(B, A, Message::Subscribe(Default::default()));
        stream
    };
    // A receipt is an empty frame, and the last thing that the other process of that name is sent.
    let mut impostor = ask_as(a.local.process + 1).await;
    next_for(A, &a).await;
    let mut received = vec![0; FrameBuilder::new().len()];
    impostor.read_exact(&mut received).await.unwrap();
    assert_eq!(received, FrameBuilder::new().seal());

    let mut asker = ask_as(a.local.process).await;
    asker.read_exact(&mut received).await.unwrap();
    assert_ne!(received, FrameBuilder::new().seal());
    assert_eq!(a.local.layout.load().inboxes[&A].depth(), 0);

    // That connection now goes silent, so B must dial again.
    tokio::select! {
        () = chatter(&b, B, A) => {}
        () = next_for(A, &a) => assert_eq!(b.local.traffic.connections.get(), 2),
    }
}

/// Otherwise a node that cannot dial would reach only some roles, and remain their leader.
#[tokio::test]
async fn a_node_that_answers_on_anothers_connection_still_needs_its_own() {
    let ([a, b], [for_a, for_b]) = neighbours().await;
    tokio::spawn(Arc::clone(&b).listen(for_b, Handle::current()));
    a.send(A, B, Message::Subscribe(Default::default()));
    next_for(B, &b).await;

    let greet_and_fall_silent = async {
        let (mut stream, _) = for_a.accept().await.unwrap();
        stream.write_all(&a.hello().to_bytes()).await.unwrap();
        next_for(A, &a).await;
        let _reset = stream.read_to_end(&mut Vec::new()).await;
    };
    tokio::select! {
        () = chatter(&b, B, A) => {}
        hung_up = timeout(LONG, greet_and_fall_silent) => hung_up.unwrap(),
    }
}

#[tokio::test]
async fn a_probe_is_answered_and_delivers_nothing() {
    let (b, address) = start_b().await;
    let opening = [node(0, 1, &address).hello().to_bytes(), FrameBuilder::probe().seal()];
    let mut stream = greet(&address, &opening.concat()).await;
    let mut received = vec![0; frame::RECEIPT_BYTES];
    timeout(LONG, stream.read_exact(&mut received)).await.unwrap().unwrap();
    assert_eq!(
        (received, b.local.layout.load().inboxes[&B].depth()),
        (FrameBuilder::new().seal(), 0)
    );
}

/// Machines are resized one at a time, and each reads the cluster file only when it starts.
#[tokio::test]
async fn nodes_that_disagree_about_their_cores_still_talk() {
    for cores in [[None, None], [Some(1), Some(1)]] {
        let (b, address) = start_b().await;
        let cluster = cluster(|file| {
            file.nodes[1].peer = address;
            [file.nodes[0].cores, file.nodes[1].cores] = cores;
        });
        host(&cluster, 0, None).send(A, B, Message::Subscribe(Default::default()));
        next_for(B, &b).await;
    }
}

#[tokio::test]
async fn a_message_from_or_to_a_role_that_runs_elsewhere_is_dropped_and_the_next_arrives() {
    let (b, address) = start_b().await;
    let frames =
        [(C, B, 1), (A, C, 2), (A, B, 3)].map(|(from, to, n)| frame_of(from, to, &numbered(n, 9)));
    let _open =
        greet(&address, &[node(0, 1, &address).hello().to_bytes(), frames.concat()].concat()).await;
    assert_eq!(receive(&b, 1).await, [numbered(3, 9)]);
}

#[tokio::test]
async fn a_bad_handshake_or_frame_closes_only_its_own_connection() {
    let (b, address) = start_b().await;
    let a = node(0, 1, &address);
    let hello = a.hello();
    let frame = |from, to| frame_of(from, to, &numbered(0, 100));
    let mut flipped = frame(A, B);
    flipped[50] ^= 1;
    let attacks = [
        [b"GET / HTTP/1.1\r\n\r\n".to_vec(), vec![]],
        [node(0, 2, &address).hello().to_bytes(), frame(A, B)],
        [a.local.hello_to("east-3", Channel::default()).to_bytes(), frame(A, B)],
        [Hello { from: "west-1".into(), ..hello.clone() }.to_bytes(), frame(A, B)],
        [hello.to_bytes(), flipped],
        [hello.to_bytes(), vec![0xff; 64]],
    ];
    for attack in attacks {
        let mut stream = TcpStream::connect(&address).await.unwrap();
        stream.write_all(&attack.concat()).await.unwrap();
        let _reset =
            timeout(LONG, stream.read_to_end(&mut Vec::new())).await.expect("it is closed");
    }
    a.send(A, B, Message::Subscribe(Default::default()));
    assert_eq!(receive(&b, 1).await, [Message::Subscribe(Default::default())]);
}

#[tokio::test]
async fn a_peer_that_differs_in_any_format_is_told_our_versions_and_is_not_heard() {
    use meridian_model::Format;
    let (b, address) = start_b().await;
    let a = node(0, 1, &address);
    let formats = [Format::Peer].into_iter().chain(Format::Peer.carries().iter().copied());
    for (at, format) in formats.enumerate() {
        let mut hello = a.hello().to_bytes();
        let (body, checksum) = hello[b"meridian".len() + 2..].split_last_chunk_mut().unwrap();
        body[at] += 1;
        *checksum = crc32c::crc32c(body).to_le_bytes();
        let why = Hello::read(&mut &hello[..]).await.unwrap_err().to_string();
        let named = format!("version {} of the {} format", format.version() + 1, format.name());
        assert!(why.contains(&named), "{why}");

        let mut stream = greet(&address, &hello).await;
        let _reset = stream.write_all(&frame_of(A, B, &numbered(0, 100))).await;
        assert!(timeout(LONG, stream.read_u8()).await.expect("it is closed").is_err());
    }
    a.send(A, B, Message::Subscribe(Default::default()));
    assert_eq!(receive(&b, 1).await, [Message::Subscribe(Default::default())]);
}

#[tokio::test]
async fn all_links_together_are_bounded_and_each_still_takes_a_heartbeat() {
    let (_unresponsive, address) = bind().await;
    let a = node(0, 1, &address);
    for to in [B, C] {
        (0..40).for_each(|n| a.send(A, to, numbered(n, 1 << 20)));
    }
    let (queued, dropped) = (a.queued_bytes(), a.local.traffic.dropped_messages.get());
    assert!((POOL..POOL + (2 << 20)).contains(&queued));
    a.send(A, B, Message::Subscribe(Default::default()));
    assert_eq!(a.local.traffic.dropped_messages.get(), dropped);
}

#[tokio::test]
async fn a_node_that_dials_too_often_loses_its_oldest_connections() {
    let (b, address) = start_b().await;
    let hello = node(0, 1, &address).hello().to_bytes();
    let mut streams = Vec::new();
    for _ in 0..=inbound::most_with_attempts(&b.local, 0) {
        streams.push(greet(&address, &hello).await);
    }
    let _reset = timeout(LONG, streams[0].read_u8()).await.expect("the oldest is closed");
    streams[1].write_all(&frame_of(A, B, &Message::Subscribe(Default::default()))).await.unwrap();
    assert_eq!(receive(&b, 1).await, [Message::Subscribe(Default::default())]);
}

#[tokio::test]
async fn a_large_frame_waits_for_others_to_end_and_a_small_one_does_not() {
    let pool = BufferPool::new(4 << 20);
    let begun = |length: u32| {
        let mut input = read_buffer::ReadBuffer::default();
        input.buffer.extend(length.to_le_bytes());
        input
    };
    let has_room = |input: &mut read_buffer::ReadBuffer| {
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        std::pin::pin!(input.make_room(&pool)).poll(&mut context).is_ready()
    };
    let mut large = [(); 3].map(|()| begun(2_000_000));
    assert_eq!(large.each_mut().map(has_room), [true, true, false]);
    assert!(has_room(&mut begun(1_000)));
    large[0].buffer.clear();
    assert!(has_room(&mut large[0]) && has_room(&mut large[2]));
}

proptest! {
    #[test]
    fn no_frame_with_a_good_checksum_panics(body in prop::collection::vec(0..24u8, 0..64)) {
        let length = (body.len() as u32).to_le_bytes();
        let body = [&[meridian_model::Format::Peer.version()][..], &length, &body].concat();
        let header = [body.len() as u32, crc32c::crc32c(&body)].map(u32::to_le_bytes).concat();
        let opened = frame::open(&[header, body].concat(), &mut Vec::new());
        prop_assert_ne!(opened, Ok(None));
    }
}

#[tokio::test]
async fn in_a_secured_cluster_a_node_speaks_only_as_its_certificate_says() {
    let (listener, address) = bind().await;
    let (cluster, secrets, _dir) = secured(&address);
    let keyring = |name| Keyring::open(secrets.clone(), cluster.id(), name).unwrap();
    let (a, b) =
        (host(&cluster, 0, Some(keyring("east-1"))), host(&cluster, 1, Some(keyring("east-2"))));
    tokio::spawn(Arc::clone(&b).listen(listener, Handle::current()));

    let as_a = [a.hello().to_bytes(), frame_of(A, B, &numbered(0, 100))].concat();
    // C has a certificate, and poses as A from the start, or only once it is inside.
    for (claim, has_certificate) in [(0, false), (0, true), (2, true)] {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        socket.write_all(&host(&cluster, claim, None).hello().to_bytes()).await.unwrap();
        let mut stream = match has_certificate.then(|| keyring("east-3")) {
            Some(keyring) => keyring.dial_node("east-2", socket).await.unwrap(),
            None => socket.into(),
        };
        let _reset = stream.write_all(&as_a).await;
        let _reset =
            timeout(LONG, stream.read_to_end(&mut Vec::new())).await.expect("it is closed");
    }
    let sent: Vec<_> = (1..100).map(|n| numbered(n, if n == 99 { 20 << 20 } else { 9 })).collect();
    sent.iter().for_each(|message| a.send(A, B, message.clone()));
    assert!(receive(&b, sent.len()).await == sent);
}

/// One listener stands for all six nodes abroad. It is silent at first, as a tunnel's near end is in a cut.
#[tokio::test]
async fn the_links_to_nodes_that_are_out_of_reach_share_their_dials_and_all_return_together() {
    let (listener, address) = bind().await;
    let mut file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 3);
    file.nodes.iter_mut().for_each(|node| node.peer.clone_from(&address));
    let (east, began) = (host(&Arc::new(Cluster::new(file).unwrap()), 0, None), Instant::now());
    east.dial_ahead();
    let (links, mut open) = (east.links().len(), Vec::new());
    let accept = async || timeout(LONG, listener.accept()).await.expect("it dials").unwrap().0;
    while open.len() < links + 6 + 20 {
        open.push(accept().await);
    }
    let intervals = began.elapsed().div_duration_f64(dial::DIAL_INTERVAL);
    assert!(intervals >= 7.0, "{} dials for {links} links in {intervals} intervals", open.len());

    let answer = async {
        loop {
            let mut stream = accept().await;
            let Ok(Hello { config_hash, from, to, channel, .. }) = Hello::read(&mut stream).await
            else {
                continue;
            };
            let channel = channel.reversed();
            let ours = Hello { config_hash, from: to, to: from, process: 1, channel };
            let _closed = stream.write_all(&ours.to_bytes()).await;
            open.push(stream);
        }
    };
    let all_return = async {
        while east.local.traffic.connections.get() < links as u64 {
            sleep(dial::DIAL_INTERVAL / 10).await;
        }
    };
    tokio::select! {
        () = answer => {}
        returned = timeout(LONG, all_return) => returned.expect("every link has a connection"),
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn no_connection_uses_bbr() {
    let (_listener, address) = bind().await;
    let stream = TcpStream::connect(address).await.unwrap();
    // A kernel that refuses this would not have chosen it either.
    let _ = socket2::SockRef::from(&stream).set_tcp_congestion(b"bbr");
    socket::tune(&stream).unwrap();
    assert!(!socket2::SockRef::from(&stream).tcp_congestion().unwrap().starts_with(b"bbr"));
}

#[tokio::test]
async fn another_regions_replicas_are_dialled_before_there_is_anything_to_say() {
    let (listener, address) = bind().await;
    let mut file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 1, 1);
    file.nodes[1].peer = address;
    host(&Arc::new(Cluster::new(file).unwrap()), 0, None).dial_ahead();
    let mut channels = std::collections::BTreeSet::new();
    while channels.len() < 2 {
        let (mut stream, _) = timeout(LONG, listener.accept()).await.expect("it dials").unwrap();
        channels.extend(Hello::read(&mut stream).await.ok().map(|hello| hello.channel.is_bulk));
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn strangers_who_say_nothing_keep_no_node_out() {
    let (listener, address) = bind().await;
    let mut b = node(1, 1, &address);
    Arc::get_mut(&mut b).unwrap().handshakes = 4;
    tokio::spawn(Arc::clone(&b).listen(listener, Handle::current()));
    // Had these to time out four at a time, they would take most of a minute.
    let _flood = meridian_harness::flood(&address, 100).await;
    let a = node(0, 1, &address);
    tokio::select! {
        () = chatter(&a, A, B) => {}
        _ = receive(&b, 1) => {}
    }
}

#[tokio::test]
async fn a_token_expires_by_the_date_of_most_nodes_though_this_one_is_behind() {
    let (listener, address) = bind().await;
    let (cluster, secrets, _dir) = secured(&address);
    let keyring = |name| Keyring::open(secrets.clone(), cluster.id(), name).unwrap();
    let (ours, hour) = (keyring("east-2"), Duration::from_secs(3_600));
    let b = host(&cluster, 1, Some(Arc::clone(&ours)));
    tokio::spawn(Arc::clone(&b).listen(listener, Handle::current()));
    tokio::spawn(Arc::clone(&b).compare_dates());
    let authority = Authority::open(&cluster, &secrets).unwrap();
    let token = authority.token("a", Rights::default(), Quota::default(), SystemTime::now() + hour);
    let token = ours.check(token.unwrap()).unwrap();

    let mut ahead = Vec::new();
    for (index, name) in [(0, "east-1"), (2, "east-3")] {
        let hello = host(&cluster, index, None).hello().to_bytes();
        let mut socket = TcpStream::connect(&address).await.unwrap();
        socket.write_all(&hello).await.unwrap();
        let mut stream = keyring(name).dial_node("east-2", socket).await.unwrap();
        stream.write_all(&hello).await.unwrap();
        ahead.push(stream);
        let enough = if ahead.len() == 1 { Duration::from_millis(2_500) } else { LONG };
        let began = Instant::now();
        while ours.confirm(&token).is_ok() && began.elapsed() < enough {
            for stream in &mut ahead {
                let frame = FrameBuilder::new().dated(unix_seconds(SystemTime::now() + 2 * hour));
                stream.write_all(&frame.seal()).await.unwrap();
                stream.flush().await.unwrap();
            }
            sleep(Duration::from_millis(50)).await;
        }
        assert_eq!(ours.confirm(&token).is_ok(), ahead.len() == 1, "with {} ahead", ahead.len());
    }
}

/// The nodes name no number of cores, so every role has a thread of its own to move to.
#[tokio::test]
async fn a_workers_roles_share_one_link_and_one_that_moves_is_answered_on_its_own_thread() {
    let listeners = [bind().await, bind().await];
    let cluster = cluster(|file| {
        file.nodes.iter_mut().zip(&listeners).for_each(|(node, it)| node.peer = it.1.clone());
    });
    let [a, b] = [0, 1].map(|index| host(&cluster, index, None));
    for (node, (listener, _)) in [&a, &b].into_iter().zip(listeners) {
        tokio::spawn(Arc::clone(node).listen(listener, Handle::current()));
    }
    let workers = |node| cluster.hosted_by(node).filter(|it| !matches!(it, Peer::Hub { .. }));
    for (from, to) in workers(0).flat_map(|from| workers(1).map(move |to| (from, to))) {
        a.send(from, to, Message::Subscribe(Default::default()));
        next_for(to, &b).await;
    }
    assert_eq!(a.links().len(), 1);

    let (gateway, peer) =
        (Peer::Gateway { region: Region(0), number: 0 }, workers(1).next().unwrap());
    for (is_apart, thread) in [(true, Executor::MAIN), (false, Executor::Stripes(0))] {
        a.local.layout.load().placement(gateway).unwrap().set_apart(is_apart);
        a.send(gateway, peer, Message::Subscribe(Default::default()));
        next_for(peer, &b).await;
        assert_eq!(b.local.layout.load().locate(gateway), Some((0, thread)));
        b.send(peer, gateway, Message::Subscribe(Default::default()));
        next_for(gateway, &a).await;
    }
}
