//! A [`Proposal`] on its way to a block, and in one.

use bytes::Bytes;
use meridian_model::LogTime;
use meridian_model::api::StoredKey;
use meridian_model::codec::{self, DecodeError};
use serde::{Deserialize, Serialize};

use super::FlatTransaction;
use super::cursor::Cursor;
use crate::records::{Command, Proposal, ReplyTo};

/// The variant of [`Command::Transact`].
const TRANSACT: u32 = 0;

/// An idempotency key whose client's name is borrowed.
pub type FlatKey<'a> = StoredKey<(&'a str, u64)>;

/// A proposal as a gateway sends it. The gateway encodes its command once, and nobody does again.
pub type PackedProposal = Proposal<PackedCommand>;

/// The encoding of a [`Command`]. One from the network may be malformed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedCommand(pub Bytes);

impl PackedCommand {
    pub fn is_transaction(&self) -> bool {
        Cursor(&self.0).variant() == Some(TRANSACT)
    }

    /// Whether every certifier will be able to read it.
    pub fn is_well_formed(&self) -> bool {
        self.read(&mut FlatTransaction::default()).is_ok()
    }

    /// Any other command than a transaction leaves `rows` empty.
    pub fn read<'a>(&'a self, rows: &mut FlatTransaction<'a>) -> Result<(), DecodeError> {
        let mut bytes = Cursor(&self.0);
        let is_whole = parse_command(&mut bytes, rows).is_some() && bytes.0.is_empty();
        is_whole.then_some(()).ok_or(DecodeError::Malformed)
    }
}

impl<C> Proposal<C> {
    fn map<D>(self, convert: impl FnOnce(C) -> D) -> Proposal<D> {
        let Self { caller, idempotency_key, deadline, budget, command } = self;
        Proposal { caller, idempotency_key, deadline, budget, command: convert(command) }
    }
}

impl From<Proposal> for PackedProposal {
    fn from(proposal: Proposal) -> Self {
        proposal.map(|command| PackedCommand(codec::encode(&command)))
    }
}

impl PackedProposal {
    pub fn unpack(self) -> Result<Proposal, DecodeError> {
        let command = codec::decode(&self.command.0)?;
        Ok(self.map(|_| command))
    }

    /// Appends the encoding of the [`Proposal`].
    pub(crate) fn write(&self, buffer: &mut Vec<u8>) {
        let Self { caller, idempotency_key, deadline, budget, command } = self;
        codec::encode_into(&(caller, idempotency_key, deadline, budget), buffer);
        buffer.extend_from_slice(&command.0);
    }
}

/// A logged [`Proposal`], but for its transaction, whose rows are kept apart to be used again.
#[derive(Debug)]
pub struct FlatProposal<'a> {
    pub caller: ReplyTo,
    pub key: FlatKey<'a>,
    /// The encoding of those two, which its verdict repeats.
    pub(super) encoded_caller: &'a [u8],
    pub(super) encoded_key: &'a [u8],
    pub deadline: LogTime,
    pub budget: u32,
    /// `None` if it is a transaction. The other commands are rare, and are simply decoded.
    pub other_command: Option<Box<Command>>,
}

impl<'a> FlatProposal<'a> {
    /// Reads the first of several proposals, and leaves `rest` at the next.
    pub(crate) fn take(rest: &mut &'a [u8], rows: &mut FlatTransaction<'a>) -> Option<Self> {
        let mut bytes = Cursor(rest);
        let (caller, after_caller) = (bytes.decode()?, bytes);
        let (key, encoded_key) = (bytes.decode()?, bytes.since(after_caller));
        let (deadline, budget) = bytes.decode()?;
        let other_command = parse_command(&mut bytes, rows)?;
        let encoded_caller = after_caller.since(Cursor(std::mem::replace(rest, bytes.0)));
        Some(Self { caller, key, encoded_caller, encoded_key, deadline, budget, other_command })
    }
}

fn parse_command<'a>(
    bytes: &mut Cursor<'a>,
    rows: &mut FlatTransaction<'a>,
) -> Option<Option<Box<Command>>> {
    rows.clear();
    let mut fields = *bytes;
    if fields.variant()? != TRANSACT {
        return bytes.decode().map(Some);
    }
    *bytes = fields;
    rows.parse(bytes).map(|()| None)
}
