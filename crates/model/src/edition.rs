//! Editions: how a running cluster passes from one release's formats to the next one's.
//!
//! An **edition** is one version of every [`Format`](crate::Format). A build can write several, and
//! its cluster's configuration says which. Finishing an upgrade goes straight to the newest, in two changes:
//!
//! 1. The new edition is *required*. A node that has saved this never again starts on an older
//!    build, and no older build understands its connections.
//! 2. Once every node has saved that, the new edition is *written*.
//!
//! **So nothing in a new format reaches an old build,** even by way of a node that has yet to hear
//! of the second change, and stores or passes on what others have written.

use std::fmt;
use std::sync::atomic::{AtomicU16, Ordering};

use serde::{Deserialize, Serialize};

use crate::format::RAISED;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Edition(pub u8);

impl Edition {
    /// The oldest that this build can write.
    pub const OLDEST: Self = Self::SECOND;
    pub const NEWEST: Self = Self(RAISED.len() as u8 + 1);
    /// The edition of release 0.3.0. A cluster that still names the first edition writes this one.
    pub const SECOND: Self = Self(2);
    /// Whatever release 0.3.0 cannot read must wait until this edition is written.
    pub const THIRD: Self = Self(3);
    /// Whatever release 0.4.0 cannot read must wait until this edition is written.
    pub const FOURTH: Self = Self(4);

    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// That of release 0.2.0, and of any cluster that names none.
impl Default for Edition {
    fn default() -> Self {
        Self(1)
    }
}

impl fmt::Display for Edition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// They differ only while an upgrade is being finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Editions {
    /// Every node's build must know this one.
    pub required: Edition,
    pub written: Edition,
}

/// Why this build cannot run a cluster's node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnfitBuild {
    #[error(
        "the cluster has been upgraded to edition {0} of the formats, and this build knows none \
         after {newest}; use the newer release",
        newest = Edition::NEWEST
    )]
    TooOld(Edition),
    #[error(
        "the cluster writes edition {0} of the formats, and this build writes none before \
         {oldest}; first upgrade to the release in between, and run `meridian upgrade finish`",
        oldest = Edition::OLDEST
    )]
    TooNew(Edition),
}

/// It belongs to the process, as the build does: every encoder of every crate goes by it.
static IN_FORCE: AtomicU16 = AtomicU16::new(u16::from_le_bytes([Edition::NEWEST.0; 2]));

impl Editions {
    /// What this process goes by. That is its newest, until it is [told](Self::enforce) otherwise.
    pub fn in_force() -> Self {
        let [required, written] = IN_FORCE.load(Ordering::Acquire).to_le_bytes().map(Edition);
        Self { required, written }
    }

    pub fn check_build(self) -> Result<(), UnfitBuild> {
        if self.required > Edition::NEWEST {
            Err(UnfitBuild::TooOld(self.required))
        } else if self.written < Edition::OLDEST {
            Err(UnfitBuild::TooNew(self.written))
        } else {
            Ok(())
        }
    }

    /// From now on this process writes as these say. A node must have saved them first.
    pub fn enforce(self) -> Result<(), UnfitBuild> {
        self.check_build()?;
        IN_FORCE.store(u16::from_le_bytes([self.required.0, self.written.0]), Ordering::Release);
        Ok(())
    }
}
