//! A group, cut down to what its safety rests on. Wherever it differs from the real one, it allows
//! more.
//!
//! There is no network. What a replica has said stays said, whatever becomes of the replica, and
//! can be heard at any later time or never. So a record counts as committed as soon as the
//! luckiest listener could think so, whether or not that is the leader. A replica syncs before it
//! speaks, so its lost writes are messages that never came; only a leader sends ahead of its disk.
//!
//! A replaced machine goes on as the [`GHOST`], which everybody can hear beside its successor.

use meridian_model::{Lane, Peer, Region};
use meridian_protocol::Standing::{self, Blank, Restored, Unvouched, Vouched};
use meridian_replication::Electorate;

use crate::state::{
    Campaign, GHOST, Log, MOST_CAMPAIGNS, MOST_REPLICAS, Moment, Replica, State, Word,
};
use crate::vocabulary::{Bounds, Breach, Safeguard, Step};

pub(crate) struct Rules {
    pub bounds: Bounds,
    without: Option<Safeguard>,
    voters: Electorate,
    holders: Electorate,
}

impl Rules {
    pub(crate) fn new(bounds: Bounds, without: Option<Safeguard>) -> Self {
        let electorate = |by_region| {
            let lanes = if without == Some(by_region) { bounds.replicas() } else { bounds.lanes };
            let hub = |at| Peer::Hub {
                region: Region((at / lanes) as u8),
                lane: Lane((at % lanes) as u8),
            };
            Electorate::of((0..bounds.replicas()).map(|at| (at, hub(at))))
        };
        let [voters, holders] = [Safeguard::VotesByRegion, Safeguard::AcksByRegion].map(electorate);
        Self { bounds, without, voters, holders }
    }

    pub(crate) fn breaks(&self, state: &State, breach: Breach) -> bool {
        let Bounds { regions, lanes, .. } = self.bounds;
        state.committed().any(|(term, log)| match breach {
            Breach::Forked => state
                .committed()
                .any(|(_, other)| !other.starts_with(log) && !log.starts_with(other)),
            Breach::Lost => {
                let last = state.reigns().map(|(_, reign)| reign).max_by_key(|reign| reign.term);
                last.is_some_and(|last| last.term > term && !last.log.starts_with(log))
            }
            Breach::Exposed => {
                let counts = |r: &&Replica| r.is_bad || (r.log.starts_with(log) && !r.lacks_data);
                let has_most =
                    |region: &&[Replica]| region.iter().filter(counts).count() > lanes / 2;
                let safe = state.replicas.chunks(lanes).take(regions).filter(has_most);
                log.len() > 0 && safe.count() <= regions / 2
            }
        })
    }

    /// Who can do what next. Winning, or being vouched for, rules nothing out, so neither waits.
    pub(crate) fn steps(&self, state: &State) -> Vec<(usize, Step)> {
        let (mut all, mut steps) = (Vec::new(), Vec::new());
        for who in state.running(self.bounds) {
            let me = &state.replicas[who];
            self.elections(state, who, &mut steps);
            self.appends(state, me, &mut steps);
            self.recoveries(state, me, &mut steps);
            self.faults(state, who, &mut steps);
            for step in steps.drain(..) {
                if let (Step::Win, _) | (Step::ClaimVoucher, Unvouched | Restored) =
                    (step, me.standing())
                {
                    return vec![(who, step)];
                }
                all.push((who, step));
            }
        }
        all
    }

