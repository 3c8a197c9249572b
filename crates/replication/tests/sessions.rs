//! However requests are reordered, repeated and crowded out, none is ever run twice.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::api::Stamp;
use meridian_model::{LogTime, RequestId};
use meridian_replication::{Memory, SESSIONS_BYTES, Sessions, Weighed};
use proptest::prelude::*;

#[derive(Debug, PartialEq)]
struct Ending {
    run: usize,
    weight: usize,
}

impl Weighed for Ending {
    fn weight(&self) -> usize {
        self.weight
    }
}

fn stamp(client: usize, sequence: u64, settled_below: u64) -> Stamp {
    Stamp { id: RequestId { client: client.to_string().into(), sequence }, settled_below }
}

proptest! {
    #[test]
    fn a_request_runs_at_most_once(
        sends in prop::collection::vec((0..4usize, 0..30u64, 0..40u64, 0..23u32), 0..400),
    ) {
        let mut sessions = Sessions::default();
        let (mut runs, mut settled) = (BTreeMap::new(), [0; 4]);
        for (run, (client, sequence, lag, scale)) in sends.into_iter().enumerate() {
            let stamp = stamp(client, sequence, sequence.saturating_sub(lag));
            settled[client] = stamp.settled_below.max(settled[client]);
            match sessions.recall(&stamp) {
                Memory::New => {
                    prop_assert_eq!(runs.insert((client, sequence), run), None);
                    sessions.remember(LogTime::ZERO, &stamp, Ending { run, weight: 1 << scale });
                }
                Memory::Seen(ending) => prop_assert_eq!(ending.run, runs[&(client, sequence)]),
                Memory::TooOld => prop_assert!(sequence < settled[client], "it has not moved on"),
                Memory::Full => {}
            }
        }
    }
}

#[test]
fn a_silent_client_is_kept_for_half_an_hour_and_then_dropped() {
    let minutes = |count: u64| LogTime::ZERO + Duration::from_secs(60 * count);
    let mut sessions = Sessions::default();
    sessions.remember(minutes(0), &stamp(0, 1, 0), Ending { run: 0, weight: 8 });
    sessions.sweep(minutes(30));
    assert!(matches!(sessions.recall(&stamp(0, 1, 0)), Memory::Seen(_)));
    sessions.sweep(minutes(40));
    assert_eq!(sessions.recall(&stamp(0, 1, 0)), Memory::New);
}

#[test]
fn a_full_table_refuses_new_clients_and_forgets_no_old_one() {
    let mut sessions = Sessions::default();
    let mut clients = 0;
    while sessions.recall(&stamp(clients, 1, 0)) == Memory::New {
        sessions.remember(LogTime::ZERO, &stamp(clients, 1, 0), Ending { run: 0, weight: 1 << 20 });
        clients += 1;
    }
    assert_eq!(sessions.recall(&stamp(clients, 1, 0)), Memory::Full);
    assert!((0..clients).all(|old| matches!(sessions.recall(&stamp(old, 1, 0)), Memory::Seen(_))));
    // Those that say what is settled go on, old or new.
    assert_eq!(sessions.recall(&stamp(0, 2, 2)), Memory::New);
    assert_eq!(sessions.recall(&stamp(clients, 1, 1)), Memory::New);
}

#[test]
fn the_clients_of_a_full_table_can_neither_go_on_filling_it_nor_be_forgotten() {
    let (mut sessions, mut taken) = (Sessions::default(), Vec::new());
    for (sequence, weight) in [(1, 8), (2, 2 << 20), (3, 2 << 20)] {
        for stamp in (0..1_000).map(|client| stamp(client, sequence, 1)) {
            if sessions.recall(&stamp) == Memory::New {
                sessions.remember(LogTime::ZERO, &stamp, Ending { run: 0, weight });
                taken.push(stamp);
            }
        }
    }
    let weight: usize = sessions.endings_mut().map(|(.., ending)| ending.weight).sum();
    assert!(weight <= SESSIONS_BYTES);
    assert_eq!(sessions.recall(&stamp(999, 3, 1)), Memory::Full);
    assert!(taken.iter().all(|stamp| matches!(sessions.recall(stamp), Memory::Seen(_))));
}

/// One in twenty of their requests is rejected, which weighs more.
#[test]
fn all_of_a_peaks_clients_fit_with_their_latest_requests_though_none_settles() {
    let mut sessions = Sessions::default();
    let of_all = |sequence| (0..39_000).map(move |client| stamp(client, sequence, 0));
    for stamp in (1..=70).flat_map(of_all) {
        assert_eq!(sessions.recall(&stamp), Memory::New);
        let weight = if stamp.id.sequence % 20 == 0 { 200 } else { 24 };
        sessions.remember(LogTime::ZERO, &stamp, Ending { run: 0, weight });
    }
    assert!(of_all(70 - 64).all(|stamp| matches!(sessions.recall(&stamp), Memory::Seen(_))));
    assert!(of_all(1).all(|stamp| sessions.recall(&stamp) == Memory::TooOld));
}
