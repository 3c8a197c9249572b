//! Everything that one role can say to another.

use std::time::Duration;

use bytes::Bytes;
use meridian_model::api::Ack;
use meridian_model::query::{Query, QueryAnswer, QueryBudget, QueryError};
use meridian_model::{
    BatchNumber, BlockId, BlockNumber, Epoch, Field, FoldNumber, Index, Instant, Key, KeyHash,
    Lane, LogTime, Name, Origin, Outcome, Peer, Position, Selection, Value, codec,
};
use serde::{Deserialize, Serialize};

use crate::disk::TapeId;
use crate::records::{BatchRun, BatchedWrite, EpochEnd, Proposal, StripeLength, Watermark};
use crate::turns::{TurnRequest, TurnSignal};
use crate::{BootId, Effect, Fitness};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Between the replicas of the group that decides this tape.
    Raft(TapeId, RaftEnvelope),
    /// Between the same, after a sync.
    SyncNotice(TapeId, SyncNotice),
    /// A heartbeat from the holder of some tapes to those who might follow them. `leads` says
    /// that it leads its stripe, or its region's sequencer.
    Offers {
        leads: bool,
        tapes: Vec<TapeOffer>,
    },
    /// Between a tape's follower and its source.
    Tape(TapeId, TapeMessage),

    /// Gateway to the leader of a stripe in `term`; no other takes them. Each write is answered,
    /// sooner or later, in an `AppendResult`, unless the region's log is not in this epoch.
    Append {
        epoch: Epoch,
        term: u64,
        writes: Vec<(CorrelationId, Ack, BatchedWrite)>,
    },
    Appended(Vec<AppendResult>),
    /// Stripe replica to hub.
    StripeReport(StripeReport),
    /// Sequencer's leader to a stripe's leader: `block` is sealed, and covers `length`.
    Sealed {
        block: BlockId,
        length: StripeLength,
    },

    /// Gateway to hub, every heartbeat: send me `RegionMetadata`s and `CertifierProgress`.
    Subscribe,
    RegionMetadata(RegionMetadata),
    /// Gateway to the sequencer's leader.
    Submit(Epoch, Vec<Submission>),
    /// These submissions were not logged.
    Refused(Vec<CorrelationId>, DenialReason),
    /// These barriers were passed when `block` was sealed.
    BarrierPassed(Vec<CorrelationId>, BlockId),
    Progress(CertifierProgress),

    /// Gateway to a leader, which sends it straight back by the way that it came.
    RouteProbe(Instant),
    /// An encoded message between a gateway and a leader, by way of another replica of its group.
    Relay(RelayHop, Bytes),

    /// The sequencer's leader to gateways, every heartbeat while any field is hot.
    HotFields(Vec<Field>),
    /// Gateway to the sequencer's leader.
    TurnRequests(Vec<TurnRequest>),
    TurnSignals(Vec<(CorrelationId, TurnSignal)>),

    /// Every heartbeat: between hubs, between a stripe's replicas, and between a region's hubs and
    /// its stripe replicas.
    Ping(PeerPing),
    /// Between all the merger's voters, every heartbeat.
    Readiness(Readiness),

    /// Judge to screen.
    ScreenRequest(ScreenRequest),
    ScreenResponse(ScreenResponse),

    /// Gateway to store.
    Queries(Vec<QueryRequest>),
    /// Each with the position that the store had applied when it answered.
    Answers {
        applied: Position,
        answers: Vec<(CorrelationId, Result<QueryAnswer, QueryError>)>,
    },
    /// Gateway to store: stop working on these queries.
    Cancel(Vec<CorrelationId>),
    /// A store to the source of its paced feed: a query is waiting, so send the next records at once.
    Expedite,
    /// I will never need the log through here again. A store says it to the replicas of its stripe,
    /// and a stripe replica to its region's hubs.
    Saved(Watermark),
    /// A stripe replica to a store in any region: I am short of space, so save this fold soon.
    Save(FoldNumber),
    /// Between two copies of one shard.
    Seeding(SeedMessage),

    /// Every closing so far, oldest first. If there are any, a hub sends them every heartbeat to
    /// the other hubs and to its region's stripe replicas.
    EpochEnds(Vec<EpochEnd>),
    /// What a stripe remembers of its requests, for the day that its region is destroyed. Its
    /// leader leaves it with the other regions' replicas, and they answer a `FetchDedupSnapshot`
    /// with it.
    DedupSnapshot(Origin, Bytes),
    /// A replica asks for a dedup snapshot of its own region's log: of a closed one, to start from;
    /// or of the open one, for positions that it missed.
    FetchDedupSnapshot(Origin),

    /// A replica that has started asks the holders of its group's tape in other regions what they
    /// have, every heartbeat until its [`ForkCheck`] is known.
    RequestTailDigest(TapeId, BootId),
    TailDigest(TailDigest),

    /// A stripe's leader, or the merger's, to its witnesses: what do your clocks read?
    CheckTime(TimeCheck),
    Clock {
        check: TimeCheck,
        boot: BootId,
        reading: Instant,
    },
}

