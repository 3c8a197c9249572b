//! Runs the orders of the scenarios that every client shares. `testing/interop/drivers/README.md`
//! describes them.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it does IO")]

use std::time::{Duration, Instant};

use meridian_api::json::{parse_value, value};
use meridian_client::model::api::{Ack, At, Code, Reply, WriteResult};
use meridian_client::model::query::{EntityState, KeyFilter, Search};
use meridian_client::model::{AsOf, Credentials, Field, Key, Selection, Value};
use meridian_client::{
    Attempt, Client, Config, Error, Event, PlainUpdate, PreparedRequest, Start, erase, remove,
    update, update_from, when,
};
use serde_json::{Value as Json, json};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut regions = std::env::args().skip(1);
    let home = Config::new(regions.next().expect("name a gateway").split(','));
    let config = regions.fold(home, |config, it| config.or_region(it.split(',')));
    let client = Client::new(match std::env::var("MERIDIAN_TOKEN") {
        Ok(token) => config.credentials(&credentials(&token)),
        Err(_) => config,
    });
    let mut unknown: Option<PreparedRequest> = None;
    let next_line = || tokio::task::spawn_blocking(|| std::io::stdin().lines().next());
    while let Ok(Some(Ok(line))) = next_line().await {
        let order: Json = line.parse().expect("an order is JSON");
        let timeout = Duration::from_secs_f64(order["timeout"].as_f64().expect("a timeout"));
        unknown = unknown.map(|it| it.with_timeout(timeout));
        let began = Instant::now();
        let result = run(client.with_timeout(timeout), order, &mut unknown).await;
        let message = result.as_ref().err().map(Error::to_string);
        let mut answer = match result {
            Ok(result) => json!({"ok": result}),
            Err(Error::Unknown { prepared, .. }) => {
                unknown = Some(*prepared);
                json!({"error": "unknown"})
            }
            Err(Error::Failed(error)) => json!({"error": error.code.name()}),
            Err(Error::Declined { .. }) => json!({"error": "declined"}),
            Err(Error::Contended { .. }) => json!({"error": "contended"}),
            Err(Error::Aborted(_)) => json!({"error": "aborted"}),
        };
        answer["message"] = json!(message);
        answer["seconds"] = json!(began.elapsed().as_secs_f64());
        println!("{answer}");
    }
}

fn credentials(token: &str) -> Credentials {
    let roots = std::fs::read_to_string(std::env::var("MERIDIAN_CA").expect("name the authority"));
    Credentials { roots: roots.expect("a file").into(), token: token.parse().expect("a token") }
}

async fn run(
    client: Client,
    order: Json,
    unknown: &mut Option<PreparedRequest>,
) -> Result<Json, Error> {
    if let Some(id) = order["id"].as_str() {
        let prepared = prepare(&client, &order)?.with_id(&id.parse()?);
        return settle(&client, unknown.insert(prepared)).await;
    }
    let unknown = unknown.as_mut().ok_or_else(|| Error::abort("no outcome is unknown"));
    let limit = order["limit"].as_u64().unwrap_or_default() as u32;
    Ok(match text(&order["do"]) {
        "write" => json!(client.write(plain(&order)).await?),
        "write_many" => positions(&client.write_many(many(&order), ack(&order)).await?),
        "token" => {
            client.set_credentials(&credentials(text(&order["token"])));
            Json::Null
        }
        "forget" => {
            client.forget_bookmark();
            Json::Null
        }
        "new_id" => {
            let sequence = order["sequence"].as_u64().expect("a sequence");
            json!(client.new_id(text(&order["name"]), sequence).await?.to_string())
        }
        "transact" => tokio::spawn(transact(client, order)).await.expect("it does not panic")?,
        "settle" => settle(&client, unknown?).await?,
        "find_in_stream" => json!(client.find_in_stream(unknown?).await?),
        "get" => {
            let entity = client.get(text(&order["entity"])).await?;
            value(entity.value(text(&order["attribute"])).map(Value::as_ref))
        }
        "read" => {
            let wanted = list(&order["entities"]).iter().map(|key| (text(key), Selection::All));
            count_values(&client.read(wanted, At::Recent).await?.entities)
        }
        "scan" => count_values(&client.scan(text(&order["prefix"])).limit(limit).all().await?),
        "search" => {
            let equals = order["where"].as_object().into_iter().flatten();
            let equals = equals.map(|(name, json)| (name.into(), operand(json))).collect();
            let pages = client.search(Search { equals, ..Search::default() });
            json!(pages.limit(limit).all().await?.len())
        }
        "history" => json!(client.history(text(&order["entity"])).limit(limit).all().await?.len()),
        "bookmark" => json!(client.bookmark().map(|it| it.to_string())),
        "join" => {
            client.join_bookmark(&text(&order["bookmark"]).parse().map_err(Error::abort)?)?;
            Json::Null
        }
        "marks" => marks(&client, text(&order["entity"])).await?,
        "erase" => {
            let position = client.erase(text(&order["entity"])).await?;
            let changes = client.history(text(&order["entity"])).all().await?.into_iter();
            let shown = changes.map(|it| (it.position, it.write.removed, it.write.is_erasure()));
            json!([position, Vec::from_iter(shown)])
        }
        "follow" => follow(&client, &order).await?,
        "snapshot" => snapshot(&client, &order).await?,
        "watch" => watch(&client, &order).await?,
        other => panic!("there is no order {other}"),
    })
}

