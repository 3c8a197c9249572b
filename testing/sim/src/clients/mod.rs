//! Clients, in every region, that follow the API's rules and rely on all of its guarantees.
//!
//! They check nothing themselves, apart from [`probe`]s for progress. They tell the oracle only
//! what it cannot see in a request: what their bookmark ought to cover.

mod actions;
mod data;
mod marks;
pub(crate) mod probe;
mod reuse;
mod runs;
mod stamps;
mod token;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

pub(crate) use actions::Action;
pub(crate) use data::{imported, set, transact};
use meridian_model::api::{
    Ack, Call, CallRequest, CallResponse, Code, Error, IdempotencyKey, Reply,
};
use meridian_model::{Bookmark, Peer, Position, Region, RequestId, Stamp};
use meridian_roles::gateway::CallId;
use meridian_roles::gateway::CallerId;
pub(crate) use token::SimToken;

use crate::oracle::{CallContext, ExpectedBookmark, OperationId, idempotency_key_of, position_in};
use crate::rng::SimRng;
use crate::tasks::{Sim, TaskHandle};

/// Sends of one request before a client puts it aside until the faults are over.
const MAX_RESENDS: u64 = 4;
const LOST_ANSWERS: f64 = 0.03;
/// The fraction of requests that also go out a second time, up to seconds later, with nobody waiting.
const DUPLICATES: f64 = 0.05;
/// Where ids are reused, the fraction of requests that race a different one under the same id.
const ID_REUSES: f64 = 0.1;

/// A bookmark, and what it stands for.
#[derive(Clone, Debug, Default)]
struct TrackedBookmark {
    bookmark: Option<Bookmark>,
    cover: ExpectedBookmark,
}

/// A client's name and sequence. Clients that share one have several requests in flight under it.
#[derive(Debug)]
struct ClientIdentity {
    name: String,
    last: u64,
    unsettled: BTreeSet<u64>,
    /// Whether it tells the cluster what it will never resend.
    settles: bool,
    /// The fraction of its ids that have stamps, where the tables forget.
    stamped: f64,
    token: Option<SimToken>,
}

/// A write or a transaction, ready to be sent any number of times.
#[derive(Clone, Debug)]
struct ClientOperation {
    call: Call,
    session: TrackedBookmark,
    /// Where it was first sent.
    home: Region,
    /// Some send may yet take effect.
    in_doubt: bool,
}

pub(crate) struct SimClient {
    sim: Sim,
    rng: SimRng,
    region: Region,
    identity: Rc<RefCell<ClientIdentity>>,
    /// `None` for one that makes each call apart, as over HTTP.
    connection: Option<u64>,
    session: TrackedBookmark,
    /// Where clients leave their bookmarks for each other.
    shared_bookmarks: Rc<RefCell<TrackedBookmark>>,
    /// A probe keeps to one gateway until that fails it.
    gateway_index: usize,
    /// The latest from each region, where the tables forget.
    stamps: Option<BTreeMap<Region, Stamp>>,
    /// How far it has watched.
    cursor: Option<Position>,
    /// Its operations whose outcomes are still unknown, and those that it knows the end of.
    unknown_outcomes: Vec<ClientOperation>,
    finished: Vec<ClientOperation>,
}

/// Starts the plan's clients. They work until `end`, and then settle every unknown outcome.
pub(crate) fn start(sim: &Sim, end: Duration) -> Vec<TaskHandle> {
    let shared_bookmarks: Rc<RefCell<TrackedBookmark>> = Rc::default();
    let mut clients: Vec<SimClient> = Vec::new();
    for region in sim.plan.cluster.regions() {
        for number in 0..sim.plan.clients_per_region {
            let mut client = SimClient::new(sim, region, &format!("client-{number}"));
            client.connection = (number % 3 > 0).then_some(clients.len() as u64);
            client.shared_bookmarks = shared_bookmarks.clone();
            if let Some(namesake) = clients.last().filter(|_| client.rng.chance(0.3)) {
                client.identity = namesake.identity.clone();
            } else if sim.plan.tokens && client.rng.chance(0.7) {
                // They all go by one name, and count from 1. Only their holders keep them apart.
                let identity = &mut *client.identity.borrow_mut();
                let holder = std::mem::replace(&mut identity.name, "desk".into());
                identity.token = Some(SimToken::draw(&mut client.rng, &holder));
            }
            if sim.plan.forgets_after.is_some() {
                client.stamps = Some(BTreeMap::new());
                let identity = &mut *client.identity.borrow_mut();
                let is_tight = identity.token.as_ref().is_some_and(SimToken::has_small_quota);
                let shares: &[f64] =
                    if is_tight { &[0.0, 0.0, 1.0] } else { &[0.0, 0.9, 1.0, 1.0] };
                identity.stamped = client.rng.pick(shares);
            }
            clients.push(client);
        }
    }
    clients.into_iter().map(|client| sim.spawn(client.work_until(end))).collect()
}

