//! However requests are reordered, repeated or flooded, none ever runs twice, and nobody is refused
//! for what another holder has done.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use meridian_model::api::IdempotencyKey;
use meridian_model::{Changes, Fingerprint, LogExtent, LogTime, Position, RequestId, Stamp, codec};
use meridian_protocol::{CorrelationId, DenialReason};
use meridian_replication::{
    DedupResult, DedupTable, IDS_KEPT_FOR, MemorySize, Refusals, SESSIONS_BYTES, TableDecoder,
};
use proptest::prelude::*;
use serde::{Deserialize, Serialize};

/// The largest that a certifier remembers.
const LARGE: usize = 6 << 10;
const DEFAULT_KIB: u32 = 16 << 10;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct TestOutcome {
    run: usize,
    weight: usize,
}

impl MemorySize for TestOutcome {
    fn weight(&self) -> usize {
        self.weight
    }
}

/// In a cluster with no tokens.
fn key_for(client: usize, sequence: u64, settled_below: u64) -> IdempotencyKey {
    let client = format!("client-{client:016}").into();
    IdempotencyKey::new(RequestId { client, sequence }, settled_below)
}

fn held_by(holder: usize, kib: u32, mut key: IdempotencyKey) -> IdempotencyKey {
    key.id.client = format!("{holder}:{}", key.id.client).into();
    IdempotencyKey { quota_kib: NonZeroU32::new(kib), ..key }
}

fn from(host: u8, key: IdempotencyKey) -> IdempotencyKey {
    IdempotencyKey { address: Some(std::net::IpAddr::from([10, 0, 0, host]).into()), ..key }
}

fn stamped(position: usize, key: IdempotencyKey) -> IdempotencyKey {
    let extent = LogExtent { position: Position(position as u64), ..LogExtent::default() };
    IdempotencyKey { stamp: Some(Stamp { extent, ..Stamp::default() }), ..key }
}

/// A client that comes once, with a newer stamp than those before it.
fn visitor(holder: usize, kib: u32, nth: usize) -> IdempotencyKey {
    stamped(nth, held_by(holder, kib, key_for(nth, 1, 1)))
}

fn after(span: Duration) -> LogTime {
    LogTime::ZERO + span
}

/// Under the rules of the folds from before stamps.
fn by_age() -> DedupTable<TestOutcome> {
    let mut table = DedupTable::default();
    table.sweep_by_age(LogTime::ZERO, 3);
    table
}

/// Does as a certifier does with a new request. Returns whether there was room.
fn run(table: &mut DedupTable<TestOutcome>, key: &IdempotencyKey, weight: usize) -> bool {
    assert_eq!(table.lookup(key), DedupResult::New);
    let outcome = TestOutcome { run: 0, weight };
    let has_room = table.has_room(key, &outcome);
    if has_room {
        table.insert(LogTime::ZERO, key, outcome);
    }
    has_room
}

/// Invents clients until one is refused, with large outcomes and then with ever smaller ones.
fn fill(table: &mut DedupTable<TestOutcome>, key_of: impl Fn(usize) -> IdempotencyKey) -> usize {
    let mut names = 0;
    for weight in [LARGE, 350, 0] {
        while run(table, &key_of(names), weight) {
            names += 1;
        }
    }
    names
}

fn is_seen(table: &DedupTable<TestOutcome>, key: &IdempotencyKey) -> bool {
    matches!(table.lookup(key), DedupResult::Seen(_))
}

