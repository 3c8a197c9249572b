//! A gateway beside two copies of one shard, in fake time: how long its gets take while a copy stalls,
//! and how many it sends twice.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::cluster::{NodeConfig, RoleName};
use meridian_model::query::EntityState;
use meridian_model::{Instant, Peer, Shard, StoreKind};
use meridian_protocol::{Input, Role};

use super::harness::*;

/// Time is in ticks of a tenth of a millisecond. The log gains a position at each.
const MS: u64 = 10;
const RUN: u64 = 6_000 * MS;
const REMOTE: u64 = 40 * MS;

/// When a copy answers a query that was sent at a tick.
type CopyBehaviour = fn(copy: u8, sent: u64) -> u64;

struct HedgeStats {
    p99: u64,
    /// Of the calls, in percent.
    hedged: u64,
    remote: u64,
}

/// A usual answer takes between half a millisecond and two.
fn usual(sent: u64) -> u64 {
    sent + 5 + sent.wrapping_mul(0x9e37_79b9_7f4a_7c15) % 251 % 16
}

/// The end of the stall that `tick` is in, if any: they take 100 ms of every 300.
fn after_stall(tick: u64) -> u64 {
    tick + (100 * MS).saturating_sub(tick % (300 * MS))
}

fn gateway() -> TestGateway {
    let (mut file, name, region) = (cluster(3, 1, 1), "second".into(), "east".into());
    let roles = vec![RoleName::Store(StoreKind::Kv, Shard(0))];
    file.nodes.push(NodeConfig { name, region, roles, ..NodeConfig::default() });
    TestGateway::new(file)
}

/// One get each `gap`, at the newest position. The gateway is ticked only when it asks to be.
fn run(gap: u64, behaviour: CopyBehaviour) -> HedgeStats {
    let (mut gateway, mut due) = (gateway(), BTreeMap::<u64, Vec<Asked>>::new());
    let (mut latencies, mut sent, mut remote) = (Vec::new(), 0, 0);
    for tick in 0..RUN {
        gateway.now = Instant::from_micros(100 * tick);
        let (answered, is_call) = (due.remove(&tick).unwrap_or_default(), tick % gap == 0);
        if answered.is_empty() && !is_call && gateway.now < gateway.role.wake_at() {
            continue;
        }
        for asked in &answered {
            gateway.answer(asked, asked.1.at.0, found(asked, &EntityState::default(), 0));
        }
        if is_call {
            gateway.hear_hub(progress(tick + 1, tick), metadata(None));
            gateway.call(read(["a"]));
        }
        for asked in gateway.tick().queries {
            let Peer::Store { region, copy, .. } = asked.0 else { unreachable!() };
            let when = if region == REGION { behaviour(copy, tick) } else { tick + REMOTE };
            (sent, remote) = (sent + 1, remote + u64::from(region != REGION));
            due.entry(when).or_default().push(asked);
        }
        let latency = |(id, error): (u64, Option<_>)| error.map_or(tick - (id - 1) * gap, |_| RUN);
        latencies.extend(gateway.ended().into_iter().map(latency));
    }
    latencies.sort_unstable();
    let calls = RUN / gap;
    let (p99, hedged) = (latencies[latencies.len() * 99 / 100], 100 * (sent - calls) / calls);
    println!("p99 {p99} ticks; {hedged}% hedged; {remote} remote");
    HedgeStats { p99, hedged, remote }
}

#[test]
fn when_all_is_well_few_gets_are_sent_twice() {
    let seen = run(MS, |_, sent| usual(sent));
    assert!(seen.p99 <= 2 * MS && seen.hedged <= 4 && seen.remote == 0);
}

#[test]
fn a_copy_that_freezes_or_whose_feed_does_is_avoided_in_milliseconds() {
    // Either way it answers when the stall is over, since it lacks the position until then.
    let seen = run(MS, |copy, sent| usual(if copy == 0 { after_stall(sent) } else { sent }));
    assert!(seen.p99 <= 4 * MS && seen.hedged <= 8 && seen.remote == 0);
}

/// So few gets go to it that the first of each stall are a good share of them all.
#[test]
fn a_copy_that_is_seldom_asked_is_avoided_as_soon() {
    let behaviour = |copy, sent| usual(if copy == 0 { after_stall(sent) } else { sent });
    let seen = run(9 * MS, behaviour);
    assert!(seen.p99 <= 7 * MS && seen.remote == 0);
}

#[test]
fn when_both_are_slow_hedges_stay_within_their_budget() {
    let seen = run(MS, |_, sent| sent + 30 * MS + usual(sent) % 7);
    assert!(seen.p99 <= 31 * MS && seen.hedged <= 15 && seen.remote == 0);
}

/// A gateway has no connection to a remote store until it needs one, so the first answer takes several round trips.
#[test]
fn a_get_that_has_gone_abroad_is_also_sent_to_a_local_copy_that_recovers() {
    let mut gateway = gateway();
    let ask = |gateway: &mut TestGateway| {
        gateway.hear_hub(progress(1, 0), metadata(None));
        gateway.call(read(["a"]));
        gateway.tick().queries
    };
    let first = ask(&mut gateway).remove(0);
    let Peer::Store { region, kind, shard, .. } = first.0 else { unreachable!() };
    for copy in 0..2 {
        let lost = Input::Disconnected(Peer::Store { region, kind, shard, copy });
        gateway.role.step(gateway.now, lost, &mut Vec::new());
    }
    let abroad = ask(&mut gateway).remove(0);
    assert_ne!(abroad.0.region(), REGION);

    gateway.answer(&first, 1, found(&first, &EntityState::default(), 0));
    let mut later = Vec::new();
    for _ in 0..30 {
        gateway.now = gateway.now + Duration::from_millis(1);
        later.extend(gateway.tick().queries);
    }
    later.retain(|it| it.1.correlation_id == abroad.1.correlation_id);
    assert_eq!(Vec::from_iter(later.iter().map(|it| it.0)), [first.0], "it stayed abroad");
}
