//! Copies keep different ranges of positions, so one copy's `TooOld` need not be the region's.

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::api::{At, Call, Code};
use meridian_model::query::{KeyFilter, Query, QueryAnswer, QueryBudget, QueryError, Search};
use meridian_model::*;
use meridian_protocol::CertifierProgress;

use super::harness::*;

const AT: Position = Position(5);
const GONE: QueryError = QueryError::TooOld { oldest: Position(20), newest: Position(30) };

fn pinned_calls() -> [(Call, QueryAnswer); 3] {
    let (filter, limit, at) = (KeyFilter::default, 10, At::Exactly(AT));
    let search = Search { text: "fish".into(), ..Search::default() };
    [
        (
            Call::Events { filter: filter(), after: Some(AT), limit, options: Default::default() },
            QueryAnswer::Events { entries: Vec::new(), through: Position(7) },
        ),
        (
            Call::Search { search, limit, page: None, at },
            QueryAnswer::Hits { hits: Vec::new(), more: false },
        ),
        (
            Call::scan(filter(), limit, at),
            QueryAnswer::Scanned { entities: Vec::new(), more: false, partial: false },
        ),
    ]
}

/// Starts the call at position 30. For so long, the other regions say that its position is gone, and
/// the gateway's own is silent. Returns the last query that was sent to that.
fn ask_abroad(gateway: &mut TestGateway, call: Call, ms: u64) -> Asked {
    gateway.hear_hub(progress(1, 30), metadata(None));
    gateway.call(call);
    let mut at_home = Vec::new();
    for _ in 0..ms / 20 {
        gateway.hear_hub(progress(1, 30), metadata(None));
        for asked in gateway.tick().queries {
            match asked.0.region() {
                REGION => at_home.push(asked),
                _ => gateway.answer(&asked, 30, Err(GONE)),
            }
        }
        gateway.wait(20);
    }
    at_home.pop().expect("the region's own copy is asked")
}

#[test]
fn a_position_that_other_regions_have_dropped_is_served_by_a_copy_that_is_catching_up() {
    for (call, answer) in pinned_calls() {
        let mut gateway = TestGateway::new(cluster(3, 1, 1));
        let asked = ask_abroad(&mut gateway, call.clone(), 4_000);
        assert_eq!(gateway.ended(), [], "{call:?}");
        assert!(asked.1.at.max(asked.1.once) <= AT.next(), "it need not reach the head first");
        gateway.answer(&asked, 7, Ok(answer));
        assert_eq!(gateway.ended(), [(1, None)]);
    }
}

#[test]
fn a_position_is_gone_once_the_regions_own_copy_says_so() {
    let [watch, search, _] = pinned_calls();
    for (call, _) in [watch, search] {
        let mut gateway = TestGateway::new(cluster(3, 1, 1));
        let asked = ask_abroad(&mut gateway, call, 2_000);
        gateway.answer(&asked, 30, Err(GONE));
        assert_eq!(gateway.ended(), [(1, Some(Code::TooOld))]);
    }
}

#[test]
fn a_scan_goes_to_the_archive_once_the_regions_own_copy_has_dropped_its_position() {
    let [.., (scan, page)] = pinned_calls();
    for (answer, ending) in
        [(Ok(page), None), (Err(QueryError::InProgress), Some(Code::Unavailable))]
    {
        let mut gateway = TestGateway::new(cluster(3, 1, 1));
        let asked = ask_abroad(&mut gateway, scan.clone(), 2_000);
        gateway.answer(&asked, 30, Err(GONE));
        let next = gateway.tick().queries.remove(0);
        assert!(matches!(next.0, Peer::Store { kind: StoreKind::Archive, .. }));
        assert_eq!((next.1.at, &next.1.query), (AT, &asked.1.query));
        gateway.answer(&next, 30, answer);
        gateway.wait(gateway.timeout.as_millis() as u64);
        gateway.tick();
        assert_eq!(gateway.ended(), [(1, ending)]);
    }
}

