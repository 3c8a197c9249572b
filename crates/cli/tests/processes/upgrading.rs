//! A cluster of edition 2 keeps the rules of release 0.3.0 until its upgrade is finished.

use std::process::Stdio;

use meridian_admin::{ClusterStatus, http, wait_for};
use meridian_model::cluster::{Amendment, Change, ClusterFile};
use meridian_model::{Cluster, Edition, Format, Region};
use meridian_protocol::RegionHealth;
use meridian_server::{AMENDMENT_PATH, Hello};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use super::configuration::{EVERYTHING, Site};
use super::harness::{
    DemoProcess, HttpGateway, RunningCommand, TIMEOUT, eventually, meridian, run,
};

fn demo_in(edition: Edition) -> DemoProcess {
    let mut demo = DemoProcess::with("--idle");
    assert!(demo.process.stop(Signal::TERM));
    let file = ClusterFile { edition, ..demo.cluster.file().clone() };
    std::fs::remove_dir_all(demo.path("")).unwrap();
    std::fs::create_dir(demo.path("")).unwrap();
    std::fs::write(demo.path("cluster.toml"), Cluster::new(file).unwrap().to_toml()).unwrap();
    demo.resume_with(&[]);
    demo
}

async fn write_through_pointer(gateway: &HttpGateway, key: &str) -> Value {
    gateway.ok("write", json!({"entity": "order", "set": {"log": key}})).await;
    let pointer = json!({"from": {"entity": "order", "attribute": "log"}});
    let writes =
        json!([{"entity": "account", "add": {"balance": 1}}, {"entity": pointer, "set": {"a": 1}}]);
    gateway.settle("transact", json!({"writes": writes})).await.1["outcome"].take()
}

#[tokio::test]
async fn a_pointer_reaches_reserved_keys_until_the_upgrade_is_finished_and_its_commits_stay() {
    for edition in [Edition::SECOND, Edition::THIRD] {
        let mut site = Site::found_in(edition, &[EVERYTHING]).await;
        let (gateway, commits) = (site.gateway(0), edition == Edition::SECOND);
        let due = if commits { "committed" } else { "declined" };
        assert_eq!(write_through_pointer(&gateway, "_meridian/log").await, due);
        site.command("upgrade finish").await;
        assert_eq!(write_through_pointer(&gateway, "_meridian/log").await, "declined");
        site.running.clear();
        site.start([0]);
        assert_eq!(gateway.get("account", "balance").await.0, json!(commits.then_some(1)));
    }
}

/// The planted mistake stands for a release whose rules are not those that the hub assumes.
#[tokio::test]
async fn a_hub_that_was_away_takes_the_verdicts_that_the_others_gave_before_edition_4() {
    let mut demo = demo_in(Edition::THIRD);
    let gateway = demo.gateway("east-2");
    let decline = async |times: usize| {
        for _ in 0..times {
            assert_eq!(write_through_pointer(&gateway, "_meridian/log").await, "declined");
        }
    };
    decline(3).await;
    demo.fault("kill west");
    futures_util::future::join_all((0..10).map(|_| decline(4))).await;
    assert!(demo.process.stop(Signal::TERM));
    demo.resume_with(&[("MERIDIAN_PLANTED", "PointIntoLedger")]);
    demo.heal().await;
    demo.command("verify");
    assert_eq!(write_through_pointer(&demo.gateway("east-2"), "_meridian/log").await, "committed");
}

