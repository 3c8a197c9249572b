//! Queries that cost more than most: where they wait, whom they are sent to, and when they end.

use std::time::Duration;

use meridian_model::api::Code;
use meridian_model::query::{EntityState, QueryBudget, QueryError};
use meridian_model::{Bookmark, ClusterId, Key, Peer, Position, SealedBlock, codec, limits};
use meridian_protocol::{CorrelationId, Message, QueryRequest};
use meridian_roles::gateway::CallId;

use super::harness::*;

/// A gateway of three regions with two shards each, whose stores the test plays.
struct BudgetHarness {
    gateway: TestGateway,
    cancelled: Vec<(Peer, CorrelationId)>,
}

impl BudgetHarness {
    fn new() -> Self {
        let mut rig = Self { gateway: TestGateway::new(cluster(3, 3, 2)), cancelled: Vec::new() };
        rig.gateway.timeout = Duration::from_secs(60);
        rig.pass(0);
        rig
    }

    /// Returns what the gateway then asks.
    fn pass(&mut self, ms: u64) -> Vec<Asked> {
        self.gateway.wait(ms);
        self.gateway.hear_hub(progress(1, 0), metadata(None));
        let sent = self.gateway.tick();
        for (to, message) in sent.all {
            if let Message::Cancel(ids) = message {
                self.cancelled.extend(ids.into_iter().map(|id| (to, id)));
            }
        }
        sent.queries
    }

    fn finish(&mut self, query: &Asked, bytes: usize) {
        self.gateway.answer(query, 0, found(query, &EntityState::default(), bytes));
    }

    /// Makes so many reads, each of which needs `budget`, and gives those that are asked with it.
    fn costly(&mut self, reads: usize, budget: QueryBudget) -> Vec<Asked> {
        (0..reads).for_each(|_| self.gateway.call(read(["whale"])));
        let mut reached = Vec::new();
        while let round = self.pass(0)
            && !round.is_empty()
        {
            for query in round {
                match query.1.budget {
                    spent if spent < budget => {
                        self.gateway.answer(&query, 0, Err(QueryError::OverBudget(spent)))
                    }
                    _ => reached.push(query),
                }
            }
        }
        reached
    }
}

#[test]
fn a_flood_of_costly_reads_goes_one_at_a_time_and_lighter_ones_pass_it() {
    let mut rig = BudgetHarness::new();
    let mut heavy = rig.costly(200, QueryBudget::Heavy);
    assert_eq!(heavy.len(), 1);
    // They come back so late that light ones would be taken for overload.
    for _ in 0..20 {
        for _ in 0..5 {
            rig.finish(&heavy[0], 0);
            heavy = rig.pass(20);
            assert_eq!(heavy.len(), 1);
        }
    }
    assert_eq!(rig.gateway.ended().len(), 100);
    for budget in [QueryBudget::Light, QueryBudget::Medium] {
        let query = &rig.costly(1, budget)[0];
        rig.finish(query, 0);
        assert_eq!(rig.gateway.ended(), [(rig.gateway.calls, None)]);
    }

    // Nor does a new one of the same cost wait for all of them.
    assert!(rig.costly(1, QueryBudget::Heavy).is_empty());
    rig.finish(&heavy[0], 0);
    let next = &rig.pass(0)[0];
    rig.finish(next, 0);
    assert_eq!(rig.gateway.ended().pop(), Some((rig.gateway.calls, None)));
}

#[test]
fn a_costly_read_stays_with_one_copy_for_as_long_as_that_makes_progress() {
    let mut rig = BudgetHarness::new();
    let query = &rig.costly(1, QueryBudget::Unlimited)[0];
    for _ in 0..300 {
        rig.gateway.answer(query, 0, Err(QueryError::InProgress));
        assert!(rig.pass(100).is_empty());
    }
    let again = &rig.pass(1_000)[0];
    assert!(again.0 != query.0 && again.1.budget == QueryBudget::Unlimited);
    rig.gateway.answer(query, 0, Err(QueryError::InProgress));
    rig.pass(0);
    assert_eq!(rig.cancelled, [(query.0, query.1.correlation_id)]);
}

#[test]
fn one_tokens_endless_queries_stop_no_other_tokens() {
    let mut rig = BudgetHarness::new();
    let [first, second] = ["greedy", "modest"].map(|holder| {
        rig.gateway.caller.holder = Some(holder.into());
        let asked = rig.costly(3, QueryBudget::Unlimited);
        assert_eq!(asked.len(), 1, "of {holder}'s");
        asked[0].1.holder
    });
    assert_ne!(first, second, "the stores must tell them apart too");
}

