//! A group, cut down to what its safety rests on. Wherever it differs from the real one, it allows
//! more.
//!
//! There is no network. What a replica has said stays said, whatever becomes of the replica, and
//! can be heard at any later time or never. So a record counts as committed as soon as the
//! luckiest listener could think so, whether or not that is the leader. A replica syncs before it
//! speaks, so its lost writes are messages that never came; only a leader sends ahead of its disk.
//!
//! A replaced machine goes on as the [`GHOST`], which everybody can hear beside its successor. Once
//! that is registered, the ghost may be restarted or emptied, which is no member's bad disk.

use meridian_model::{Lane, Peer, Region};
use meridian_protocol::ReplicaState::{self, Empty, Registered, Restored, Unregistered, Vouched};
use meridian_replication::VoterSet;

use super::state::*;
use super::vocabulary::ModelStep::*;
use super::vocabulary::Safeguard::*;
use super::vocabulary::{Bounds, ModelStep, Safeguard, SafetyViolation};

pub(crate) struct Rules {
    pub bounds: Bounds,
    without: Option<Safeguard>,
    voters: VoterSet,
    holders: VoterSet,
}

impl Rules {
    pub(crate) fn new(bounds: Bounds, without: Option<Safeguard>) -> Self {
        let voter_set = |by_region| {
            let lanes = if without == Some(by_region) { bounds.replicas() } else { bounds.lanes };
            let (region, lane) = (|at| Region((at / lanes) as u8), |at| Lane((at % lanes) as u8));
            let hub = |at| Peer::Hub { region: region(at), lane: lane(at) };
            VoterSet::of((0..bounds.replicas()).map(|at| (at, hub(at))))
        };
        let [voters, holders] = [VotesByRegion, AcksByRegion].map(voter_set);
        Self { bounds, without, voters, holders }
    }

    pub(crate) fn breaks(&self, state: &ModelState, violation: SafetyViolation) -> bool {
        let Bounds { regions, lanes, .. } = self.bounds;
        state.committed().any(|(term, log)| match violation {
            SafetyViolation::Forked => {
                state.committed().any(|(_, it)| !it.starts_with(log) && !log.starts_with(it))
            }
            SafetyViolation::Lost => {
                let last = state.winners().map(|(_, won)| won).max_by_key(|won| won.term);
                last.is_some_and(|last| last.term > term && !last.log.starts_with(log))
            }
            SafetyViolation::Exposed => {
                let counts =
                    |r: &&ModelReplica| r.is_bad || (r.log.starts_with(log) && !r.lacks_data);
                let has_most =
                    |region: &&[ModelReplica]| region.iter().filter(counts).count() > lanes / 2;
                let safe = state.replicas.chunks(lanes).take(regions).filter(has_most);
                log.len() > 0 && safe.count() <= regions / 2
            }
        })
    }

    /// Who can do what next. Winning, or being registered, rules nothing out, so neither waits.
    pub(crate) fn steps(&self, state: &ModelState) -> Vec<(usize, ModelStep)> {
        let (mut all, mut steps) = (Vec::new(), Vec::new());
        for who in state.running(self.bounds) {
            let me = &state.replicas[who];
            self.elections(state, who, &mut steps);
            self.appends(state, who, &mut steps);
            self.recoveries(state, me, &mut steps);
            steps.extend(self.stand_in(state, who));
            steps.extend(self.waiver(state, who));
            self.faults(state, who, &mut steps);
            for step in steps.drain(..) {
                if let (Win, _) | (ClaimRegistration, Unregistered | Restored | Vouched) =
                    (step, me.replica_state())
                {
                    return vec![(who, step)];
                }
                all.push((who, step));
            }
        }
        all
    }