#[test]
fn a_scans_position_is_gone_once_the_regions_archive_says_so_too() {
    let ([.., (scan, _)], mut gateway) = (pinned_calls(), TestGateway::new(cluster(3, 1, 1)));
    let asked = ask_abroad(&mut gateway, scan, 2_000);
    gateway.answer(&asked, 30, Err(GONE));
    let archive = gateway.tick().queries.remove(0);
    gateway.answer(&archive, 30, Err(GONE));
    assert_eq!(gateway.ended(), [(1, Some(Code::TooOld))]);
}

#[test]
fn every_copy_hears_of_a_listing_from_its_second_page_on() {
    let ([_, search, scan], key) = (pinned_calls(), Key::from("shipment/1"));
    let hits = QueryAnswer::Hits { hits: vec![(query::Ordinal(0), key.clone())], more: true };
    for (mut call, answer) in [(search.0, hits), scan] {
        let mut gateway = TestGateway::new(cluster(3, 1, 1));
        gateway.hear_hub(progress(1, 30), metadata(Some(1)));
        for expected in [BTreeSet::new(), [(0, AT.0), (1, AT.0), (2, AT.0)].into()] {
            gateway.call(call.clone());
            let asked = gateway.tick().queries.remove(0);
            gateway.answer(&asked, 30, Ok(answer.clone()));
            match (&mut call, gateway.result().unwrap().unwrap().reply) {
                (Call::Search { page, .. }, api::Reply::Search { next_page, .. }) => {
                    *page = next_page
                }
                (Call::Scan { after, .. }, _) => *after = Some(key.clone()),
                other => panic!("{other:?}"),
            }
            assert_eq!(told(&mut gateway, 30, 2_000), expected);
        }
    }
}

#[test]
fn a_copy_that_stays_silent_is_waited_for_over_many_calls_but_not_for_ever() {
    let ([(watch, _), ..], mut gateway) = (pinned_calls(), TestGateway::new(cluster(3, 1, 1)));
    gateway.timeout = Duration::from_secs(7);
    let codes = [(); 5].map(|()| {
        ask_abroad(&mut gateway, watch.clone(), 7_100);
        gateway.result().unwrap().unwrap_err().code
    });
    assert_eq!((&codes[..4], codes[4]), (&[Code::Unavailable; 4][..], Code::TooOld));
}

#[test]
fn searches_that_wait_for_a_silent_copy_keep_out_none_that_another_region_can_answer() {
    let ([_, (old, hits), _], mut gateway) = (pinned_calls(), TestGateway::new(cluster(3, 1, 1)));
    gateway.hear_hub(progress(1, 30), metadata(None));
    (0..100).for_each(|_| gateway.call(old.clone()));
    ask_abroad(&mut gateway, old, 2_000);

    let search = Search { text: "fish".into(), ..Search::default() };
    gateway.call(Call::Search { search, limit: 10, page: None, at: At::Recent });
    let mut asked = gateway.tick().queries.into_iter();
    let asked = asked.find(|(store, query)| store.region() != REGION && query.at > AT);
    gateway.answer(&asked.expect("it has a slot"), 30, Ok(hits));
    assert_eq!(gateway.ended(), [(gateway.calls, None)]);
}

#[test]
fn costly_searches_that_wait_for_a_silent_copy_take_turns_with_another_tokens_queries() {
    let mut gateway = TestGateway::new(cluster(3, 1, 1));
    let search = Search { text: "f".repeat(cost::HEAVY), ..Search::default() };
    let old = Call::Search { search, limit: 10, page: None, at: At::Exactly(AT) };
    gateway.hear_hub(progress(1, 30), metadata(None));
    (0..20).for_each(|_| gateway.call(old.clone()));

    let is_asked = (0..150).any(|step| {
        if step == 100 {
            gateway.caller.holder = Some("modest".into());
            gateway.call(read((0..200).map(|nth| format!("entity/{nth:032}"))));
        }
        gateway.wait(20);
        gateway.hear_hub(progress(1, 30), metadata(None));
        gateway.tick().queries.iter().any(|asked| {
            assert_eq!(asked.1.budget, QueryBudget::Medium);
            if asked.0.region() != REGION {
                gateway.answer(asked, 30, Err(GONE));
            }
            asked.1.at > AT
        })
    });
    assert!(is_asked, "it has had no slot for a second: {:?}", gateway.ended());
}

