//! Suspensions: how two of a group's three replicas outlive a restart while the third is dead.
//!
//! A restarted replica may have an old disk, and have forgotten a quorum that it made with the dead
//! one. So beforehand, the two survivors commit a record that **suspends** the third:
//!
//! 1. Whoever has that record, committed or not, counts the third as unregistered, until a later
//!    registration of it has committed. A quorum that counts it then needs all three.
//! 2. So **every quorum includes both survivors.** One that is still registered, and whose log has
//!    no later registration of the third, has missed no commit and no election.
//! 3. It therefore **sponsors** the other survivor, which counts beside it as if vouched for.
//!    But only if that holds the same lock on its folder as its last registered process did. Otherwise
//!    it may be a clone, whose original runs on and takes itself for a sponsor.
//!
//! An operator may *waive* a suspension, so that the third takes the place of a survivor that is lost.
//! That one must have stopped, or it would go on sponsoring: see [`crate::waivers`]. A replica sponsors
//! only by a suspension that is newer than any waiver which it has been given, or may have missed
//! while it was down. The leader renews the suspension of a member that is still away.
//!
//! A registration of the third ends the sponsorship as soon as it is logged. If a survivor restarts just
//! then, it takes all three to commit, so the third must count for something by then:
//!
//! 4. A member whose disk is empty or superseded is suspended before it is registered.
//! 5. Once it holds that committed record it **stands in**: it counts as an old disk does, one that last
//!    ran at that record. By 2, nothing has been decided since that the survivors do not both know of,
//!    unless a later registration is in both their logs. That fences off every disk but the one it names.
//!
//! The price is that the third cannot take a survivor's place until both have taken it back. That is
//! so after any restart, so only a member that is presumed dead is suspended. A wrong presumption
//! costs only progress. `journal/second-restart.md` has the whole argument.

use std::time::Duration;

use meridian_model::{Index, Instant, Peer};
use meridian_protocol::DepartureReason;
use meridian_protocol::ReplicaState::{self, Empty, Registered, Restored, Unregistered, Vouched};
use meridian_protocol::timing::{FAILURE_TIMEOUT, HEARTBEAT};

use super::registrations::Suspension;
use super::{MemberState, RaftGroup};

/// A member that has been out of reach for this long is presumed dead.
const SILENCE: Duration = Duration::from_secs(60);
/// A sign that a member's process has ended was false if it is in reach for this many heartbeats
/// more. That is twice as long as a link takes to be found broken.
const SIGN_HEARTBEATS: u8 = 10;

impl MemberState {
    fn is_presumed_dead(&self) -> bool {
        (self.sign_lasts > 0 && self.round_trip.is_none())
            || HEARTBEAT * self.left_out_for.into() >= SILENCE
    }
}

impl RaftGroup {
    /// A connection that ends after a silence may only have timed out. If its process has ended, its
    /// machine will refuse the next, unless the address has gone with the process, as a container's does.
    pub(super) fn note_disconnection(&mut self, peer: Peer) {
        if self.members.iter().any(|it| it.peer == peer && it.round_trip.is_some()) {
            self.note_stop(peer);
        }
    }

    pub(super) fn note_stop(&mut self, peer: Peer) {
        for member in self.members.iter_mut().filter(|it| it.peer == peer) {
            member.sign_lasts = SIGN_HEARTBEATS;
        }
    }

    /// The one that is in force, as far as this replica knows.
    pub(super) fn suspension(&self) -> Option<Suspension> {
        let latest = self.registrations().suspension()?;
        let member = self.members.get(latest.member())?;
        (latest.index > member.reinstated_through).then_some(latest)
    }

    pub(super) fn is_suspended(&self, member: usize) -> bool {
        self.suspension().is_some_and(|it| it.member() == member)
    }

    /// The member that this replica sponsors.
    pub(super) fn sponsored(&self) -> Option<usize> {
        let suspension = self.registrations().binding_suspension()?;
        let third = suspension.member();
        let may_sponsor = third != self.me
            && self.is_suspended(third)
            && self.replica_state() == Registered
            && suspension.index > self.members[third].reinstated_through
            && suspension.index > self.incarnation.max(self.waived_through);
        let other = (0..self.members.len()).find(|at| ![self.me, third].contains(at))?;
        (may_sponsor && !self.members[other].has_new_disk).then_some(other)
    }

    /// The last committed suspension, if that is of this replica and is on its disk.
    pub(super) fn own_suspension(&self) -> Option<Index> {
        let last = self.registrations().committed_suspension()?;
        let is_held = last.index <= self.committed.min(self.tape().synced());
        (last.member() == self.me && is_held).then_some(last.index)
    }

