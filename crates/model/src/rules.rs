//! The rules by which a fold's verdicts are made.
//!
//! Any fold may be certified again, by any later build. So **a change to how verdicts are made takes
//! a new number here,** and the certifier keeps the old behaviour for the old numbers. The number
//! travels in the fold. Nothing else may switch a rule: not another field, an edition or the build.

use serde::{Deserialize, Serialize};

use crate::Edition;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Rules(u8);

impl Rules {
    /// Those of release 0.3.0, for which no name is reserved. No fold states this number.
    pub const SECOND: Self = Self(2);
    /// Those of release 0.4.0. No fold states this number either.
    pub const THIRD: Self = Self(3);
    pub const FOURTH: Self = Self(4);

    /// What new folds state, once this edition is written.
    pub fn stated_in(edition: Edition) -> Option<Self> {
        (edition >= Edition::FOURTH).then_some(Self::FOURTH)
    }

    /// A pointer may not lead to a reserved key, and a removal with the marker is an erasure.
    pub fn reserves_names(self) -> bool {
        self >= Self::THIRD
    }

    /// A false pending value declines a transaction, even if one of its reads was overtaken.
    pub fn tests_pending_values_first(self) -> bool {
        self >= Self::FOURTH
    }

    /// A request that may have been forgotten is too old, even if another has its id now.
    pub fn doubts_reuse(self) -> bool {
        self >= Self::FOURTH
    }

    /// A decline is remembered with the entities that its values were copied from. So only an erasure
    /// of those, or of the entities that it names, drops its values.
    pub fn traces_copies(self) -> bool {
        self >= Self::FOURTH
    }
}

impl Default for Rules {
    fn default() -> Self {
        Self::THIRD
    }
}
