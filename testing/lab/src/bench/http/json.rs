//! The JSON of the calls that an [HTTP caller](super) makes: single writes, plain gets, and transactions that
//! read and then set or remove attributes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use meridian_api::json::{changes, parse_value, value};
use meridian_model::api::{At, Call, CallRequest, CallResponse, Code, Error, Reply};
use meridian_model::query::{Cell, EntityState};
use meridian_model::{
    Conflict, Edit, Key, Mark, Name, Outcome, Position, Read, Selection, Stamp, Value, WriteIntent,
    WriteTarget,
};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value as Json, json};

pub(in crate::bench) struct JsonCall {
    pub(super) path: &'static str,
    body: Json,
    /// The entities of a get, in the order that its reply must have. `None` for a change.
    entities: Option<Vec<Key>>,
}

/// A get over HTTP names one list of attributes for all of its entities.
pub(in crate::bench) fn widen_selections(call: &mut Call) {
    let Call::Read { entities, .. } = call else { return };
    let all: Option<Vec<_>> = entities.iter().map(|(_, selection)| names(selection)).collect();
    let all = all.map(|all| BTreeSet::from_iter(all.concat()));
    let widest = all.map_or(Selection::All, Selection::only);
    entities.iter_mut().for_each(|(_, selection)| selection.clone_from(&widest));
}

fn names(selection: &Selection) -> Option<&[Name]> {
    if let Selection::Only(names) = selection { Some(names) } else { None }
}

impl JsonCall {
    /// `None` for any other kind of call.
    pub(in crate::bench) fn of(request: &CallRequest) -> Option<Self> {
        let (path, mut body, entities) = match &request.call {
            Call::Write { entity, changes: set, ack, .. } => {
                let mut body = json!({"entity": entity, "set": changes(set), "ack": ack});
                set.as_of().into_iter().for_each(|as_of| body["as_of"] = json!(as_of.mark));
                ("/v1/write", body, None)
            }
            Call::Read { entities, at: At::Recent } => {
                let keys = Vec::from_iter(entities.iter().map(|(key, _)| key.clone()));
                let body = json!({"entities": keys, "attributes": names(&entities.first()?.1)});
                ("/v1/read", body, Some(keys))
            }
            Call::Transact { transaction: it, .. }
                if it.conditions.is_empty() && it.searches.is_empty() =>
            {
                let reads = Json::from_iter(it.reads.iter().map(read));
                let writes: Json = it.writes.iter().map(write).collect::<Option<_>>()?;
                ("/v1/transact", json!({"reads": reads, "writes": writes}), None)
            }
            _ => return None,
        };
        if let Some(key) = request.call.idempotency_key() {
            let (id, settled_below) = (&key.id, key.settled_below);
            body["id"] = json!({"client": id.client, "sequence": id.sequence, "settled_below": settled_below});
        }
        request.bookmark.iter().for_each(|it| body["bookmark"] = it.to_string().into());
        Some(Self { path, body, entities })
    }

    pub(super) fn set_stamp(&mut self, stamp: Stamp) {
        self.body.get_mut("id").into_iter().for_each(|id| id["stamp"] = stamp.to_string().into());
    }

    pub(super) fn body(&mut self, timeout: Duration) -> Vec<u8> {
        self.body["timeout_ms"] = (timeout.as_millis() as u64).into();
        serde_json::to_vec(&self.body).expect("every key is a string")
    }

    pub(super) fn code_if_unanswered(&self) -> Code {
        if self.entities.is_some() { Code::Unavailable } else { Code::Unknown }
    }