    /// Whether this replica votes and acks though it is empty. It has been in no quorum without both
    /// others, so they hold whatever it helped to commit, and it may vote for a shorter log than its own.
    pub(super) fn stands_in(&self) -> bool {
        let is_fenced = || {
            let claim = self.disk_claim();
            self.weigh(self.me, Some(self.config.boot), Restored, self.incarnation, claim.as_ref())
                != Restored
        };
        self.replica_state == Empty && self.own_suspension().is_some() && !is_fenced()
    }

    /// What a vote or an ack counts for here, if its member was in this state.
    pub(super) fn counted_as(&self, member: usize, state: ReplicaState) -> ReplicaState {
        match state {
            Registered | Vouched if self.is_suspended(member) => Unregistered,
            Unregistered if self.sponsored() == Some(member) => Vouched,
            state => state,
        }
    }

    /// The same, beside a vote or an ack of this replica's sponsor.
    pub(super) fn counted_beside_sponsor(
        &self,
        member: usize,
        state: ReplicaState,
    ) -> ReplicaState {
        if (member, state) == (self.me, Unregistered) {
            Vouched
        } else {
            self.counted_as(member, state)
        }
    }

    /// Whether these members could commit, in the states that they last reported.
    pub(super) fn could_commit(&self, is_included: impl Fn(&MemberState) -> bool) -> bool {
        let has_sponsor = self.members.iter().any(|it| it.sponsors_me && is_included(it));
        self.voter_set.is_quorum(|at| match &self.members[at] {
            member if at != self.me && !is_included(member) => Empty,
            member if has_sponsor => self.counted_beside_sponsor(at, member.replica_state),
            member => self.counted_as(at, member.replica_state),
        })
    }

    /// A suspended member counts again, in place of the `missing` one. But not beside the acks of a
    /// past term, which may be of a record that the survivors have since replaced.
    pub(super) fn waive_suspension(&mut self, missing: Peer, through: Index, term: u64) {
        self.waived_through = self.waived_through.max(through);
        if let Some(suspension) = self.suspension().filter(|it| it.index <= through)
            && ![self.config.me, self.members[suspension.member()].peer].contains(&missing)
            && term < self.epoch().first_term() + u64::from(u32::MAX)
        {
            self.node.leave_term(term);
            self.members[suspension.member()].reinstated_through = suspension.index;
            self.explain_departure(DepartureReason::Waiver, None);
        }
    }

    /// Only a group of three in one region does.
    pub(super) fn has_suspensions(&self) -> bool {
        let home = self.config.me.region();
        self.members.len() == 3 && self.members.iter().all(|it| it.peer.region() == home)
    }

    pub(super) fn suspend_the_dead(&mut self, now: Instant) {
        if self.has_suspensions()
            && let Some(dead) = self.members.iter().position(MemberState::is_presumed_dead)
        {
            self.propose_suspension(now, dead);
        }
    }

    pub(super) fn propose_suspension(&mut self, now: Instant, member: usize) {
        if self.is_leader()
            && !self.is_transferring()
            && self.suspension().is_none()
            && self.could_commit(|it| now - it.heard_at <= FAILURE_TIMEOUT)
        {
            let _ = self.node.propose(Suspension::context(member), Vec::new());
        }
    }

    /// Repeats a suspension that is older than a waiver, or than a survivor's registration.
    pub(super) fn renew_suspension(&mut self) {
        let Some(suspension) = self.suspension().filter(|_| self.is_leader()) else { return };
        let is_registered_since =
            |at| self.registrations().latest(at).is_some_and(|it| it.index > suspension.index);
        if (suspension.index <= self.waived_through
            || (0..self.members.len()).any(is_registered_since))
            && !is_registered_since(suspension.member())
            && !self.is_transferring()
        {
            let _ = self.node.propose(Suspension::context(suspension.member()), Vec::new());
        }
    }

    /// Whether to propose a suspended member's registration. That ends the sponsorship at once, so
    /// the group must be able to commit without it. A survivor that was last heard before that
    /// member may have stopped since.
    pub(super) fn may_reinstate(&self, now: Instant, suspension: Suspension) -> bool {
        let is_running = |member: &MemberState| {
            now - member.heard_at <= FAILURE_TIMEOUT
                && member.heard_at >= self.members[suspension.member()].heard_at
        };
        let state = |at: usize| match &self.members[at] {
            member if at == self.me || is_running(member) => member.replica_state,
            _ => Empty,
        };
        self.members[suspension.member()].progress.acked >= suspension.index
            && self.voter_set.is_quorum(state)
    }
}