    fn elections(&self, state: &State, who: usize, steps: &mut Vec<Step>) {
        let me = &state.replicas[who];
        if self.weight(me) == Blank {
            return;
        }
        if state.elections < self.bounds.elections {
            // It may have been pushed to a later term by campaigns that came to nothing.
            let last = state.campaigns.iter().map(|campaign| campaign.term).max().unwrap_or(0);
            steps.extend(
                (me.term + 1..=self.bounds.terms.min(last + 1)).map(|term| Step::Stand { term }),
            );
        }
        for at in (0..MOST_CAMPAIGNS).filter(|at| state.is_open(*at)) {
            let Campaign { term, log, saw_blank, .. } = state.campaigns[at];
            let by_same =
                |vote: u8| state.replicas.iter().any(|r| r.stood[at] && r.stood[vote as usize]);
            let may_repeat = |vote| self.lacks(Safeguard::NoRepeatVote) && by_same(vote);
            let is_free = term > me.term || (term == me.term && me.vote.is_none_or(may_repeat));
            let is_fresh = me.is_older_than(at) || self.lacks(Safeguard::FreshVote);
            if is_free && is_fresh && me.runs != Some(at as u8) && log.rank() >= me.log.rank() {
                steps.push(Step::Vote { campaign: at });
            }
            let cast = |voter: usize| match state.replicas[voter].votes[at].weight(0) {
                _ if voter == who => self.weight_in(state, me, log),
                weight => weight,
            };
            let vote = |member| match state.word(member, cast) {
                Unvouched if saw_blank => Vouched,
                weight => weight,
            };
            if me.runs == Some(at as u8) && self.voters.is_quorum(vote) {
                steps.push(Step::Win);
            }
        }
    }

    fn appends(&self, state: &State, me: &Replica, steps: &mut Vec<Step>) {
        for (campaign, reign) in state.reigns().filter(|(_, reign)| reign.term >= me.term) {
            if me.runs == Some(campaign as u8) && state.records < self.bounds.records {
                steps.push(Step::Propose);
                let awaits = |r: &Replica| r.is_successor && r.boot.is_some();
                if !me.is_ghost && state.replicas.iter().any(awaits) {
                    steps.push(Step::ProposeVoucher);
                }
            }
            for index in 1..=reign.log.len() {
                steps.push(Step::Take { campaign, index });
                match self.without {
                    Some(Safeguard::Gate) => steps.push(Step::TakeWithoutData { campaign, index }),
                    Some(Safeguard::SyncFirst) => steps.push(Step::AckUnsynced { campaign, index }),
                    _ => {}
                }
            }
        }
    }

    /// Any record that is newer than a boot will do as its voucher, unless there is a ghost to retire.
    fn recoveries(&self, state: &State, me: &Replica, steps: &mut Vec<Step>) {
        let Some(boot) = me.boot else { return };
        let vouches = |index| {
            let is_fresh = me.log.serial(index) > boot.records;
            let is_committed =
                state.committed().any(|(_, log)| log.starts_with(me.log.through(index)));
            (is_fresh || self.lacks(Safeguard::FreshVoucher))
                && (!me.is_successor || state.is_voucher(me.log, index))
                && (is_committed || self.lacks(Safeguard::CommittedVoucher))
        };
        if (1..=me.log.len()).any(vouches) {
            steps.push(Step::ClaimVoucher);
        }
        for campaign in (1..=state.elections as usize).filter(|at| !state.campaigns[*at].saw_blank)
        {
            if state.was_wiped || (me.standing() == Blank && me.is_older_than(campaign)) {
                steps.push(Step::SayBlank { campaign });
            }
        }
    }

    fn faults(&self, state: &State, who: usize, steps: &mut Vec<Step>) {
        if who == GHOST {
            return;
        }
        if state.restarts < self.bounds.restarts {
            steps.push(Step::Restart);
        }
        let is_alone =
            (0..MOST_REPLICAS).all(|other| other == who || !state.replicas[other].is_bad);
        if state.bad_disks < self.bounds.bad_disks && is_alone {
            steps.extend([Step::Wipe, Step::Restore]);
            // One that is not vouched for would stay a bad disk for as long as it ran.
            let is_vouched = state.replicas[who].boot.is_none();
            if self.bounds.replacement && is_vouched && !state.replicas[GHOST].is_ghost {
                steps.extend([false, true].map(|is_clone| Step::Replace { is_clone }));
            }
        }
        if state.disasters < self.bounds.disasters && is_alone {
            steps.push(if self.bounds.restoration { Step::RestoreRegion } else { Step::Destroy });
        }
    }

