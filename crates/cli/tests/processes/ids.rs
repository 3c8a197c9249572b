//! The dedup tables keep enough to answer a resend, but not so much that other clients are refused.

use futures_util::future::join_all;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::harness::{DemoProcess, HttpGateway};

fn with_id(mut body: Value, client: &str) -> Value {
    body["id"] = json!({"client": client, "sequence": 2, "settled_below": 2});
    body
}

#[tokio::test]
async fn large_verdicts_do_not_fill_the_dedup_table_and_ids_survive_a_restart() {
    let mut demo = DemoProcess::start();
    let [east, _, west] = demo.gateways();
    let write =
        |value: &str| json!({"entity": "manifest/1", "set": {value: value.repeat(999_000)}});
    let written = east.resend("write", &with_id(write("a"), "scanner")).await.1;
    east.ok("write", write("b")).await;

    // Each is declined with two megabytes, and together they are more than the table holds.
    let is_empty = |name| json!({"entity": "manifest/1", "attribute": name, "present": false});
    let costly = json!({"conditions": [{"all": [is_empty("a"), is_empty("b")]}]});
    let mut first = Value::Null;
    for wave in 0..20 {
        let sends = (0..4).map(|n| with_id(costly.clone(), &format!("clerk-{wave}-{n}")));
        let sends = sends.map(async |body| east.resend("transact", &body).await.1);
        first = join_all(sends).await.swap_remove(0);
        assert_eq!(first["outcome"], "declined");
    }

    for is_restarted in [false, true] {
        if is_restarted {
            demo.process.stop(Signal::TERM);
            demo.resume();
        }
        join_all(demo.gateways().iter().map(HttpGateway::commit_something)).await;

        let (code, resent) = west.resend("transact", &with_id(costly.clone(), "clerk-19-0")).await;
        assert_eq!((code, &resent["position"]), (409, &first["position"]));
        assert_eq!(resent["values_omitted"], true);
        assert_eq!(resent["found"][1], json!({"entity": "manifest/1", "attribute": "b"}));
        let resent = east.resend("write", &with_id(write("a"), "scanner")).await.1;
        assert_eq!(resent["position"], written["position"]);

        let other = json!({"entity": "manifest/1", "set": {"c": 1}});
        let transaction = with_id(json!({"writes": [&other]}), "clerk-19-0");
        assert_eq!(west.resend("transact", &transaction).await.0, 400);
        assert_eq!(east.resend("write", &with_id(other, "scanner")).await.0, 400);
    }
    let read = json!({"entities": ["manifest/1"], "attributes": ["c"], "latest": true});
    assert_eq!(east.ok("read", read).await["entities"]["manifest/1"], json!({}));
}