    /// The outer error is for a body that is not an answer to this call.
    pub(super) fn answer(&self, status: u16, body: &[u8]) -> Result<Result<CallResponse, Error>> {
        let mut answer: AnswerJson = serde_json::from_slice(body)?;
        if let Some(ErrorJson { message, retry_after_ms }) = answer.error {
            let retry_after = retry_after_ms.map(Duration::from_millis);
            return Ok(Err(Error { retry_after, ..Error::new(code_of(status)?, message) }));
        }
        let position = answer.position.context("it has no position");
        let reply = match (&self.entities, answer.outcome) {
            (Some(keys), _) => {
                let state = |key: &Key| {
                    let cells = answer.entities.remove(key).context("an entity is missing")?;
                    let cells = cells.into_iter().map(cell).collect::<Result<_>>()?;
                    Ok((key.clone(), EntityState { cells, removed_at: None }))
                };
                let entities = keys.iter().map(state).collect::<Result<_>>()?;
                Reply::Read { position: position?, entities }
            }
            (None, None) => Reply::Write { position: answer.position },
            (None, Some("committed")) => {
                Reply::Transact(Outcome::Committed { position: position? })
            }
            (None, Some("expired")) => Reply::Transact(Outcome::Expired { position: position? }),
            (None, Some("rejected")) => Reply::Transact(Outcome::Rejected {
                position: position?,
                conflicts: answer.conflicts.into_iter().map(conflict).collect::<Result<_>>()?,
                truncated: answer.truncated,
                values_omitted: answer.values_omitted,
            }),
            (None, Some(other)) => bail!("a transaction with no conditions was {other}"),
        };
        let stamp = answer.stamp.map(str::parse).transpose()?;
        Ok(Ok(CallResponse { reply, bookmark: answer.bookmark.parse()?, stamp, redacted: false }))
    }
}

fn read(Read { entity, attributes, position }: &Read) -> Json {
    json!({"entity": entity, "attributes": names(attributes), "position": position})
}

fn write(intent: &WriteIntent) -> Option<Json> {
    let WriteTarget::Key(entity) = &intent.target else { return None };
    let set = intent.edits.iter().map(|(name, edit)| match edit {
        Edit::Set(new) => Some((name.to_string(), value(Some(new.as_ref())))),
        Edit::Remove => Some((name.to_string(), Json::Null)),
        _ => None,
    });
    let set: Map<_, _> = set.collect::<Option<_>>()?;
    let is_plain = !intent.remove && intent.set_as_of.is_none();
    is_plain.then(|| json!({"entity": entity, "set": set}))
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct AnswerJson<'a> {
    error: Option<ErrorJson>,
    position: Option<Position>,
    #[serde(borrow)]
    entities: BTreeMap<Key, BTreeMap<Name, CellJson<'a>>>,
    outcome: Option<&'a str>,
    conflicts: Vec<ConflictJson<'a>>,
    truncated: bool,
    values_omitted: bool,
    bookmark: &'a str,
    stamp: Option<&'a str>,
}

#[derive(Deserialize)]
struct ErrorJson {
    message: String,
    retry_after_ms: Option<u64>,
}

#[derive(Deserialize)]
struct CellJson<'a> {
    #[serde(borrow)]
    value: &'a RawValue,
    version: Position,
    as_of: Option<Mark>,
}

#[derive(Deserialize)]
struct ConflictJson<'a> {
    entity: Key,
    attribute: Option<Name>,
    overtaken_at: Position,
    #[serde(borrow)]
    value: Option<&'a RawValue>,
}

fn cell((attribute, json): (Name, CellJson)) -> Result<Cell> {
    Ok(Cell {
        attribute,
        version: json.version,
        value: scalar(Some(json.value))?,
        mark: json.as_of,
    })
}

fn conflict(
    ConflictJson { entity, attribute, overtaken_at, value }: ConflictJson,
) -> Result<Conflict> {
    Ok(Conflict { entity, attribute, overtaken_at, value: scalar(value)? })
}

fn scalar(json: Option<&RawValue>) -> Result<Option<Value>> {
    Ok(parse_value(json.map_or("null", RawValue::get))?)
}

fn code_of(status: u16) -> Result<Code> {
    Ok(match status {
        400 => Code::Invalid,
        401 => Code::Unauthenticated,
        403 => Code::Forbidden,
        410 => Code::TooOld,
        429 => Code::Overloaded,
        503 => Code::Unavailable,
        504 => Code::Unknown,
        _ => bail!("its status is {status}"),
    })
}