fn prepare(client: &Client, order: &Json) -> Result<PreparedRequest, Error> {
    match text(&order["do"]) {
        "write" => client.prepare_write(plain(order), Ack::Global),
        "write_many" => client.prepare_write_many(many(order), ack(order)),
        "add" => {
            let add = update(text(&order["entity"])).add(text(&order["attribute"]), 1);
            Ok(client.prepare_write_if([], [add]))
        }
        other => panic!("the order {other} takes no id"),
    }
}

async fn settle(client: &Client, prepared: &mut PreparedRequest) -> Result<Json, Error> {
    Ok(match client.send(prepared).await?.reply {
        Reply::Write { position } => json!(position),
        Reply::Writes(results) => {
            let mut errors = results.iter().filter_map(|it| it.as_ref().err());
            match errors.find(|it| it.code == Code::Unknown) {
                Some(unknown) => return Err(unknown.clone().into()),
                None => positions(&results),
            }
        }
        Reply::Transact(outcome) if outcome.is_committed() => json!(outcome.position()),
        Reply::Transact(last) => return Err(Error::Contended { attempts: 1, last }),
        other => panic!("no scenario settles on {other:?}"),
    })
}

fn positions(results: &[WriteResult]) -> Json {
    json!(Vec::from_iter(
        results.iter().map(|it| it.as_ref().ok().map(|at| at.unwrap_or_default()))
    ))
}

fn ack(order: &Json) -> Ack {
    if order["regional"] == true { Ack::Regional } else { Ack::Global }
}

fn many(order: &Json) -> impl Iterator<Item = PlainUpdate> {
    list(&order["writes"]).iter().map(plain)
}

fn count_values(entities: &[(Key, EntityState)]) -> Json {
    json!(entities.iter().map(|(_, entity)| entity.cells.len()).sum::<usize>())
}

fn cells(entity: &EntityState) -> Json {
    let (mut values, mut marks) = (serde_json::Map::new(), serde_json::Map::new());
    for (name, _, found, mark) in entity.cell_refs() {
        values.extend(found.map(|it| (name.to_owned(), value(Some(it)))));
        marks.extend(mark.map(|it| (name.to_owned(), json!(it))));
    }
    json!({"values": values, "marks": marks})
}

async fn marks(client: &Client, key: &str) -> Result<Json, Error> {
    let (mut read, scanned) = (client.get(key).await?, client.scan_with_marks(key).all().await?);
    // In Rust, a read may also have the cells of removed attributes.
    read.cells.retain(|cell| cell.value.is_some());
    let history = client.history(key).all().await?;
    let history = Vec::from_iter(history.iter().map(|it| it.write.changes.precedence().fields()));
    Ok(json!([cells(&read), cells(&scanned[0].1), history]))
}

async fn follow(client: &Client, order: &Json) -> Result<Json, Error> {
    let filter = KeyFilter { entity: Some(text(&order["entity"]).into()), ..KeyFilter::default() };
    let watch = client.watch(filter, Start::Snapshot);
    let watch = if order["marks"] == true { watch.with_marks() } else { watch };
    let mut watch = if order["values"] == true { watch.with_values() } else { watch };
    let (mut state, mut states) = (EntityState::default(), Vec::new());
    while states.len() < list(&order["writes"]).len() {
        match watch.next().await? {
            Event::Snapshot { mut entities, .. } => {
                state = entities.remove(0).1;
                client.write_many(many(order), Ack::Global).await?;
            }
            Event::Entry(entry) => {
                state.apply(entry.position, &entry.writes[0]);
                states.push(cells(entry.values.first().unwrap_or(&state)));
            }
            Event::Progress(_) => {}
        }
    }
    Ok(json!(states))
}

