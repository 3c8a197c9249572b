//! The requests of `service.proto`.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::api::{
    Ack, Call, CallRequest, Error, IdempotencyKey, PageToken, PlainWrite, Rehearsal, WatchOptions,
};
use meridian_model::query::Search;
use meridian_model::shedding::{CallFamily, Stage, Ticket};
use meridian_model::{Bookmark, Changes, RequestId, Stamp, Transaction, limits};

use super::BOOKMARK;
use super::codec::{
    Decoded, FieldBudget, ProtoField, ProtoMessage, ProtoReader, ProtoWriter, encoded_as, invalid,
};
use super::data::{as_of_guards, take_as_of};
use super::transaction::read_set;
use crate::watch::{Start, WatchCursor};

/// The number of each call in `Request`, which is also that of its reply in `Response`.
pub(super) mod calls {
    pub(crate) const WRITE: usize = 2;
    pub(crate) const TRANSACT: usize = 3;
    pub(crate) const READ: usize = 4;
    pub(crate) const SEARCH: usize = 5;
    pub(crate) const HISTORY: usize = 6;
    pub(crate) const SCAN: usize = 7;
    pub(crate) const EVENTS: usize = 8;
    pub(crate) const VERIFY: usize = 9;
    pub(crate) const IMPORT: usize = 10;
    pub(crate) const WRITES: usize = 11;
    pub(crate) const STAMP: usize = 12;
}
use calls::*;

/// The number of the `timeout_ms` field, in every request.
const TIMEOUT: usize = 15;
/// The numbers of `draw` and `stage` in `Request`.
const DRAW: usize = 13;
const STAGE: usize = 14;

/// Appends a `Request` with no tag. `timeout` is what is left of the request's own for this send.
pub fn encode_request(request: &CallRequest, timeout: Duration, bytes: &mut Vec<u8>) {
    let number = match request.call {
        Call::Write { .. } => WRITE,
        Call::Transact { .. } => TRANSACT,
        Call::Read { .. } | Call::PipelinedRead { .. } => READ,
        Call::Search { .. } => SEARCH,
        Call::History { .. } => HISTORY,
        Call::Scan { .. } => SCAN,
        Call::Events { .. } => EVENTS,
        Call::Verify { .. } => VERIFY,
        Call::Import { .. } => IMPORT,
        Call::Writes { .. } => WRITES,
        Call::Stamp => STAMP,
    };
    ProtoWriter { bytes, cluster: None }.embed(number, |out| {
        write_call(&request.call, out);
        out.put(BOOKMARK, &request.bookmark).put(TIMEOUT, &crate::millis(timeout).max(1));
    });
}

/// Appends the fields of a `Request` that hold its ticket.
pub fn encode_ticket(ticket: Ticket, bytes: &mut Vec<u8>) {
    let stage = Some(ticket.stage).filter(|stage| *stage != Stage::Unmarked);
    ProtoWriter { bytes, cluster: None }.put(DRAW, &ticket.draw).put(STAGE, &stage);
}

/// Reads only as much of a `Request` as decides whether it is shed.
pub fn peek_request(bytes: &[u8]) -> Result<(CallFamily, Ticket), Error> {
    decode(bytes, |request| {
        let family = UnaryMethod(request.which(WRITE..=STAMP)?).family();
        Ok((family, Ticket::new(request.get(STAGE)?, request.get(DRAW)?)?))
    })
}

/// Decodes a `Request`.
pub fn decode_request(bytes: &[u8]) -> Result<CallRequest, Error> {
    decode(bytes, |request| {
        let number = request.which(WRITE..=STAMP)?;
        request.embedded(number, |call| read_request(number, call))
    })
}

/// A gRPC method that takes one request and gives one response.
#[derive(Clone, Copy)]
pub struct UnaryMethod(usize);

impl UnaryMethod {
    pub fn named(name: &str) -> Option<Self> {
        Some(Self(match name {
            "Write" => WRITE,
            "Transact" => TRANSACT,
            "Read" => READ,
            "Search" => SEARCH,
            "History" => HISTORY,
            "Scan" => SCAN,
            "Events" => EVENTS,
            "Verify" => VERIFY,
            "Import" => IMPORT,
            "Writes" => WRITES,
            "Stamp" => STAMP,
            _ => return None,
        }))
    }

    pub fn family(self) -> CallFamily {
        match self.0 {
            WRITE | WRITES => CallFamily::Write,
            READ | SEARCH | HISTORY | SCAN => CallFamily::Query,
            TRANSACT => CallFamily::Transact,
            _ => CallFamily::Other,
        }
    }

