//! The contract between a role and its host.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::cluster::Amendment;
use meridian_model::{
    Cluster, Date, Epoch, FoldNumber, Index, Instant, Lane, LogId, LogTime, Origin, Peer, Position,
};
use serde::{Deserialize, Serialize};

use crate::disk::{DiskChange, SyncId};
use crate::hop::Hop;
use crate::status::Status;
use crate::{LeaderDeparture, Message};

/// A deterministic state machine with no IO.
///
/// The host gives a role all the inputs that are waiting, and then one [`Input::Tick`]; and another
/// `Tick` whenever [`Role::wake_at`] comes. Roles gather work as inputs arrive and act on the
/// `Tick`, so batches grow with the load, and add no delay when there is none.
pub trait Role {
    fn step(&mut self, now: Instant, input: Input, effects: &mut Vec<Effect>);

    /// When the next `Tick` is due if nothing arrives first. Valid after a `Tick`.
    fn wake_at(&self) -> Instant;

    fn status(&self, now: Instant) -> Status;

    /// The host says how long the role's thread has had work in all, at least once a heartbeat. That
    /// includes its other roles, and any wait for a core.
    fn note_busy(&mut self, _now: Instant, _total: Duration) {}

    /// The founding that its state is from, once it has any. The host sends this with each of the
    /// role's messages.
    fn log(&self) -> Option<LogId> {
        None
    }

    /// Whether the host may deliver a message whose sender had this [`Role::log`]. A disk from an
    /// earlier founding would otherwise win elections with its later terms, and overwrite the log.
    fn hears(&self, log: Option<LogId>, message: &Message) -> bool {
        use Message::{LogMark, MarkChecked, Progress, Subscribe};
        // These let each side find out which founding most of the cluster is in.
        matches!(message, LogMark { .. } | MarkChecked(..) | Subscribe(_) | Progress(_))
            || !LogId::conflict(self.log(), log)
    }
}

#[derive(Debug)]
pub enum Input {
    /// The host guarantees that `from` is in the cluster file. It has not validated `message`.
    Message {
        from: Peer,
        message: Message,
    },
    /// A connection that carried this peer's messages has ended, most likely with its process. Take
    /// it to be silent until it is heard again, without waiting for a timeout. This is only a hint:
    /// the peer may be alive, and none comes for a machine that freezes or loses power.
    Disconnected(Peer),
    /// The write that asked for this sync, and every write before it, is durable.
    Synced(SyncId),
    Admin(AdminCommand),
    /// Whether the disk is now so nearly full that the role should add as little as it can.
    LowOnDisk(bool),
    /// The machine's date, which a hub or a gateway is given before each `Tick`.
    Date(Date),
    DateStepped(DateStep),
    /// The node has taken up this configuration. It may have skipped some versions.
    Configured(Arc<Cluster>),
    /// The last configuration is known to have every change that the log made until this time, and may
    /// lack any later one. A role that is never told so takes its configuration to be fixed.
    ConfirmedThrough(LogTime),
    /// The merger's leader commits this, if it keeps the rules. Any other role ignores it.
    Amend(Amendment),
    Tick,
}

/// The date has jumped. That is the only sign of a machine that has been resumed from a snapshot of
/// its memory. It may come late or not at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DateStep {
    /// How long after 1970 it is now.
    pub to: Duration,
}

/// What an operator can tell a role. A role ignores those that are not for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminCommand {
    /// Start a new group from an empty disk. Only this boot obeys, so that a late or repeated
    /// command cannot bootstrap a disk that was wiped since.
    Bootstrap(BootId),
    /// A hub that is still empty in this epoch of its region's log promises never to bootstrap it.
    Abandon(Epoch),
    /// The merger's leader ends this regional log at its last folded block, for ever.
    Close(Origin),
    /// Like `Bootstrap`, for a rebuilt region's own group in this epoch. See [`crate::rebuild`].
    Rebootstrap(BootId, Epoch),
    /// Hand over any leadership, ahead of a planned stop.
    StepDown,
    /// Hand over any leadership to the replica in this lane of the same region, if it is fit to lead.
    HandOverTo(Lane),
    /// A store saves, once it has applied this fold.
    Save(FoldNumber),
    /// A store stops applying its feed, or starts again.
    Hold(bool),
    /// A gateway or a stripe checks that the log can commit, by sending work that takes no
    /// position. Its status says how long that has waited.
    Probe,
    /// No disk of this region has been put back to an earlier state. Only this boot believes it.
    Vouch(BootId),
    /// No process that has counted as the replica in the lane `missing` still runs, so a suspended
    /// member may take its place. Only this boot believes it, and only of suspensions `through` here.
    /// It adds no weight to a vote or an ack of this `term`, or of an earlier one.
    /// Those are of one group, so a hub is told for its sequencer and for its merger apart.
    Waive { boot: BootId, missing: Lane, through: Index, term: u64, in_merger: bool },
    /// The replica in this lane of its group is being moved, or its machine has refused a connection.
    /// This is only a hint, and is repeated for as long as it holds.
    HasStopped(Lane),
    /// If the log is empty, the merger's leader moves its time up to this date, and its timeline past
    /// this position. A restored history that ends there can then begin it.
    SkipTo(Date, Position),
    /// A store that has reached this position sums its state there, and puts the sum in its status. It
    /// forgets both unless the command is repeated.
    DigestState(Position),
}

#[derive(Debug)]
pub enum Effect {
    /// The message may be lost, delayed, reordered or duplicated.
    Send { to: Peer, message: Message },
    /// Writes land in order, each whole or not at all. A crash may lose those not yet synced.
    Write { changes: Vec<DiskChange>, sync: Option<SyncId> },
    /// For the metrics.
    HopTime(Hop, Duration),
    /// For the node's log, and the metrics.
    LeaderLeft(LeaderDeparture),
    /// A hub has found this configuration in a committed fold.
    Configured(Arc<Cluster>),
}

pub trait SendTo {
    fn send(&mut self, to: Peer, message: Message);
}

impl SendTo for Vec<Effect> {
    fn send(&mut self, to: Peer, message: Message) {
        self.push(Effect::Send { to, message });
    }
}

/// A random number that the host draws each time it starts a role. It tells one run of a replica
/// from another, and is the role's only source of randomness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BootId(pub u64);
