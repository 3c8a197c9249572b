//! Who waits for credit, who is refused, and when they are told to come back.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{Ack, Call, CallRequest, Code};
use meridian_model::cluster::ClusterFile;
use meridian_model::*;
use meridian_protocol::{
    AppendResult, BootId, CertifierProgress, DiskPressure, Effect, Input, LeaderHint, Message,
    RegionHealth, RegionMetadata, Role, Submission, WriteAck,
};
use meridian_roles::gateway::{CallId, CallerId, Gateway};

const REGION: Region = Region(0);
const HUB: Peer = Peer::Hub { region: REGION, lane: Lane(0) };
const STEP: Duration = Duration::from_millis(10);
/// Past the window for plain writes, and within the others.
const LONG_QUEUE: Duration = Duration::from_millis(300);

/// A gateway whose stripe acks every write at once, and whose hub reports `queue`.
struct AdmissionHarness {
    gateway: Gateway,
    now: Instant,
    queue: Duration,
    calls: u64,
    /// Of the token that the next calls come with.
    holder: Option<Key>,
    /// The entities of the writes that it has sent.
    sent: Vec<Key>,
    proposals: usize,
    /// When each caller that was refused is to come back.
    hints: Vec<Instant>,
}

impl AdmissionHarness {
    fn with_queue(queue: Duration) -> Self {
        let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 1)).unwrap();
        let me = Peer::Gateway { region: REGION, number: 0 };
        let gateway = Gateway::new(Arc::new(cluster), me, BootId(1), Instant::ZERO);
        let (now, holder, sent, hints) = Default::default();
        let mut rig = Self { gateway, now, queue, calls: 0, holder, sent, proposals: 0, hints };
        rig.pass(200);
        rig
    }

    fn call(&mut self, session: u64, call: Call) {
        self.calls += 1;
        let request = CallRequest { call, bookmark: None, timeout: Duration::from_secs(5) };
        let sender = CallerId { holder: self.holder.clone(), session: Some(session) };
        self.gateway.call_as(self.now, CallId(self.calls), sender, request);
    }

    fn write(&mut self, session: u64, entity: &str) {
        let changes = [("a", Some(ValueRef::Integer(1)))].into_iter().collect();
        let write =
            Call::Write { idempotency_key: None, entity: entity.into(), changes, ack: Ack::Global };
        self.call(session, write);
    }

    fn hear(&mut self, from: Peer, message: Message) {
        self.gateway.step(self.now, Input::Message { from, message }, &mut Vec::new());
    }

    fn pass(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.now = self.now + STEP;
            self.hear_hub();
            let mut effects = Vec::new();
            self.gateway.step(self.now, Input::Tick, &mut effects);
            effects.into_iter().for_each(|effect| self.carry_out(effect));
            for error in self.gateway.finished().filter_map(|(_, ending)| ending.err()) {
                assert_eq!(error.code, Code::Overloaded);
                self.hints.push(self.now + error.retry_after.unwrap());
            }
        }
    }

    fn hear_hub(&mut self) {
        let (folded, queue) = (vec![BlockId::default()], self.queue);
        let mut progress = CertifierProgress { folded, queue, ..CertifierProgress::default() };
        (progress.head.fold.0, progress.head.position) = (1, Position(1));
        self.hear(HUB, Message::Progress(progress));
        let leader = Some(LeaderHint { term: 1, lane: Lane(0) });
        let region_metadata = RegionMetadata {
            revision: (BootId(0), 1),
            round_trip: Duration::ZERO,
            epoch: Epoch(0),
            health: RegionHealth::Open,
            sequencer: leader,
            stripes: vec![leader],
            disk_pressure: DiskPressure::Normal,
            stripe_disk_pressure: Vec::new(),
        };
        self.hear(HUB, Message::RegionMetadata(region_metadata));
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Send { to, message: Message::Append { writes, .. } } => {
                for (correlation_id, _, update) in writes {
                    self.sent.push(update.entity);
                    let result = Ok(WriteAck::Global(Position(1)));
                    self.hear(to, Message::Appended(vec![AppendResult { correlation_id, result }]));
                }
            }
            Effect::Send { message: Message::Submit(_, all), .. } => {
                self.proposals +=
                    all.iter().filter(|it| matches!(it, Submission::Proposal(_))).count();
            }
            _ => {}
        }
    }
}

#[test]
fn writes_give_way_to_a_transaction_and_go_on_once_the_queue_has_gone() {
    let mut rig = AdmissionHarness::with_queue(LONG_QUEUE);
    (0..1_000).for_each(|session| rig.write(session, "bulk"));
    let edits = vec![("a".into(), Edit::Set(Value::Integer(1)))];
    let writes = vec![WriteIntent { target: WriteTarget::Key("e".into()), remove: false, edits }];
    let transaction = Transaction { writes, ..Transaction::default() };
    rig.call(0, Call::Transact { idempotency_key: None, transaction });
    rig.pass(10);
    assert!(rig.proposals == 1 && rig.sent.len() < 5);

    rig.pass(200);
    rig.queue = Duration::ZERO;
    rig.pass(200);
    assert_eq!((rig.sent.len(), rig.hints.len()), (1_000, 0));
}