/// Or the stream keeps nothing for it, should it be a moment late when the merge begins.
#[test]
fn a_subscriber_that_has_only_ever_waited_at_the_head_is_made_known() {
    let mut gateway = TestGateway::new(cluster(3, 3, 1));
    gateway.hear_hub(progress(1, 7), metadata(Some(1)));
    gateway.call(Call::Events {
        filter: Default::default(),
        after: Some(Position(7)),
        limit: 1,
        options: Default::default(),
    });
    assert!(!gateway.tick().queries.is_empty(), "no stream has heard of it");
}

/// The regions whose streams hear of a subscriber in so many ms, and where they are told that it is.
fn told(gateway: &mut TestGateway, head: u64, ms: u64) -> BTreeSet<(u8, u64)> {
    let mut told = BTreeSet::new();
    for _ in 0..ms / 100 {
        gateway.wait(100);
        gateway.hear_hub(progress(1, head), metadata(Some(1)));
        for (copy, asked) in gateway.tick().queries {
            let Query::Events { after, .. } = asked.query else { panic!("{asked:?}") };
            told.insert((copy.region().0, after.0));
        }
    }
    told
}

/// Its copy may have restarted, and forgotten it.
#[test]
fn it_is_made_known_again_for_as_long_as_it_waits_and_no_longer() {
    let mut gateway = TestGateway::new(cluster(3, 3, 1));
    gateway.timeout = Duration::from_secs(9);
    gateway.hear_hub(progress(1, 7), metadata(Some(1)));
    gateway.call(Call::Events {
        filter: Default::default(),
        after: Some(Position(7)),
        limit: 1,
        options: Default::default(),
    });
    for _ in 0..5 {
        assert_eq!(told(&mut gateway, 7, 2_000), [(0, 7), (1, 7), (2, 7)].into());
    }
    assert_eq!(told(&mut gateway, 7, 5_000), [].into());
}

#[test]
fn the_regions_that_a_subscriber_could_fail_over_to_hear_of_it_though_another_has_fallen_out() {
    let mut gateway = TestGateway::new(cluster(3, 1, 1));
    gateway.hear_hub(progress(1, 30), metadata(Some(1)));
    let page = || Ok(QueryAnswer::Events { entries: Vec::new(), through: Position(29) });
    for (after, answer) in [(5, Err(GONE)), (25, page()), (22, page()), (27, page())] {
        let (filter, after) = (KeyFilter::default(), Some(Position(after)));
        gateway.call(Call::Events { filter, after, limit: 1, options: Default::default() });
        let asked = gateway.tick().queries.remove(0);
        gateway.answer(&asked, 30, answer);
    }
    assert_eq!(told(&mut gateway, 30, 2_000), [(0, 22), (1, 22), (2, 22)].into());
}

#[test]
fn a_time_that_the_archive_has_forgotten_is_not_answered_from_the_present() {
    let [_, (search, _), (scan, _)] = pinned_calls();
    let history = Call::History { entity: "crate".into(), limit: 10, page: None, at: At::Recent };
    for mut call in [read(["crate"]), history, search, scan] {
        *call.at_mut().unwrap() = At::Time(Date::from_micros(1));
        let (mut gateway, date) = (TestGateway::new(cluster(1, 1, 1)), Date::from_micros(9));
        gateway.hear_hub(CertifierProgress { date: Some(date), ..progress(1, 30) }, metadata(None));
        gateway.call(call);
        let asked = gateway.tick().queries.remove(0);
        assert!(matches!(asked.1.query, Query::PositionAt(_)));
        let (oldest, newest) = (Position(20), Position(31));
        gateway.answer(&asked, 31, Err(QueryError::TooOld { oldest, newest }));
        assert_eq!(gateway.ended(), [(1, Some(Code::TooOld))]);
    }
}

