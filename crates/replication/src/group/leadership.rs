//! Leader placement: each replica works out its [`Fitness`], and a leader transfers to a fitter
//! one.
//!
//! A leader's quorum overlaps every other quorum. So if some quorum of machines is healthy, the
//! leader hears at least one of them, and can transfer to it directly.
//!
//! A leader that cannot get its work done goes at once. Any other transfer is *optional*, and since
//! it costs work itself, it must never be a reaction to load. So none is made while a member
//! catches up, and a replica that has made one makes no other for minutes.

use std::time::Duration;

use meridian_model::{Index, Instant, Lane, Peer};
use meridian_protocol::timing::FAILURE_TIMEOUT;
use meridian_protocol::{Advantage, DepartureReason, Fitness, Obstacles, ReplicaState};

use super::leader::NEARLY_CAUGHT_UP;
use super::{MemberState, RaftGroup};
use crate::LinkMonitor;

/// Another replica must look fitter for this long, beyond the age of its report. Any less, and the
/// first to notice a fault that affects them all would give up leadership.
const STEADY: Duration = Duration::from_millis(400);
/// A disk that lacks what its group committed this long ago has fallen behind.
const TRAIL: Duration = Duration::from_secs(1);
/// If the others' disks are slow too, it is given as long as they take, up to this.
const LONGEST_TRAIL: Duration = Duration::from_secs(3);
/// How long followers take to route around a broken link, on top of the longer path.
const DETOUR: Duration = Duration::from_millis(500);
/// A leader with this much more latency than another could not keep calls within their time.
const FAR_SLOWER: Duration = Duration::from_secs(1);

/// What a role knows of the inputs that its replica would need as leader.
#[derive(Clone, Copy, Debug, Default)]
pub struct FitnessInputs {
    /// See [`Obstacles::missing_inputs`].
    pub missing: u16,
    /// To the furthest input that is in reach.
    pub distance: Duration,
    /// The round trip to the nearest quorum whose gates would admit its records, if a nearer one's
    /// might not; and the distance to it.
    pub to_quorum: Option<Duration>,
    pub quorum_distance: Option<Duration>,
}

impl FitnessInputs {
    /// For a group whose work comes from other groups, each at this distance or out of reach.
    pub fn from_groups(distances: impl Iterator<Item = Option<Duration>>) -> Self {
        distances.fold(Self::default(), |inputs, distance| Self {
            missing: inputs.missing + u16::from(distance.is_none()),
            distance: inputs.distance.max(distance.unwrap_or_default()),
            ..inputs
        })
    }
}

/// The progress of a leadership transfer.
#[derive(Clone, Copy, Debug)]
pub(super) enum LeaderTransfer {
    /// No replica looks fitter.
    None,
    /// Some replica has looked fitter since then.
    Considered(Instant),
    /// The leader proposes nothing, so that `to` can catch up. It stops asking well before it
    /// resumes: a successor that campaigned later would depose it, and yet lack the records to win.
    Begun {
        to: usize,
        reason: DepartureReason,
        invites_until: Instant,
        waits_until: Instant,
        is_retry: bool,
    },
}

