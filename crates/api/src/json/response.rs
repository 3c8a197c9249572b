//! Writes answers, errors and a watch's events.

use meridian_model::api::{CallResponse, Code, CopyDigest, Error, Reply};
use meridian_model::{
    Changes, Cluster, Conflict, Decline, Field, Outcome, Position, ScanCursor, ScanQuestion, Value,
    ValueRef,
};
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};
use serde_json::{Value as Json, json};

use super::bulk;
use crate::verify;

pub fn response_status(response: &CallResponse) -> u16 {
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
    if let Some(position) = error.look_after {
        json["look_after"] = json!(position);
    }
    if error.in_every_send {
        json["in_every_send"] = true.into();
    }
    if error.as_a_whole {
        json["as_a_whole"] = true.into();
    }
    if error.region_wide {
        json["region_wide"] = true.into();
    }
    json!({"error": json})
}

/// An answer as a JSON tree, for display. That takes fifty times the answer's size, so a server
/// writes a [`ResponseBody`] instead.
pub fn response(response: &CallResponse, cluster: &Cluster) -> Json {
    serde_json::to_value(ResponseBody(response, cluster, None)).expect("every key is a string")
}

/// An answer that serializes straight to its output, with no tree between. That of a scan comes
/// with its question, for the page token.
#[derive(Clone, Copy)]
pub struct ResponseBody<'a>(pub &'a CallResponse, pub &'a Cluster, pub Option<ScanQuestion>);

impl Serialize for ResponseBody<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (Self(response, cluster, scan), mut map) = (*self, serializer.serialize_map(None)?);
        let small = match &response.reply {
            Reply::Write { position } => json!({"position": position}),
            Reply::Writes(results) => {
                map.serialize_entry("results", &bulk::results(results))?;
                json!({})
            }
            Reply::Transact(verdict) => outcome(verdict),
            Reply::Read { position, entities } => {
                page(&mut map, *position, "entities", &bulk::entities(entities, false))?;
                json!({})
            }
            Reply::PendingRead { position, entities, rehearse: true, .. } => {
                page(&mut map, *position, "entities", &bulk::entities(entities, false))?;
                json!({"rehearse": true})
            }
            Reply::PendingRead { position, entities, pending, .. } => {
                page(&mut map, *position, "entities", &bulk::entities(entities, false))?;
                let pending = pending.iter().map(|(field, it)| found(field, it.as_ref(), false));
                json!({"pending": Json::from_iter(pending)})
            }
            Reply::Search { position, entities, next_page, values, count } => {
                page(&mut map, *position, "entities", entities)?;
                values
                    .iter()
                    .try_for_each(|it| map.serialize_entry("values", &bulk::entities(it, false)))?;
                count.iter().try_for_each(|count| map.serialize_entry("count", count))?;
                json!({"next_page": next_page})
            }
            Reply::History { position, changes, next_page } => {
                page(&mut map, *position, "changes", &bulk::history(changes, cluster))?;
                json!({"next_page": next_page})
            }
            Reply::Scan { position, entities, more, partial } => {
                // A scan has removals only if it was asked for marks.
                page(&mut map, *position, "entities", &bulk::entities(entities, true))?;
                let next_page = ScanCursor::token_after(scan, response);
                json!({"more": more, "partial": partial, "next_page": next_page})
            }
            Reply::Events { entries, through, more } => {
                page(&mut map, *through, "entries", &bulk::entries(entries, cluster))?;
                json!({"more": more})
            }
            Reply::Verify { position, copies } => verification(*position, copies, cluster),
            Reply::Verifying { position, percent, resume } => {
                json!({"position": position, "unfinished": {"percent": percent, "resume": resume}})
            }
            Reply::Import { position } => json!({"position": position}),
            Reply::Stamp => json!({}),
        };
        let mut fields = small.as_object().into_iter().flatten();
        fields.try_for_each(|(name, value)| map.serialize_entry(name, value))?;
        if response.says_read_again() {
            map.serialize_entry("read_again", &true)?;
        }
        if response.redacted {
            map.serialize_entry("redacted", &true)?;
        }
        map.serialize_entry("bookmark", &response.bookmark.to_string())?;
        if let Some(stamp) = response.stamp {
            map.serialize_entry("stamp", &stamp.to_string())?;
        }
        map.end()
    }
}

