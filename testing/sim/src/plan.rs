//! The shape of one run, drawn from its seed.
//!
//! Each run turns on only some kinds of fault and some kinds of call (swarm testing): a bug that
//! needs a long stretch of one thing is missed by runs that all have a little of everything.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::Ack;
use meridian_model::cluster::{ClusterFile, Node, RoleName, Shards};
use meridian_model::{Attributes, Cluster, ClusterId, Region, Shard, StoreKind, Stripe};
use meridian_planner::{Brief, Load, Size};
use meridian_roles::Budget;
use meridian_stores::Tuning;

use crate::clients::Habit;
use crate::dice::Dice;
use crate::failover::{Machine, Outage};
use crate::faults::{Fault, Scope};
use crate::flood::Flood;
use crate::grey::Incident;
use crate::laggards::Laggards;
use crate::overload::Overload;
use crate::rejoin::Hindrance;
use crate::rush::Rush;

#[derive(Debug)]
pub(crate) struct Plan {
    pub(crate) cluster: Arc<Cluster>,
    /// Inside a region, and then between each pair, by the region that the pair leaves out.
    pub(crate) round_trips: (Duration, [Duration; 3]),
    /// Checkpoints, trimming and forgetting come within seconds instead of hours.
    pub(crate) tiny: bool,
    /// Disks fill up within seconds, if a fault keeps the log from being trimmed.
    cramped: bool,
    pub(crate) weather: Weather,
    /// The most that a sync takes on a healthy disk.
    pub(crate) sync: Duration,
    /// The most that a clock gains or loses, in parts per thousand.
    pub(crate) drift: u64,
    pub(crate) import: bool,
    /// Most clients hold tokens with prefixes.
    pub(crate) tokens: bool,
    /// Clients draw evenly from these, so a repeat is a weight.
    pub(crate) habits: Vec<Habit>,
    pub(crate) clients_per_region: usize,
    /// The longest that a client thinks between calls.
    pub(crate) pace: Duration,
    pub(crate) scenario: Scenario,
}

/// What the network does to messages while nothing is cut.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weather {
    pub(crate) jitter: Duration,
    pub(crate) reorders: bool,
    pub(crate) loss: f64,
    pub(crate) duplication: f64,
    /// The share of messages that arrive up to seconds late.
    pub(crate) stragglers: f64,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Scenario {
    /// Nothing breaks, so nothing may stall.
    Calm,
    /// One thing breaks for a long time, and the regions that it spares may not stall.
    Single(Fault),
    /// Faults of these kinds overlap, about `gap` apart. Only safety is promised until they end.
    Storm { faults: Vec<Fault>, gap: Duration, length: Duration },
    /// Thousands of transactions a second on hot containers, to measure what commits.
    Rush(Rush),
    /// A busy region returns from a long cut, to measure what its backlog costs the others.
    Rejoin(Hindrance),
    /// Large values go to small disks, which may not run out of room.
    Flood(Flood),
    /// Plain writes at or past what the stores can apply, to measure who is served.
    Overload(Overload),
    /// One machine dies or freezes, to measure what transactions wait.
    Failover(Outage),
    /// Every machine freezes briefly and often, to measure the same.
    Stalls,
    /// A region is destroyed and rebuilt. With no other faults, the other regions may not stall.
    Disaster { faults: Vec<Fault> },
    /// The same, just after the only other copies of its log have been wiped in turn.
    Erosion,
    /// The same, after all its disks were restored from backups, which no promise covers.
    Restoration,
    /// The same, after it has also run from those backups while it was cut off.
    Fork,
    /// A region's disks are restored from backups, and its hosts know it.
    Rollback,
    /// Links break and slow in some pattern, and whoever is owed progress may not stall.
    Grey(Option<Incident>),
    /// Some clocks race for minutes, and old requests are then resent.
    Haste { is_scattered: bool },
}

