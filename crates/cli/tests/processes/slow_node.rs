//! A balancer is told to leave a node that is far slower than the others of its region.

use super::harness::{DemoProcess, eventually};
use super::operating::get;

#[tokio::test]
async fn a_slow_node_fails_the_balancers_probe_until_it_recovers_and_still_serves() {
    let demo = DemoProcess::with("--idle");
    let (slow, other) = (demo.gateway("west-3"), demo.gateway("west-1"));
    let probe_gives = async |code| {
        let (answer, body) = get(&slow.0, "/servingz").await;
        (answer == code).then_some(body)
    };
    demo.fault("slow_link west-3:west-1 --ms 100");
    demo.fault("slow_link west-3:west-2 --ms 100");
    let body = eventually("the probe fails", async || probe_gives(503).await).await;
    assert!(body.contains("far slower than the others"), "{body}");
    assert_eq!(get(&other.0, "/servingz").await.0, 200);
    assert_eq!(get(&slow.0, "/readyz").await.0, 200);
    let is_named = async || {
        demo.command("status")["slow_nodes"].as_array()?.iter().find(|it| *it == "west-3").cloned()
    };
    eventually("status names it", is_named).await;
    slow.commit_something().await;

    demo.heal().await;
    eventually("the probe passes", async || probe_gives(200).await).await;
}
