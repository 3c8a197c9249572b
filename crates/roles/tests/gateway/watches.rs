//! Idle watches share one read of the stream's tail.

use std::time::Duration;

use meridian_model::api::{Call, Code, Reply};
use meridian_model::query::{KeyFilter, Query, QueryAnswer, QueryError};
use meridian_model::{Key, Position};
use meridian_protocol::{RegionHealth, RegionMetadata};

use super::harness::*;

fn watch(entity: &str, after: u64) -> Call {
    let filter = KeyFilter { entity: Some(entity.into()), ..KeyFilter::default() };
    Call::Events { filter, after: Some(Position(after)), limit: 10, options: Default::default() }
}

/// Its log ends at 7, where `slot/0` to `slot/999` are watched.
fn watched(shards: u16) -> TestGateway {
    let mut gateway = TestGateway::new(cluster(1, 1, shards));
    gateway.timeout = Duration::from_secs(2);
    gateway.hear_hub(progress(7, 7), metadata(Some(1)));
    (0..1_000).for_each(|nth| gateway.call(watch(&format!("slot/{nth}"), 7)));
    gateway
}

/// The queries that a tick sends, but for announcements.
fn reads(gateway: &mut TestGateway) -> Vec<Asked> {
    let queries = gateway.tick().queries.into_iter();
    queries.filter(|(_, asked)| asked.at > Position::ZERO).collect()
}

/// Lets 100 ms pass, by when the log ends at `head`.
fn grow(gateway: &mut TestGateway, head: u64) -> Vec<Asked> {
    gateway.wait(100);
    gateway.hear_hub(progress(head, head), metadata(Some(1)));
    reads(gateway)
}

fn changed(keys: &[&str], through: u64) -> Answer {
    let keys = keys.iter().copied().map(Key::from).collect();
    Ok(QueryAnswer::ChangedKeys { keys, through: Position(through) })
}

/// The entity and the start of each watch that reads for itself.
fn own_reads(reads: &[Asked]) -> Vec<(&str, u64)> {
    Vec::from_iter(reads.iter().filter_map(|(_, asked)| match &asked.query {
        Query::Events { filter, after, .. } => Some((filter.entity.as_deref()?, after.0)),
        _ => None,
    }))
}

/// How far each call has come when it times out, and whether it says that there is more.
fn progress_marks(gateway: &mut TestGateway, head: u64, ms: u64) -> Vec<(u64, bool)> {
    (0..ms / 100).for_each(|_| drop(grow(gateway, head)));
    Vec::from_iter(gateway.role.finished().map(|(_, result)| match result.unwrap().reply {
        Reply::Events { entries, through, more } if entries.is_empty() => (through.0, more),
        reply => panic!("{reply:?}"),
    }))
}

#[test]
fn a_thousand_idle_watches_make_one_query_when_the_log_moves() {
    let mut gateway = watched(1);
    assert_eq!(grow(&mut gateway, 7).len(), 0);
    for head in 8..12 {
        let [tail] = &grow(&mut gateway, head)[..] else { panic!("not one query") };
        gateway.answer(tail, head, changed(&["shipment/1", "slot/1000"], head));
        assert_eq!((reads(&mut gateway).len(), gateway.ended().len()), (0, 0));
    }
    assert_eq!(progress_marks(&mut gateway, 11, 1_500), [(11, false); 1_000]);

    gateway.hear_hub(progress(12, 12), metadata(Some(1)));
    gateway.call(watch("slot/5", 11));
    assert_eq!(own_reads(&reads(&mut gateway)), [], "its next call goes on waiting");
}

#[test]
fn only_the_watch_of_a_changed_key_reads_and_from_before_the_change() {
    let mut gateway = watched(1);
    for (head, keys) in [(9, &[][..]), (20, &["slot/5"])] {
        let tail = grow(&mut gateway, head).remove(0);
        gateway.answer(&tail, head, changed(keys, head));
    }
    assert_eq!(own_reads(&reads(&mut gateway)), [("slot/5", 9)]);
}

#[test]
fn a_change_between_two_calls_of_a_watch_is_not_missed() {
    let mut gateway = watched(1);
    assert_eq!(progress_marks(&mut gateway, 7, 2_000).len(), 1_000);
    let tail = grow(&mut gateway, 9).remove(0);
    gateway.answer(&tail, 9, changed(&["slot/5"], 9));
    for call in [watch("slot/5", 9), watch("slot/5", 7), watch("slot/6", 7), watch("slot/6", 6)] {
        gateway.call(call);
    }
    assert_eq!(own_reads(&reads(&mut gateway)), [("slot/5", 7), ("slot/6", 6)]);
}

#[test]
fn a_watch_of_several_shards_is_told_only_of_what_all_have_reached() {
    let mut gateway = watched(2);
    gateway.timeout = Duration::from_millis(300);
    let filter = KeyFilter { prefix: "truck/".into(), ..KeyFilter::default() };
    gateway.call(Call::Events {
        filter,
        after: Some(Position(7)),
        limit: 10,
        options: Default::default(),
    });
    let [first, second] = &grow(&mut gateway, 20)[..] else { panic!("not two queries") };
    gateway.answer(first, 20, changed(&[], 20));
    gateway.answer(second, 20, changed(&["shipment/1"], 12));
    assert_eq!(progress_marks(&mut gateway, 20, 200), [(12, false)]);
}

#[test]
fn a_watch_that_times_out_short_of_the_head_that_it_met_is_told_to_ask_again() {
    let mut gateway = watched(1);
    grow(&mut gateway, 9);
    gateway.timeout = Duration::from_millis(100);
    gateway.call(watch("slot/5", 7));
    assert_eq!(progress_marks(&mut gateway, 9, 100), [(7, true)]);
}

#[test]
fn every_watch_reads_for_itself_if_the_tail_is_gone_or_silent() {
    let gone = QueryError::TooOld { oldest: Position(8), newest: Position(9) };
    for answer in [Some(Err(gone)), None] {
        let mut gateway = watched(1);
        let tail = grow(&mut gateway, 9).remove(0);
        answer.into_iter().for_each(|answer| gateway.answer(&tail, 9, answer));
        let counts = (0..10).map(|_| own_reads(&grow(&mut gateway, 9)).len());
        assert_eq!(counts.max(), Some(1_000));
    }
}

#[test]
fn waiting_watches_are_refused_as_soon_as_their_region_is_cut_off() {
    let mut gateway = watched(1);
    gateway.wait(100);
    let health = RegionHealth::CutOff;
    gateway.hear_hub(progress(7, 7), RegionMetadata { health, ..metadata(Some(1)) });
    gateway.tick();
    let errors = Vec::from_iter(gateway.ended().into_iter().map(|(_, error)| error));
    assert_eq!(errors, [Some(Code::Unavailable); 1_000]);
}

#[test]
fn the_tail_is_no_longer_read_once_the_watches_have_gone() {
    let mut gateway = watched(1);
    progress_marks(&mut gateway, 7, 5_000);
    assert_eq!(grow(&mut gateway, 9).len(), 0);
}
