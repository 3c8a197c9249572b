//! Writes answers, errors and a watch's events.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use meridian_model::api::{Code, CopyDigest, Error, Reply, Response};
use meridian_model::query::EntityState;
use meridian_model::{
    Changes, Cluster, Conflict, Decline, Entry, Field, Key, Outcome, Position, RequestId, Value,
    ValueRef, Write,
};
use serde_json::{Value as Json, json};

use crate::verify;

pub fn response_status(response: &Response) -> u16 {
    match &response.reply {
        Reply::Transact(outcome) if !outcome.is_committed() => 409,
        _ => 200,
    }
}

pub fn error_status(error: &Error) -> u16 {
    match error.code {
        Code::Invalid => 400,
        Code::Unauthenticated => 401,
        Code::Forbidden => 403,
        Code::TooOld => 410,
        Code::Overloaded => 429,
        Code::Unavailable => 503,
        Code::Unknown => 504,
    }
}

pub fn error(error: &Error) -> Json {
    let mut json = json!({"code": error.code.name(), "message": error.message});
    if let Some(wait) = error.retry_after {
        json["retry_after_ms"] = crate::millis(wait).into();
    }
    if let Some((oldest, newest)) = error.kept {
        json["kept"] = json!({"oldest": oldest, "newest": newest});
    }
    json!({"error": json})
}

pub fn response(response: &Response, cluster: &Cluster) -> Json {
    let mut json = match &response.reply {
        Reply::Write { position } => json!({"position": position}),
        Reply::Transact(verdict) => outcome(verdict),
        Reply::Read { position, entities: found } => {
            json!({"position": position, "entities": entities(found)})
        }
        Reply::Search { position, entities, next_page } => {
            let next_page = next_page.as_ref().map(|page| &page.0);
            json!({"position": position, "entities": entities, "next_page": next_page})
        }
        Reply::History { position, changes, next_page } => {
            let changes = changes.iter().map(|(at, change)| write(json!({"position": at}), change));
            let next_page = next_page.as_ref().map(|page| &page.0);
            json!({"position": position, "changes": Json::from_iter(changes), "next_page": next_page})
        }
        Reply::Scan { position, entities: found, more } => {
            json!({"position": position, "entities": entities(found), "more": more})
        }
        Reply::Events { entries, through } => {
            let entries = Json::from_iter(entries.iter().map(|one| entry(one, cluster)));
            json!({"position": through, "entries": entries})
        }
        Reply::Verify { position, copies } => verification(*position, copies, cluster),
        Reply::Verifying { position, percent, resume } => {
            json!({"position": position, "unfinished": {"percent": percent, "resume": resume.0}})
        }
        Reply::Import { position } => json!({"position": position}),
    };
    if response.says_read_again() {
        json["read_again"] = true.into();
    }
    json["bookmark"] = response.bookmark.to_string().into();
    json
}

/// One server-sent event.
#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    /// `snapshot` or `progress`. An entry has no name, so it is what a browser's `onmessage` gets.
    pub name: Option<&'static str>,
    /// Where to resume. A snapshot has none until its last page.
    pub id: Option<Position>,
    pub data: Json,
}

/// The events that show one step of a watch.
pub fn events(step: &Response, cluster: &Cluster) -> Vec<Event> {
    let bookmark = step.bookmark.to_string();
    match &step.reply {
        Reply::Events { entries, through } if entries.is_empty() => {
            let data = json!({"position": through, "bookmark": bookmark});
            vec![Event { name: Some("progress"), id: Some(*through), data }]
        }
        Reply::Events { entries, .. } => (entries.iter())
            .map(|one| {
                let mut data = entry(one, cluster);
                data["bookmark"] = bookmark.as_str().into();
                Event { name: None, id: Some(one.position), data }
            })
            .collect(),
        Reply::Scan { position, more, .. } => {
            let id = (!more).then_some(*position);
            vec![Event { name: Some("snapshot"), id, data: response(step, cluster) }]
        }
        _ => Vec::new(),
    }
}

/// `None` is `null`. JSON has no bytes, so they are `{"base64": "..."}`.
pub fn value(value: Option<ValueRef<'_>>) -> Json {
    match value {
        None => Json::Null,
        Some(ValueRef::String(text)) => text.into(),
        Some(ValueRef::Integer(number)) => number.into(),
        Some(ValueRef::Float(number)) => number.into(),
        Some(ValueRef::Boolean(flag)) => flag.into(),
        Some(ValueRef::Bytes(bytes)) => json!({"base64": STANDARD.encode(bytes)}),
    }
}

