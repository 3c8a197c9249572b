//! Says where transactions or writes have gone undecided for longer than any fault may stall them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Peer};
use meridian_protocol::RegionHealth;
use meridian_protocol::status::Undecided;

use crate::ClusterStatus;
use crate::diagnosis::{Cause, Symptom};
use crate::survey::{POLL, longest_round_trip};

/// Promise 19's bound: this long, and so many round trips.
const STALL: Duration = Duration::from_secs(3);
const STALL_ROUND_TRIPS: u32 = 5;

impl ClusterStatus {
    /// Asking starts probes. This asks again until those have got through, or count as stalled.
    pub async fn take_probed(cluster: &Arc<Cluster>) -> Self {
        let (mut survey, mut waited) = (Self::take(cluster).await, Duration::ZERO);
        let started = Instant::now();
        while survey.is_in_doubt(waited) {
            tokio::time::sleep(POLL).await;
            waited = started.elapsed();
            survey = Self::take(cluster).await;
        }
        survey
    }

    /// Whether something has been undecided all the while, though not yet for too long.
    fn is_in_doubt(&self, waited: Duration) -> bool {
        let in_doubt = waited..=self.longest_stall();
        let is_cut_off = |region| self.hubs(region).all(|hub| hub.health == RegionHealth::CutOff);
        self.undecided().any(|(peer, it)| in_doubt.contains(&it.time) && !is_cut_off(peer.region()))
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
        seen.filter(|(peer, _)| self.is_believed(*peer))
    }

    /// A stripe's replica that knows of no leader may merely be cut off from it. It is believed
    /// only if all the others are waiting too.
    fn is_believed(&self, peer: Peer) -> bool {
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
