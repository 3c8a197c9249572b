//! More light queries than the stores can answer, and more transactions than the log can decide.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meridian_flow::{Class, Shared, Usage};
use meridian_model::api::{At, Call};
use meridian_model::query::{EntityState, Query, QueryAnswer, Search};
use meridian_model::*;
use meridian_protocol::records::Proposal;
use meridian_protocol::{CertifierProgress, RegionMetadata};

use super::harness::*;

/// A gateway whose stores each answer so many queries in 10 ms, in the order that they came.
struct OverloadHarness {
    gateway: TestGateway,
    capacity: usize,
    queues: BTreeMap<Peer, VecDeque<Asked>>,
    /// The log decides so many proposals in 10 ms, resends included.
    log_capacity: usize,
    /// It does the work of so many of those steps at once.
    bunch: usize,
    log: VecDeque<Proposal>,
    /// What each store, and the log, has done in each of its last steps.
    done: BTreeMap<Peer, VecDeque<usize>>,
    longest_hint: Duration,
    /// How many queries have been sent to other regions.
    abroad: usize,
    answered: usize,
    /// Each refusal, with when its caller is to come back.
    refused: Vec<(u64, Instant)>,
}

impl OverloadHarness {
    fn new(regions: usize, capacity: usize) -> Self {
        Self {
            gateway: TestGateway::new(cluster(regions, 1, 1)),
            capacity,
            queues: BTreeMap::new(),
            log_capacity: usize::MAX,
            bunch: 1,
            log: VecDeque::new(),
            done: BTreeMap::new(),
            longest_hint: Duration::ZERO,
            abroad: 0,
            answered: 0,
            refused: Vec::new(),
        }
    }

    /// Offers three times the capacity for a second. Returns the calls that were answered, or
    /// got as far as the log.
    fn flood(&mut self, call: &Call) -> Vec<u64> {
        self.offer(call, 3 * self.capacity.min(self.log_capacity))
    }

    /// The same, with so many calls in each 10 ms.
    fn offer(&mut self, call: &Call, calls: usize) -> Vec<u64> {
        self.offer_for(100, call, calls)
    }

    fn offer_for(&mut self, steps: usize, call: &Call, calls: usize) -> Vec<u64> {
        let Self {
            gateway,
            capacity,
            queues,
            log_capacity,
            bunch,
            log,
            longest_hint,
            abroad,
            refused,
            ..
        } = self;
        let mut served = Vec::new();
        for _ in 0..steps {
            gateway.wait(10);
            gateway.hear_hub(progress(1, 1), metadata(Some(1)));
            (0..calls).for_each(|_| gateway.call(call.clone()));
            let mut sent = gateway.tick();
            *abroad += sent.queries.iter().filter(|it| it.0.region() != REGION).count();
            sent.queries.drain(..).for_each(|it| queues.entry(it.0).or_default().push_back(it));
            for (store, queue) in &mut *queues {
                let count = queue.len().min(*capacity);
                let done = self.done.entry(*store).or_default();
                gateway.store_usage = usage(done, count, queue.len() - count, *capacity);
                queue
                    .drain(..count)
                    .for_each(|asked| gateway.answer(&asked, 1, empty_answer(&asked)));
                self.answered += count;
            }
            log.extend(sent.proposals.drain(..));
            let is_due = (gateway.ms() as usize / 10).is_multiple_of(*bunch);
            let decided = if is_due { log.len().min(*log_capacity * *bunch) } else { 0 };
            let verdicts = commit(log.drain(..decided), Position(1));
            let waiting = log.len().saturating_sub(log_capacity.saturating_mul(*bunch - 1));
            let at_hubs = usage(self.done.entry(HUB).or_default(), decided, waiting, *log_capacity);
            // Between two bunches it is at work on the next.
            let at_hubs = if log.is_empty() { at_hubs } else { Usage { busy: 1_000, ..at_hubs } };
            let grant = gateway.grant(&sent, |it| (it == Shared::Hubs).then_some(at_hubs));
            gateway.hear_hub(
                CertifierProgress { verdicts, grant, ..progress(1, 1) },
                metadata(Some(1)),
            );
            for (id, result) in gateway.role.finished() {
                match result {
                    Ok(_) => served.push(id.0),
                    Err(error) => {
                        refused.extend(error.retry_after.map(|hint| (id.0, gateway.now + hint)));
                        *longest_hint = error.retry_after.unwrap_or_default().max(*longest_hint)
                    }
                }
            }
        }
        served
    }
}

