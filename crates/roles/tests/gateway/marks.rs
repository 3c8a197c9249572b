//! Which marks a gateway lets into the log, and how a watch gets its values.

use std::time::Duration;

use meridian_model::api::{Ack, Call, Code, PlainWrite, Reply, WatchOptions};
use meridian_model::cluster::{Amendment, Change, ClusterFile};
use meridian_model::query::{ChangeEvent, EntityState, KeyFilter, Query, QueryAnswer, QueryError};
use meridian_model::*;
use meridian_protocol::{
    AppendResult, CertifierProgress, CorrelationId, Input, Message, Role, WriteAck,
};

use super::harness::*;

const MINUTE: Duration = Duration::from_secs(60);

fn scan(status: &str, as_of: AsOf) -> PlainWrite {
    let changes = Changes::from_iter([("status", Some(ValueRef::String(status)))]);
    PlainWrite { idempotency_key: None, entity: "e".into(), changes: changes.with_as_of(as_of) }
}

fn minute(number: u32) -> Date {
    Date::ZERO + number * MINUTE
}

fn scan_at(number: u32) -> PlainWrite {
    scan("loaded", AsOf::time(minute(number)).unwrap())
}

/// Its log is at position 7.
fn open(file: ClusterFile, log_date: Date, own_date: Date) -> TestGateway {
    let mut gateway = TestGateway::new(file);
    gateway
        .hear_hub(CertifierProgress { date: Some(log_date), ..progress(7, 7) }, metadata(Some(1)));
    gateway.role.step(gateway.now, Input::Date(own_date), &mut Vec::new());
    gateway
}

#[test]
fn no_mark_or_erasure_is_logged_until_edition_3_is_written() {
    let file = ClusterFile { edition: Edition::SECOND, ..cluster(1, 1, 1) };
    let (mut gateway, mut cluster) =
        (open(file.clone(), minute(1), minute(1)), Cluster::new(file).unwrap());
    let mut transaction = set(1);
    transaction.writes[0].set_as_of = AsOf::number(1).ok();
    let run = Call::Writes { writes: vec![scan_at(1), scan_at(2)], ack: Ack::Global };
    let erasure = Transaction { writes: vec![WriteIntent::erasure("e", Erase::Now)], ..set(2) };
    let calls = [scan_at(1).into_call(Ack::Global), transact(transaction), transact(erasure), run];
    let upgrade = [Change::RequireEdition(Edition::THIRD), Change::WriteEdition(Edition::THIRD)];
    for (code, change) in [Code::Invalid, Code::Unavailable].into_iter().zip(upgrade) {
        calls.iter().for_each(|call| gateway.call(call.clone()));
        gateway.tick();
        let errors =
            gateway.role.finished().flat_map(|(_, result)| match result.map(|it| it.reply) {
                Ok(Reply::Writes(results)) => results.into_iter().map(Result::unwrap_err).collect(),
                other => vec![other.unwrap_err()],
            });
        let errors = Vec::from_iter(errors);
        assert!(errors.len() >= calls.len(), "{errors:?}");
        assert!(errors.iter().all(|it| it.code == code && !it.in_every_send), "{errors:?}");
        let amendment = Amendment { expects: cluster.version(), changes: vec![change] };
        cluster = cluster.amend(&amendment, Timeline::default()).unwrap();
        gateway.role.step(gateway.now, Input::Configured(cluster.clone().into()), &mut Vec::new());
    }
    calls.iter().for_each(|call| gateway.call(call.clone()));
    assert_eq!((gateway.tick().proposals.len(), gateway.ended()), (2, vec![]));
}

#[test]
fn a_gateway_that_may_have_missed_an_upgrade_neither_drops_marks_nor_calls_them_invalid() {
    for has_missed_it in [true, false] {
        let file = ClusterFile { edition: Edition::SECOND, ..cluster(1, 1, 1) };
        let mut gateway = open(file.clone(), minute(1), minute(1));
        let input = |it: &mut TestGateway, input| it.role.step(it.now, input, &mut Vec::new());
        input(&mut gateway, Input::ConfirmedThrough(LogTime::ZERO));
        gateway.call(scan_at(1).into_call(Ack::Global));
        assert_eq!(gateway.result().unwrap().unwrap_err().code, Code::Unavailable);
        let (filter, at) = (KeyFilter::default(), api::At::Recent);
        let (after, after_attribute, for_watch) = (None, None, false);
        gateway.call(Call::Scan {
            filter,
            after,
            after_attribute,
            limit: 9,
            at,
            for_watch,
            marks: true,
        });
        assert!(gateway.tick().queries.is_empty() && gateway.ended().is_empty());
        if has_missed_it {
            let upgraded = Cluster::new(ClusterFile { edition: Edition::THIRD, ..file }).unwrap();
            input(&mut gateway, Input::Configured(upgraded.into()));
        } else {
            input(&mut gateway, Input::ConfirmedThrough(LogTime::from_micros(1)));
        }
        let queries = format!("{:?}", gateway.tick().queries);
        assert!(
            queries.contains(if has_missed_it { "ScanWithMarks {" } else { "Scan {" }),
            "{queries}"
        );
    }
}

#[test]
fn a_time_is_refused_only_if_it_is_far_ahead_of_both_the_log_and_the_regions_hubs() {
    // The log's date stands still in a region that is cut off, and the hubs' clocks may be slow.
    for (log_date, hubs_date) in [(60, 60), (1, 60), (60, 1)] {
        let mut gateway = open(cluster(1, 1, 1), minute(log_date), minute(1));
        gateway.hear(HUB, Message::RegionDate(minute(hubs_date)));
        [70, 71].into_iter().for_each(|time| gateway.call(scan_at(time).into_call(Ack::Regional)));
        gateway.tick();
        assert_eq!(gateway.ended(), [(2, Some(Code::Invalid))]);
    }
}