pub fn changes(changes: &Changes) -> Json {
    changes.iter().map(|(name, new)| (name, value(new))).collect()
}

fn entities(entities: &[(Key, EntityState)]) -> Json {
    let present = |state: &EntityState| -> Json {
        (state.cells.iter())
            .filter_map(|cell| {
                let held = value(Some(cell.value.as_ref()?.as_ref()));
                Some((cell.attribute.as_str(), json!({"value": held, "version": cell.version})))
            })
            .collect()
    };
    entities.iter().map(|(key, state)| (key.as_str(), present(state))).collect()
}

/// Adds what `write` did to the object `json`.
fn write(mut json: Json, write: &Write) -> Json {
    if write.removed {
        json["remove"] = true.into();
    }
    json["set"] = changes(&write.changes);
    json
}

fn entry(entry: &Entry, cluster: &Cluster) -> Json {
    let writes = entry.writes.iter().map(|one| write(json!({"entity": one.entity}), one));
    json!({
        "position": entry.position,
        "origin": cluster.region_name(entry.origin),
        "id": entry.id.as_ref().and_then(RequestId::public),
        "writes": Json::from_iter(writes),
    })
}

fn outcome(outcome: &Outcome) -> Json {
    let mut json = match outcome {
        Outcome::Committed { position } => json!({"outcome": "committed", "position": position}),
        Outcome::Expired { position } => json!({"outcome": "expired", "position": position}),
        Outcome::Rejected { position, conflicts, values_omitted } => {
            let listed = conflicts.iter().map(|one| conflict(one, *values_omitted));
            let listed = Json::from_iter(listed);
            let mut json =
                json!({"outcome": "rejected", "position": position, "conflicts": listed});
            if !Conflict::are_complete(conflicts) {
                json["truncated"] = true.into();
            }
            json
        }
        Outcome::Declined { position, reason, values_omitted } => {
            declined(*position, reason, *values_omitted)
        }
    };
    if outcome.omits_values() {
        json["values_omitted"] = true.into();
    }
    json
}

/// A value that is omitted has no key, since `null` would say that the attribute is absent.
fn with_value(mut json: Json, held: Option<&Value>, is_omitted: bool) -> Json {
    if !is_omitted {
        json["value"] = value(held.map(Value::as_ref));
    }
    json
}

fn conflict(conflict: &Conflict, values_omitted: bool) -> Json {
    let Conflict { entity, attribute, overtaken_at, value } = conflict;
    let json = json!({"entity": entity, "attribute": attribute, "overtaken_at": overtaken_at});
    with_value(json, value.as_ref(), values_omitted)
}

fn declined(position: Position, reason: &Decline, values_omitted: bool) -> Json {
    let one = |Field { entity, attribute }: &Field, held: Option<&Value>| {
        with_value(json!({"entity": entity, "attribute": attribute}), held, values_omitted)
    };
    let (reason, condition, found) = match reason {
        Decline::Condition { index, found } => {
            let found = found.iter().map(|(field, held)| one(field, held.as_ref()));
            ("condition", Some(index), found.collect())
        }
        Decline::WrongType { field, found } => {
            ("wrong_type", None, vec![one(field, found.as_ref())])
        }
        Decline::Overflow { field, found } => ("overflow", None, vec![one(field, Some(found))]),
    };
    json!({
        "outcome": "declined",
        "position": position,
        "reason": reason,
        "condition": condition,
        "found": found,
    })
}

/// Digests are strings, since many readers of JSON would round a 64-bit number.
fn verification(position: Position, copies: &[CopyDigest], cluster: &Cluster) -> Json {
    let differing: Vec<_> = verify::disagreements(copies).iter().map(|one| one.digest).collect();
    let copies = copies.iter().map(|CopyDigest { region, kind, copy, digest }| {
        let mut json = json!({"region": cluster.region_name(*region), "store": kind, "copy": copy});
        for (name, sum) in verify::sums(*digest) {
            json[name] = sum.map(|sum| format!("{sum:016x}")).into();
        }
        json
    });
    json!({
        "position": position,
        "agree": differing.is_empty(),
        "differing": differing,
        "copies": Json::from_iter(copies),
    })
}
