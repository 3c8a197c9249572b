//! What becomes of a call that is refused, and sent again.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_flow::{Caller, Claim, Class, Connection, Grant, Rates, Resource, Scheduler, Shared};
use meridian_model::Instant;

/// Ten times the rate is offered, each call on a connection of its own. From the third second, one
/// session tries a call that is three times as heavy, again at each refusal.
#[test]
fn a_call_that_a_flood_of_lighter_ones_passes_is_served_at_a_retry() {
    let (mut scheduler, mut rates) = (Scheduler::new(Instant::ZERO, 1, 1 << 30), Rates::default());
    rates[(Shared::Link, Class::Write)] = 200_000;
    let grant = Grant { rates, prepaid_percent: 100, queue: Duration::ZERO };
    scheduler.on_grant(Instant::ZERO, &grant);
    let (mut deadlines, mut heavy) = (BTreeMap::new(), 0);
    for id in 1..600 {
        let (now, mut claim) = (Instant::from_micros(id * 10_000), Claim::new(Class::Write));
        if id >= 200 && !deadlines.contains_key(&heavy) {
            heavy = id;
        }
        let (bytes, connection) = if id == heavy {
            (60e3, Connection::Session(1))
        } else {
            (20e3, Connection::Alone(id))
        };
        claim.add(Resource::Shared(Shared::Link), bytes);
        if !scheduler.admit(now, &mut claim) {
            let (caller, timeout) = (Caller { tenant: None, connection }, Duration::from_secs(2));
            deadlines.insert(id, scheduler.enqueue(now, (id, caller), claim, timeout).unwrap());
        }
        while let Some((id, _)) = scheduler.next(now) {
            if id == heavy {
                return assert!(id > 200, "it was never refused");
            }
            deadlines.remove(&id);
        }
        for (id, _) in deadlines.extract_if(.., |_, deadline| *deadline <= now) {
            scheduler.refuse(now, id);
            scheduler.cancel(id);
        }
    }
    panic!("it was refused at every try");
}

/// Twice the rate is offered for 5 s, each call on a connection of its own, and then 70% of it.
#[test]
fn the_queue_that_a_long_flood_leaves_is_gone_in_two_seconds() {
    let (mut scheduler, mut rates) = (Scheduler::new(Instant::ZERO, 1, 1 << 30), Rates::default());
    rates[(Shared::KvApply, Class::Write)] = 1_000;
    let grant = Grant { rates, prepaid_percent: 100, queue: Duration::ZERO };
    scheduler.on_grant(Instant::ZERO, &grant);
    let (mut deadlines, mut ids) = (BTreeMap::new(), 0..);
    for step in 1..=700 {
        let now = Instant::from_micros(step * 10_000);
        while let Some((id, _)) = scheduler.next(now) {
            deadlines.remove(&id);
        }
        for (id, _) in deadlines.extract_if(.., |_, deadline| *deadline <= now) {
            scheduler.refuse(now, id);
            scheduler.cancel(id);
        }
        for id in ids.by_ref().take(if step <= 500 { 20 } else { 7 }) {
            let (mut claim, timeout) = (Claim::new(Class::Write), Duration::from_secs(5));
            claim.add(Resource::Shared(Shared::KvApply), 1.0);
            if !scheduler.admit(now, &mut claim) {
                let caller = Caller { tenant: None, connection: Connection::Alone(id) };
                deadlines.insert(id, scheduler.enqueue(now, (id, caller), claim, timeout).unwrap());
            }
        }
    }
    assert_eq!(scheduler.waiting(Class::Write), 0);
}