proptest! {
    /// Names return, time leaps, quotas change, and the table is saved and read again.
    #[test]
    fn no_request_runs_twice_and_none_with_the_newest_stamp_is_turned_away(
        steps in prop::collection::vec((0..12usize, 0..40u64, 0..20u8, 0..13u32, 1..8u32), 0..600),
    ) {
        let (mut table, mut now) = (DedupTable::default(), LogTime::ZERO);
        let (mut stamps, mut runs) = (BTreeMap::new(), BTreeMap::new());
        for (step, (client, sequence, event, scale, kib)) in steps.into_iter().enumerate() {
            now = now + IDS_KEPT_FOR / 2 * u32::from(event == 0);
            table.sweep(now, IDS_KEPT_FOR);
            if event == 1 {
                let status = table.status();
                table = codec::decode(&codec::encode(&table)).unwrap();
                prop_assert_eq!(table.status(), status);
            }
            // Clients 0 and 1 send no stamps, and 2 only some.
            let stamp = (client > 2 || (client == 2 && event > 2)).then_some(step);
            let stamp = *stamps.entry((client, sequence)).or_insert(stamp);
            let key = held_by(client % 2, kib, key_for(client, sequence, 0));
            let key = stamp.map_or(key.clone(), |stamp| stamped(stamp, key));
            let outcome = TestOutcome { run: step, weight: 1 << scale >> 1 };
            match table.lookup(&key) {
                DedupResult::New if table.has_room(&key, &outcome) => {
                    prop_assert_eq!(runs.insert((client, sequence), step), None);
                    table.insert(now, &key, outcome);
                    prop_assert!(is_seen(&table, &key));
                }
                DedupResult::New => prop_assert_eq!(stamp, None),
                DedupResult::Seen(first) => prop_assert_eq!(first.run, runs[&(client, sequence)]),
                DedupResult::Reused => prop_assert!(false),
                DedupResult::TooOld => prop_assert!(client <= 2 || stamp != Some(step)),
            }
            // Counting it all again changes nothing.
            let status = table.status();
            table.undo(|_| false);
            prop_assert_eq!(table.status(), status);
        }
    }

    #[test]
    fn by_age_a_request_runs_at_most_once_and_a_quota_is_never_passed(
        sends in prop::collection::vec((0..3usize, 0..150u64, 0..200u64, 0..13u32, 0..8u8), 0..900),
        kib in 1..200u32,
    ) {
        let mut table = by_age();
        let (mut runs, mut settled) = (BTreeMap::new(), [0; 3]);
        for (run, (client, sequence, lag, scale, content)) in sends.into_iter().enumerate() {
            let mut key = held_by(0, kib, key_for(client, sequence, sequence.saturating_sub(lag)));
            let entity = if content == 0 { "other" } else { "same" };
            key.fingerprint = Fingerprint::of_write(&key.id, &entity.into(), &Changes::default());
            settled[client] = key.settled_below.max(settled[client]);
            let (first, outcome) = (runs.get(&(client, sequence)), TestOutcome { run, weight: 1 << scale >> 1 });
            match table.lookup(&key) {
                DedupResult::New if table.has_room(&key, &outcome) => {
                    prop_assert_eq!(runs.insert((client, sequence), (run, entity)), None);
                    table.insert(LogTime::ZERO, &key, outcome);
                }
                DedupResult::New => prop_assert_eq!(first, None),
                DedupResult::Seen(outcome) => prop_assert_eq!(first, Some(&(outcome.run, entity))),
                DedupResult::Reused => prop_assert_ne!(first.unwrap().1, entity),
                DedupResult::TooOld => {
                    let later = runs.range((client, sequence + 1)..(client + 1, 0)).count();
                    prop_assert!(sequence < settled[client] || later >= 64, "it has not moved on");
                }
            }
            prop_assert!(table.status().bytes <= u64::from(kib) << 10);
        }
    }
}

#[test]
fn by_age_a_silent_client_is_kept_for_half_an_hour_and_then_dropped() {
    let minutes = |count: u64| LogTime::ZERO + Duration::from_secs(60 * count);
    let mut table = DedupTable::default();
    run(&mut table, &key_for(0, 1, 0), 8);
    table.sweep_by_age(minutes(30), 3);
    assert!(is_seen(&table, &key_for(0, 1, 0)));
    table.sweep_by_age(minutes(40), 3);
    assert_eq!((table.lookup(&key_for(0, 1, 0)), table.status().bytes), (DedupResult::New, 0));
}

/// One client comes each second of the log's time, and never again. Returns the last that is dropped.
fn come_once(clients: usize, key_of: impl Fn(usize) -> IdempotencyKey) -> Option<usize> {
    let mut table = DedupTable::default();
    for client in 0..clients {
        let time = LogTime::ZERO + Duration::from_secs(client as u64);
        table.sweep_by_age(time, 1);
        table.insert(time, &key_of(client), TestOutcome { run: 0, weight: 0 });
    }
    let kept = Vec::from_iter((0..clients).map(|client| is_seen(&table, &key_of(client))));
    assert!(kept.is_sorted(), "a client was dropped before an older one");
    kept.iter().rposition(|is_kept| !is_kept)
}

#[test]
fn by_age_in_one_region_silent_clients_go_oldest_first_and_only_to_make_room() {
    let with_token = |kib| move |client| held_by(0, kib, key_for(client, 1, 0));
    assert_eq!(come_once(2_700, with_token(DEFAULT_KIB)), None);
    assert!(matches!(come_once(4_000, with_token(DEFAULT_KIB)), Some(1_200..1_300)));
    assert!(matches!(come_once(4_000, with_token(1 << 10)), Some(1_800..1_900)), "none goes early");
    assert_eq!(come_once(16_000, |client| from(1, key_for(client, 1, 0))), None);
    let of_many_holders = |client| held_by(client % 100, DEFAULT_KIB, key_for(client, 1, 0));
    let mut table = DedupTable::default();
    (0..80_000).for_each(|client| assert!(run(&mut table, &of_many_holders(client), 0)));
    table.sweep_by_age(LogTime::ZERO + Duration::from_secs(3_600), 1);
    assert!((13 << 20..=14 << 20).contains(&table.status().bytes), "{:?}", table.status());
}

/// The log's time runs ten times too fast, so these clients all come within seven minutes.
#[test]
fn a_lone_replicas_fast_clock_does_not_age_the_ids_of_a_crowd() {
    let mut table = DedupTable::default();
    for client in 0..4_000 {
        let time = after(Duration::from_secs(client as u64));
        table.sweep(time, IDS_KEPT_FOR);
        table.insert(time, &visitor(0, DEFAULT_KIB, client), TestOutcome { run: 0, weight: 0 });
    }
    assert!((0..4_000).all(|client| is_seen(&table, &visitor(0, DEFAULT_KIB, client))));
}

