//! Who waits for credit, who is refused, and when they are told to come back.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{Ack, Call, Code};
use meridian_model::cluster::ClusterFile;
use meridian_model::query::EntityState;
use meridian_model::*;
use meridian_protocol::disk::RecoveredDisk;
use meridian_protocol::records::{Command, Proposal};
use meridian_protocol::{
    AppendResult, BootId, CertifierProgress, Effect, Input, Message, RegionHealth, RegionMetadata,
    Role, WriteAck,
};
use meridian_roles::{Hub, RoleBudget};

use crate::harness::*;

/// Past the window for plain writes, and within the others.
const LONG_QUEUE: Duration = Duration::from_millis(300);

/// A gateway whose stripe acks every write at once, and whose hub reports `queue`.
struct AdmissionHarness {
    gateway: TestGateway,
    queue: Duration,
    index_queue_ms: u16,
    health: RegionHealth,
    /// Otherwise the hub does not answer when it is asked for one.
    grants_permits: bool,
    /// It has asked for one.
    wants_permit: bool,
    /// The entities of the writes that it has sent.
    sent: Vec<Key>,
    proposals: Vec<Proposal>,
    /// No store answers unless the test does.
    queries: Vec<Asked>,
    /// When each caller that was refused is to come back.
    hints: Vec<Instant>,
}

impl AdmissionHarness {
    fn with_queue(queue: Duration) -> Self {
        Self::in_cluster(cluster(1, 1, 1), queue)
    }

    fn in_cluster(file: ClusterFile, queue: Duration) -> Self {
        let gateway = TestGateway::new(file);
        let (sent, proposals, queries, hints) = Default::default();
        let mut rig = Self {
            gateway,
            queue,
            index_queue_ms: 0,
            health: RegionHealth::Open,
            grants_permits: false,
            wants_permit: false,
            sent,
            proposals,
            queries,
            hints,
        };
        rig.pass(200);
        rig
    }

    fn write(&mut self, session: u64, entity: &str) {
        self.gateway.caller.session = Some(session);
        self.gateway.call(write(entity, 1, Ack::Global));
    }

    fn describe(&mut self, session: u64, entity: &str, words: usize) {
        let text = "fish ".repeat(words);
        let changes = [("description", Some(ValueRef::String(&text)))].into_iter().collect();
        let (entity, ack) = (entity.into(), Ack::Regional);
        self.gateway.caller.session = Some(session);
        self.gateway.call(Call::Write { idempotency_key: None, entity, changes, ack });
    }

    fn count(&self, entity: &str) -> usize {
        self.sent.iter().filter(|sent| **sent == entity).count()
    }

    /// Sends it once from each of so many sessions.
    fn transact(&mut self, sessions: u64, transaction: &Transaction) {
        for session in 0..sessions {
            self.gateway.caller.session = Some(session);
            self.gateway.call(transact(transaction.clone()));
        }
    }

    fn pass(&mut self, ms: u64) {
        let Self { ref mut gateway, queue, index_queue_ms, health, .. } = *self;
        for _ in 0..ms / 10 {
            gateway.wait(10);
            gateway.hear_hub(
                CertifierProgress { queue, index_queue_ms, ..progress(1, 1) },
                RegionMetadata { health, ..metadata(Some(1)) },
            );
            let sent = gateway.tick();
            self.proposals.extend(sent.proposals);
            self.queries.extend(sent.queries);
            for (to, message) in sent.all {
                self.wants_permit |= matches!(message, Message::AskTextPermit);
                if self.grants_permits && matches!(message, Message::AskTextPermit) {
                    gateway.hear(to, Message::TextPermit(true));
                }
                let Message::Append { writes, .. } = message else { continue };
                for (correlation_id, _, run) in writes {
                    self.sent.extend(run.into_iter().map(|write| write.entity));
                    let result = Ok(WriteAck::Global(Position(1)));
                    gateway.hear(
                        to,
                        Message::Appended(vec![AppendResult { correlation_id, result }], point(1)),
                    );
                }
            }
            for error in gateway.role.finished().filter_map(|(_, result)| result.err()) {
                assert_eq!(error.code, Code::Overloaded);
                self.hints.push(gateway.now + error.retry_after.unwrap());
            }
        }
    }
}