/// Adds one step's `count` to what a server has lately `done`, and returns what it would report.
fn usage(done: &mut VecDeque<usize>, count: usize, waiting: usize, capacity: usize) -> Usage {
    done.push_front(count);
    done.truncate(10);
    let per_step = done.iter().sum::<usize>() as f64 / done.len() as f64;
    let queue = Duration::from_millis((10 * waiting / capacity) as u64);
    let busy = if waiting > 0 { 1.0 } else { per_step / capacity as f64 };
    Usage::new(100.0 * per_step, busy, queue)
}

fn empty_answer(asked: &Asked) -> Answer {
    match asked.1.query {
        Query::Get(_) => found(asked, &EntityState::default(), 0),
        _ => Ok(QueryAnswer::Hits { hits: Vec::new(), more: false }),
    }
}

/// A transaction that needs a pre-read.
fn guarded() -> Call {
    let conditions = vec![Condition::Test(Field::new("e", "a"), Test::Absent)];
    transact(Transaction { conditions, ..set(1) })
}

#[test]
fn reads_and_pre_reads_go_on_at_the_stores_capacity_however_many_are_offered() {
    for call in [read(["e"]), guarded()] {
        let mut rig = OverloadHarness::new(1, 60);
        let [.., last] = [(); 7].map(|()| rig.flood(&call).len());
        assert!(last > 5_000, "{last} of a possible 6,000");
    }
}

/// Left to time out, they would all come back at once, and take the processor from the stores.
#[test]
fn reads_that_the_stores_cannot_take_are_refused_and_told_to_spread_out() {
    let mut rig = OverloadHarness::new(1, 60);
    (0..3).for_each(|_| drop(rig.flood(&read(["e"]))));
    assert!(rig.longest_hint > Duration::from_secs(5), "{:?}", rig.longest_hint);
}

#[test]
fn transactions_whose_pre_reads_the_stores_cannot_take_are_refused_likewise() {
    let mut rig = OverloadHarness::new(1, 60);
    (0..3).for_each(|_| drop(rig.flood(&guarded())));
    assert!(rig.longest_hint > Duration::from_secs(5), "pre-reads pile up until they time out");
}

#[test]
fn a_read_that_waits_for_its_shard_is_refused_after_the_documented_time() {
    let (mut rig, call) = (OverloadHarness::new(1, 1), read(["e"]));
    rig.gateway.timeout = Duration::from_secs(10);
    rig.offer_for(20, &call, 0);
    rig.offer_for(1, &call, 4_000);
    rig.offer_for(155, &call, 0);
    assert!(rig.refused.is_empty() && rig.answered > 40);
    rig.offer_for(10, &call, 0);
    let in_time = rig.refused.len();
    rig.offer_for(300, &call, 0);
    let late = rig.refused.len() - in_time;
    assert!(in_time > 3_000 && late == 0, "{late} were refused after 1.6 s, and {in_time} at it");
}

/// The stores are only a little faster than the log, so a pre-read outlasts the lease on its slot.
#[test]
fn transactions_that_wait_for_the_stores_and_then_for_the_log_keep_the_log_busy() {
    let mut rig = OverloadHarness { log_capacity: 10, bunch: 30, ..OverloadHarness::new(1, 12) };
    let served = [(); 9].map(|()| rig.flood(&guarded()).len());
    assert!(served.iter().all(|it| *it >= 800), "{served:?} of 1,000 a second");
}

#[test]
fn a_flood_of_transactions_with_short_timeouts_is_served_too() {
    let mut rig = OverloadHarness { log_capacity: 10, ..OverloadHarness::new(1, 60) };
    rig.gateway.timeout = Duration::from_millis(500);
    let served = [(); 9].map(|()| rig.flood(&transact(set(1))).len());
    assert!(served[8] > 700, "commits collapsed: {served:?} of 1,000 a second");
}

fn serve_short_timeouts(timeout_ms: u64, bunch: usize) {
    let mut rig = OverloadHarness { log_capacity: 10, bunch, ..OverloadHarness::new(1, 60) };
    rig.gateway.timeout = Duration::from_millis(timeout_ms);
    let served = [(); 20].map(|()| rig.flood(&transact(set(1))).len());
    let is_served = served[4..].iter().all(|it| *it > 700);
    assert!(is_served, "commits collapsed: {served:?} of 1,000 a second");
}