#[test]
fn however_fast_a_clock_is_what_it_ages_is_too_old_and_not_new() {
    let (mut table, unstamped) = (DedupTable::default(), |it| key_for(1, it, 0));
    let of_returner = |stamp, sequence| stamped(stamp, key_for(0, sequence, 0));
    assert!(run(&mut table, &of_returner(7, 1), 0) && run(&mut table, &unstamped(5), LARGE));
    table.sweep(after(2 * IDS_KEPT_FOR), IDS_KEPT_FOR);
    assert_eq!((table.status().clients, table.status().bytes), (1, 176));
    assert!(run(&mut table, &of_returner(8, 2), 0) && run(&mut table, &unstamped(6), 0));
    for late in [of_returner(7, 1), stamped(7, key_for(2, 1, 0)), unstamped(5), unstamped(4)] {
        assert_eq!(table.lookup(&late), DedupResult::TooOld, "{late:?}");
    }
}

#[test]
fn a_full_table_forgets_only_its_own_tenants_oldest_names_and_refuses_nobody() {
    let (mut table, of_fleet) = (DedupTable::default(), |nth| visitor(0, DEFAULT_KIB, nth));
    assert!(run(&mut table, &visitor(1, DEFAULT_KIB, 0), 0));
    assert!((0..200_000).all(|nth| run(&mut table, &of_fleet(nth), 0)));
    assert!(table.status().bytes <= (16 << 20) + 384);
    assert!((160_000..200_000).all(|nth| is_seen(&table, &of_fleet(nth))));
    assert!((0..150_000).all(|nth| table.lookup(&of_fleet(nth)) == DedupResult::TooOld));
    assert!(is_seen(&table, &visitor(1, DEFAULT_KIB, 0)));
    assert!(run(&mut table, &visitor(1, DEFAULT_KIB, 1), 0), "another's horizon is its own");
}

#[test]
fn a_name_that_is_remembered_is_served_with_an_old_stamp_and_all_that_it_has_in_flight() {
    let mut table = DedupTable::default();
    let steady = |sequence| stamped(0, held_by(0, DEFAULT_KIB, key_for(usize::MAX, sequence, 1)));
    for (second, sequence) in (1..=1_000).rev().enumerate() {
        let (now, outcome) =
            (after(Duration::from_secs(second as u64)), || TestOutcome { run: 0, weight: 0 });
        assert_eq!(table.lookup(&steady(sequence)), DedupResult::New);
        table.insert(now, &steady(sequence), outcome());
        let crowd = (0..100).map(|nth| visitor(0, DEFAULT_KIB, 1 + 100 * second + nth));
        crowd.for_each(|key| table.insert(now, &key, outcome()));
    }
    assert_eq!(table.lookup(&visitor(0, DEFAULT_KIB, 1)), DedupResult::TooOld);
    assert!((1..=1_000).all(|sequence| is_seen(&table, &steady(sequence))));
}

#[test]
fn only_new_names_without_stamps_are_refused_and_none_of_those_is_ever_new_again() {
    let (mut table, key) =
        (DedupTable::default(), |it, nth| held_by(0, DEFAULT_KIB, key_for(it, nth, 0)));
    let names = fill(&mut table, |client| key(client, 1));
    assert!(names > 70_000, "{names} names were enough to fill it");
    assert!(table.status().fullest.ratio() > 0.99);
    assert_eq!(table.over_quota(&key(names, 1)), DenialReason::OverQuota { retry_after_s: 60 });
    assert!((names..2 * names).all(|nth| run(&mut table, &visitor(0, DEFAULT_KIB, nth), 0)));
    table.sweep(after(2 * IDS_KEPT_FOR), IDS_KEPT_FOR);
    assert!((0..names).all(|client| table.lookup(&key(client, 1)) == DedupResult::TooOld));
    assert!((0..names).all(|client| run(&mut table, &key(client, 2), 0)));
    assert!(table.status().bytes <= 16 << 20);
    assert!(run(&mut table, &held_by(1, DEFAULT_KIB, key_for(0, 1, 0)), 0));
}

#[test]
fn by_age_a_full_table_refuses_new_clients_and_forgets_no_old_one() {
    let (mut table, careful) = (by_age(), usize::MAX);
    run(&mut table, &key_for(careful, 1, 1), 0);
    let names = fill(&mut table, |client| key_for(client, 2, 2));
    assert!(names > 100_000, "{names} requests were enough to fill it");
    assert!((0..names).all(|old| is_seen(&table, &key_for(old, 2, 2))));
    assert!(!run(&mut table, &key_for(names, 1, 1), 0));

    // One that was there before goes on, with a few in flight, and now and then a rejection.
    for sequence in 2..1_000 {
        let weight = if sequence % 10 == 0 { 100 } else { 0 };
        assert!(run(&mut table, &key_for(careful, sequence, sequence - 2), weight), "{sequence}");
    }
}

