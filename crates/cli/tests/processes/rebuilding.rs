//! A destroyed region is rebuilt with one command, and loses only what the promises allow.

use meridian_admin::{ClusterStatus, wait_for};
use serde_json::{Value, json};

use super::faults::{BackgroundLoad, others_commit};
use super::harness::{DemoProcess, HttpGateway, TIMEOUT, eventually, run};

/// Brings the region's nodes back with empty disks, and rebuilds it as `status` says to.
async fn rebuild_west(demo: &DemoProcess) -> Value {
    demo.command("heal");
    let advises =
        |now: &ClusterStatus| now.problems().iter().any(|it| it.contains("meridian rebuild west"));
    wait_for(&demo.cluster, TIMEOUT, advises).await.unwrap();
    let epoch = demo.command("rebuild west")["epoch"].take();
    demo.heal().await;
    epoch
}

/// Sends a write under this very id, until it is answered.
async fn write(gateway: &HttpGateway, sequence: u64, entity: &str, ack: &str) -> Value {
    let id = json!({"client": "depot", "sequence": sequence});
    let body = json!({"id": id, "entity": entity, "set": {"n": sequence}, "ack": ack});
    let acked = async || Some(gateway.call("write", &body).await).filter(|(code, _)| *code == 200);
    eventually("a write is acked", acked).await.1
}

#[tokio::test]
async fn a_region_destroyed_twice_under_load_loses_no_global_ack() {
    let demo = DemoProcess::start();
    let load = BackgroundLoad::new(&demo);
    let scenario = async {
        for epoch in 1..=2 {
            load.more_acks(200).await;
            others_commit(&demo, &demo.fault("wipe west")).await;
            load.excuse("west");
            assert_eq!(rebuild_west(&demo).await, epoch);
            others_commit(&demo, &[]).await;
        }
        // The new log is as durable as the old.
        load.more_acks(200).await;
        demo.fault("kill all");
        demo.heal().await;
    };
    load.during(scenario).await;
    load.check(&demo).await;
}

#[tokio::test]
async fn ids_and_bookmarks_outlive_their_region_as_far_as_they_were_merged() {
    let demo = DemoProcess::start();
    let [east, _, west] = demo.gateways();
    let (code, refusal) = run(demo.root.path(), "rebuild west");
    assert!(code == 1 && refusal.contains("west is not destroyed"), "{refusal}");

    let merged = write(&west, 1, "crate/merged", "regional").await;
    let global = write(&west, 2, "crate/global", "global").await;
    demo.fault("cut west");
    let lost = write(&west, 3, "crate/lost", "regional").await;
    demo.fault("wipe west");
    assert_eq!(rebuild_west(&demo).await, 1);
    assert_eq!(demo.command("rebuild west")["epoch"], 1, "running it again changes nothing");

    // Enough for the new log to pass the block numbers that the old one used.
    for sequence in 4..20 {
        write(&west, sequence, "crate/new", "global").await;
    }
    assert_eq!(write(&west, 2, "crate/global", "global").await["position"], global["position"]);
    for gateway in [&east, &west] {
        let read = |ack: &Value| json!({"entities": ["crate/merged"], "bookmark": ack["bookmark"]});
        let found = gateway.ok("read", read(&merged)).await;
        assert_eq!(found["entities"]["crate/merged"]["n"]["value"], 1);
        let (code, error) = gateway.settle("read", read(&lost)).await;
        assert!(code == 400 && error.to_string().contains("destroyed"), "{code} {error}");
        assert_eq!(gateway.get("crate/lost", "n").await.0, Value::Null);
    }
    write(&west, 3, "crate/lost", "global").await;
    assert_eq!(east.get("crate/lost", "n").await.0, 3, "a lost write can be sent again");
}
