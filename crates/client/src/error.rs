//! Why a call did not succeed, by what the caller should do about it.

use meridian_model::api::{self, Code};
use meridian_model::{Decline, Outcome, Position};

use crate::PreparedRequest;

/// Only `Unknown` can have had any effect.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Invalid, too old, or refused until the timeout. Its code says which.
    #[error(transparent)]
    Failed(#[from] api::Error),
    /// It may yet take effect. Pass `ticket` to [`Client::send`](crate::Client::send) to find
    /// out; do not make the call again, as that would have a new id.
    #[error("{cause}")]
    Unknown { cause: api::Error, ticket: Box<PreparedRequest> },
    /// One of a closure's conditions was false, or its writes did not fit the state they met.
    /// `values_omitted` is as in [`Outcome::Declined`].
    #[error("declined at position {position}: {reason:?}")]
    Declined { position: Position, reason: Decline, values_omitted: bool },
    /// A closure ran out of attempts or of time. `last` is its last rejection or expiry.
    #[error("the transaction did not commit in {attempts} attempts")]
    Contended { attempts: u32, last: Outcome },
    /// A closure gave up, with [`Error::abort`].
    #[error(transparent)]
    Aborted(Box<dyn std::error::Error + Send + Sync>),
}

impl Error {
    /// For a closure to return, so that nothing is written and it is not run again.
    pub fn abort(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Self {
        Self::Aborted(why.into())
    }

    /// `None` for a verdict or an abort.
    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Failed(error) | Self::Unknown { cause: error, .. } => Some(error.code),
            Self::Declined { .. } | Self::Contended { .. } | Self::Aborted(_) => None,
        }
    }
}