impl RaftGroup {
    /// Works out this replica's fitness, and the round trip that its timeouts allow for. Call it
    /// every heartbeat.
    pub fn update_fitness(&mut self, links: &LinkMonitor, inputs: FitnessInputs) {
        self.members.iter_mut().for_each(|it| it.round_trip = links.round_trip(it.peer));
        let to_quorum = self.voter_set.round_trip(|at| self.members[at].round_trip);
        self.round_trip = inputs.to_quorum.or(to_quorum).unwrap_or(self.round_trip);
        for member in &mut self.members {
            let is_left_out = to_quorum.is_some() && member.round_trip.is_none();
            member.left_out_for =
                if is_left_out { member.left_out_for.saturating_add(1) } else { 0 };
            if member.round_trip.is_some() {
                member.sign_lasts = member.sign_lasts.saturating_sub(1);
            }
        }

        // Who must hear of each record: every region if there are several, and else every replica.
        let home = self.config.me.region();
        let peers = || self.members.iter().map(|member| member.peer);
        let to_region =
            |of: Peer| links.to_majority_of(peers().filter(|it| it.region() == of.region()));
        let audience: Vec<Option<Duration>> = if peers().any(|it| it.region() != home) {
            peers().filter(|peer| peer.lane() == self.config.me.lane()).map(to_region).collect()
        } else {
            peers().map(|peer| links.distance(peer)).collect()
        };
        let nearest = || self.voter_set.round_trip(|at| links.distance(self.members[at].peer));
        let quorum_distance = inputs.quorum_distance.or_else(nearest).unwrap_or(self.round_trip);
        let detour = DETOUR + 2 * quorum_distance;
        let to_audience: Duration =
            audience.iter().map(|it| it.unwrap_or(detour).min(detour)).sum();
        let would_vote =
            |it: &MemberState| it.round_trip.is_some() && it.log_end <= self.node.log_end();
        let could_win = self.voter_set.includes_quorum(|at| would_vote(&self.members[at]));
        let lacks_quorum = !could_win || !self.may_lead();
        let fitness = &mut self.members[self.me].fitness;
        fitness.latency = quorum_distance + to_audience + inputs.distance;
        fitness.obstacles =
            Obstacles { lacks_quorum, missing_inputs: inputs.missing, ..fitness.obstacles };
    }

    /// To the nearest quorum, when one was last in reach.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// A leader whose disk is nearly full transfers to any replica whose disk is not.
    pub fn set_low_on_disk(&mut self, low_on_disk: bool) {
        self.low_on_disk = low_on_disk;
        self.members[self.me].fitness.obstacles.cannot_write |= low_on_disk;
    }

    /// A replica whose machine is far slower than its region's others counts as always stalling.
    pub fn set_on_slow_machine(&mut self, is_slow: bool) {
        self.stall_detector.is_on_slow_machine = is_slow;
    }

    pub(super) fn fitness(&self) -> Fitness {
        self.members[self.me].fitness
    }

    /// Updates the part of the fitness that depends on this machine. Call it on every timer tick.
    pub(super) fn check_own_fitness(&mut self, now: Instant) {
        let is_disk_late = self.unsynced.front().is_some_and(|round| round.ticks > 0);
        self.stall_detector.on_tick(now, self.timer.due, is_disk_late);
        if self.node.persisted() >= self.trailing.0 {
            self.trailing = (self.node.committed(), now);
        }
        if self.node.committed() >= self.awaited.0 {
            self.quorum_sync_time = (now - self.awaited.1).saturating_sub(self.round_trip);
            self.awaited = (self.node.last_index(), now);
        }
        // A disk that is no slower than the others trails them by up to a sync, if it is out of step.
        let trails = now - self.trailing.1 >= self.quorum_sync_time.clamp(TRAIL, LONGEST_TRAIL);
        let fitness = &mut self.members[self.me].fitness;
        fitness.stall_rate = self.stall_detector.stall_rate();
        fitness.obstacles.cannot_write = self.low_on_disk || trails;
    }

    /// For a leader to call on every tick of the timer.
    pub(super) fn review_leadership(&mut self, now: Instant) {
        let Some(transfer) = self.leader_state.as_ref().map(|it| it.transfer) else {
            return;
        };
        match (transfer, self.fitter_member(now)) {
            (LeaderTransfer::Begun { to, invites_until, .. }, _) if now < invites_until => {
                self.node.send_timeout_now(to, self.node.last_index())
            }
            (
                LeaderTransfer::Begun { to, reason, invites_until, is_retry: false, .. },
                Some((Advantage::FewerObstacles, fitter)),
            ) if fitter == to && self.caught_up_too_late(now, to, invites_until) => {
                self.begin_transfer(now, to, reason, true)
            }
            (LeaderTransfer::Begun { waits_until, .. }, _) if now < waits_until => {}
            (LeaderTransfer::Begun { .. }, _) | (_, None) => {
                self.set_transfer(LeaderTransfer::None)
            }
            (LeaderTransfer::None, Some(_)) => self.set_transfer(LeaderTransfer::Considered(now)),
            (LeaderTransfer::Considered(since), Some((advantage, to))) => {
                if now - since >= self.timeout(advantage, to) {
                    if self.is_optional(advantage, to) {
                        self.stall_detector.note_hand_over(now);
                    }
                    self.begin_transfer(now, to, DepartureReason::Fitter(advantage), false);
                }
            }
        }
    }