    fn elections(&self, state: &ModelState, who: usize, steps: &mut Vec<ModelStep>) {
        let me = &state.replicas[who];
        if self.weight(me) == Empty {
            return;
        }
        if state.elections < self.bounds.elections {
            // It may have been pushed to a later term by campaigns that came to nothing.
            let last = state.campaigns.iter().map(|campaign| campaign.term).max().unwrap_or(0);
            let terms = me.term + 1..=self.bounds.terms.min(last + 1);
            steps.extend(terms.map(|term| StartCampaign { term }));
        }
        for at in (0..MAX_CAMPAIGNS).filter(|at| state.is_open(*at)) {
            let Campaign { term, log, saw_empty, .. } = state.campaigns[at];
            let by_same = |vote: u8| {
                state.replicas.iter().any(|r| r.campaigned[at] && r.campaigned[vote as usize])
            };
            let may_repeat = |vote| self.lacks(NoRepeatVote) && by_same(vote);
            let is_free = term > me.term || (term == me.term && me.vote.is_none_or(may_repeat));
            let is_fresh = me.is_older_than(at) || self.lacks(FreshVote);
            let has_my_log =
                log.rank() >= me.log.rank() || (me.has_not_joined && me.stands_in_by > 0);
            if is_free && is_fresh && me.runs != Some(at as u8) && has_my_log {
                steps.push(Vote { campaign: at });
            }
            let cast = |voter: usize| match state.replicas[voter].votes[at].weight(0) {
                _ if voter == who => self.weight_in(state, me, log),
                weight => weight,
            };
            let vote = |member| match state.best(member, cast) {
                Unregistered if saw_empty => Registered,
                weight => {
                    let is_sponsored = state.replicas[member].sponsored_votes >> at & 1 == 1
                        || self.sponsored(state, who, me) == Some(member);
                    self.counted_as(state, (term, log), (member, weight), is_sponsored)
                }
            };
            if me.runs == Some(at as u8) && self.voters.is_quorum(vote) {
                steps.push(Win);
            }
        }
    }

    fn appends(&self, state: &ModelState, who: usize, steps: &mut Vec<ModelStep>) {
        let me = &state.replicas[who];
        for (campaign, won) in state.winners().filter(|(_, won)| won.term >= me.term) {
            if me.runs == Some(campaign as u8) && state.records < self.bounds.records {
                steps.push(Propose);
                self.suspensions(state, (who, won.log), steps);
                let awaits = |r: &ModelReplica| r.is_successor && r.boot.is_some();
                if !me.is_ghost && state.replicas.iter().any(awaits) {
                    steps.push(ProposeRegistration);
                }
            }
            for index in 1..=won.log.len() {
                steps.push(Take { campaign, index });
                match self.without {
                    Some(Gate) => steps.push(TakeWithoutData { campaign, index }),
                    Some(SyncFirst) => steps.push(AckUnsynced { campaign, index }),
                    _ => {}
                }
            }
        }
    }

    /// Any record that is newer than a boot will do as its registration, unless there is a ghost to
    /// retire.
    fn recoveries(&self, state: &ModelState, me: &ModelReplica, steps: &mut Vec<ModelStep>) {
        let Some(boot) = me.boot else { return };
        if self.bounds.vouching && me.replica_state() == Unregistered && !me.is_bad && !me.is_ghost
        {
            steps.push(Vouch);
        }
        let registers = |index| {
            let is_fresh = me.log.serial(index) > boot.records;
            let is_committed =
                state.committed().any(|(_, log)| log.starts_with(me.log.through(index)));
            (is_fresh || self.lacks(FreshRegistration))
                && (!me.is_successor || state.is_registration(me.log, index))
                && (is_committed || self.lacks(CommittedRegistration))
        };
        // To register the ghost would be to replace its successor, which is the same story again.
        if (1..=me.log.len()).any(registers) && !me.is_ghost {
            steps.push(ClaimRegistration);
        }
        for campaign in (1..=state.elections as usize).filter(|at| !state.campaigns[*at].saw_empty)
        {
            let is_empty = me.replica_state() == Empty && me.is_older_than(campaign);
            if is_empty && self.lacks(EmptyProvesNothing) {
                steps.push(SayEmpty { campaign });
            }
        }
    }