/// Where a relayed message is going, on its first hop; or where it came from, on its second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayHop {
    To(Peer),
    From(Peer),
}

impl Message {
    /// Sends it directly, or else `via` a peer that will relay it.
    pub fn sent_to(self, to: Peer, via: Option<Peer>) -> Effect {
        match via {
            None => Effect::Send { to, message: self },
            Some(via) => Effect::Send {
                to: via,
                message: Self::Relay(RelayHop::To(to), codec::encode(&self)),
            },
        }
    }

    /// Whether it carries records of a tape, or a say in them.
    pub fn moves_a_tape(&self) -> bool {
        matches!(self, Self::Raft(..) | Self::SyncNotice(..) | Self::Tape(..))
    }

    /// Whether it may be large or plentiful, and so must not queue ahead of a verdict.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Tape(_, TapeMessage::Follow { .. } | TapeMessage::Unfollow) => false,
            Self::Raft(tape, _) | Self::SyncNotice(tape, _) | Self::Tape(tape, _) => {
                matches!(tape, TapeId::Batches(_))
            }
            Self::Append { .. } | Self::Seeding(_) | Self::DedupSnapshot(..) => true,
            Self::Relay(RelayHop::To(end) | RelayHop::From(end), _) => {
                !matches!(end, Peer::Hub { .. })
            }
            _ => false,
        }
    }
}

/// Matches an answer to its question. A gateway counts up from its boot's random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CorrelationId(pub u64);

/// Why one send of a request had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DenialReason {
    NotLeader,
    Overloaded,
    /// This request must wait, though others need not: its answer depends on writes that have yet
    /// to commit, or its first position has to be fetched.
    Deferred,
    /// Its id has been forgotten, so it may be a resend.
    TooOld,
    /// Its id is remembered for a different request. That one has committed, so this is final.
    IdReused,
    /// There is no room to remember its id. Certifiers say the same to every copy with this
    /// correlation id, and so does a stripe's leader for the rest of its term.
    OverQuota,
    /// It claims a read at or past its own position.
    Malformed,
    /// The values that it needs, or would write, pass the request size limit. This one is final:
    /// every resend gets the same, so that none can take effect after its caller was told `invalid`.
    TooLarge,
    /// An import met a log that was not empty, and did not start from the same recipe.
    NotEmpty,
    /// It found more, or would write more, than its budget allows. It may be sent again with this one.
    OverBudget(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftEnvelope {
    pub boot: BootId,
    /// The index of the record that registered this boot; zero if none has.
    pub incarnation: Index,
    pub replica_state: ReplicaState,
    pub fork_check: ForkCheck,
    pub fitness: Fitness,
    /// The boot of the receiver that the sender last heard from.
    pub to_boot: Option<BootId>,
    /// The library's own message.
    pub body: Bytes,
}

/// How far a replica's word can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// It started from an empty disk, and has no say.
    Empty,
    /// It restarted, and its disk may be an old copy. A quorum that counts it needs one more.
    Unregistered,
    Registered,
    /// Another process has since started under its name. It has no say for as long as it runs.
    Superseded,
    /// It is unregistered, and its disk is known to be a copy. Only one such counts in a region.
    Restored,
}