#[test]
fn and_goes_on_being_served_from_its_fifth_second() {
    serve_short_timeouts(500, 1);
    serve_short_timeouts(1_000, 1);
    serve_short_timeouts(1_000, 25);
}

#[test]
fn a_flood_of_transactions_with_timeouts_of_300_ms_is_served() {
    serve_short_timeouts(300, 1);
}

/// Their own verdicts come too late, but the log's queue stays short for everybody else.
#[test]
fn callers_who_give_up_at_once_do_not_fill_the_log() {
    for timeout_ms in [20, 100, 300] {
        let mut rig = OverloadHarness { log_capacity: 10, ..OverloadHarness::new(1, 60) };
        rig.gateway.timeout = Duration::from_millis(timeout_ms);
        (0..12).for_each(|_| drop(rig.flood(&transact(set(1)))));
        assert!(rig.log.len() < 500, "the log is {} ms behind", rig.log.len());
    }
}

/// With fixed limits the queue outlasted the wait for a resend, and nearly all work was on duplicates
/// or for callers who had given up.
#[test]
fn a_small_store_or_log_stays_useful_under_a_flood_and_is_normal_soon_after() {
    let cases = [
        (1, usize::MAX, read(["e"])),
        (1, usize::MAX, guarded()),
        (60, 10, guarded()),
        (60, 10, transact(set(1))),
    ];
    for (capacity, log_capacity, call) in cases {
        let mut rig = OverloadHarness { log_capacity, ..OverloadHarness::new(1, capacity) };
        let per_s = 100 * capacity.min(log_capacity);
        let served = [(); 12].map(|()| rig.flood(&call).len());
        assert!(served.iter().all(|it| *it > per_s * 7 / 10), "{served:?} of {per_s} a second");

        (0..4).for_each(|_| drop(rig.offer(&call, per_s / 200)));
        let first = rig.gateway.calls + 1;
        let served = rig.offer(&call, per_s / 100);
        let prompt = served.iter().filter(|call| **call >= first).count();
        assert!(prompt >= per_s * 98 / 100, "{prompt} of {per_s} afterwards");
    }
}

#[test]
fn a_flood_of_transactions_makes_no_pre_reads_for_those_that_the_log_cannot_take() {
    let mut rig = OverloadHarness { log_capacity: 20, ..OverloadHarness::new(1, 60) };
    (0..5).for_each(|_| drop(rig.flood(&guarded())));
    let before = rig.answered;
    let commits: usize = (0..5).map(|_| rig.flood(&guarded()).len()).sum();
    let pre_reads = rig.answered - before;
    assert!(commits > 9_000 && pre_reads < commits * 11 / 10, "{pre_reads} for {commits}");
}

/// Three times a capacity of 2,000 a second is offered for `flood_ms`, and then so many calls in each
/// 10 ms. Callers come back when they are told to, if that is within their timeout. Returns how long
/// after the flood the last call was refused, in ms.
fn last_refusal_after_flood(call: &Call, flood_ms: u64, afterwards: usize) -> u64 {
    let rig = match call {
        Call::Transact { .. } => {
            OverloadHarness { log_capacity: 20, ..OverloadHarness::new(1, 60) }
        }
        _ => OverloadHarness::new(1, 20),
    };
    last_refusal_in(rig, call, flood_ms, afterwards)
}

fn last_refusal_in(mut rig: OverloadHarness, call: &Call, flood_ms: u64, afterwards: usize) -> u64 {
    let (mut deadlines, mut returns, mut last_refusal) = (Vec::new(), Vec::new(), 0);
    while rig.gateway.ms() < flood_ms + 8_000 {
        let (now, before) = (rig.gateway.now, deadlines.len());
        let returning = returns.extract_if(.., |(due, _)| *due <= now);
        deadlines.extend(returning.map(|(_, deadline)| deadline));
        let new = if rig.gateway.ms() < flood_ms { 60 } else { afterwards };
        deadlines.extend(vec![now + limits::DEFAULT_TIMEOUT; new]);
        rig.offer_for(1, call, deadlines.len() - before);
        for (call, due) in rig.refused.drain(..) {
            let deadline = deadlines[call as usize - 1];
            returns.extend((due < deadline).then_some((due, deadline)));
            last_refusal = rig.gateway.ms();
        }
    }
    last_refusal.saturating_sub(flood_ms)
}

