//! When a replica stands for election.
//!
//! The old leader's neighbours go first, one after the other: they are the best placed. Those that
//! could not do a leader's work go last.
//!
//! Within a region, rivals give way to each other so as not to split the vote. Across regions that
//! takes round trips, and they may not even hear each other. So there each stands in a term of its
//! own, like a ballot in Paxos, and the highest takes the votes of all.
//!
//! A leader's heartbeats come in a steady stream however far away it is, so silence is timed alike
//! at any distance. Whatever waits for an answer also allows for the measured round trip.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::Instant;
use meridian_protocol::timing::{FAILURE_TIMEOUT, HEARTBEAT};
use meridian_protocol::{BootId, Obstacles, ReplicaState};
use raft::StateRole;
use raft::eraftpb::Message as RaftMessage;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg32;

use super::{MemberState, RaftGroup};

pub(super) const TICK: Duration = Duration::from_millis(50);
/// For this long after hearing from a leader, a replica ignores candidates.
const LEADER_LEASE_TICKS: usize = 4;
/// The gap between one candidate and the next.
const STAGGER_TICKS: usize = 3;
/// A replica that reaches no quorum still stands in the end, in case it is wrong about that.
const HOPELESS_TICKS: usize = 60;
/// The longest round trip that is promised. Any further voter is waited for only if it is needed.
const FURTHEST: Duration = Duration::from_secs(2);
const MOST_TICKS: usize = 400;
/// How long a leader that resigned leaves the field to the others.
const ABSTAIN_FOR: Duration = Duration::from_millis(1_500);
/// Timeouts allow for slow syncs, of up to this many ticks.
const SLOWEST_SYNC: u32 = 60;

/// Nobody votes for a candidate whose log ends before its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LogEnd {
    pub term: u64,
    pub index: u64,
}

impl LogEnd {
    /// The sender's, in a request for a vote or an answer to one.
    pub(super) fn of(message: &RaftMessage) -> Self {
        Self { term: message.log_term, index: message.index }
    }
}

/// When a rival has asked for pre-votes, in one campaign.
#[derive(Clone, Copy, Debug)]
struct PreVoteRound {
    term: u64,
    first: Instant,
    last: Instant,
}

#[derive(Debug)]
pub(super) struct ElectionTimer {
    due: Instant,
    random: Pcg32,
    /// The ticks without a leader after which this replica stands.
    timeout: usize,
    /// The leader that `timeout` was chosen for.
    leader: Option<usize>,
    led_at: Instant,
    abstains_until: Instant,
    /// How long its own syncs have taken lately, beyond a tick. The others' may be as slow.
    sync_time: Duration,
    /// It has voted, pre-voted or stood, and leaves that campaign until then to finish.
    awaits_votes_until: Instant,
    /// It has voted, and grants no pre-vote until then, by when the winner will have been heard from.
    pledged_until: Instant,
    /// Its obstacles when it was last a follower, and so when it began to stand.
    stood_with: Obstacles,
    /// The last term for which it left the field to another candidate.
    yielded: u64,
    /// The members that have asked for a pre-vote since it had a leader.
    pre_candidates: BTreeMap<usize, PreVoteRound>,
    /// Those that it has outbid since then. It may be wrong that it can win, so it does that once.
    outbid: BTreeSet<usize>,
}

impl ElectionTimer {
    pub(super) fn config() -> raft::Config {
        raft::Config {
            heartbeat_tick: (HEARTBEAT.as_millis() / TICK.as_millis()) as usize,
            election_tick: LEADER_LEASE_TICKS,
            max_election_tick: MOST_TICKS,
            check_quorum: true,
            pre_vote: true,
            ..raft::Config::default()
        }
    }

    pub(super) fn new(boot: BootId, now: Instant) -> Self {
        let mut random = Pcg32::seed_from_u64(boot.0);
        let timeout = LEADER_LEASE_TICKS + random.random_range(0..4 * STAGGER_TICKS);
        Self {
            due: now,
            random,
            timeout,
            leader: None,
            led_at: now,
            abstains_until: now,
            sync_time: Duration::ZERO,
            awaits_votes_until: now,
            pledged_until: now,
            stood_with: Obstacles::default(),
            yielded: 0,
            pre_candidates: BTreeMap::new(),
            outbid: BTreeSet::new(),
        }
    }

