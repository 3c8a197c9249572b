//! How much a gateway lets into a log that is slower than any grant has said.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_flow::{Claim, Class, Resource, Scheduler, Shared};
use meridian_model::Instant;
use meridian_model::api::Ack;

const CALL_BYTES: usize = 2 << 10;
/// The megabyte that the gateway's memory allows.
const MOST_CALLS: usize = 512;

/// A flood fills whatever room there is, and a log that is 100 ms away ends so many calls in each round
/// of each stage. Returns the calls in flight after each stage's two seconds. With no `ack` they are
/// transactions.
fn in_flight<const N: usize>(ack: Option<Ack>, busy: f64, ended: [usize; N]) -> [usize; N] {
    let (mut now, mut sent) = (Instant::ZERO, VecDeque::new());
    let mut scheduler = Scheduler::new(now, 1, 64 * MOST_CALLS * CALL_BYTES);
    scheduler.set_thread_busy(busy, Duration::from_millis(100));
    ended.map(|ended| {
        for _ in 0..20 {
            for mut claim in sent.drain(..ended.min(sent.len())) {
                scheduler.release(&mut claim, |_| true);
            }
            now = now + meridian_flow::ROUND;
            scheduler.end_round(now);
            sent.extend(std::iter::from_fn(|| {
                let mut claim = Claim::new(ack.map_or(Class::Transaction, |_| Class::Write));
                if ack == Some(Ack::Regional) {
                    claim.add(Resource::Shared(Shared::Link), CALL_BYTES as f64);
                }
                claim.add(Resource::InFlight(None), CALL_BYTES as f64);
                scheduler.admit(now, &mut claim).then_some(claim)
            }));
        }
        sent.len()
    })
}

#[test]
fn a_saturated_gateways_writes_in_flight_follow_the_logs_speed_and_recover_from_a_stall() {
    assert_eq!(in_flight(Some(Ack::Regional), 1.0, [50, 10, 0, 50]), [108, 29, 29, 108]);
}

#[test]
fn writes_with_global_acks_are_allowed_twice_as_long() {
    assert_eq!(in_flight(Some(Ack::Global), 1.0, [50]), [208]);
}

#[test]
fn a_stall_holds_back_no_write_while_the_thread_has_time_to_spare() {
    assert_eq!(in_flight(Some(Ack::Regional), 0.8, [10, 0]), [MOST_CALLS; 2]);
}

#[test]
fn a_saturated_gateway_holds_back_no_transaction() {
    assert_eq!(in_flight(None, 1.0, [10, 0]), [MOST_CALLS; 2]);
}