    /// Transfers to the fittest member in this region, even one that is less fit than this replica.
    /// Given a lane, it transfers to the member in that lane or to nobody.
    pub(super) fn hand_over(&mut self, lane: Option<Lane>) {
        let (now, home) = (self.timer.due, self.config.me.region());
        let local = self.successors(now).filter(|(_, member)| member.peer.region() == home);
        let named = local.filter(|(_, member)| lane.is_none() || member.peer.lane() == lane);
        let fittest = named.min_by_key(|(_, member)| member.fitness).map(|(at, _)| at);
        if let Some(to) = fittest.filter(|_| self.is_leader() && !self.is_transferring()) {
            self.begin_transfer(now, to, DepartureReason::Asked, false);
        }
    }

    pub(super) fn is_transferring(&self) -> bool {
        let transfer = self.leader_state.as_ref().map(|it| it.transfer);
        matches!(transfer, Some(LeaderTransfer::Begun { .. }))
    }

    /// For a stalled leader that is about to step down. No gate may admit its uncommitted records,
    /// so it asks a fitter replica to campaign without them.
    pub(super) fn name_successor(&mut self, now: Instant) {
        if let Some((Advantage::FewerObstacles, to)) = self.fitter_member(now) {
            self.node.send_timeout_now(to, self.committed.0);
        }
    }

    /// Campaigns if asked to, once this replica has the record that the request names; otherwise it
    /// will be asked again. Gated records get a moment, since a member that has them would not vote
    /// for a candidate without.
    pub(super) fn answer_invitation(&mut self, now: Instant) {
        let is_due =
            |(at, _): &mut (Instant, _)| self.gated.is_empty() || now - *at >= FAILURE_TIMEOUT / 2;
        let last = self.node.last_index();
        if let Some((_, invitation)) = self.invitation.take_if(is_due)
            && invitation.index <= last
        {
            self.accept_invitation(invitation);
        }
    }

    /// How long a member must keep its advantage.
    fn timeout(&self, advantage: Advantage, member: usize) -> Duration {
        let MemberState { round_trip, fitness, .. } = self.members[member];
        let more = match advantage {
            // An obstacle may clear in less time than a slower leader would cost. A latency is
            // about four round trips.
            Advantage::FewerObstacles => (round_trip.unwrap_or_default() / 2)
                .saturating_add(fitness.latency.saturating_sub(self.fitness().latency) / 4),
            // Its report may be from before it noticed that all the region's links have slowed.
            Advantage::LessLatency if !self.config.wide_area => {
                fitness.latency.max(round_trip.unwrap_or_default())
            }
            // A transfer takes round trips, so at a distance it is seldom worthwhile.
            Advantage::LessLatency | Advantage::FewerStalls => fitness.latency,
        };
        STEADY.saturating_add(more)
    }

    fn fitter_member(&self, now: Instant) -> Option<(Advantage, usize)> {
        let (mine, home) = (self.fitness(), self.config.me.region());
        let candidates = self.successors(now).filter_map(|(at, member)| {
            let advantage = member.fitness.advantage_over(&mine, member.peer.region() == home)?;
            let is_credible = advantage == Advantage::FewerObstacles || self.is_near(member);
            is_credible.then_some((advantage, member.fitness, at))
        });
        let (advantage, _, at) = candidates.min()?;
        let is_futile = advantage == Advantage::FewerStalls && self.holds_up_every_quorum();
        let must_wait = self.is_optional(advantage, at)
            && (self.stall_detector.has_handed_over() || self.is_serving_a_catch_up(now));
        (!is_futile && !must_wait).then_some((advantage, at))
    }

