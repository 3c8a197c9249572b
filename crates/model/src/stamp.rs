//! Says where and when a request was born, by the logs and not by any clock.
//!
//! Every answer has a stamp, and an id may carry one. A dedup table keeps the newest stamp that it
//! has forgotten, and runs no unknown id whose stamp is not newer. **That is safe whatever a stamp
//! says, so long as a resend keeps it.** What it says matters only to progress: a new stamp must
//! soon be newer than that of any request which has run.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::api::Error;
use crate::codec::DecodeError;
use crate::{BlockNumber, Format, LogId, Position, Region, codec};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// `None` if its gateway had heard of no fold.
    pub log: Option<LogId>,
    /// The only region that takes a plain write with this stamp.
    pub region: Region,
    pub extent: LogExtent,
}

/// How far the logs had come, in the order of its fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogExtent {
    /// The request can take only a later position. Positions rise through every rebuild of a
    /// region and every restore, which block numbers do not.
    pub position: Position,
    /// Of the region's own log, which goes on while the region is cut off.
    pub block: BlockNumber,
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        codec::as_text(Format::Stamp, self).fmt(f)
    }
}

impl FromStr for Stamp {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        codec::from_text(Format::Stamp, text).map_err(|error| match error {
            DecodeError::Version(why) => {
                Error::invalid(format!("the stamp is not one of this release's: {why}"))
            }
            _ => Error::invalid("the stamp is malformed; send one exactly as an answer gave it"),
        })
    }
}
