//! What the tests of the front end, the client and the command line run against.
//!
//! One real node gives every answer. Callers reach it through nine real front ends, which pass for
//! the gateways of three regions. Behind each is an interposer, with which a test can delay a
//! call, lose its answer or script another.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this crate does IO")]

mod node;
mod stub;

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use meridian_model::api::{Ack, At, Call, CallRequest, CallResponse, Code, Error, Reply};
use meridian_model::cluster::{Change, ClusterFile};
use meridian_model::query::ChangeEvent;
use meridian_model::shedding::{CallFamily, Level};
use meridian_model::{Bookmark, Cluster, ClusterId, Key, Position, Region, Selection, ValueRef};
use meridian_server::front::{self, Authenticator, ClientPing, GatewayJob, Responder};
use meridian_stores::Recipes;
use node::{TIMEOUT, TestNode};
pub use stub::{flood, read_head, serve_stub, upgrade, upgrade_request};
use tokio::net::TcpSocket;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// Gateways 0 to 2 are in `east`, 3 to 5 in `central`, and 6 to 8 in `west`. The node is in `east`.
pub const EAST: Range<usize> = 0..3;
const GATEWAYS: usize = 9;
const ID: ClusterId = ClusterId(7);

#[derive(Clone, Debug, Default, PartialEq)]
pub enum GatewayBehaviour {
    #[default]
    Healthy,
    /// Answers nothing, and runs nothing.
    Paused,
    /// Runs the next call, loses its answer, and pauses.
    PausesAfterRunning,
    /// Answers pings, and holds calls until [`TestCluster::release`].
    Slow,
    /// Holds pings and calls until [`TestCluster::thaw`].
    Frozen,
    Refusing(Error),
    /// Gives the next call this reply without running it, and is then healthy.
    RepliesOnce(Box<Reply>),
}

pub struct TestCluster {
    /// The cluster file as callers see it.
    pub file: Arc<Cluster>,
    interposer: Arc<Mutex<Interposer>>,
    servers: Vec<JoinHandle<std::convert::Infallible>>,
    /// Bound but not listening, so that no other test is given the port of a killed gateway.
    _ports: Vec<TcpSocket>,
}

/// A call that a gateway has neither run nor answered.
pub struct HeldCall {
    gateway: usize,
    pub request: CallRequest,
    pub responder: Responder,
}

pub struct Interposer {
    /// How many calls asked only for a stamp. A gateway answers those however it behaves.
    pub stamps: usize,
    /// Every other call that reached a gateway, with that gateway's number.
    pub calls: Vec<(usize, CallRequest)>,
    pub held: Vec<HeldCall>,
    /// What every gateway sheds, and how many calls they have shed.
    pub level: Option<Level>,
    pub shed: usize,
    /// How many pings have come. Every session opens with one.
    pub pings: usize,
    /// How many times a client has asked for the list of gateways.
    pub listings: usize,
    /// What that list is made from.
    configuration: Arc<Cluster>,
    held_pings: Vec<(usize, ClientPing)>,
    behaviours: [GatewayBehaviour; GATEWAYS],
    node: TestNode,
    /// The calls that the node is running.
    running: Arc<AtomicUsize>,
}

struct TestGateway {
    gateway: usize,
    /// Weak, so that the node stops with the cluster, whatever connections are left.
    interposer: Weak<Mutex<Interposer>>,
}

impl front::Service for TestGateway {
    fn submit(&self, job: GatewayJob) {
        if let Some(interposer) = self.interposer.upgrade() {
            interposer.lock().unwrap().take(self.gateway, job);
        }
    }

    fn level(&self, _: Option<&Key>, _: Option<u64>) -> Option<Level> {
        self.interposer.upgrade()?.lock().unwrap().level
    }

    fn on_shed(&self, _: CallFamily) {
        self.interposer.upgrade().inspect(|it| it.lock().unwrap().shed += 1);
    }

    fn latest_configuration(&self) -> Option<Arc<Cluster>> {
        let interposer = self.interposer.upgrade()?;
        let mut interposer = interposer.lock().unwrap();
        interposer.listings += 1;
        Some(Arc::clone(&interposer.configuration))
    }
}

impl TestCluster {
    pub async fn start() -> Self {
        Self::importing(Recipes::default()).await
    }