/// Starts a client that only reads, at any position, until `is_done` and for a hundred calls more.
pub(crate) fn read_until(sim: &Sim, region: Region, is_done: Rc<Cell<bool>>) -> TaskHandle {
    let mut client = SimClient::new(sim, region, "historian");
    sim.spawn(async move {
        let mut left = 100;
        while left > 0 {
            let action = client.rng.pick(&[Action::Read, Action::Scan, Action::History]);
            client.act(action).await;
            if is_done.get() {
                left -= 1;
            } else {
                client.pause(Duration::from_millis(400)).await;
            }
        }
    })
}

/// Starts a client whose `regional` writes each carry the bookmark of the last, with no pause.
pub(crate) fn write_in_turn(sim: &Sim, region: Region, end: Duration) -> TaskHandle {
    let mut client = SimClient::new(sim, region, "in-turn");
    sim.spawn(async move {
        while client.sim.now() < end {
            client.act(Action::Write(Ack::Regional)).await;
            client.pause(Duration::from_millis(2)).await;
        }
    })
}

impl SimClient {
    pub(crate) fn new(sim: &Sim, region: Region, name: &str) -> Self {
        let mut rng = sim.rng();
        let (name, settles) = (format!("r{region}-{name}"), rng.chance(0.6));
        let identity = ClientIdentity {
            name,
            last: 0,
            unsettled: BTreeSet::new(),
            settles,
            stamped: 0.0,
            token: None,
        };
        Self {
            identity: Rc::new(identity.into()),
            sim: sim.clone(),
            rng,
            region,
            session: TrackedBookmark::default(),
            shared_bookmarks: Rc::default(),
            connection: None,
            gateway_index: 0,
            stamps: None,
            cursor: None,
            unknown_outcomes: Vec::new(),
            finished: Vec::new(),
        }
    }

    async fn work_until(mut self, end: Duration) {
        while self.sim.now() < end {
            let action = self.rng.pick(&self.sim.plan.actions);
            self.act(action).await;
            self.pause(self.sim.plan.interval).await;
        }
        for mut operation in std::mem::take(&mut self.unknown_outcomes) {
            while self.send(&mut operation).await.is_err_and(|error| !is_final(&error)) {
                self.pause(Duration::from_millis(500)).await;
            }
            self.sim.world().coverage.note("client: unknown outcome settled");
        }
    }

    async fn pause(&mut self, most: Duration) {
        self.sim.sleep(self.rng.up_to(most)).await;
    }

    fn idempotency_key(&mut self) -> IdempotencyKey {
        let mut identity = self.identity.borrow_mut();
        identity.last += 1;
        let last = identity.last;
        identity.unsettled.insert(last);
        let oldest = identity.unsettled.first().filter(|_| identity.settles);
        let id = RequestId { client: identity.name.as_str().into(), sequence: identity.last };
        let key = IdempotencyKey::new(id, oldest.copied().unwrap_or(0));
        drop(identity);
        self.name_and_stamp(key)
    }

    /// `None` if its token forbids the call.
    fn admit(&self, call: Call) -> Option<Call> {
        match &self.identity.borrow().token {
            Some(token) => token.admit(call),
            None => Some(call),
        }
    }

    fn operation(&self, call: Call) -> Option<ClientOperation> {
        let (call, session) = (self.admit(call)?, self.session.clone());
        Some(ClientOperation { call, session, home: self.region, in_doubt: false })
    }

    /// Sends a write or a transaction, and resends it a few times if that is safe.
    async fn submit(&mut self, call: Call) -> Option<Reply> {
        let sequence = idempotency_key_of(&call).map(|idempotency_key| idempotency_key.id.sequence);
        let Some(mut operation) = self.operation(call) else {
            let identity = &mut *self.identity.borrow_mut();
            identity.unsettled.remove(&sequence?);
            return None;
        };
        let Some(sequence) = sequence else {
            return self.send(&mut operation).await.ok();
        };
        self.perhaps_forge(&operation);
        if self.rng.chance(DUPLICATES) {
            let region = self.resend_region(&operation);
            self.duplicate(&operation, region, Duration::from_secs(4));
        }
        if self.sim.plan.actions.contains(&Action::Reuse) && self.rng.chance(ID_REUSES) {
            self.reuse_id(&operation, Duration::from_millis(10));
        }
        let mut reply = None;
        for _ in 0..self.rng.within(1..=MAX_RESENDS) {
            reply = self.send(&mut operation).await.ok();
            if reply.is_some() {
                break;
            }
            self.pause(Duration::from_millis(300)).await;
        }
        // Few outcomes have values that are too large to remember, so those are all sent again.
        if matches!(&reply, Some(Reply::Transact(outcome)) if outcome.abridged() != *outcome) {
            let region = self.resend_region(&operation);
            self.duplicate(&operation, region, Duration::ZERO);
        }
        if reply.is_none() && operation.in_doubt && self.rng.chance(0.8) {
            self.unknown_outcomes.push(operation);
        } else {
            self.identity.borrow_mut().unsettled.remove(&sequence);
            self.finished.push(operation);
        }
        reply
    }

