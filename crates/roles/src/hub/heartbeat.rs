//! What a hub tells others of itself: its offers and readiness to its peers, once a heartbeat, and
//! its bulletin to the gateways.

use std::time::Duration;

use meridian_model::{Instant, Peer};
use meridian_protocol::disk::TapeId;
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{
    Bulletin, Effect, Health, Leader, Message, Offer, Readiness, SendTo, Standing,
};
use meridian_replication::{Decided, Inputs};

use super::health::Signs;
use super::{Hub, hubs, stripe_replicas};

impl Hub {
    pub(super) fn heartbeat(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.next_heartbeat = now.next_beat(HEARTBEAT);
        self.links.heartbeat(now, effects);
        self.survey(now);
        self.vitals.check(now, self.signs(now));
        self.compare(now, effects);
        self.tell_closings(effects);
        self.name_hot_fields(now, effects);
        let leads = self.logs.sequencer.group.leading().is_some();
        let rulings = self.court.rulings().offer();
        let tapes: Vec<Offer> = self.logs.all().map(Decided::offer).chain([rulings]).collect();
        let readiness = Readiness {
            health: self.vitals.health(),
            ready: self.logs.ready.clone(),
            reach: self.shortfall.reach(),
            queue: self.lane_queue(now),
        };
        for hub in hubs(&self.cluster).filter(|hub| *hub != self.me && self.deals_with(*hub)) {
            effects.send(hub, Message::Offers { leads, tapes: tapes.clone() });
            effects.send(hub, Message::Readiness(readiness.clone()));
        }
        self.backlogs.on_readiness(now, self.me, readiness);
        self.listeners.queue = self.cluster_queue(now);
        for replica in stripe_replicas(&self.cluster, self.me.region()) {
            let mut tapes = vec![Offer { tape: TapeId::Shares, ..rulings }];
            tapes.extend(self.sealed_of(replica).filter(|_| leads));
            effects.send(replica, Message::Offers { leads, tapes });
        }
    }

    /// See [`Readiness::queue`].
    fn lane_queue(&self, now: Instant) -> Duration {
        let local = self.shares.queues().filter(|(it, _)| it.region() == self.me.region());
        let to_stores =
            local.map(|(replica, queue)| queue.saturating_add(self.lane.store_queue(now, replica)));
        to_stores.max().unwrap_or_default()
    }

    /// The median of the lanes' queues. So live traffic slows for no one store, machine or region, and
    /// when it does slow, it does so in every region alike.
    pub(super) fn cluster_queue(&self, now: Instant) -> Duration {
        let heard = hubs(&self.cluster).filter_map(|hub| self.backlogs.readiness(now, hub));
        let mut queues: Vec<Duration> =
            heard.filter(|it| it.health == Health::Open).map(|it| it.queue).collect();
        queues.sort_unstable();
        queues.get(queues.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Tells each part what the links are like, and each group what it would have to work with.
    fn survey(&mut self, now: Instant) {
        let (links, region) = (&self.links, self.me.region());
        let to_stripes = self.cluster.stripes().map(|stripe| {
            links.to_most_of(self.cluster.lanes().map(|lane| Peer::Stripe { region, stripe, lane }))
        });
        self.logs.sequencer.group.survey(links, Inputs::from_groups(to_stripes));
        let mut inputs = self.shortfall.review(now, &self.logs.ready, links, &self.backlogs);
        inputs.missing = inputs.missing.max(self.regions_out_of_reach(now));
        self.merger.group.survey(links, inputs);
        self.logs.mirrors.iter_mut().flatten().for_each(|mirror| mirror.follower.survey(links));
        self.court.survey(links);

        let to_voters = hubs(&self.cluster).filter_map(|hub| links.round_trip(hub));
        self.backlogs.round_trip = to_voters.max().unwrap_or_default();

        // Out of the leader's reach, a commit is heard of through a third region.
        let voters = &self.merger.group;
        let to_leader = voters.leader().and_then(|leader| links.round_trip(leader));
        let furthest = self.round_trips().flatten().max();
        self.round_trip = to_leader.or(furthest).unwrap_or_default().max(voters.round_trip());
    }

    /// The regions whose blocks it cannot become ready for, by its own links and its stripes'. A
    /// shortfall would show the same, but round trips later, when it might have been elected.
    fn regions_out_of_reach(&self, now: Instant) -> u16 {
        let (region, lanes) = (self.me.region(), self.cluster.lanes());
        let hears_sequencer = self.links.to_most_of(lanes.clone().map(|it| self.me.in_lane(it)));
        let hears_of_batches = self.cluster.stripes().all(|stripe| {
            let replica = |lane| Peer::Stripe { region, stripe, lane };
            let in_lane = self.me.lane().and_then(|lane| self.links.round_trip(replica(lane)));
            in_lane.or(self.links.to_most_of(lanes.clone().map(replica))).is_some()
        });
        let abroad = self.cluster.regions().len() as u16 - 1;
        let gets_batches = hears_of_batches && !self.lane.has_isolated_stripe(now);
        u16::from(hears_sequencer.is_none()) + if gets_batches { 0 } else { abroad }
    }

    /// To the nearest hub of each region.
    pub(super) fn round_trips(&self) -> impl Iterator<Item = Option<Duration>> {
        self.cluster.regions().map(|region| {
            let hubs = self.cluster.lanes().map(|lane| Peer::Hub { region, lane });
            hubs.filter_map(|hub| self.links.round_trip(hub)).min()
        })
    }

    fn signs(&self, now: Instant) -> Signs {
        let reachable = self.round_trips().flatten().count();
        let offered = self.court.offered_head(now);
        Signs {
            has_majority: 2 * reachable > self.cluster.regions().len(),
            round_trip: self.round_trip,
            is_enrolled: self.logs.sequencer.group.standing() != Standing::Blank,
            is_vouched: self.merger.group.standing() == Standing::Vouched,
            sealed: self.logs.sequencer.group.decided().head().into(),
            folded: self.court.layout().folded[self.me.region().index()].number,
            known: self.merger.group.decided().head().max(offered).into(),
            offered: offered.into(),
            ruled: self.court.head().fold,
        }
    }

    pub(super) fn bulletin(&self, now: Instant) -> Bulletin {
        let group = &self.logs.sequencer.group;
        let leader = group.leader().and_then(Peer::lane);
        Bulletin {
            edition: self.listeners.edition(),
            epoch: group.epoch(),
            health: self.vitals.health(),
            round_trip: self.round_trip,
            sequencer: leader.map(|lane| Leader { term: group.term(), lane }),
            stripes: self.lane.leaders().to_vec(),
            room: self.room(),
            stripe_room: self.lane.room(now),
        }
    }
}
