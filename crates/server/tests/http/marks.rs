//! Writes with an `as_of`, through every call that shows them.

use super::*;

/// Returns the write's position.
async fn scan(cluster: &TestCluster, entity: &str, set: Json, as_of: u64) -> u64 {
    let (status, ack) =
        post(cluster, "write", json!({"entity": entity, "set": set, "as_of": as_of})).await;
    assert_eq!(status, 200, "{ack}");
    ack["position"].as_u64().unwrap()
}

async fn read(cluster: &TestCluster, entity: &str) -> Json {
    post(cluster, "read", json!({"entities": [entity], "latest": true})).await.1["entities"][entity]
        .take()
}

#[tokio::test]
async fn a_late_scan_changes_only_what_is_older_and_stays_in_the_history() {
    let cluster = TestCluster::start().await;
    let first = scan(&cluster, "s", json!({"status": "delivered"}), 200).await;
    let late = scan(&cluster, "s", json!({"status": "in transit", "carrier": "x"}), 100).await;
    let expected = json!({
        "status": {"value": "delivered", "version": late, "as_of": 200},
        "carrier": {"value": "x", "version": late, "as_of": 100},
    });
    assert_eq!(read(&cluster, "s").await, expected);
    for (status, hits) in [("delivered", json!(["s"])), ("in transit", json!([]))] {
        let search = json!({"where": {"status": status}, "latest": true});
        assert_eq!(post(&cluster, "search", search).await.1["entities"], hits);
    }
    let changes =
        post(&cluster, "history", json!({"entity": "s", "latest": true})).await.1["changes"].take();
    assert_eq!(
        changes[0],
        json!({"position": first, "set": {"status": "delivered"}, "as_of": 200})
    );
    assert_eq!(changes[1]["as_of"], 100);

    let reads = json!([{"entity": "s", "attributes": ["status"], "position": first}]);
    let (_, rejection) = post(&cluster, "transact", json!({"reads": reads})).await;
    assert_eq!(
        rejection["conflicts"],
        json!([{"entity": "s", "attribute": "status", "overtaken_at": late}])
    );
    assert_eq!(rejection["values_omitted"], true);
    assert_eq!(post(&cluster, "verify", json!({})).await.1["agree"], true);
}

#[tokio::test]
async fn a_write_with_no_as_of_and_a_removal_of_the_entity_each_clear_a_wrong_mark() {
    let cluster = TestCluster::start().await;
    let removal = json!({"writes": [{"entity": "s", "remove": true}]});
    for (call, body) in
        [("write", json!({"entity": "s", "set": {"status": "reset"}})), ("transact", removal)]
    {
        scan(&cluster, "s", json!({"status": "pinned"}), (1 << 53) - 1).await;
        assert_eq!(post(&cluster, call, body).await.0, 200);
        let version = scan(&cluster, "s", json!({"status": "late"}), 1).await;
        assert_eq!(
            read(&cluster, "s").await["status"],
            json!({"value": "late", "version": version, "as_of": 1})
        );
    }
}

#[tokio::test]
async fn a_transaction_sees_the_winner_and_its_marked_removal_keeps_late_scans_out() {
    let cluster = TestCluster::start().await;
    scan(&cluster, "s", json!({"status": "delivered"}), 200).await;
    scan(&cluster, "s", json!({"status": "in transit"}), 100).await;
    let transaction = json!({
        "conditions": [{"entity": "s", "attribute": "status", "equals": "delivered"}],
        "writes": [{"entity": "s", "set": {"status": null}, "set_as_of": 150}],
    });
    assert_eq!(post(&cluster, "transact", transaction).await.1["outcome"], "committed");
    let version = scan(&cluster, "s", json!({"status": "late"}), 149).await;
    assert_eq!(read(&cluster, "s").await, json!({}));
    let removed = json!({"s": {"status": {"value": null, "version": version, "as_of": 150}}});
    for (marks, entities) in [(false, json!({})), (true, removed)] {
        assert_eq!(
            post(&cluster, "scan", json!({"marks": marks, "latest": true})).await.1["entities"],
            entities
        );
        let query = format!("snapshot=true&marks={marks}");
        assert_eq!(watch(&cluster, &query, "").await.event().await.1["entities"], entities);
    }
}

