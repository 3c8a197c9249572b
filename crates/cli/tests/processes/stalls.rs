//! `status` and the metrics tell of a stall whose cause they know nothing of, before any client has
//! met it.

use meridian_admin::http;
use meridian_protocol::timing::PROBE_INTERVAL;
use serde_json::Value;

use super::harness::{DemoProcess, TIMEOUT, eventually};

#[tokio::test]
async fn an_idle_region_that_could_decide_nothing_is_not_called_healthy() {
    let demo = DemoProcess::with("--idle");
    // The demo's import takes a position each time that it is sent.
    let imported = demo.command("status")["position"].take();
    assert!(imported.as_u64() >= Some(1), "{imported}");
    demo.fault("slow_disk west --ms 12000");
    let undecided = || {
        let findings = demo.command("status")["findings"].take();
        let headlines = findings.as_array().unwrap().iter().map(|it| &it["headline"]);
        let headlines = headlines.filter_map(Value::as_str).map(str::to_owned);
        headlines.filter(|it| it.contains("not being decided")).collect::<Vec<_>>()
    };
    let expected =
        ["Transactions", "Writes"].map(|it| format!("{it} are not being decided in west"));
    // Work that was decided just before the fault stands in for a probe.
    tokio::time::sleep(2 * PROBE_INTERVAL).await;
    let named = undecided();
    assert!(expected.iter().all(|headline| named.contains(headline)), "{named:?}");

    let findings = demo.command("status")["findings"].to_string();
    assert!(findings.contains("The disk is slow or hangs on every node of west"), "{findings}");

    let mut scrapes = String::new();
    for node in demo.cluster.nodes().iter().filter(|node| node.region == "west") {
        let (_, text) = http::request(&node.api, "/metrics", None, TIMEOUT).await.unwrap();
        scrapes += str::from_utf8(&text).unwrap();
    }
    for (role, work) in [("gateway", "transactions"), ("stripe/1", "writes to stripe 1")] {
        let name = format!("meridian_undecided_seconds{{role={role:?},work={work:?}}} ");
        let mut samples = scrapes.lines().filter_map(|line| line.strip_prefix(&name));
        assert!(samples.any(|seconds| seconds.parse::<f64>().unwrap() > 3.0), "{name}");
    }
    demo.heal().await;
    eventually("the probes get through", async || undecided().is_empty().then_some(())).await;
    assert_eq!(demo.command("status")["position"], imported, "no probe takes a position");
}
