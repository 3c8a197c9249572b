//! A token for `ours/` tries to learn, or to change, something about `theirs/`.

use meridian_client::{Event, Start, update, update_from};
use meridian_model::api::{Ack, At, Call, Code, PlainWrite, Reply};
use meridian_model::query::KeyFilter;
use meridian_model::{Credentials, Outcome, Position, Selection, Transaction};
use serde_json::{Value, json};

use super::SecuredCluster;

const SECRET: &str = "plutonium";

/// Five of ours lie among fifty of theirs, and all match the same search.
async fn populated() -> (SecuredCluster, Credentials) {
    let secured = SecuredCluster::start().await;
    let write = |n: u32| match n % 11 {
        5 => json!({"entity": format!("ours/{n}"), "set": {"status": "loaded"}}),
        _ => json!({"entity": format!("theirs/{n}"),
                    "set": {"status": "loaded", "description": SECRET, "next": "ours/5"}}),
    };
    secured.commit(secured.operator(), json!({"writes": Vec::from_iter((0..55).map(write))})).await;
    let ours = secured.token("us --read ours/ --write ours/ --write inbox/");
    (secured, ours)
}

impl SecuredCluster {
    async fn transact(&self, credentials: &Credentials, mut body: Value) -> (u16, Value) {
        if body["id"].is_null() {
            body["id"] = json!({"client": rand::random::<u64>().to_string(), "sequence": 1});
        }
        self.post(credentials, "/v1/transact", &body).await
    }

    async fn commit(&self, credentials: &Credentials, body: Value) -> Value {
        let (code, mut answer) = self.transact(credentials, body).await;
        assert_eq!(code, 200, "{answer}");
        answer["position"].take()
    }

    async fn value(&self, entity: &str, attribute: &str) -> Value {
        let read = json!({"entities": [entity], "latest": true});
        let (_, answer) = self.post(self.operator(), "/v1/read", &read).await;
        answer["entities"][entity][attribute]["value"].clone()
    }
}

#[tokio::test]
async fn erasing_is_a_right_of_its_own_which_also_shows_that_part_of_the_ledger() {
    let (secured, writer) = populated().await;
    let eraser = secured.token("desk --erase ours/");
    let erase = |key: &str| json!({"entity": key, "erase": true});
    let pointer =
        json!({"from": {"entity": "_meridian/erased/ours/5", "attribute": "_meridian/entity"}});
    let forbidden = [
        (&writer, json!([erase("ours/5")])),
        (&eraser, json!([erase("ours/5"), erase("theirs/1")])),
        (&eraser, json!([{"entity": "ours/5", "remove": true}])),
        (&eraser, json!([{"entity": "ours/5", "erase": true, "set": {"n": 1}}])),
        (&eraser, json!([erase("ours/5"), {"entity": "ours/16", "set": {"n": 1}}])),
    ];
    for (token, writes) in forbidden {
        assert_eq!(secured.transact(token, json!({"writes": writes})).await.0, 403, "{writes}");
    }
    assert_eq!(secured.value("ours/5", "status").await, "loaded");
    secured.commit(&eraser, json!({"writes": [erase("ours/5")]})).await;
    assert_eq!(secured.value("ours/5", "status").await, Value::Null);
    let indirect = json!({"writes": [erase("ours/16"), {"entity": pointer, "set": {"n": 1}}]});
    assert_eq!(secured.transact(&eraser, indirect).await.1["reason"], "wrong_type");

    for token in [&writer, &eraser] {
        for (prefix, code) in [("ours/", 200), ("theirs/", 403), ("", 403)] {
            let scan = json!({"prefix": format!("_meridian/erased/{prefix}"), "latest": true});
            assert_eq!(secured.post(token, "/v1/scan", &scan).await.0, code, "{prefix}");
        }
    }
    assert_eq!(secured.post(&eraser, "/v1/read", &json!({"entities": ["ours/16"]})).await.0, 403);
}

