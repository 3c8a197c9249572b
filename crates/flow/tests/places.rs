//! Calls that need a place at several shards at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meridian_flow::{Caller, Claim, Class, Connection, Grant, Rates, Resource, Scheduler, Shared};
use meridian_model::{Instant, Shard, StoreKind};

const NOW: Instant = Instant::ZERO;

/// Each call is on a connection of its own, and the stores answer in order.
struct Gateway {
    scheduler: Scheduler,
    kind: StoreKind,
    running: VecDeque<(u64, Claim)>,
    last_id: u64,
    /// The most calls that have been running at each shard.
    peaks: BTreeMap<u16, usize>,
}

impl Gateway {
    fn new(kind: StoreKind) -> Self {
        let scheduler = Scheduler::new(NOW, 1, 256 << 20);
        Self { scheduler, kind, running: VecDeque::new(), last_id: 0, peaks: BTreeMap::new() }
    }

    fn claim(&self, shards: impl IntoIterator<Item = u64>) -> Claim {
        let mut claim = Claim::new(Class::Transaction);
        for shard in shards {
            claim.add(Resource::Reads(self.kind, Shard(shard as u16)), 1.0);
        }
        claim
    }

    fn call(&mut self, shards: impl IntoIterator<Item = u64>) -> u64 {
        self.send(self.claim(shards))
    }

    fn send(&mut self, mut claim: Claim) -> u64 {
        self.last_id += 1;
        let id = self.last_id;
        if self.scheduler.admit(NOW, &mut claim) {
            self.running.push_back((id, claim));
        } else {
            let caller = Caller { tenant: None, connection: Connection::Session(id) };
            self.scheduler.enqueue(NOW, (id, caller), claim, Duration::from_secs(5)).unwrap();
        }
        id
    }

    fn answer_oldest(&mut self) -> Option<u64> {
        for shard in 0..2 {
            let resource = Resource::Reads(self.kind, Shard(shard));
            let there = self.running.iter().filter(|(_, it)| it.amount(resource) > 0.0).count();
            let peak = self.peaks.entry(shard).or_default();
            *peak = there.max(*peak);
        }
        let (id, mut claim) = self.running.pop_front()?;
        self.scheduler.release(&mut claim, |_| true);
        self.running.extend(std::iter::from_fn(|| self.scheduler.next(NOW)));
        Some(id)
    }

    fn waiting(&self) -> usize {
        self.scheduler.waiting(Class::Transaction)
    }
}

#[test]
fn calls_that_name_two_shards_in_either_order_are_all_served() {
    for (kind, places) in [(StoreKind::Kv, 256), (StoreKind::Index, 64)] {
        let mut gateway = Gateway::new(kind);
        (0..2_000).for_each(|n| _ = gateway.call([n % 2, 1 - n % 2]));
        assert_eq!(std::iter::from_fn(|| gateway.answer_oldest()).count(), 2_000);
        assert_eq!(gateway.peaks, BTreeMap::from([(0, places), (1, places)]));
    }
}

/// A hiccup leaves 5,000 calls waiting. After it, nine arrive for every ten that the stores could answer.
#[test]
fn the_queue_of_a_hiccup_drains_under_a_load_that_goes_on() {
    let mut gateway = Gateway::new(StoreKind::Kv);
    let mut shards = (0..).map(|n: u64| [0, 1 + n / 8 % 3, 4 + n / 24 % 4].map(|it| (n + it) % 8));
    shards.by_ref().take(5_000).for_each(|it| _ = gateway.call(it));
    for _ in 0..5_000 {
        shards.by_ref().take(9).for_each(|it| _ = gateway.call(it));
        (0..10).for_each(|_| _ = gateway.answer_oldest());
        assert!(gateway.waiting() == 0 || gateway.running.len() >= 256, "places stand idle");
    }
    assert_eq!(gateway.waiting(), 0);
}

#[test]
fn calls_that_wait_for_a_rate_keep_no_other_call_from_their_shard() {
    let mut gateway = Gateway::new(StoreKind::Kv);
    let grant = Grant { rates: Rates::default(), prepaid_percent: 100, queue: Duration::ZERO };
    gateway.scheduler.on_grant(NOW, &grant);
    for _ in 0..1_000 {
        let mut claim = gateway.claim([0]);
        claim.add(Resource::Shared(Shared::KvApply), 1.0);
        gateway.send(claim);
        // These fill the shard, and so have the others queue there first.
        gateway.call([0]);
    }
    assert_eq!(std::iter::from_fn(|| gateway.answer_oldest()).count(), 1_001);
    assert_eq!(gateway.waiting(), 999);
}

/// Returns how many calls of a `flood` that keeps 4,000 waiting or running are served before one for `shards`.
fn served_before(shards: &[u64], flood: impl Fn(u64) -> Vec<u64>) -> usize {
    let mut gateway = Gateway::new(StoreKind::Kv);
    (0..4_000).for_each(|n| _ = gateway.call(flood(n)));
    let wanted = gateway.call(shards.iter().copied());
    let before = (0..20_000).position(|n| {
        gateway.call(flood(n));
        gateway.answer_oldest() == Some(wanted)
    });
    assert!(gateway.peaks.values().all(|peak| *peak <= 384), "{:?}", gateway.peaks);
    before.expect("it starved")
}

#[test]
fn a_call_that_needs_every_shard_waits_no_longer_than_those_that_need_one() {
    let before = served_before(&[0, 1, 2, 3, 4, 5, 6, 7], |n| vec![n % 8]);
    assert!(before <= 4_100, "{before}");
}

#[test]
fn a_call_that_needs_one_shard_is_not_starved_by_those_that_need_more() {
    for shard in 0..3 {
        let before = served_before(&[shard], |_| vec![0, 1, 2]);
        assert!(before <= 4_100, "{before} at shard {shard}");
        // Shard 0 is the busier, and is overdrawn by those who wait for the others.
        let before = served_before(&[shard], |n| vec![1 + n % 2, 0]);
        assert!(before <= 8_200, "{before} at shard {shard}");
    }
}