#[test]
fn by_age_the_clients_of_a_full_table_can_neither_go_on_filling_it_nor_be_forgotten() {
    let (mut table, mut taken) = (by_age(), Vec::new());
    for (sequence, weight) in (1..=64).zip([0, LARGE].into_iter().chain([350; 62])) {
        let keys = (0..10_000).map(|client| key_for(client, sequence, 1));
        taken.extend(keys.filter(|key| run(&mut table, key, weight)));
    }
    let (mut pass, mut weight) = (table.start_pass(), 0);
    assert!(table.continue_pass(&mut pass, usize::MAX, |outcome| weight += outcome.weight + 32));
    assert!(weight <= SESSIONS_BYTES && codec::encoded_len(&table) <= SESSIONS_BYTES);
    assert!(!run(&mut table, &key_for(9_999, 65, 1), 350));
    assert!(taken.iter().all(|key| is_seen(&table, key)));
}

/// One in twenty of their requests is rejected, which weighs more.
#[test]
fn all_of_a_peaks_clients_fit_with_their_latest_requests_though_none_settles() {
    let mut table = DedupTable::default();
    let of_all = |sequence| (0..39_000).map(move |client| key_for(client, sequence, 0));
    for key in (1..=70).flat_map(of_all) {
        assert!(run(&mut table, &key, if key.id.sequence % 20 == 0 { 176 } else { 0 }));
    }
    assert!(of_all(70 - 64).all(|key| is_seen(&table, &key)));
    assert!(of_all(1).all(|key| table.lookup(&key) == DedupResult::TooOld));
}

#[test]
fn all_of_a_peaks_clients_fit_in_one_ordinary_token_if_they_settle() {
    let mut table = DedupTable::default();
    for (sequence, client) in (2..12).flat_map(|sequence| (0..39_000).map(move |it| (sequence, it)))
    {
        let key = held_by(0, DEFAULT_KIB, key_for(client, sequence, sequence - 2));
        assert!(run(&mut table, &key, if sequence % 5 == 0 { 100 } else { 0 }));
    }
}

#[test]
fn a_client_that_keeps_its_name_takes_an_eighth_at_most_and_nothing_is_forgotten_before_that() {
    let eighth = (112 << 20) / 8;
    for (settled_below, weight) in [(0, 0), (1, 0), (0, LARGE), (1, LARGE)] {
        let (mut table, mut most) = (DedupTable::default(), 0);
        for sequence in 1..500_000 {
            assert!(run(&mut table, &key_for(0, sequence, settled_below), weight));
            assert!(most >= eighth || is_seen(&table, &key_for(0, 1, 0)), "forgotten at {most}");
            most = most.max(table.status().bytes);
        }
        assert!((eighth..=eighth + 32 + weight as u64).contains(&most));
    }
}

/// As a gateway logs it from edition 3 on.
fn keeping_gaps(key: IdempotencyKey) -> IdempotencyKey {
    IdempotencyKey { keeps_gaps: true, ..key }
}

/// Each client's first ids were lost in a cut, so it settles nothing. Its later ones fill the table.
#[test]
fn requests_that_never_arrived_can_run_after_later_outcomes_have_been_dropped() {
    let mut table = DedupTable::default();
    let key = |client, sequence| keeping_gaps(key_for(client, sequence, 1));
    let of_all_clients = |sequence| (0..3_000).map(move |client| key(client, sequence));
    assert!((100..1_000).flat_map(of_all_clients).all(|it| run(&mut table, &it, 0)));
    assert!(table.status().bytes < 48 << 20, "{:?}", table.status());
    assert!(of_all_clients(100).all(|it| table.lookup(&it) == DedupResult::TooOld));
    assert!((1..100).flat_map(of_all_clients).all(|it| run(&mut table, &it, 0)));
}

#[test]
fn a_client_with_no_room_to_record_dropped_ids_still_has_its_latest_remembered() {
    for kib in 1..=8 {
        let (mut table, mut ran) = (DedupTable::default(), Vec::new());
        for key in (1..400).map(|sequence| keeping_gaps(held_by(0, kib, key_for(0, sequence, 1)))) {
            if run(&mut table, &key, 0) {
                ran.push(key);
            }
            let forgotten =
                ran.iter().rev().take(64).find(|it| table.lookup(it) == DedupResult::TooOld);
            assert_eq!(forgotten, None, "with {kib} KiB, after {} requests", ran.len());
        }
    }
}

/// The record is kept in words of 64 ids, and the end of a word may be an id that is still to come.
#[test]
fn giving_up_the_record_of_dropped_ids_refuses_no_later_id_than_was_dropped() {
    let key = |kib, sequence| keeping_gaps(held_by(0, kib, key_for(0, sequence, 0)));
    let mut table = DedupTable::default();
    for sequence in (2..400).step_by(2) {
        assert!(run(&mut table, &key(1, sequence), 0));
        let skipped = (sequence.saturating_sub(127).max(1)..sequence).step_by(2);
        assert!(skipped.into_iter().all(|it| table.lookup(&key(1, it)) == DedupResult::New));
    }
}

#[test]
fn a_name_that_shrinks_with_a_record_of_dropped_ids_can_use_its_next_id() {
    let key = |sequence| keeping_gaps(held_by(0, 2, key_for(0, sequence, 1)));
    let mut table = DedupTable::default();
    assert!((128..200).all(|it| run(&mut table, &key(it), usize::from(it >= 150))));
    table.undo(|outcome| outcome.weight > 0);
    table.sweep(after(2 * IDS_KEPT_FOR), IDS_KEPT_FOR);
    assert_eq!(table.lookup(&key(128)), DedupResult::TooOld);
    assert_eq!(table.lookup(&key(150)), DedupResult::New);
}