    pub(super) fn due(&self) -> Instant {
        self.due
    }

    pub(super) fn sync_time(&self) -> Duration {
        self.sync_time
    }

    pub(super) fn leaderless_for(&self, now: Instant) -> Duration {
        now - self.led_at
    }
}

impl RaftGroup {
    pub(super) fn step_down_if_unfit(&mut self) {
        if self.node.role() != StateRole::Follower && !self.may_lead() {
            self.node.become_follower();
        }
    }

    pub(super) fn tick_election(&mut self, now: Instant) {
        if now < self.timer.due {
            return;
        }
        self.check_own_fitness(now);
        self.review_leadership(now);
        if self.node.role() == StateRole::Follower {
            self.timer.stood_with = self.fitness().obstacles;
        }
        // After a pause the missed ticks stay missed: the leader's messages are probably waiting.
        self.timer.due = now.next_beat(TICK);
        let leader = self.node.leader();
        self.time_syncs(now);
        let holds_back = now < self.timer.abstains_until.max(self.timer.awaits_votes_until);
        if self.replica_state == ReplicaState::Empty || (holds_back && !self.is_in_leader_lease()) {
            return;
        }
        if self.members.len() == 1 && leader.is_none() && self.may_lead() {
            self.node.campaign();
            return;
        }
        if leader.is_some() {
            self.timer.led_at = now;
        }
        let stood = leader.is_none() && self.node.election_elapsed() == 0;
        if leader != self.timer.leader || stood {
            self.timer.leader = leader;
            self.timer.timeout = LEADER_LEASE_TICKS + 1 + self.election_rank(leader);
        }
        let timeout = self.timer.timeout + self.election_delay();
        self.answer_roll_call(now);
        self.node.tick(timeout.min(MOST_TICKS - 1));
        let elapsed = self.node.election_elapsed();
        // The tick at which the first in line stands is timed to the leader's silence, not to the beat.
        if let Some(leader) = leader.filter(|it| *it != self.me && elapsed == LEADER_LEASE_TICKS) {
            self.timer.due = (self.members[leader].heard_at + FAILURE_TIMEOUT).max(now + TICK / 2);
        }
    }

    /// Whether it leads, or has heard from its leader lately.
    fn is_in_leader_lease(&self) -> bool {
        self.node.leader().is_some() && self.node.election_elapsed() < LEADER_LEASE_TICKS
    }

    /// The ticks that it waits beyond its place in line, as things stand now.
    fn election_delay(&self) -> usize {
        let obstacles = self.fitness().obstacles;
        let for_obstacles = match obstacles {
            Obstacles { lacks_quorum: true, .. } => HOPELESS_TICKS,
            _ if obstacles != Obstacles::default() => self.members.len() * STAGGER_TICKS / 2,
            _ => 0,
        };
        // A campaign that it has voted in needs time, and the nearest voters may not be the ones that
        // carry it. A pre-vote is simply repeated, since late answers count.
        let is_undecided =
            self.node.log_end().term < self.term() && self.node.role() != StateRole::PreCandidate;
        let has_voted = self.node.voted_for().is_some() && is_undecided;
        let for_votes = match self.node.leader() {
            None if has_voted => self.voting_time(),
            _ => Duration::ZERO,
        };
        for_obstacles + for_votes.as_micros().div_ceil(TICK.as_micros()) as usize
    }

    /// How long any candidate may take to hear from its voters.
    fn voting_time(&self) -> Duration {
        let furthest = self.members.iter().filter_map(|member| member.round_trip).max();
        furthest.unwrap_or_default().min(FURTHEST).max(self.round_trip)
    }

    /// How long a candidate takes to gather pre-votes, and to sync its own vote.
    fn campaign_time(&self) -> Duration {
        self.round_trip + 2 * self.timer.sync_time
    }