async fn snapshot(client: &Client, order: &Json) -> Result<Json, Error> {
    let filter = KeyFilter { prefix: text(&order["prefix"]).into(), ..KeyFilter::default() };
    let (mut watch, mut sizes) = (client.watch(filter, Start::Snapshot), Vec::new());
    while let Event::Snapshot { entities, more, .. } = watch.next().await? {
        sizes.push(count_values(&entities));
        if order["forget"] == true {
            client.forget_bookmark();
        }
        if !more {
            break;
        }
    }
    Ok(json!(sizes))
}

async fn watch(client: &Client, order: &Json) -> Result<Json, Error> {
    let position = |name| serde_json::from_value(Json::clone(&order[name])).expect("a position");
    let filter = KeyFilter { prefix: text(&order["prefix"]).into(), ..KeyFilter::default() };
    let (mut watch, mut seen) = (client.watch(filter, Start::After(position("after"))), Vec::new());
    loop {
        let event = watch.next().await?;
        if let Event::Entry(entry) = &event {
            seen.push(entry.position);
        }
        if event.resume_after() >= Some(position("through")) {
            return Ok(json!(seen));
        }
    }
}

async fn transact(client: Client, order: Json) -> Result<Json, Error> {
    let (is_pipelined, outside) = (order["pipelined"] == true, client.clone());
    let body = async move |attempt: &mut Attempt| {
        steps(outside.clone(), attempt, order["steps"].clone()).await
    };
    let done = match is_pipelined {
        true => client.transact_pipelined(body).await?,
        false => client.transact(body).await?,
    };
    Ok(json!({"seen": done.value, "runs": done.attempts, "position": done.position}))
}

async fn steps(client: Client, attempt: &mut Attempt, steps: Json) -> Result<Vec<Json>, Error> {
    let mut seen = Vec::new();
    for step in list(&steps) {
        let [kind, key, name, third, fourth] = [0, 1, 2, 3, 4].map(|at| text(&step[at]));
        match kind {
            "get" | "increment" | "expect" => {
                let found = value(attempt.get(key, name).await?.as_ref().map(Value::as_ref));
                if kind == "increment" {
                    attempt.write(update(key).set(name, found.as_i64().unwrap_or(0) + 1));
                } else if kind == "expect" && found != step[3] {
                    return Err(Error::abort("it holds another value"));
                }
                seen.push(found);
            }
            "search" => seen.push(json!(attempt.search(key, operand(&step[2])).await?.join(" "))),
            "try_get" => drop(attempt.get(key, name).await),
            "meanwhile" => {
                client.write_if([], [update(key).set(name, operand(&step[3]))]).await?;
            }
            "overtake" if seen.contains(&step[3]) => {}
            "overtake" => client.write(update(key).set(name, operand(&step[3]))).await.map(drop)?,
            "set" => attempt.write(update(key).set(name, operand(&step[3]))),
            "set_as_of" => {
                let mark = AsOf::number(step[4].as_u64().expect("a mark"))?;
                attempt.write(update(key).set(name, operand(&step[3])).set_as_of(mark));
            }
            "add" => attempt.write(update(key).add(name, operand(&step[3]))),
            "copy" => attempt.write(update(key).copy(name, Field::new(third, fourth))),
            "set_from" => attempt.write(update_from(key, name).set(third, operand(&step[4]))),
            "remove" => attempt.write(remove(key)),
            "erase" => attempt.write(erase(key)),
            "require_at_most" => attempt.require(when(key, name).at_most(operand(&step[3]))),
            other => panic!("there is no step {other}"),
        }
    }
    Ok(seen)
}

fn plain(write: &Json) -> PlainUpdate {
    let values = write["set"].as_object().into_iter().flatten();
    let made = values.fold(update(text(&write["entity"])), |it, (name, json)| match json {
        Json::Null => it.unset(&**name),
        _ => it.set(&**name, operand(json)),
    });
    let as_of = meridian_api::as_of(write["as_of"].as_u64(), write["as_of_time"].as_str());
    match as_of.expect("a mark") {
        Some(as_of) => made.as_of(as_of),
        None => made.into(),
    }
}

fn operand(json: &Json) -> Value {
    parse_value(&json.to_string()).ok().flatten().expect("a value")
}

fn text(json: &Json) -> &str {
    json.as_str().unwrap_or_default()
}

fn list(json: &Json) -> &[Json] {
    json.as_array().expect("a list")
}