#[test]
fn no_write_of_a_run_passes_one_whose_time_is_far_ahead() {
    for times in [&[99, 1, 99, 2][..], &[1, 99], &[99, 99], &[1, 2, 99, 3]] {
        let mut gateway = open(cluster(1, 1, 1), minute(1), minute(1));
        gateway.call(Call::Writes {
            writes: times.iter().copied().map(scan_at).collect(),
            ack: Ack::Global,
        });
        for (to, message) in gateway.tick().all {
            let Message::Append { writes, .. } = message else { continue };
            let result = Ok(WriteAck::Global(Position(7)));
            let ids = writes
                .iter()
                .flat_map(|(first, _, run)| (first.0..).take(run.len()).map(CorrelationId));
            let acks = ids.map(|correlation_id| AppendResult { correlation_id, result });
            gateway.hear(to, Message::Appended(acks.collect(), point(7)));
        }
        let Reply::Writes(results) = gateway.result().unwrap().unwrap().reply else { panic!() };
        let first_ahead = times.iter().position(|it| *it == 99).unwrap();
        let codes =
            results.iter().map(|it| it.as_ref().err().map(|it| (it.code, it.in_every_send)));
        let failed = |nth| (nth >= first_ahead).then_some((Code::Invalid, false));
        assert!(codes.eq((0..times.len()).map(failed)), "{results:?}");
    }
}

#[test]
fn a_watch_asks_for_fewer_values_if_they_are_too_large_and_asks_the_archive_if_they_are_too_old() {
    let mut gateway = open(cluster(1, 1, 1), minute(1), minute(1));
    let options = WatchOptions { marks: false, values: true };
    gateway.call(Call::Events {
        filter: KeyFilter::default(),
        after: Some(Position(1)),
        limit: 9,
        options,
    });
    let entries = (2..6).map(|at| {
        let PlainWrite { entity, changes, .. } =
            scan(&format!("scan {at}"), AsOf::number(9 - at).unwrap());
        let (position, writes) = (Position(at), vec![Write { entity, removed: false, changes }]);
        ChangeEvent {
            position,
            time: None,
            origin: Region(0),
            id: None,
            writes,
            values: Vec::new(),
        }
    });
    let (entries, mut first) = (Vec::from_iter(entries), EntityState::default());
    first.apply(Position(2), &entries[0].writes[0]);
    let answers = [
        (StoreKind::Stream, Ok(QueryAnswer::Events { entries, through: Position(7) })),
        (StoreKind::Kv, Err(QueryError::TooLarge)),
        (StoreKind::Kv, Err(QueryError::TooOld { oldest: Position(6), newest: Position(7) })),
        (
            StoreKind::Archive,
            Ok(QueryAnswer::Entities {
                entities: vec![first],
                bytes: 0,
                removals_after: Position::ZERO,
            }),
        ),
    ];
    for (store, answer) in answers {
        let is_its_own = |it: &Asked| {
            it.1.at > Position::ZERO && !matches!(it.1.query, Query::ChangedKeys { .. })
        };
        let asked = (0..10).find_map(|_| {
            gateway.wait(1);
            gateway.tick().queries.into_iter().find(is_its_own)
        });
        let asked = asked.expect("it asks a store");
        assert!(matches!(asked.0, Peer::Store { kind, .. } if kind == store), "{asked:?}");
        gateway.answer(&asked, 7, answer);
    }
    let reply = gateway.result().unwrap().unwrap().reply;
    let Reply::Events { entries, through: Position(3), more: true } = reply else {
        panic!("{reply:?}")
    };
    let cells = entries.iter().map(|it| it.values[0].cells[0].as_ref());
    let winner =
        |version| ("status", Position(version), Some(ValueRef::String("scan 2")), Mark::new(7));
    assert_eq!(Vec::from_iter(cells), [winner(2), winner(3)]);
}

#[test]
fn one_gateways_fast_clock_admits_no_time_that_is_far_ahead_of_the_log() {
    let mut gateway = open(cluster(1, 1, 1), minute(1), minute(60));
    gateway.call(scan_at(60).into_call(Ack::Regional));
    gateway.tick();
    assert_eq!(gateway.ended(), [(1, Some(Code::Invalid))]);
}

#[test]
fn a_rejection_names_an_erased_entitys_removal_and_not_its_marker() {
    let conflict = |entity: &str, attribute: Option<&str>| Conflict {
        entity: entity.into(),
        attribute: attribute.map(Name::from),
        overtaken_at: Position(7),
        value: None,
    };
    // The read of `b` named the marker, so that is all that its rejection can name.
    let (removal, named) = (conflict("a", None), conflict("b", Some(erasure::MARKER)));
    let found = vec![removal.clone(), conflict("a", Some(erasure::MARKER)), named.clone()];
    let mut gateway = open(cluster(1, 1, 1), minute(1), minute(1));
    gateway.call(transact(set(1)));
    let mut verdicts = commit(gateway.tick().proposals.into_iter(), Position(8));
    verdicts[0].1 = Ok(Outcome::rejected(Position(8), found));
    gateway.hear_hub(CertifierProgress { verdicts, ..progress(8, 8) }, metadata(Some(1)));
    gateway.tick();
    let shown = Outcome::rejected(Position(8), vec![removal, named]);
    assert_eq!(gateway.result().unwrap().unwrap().reply, Reply::Transact(shown));
}