#[tokio::test]
async fn a_write_that_would_pass_for_an_erasure_must_be_vouched_for() {
    let site = Site::found_in(Edition::SECOND, &[EVERYTHING]).await;
    assert_eq!(write_through_pointer(&site.gateway(0), "_meridian/erased/x").await, "committed");
    let (code, said) = run(site.root.path(), "upgrade finish");
    assert!(code == 1 && said.contains(r#"those to "_meridian/erased/x"."#), "{said}");
    assert_eq!(site.configuration(0).await.editions().required, Edition::SECOND);
    assert_eq!(site.command("upgrade finish --vouch").await["edition"], Edition::NEWEST.0);
}

#[tokio::test]
async fn an_upgrade_from_edition_2_does_not_begin_to_finish_while_a_region_may_have_a_backlog() {
    let demo = demo_in(Edition::SECOND);
    demo.fault("cut west");
    let is_cut_off = |status: &ClusterStatus| {
        status.hubs(Region(2)).all(|hub| hub.health == RegionHealth::CutOff)
    };
    wait_for(&demo.cluster, TIMEOUT, is_cut_off).await.unwrap();
    let (code, said) = run(demo.root.path(), "upgrade finish");
    assert!(code == 1 && said.contains("west must first be open"), "{said}");
    demo.heal().await;
    assert_eq!(demo.command("upgrade finish")["edition"], Edition::NEWEST.0);
}

/// That is what `upgrade finish` asks for in the earlier releases.
#[tokio::test]
async fn no_command_takes_this_build_from_edition_2_to_edition_3() {
    let site = Site::found_in(Edition::SECOND, &[EVERYTHING]).await;
    let changes = vec![Change::RequireEdition(Edition::THIRD)];
    let amendment = Amendment { expects: site.cluster.version(), changes };
    let sent = http::post::<()>(&site.cluster.nodes()[0].api, AMENDMENT_PATH, &amendment, TIMEOUT);
    assert!(sent.await.unwrap_err().to_string().contains("skips edition 3"));
}

/// Answers hellos as a node of an earlier release does, which writes this edition.
async fn greet(listener: TcpListener, reads: Edition, writes: Edition) {
    while let Ok((mut socket, _)) = listener.accept().await {
        let Ok((theirs, version)) = Hello::read_with_version(&mut socket).await else { continue };
        let is_read = version <= Format::Peer.version_in(reads);
        let to = if is_read { theirs.from.clone() } else { String::new() };
        let ours = Hello { from: "n2".into(), to, ..theirs };
        let _ = socket.write_all(&ours.to_bytes_of(Format::Peer.version_in(writes))).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_of_release_0_4_0_that_has_missed_the_finish_stops_no_other() {
    let mut site = Site::found_in(Edition::SECOND, &[EVERYTHING; 3]).await;
    site.running.clear();
    for (node, writes) in [(1, Edition::SECOND), (2, Edition::THIRD)] {
        let listener = TcpListener::bind(&site.cluster.nodes()[node].peer).await.unwrap();
        tokio::spawn(greet(listener, Edition::THIRD, writes));
    }
    site.start([0]);
    assert_eq!(site.configuration(0).await.id(), site.cluster.id());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_does_not_run_beside_release_0_4_0_until_that_has_finished_its_upgrade() {
    let mut site = Site::found_in(Edition::SECOND, &[EVERYTHING; 3]).await;
    site.running.remove(&2);
    let peer = site.cluster.nodes()[2].peer.clone();
    let (second, third) = (Edition::SECOND, Edition::THIRD);
    for (reads, writes) in [(second, second), (third, third), (third, second)] {
        site.running.remove(&0);
        let other = tokio::spawn(greet(TcpListener::bind(&peer).await.unwrap(), reads, writes));
        if reads == writes {
            site.start([0]);
            // It answers only once it has asked the others.
            assert_eq!(site.configuration(0).await.id(), site.cluster.id());
        } else {
            let line = "start --cluster cluster.toml --node n0 --dir n0";
            let node = meridian(site.root.path(), line).stderr(Stdio::piped()).spawn();
            let mut node = RunningCommand(node.unwrap());
            let exit = eventually("it exits", async || node.0.try_wait().unwrap()).await;
            let said = std::io::read_to_string(node.0.stderr.take().unwrap()).unwrap();
            assert!(exit.code() == Some(1) && said.contains("n2 runs release 0.4.0"), "{said}");
        }
        other.abort();
        other.await.unwrap_err();
    }
}
