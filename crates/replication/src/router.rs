//! Routes messages between two regions' replicas round broken links, by distance vectors.
//!
//! The routers are the hubs and stripe replicas, and the links are those that they already ping. A
//! region's **core** is those of its hubs that reach most of its hubs. Every ping says how far its
//! sender is from each core. A message that cannot go directly travels towards the core of its
//! receiver's region, and leaves that route at the first replica that reaches the receiver. If some
//! machines there all reach each other and hold a quorum of each group, every hub of the core is one
//! of them or next to one. So one working link between two regions joins all such machines.
//! When none of those links works, [`spares`] are tried, so it may be between any two machines.
//!
//! - A message crosses between regions once, and never through a third. It visits no replica twice.
//! - A relay keeps nothing: it sends a message on at once, or drops it.
//! - A message is for one boot of its receiver, and outlives its sender by a few seconds at most. So
//!   a relay that was paused cannot hand over what a region wrote before it was restored.
//! - A relay's word for who sent a message is taken only while that sender's own link is in doubt.
//! - While every link works, nothing is sent but the distances.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::{Cluster, Instant, LogId, Peer, Region, codec};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{BootId, Detour, Distance, Effect, Input, Message, PeerPing, SendTo};

use crate::links::PeerLink;
use crate::{Dissenters, LinkMonitor};

/// The most hops that a route takes inside one region, on its way to a core.
const LOCAL_HOPS: u8 = 3;
/// So many on each side, the crossing, two among hubs, and the last.
const MOST_HOPS: usize = 2 * LOCAL_HOPS as usize + 4;
/// What a hop counts for beyond its round trip. A route is kept until another is half this better.
const HOP_COST: Duration = Duration::from_millis(20);
/// A link is slow if it takes this much longer than a detour would, and an eighth more.
const SLOW: Duration = Duration::from_millis(100);
/// Twice the longest supported round trip: time enough for both ends to learn of a change.
const SETTLING: Duration = Duration::from_secs(4);
/// After a start, links to nearby regions are known within this.
const FIRST_ECHOES: Duration = Duration::from_millis(600);
/// A peer that no detour has reached is probably down, and is pinged by one only this often.
const RETRY: Duration = Duration::from_millis(500);
/// A detour is reported once it has been in use for this long.
const LASTING: Duration = Duration::from_secs(2);
/// About the most of a region's machines that one machine tries as spares; and the most standbys.
const MOST_SPARES: usize = 24;

/// The way to a region's core.
#[derive(Clone, Copy, Debug)]
struct Route {
    /// `None` at the core itself.
    next: Option<Peer>,
    distance: Distance,
}

#[derive(Clone, Copy, Debug, Default)]
struct SpareSearch {
    /// One of this replica's usual links to the region is as good as any route.
    is_served: bool,
    since: Instant,
    until: Instant,
    next_retry: Instant,
}

/// A role that this one pings.
#[derive(Debug, Default)]
struct Neighbour {
    /// Of the direct link, as of the last heartbeat.
    round_trip: Option<Duration>,
    /// From its last ping.
    distances: Vec<Distance>,
    /// If it is one of this role's [`spares`].
    spare: Option<PeerLink>,
    clock: Option<RemoteClock>,
    /// Its last boot to be heard from, and a time by our clock when that was running.
    alive: Option<(BootId, Instant)>,
    /// The pings that go by a detour, both ways.
    relayed: PeerLink,
    carriage: Carriage,
    /// Until then, a detour has not had the time to be measured.
    new_until: Instant,
    next_retry: Instant,
    /// Until then, messages from it are accepted from relays.
    doubted_until: Instant,
}

/// A peer's boot, and its clock's reading in a ping that came at this time by ours.
#[derive(Clone, Copy, Debug)]
struct RemoteClock {
    boot: BootId,
    sent: Instant,
    came: Instant,
}

impl RemoteClock {
    fn read(self, now: Instant) -> Instant {
        self.sent + (now - self.came)
    }
}

/// How messages go to a neighbour. Its direct link is pinged in any case.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Carriage {
    #[default]
    Direct,
    /// Directly, while pings try a detour.
    Probing,
    /// The detour is new. Small messages go both ways, without waiting for the pings' echo.
    Both,
    Relayed {
        since: Instant,
    },
}