impl Plan {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let cluster = Arc::new(draw_cluster(dice));
        let scenario = match dice.below(16) {
            0 => Scenario::Calm,
            1..=3 => Scenario::Single(dice.pick(&Fault::survivable(&cluster))),
            _ => Scenario::Storm {
                faults: dice.some(&Fault::ALL, 0.3),
                gap: dice.millis(200..=1_200),
                length: dice.millis(2_000..=7_000),
            },
        };
        let usual = [80, 120, 40].map(Duration::from_millis);
        let far = if dice.chance(0.5) { usual } else { usual.map(|_| dice.millis(2..=150)) };
        let stormy = matches!(scenario, Scenario::Storm { .. });
        Self {
            cluster,
            round_trips: (dice.micros(100..=3_000), far),
            tiny: dice.chance(0.75),
            cramped: stormy && dice.chance(0.15),
            weather: draw_weather(dice, stormy),
            sync: dice.micros(200..=8_000),
            drift: dice.pick(&[0, 1, 10, 100]),
            import: dice.chance(0.25),
            tokens: dice.chance(0.25),
            habits: Habit::draw_mix(dice),
            clients_per_region: dice.within(2..=5) as usize,
            pace: if dice.chance(0.15) { dice.millis(5..=100) } else { dice.millis(100..=800) },
            scenario,
        }
    }

    /// The demo's distances and a small machine's network, with no clients and nothing wrong.
    pub(crate) fn calm(cluster: Arc<Cluster>) -> Self {
        Self {
            cluster,
            round_trips: (Duration::from_micros(2_500), [80, 120, 40].map(Duration::from_millis)),
            tiny: false,
            cramped: false,
            weather: Weather::default(),
            sync: Duration::ZERO,
            drift: 0,
            import: false,
            tokens: false,
            habits: Vec::new(),
            clients_per_region: 0,
            pace: Duration::ZERO,
            scenario: Scenario::Calm,
        }
    }

    /// Some plan of three regions and three lanes.
    fn draw_full(dice: &mut Dice) -> Self {
        let is_full = |plan: &Self| plan.cluster.regions().len() * plan.cluster.lanes().len() == 9;
        std::iter::repeat_with(|| Self::draw(dice)).find(is_full).expect("it is endless")
    }

    /// Brisk clients whose transactions need the screens, and faults that leave a leader proposing.
    /// In half of them the only plain writes are those that a [`Fault::Coup`] sends.
    pub(crate) fn draw_coups(dice: &mut Dice) -> Self {
        let (gap, length) = (dice.millis(1_000..=2_000), Duration::from_secs(7));
        if dice.chance(0.5) {
            return Self {
                scenario: Scenario::Storm { faults: vec![Fault::Coup], gap, length },
                habits: vec![Habit::ReadThenCommit, Habit::Conditional],
                ..Self::draw_full(dice)
            };
        }
        let faults =
            vec![Fault::Isolate(Scope::Region), Fault::OneWay(Scope::Region), Fault::Estrange];
        let writes = [Ack::Regional, Ack::Global].map(Habit::Write);
        Self {
            scenario: Scenario::Storm { faults, gap, length },
            habits: [writes, [Habit::ReadThenCommit, Habit::Conditional]].concat(),
            clients_per_region: 8,
            pace: dice.millis(5..=50),
            ..Self::draw_full(dice)
        }
    }

    /// One kind of laggard, while brisk writes press every role to trim its log.
    pub(crate) fn draw_lags(dice: &mut Dice) -> Self {
        let laggards =
            dice.pick(&[Laggards::Shard, Laggards::Mirrors, Laggards::Screens, Laggards::Shares]);
        let (gap, length) = (Duration::from_secs(1), Duration::from_secs(4));
        let mut habits = vec![Habit::Write(Ack::Regional)];
        habits.extend((laggards == Laggards::Screens).then_some(Habit::ReadThenCommit));
        Self {
            scenario: Scenario::Storm { faults: vec![Fault::Lag(laggards)], gap, length },
            habits,
            clients_per_region: 2,
            pace: dice.millis(20..=60),
            tiny: true,
            ..Self::draw_full(dice)
        }
    }

    /// Replacements, while other machines restart or come back with old disks.
    pub(crate) fn draw_replacements(dice: &mut Dice) -> Self {
        let mut faults = dice.some(&[Fault::Crash(Scope::Node), Fault::OldDisk], 0.4);
        faults.extend([Fault::Replacement, Fault::Replacement, Fault::StaleLeader]);
        let (gap, length) = (dice.millis(500..=1_500), Duration::from_secs(7));
        Self { scenario: Scenario::Storm { faults, gap, length }, ..Self::draw_full(dice) }
    }

    pub(crate) fn draw_rollback(dice: &mut Dice) -> Self {
        let plan = Self::draw_full(dice);
        Self {
            scenario: Scenario::Rollback,
            weather: draw_weather(dice, false),
            cramped: false,
            ..plan
        }
    }

    /// With many more stripes and gateways.
    pub(crate) fn draw_wide(dice: &mut Dice) -> Self {
        let plan = Self::draw_full(dice);
        let mut file = plan.cluster.file().clone();
        file.stripes = dice.pick(&[4, 7, 11]);
        (file.shards, file.nodes) = (Shards::each(file.stripes), Vec::new());
        let (express, more) = (dice.pick(&[0, 2, 6]), dice.pick(&[8, 20]));
        for region in file.regions.clone() {
            let mut nodes = spread(&file, &region, dice);
            let gateway = nodes[nodes.len() - 1].clone();
            let name = |number| format!("{}-{number}", gateway.name);
            let numbered =
                |nth| Node { name: name(nth), express: nth < express, ..gateway.clone() };
            nodes.extend((0..more).map(numbered));
            file.nodes.extend(nodes);
        }
        Self { cluster: Arc::new(Cluster::new(file).expect("it is complete")), ..plan }
    }

    /// Any layout on a fair network, whose regions may be as far apart as promise 19 allows.
    /// Now and then the patterns come in a storm instead, among other faults, to try for a wrong answer.
    pub(crate) fn draw_grey(dice: &mut Dice) -> Self {
        let mut plan = if dice.chance(0.85) { Self::draw_full(dice) } else { Self::draw(dice) };
        if dice.chance(0.5) {
            let mut file = plan.cluster.file().clone();
            file.nodes = file.regions.iter().flat_map(|it| scatter(&file, it, dice)).collect();
            plan.cluster = Arc::new(Cluster::new(file).expect("every role has been placed"));
        }
        if dice.chance(0.3) {
            let most = dice.pick(&[400, 1_000, 2_000]);
            plan.round_trips.1 = [(); 3].map(|()| {
                let least = dice.pick(&[2, most / 2, most]);
                dice.millis(least..=most)
            });
        }
        // A tiny window is shorter than one long round trip.
        plan.tiny = false;
        if let Scenario::Storm { faults, .. } = &mut plan.scenario
            && dice.chance(0.2)
        {
            faults.extend(vec![Fault::Grey; faults.len().div_ceil(2)]);
            return Self { cramped: false, ..plan };
        }
        Self {
            scenario: Scenario::Grey(None),
            weather: draw_weather(dice, false),
            cramped: false,
            clients_per_region: 2,
            pace: dice.millis(200..=1_500),
            ..plan
        }
    }

    /// The demo's regions, with each replica on a node of its own.
    pub(crate) fn for_incident(incident: Incident, dice: &mut Dice) -> Self {
        let mut file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 1);
        file.nodes = file.regions.iter().flat_map(|it| spread(&file, it, dice)).collect();
        let mut plan = Self {
            cluster: Arc::new(Cluster::new(file).expect("the layout is complete")),
            scenario: Scenario::Grey(Some(incident)),
            ..Self::for_rush(Rush::default())
        };
        if matches!(
            incident,
            Incident::DistantStripeCutOff { .. } | Incident::DistantSuccessorStarved
        ) {
            plan.round_trips.1 = [Duration::from_secs(2); 3];
        }
        plan
    }

    /// Some plan of three regions, with a disaster for its scenario.
    pub(crate) fn draw_disaster(dice: &mut Dice) -> Self {
        let mut plans = std::iter::repeat_with(|| Self::draw(dice));
        let mut plan = plans.find(|plan| plan.cluster.regions().len() > 1).expect("it is endless");
        let faults = match plan.scenario {
            // A group has one bad disk at a time, or one whole region of them.
            Scenario::Storm { faults, .. } if dice.chance(0.5) => {
                faults.into_iter().filter(|fault| !fault.spoils_disks()).collect()
            }
            _ => Vec::new(),
        };
        if faults.is_empty() {
            (plan.weather, plan.cramped) = (draw_weather(dice, false), false);
        }
        plan.habits.extend([Habit::Write(Ack::Regional), Habit::Resend, Habit::Read]);
        let is_plain = faults.is_empty() && plan.cluster.lanes().len() > 1;
        let scenario = match dice.below(10) {
            0..=2 if is_plain => Scenario::Erosion,
            3 if is_plain => Scenario::Restoration,
            4..=6 if is_plain => Scenario::Fork,
            _ => Scenario::Disaster { faults },
        };
        Self { scenario, ..plan }
    }

    /// Any plan, with enough clients on the containers that they must take turns.
    pub(crate) fn draw_crowd(dice: &mut Dice) -> Self {
        let mut plan = Self::draw(dice);
        let crowd = vec![Habit::Reassign; 2 * plan.habits.len()];
        plan.habits.extend(crowd.into_iter().chain([Habit::Resend]));
        Self {
            clients_per_region: dice.within(6..=16) as usize,
            pace: dice.millis(5..=100),
            ..plan
        }
    }

    /// Some plan of one stripe and more than one clock, on a fair network.
    pub(crate) fn draw_haste(dice: &mut Dice) -> Self {
        let suits = |it: &Self| it.cluster.stripes().len() == 1 && it.cluster.lanes().len() > 1;
        let plan = std::iter::repeat_with(|| Self::draw(dice)).find(suits).expect("it is endless");
        let weather = draw_weather(dice, false);
        Self {
            scenario: Scenario::Haste { is_scattered: false },
            weather,
            tiny: false,
            cramped: false,
            ..plan
        }
    }

    /// The same with scattered clocks, on three machines in each of three regions.
    pub(crate) fn draw_scattered_haste(dice: &mut Dice) -> Self {
        let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 1);
        let cluster = Arc::new(Cluster::new(file).expect("the layout is complete"));
        Self { cluster, scenario: Scenario::Haste { is_scattered: true }, ..Self::draw_haste(dice) }
    }

    /// The demo's regions, on a good network.
    pub(crate) fn for_rush(rush: Rush) -> Self {
        let mut file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 1);
        for region in file.regions.clone() {
            let first = file.nodes.iter().find(|node| node.region == region).cloned();
            let first = first.expect("every region has nodes");
            file.nodes.extend((3..rush.gateways_per_region).map(|number| Node {
                name: format!("{region}-gateway-{number}"),
                roles: vec![RoleName::Gateway],
                ..first.clone()
            }));
        }
        Self {
            cluster: Arc::new(Cluster::new(file).expect("the layout is complete")),
            round_trips: (Duration::from_millis(1), [80, 120, 40].map(Duration::from_millis)),
            tiny: false,
            cramped: false,
            weather: Weather { jitter: Duration::from_micros(500), ..Weather::default() },
            sync: Duration::from_millis(3),
            drift: 1,
            import: false,
            tokens: false,
            habits: Vec::new(),
            clients_per_region: 0,
            pace: Duration::ZERO,
            scenario: Scenario::Rush(rush),
        }
    }

    /// The same regions and network as for a rush.
    pub(crate) fn for_rejoin(hindrance: Hindrance) -> Self {
        Self { scenario: Scenario::Rejoin(hindrance), ..Self::for_rush(Rush::default()) }
    }

    pub(crate) fn for_flood(flood: Flood) -> Self {
        Self { scenario: Scenario::Flood(flood), ..Self::for_rush(Rush::default()) }
    }

    pub(crate) fn for_overload(overload: Overload) -> Self {
        Self { scenario: Scenario::Overload(overload), ..Self::for_rush(Rush::default()) }
    }

    /// The same again, with a machine for each lane, and the stores and gateway on a fourth.
    pub(crate) fn for_failover(outage: Outage) -> Self {
        if let Machine::Worker(_) = outage.machine {
            return Self { scenario: Scenario::Failover(outage), ..Self::for_stalls() };
        }
        let mut file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 2);
        let lane = vec![RoleName::Hub, RoleName::Stripe(Stripe(0)), RoleName::Stripe(Stripe(1))];
        let stores = StoreKind::ALL.map(|kind| [0, 1].map(|it| RoleName::Store(kind, Shard(it))));
        let rest = stores.into_iter().flatten().chain([RoleName::Gateway]).collect();
        let hosted = vec![lane.clone(), lane.clone(), lane, rest];
        file.nodes = file.regions.iter().flat_map(|it| nodes(it, hosted.clone())).collect();
        Self {
            cluster: Arc::new(Cluster::new(file).expect("the layout is complete")),
            scenario: Scenario::Failover(outage),
            ..Self::for_rush(Rush::default())
        }
    }

    /// The same again, laid out as the benchmark lays out a tenth of the peak on eleven nodes a region.
    pub(crate) fn for_stalls() -> Self {
        let size = Size { cores: 3, disk_gb: u32::MAX };
        let machines = ["east", "central", "west"].map(|it| nodes(it, vec![Vec::new(); 11]));
        let machines: Vec<_> = machines.into_iter().flatten().map(|node| (node, size)).collect();
        let brief = Brief { spread: true, ..Brief::new(Load::PEAK.scaled(0.1)) };
        let planned = meridian_planner::plan(ClusterId(1), &brief, &machines).expect("it fits");
        Self {
            cluster: Arc::new(planned.with_attributes(Attributes::freight()).cluster),
            scenario: Scenario::Stalls,
            ..Self::for_rush(Rush::default())
        }
    }

    pub(crate) fn round_trip(&self, from: Region, to: Region) -> Duration {
        let (near, far) = self.round_trips;
        if from == to { near } else { far[3 - from.index() - to.index()] }
    }

    /// Between regions.
    pub(crate) fn longest_round_trip(&self) -> Duration {
        let far = self.round_trips.1.into_iter().filter(|_| self.cluster.regions().len() > 1);
        far.max().unwrap_or_default()
    }

    pub(crate) fn budget(&self) -> Budget {
        if let Scenario::Flood(flood) = self.scenario {
            return flood.budget();
        }
        match (self.tiny, self.cramped) {
            (true, true) => {
                Budget { refuse_bytes: 2 * Budget::tiny().retain_bytes, ..Budget::tiny() }
            }
            (true, false) => Budget::tiny(),
            (false, _) => Budget::default(),
        }
    }

    pub(crate) fn tuning(&self) -> Tuning {
        if self.tiny { Tuning::tiny() } else { Tuning::default() }
    }
}