#[tokio::test]
async fn a_call_that_names_their_keys_anywhere_is_forbidden() {
    let (secured, ours) = populated().await;
    let calls = |key: &str| {
        let field = json!({"entity": key, "attribute": "next"});
        let test = json!({"entity": key, "attribute": "description", "equals": "x"});
        let own = json!({"entity": "ours/5", "set": {"n": 1}});
        let transactions = [
            json!({"reads": [{"entity": key, "position": 0}], "writes": [own]}),
            json!({"conditions": [test], "writes": [own]}),
            json!({"conditions": [{"any": [{"all": [test]}]}], "writes": [own]}),
            json!({"writes": [{"entity": "ours/5", "copy": {"loot": field}}]}),
            json!({"writes": [{"entity": {"from": field}, "set": {"n": 1}}]}),
            json!({"writes": [{"entity": key, "add": {"description": 1}}]}),
        ];
        let reads = [
            ("read", json!({"entities": ["ours/5", key]})),
            ("read", json!({"entities": [key], "at": 0})),
            ("history", json!({"entity": key})),
        ];
        let writes = [
            ("write", json!({"entity": key, "set": {"n": 1}})),
            ("transact", json!({"writes": [own, {"entity": key, "remove": true}]})),
        ];
        (Vec::from_iter(reads.into_iter().chain(transactions.map(|it| ("transact", it)))), writes)
    };
    let keys = [("theirs/1", false, false), ("ours", false, false), ("inbox/1", false, true)];
    for (key, may_read, may_write) in keys.into_iter().chain([("ours/16", true, true)]) {
        let (reads, writes) = calls(key);
        for (is_allowed, calls) in [(may_read, &reads[..]), (may_write, &writes[..])] {
            for (call, body) in calls {
                let (code, answer) = secured.post(&ours, &format!("/v1/{call}"), body).await;
                assert_eq!(code == 403, !is_allowed, "{body}: {answer}");
                assert!(code != 400 && !answer.to_string().contains(SECRET), "{body}: {answer}");
            }
        }
    }
    for (call, body) in [("verify", json!({})), ("import", json!({"recipe": "x"}))] {
        assert_eq!(secured.post(&ours, &format!("/v1/{call}"), &body).await.0, 403);
    }
    assert_eq!(secured.value("theirs/1", "description").await, SECRET);
}

#[tokio::test]
async fn a_pointer_of_ours_cannot_aim_a_write_at_theirs() {
    let (secured, ours) = populated().await;
    let pointer = json!({"from": {"entity": "ours/5", "attribute": "next"}});
    for (target, code, left) in [("theirs/1", 409, json!(SECRET)), ("ours/16", 200, json!("x"))] {
        let aim = json!({"writes": [{"entity": "ours/5", "set": {"next": target}}]});
        secured.commit(&ours, aim).await;
        let body = json!({"writes": [{"entity": pointer, "set": {"description": "x"}}]});
        assert_eq!(secured.transact(&ours, body).await.0, code);
        assert_eq!(secured.value(target, "description").await, left);
    }
}

#[tokio::test]
async fn a_search_and_its_pages_are_as_if_theirs_did_not_exist() {
    let (secured, ours) = populated().await;
    let search = async |who, body: Value| secured.post(who, "/v1/search", &body).await;
    let (_, guess) = search(&ours, json!({"text": SECRET, "limit": 1, "latest": true})).await;
    assert_eq!((&guess["entities"], &guess["next_page"]), (&json!([]), &Value::Null));

    let loaded = |page: &Value| json!({"where": {"status": "loaded"}, "limit": 1, "page": page, "bookmark": guess["bookmark"]});
    let mut page = Value::Null;
    for left in (0..5).rev() {
        let (_, mut answer) = search(&ours, loaded(&page)).await;
        assert!(answer["entities"][0].as_str().unwrap().starts_with("ours/"), "{answer}");
        page = answer["next_page"].take();
        assert_eq!(page.is_null(), left == 0);
    }
    let (_, wider) = search(secured.operator(), loaded(&Value::Null)).await;
    assert_eq!(search(&ours, loaded(&wider["next_page"])).await.0, 400);
}