#[derive(Debug)]
pub struct Router {
    me: Peer,
    boot: BootId,
    /// This region's.
    hubs: Vec<Peer>,
    neighbours: BTreeMap<Peer, Neighbour>,
    /// By region.
    routes: Vec<Option<Route>>,
    searches: Vec<SpareSearch>,
    started: Instant,
}

impl Router {
    pub fn new(cluster: &Cluster, links: &LinkMonitor, boot: BootId, now: Instant) -> Self {
        let me = links.me();
        let spare =
            |peer| (peer, Neighbour { spare: Some(PeerLink::default()), ..Neighbour::default() });
        let pinged = links.peers().map(|peer| (peer, Neighbour::default()));
        Self {
            me,
            boot,
            hubs: cluster.lanes().map(|lane| Peer::Hub { region: me.region(), lane }).collect(),
            neighbours: spares(cluster, me).into_iter().map(spare).chain(pinged).collect(),
            routes: vec![None; cluster.regions().len()],
            searches: vec![SpareSearch::default(); cluster.regions().len()],
            started: now,
        }
    }

    /// Takes its spares from where the roles now run.
    pub fn configure(&mut self, cluster: &Cluster) {
        let spares = BTreeSet::from_iter(spares(cluster, self.me));
        let before = self.neighbours.len();
        self.neighbours.retain(|peer, it| it.spare.is_none() || spares.contains(peer));
        if self.neighbours.len() < before {
            self.searches.fill(SpareSearch::default());
        }
        for peer in spares {
            let spare = Some(PeerLink::default());
            self.neighbours.entry(peer).or_insert(Neighbour { spare, ..Neighbour::default() });
        }
    }

    /// Chooses the routes, and tells `links` of the detours. Call it after each of their heartbeats.
    pub fn heartbeat(&mut self, now: Instant, links: &mut LinkMonitor, effects: &mut Vec<Effect>) {
        for (peer, neighbour) in &mut self.neighbours {
            let spare = neighbour.spare.as_ref();
            neighbour.round_trip = spare.map_or(links.direct(*peer), |link| link.measure(now));
        }
        let to_hubs = links.to_majority_of(self.hubs.iter().copied());
        let to_hubs = to_hubs.filter(|_| self.hubs.contains(&self.me));
        for region in (0..self.routes.len() as u8).map(Region) {
            let at_core = to_hubs.filter(|_| region == self.me.region()).map(|round_trip| Route {
                next: None,
                distance: Distance { region, round_trip, hops: 0 },
            });
            self.routes[region.index()] = at_core.or_else(|| self.best_route(region));
        }
        self.ping_spares(now, effects);
        for (peer, neighbour) in &mut self.neighbours {
            if peer.region() != self.me.region() && neighbour.spare.is_none() {
                let route = self.routes[peer.region().index()].filter(|it| it.next != Some(*peer));
                links.set_detour(*peer, neighbour.review(now, route));
            }
        }
    }

    /// Sees every message first. Returns any that the role should handle, with its true sender, and
    /// that sender's log if a relay brought it.
    pub fn receive(
        &mut self,
        now: Instant,
        (from, message): (Peer, Message),
        dissenters: &Dissenters,
        effects: &mut Vec<Effect>,
    ) -> Option<(Peer, Option<LogId>, Message)> {
        match message {
            Message::Detour(detour) if !self.is_well_formed(from, &detour) => None,
            Message::Detour(detour) if detour.to == self.me => self.unwrap(now, *detour),
            Message::Detour(detour) => {
                if !dissenters.contains(from) {
                    self.forward(*detour, effects);
                }
                None
            }
            message => Some((from, None, message)),
        }
    }

