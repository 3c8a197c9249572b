//! Erasures, through every call that shows them.

use super::*;

async fn commit(cluster: &TestCluster, writes: Json) -> u64 {
    let (status, verdict) = post(cluster, "transact", json!({"writes": writes})).await;
    assert_eq!(status, 200, "{verdict}");
    verdict["position"].as_u64().unwrap()
}

async fn ask(cluster: &TestCluster, call: &str, mut body: Json, field: &str) -> Json {
    if body["at"].is_null() {
        body["latest"] = true.into();
    }
    post(cluster, call, body).await.1[field].take()
}

async fn history(cluster: &TestCluster, entity: &str) -> Json {
    ask(cluster, "history", json!({"entity": entity}), "changes").await
}

#[tokio::test]
async fn an_erasure_removes_the_entity_begins_its_history_and_is_recorded() {
    let cluster = TestCluster::start().await;
    let written = commit(&cluster, json!([{"entity": "p", "set": {"status": "known"}}])).await;
    let at = commit(&cluster, json!([{"entity": "p", "erase": true}])).await;

    assert_eq!(ask(&cluster, "read", json!({"entities": ["p"]}), "entities").await["p"], json!({}));
    let search = json!({"where": {"status": "known"}});
    assert_eq!(ask(&cluster, "search", search, "entities").await, json!([]));
    let erasure = json!({"position": at, "remove": true, "erased": true, "set": {}});
    assert_eq!(history(&cluster, "p").await, json!([erasure]));
    let earlier = ask(&cluster, "history", json!({"entity": "p", "at": written}), "changes").await;
    assert_eq!(earlier[0]["set"], json!({"status": "known"}), "only a purge changes the past");

    let event = watch(&cluster, &format!("after={written}"), "").await.entry().await.1;
    let [record, write] = &event["writes"].as_array().unwrap()[..] else { panic!("{event}") };
    assert_eq!(*write, json!({"entity": "p", "remove": true, "erased": true, "set": {}}));
    assert_eq!(record["entity"], "_meridian/erased/p");
    assert_eq!(record["set"]["_meridian/entity"], "p");
    let date: meridian_model::Date =
        record["set"]["_meridian/erased_at"].as_str().unwrap().parse().unwrap();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!((date.as_micros() / 1_000_000).abs_diff(now) < 600, "{date}");
    assert_eq!(post(&cluster, "verify", json!({})).await.1["agree"], true);
}

#[tokio::test]
async fn other_writes_of_the_transaction_apply_in_order_and_never_drop_the_marker() {
    let cluster = TestCluster::start().await;
    let (set, erase) =
        (json!({"entity": "p", "set": {"n": 1}}), json!({"entity": "p", "erase": true}));
    let cases = [
        (json!([set, erase]), json!({})),
        (json!([erase, set]), json!({"n": 1})),
        (json!([{"entity": "p", "erase": true, "set": {"n": 1}}]), json!({"n": 1})),
        (json!([erase, set, {"entity": "p", "remove": true}]), json!({})),
        (json!([erase, erase]), json!({})),
    ];
    for (writes, left) in cases {
        let at = commit(&cluster, writes).await;
        let erasure = json!({"position": at, "remove": true, "erased": true, "set": left});
        assert_eq!(history(&cluster, "p").await, json!([erasure]));
    }
}

#[tokio::test]
async fn a_late_scan_makes_an_erased_entity_again_unless_marks_were_left_to_stop_it() {
    let cluster = TestCluster::start().await;
    let scan = |as_of: u64| json!({"entity": "p", "set": {"status": "seen"}, "as_of": as_of});
    let snapshot =
        async || ask(&cluster, "scan", json!({"prefix": "p", "marks": true}), "entities").await;
    let erase = json!({"entity": "p", "erase": true});
    post(&cluster, "write", scan(200)).await;
    commit(&cluster, json!([erase])).await;
    assert_eq!(snapshot().await, json!({}));
    post(&cluster, "write", scan(100)).await;
    assert_eq!(snapshot().await["p"]["status"]["value"], "seen");

    let guard = json!({"entity": "p", "set": {"status": null}, "set_as_of": 300});
    commit(&cluster, json!([erase, guard])).await;
    let late = post(&cluster, "write", scan(100)).await.1["position"].take();
    let left = json!({"p": {"status": {"value": null, "version": late, "as_of": 300}}});
    assert_eq!(snapshot().await, left);
}

