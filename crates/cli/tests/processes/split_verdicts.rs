//! A hub that gives another verdict than the rest is stopped.

use meridian_admin::{ClusterStatus, http, wait_for};
use meridian_model::{Edition, Peer};
use meridian_protocol::Trouble;
use serde_json::json;

use super::configuration::{EVERYTHING, Site};
use super::harness::{TIMEOUT, eventually, run};

#[tokio::test]
async fn a_hub_that_commits_what_the_others_decline_stops_and_is_mended_by_emptying_it() {
    let mut site = Site::found_in(Edition::NEWEST, &[EVERYTHING; 3]).await;
    site.running.remove(&2);
    site.start_with(2, &[("MERIDIAN_PLANTED", "PointIntoLedger")]);
    wait_for(&site.cluster, TIMEOUT, ClusterStatus::is_healthy).await.unwrap();
    let (gateway, cluster) = (site.gateway(0), site.cluster.clone());
    gateway.ok("write", json!({"entity": "order", "set": {"log": "_meridian/log"}})).await;
    let stopped_hubs = async || {
        let status = ClusterStatus::take(&cluster).await;
        let stopped = status.roles().filter(|(peer, it)| {
            matches!(peer, Peer::Hub { .. }) && it.trouble() == Some(Trouble::Diverged)
        });
        Vec::from_iter(stopped.filter_map(|(peer, _)| cluster.host(peer)))
    };
    // A hub that is behind copies the others' verdicts, so it may take more than one.
    let pointer = json!({"from": {"entity": "order", "attribute": "log"}});
    let writes =
        json!([{"entity": "account", "add": {"balance": 1}}, {"entity": pointer, "set": {"a": 1}}]);
    let stopped = eventually("a hub stops", async || {
        gateway.call("transact", &json!({"writes": writes})).await;
        Some(stopped_hubs().await).filter(|it| !it.is_empty())
    });
    assert_eq!(stopped.await, [2]);

    let said = run(site.root.path(), "status").1;
    assert!(said.contains("in its entries or its verdicts"), "{said}");
    let (_, metrics) =
        http::request(&cluster.nodes()[2].api, "/metrics", None, TIMEOUT).await.unwrap();
    let alerts =
        |line: &str| line.contains(r#"role="hub",trouble="diverged""#) && line.ends_with(" 1.0");
    assert!(String::from_utf8_lossy(&metrics).lines().any(alerts));
    gateway.commit_something().await;
    assert_eq!(gateway.get("account", "balance").await.0, json!(null));

    site.running.remove(&2);
    site.start([2]);
    let is_stopped = async || (stopped_hubs().await == [2]).then_some(());
    eventually("it is still stopped after a restart", is_stopped).await;
    site.running.remove(&2);
    std::fs::remove_dir_all(site.folder(2)).unwrap();
    site.start([2]);
    wait_for(&site.cluster, TIMEOUT, ClusterStatus::is_healthy).await.unwrap();
    site.command("verify").await;
}
