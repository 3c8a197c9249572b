//! Failures that restart a role, empty its folder, or stop the whole process.

use std::any::Any;
use std::cell::Cell;
use std::fmt::Display;
use std::panic::{self, AssertUnwindSafe};
use std::sync::OnceLock;
use std::thread::{self, JoinHandle};

use meridian_model::UnknownVersion;
use meridian_protocol::UnreadableRecord;

use crate::StoreError;
use crate::space::is_full;

#[derive(Debug, thiserror::Error)]
pub enum RoleFailure {
    /// The role restarts from an empty folder, and its peers refill it. With no peers, it stops.
    #[error("its data is damaged: {0}")]
    Damaged(String),
    /// The role restarts from its durable state.
    #[error("its disk is full")]
    Full,
    /// The role restarts from its durable state.
    #[error("its server failed: {0}")]
    Unreachable(String),
    /// The role restarts from its durable state.
    #[error("it cannot import {0}")]
    Import(String),
    /// The role restarts from its durable state. It is not emptied: its peers may have the same record.
    #[error("a record of its log does not decode")]
    Unreadable,
    /// The process stops. After a failed write or sync, the disk's contents are unknown.
    #[error("its disk failed: {0}")]
    Disk(String),
    /// The process stops. The data is intact, so it must not be set aside.
    #[error("{0}. Its data is unchanged; run the release of Meridian that wrote it")]
    Version(#[from] UnknownVersion),
}

impl From<std::io::Error> for RoleFailure {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            _ if is_full(&error) => Self::Full,
            std::io::ErrorKind::InvalidData => Self::Damaged(error.to_string()),
            _ => Self::Disk(error.to_string()),
        }
    }
}

impl From<StoreError> for RoleFailure {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Disk(why) => Self::Disk(why),
            StoreError::Version(why) => Self::Version(why),
            StoreError::Full => Self::Full,
            StoreError::Unreachable(why) | StoreError::Unreadable(why) => Self::Unreachable(why),
            StoreError::Import(why) => Self::Import(why),
            StoreError::Damaged(why) => Self::Damaged(why),
            StoreError::BadCheckpoint => Self::Damaged(error.to_string()),
            StoreError::WouldBlock | StoreError::Diverged => Self::Disk(error.to_string()),
        }
    }
}

impl RoleFailure {
    /// A failed sync is fatal even on a full disk: the kernel may have dropped the dirty pages, and
    /// a second sync would then succeed without them.
    pub fn of_sync(error: std::io::Error) -> Self {
        Self::Disk(error.to_string())
    }

    /// Unwinds out of the role's current step, to the nearest [`catch`], without running the panic
    /// hook.
    pub fn unwind(self) -> ! {
        panic::resume_unwind(Box::new(self))
    }
}

thread_local!(static IS_CATCHING: Cell<bool> = const { Cell::new(false) });

/// After an `Err`, whatever `work` was changing must be dropped without being used.
pub fn catch<T>(work: impl FnOnce() -> T) -> Result<T, RoleFailure> {
    let was_catching = IS_CATCHING.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    IS_CATCHING.set(was_catching);
    result.map_err(|payload| match payload.downcast() {
        Ok(failure) => *failure,
        Err(other) if other.is::<UnreadableRecord>() => RoleFailure::Unreadable,
        Err(other) => panic::resume_unwind(other),
    })
}

/// Whether [`catch`] will turn a panic on this thread into the failure of one role.
pub fn will_be_caught(payload: &dyn Any) -> bool {
    payload.is::<UnreadableRecord>() && IS_CATCHING.get()
}

static BEFORE_HALTING: OnceLock<fn()> = OnceLock::new();

/// Has [`halt`] call `flush`, so that its reason reaches a log that another thread writes.
pub fn before_halting(flush: fn()) {
    BEFORE_HALTING.get_or_init(|| flush);
}

/// Stops the process at once. Peers see a crash, which they are built to survive.
pub fn halt(why: impl Display) -> ! {
    tracing::error!("this node is stopping: {why}");
    BEFORE_HALTING.get().inspect(|flush| flush());
    std::process::exit(1)
}

pub fn spawn_thread(name: &str, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let thread = thread::Builder::new().name(name.to_owned()).spawn(work);
    thread.unwrap_or_else(|error| halt(format!("cannot start a thread: {error}")))
}