#[test]
fn callers_who_come_back_do_not_prolong_a_flood() {
    for call in [read(["e"]), guarded()] {
        let ms = last_refusal_after_flood(&call, 12_000, 10);
        assert!(ms < 1_000, "a call was refused {ms} ms later");
    }
}

/// As when processors are the limit. Each bunch frees enough slots to empty the queue.
#[test]
fn nor_if_verdicts_come_in_bunches() {
    let mut rig = OverloadHarness { log_capacity: 20, bunch: 50, ..OverloadHarness::new(1, 60) };
    rig.gateway.caller.session = Some(1);
    let ms = last_refusal_in(rig, &transact(set(1)), 12_000, 10);
    assert!(ms < 1_000, "a call was refused {ms} ms later");
}

#[test]
fn a_short_flood_is_over_within_five_seconds_too() {
    for (flood_ms, call) in [(2_000, guarded()), (3_000, read(["e"])), (4_000, read(["e"]))] {
        let ms = last_refusal_after_flood(&call, flood_ms, 14);
        assert!(ms < 5_000, "a call was refused {ms} ms later");
    }
}

#[test]
fn a_session_that_floods_is_refused_at_once_and_keeps_out_no_other() {
    let mut rig = OverloadHarness::new(1, 10);
    rig.gateway.caller.session = Some(1);
    (0..8).for_each(|_| drop(rig.flood(&guarded())));
    (0..100).for_each(|_| rig.gateway.call(guarded()));
    assert!(rig.gateway.ended().len() > 50);

    let others = [(Some(2), guarded()), (Some(1), transact(set(1))), (Some(1), read(["e"]))];
    let others = others.map(|(session, call)| {
        rig.gateway.caller.session = session;
        rig.gateway.call(call);
        rig.gateway.calls
    });
    let served = rig.flood(&guarded());
    assert!(others.iter().all(|call| served.contains(call)));
}

/// Its client can then hold back the rest, long before any read has waited in vain.
#[test]
fn a_session_that_floods_with_reads_is_told_within_a_second() {
    let mut rig = OverloadHarness::new(1, 20);
    rig.gateway.caller.session = Some(1);
    rig.flood(&read(["e"]));
    assert!(!rig.refused.is_empty());
}

#[test]
fn a_flood_of_searches_fills_no_other_regions_queue_and_lets_another_tokens_pass() {
    let (mut rig, search) =
        (OverloadHarness::new(3, 5), Search { text: "fish".into(), ..Search::default() });
    let call = Call::Search { search, limit: 1, page: None, at: At::Recent };
    rig.gateway.caller.holder = Some("flood".into());
    for _ in 0..4 {
        rig.flood(&call);
        assert!(rig.queues.iter().all(|(store, it)| store.region() == REGION || it.is_empty()));
    }
    rig.gateway.caller.holder = Some("modest".into());
    rig.gateway.call(call.clone());
    let modest = rig.gateway.calls;
    rig.gateway.caller.holder = Some("flood".into());
    assert!(rig.flood(&call).contains(&modest));
}

#[test]
fn queries_that_wait_for_a_store_that_is_behind_soon_make_way_for_one_that_it_can_answer() {
    let mut gateway = TestGateway::new(cluster(1, 1, 1));
    let history = |at| Call::History { entity: "e".into(), limit: 1, page: None, at };
    gateway.hear_hub(progress(1, 9), metadata(None));
    (0..100).for_each(|_| gateway.call(history(At::Recent)));
    gateway.tick();
    gateway.call(history(At::Exactly(Position(1))));
    let is_asked = (0..60).any(|_| {
        gateway.wait(20);
        gateway.hear_hub(progress(1, 9), metadata(None));
        gateway.tick().queries.iter().any(|(_, query)| query.at == Position(1))
    });
    assert!(is_asked);
}

