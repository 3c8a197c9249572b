//! Why a call did not succeed, grouped by what the caller should do about it.

use meridian_model::api::{self, Code};
use meridian_model::{Decline, Outcome, Position};

use crate::PreparedRequest;

/// Why a call did not succeed. Only after [`Error::Unknown`] can it have had any effect.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The call was invalid, forbidden or too old, or was refused until its timeout. The error's
    /// [`Code`] says which.
    #[error(transparent)]
    Failed(#[from] api::Error),
    /// The call timed out after it was sent, and may yet take effect.
    ///
    /// Do not repeat the call: it would get a new idempotency key, and could take effect twice.
    /// Send the same request again instead. [`Code::TooOld`] then means that its id has been
    /// forgotten, and [only the stream](crate::Client::find_in_stream) says whether it had any effect:
    ///
    /// ```no_run
    /// # use meridian_client::{Client, Error, update};
    /// # async fn example(client: Client) -> Result<(), Error> {
    /// let result = client.write_if([], [update("depot/1").add("pallets", 1)]).await;
    /// if let Err(Error::Unknown { mut prepared, .. }) = result {
    ///     let first_outcome = client.send(&mut prepared).await?.reply;
    /// }
    /// # Ok(())
    /// # }
    /// ```
    #[error("{cause}")]
    Unknown {
        /// Why the last send failed.
        cause: api::Error,
        /// The request, for [`Client::send`](crate::Client::send).
        prepared: Box<PreparedRequest>,
    },
    /// A [required](crate::Attempt::require) condition was false, or a write could not be applied,
    /// such as an `add` to a string.
    #[error("declined at position {position}: {reason:?}")]
    Declined {
        /// Where the transaction was decided.
        position: Position,
        /// What was wrong, with the values that were found.
        reason: Decline,
        /// The values in `reason` were left out, as in [`Outcome::Declined`].
        values_omitted: bool,
    },
    /// A transaction ran out of [attempts](crate::Config::attempts) or of time without committing.
    #[error("the transaction did not commit in {attempts} attempts")]
    Contended {
        /// How many times its closure ran.
        attempts: u32,
        /// Its last rejection or expiry. A run with nothing to commit expires if its snapshot was stale.
        last: Outcome,
    },
    /// A transaction's closure gave up, with [`Error::abort`].
    #[error(transparent)]
    Aborted(Box<dyn std::error::Error + Send + Sync>),
}

impl Error {
    /// For a transaction's closure to return, so that nothing is written and it is not run again.
    pub fn abort(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Self {
        Self::Aborted(why.into())
    }

    /// The API's error code, or `None` if the error is a transaction's verdict or an abort.
    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Failed(error) | Self::Unknown { cause: error, .. } => Some(error.code),
            Self::Declined { .. } | Self::Contended { .. } | Self::Aborted(_) => None,
        }
    }
}
