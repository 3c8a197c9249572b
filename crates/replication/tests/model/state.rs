//! All that there is to know about the modelled group at one moment.

use std::hash::Hash;

use meridian_protocol::ReplicaState::{self, Empty, Registered, Restored, Unregistered, Vouched};

use super::vocabulary::Bounds;

pub(crate) const MAX_REPLICAS: usize = 9;
/// Its place comes after those of the members.
pub(crate) const GHOST: usize = MAX_REPLICAS;
pub(crate) const MAX_RECORDS: usize = 4;
/// And so the most terms.
pub(crate) const MAX_CAMPAIGNS: usize = 4;

/// A record is its term, and then its place in the order of all proposals. Zero is no record.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ModelLog(pub [u8; MAX_RECORDS]);

impl ModelLog {
    pub(crate) fn len(self) -> u8 {
        self.0.iter().take_while(|record| **record != 0).count() as u8
    }

    pub(crate) fn term(self, index: u8) -> u8 {
        index.checked_sub(1).map_or(0, |at| self.0[at as usize] >> 4)
    }

    pub(crate) fn serial(self, index: u8) -> u8 {
        self.0[index as usize - 1] & 15
    }

    pub(crate) fn through(mut self, index: u8) -> Self {
        self.0[index as usize..].fill(0);
        self
    }

    pub(crate) fn starts_with(self, other: Self) -> bool {
        self.through(other.len()) == other
    }

    pub(crate) fn rank(self) -> (u8, u8) {
        (self.term(self.len()), self.len())
    }

    /// Like Raft, it takes two records of one index and one term to be the same.
    pub(crate) fn accept(&mut self, sent: Self) {
        if let Some(index) = (1..=sent.len()).find(|index| self.term(*index) != sent.term(*index)) {
            let from = index as usize - 1;
            self.0[from..].copy_from_slice(&sent.0[from..]);
        }
    }
}

/// Four sets of indexes: those that a replica acked in each of these states, or in a better one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ModelAck(pub [u8; 4]);

impl ModelAck {
    const REPLICA_STATES: [ReplicaState; 4] = [Registered, Vouched, Unregistered, Restored];

    pub(crate) fn give(&mut self, index: u8, replica_state: ReplicaState) {
        let best =
            Self::REPLICA_STATES.iter().position(|it| *it == replica_state).unwrap_or(self.0.len());
        self.0[best..].iter_mut().for_each(|set| *set |= 1 << index);
    }

    pub(crate) fn weight(self, index: u8) -> ReplicaState {
        let best = self.0.iter().position(|set| set >> index & 1 == 1);
        best.map_or(Empty, |best| Self::REPLICA_STATES[best])
    }
}

/// How many records and elections there had been.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ModelTime {
    pub records: u8,
    pub elections: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ModelReplica {
    // On its disk.
    pub term: u8,
    /// The campaign that has its vote in `term`.
    pub vote: Option<u8>,
    pub log: ModelLog,
    pub lacks_data: bool,
    pub has_not_joined: bool,
    pub is_copy: bool,
    /// The index of the suspension by which it stands in, or zero.
    pub stands_in_by: u8,
    // In its memory.
    /// When it started, until it is registered.
    pub boot: Option<ModelTime>,
    pub is_vouched: bool,
    pub runs: Option<u8>,
    // Known only to the model.
    pub is_bad: bool,
    /// The ghost is this member's old machine.
    pub is_successor: bool,
    pub is_ghost: bool,
    /// For each campaign.
    pub campaigned: [bool; MAX_CAMPAIGNS],
    pub votes: [ModelAck; MAX_CAMPAIGNS],
    /// For each term.
    pub acks: [ModelAck; MAX_CAMPAIGNS],
    /// The records that suspend it, and that register it after that, as sets of serial numbers.
    pub suspensions: u8,
    pub returns: u8,
    /// The suspensions of others by which it sponsors nobody, likewise.
    pub disowned: u8,
    /// The set of campaigns in which a sponsor of it has voted.
    pub sponsored_votes: u8,
    /// For each term, the set of indexes that a sponsor of it has acked.
    pub sponsored_acks: [u8; MAX_CAMPAIGNS],
}

impl ModelReplica {
    pub(crate) fn replica_state(&self) -> ReplicaState {
        match self.boot {
            None => Registered,
            Some(_) if self.has_not_joined && self.stands_in_by > 0 => Restored,
            Some(_) if self.has_not_joined => Empty,
            Some(_) if self.is_vouched => Vouched,
            Some(_) if self.is_copy => Restored,
            Some(_) => Unregistered,
        }
    }