#[test]
fn a_session_that_floods_keeps_its_order_and_does_not_take_the_place_of_a_single_write() {
    let mut rig = AdmissionHarness::with_queue(LONG_QUEUE);
    (0..limits::QUEUED_CALLS + 100).for_each(|nth| rig.write(1, &nth.to_string()));
    rig.write(2, "single");
    rig.pass(500);
    assert_eq!(rig.sent[..4], ["0", "1", "single", "2"].map(Key::from));
    assert_eq!(rig.hints.len(), 99);
}

#[test]
fn a_token_with_many_sessions_does_not_take_the_turns_of_a_token_with_one() {
    let mut rig = AdmissionHarness::with_queue(LONG_QUEUE);
    rig.holder = Some("flood".into());
    (0..1_000).for_each(|session| rig.write(session, "bulk"));
    rig.holder = Some("depot".into());
    (0..2).for_each(|_| rig.write(1_000, "innocent"));
    rig.pass(600);
    assert_eq!(rig.sent.iter().filter(|entity| **entity == "innocent").count(), 2);
}

#[test]
fn those_who_come_back_when_they_were_told_to_are_served() {
    let mut rig = AdmissionHarness::with_queue(LONG_QUEUE);
    (0..60).for_each(|session| rig.write(session, "first try"));
    rig.pass(2_000);
    let hints = std::mem::take(&mut rig.hints);
    assert!(hints.len() >= 40 && hints.is_sorted());
    for (session, due) in (0..).zip(hints) {
        rig.pass((due - rig.now).as_millis() as u64);
        rig.write(session, "second try");
    }
    rig.pass(500);
    assert_eq!((rig.sent.len(), rig.hints.len()), (60, 0));
}

#[test]
fn a_thread_that_stalls_is_not_taken_for_one_that_is_full() {
    let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
    rig.pass(50);
    for _ in 0..50 {
        rig.now = rig.now + 10 * STEP;
        for _ in 0..20 {
            (0..10).for_each(|session| rig.write(session, "bulk"));
            rig.pass(10);
        }
    }
    assert_eq!((rig.sent.len(), rig.hints.len()), (10_000, 0));
}

#[test]
fn a_burst_of_sizeable_writes_is_let_in_as_others_end_and_a_lone_write_passes_it() {
    let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
    rig.gateway = rig.gateway.within(4 << 20);
    let value = Value::from("x".repeat(2 << 10));
    for _ in 0..300 {
        let changes = [("a", Some(value.as_ref()))].into_iter().collect();
        rig.call(
            1,
            Call::Write { idempotency_key: None, entity: "bulk".into(), changes, ack: Ack::Global },
        );
    }
    rig.write(2, "lone");
    rig.pass(10);
    assert_eq!(rig.sent.len(), 37);

    rig.pass(200);
    assert_eq!((rig.sent.len(), rig.hints.len()), (301, 0));
    assert!(rig.sent[..40].contains(&"lone".into()));
}

#[test]
fn a_bulk_load_after_a_trickle_is_let_in_at_once() {
    let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
    for _ in 0..200 {
        rig.write(1, "trickle");
        rig.pass(30);
    }
    (0..10_000).for_each(|_| rig.write(2, "bulk"));
    rig.pass(10);
    let at_once = rig.sent.len() - 200;
    rig.pass(3_000);
    assert_eq!((at_once, rig.hints.len()), (10_000, 0));
}

#[test]
fn a_crowd_that_is_refused_is_not_all_told_to_come_back_at_once() {
    let mut rig = AdmissionHarness::with_queue(LONG_QUEUE);
    (0..5_000).for_each(|session| rig.write(session, "crowd"));
    rig.pass(2_000);
    let soon = rig.hints.iter().filter(|due| **due < rig.now + Duration::from_secs(5)).count();
    assert!(rig.hints.len() > 4_900 && (2_000..3_000).contains(&soon), "{soon}");
}

#[test]
fn a_flood_of_transactions_is_refused_before_it_reaches_a_log_that_reports_no_queue() {
    let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
    let edits = vec![("a".into(), Edit::Set(Value::Integer(1)))];
    let writes = vec![WriteIntent { target: WriteTarget::Key("e".into()), remove: false, edits }];
    let transaction = Transaction { writes, ..Transaction::default() };
    for session in 0..30_000 {
        rig.call(
            session,
            Call::Transact { idempotency_key: None, transaction: transaction.clone() },
        );
    }
    rig.pass(100);
    let sent = rig.proposals;
    rig.pass(2_000);
    assert!(sent < 30_000 && sent + rig.hints.len() == 30_000);
}