    /// Call it for each ping that the role accepts, in place of [`LinkMonitor::on_ping`].
    pub fn on_ping(&mut self, now: Instant, from: Peer, ping: &PeerPing, links: &mut LinkMonitor) {
        let Some(neighbour) = self.neighbours.get_mut(&from) else { return };
        let is_news = match &mut neighbour.spare {
            _ if ping.is_relayed => neighbour.relayed.on_ping(now, ping),
            Some(link) => link.on_ping(now, ping),
            None => links.on_ping(now, from, ping),
        };
        if !is_news {
            return;
        } else if !ping.is_relayed {
            neighbour.distances.clear();
            neighbour.distances.extend(ping.distances.iter().take(self.routes.len()));
            ping.echo.into_iter().for_each(|echo| neighbour.note_alive(ping.boot, echo.min(now)));
        }
        // A slow link gives an old reading, which would make relayed messages look late.
        let is_later = |it: &RemoteClock| it.boot == ping.boot && it.read(now) > ping.sent;
        // A machine that has been replaced may still dial, but it hears nobody and so echoes nothing.
        let is_answering =
            neighbour.relayed.is_heard(now) && ping.echo.is_none() && !ping.is_relayed;
        let is_better = |it: &RemoteClock| is_later(it) || (it.boot != ping.boot && is_answering);
        if !neighbour.clock.is_some_and(|it| is_better(&it) && now - it.came < SETTLING) {
            neighbour.clock = Some(RemoteClock { boot: ping.boot, sent: ping.sent, came: now });
        }
    }

    /// Routes what a role with this log has sent in one step: the effects from `first` on.
    pub fn send(&mut self, now: Instant, log: Option<LogId>, all: &mut Vec<Effect>, first: usize) {
        let mut detours = Vec::new();
        for effect in &mut all[first..] {
            let Effect::Send { to, message } = effect else { continue };
            if let Some(ping) = message.ping_mut() {
                (ping.boot, ping.distances) = (self.boot, self.distances_for(*to));
            }
            let is_own = !matches!(message, Message::Detour(_));
            if to.region() == self.me.region() || !is_own {
                continue;
            }
            let Some(neighbour) = self.neighbours.get_mut(to) else { continue };
            let Some(next) = self.routes[to.region().index()].and_then(|it| it.next) else {
                continue;
            };
            let Some(copy) = neighbour.relayed_copy(now, message) else { continue };
            let detour = Message::Detour(Box::new(Detour {
                path: vec![self.me],
                boot: self.boot,
                to: *to,
                log,
                stamp: neighbour.clock.map(|it| (it.boot, it.read(now))),
                is_bulk: copy.is_bulk(),
                body: codec::encode(&copy),
            }));
            match (neighbour.carriage, message.ping_mut()) {
                (Carriage::Relayed { .. }, None) => (*to, *message) = (next, detour),
                // A slow link would deliver the rest of a heartbeat when it was out of date.
                (Carriage::Relayed { .. }, Some(ping)) => {
                    *message = Message::Ping(std::mem::take(ping));
                    detours.send(next, detour);
                }
                _ => detours.send(next, detour),
            }
        }
        all.append(&mut detours);
    }

    /// The peers whose links have been broken or slow for a while, and that detours reach.
    pub fn relayed(&self, now: Instant) -> Vec<Peer> {
        let lasts = |it| matches!(it, Carriage::Relayed { since } if now - since >= LASTING);
        self.neighbours.iter().filter(|(_, it)| lasts(it.carriage)).map(|(peer, _)| *peer).collect()
    }

    fn best_route(&self, region: Region) -> Option<Route> {
        let current = self.routes[region.index()].and_then(|route| route.next);
        let cost = |Route { next, distance }: &Route| {
            let change = if *next == current { Duration::ZERO } else { HOP_COST / 2 };
            distance.round_trip.saturating_add(HOP_COST * distance.hops.into() + change)
        };
        self.neighbours.iter().filter_map(|it| self.route_through(it, region)).min_by_key(cost)
    }

    fn route_through(&self, (peer, it): (&Peer, &Neighbour), region: Region) -> Option<Route> {
        let is_local = peer.region() == self.me.region();
        let rest = it.distances.iter().find(|distance| distance.region == region)?;
        let hops = if is_local { rest.hops.saturating_add(1) } else { 0 };
        let distance =
            Distance { region, round_trip: it.round_trip?.saturating_add(rest.round_trip), hops };
        let is_allowed = (is_local || peer.region() == region) && hops <= LOCAL_HOPS;
        is_allowed.then_some(Route { next: Some(*peer), distance })
    }

