//! Everything that one role can say to another.

use std::time::Duration;

use bytes::Bytes;
use meridian_model::api::Ack;
use meridian_model::query::{Answer, Budget, Query, QueryError};
use meridian_model::{
    BatchNumber, BlockId, BlockNumber, Epoch, Field, FoldNumber, Index, Instant, Key, KeyHash,
    Lane, LogTime, Name, Origin, Outcome, Peer, Position, Selection, Value, codec,
};
use serde::{Deserialize, Serialize};

use crate::disk::TapeId;
use crate::records::{Closing, Length, Mark, Proposal, Run, Update};
use crate::turns::{Cue, Knock};
use crate::{Boot, Effect, Fitness};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Between the replicas of the group that decides this tape.
    Raft(TapeId, Raft),
    /// Between the same, after a sync.
    Holding(TapeId, Holding),
    /// A heartbeat from the holder of some tapes to those who might follow them. `leads` says
    /// that it leads its stripe, or its region's sequencer.
    Offers {
        leads: bool,
        tapes: Vec<Offer>,
    },
    /// Between a tape's follower and its source.
    Flow(TapeId, Flow),

    /// Gateway to the leader of a stripe in `term`; no other takes them. Each write is answered,
    /// sooner or later, in an `Appended`, unless the region's log is not in this epoch.
    Append {
        epoch: Epoch,
        term: u64,
        writes: Vec<(Ticket, Ack, Update)>,
    },
    Appended(Vec<Appended>),
    /// Stripe replica to hub.
    Report(Report),
    /// Sequencer's leader to a stripe's leader: `block` is sealed, and covers `length`.
    Sealed {
        block: BlockId,
        length: Length,
    },

    /// Gateway to hub, every heartbeat: send me `Bulletin`s and `Progress`.
    Listen,
    Bulletin(Bulletin),
    /// Gateway to the sequencer's leader.
    Submit(Epoch, Vec<Submission>),
    /// These submissions were not logged.
    Refused(Vec<Ticket>, Denial),
    /// These barriers were passed when `block` was sealed.
    Passed(Vec<Ticket>, BlockId),
    Progress(Progress),

    /// Gateway to a leader, which sends it straight back by the way that it came.
    RouteProbe(Instant),
    /// An encoded message between a gateway and a leader, by way of another replica of its group.
    Relay(Relay, Bytes),

    /// The sequencer's leader to gateways, every heartbeat while any field is hot.
    Hot(Vec<Field>),
    /// Gateway to the sequencer's leader.
    Knocks(Vec<Knock>),
    Cues(Vec<(Ticket, Cue)>),

    /// Every heartbeat: between hubs, between a stripe's replicas, and between a region's hubs and
    /// its stripe replicas.
    Ping(Ping),
    /// Between all the merger's voters, every heartbeat.
    Readiness(Readiness),

    /// Judge to screen.
    Ask(Ask),
    Screened(Screened),

    /// Gateway to store.
    Queries(Vec<Asked>),
    /// Each with the position that the store had applied when it answered.
    Answers {
        applied: Position,
        answers: Vec<(Ticket, Result<Answer, QueryError>)>,
    },
    /// Gateway to store: stop working on these queries.
    Cancel(Vec<Ticket>),
    /// A store to the source of its paced feed: a query is waiting, so send the next records at once.
    Hurry,
    /// I will never need the log through here again. A store says it to the replicas of its stripe,
    /// and a stripe replica to its region's hubs.
    Saved(Mark),
    /// A stripe replica to a store in any region: I am short of space, so save this fold soon.
    Save(FoldNumber),
    /// Between two copies of one shard.
    Seeding(Seeding),

    /// Every closing so far, oldest first. If there are any, a hub sends them every heartbeat to
    /// the other hubs and to its region's stripe replicas.
    Closings(Vec<Closing>),
    /// What a stripe remembers of its requests, for the day that its region is destroyed. Its
    /// leader leaves it with the other regions' replicas, and they answer a `Claim` with it.
    Testament(Origin, Bytes),
    /// A replica asks for a testament of its own region's log: of a closed one, to start from; or
    /// of the open one, for positions that it missed.
    Claim(Origin),

    /// A replica that has started asks the holders of its group's tape in other regions what they
    /// have, every heartbeat until its [`Lineage`] is known.
    Compare(TapeId, Boot),
    Likeness(Likeness),

    /// A stripe's leader, or the merger's, to its witnesses: what do your clocks read?
    CheckTime(TimeCheck),
    Clock {
        check: TimeCheck,
        boot: Boot,
        reading: Instant,
    },
}