    /// A vote is sent only once it is synced. With slow disks and fixed timeouts, each campaign
    /// would be overtaken by the next.
    fn time_syncs(&mut self, now: Instant) {
        let waited = self.unsynced.front().map_or(0, |round| round.ticks.min(SLOWEST_SYNC));
        self.unsynced.iter_mut().for_each(|round| round.ticks += 1);
        let (is_leaderless, is_loyal) = (self.node.leader().is_none(), self.is_in_leader_lease());
        let timer = &mut self.timer;
        timer.sync_time = timer.sync_time.saturating_sub(TICK / 10).max(TICK * waited);
        if is_loyal {
            (timer.awaits_votes_until, timer.pledged_until) = (now, now);
            timer.pre_candidates.clear();
            timer.outbid.clear();
        } else if waited > 0 && is_leaderless {
            timer.awaits_votes_until = timer.awaits_votes_until.max(now + 2 * timer.sync_time);
        }
    }

    /// Asks for votes. Across regions it skips terms, and the most if it has no obstacles.
    pub(super) fn stand(&mut self, now: Instant) {
        let is_fit = self.fitness().obstacles == Obstacles::default();
        let rank = (1 + usize::from(is_fit)) * self.members.len() - 1 - self.me;
        self.node.request_votes(if self.wide_area { rank as u64 } else { 0 });
        self.pledge(now);
    }

    pub(super) fn on_vote_request(&mut self, now: Instant, rival: usize, request: RaftMessage) {
        // Either this is a copy, or the candidate has forgotten a term that it may have won. Leading
        // that again, it could put other records at the same indexes.
        let wanted = (request.term, Some(rival));
        if wanted == (self.term(), self.node.voted_for()) {
            return;
        }
        let outbids = self.should_outbid(rival, &request) && self.timer.outbid.insert(rival);
        self.node.step(request);
        if outbids {
            self.stand(now);
        } else if wanted == (self.term(), self.node.voted_for()) {
            self.pledge(now);
        }
    }

    /// Whether a rival with a shorter log is about to end its campaign. That one may well lose, and
    /// has deposed any leader already, so another pre-vote would only waste a round trip.
    /// Without a first pre-vote it has no reason to think that it would do better than the rival.
    fn should_outbid(&self, rival: usize, request: &RaftMessage) -> bool {
        let mine = self.fitness().obstacles;
        self.wide_area
            && self.node.role() == StateRole::Candidate
            && request.term > self.term()
            && LogEnd::of(request) < self.node.log_end()
            && !mine.lacks_quorum
            && mine <= self.members[rival].fitness.obstacles
    }

    /// A pre-vote that it granted before the winner was heard from would let a rival depose that one.
    /// Within a region that is soon put right, and it would cost more to hold up a second try.
    fn pledge(&mut self, now: Instant) {
        if self.wide_area {
            self.timer.pledged_until = now + self.voting_time() + 2 * self.timer.sync_time + TICK;
        }
    }

    /// Answers a request for a pre-vote. A rival is deferred to for as long as it needs to win. One
    /// that cannot would otherwise keep everybody else from standing.
    pub(super) fn on_pre_vote(&mut self, now: Instant, rival: usize, request: RaftMessage) {
        let turn = FAILURE_TIMEOUT + self.campaign_time();
        // A rival may have withdrawn for the obstacles that this one stood with, so it goes by those.
        let mut mine = self.fitness().obstacles;
        if self.node.role() == StateRole::PreCandidate && !mine.lacks_quorum {
            mine = mine.min(self.timer.stood_with);
        }
        let theirs = self.members[rival].fitness.obstacles.cmp(&mine);
        self.members[rival].log_end = LogEnd::of(&request);
        if now < self.timer.pledged_until && request.term > self.term() {
            return;
        }
        let has_my_log = self.members[rival].log_end >= self.node.log_end();
        let would_support = theirs.is_le() && has_my_log;
        let fresh = PreVoteRound { term: request.term, first: now, last: now };
        let canvass = self.timer.pre_candidates.entry(rival).or_insert(fresh);
        // After so long a silence it had withdrawn, and this is another campaign. If neither of two
        // candidates deferred to the other, they would split the vote. But if one has the better log
        // and the other fewer obstacles, they would take turns for ever.
        if canvass.term != request.term || (would_support && now - canvass.last > turn) {
            *canvass = fresh;
        }
        canvass.last = now;
        let has_had_its_turn = now - canvass.first > turn;
        match theirs {
            _ if has_had_its_turn || request.term <= self.term() => self.node.step(request),
            // It will ask again, should nobody fitter be able to win.
            Ordering::Greater => {}
            Ordering::Less if !has_my_log => self.node.step(request),
            Ordering::Less => {
                self.node.step(request);
                self.withdraw();
                self.timer.awaits_votes_until = now + self.campaign_time();
            }
            Ordering::Equal if self.wide_area => self.node.step(request),
            Ordering::Equal => {
                self.give_way(now, rival, &request);
                self.node.step(request);
                self.await_candidate(now);
            }
        }
    }

