//! Reads each call's body, and a watch's query string.

use std::collections::BTreeSet;

use meridian_model::api::{
    Ack, Call, CallRequest, Error, IdempotencyKey, PageToken, PlainWrite, Rehearsal, WatchOptions,
};
use meridian_model::query::{KeyFilter, Search};
use meridian_model::shedding::CallFamily;
use meridian_model::{
    Bookmark, Buckets, Changes, Field, Key, Name, Position, RequestId, ScanCursor, ScanQuestion,
    Selection, Transaction, limits,
};
use serde::Deserialize;

use super::search::{SortJson, WhereJson, conditions};
use super::strict::{
    BoundedList, ByName, Scalar, StrictObject, given, given_whole, items, mark, parse, whole,
};
use super::transaction::{
    AttributeNames, ConditionJson, IntentJson, ReadJson, SearchReadJson, objects, selection,
};
use crate::snapshot;
use crate::watch::{self, Start, WatchCursor};

/// The calls that are made by `POST`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Write,
    Writes,
    Transact,
    Read,
    Search,
    Scan,
    History,
    Verify,
    Import,
    Stamp,
}

impl Endpoint {
    pub const PATHS: [(&str, Self); 10] = [
        ("/v1/write", Self::Write),
        ("/v1/writes", Self::Writes),
        ("/v1/transact", Self::Transact),
        ("/v1/read", Self::Read),
        ("/v1/search", Self::Search),
        ("/v1/scan", Self::Scan),
        ("/v1/history", Self::History),
        ("/v1/verify", Self::Verify),
        ("/v1/import", Self::Import),
        ("/v1/stamp", Self::Stamp),
    ];

    pub fn family(self) -> CallFamily {
        match self {
            Self::Write | Self::Writes => CallFamily::Write,
            Self::Read | Self::Search | Self::Scan | Self::History => CallFamily::Query,
            Self::Transact => CallFamily::Transact,
            Self::Verify | Self::Import | Self::Stamp => CallFamily::Other,
        }
    }

    /// A scan also gives its question, for the answer's page token.
    pub fn parse_paged(self, body: &[u8]) -> Result<(CallRequest, Option<ScanQuestion>), Error> {
        match self {
            Self::Scan => scan(parse(or_empty(body))?).map(|(request, it)| (request, Some(it))),
            _ => Ok((self.parse(body)?, None)),
        }
    }

    pub fn parse(self, body: &[u8]) -> Result<CallRequest, Error> {
        let or_empty = or_empty(body);
        match self {
            Self::Write => write(parse(body)?),
            Self::Writes => writes(parse(body).map_err(Error::of_many_writes)?),
            Self::Transact => transact(parse(body)?),
            Self::Read => read(parse(body)?),
            Self::Search => search(parse(body)?),
            Self::Scan => Ok(scan(parse(or_empty)?)?.0),
            Self::History => history(parse(body)?),
            Self::Verify => {
                let VerifyBody { resume, bookmark, timeout_ms } = parse(or_empty)?;
                request(Call::Verify { resume: resume.map(PageToken) }, bookmark, timeout_ms)
            }
            Self::Import => {
                let ImportBody { recipe, bookmark, timeout_ms } = parse(body)?;
                request(Call::Import { recipe }, bookmark, timeout_ms)
            }
            Self::Stamp => {
                let StampBody { bookmark, timeout_ms } = parse(or_empty)?;
                request(Call::Stamp, bookmark, timeout_ms)
            }
        }
    }
}