    /// Whether a member could have a nearer quorum than this replica's. Quorums overlap, so it would
    /// be at most twice as far away as that. One behind a congested link reports what is seconds old.
    fn is_near(&self, member: &MemberState) -> bool {
        member.round_trip <= Some(self.near_round_trip())
    }

    /// The furthest that a member can be and still be [near](Self::is_near).
    pub(super) fn near_round_trip(&self) -> Duration {
        2 * self.round_trip + FAILURE_TIMEOUT
    }

    fn is_optional(&self, advantage: Advantage, to: usize) -> bool {
        let gain = self.fitness().latency.saturating_sub(self.members[to].fitness.latency);
        advantage != Advantage::FewerObstacles && gain < FAR_SLOWER
    }

    fn is_serving_a_catch_up(&self, now: Instant) -> bool {
        self.heard_from(now).any(|(_, member)| !self.is_nearly_level(member))
    }

    /// Whether this replica's disk is slow, and no quorum can leave it out. A successor would wait
    /// for it just the same, and so would the election.
    fn holds_up_every_quorum(&self) -> bool {
        let is_other = |at: usize| at != self.me && self.members[at].round_trip.is_some();
        !self.timer.sync_time.is_zero() && !self.voter_set.includes_quorum(is_other)
    }

    /// The members that could take over now. Each must have been heard from lately: nothing is
    /// proposed during a transfer, so a dead one would never be seen to fall behind.
    fn successors(&self, now: Instant) -> impl Iterator<Item = (usize, &MemberState)> {
        self.heard_from(now).filter(move |(_, member)| {
            let Obstacles { lacks_quorum, cannot_write, .. } = member.fitness.obstacles;
            member.replica_state == ReplicaState::Registered
                && !(lacks_quorum || cannot_write)
                && self.is_nearly_level(member)
                // One behind a congested link may still be sending reports from an earlier term.
                && (member.progress.acked > Index::ZERO || !self.has_committed_in_term())
        })
    }

    /// The other members that are in reach.
    fn heard_from(&self, now: Instant) -> impl Iterator<Item = (usize, &MemberState)> {
        self.members.iter().enumerate().filter(move |(at, member)| {
            *at != self.me
                && member.round_trip.is_some()
                && now - member.heard_at <= FAILURE_TIMEOUT
        })
    }

    fn is_nearly_level(&self, member: &MemberState) -> bool {
        // An ack is a round trip old, and nearer members may commit a record each millisecond.
        let unacked = member.round_trip.unwrap_or_default().as_millis() as u64;
        self.committed - member.progress.acked <= NEARLY_CAUGHT_UP + unacked
    }

    /// Whether a successor has every record by now, and yet has not answered the last invitation.
    /// Its gate may have held them until then. Proposing more would only leave it behind again.
    fn caught_up_too_late(&self, now: Instant, to: usize, invites_until: Instant) -> bool {
        let MemberState { round_trip, progress, .. } = &self.members[to];
        progress.acked.0 == self.node.last_index()
            && now >= invites_until + FAILURE_TIMEOUT / 2 + round_trip.unwrap_or_default()
    }

    fn begin_transfer(&mut self, now: Instant, to: usize, reason: DepartureReason, is_retry: bool) {
        let round_trip = self.members[to].round_trip.unwrap_or_default();
        let invites_until = now + FAILURE_TIMEOUT / 2 + round_trip / 2;
        let waits_until =
            invites_until + FAILURE_TIMEOUT / 2 + round_trip * 3 / 2 + 2 * self.timer.sync_time;
        self.set_transfer(LeaderTransfer::Begun {
            to,
            reason,
            invites_until,
            waits_until,
            is_retry,
        });
        self.node.send_timeout_now(to, self.node.last_index());
    }

    fn set_transfer(&mut self, transfer: LeaderTransfer) {
        self.leader_state.iter_mut().for_each(|it| it.transfer = transfer);
    }
}
