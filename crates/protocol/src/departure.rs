//! Why a Raft group's leader stopped leading. It is only for a node's log and metrics.

use meridian_model::Peer;

use crate::Advantage;
use crate::disk::TapeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaderDeparture {
    /// The tape that the group decides.
    pub tape: TapeId,
    /// The term in which it led.
    pub term: u64,
    pub reason: DepartureReason,
    /// The successor that it asked to take over, or else the member that told it of a higher term.
    pub peer: Option<Peer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DepartureReason {
    /// It handed over to a member that looked fitter.
    Fitter(Advantage),
    /// It was told to hand over, as when its node stops or its role moves.
    Asked,
    /// The others began an election without being asked, usually because they did not hear it.
    HigherTerm,
    /// It did not hear a quorum.
    LostQuorum,
    /// Its records did not commit, though it may have heard a quorum.
    Stalled,
    /// It learned that its own log may be old or forked.
    SuspectLog,
    /// A member's suspension was waived, which ends the term.
    Waiver,
}

impl DepartureReason {
    /// Its name in logs and metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Fitter(Advantage::FewerObstacles) => "handover_for_obstacles",
            Self::Fitter(Advantage::LessLatency) => "handover_for_latency",
            Self::Fitter(Advantage::FewerStalls) => "handover_for_stalls",
            Self::Asked => "handover_on_request",
            Self::HigherTerm => "higher_term",
            Self::LostQuorum => "lost_quorum",
            Self::Stalled => "stalled",
            Self::SuspectLog => "suspect_log",
            Self::Waiver => "waiver",
        }
    }
}