/// Clients of both editions skip ids and come back to them, with strides that fill a word each or share one.
#[test]
fn a_record_of_dropped_ids_stays_within_its_quota_and_lets_none_run_twice() {
    const KIB: u32 = 256;
    let (mut table, mut runs) = (DedupTable::default(), BTreeMap::new());
    for step in 0..200_000u64 {
        let (client, nth) = (step % 8, step / 8);
        let nth = if step % 7 == 0 { nth.saturating_sub(step % 1_001) } else { nth };
        let sequence = 1 + nth * [1, 3, 64, 1_000][client as usize % 4];
        let key = stamped(1, held_by(0, KIB, key_for(client as usize, sequence, client / 4)));
        let key = if step % 50_000 < 49_000 { keeping_gaps(key) } else { key };
        if table.lookup(&key) == DedupResult::New {
            assert_eq!(runs.insert((client, sequence), step), None, "{key:?} ran twice");
            assert!(run(&mut table, &key, 0));
        }
        if step % 10_000 == 0 {
            let status = table.status();
            assert!(status.clients == 8.min(step + 1) && status.bytes <= u64::from(KIB) << 10);
            table = codec::decode(&codec::encode(&table)).unwrap();
            table.undo(|_| false);
            assert_eq!(table.status(), status);
        }
    }
}

#[test]
fn a_long_session_takes_ids_in_any_order_and_settles_them_in_order() {
    const COUNT: u64 = 60_000;
    let mut table = DedupTable::default();
    let shuffled = (0..COUNT).map(|n| 1 + n * 7_919 % COUNT);
    assert!(shuffled.into_iter().all(|sequence| run(&mut table, &key_for(0, sequence, 0), 0)));
    for (next, settled_below) in (COUNT + 1..).zip([1, 100, COUNT / 2, COUNT - 100, COUNT]) {
        assert!(run(&mut table, &key_for(0, next, settled_below), 0));
        for sequence in 1..=next {
            let expected = if sequence < settled_below {
                DedupResult::TooOld
            } else {
                DedupResult::Seen(&TestOutcome { run: 0, weight: 0 })
            };
            assert_eq!(table.lookup(&key_for(0, sequence, 0)), expected, "{sequence}");
        }
    }
}

#[test]
fn by_age_holders_at_their_quotas_leave_the_others_theirs_and_then_a_guaranteed_part() {
    let mut table = by_age();
    for holder in 0..60 {
        let names = fill(&mut table, |client| held_by(holder, DEFAULT_KIB, key_for(client, 1, 1)));
        let status = table.status();
        assert!(status.bytes <= SESSIONS_BYTES as u64);
        match holder {
            0..7 => assert!(status.bytes > (holder as u64 + 1) * ((16 << 20) - 384), "{status:?}"),
            _ => assert!(names >= 20, "holder {holder} had room for {names}"),
        }
    }
    assert!((0..300).all(|client| run(&mut table, &held_by(60, 1_024, key_for(client, 1, 1)), 0)));
}

#[test]
fn names_without_stamps_that_fill_the_table_leave_every_other_quota_a_guaranteed_part() {
    let of_holder = |holder, client| held_by(holder, DEFAULT_KIB, key_for(client, 1, 1));
    let of_address = |host, client| from(host as u8, key_for((host + 1) << 32 | client, 1, 1));
    for key_of in [&of_holder as &dyn Fn(usize, usize) -> IdempotencyKey, &of_address] {
        let mut table = DedupTable::default();
        for quota in 0..60 {
            let names = fill(&mut table, |client| key_of(quota, client));
            assert!(names >= 700, "quota {quota} had room for {names}");
            assert!(table.status().bytes <= SESSIONS_BYTES as u64);
        }
        assert!((0..100_000).all(|nth| run(&mut table, &visitor(60, DEFAULT_KIB, nth), 0)));
        assert!(table.status().bytes <= SESSIONS_BYTES as u64);
    }
}

// Known issue: holders-fill-the-shared-table.
#[test]
#[should_panic(expected = "a holder within its quota was refused")]
fn seven_holders_of_names_without_stamps_leave_an_eighth_its_quota() {
    let mut table = DedupTable::default();
    let mut fill = |holder| fill(&mut table, |it| held_by(holder, DEFAULT_KIB, key_for(it, 1, 1)));
    let names = Vec::from_iter((0..8).map(&mut fill));
    assert!(names[7] >= names[0], "a holder within its quota was refused");
}

/// A stripe's batches from before stamps have an id twice if its name had expired in between.
#[test]
fn an_id_that_the_log_has_twice_is_remembered_as_its_later_request() {
    for count in [3, 40_000] {
        let mut table = DedupTable::default();
        let mut live = |run: usize| {
            let keys = Vec::from_iter((1..=count).map(|sequence| {
                let key = key_for(0, sequence, 0);
                let entity = format!("life/{run}").into();
                let fingerprint = Fingerprint::of_write(&key.id, &entity, &Changes::default());
                IdempotencyKey { fingerprint, ..key }
            }));
            let outcome = || TestOutcome { run, weight: 0 };
            keys.iter().for_each(|key| table.insert(LogTime::ZERO, key, outcome()));
            let is_later = |key| table.lookup(key) == DedupResult::Seen(&outcome());
            assert!(keys.iter().all(is_later), "a resend is taken for another request");
            table.status().bytes
        };
        assert_eq!(live(1), live(2));
    }
}

