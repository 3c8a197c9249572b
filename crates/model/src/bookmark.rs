//! A causal token: what a client has seen and written. A read that presents it, in any region, sees
//! at least that much.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::api::Error;
use crate::codec::DecodeError;
use crate::{BlockNumber, ClusterId, Format, LogPoint, Origin, Position, SealedBlock, codec};

/// Far more regional logs than a real bookmark names. It bounds the cost of a forged one.
const MAX_LOGS: usize = 64;
/// The same for timelines. Only bookmarks that are joined, and not sent, gather more than a few.
const MAX_POINTS: usize = 64;

/// Tells one founding of a cluster from another, which may have the same cluster file. The
/// merger's first leader draws it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId(pub u32);

impl LogId {
    /// Whether both are known, and differ.
    pub fn conflict(one: Option<Self>, other: Option<Self>) -> bool {
        one.zip(other).is_some_and(|(one, other)| one != other)
    }
}

impl fmt::Display for LogId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

/// One block of one regional log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BlockId {
    pub origin: Origin,
    pub number: BlockNumber,
}

/// Covers the global log through `position`, and regional acks that had no position yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    pub cluster: ClusterId,
    /// `None` until a gateway that knows it has answered.
    pub log: Option<LogId>,
    pub position: Position,
    /// Which branch of the log that is on. There is at most one point of each timeline, so a later
    /// answer cannot hide a lost one. A gateway drops those that it finds in the log.
    pub points: SmallVec<[LogPoint; 1]>,
    /// At most one block of each generation of each regional log.
    pub unmerged: Vec<SealedBlock>,
}

impl Bookmark {
    pub fn at(cluster: ClusterId, position: Position) -> Self {
        Self { cluster, log: None, position, points: SmallVec::new(), unmerged: Vec::new() }
    }

    /// Whether it is small enough to have come from an answer.
    pub fn is_plausible(&self) -> bool {
        self.unmerged.len() <= MAX_LOGS && self.points.len() <= MAX_POINTS
    }

    /// Holds good only in a log that has `point`.
    pub fn depend_on(&mut self, point: LogPoint) {
        match self.points.iter_mut().find(|known| known.timeline == point.timeline) {
            Some(known) => *known = point.max(*known),
            None => self.points.push(point),
        }
        self.points.sort_unstable();
        self.points.drain(..self.points.len().saturating_sub(MAX_POINTS));
    }

    /// Also covers `block`, and the blocks before it.
    pub fn cover(&mut self, block: SealedBlock) {
        block.add_to(&mut self.unmerged);
    }

    /// Whether both are from one founding of one cluster, as far as they say.
    pub fn can_join(&self, other: &Self) -> bool {
        self.cluster == other.cluster && !LogId::conflict(self.log, other.log)
    }

    /// Also covers everything that `other` does, which it must be [able to](Self::can_join).
    pub fn join(&mut self, other: &Self) {
        self.log = self.log.or(other.log);
        self.position = self.position.max(other.position);
        other.points.iter().for_each(|point| self.depend_on(*point));
        other.unmerged.iter().for_each(|block| self.cover(*block));
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        codec::as_text(Format::Bookmark, self).fmt(f)
    }
}

impl FromStr for Bookmark {
    type Err = Error;

    /// Accepts several bookmarks separated by commas, and joins them. They are opaque to clients,
    /// which could not do that themselves.
    fn from_str(text: &str) -> Result<Self, Error> {
        let malformed =
            || Error::invalid("the bookmark is malformed; send one exactly as an answer gave it");
        let mut parts =
            text.split(',').map(|part| match codec::from_text::<Self>(Format::Bookmark, part) {
                Err(DecodeError::Version(why)) => {
                    Err(Error::invalid(format!("the bookmark is from another release: {why}")))
                }
                part => part.ok().filter(Self::is_plausible).ok_or_else(malformed),
            });
        let first = parts.next().expect("a split has a first part")?;
        parts.try_fold(first, |mut joined, part| {
            let part = part?;
            if !joined.can_join(&part) {
                return Err(Error::invalid("the bookmarks are from different clusters"));
            }
            joined.join(&part);
            joined.is_plausible().then_some(joined).ok_or_else(malformed)
        })
    }
}