/// Half of such a scan would lack the marks of removed attributes.
#[tokio::test]
async fn a_page_token_fits_only_a_scan_or_snapshot_with_the_same_choice_of_marks() {
    let cluster = TestCluster::start().await;
    for entity in ["a", "b"] {
        scan(&cluster, entity, json!({"status": "loaded"}), 1).await;
    }
    for (first, second) in [(false, false), (false, true), (true, false), (true, true)] {
        let body = json!({"marks": first, "limit": 1, "latest": true});
        let page = post(&cluster, "scan", body).await.1["next_page"].take();
        let (status, _) = post(&cluster, "scan", json!({"marks": second, "page": page})).await;
        assert_eq!(status, if first == second { 200 } else { 400 }, "{first}, then {second}");

        let query = json!({"snapshot": true, "marks": second, "page": page});
        let query: meridian_api::json::WatchQuery = serde_json::from_value(query).unwrap();
        assert_eq!(query.parse(None).is_ok(), first == second);
    }
}

#[tokio::test]
async fn a_watch_ends_at_the_first_as_of_unless_it_asks_for_marks_or_values() {
    let cluster = TestCluster::start().await;
    let marking =
        json!({"writes": [{"entity": "s", "set": {"status": "delivered"}, "set_as_of": 200}]});
    let first = post(&cluster, "transact", marking).await.1["position"].as_u64().unwrap();
    let late = scan(&cluster, "s", json!({"status": "in transit"}), 100).await;
    let second_event = async |options: &str| {
        let mut events = watch(&cluster, &format!("after={}{options}", first - 1), "").await;
        assert_eq!(events.entry().await.1["writes"][0]["set_as_of"], 200);
        events.entry().await.1
    };
    assert_eq!(second_event("").await["error"]["code"], "invalid");
    let mut write = json!({"entity": "s", "set": {"status": "in transit"}, "as_of": 100});
    assert_eq!(second_event("&marks=true").await["writes"], json!([write]));
    write["values"] = json!({"status": {"value": "delivered", "version": late, "as_of": 200}});
    assert_eq!(second_event("&values=true").await["writes"], json!([write]));
}

#[tokio::test]
async fn a_time_becomes_a_mark_and_a_bad_as_of_has_no_effect() {
    let cluster = TestCluster::start().await;
    let with = |mut fields: Json| {
        (fields["entity"], fields["set"]) = (json!("s"), json!({"status": "loaded"}));
        fields
    };
    let (past, future) = ("1970-01-01T01:00:01+01:00", "2200-01-01T00:00:00Z");
    let bad = [
        json!({"as_of": 0}),
        json!({"as_of": -1}),
        json!({"as_of": null}),
        json!({"as_of_time": null}),
        json!({"as_of_time": "0001-01-01T00:00:00Z"}),
        json!({"as_of_time": "1970-01-01T00:00:00Z"}),
        json!({"as_of": 1_u64 << 53}),
        json!({"as_of_time": "noon"}),
        json!({"as_of_time": future}),
        json!({"as_of": 1, "as_of_time": past}),
        json!({"set_as_of": 1}),
    ];
    for fields in bad {
        assert_eq!(post(&cluster, "write", with(fields.clone())).await.0, 400, "{fields}");
    }
    for (call, name) in [("writes", "as_of"), ("transact", "set_as_of")] {
        for name in [name.to_owned(), format!("{name}_time")] {
            let body = json!({"writes": [with(json!({name: null}))]});
            assert_eq!(post(&cluster, call, body.clone()).await.0, 400, "{body}");
        }
    }
    let bare = json!({"entity": "s", "remove": true, "set_as_of": 1});
    for write in [with(json!({"as_of": 1})), with(json!({"set_as_of_time": future})), bare] {
        assert_eq!(post(&cluster, "transact", json!({"writes": [write]})).await.0, 400, "{write}");
    }
    assert_eq!(read(&cluster, "s").await, json!({}));
    let writes = [past, future, past].map(|time| with(json!({"as_of": null, "as_of_time": time})));
    let results = post(&cluster, "writes", json!({"writes": writes})).await.1["results"].take();
    assert_eq!([1, 2].map(|nth| results[nth]["error"]["code"].clone()), ["invalid"; 2]);
    assert_eq!(read(&cluster, "s").await["status"]["as_of"], 1_000_000);
}

#[tokio::test]
async fn a_resend_with_another_as_of_is_a_different_request() {
    let cluster = TestCluster::start().await;
    let send = async |as_of: u64| {
        let id = json!({"client": "depot", "sequence": 1});
        post(
            &cluster,
            "write",
            json!({"entity": "s", "set": {"status": "x"}, "as_of": as_of, "id": id}),
        )
        .await
    };
    let first = send(5).await;
    assert_eq!((first.0, send(6).await.0), (200, 400));
    assert_eq!(send(5).await, first);
}