    async fn send(&mut self, operation: &mut ClientOperation) -> Result<Reply, Error> {
        let region =
            if operation.in_doubt { self.resend_region(operation) } else { operation.home };
        let (request, context) = self.request(operation.call.clone(), &operation.session);
        let gateway = self.gateway(region);
        let (_, mut answer) = self.sim.call(gateway, request, context).await;
        if self.rng.chance(LOST_ANSWERS) {
            answer = Err(Error::new(Code::Unknown, "the answer was lost"));
        }
        operation.in_doubt |= answer.as_ref().is_err_and(|error| error.code == Code::Unknown);
        if let Err(error) = &answer {
            self.refresh_stamp(error).await;
        }
        let response =
            answer.inspect_err(|error| self.drop_if_lost(&mut operation.session, error))?;
        // Its bookmark covers only what the client knew when it first sent the request.
        self.session = operation.session.clone();
        Ok(self.learn(&operation.call, response))
    }

    /// Sends an operation once more, within `delay`, and does not wait.
    fn duplicate(&mut self, operation: &ClientOperation, region: Region, delay: Duration) {
        let (request, context) = self.request(operation.call.clone(), &operation.session);
        let (sim, gateway, delay) = (self.sim.clone(), self.gateway(region), self.rng.up_to(delay));
        self.sim.spawn(async move {
            sim.sleep(delay).await;
            sim.world().call(gateway, request, context, None);
        });
    }

    /// Promise 8: a transaction may be resent anywhere, and a plain write only where it first went.
    fn resend_region(&mut self, operation: &ClientOperation) -> Region {
        if matches!(operation.call, Call::Transact { .. }) {
            self.any_region()
        } else {
            operation.home
        }
    }

    /// Makes a call that changes nothing.
    async fn ask(&mut self, call: Call, continues: Option<CallId>) -> Option<(CallId, Reply)> {
        let call = self.admit(call)?;
        let (request, context) = self.request(call.clone(), &self.session.clone());
        let gateway = self.gateway(self.region);
        let (id, answer) =
            self.sim.call(gateway, request, CallContext { continues, ..context }).await;
        if let Err(error) = &answer {
            let mut session = std::mem::take(&mut self.session);
            self.drop_if_lost(&mut session, error);
            self.session = session;
        }
        Some((id, self.learn(&call, answer.ok()?)))
    }

    /// Goes on without the regional acks in a bookmark that has been refused.
    fn drop_if_lost(&self, session: &mut TrackedBookmark, error: &Error) {
        let mut world = self.sim.world();
        if error.code == Code::Invalid && world.oracle.covers_a_loss(session.bookmark.as_ref()) {
            world.coverage.note("rebuild: bookmark refused");
            session.bookmark.iter_mut().for_each(|bookmark| bookmark.unmerged.clear());
            session.cover.writes.clear();
        }
    }

    fn request(&mut self, call: Call, session: &TrackedBookmark) -> (CallRequest, CallContext) {
        let timeout = Duration::from_millis(self.rng.pick(&[80, 400, 1_000, 1_000, 1_000, 2_500]));
        // Clients use longer timeouts when regions are seconds apart.
        let timeout = timeout * (1 + (2 * self.sim.plan.longest_round_trip()).as_secs() as u32);
        let token = self.identity.borrow().token.clone();
        let from = CallerId {
            holder: token.as_ref().map(|it| it.holder().clone()),
            session: self.connection,
            connection: self.connection,
            ..CallerId::default()
        };
        let context =
            CallContext { cover: session.cover.clone(), token, from, ..CallContext::default() };
        (CallRequest { call, bookmark: session.bookmark.clone(), timeout }, context)
    }

    fn learn(
        &mut self,
        call: &Call,
        CallResponse { reply, bookmark, stamp, .. }: CallResponse,
    ) -> Reply {
        self.keep_stamp(stamp);
        let TrackedBookmark { bookmark: known, cover } = &mut self.session;
        *known = Some(bookmark);
        cover.position = cover.position.max(position_in(&reply));
        if reply == (Reply::Write { position: None }) {
            cover.writes.extend(OperationId::of_call(call));
        }
        reply
    }

    fn gateway(&mut self, region: Region) -> Peer {
        self.rng.pick(&self.sim.world().cluster().listed_gateways(region))
    }

    fn any_region(&mut self) -> Region {
        Region(self.rng.below(self.sim.plan.cluster.regions().len()) as u8)
    }
}

pub(crate) fn is_about_reuse(error: &Error) -> bool {
    error.message.contains("used for a different request")
}

pub(crate) fn is_about_quota(error: &Error) -> bool {
    error.message.contains("quota")
}

/// Whether this error would be the same for any resend, to the end of the run.
fn is_final(error: &Error) -> bool {
    let has_falling_marks = error.message.contains("is lower than an earlier one");
    error.code == Code::TooOld
        || is_about_reuse(error)
        || is_about_quota(error)
        || has_falling_marks
}
