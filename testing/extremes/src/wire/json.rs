//! JSON over HTTP/1.1, and a watch as server-sent events.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hyper_util::rt::TokioIo;
use meridian_api::json::{self, BODY_BYTES};
use meridian_model::api::{At, Call, CallRequest, IdempotencyKey, PlainWrite};
use meridian_model::query::{Filter, KeyFilter, Search};
use meridian_model::{
    Bucket, Buckets, Condition, Edit, Field, Name, Read, SearchRead, Selection, Test, Value,
    WriteIntent, WriteTarget,
};
use serde_json::{Value as Json, json};

use super::{ANSWERED, GatewayEndpoint, Pace, RequestOutcome, WireRequests, drain, over};

/// A scan, or a call for events, is sent as the watch that begins with it.
pub(super) fn encode(request: &CallRequest) -> (String, Bytes) {
    let (call, mut body) = match &request.call {
        Call::Write { idempotency_key, entity, changes, ack } => {
            let set = json::changes(changes);
            ("write", json!({"entity": entity, "set": set, "ack": ack, "id": id(idempotency_key)}))
        }
        Call::Writes { writes, ack } => {
            let write = |PlainWrite { idempotency_key, entity, changes }: &_| json!({"entity": entity, "set": json::changes(changes), "id": id(idempotency_key)});
            ("writes", json!({"writes": Json::from_iter(writes.iter().map(write)), "ack": ack}))
        }
        Call::Transact { idempotency_key, transaction } => {
            let mut body = json!({"id": id(idempotency_key)});
            body["reads"] = transaction.reads.iter().map(read).collect();
            body["searches"] = transaction.searches.iter().map(search_read).collect();
            body["conditions"] = transaction.conditions.iter().map(condition).collect();
            body["writes"] = transaction.writes.iter().map(intent).collect();
            ("transact", body)
        }
        // JSON has one selection for all the entities.
        Call::Read { entities, at } | Call::PipelinedRead { entities, at, .. } => {
            let keys: Vec<_> = entities.iter().map(|(key, _)| key).collect();
            ("read", snapshot(*at, json!({"entities": keys, "attributes": names(&entities[0].1)})))
        }
        Call::Search { search: asked, limit, at, .. } => {
            ("search", snapshot(*at, search(asked, *limit)))
        }
        Call::History { entity, limit, at, .. } => {
            ("history", snapshot(*at, json!({"entity": entity, "limit": limit})))
        }
        Call::Verify { .. } => ("verify", json!({})),
        Call::Stamp => ("stamp", json!({})),
        Call::Import { recipe } => ("import", json!({"recipe": recipe})),
        Call::Scan { filter, .. } => return (watch(filter) + "&snapshot=true", Bytes::new()),
        Call::Events { filter, after, .. } => {
            let after = after.map(|after| format!("&after={}", after.0)).unwrap_or_default();
            return (watch(filter) + &after, Bytes::new());
        }
    };
    if matches!(request.call, Call::PipelinedRead { .. }) {
        body["pipelined"] = true.into();
    }
    body["bookmark"] = json!(request.bookmark.as_ref().map(ToString::to_string));
    body["timeout_ms"] = json!(request.timeout.as_millis());
    (format!("/v1/{call}"), serde_json::to_vec(&body).expect("it is JSON").into())
}

/// Only for a filter with a plain prefix, and with all the buckets or one.
fn watch(KeyFilter { prefix, buckets, .. }: &KeyFilter) -> String {
    let share = if *buckets == Buckets::ALL { (0, 1) } else { (buckets.start, Bucket::COUNT) };
    format!("/v1/watch?prefix={prefix}&share={}/{}", share.0, share.1)
}

fn id(idempotency_key: &Option<IdempotencyKey>) -> Json {
    idempotency_key.as_ref().map_or(Json::Null, |IdempotencyKey { id, settled_below, stamp, .. }| {
        let (client, stamp) = (&id.client, stamp.map(|stamp| stamp.to_string()));
        json!({"client": client, "sequence": id.sequence, "settled_below": settled_below, "stamp": stamp})
    })
}

fn snapshot(at: At, mut body: Json) -> Json {
    match at {
        At::Recent => {}
        At::Exactly(position) => body["at"] = json!(position),
        At::Time(date) => body["at_time"] = json!(date.to_string()),
        At::AtLeast(position) => body["at_least"] = json!(position),
        At::Latest => body["latest"] = true.into(),
    }
    body
}

fn value(value: &Value) -> Json {
    json::value(Some(value.as_ref()))
}