    fn faults(&self, state: &ModelState, who: usize, steps: &mut Vec<ModelStep>) {
        if who == GHOST {
            let is_replaced = state.replicas.iter().any(|it| it.is_successor && it.boot.is_none());
            if is_replaced && state.replicas[GHOST].boot.is_none() && self.bounds.revival {
                steps.extend([Restart, Wipe]);
            }
            return;
        }
        if state.restarts < self.bounds.restarts {
            steps.push(Restart);
        }
        let is_alone = (0..MAX_REPLICAS).all(|other| other == who || !state.replicas[other].is_bad);
        if state.bad_disks < self.bounds.bad_disks && is_alone {
            // Until it is registered, a successor's only old disk is the ghost's.
            let is_clone = state.replicas[who].is_successor && state.replicas[who].boot.is_some();
            steps.push(Wipe);
            steps.extend((!is_clone || self.may_clone(state)).then_some(Restore));
            // One that is not registered would stay a bad disk for as long as it ran.
            let is_registered = state.replicas[who].boot.is_none();
            if self.bounds.replacement && is_registered && !state.replicas[GHOST].is_ghost {
                steps.push(Replace { is_clone: false });
                steps.extend(self.may_clone(state).then_some(Replace { is_clone: true }));
            }
        }
        if state.disasters < self.bounds.disasters && is_alone {
            steps.push(if self.bounds.restoration { RestoreRegion } else { Destroy });
        }
    }

    /// `None` if the step changes nothing.
    pub(crate) fn after(
        &self,
        mut state: ModelState,
        who: usize,
        step: ModelStep,
    ) -> Option<ModelState> {
        let (mut me, before) = (state.replicas[who], state.replicas.map(|it| it.sponsored_acks));
        let log_of = |campaign: usize, index| state.campaigns[campaign].log.through(index);
        match step {
            StartCampaign { term } => self.start_campaign(&mut state, &mut me, term),
            Vote { campaign } => {
                me.enter(state.campaigns[campaign].term);
                me.vote = Some(campaign as u8);
                let weight = self.weight_in(&state, &me, state.campaigns[campaign].log);
                me.votes[campaign].give(0, weight);
                if let Some(other) = self.sponsored(&state, who, &me) {
                    state.replicas[other].sponsored_votes |= 1 << campaign;
                }
            }
            Win => state.campaigns[me.runs.unwrap() as usize].won = true,
            Propose | ProposeRegistration | ProposeSuspension { .. } | ProposeReturn { .. } => {
                let Campaign { term, log, .. } = &mut state.campaigns[me.runs.unwrap() as usize];
                state.records += 1;
                log.0[log.len() as usize] = *term << 4 | state.records;
                state.registrations |=
                    u8::from(matches!(step, ProposeRegistration)) << state.records;
                let serial = 1 << state.records;
                match step {
                    ProposeSuspension { member } => state.replicas[member].suspensions |= serial,
                    ProposeReturn { member } => state.replicas[member].returns |= serial,
                    _ => {}
                }
                me = state.replicas[who];
            }
            Take { campaign, index } | TakeWithoutData { campaign, index } => {
                me.log.accept(log_of(campaign, index));
                me.lacks_data = matches!(step, TakeWithoutData { .. });
                self.acknowledge(&state, &mut me, campaign, index);
                if let Some(other) = self.sponsored(&state, who, &me) {
                    let term = me.term as usize - 1;
                    let acked = (state.commit_index[term] + 1..=index).map(|at| 1 << at);
                    state.replicas[other].sponsored_acks[term] |= acked.sum::<u8>();
                }
            }
            AckUnsynced { campaign, index } => self.acknowledge(&state, &mut me, campaign, index),
            ClaimRegistration => self.register(&mut me),
            StandIn { index } => me.stands_in_by = index,
            SayEmpty { campaign } => state.campaigns[campaign].saw_empty = true,
            Replace { is_clone } => {
                state.replicas[GHOST] = ModelReplica { is_ghost: true, ..me };
                me.is_successor = true;
                self.reboot(&mut state, &mut me, if is_clone { Restore } else { Wipe });
            }
            Vouch => me.is_vouched = true,
            Waive { missing } => {
                self.waive(&mut state, who, missing);
                me = state.replicas[who];
            }
            Restart | Wipe if me.is_ghost => {
                let (restarts, bad_disks) = (state.restarts, state.bad_disks);
                self.reboot(&mut state, &mut me, step);
                (state.restarts, state.bad_disks, me.is_bad) = (restarts, bad_disks, false);
            }
            Restart | Wipe | Restore => self.reboot(&mut state, &mut me, step),
            Destroy | RestoreRegion => {
                self.destroy(&mut state, who / self.bounds.lanes, step);
                me = state.replicas[who];
            }
        }
        let has_sponsored = state.replicas.map(|it| it.sponsored_acks) != before;
        if matches!(step, Take { .. }) && me == state.replicas[who] && !has_sponsored {
            return None;
        }
        state.replicas[who] = me;
        self.count(&mut state);
        self.forget(&mut state);
        Some(state)
    }