#[test]
fn by_age_names_invented_at_one_address_keep_out_no_other() {
    let mut table = by_age();
    let names = fill(&mut table, |client| from(1, key_for(client, 1, 1)));
    assert_eq!(table.status().fullest.holder, "10.0.0.1");
    assert!(run(&mut table, &from(2, key_for(names, 1, 1)), LARGE));
    assert!((1..39_000).all(|nth| run(&mut table, &from(2, key_for(names + nth, 1, 1)), 0)));
    assert!(is_seen(&table, &from(2, key_for(0, 1, 1))), "a resend may come from anywhere");
    assert!(!run(&mut table, &from(3, key_for(0, 2, 1)), LARGE), "a name has one quota");

    // With the shared part full, a sweep recounts the same, and each address has its guarantee.
    fill(&mut table, |client| from(2, key_for(2 * names + client, 1, 1)));
    let before = table.status();
    table.sweep_by_age(LogTime::ZERO + Duration::from_secs(60), 3);
    assert_eq!(table.status(), before);
    assert!((0..300).all(|n| run(&mut table, &from(3, key_for(3 * names + n, 1, 1)), 0)));

    let mut refusals = Refusals::default();
    refusals.add(LogTime::ZERO, &from(1, key_for(0, 1, 0)), CorrelationId(5));
    assert!(!refusals.covers(&from(2, key_for(1, 1, 0)), CorrelationId(4)));
}

#[test]
fn names_invented_at_one_address_keep_out_no_other_client_there() {
    let (mut table, key) =
        (DedupTable::default(), |host, nth| stamped(nth, from(host, key_for(nth, 1, 1))));
    assert!(run(&mut table, &key(2, 0), 0));
    let names = fill(&mut table, |client| from(1, key_for(usize::MAX - client, 1, 1)));
    assert!((1..names).all(|nth| run(&mut table, &key(1, nth), 0)), "a new client is locked out");
    assert!(table.status().bytes <= SESSIONS_BYTES as u64);
    assert!(
        is_seen(&table, &key(3, 0)),
        "another address keeps its own, for a resend from anywhere"
    );
}

#[test]
fn by_age_a_new_client_is_told_when_there_will_be_room() {
    let (mut table, key) = (by_age(), |n| held_by(0, 32, key_for(n, 1, 1)));
    let newcomer = key(fill(&mut table, key));
    let mut now = LogTime::ZERO + Duration::from_secs(10 * 60);
    table.sweep_by_age(now, 3);
    assert_eq!(table.over_quota(&key(0)), DenialReason::OverQuota { retry_after_s: 1 });
    let DenialReason::OverQuota { retry_after_s } = table.over_quota(&newcomer) else { panic!() };
    for left in (1..=retry_after_s).rev() {
        assert!(left <= 60 || !run(&mut table, &newcomer, 0), "it had room {left} s sooner");
        now = now + Duration::from_secs(1);
        table.sweep_by_age(now, 3);
    }
    assert!(run(&mut table, &newcomer, 0));
}

#[test]
fn by_age_requests_with_no_id_are_never_refused_and_take_no_holders_room() {
    let mut table = by_age();
    let made_up = |gateway: usize, sequence| {
        IdempotencyKey::new(RequestId { client: format!("\0{gateway}").into(), sequence }, 1)
    };
    // Each gateway has one call that is stuck, so that none is ever settled.
    for gateway in 0..12 {
        assert!((1..1_000).all(|sequence| run(&mut table, &made_up(gateway, sequence), LARGE)));
    }
    let of_gateways = table.status().bytes;
    assert!(of_gateways <= 8 << 20);
    fill(&mut table, |client| key_for(client, 1, 1));
    assert!(table.status().bytes - of_gateways > (112 << 20) - 384);
    assert!(run(&mut table, &made_up(99, 1), LARGE));
}

#[test]
fn a_refusal_covers_its_own_correlation_id_and_nobody_elses_later_ones() {
    let (mut refusals, of) = (Refusals::default(), |holder| held_by(holder, 1, key_for(0, 1, 0)));
    let id = |boot: u64, n: u64| CorrelationId((boot << 40) + n);
    refusals.add(LogTime::ZERO, &of(0), id(7, 5));
    refusals.add(LogTime::ZERO, &of(0), id(7, 3));
    assert!(refusals.covers(&of(0), id(7, 5)) && refusals.covers(&of(0), id(7, 3)));
    for (holder, other) in [(0, id(7, 6)), (0, id(6, 1)), (1, id(7, 5))] {
        assert!(!refusals.covers(&of(holder), other));
    }
    assert!(!refusals.covers(&stamped(1, of(0)), id(7, 3)));
}