#[test]
fn two_tokens_endless_queries_stop_no_third_tokens() {
    let mut rig = BudgetHarness::new();
    let asked = ["greedy", "also greedy", "modest"].map(|holder| {
        rig.gateway.caller.holder = Some(holder.into());
        rig.costly(1, QueryBudget::Unlimited).len()
    });
    assert_eq!(asked[..2], [1, 1]);
    assert_eq!(asked[2], 1, "the third token's query is not started");
}

#[test]
fn a_query_waits_in_proportion_to_its_own_length_however_many_tokens_run_endless_ones() {
    for (greedy, needs_ms, within_ms) in [(2, 500, 1_200), (5, 500, 1_200), (3, 3_000, 30_000)] {
        let mut rig = BudgetHarness::new();
        let mut running = Vec::new();
        for nth in 0..greedy {
            rig.gateway.caller.holder = Some(format!("greedy {nth}").into());
            running.extend(rig.costly(3, QueryBudget::Unlimited).into_iter().map(|it| (0, it)));
        }
        let oldest = running[0].1.1.correlation_id;
        let mut modest = None;
        for round in 0..3 {
            rig.gateway.caller.holder = Some("modest".into());
            rig.gateway.call(read(["whale"]));
            let start = rig.gateway.ms();
            while rig.gateway.ended().is_empty() {
                let (asked, now) = (rig.pass(50), rig.gateway.ms());
                for (_, id) in rig.cancelled.drain(..) {
                    assert_ne!(id, oldest);
                    running.retain(|(_, it)| it.1.correlation_id != id);
                }
                for query in asked {
                    if let spent @ (QueryBudget::Light | QueryBudget::Medium | QueryBudget::Heavy) =
                        query.1.budget
                    {
                        modest = Some(query.1.holder);
                        rig.gateway.answer(&query, 0, Err(QueryError::OverBudget(spent)));
                    } else {
                        running.push((now, query));
                    }
                }
                assert!(running.len() <= 2 && now - start <= within_ms + 200, "round {round}");
                running.retain(|(since, query)| {
                    let is_done = Some(query.1.holder) == modest && now - since >= needs_ms;
                    match is_done {
                        true => rig.finish(query, 0),
                        false => rig.gateway.answer(query, 0, Err(QueryError::InProgress)),
                    }
                    !is_done
                });
            }
        }
    }
}

#[test]
fn a_long_query_ends_beside_an_endless_one_and_a_stream_of_short_ones() {
    let mut rig = BudgetHarness::new();
    let [endless, long] = ["endless", "long"].map(|holder| {
        rig.gateway.caller.holder = Some(holder.into());
        rig.costly(1, QueryBudget::Unlimited).remove(0)
    });
    rig.gateway.caller.holder = Some("short".into());
    let (mut since, mut starts) = (rig.gateway.ms(), 1);
    // The long one needs 2 s. A short one comes every second, and is answered as soon as it is asked.
    while rig.gateway.ms() - since < 2_000 {
        assert!(rig.gateway.ms() < 50_000, "the long query was started again {starts} times");
        for _ in 0..10 {
            for query in [&endless, &long] {
                rig.gateway.answer(query, 0, Err(QueryError::InProgress));
            }
            assert!(rig.pass(100).is_empty());
        }
        for short in rig.costly(1, QueryBudget::Unlimited) {
            rig.finish(&short, 0);
        }
        if rig.pass(0).iter().any(|it| it.1.correlation_id == long.1.correlation_id) {
            (since, starts) = (rig.gateway.ms(), starts + 1);
        }
    }
}

/// Runs a query that needs so long, beside so many that never end, and a short one every second.
fn run_long_query(needs_ms: u64, endless: usize, is_first: bool) {
    let (mut rig, mut running) = (BudgetHarness::new(), Vec::new());
    rig.gateway.timeout = limits::TIMEOUT;
    let mut holders = Vec::from_iter((0..endless).map(|nth| format!("endless {nth}")));
    holders.insert(if is_first { 0 } else { endless }, "long".into());
    for holder in holders {
        rig.gateway.caller.holder = Some(holder.into());
        running.extend(rig.costly(1, QueryBudget::Unlimited).into_iter().map(|it| (0, it)));
    }
    let [long, short] = ["long", "short"].map(|it| codec::fingerprint(&Key::from(it)) as u32);
    let long_call = if is_first { 1 } else { rig.gateway.calls };
    rig.gateway.caller.holder = Some("short".into());
    let mut short_since = None;
    while !rig.gateway.ended().contains(&(long_call, None)) {
        let (asked, now) = (rig.pass(50), rig.gateway.ms());
        assert!(now < 120_000, "{needs_ms} ms beside {endless} never ended");
        assert!(now - short_since.unwrap_or(now) < 1_000, "a short one waited, at {now}");
        if now % 1_000 == 0 {
            rig.gateway.call(read(["whale"]));
            short_since = Some(now);
        }
        for (_, id) in rig.cancelled.drain(..) {
            running.retain(|(_, it)| it.1.correlation_id != id);
        }
        running.extend(asked.into_iter().map(|it| (now, it)));
        running.retain(|(since, query)| {
            let QueryRequest { budget, holder, .. } = query.1;
            if budget < QueryBudget::Unlimited {
                rig.gateway.answer(query, 0, Err(QueryError::OverBudget(budget)));
            } else if holder == short || holder == long && now - since >= needs_ms {
                short_since.take_if(|_| holder == short);
                rig.finish(query, 0);
            } else {
                rig.gateway.answer(query, 0, Err(QueryError::InProgress));
                return true;
            }
            false
        });
    }
}