/// The kinds of store that hear of a reader at [`AT`] in the next two seconds.
fn kinds_told(gateway: &mut TestGateway) -> BTreeSet<StoreKind> {
    let asked = (0..20).flat_map(|_| {
        gateway.wait(100);
        gateway.hear_hub(progress(1, 30), metadata(Some(1)));
        gateway.tick().queries
    });
    BTreeSet::from_iter(asked.filter_map(|(copy, asked)| match (copy, asked.query) {
        (Peer::Store { kind, .. }, Query::Events { after: AT, .. }) => Some(kind),
        _ => None,
    }))
}

#[test]
fn a_search_with_values_that_is_being_paged_holds_the_key_value_store_too() {
    let ([_, (mut call, _), _], mut gateway) = (pinned_calls(), TestGateway::new(cluster(1, 1, 1)));
    let Call::Search { search, .. } = &mut call else { unreachable!() };
    search.attributes.push("status".into());
    gateway.hear_hub(progress(1, 30), metadata(Some(1)));
    for nth in 0..2 {
        gateway.call(call.clone());
        let hits = vec![(query::Ordinal(nth), Key::from(format!("shipment/{nth}")))];
        let asked = gateway.tick().queries.remove(0);
        gateway.answer(&asked, 30, Ok(QueryAnswer::Hits { hits, more: true }));
        let asked = gateway.tick().queries.remove(0);
        gateway.answer(&asked, 30, found(&asked, &Default::default(), 0));
        match (&mut call, gateway.result().unwrap().unwrap().reply) {
            (Call::Search { page, .. }, api::Reply::Search { next_page, .. }) => *page = next_page,
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(kinds_told(&mut gateway), [StoreKind::Kv, StoreKind::Index].into());
}

/// Has a scan's later page answered at [`AT`].
fn page_through(gateway: &mut TestGateway, is_snapshot: bool) {
    let [.., (mut scan, page)] = pinned_calls();
    let Call::Scan { after, for_watch, .. } = &mut scan else { unreachable!() };
    (*after, *for_watch) = (Some("shipment/1".into()), is_snapshot);
    gateway.hear_hub(progress(1, 30), metadata(Some(1)));
    gateway.call(scan);
    let asked = gateway.tick().queries.remove(0);
    gateway.answer(&asked, 30, Ok(page));
}

#[test]
fn a_snapshots_page_holds_the_stream_that_is_to_be_followed_from_there() {
    for is_snapshot in [true, false] {
        let mut gateway = TestGateway::new(cluster(1, 1, 1));
        page_through(&mut gateway, is_snapshot);
        let told = kinds_told(&mut gateway);
        assert!(told.contains(&StoreKind::Kv));
        assert_eq!(told.contains(&StoreKind::Stream), is_snapshot);
        assert_eq!(kinds_told(&mut gateway), [].into(), "it has stopped paging");
    }
}

#[test]
fn a_snapshot_that_the_stream_may_have_dropped_hides_no_subscriber() {
    let mut gateway = TestGateway::new(cluster(1, 1, 1));
    page_through(&mut gateway, true);
    let after = Position(30);
    gateway.call(Call::Events {
        filter: Default::default(),
        after: Some(after),
        limit: 1,
        options: Default::default(),
    });
    let announced = (0..20).find_map(|_| {
        Some(told(&mut gateway, after.0, 100)).filter(|told| told.contains(&(0, AT.0)))
    });
    assert_eq!(announced, Some([(0, AT.0), (0, after.0)].into()));
}