fn draw_weather(dice: &mut Dice, stormy: bool) -> Weather {
    let rates: &[f64] = if stormy { &[0.0, 0.0, 0.002, 0.01, 0.05] } else { &[0.0, 0.0, 0.002] };
    Weather {
        jitter: dice.micros(0..=if stormy { 20_000 } else { 3_000 }),
        reorders: dice.chance(0.5),
        loss: dice.pick(rates),
        duplication: dice.pick(rates),
        stragglers: dice.pick(rates) / 2.0,
    }
}

fn draw_cluster(dice: &mut Dice) -> Cluster {
    let (regions, replicas) = dice.pick(&[(3, 3), (3, 3), (3, 3), (3, 3), (3, 1), (1, 3), (1, 3)]);
    let (regions, replicas) = if dice.chance(0.03) { (1, 1) } else { (regions, replicas) };
    let regions = &["east", "central", "west"][..regions];
    let stripes = dice.pick(&[1, 1, 1, 2, 2, 3]);
    let id = ClusterId((dice.any() >> 1) as i64);
    let mut file = ClusterFile::example(id, regions, replicas, stripes);
    if dice.chance(0.6) {
        let [kv, index, archive, stream] = [(); 4].map(|()| stripes * dice.pick(&[1, 1, 1, 2]));
        file.shards = Shards { kv, index, archive, stream };
        file.nodes = regions.iter().flat_map(|region| spread(&file, region, dice)).collect();
    }
    Cluster::new(file).expect("every drawn layout is complete")
}