    /// `None` if the step changes nothing.
    pub(crate) fn after(&self, mut state: State, who: usize, step: Step) -> Option<State> {
        let mut me = state.replicas[who];
        let log_of = |campaign: usize, index| state.campaigns[campaign].log.through(index);
        match step {
            Step::Stand { term } => self.stand(&mut state, &mut me, term),
            Step::Vote { campaign } => {
                me.enter(state.campaigns[campaign].term);
                me.vote = Some(campaign as u8);
                let weight = self.weight_in(&state, &me, state.campaigns[campaign].log);
                me.votes[campaign].give(0, weight);
            }
            Step::Win => state.campaigns[me.runs.unwrap() as usize].won = true,
            Step::Propose | Step::ProposeVoucher => {
                let Campaign { term, log, .. } = &mut state.campaigns[me.runs.unwrap() as usize];
                state.records += 1;
                log.0[log.len() as usize] = *term << 4 | state.records;
                state.vouchers |= u8::from(matches!(step, Step::ProposeVoucher)) << state.records;
            }
            Step::Take { campaign, index } | Step::TakeWithoutData { campaign, index } => {
                me.log.accept(log_of(campaign, index));
                me.lacks_data = matches!(step, Step::TakeWithoutData { .. });
                self.acknowledge(&state, &mut me, campaign, index);
            }
            Step::AckUnsynced { campaign, index } => {
                self.acknowledge(&state, &mut me, campaign, index)
            }
            Step::ClaimVoucher => self.vouch(&mut me),
            Step::SayBlank { campaign } => state.campaigns[campaign].saw_blank = true,
            Step::Replace { is_clone } => {
                state.replicas[GHOST] = Replica { is_ghost: true, ..me };
                me.is_successor = true;
                self.reboot(&mut state, &mut me, if is_clone { Step::Restore } else { Step::Wipe });
            }
            Step::Restart | Step::Wipe | Step::Restore => self.reboot(&mut state, &mut me, step),
            Step::Destroy | Step::RestoreRegion => {
                self.destroy(&mut state, who / self.bounds.lanes, step);
                me = state.replicas[who];
            }
        }
        if matches!(step, Step::Take { .. }) && me == state.replicas[who] {
            return None;
        }
        state.replicas[who] = me;
        self.count(&mut state);
        self.forget(&mut state);
        Some(state)
    }

    fn destroy(&self, state: &mut State, region: usize, fault: Step) {
        let is_copy = matches!(fault, Step::RestoreRegion);
        let bad_disks = state.bad_disks;
        for at in (0..self.bounds.lanes).map(|lane| region * self.bounds.lanes + lane) {
            let mut replica = state.replicas[at];
            self.reboot(state, &mut replica, if is_copy { Step::Restore } else { Step::Wipe });
            replica.is_copy = is_copy && !self.lacks(Safeguard::OneRestored);
            state.replicas[at] = replica;
        }
        (state.bad_disks, state.disasters) = (bad_disks, state.disasters + 1);
    }

    fn reboot(&self, state: &mut State, me: &mut Replica, fault: Step) {
        me.boot = Some(Moment { records: state.records, elections: state.elections });
        me.runs = None;
        if let Step::Restart = fault {
            state.restarts += 1;
            return;
        }
        state.bad_disks += 1;
        (me.term, me.vote, me.log, me.is_bad) = (1, None, Log::default(), true);
        me.unenrolled = matches!(fault, Step::Wipe);
        state.was_wiped |= me.unenrolled && self.lacks(Safeguard::BlankNamesCampaign);
    }

