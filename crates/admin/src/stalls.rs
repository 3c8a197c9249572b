//! Tells a stall from a pause.
//!
//! An election or a leadership transfer stops a group for a moment in a healthy cluster. Undecided
//! work, a group with no leader, or a role that stands still behind the log is a problem
//! only once it outlasts the recovery bound.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Peer, Position, Region};
use meridian_protocol::status::{Status, Undecided};
use meridian_protocol::{RegionHealth, Trouble};

use crate::ClusterStatus;
use crate::diagnosis::{Cause, Symptom};
use crate::status::{POLL, longest_round_trip};

/// The recovery bound of promise 19 is this long, plus `STALL_ROUND_TRIPS` round trips.
const STALL: Duration = Duration::from_secs(3);
const STALL_ROUND_TRIPS: u32 = 5;

/// A role that has stayed at one position, behind the head of the log.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Standstill {
    position: Position,
    since: Instant,
    /// Until it last answered.
    lasted: Duration,
}

impl ClusterStatus {
    /// The status to show an operator. A status request makes idle roles send probes; this polls
    /// until the probes are decided, every group has a leader and every role that was behind has
    /// moved, or the recovery bound has passed.
    pub async fn take_settled(cluster: &Arc<Cluster>) -> Self {
        let (mut status, mut waited) = (Self::take(cluster).await, Duration::ZERO);
        let started = Instant::now();
        while status.has_pending_work(waited)
            || status.has_pending_election(waited)
            || status.has_pending_standstill(started)
        {
            tokio::time::sleep(POLL).await;
            waited = started.elapsed();
            status.poll_again().await;
        }
        status
    }

    /// Takes note of the answers that these nodes have just given.
    pub(crate) fn record_standstills(&mut self, nodes: &[usize], head: Position) {
        let now = Instant::now();
        for &node in nodes {
            for peer in self.cluster.hosted_by(node) {
                let mut roles = self.nodes[node].iter().flat_map(|it| &it.roles);
                let status = roles.find(|it| it.peer == peer).and_then(|it| it.status.as_ref());
                let mark = status.filter(|it| it.trouble().is_none()).and_then(Status::mark);
                let before = self.standstills.remove(&peer);
                if let Some(position) = mark.map(|it| it.position).filter(|it| *it < head) {
                    let since =
                        before.filter(|it| it.position == position).map_or(now, |it| it.since);
                    self.standstills
                        .insert(peer, Standstill { position, since, lasted: now - since });
                }
            }
        }
    }

    /// Whether the cluster would be called healthy, though a role has yet to be seen to move.
    fn has_pending_standstill(&self, started: Instant) -> bool {
        self.standstills.values().any(|it| it.since <= started) && self.is_healthy()
    }

    /// Whether a replica knows no leader, and its group may still elect one in time.
    fn has_pending_election(&self, waited: Duration) -> bool {
        waited <= self.longest_stall()
            && self.roles().any(|(_, status)| status.trouble() == Some(Trouble::Leaderless))
    }

    /// Whether some work has been undecided since polling began, but not yet for too long.
    fn has_pending_work(&self, waited: Duration) -> bool {
        let pending = waited..=self.longest_stall();
        let is_cut_off = |region| self.hubs(region).all(|hub| hub.health == RegionHealth::CutOff);
        self.undecided().any(|(peer, it)| pending.contains(&it.time) && !is_cut_off(peer.region()))
    }

    pub(crate) fn stalls(&self) -> Vec<Symptom> {
        let longest = self.longest_stall();
        let stalled = self.undecided().filter(|(_, undecided)| undecided.time > longest);
        let still = self.standstills.iter().filter(|(_, it)| it.lasted > longest);
        (stalled.map(|(peer, undecided)| self.stall(peer, undecided)))
            .chain(still.map(|(peer, it)| self.standstill(*peer, it)))
            .collect()
    }

    fn standstill(&self, peer: Peer, Standstill { position, lasted, .. }: &Standstill) -> Symptom {
        let (who, seconds) = (self.describe(peer), lasted.as_secs());
        Symptom {
            cause: Cause::Lagging,
            region: Some(peer.region()),
            node: self.cluster.host(peer),
            text: format!("{who} is behind the log, and has stayed at {position} for {seconds} s"),
        }
    }

    fn longest_stall(&self) -> Duration {
        let round_trip = self.nodes.iter().flatten().map(longest_round_trip).max();
        STALL + STALL_ROUND_TRIPS * round_trip.unwrap_or_default()
    }

    fn undecided(&self) -> impl Iterator<Item = (Peer, Undecided)> {
        let seen = self.roles().flat_map(|(peer, status)| {
            status.undecided(peer).into_iter().map(move |undecided| (peer, undecided))
        });
        seen.filter(|(peer, _)| self.is_credible(*peer))
    }

    /// A stripe follower may only be partitioned from a working leader. So a stall counts if the
    /// leader reports it, or if there is no leader and every replica reports it.
    fn is_credible(&self, peer: Peer) -> bool {
        let group = |peer: Peer| (peer.region(), RoleName::from(peer));
        let mut replicas = self.roles().filter(|(other, _)| group(*other) == group(peer));
        let Peer::Stripe { .. } = peer else { return true };
        match self.leader_beside(peer) {
            Some(leader) => leader == peer,
            None => replicas.all(|(other, status)| !status.undecided(other).is_empty()),
        }
    }

    /// Whether the region's work waits behind a backlog that the merger's leader is folding. The
    /// leader also lists a region that has stalled, but has none of its blocks ready.
    fn is_merging(&self, region: Region) -> bool {
        let hubs = self.cluster.regions().flat_map(|it| self.hubs(it));
        self.foremost_hub(region).is_some_and(|hub| hub.health == RegionHealth::Behind)
            && hubs.flat_map(|hub| &hub.merges).any(|it| it.region == region && it.ready_blocks > 0)
    }

    fn stall(&self, peer: Peer, undecided: Undecided) -> Symptom {
        let (who, work, seconds) =
            (self.describe(peer), undecided.work(), undecided.time.as_secs());
        Symptom {
            cause: match undecided.stripe {
                _ if self.is_merging(peer.region()) => Cause::Backlog,
                Some(_) => Cause::UndecidedWrites,
                None => Cause::UndecidedTransactions,
            },
            region: Some(peer.region()),
            node: self.cluster.host(peer),
            text: format!("{who} has seen no {work} decided for {seconds} s"),
        }
    }
}