    /// Decodes this method's request: a `WriteRequest`, a `ReadRequest`, and so on.
    pub fn decode(self, bytes: &[u8]) -> Result<CallRequest, Error> {
        decode(bytes, |call| read_request(self.0, call))
    }
}

/// Decodes a `WatchRequest`.
pub fn decode_watch(bytes: &[u8]) -> Result<(WatchCursor, Option<Bookmark>), Error> {
    decode(bytes, |watch| {
        let start = match watch.which(2..=3)? {
            2 => Start::After(watch.get(2)?),
            3 if watch.get(3)? => Start::Snapshot,
            0 if watch.has_other_than(&[1, BOOKMARK]) => {
                return invalid("the watch's start may be of a later release than this gateway");
            }
            _ => Start::Now,
        };
        Ok((
            WatchCursor::new(watch.get(1)?, start).with_options(take_options(watch)),
            read_bookmark(watch)?,
        ))
    })
}

/// Splits a `SessionRequest` into its `ping`, and each `Request` with its tag. The requests stay
/// encoded until the session has room for them.
pub fn decode_session(bytes: &Bytes) -> Result<(bool, Vec<(u64, Bytes)>), Error> {
    decode(bytes, |session| {
        let requests = session.each(1).map(|request: Decoded<&[u8]>| {
            let request = request?;
            Ok((decode(request, |it| it.get(1))?, bytes.slice_ref(request)))
        });
        Ok((session.get(2)?, requests.collect::<Decoded<_>>()?))
    })
}

fn decode<T>(bytes: &[u8], read: impl FnOnce(&ProtoReader<'_>) -> Decoded<T>) -> Result<T, Error> {
    let budget = FieldBudget::of_request();
    ProtoReader::read(bytes, &budget, read).map_err(|error| *error)
}

fn write_call(call: &Call, out: &mut ProtoWriter<'_>) {
    match call {
        Call::Write { idempotency_key, entity, changes, ack } => {
            out.put(1, entity).put(2, changes).put(3, ack).put(12, idempotency_key);
            out.put_guards(as_of_guards(changes.as_of()))
        }
        Call::Writes { writes, ack } => out.put(1, writes).put(3, ack),
        Call::Transact { idempotency_key, transaction } => {
            let Transaction { reads, searches, conditions, writes, key_scope: _ } = transaction;
            out.put(1, reads).put(1, searches);
            out.put(2, conditions).put(3, writes).put(12, idempotency_key)
        }
        Call::Read { entities, at } => out.put(1, entities).put(2, at),
        Call::PipelinedRead { entities, at, rehearsal } => {
            out.put(1, entities).put(2, at).put(3, &true);
            match rehearsal {
                Rehearsal::None => out,
                Rehearsal::Offered => out.put(4, &true),
                Rehearsal::Done(announced) => out.put(5, announced),
            }
        }
        Call::Search { search, limit, page, at } => {
            let Search {
                equals,
                text,
                key_scope: _,
                filters,
                sort,
                attributes,
                count,
                for_transaction,
            } = search;
            out.put(1, equals).put(2, text).put(3, limit).put(4, page).put(5, at);
            out.put(6, filters).put(7, sort).put(8, attributes).put(9, &count.then_some(true));
            out.put(10, &for_transaction.then_some(true))
        }
        Call::History { entity, limit, page, at } => {
            out.put(1, entity).put(2, limit).put(3, page).put(4, at)
        }
        Call::Scan { filter, after, after_attribute, limit, at, for_watch, marks } => {
            out.put(1, filter).put(2, after).put(3, limit).put(4, at);
            out.put(5, after_attribute).put(6, for_watch).put_guards([marks.then_some(1), None])
        }
        Call::Events { filter, after, limit, options } => {
            out.put(1, filter).put(2, after).put(3, limit);
            out.put_guards([options.marks, options.values].map(|is_set| is_set.then_some(1)))
        }
        Call::Verify { resume } => out.put(1, resume),
        Call::Import { recipe } => out.put(1, recipe),
        Call::Stamp => out,
    };
}

fn read_request(number: usize, it: &ProtoReader<'_>) -> Decoded<CallRequest> {
    let limit = |number| it.get::<Option<_>>(number).map(|it| it.unwrap_or(limits::DEFAULT_PAGE));
    // Only the caller's token may narrow the key scope, so no request has a field for it.
    let key_scope = Default::default();
    let call = match number {
        WRITE => PlainWrite::read(it)?.into_call(it.get(3)?),
        WRITES => Call::Writes { writes: it.get(1)?, ack: it.get(3)? },
        TRANSACT => {
            let ((reads, searches), conditions, writes) = (read_set(it)?, it.get(2)?, it.get(3)?);
            let transaction = Transaction { reads, searches, conditions, writes, key_scope };
            Call::Transact { idempotency_key: it.get(12)?, transaction }
        }
        READ => {
            let pipelined = Rehearsal::of_request(it.get(3)?, it.get(4)?, it.get(5)?)?;
            Call::read(it.get(1)?, it.get(2)?, pipelined)
        }
        SEARCH => {
            let search = Search {
                equals: it.get(1)?,
                text: it.get(2)?,
                key_scope,
                filters: it.get(6)?,
                sort: it.get(7)?,
                attributes: it.get(8)?,
                count: it.get(9)?,
                for_transaction: it.get(10)?,
            };
            Call::Search { search, limit: limit(3)?, page: it.get(4)?, at: it.get(5)? }
        }
        HISTORY => {
            Call::History { entity: it.get(1)?, limit: limit(2)?, page: it.get(3)?, at: it.get(4)? }
        }
        SCAN => {
            let (filter, after, after_attribute) = (it.get(1)?, it.get(2)?, it.get(5)?);
            Call::Scan {
                filter,
                after,
                after_attribute,
                limit: limit(3)?,
                at: it.get(4)?,
                for_watch: it.get(6)?,
                marks: it.take_guard(0) > Some(0),
            }
        }
        EVENTS => Call::Events {
            filter: it.get(1)?,
            after: it.get(2)?,
            limit: limit(3)?,
            options: take_options(it),
        },
        VERIFY => Call::Verify { resume: it.get(1)? },
        IMPORT => Call::Import { recipe: it.get(1)? },
        STAMP => Call::Stamp,
        _ => return invalid("the call is missing, or is of a later release than this gateway"),
    };
    let timeout = crate::timeout(Some(it.get(TIMEOUT)?).filter(|millis| *millis > 0));
    Ok(CallRequest { call, bookmark: read_bookmark(it)?, timeout })
}

fn read_bookmark(request: &ProtoReader<'_>) -> Decoded<Option<Bookmark>> {
    let text: &str = request.get(BOOKMARK)?;
    Ok((!text.is_empty()).then(|| text.parse()).transpose()?)
}

fn take_options(watch: &ProtoReader<'_>) -> WatchOptions {
    let [marks, values] = watch.take_guards().map(|flag| flag > Some(0));
    WatchOptions { marks, values }
}

impl ProtoMessage<'_> for PlainWrite {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        out.put(1, &self.entity).put(2, &self.changes).put(12, &self.idempotency_key);
        out.put_guards(as_of_guards(self.changes.as_of()));
    }

    fn read(write: &ProtoReader<'_>) -> Decoded<Self> {
        let (entity, changes) =
            (write.get(1)?, write.get::<Changes>(2)?.with_as_of(take_as_of(write)?));
        Ok(Self { entity, changes, idempotency_key: write.get(12)? })
    }
}

