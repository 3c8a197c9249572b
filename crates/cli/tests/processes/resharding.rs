//! The runbook's procedures for changing the counts of shards, and for adding and dropping an index.

#[cfg(target_os = "linux")]
use meridian_model::StoreKind;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::harness::{DemoProcess, HttpGateway};
use super::nodes::Load;
use crate::support::{RunningCommand, complete, eventually, run, succeed};

/// The hits of a first page, and of all that follow it.
async fn all_pages(gateway: &HttpGateway, mut search: Value, mut page: Value) -> Vec<Value> {
    let mut hits = page["entities"].as_array().unwrap().clone();
    while !page["next_page"].is_null() {
        search["page"] = page["next_page"].take();
        page = gateway.ok("search", search.clone()).await;
        hits.extend_from_slice(page["entities"].as_array().unwrap());
    }
    hits
}

#[tokio::test(flavor = "multi_thread")]
async fn every_store_is_split_and_merged_again_under_load() {
    let demo = DemoProcess::with("--idle");
    let (dir, gateway) = (demo.root.path(), demo.gateway("west-1"));
    let (load, stripes) = (Load::on(demo.gateway("east-2")), demo.cluster.file().stripes);
    let write = |n| json!({"entity": format!("crate/{n}"), "set": {"status": "adrift"}});
    gateway.ok("writes", json!({"writes": Vec::from_iter((0..40).map(write))})).await;
    let search = json!({"where": {"status": "adrift"}, "limit": 7, "latest": true});
    let first_page = gateway.ok("search", search.clone()).await;
    let hits = all_pages(&gateway, search.clone(), first_page.clone()).await;
    let history =
        async || gateway.ok("history", json!({"entity": "crate/1"})).await["changes"].take();
    let changes = history().await;
    for count in [2 * stripes, stripes] {
        let reshard =
            format!("reshard --kv {count} --index {count} --archive {count} --stream {count}");
        let shards = json!({"kv": count, "index": count, "archive": count, "stream": count});
        assert_eq!(complete(dir, &reshard).await["shards"], shards);
        assert_eq!(all_pages(&gateway, search.clone(), first_page.clone()).await, hits);
        assert_eq!((hits.len(), history().await), (40, changes.clone()));
    }
    load.assert_all_kept(&demo, &gateway).await;
    let is_left = |name: &String| demo.path(name).join("kv-0").exists();
    let are_gone =
        async || (!demo.cluster.nodes().iter().any(|it| is_left(&it.name))).then_some(());
    eventually("the old shards' folders are deleted", are_gone).await;
    complete(dir, "backup --to backup").await;
    complete(dir, "backup --check backup").await;
}

#[tokio::test]
async fn a_bare_start_gains_an_index_keeps_it_and_drops_it() {
    let (root, start) = (tempfile::tempdir().unwrap(), "start --listen 127.0.0.1:0");
    let (dir, (mut node, said)) = (root.path(), RunningCommand::until_ready(root.path(), start));
    let gateway = HttpGateway::of(&said);
    gateway
        .ok("write", json!({"entity": "a", "set": {"colour": "red", "notes": "Wet paint"}}))
        .await;
    let searches = [json!({"where": {"colour": "red"}}), json!({"text": "paint"})];
    let advice = ["index add colour --kind exact", "index add ATTRIBUTE --kind text"];
    for (search, advice) in searches.iter().zip(advice) {
        let (code, refusal) = gateway.call("search", search).await;
        assert!(code == 400 && refusal.to_string().contains(advice), "{refusal}");
        complete(dir, &advice.replace("ATTRIBUTE", "notes")).await;
        assert_eq!(gateway.ok("search", search.clone()).await["entities"], json!(["a"]));
    }

    node.stop(Signal::KILL);
    let (_node, said) = RunningCommand::until_ready(dir, &format!("{start} --text notes"));
    let gateway = HttpGateway::of(&said);
    assert_eq!(gateway.ok("search", searches[0].clone()).await["entities"], json!(["a"]));
    let left = complete(dir, "index drop colour").await;
    assert_eq!(
        (&left["indexes"]["exact"], &left["indexes"]["text"]),
        (&json!([]), &json!(["notes"]))
    );
    assert_eq!(gateway.call("search", &searches[0]).await.0, 400);
    assert_eq!(succeed(dir, "index list"), left);
    succeed(dir, "verify");
}

#[tokio::test]
async fn a_listing_goes_on_after_its_index_is_dropped() {
    let root = tempfile::tempdir().unwrap();
    let start = "start --listen 127.0.0.1:0 --indexed colour";
    let (_node, said) = RunningCommand::until_ready(root.path(), start);
    let gateway = HttpGateway::of(&said);
    let write = |n| json!({"entity": format!("crate/{n}"), "set": {"colour": "red"}});
    gateway.ok("writes", json!({"writes": Vec::from_iter((0..3).map(write))})).await;
    let search = json!({"where": {"colour": "red"}, "limit": 1, "latest": true});
    let first_page = gateway.ok("search", search.clone()).await;
    complete(root.path(), "index drop colour").await;
    assert_eq!(gateway.call("search", &search).await.0, 400);
    assert_eq!(all_pages(&gateway, search, first_page).await.len(), 3);
}