#[test]
fn a_snapshot_is_the_table_as_it_was_however_that_changes_meanwhile() {
    let mut table = DedupTable::<TestOutcome>::default();
    let mut sequences = 1..;
    let mut change = |table: &mut DedupTable<TestOutcome>| {
        let sequence: u64 = sequences.next().unwrap();
        // Holders and clients keep coming, and old ones come back in no order.
        let [holder, client] = [5, 20]
            .map(|salt| (codec::fingerprint(&(sequence, salt)) % (salt + sequence / 200)) as usize);
        let key = held_by(holder, DEFAULT_KIB, key_for(client, sequence, sequence / 2));
        assert!(run(table, &key, 0));
        // Whole names go too.
        assert!(run(table, &visitor(holder + 1_000, 2, sequence as usize), 0));
    };
    for step_bytes in [1, 100, 1_000, usize::MAX] {
        (0..500).for_each(|_| change(&mut table));
        let wanted = codec::encode(&(&table, "more"));
        table.start_snapshot(&"more");
        let mut steps = 0;
        let snapshot = loop {
            (0..3).for_each(|_| change(&mut table));
            steps += 1;
            if let Some(snapshot) = table.continue_snapshot(step_bytes) {
                break snapshot;
            }
        };
        assert_eq!(snapshot, wanted);
        assert!(steps > wanted.len() / step_bytes.saturating_add(1_000), "{steps}");
    }

    table.start_snapshot(&());
    let wanted = codec::encode(&(&table, ()));
    table.sweep(after(2 * IDS_KEPT_FOR), IDS_KEPT_FOR);
    assert_eq!(table.continue_snapshot(usize::MAX).unwrap(), wanted);

    table.start_snapshot(&());
    table.sweep_by_age(after(3 * IDS_KEPT_FOR), 3);
    assert!(!table.has_snapshot(), "its sessions are gone");
}

#[test]
fn a_pass_misses_no_outcome_though_names_are_forgotten_meanwhile() {
    let (mut table, visitor) = (DedupTable::default(), |nth| visitor(1, 64, nth));
    (0..100).for_each(|nth| assert!(run(&mut table, &visitor(nth), 0)));
    let (mut pass, mut nth) = (table.start_pass(), 100);
    while !table.continue_pass(&mut pass, 1, |it| it.run = usize::MAX) {
        assert!(run(&mut table, &visitor(nth), 0));
        nth += 1;
    }
    let kept = Vec::from_iter((0..100).filter_map(|nth| match table.lookup(&visitor(nth)) {
        DedupResult::Seen(outcome) => Some(outcome.run),
        _ => None,
    }));
    assert!((1..100).contains(&kept.len()), "{} names were kept", kept.len());
    assert!(kept.iter().all(|run| *run == usize::MAX));
}

#[test]
fn a_table_that_is_decoded_in_steps_is_the_same_as_one_that_is_decoded_whole() {
    let mut table = DedupTable::default();
    for nth in 0..900 {
        let key = held_by(nth % 7, DEFAULT_KIB, key_for(nth % 50, nth as u64, 0));
        assert!(run(&mut table, &key, nth % 3) && run(&mut table, &visitor(9, 16, nth), 0));
    }
    let (encoded, is_undone) = (codec::encode(&table), |it: &TestOutcome| it.weight == 1);
    table.undo(is_undone);
    for step_bytes in [0, 1_000, usize::MAX] {
        let rest = &mut &encoded[..];
        let mut decoder = TableDecoder::new(rest).unwrap();
        let step = |nth| Some((nth, decoder.advance(rest, step_bytes, is_undone).unwrap()?));
        let (steps, decoded) = (1..).find_map(step).unwrap();
        assert!(rest.is_empty() && steps > encoded.len() / step_bytes.saturating_add(200));
        assert_eq!(
            (codec::encode(&decoded), decoded.status()),
            (codec::encode(&table), table.status())
        );
    }
}

#[test]
fn a_gateways_request_is_never_new_again_however_far_apart_its_sequences_lie() {
    let mut table = DedupTable::default();
    let made_up =
        |nth: u64| IdempotencyKey::new(RequestId { client: "\0".into(), sequence: 100 * nth }, 1);
    assert!((1..20_000).all(|nth| run(&mut table, &made_up(nth), LARGE)));
    assert!((1..20_000).all(|nth| !matches!(table.lookup(&made_up(nth)), DedupResult::New)));
    assert!(table.status().bytes < 2 << 20);
}

#[test]
fn a_request_from_before_the_cluster_was_secured_is_recognised_with_a_token() {
    let (mut table, minutes) = (DedupTable::default(), |n: u64| Duration::from_secs(60 * n));
    let write = |mut key: IdempotencyKey, entity: &str| {
        key.fingerprint = Fingerprint::of_write(&key.id, &entity.into(), &Changes::default());
        key
    };
    assert!(run(&mut table, &write(from(1, key_for(0, 2, 2)), "e"), 0));
    let with_token = |sequence| held_by(7, DEFAULT_KIB, key_for(0, sequence, 0));
    assert!(is_seen(&table, &write(with_token(2), "e")));
    assert_eq!(table.lookup(&write(with_token(1), "e")), DedupResult::TooOld);
    assert_eq!(table.lookup(&write(with_token(2), "another's")), DedupResult::New);

    table.touch(LogTime::ZERO + minutes(20), &write(with_token(2), "e"));
    table.sweep_by_age(LogTime::ZERO + minutes(40), 3);
    assert!(is_seen(&table, &write(with_token(2), "e")));

    let mut table = DedupTable::default();
    assert!(run(&mut table, &stamped(9, from(1, key_for(0, 2, 2))), 0));
    table.sweep(after(2 * IDS_KEPT_FOR), IDS_KEPT_FOR);
    assert_eq!(table.lookup(&stamped(9, with_token(2))), DedupResult::TooOld);
}

