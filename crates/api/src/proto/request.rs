//! Conversions for the requests of `service.proto`.

use std::time::Duration;

use meridian_model::api::{Ack, Call, CallRequest, Error, IdempotencyKey, PageToken, PlainWrite};
use meridian_model::query::Search;
use meridian_model::{Bookmark, Name, Position, Transaction, Value, limits};

use super::data::{
    decode_at, decode_changes, decode_filter, decode_selection, encode_at, encode_changes,
    encode_selection,
};
use super::v1::request::Call as Wire;
use super::v1::watch_request;
use super::{each, required, v1};
use crate::watch::{Start, WatchCursor};

/// Takes the timeout apart from the request, since each send has less of it left.
pub fn encode_request(call: &Call, bookmark: Option<&Bookmark>, timeout: Duration) -> Wire {
    let mut wire = encode_call(call);
    let envelope = envelope(&mut wire);
    *envelope.0 = bookmark.map(Bookmark::to_string).unwrap_or_default();
    *envelope.1 = crate::millis(timeout).max(1);
    wire
}

pub fn decode_request(wire: Option<Wire>) -> Result<CallRequest, Error> {
    let mut wire = required(wire, "the call")?;
    let (bookmark, &mut millis) = envelope(&mut wire);
    let bookmark = decode_bookmark(bookmark)?;
    let timeout = crate::timeout((millis > 0).then_some(millis.into()));
    Ok(CallRequest { call: decode_call(wire)?, bookmark, timeout })
}

pub fn decode_watch(watch: v1::WatchRequest) -> Result<(WatchCursor, Option<Bookmark>), Error> {
    let start = match watch.start {
        None | Some(watch_request::Start::Snapshot(false)) => Start::Now,
        Some(watch_request::Start::Snapshot(true)) => Start::Snapshot,
        Some(watch_request::Start::After(position)) => Start::After(Position(position)),
    };
    Ok((WatchCursor::new(decode_filter(watch.filter)?, start), decode_bookmark(&watch.bookmark)?))
}

/// The bookmark and the timeout, which every request has.
fn envelope(wire: &mut Wire) -> (&mut String, &mut u32) {
    match wire {
        Wire::Write(v1::WriteRequest { bookmark, timeout_ms, .. })
        | Wire::Writes(v1::WritesRequest { bookmark, timeout_ms, .. })
        | Wire::Transact(v1::TransactRequest { bookmark, timeout_ms, .. })
        | Wire::Read(v1::ReadRequest { bookmark, timeout_ms, .. })
        | Wire::Search(v1::SearchRequest { bookmark, timeout_ms, .. })
        | Wire::History(v1::HistoryRequest { bookmark, timeout_ms, .. })
        | Wire::Scan(v1::ScanRequest { bookmark, timeout_ms, .. })
        | Wire::Events(v1::EventsRequest { bookmark, timeout_ms, .. })
        | Wire::Verify(v1::VerifyRequest { bookmark, timeout_ms, .. })
        | Wire::Import(v1::ImportRequest { bookmark, timeout_ms, .. }) => (bookmark, timeout_ms),
    }
}

fn decode_bookmark(text: &str) -> Result<Option<Bookmark>, Error> {
    (!text.is_empty()).then(|| text.parse()).transpose()
}

fn encode_call(call: &Call) -> Wire {
    let id = |idempotency_key: &Option<IdempotencyKey>| {
        idempotency_key.as_ref().map(|idempotency_key| (&idempotency_key.id).into())
    };
    let settled = |idempotency_key: &Option<IdempotencyKey>| {
        idempotency_key.as_ref().map_or(0, |idempotency_key| idempotency_key.settled_below)
    };
    let token = |page: &Option<PageToken>| page.as_ref().map(|page| page.0.clone());
    match call {
        Call::Write { idempotency_key, entity, changes, ack } => Wire::Write(v1::WriteRequest {
            entity: entity.as_str().into(),
            set: encode_changes(changes),
            ack: encode_ack(*ack),
            id: id(idempotency_key),
            settled_below: settled(idempotency_key),
            ..Default::default()
        }),
        Call::Writes { writes, ack } => Wire::Writes(v1::WritesRequest {
            writes: (writes.iter())
                .map(|PlainWrite { idempotency_key, entity, changes }| v1::PlainWrite {
                    entity: entity.as_str().into(),
                    set: encode_changes(changes),
                    id: id(idempotency_key),
                    settled_below: settled(idempotency_key),
                })
                .collect(),
            ack: encode_ack(*ack),
            ..Default::default()
        }),
        Call::Transact { idempotency_key, transaction } => Wire::Transact(v1::TransactRequest {
            reads: transaction.reads.iter().map(Into::into).collect(),
            conditions: transaction.conditions.iter().map(Into::into).collect(),
            writes: transaction.writes.iter().map(Into::into).collect(),
            id: id(idempotency_key),
            settled_below: settled(idempotency_key),
            ..Default::default()
        }),
        Call::Read { entities, at } => Wire::Read(v1::ReadRequest {
            entities: (entities.iter())
                .map(|(key, selection)| v1::Selection {
                    entity: key.as_str().into(),
                    attributes: encode_selection(selection),
                })
                .collect(),
            at: encode_at(*at),
            ..Default::default()
        }),
        Call::Search { search, limit, page, at } => Wire::Search(v1::SearchRequest {
            equals: search.equals.iter().map(Into::into).collect(),
            text: search.text.clone(),
            limit: Some(*limit),
            page: token(page),
            at: encode_at(*at),
            ..Default::default()
        }),
        Call::History { entity, limit, page, at } => Wire::History(v1::HistoryRequest {
            entity: entity.as_str().into(),
            limit: Some(*limit),
            page: token(page),
            at: encode_at(*at),
            ..Default::default()
        }),
        Call::Scan { filter, after, after_attribute, limit, at } => Wire::Scan(v1::ScanRequest {
            filter: Some(filter.into()),
            after: after.as_deref().map(Into::into),
            after_attribute: after_attribute.as_deref().map(Into::into),
            limit: Some(*limit),
            at: encode_at(*at),
            ..Default::default()
        }),
        Call::Events { filter, after, limit } => Wire::Events(v1::EventsRequest {
            filter: Some(filter.into()),
            after: after.map(|position| position.0),
            limit: Some(*limit),
            ..Default::default()
        }),
        Call::Verify { resume } => {
            Wire::Verify(v1::VerifyRequest { resume: token(resume), ..Default::default() })
        }
        Call::Import { recipe } => {
            Wire::Import(v1::ImportRequest { recipe: recipe.clone(), ..Default::default() })
        }
    }
}