/// Its log does not have the restored history, so every new shard must replay the archive.
#[tokio::test]
async fn a_restored_history_outlives_the_shards_that_it_was_restored_into() {
    let root = tempfile::tempdir().unwrap();
    let start = |dir: &str| {
        let (node, said) = RunningCommand::until_ready(
            root.path(),
            &format!("start --dir {dir} --listen 127.0.0.1:0"),
        );
        (node, HttpGateway::of(&said))
    };
    let write =
        |n| json!({"entity": "a", "set": {"n": n}, "id": {"client": "depot", "sequence": n}});
    let (dir, (_first, gateway)) = (root.path(), start("first"));
    gateway.ok("write", write(1)).await;
    complete(dir, "backup --to backup --cluster first/cluster.toml").await;
    complete(dir, "restore --no-erasures --from backup --dir second").await;
    let (_second, gateway) = start("second");
    gateway.ok("write", write(2)).await;
    let history = async || gateway.ok("history", json!({"entity": "a"})).await["changes"].take();
    let changes = history().await;
    complete(dir, "reshard --kv 2 --index 2 --archive 3 --stream 2 --cluster second/cluster.toml")
        .await;
    assert_eq!(history().await, changes);
    let then = gateway.ok("read", json!({"entities": ["a"], "at_time": changes[0]["time"]})).await;
    assert_eq!(then["entities"]["a"]["n"]["value"], 1);
    succeed(dir, "verify --cluster second/cluster.toml");
}

#[tokio::test]
async fn what_cannot_be_built_is_refused_before_anything_changes() {
    let demo = DemoProcess::with("--idle");
    let (dir, twice) = (demo.root.path(), 2 * demo.cluster.file().stripes);
    let is_refused = |command: &str, why: &str| {
        let (code, printed) = run(dir, command);
        assert!(code == 1 && printed.contains(why), "{command}: {printed}");
    };
    is_refused("reshard --kv 0", "must be a multiple of the cluster's stripes");
    is_refused(&format!("reshard --kv {twice} --stream 8192"), "up to 4096");
    is_refused("reshard --archive 4096", "can run only");
    is_refused("index drop colour", "has no such index");
    is_refused(&format!("index add {}", "n".repeat(129)), "1 to 128 bytes");
    assert_eq!(run(dir, "reshard").0, 2);
    demo.fault("kill west");
    is_refused("index add colour", "west is down or cut off");
    assert_eq!(demo.command("status")["configuration"], 0);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_with_no_room_to_save_the_configuration_deletes_abandoned_shards() {
    abandon_on_a_full_disk(StoreKind::Kv, None).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_with_no_room_to_save_an_earlier_change_deletes_abandoned_shards() {
    abandon_on_a_full_disk(StoreKind::Kv, Some("retention set 90d")).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_with_no_room_deletes_an_abandoned_archive_beside_the_one_that_it_serves() {
    abandon_on_a_full_disk(StoreKind::Archive, None).await;
}

#[cfg(target_os = "linux")]
async fn abandon_on_a_full_disk(kind: StoreKind, earlier_change: Option<&str>) {
    use meridian_model::Cluster;
    use meridian_model::cluster::{Change, SetPlan};

    let node = if kind == StoreKind::Archive { "east-2" } else { "east-1" };
    let shim = include_str!("no_room.c").replace("east-1", node);
    let demo = DemoProcess::under(&shim, |root| vec![("FULL", root.join("full"))]);
    let stripes = demo.cluster.file().stripes;
    let full = demo.cluster.node_named(node).unwrap();
    let is_served = |it| demo.cluster.serving(kind).has(it);
    assert!(kind != StoreKind::Archive || demo.cluster.hosted_by(full).any(is_served));
    // A dead node has copies too, so the build cannot end.
    demo.fault("kill west-3");
    let hosts = [node, "central-1", "west-3"].map(|it| demo.cluster.node_named(it).unwrap());
    let plan =
        SetPlan { kind, attributes: Default::default(), hosts: vec![hosts.into(); stripes.into()] };
    let build = |now: &Cluster| {
        Ok(Vec::from_iter(now.building(kind).is_none().then(|| Change::Build(plan.clone().into()))))
    };
    meridian_admin::amend(&demo.cluster, build).await.unwrap();
    let until = async |node: &str, exists: bool| {
        let shard = demo.path(node).join(format!("{kind}-{stripes}"));
        eventually("a shard comes or goes", async || (shard.exists() == exists).then_some(())).await
    };
    until(node, true).await;
    until("central-1", true).await;
    let saved = eventually("the other regions have built theirs", async || {
        let saved = meridian_server::saved_configuration(&demo.path(node)).unwrap()?;
        (saved.building(kind)?.passed.len() == 2).then(|| saved.version())
    });
    let (saved, address) = (saved.await, demo.gateway(node).0);
    std::fs::write(demo.root.path().join("full"), "").unwrap();
    if let Some(change) = earlier_change {
        complete(demo.root.path(), change).await;
        let has_heard = async || {
            let heard = meridian_admin::fetch_configuration((&address).into()).await.ok()?;
            (heard.version() > saved).then_some(())
        };
        eventually("the full node hears of the change", has_heard).await;
    }
    complete(demo.root.path(), "reshard --abandon").await;
    until("central-1", false).await;
    until(node, false).await;
    std::fs::remove_file(demo.root.path().join("full")).unwrap();
    let has_saved = async || {
        let saved = meridian_server::saved_configuration(&demo.path(node)).unwrap()?;
        saved.building(kind).is_none().then_some(())
    };
    eventually("the node saves once it has room", has_saved).await;
}

#[tokio::test]
async fn a_comma_in_an_attribute_to_index_is_refused_unless_the_name_is_quoted() {
    let root = tempfile::tempdir().unwrap();
    let (dir, _node) =
        (root.path(), RunningCommand::until_ready(root.path(), "start --listen 127.0.0.1:0"));
    let (code, printed) = run(dir, "index add carrier,origin");
    assert!(code != 0 && printed.contains("comma"), "{printed}");
    for (verb, left) in [("add", json!(["net,kg"])), ("drop", json!([]))] {
        assert_eq!(
            complete(dir, &format!("index {verb} \"net,kg\"")).await["indexes"]["exact"],
            left
        );
    }
}