/// Whether a replica's log is the one that the other regions have been copying. Each outranks those
/// before it, and passes from neighbour to neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ForkCheck {
    /// It has not compared them since it started, and takes no part in the global log.
    Unchecked,
    Checked,
    /// Its group went on from old disks. It will never lead, and its region must be rebuilt.
    Forked,
}

/// How a copy of a tape ends, for the boot that asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailDigest {
    pub tape: TapeId,
    pub boot: BootId,
    pub head: Index,
    /// `None` if the holder skipped the record that would give it.
    pub fingerprint: Option<u64>,
}

/// How far a leader's log had come when it asked for the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeCheck {
    pub term: u64,
    pub time: LogTime,
}

/// The sender can serve the records after `base`, through `head`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapeOffer {
    pub tape: TapeId,
    pub base: Index,
    pub head: Index,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TapeMessage {
    /// I have everything through `after`, and have finished with it through `done`; keep sending.
    /// With `rewind`, something was lost on the way, so send again from `after`.
    Follow {
        after: Index,
        done: Index,
        rewind: bool,
    },
    Unfollow,
    /// With no records, it only says how far the source has sent.
    Records {
        first: Index,
        records: Vec<Bytes>,
    },
    /// The records through `base` are gone. Start from there, with this checkpoint.
    Rebase {
        base: Index,
        checkpoint: Option<(Index, Bytes)>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendResult {
    pub correlation_id: CorrelationId,
    pub result: Result<WriteAck, DenialReason>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteAck {
    /// It is in this block or an earlier one.
    Regional(BlockId),
    Global(Position),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeReport {
    /// Of the sender's own log.
    pub epoch: Epoch,
    /// The term, if the sender leads its stripe.
    pub leads: Option<u64>,
    /// What the stripe has committed in this region.
    pub length: StripeLength,
    /// How much of that the sequencer may seal.
    pub released: StripeLength,
    /// The keys of the last so many writes of that, in order. Each is sent once.
    pub keys: Vec<KeyHash>,
    /// A regional ack, or a lot of data, is waiting for a block.
    pub awaits_seal: bool,
    /// For each region, the batches that this replica has synced. Empty while it is superseded.
    pub held: Vec<(Epoch, BatchNumber)>,
    /// See [`ForkCheck`].
    pub is_checked: bool,
    /// It has a working link to a replica of its stripe in another region.
    pub reaches_remote_region: bool,
    /// The longest [queue](crate::credit) at a key-value store that it feeds, if it feeds any.
    pub store_queue: Option<Duration>,
    pub disk_pressure: DiskPressure,
}

/// Whether a replica, or a group, can take new writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskPressure {
    #[default]
    Normal,
    /// Its log has reached its budget, and none of it may be trimmed yet.
    OverBudget,
    /// Its disk is nearly full, whatever filled it.
    LowOnDisk,
}

impl DiskPressure {
    /// From each replica's last word, and whether it is still heard. A group writes past one full
    /// disk, but past nobody's budget: the rest of that disk is what it needs to merge and trim.
    pub fn of_group(replicas: impl Iterator<Item = (Self, bool)> + Clone) -> Self {
        let low_on_disk = replicas.clone().filter(|(room, _)| *room == Self::LowOnDisk).count();
        if 2 * low_on_disk > replicas.clone().count() {
            Self::LowOnDisk
        } else if replicas.into_iter().any(|replica| replica == (Self::OverBudget, true)) {
            Self::OverBudget
        } else {
            Self::Normal
        }
    }
}

/// What a hub knows of its region. It is sent every heartbeat, and when it changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionMetadata {
    /// The count of changes since that boot, so that a late copy is not taken for news.
    pub revision: (BootId, u64),
    pub epoch: Epoch,
    pub health: RegionHealth,
    /// The longest that a commit has to wait for: to the merger's leader, or to the nearest quorum.
    pub round_trip: Duration,
    pub sequencer: Option<LeaderHint>,
    pub stripes: Vec<Option<LeaderHint>>,
    /// This hub's own, and each stripe's as a group.
    pub disk_pressure: DiskPressure,
    pub stripe_disk_pressure: Vec<DiskPressure>,
}

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RegionHealth {
    Open,
    /// What is logged now would wait seconds for a position.
    Behind,
    /// No other region can be heard.
    CutOff,
    /// The hub has not caught up since it started, so its position may be very old.
    Starting,
}

/// Of two claims, the one with the later term is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaderHint {
    pub term: u64,
    pub lane: Lane,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Submission {
    Proposal(Box<Proposal>),
    /// Asks for a new block. Once that is folded, so is everything acked anywhere before now.
    Barrier(CorrelationId),
}

/// How far a certifier has ruled, with the verdicts that the receiver was waiting for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CertifierProgress {
    pub head: Watermark,
    pub time: LogTime,
    /// A read from before here needs re-checking, or its transaction may expire on the way.
    pub fresh_from: Position,
    /// For each region, the last block at or before `head`.
    pub folded: Vec<BlockId>,
    /// See [`crate::records::Fold::closed`].
    pub closed: Vec<BlockId>,
    /// Most lanes of the cluster have a [`Readiness::queue`] at least this long.
    pub queue: Duration,
    pub verdicts: Vec<(CorrelationId, Result<Outcome, DenialReason>)>,
}

/// "I am registered, and in `term` I have synced the tape through `index`, which is of that term."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SyncNotice {
    pub term: u64,
    /// See [`RaftEnvelope::incarnation`].
    pub incarnation: Index,
    pub index: Index,
    /// What the sender knows to be committed.
    pub committed: Index,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerPing {
    pub sent: Instant,
    /// The `sent` of the receiver's last ping, plus the time since it arrived.
    pub echo: Option<Instant>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readiness {
    pub health: RegionHealth,
    /// For each region, the blocks that the sender would take a fold for at once.
    pub ready: Vec<BlockNumber>,
    /// And those that it could commit if it led, since a quorum that it reaches would take one too.
    pub reach: Vec<BlockNumber>,
    /// The longest [queue](crate::credit) in its lane, from a verdict batch to a key-value store.
    pub queue: Duration,
}

/// Which plain writes touched what the transactions of `fold` depend on? A certifier asks as soon
/// as it sees the fold, which may never be committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScreenRequest {
    pub fold: FoldNumber,
    /// Tells this fold, and all before it, from any other under the same number.
    pub term: u64,
    /// This stripe's runs in `fold` and in the folds just before it that have no verdict batch yet.
    pub runs: Vec<Vec<BatchRun>>,
    pub probes: Vec<ConflictProbe>,
}

/// The last write to each of these attributes strictly between two positions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConflictProbe {
    pub entity: Key,
    pub attributes: Selection,
    pub after: Position,
    /// Its transaction's position. The probes of one transaction come together, in the log's order.
    pub before: Position,
    /// Its transaction's, which those probes share.
    pub budget: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScreenResponse {
    pub fold: FoldNumber,
    pub term: u64,
    /// `None` if this screen no longer remembers that far back.
    pub results: Option<ProbeResults>,
}

/// A probe is named by its place in the `ScreenRequest`, and left out if it found nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProbeResults {
    pub last_writes: Vec<(u32, LastWrite)>,
    /// The first probe of each transaction that passed its budget here, and what it had come to. None
    /// of its touches are given. Every screen withholds the same ones.
    pub withheld: Vec<(u32, u32)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastWrite {
    pub attribute: Name,
    pub position: Position,
    pub value: Option<Value>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryRequest {
    pub correlation_id: CorrelationId,
    pub at: Position,
    /// Do not answer before this is applied. It is at least `at`.
    pub once: Position,
    /// After this long the gateway will no longer want the answer.
    pub timeout: Duration,
    pub budget: QueryBudget,
    pub query: Query,
}

/// A copy whose feed is gone pulls a checkpoint from another, one chunk at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SeedMessage {
    /// Chunk 0 starts a transfer, of a checkpoint that is at least as late as `at_least`.
    Pull {
        transfer: u64,
        chunk: u64,
        at_least: FoldNumber,
    },
    Chunk {
        transfer: u64,
        chunk: u64,
        data: Bytes,
        last: bool,
    },
    Declined {
        transfer: u64,
    },
}