/// Offers 1,000 transactions a second to a log that takes any number, each in 1.5 round trips. The
/// round trip is given for each second, in ms. Returns how many commit in each. Other gateways'
/// writers keep the stores full, at 2,000 a second, with this `queue`.
fn commits_at_a_distance(queue: Duration, round_trips: &[u64]) -> Vec<usize> {
    let (mut gateway, mut log) = (TestGateway::new(cluster(3, 1, 1)), VecDeque::new());
    let (at_stores, mut grant) = (Usage::new(2e3, 1.0, queue), None);
    let second = |&ms: &u64| {
        let round_trip = Duration::from_millis(ms);
        let (mut commits, mut grants) = (0, 0);
        for _ in 0..100 {
            gateway.wait(10);
            let now = gateway.now;
            let due = std::iter::from_fn(|| log.pop_front_if(|(due, _)| *due <= now));
            let verdicts = commit(due.map(|(_, proposal)| proposal), Position(1));
            grants += usize::from(grant.is_some());
            let progress = CertifierProgress { verdicts, grant: grant.take(), ..progress(1, 1) };
            gateway.hear_hub(progress, RegionMetadata { round_trip, ..metadata(Some(1)) });
            (0..10).for_each(|_| gateway.call(transact(set(1))));
            let due = now + round_trip * 3 / 2;
            let sent = gateway.tick();
            grant = gateway.grant(&sent, |it| (it == Shared::KvApply).then_some(at_stores));
            log.extend(sent.proposals.into_iter().map(|it| (due, it)));
            commits += gateway.ended().iter().filter(|(_, error)| error.is_none()).count();
        }
        assert!(grants > 0, "a gateway with no grant has no limit");
        commits
    };
    round_trips.iter().map(second).collect()
}

/// Plain writes may keep the queue at their target for good.
#[test]
fn a_longer_round_trip_is_not_taken_for_overload_though_writers_keep_a_queue() {
    let writers = Shared::KvApply.target_delay(Class::Write);
    for (queue, far) in [(Duration::ZERO, 1_000), (writers, 1_000), (writers, 400)] {
        let commits = commits_at_a_distance(queue, &[&[40; 3][..], &[far; 15]].concat());
        assert!(commits[13..].iter().all(|it| *it >= 950), "{queue:?}, {far} ms: {commits:?}");
    }
}

#[test]
fn a_copy_that_answers_late_fails_no_get_that_another_regions_could_serve() {
    for per_step in [5, 20] {
        let (mut gateway, mut answers) = (TestGateway::new(cluster(3, 1, 1)), Vec::new());
        for _ in 0..1_000 {
            gateway.wait(10);
            gateway.hear_hub(progress(1, 1), metadata(Some(1)));
            (0..per_step).for_each(|_| gateway.call(read(["e"])));
            let now = gateway.now;
            let delay = |it: &Asked| if it.0.region() == REGION { 300 } else { 80 };
            let due = |it| (now + Duration::from_millis(delay(&it)), it);
            answers.extend(gateway.tick().queries.into_iter().map(due));
            for (_, asked) in answers.extract_if(.., |(due, _)| *due <= now) {
                gateway.answer(&asked, 1, found(&asked, &EntityState::default(), 0));
            }
            let have_failed = gateway.ended().iter().any(|(_, error)| error.is_some());
            assert!(!have_failed, "{} a second: gets fail", 100 * per_step);
        }
    }
}

/// Offers so many calls in each 10 ms of each second, while the local copy takes so many ms. Remote
/// ones take 80. Returns how many were served in each second, and how many were sent abroad.
fn beside_remote_copies(call: &Call, seconds: &[(usize, u64)]) -> Vec<(usize, usize)> {
    let (mut gateway, mut answers) = (TestGateway::new(cluster(3, 1, 1)), Vec::new());
    let second = |&(calls, local_ms): &(usize, u64)| {
        let (mut served, mut abroad) = (0, 0);
        for _ in 0..100 {
            gateway.wait(10);
            gateway.hear_hub(progress(1, 1), metadata(Some(1)));
            (0..calls).for_each(|_| gateway.call(call.clone()));
            for asked in gateway.tick().queries {
                let is_local = asked.0.region() == REGION;
                abroad += usize::from(!is_local);
                answers.push((gateway.ms() + if is_local { local_ms } else { 80 }, asked));
            }
            let now = gateway.ms();
            for (_, asked) in answers.extract_if(.., |(due, _)| *due <= now) {
                gateway.answer(&asked, 1, empty_answer(&asked));
            }
            served += gateway.ended().iter().filter(|(_, error)| error.is_none()).count();
        }
        (served, abroad)
    };
    seconds.iter().map(second).collect()
}

