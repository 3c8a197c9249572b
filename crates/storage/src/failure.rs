//! The ways in which a node gives up: on one boot of a role, on its folder, or altogether.

use std::fmt::Display;
use std::panic::{self, AssertUnwindSafe};
use std::thread::{self, JoinHandle};

use meridian_model::UnknownVersion;

use crate::StoreError;
use crate::space::is_full;

#[derive(Debug, thiserror::Error)]
pub enum RoleFailure {
    /// The role starts again from an empty folder, and its peers refill it.
    #[error("its data is damaged: {0}")]
    Damaged(String),
    /// The role starts again from what it had made durable.
    #[error("its disk is full")]
    Full,
    /// The role starts again from what it had made durable.
    #[error("its server failed: {0}")]
    Unreachable(String),
    /// The role starts again from what it had made durable.
    #[error("it cannot import {0}")]
    Import(String),
    /// The process stops. After a failed write or sync, nothing says what the disk holds.
    #[error("its disk failed: {0}")]
    Disk(String),
    /// The process stops. The data is sound, so it must not be set aside.
    #[error("{0}. Its data is unchanged; run the release of Meridian that wrote it")]
    Version(#[from] UnknownVersion),
}

impl From<std::io::Error> for RoleFailure {
    fn from(error: std::io::Error) -> Self {
        if is_full(&error) { Self::Full } else { Self::Disk(error.to_string()) }
    }
}

impl From<StoreError> for RoleFailure {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Disk(why) => Self::Disk(why),
            StoreError::Version(why) => Self::Version(why),
            StoreError::Full => Self::Full,
            StoreError::Unreachable(why) => Self::Unreachable(why),
            StoreError::Import(why) => Self::Import(why),
            StoreError::Damaged(why) => Self::Damaged(why),
            StoreError::BadCheckpoint => Self::Damaged(error.to_string()),
            StoreError::WouldBlock => Self::Disk(error.to_string()),
        }
    }
}

impl RoleFailure {
    /// Even for want of room it is fatal: the data may have been dropped, and a second sync would
    /// then succeed without it.
    pub fn of_sync(error: std::io::Error) -> Self {
        Self::Disk(error.to_string())
    }

    /// Abandons the role that is being stepped, as far as the nearest [`catch`]. It is not a panic.
    pub fn unwind(self) -> ! {
        panic::resume_unwind(Box::new(self))
    }
}

/// After an `Err`, whatever `work` was changing must be dropped unseen.
pub fn catch<T>(work: impl FnOnce() -> T) -> Result<T, RoleFailure> {
    panic::catch_unwind(AssertUnwindSafe(work))
        .map_err(|payload| *payload.downcast().unwrap_or_else(|other| panic::resume_unwind(other)))
}

/// Stops the process at once. To its peers that is a crash, which they are built to survive.
pub fn halt(why: impl Display) -> ! {
    tracing::error!("this node is stopping: {why}");
    std::process::exit(1)
}

pub fn spawn_thread(name: &str, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let thread = thread::Builder::new().name(name.to_owned()).spawn(work);
    thread.unwrap_or_else(|error| halt(format!("cannot start a thread: {error}")))
}
