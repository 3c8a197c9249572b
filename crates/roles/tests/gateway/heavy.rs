//! Heavy calls wait for each other, and nobody else waits for them.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{Ack, Call, CallRequest, Code};
use meridian_model::cluster::ClusterFile;
use meridian_model::query::{Cell, EntityState, Query, QueryAnswer};
use meridian_model::*;
use meridian_protocol::records::{Command, Proposal};
use meridian_protocol::status::Status;
use meridian_protocol::{
    BootId, CertifierProgress, CorrelationId, DenialReason, DiskPressure, Effect, Input,
    LeaderHint, Message, QueryRequest, RegionHealth, RegionMetadata, Role, Submission,
};
use meridian_roles::gateway::{CallId, CallerId, Gateway};

const REGION: Region = Region(0);
const HUB: Peer = Peer::Hub { region: REGION, lane: Lane(0) };
const HEAD: Position = Position(100);

/// A gateway whose leaders take all that it sends, and whose stores find `entity` under every key.
struct HeavyHarness {
    gateway: Gateway,
    now: Instant,
    term: u64,
    calls: u64,
    entity: EntityState,
    gets: usize,
    proposals: Vec<Proposal>,
    /// The bytes of each plain write, and of the largest message.
    writes: Vec<usize>,
    largest: usize,
}

impl HeavyHarness {
    fn new() -> Self {
        let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 1)).unwrap();
        let me = Peer::Gateway { region: REGION, number: 0 };
        let gateway = Gateway::new(Arc::new(cluster), me, BootId(1), Instant::ZERO);
        let (now, entity, proposals, writes) = Default::default();
        let mut rig = Self {
            gateway,
            now,
            term: 1,
            calls: 0,
            entity,
            gets: 0,
            proposals,
            writes,
            largest: 0,
        };
        rig.pass(20);
        rig
    }

    fn hear(&mut self, from: Peer, message: Message) {
        self.gateway.step(self.now, Input::Message { from, message }, &mut Vec::new());
    }

    fn rule(&mut self, verdicts: Vec<(CorrelationId, Result<Outcome, DenialReason>)>) {
        let folded = vec![BlockId::default()];
        let mut progress = CertifierProgress {
            folded,
            fresh_from: HEAD,
            verdicts,
            ..CertifierProgress::default()
        };
        (progress.head.fold.0, progress.head.position) = (1, HEAD);
        self.hear(HUB, Message::Progress(progress));
    }

    fn commit_all(&mut self) {
        let committed = Ok(Outcome::Committed { position: HEAD });
        let verdicts =
            self.proposals.drain(..).map(|it| (it.caller.correlation_id, committed.clone()));
        let verdicts = verdicts.collect();
        self.rule(verdicts);
    }

    fn call(&mut self, call: Call) {
        self.calls += 1;
        let request = CallRequest { call, bookmark: None, timeout: Duration::from_secs(5) };
        self.gateway.call(self.now, CallId(self.calls), request);
    }

    fn transact(&mut self, transaction: Transaction) {
        self.call(Call::Transact { idempotency_key: None, transaction });
    }

    /// The error of each call that has ended, if it had one.
    fn ended(&mut self) -> Vec<Option<Code>> {
        self.gateway.finished().map(|(_, ending)| ending.err().map(|error| error.code)).collect()
    }

    fn pass(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.now = self.now + Duration::from_millis(10);
            let leader = Some(LeaderHint { term: self.term, lane: Lane(0) });
            let region_metadata = RegionMetadata {
                revision: (BootId(0), self.term),
                round_trip: Duration::ZERO,
                epoch: Epoch(0),
                health: RegionHealth::Open,
                sequencer: leader,
                stripes: vec![leader],
                disk_pressure: DiskPressure::Normal,
                stripe_disk_pressure: Vec::new(),
            };
            self.rule(Vec::new());
            self.hear(HUB, Message::RegionMetadata(region_metadata));
            let mut effects = Vec::new();
            self.gateway.step(self.now, Input::Tick, &mut effects);
            for effect in effects {
                if let Effect::Send { to, message } = effect {
                    self.take(to, message);
                }
            }
        }
    }

    fn take(&mut self, to: Peer, message: Message) {
        self.largest = self.largest.max(codec::encoded_len(&message));
        match message {
            Message::Submit(_, submissions) => {
                self.proposals.extend(submissions.into_iter().filter_map(|it| match it {
                    Submission::Proposal(proposal) => Some(*proposal),
                    Submission::Barrier(_) => None,
                }));
            }
            Message::Append { writes, .. } => {
                self.writes.extend(writes.iter().map(|(.., it)| it.changes.as_bytes().len()));
            }
            Message::Queries(queries) => {
                let answer = |QueryRequest { correlation_id, query, .. }| {
                    let Query::Get(wanted) = query else { panic!("it was asked {query:?}") };
                    self.gets += wanted.len();
                    let entities = vec![self.entity.clone(); wanted.len()];
                    (
                        correlation_id,
                        Ok(QueryAnswer::Entities {
                            entities,
                            bytes: 0,
                            removals_after: Position::ZERO,
                        }),
                    )
                };
                let answers = queries.into_iter().map(answer).collect();
                self.hear(to, Message::Answers { applied: HEAD, answers });
            }
            _ => {}
        }
    }
}

