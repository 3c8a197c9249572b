//! More light queries than the stores can answer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meridian_model::api::{At, Call};
use meridian_model::query::{EntityState, Query, QueryAnswer, Search};
use meridian_model::*;
use meridian_protocol::CertifierProgress;

use crate::harness::*;

/// A gateway whose stores each answer so many queries in 10 ms, in the order that they came.
struct OverloadHarness {
    gateway: TestGateway,
    capacity: usize,
    queues: BTreeMap<Peer, VecDeque<Asked>>,
    longest_hint: Duration,
}

impl OverloadHarness {
    fn new(regions: usize, capacity: usize) -> Self {
        Self {
            gateway: TestGateway::new(cluster(regions, 1, 1)),
            capacity,
            queues: BTreeMap::new(),
            longest_hint: Duration::ZERO,
        }
    }

    /// Offers three times a store's capacity for a second. Returns the calls that were answered, or
    /// got as far as the log.
    fn flood(&mut self, call: &Call) -> Vec<u64> {
        let Self { gateway, capacity, queues, longest_hint } = self;
        let mut served = Vec::new();
        for _ in 0..100 {
            gateway.wait(10);
            gateway.hear_hub(progress(1, 1), metadata(Some(1)));
            (0..3 * *capacity).for_each(|_| gateway.call(call.clone()));
            let sent = gateway.tick();
            sent.queries.into_iter().for_each(|it| queues.entry(it.0).or_default().push_back(it));
            for asked in queues.values_mut().flat_map(|it| it.drain(..it.len().min(*capacity))) {
                let answer = match asked.1.query {
                    Query::Get(_) => found(&asked, &EntityState::default(), 0),
                    _ => Ok(QueryAnswer::Hits { hits: Vec::new(), more: false }),
                };
                gateway.answer(&asked, 1, answer);
            }
            let verdicts = commit(sent.proposals.into_iter(), Position(1));
            gateway.hear_hub(CertifierProgress { verdicts, ..progress(1, 1) }, metadata(Some(1)));
            for (id, result) in gateway.role.finished() {
                match result {
                    Ok(_) => served.push(id.0),
                    Err(error) => *longest_hint = error.retry_after.unwrap().max(*longest_hint),
                }
            }
        }
        served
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

// Known issue: commits-collapse.
#[test]
#[should_panic(expected = "pre-reads pile up until they time out")]
fn transactions_whose_pre_reads_the_stores_cannot_take_are_refused_likewise() {
    let mut rig = OverloadHarness::new(1, 60);
    (0..3).for_each(|_| drop(rig.flood(&guarded())));
    assert!(rig.longest_hint > Duration::from_secs(5), "pre-reads pile up until they time out");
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