    /// A peer is not told of routes that lead through it, nor one abroad of those to other regions.
    fn distances_for(&self, peer: Peer) -> Vec<Distance> {
        let home = self.me.region();
        let routes = self.routes.iter().flatten().filter(|route| route.next != Some(peer));
        let distances = routes.map(|route| route.distance);
        distances.filter(|it| peer.region() == home || it.region == home).collect()
    }

    fn ping_spares(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let home = self.me.region();
        let mut wanted = BTreeSet::new();
        if is_standby(self.me) {
            let is_heard = |it: &Neighbour| it.spare.as_ref().is_some_and(|it| it.is_heard(now));
            let hubs = self.neighbours.iter().filter(|(peer, _)| peer.region() == home);
            wanted.extend(hubs.filter(|(_, it)| is_heard(it)).map(|(hub, _)| *hub));
            if wanted.is_empty() {
                return;
            }
        }
        for region in (0..self.routes.len() as u8).map(Region).filter(|it| *it != home) {
            self.choose_spares(now, region, &mut wanted);
        }
        for peer in wanted {
            let ping = self.neighbours[&peer].spare.as_ref().map(|link| link.ping(now));
            ping.into_iter().for_each(|ping| effects.send(peer, Message::Ping(ping)));
        }
    }

    /// It tries every spare for a region as soon as its usual links there fail, and for as long as it
    /// has no route. It goes on with the quick ones that answer, until a usual link will do.
    /// A search that has lasted tries the silent ones abroad less often.
    fn choose_spares(&mut self, now: Instant, region: Region, wanted: &mut BTreeSet<Peer>) {
        let route = self.routes[region.index()];
        let abroad = || self.neighbours.iter().filter(|(peer, _)| peer.region() == region);
        let will_do = |(peer, it): (&Peer, &Neighbour)| {
            let both = self.route_through((peer, it), region).zip(route);
            both.is_some_and(|(own, best)| !is_slow(own.distance.round_trip, best))
        };
        let is_served = abroad().filter(|(_, it)| it.spare.is_none()).any(will_do);
        let mut search = self.searches[region.index()];
        let was_served = std::mem::replace(&mut search.is_served, is_served);
        if (was_served && !is_served) || (route.is_none() && now - self.started >= FIRST_ECHOES) {
            if now >= search.until {
                search.since = now;
            }
            search.until = now + SETTLING;
        }
        let is_searching = now < search.until;
        let is_due = now - search.since < SETTLING || now >= search.next_retry;
        if is_due {
            search.next_retry = now + RETRY;
        }
        let standbys = self.neighbours.iter().filter(|(peer, _)| peer.region() == self.me.region());
        for (peer, neighbour) in abroad().chain(standbys.filter(|(peer, _)| is_standby(**peer))) {
            let Some(link) = &neighbour.spare else { continue };
            let is_useful = neighbour.round_trip.is_none() || will_do((peer, neighbour));
            let is_heard = link.is_heard(now);
            let is_tried = is_searching && (is_due || is_heard || peer.region() != region);
            if is_tried || (!is_served && is_useful && is_heard) {
                wanted.insert(*peer);
            }
        }
        self.searches[region.index()] = search;
    }

    fn is_well_formed(&self, from: Peer, Detour { path, to, .. }: &Detour) -> bool {
        let Some(origin) = path.first() else { return false };
        self.neighbours.contains_key(&from)
            && path.last() == Some(&from)
            && path.len() <= MOST_HOPS
            && origin.region() != to.region()
            && [origin.region(), to.region()].contains(&self.me.region())
            && to.region().index() < self.routes.len()
    }

    fn unwrap(&mut self, now: Instant, detour: Detour) -> Option<(Peer, Option<LogId>, Message)> {
        let origin = detour.path[0];
        let sender = self.neighbours.get_mut(&origin).filter(|it| it.spare.is_none())?;
        // Bulk data may queue for long. It is not too late while pings show that its sender runs on.
        let is_current = detour.stamp.is_some_and(|(boot, time)| {
            if boot == self.boot {
                sender.note_alive(detour.boot, time.min(now));
            }
            let runs_on = |(its, latest)| its == detour.boot && now - latest <= SETTLING;
            boot == self.boot && sender.alive.is_some_and(runs_on)
        });
        let mut message: Message = codec::decode(&detour.body).ok()?;
        message.ping_mut().into_iter().for_each(|ping| ping.is_relayed = true);
        // Pings are how a sender learns of this boot, and of its clock.
        if !is_current || now > sender.doubted_until {
            message = Message::Ping(std::mem::take(message.ping_mut()?));
        }
        Some((origin, detour.log, message))
    }

