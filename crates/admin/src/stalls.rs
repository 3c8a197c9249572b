//! Tells a stall from a pause.
//!
//! An election or a leadership transfer stops a group for a moment in a healthy cluster. Undecided
//! work, or a group with no leader, is a problem only once it outlasts the recovery bound.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Peer};
use meridian_protocol::status::Undecided;
use meridian_protocol::{RegionHealth, Trouble};

use crate::ClusterStatus;
use crate::diagnosis::{Cause, Symptom};
use crate::status::{POLL, longest_round_trip};

/// The recovery bound of promise 19 is this long, plus `STALL_ROUND_TRIPS` round trips.
const STALL: Duration = Duration::from_secs(3);
const STALL_ROUND_TRIPS: u32 = 5;

impl ClusterStatus {
    /// The status to show an operator. A status request makes idle roles send probes; this polls
    /// until the probes are decided and every group has a leader, or the recovery bound has passed.
    pub async fn take_settled(cluster: &Arc<Cluster>) -> Self {
        let (mut status, mut waited) = (Self::take(cluster).await, Duration::ZERO);
        let started = Instant::now();
        while status.has_pending_work(waited) || status.has_pending_election(waited) {
            tokio::time::sleep(POLL).await;
            waited = started.elapsed();
            status = Self::take(cluster).await;
        }
        status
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
        stalled.map(|(peer, undecided)| self.stall(peer, undecided)).collect()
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

    fn stall(&self, peer: Peer, undecided: Undecided) -> Symptom {
        let (who, work, seconds) =
            (self.describe(peer), undecided.work(), undecided.time.as_secs());
        Symptom {
            cause: match undecided.stripe {
                Some(_) => Cause::UndecidedWrites,
                None => Cause::UndecidedTransactions,
            },
            region: Some(peer.region()),
            node: self.cluster.host(peer),
            text: format!("{who} has seen no {work} decided for {seconds} s"),
        }
    }
}