fn decode_call(wire: Wire) -> Result<Call, Error> {
    let idempotency_key = |id: Option<v1::RequestId>, settled_below| {
        id.map(|id| IdempotencyKey::new(id.into(), settled_below))
    };
    Ok(match wire {
        Wire::Write(write) => Call::Write {
            idempotency_key: idempotency_key(write.id, write.settled_below),
            entity: write.entity.into(),
            changes: decode_changes(&write.set)?,
            ack: decode_ack(write.ack)?,
        },
        Wire::Writes(v1::WritesRequest { writes, ack, .. }) => {
            let write = |v1::PlainWrite { entity, set, id, settled_below }| {
                let (idempotency_key, changes) =
                    (idempotency_key(id, settled_below), decode_changes(&set)?);
                Ok(PlainWrite { idempotency_key, entity: entity.into(), changes })
            };
            let writes = writes.into_iter().map(write).collect::<Result<_, Error>>()?;
            Call::Writes { writes, ack: decode_ack(ack)? }
        }
        Wire::Transact(transact) => Call::Transact {
            idempotency_key: idempotency_key(transact.id, transact.settled_below),
            transaction: Transaction {
                reads: transact.reads.into_iter().map(Into::into).collect(),
                conditions: each(transact.conditions)?,
                writes: each(transact.writes)?,
                ..Default::default()
            },
        },
        Wire::Read(read) => Call::Read {
            entities: (read.entities.into_iter())
                .map(|selected| (selected.entity.into(), decode_selection(selected.attributes)))
                .collect(),
            at: decode_at(read.at),
        },
        Wire::Search(search) => Call::Search {
            search: Search {
                equals: each(search.equals)?,
                text: search.text,
                ..Default::default()
            },
            limit: search.limit.unwrap_or(limits::DEFAULT_PAGE),
            page: search.page.map(PageToken),
            at: decode_at(search.at),
        },
        Wire::History(history) => Call::History {
            entity: history.entity.into(),
            limit: history.limit.unwrap_or(limits::DEFAULT_PAGE),
            page: history.page.map(PageToken),
            at: decode_at(history.at),
        },
        Wire::Scan(scan) => Call::Scan {
            filter: decode_filter(scan.filter)?,
            after: scan.after.map(Into::into),
            after_attribute: scan.after_attribute.map(Into::into),
            limit: scan.limit.unwrap_or(limits::DEFAULT_PAGE),
            at: decode_at(scan.at),
        },
        Wire::Events(events) => Call::Events {
            filter: decode_filter(events.filter)?,
            after: events.after.map(Position),
            limit: events.limit.unwrap_or(limits::DEFAULT_PAGE),
        },
        Wire::Verify(verify) => Call::Verify { resume: verify.resume.map(PageToken) },
        Wire::Import(import) => Call::Import { recipe: import.recipe },
    })
}

fn encode_ack(ack: Ack) -> i32 {
    if ack == Ack::Regional { v1::Ack::Regional } else { v1::Ack::Global }.into()
}

fn decode_ack(number: i32) -> Result<Ack, Error> {
    match v1::Ack::try_from(number) {
        Ok(v1::Ack::Global) => Ok(Ack::Global),
        Ok(v1::Ack::Regional) => Ok(Ack::Regional),
        Err(_) => Err(Error::invalid(format!("{number} is not a kind of ack"))),
    }
}

impl From<&(Name, Value)> for v1::Attribute {
    fn from((name, value): &(Name, Value)) -> Self {
        Self { name: name.as_str().into(), value: Some(value.into()) }
    }
}

impl TryFrom<v1::Attribute> for (Name, Value) {
    type Error = Error;

    fn try_from(v1::Attribute { name, value }: v1::Attribute) -> Result<Self, Error> {
        Ok((name.into(), required(value, "the value to search for")?.try_into()?))
    }
}