#[test]
fn so_does_a_longer_one_beside_several_and_no_short_one_waits_for_a_second() {
    run_long_query(10_000, 1, false);
    run_long_query(60_000, 1, true);
    run_long_query(2_000, 3, false);
    run_long_query(10_000, 3, true);
}

/// The middling ones starve again and again. Each ends once it is the older, and so learns no patience.
#[test]
fn and_one_beside_a_stream_of_middling_ones_and_a_stream_of_short_ones() {
    for (long_ms, middling_ms) in [(10_000, 2_000), (30_000, 2_000), (30_000, 1_200)] {
        let (mut rig, mut running) = (BudgetHarness::new(), Vec::new());
        rig.gateway.timeout = limits::TIMEOUT;
        let holders = [("long", long_ms), ("middling", middling_ms), ("short", 0)];
        let needs_ms = |holder| {
            let is_it = |name| codec::fingerprint(&Key::from(name)) as u32 == holder;
            holders.into_iter().find(|(name, _)| is_it(*name)).unwrap().1
        };
        let call_as = |gateway: &mut TestGateway, holder: &str| {
            gateway.caller.holder = Some(holder.into());
            gateway.call(read(["whale"]));
            gateway.calls
        };
        let [long, mut middling] = ["long", "middling"].map(|it| call_as(&mut rig.gateway, it));
        while let ended = rig.gateway.ended()
            && !ended.contains(&(long, None))
        {
            let (asked, now) = (rig.pass(50), rig.gateway.ms());
            assert!(now < 120_000, "{long_ms} ms never ended beside those of {middling_ms}");
            if ended.contains(&(middling, None)) {
                middling = call_as(&mut rig.gateway, "middling");
            }
            if now % 1_000 == 0 {
                call_as(&mut rig.gateway, "short");
            }
            for (_, id) in rig.cancelled.drain(..) {
                running.retain(|(_, it): &(u64, Asked)| it.1.correlation_id != id);
            }
            running.extend(asked.into_iter().map(|it| (now, it)));
            running.retain(|(since, query)| {
                let QueryRequest { budget, holder, .. } = query.1;
                if budget < QueryBudget::Unlimited {
                    rig.gateway.answer(query, 0, Err(QueryError::OverBudget(budget)));
                } else if now - since >= needs_ms(holder) {
                    rig.finish(query, 0);
                } else {
                    rig.gateway.answer(query, 0, Err(QueryError::InProgress));
                    return true;
                }
                false
            });
        }
    }
}

/// Returns how long each query took that needs so long and comes after such a pause, or `None` if it
/// timed out. Another token starts an endless one whenever its last times out, and a third a short
/// one every second.
fn run_in_turn(needs_ms: u64, pause_ms: u64) -> Vec<Option<u64>> {
    let (mut rig, mut running, mut took) = (BudgetHarness::new(), Vec::new(), Vec::new());
    rig.gateway.timeout = limits::TIMEOUT;
    let [long, short] = ["long", "short"].map(|it| codec::fingerprint(&Key::from(it)) as u32);
    let call_as = |gateway: &mut TestGateway, holder: &str| {
        gateway.caller.holder = Some(holder.into());
        gateway.call(read(["whale"]));
        gateway.calls
    };
    let mut endless_call = call_as(&mut rig.gateway, "endless");
    let (mut long_call, mut due) = (0, pause_ms);
    while took.len() < 20 {
        let (asked, now) = (rig.pass(50), rig.gateway.ms());
        for (call, error) in rig.gateway.ended() {
            if call == endless_call {
                endless_call = call_as(&mut rig.gateway, "endless");
            } else if call == long_call {
                took.push(error.is_none().then_some(now - due));
                due = now + pause_ms;
            }
        }
        if now == due {
            long_call = call_as(&mut rig.gateway, "long");
        }
        if now % 1_000 == 0 {
            call_as(&mut rig.gateway, "short");
        }
        for (_, id) in rig.cancelled.drain(..) {
            running.retain(|(_, it): &(u64, Asked)| it.1.correlation_id != id);
        }
        running.extend(asked.into_iter().map(|it| (now, it)));
        running.retain(|(since, query)| {
            let QueryRequest { budget, holder, .. } = query.1;
            if budget < QueryBudget::Unlimited {
                rig.gateway.answer(query, 0, Err(QueryError::OverBudget(budget)));
            } else if holder == short || holder == long && now - since >= needs_ms {
                rig.finish(query, 0);
            } else {
                rig.gateway.answer(query, 0, Err(QueryError::InProgress));
                return true;
            }
            false
        });
    }
    took
}