    /// For a candidate that has a quorum of votes or pre-votes. If its obstacles have grown since it
    /// stood, they were given on stale news, and it asks a fitter voter to stand in its place. To
    /// lead and then hand over would take round trips more. Returns whether it did.
    ///
    /// Should that voter lose, this one stands again with its obstacles known, and keeps its win.
    pub(super) fn stand_aside(&mut self, now: Instant) -> bool {
        let mine = self.fitness().obstacles;
        // An early voter, such as a neighbour, may since have met the same obstacles.
        let is_fitter = |member: &MemberState| {
            let theirs = member.fitness.obstacles;
            // With a shorter log it would not have this replica's vote.
            let is_level = |grant| LogEnd::of(grant) >= self.node.log_end();
            matches!(&member.grant, Some((grant, ReplicaState::Registered)) if is_level(grant))
                && now - member.heard_at <= FAILURE_TIMEOUT
                && theirs < mine
                && !theirs.lacks_quorum
        };
        let fitter = self.members.iter().enumerate().filter(|(_, member)| is_fitter(member));
        let fittest = fitter.min_by_key(|(_, member)| member.fitness);
        let Some((to, _)) = fittest.filter(|_| mine > self.timer.stood_with) else { return false };
        self.node.send_timeout_now(to, self.committed.0);
        self.members.iter_mut().for_each(|member| member.grant = None);
        self.step_down(now);
        true
    }

    /// Leaves the field to the others, for as long as one of them needs to be heard from.
    pub(super) fn step_down(&mut self, now: Instant) {
        self.node.become_follower();
        self.timer.abstains_until = now + 2 * self.round_trip + ABSTAIN_FOR;
    }

    pub(super) fn withdraw(&mut self) {
        if self.node.role() == StateRole::PreCandidate {
            self.node.become_follower();
        }
    }

    /// If it has just granted a pre-vote. The candidate is silent until its own vote is synced, and
    /// all who stood meanwhile would vote for themselves.
    fn await_candidate(&mut self, now: Instant) {
        if self.node.just_granted_pre_vote() {
            self.timer.awaits_votes_until = now + self.campaign_time();
        }
    }

    /// Two that stand within a round trip of each other would both pass the pre-vote, and then
    /// split the vote. So the one with the worse log, or else the later place, withdraws. So does
    /// one that the other cannot hear.
    fn give_way(&mut self, now: Instant, rival: usize, request: &RaftMessage) {
        let comes_first = rival < self.me || self.members[rival].round_trip.is_none();
        if (LogEnd::of(request), comes_first) > (self.node.log_end(), false) {
            self.withdraw();
        }
        // The rival asks for votes only once it has synced its own, and may not need this one's.
        let timer = &mut self.timer;
        if self.node.leader().is_none() && request.term > self.node.term().max(timer.yielded) {
            timer.yielded = request.term;
            timer.awaits_votes_until = timer.awaits_votes_until.max(now + 2 * timer.sync_time);
        }
    }

    /// How many ticks after the first candidate this replica stands, should `leader` fall silent.
    fn election_rank(&mut self, leader: Option<usize>) -> usize {
        let spread = self.members.len() * STAGGER_TICKS / 2 + 1;
        let Some(leader) = leader else { return self.timer.random.random_range(0..=spread) };
        let home = self.members[leader].peer.region();
        let neighbours = (0..self.members.len())
            .filter(|member| *member != leader && self.members[*member].peer.region() == home);
        match neighbours.clone().position(|member| member == self.me) {
            Some(turn) => turn * STAGGER_TICKS,
            None => neighbours.count() * STAGGER_TICKS + self.timer.random.random_range(0..spread),
        }
    }
}