    fn destroy(&self, state: &mut ModelState, region: usize, fault: ModelStep) {
        let is_copy = matches!(fault, RestoreRegion);
        let bad_disks = state.bad_disks;
        for at in (0..self.bounds.lanes).map(|lane| region * self.bounds.lanes + lane) {
            let mut replica = state.replicas[at];
            self.reboot(state, &mut replica, if is_copy { Restore } else { Wipe });
            replica.is_copy = is_copy && self.bounds.is_declared;
            state.replicas[at] = replica;
        }
        (state.bad_disks, state.disasters) = (bad_disks, state.disasters + 1);
    }

    fn reboot(&self, state: &mut ModelState, me: &mut ModelReplica, fault: ModelStep) {
        me.boot = Some(ModelTime { records: state.records, elections: state.elections });
        (me.runs, me.is_vouched) = (None, false);
        if let Restart = fault {
            state.restarts += 1;
            return;
        }
        state.bad_disks += 1;
        (me.term, me.vote, me.log, me.is_bad) = (1, None, ModelLog::default(), true);
        (me.has_not_joined, me.stands_in_by) = (matches!(fault, Wipe), 0);
    }

    fn start_campaign(&self, state: &mut ModelState, me: &mut ModelReplica, term: u8) {
        state.elections += 1;
        let new = state.elections as usize;
        state.campaigns[new] = Campaign { term, log: me.log, ..Campaign::default() };
        let earlier = (0..new).find(|at| me.campaigned[*at] && state.campaigns[*at].term == term);
        if let Some(earlier) = earlier.filter(|_| self.lacks(VoteNamesBoot)) {
            state.replicas.iter_mut().for_each(|voter| voter.votes[new] = voter.votes[earlier]);
        }
        (me.term, me.vote, me.runs) = (term, Some(state.elections), Some(state.elections));
        me.campaigned[new] = true;
    }

    fn acknowledge(&self, state: &ModelState, me: &mut ModelReplica, campaign: usize, through: u8) {
        let Campaign { term, log, saw_empty, .. } = state.campaigns[campaign];
        me.enter(term);
        me.runs.take_if(|own| *own as usize != campaign);
        for index in state.commit_index[term as usize - 1] + 1..=through {
            // A listener may have the log through here, and no further.
            let weight = match self.weight_in(state, me, log.through(index)) {
                Unregistered if saw_empty && me.is_older_than(campaign) => Registered,
                weight => weight,
            };
            let is_fresh = me.boot.is_none_or(|boot| log.serial(index) > boot.records);
            if (log.term(index) == term || self.lacks(OwnTerm))
                && (is_fresh || weight == Registered || self.lacks(FreshAck))
            {
                me.acks[term as usize - 1].give(index, weight);
            }
        }
    }

