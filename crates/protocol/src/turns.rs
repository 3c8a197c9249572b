//! What gateways and hubs say to each other about taking turns on a hot field.
//!
//! All of it is advice. A message that is lost, late or repeated changes when a transaction is
//! logged or answered, or whether it is refused before it is sent; never its verdict.

use std::time::Duration;

use meridian_model::api::IdempotencyKey;
use meridian_model::{Field, Position, codec};
use serde::{Deserialize, Serialize};

use crate::CorrelationId;

/// Names the line of callers who wait to write one field. Two fields with the same name would only
/// take turns with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaitQueueId(u64);

impl WaitQueueId {
    pub fn of(field: &Field) -> Self {
        Self(codec::fingerprint(field))
    }
}

/// A gateway's question, before it logs a transaction that reads and writes a hot field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnRequest {
    pub correlation_id: CorrelationId,
    pub wait_queue: WaitQueueId,
    /// Where the transaction read the field.
    pub read: Position,
    pub idempotency_key: Option<IdempotencyKey>,
    /// How long its caller can wait.
    pub timeout: Duration,
}

/// Goes through the log with a transaction, so that every region keeps the same line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnClaim {
    pub wait_queue: WaitQueueId,
    /// The place whose turn this is. Without one, a rejection takes a place at the back.
    pub turn: Option<Position>,
    /// The longest that its rejection will be held.
    pub timeout_ms: u16,
}

impl TurnClaim {
    pub fn timeout(self) -> Duration {
        Duration::from_millis(self.timeout_ms.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TurnSignal {
    /// To a knock: log it, with this bid or as if it were cold.
    Enter(Option<TurnClaim>),
    /// To a knock: its turn would come too late. It is worth knocking again after this long.
    Full(Duration),
    /// To a bid that was rejected: tell its caller now. The field was last written here.
    Release(Position),
}
