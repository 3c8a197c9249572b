//! The model's suspensions and sponsors. Whoever could know that a record is committed does.

use meridian_protocol::ReplicaState::{self, Registered, Unregistered, Vouched};

use super::state::{GHOST, ModelLog, ModelReplica, ModelState};
use super::vocabulary::ModelStep::{self, ProposeReturn, ProposeSuspension, StandIn, Waive};
use super::vocabulary::Safeguard::*;
use super::world::Rules;

const MEMBERS: std::ops::Range<usize> = 0..3;

struct Suspension {
    member: usize,
    /// As a set of serial numbers.
    record: u8,
    is_committed: bool,
    has_pending_return: bool,
}

impl Rules {
    /// The one that is in force for a listener with this log.
    fn suspension(&self, state: &ModelState, log: ModelLog) -> Option<Suspension> {
        if !self.bounds.suspension {
            return None;
        }
        let is_in = |set: u8, index| set >> log.serial(index) & 1 == 1;
        let is_committed =
            |index| state.committed().any(|(_, it)| it.starts_with(log.through(index)));
        let (index, member) = (1..=log.len()).rev().find_map(|index| {
            Some((index, { MEMBERS }.find(|at| is_in(state.replicas[*at].suspensions, index))?))
        })?;
        let back = (index..=log.len()).find(|at| is_in(state.replicas[member].returns, *at));
        let is_over = back.is_some_and(|at| is_committed(at) || self.lacks(CommittedReturn));
        let (is_committed, has_pending_return) = (is_committed(index), back.is_some());
        let record = 1 << log.serial(index);
        (!is_over).then_some(Suspension { member, record, is_committed, has_pending_return })
    }

    /// What a leader with this log may propose.
    pub(crate) fn suspensions(
        &self,
        state: &ModelState,
        (leader, log): (usize, ModelLog),
        steps: &mut Vec<ModelStep>,
    ) {
        let is_clone = |it: &ModelReplica| it.is_successor && it.replica_state() == Unregistered;
        let has_clone = state.replicas.iter().any(is_clone) && !self.lacks(NoCloneBesideSuspension);
        match self.suspension(state, log) {
            Some(Suspension { member, .. }) => steps.push(ProposeReturn { member }),
            None if self.bounds.suspension && !has_clone => {
                steps.extend(
                    MEMBERS.filter(|it| *it != leader).map(|member| ProposeSuspension { member }),
                );
            }
            None => {}
        }
    }

    /// Any other replica that has restarted is never superseded here, and so has no need to.
    pub(crate) fn stand_in(&self, state: &ModelState, who: usize) -> Option<ModelStep> {
        let me = &state.replicas[who];
        let member =
            if who == GHOST { state.replicas.iter().find(|it| it.is_successor)? } else { me };
        let is_committed =
            |index| state.committed().any(|(_, it)| it.starts_with(me.log.through(index)));
        let index = (me.stands_in_by + 1..=me.log.len()).rfind(|index| {
            member.suspensions >> me.log.serial(*index) & 1 == 1
                && (is_committed(*index) || self.lacks(CommittedStandIn))
        })?;
        (me.boot.is_some() && (me.has_not_joined || me.is_ghost)).then_some(StandIn { index })
    }

    /// A replica that has restarted, and is not registered yet, may as well be down.
    pub(crate) fn waiver(&self, state: &ModelState, who: usize) -> Option<ModelStep> {
        let me = &state.replicas[who];
        let suspension = self.bounds.vouching.then(|| self.suspension(state, me.log))??;
        let missing = { MEMBERS }.find(|at| ![who, suspension.member].contains(at))?;
        let has_stopped = state.replicas[missing].boot.is_some() || self.lacks(StoppedSponsor);
        let is_true = has_stopped && !me.is_bad && !state.replicas[suspension.member].is_bad;
        (who != suspension.member && is_true && state.waived.0 == 0).then_some(Waive { missing })
    }

    /// One that has stopped will sponsor only by a suspension that is newer than its registration.
    pub(crate) fn waive(&self, state: &mut ModelState, who: usize, missing: usize) {
        let record = self.suspension(state, state.replicas[who].log).unwrap().record;
        let terms = MEMBERS.filter(|at| *at != missing).map(|at| state.replicas[at].term);
        state.waived = (record, if self.lacks(FreshWaiver) { 0 } else { terms.max().unwrap() });
        for at in MEMBERS {
            if at != missing || state.replicas[at].boot.is_some() {
                state.replicas[at].disowned |= record;
            }
        }
    }

    pub(crate) fn may_clone(&self, state: &ModelState) -> bool {
        state.replicas.iter().all(|it| it.suspensions == 0) || self.lacks(NoCloneBesideSuspension)
    }

    /// The member that a replica sponsors.
    pub(crate) fn sponsored(
        &self,
        state: &ModelState,
        who: usize,
        me: &ModelReplica,
    ) -> Option<usize> {
        let suspension = self.suspension(state, me.log)?;
        let is_me =
            |at: usize| if who == GHOST { state.replicas[at].is_successor } else { at == who };
        let may_sponsor = !is_me(suspension.member)
            && me.disowned & suspension.record == 0
            && self.weight_in(state, me, me.log) == Registered
            && (suspension.is_committed || self.lacks(CommittedSuspension))
            && (!suspension.has_pending_return || self.lacks(ReturnEndsSponsorship));
        { MEMBERS }.find(|at| may_sponsor && !is_me(*at) && *at != suspension.member)
    }

    /// What a member's vote or ack counts for, to a listener with this log.
    pub(crate) fn counted_as(
        &self,
        state: &ModelState,
        (term, log): (u8, ModelLog),
        (member, weight): (usize, ReplicaState),
        is_sponsored: bool,
    ) -> ReplicaState {
        let binds = |record: u8| state.waived.0 != record || term <= state.waived.1;
        let is_suspended = || {
            self.suspension(state, log).is_some_and(|it| it.member == member && binds(it.record))
        };
        match weight {
            Registered | Vouched if is_suspended() && !self.lacks(Demotion) => Unregistered,
            Unregistered if is_sponsored => Vouched,
            weight => weight,
        }
    }
}
