//! Who waits to be admitted, who is refused, and when they are told to come back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use meridian_flow::{Allocator, Class, Shared, Usage, work};
use meridian_model::api::{Ack, Call, Code};
use meridian_model::query::EntityState;
use meridian_model::*;
use meridian_protocol::records::{Command, Proposal};
use meridian_protocol::{
    AppendResult, CertifierProgress, Message, RegionHealth, RegionMetadata, WriteAck,
};

use super::harness::*;

const FAST_LINK: Usage = Usage { done: u32::MAX, busy: 0, queue: Duration::ZERO };

/// A gateway whose stripe acks every write at once.
struct AdmissionHarness {
    gateway: TestGateway,
    /// Other gateways leave it only ten plain writes a second.
    is_crowded_out: bool,
    health: RegionHealth,
    /// What its hub hears of each resource.
    usage: BTreeMap<Shared, Usage>,
    /// The entities of the writes that it has sent.
    sent: Vec<Key>,
    proposals: Vec<Proposal>,
    /// No store answers unless the test does.
    queries: Vec<Asked>,
    /// When each caller that was refused is to come back.
    hints: Vec<Instant>,
}

impl AdmissionHarness {
    fn new(is_crowded_out: bool) -> Self {
        let gateway = TestGateway::new(cluster(1, 1, 1));
        let (usage, sent, proposals, queries, hints) = Default::default();
        let health = RegionHealth::Open;
        let mut rig =
            Self { gateway, is_crowded_out, health, usage, sent, proposals, queries, hints };
        rig.usage.insert(Shared::Link, FAST_LINK);
        rig.pass(200);
        rig
    }

    fn idle() -> Self {
        Self::new(false)
    }

    fn crowded_out() -> Self {
        Self::new(true)
    }

    fn write(&mut self, session: u64, entity: &str) {
        self.gateway.caller.session = Some(session);
        self.gateway.call(write(entity, 1, Ack::Global));
    }