    /// Whether it is registered, or started before this campaign did.
    pub(crate) fn is_older_than(&self, campaign: usize) -> bool {
        self.boot.is_none_or(|boot| campaign > boot.elections as usize)
    }

    pub(crate) fn enter(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.vote, self.runs) = (term, None, None);
        }
    }
}

/// One boot's campaign for one term, and then its leadership.
#[derive(Clone, Copy, Default, Hash)]
pub(crate) struct Campaign {
    pub term: u8,
    pub log: ModelLog,
    pub won: bool,
    /// An empty replica has answered it.
    pub saw_empty: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ModelState {
    pub replicas: [ModelReplica; MAX_REPLICAS + 1],
    pub campaigns: [Campaign; MAX_CAMPAIGNS],
    /// For each term, the index that a quorum has acknowledged.
    pub commit_index: [u8; MAX_CAMPAIGNS],
    pub elections: u8,
    pub records: u8,
    pub restarts: u8,
    pub bad_disks: u8,
    pub disasters: u8,
    /// The records that name the ghost's successor, as a set of their serial numbers.
    pub registrations: u8,
    /// The suspension that has been waived, likewise, and the last term in which it still binds.
    pub waived: (u8, u8),
}

impl ModelState {
    pub(crate) fn bootstrapped() -> Self {
        let mut state = Self::default();
        state.campaigns[0] = Campaign { term: 1, won: true, ..Campaign::default() };
        state.replicas.fill(ModelReplica { term: 1, ..ModelReplica::default() });
        (state.replicas[0].runs, state.replicas[0].campaigned[0]) = (Some(0), true);
        state
    }

    /// The same for states that differ only in which region, or which of its replicas, is which.
    pub(crate) fn canonical(&mut self, bounds: Bounds) -> impl Hash {
        let ghost = self.replicas[GHOST];
        let mut regions: Vec<_> =
            self.replicas[..bounds.replicas()].chunks_mut(bounds.lanes).collect();
        regions.iter_mut().for_each(|region| region.sort_unstable());
        regions.sort_unstable();
        let counts = [self.elections, self.records, self.restarts, self.bad_disks, self.disasters];
        let Self { campaigns, commit_index, registrations, waived, .. } = *self;
        (regions, campaigns, commit_index, counts, ghost, registrations, waived)
    }

    /// Those that can take a step.
    pub(crate) fn running(&self, bounds: Bounds) -> impl Iterator<Item = usize> + use<> {
        (0..bounds.replicas()).chain(self.replicas[GHOST].is_ghost.then_some(GHOST))
    }

    /// The best vote or ack that any process has given as this member.
    pub(crate) fn best(&self, member: usize, said: impl Fn(usize) -> ReplicaState) -> ReplicaState {
        let ghost = if self.replicas[member].is_successor { said(GHOST) } else { Empty };
        match (ghost, said(member)) {
            (Empty, own) | (_, own @ Registered) => own,
            _ => ghost,
        }
    }

    pub(crate) fn is_registration(&self, log: ModelLog, index: u8) -> bool {
        self.registrations >> log.serial(index) & 1 == 1
    }

    /// Whether that record ends a suspension of the ghost's member.
    pub(crate) fn is_return(&self, log: ModelLog, index: u8) -> bool {
        self.replicas.iter().any(|it| it.is_successor && it.returns >> log.serial(index) & 1 == 1)
    }

    pub(crate) fn winners(&self) -> impl Iterator<Item = (usize, &Campaign)> + Clone {
        self.campaigns.iter().enumerate().filter(|(_, campaign)| campaign.won)
    }

    pub(crate) fn is_open(&self, campaign: usize) -> bool {
        !self.campaigns[campaign].won
            && self.replicas.iter().any(|r| r.runs == Some(campaign as u8))
    }

    /// What each leader has committed, with its term.
    pub(crate) fn committed(&self) -> impl Iterator<Item = (u8, ModelLog)> + Clone {
        let commit_index = |term: u8| self.commit_index[term as usize - 1];
        let winners = self.winners().map(|(_, won)| won);
        let reached = winners.filter(move |won| won.log.len() >= commit_index(won.term));
        reached.map(move |won| (won.term, won.log.through(commit_index(won.term))))
    }
}