/// Declares a body, with the fields that all of them have. Serde's `flatten` would let unknown
/// fields through.
macro_rules! body {
    ($name:ident { $($(#[$how:meta])* $field:ident: $type:ty),* $(,)? }) => {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct $name {
            $($(#[$how])* $field: $type,)*
            bookmark: Option<String>,
            #[serde(default, deserialize_with = "whole")]
            timeout_ms: Option<u64>,
        }
    };
}

fn request(
    call: Call,
    bookmark: Option<String>,
    millis: Option<u64>,
) -> Result<CallRequest, Error> {
    if millis == Some(0) {
        return Err(Error::invalid("`timeout_ms` must be at least 1"));
    }
    Ok(CallRequest { call, bookmark: parse_bookmark(bookmark)?, timeout: crate::timeout(millis) })
}

fn parse_bookmark(text: Option<String>) -> Result<Option<Bookmark>, Error> {
    text.filter(|text| !text.is_empty()).map(|text| text.parse()).transpose()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RequestIdJson {
    client: Key,
    #[serde(deserialize_with = "whole")]
    sequence: u64,
    #[serde(default, deserialize_with = "whole")]
    settled_below: Option<u64>,
    stamp: Option<Key>,
}

fn idempotency_key(
    id: Option<StrictObject<RequestIdJson>>,
) -> Result<Option<IdempotencyKey>, Error> {
    let Some(StrictObject(RequestIdJson { client, sequence, settled_below, stamp })) = id else {
        return Ok(None);
    };
    let key = IdempotencyKey::new(RequestId { client, sequence }, settled_below.unwrap_or(0));
    Ok(Some(IdempotencyKey { stamp: crate::parse_stamp(stamp.as_deref().unwrap_or(""))?, ..key }))
}

body!(StampBody {});

body!(WriteBody {
    entity: Key,
    set: Option<ByName<Option<Scalar>>>,
    remove: Option<bool>,
    #[serde(default, deserialize_with = "given_whole")]
    as_of: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    as_of_time: Option<Option<String>>,
    ack: Option<String>,
    id: Option<StrictObject<RequestIdJson>>,
});

fn write(body: WriteBody) -> Result<CallRequest, Error> {
    if body.remove == Some(true) {
        return Err(Error::invalid(
            r#"only a transaction can remove a whole entity: send {"writes": [{"entity": "...", "remove": true}]} to /v1/transact"#,
        ));
    }
    let ack = ack(body.ack)?;
    let changes = changes(body.set.ok_or_else(|| Error::invalid("missing field `set`"))?);
    let changes = changes.with_as_of(mark("as_of", body.as_of, body.as_of_time)?);
    let call = Call::Write {
        idempotency_key: idempotency_key(body.id)?,
        entity: body.entity,
        changes,
        ack,
    };
    request(call, body.bookmark, body.timeout_ms)
}

fn ack(word: Option<String>) -> Result<Ack, Error> {
    match word.as_deref() {
        None | Some("global") => Ok(Ack::Global),
        Some("regional") => Ok(Ack::Regional),
        Some(_) => Err(Error::invalid(r#"`ack` must be "global" or "regional""#)),
    }
}

fn changes(ByName(set): ByName<Option<Scalar>>) -> Changes {
    set.iter().map(|(name, value)| (name, value.as_ref().map(|it| it.0.as_ref()))).collect()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PlainWriteJson {
    entity: Key,
    set: ByName<Option<Scalar>>,
    #[serde(default, deserialize_with = "given_whole")]
    as_of: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    as_of_time: Option<Option<String>>,
    id: Option<StrictObject<RequestIdJson>>,
}

body!(WritesBody {
    writes: BoundedList<StrictObject<PlainWriteJson>>,
    ack: Option<String>,
    id: Option<StrictObject<RequestIdJson>>,
});

fn writes(body: WritesBody) -> Result<CallRequest, Error> {
    if body.id.is_some() {
        return Err(Error::invalid(
            "these writes are separate requests: give each an `id` of its own",
        ));
    }
    let write = |StrictObject(PlainWriteJson { entity, set, as_of, as_of_time, id })| {
        let changes = changes(set).with_as_of(mark("as_of", as_of, as_of_time)?);
        Ok(PlainWrite { idempotency_key: idempotency_key(id)?, entity, changes })
    };
    let writes = body.writes.0.into_iter().map(write).collect::<Result<_, Error>>()?;
    request(Call::Writes { writes, ack: ack(body.ack)? }, body.bookmark, body.timeout_ms)
}

body!(TransactBody {
    reads: Option<BoundedList<StrictObject<ReadJson>>>,
    searches: Option<BoundedList<StrictObject<SearchReadJson>, { limits::TRANSACTION_SEARCHES }>>,
    conditions: Option<BoundedList<ConditionJson>>,
    writes: Option<BoundedList<StrictObject<IntentJson>>>,
    id: Option<StrictObject<RequestIdJson>>,
});

fn transact(body: TransactBody) -> Result<CallRequest, Error> {
    let transaction = Transaction {
        reads: objects(body.reads),
        searches: objects(body.searches),
        conditions: items(body.conditions).map(|condition| condition.0).collect(),
        writes: items(body.writes).map(|intent| intent.0.try_into()).collect::<Result<_, _>>()?,
        ..Default::default()
    };
    let call = Call::Transact { idempotency_key: idempotency_key(body.id)?, transaction };
    request(call, body.bookmark, body.timeout_ms)
}

body!(ReadBody {
    entities: BoundedList<Key>,
    attributes: AttributeNames,
    #[serde(default, deserialize_with = "whole")]
    at: Option<u64>,
    at_time: Option<String>,
    #[serde(default, deserialize_with = "whole")]
    at_least: Option<u64>,
    latest: Option<bool>,
    pipelined: Option<bool>,
    may_rehearse: Option<bool>,
    announced: Option<BoundedList<StrictObject<AnnouncedJson>>>,
});

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AnnouncedJson {
    entity: Key,
    attribute: Name,
    value: Option<Scalar>,
}

fn read(body: ReadBody) -> Result<CallRequest, Error> {
    let at = snapshot(body.at, body.at_time.as_deref(), body.at_least, body.latest == Some(true))?;
    let (BoundedList(mut keys), selection) = (body.entities, selection(body.attributes));
    // The answer is an object, in which each entity comes once.
    let mut seen = BTreeSet::new();
    keys.retain(|key| seen.insert(key.clone()));
    // The names are repeated for each entity, so their size is checked before they are copied.
    if let Selection::Only(names) = &selection
        && (keys.len() * names.len() > limits::PARTS
            || keys.len() * names.iter().map(|it| it.len()).sum::<usize>() > limits::REQUEST_BYTES)
    {
        return Err(Error::invalid(format!(
            "the read is too large; its entities times its attributes may be {}, and {} bytes",
            limits::PARTS,
            limits::REQUEST_BYTES
        )));
    }
    let entities = keys.into_iter().map(|key| (key, selection.clone())).collect();
    let announced = items(body.announced).map(|StrictObject(it)| {
        (Field { entity: it.entity, attribute: it.attribute }, it.value.map(|value| value.0))
    });
    let [is_pipelined, may_rehearse] =
        [body.pipelined, body.may_rehearse].map(|it| it == Some(true));
    let pipelined = Rehearsal::of_request(is_pipelined, may_rehearse, announced.collect())?;
    request(Call::read(entities, at, pipelined), body.bookmark, body.timeout_ms)
}

body!(SearchBody {
    r#where: Option<ByName<WhereJson>>,
    text: Option<String>,
    sort: Option<StrictObject<SortJson>>,
    attributes: AttributeNames,
    count: Option<bool>,
    for_transaction: Option<bool>,
    #[serde(default, deserialize_with = "whole")]
    limit: Option<u32>,
    page: Option<String>,
    #[serde(default, deserialize_with = "whole")]
    at: Option<u64>,
    at_time: Option<String>,
    #[serde(default, deserialize_with = "whole")]
    at_least: Option<u64>,
    latest: Option<bool>,
});

fn search(body: SearchBody) -> Result<CallRequest, Error> {
    let call = Call::Search {
        search: Search {
            text: body.text.unwrap_or_default(),
            sort: body.sort.map(Into::into),
            attributes: items(body.attributes).collect(),
            count: body.count == Some(true),
            for_transaction: body.for_transaction == Some(true),
            ..conditions(body.r#where)
        },
        limit: body.limit.unwrap_or(limits::DEFAULT_PAGE),
        page: body.page.map(PageToken),
        at: snapshot(body.at, body.at_time.as_deref(), body.at_least, body.latest == Some(true))?,
    };
    request(call, body.bookmark, body.timeout_ms)
}

body!(ScanBody {
    prefix: Option<Key>,
    marks: Option<bool>,
    #[serde(default, deserialize_with = "whole")]
    limit: Option<u32>,
    page: Option<String>,
    #[serde(default, deserialize_with = "whole")]
    at: Option<u64>,
    at_time: Option<String>,
    #[serde(default, deserialize_with = "whole")]
    at_least: Option<u64>,
    latest: Option<bool>,
});

fn or_empty(body: &[u8]) -> &[u8] {
    if body.is_empty() { b"{}" } else { body }
}

fn scan(body: ScanBody) -> Result<(CallRequest, ScanQuestion), Error> {
    let at = snapshot(body.at, body.at_time.as_deref(), body.at_least, body.latest == Some(true))?;
    let (prefix, limit) =
        (body.prefix.unwrap_or_default(), body.limit.unwrap_or(limits::DEFAULT_PAGE));
    let mut bookmark = parse_bookmark(body.bookmark)?;
    let (page, marks) = (body.page.map(PageToken), body.marks == Some(true));
    let (call, question) = ScanCursor::call(prefix, marks, limit, page, at, &mut bookmark)?;
    Ok((CallRequest { bookmark, ..request(call, None, body.timeout_ms)? }, question))
}

body!(HistoryBody {
    entity: Key,
    #[serde(default, deserialize_with = "whole")]
    limit: Option<u32>,
    page: Option<String>,
    #[serde(default, deserialize_with = "whole")]
    at: Option<u64>,
    at_time: Option<String>,
    #[serde(default, deserialize_with = "whole")]
    at_least: Option<u64>,
    latest: Option<bool>,
});

fn history(body: HistoryBody) -> Result<CallRequest, Error> {
    let call = Call::History {
        entity: body.entity,
        limit: body.limit.unwrap_or(limits::DEFAULT_PAGE),
        page: body.page.map(PageToken),
        at: snapshot(body.at, body.at_time.as_deref(), body.at_least, body.latest == Some(true))?,
    };
    request(call, body.bookmark, body.timeout_ms)
}

body!(VerifyBody { resume: Option<String> });
body!(ImportBody { recipe: String });

/// The query string of `GET /v1/watch`.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WatchQuery {
    after: Option<u64>,
    snapshot: Option<bool>,
    /// The `next_page` of a snapshot's last event.
    page: Option<String>,
    entity: Option<Key>,
    prefix: Option<Key>,
    share: Option<String>,
    marks: Option<bool>,
    values: Option<bool>,
    bookmark: Option<String>,
    /// How long refusals are waited out before the watch fails.
    timeout_ms: Option<u64>,
}

impl WatchQuery {
    pub fn timeout(&self) -> std::time::Duration {
        crate::timeout(self.timeout_ms)
    }

    /// A browser reconnects with its first URL, so `Last-Event-ID` overrides where that starts.
    pub fn parse(
        self,
        last_event_id: Option<&[u8]>,
    ) -> Result<(WatchCursor, Option<Bookmark>), Error> {
        let resumed = last_event_id.filter(|id| !id.is_empty()).map(|id| {
            let position = str::from_utf8(id).ok().and_then(|id| id.parse().ok());
            position.ok_or_else(|| Error::invalid("`Last-Event-ID` must be a position"))
        });
        let start = match (resumed.transpose()?, self.after, self.snapshot == Some(true)) {
            (_, Some(_), true) => {
                return Err(Error::invalid("give at most one of `after` and `snapshot`"));
            }
            (Some(after), ..) | (None, Some(after), false) => Start::After(Position(after)),
            (None, None, true) => Start::Snapshot,
            (None, None, false) => Start::Now,
        };
        let buckets = self.share.as_deref().map_or(Ok(Buckets::ALL), watch::share)?;
        let filter =
            KeyFilter { entity: self.entity, prefix: self.prefix.unwrap_or_default(), buckets };
        let mut bookmark = parse_bookmark(self.bookmark)?;
        let options =
            WatchOptions { marks: self.marks == Some(true), values: self.values == Some(true) };
        let cursor = match self.page.map(PageToken) {
            Some(_) if self.snapshot != Some(true) => {
                return Err(Error::invalid("`page` needs `snapshot`"));
            }
            Some(page) if start == Start::Snapshot => {
                WatchCursor::at_page(filter, options, page, &mut bookmark)?
            }
            _ => WatchCursor::new(filter, start).with_options(options),
        };
        Ok((cursor, bookmark))
    }
}