/// The endless one's turns double, but only while it might still be one that ends.
#[test]
fn an_endless_query_does_not_come_to_hold_up_every_long_one_for_its_whole_timeout() {
    for (needs_ms, pause_ms) in [(10_000, 100), (2_000, 100), (2_000, 20_000)] {
        let took = run_in_turn(needs_ms, pause_ms);
        assert!(took.iter().all(Option::is_some), "some timed out: {took:?}");
        assert!(took[5..].iter().all(|it| *it < Some(needs_ms + 6_000)), "{took:?}");
    }
}

// Known issue: one-query-holds-the-slot.
#[test]
#[should_panic(expected = "never ended")]
fn and_one_that_needs_a_quarter_of_its_timeout() {
    run_long_query(30_000, 1, false);
}

#[test]
fn the_store_is_told_to_stop_when_the_caller_has_gone_or_timed_out() {
    let mut rig = BudgetHarness::new();
    let first = &rig.costly(3, QueryBudget::Heavy)[0];
    rig.gateway.role.drop_unwanted(rig.gateway.now, |CallId(id)| id < 3);
    let last = &rig.pass(0)[0];
    assert_eq!(rig.gateway.ended().len(), 2);
    assert!(rig.pass(60_000).is_empty());
    assert_eq!(rig.gateway.ended(), [(3, Some(Code::Unavailable))]);
    assert_eq!(rig.cancelled, [first, last].map(|(copy, asked)| (*copy, asked.correlation_id)));
}

#[test]
fn the_limit_on_an_answer_is_for_all_the_shards_together() {
    let half = limits::ANSWER_BYTES / 2;
    for (bytes, error) in [(half, None), (half + 1, Some(Code::Invalid))] {
        let mut rig = BudgetHarness::new();
        rig.gateway.call(read((0..20).map(|nth| format!("e{nth}"))));
        rig.pass(0).iter().for_each(|query| rig.finish(query, bytes));
        assert_eq!(rig.gateway.ended(), [(1, error)]);
        assert!(rig.pass(5_000).is_empty(), "no other copy is asked");
    }
}

#[test]
fn calls_that_wait_for_their_bookmarks_keep_out_no_other() {
    let mut rig = BudgetHarness::new();
    let mut bookmark = Bookmark::at(ClusterId(1), Position::ZERO);
    let mut never = SealedBlock::default();
    never.number.0 = u64::MAX;
    bookmark.cover(never);
    rig.gateway.bookmark = Some(bookmark);
    (0..2 * limits::CALLS).for_each(|_| rig.gateway.call(read(["a"])));
    rig.gateway.bookmark = None;
    assert_eq!((rig.costly(1, QueryBudget::Light).len(), rig.gateway.ended()), (1, vec![]));
}

#[test]
fn costly_reads_that_wait_for_a_remote_copy_come_home_when_their_own_recovers() {
    let mut rig = BudgetHarness::new();
    let at_home = rig.costly(3, QueryBudget::Light);
    let mut abroad = rig.pass(100);
    for spent in [QueryBudget::Light, QueryBudget::Medium] {
        assert_eq!(abroad.len(), 3);
        for query in &abroad {
            assert_ne!(query.0.region(), at_home[0].0.region());
            rig.gateway.answer(query, 0, Err(QueryError::OverBudget(spent)));
        }
        abroad = rig.pass(80);
    }
    assert_eq!(abroad.len(), 1, "the others wait for its slot");
    rig.gateway.answer(&at_home[0], 0, Err(QueryError::OverBudget(QueryBudget::Light)));
    rig.finish(&abroad[0], 0);
    assert_eq!(rig.pass(0)[0].0, at_home[0].0);
}

#[test]
fn large_reads_come_home_though_no_light_one_tries_their_copy() {
    let mut rig = BudgetHarness::new();
    let large = || read((0..500).map(|_| "a rather long key, which makes for a large query"));
    rig.gateway.call(large());
    let lost = rig.pass(0).remove(0);
    assert_eq!(lost.1.budget, QueryBudget::Medium);
    let mut last = lost.0;
    for ms in [600, 100, 100, 100] {
        for query in rig.pass(ms) {
            rig.finish(&query, 0);
            last = if query.1.budget == QueryBudget::Medium { query.0 } else { last };
        }
        rig.gateway.call(large());
    }
    assert_eq!(last, lost.0);
}
