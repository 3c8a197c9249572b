//! How a store fails, and what its host should then do.

use meridian_model::UnknownVersion;
use meridian_model::codec::DecodeError;

pub type Result<T, E = StoreError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// A failed write is never retried. Drop the store, and reopen it once the disk is healthy.
    #[error("the store's disk failed: {0}")]
    Disk(String),
    /// Drop the store and reopen it, which removes what was half written.
    #[error("the store's disk is full")]
    Full,
    /// Drop the store and reopen it, which finds out whether the last request took effect.
    #[error("the store's server failed: {0}")]
    Unreachable(String),
    /// The store is intact, and may stay open. Only the work that needed that file fails.
    #[error("the store's server did not give a file: {0}")]
    Unreadable(String),
    /// Drop the store and open an empty one, which a sibling will seed.
    #[error("the store's data is damaged: {0}")]
    Damaged(String),
    /// Another release wrote the data. It is intact, so leave it as it is.
    #[error(transparent)]
    Version(#[from] UnknownVersion),
    /// The store is intact, but cannot continue until this node can open the import's recipe.
    #[error("the store cannot import {0}")]
    Import(String),
    /// The store is intact. Restore again from chunk 0.
    #[error("the checkpoint is malformed")]
    BadCheckpoint,
    /// The store is intact, but a sibling has other writes at its positions. Leave it as it is.
    #[error("the store's history differs from its sibling's")]
    Diverged,
    /// The store is intact. Only a reader that asked not to block gets this error.
    #[error("a read would have to wait for the disk")]
    WouldBlock,
}

impl From<std::io::Error> for StoreError {
    fn from(error: std::io::Error) -> Self {
        use std::io::ErrorKind::{
            InvalidData, InvalidInput, NotFound, QuotaExceeded, StorageFull, UnexpectedEof,
        };
        match error.kind() {
            StorageFull | QuotaExceeded => Self::Full,
            InvalidData | InvalidInput | NotFound | UnexpectedEof => {
                Self::Damaged(error.to_string())
            }
            _ => Self::Disk(error.to_string()),
        }
    }
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        match error {
            DecodeError::Version(why) => Self::Version(why),
            DecodeError::Checksum | DecodeError::Malformed => Self::Damaged(error.to_string()),
        }
    }
}