    pub async fn importing(recipes: Recipes) -> Self {
        let mut file = ClusterFile::example(ID, &["east", "central", "west"], 3, 1);
        let (mut listeners, mut ports) = (Vec::new(), Vec::new());
        for node in &mut file.nodes {
            let port = bind(([127, 0, 0, 1], 0).into());
            let address = port.local_addr().unwrap();
            node.api = address.to_string();
            listeners.push(bind(address).listen(1_024).unwrap());
            ports.push(port);
        }
        let file = Arc::new(Cluster::new(file).unwrap());
        let node = TestNode::start(ID, "east", recipes);
        let (stamps, calls, held, pings, held_pings, behaviours, running) = Default::default();
        let interposer = Interposer {
            stamps,
            calls,
            held,
            pings,
            level: None,
            shed: 0,
            listings: 0,
            configuration: Arc::clone(&file),
            held_pings,
            behaviours,
            node,
            running,
        };
        let interposer = Arc::new(Mutex::new(interposer));
        let servers = listeners.into_iter().enumerate().map(|(gateway, listener)| {
            let service = TestGateway { gateway, interposer: Arc::downgrade(&interposer) };
            let router = front::router(file.clone(), service, 256 << 20);
            let router = front::in_region(router, region(gateway));
            tokio::spawn(front::serve(listener, router, Authenticator::plain(""), usize::MAX))
        });
        Self { servers: servers.collect(), file, interposer, _ports: ports }
    }

    pub fn address(&self, gateway: usize) -> &str {
        &self.file.nodes()[gateway].api
    }