    fn stand(&self, state: &mut State, me: &mut Replica, term: u8) {
        state.elections += 1;
        let new = state.elections as usize;
        state.campaigns[new] = Campaign { term, log: me.log, ..Campaign::default() };
        let earlier = (0..new).find(|at| me.stood[*at] && state.campaigns[*at].term == term);
        if let Some(earlier) = earlier.filter(|_| self.lacks(Safeguard::VoteNamesBoot)) {
            state.replicas.iter_mut().for_each(|voter| voter.votes[new] = voter.votes[earlier]);
        }
        (me.term, me.vote, me.runs) = (term, Some(state.elections), Some(state.elections));
        me.stood[new] = true;
    }

    fn acknowledge(&self, state: &State, me: &mut Replica, campaign: usize, through: u8) {
        let Campaign { term, log, saw_blank, .. } = state.campaigns[campaign];
        me.enter(term);
        me.runs.take_if(|own| *own as usize != campaign);
        for index in state.decided[term as usize - 1] + 1..=through {
            // A listener may have the log through here, and no further.
            let weight = match self.weight_in(state, me, log.through(index)) {
                Unvouched if saw_blank && me.is_older_than(campaign) => Vouched,
                weight => weight,
            };
            let is_fresh = me.boot.is_none_or(|boot| log.serial(index) > boot.records);
            if (log.term(index) == term || self.lacks(Safeguard::OwnTerm))
                && (is_fresh || weight == Vouched || self.lacks(Safeguard::FreshAck))
            {
                me.acks[term as usize - 1].give(index, weight);
            }
        }
    }

    fn vouch(&self, me: &mut Replica) {
        (me.boot, me.is_bad, me.is_copy) = (None, false, false);
        me.unenrolled &= self.lacks(Safeguard::EnrolFirst);
        let promoted = match self.without {
            Some(Safeguard::VoteKeepsStanding) => &mut me.votes[..],
            Some(Safeguard::AckKeepsStanding) => &mut me.acks[..],
            _ => &mut [],
        };
        promoted.iter_mut().for_each(|word| word.0[0] = word.0[1]);
    }

    fn count(&self, state: &mut State) {
        for (term, decided) in state.decided.into_iter().enumerate() {
            let is_held = |index: &u8| {
                let ack = |holder: usize| state.replicas[holder].acks[term].weight(*index);
                self.holders.is_quorum(|member| state.word(member, ack))
            };
            state.decided[term] = (decided + 1..=state.records).rfind(is_held).unwrap_or(decided);
        }
    }

    /// Drops what can no longer matter, so that more states are alike.
    fn forget(&self, state: &mut State) {
        let is_open: [bool; MOST_CAMPAIGNS] = std::array::from_fn(|at| state.is_open(at));
        let needs_past =
            self.lacks(Safeguard::VoteNamesBoot) || self.lacks(Safeguard::NoRepeatVote);
        for who in state.running(self.bounds) {
            let replica = &mut state.replicas[who];
            for (at, decided) in state.decided.iter().enumerate() {
                replica.acks[at] = Word(replica.acks[at].0.map(|set| set & !1 << decided));
                if !is_open[at] && !needs_past {
                    replica.votes[at] = Word::default();
                }
            }
            if !needs_past {
                let may_vote = state.elections < self.bounds.elections || is_open.contains(&true);
                replica.vote = replica.vote.and(may_vote.then_some(0));
                replica.stood = Default::default();
            }
        }
    }

    /// What a replica's word counts for.
    fn weight(&self, replica: &Replica) -> Standing {
        match (replica.standing(), self.without) {
            (Unvouched, Some(Safeguard::OneMore)) | (Blank, Some(Safeguard::BlankHasNoSay)) => {
                Vouched
            }
            (standing, _) => standing,
        }
    }

    /// The same, to a listener with this log.
    fn weight_in(&self, state: &State, replica: &Replica, log: Log) -> Standing {
        let is_retired = replica.is_ghost && (1..=log.len()).any(|at| state.is_voucher(log, at));
        if is_retired && !self.lacks(Safeguard::Supersede) { Blank } else { self.weight(replica) }
    }

    fn lacks(&self, safeguard: Safeguard) -> bool {
        self.without == Some(safeguard)
    }
}