#[tokio::test]
async fn a_resend_neither_erases_twice_nor_writes_an_erased_value_again() {
    let cluster = TestCluster::start().await;
    let id = |sequence: u64| json!({"client": "resender", "sequence": sequence});
    let write = json!({"id": id(1), "entity": "p", "set": {"name": "Ada"}});
    let erasure = json!({"id": id(2), "writes": [{"entity": "p", "erase": true}]});
    let first = [
        post(&cluster, "write", write.clone()).await,
        post(&cluster, "transact", erasure.clone()).await,
    ];
    commit(&cluster, json!([{"entity": "p", "set": {"n": 1}}])).await;
    let before = history(&cluster, "p").await;
    assert_eq!(
        [post(&cluster, "write", write).await, post(&cluster, "transact", erasure).await],
        first
    );
    assert_eq!(
        (history(&cluster, "p").await, before.as_array().unwrap().len()),
        (before.clone(), 2)
    );

    let removal = json!({"id": id(2), "writes": [{"entity": "p", "remove": true}]});
    assert_eq!(post(&cluster, "transact", removal).await.0, 400, "it is another request");
}

#[tokio::test]
async fn as_many_of_the_longest_keys_as_fit_in_a_request_are_erased_at_once() {
    let cluster = TestCluster::start().await;
    let keys = Vec::from_iter((0..1_000).map(|n| format!("{n:0512}")));
    let writes = Vec::from_iter(keys.iter().map(|key| json!({"entity": key, "erase": true})));
    let (status, refusal) = post(&cluster, "transact", json!({"writes": writes[..964]})).await;
    assert_eq!(status, 400, "{refusal}");
    commit(&cluster, json!(writes[..963])).await;
    assert_eq!(history(&cluster, &keys[962]).await[0]["erased"], true);
    let scan = json!({"prefix": "_meridian/erased/", "limit": 1});
    let ledger = ask(&cluster, "scan", scan, "entities").await;
    let (_, record) = ledger.as_object().unwrap().iter().next().unwrap();
    assert!(keys.iter().any(|key| record["_meridian/entity"]["value"] == **key), "{record}");
    assert_eq!(post(&cluster, "verify", json!({})).await.1["agree"], true);
}

#[tokio::test]
async fn no_caller_can_forge_an_erasure_or_change_the_ledger() {
    let cluster = TestCluster::start().await;
    let ledger = "_meridian/erased/p";
    let pointer = json!({"from": {"entity": "box", "attribute": "next"}});
    let setup = json!([{"entity": "p", "erase": true}, {"entity": "box", "set": {"next": ledger}}]);
    let at = commit(&cluster, setup).await;
    let invalid = [
        json!({"entity": "p", "remove": true, "set": {"_meridian/erased": null}}),
        json!({"entity": ledger, "remove": true}),
        json!({"entity": ledger, "erase": true}),
        json!({"entity": pointer, "erase": true}),
        json!({"entity": "p", "erase": true, "set": {"n": 1}, "set_as_of": 1}),
        json!({"entity": "p", "remove": true, "erased_at": "2020-01-01T00:00:00Z"}),
        json!({"entity": "p", "erase": true, "erased_at": "2200-01-01T00:00:00Z"}),
        json!({"entity": "p", "erase": true, "erased_at": "yesterday"}),
    ];
    for write in invalid {
        assert_eq!(post(&cluster, "transact", json!({"writes": [write]})).await.0, 400, "{write}");
    }
    let plain = json!({"entity": "p", "erase": true, "set": {"n": 1}});
    assert_eq!(post(&cluster, "write", plain).await.0, 400);
    let indirect = json!({"writes": [{"entity": pointer, "remove": true}]});
    assert_eq!(post(&cluster, "transact", indirect).await.1["reason"], "wrong_type");
    for entity in ["p", ledger] {
        let changes = history(&cluster, entity).await;
        assert_eq!((&changes[0]["position"], &changes[1]), (&json!(at), &Json::Null));
    }
}