/// One region with each replica and gateway on a node of its own, and each copy of each store.
fn spread(file: &ClusterFile, region: &str, dice: &mut Dice) -> Vec<Node> {
    let groups = (0..file.stripes).map(|stripe| RoleName::Stripe(Stripe(stripe)));
    let mut hosted = Vec::new();
    for role in groups.chain([RoleName::Hub]) {
        hosted.extend(vec![vec![role]; file.replicas.into()]);
    }
    for kind in StoreKind::ALL {
        let shards = (0..file.shards.of(kind)).map(Shard);
        let roles: Vec<RoleName> = shards.map(|shard| RoleName::Store(kind, shard)).collect();
        hosted
            .extend(vec![roles; if dice.chance(0.6 / file.regions.len() as f64) { 2 } else { 1 }]);
    }
    hosted.extend(vec![vec![RoleName::Gateway]; 2]);
    nodes(region, hosted)
}

/// One region of three to eight nodes, over which the roles are dealt at random.
fn scatter(file: &ClusterFile, region: &str, dice: &mut Dice) -> Vec<Node> {
    let mut hosted = vec![Vec::new(); dice.within(3..=8) as usize];
    let mut roles = vec![(RoleName::Hub, file.replicas), (RoleName::Gateway, 2)];
    roles.extend((0..file.stripes).map(|stripe| (RoleName::Stripe(Stripe(stripe)), file.replicas)));
    for kind in StoreKind::ALL {
        let shards = (0..file.shards.of(kind)).map(Shard);
        roles.extend(shards.map(|shard| (RoleName::Store(kind, shard), dice.pick(&[1, 1, 1, 2]))));
    }
    for (role, count) in roles {
        let mut free: Vec<usize> = (0..hosted.len()).collect();
        (0..count).for_each(|_| hosted[free.swap_remove(dice.below(free.len()))].push(role));
    }
    hosted.retain(|roles| !roles.is_empty());
    nodes(region, hosted)
}

fn nodes(region: &str, hosted: Vec<Vec<RoleName>>) -> Vec<Node> {
    let node = |(number, roles)| Node {
        name: format!("{region}-{number}"),
        region: region.to_owned(),
        roles,
        ..Node::default()
    };
    (1..).zip(hosted).map(node).collect()
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cluster, round_trips, weather, sync, drift, import, tokens, habits, .. } = self;
        for (node, host) in cluster.nodes().iter().zip(0..) {
            let peers: Vec<String> = cluster.hosted_by(host).map(|p| p.to_string()).collect();
            writeln!(f, "node {host} ({}): {}", node.name, peers.join(" "))?;
        }
        writeln!(f, "round trips {round_trips:?}, {weather:?}")?;
        writeln!(
            f,
            "{:?}, sync {sync:?}, drift {drift}, import {import}, tokens {tokens}",
            self.budget()
        )?;
        writeln!(
            f,
            "{} clients a region, at {:?}: {habits:?}",
            self.clients_per_region, self.pace
        )?;
        write!(f, "{:?}", self.scenario)
    }
}