/// Where a relayed message is going, on its first hop; or where it came from, on its second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relay {
    To(Peer),
    From(Peer),
}

impl Message {
    /// Sends it directly, or else `via` a peer that will relay it.
    pub fn sent_to(self, to: Peer, via: Option<Peer>) -> Effect {
        match via {
            None => Effect::Send { to, message: self },
            Some(via) => {
                Effect::Send { to: via, message: Self::Relay(Relay::To(to), codec::encode(&self)) }
            }
        }
    }

    /// Whether it carries records of a tape, or a say in them.
    pub fn moves_a_tape(&self) -> bool {
        matches!(self, Self::Raft(..) | Self::Holding(..) | Self::Flow(..))
    }

    /// Whether it may be large or plentiful, and so must not queue ahead of a verdict.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Flow(_, Flow::Follow { .. } | Flow::Unfollow) => false,
            Self::Raft(tape, _) | Self::Holding(tape, _) | Self::Flow(tape, _) => {
                matches!(tape, TapeId::Batches(_))
            }
            Self::Append { .. } | Self::Seeding(_) | Self::Testament(..) => true,
            Self::Relay(Relay::To(end) | Relay::From(end), _) => !matches!(end, Peer::Hub { .. }),
            _ => false,
        }
    }
}

/// Matches an answer to its question. A gateway counts up from its boot's random number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// Why one send of a request had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Denial {
    NotLeader,
    Overloaded,
    /// This request must wait, though others need not: its answer depends on writes that have yet
    /// to commit, or its first position has to be fetched.
    Deferred,
    /// Its id has been forgotten, so it may be a resend.
    TooOld,
    /// Its id is remembered for a different request. That one has committed, so this is final.
    IdReused,
    /// There is no room to remember its id. Judges say the same to every copy with this ticket, and
    /// so does a stripe's leader for the rest of its term.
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
pub struct Raft {
    pub boot: Boot,
    /// The index of the record that vouched for this boot; zero if none has.
    pub incarnation: Index,
    pub standing: Standing,
    pub lineage: Lineage,
    pub fitness: Fitness,
    /// The boot of the receiver that the sender last heard from.
    pub to_boot: Option<Boot>,
    /// The library's own message.
    pub body: Bytes,
}

/// How far a replica's word can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It started from an empty disk, and has no say.
    Blank,
    /// It restarted, and its disk may be an old copy. A quorum that counts it needs one more.
    Unvouched,
    Vouched,
    /// Another process has since started under its name. It has no say for as long as it runs.
    Superseded,
    /// It is unvouched, and its disk is known to be a copy. Only one such counts in a region.
    Restored,
}

/// Whether a replica's log is the one that the other regions have been copying. Each outranks those
/// before it, and passes from neighbour to neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lineage {
    /// It has not compared them since it started, and takes no part in the global log.
    Unchecked,
    Checked,
    /// Its group went on from old disks. It will never lead, and its region must be rebuilt.
    Forked,
}

