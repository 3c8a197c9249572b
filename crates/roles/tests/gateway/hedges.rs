//! A gateway beside two copies of one shard, in fake time: how long its gets take while a copy stalls,
//! and how many it sends twice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{At, Call, CallRequest};
use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};
use meridian_model::query::{EntityState, QueryAnswer};
use meridian_model::{
    BlockId, Cluster, ClusterId, Epoch, FoldNumber, Instant, Lane, Peer, Position, Region,
    Selection, Shard, StoreKind,
};
use meridian_protocol::records::Watermark;
use meridian_protocol::{
    BootId, CertifierProgress, DiskPressure, Effect, Input, Message, RegionHealth, RegionMetadata,
    Role,
};
use meridian_roles::gateway::{CallId, Gateway};

const REGION: Region = Region(0);
/// Time is in ticks of a tenth of a millisecond. The log gains a position at each.
const MS: u64 = 10;
const RUN: u64 = 6_000 * MS;
const REMOTE: u64 = 40 * MS;

/// When a copy answers a query that was sent at a tick.
type CopyBehaviour = fn(copy: u8, sent: u64) -> u64;

struct Seen {
    p99: u64,
    /// Of the calls, in percent.
    second_tries: u64,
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

fn gateway() -> Gateway {
    let mut file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 1, 1);
    let roles = vec![RoleName::Store(StoreKind::Kv, Shard(0))];
    file.nodes.push(NodeConfig {
        name: "second".into(),
        region: "east".into(),
        roles,
        ..NodeConfig::default()
    });
    let me = Peer::Gateway { region: REGION, number: 0 };
    Gateway::new(Arc::new(Cluster::new(file).unwrap()), me, BootId(1), Instant::ZERO)
}

fn news(tick: u64) -> [Message; 2] {
    let head = Watermark { fold: FoldNumber(tick + 1), position: Position(tick) };
    let progress = CertifierProgress {
        head,
        folded: vec![BlockId::default()],
        ..CertifierProgress::default()
    };
    let region_metadata = RegionMetadata {
        revision: (BootId(0), 0),
        round_trip: Duration::ZERO,
        epoch: Epoch(0),
        health: RegionHealth::Open,
        sequencer: None,
        stripes: vec![None],
        disk_pressure: DiskPressure::Normal,
        stripe_disk_pressure: Vec::new(),
    };
    [Message::Progress(progress), Message::RegionMetadata(region_metadata)]
}

/// One get each millisecond.
fn run(conduct: CopyBehaviour) -> Seen {
    run_with_gaps(MS, conduct)
}

/// Gets are at the newest position. The gateway is ticked only when it asks to be.
fn run_with_gaps(gap: u64, conduct: CopyBehaviour) -> Seen {
    let (mut gateway, mut due) = (gateway(), BTreeMap::<u64, Vec<(Peer, Message)>>::new());
    let (mut waits, mut sent, mut remote) = (Vec::new(), 0, 0);
    for tick in 0..RUN {
        let (now, mut effects) = (Instant::from_micros(100 * tick), Vec::new());
        let mut mail = due.remove(&tick).unwrap_or_default();
        let is_call = tick % gap == 0;
        let hub = Peer::Hub { region: REGION, lane: Lane(0) };
        mail.extend(news(tick).into_iter().filter(|_| is_call).map(|message| (hub, message)));
        if mail.is_empty() && now < gateway.wake_at() {
            continue;
        }
        for (from, message) in mail {
            gateway.step(now, Input::Message { from, message }, &mut effects);
        }
        if is_call {
            let call = Call::Read { entities: vec![("a".into(), Selection::All)], at: At::Recent };
            let request = CallRequest { call, bookmark: None, timeout: Duration::from_secs(5) };
            gateway.call(now, CallId(tick), request);
        }
        gateway.step(now, Input::Tick, &mut effects);
        waits
            .extend(gateway.finished().map(|(CallId(began), it)| it.map_or(RUN, |_| tick - began)));
        for effect in effects {
            let Effect::Send { to, message: Message::Queries(queries) } = effect else { continue };
            let Peer::Store { region, copy, .. } = to else { unreachable!() };
            let when = if region == REGION { conduct(copy, tick) } else { tick + REMOTE };
            for asked in queries {
                (sent, remote) = (sent + 1, remote + u64::from(region != REGION));
                let (entities, removals_after) = (vec![EntityState::default()], Position::ZERO);
                let answer = Ok(QueryAnswer::Entities { entities, bytes: 0, removals_after });
                let (applied, answers) = (asked.at, vec![(asked.correlation_id, answer)]);
                due.entry(when).or_default().push((to, Message::Answers { applied, answers }));
            }
        }
    }
    waits.sort_unstable();
    let calls = RUN / gap;
    let (p99, second_tries) = (waits[waits.len() * 99 / 100], 100 * (sent - calls) / calls);
    println!("p99 {p99} ticks; {second_tries}% second tries; {remote} abroad");
    Seen { p99, second_tries, remote }
}

#[test]
fn when_all_is_well_few_gets_are_sent_twice() {
    let seen = run(|_, sent| usual(sent));
    assert!(seen.p99 <= 2 * MS && seen.second_tries <= 4 && seen.remote == 0);
}

#[test]
fn a_copy_that_freezes_or_whose_feed_does_is_gone_round_in_milliseconds() {
    // Either way it answers when the stall is over, since it lacks the position until then.
    let seen = run(|copy, sent| usual(if copy == 0 { after_stall(sent) } else { sent }));
    assert!(seen.p99 <= 4 * MS && seen.second_tries <= 8 && seen.remote == 0);
}

/// So few gets go to it that the first of each stall are a good share of them all.
#[test]
fn a_copy_that_is_seldom_asked_is_gone_round_as_soon() {
    let conduct = |copy, sent| usual(if copy == 0 { after_stall(sent) } else { sent });
    let seen = run_with_gaps(9 * MS, conduct);
    assert!(seen.p99 <= 7 * MS && seen.remote == 0);
}

#[test]
fn when_both_are_slow_second_tries_stay_within_their_budget() {
    let seen = run(|_, sent| sent + 30 * MS + usual(sent) % 7);
    assert!(seen.p99 <= 31 * MS && seen.second_tries <= 15 && seen.remote == 0);
}
