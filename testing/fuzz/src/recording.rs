//! A few seconds of a real cluster, as each of its roles saw them.
//!
//! Roles are pure, so replaying one's inputs brings it back to any moment of the run, with calls
//! in flight and records half way along, in about a millisecond.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use meridian_api::json::Endpoint;
use meridian_model::api::{At, Call, CallRequest, CallResponse};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, ClusterId, Instant, Peer, Position, Region, codec};
use meridian_protocol::disk::{DiskChange, RecoveredDisk, TapeId};
use meridian_protocol::{AdminCommand, BootId, Effect, Input, Message, Role, TapeMessage};
use meridian_roles::gateway::{CallId, Gateway};
use meridian_roles::{Hub, RoleBudget, StripeReplica};
use meridian_stores::{Medium, MemoryDisk, Recipes, Spool, Store, StoreReplica, StoreSpec, Tuning};

pub(crate) const GATEWAY: Peer = Peer::Gateway { region: Region(0), number: 0 };
pub(crate) const CALLS: &[(Endpoint, &str)] = &[
    (Endpoint::Write, r#"{"entity": "a", "set": {"status": "new", "description": "red tin"}}"#),
    (
        Endpoint::Write,
        r#"{"entity": "b", "set": {"status": "new", "n": 1, "x": {"base64": "AP8="}}}"#,
    ),
    (
        Endpoint::Write,
        r#"{"entity": "a", "set": {"n": 2.5, "x": null}, "ack": "regional", "timeout_ms": 900,
            "id": {"client": "c", "sequence": 3, "settled_below": 2}}"#,
    ),
    (Endpoint::Read, r#"{"entities": ["a", "b"], "latest": true}"#),
    (Endpoint::Search, r#"{"where": {"status": "new"}, "limit": 1}"#),
    (Endpoint::History, r#"{"entity": "a", "limit": 1, "at_least": 2}"#),
    (
        Endpoint::Transact,
        r#"{"reads": [{"entity": "b", "attributes": ["n"], "position": 3}],
            "conditions": [{"any": [{"entity": "b", "attribute": "n", "at_least": 1},
                                    {"entity": "a", "attribute": "x", "equals": "y"}]}],
            "writes": [{"entity": "b", "add": {"n": 4}, "copy": {"m": {"entity": "a", "attribute": "n"}}},
                       {"entity": {"from": {"entity": "a", "attribute": "status"}}, "remove": true}]}"#,
    ),
    (
        Endpoint::Transact,
        r#"{"reads": [{"entity": "a", "position": 1}], "writes": [{"entity": "a", "remove": true}]}"#,
    ),
    (Endpoint::Verify, "{}"),
    (Endpoint::Import, r#"{"recipe": "none"}"#),
];

const HOP: Duration = Duration::from_millis(5);
const FIRST_CALL: Duration = Duration::from_millis(1_500);
/// The events that a replay goes on for, after the ones that were put in.
const EVENTS_AFTERWARDS: usize = 200;

#[derive(Clone)]
pub(crate) enum Stimulus {
    Message(Peer, Message),
    Admin(AdminCommand),
    Call(CallRequest),
    Tick,
}

pub(crate) struct Recording {
    pub(crate) cluster: Arc<Cluster>,
    /// Only of the first region, whose roles are like any other's.
    pub(crate) histories: BTreeMap<Peer, Vec<(Instant, Stimulus)>>,
    pub(crate) records: BTreeSet<(TapeId, Bytes)>,
    pub(crate) requests: Vec<CallRequest>,
    pub(crate) responses: Vec<CallResponse>,
}

pub(crate) fn recording() -> &'static Recording {
    static RECORDING: LazyLock<Recording> = LazyLock::new(Recording::make);
    &RECORDING
}

/// The positions in [`CALLS`] count the log's entries from 1.
fn count_from(first: Position, call: &mut Call) {
    let place = |nth: &mut Position| *nth = first.previous() + nth.0;
    match call {
        Call::History { at: At::AtLeast(nth), .. } => place(nth),
        Call::Transact { transaction, .. } => {
            transaction.reads.iter_mut().for_each(|read| place(&mut read.position));
        }
        _ => {}
    }
}

impl Recording {
    fn make() -> Self {
        let file = ClusterFile::example(ClusterId(7), &["a", "b", "c"], 3, 1);
        let cluster = Arc::new(Cluster::new(file).expect("it is complete"));
        let parse = |(endpoint, body): &(Endpoint, &str)| endpoint.parse(body.as_bytes());
        let requests = CALLS.iter().map(|call| parse(call).expect("it is well formed")).collect();
        let (histories, records, responses) = Default::default();
        let mut recording = Self { cluster, histories, records, requests, responses };
        recording.run();
        recording
    }

    /// Makes the calls one after the other.
    fn run(&mut self) {
        let peers: Vec<Peer> = self.cluster.peers().collect();
        let mut roles: Vec<ReplayedRole> =
            peers.iter().map(|me| ReplayedRole::new(&self.cluster, *me)).collect();
        let bootstrap =
            |peer: &Peer| (*peer, vec![Stimulus::Admin(AdminCommand::Bootstrap(boot(*peer)))]);
        let mut inboxes: BTreeMap<Peer, Vec<Stimulus>> = peers.iter().map(bootstrap).collect();
        let gateway = peers.iter().position(|peer| *peer == GATEWAY).expect("there is one");
        let (mut now, mut calls) = (Instant::ZERO, 0);
        while roles[gateway].finished < self.requests.len() {
            now = now + HOP;
            if now - Instant::ZERO >= FIRST_CALL && roles[gateway].finished == calls {
                if let Some(first) = roles[gateway].responses.first() {
                    count_from(first.bookmark.position, &mut self.requests[calls].call);
                }
                let call = Stimulus::Call(self.requests[calls].clone());
                inboxes.entry(GATEWAY).or_default().push(call);
                calls += 1;
            }
            let mut arrived = std::mem::take(&mut inboxes);
            for (me, role) in peers.iter().zip(&mut roles) {
                let events = arrived.remove(me).unwrap_or_default();
                if events.is_empty() && role.role().wake_at() > now {
                    continue;
                }
                for event in events.into_iter().chain([Stimulus::Tick]) {
                    if me.region() == GATEWAY.region() {
                        self.histories.entry(*me).or_default().push((now, event.clone()));
                    }
                    for effect in role.take(now, event) {
                        self.note_records(&effect);
                        if let Effect::Send { to, message } = effect {
                            inboxes.entry(to).or_default().push(Stimulus::Message(*me, message));
                        }
                    }
                }
            }
        }
        self.responses = std::mem::take(&mut roles[gateway].responses);
        assert_eq!(self.responses.len(), CALLS.len() - 1, "only the import comes too late");
    }

    fn note_records(&mut self, effect: &Effect) {
        match effect {
            Effect::Send {
                message: Message::Tape(tape, TapeMessage::Records { records, .. }),
                ..
            } => {
                self.records.extend(records.iter().map(|record| (*tape, record.clone())));
            }
            Effect::Send { .. }
            | Effect::HopTime(..)
            | Effect::LeaderLeft(_)
            | Effect::Configured(_) => {}
            Effect::Write { changes, .. } => {
                for change in changes {
                    if let DiskChange::Append { tape, records, .. } = change {
                        self.records.extend(records.iter().map(|it| (*tape, it.data.clone())));
                    }
                }
            }
        }
    }

    /// For each role, a message of each kind and rough size that it was sent: the receiver, the
    /// place in its history, the sender, and the message.
    pub(crate) fn samples(&self) -> impl Iterator<Item = (Peer, usize, Peer, &Message)> {
        let mut samples = BTreeMap::new();
        for (me, history) in &self.histories {
            for (at, (_, event)) in history.iter().enumerate() {
                if let Stimulus::Message(from, message) = event {
                    let bytes = codec::encode(message);
                    let tape = matches!(message, Message::Raft(..) | Message::Tape(..));
                    let kind = (*me, bytes.slice(..1 + usize::from(tape)), bytes.len() / 8);
                    samples.insert(kind, (*me, at, *from, message));
                }
            }
        }
        samples.into_values()
    }

    /// Puts `events` into a role's history, and lets it go on until its next maintenance.
    pub(crate) fn replay(&self, me: Peer, at: usize, events: Vec<Stimulus>) -> ReplayedRole {
        let (before, after) = self.histories[&me].split_at(at);
        let (mut role, mut now) = (ReplayedRole::new(&self.cluster, me), after[0].0);
        let inserted = events.into_iter().map(|event| (after[0].0, event));
        let after = after.iter().take(EVENTS_AFTERWARDS).cloned();
        for (time, event) in before.iter().cloned().chain(inserted).chain(after) {
            now = time;
            role.take(now, event);
        }
        for wait in [0, 200, 1_000, 10_000, 120_000] {
            role.take(now + Duration::from_millis(wait), Stimulus::Tick);
        }
        role.role().status(now);
        role
    }
}

/// A role whose syncs and jobs are done by its next event.
pub(crate) struct ReplayedRole {
    hosted: Replayable,
    synced: Vec<Input>,
    calls: u64,
    finished: usize,
    pub(crate) responses: Vec<CallResponse>,
}

enum Replayable {
    Log(Box<dyn Role>),
    Store(Box<StoreReplica>, Arc<dyn Store>),
    Gateway(Box<Gateway>),
}

fn boot(me: Peer) -> BootId {
    BootId(codec::fingerprint(&me))
}

impl ReplayedRole {
    fn new(cluster: &Arc<Cluster>, me: Peer) -> Self {
        let (cluster, boot, now) = (Arc::clone(cluster), boot(me), Instant::ZERO);
        let disk = RecoveredDisk::empty();
        let budget = RoleBudget::default();
        let hosted = match me {
            Peer::Hub { .. } => {
                Replayable::Log(Box::new(Hub::new(cluster, me, boot, disk, budget, now)))
            }
            Peer::Stripe { .. } => {
                Replayable::Log(Box::new(StripeReplica::new(cluster, me, boot, disk, budget, now)))
            }
            Peer::Gateway { .. } => {
                Replayable::Gateway(Box::new(Gateway::new(cluster, me, boot, now)))
            }
            Peer::Store { kind, shard, .. } => {
                let spec = StoreSpec::new(&cluster, kind, shard, Tuning::tiny());
                let store = meridian_stores::open(&spec, Medium::Memory(&MemoryDisk::default()));
                let store = store.expect("an empty store opens");
                // A mutated recipe is imported too, so that what follows it is reached.
                let recipes = Recipes::new(|_| Ok::<_, String>(BTreeMap::new()));
                let spool = Spool::open(Medium::Memory(&MemoryDisk::default()), || u64::MAX);
                let spool = spool.expect("an empty spool opens");
                let replica = StoreReplica::new(&cluster, me, boot, &*store, spool, recipes, now);
                Replayable::Store(Box::new(replica), store)
            }
        };
        Self { hosted, synced: Vec::new(), calls: 0, finished: 0, responses: Vec::new() }
    }

    fn role(&mut self) -> &mut dyn Role {
        match &mut self.hosted {
            Replayable::Log(role) => &mut **role,
            Replayable::Store(replica, _) => &mut **replica,
            Replayable::Gateway(gateway) => &mut **gateway,
        }
    }

    fn take(&mut self, now: Instant, event: Stimulus) -> Vec<Effect> {
        let (mut inputs, mut effects) = (std::mem::take(&mut self.synced), Vec::new());
        match (event, &mut self.hosted) {
            (Stimulus::Message(from, message), _) => inputs.push(Input::Message { from, message }),
            (Stimulus::Admin(command), _) => inputs.push(Input::Admin(command)),
            (Stimulus::Tick, _) => inputs.push(Input::Tick),
            (Stimulus::Call(request), Replayable::Gateway(gateway)) => {
                self.calls += 1;
                gateway.call(now, CallId(self.calls), Default::default(), request);
            }
            (Stimulus::Call(_), _) => unreachable!("only a gateway is called"),
        }
        inputs.into_iter().for_each(|input| self.role().step(now, input, &mut effects));
        for effect in &effects {
            if let Effect::Write { sync: Some(sync), .. } = effect {
                self.synced.push(Input::Synced(*sync));
            }
        }
        match &mut self.hosted {
            Replayable::Log(_) => {}
            Replayable::Store(replica, store) => {
                for job in replica.jobs().collect::<Vec<_>>() {
                    replica.done(now, job.run(&**store).expect("no message can damage a store"));
                }
            }
            Replayable::Gateway(gateway) => {
                for (_, answer) in gateway.finished() {
                    self.finished += 1;
                    self.responses.extend(answer);
                }
            }
        }
        effects
    }
}