/// A type whose text is opaque to clients. Every answer has two, so they are spelled in place.
macro_rules! spelled {
    ($($type:ty),*) => {$(
        impl ProtoField<'_> for $type {
            fn put(&self, number: usize, out: &mut ProtoWriter<'_>) {
                out.embed(number, |out| write!(out.bytes, "{self}").expect("a Vec takes any text"));
            }

            fn get(message: &ProtoReader<'_>, number: usize) -> Decoded<Self> {
                Ok(message.get::<&str>(number)?.parse()?)
            }
        }
    )*};
}

spelled!(Bookmark, Stamp);

encoded_as! {
    PageToken as String: |it| it.0.as_str(), |it| Ok(PageToken(it));
    Stage as u64: |it| *it as u64, |it| match it {
        0 => Ok(Stage::Unmarked),
        1 => Ok(Stage::First),
        2 => Ok(Stage::Later),
        _ => invalid(format!("{it} is not a stage of a transaction")),
    };
    Ack as u64: |it| u64::from(*it == Ack::Regional), |it| match it {
        0 => Ok(Ack::Global),
        1 => Ok(Ack::Regional),
        _ => invalid(format!("{it} is not a kind of ack")),
    };
}

/// Two fields: `id`, and `settled_below` with the next number.
impl ProtoField<'_> for IdempotencyKey {
    fn put(&self, number: usize, out: &mut ProtoWriter<'_>) {
        out.embed(number, |id| {
            self.id.write(id);
            id.put(3, &self.stamp);
        });
        out.put(number + 1, &self.settled_below);
    }

    fn get(request: &ProtoReader<'_>, number: usize) -> Decoded<Self> {
        let read =
            |id: &ProtoReader<'_>| Ok((RequestId::read(id)?, crate::parse_stamp(id.get(3)?)?));
        let (id, stamp) = request.embedded(number, read)?;
        Ok(Self { stamp, ..Self::new(id, request.get(number + 1)?) })
    }
}