fn names(selection: &Selection) -> Option<&[Name]> {
    if let Selection::Only(names) = selection { Some(names) } else { None }
}

fn field(Field { entity, attribute }: &Field) -> Json {
    json!({"entity": entity, "attribute": attribute})
}

fn read(Read { entity, attributes, position }: &Read) -> Json {
    json!({"entity": entity, "attributes": names(attributes), "position": position})
}

fn search(search: &Search, limit: u32) -> Json {
    let mut tests: Json = search.equals.iter().map(|(name, it)| (&**name, value(it))).collect();
    for (name, filter) in &search.filters {
        let (word, operand) = match filter {
            Filter::AnyOf(choices) => ("any_of", choices.iter().map(value).collect()),
            Filter::LessThan(it) => ("less_than", value(it)),
            Filter::AtMost(it) => ("at_most", value(it)),
            Filter::GreaterThan(it) => ("greater_than", value(it)),
            Filter::AtLeast(it) => ("at_least", value(it)),
        };
        tests[&**name][word] = operand;
    }
    let Search { text, sort, attributes, count, .. } = search;
    json!({"where": tests, "text": text, "sort": sort, "attributes": attributes, "count": count, "limit": limit})
}

fn search_read(SearchRead { attribute, equals, position, hits, .. }: &SearchRead) -> Json {
    json!({"attribute": attribute, "equals": value(equals), "position": position, "hits": hits})
}

fn condition(tested: &Condition) -> Json {
    let each = |parts: &[Condition]| Json::from_iter(parts.iter().map(condition));
    let (tested, test) = match tested {
        Condition::All(parts) => return json!({"all": each(parts)}),
        Condition::Any(parts) => return json!({"any": each(parts)}),
        Condition::AfterWrites(writes, parts) => {
            return json!({"all": each(parts), "after_writes": writes});
        }
        Condition::Test(tested, test) => (tested, test),
    };
    let (word, operand) = match test {
        Test::Absent => ("present", false.into()),
        Test::Present => ("present", true.into()),
        Test::Equals(it) => ("equals", value(it)),
        Test::NotEquals(it) => ("not_equals", value(it)),
        Test::LessThan(it) => ("less_than", value(it)),
        Test::AtMost(it) => ("at_most", value(it)),
        Test::GreaterThan(it) => ("greater_than", value(it)),
        Test::AtLeast(it) => ("at_least", value(it)),
        Test::Pending(it) => ("pending", it.as_ref().map(value).unwrap_or_default()),
    };
    let mut json = field(tested);
    json[word] = operand;
    json
}

fn intent(WriteIntent { target, remove, edits, .. }: &WriteIntent) -> Json {
    let mut json = match target {
        WriteTarget::Key(key) => json!({"entity": key, "remove": remove}),
        WriteTarget::From(pointer) => json!({"entity": {"from": field(pointer)}, "remove": remove}),
    };
    for (name, edit) in edits {
        let (word, operand) = match edit {
            Edit::Set(it) => ("set", value(it)),
            Edit::Remove => ("set", Json::Null),
            Edit::Add(amount) | Edit::ChainedAdd(amount) => ("add", value(amount)),
            Edit::Copy(source) => ("copy", field(source)),
        };
        json[word][&**name] = operand;
    }
    json
}

/// A watch has no body, and comes back as it is.
pub(super) fn round_trip(request: &CallRequest) -> Result<CallRequest> {
    let (path, body) = encode(request);
    ensure!(body.len() <= BODY_BYTES, "the body is too large");
    match BTreeMap::from(json::Endpoint::PATHS).get(&*path) {
        Some(endpoint) => Ok(endpoint.parse(&body)?),
        None => Ok(request.clone()),
    }
}

pub(super) async fn exchange(
    to: &GatewayEndpoint,
    encoded: &WireRequests,
    pace: Pace,
) -> Result<Vec<RequestOutcome>> {
    let stream = TokioIo::new(to.connect().await?);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
    let (path, body) = &encoded.messages[0];
    let request = to.request(encoded.method, path);
    let request = request.header("host", &to.address).header("content-length", body.len());
    let call = async {
        let response = sender.send_request(request.body(pace.body(body))?).await?;
        pace.before_reading().await;
        let status = response.status().as_u16();
        drain(response.into_body(), encoded.is_watch, drop).await.context("the gateway hung up")?;
        Ok(vec![match status {
            200 | 409 => ANSWERED,
            401 => "unauthenticated",
            403 => "forbidden",
            410 => "too_old",
            429 | 503 => "refused",
            504 => "unknown",
            _ => "invalid",
        }])
    };
    over(connection, call).await
}