    fn register(&self, me: &mut ModelReplica) {
        (me.boot, me.is_bad, me.is_copy) = (None, false, false);
        (me.has_not_joined, me.is_vouched, me.stands_in_by) = (false, false, 0);
        let promoted = match self.without {
            Some(VoteKeepsReplicaState) => &mut me.votes[..],
            Some(AckKeepsReplicaState) => &mut me.acks[..],
            _ => &mut [],
        };
        promoted.iter_mut().for_each(|ack| ack.0 = [ack.0[2], ack.0[2], ack.0[2], ack.0[3]]);
    }

    fn count(&self, state: &mut ModelState) {
        for (term, commit_index) in state.commit_index.into_iter().enumerate() {
            let won = state.winners().find(|(_, won)| won.term as usize == term + 1);
            let log = won.map(|(_, won)| won.log).unwrap_or_default();
            let is_held = |index: &u8| {
                let ack = |holder: usize| state.replicas[holder].acks[term].weight(*index);
                self.holders.is_quorum(|member| {
                    let is_sponsored =
                        state.replicas[member].sponsored_acks[term] >> index & 1 == 1;
                    let said = (member, state.best(member, ack));
                    self.counted_as(
                        state,
                        (term as u8 + 1, log.through(*index)),
                        said,
                        is_sponsored,
                    )
                })
            };
            state.commit_index[term] =
                (commit_index + 1..=state.records).rfind(is_held).unwrap_or(commit_index);
        }
    }

    /// Drops what can no longer matter, so that more states are alike.
    fn forget(&self, state: &mut ModelState) {
        let is_open: [bool; MAX_CAMPAIGNS] = std::array::from_fn(|at| state.is_open(at));
        let needs_past = self.lacks(VoteNamesBoot) || self.lacks(NoRepeatVote);
        for who in state.running(self.bounds) {
            let replica = &mut state.replicas[who];
            for (at, commit_index) in state.commit_index.iter().enumerate() {
                replica.acks[at] = ModelAck(replica.acks[at].0.map(|set| set & !1 << commit_index));
                replica.sponsored_acks[at] &= !1 << commit_index;
                if !is_open[at] && !needs_past {
                    replica.sponsored_votes &= !(1 << at);
                    replica.votes[at] = ModelAck::default();
                }
            }
            if !needs_past {
                let may_vote = state.elections < self.bounds.elections || is_open.contains(&true);
                replica.vote = replica.vote.and(may_vote.then_some(0));
                replica.campaigned = Default::default();
            }
        }
    }

    /// What a replica's vote or ack counts for.
    fn weight(&self, replica: &ModelReplica) -> ReplicaState {
        match (replica.replica_state(), self.without) {
            (Unregistered | Restored, Some(Witness)) => Vouched,
            (Unregistered, Some(OneMore)) | (Empty, Some(EmptyNotCounted)) => Registered,
            (replica_state, _) => replica_state,
        }
    }

    /// The same, to a listener with this log.
    pub(crate) fn weight_in(
        &self,
        state: &ModelState,
        replica: &ModelReplica,
        log: ModelLog,
    ) -> ReplicaState {
        let names_successor = |at| state.is_registration(log, at) || state.is_return(log, at);
        let is_retired = replica.is_ghost
            && match replica.stands_in_by {
                0 => (1..=log.len()).any(|at| state.is_registration(log, at)),
                by => (by + 1..=log.len()).any(names_successor),
            };
        let safeguard = if replica.boot.is_some() { MissedBoot } else { Supersede };
        if is_retired && !self.lacks(safeguard) { Empty } else { self.weight(replica) }
    }

    pub(crate) fn lacks(&self, safeguard: Safeguard) -> bool {
        self.without == Some(safeguard)
    }
}