#[test]
fn so_it_is_if_the_copy_slowed_down_under_a_flood_and_it_has_its_gets_back_once_it_is_quick() {
    let flood = [10, 40, 70, 110, 150, 200, 250].map(|ms| (200, ms));
    // At 250 ms its slots are never free, so only a trial moves the gets.
    for slow_ms in [250, 300] {
        let seconds = [&flood[..], &[(20, slow_ms); 10], &[(20, 10); 2]].concat();
        let results = beside_remote_copies(&read(["e"]), &seconds);
        assert!(results[13..].iter().all(|(served, _)| *served >= 1_950), "{results:?}");
        assert_eq!(results[18].1, 0, "{results:?}");
    }
}

#[test]
fn an_index_that_answers_late_fails_no_search_that_another_regions_could_serve() {
    let search = Search { text: "fish".into(), ..Search::default() };
    let call = Call::Search { search, limit: 1, page: None, at: At::Recent };
    let results = beside_remote_copies(&call, &[(5, 300); 10]);
    assert!(results[7..].iter().all(|(served, _)| *served >= 480), "searches fail: {results:?}");
}

#[test]
fn the_index_has_its_searches_back_once_it_is_quick() {
    let search = Search { text: "fish".into(), ..Search::default() };
    let call = Call::Search { search, limit: 1, page: None, at: At::Recent };
    let results = beside_remote_copies(&call, &[&[(5, 300); 5][..], &[(5, 10); 3]].concat());
    assert!(results[4].1 >= 480 && results[7] == (500, 0), "{results:?}");
}

#[test]
fn an_index_whose_searches_hang_does_not_have_them_back_for_answering_pings() {
    let search = Search { text: "fish".into(), ..Search::default() };
    let call = Call::Search { search, limit: 1, page: None, at: At::Recent };
    let (mut gateway, mut answers, mut served) = (TestGateway::new(cluster(3, 1, 1)), vec![], 0);
    for step in 0..1_000 {
        gateway.wait(10);
        gateway.hear_hub(progress(1, 1), metadata(Some(1)));
        (0..10).for_each(|_| gateway.call(call.clone()));
        for asked in gateway.tick().queries {
            match (&asked.1.query, asked.0.region()) {
                (Query::Search { .. }, REGION) => {}
                (_, REGION) => answers.push((gateway.ms(), asked)),
                _ => answers.push((gateway.ms() + 80, asked)),
            }
        }
        let now = gateway.ms();
        for (_, asked) in answers.extract_if(.., |(due, _)| *due <= now) {
            gateway.answer(&asked, 1, empty_answer(&asked));
        }
        let ended = gateway.ended();
        served += ended.iter().filter(|(_, error)| error.is_none() && step >= 500).count();
    }
    assert!(served > 3_400, "{served}, where the slots allow 3,550");
}

/// Searches take as long as in those tests, but only because they queue at the store.
#[test]
fn a_flood_of_searches_stays_at_home_however_late_it_makes_their_answers() {
    let search = Search { text: "fish".into(), ..Search::default() };
    let call = Call::Search { search, limit: 1, page: None, at: At::Recent };
    let (mut gateway, mut answers) = (TestGateway::new(cluster(3, 1, 1)), Vec::new());
    for step in 0..1_000 {
        gateway.wait(10);
        gateway.hear_hub(progress(1, 1), metadata(Some(1)));
        (0..5).for_each(|_| gateway.call(call.clone()));
        for asked in gateway.tick().queries {
            let ms = match (&asked.1.query, asked.0.region()) {
                (Query::Search { .. }, REGION) => 280 + step % 7 * 10,
                (Query::Search { .. }, _) => panic!("a search went abroad"),
                // One of its stalls holds up a ping.
                (_, REGION) if (500..550).contains(&step) => 300,
                (_, REGION) => 30,
                _ => 80,
            };
            answers.push((gateway.ms() + ms, asked));
        }
        let now = gateway.ms();
        for (_, asked) in answers.extract_if(.., |(due, _)| *due <= now) {
            gateway.answer(&asked, 1, empty_answer(&asked));
        }
    }
}

#[test]
fn a_flood_of_gets_at_a_busy_copy_stays_at_home() {
    let (mut rig, mut served) = (OverloadHarness::new(3, 20), Vec::new());
    (0..12).for_each(|_| served.push(rig.flood(&read(["e"])).len()));
    assert!(served.iter().all(|it| *it > 1_400), "{served:?}");
    assert!(rig.abroad < served.iter().sum::<usize>() / 10, "{} of {served:?}", rig.abroad);
}