#[test]
fn writes_give_way_to_a_transaction_and_go_on_once_the_queue_has_gone() {
    let mut rig = AdmissionHarness::with_queue(LONG_QUEUE);
    (0..1_000).for_each(|session| rig.write(session, "bulk"));
    rig.transact(1, &set(1));
    rig.pass(10);
    assert!(rig.proposals.len() == 1 && rig.sent.len() < 5);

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
fn a_token_with_many_sessions_does_not_take_the_share_of_a_token_with_one() {
    let mut rig = AdmissionHarness::with_queue(LONG_QUEUE);
    rig.gateway.caller.holder = Some("flood".into());
    (0..1_000).for_each(|session| rig.write(session, "bulk"));
    rig.gateway.caller.holder = Some("depot".into());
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
        rig.pass((due - rig.gateway.now).as_millis() as u64);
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
        rig.gateway.wait(100);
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
    rig.gateway.role = rig.gateway.role.within(4 << 20);
    rig.gateway.caller.session = Some(1);
    (0..300).for_each(|_| rig.gateway.call(write("bulk", "x".repeat(2 << 10), Ack::Global)));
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
fn a_flood_that_is_refused_is_not_all_told_to_come_back_at_once() {
    let mut rig = AdmissionHarness::with_queue(LONG_QUEUE);
    (0..5_000).for_each(|session| rig.write(session, "flood"));
    rig.pass(2_000);
    let soon =
        rig.hints.iter().filter(|due| **due < rig.gateway.now + Duration::from_secs(5)).count();
    assert!(rig.hints.len() > 4_900 && (2_000..3_000).contains(&soon), "{soon}");
}

#[test]
fn a_flood_of_transactions_is_refused_before_it_reaches_a_log_that_reports_no_queue() {
    let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
    rig.transact(30_000, &set(1));
    rig.pass(100);
    let sent = rig.proposals.len();
    rig.pass(2_000);
    assert!(sent < 30_000 && sent + rig.hints.len() == 30_000);
}

/// A gateway that has started 30,000 transactions, all waiting for the key-value store.
fn with_unanswered_pre_reads() -> AdmissionHarness {
    let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
    let conditions = vec![Condition::Test(Field::new("e", "a"), Test::Present)];
    rig.transact(30_000, &Transaction { conditions, ..set(1) });
    rig.pass(10);
    rig
}

#[test]
fn transactions_that_wait_for_a_dead_shard_hold_up_no_other() {
    let mut rig = with_unanswered_pre_reads();
    rig.transact(1, &set(1));
    rig.pass(10);
    assert_eq!(rig.proposals.len(), 1);
}

#[test]
fn a_transaction_waits_for_a_slot_after_its_pre_read_and_does_not_read_again() {
    let mut rig = with_unanswered_pre_reads();
    while let Some(asked) = rig.queries.pop() {
        rig.gateway.answer(&asked, 1, found(&asked, &EntityState::default(), 0));
        if rig.queries.is_empty() {
            let sent = rig.gateway.tick();
            rig.proposals.extend(sent.proposals);
            rig.queries = sent.queries;
        }
    }
    rig.pass(100);
    assert_eq!(rig.proposals.len(), 24_000);

    let verdicts = commit(rig.proposals.drain(..).take(1_000), Position(1));
    rig.gateway.hear(HUB, Message::Progress(CertifierProgress { verdicts, ..progress(1, 1) }));
    rig.pass(100);
    assert_eq!((rig.proposals.len(), rig.queries.len()), (1_000, 0));
    assert!(matches!(rig.proposals[0].command, Command::Transact { pre_read: Some(_), .. }));

    rig.pass(2_000);
    assert_eq!(rig.hints.len(), 5_000, "the rest are refused, and not left in doubt");
    let distinct: std::collections::BTreeSet<_> = rig.hints.iter().collect();
    assert!(distinct.len() > 2_500, "they all come back at {} moments", distinct.len());
}

#[test]
fn a_burst_of_text_is_let_in_slowly_before_any_index_has_had_time_to_complain() {
    let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
    (0..4_000).for_each(|_| rig.describe(1, "bulk", 200));
    rig.pass(400);
    assert!((100..500).contains(&rig.count("bulk")), "{} were sent", rig.count("bulk"));
    rig.pass(2_000);
    assert!((2_500..3_600).contains(&rig.count("bulk")), "it grows, up to a limit");
}

#[test]
fn while_the_indexes_are_behind_only_those_who_write_much_text_wait() {
    let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
    rig.index_queue_ms = 2_000;
    rig.pass(200);
    (0..1_000).for_each(|_| rig.describe(1, "bulk", 200));
    (0..5).for_each(|_| rig.describe(2, "huge", 100_000));
    let note = |words| [("description".into(), Edit::Set("fish ".repeat(words).as_str().into()))];
    let transaction =
        |words| Transaction { writes: vec![edit("e", note(words))], ..Transaction::default() };
    (0..100).for_each(|_| rig.transact(1, &transaction(200)));
    rig.describe(3, "occasional", 200);
    for session in 4..104 {
        rig.describe(session, "short", 5);
        rig.write(session, "plain");
    }
    rig.transact(100, &transaction(5));
    rig.pass(300);
    assert_eq!(["plain", "short", "occasional", "huge"].map(|it| rig.count(it)), [100, 100, 1, 1]);
    assert!(rig.count("bulk") < 10 && (100..110).contains(&rig.proposals.len()));
}

#[test]
fn a_write_that_passes_two_queues_is_refused_as_soon_as_any_other() {
    let mut rig = AdmissionHarness::with_queue(LONG_QUEUE);
    rig.gateway.timeout = Duration::from_secs(3);
    (0..4_000).for_each(|session| rig.describe(session, "bulk", 200));
    rig.pass(1_700);
    let in_time = rig.hints.len();
    rig.pass(1_300);
    assert_eq!(rig.sent.len() + rig.hints.len(), 4_000);
    let late = rig.hints.len() - in_time;
    assert!(late == 0, "{late} were refused after both 1.6 s and half their timeout");
}

#[test]
fn a_region_that_is_cut_off_takes_text_no_faster_than_at_first() {
    let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
    rig.health = RegionHealth::CutOff;
    rig.pass(200);
    (0..4_000).for_each(|_| rig.describe(1, "bulk", 200));
    rig.pass(2_000);
    assert!((300..800).contains(&rig.count("bulk")), "{} were sent", rig.count("bulk"));
}

/// How many of 500,000 words in short texts, to so many entities, pass eight lagging shards in 1 s.
fn short_texts_sent(entities: usize) -> usize {
    let mut file = cluster(1, 1, 1);
    file.shards.index = 8;
    file.nodes[0]
        .roles
        .extend((1..8).map(|it| cluster::RoleName::Store(StoreKind::Index, Shard(it))));
    let mut rig = AdmissionHarness::in_cluster(file, Duration::ZERO);
    rig.index_queue_ms = 2_000;
    for tick in 0..100 {
        for nth in 200 * tick..200 * (tick + 1) {
            rig.describe(1, &(nth % entities).to_string(), 25);
        }
        rig.pass(10);
    }
    rig.sent.len()
}

#[test]
fn short_texts_are_paced_only_beyond_what_their_shards_are_planned_for() {
    assert_eq!(short_texts_sent(usize::MAX), 20_000);
    assert!(short_texts_sent(1) < 8_000);
}

/// Thirty gateways are each sent one at the same moment, and ask one real hub for their permits.
#[test]
fn the_largest_texts_are_not_all_let_in_at_once_by_many_gateways() {
    const WORDS: usize = 200_000;
    let mut file = cluster(1, 1, 1);
    let (first, roles) = (file.nodes[0].clone(), vec![cluster::RoleName::Gateway]);
    file.nodes.extend((1..30).map(|nth| cluster::NodeConfig {
        name: format!("gateway-{nth}"),
        roles: roles.clone(),
        ..first.clone()
    }));
    let (cluster, disk) = (Arc::new(Cluster::new(file.clone()).unwrap()), RecoveredDisk::empty());
    let mut hub = Hub::new(cluster, HUB, BootId(1), disk, RoleBudget::default(), Instant::ZERO);
    let mut rigs = [(); 30].map(|()| AdmissionHarness::in_cluster(file.clone(), Duration::ZERO));
    for rig in &mut rigs {
        rig.gateway.timeout = Duration::from_secs(20);
        rig.describe(1, "huge", WORDS);
    }
    let words_in_10_ms = |_| {
        for (number, rig) in (0..).zip(&mut rigs) {
            rig.pass(10);
            if std::mem::take(&mut rig.wants_permit) {
                let (from, mut effects) = (Peer::Gateway { region: REGION, number }, Vec::new());
                let ask = Input::Message { from, message: Message::AskTextPermit };
                hub.step(rig.gateway.now, ask, &mut effects);
                for effect in effects {
                    let Effect::Send { message, .. } = effect else { continue };
                    rig.gateway.hear(HUB, message);
                }
            }
        }
        WORDS * rigs.iter_mut().map(|rig| rig.sent.drain(..).count()).sum::<usize>()
    };
    let sent = Vec::from_iter((0..800).map(words_in_10_ms));
    for words in sent.windows(100).map(|second| second.iter().sum::<usize>()) {
        assert!(words <= 3_000_000, "{words} words are more than a second of an index's work");
    }
    let texts = sent.iter().sum::<usize>() / WORDS;
    assert_eq!(texts, 4, "one is let in every 2 s");
}

#[test]
fn such_a_text_waits_for_a_permit_but_not_for_a_hub_that_is_silent() {
    for (permit, wait_ms) in [(Some(true), 100), (None, 1_000), (Some(false), 2_000)] {
        let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
        rig.describe(1, "huge", 200_000);
        let waited = (0..20).take_while(|_| {
            rig.pass(100);
            permit.inspect(|it| rig.gateway.hear(HUB, Message::TextPermit(*it)));
            rig.count("huge") == 0
        });
        assert!((wait_ms - 100..=wait_ms).contains(&(100 * waited.count())), "{permit:?}");
    }
}

/// In a flood, each has almost used up its wait by the time that it has its index credit.
#[test]
fn more_such_texts_do_not_make_fewer_go_in() {
    let [few, many] = [1_000, 20].map(|every_ms| {
        let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
        (rig.grants_permits, rig.gateway.timeout) = (true, Duration::from_secs(2));
        // Short words, so that the gateway has the memory for them all.
        let text = "a ".repeat(150_000);
        let changes = [("description", Some(ValueRef::String(&text)))].into_iter().collect();
        let (entity, ack) = ("huge".into(), Ack::Global);
        let write = Call::Write { idempotency_key: None, entity, changes, ack };
        for _ in 0..10_000 / every_ms {
            rig.gateway.call(write.clone());
            rig.pass(every_ms);
        }
        rig.count("huge")
    });
    assert!(many >= few, "{many} went in, and {few} when fewer were offered");
}

// Known issue: index-falls-behind.
#[test]
#[should_panic(expected = "the only copy slowed a writer")]
fn the_only_copy_of_an_index_slows_no_writer() {
    let sent = [0, 2_000].map(|index_queue_ms| {
        let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
        rig.index_queue_ms = index_queue_ms;
        rig.pass(2_000);
        (0..100).for_each(|_| rig.describe(1, "bulk", 200));
        rig.pass(1_000);
        rig.count("bulk")
    });
    assert_eq!(sent[0], sent[1], "the only copy slowed a writer");
}

/// The stores take 2,000 a second, and index credit lets half as many again through to their queue.
#[test]
fn writes_that_wait_for_index_credit_too_are_normal_soon_after_a_flood() {
    const PER_STEP: usize = 20;
    let mut rig = AdmissionHarness::with_queue(Duration::ZERO);
    let (mut backlog, mut reports) = (0, VecDeque::from([Duration::ZERO; 20]));
    // Returns how many are sent in a second, and how many are refused.
    let mut offer = |percent: usize| {
        for _ in 0..100 {
            let before = rig.sent.len();
            (0..PER_STEP * percent / 100).for_each(|nth| rig.describe(nth as u64 % 8, "e", 100));
            rig.pass(10);
            backlog = (backlog + rig.sent.len() - before).saturating_sub(PER_STEP);
            reports.push_back(Duration::from_millis((10 * backlog / PER_STEP) as u64));
            rig.queue = reports.pop_front().unwrap();
        }
        (rig.sent.drain(..).count(), rig.hints.drain(..).count())
    };
    (0..4).for_each(|_| _ = offer(90));
    let flood = [300; 12].map(&mut offer);
    assert!(flood.iter().all(|(sent, _)| *sent > 70 * PER_STEP), "{flood:?}");
    let after = [90; 9].map(offer);
    assert!(after[5..].iter().all(|(_, refused)| *refused == 0), "{after:?}");
}

#[test]
fn writes_are_slowed_while_the_window_fills_and_one_busy_gateway_then_gains_on_its_share() {
    let mut rig = AdmissionHarness::in_cluster(cluster(3, 1, 1), Duration::ZERO);
    let mut second = |is_filling| {
        let before = rig.sent.len();
        for _ in 0..10 {
            if is_filling {
                rig.gateway.hear(HUB, Message::WindowFilling(180_000));
            }
            (0..100).for_each(|_| rig.write(1, "e"));
            rig.pass(100);
        }
        rig.sent.len() - before
    };
    assert_eq!(second(false), 1_000);
    let [_, slowed] = [true; 2].map(&mut second);
    assert!((200..333).contains(&slowed), "{slowed}, where an equal share is 333");
    let [.., last] = [false; 20].map(&mut second);
    assert!(last >= 1_000, "{last}");
}
