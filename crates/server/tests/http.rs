//! The HTTP API, as an outside tool sees it: bytes on a socket.

#![allow(clippy::disallowed_methods, reason = "these tests do IO")]

use std::time::Duration;

use meridian_harness::{GatewayBehaviour, TestCluster, read_head, too_old, upgrade_request};
use meridian_model::api::{Code, Error, Reply};
use meridian_model::{Buckets, Outcome, Position};
use serde_json::{Value as Json, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

mod erasures;
mod marks;

struct HttpExchange {
    status: u16,
    head: String,
    body: BufReader<TcpStream>,
}

/// HTTP/1.0, so that a body is never chunked.
async fn request(cluster: &TestCluster, line: &str, headers: &str, body: &[u8]) -> HttpExchange {
    let mut socket = TcpStream::connect(cluster.address(0)).await.unwrap();
    let head = format!("{line} HTTP/1.0\r\nContent-Length: {}\r\n{headers}\r\n", body.len());
    socket.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
    let mut body = BufReader::new(socket);
    let head = read_head(&mut body).await;
    HttpExchange { status: head[9..12].parse().unwrap(), head, body }
}

impl HttpExchange {
    async fn json(mut self) -> (u16, Json) {
        assert!(self.head.contains("content-type: application/json"), "{}", self.head);
        let mut body = Vec::new();
        self.body.read_to_end(&mut body).await.unwrap();
        (self.status, serde_json::from_slice(&body).unwrap())
    }

    /// The next event's lines before its data, and its data without the bookmark.
    async fn event(&mut self) -> (String, Json) {
        let mut text = String::new();
        while !text.ends_with("\n\n") {
            assert_ne!(self.body.read_line(&mut text).await.unwrap(), 0, "the stream ended");
        }
        let (fields, data) = text.split_once("data: ").unwrap();
        let data = without_bookmark(serde_json::from_str(data).unwrap());
        (fields.trim().into(), without_times(data))
    }

    async fn entry(&mut self) -> (String, Json) {
        loop {
            let event = self.event().await;
            if !event.0.starts_with("event: progress") {
                return event;
            }
        }
    }
}

fn without_bookmark(mut json: Json) -> Json {
    json.as_object_mut().unwrap().remove("stamp");
    let bookmark = json.as_object_mut().unwrap().remove("bookmark");
    assert_eq!(bookmark.is_some_and(|it| it.is_string()), json.get("error").is_none(), "{json}");
    json
}

/// Checks and removes an event's time, and each change's time and origin.
fn without_times(mut json: Json) -> Json {
    let take_time = |entry: &mut Json| {
        let time = entry.as_object_mut().unwrap().remove("time").unwrap();
        assert_eq!(
            time,
            time.as_str().unwrap().parse::<meridian_model::Date>().unwrap().to_string()
        );
    };
    if json.get("writes").is_some() {
        take_time(&mut json);
    }
    for change in json.get_mut("changes").and_then(Json::as_array_mut).into_iter().flatten() {
        take_time(change);
        assert_eq!(change.as_object_mut().unwrap().remove("origin").unwrap(), "east");
    }
    json
}

async fn post(cluster: &TestCluster, call: &str, body: impl ToString) -> (u16, Json) {
    let (line, body) = (format!("POST /v1/{call}"), body.to_string());
    let region = "meridian-region: 0\r\n";
    let (status, json) = request(cluster, &line, region, body.as_bytes()).await.json().await;
    assert!(json["stamp"].is_string() || status >= 400 || call == "writes", "{json}");
    (status, without_times(without_bookmark(json)))
}

async fn write(cluster: &TestCluster, entity: &str, set: Json) {
    assert_eq!(post(cluster, "write", json!({"entity": entity, "set": set})).await.0, 200);
}

async fn watch(cluster: &TestCluster, query: &str, headers: &str) -> HttpExchange {
    request(cluster, &format!("GET /v1/watch?{query}"), headers, b"").await
}

#[tokio::test]
async fn writes_reads_searches_and_histories_have_the_documented_shapes() {
    let cluster = &TestCluster::start().await;
    let loaded = json!({"entity": "shipment/1", "set": {"status": "loaded"}, "ack": "global",
        "id": {"client": "depot-17", "sequence": 42}, "timeout_ms": 900});
    for _ in 0..2 {
        assert_eq!(
            post(cluster, "write", &loaded).await,
            (200, json!({"position": cluster.nth(1)}))
        );
    }
    assert_eq!(cluster.state().calls[0].1.timeout, Duration::from_millis(900));
    let found = post(cluster, "history", json!({"entity": "shipment/1"})).await.1;
    assert_eq!(
        found,
        json!({"position": cluster.nth(1), "changes": [{"position": cluster.nth(1), "set": {"status": "loaded"}}], "next_page": null})
    );
    let set = json!({"carrier": "x", "description": "Fish, frozen", "gone": null});
    let regional = json!({"entity": "shipment/1", "set": set, "ack": "regional"});
    assert_eq!(post(cluster, "write", regional).await, (200, json!({"position": null})));

    let read = json!({"entities": ["shipment/1", "slot/7"], "attributes": ["status", "gone"]});
    let status = json!({"status": {"value": "loaded", "version": cluster.nth(1)}});
    let found = post(cluster, "read", read).await.1;
    assert_eq!(
        found,
        json!({"position": cluster.nth(2), "entities": {"shipment/1": status, "slot/7": {}}})
    );
    let whole = post(cluster, "read", json!({"entities": ["shipment/1"], "latest": true})).await.1;
    assert_eq!(whole["entities"]["shipment/1"].as_object().unwrap().len(), 3);
    let earlier =
        post(cluster, "read", json!({"entities": ["shipment/1"], "at": cluster.nth(1)})).await.1;
    assert_eq!(earlier, json!({"position": cluster.nth(1), "entities": {"shipment/1": status}}));

    let search = json!({"where": {"status": "loaded", "carrier": "x"}, "text": "frozen fish",
        "limit": 100, "page": null});
    let found = post(cluster, "search", search).await;
    assert_eq!(
        found,
        (200, json!({"position": cluster.nth(2), "entities": ["shipment/1"], "next_page": null}))
    );
    let first = post(cluster, "history", json!({"entity": "shipment/1", "limit": 1})).await.1;
    let rest = json!({"entity": "shipment/1", "page": first["next_page"]});
    let found = post(cluster, "history", rest).await.1;
    assert_eq!(found["changes"], json!([{"position": cluster.nth(2), "set": set}]));
}

#[tokio::test]
async fn verdicts_have_the_documented_shapes() {
    let cluster = &TestCluster::start().await;
    let claim = |read: &str| {
        json!({
            "reads": [{"entity": read, "attributes": ["holder"], "position": 0}],
            "conditions": [{"entity": "slot/8", "attribute": "holder", "equals": null}],
            "writes": [{"entity": "slot/8", "set": {"holder": "container/3"}}]})
    };
    let first = post(cluster, "transact", claim("slot/7")).await;
    assert_eq!(first, (200, json!({"outcome": "committed", "position": cluster.nth(1)})));
    let rejected = json!({"outcome": "rejected", "position": cluster.nth(2), "conflicts":
        [{"entity": "slot/8", "attribute": "holder", "overtaken_at": cluster.nth(1), "value": "container/3"}]});
    assert_eq!(post(cluster, "transact", claim("slot/8")).await, (409, rejected));
    let declined = json!({"outcome": "declined", "position": cluster.nth(3), "reason": "condition", "condition": 0,
        "found": [{"entity": "slot/8", "attribute": "holder", "value": "container/3"}]});
    assert_eq!(post(cluster, "transact", claim("slot/7")).await, (409, declined));
    let expired = Reply::Transact(Outcome::Expired { position: cluster.nth(4) });
    cluster.set([0], GatewayBehaviour::RepliesOnce(expired.into()));
    let expired = json!({"outcome": "expired", "position": cluster.nth(4)});
    assert_eq!(post(cluster, "transact", claim("slot/7")).await, (409, expired));

    let from = json!({"from": {"entity": "slot/8", "attribute": "holder"}});
    post(cluster, "transact", json!({"writes": [{"entity": from, "remove": true}]})).await;
    let history = post(cluster, "history", json!({"entity": "container/3"})).await.1;
    assert_eq!(
        history["changes"],
        json!([{"position": cluster.nth(4), "remove": true, "set": {}}])
    );
}

#[tokio::test]
async fn values_and_bookmarks_come_back_as_they_went() {
    let cluster = &TestCluster::start().await;
    let set = json!({"least": i64::MIN, "most": i64::MAX, "whole": 2.0, "tiny": 5e-324,
        "flag": false, "text": "æ\n\"🚚", "empty": "", "bytes": {"base64": "AP8="}});
    let body = json!({"entity": "e", "set": set}).to_string();
    let written = request(cluster, "POST /v1/write", "", body.as_bytes()).await.json().await.1;
    let read =
        post(cluster, "read", json!({"entities": ["e"], "bookmark": written["bookmark"]})).await;
    for (name, value) in set.as_object().unwrap() {
        assert_eq!(&read.1["entities"]["e"][name]["value"], value);
    }
    let carried = cluster.state().calls[1].1.bookmark.clone().unwrap();
    assert_eq!(carried.position, cluster.nth(1));
    write(cluster, "e", json!({"large": "\u{1}".repeat(1 << 20)})).await;
}

#[tokio::test]
async fn errors_have_the_documented_codes() {
    let cluster = &TestCluster::start().await;
    let read = json!({"entities": ["e"], "at": 0});
    for (code, status, name) in [
        (Code::Invalid, 400, "invalid"),
        (Code::Unauthenticated, 401, "unauthenticated"),
        (Code::Forbidden, 403, "forbidden"),
        (Code::TooOld, 410, "too_old"),
        (Code::Overloaded, 429, "refused"),
        (Code::Unavailable, 503, "refused"),
        (Code::Unknown, 504, "unknown"),
    ] {
        cluster.set([0], GatewayBehaviour::Refusing(Error::new(code, "why")));
        let error = json!({"error": {"code": name, "message": "why"}});
        assert_eq!(post(cluster, "read", &read).await, (status, error));
    }
    let busy = Error::new(Code::Overloaded, "busy").retry_after(Duration::from_millis(1_200));
    cluster.set([0], GatewayBehaviour::Refusing(busy));
    let refused = request(cluster, "POST /v1/read", "", read.to_string().as_bytes()).await;
    assert!(refused.head.contains("retry-after: 2\r\n"), "{}", refused.head);
    assert_eq!(refused.json().await.1["error"]["retry_after_ms"], 1_200);

    cluster.set([0], GatewayBehaviour::Refusing(too_old(Position(1))));
    let (status, gone) = post(cluster, "read", &read).await;
    assert_eq!((status, &gone["error"]["kept"]), (410, &json!({"oldest": 1, "newest": 1})));
}

#[tokio::test]
async fn a_write_that_the_gateway_drops_is_unknown() {
    let cluster = &TestCluster::start().await;
    cluster.set([0], GatewayBehaviour::Slow);
    let ((status, _), ()) =
        tokio::join!(post(cluster, "write", json!({"entity": "e", "set": {"n": 1}})), async {
            cluster.until(|state| !state.held.is_empty()).await;
            cluster.state().held.clear();
        });
    assert_eq!(status, 504);
}

#[tokio::test]
async fn bad_input_gets_an_error_and_harms_nothing() {
    let cluster = &TestCluster::start().await;
    let huge = json!({"entity": "e", "set": {"n": "x".repeat(9 << 20)}}).to_string();
    for (line, body, status) in [
        ("POST /v1/write", &b"\xff\xfe"[..], 400),
        ("POST /v1/write", br#"{"entity": "slot/1", "set": {"holder": "x"}}"#, 400),
        ("POST /v1/write", br#"{"entity": "e", "set": {"n": 1, "n": 2}}"#, 400),
        ("POST /v1/write", huge.as_bytes(), 400),
        ("GET /v1/write", b"", 405),
        ("POST /v1/watch", b"", 405),
        ("GET /v1/session", b"", 400),
        ("POST /v1/wirte", b"{}", 404),
        ("GET /v1/watch?after=-1", b"", 400),
        ("GET /v1/watch?after=9", b"", 400),
        ("GET /v1/watch?prefixx=a", b"", 400),
        ("GET /v1/watch?share=8/8", b"", 400),
        ("GET /v1/watch?after=0&snapshot=true", b"", 400),
    ] {
        let (found, json) = request(cluster, line, "", body).await.json().await;
        assert_eq!((found, &json["error"]["code"]), (status, &json!("invalid")), "{line}: {json}");
    }
    let noise: Vec<u8> =
        (0..50_000u32).map(|n| (n.wrapping_mul(2_654_435_761) >> 13) as u8).collect();
    let session = &upgrade_request("");
    let framed = format!("{session}\0\x40\0\0");
    for opening in ["", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "POST / HTTP/1.1\r\n", session, &framed]
    {
        let mut socket = TcpStream::connect(cluster.address(0)).await.unwrap();
        // The server may hang up at any point.
        let _ = socket.write_all(&[opening.as_bytes(), &noise].concat()).await;
        let _ = socket.shutdown().await;
        let _ = socket.read_to_end(&mut Vec::new()).await;
    }
    write(cluster, "e", json!({"n": 1})).await;
    assert_eq!(cluster.log().await.len(), 1);
}

#[tokio::test]
async fn a_watch_shows_matching_entries_and_resumes_exactly() {
    let cluster = &TestCluster::start().await;
    write(cluster, "shipment/0", json!({"n": 0})).await;
    let mut stream =
        watch(cluster, &format!("after={}&prefix=shipment/", cluster.nth(1)), "").await;
    assert!(stream.head.contains("content-type: text/event-stream"));
    assert_eq!(
        stream.event().await,
        (format!("event: progress\nid: {}", cluster.nth(1)), json!({"position": cluster.nth(1)}))
    );
    write(cluster, "slot/1", json!({"n": 1})).await;
    let id = json!({"client": "depot-17", "sequence": 42});
    post(cluster, "write", json!({"entity": "shipment/1", "set": {"n": 2}, "id": id})).await;
    let writes = json!([{"entity": "shipment/1", "set": {"n": 2}}]);
    let event = json!({"position": cluster.nth(3), "origin": "east", "id": id, "writes": writes});
    assert_eq!(stream.entry().await, (format!("id: {}", cluster.nth(3)), event));

    write(cluster, "shipment/2", json!({"n": 3})).await;
    let last_event = format!("Last-Event-ID: {}\r\n", cluster.nth(3));
    let mut resumed = watch(cluster, "after=0&prefix=shipment/", &last_event).await;
    assert_eq!(resumed.entry().await.0, format!("id: {}", cluster.nth(4)));
    assert_eq!(
        watch(cluster, "after=0&entity=slot/1", "").await.entry().await.0,
        format!("id: {}", cluster.nth(2))
    );
    let share = (0..64).find(|part| Buckets::part(*part, 64).holds("shipment/2")).unwrap();
    let found = watch(cluster, &format!("after=0&share={share}/64"), "").await.entry().await.0;
    assert_eq!(found, format!("id: {}", cluster.nth(4)));
}

#[tokio::test]
async fn a_skipped_position_is_invalid_wherever_it_is_sent_but_the_one_before_an_entry_is_not() {
    let cluster = &TestCluster::start().await;
    write(cluster, "e", json!({"n": 1})).await;
    let before = cluster.nth(1).previous();
    for (position, status) in [(before, 200), (before.previous(), 400), (Position(1), 400)] {
        let queries = [
            ("read", json!({"entities": ["e"]})),
            ("history", json!({"entity": "e"})),
            ("search", json!({"where": {"status": "loaded"}})),
        ];
        for ((call, query), field) in queries.iter().flat_map(|it| [(it, "at"), (it, "at_least")]) {
            let mut body = query.clone();
            body[field] = json!(position);
            assert_eq!(post(cluster, call, &body).await.0, status, "{body}");
        }
        let take = json!({"reads": [{"entity": "f", "position": position}],
            "writes": [{"entity": "g", "set": {"n": 1}}]});
        assert_eq!(post(cluster, "transact", take).await.0, status);
        assert_eq!(watch(cluster, &format!("after={position}"), "").await.status, status);
        let last_event = format!("Last-Event-ID: {position}\r\n");
        assert_eq!(watch(cluster, "after=0", &last_event).await.status, status);
    }
}

#[tokio::test]
async fn a_snapshot_is_followed_by_what_came_after_it() {
    let cluster = &TestCluster::start().await;
    write(cluster, "a", json!({"n": 1})).await;
    let mut stream = watch(cluster, "snapshot=true", "").await;
    write(cluster, "a", json!({"n": 2})).await;
    let entities = json!({"a": {"n": {"value": 1, "version": cluster.nth(1)}}});
    let page = json!({"position": cluster.nth(1), "entities": entities, "more": false,
        "partial": false, "next_page": null});
    assert_eq!(stream.event().await, (format!("event: snapshot\nid: {}", cluster.nth(1)), page));
    assert_eq!(stream.entry().await.0, format!("id: {}", cluster.nth(2)));
}

#[tokio::test]
async fn a_watch_fails_rather_than_jumps() {
    let cluster = &TestCluster::start().await;
    let mut stream = watch(cluster, "after=0", "").await;
    cluster.set([0], GatewayBehaviour::Slow);
    cluster.until(|state| !state.held.is_empty()).await;
    cluster.set([0], GatewayBehaviour::Refusing(too_old(Position(1))));
    cluster.state().held.remove(0).responder.send(Err(too_old(Position(1))));
    let (fields, error) = stream.entry().await;
    assert_eq!((fields.as_str(), &error["error"]["code"]), ("event: error", &json!("too_old")));
    assert_eq!(stream.body.read(&mut [0]).await.unwrap(), 0);
    assert_eq!(watch(cluster, "after=0", "").await.json().await.0, 410);
}

#[tokio::test]
async fn a_body_that_seems_late_because_the_clock_leapt_may_be_sent_again() {
    let cluster = TestCluster::start().await;
    let mut socket = BufReader::new(TcpStream::connect(cluster.address(0)).await.unwrap());
    let head = "POST /v1/read HTTP/1.1\r\nContent-Length: 2\r\nExpect: 100-continue\r\n\r\n";
    socket.write_all(head.as_bytes()).await.unwrap();
    let mut received = read_head(&mut socket).await;
    assert!(received.starts_with("HTTP/1.1 100"), "{received}");

    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(31)).await;
    tokio::time::resume();
    socket.read_to_string(&mut received).await.unwrap();
    assert!(received.contains("HTTP/1.1 503") && received.contains("retry_after_ms"), "{received}");
}

#[tokio::test]
async fn a_body_that_is_cut_short_on_its_way_may_be_sent_again() {
    let cluster = TestCluster::start().await;
    let mut socket = TcpStream::connect(cluster.address(0)).await.unwrap();
    socket.write_all(b"POST /v1/write HTTP/1.1\r\nContent-Length: 40\r\n\r\n{").await.unwrap();
    socket.shutdown().await.unwrap();
    let mut received = String::new();
    socket.read_to_string(&mut received).await.unwrap();
    assert!(received.contains("HTTP/1.1 503") && received.contains("retry_after_ms"), "{received}");
}

#[tokio::test]
async fn many_writes_succeed_or_fail_one_by_one_and_are_resent_safely() {
    let cluster = TestCluster::start().await;
    let write = |sequence: u64, attribute: &str| {
        let id = json!({"client": "depot", "sequence": sequence});
        json!({"entity": format!("shipment/{sequence}"), "set": {attribute: 1}, "id": id})
    };
    let body = json!({"writes": [write(1, "n"), write(2, "holder"), write(3, "n")]});
    for _ in 0..2 {
        let (status, json) = post(&cluster, "writes", &body).await;
        let [first, second, third] = &json["results"].as_array().unwrap()[..] else { panic!() };
        assert_eq!(
            (status, first, third),
            (200, &json!({"position": cluster.nth(1)}), &json!({"position": cluster.nth(2)}))
        );
        assert_eq!(second["error"]["code"], "invalid");
    }
    assert_eq!(
        post(&cluster, "write", write(3, "n")).await,
        (200, json!({"position": cluster.nth(2)}))
    );
    let regional = json!({"writes": [write(4, "n")], "ack": "regional"});
    let found = post(&cluster, "writes", regional).await.1;
    assert_eq!(found, json!({"results": [{"position": null}]}));

    let calls = cluster.state().calls.len();
    let large = json!({"entity": "e", "set": {"n": "x".repeat(700_000)}});
    let whole = [
        json!({"writes": []}),
        json!({"writes": vec![write(5, "n"); 1_001]}),
        json!({"writes": vec![large; 3]}),
        json!({"writes": [write(5, "n")], "id": {"client": "depot", "sequence": 5}}),
    ];
    for (body, is_marked) in whole.into_iter().zip([true, true, true, false]) {
        let (status, found) = post(&cluster, "writes", body).await;
        assert_eq!(status, 400);
        assert_eq!(found["error"].get("in_every_send"), None, "other calls may have run them");
        assert_eq!(found["error"]["as_a_whole"] == true, is_marked);
    }
    assert_eq!(cluster.state().calls.len(), calls);
    cluster.set([0], GatewayBehaviour::Refusing(Error::new(Code::Overloaded, "no")));
    assert_eq!(post(&cluster, "writes", body).await.0, 429);
}

#[tokio::test]
async fn an_error_is_short_whatever_it_quotes() {
    let (cluster, name) = (&TestCluster::start().await, "\x7f".repeat(100_000));
    let twice = format!(r#"{{"entity": "e", "set": {{"{name}": 1, "{name}": 2}}}}"#);
    let unknown = format!("GET /v1/watch?{}=1", "%7f".repeat(10_000));
    for (line, body) in [("POST /v1/write", twice.as_bytes()), (&unknown, b"")] {
        let (status, json) = request(cluster, line, "", body).await.json().await;
        let bytes = json["error"]["message"].as_str().unwrap().len();
        assert!(status == 400 && bytes < 1_000, "{status}, with a message of {bytes} bytes");
    }
}

#[tokio::test]
async fn no_write_passes_an_earlier_one_to_its_entity_that_has_a_reserved_name() {
    let cluster = TestCluster::start().await;
    let sets = [("e", "a"), ("e", "_meridian/by"), ("e", "b"), ("other", "b")];
    let writes = sets.map(|(entity, name)| json!({"entity": entity, "set": {name: 1}}));
    let answer = post(&cluster, "writes", json!({"writes": writes})).await.1;
    let codes = answer["results"].as_array().unwrap().iter().map(|it| it["error"]["code"].as_str());
    assert_eq!(Vec::from_iter(codes), [None, Some("invalid"), Some("invalid"), None]);
}
