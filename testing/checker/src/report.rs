//! What a check found, and what it could not find out.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// Breaches of one kind that are described. The rest are only counted.
pub const DESCRIBED: usize = 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckReport {
    /// At most [`DESCRIBED`] of each kind.
    pub breaches: Vec<Breach>,
    /// How many there were of each kind.
    pub breach_counts: BTreeMap<BreachKind, u64>,
    /// Answers that were checked against the log in full.
    pub checked: CheckCounts,
    /// Answers that depend on a write whose position the record does not show. Whatever in them
    /// does not depend on it was still checked. One whose entities lie in several partitions may be
    /// counted for each, so this errs high.
    pub unchecked: CheckCounts,
    /// Requests whose outcome is still unknown: no resend, event or history settled them.
    pub unsettled: u64,
    /// Entities in the final reads. If 0, nothing was checked without trusting positions.
    pub closing_entities: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckCounts {
    /// Acks of plain writes.
    pub writes: u64,
    pub verdicts: u64,
    /// Reads, and pages of scans.
    pub reads: u64,
    pub searches: u64,
    pub histories: u64,
    /// Batches of events, and progress marks.
    pub deliveries: u64,
}

impl CheckReport {
    /// Until it is [finished](Self::finish), `checked` counts every answer.
    pub(crate) fn add(&mut self, mut other: Self) {
        for breach in other.breaches {
            if self.breaches.iter().filter(|it| it.kind == breach.kind).count() < DESCRIBED {
                self.breaches.push(breach);
            }
        }
        for (kind, count) in other.breach_counts {
            *self.breach_counts.entry(kind).or_default() += count;
        }
        self.checked.pair(&mut other.checked, |sum, more| *sum += *more);
        self.unchecked.pair(&mut other.unchecked, |sum, more| *sum += *more);
        self.unsettled += other.unsettled;
        self.closing_entities += other.closing_entities;
    }

    pub(crate) fn finish(mut self) -> Self {
        self.checked.pair(&mut self.unchecked, |checked, unchecked| {
            *unchecked = (*unchecked).min(*checked);
            *checked -= *unchecked;
        });
        self.breaches.sort_by_key(|breach| breach.kind);
        self
    }
}

impl CheckCounts {
    fn pair(&mut self, other: &mut Self, mut visit: impl FnMut(&mut u64, &mut u64)) {
        self.counts().into_iter().zip(other.counts()).for_each(|(a, b)| visit(a, b));
    }

    fn counts(&mut self) -> [&mut u64; 6] {
        let Self { writes, verdicts, reads, searches, histories, deliveries } = self;
        [writes, verdicts, reads, searches, histories, deliveries]
    }

    pub fn total(&self) -> u64 {
        self.writes + self.verdicts + self.reads + self.searches + self.histories + self.deliveries
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Breach {
    pub kind: BreachKind,
    /// Its number among the promises.
    pub promise: u8,
    /// What was expected, and what was found.
    pub detail: String,
    /// The exchanges involved.
    pub operations: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BreachKind {
    /// The final state lacks an acked write.
    LostAck,
    /// An event or a history shows a request's write other than as it was asked for.
    AlteredWrite,
    /// A request that was refused, rejected, declined or expired is in the log.
    RefusalTookEffect,
    WrongRead,
    WrongScan,
    /// A search gave an entity that does not match.
    StaleHit,
    MissingHit,
    RepeatedHit,
    /// A page is over its limit, short before the end, or not at its first page's position.
    WrongPage,
    /// An answer is not at the position asked for, or `too_old` names no range that excludes it.
    WrongSnapshot,
    /// An answer is from before a write that its bookmark covers.
    MissedOwnWrite,
    StaleCommit,
    /// A transaction committed although a condition was false, or it could not be carried out.
    FalseCommit,
    NeedlessRejection,
    /// A rejection was due, but its conflicts are not the writes that overtook the reads.
    WrongConflict,
    WrongDecline,
    /// One id took two positions, or got two outcomes.
    RepeatedRequest,
    /// A different request under a used id was answered as if it were the first.
    ReusedId,
    /// Two requests were given one position.
    SharedPosition,
    /// A request is ordered before something that was answered before it was sent.
    RealTime,
    /// A write is not ordered after everything that its bookmark covers.
    BeforeBookmark,
    /// An answer is from before its bookmark's position.
    WentBack,
    /// A bookmark covers too little, or one from another cluster was accepted.
    WrongBookmark,
    /// A `latest` read is from before a global ack that preceded it.
    StaleLatest,
    /// An event or a history shows a write that nobody asked for.
    InventedWrite,
    /// The stores' digests differ.
    StoresDisagree,
    MissingEvent,
    /// An event is repeated, out of order, outside its filter, or has the wrong id or origin.
    WrongEvent,
    /// An event has only some of a transaction's matching writes.
    SplitEvent,
    WrongHistory,
    /// Two entities end with the same value in an exclusive attribute.
    DoubleBooking,
    /// A reply is not of its call's kind.
    GarbledReply,
    /// A request was called invalid, and nothing is wrong with it.
    NeedlessInvalid,
}

impl BreachKind {
    /// The promise that it breaks most directly.
    pub fn promise(self) -> u8 {
        match self {
            Self::LostAck | Self::AlteredWrite => 1,
            Self::WrongRead | Self::WrongScan | Self::WrongPage | Self::WrongSnapshot => 3,
            Self::StaleHit | Self::MissingHit | Self::RepeatedHit => 3,
            Self::StaleLatest | Self::GarbledReply => 3,
            Self::MissedOwnWrite => 4,
            Self::StaleCommit | Self::FalseCommit | Self::DoubleBooking => 6,
            Self::NeedlessRejection | Self::WrongConflict | Self::WrongDecline => 7,
            Self::RefusalTookEffect => 7,
            Self::RepeatedRequest | Self::ReusedId => 8,
            Self::SharedPosition => 10,
            Self::RealTime | Self::BeforeBookmark => 11,
            Self::WentBack | Self::WrongBookmark => 14,
            Self::InventedWrite | Self::StoresDisagree => 15,
            Self::MissingEvent | Self::WrongEvent | Self::SplitEvent => 17,
            Self::WrongHistory => 18,
            Self::NeedlessInvalid => 23,
        }
    }
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "promise {} ({:?}): {}", self.promise, self.kind, self.detail)?;
        self.operations.iter().try_for_each(|operation| write!(f, "\n    {operation}"))
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let breaches: u64 = self.breach_counts.values().sum();
        let (checked, unchecked) = (self.checked.total(), self.unchecked.total());
        write!(f, "{breaches} breaches; {checked} answers checked, {unchecked} unchecked; ")?;
        write!(f, "{} outcomes never settled", self.unsettled)?;
        self.breaches.iter().try_for_each(|breach| write!(f, "\n{breach}"))
    }
}