    fn describe(&mut self, session: u64, entity: &str, words: usize) {
        self.gateway.caller.session = Some(session);
        self.gateway.call(description(entity, words));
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

    /// Lets 100 ms pass, and answers each pre-read at once. Returns how many there were.
    fn answer_pre_reads(&mut self) -> usize {
        let mut pre_reads = 0;
        for _ in 0..10 {
            self.pass(10);
            while let Some(asked) = self.queries.pop() {
                self.gateway.answer(&asked, 1, found(&asked, &EntityState::default(), 0));
                pre_reads += 1;
                if self.queries.is_empty() {
                    let sent = self.gateway.tick();
                    self.proposals.extend(sent.proposals);
                    self.queries = sent.queries;
                }
            }
        }
        pre_reads
    }

    fn pass(&mut self, ms: u64) {
        let gateway = &mut self.gateway;
        for _ in 0..ms / 10 {
            gateway.wait(10);
            let sent = gateway.tick();
            let mut grant = gateway.grant(&sent, |resource| self.usage.get(&resource).copied());
            if let Some(grant) = grant.as_mut().filter(|_| self.is_crowded_out) {
                grant.rates[(Shared::KvApply, Class::Write)] = 10;
            }
            let region = RegionMetadata { health: self.health, ..metadata(Some(1)) };
            gateway.hear_hub(CertifierProgress { grant, ..progress(1, 1) }, region);
            self.proposals.extend(sent.proposals);
            self.queries.extend(sent.queries);
            self.sent.extend(ack_writes(gateway, sent.all));
            for error in gateway.role.finished().filter_map(|(_, result)| result.err()) {
                assert_eq!(error.code, Code::Overloaded);
                self.hints.push(gateway.now + error.retry_after.unwrap());
            }
        }
    }
}

fn description(entity: &str, words: usize) -> Call {
    let text = "fish ".repeat(words);
    let changes = [("description", Some(ValueRef::String(&text)))].into_iter().collect();
    Call::Write { idempotency_key: None, entity: entity.into(), changes, ack: Ack::Regional }
}

/// Returns their entities.
fn ack_writes(gateway: &mut TestGateway, sent: Vec<(Peer, Message)>) -> Vec<Key> {
    let mut entities = Vec::new();
    for (to, message) in sent {
        let Message::Append { writes, .. } = message else { continue };
        for (correlation_id, _, run) in writes {
            entities.extend(run.into_iter().map(|write| write.entity));
            let result = AppendResult { correlation_id, result: Ok(WriteAck::Global(Position(1))) };
            gateway.hear(to, Message::Appended(vec![result], point(1)));
        }
    }
    entities
}

#[test]
fn writes_give_way_to_a_transaction_and_go_on_once_the_queue_has_gone() {
    let mut rig = AdmissionHarness::crowded_out();
    (0..1_000).for_each(|session| rig.write(session, "bulk"));
    rig.transact(1, &set(1));
    rig.pass(10);
    assert!(rig.proposals.len() == 1 && rig.sent.len() < 5);

    rig.pass(200);
    rig.is_crowded_out = false;
    rig.pass(200);
    assert_eq!((rig.sent.len(), rig.hints.len()), (1_000, 0));
}

#[test]
fn a_session_that_floods_keeps_its_order_and_does_not_take_the_place_of_a_single_write() {
    let mut rig = AdmissionHarness::crowded_out();
    (0..limits::QUEUED_CALLS + 100).for_each(|nth| rig.write(1, &nth.to_string()));
    rig.write(2, "single");
    rig.pass(500);
    assert_eq!(rig.sent[..4], ["0", "1", "single", "2"].map(Key::from));
    assert_eq!(rig.hints.len(), 99);
}

#[test]
fn a_token_with_many_sessions_does_not_take_the_share_of_a_token_with_one() {
    let mut rig = AdmissionHarness::crowded_out();
    rig.gateway.caller.holder = Some("flood".into());
    (0..1_000).for_each(|session| rig.write(session, "bulk"));
    rig.gateway.caller.holder = Some("depot".into());
    (0..2).for_each(|_| rig.write(1_000, "innocent"));
    rig.pass(600);
    assert_eq!(rig.sent.iter().filter(|entity| **entity == "innocent").count(), 2);
}

#[test]
fn those_who_come_back_when_they_were_told_to_are_served() {
    let mut rig = AdmissionHarness::crowded_out();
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
    let mut rig = AdmissionHarness::idle();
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
    let mut rig = AdmissionHarness::idle();
    rig.gateway.role = rig.gateway.role.within(4 << 20);
    rig.gateway.caller.session = Some(1);
    (0..300).for_each(|_| rig.gateway.call(write("bulk", "x".repeat(2 << 10), Ack::Global)));
    rig.write(2, "lone");
    rig.pass(10);
    assert_eq!(rig.sent.len(), 38);

    rig.pass(200);
    assert_eq!((rig.sent.len(), rig.hints.len()), (301, 0));
    assert!(rig.sent[..40].contains(&"lone".into()));
}

#[test]
fn a_bulk_load_after_a_trickle_is_let_in_at_once() {
    let mut rig = AdmissionHarness::idle();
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
    let mut rig = AdmissionHarness::crowded_out();
    (0..5_000).for_each(|session| rig.write(session, "flood"));
    rig.pass(2_000);
    let soon =
        rig.hints.iter().filter(|due| **due < rig.gateway.now + Duration::from_secs(5)).count();
    assert!(rig.hints.len() > 4_900 && (2_000..3_000).contains(&soon), "{soon}");
}

#[test]
fn a_flood_of_transactions_is_refused_before_it_reaches_a_log_that_reports_no_queue() {
    let mut rig = AdmissionHarness::idle();
    rig.transact(30_000, &set(1));
    rig.pass(100);
    let sent = rig.proposals.len();
    rig.pass(2_000);
    assert!(sent < 30_000 && sent + rig.hints.len() == 30_000);
}

/// A gateway that has started 30,000 transactions, all waiting for the key-value store.
fn with_unanswered_pre_reads() -> AdmissionHarness {
    let mut rig = AdmissionHarness::idle();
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
fn a_transaction_waits_before_its_pre_read_and_reads_only_once() {
    let mut rig = with_unanswered_pre_reads();
    let places = rig.answer_pre_reads();
    assert_eq!((rig.proposals.len(), rig.queries.len()), (places, 0));
    assert!((15_001..=24_000).contains(&places), "{places} are in the log at once");

    let verdicts = commit(rig.proposals.drain(..).take(1_000), Position(1));
    rig.gateway.hear(HUB, Message::Progress(CertifierProgress { verdicts, ..progress(1, 1) }));
    let pre_reads = rig.answer_pre_reads();
    assert_eq!((pre_reads, rig.proposals.len(), rig.queries.len()), (1_000, 1_000, 0));
    assert!(matches!(rig.proposals[0].command, Command::Transact { pre_read: Some(_), .. }));

    rig.pass(2_000);
    assert_eq!(rig.hints.len(), 29_000 - places, "the rest are refused, and not left in doubt");
    let distinct: BTreeSet<_> = rig.hints.iter().collect();
    assert!(distinct.len() > rig.hints.len() / 2, "they come back at {} moments", distinct.len());
}

#[test]
fn a_burst_of_text_is_let_in_slowly_before_any_index_has_had_time_to_complain() {
    let mut rig = AdmissionHarness::idle();
    (0..4_000).for_each(|_| rig.describe(1, "bulk", 200));
    rig.pass(400);
    assert!((100..500).contains(&rig.count("bulk")), "{} were sent", rig.count("bulk"));
    rig.usage.insert(Shared::IndexApply, Usage::new(150e3, 0.3, Duration::ZERO));
    rig.pass(2_000);
    assert!(
        (2_500..3_600).contains(&rig.count("bulk")),
        "it grows, up to a limit: {}",
        rig.count("bulk")
    );
}

/// Its indexes are given nothing to apply.
#[test]
fn a_region_that_is_cut_off_takes_text_no_faster_than_at_first() {
    let mut rig = AdmissionHarness::idle();
    (0..4_000).for_each(|_| rig.describe(1, "bulk", 200));
    let [first, .., last] = [(); 3].map(|()| {
        rig.pass(500);
        rig.sent.drain(..).count()
    });
    assert!(first < 600 && (100..=first).contains(&last), "{first}, and then {last}");
}

fn texts_taken_in_two_seconds_of_a_cut() -> usize {
    let mut rig = AdmissionHarness::idle();
    rig.health = RegionHealth::CutOff;
    rig.pass(200);
    (0..4_000).for_each(|_| rig.describe(1, "bulk", 200));
    rig.pass(2_000);
    rig.count("bulk")
}

/// That is about 150,000 terms a second.
#[test]
fn a_region_that_is_cut_off_takes_text_at_the_documented_rate() {
    let text = "fish ".repeat(200);
    let each =
        work::terms(&cluster(1, 1, 1).attributes, "description", Some(ValueRef::String(&text)));
    let per_s = each * texts_taken_in_two_seconds_of_a_cut() as f64 / 2.0;
    assert!((120e3..180e3).contains(&per_s), "{per_s} terms a second");
}

// Known issue: text-admission.
#[test]
#[should_panic(expected = "the backlog of text grows too fast")]
fn a_region_that_is_cut_off_takes_under_400_texts_a_second() {
    let texts = texts_taken_in_two_seconds_of_a_cut();
    assert!(texts >= 300, "only {texts} were sent");
    assert!(texts < 800, "the backlog of text grows too fast: {texts} in 2 s");
}

/// In one of the largest texts.
const WORDS: usize = 200_000;

/// Gateways that share one allocator, and an index that takes two million words a second.
struct SharedIndexHarness {
    gateways: Vec<TestGateway>,
    allocator: Allocator,
    /// The texts that the index has yet to apply.
    backlog: usize,
}

impl SharedIndexHarness {
    fn new(gateways: usize) -> Self {
        let mut file = cluster(1, 1, 1);
        let (first, roles) = (file.nodes[0].clone(), vec![cluster::RoleName::Gateway]);
        file.nodes.extend((1..gateways).map(|nth| cluster::NodeConfig {
            name: format!("gateway-{nth}"),
            roles: roles.clone(),
            ..first.clone()
        }));
        let allocator = Allocator::new(&Cluster::new(file.clone()).unwrap(), REGION);
        let gateways = (0..gateways).map(|_| TestGateway::new(file.clone())).collect();
        Self { gateways, allocator, backlog: 0 }
    }

    /// Lets 100 ms pass. Returns how many texts each gateway has sent.
    fn round(&mut self) -> Vec<usize> {
        let (mut demands, mut texts) = (BTreeMap::new(), Vec::new());
        for (number, gateway) in (0..).zip(&mut self.gateways) {
            gateway.wait(100);
            let sent = gateway.tick();
            demands.extend(sent.demand().map(|demand| (number, demand)));
            texts.push(ack_writes(gateway, sent.all).len());
        }
        let done = self.backlog.min(1);
        self.backlog = self.backlog - done + texts.iter().sum::<usize>();
        let queue = Duration::from_millis(100 * self.backlog as u64);
        let usage = Usage::new((10 * done * WORDS) as f64, done as f64, queue);
        let usages = BTreeMap::from([(Shared::IndexApply, usage), (Shared::Link, FAST_LINK)]);
        let grants = self.allocator.allocate(|it| usages.get(&it).copied(), &demands, &[]);
        for (number, grant) in grants {
            let progress = CertifierProgress { grant: Some(Box::new(grant)), ..progress(1, 1) };
            self.gateways[usize::from(number)].hear_hub(progress, metadata(Some(1)));
        }
        texts
    }
}

/// A text waits for only half of its timeout.
#[test]
fn a_flood_at_nine_gateways_keeps_out_no_text_at_a_tenth() {
    let (mut rig, text) = (SharedIndexHarness::new(10), description("huge", WORDS));
    (0..2).for_each(|_| drop(rig.round()));
    for gateway in &mut rig.gateways[..9] {
        (0..2).for_each(|_| gateway.call(text.clone()));
    }
    let flood = |rig: &mut SharedIndexHarness| {
        for gateway in &mut rig.gateways[..9] {
            gateway.ended().iter().for_each(|_| gateway.call(text.clone()));
        }
        rig.round()
    };
    let rounds_waited = [(); 3].map(|()| {
        let others: usize = (0..205).flat_map(|_| flood(&mut rig)).sum();
        assert!(others >= 10, "the flood has stopped");
        rig.gateways[9].call(text.clone());
        (0..25).position(|_| flood(&mut rig)[9] == 1)
    });
    assert!(!rounds_waited.contains(&None), "the tenth's text was refused: {rounds_waited:?}");
}

/// Thirty gateways are each sent one at the same moment.
#[test]
fn the_largest_texts_are_not_all_let_in_at_once_by_many_gateways() {
    let mut rig = SharedIndexHarness::new(30);
    (0..2).for_each(|_| drop(rig.round()));
    for gateway in &mut rig.gateways {
        gateway.timeout = Duration::from_secs(20);
        gateway.call(description("huge", WORDS));
    }
    let sent = Vec::from_iter((2..80).map(|_| WORDS * rig.round().iter().sum::<usize>()));
    for words in sent.windows(10).map(|second| second.iter().sum::<usize>()) {
        assert!(
            words <= 3_000_000,
            "{words} words are more than a second of an index's work: {sent:?}"
        );
    }
    assert_eq!(sent.iter().sum::<usize>(), 30 * WORDS);
}

/// A gateway whose indexes are behind, 300 ms after it was sent texts of every size.
fn with_texts_for_lagging_indexes() -> AdmissionHarness {
    let mut rig = AdmissionHarness::idle();
    rig.usage.insert(Shared::IndexApply, Usage::new(16e3, 1.0, Duration::from_secs(2)));
    rig.pass(400);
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
    rig
}

#[test]
fn while_the_indexes_are_behind_only_those_who_write_much_text_wait() {
    let mut rig = with_texts_for_lagging_indexes();
    assert_eq!(["plain", "short", "occasional"].map(|it| rig.count(it)), [100, 100, 1]);
    assert!(rig.count("bulk") < 10 && (100..110).contains(&rig.proposals.len()));
    rig.pass(2_200);
    assert_eq!(rig.count("huge"), 1, "one goes in before it would be refused, and only one");
}

// Known issue: text-admission.
#[test]
#[should_panic(expected = "the first huge text waited")]
fn while_the_indexes_are_behind_a_sessions_first_huge_text_goes_in_at_once() {
    assert_eq!(with_texts_for_lagging_indexes().count("huge"), 1, "the first huge text waited");
}

#[test]
fn a_write_that_passes_two_queues_is_refused_as_soon_as_any_other() {
    let mut rig = AdmissionHarness::crowded_out();
    rig.gateway.timeout = Duration::from_secs(3);
    (0..4_000).for_each(|session| rig.describe(session, "bulk", 200));
    rig.pass(1_700);
    let in_time = rig.hints.len();
    rig.pass(1_300);
    assert_eq!(rig.sent.len() + rig.hints.len(), 4_000);
    let late = rig.hints.len() - in_time;
    assert!(late == 0, "{late} were refused after both 1.6 s and half their timeout");
}

/// In a flood, each has almost used up its wait by the time that it has its index credit.
#[test]
fn more_such_texts_do_not_make_fewer_go_in() {
    let [few, many] = [1_000, 20].map(|every_ms| {
        let mut rig = AdmissionHarness::idle();
        rig.gateway.timeout = Duration::from_secs(2);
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

/// The stripes take 2,000 a second, and the index half as many again.
#[test]
fn writes_that_wait_for_two_resources_are_normal_soon_after_a_flood() {
    const PER_STEP: usize = 20;
    let mut rig = AdmissionHarness::idle();
    rig.usage.insert(
        Shared::IndexApply,
        Usage::new(320e3, 1.0, Shared::IndexApply.target_delay(Class::Bulk)),
    );
    let (mut backlog, mut reports) = (0, VecDeque::from([Usage::default(); 20]));
    // Returns how many are sent in a second, and how many are refused.
    let mut offer = |percent: usize| {
        for _ in 0..100 {
            let before = rig.sent.len();
            (0..PER_STEP * percent / 100).for_each(|nth| rig.describe(nth as u64 % 8, "e", 100));
            rig.pass(10);
            backlog += rig.sent.len() - before;
            let done = backlog.min(PER_STEP);
            backlog -= done;
            let queue = Duration::from_millis((10 * backlog / PER_STEP) as u64);
            reports.push_back(Usage::new(
                100.0 * done as f64,
                done as f64 / PER_STEP as f64,
                queue,
            ));
            rig.usage.insert(Shared::Stripes, reports.pop_front().unwrap());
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
fn one_busy_gateway_may_fill_the_conflict_window_as_fast_as_is_allowed_and_no_faster() {
    let mut rig = AdmissionHarness::idle();
    rig.usage.insert(Shared::ConflictWindow, Usage::new(90e3, 1.0, Duration::ZERO));
    let mut second = |()| {
        for _ in 0..10 {
            (0..100).for_each(|_| rig.write(1, "e"));
            rig.pass(100);
        }
        rig.sent.drain(..).count()
    };
    let [_, sent @ ..] = [(); 20].map(&mut second);
    assert!(sent.iter().all(|it| (480..500).contains(it)), "{sent:?}, where each weighs 182");
}

#[test]
fn the_longer_a_region_has_been_away_the_later_it_asks_callers_to_come_back() {
    use RegionHealth::{Behind, CutOff, Open};
    let mut gateway = TestGateway::new(cluster(3, 1, 1));
    let mut hint_ms_after = |health, seconds| {
        for _ in 0..10 * seconds {
            gateway.wait(100);
            gateway.hear_hub(progress(1, 1), RegionMetadata { health, ..metadata(Some(1)) });
            gateway.tick();
        }
        (health != Open).then(|| {
            gateway.call(transact(set(1)));
            gateway.tick();
            gateway.result().unwrap().unwrap_err().retry_after.unwrap().as_millis()
        })
    };
    assert_eq!(hint_ms_after(CutOff, 5), Some(250));
    assert!((950..=1_000).contains(&hint_ms_after(CutOff, 27).unwrap()));
    assert_eq!(hint_ms_after(CutOff, 60), Some(2_000));
    assert_eq!(hint_ms_after(Behind, 2), Some(2_000), "it needs its cores most as it rejoins");
    hint_ms_after(Open, 2);
    assert_eq!(hint_ms_after(CutOff, 2), Some(250));
}

#[test]
fn a_removal_claims_a_term_for_each_searchable_attribute() {
    let [removed, nulled] = [true, false].map(|remove| {
        let mut file = cluster(1, 1, 1);
        let indexed = (0..20).map(|nth| format!("a{nth}").into()).collect();
        file.attributes = Attributes { indexed, ..Attributes::default() };
        let nulls = file.attributes.indexed.iter().map(|name| (name.clone(), Edit::Remove));
        let write = WriteIntent { remove, ..edit("e", nulls.filter(|_| !remove)) };
        let mut gateway = TestGateway::new(file);
        gateway.hear_hub(progress(1, 1), metadata(Some(1)));
        gateway.call(transact(Transaction { writes: vec![write], ..Transaction::default() }));
        gateway.wait(100);
        gateway.tick().demand().unwrap()[(Shared::IndexApply, Class::Transaction)]
    });
    assert!(removed == nulled && removed > 0, "{removed} for {nulled}");
}