fn blob(bytes: usize) -> Value {
    Value::Bytes(vec![0; bytes].into())
}

fn write(bytes: usize) -> Call {
    let changes = [("a", Some(blob(bytes).as_ref()))].into_iter().collect();
    Call::Write { idempotency_key: None, entity: "e".into(), changes, ack: Ack::Global }
}

fn edit(key: &str, edits: impl IntoIterator<Item = (Name, Edit)>) -> WriteIntent {
    WriteIntent {
        target: WriteTarget::Key(key.into()),
        remove: false,
        edits: edits.into_iter().collect(),
    }
}

fn set(bytes: usize) -> Transaction {
    let writes = vec![edit("e", [("a".into(), Edit::Set(blob(bytes)))])];
    Transaction { writes, ..Transaction::default() }
}

fn entity(cells: impl IntoIterator<Item = (String, Value)>) -> EntityState {
    let cell = |(name, value): (String, _)| Cell {
        attribute: name.into(),
        version: HEAD,
        value: Some(value),
    };
    EntityState { cells: cells.into_iter().map(cell).collect(), removed_at: None }
}

#[test]
fn smaller_writes_pass_those_that_wait_and_those_that_wait_too_long_are_refused() {
    let mut rig = HeavyHarness::new();
    (0..20).for_each(|_| rig.call(write(1 << 20)));
    [20_000, 100].into_iter().for_each(|bytes| rig.call(write(bytes)));
    rig.pass(20);
    assert_eq!(rig.writes, [(1 << 20) + 7, 20_007, 105]);
    assert!(matches!(rig.gateway.status(rig.now), Status::Gateway(it) if it.queued == 19));

    rig.pass(5_000);
    let refused = rig.ended().into_iter().filter(|it| *it == Some(Code::Overloaded));
    assert_eq!(refused.count(), 19);
}

#[test]
fn a_flood_of_writes_of_a_few_kilobytes_is_held_back_too() {
    let mut rig = HeavyHarness::new();
    (0..2_000).for_each(|_| rig.call(write(16_000)));
    rig.call(write(100));
    rig.pass(20);
    assert_eq!((rig.writes.len(), rig.writes.last()), (67, Some(&105)));
}

#[test]
fn one_holders_queue_does_not_keep_anothers_call_of_the_same_size_waiting() {
    let mut rig = HeavyHarness::new();
    for (id, holder) in (0..).zip([["greedy"; 30].as_slice(), &["modest"]].concat()) {
        let call = Call::Transact { idempotency_key: None, transaction: set(1 << 20) };
        let request = CallRequest { call, bookmark: None, timeout: Duration::from_secs(5) };
        let sender = CallerId { holder: Some(holder.into()), session: None };
        rig.gateway.call_as(rig.now, CallId(id), sender, request);
    }
    for _ in 0..4 {
        rig.pass(20);
        rig.commit_all();
    }
    assert!(rig.gateway.finished().map(|(id, _)| id.0).eq([0, 1, 30, 2]));
}