/// How a copy of a tape ends, for the boot that asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Likeness {
    pub tape: TapeId,
    pub boot: Boot,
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
pub struct Offer {
    pub tape: TapeId,
    pub base: Index,
    pub head: Index,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flow {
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
pub struct Appended {
    pub ticket: Ticket,
    pub result: Result<Receipt, Denial>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    /// It is in this block or an earlier one.
    Regional(BlockId),
    Global(Position),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Of the sender's own log.
    pub epoch: Epoch,
    /// The term, if the sender leads its stripe.
    pub leads: Option<u64>,
    /// What the stripe has committed in this region.
    pub length: Length,
    /// How much of that the sequencer may seal.
    pub released: Length,
    /// The keys of the last so many writes of that, in order. Each is sent once.
    pub keys: Vec<KeyHash>,
    /// A regional ack, or a lot of data, is waiting for a block.
    pub awaits_seal: bool,
    /// For each region, the batches that this replica has synced. Empty while it is superseded.
    pub held: Vec<(Epoch, BatchNumber)>,
    /// See [`Lineage`].
    pub is_checked: bool,
    /// It has a working link to a replica of its stripe in another region.
    pub reaches_abroad: bool,
    /// The longest [queue](crate::credit) at a key-value store that it feeds, if it feeds any.
    pub store_queue: Option<Duration>,
    pub room: Room,
}

/// Whether a replica, or a group, can take new writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Room {
    #[default]
    Ample,
    /// Its log has reached its budget, and none of it may be trimmed yet.
    OverBudget,
    /// Its disk is nearly full, whatever filled it.
    Cramped,
}

impl Room {
    /// From each replica's last word, and whether it is still heard. A group writes past one full
    /// disk, but past nobody's budget: the rest of that disk is what it needs to merge and trim.
    pub fn of_group(replicas: impl Iterator<Item = (Self, bool)> + Clone) -> Self {
        let cramped = replicas.clone().filter(|(room, _)| *room == Self::Cramped).count();
        if 2 * cramped > replicas.clone().count() {
            Self::Cramped
        } else if replicas.into_iter().any(|replica| replica == (Self::OverBudget, true)) {
            Self::OverBudget
        } else {
            Self::Ample
        }
    }
}

/// What a hub knows of its region. It is sent every heartbeat, and when it changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulletin {
    /// The count of changes since that boot, so that a late copy is not taken for news.
    pub edition: (Boot, u64),
    pub epoch: Epoch,
    pub health: Health,
    /// The longest that a commit has to wait for: to the merger's leader, or to the nearest quorum.
    pub round_trip: Duration,
    pub sequencer: Option<Leader>,
    pub stripes: Vec<Option<Leader>>,
    /// This hub's own, and each stripe's as a group.
    pub room: Room,
    pub stripe_room: Vec<Room>,
}

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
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
pub struct Leader {
    pub term: u64,
    pub lane: Lane,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Submission {
    Proposal(Box<Proposal>),
    /// Asks for a new block. Once that is folded, so is everything acked anywhere before now.
    Barrier(Ticket),
}

/// How far a judge has ruled, with the verdicts that the receiver was waiting for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub head: Mark,
    pub time: LogTime,
    /// A read from before here needs re-checking, or its transaction may expire on the way.
    pub fresh_from: Position,
    /// For each region, the last block at or before `head`.
    pub folded: Vec<BlockId>,
    /// See [`crate::records::Fold::closed`].
    pub closed: Vec<BlockId>,
    /// Most lanes of the cluster have a [`Readiness::queue`] at least this long.
    pub queue: Duration,
    pub verdicts: Vec<(Ticket, Result<Outcome, Denial>)>,
}

/// "I am vouched for, and in `term` I have synced the tape through `index`, which is of that term."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holding {
    pub term: u64,
    /// See [`Raft::incarnation`].
    pub incarnation: Index,
    pub index: Index,
    /// What the sender knows to be committed.
    pub committed: Index,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ping {
    pub sent: Instant,
    /// The `sent` of the receiver's last ping, plus the time since it arrived.
    pub echo: Option<Instant>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readiness {
    pub health: Health,
    /// For each region, the blocks that the sender would take a fold for at once.
    pub ready: Vec<BlockNumber>,
    /// And those that it could commit if it led, since a quorum that it reaches would take one too.
    pub reach: Vec<BlockNumber>,
    /// The longest [queue](crate::credit) in its lane, from a ruling to a key-value store.
    pub queue: Duration,
}

/// Which plain writes touched what the transactions of `fold` depend on? A judge asks as soon as it
/// sees the fold, which may never be committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub fold: FoldNumber,
    /// Tells this fold, and all before it, from any other under the same number.
    pub term: u64,
    /// This stripe's runs in `fold` and in the folds just before it that have no ruling yet.
    pub runs: Vec<Vec<Run>>,
    pub probes: Vec<Probe>,
}

/// The last write to each of these attributes strictly between two positions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub entity: Key,
    pub attributes: Selection,
    pub after: Position,
    /// Its transaction's position. The probes of one transaction come together, in the log's order.
    pub before: Position,
    /// Its transaction's, which those probes share.
    pub budget: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Screened {
    pub fold: FoldNumber,
    pub term: u64,
    /// `None` if this screen no longer remembers that far back.
    pub findings: Option<Findings>,
}

/// A probe is named by its place in the `Ask`, and left out if it found nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    pub touches: Vec<(u32, Touch)>,
    /// The first probe of each transaction that passed its budget here, and what it had come to. None
    /// of its touches are given. Every screen withholds the same ones.
    pub withheld: Vec<(u32, u32)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Touch {
    pub attribute: Name,
    pub position: Position,
    pub value: Option<Value>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Asked {
    pub ticket: Ticket,
    pub at: Position,
    /// Do not answer before this is applied. It is at least `at`.
    pub once: Position,
    /// After this long the gateway will no longer want the answer.
    pub patience: Duration,
    pub budget: Budget,
    pub query: Query,
}

/// A copy whose feed is gone pulls a checkpoint from another, one chunk at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seeding {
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
