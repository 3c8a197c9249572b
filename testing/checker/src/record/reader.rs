//! Reads frames back, without copying them.

use meridian_model::api::Call;
use meridian_model::codec::{decode_prefix, encode_into};
use meridian_model::query::{Filter, Search};
use meridian_model::{Outcome, Position, Selection, Transaction, Write};
use serde::Deserialize;

use super::{EntryHead, Head, Id, Kind, Page, Record, Written, open_block};

/// Where a frame, or something inside one, begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Spot {
    block: u32,
    offset: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct Cursor<'r> {
    spot: Spot,
    rest: &'r [u8],
}

impl<'r> Cursor<'r> {
    pub(crate) fn spot(&self) -> Spot {
        self.spot
    }

    /// From here to the end of the frame.
    pub(crate) fn bytes(&self) -> &'r [u8] {
        self.rest
    }

    pub(crate) fn take<T: Deserialize<'r>>(&mut self) -> T {
        let (value, rest) = postcard::take_from_bytes(self.rest).expect("frames are well formed");
        self.spot.offset += (self.rest.len() - rest.len()) as u32;
        self.rest = rest;
        value
    }

    /// The next value, with its encoding.
    pub(crate) fn span<T: Deserialize<'r>>(&mut self) -> (T, &'r [u8]) {
        let (before, value) = (self.rest, self.take());
        (value, &before[..before.len() - self.rest.len()])
    }

    pub(crate) fn spans<T: Deserialize<'r>>(mut self) -> impl Iterator<Item = (T, &'r [u8])> {
        std::iter::from_fn(move || (!self.rest.is_empty()).then(|| self.span()))
    }

    /// The values from here to the end of the frame.
    pub(crate) fn items<T: Deserialize<'r>>(mut self) -> impl Iterator<Item = (Spot, T)> {
        std::iter::from_fn(move || (!self.rest.is_empty()).then(|| (self.spot, self.take())))
    }

    /// The entries from here to the end of the frame, each with its writes.
    pub(crate) fn entries(
        mut self,
    ) -> impl Iterator<Item = (Spot, EntryHead<'r>, Vec<(Spot, Written<'r>)>)> {
        std::iter::from_fn(move || {
            let spot = (!self.rest.is_empty()).then_some(self.spot)?;
            let head: EntryHead<'r> = self.take();
            Some((spot, head, (0..head.writes).map(|_| (self.spot, self.take())).collect()))
        })
    }
}

pub(crate) struct Frame<'r> {
    pub spot: Spot,
    pub head: Head,
    pub body: Cursor<'r>,
}

impl Frame<'_> {
    /// The position that the reply names, if there was a reply and it names one.
    pub(crate) fn position(&self) -> Option<Position> {
        self.head.answer.ok().flatten()
    }

    fn end(&self) -> Spot {
        Spot { offset: self.body.spot.offset + self.body.rest.len() as u32, ..self.spot }
    }
}

impl Record {
    pub(crate) fn frames(&self) -> impl Iterator<Item = Frame<'_>> {
        (0..self.blocks.len()).flat_map(|block| self.frames_in(block))
    }

    fn frames_in(&self, block: usize) -> impl Iterator<Item = Frame<'_>> {
        let mut next = Spot { block: block as u32, offset: 0 };
        std::iter::from_fn(move || {
            let more = (next.offset as usize) < self.blocks[block].len();
            more.then(|| self.frame(next)).inspect(|frame| next = frame.end())
        })
    }

    pub(crate) fn frame(&self, spot: Spot) -> Frame<'_> {
        let (length, rest) = self.bytes_from(spot).split_first_chunk().expect("a frame's length");
        let rest = &rest[..u32::from_le_bytes(*length) as usize];
        let mut body = Cursor { spot: Spot { offset: spot.offset + 4, ..spot }, rest };
        Frame { spot, head: body.take(), body }
    }

    /// The frame that holds `spot`.
    pub(crate) fn frame_around(&self, spot: Spot) -> Frame<'_> {
        let mut start = Spot { offset: 0, ..spot };
        loop {
            let length = self.bytes_from(start).first_chunk().expect("a spot lies in a frame");
            let end = Spot { offset: start.offset + 4 + u32::from_le_bytes(*length), ..spot };
            if spot < end {
                return self.frame(start);
            }
            start = end;
        }
    }

    pub(crate) fn read<'r, T: Deserialize<'r>>(&'r self, spot: Spot) -> T {
        Cursor { spot, rest: self.bytes_from(spot) }.take()
    }

    fn bytes_from(&self, spot: Spot) -> &[u8] {
        let block = match (spot.block as usize).checked_sub(self.blocks.len()) {
            Some(kept) => &self.kept[kept],
            None => &self.blocks[spot.block as usize],
        };
        &block[spot.offset as usize..]
    }

    /// Stores a write that the checker worked out, where it can be [read](Self::read) like any
    /// that was recorded.
    pub(crate) fn keep(&mut self, write: &Write) -> Spot {
        let block = open_block(&mut self.kept);
        let offset = block.len();
        encode_into(write, block);
        Spot { block: (self.blocks.len() + self.kept.len() - 1) as u32, offset: offset as u32 }
    }

    /// Describes the exchange that holds `spot`, for a person. A frame that has yet to be dealt
    /// must be told its `clock`.
    pub(crate) fn describe(&self, spot: Spot, clock: Option<u16>) -> String {
        let Frame { head, body, .. } = self.frame_around(spot);
        let clock = clock.unwrap_or(head.clock);
        let Head { kind, client, region, snapshot, .. } = head;
        let (sent, answered) = (head.sent.as_micros(), head.answered.as_micros());
        let answer = match head.answer {
            Ok(Some(position)) => format!("position {position}"),
            Ok(None) => "no position".to_owned(),
            Err(failure) => failure.code.name().to_owned(),
        };
        let bookmark = head.carried.map_or(String::new(), |mark| format!(" with {mark:?}"));
        let call = match kind {
            Kind::GlobalWrite | Kind::RegionalWrite | Kind::Transact => request(kind, body),
            Kind::Invalid => format!("{:?}", decode_prefix::<Call>(body.bytes())),
            _ if body.bytes().is_empty() => format!("{snapshot:?}"),
            _ => format!("{snapshot:?} {}", query(kind, body)),
        };
        format!(
            "client {client} of machine {clock}, region {region}, {sent} to {answered} µs\
             {bookmark} -> {answer}: {kind:?} {call}"
        )
    }
}

fn request(kind: Kind, mut body: Cursor<'_>) -> String {
    let id = body.take::<Option<Id<'_>>>();
    let id = id.map_or(String::new(), |id| format!("{}#{} ", id.client, id.sequence));
    if kind == Kind::Transact {
        let (outcome, transaction): (Option<Outcome>, Transaction) = body.take();
        format!("{id}{transaction:?} {outcome:?}")
    } else {
        format!("{id}{:?}", body.take::<Written<'_>>())
    }
}

fn query(kind: Kind, mut body: Cursor<'_>) -> String {
    match kind {
        Kind::Read => format!("{:?}", body.take::<Vec<(&str, Selection)>>()),
        Kind::Scan => format!("{:?}", body.take::<(Filter, Option<&str>)>()),
        Kind::Search => format!("{:?}", body.take::<(Page<'_>, Search)>().1),
        Kind::History => body.take::<(Page<'_>, &str)>().1.to_owned(),
        Kind::Events => format!("{:?}", body.take::<(Filter, Option<Position>)>()),
        _ => String::new(),
    }
}