#[test]
fn a_small_transaction_is_heavy_if_its_pre_read_or_its_copies_are() {
    let source = Field::new("scan/1", "image");
    let conditions = vec![Condition::Test(source.clone(), Test::Present)];
    let copy = |n| edit(&format!("d/{n}"), [("a".into(), Edit::Copy(source.clone()))]);
    for (bytes, transaction) in [
        (1 << 20, Transaction { conditions, ..Transaction::default() }),
        (15_000, Transaction { writes: (0..70).map(copy).collect(), ..Transaction::default() }),
    ] {
        let mut rig = HeavyHarness::new();
        rig.entity = entity([("image".into(), blob(bytes))]);
        (0..20).for_each(|_| rig.transact(transaction.clone()));
        for _ in 0..20 {
            rig.pass(100);
            assert!(matches!(&rig.proposals[..], [only] if only.budget > 1 << 20));
            rig.commit_all();
        }
        assert_eq!(rig.ended(), [None; 20]);
    }
}

#[test]
fn slow_heavy_transactions_are_not_taken_for_overload() {
    let mut rig = HeavyHarness::new();
    let mut late = std::collections::VecDeque::new();
    for _ in 0..30 {
        (0..8).for_each(|_| rig.transact(set(17_000)));
        rig.pass(100);
        late.push_back(std::mem::take(&mut rig.proposals));
        rig.proposals = late.pop_front_if(|_| rig.calls > 48).unwrap_or_default();
        rig.commit_all();
    }
    (0..100).for_each(|_| rig.transact(set(10)));
    assert!(rig.ended().iter().all(Option::is_none));
}

#[test]
fn a_transaction_that_was_over_budget_is_sent_once_more_with_the_budget_that_the_certifiers_name() {
    let mut rig = HeavyHarness::new();
    rig.transact(set(10));
    rig.pass(20);
    let first = rig.proposals.remove(0);
    for _ in 0..3 {
        rig.rule(vec![(first.caller.correlation_id, Err(DenialReason::OverBudget(50_000)))]);
        rig.pass(40);
    }
    assert_eq!(rig.proposals, [Proposal { budget: 50_000, ..first }]);
    rig.commit_all();
    assert_eq!(rig.ended(), [None]);
}

#[test]
fn a_new_leader_is_sent_what_is_pending_in_messages_of_a_bounded_size() {
    let mut rig = HeavyHarness::new();
    for _ in 0..1_000 {
        rig.call(write(3_900));
        rig.transact(set(3_900));
    }
    rig.pass(20);
    rig.term += 1;
    rig.pass(40);
    assert_eq!((rig.writes.len(), rig.proposals.len()), (2_000, 2_000));
    assert!(
        rig.proposals[..1_000].is_sorted_by_key(|it| it.caller.correlation_id)
            && rig.largest < 2 << 20
    );
}

#[test]
fn an_entity_is_looked_up_once_for_all_its_inputs() {
    let (mut rig, name) = (HeavyHarness::new(), |n: i64| format!("{n:04}"));
    rig.entity = entity((0..1_000).step_by(2).map(|n| (name(n), n.into())));
    let adds = (0..1_000).map(|n| (name(n).into(), Edit::Add(1.into())));
    rig.transact(Transaction { writes: vec![edit("e", adds)], ..Transaction::default() });
    rig.pass(100);
    let Command::Transact { pre_read: Some(pre_read), .. } = &rig.proposals[0].command else {
        panic!()
    };
    assert!(pre_read.inputs.iter().cloned().eq((0..1_000).map(|n| (n % 2 == 0).then(|| n.into()))));
    assert_eq!(rig.gets, 1);
}

/// Each conflict spells out the key, so these would come to 400 MB.
#[test]
fn a_recheck_is_given_up_when_its_conflicts_grow_too_many() {
    for (reads, conflicts) in [(2, Some(1_400)), (1_000, None)] {
        let mut rig = HeavyHarness::new();
        rig.entity = entity((0..700).map(|n| (format!("{n:03}"), true.into())));
        let read = Read {
            entity: "k".repeat(512).into(),
            attributes: Selection::All,
            position: Position(1),
        };
        rig.transact(Transaction { reads: vec![read; reads], ..Transaction::default() });
        rig.pass(100);
        let Command::Transact { pre_read: Some(it), .. } = &rig.proposals[0].command else {
            panic!()
        };
        assert_eq!(it.overtaken.as_ref().map(Vec::len), conflicts);
    }
}
