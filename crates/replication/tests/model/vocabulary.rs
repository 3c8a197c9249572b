//! What a search is told, and what it reports.

/// How much may happen, starting from a bootstrapped group whose first replica leads term 1.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    pub regions: usize,
    /// Replicas in each region.
    pub lanes: usize,
    pub elections: u8,
    pub terms: u8,
    pub records: u8,
    /// Restarts that keep the disk.
    pub restarts: u8,
    /// Restarts from an old or an empty disk, each after the last has been registered.
    pub bad_disks: u8,
    /// Times that all of a region's disks are emptied, likewise.
    pub disasters: u8,
    /// Whether they may instead be restored from backups.
    pub restoration: bool,
    /// Whether their hosts then know that.
    pub is_declared: bool,
    /// Whether one of the bad disks may be another machine's, while the old machine runs on.
    pub replacement: bool,
    /// Whether the old machine may then be restarted, or emptied.
    pub revival: bool,
    /// Whether an operator may vouch for a restarted replica whose disk is intact, and waive a suspension.
    pub vouching: bool,
    /// Whether a leader may suspend any other member, dead or not.
    pub suspension: bool,
    /// Every history begins with these steps, which count against the bounds.
    pub opening: &'static [(usize, ModelStep)],
}

impl Bounds {
    pub(crate) fn replicas(self) -> usize {
        self.regions * self.lanes
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Safeguard {
    /// A voter takes a fold only with its data.
    Gate,
    /// A record is acknowledged only once it is synced.
    SyncFirst,
    /// An acknowledgement counts only for a record of the term that it is given in.
    OwnTerm,
    /// A quorum that counts an unregistered replica needs one more.
    OneMore,
    /// Votes are counted region by region, and not as a simple majority.
    VotesByRegion,
    /// So are acknowledgements.
    AcksByRegion,
    EmptyNotCounted,
    /// A registration is newer than the boot that it names.
    FreshRegistration,
    CommittedRegistration,
    /// A candidate that asks twice for one term is ignored.
    NoRepeatVote,
    VoteNamesBoot,
    /// Being registered adds no weight to an earlier vote.
    VoteKeepsReplicaState,
    /// Nor to an earlier acknowledgement.
    AckKeepsReplicaState,
    /// An unregistered replica votes only in a campaign that is newer than its boot.
    FreshVote,
    /// And its acknowledgement counts only for a record that is.
    FreshAck,
    /// An empty replica's answer does not show that the other disks are good.
    EmptyProvesNothing,
    /// A replaced machine does not count where the log has its successor's registration.
    Supersede,
    /// Nor does it after a restart, since its disk has missed that boot.
    MissedBoot,
    /// A region that has restarted whole counts only beside every other.
    Witness,
    /// A suspended member counts as unregistered, where the log has its suspension.
    Demotion,
    /// It counts again only once its registration has committed.
    CommittedReturn,
    /// A sponsor knows that the suspension has committed.
    CommittedSuspension,
    /// A sponsor's log has no later registration of the suspended member, even an uncommitted one.
    ReturnEndsSponsorship,
    /// A suspension is waived only once the process of the survivor that is left out has ended.
    StoppedSponsor,
    /// A waiver holds only for later terms.
    FreshWaiver,
    /// An empty replica stands in only by a suspension that has committed.
    CommittedStandIn,
    /// A clone is not started beside its running original while a member is suspended. This one is
    /// the fault model's: the clone is a bad disk, and a silent member is a second.
    NoCloneBesideSuspension,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SafetyViolation {
    /// Two records are committed at one index.
    Forked,
    /// The leader of the last term lacks a record that was committed in an earlier one.
    Lost,
    /// The disks with a committed record and its data are not most of those in most regions, even
    /// with the bad ones.
    Exposed,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum ModelStep {
    StartCampaign {
        term: u8,
    },
    Vote {
        campaign: usize,
    },
    Win,
    Propose,
    /// Proposes a record that names the successor of the replaced machine.
    ProposeRegistration,
    ProposeSuspension {
        member: usize,
    },
    /// Proposes a registration of the suspended member.
    ProposeReturn {
        member: usize,
    },
    /// Takes an append, however old, that ends at `index`.
    Take {
        campaign: usize,
        index: u8,
    },
    TakeWithoutData {
        campaign: usize,
        index: u8,
    },
    AckUnsynced {
        campaign: usize,
        index: u8,
    },
    ClaimRegistration,
    /// An empty or superseded replica takes the suspension of itself at `index` for its last incarnation.
    StandIn {
        index: u8,
    },
    SayEmpty {
        campaign: usize,
    },
    Vouch,
    /// An operator waives the suspension in this replica's log, and tells all but `missing`.
    Waive {
        missing: usize,
    },
    Restart,
    Wipe,
    /// The oldest copy there is. Old appends can then make it any later one.
    Restore,
    /// Wipes its whole region.
    Destroy,
    RestoreRegion,
    /// Another machine starts under its name, with an empty disk or a clone of the oldest copy.
    Replace {
        is_clone: bool,
    },
}