fn page<M: SerializeMap>(
    map: &mut M,
    position: Position,
    name: &str,
    items: &impl Serialize,
) -> Result<(), M::Error> {
    map.serialize_entry("position", &position)?;
    map.serialize_entry(name, items)
}

/// One server-sent event.
pub struct SseEvent<'a> {
    /// `snapshot` or `progress`. An entry has no name, so it is what a browser's `onmessage` gets.
    pub name: Option<&'static str>,
    /// Where to resume. A snapshot has none until its last page.
    pub id: Option<Position>,
    pub data: EventData<'a>,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum EventData<'a> {
    Progress { position: Position, bookmark: String },
    Entry(bulk::EntryJson<'a>),
    Snapshot(ResponseBody<'a>),
}

/// The server-sent events for one step of a watch.
pub fn events<'a>(
    step: &'a CallResponse,
    cluster: &'a Cluster,
    scan: ScanQuestion,
) -> Vec<SseEvent<'a>> {
    let bookmark = step.bookmark.to_string();
    match &step.reply {
        Reply::Events { entries, through, .. } if entries.is_empty() => {
            let data = EventData::Progress { position: *through, bookmark };
            vec![SseEvent { name: Some("progress"), id: Some(*through), data }]
        }
        Reply::Events { entries, .. } => (entries.iter())
            .map(|entry| {
                let data = bulk::EntryJson { entry, cluster, bookmark: Some(bookmark.clone()) };
                SseEvent { name: None, id: Some(entry.position), data: EventData::Entry(data) }
            })
            .collect(),
        Reply::Scan { position, more, .. } => {
            let (id, data) =
                ((!more).then_some(*position), ResponseBody(step, cluster, Some(scan)));
            vec![SseEvent { name: Some("snapshot"), id, data: EventData::Snapshot(data) }]
        }
        _ => Vec::new(),
    }
}

/// `None` is `null`. JSON has no bytes, so they are `{"base64": "..."}`.
pub fn value(value: Option<ValueRef<'_>>) -> Json {
    json!(bulk::value(value))
}

pub fn changes(changes: &Changes) -> Json {
    json!(bulk::changes(changes))
}

fn outcome(outcome: &Outcome) -> Json {
    let mut json = match outcome {
        Outcome::Committed { position } => json!({"outcome": "committed", "position": position}),
        Outcome::Expired { position } => json!({"outcome": "expired", "position": position}),
        Outcome::Rejected { position, conflicts, truncated, values_omitted } => {
            let listed = conflicts.iter().map(|one| conflict(one, *values_omitted));
            let listed = Json::from_iter(listed);
            let mut json =
                json!({"outcome": "rejected", "position": position, "conflicts": listed});
            if *truncated {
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
fn with_value(mut json: Json, found_value: Option<&Value>, is_omitted: bool) -> Json {
    if !is_omitted {
        json["value"] = value(found_value.map(Value::as_ref));
    }
    json
}

fn found(
    Field { entity, attribute }: &Field,
    found_value: Option<&Value>,
    is_omitted: bool,
) -> Json {
    with_value(json!({"entity": entity, "attribute": attribute}), found_value, is_omitted)
}

fn conflict(conflict: &Conflict, values_omitted: bool) -> Json {
    let Conflict { entity, attribute, overtaken_at, value } = conflict;
    let json = json!({"entity": entity, "attribute": attribute, "overtaken_at": overtaken_at});
    with_value(json, value.as_ref(), values_omitted)
}

fn declined(position: Position, reason: &Decline, values_omitted: bool) -> Json {
    let one = |field, found_value| found(field, found_value, values_omitted);
    let (reason, condition, found) = match reason {
        Decline::Condition { index, found } => {
            let found = found.iter().map(|(field, found_value)| one(field, found_value.as_ref()));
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
    let mut differing = Vec::from_iter(verify::disagreements(copies).iter().map(|one| one.digest));
    differing.extend(verify::unpurged(copies).next().map(|_| "unpurged"));
    let copies = copies.iter().map(|CopyDigest { region, kind, copy, digest, unpurged }| {
        let mut json = json!({"region": cluster.region_name(*region), "store": kind, "copy": copy});
        for (name, sum) in verify::sums(*digest) {
            json[name] = sum.map(|sum| format!("{sum:016x}")).into();
        }
        unpurged.iter().for_each(|count| json["unpurged"] = (*count).into());
        json
    });
    json!({
        "position": position,
        "agree": differing.is_empty(),
        "differing": differing,
        "copies": Json::from_iter(copies),
    })
}
