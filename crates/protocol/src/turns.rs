//! The messages between gateways and hubs about taking turns on a hot field.
//!
//! All of them are advisory. One that is lost, late or repeated can change when a transaction is
//! logged or answered, or get it refused before it is sent, but never changes its verdict.

use std::time::Duration;

use meridian_model::api::IdempotencyKey;
use meridian_model::query::SortKey;
use meridian_model::{Field, Position, SearchRead, Value, codec};
use serde::{Deserialize, Serialize};

use crate::CorrelationId;

/// In a hot field, stands for all of its entity. No attribute has this name.
pub const WHOLE_ENTITY: &str = "";

/// The longest that a field's blind writers are made to wait. No client may stop another for a second.
pub const LONGEST_PAUSE: Duration = Duration::from_millis(800);

/// The longest that a pipelined read waits: for two other regions' chains, and the moves between them.
pub const LONGEST_READ_WAIT: Duration = Duration::from_millis(700);

/// The longest that a link is held: at the hub if it is early, or at its gateway if it is rejected.
pub const LONGEST_LINK_WAIT: Duration = Duration::from_secs(2);

/// The most that one reader's pending values may [cost](meridian_model::cost), with their keys.
pub const PENDING_COST: usize = 4 << 10;

/// A hash that names the wait queue of one field. Two fields that collide only share a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaitQueueId(u64);

impl WaitQueueId {
    pub fn of(field: &Field) -> Self {
        Self(codec::fingerprint(field))
    }

    /// The queue of those who search for one value and may change the result. Its hash has only 32
    /// bits, which tells it from a field's.
    pub fn of_search(SearchRead { attribute, equals, .. }: &SearchRead) -> Self {
        Self(codec::fingerprint(&(attribute, SortKey::of(equals.as_ref()))) >> u32::BITS)
    }

    pub fn is_of_search(self) -> bool {
        self.0 >> u32::BITS == 0
    }
}

/// A gateway sends this before it logs a transaction that reads and writes a hot field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnRequest {
    pub correlation_id: CorrelationId,
    pub wait_queue: WaitQueueId,
    /// Where the transaction read the field.
    pub read: Position,
    pub idempotency_key: Option<IdempotencyKey>,
    /// How long its caller can wait.
    pub timeout: Duration,
    /// It is sent instead before a pipelined read of the field is answered.
    pub is_for_read: bool,
}

/// Logged with a transaction, so that every region derives the same wait queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnClaim {
    pub wait_queue: WaitQueueId,
    pub turn: TurnUse,
    /// The longest that its rejection will be held.
    pub timeout_ms: u16,
}

impl TurnClaim {
    pub fn new(wait_queue: WaitQueueId, turn: TurnUse, timeout: Duration) -> Self {
        Self { wait_queue, turn, timeout_ms: timeout.as_millis().try_into().unwrap_or(u16::MAX) }
    }

    pub fn timeout(self) -> Duration {
        Duration::from_millis(self.timeout_ms.into())
    }
}

/// A turn is named by the position of the rejection that queued for it. The first two are also how
/// records from before chains have an `Option` of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TurnUse {
    /// A rejection joins the back of the queue.
    None,
    Ends(Position),
    /// If it commits, its region keeps the turn for the next link of a chain.
    Continues(Position),
}

impl TurnUse {
    /// A link that has no turn. If it is declined, its region's chain joins the back of the queue.
    pub const BID: Self = Self::Continues(Position::ZERO);

    pub fn turn(self) -> Option<Position> {
        let (Self::Ends(turn) | Self::Continues(turn)) = self else { return None };
        (self != Self::BID).then_some(turn)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TurnSignal {
    /// Answers a request: log the transaction, with this claim or with none.
    Enter(Option<TurnClaim>),
    /// Answers a request: its turn would come too late, so retry after this long.
    Full(Duration),
    /// Return the held rejection to its caller now. The field was last written at this position.
    Release(Position),
    /// The answer to a request may take this much longer, since regions are far apart.
    Wait(Duration),
    /// Answers a read's request: return it now, with these pending values or with none.
    Pending(Vec<(Field, Option<Value>)>),
}
