//! What no one partition can check. Each such fact is sent to the slice of the log that it is about.

use std::collections::BTreeMap;
use std::fmt;
use std::io;

use meridian_model::{
    BlockId, Field, Instant, Key, Name, Outcome, Position, Region, RequestId, Transaction, Value,
    Write, codec,
};
use serde::{Deserialize, Serialize};

use crate::BreachKind;
use crate::mesh::ShuffleStage;
use crate::record::FrameHeader;
use crate::rules::KnownValue;
use crate::shuffle::{ShuffleFiles, ShuffleWriter};
use crate::slicing::Slicing;

/// Names one send, far from its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SendId {
    pub clock: u16,
    pub sent: Instant,
    pub client: u32,
}

impl From<&FrameHeader> for SendId {
    fn from(head: &FrameHeader) -> Self {
        Self { clock: head.clock, sent: head.sent, client: head.client }
    }
}

impl fmt::Display for SendId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (client, clock, sent) = (self.client, self.clock, self.sent.as_micros());
        write!(f, "client {client} of machine {clock}, sent at {sent} µs")
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Fact {
    /// A request has this position. It entered the log in `region`, if that is known.
    Placed {
        region: Option<Region>,
        is_repeated: bool,
    },
    /// A regional ack came at this time, for a write that is at this position or later.
    Acked {
        region: Region,
        answered: Instant,
    },
    /// All the regional acks in this block must lie at or before this position, or else.
    Covers {
        block: BlockId,
        or_else: BreachKind,
    },
    /// A transaction got its verdict here.
    Case(Box<VerdictCase>),
    Observations(Observations),
    /// A partition assumes that the transaction here made this write. If it knows nothing else of
    /// that transaction, its only evidence is the event or history in `reported_by`.
    Taken {
        write: Write,
        reported_by: Option<ReportedBy>,
    },
    /// An entity ends with this value in an exclusive attribute. These go by value.
    Held {
        name: Name,
        value: Value,
        entity: Key,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VerdictCase {
    pub id: Option<RequestId>,
    pub transaction: Transaction,
    /// `None` if it was never answered, and was seen to commit in an event.
    pub outcome: Option<Outcome>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ReportedBy {
    Event(Option<RequestId>),
    History,
}

/// One thread's writer of facts, which routes each to its slice.
pub(crate) struct FactWriter<'a> {
    writer: ShuffleWriter<'a>,
    slicing: &'a Slicing,
}

impl<'a> FactWriter<'a> {
    pub(crate) fn new(slices: &'a ShuffleFiles<'a>, slicing: &'a Slicing) -> Self {
        Self { writer: ShuffleWriter::new(slices, ShuffleStage::Slices), slicing }
    }

    pub(crate) fn emit(&mut self, position: Position, who: impl Into<SendId>, fact: &Fact) {
        let slice = match fact {
            Fact::Held { value, .. } => {
                (codec::fingerprint(value) % u64::from(self.slicing.count)) as u16
            }
            _ => self.slicing.slice_of(position),
        };
        let told = (position, who.into(), fact);
        self.writer.add(slice, |block| codec::encode_into(&told, block));
    }

    pub(crate) fn finish(self) -> io::Result<()> {
        self.writer.finish()
    }
}

/// What one partition knows of the state just before the verdict's position.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Observations {
    /// How many of the entities that the transaction names it speaks for.
    pub entities: usize,
    /// The last writes to the fields that were read, where they came after the read.
    pub overtaken: BTreeMap<Field, (Position, Option<Value>)>,
    /// A write in doubt could be among those.
    pub is_in_doubt: bool,
    /// One of those has an `as_of`, so a rejection cannot give its values.
    pub may_have_lost: bool,
    pub needed: BTreeMap<Field, KnownValue>,
    /// The conflicts, by index, that could describe a write in doubt.
    pub excused: Vec<usize>,
}

impl Observations {
    pub(crate) fn add(&mut self, other: Self) {
        self.entities += other.entities;
        self.overtaken.extend(other.overtaken);
        self.is_in_doubt |= other.is_in_doubt;
        self.may_have_lost |= other.may_have_lost;
        self.needed.extend(other.needed);
        self.excused.extend(other.excused);
    }
}