    pub fn state(&self) -> MutexGuard<'_, Interposer> {
        self.interposer.lock().unwrap()
    }

    pub fn set(&self, gateways: impl IntoIterator<Item = usize>, behaviour: GatewayBehaviour) {
        gateways.into_iter().for_each(|it| self.state().behaviours[it] = behaviour.clone());
    }

    /// Lists a gateway as leaving. It behaves as before.
    pub fn dismiss(&self, gateway: usize) {
        Arc::make_mut(&mut self.state().configuration).apply(&Change::Dismiss(gateway)).unwrap();
    }

    /// Closes a gateway's port and its connections.
    pub fn kill(&self, gateway: usize) {
        self.servers[gateway].abort();
    }

    /// Runs and answers the calls that are held, the last first.
    pub fn release(&self) {
        let mut state = self.state();
        while let Some(call) = state.held.pop() {
            state.run(call);
        }
    }

    /// Makes a gateway healthy, and answers all that it held.
    pub fn thaw(&self, gateway: usize) {
        let mut state = self.state();
        state.behaviours[gateway] = GatewayBehaviour::Healthy;
        state.held_pings.extract_if(.., |it| it.0 == gateway).for_each(|(_, ping)| ping.answer());
        let held = Vec::from_iter(state.held.extract_if(.., |it| it.gateway == gateway));
        held.into_iter().for_each(|call| state.run(call));
    }

    pub async fn until(&self, condition: impl Fn(&Interposer) -> bool) {
        let began = Instant::now();
        while !condition(&self.state()) {
            assert!(began.elapsed() < TIMEOUT, "the condition never came true");
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    /// Blocks until the node has answered every call that it was given. A test with a paused
    /// clock can thus have the node take no time.
    pub fn wait_for_node(&self) {
        let running = Arc::clone(&self.state().running);
        while running.load(SeqCst) > 0 {
            std::thread::sleep(Duration::from_micros(100));
        }
    }

    /// Calls the node directly.
    pub async fn call(&self, request: CallRequest) -> Result<CallResponse, Error> {
        let (sender, answer) = oneshot::channel();
        self.state().forward(request, |answer| drop(sender.send(answer)));
        answer.await.expect("the node is running")
    }

    /// The last position of the log, once the node has answered every call that it was given.
    pub async fn position(&self) -> Position {
        self.until(|state| state.running.load(SeqCst) == 0).await;
        let read = Call::Read { entities: vec![("e".into(), Selection::All)], at: At::Latest };
        self.call(request(read)).await.unwrap().bookmark.position
    }

    /// Every committed entry up to [`Self::position`].
    pub async fn log(&self) -> Vec<ChangeEvent> {
        let (last, mut after, mut log) = (self.position().await, Position::ZERO, Vec::new());
        while after < last {
            let call = Call::Events {
                filter: Default::default(),
                after: Some(after),
                limit: 1_000,
                options: Default::default(),
            };
            let reply = self.call(request(call)).await.unwrap().reply;
            let Reply::Events { entries, through, .. } = reply else { panic!("{reply:?}") };
            log.extend(entries);
            after = through;
        }
        log
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        self.servers.iter().for_each(JoinHandle::abort);
    }
}

impl Interposer {
    pub fn run(&self, HeldCall { gateway, request, responder }: HeldCall) {
        let stamp = request.call.idempotency_key().and_then(|key| key.stamp);
        let is_write = matches!(request.call, Call::Write { .. });
        if is_write && stamp.is_some_and(|stamp| stamp.region != region(gateway)) {
            return responder.send(Err(meridian_model::api::in_another_region()));
        }
        self.forward(scope_to_region(gateway, request), move |mut answer| {
            answer
                .iter_mut()
                .flat_map(|it| &mut it.stamp)
                .for_each(|it| it.region = region(gateway));
            responder.send(answer);
        });
    }

    fn forward(
        &self,
        request: CallRequest,
        done: impl FnOnce(Result<CallResponse, Error>) + Send + 'static,
    ) {
        let running = Arc::clone(&self.running);
        running.fetch_add(1, SeqCst);
        self.node.call(request, move |answer| {
            done(answer);
            running.fetch_sub(1, SeqCst);
        });
    }

    fn take(&mut self, gateway: usize, job: GatewayJob) {
        use GatewayBehaviour::*;
        let behaviour = self.behaviours[gateway].clone();
        self.pings += usize::from(matches!(job, GatewayJob::Ping(_)));
        let call = match job {
            GatewayJob::Ping(ping) if behaviour == Frozen => {
                return self.held_pings.push((gateway, ping));
            }
            GatewayJob::Ping(_) if behaviour == Paused => return,
            GatewayJob::Ping(ping) => return ping.answer(),
            GatewayJob::Call(request, responder) => HeldCall { gateway, request, responder },
        };
        if call.request.call == Call::Stamp {
            self.stamps += 1;
            return self.run(call);
        }
        self.calls.push((gateway, call.request.clone()));
        match behaviour {
            Healthy => self.run(call),
            Paused | Slow | Frozen => self.held.push(call),
            PausesAfterRunning => {
                self.behaviours[gateway] = Paused;
                self.forward(scope_to_region(gateway, call.request.clone()), drop);
                self.held.push(call);
            }
            Refusing(error) => call.responder.send(Err(error)),
            RepliesOnce(reply) => {
                self.behaviours[gateway] = Healthy;
                let bookmark = call.request.bookmark.unwrap_or(Bookmark::at(ID, Position::ZERO));
                call.responder.send(Ok(CallResponse {
                    reply: *reply,
                    bookmark,
                    stamp: None,
                    redacted: false,
                }));
            }
        }
    }
}

/// Only the region that took a plain write remembers its id, so a resend in another region must
/// take effect again. The node has one dedup table, so the other regions' clients are renamed.
fn scope_to_region(gateway: usize, mut request: CallRequest) -> CallRequest {
    if let Call::Write { idempotency_key: Some(key), .. } = &mut request.call
        && !EAST.contains(&gateway)
    {
        key.id.client = format!("{}-{}", key.id.client, region(gateway).0).into();
        key.stamp.iter_mut().for_each(|stamp| stamp.region = Region(0));
    }
    request
}

fn bind(address: SocketAddr) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    // The BSDs need this too, before they bind an address twice.
    socket.set_reuseport(!cfg!(target_os = "linux")).unwrap();
    socket.bind(address).unwrap();
    socket
}

pub fn region(gateway: usize) -> Region {
    Region((gateway / EAST.len()) as u8)
}

/// A plain write that sets `e.n` to 1, with no idempotency key.
pub fn write() -> Call {
    let changes = [("n", Some(ValueRef::Integer(1)))].into_iter().collect();
    Call::Write { idempotency_key: None, entity: "e".into(), changes, ack: Ack::Global }
}

pub fn request(call: Call) -> CallRequest {
    CallRequest { call, bookmark: None, timeout: TIMEOUT }
}

/// What a gateway says of any position before `oldest`. A real store keeps them for minutes.
pub fn too_old(oldest: Position) -> Error {
    Error { kept: Some((oldest, oldest)), ..Error::new(Code::TooOld, "that position is gone") }
}