    fn forward(&self, mut detour: Detour, effects: &mut Vec<Effect>) {
        detour.path.push(self.me);
        let to = detour.to;
        let (route, is_abroad) =
            (self.routes[to.region().index()], to.region() != self.me.region());
        let is_beaten = |it: &Duration| is_abroad && route.is_some_and(|route| is_slow(*it, route));
        let direct =
            self.neighbours.get(&to).and_then(|it| it.round_trip).filter(|it| !is_beaten(it));
        // Inside a region, nothing says whether a slow link is the best way. So both are tried.
        let goes_on = direct.is_none_or(|round_trip| !is_abroad && round_trip > SLOW);
        let route = route.filter(|_| goes_on);
        let next = route.and_then(|route| route.next.or_else(|| self.nearest_other_hub(&detour)));
        let next = next.filter(|next| !detour.path.contains(next));
        for hop in BTreeSet::from_iter(direct.map(|_| to).into_iter().chain(next)) {
            effects.send(hop, Message::Detour(Box::new(detour.clone())));
        }
    }

    fn nearest_other_hub(&self, detour: &Detour) -> Option<Peer> {
        let untried =
            self.hubs.iter().filter(|hub| **hub != detour.to && !detour.path.contains(hub));
        let reached = untried.filter_map(|hub| Some((self.neighbours.get(hub)?.round_trip?, *hub)));
        // Round trips that differ a little must not make the choice flap, which would reorder.
        reached.min_by_key(|(round_trip, _)| *round_trip > SLOW).map(|(_, hub)| hub)
    }
}

/// The router of a gateway or a store, whose machine may have the last link abroad. It does nothing
/// unless a hub is pinging it.
#[derive(Debug)]
pub struct StandbyRouter {
    links: LinkMonitor,
    router: Router,
    next_heartbeat: Instant,
}

impl StandbyRouter {
    pub fn new(cluster: &Cluster, me: Peer, boot: BootId, now: Instant) -> Self {
        let links = LinkMonitor::new(me, std::iter::empty());
        Self { router: Router::new(cluster, &links, boot, now), links, next_heartbeat: now }
    }

    /// Sees every input first, and returns any that is for its role. That must tick every heartbeat.
    pub fn step(&mut self, now: Instant, input: Input, effects: &mut Vec<Effect>) -> Option<Input> {
        match input {
            Input::Message { from, message: Message::Ping(ping) } => {
                self.router.on_ping(now, from, &ping, &mut self.links);
            }
            Input::Message { from, message: message @ Message::Detour(_) } => {
                self.router.receive(now, (from, message), &Dissenters::default(), effects);
            }
            Input::Tick if now >= self.next_heartbeat => {
                let first = effects.len();
                self.next_heartbeat = now.next_beat(HEARTBEAT);
                self.router.heartbeat(now, &mut self.links, effects);
                self.router.send(now, None, effects, first);
                return Some(input);
            }
            Input::Configured(ref cluster) => {
                self.router.configure(cluster);
                return Some(input);
            }
            input => return Some(input),
        }
        None
    }
}

impl Neighbour {
    /// Chooses its carriage, given the route to its region. Returns the round trip of a detour in use.
    fn review(&mut self, now: Instant, route: Option<Route>) -> Option<Duration> {
        let direct = self.round_trip;
        let wants_detour = route.is_some_and(|route| direct.is_none_or(|it| is_slow(it, route)));
        if wants_detour || direct.is_none() {
            self.doubted_until = now + SETTLING;
        }
        if wants_detour && self.carriage == Carriage::Direct {
            self.new_until = now + SETTLING;
        }
        let is_better = |detour: &Duration| wants_detour && direct.is_none_or(|it| *detour < it);
        let measured = self.relayed.measure(now);
        let detour = measured.filter(is_better);
        self.carriage = match self.carriage {
            _ if !wants_detour => Carriage::Direct,
            relayed @ Carriage::Relayed { .. } if detour.is_some() => relayed,
            _ if detour.is_some() => Carriage::Relayed { since: now },
            _ if measured.is_none() && self.is_hopeful(now) => Carriage::Both,
            _ => Carriage::Probing,
        };
        // Its pings show that it is alive, and has a route back. The echo may take seconds more.
        let is_likely =
            self.carriage == Carriage::Both && now < self.new_until && self.relayed.is_heard(now);
        detour.or(route.map(|it| it.distance.round_trip).filter(|_| is_likely))
    }

