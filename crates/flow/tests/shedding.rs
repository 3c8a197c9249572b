//! The levels that a gateway sets, in front of cores that serve so much work a second in order.

use std::time::Duration;

use meridian_flow::{Account, PermitQueue, ROUND, Round, Shedder};
use meridian_model::shedding::Priority::{self, Get, Transaction, Write};

const CAPACITY: f64 = 10_000.0;

/// A tenant, and the work that it offers in a second at one priority.
type Offer = (&'static str, Priority, f64);

#[derive(Default)]
struct Cores {
    shedder: Shedder,
    backlog: f64,
    /// Every call waits this long, whatever the load.
    fixed_delay: Duration,
    for_permits: [PermitQueue; 3],
}

impl Cores {
    /// Returns the share of each offer that has passed the level, over these rounds.
    fn offer<const N: usize>(&mut self, rounds: u32, offers: [Offer; N]) -> [f64; N] {
        let mut passed = [0.0; N];
        for _ in 0..rounds {
            let kept = self.arrive(offers);
            passed = std::array::from_fn(|it| passed[it] + kept[it]);
            self.serve(ROUND, CAPACITY);
        }
        passed.map(|sum| sum / f64::from(rounds))
    }

    fn arrive<const N: usize>(&mut self, offers: [Offer; N]) -> [f64; N] {
        offers.map(|(tenant, priority, per_s)| {
            let account = Account::Tenant(tenant.into());
            let level = self.shedder.levels().map(|it| it.of(&account)).unwrap_or_default();
            let kept = 1.0 - f64::from(level.0[priority as usize]) / 1e3;
            let work = kept * per_s * ROUND.as_secs_f64();
            self.shedder.on_call(|| account, priority, work, Duration::from_secs(5));
            self.shedder.on_claim(work);
            self.backlog += work;
            kept
        })
    }

    fn serve(&mut self, length: Duration, per_s: f64) {
        let served = self.backlog.min(per_s * length.as_secs_f64());
        self.backlog -= served;
        self.shedder.end_round(Round {
            length,
            served_per_s: served / length.as_secs_f64(),
            at_cores: self.fixed_delay
                + meridian_model::durations::seconds(self.backlog / CAPACITY),
            for_permits: self.for_permits,
            ..Round::default()
        });
    }

    /// The shares of [`Self::offer`] once they have had ten seconds to settle.
    fn settled<const N: usize>(&mut self, offers: [Offer; N]) -> [f64; N] {
        self.offer(100, offers);
        self.offer(100, offers)
    }
}

fn is_near(share: f64, due: f64) -> bool {
    (share / due - 1.0).abs() < 0.1
}

#[test]
fn a_flood_is_cut_to_the_capacity_and_nothing_is_shed_once_it_has_ended() {
    let mut cores = Cores::default();
    let [kept] = cores.settled([("depots", Write, 3.0 * CAPACITY)]);
    assert!(
        is_near(kept, 1.0 / 3.0) && cores.backlog < CAPACITY / 2.0,
        "{kept}, {}",
        cores.backlog
    );
    cores.offer(10, [("depots", Write, CAPACITY / 2.0)]);
    assert_eq!(cores.offer(30, [("depots", Write, CAPACITY / 2.0)]), [1.0]);
    assert!(cores.shedder.levels().is_none());
}

#[test]
fn writes_yield_first_then_gets_and_then_transactions() {
    let kept_at = |each: f64| {
        Cores::default().settled([Write, Get, Transaction].map(|it| ("all", it, each * CAPACITY)))
    };
    let [writes, gets, transactions] = kept_at(0.4);
    assert!(is_near(writes, 0.5) && [gets, transactions] == [1.0; 2], "{writes}, {gets}");
    let [writes, gets, transactions] = kept_at(0.6);
    assert!(
        is_near(writes, 1.0 / 6.0) && is_near(gets, 0.5) && transactions == 1.0,
        "{writes}, {gets}"
    );
    let [writes, gets, transactions] = kept_at(2.0);
    assert!(is_near(writes, 0.05) && is_near(gets, 0.05) && is_near(transactions, 0.4));
}

#[test]
fn a_flood_at_any_priority_sheds_no_bystander() {
    for flood in Priority::ALL {
        let [_, bystander @ ..] = Cores::default().offer(
            200,
            [
                ("flood", flood, 20.0 * CAPACITY),
                ("bystander", Write, 100.0),
                ("bystander", Get, 20.0),
                ("bystander", Transaction, 20.0),
            ],
        );
        assert_eq!(bystander, [1.0; 3], "in a flood at {flood:?}");
    }
}

#[test]
fn a_brief_stall_sheds_nothing() {
    let (mut cores, load) = (Cores::default(), [("depots", Write, CAPACITY / 2.0)]);
    cores.offer(20, load);
    for _ in 0..2 {
        cores.arrive(load);
        cores.serve(ROUND, 0.0);
    }
    assert_eq!(cores.offer(20, load), [1.0]);
}

#[test]
fn a_noisy_machines_short_delay_sheds_nothing() {
    let (mut cores, load) = (Cores::default(), [("depots", Write, CAPACITY / 2.0)]);
    cores.offer(20, load);
    for delay_ms in [30, 80, 160, 250, 40].repeat(20) {
        cores.fixed_delay = Duration::from_millis(delay_ms);
        assert_eq!(cores.offer(1, load), [1.0]);
    }
}

#[test]
fn shedding_ends_if_it_does_not_shorten_a_long_delay_and_a_real_flood_is_still_shed() {
    let (mut cores, load) = (Cores::default(), [("depots", Write, CAPACITY / 2.0)]);
    cores.offer(20, load);
    cores.fixed_delay = Duration::from_millis(800);
    cores.offer(80, load);
    assert_eq!(cores.offer(200, load), [1.0]);
    let [kept] = cores.settled([("depots", Write, 3.0 * CAPACITY)]);
    assert!(is_near(kept, 1.0 / 3.0), "{kept}");
}

#[test]
fn a_queue_for_permits_sheds_only_once_it_refuses_and_no_priority_above_its_own() {
    let (mut cores, load) = (Cores::default(), [Write, Transaction].map(|it| ("all", it, 2e3)));
    cores.for_permits[Write as usize].wait = Duration::from_secs(2);
    assert_eq!(cores.offer(20, load), [1.0; 2]);
    cores.for_permits[Write as usize].is_refusing = true;
    let [writes, transactions] = cores.offer(50, load);
    assert!(writes < 0.5 && transactions == 1.0, "{writes}, {transactions}");
}