#[tokio::test]
async fn a_watch_shows_only_our_part_of_a_transaction() {
    let (secured, ours) = populated().await;
    let client = secured.client(&ours);
    // Another client wrote them, so only a bookmark promises that the snapshot has them.
    client.read([("ours/5", Selection::All)], At::Latest).await.unwrap();
    let prefix = |prefix: &str| KeyFilter { prefix: prefix.into(), ..KeyFilter::default() };
    let theirs = KeyFilter { entity: Some("theirs/1".into()), ..KeyFilter::default() };
    for start in [Start::Snapshot, Start::After(Position::ZERO)] {
        for filter in [prefix(""), prefix("our"), prefix("inbox/"), theirs.clone()] {
            let refusal = client.watch(filter, start).next().await.unwrap_err();
            assert_eq!(refusal.code(), Some(Code::Forbidden));
        }
        let mut watch = client.watch(prefix("ours/"), start);
        let mut seen = 0;
        loop {
            let event = watch.next().await.unwrap();
            match &event {
                Event::Snapshot { entities, .. } => seen += entities.len(),
                Event::Entry(entry) => seen += entry.writes.len(),
                Event::Progress(_) => continue,
            }
            if event.resume_after().is_some() {
                break;
            }
        }
        assert_eq!(seen, 5);
    }
}

#[tokio::test]
async fn request_ids_belong_to_their_holder() {
    let (secured, ours) = populated().await;
    let theirs = secured.token("them --read= --write=");
    let count = |sequence: u32| {
        json!({"id": {"client": "desk", "sequence": sequence, "settled_below": sequence},
               "writes": [{"entity": "ours/5", "add": {"n": 1}}]})
    };
    let first = secured.commit(&ours, count(1)).await;
    assert_ne!(secured.commit(&theirs, count(1)).await, first);
    secured.commit(&theirs, count(100)).await;
    let renewed = secured.token("us --read ours/ --write ours/");
    assert_eq!(secured.commit(&renewed, count(1)).await, first);
    assert_eq!(secured.value("ours/5", "n").await, 3);

    let write =
        json!({"id": {"client": "desk", "sequence": 200}, "entity": "ours/5", "set": {"m": 1}});
    let position = async |who| secured.post(who, "/v1/write", &write).await.1["position"].take();
    let written = position(&ours).await;
    assert_ne!(position(&theirs).await, written);
    assert_eq!(position(&renewed).await, written);

    let filter = KeyFilter { prefix: "ours/".into(), ..KeyFilter::default() };
    let after = Position(first.as_u64().unwrap() - 1);
    let (mut watch, mut names) = (secured.client(&ours).watch(filter, Start::After(after)), vec![]);
    while names.len() < 2 {
        if let Event::Entry(entry) = watch.next().await.unwrap() {
            names.push(entry.id.unwrap().client);
        }
    }
    assert_eq!(names, ["desk", "them:desk"]);
}

#[tokio::test]
async fn a_weaker_token_cannot_fetch_the_values_in_a_stronger_ones_outcome() {
    let (secured, weak) = populated().await;
    let strong = secured.token("us --read= --write=");
    let id = json!({"client": "desk", "sequence": 1});
    let test = json!({"entity": "theirs/1", "attribute": "description", "equals": null});
    let first = json!({"id": id, "conditions": [test]});
    let (_, declined) = secured.transact(&strong, first.clone()).await;
    assert!(declined.to_string().contains(SECRET));
    let another = json!({"id": id, "writes": [{"entity": "ours/5", "set": {"n": 1}}]});
    for (request, due) in [(first, 403), (another, 400)] {
        let (code, answer) = secured.transact(&weak, request).await;
        assert!(code == due && !answer.to_string().contains(SECRET), "{answer}");
    }
}