#[test]
fn holders_that_fill_the_table_share_it_evenly_and_none_is_refused() {
    let (mut table, names) = (DedupTable::default(), 44_000);
    assert!(run(&mut table, &visitor(99, DEFAULT_KIB, 0), 0));
    for holder in 0..10 {
        let served = (0..names).all(|nth| run(&mut table, &visitor(holder, DEFAULT_KIB, nth), 0));
        assert!(served, "a holder within its quota was refused");
        assert!(table.status().bytes <= 112 << 20);
    }
    for holder in 0..10 {
        let is_kept = |nth| is_seen(&table, &visitor(holder, DEFAULT_KIB, nth));
        assert!((names - 25_000..names).all(is_kept), "holder {holder} has less than its share");
    }
    assert!(is_seen(&table, &visitor(99, DEFAULT_KIB, 0)), "one that has little gives up nothing");
}

#[test]
fn no_token_has_a_quota_that_leaves_the_others_less_than_a_default_one() {
    let mut table = DedupTable::default();
    fill(&mut table, |client| held_by(0, u32::MAX, key_for(client, 1, 1)));
    assert!((0..43_000).all(|it| run(&mut table, &held_by(1, DEFAULT_KIB, key_for(it, 1, 1)), 0)));
}

/// With a default token, and none of them settles anything.
fn run_in_turn(table: &mut DedupTable<TestOutcome>, holder: usize, clients: usize, each: u64) {
    for (sequence, client) in (1..=each).flat_map(|it| (0..clients).map(move |of| (it, of))) {
        assert!(run(table, &unsettled(holder, client, sequence), 0));
    }
}

fn unsettled(holder: usize, client: usize, sequence: u64) -> IdempotencyKey {
    held_by(holder, DEFAULT_KIB, key_for(client, sequence, 0))
}

#[test]
fn an_unsettled_id_is_kept_while_its_token_has_room() {
    let mut table = DedupTable::default();
    run_in_turn(&mut table, 0, 132, 2_900);
    assert!((0..132).all(|client| is_seen(&table, &unsettled(0, client, 1))));
    assert!(run(&mut table, &unsettled(0, 132, 1), LARGE));
}

#[test]
fn and_then_only_the_oldest_are_forgotten() {
    let mut table = DedupTable::default();
    run_in_turn(&mut table, 0, 132, 6_000);
    assert!((0..132).all(|client| is_seen(&table, &unsettled(0, client, 6_000 - 2_900))));
}

#[test]
fn silent_clients_give_up_old_ids_to_new_clients_and_a_quiet_one_keeps_its_few() {
    let mut table = DedupTable::default();
    run_in_turn(&mut table, 0, 10, 38_000);
    assert!((1..500).all(|sequence| run(&mut table, &unsettled(0, 10, sequence), 0)));
    let wanted = codec::encode(&(&table, ()));
    table.start_snapshot(&());
    assert!((11..37_000).all(|client| run(&mut table, &unsettled(0, client, 1), 0)));
    assert_eq!(table.continue_snapshot(usize::MAX).unwrap(), wanted);
    assert_eq!(table.lookup(&unsettled(0, 0, 1)), DedupResult::TooOld);
    assert!(
        is_seen(&table, &unsettled(0, 0, 38_000 - 64)) && is_seen(&table, &unsettled(0, 10, 1))
    );
}

#[test]
fn holders_old_ids_leave_the_table_to_others_and_each_keeps_an_eighth() {
    let mut table = DedupTable::default();
    (0..12).for_each(|holder| run_in_turn(&mut table, holder, 10, 38_000));
    assert!(table.status().bytes <= (12 * 2 + 28) << 20);
    assert!((0..12).all(|holder| is_seen(&table, &unsettled(holder, 0, 38_000 - 6_400))));
    // That recounts what has been kept count of.
    let counted = table.status();
    table.undo(|_| false);
    assert_eq!(table.status(), counted);
}

/// Its stamp says where to look for it in the stream.
#[test]
fn an_unknown_outcome_that_is_crowded_out_can_never_run_again() {
    let (mut table, key) = (DedupTable::default(), |it| {
        stamped(it as usize, held_by(0, DEFAULT_KIB, key_for(0, it, 1)))
    });
    assert!((1..600_000).all(|sequence| run(&mut table, &key(sequence), 0)));
    assert_eq!(table.lookup(&key(1)), DedupResult::TooOld);
    table.sweep(after(2 * IDS_KEPT_FOR), IDS_KEPT_FOR);
    assert_eq!((table.lookup(&key(1)), table.status().clients), (DedupResult::TooOld, 0));
}
