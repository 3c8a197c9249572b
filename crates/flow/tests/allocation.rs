//! What is granted, for a given usage and demand.

use std::time::Duration;

use meridian_flow::*;
use meridian_model::api::Error;
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, ClusterId, Instant, Region};

const KV: Shared = Shared::KvApply;

fn demand(class: Class, per_s: u32) -> Rates {
    let mut rates = Rates::default();
    rates[(KV, class)] = per_s;
    rates
}

/// The stores apply 1,000 a second, with the queue that `class` aims at.
fn grants(class: Class, home: &[Rates], abroad: &[Rates]) -> Vec<Grant> {
    let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 1);
    let mut allocator = Allocator::new(&Cluster::new(file).unwrap(), Region(0));
    let usage = |it| (it == KV).then(|| Usage::new(1e3, 1.0, KV.target_delay(class)));
    let home = (0..).zip(home.iter().copied()).collect();
    let [.., last] = [(); 10].map(|()| allocator.allocate(usage, &home, abroad));
    last.into_values().collect()
}

#[test]
fn regions_share_a_capacity_evenly_and_a_modest_gateway_has_all_that_it_wants() {
    let [flood, modest] = [9_000, 100].map(|per_s| demand(Class::Write, per_s));
    let granted = grants(Class::Write, &[flood, modest], &[flood]);
    assert!(granted.iter().map(|it| it.rates[(KV, Class::Write)]).eq([400, 100]));
}

#[test]
fn a_flood_of_transactions_leaves_writes_their_floor() {
    let granted = grants(
        Class::Transaction,
        &[demand(Class::Transaction, 9_000), demand(Class::Write, 9_000)],
        &[],
    );
    assert_eq!(granted[0].rates[(KV, Class::Transaction)], 954);
    assert_eq!(granted[1].rates[(KV, Class::Write)], 47);
}

#[test]
fn gateways_with_bulk_calls_start_them_at_different_moments() {
    let bulk = demand(Class::Bulk, 9_000);
    let granted = grants(Class::Bulk, &[bulk, Rates::default(), bulk], &[]);
    assert!(granted.iter().map(|it| it.prepaid_percent).eq([0, 100, 50]));
}

#[test]
fn writes_yield_at_a_queue_that_limits_no_transaction() {
    let [modest, flood] = [demand(Class::Transaction, 600), demand(Class::Write, 9_000)];
    let granted = grants(Class::Transaction, &[modest, flood], &[]);
    assert!(granted[0].rates[(KV, Class::Transaction)] > 600);
    assert!((300..350).contains(&granted[1].rates[(KV, Class::Write)]));
}

const TARGET: Duration = Duration::from_millis(50);

/// The estimate after four seconds of each usage in turn, for a demand of 500 a second.
fn estimates<const N: usize>(is_timed: bool, usages: [Usage; N]) -> [f64; N] {
    let mut capacity = Capacity::new(Profile {
        largest_step: 0.3,
        target: TARGET,
        start: 1e5,
        least: 1.0,
        floor: 0.0,
        deepest_cut: 0.5,
        is_timed,
    });
    usages.map(|usage| {
        (0..40).for_each(|_| capacity.renew(usage, 500.0));
        capacity.get().round()
    })
}

#[test]
fn a_thread_that_is_always_busy_is_limited_only_while_it_has_a_queue() {
    let usages = [0, 2, 0].map(|targets| Usage::new(1e3, 1.0, targets * TARGET));
    assert_eq!(estimates(false, usages), [1e5, 1e3, 1e5]);
}

#[test]
fn processor_time_tells_a_capacity_before_any_queue_forms_unless_there_is_little_of_it() {
    let usages = [0.5, 0.01].map(|busy| Usage::new(500.0, busy, Duration::ZERO));
    assert_eq!(estimates(true, usages), [1e3, 1e5]);
}

#[test]
fn a_resource_that_has_stalled_regains_its_estimate() {
    let usages = [Usage::new(500.0, 0.5, Duration::ZERO), Usage::new(0.0, 0.0, 9 * TARGET)];
    let [_, stalled, after] = estimates(true, [usages[0], usages[1], usages[0]]);
    assert!(stalled >= 100.0 && after == 1e3);
}

#[test]
fn a_refusal_and_its_count_name_the_resource() {
    let (now, resource) = (Instant::from_micros(1), Resource::Shared(KV));
    let mut scheduler = Scheduler::new(now, 1, 1 << 20);
    scheduler.on_grant(now, &grants(Class::Write, &[demand(Class::Write, 9_000)], &[])[0]);
    let mut claim = Claim::new(Class::Write);
    claim.add(Resource::Shared(Shared::Stripes), 1.0);
    claim.add(resource, 5_000.0);
    assert!(scheduler.admit(now, &mut claim.clone()) && !scheduler.admit(now, &mut claim));

    let caller = Caller { tenant: None, connection: Connection::Session(1) };
    let until = scheduler.enqueue(now, (1, caller), claim, Duration::from_secs(3)).unwrap();
    assert!(until - now == Duration::from_secs(1) && scheduler.next(until).is_none());
    assert!(Error::from(scheduler.refuse(until, 1)).message.ends_with("(resource: kv_apply)"));
    assert_eq!(scheduler.refused(), [(resource, 1)]);
}