#[tokio::test]
async fn each_of_many_writes_is_held_to_the_token_and_has_its_holders_id() {
    let (secured, ours) = populated().await;
    let write = |key: &str, sequence: u64, n: u64| json!({"entity": key, "set": {"n": n}, "id": {"client": "depot", "sequence": sequence}});
    let body = json!({"writes": [write("theirs/1", 1, 1), write("ours/5", 2, 1)]});
    let (code, first) = secured.post(&ours, "/v1/writes", &body).await;
    assert_eq!((code, &first["results"][0]["error"]["code"]), (200, &json!("forbidden")));
    assert_eq!(secured.post(&ours, "/v1/writes", &body).await.1["results"], first["results"]);
    assert_eq!(secured.value("theirs/1", "n").await, Value::Null);

    let other = json!({"writes": [write("ours/5", 2, 2)]});
    let reused = secured.post(&ours, "/v1/writes", &other).await.1;
    assert_eq!(reused["results"][0]["error"]["code"], "invalid");
    assert_eq!(secured.value("ours/5", "n").await, 1);
    secured.post(secured.operator(), "/v1/writes", &other).await;
    assert_eq!(secured.value("ours/5", "n").await, 2);
}

#[tokio::test]
async fn a_command_that_is_repeated_with_another_holders_token_is_not_sent() {
    let secured = SecuredCluster::start().await;
    secured.post(secured.operator(), "/v1/read", &json!({"entities": ["e"]})).await;
    let (code, printed) = secured.run("transact --add e.n=1 --timeout-ms 60000");
    assert_eq!(code, 0, "{printed}");
    let (_, entry) = secured.run("watch --after 0 --count 1 --json --timeout-ms 60000");
    let entry: Value = serde_json::from_str(&entry).unwrap();
    let again = format!("transact --add e.n=1 --id {}:1", entry["id"]["client"].as_str().unwrap());

    let other = secured.token("other --read= --write=").token;
    std::fs::write(secured.dir.path().join("other.token"), other.reveal()).unwrap();
    assert_eq!(secured.run(&format!("{again} --token-file other.token")).0, 4);
    assert_eq!(secured.run(&format!("{again} --timeout-ms 60000")), (0, printed));
}

#[tokio::test]
async fn a_batch_under_two_of_our_prefixes_is_found_in_the_stream() {
    let secured = SecuredCluster::start().await;
    let client = secured.client(&secured.token("us --read a/ --write a/ --read b/ --write b/"));
    let write = |key: &str| PlainWrite {
        idempotency_key: None,
        entity: key.into(),
        changes: [("n", None)].into_iter().collect(),
    };
    let writes = ["a/1", "b/2", "a/3"].map(write).into();
    let mut prepared = client.prepare(Call::Writes { writes, ack: Ack::Global });
    let reply = client.send(&mut prepared).await.unwrap().reply;
    let found = client.find_in_stream(&prepared).await.unwrap();
    assert_eq!(Reply::Writes(found.into_iter().map(Ok).collect()), reply);
}

#[tokio::test]
async fn a_transaction_with_only_a_from_write_is_found_in_the_stream() {
    let secured = SecuredCluster::start().await;
    let client = secured.client(&secured.token("us --read a/ --write a/ --read b/ --write b/"));
    let point_at = async |key: &str| client.write(update("a/1").set("bay", key)).await.unwrap();
    for (at_stamp, at_commit) in [("b/1", None), ("a/2", Some("b/2"))] {
        point_at(at_stamp).await;
        let writes = vec![update_from("a/1", "bay").set("n", 1).into()];
        let transaction = Transaction { writes, ..Transaction::default() };
        let mut prepared = client.prepare(Call::Transact { idempotency_key: None, transaction });
        client.stamp(&mut prepared).await.unwrap();
        if let Some(key) = at_commit {
            point_at(key).await;
        }
        let reply = client.send(&mut prepared).await.unwrap().reply;
        let Reply::Transact(Outcome::Committed { position, .. }) = reply else {
            panic!("{reply:?}")
        };
        point_at("a/3").await;
        assert_eq!(client.find_in_stream(&prepared).await.unwrap(), [Some(position)]);
    }
}