    fn note_alive(&mut self, boot: BootId, at: Instant) {
        if self.alive.is_none_or(|(_, latest)| latest < at) {
            self.alive = Some((boot, at));
        }
    }

    fn is_hopeful(&self, now: Instant) -> bool {
        now < self.new_until || self.relayed.is_heard(now)
    }

    fn is_heard_only_by_detour(&self, now: Instant) -> bool {
        self.round_trip.is_none() && self.relayed.is_heard(now)
    }

    /// What should go by a detour, in place of this message or beside it.
    fn relayed_copy(&mut self, now: Instant, message: &mut Message) -> Option<Message> {
        let mut copy = match self.carriage {
            Carriage::Direct => return None,
            // A peer's request for records comes with its first echo, before the detour is in use.
            Carriage::Both if message.is_bulk() && !self.is_heard_only_by_detour(now) => {
                return None;
            }
            Carriage::Both | Carriage::Relayed { .. } => message.clone(),
            Carriage::Probing if now < self.next_retry && !self.is_hopeful(now) => {
                return None;
            }
            Carriage::Probing => {
                let ping = message.ping_mut()?.clone();
                self.next_retry = now + RETRY;
                Message::Ping(ping)
            }
        };
        if let Some(ping) = copy.ping_mut() {
            *ping = PeerPing { boot: ping.boot, ..self.relayed.ping(now) };
        }
        Some(copy)
    }
}

fn is_slow(round_trip: Duration, route: Route) -> bool {
    let detour = route.distance.round_trip;
    round_trip > detour.saturating_add(detour / 8).saturating_add(SLOW)
}

/// The roles that `me` pings only as a last resort. Each of two is the other's spare, or neither is.
///
/// They are one on each machine abroad with which its own shares no log; and within a region, the hubs
/// and one role on each machine that has no replica. A machine's first role speaks for it.
pub fn spares(cluster: &Cluster, me: Peer) -> Vec<Peer> {
    let mut hosted = BTreeMap::<_, Vec<Peer>>::new();
    cluster.peers().for_each(|peer| hosted.entry(cluster.host(peer)).or_default().push(peer));
    let mut standbys = vec![0; cluster.regions().len()];
    let mut machines = Vec::from_iter(hosted.into_values());
    machines.retain(|roles| {
        let count = &mut standbys[roles[0].region().index()];
        *count += usize::from(is_standby(roles[0]));
        *count <= MOST_SPARES || !is_standby(roles[0])
    });
    let Some(mine) = machines.iter().position(|roles| roles[0] == me) else {
        return Vec::new();
    };
    let log = |peer: &Peer| match *peer {
        Peer::Hub { .. } => Some(None),
        Peer::Stripe { stripe, .. } => Some(Some(stripe)),
        Peer::Store { .. } | Peer::Gateway { .. } => None,
    };
    let logs = BTreeSet::from_iter(machines[mine].iter().filter_map(log));
    let step = machines.len().div_ceil(MOST_SPARES * cluster.regions().len());
    let is_hub = |peer| matches!(peer, Peer::Hub { .. });
    let is_spare = |(at, roles): &(usize, &Vec<Peer>)| {
        let other = roles[0];
        if other.region() == me.region() {
            (is_hub(me) && is_standby(other)) || (is_standby(me) && is_hub(other))
        } else {
            (at + mine).is_multiple_of(step)
                && !roles.iter().filter_map(log).any(|it| logs.contains(&it))
        }
    };
    let is_alone = cluster.regions().len() == 1;
    machines
        .iter()
        .enumerate()
        .filter(|it| !is_alone && is_spare(it))
        .map(|(_, roles)| roles[0])
        .collect()
}

fn is_standby(peer: Peer) -> bool {
    peer.lane().is_none()
}
