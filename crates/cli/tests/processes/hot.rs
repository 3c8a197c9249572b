//! Plain HTTP callers in three regions fight over one counter, and retry at once.

use std::cell::Cell;

use futures_util::future::{join, join_all};
use meridian_admin::http;
use serde_json::{Value, json};

use super::harness::{DemoProcess, HttpGateway, TIMEOUT, eventually};

const COUNTER: &str = "counter/\"busy\"";
const CALLERS: usize = 24;
const EACH: u64 = 4;
const COMMITS: u64 = CALLERS as u64 * EACH;

/// Counts the attempts that were logged.
async fn increment(gateway: &HttpGateway, name: &str, attempts: &Cell<u64>) {
    loop {
        let read = gateway.ok("read", json!({"entities": [COUNTER]})).await;
        let count = read["entities"][COUNTER]["count"]["value"].as_i64().unwrap_or(0);
        attempts.set(attempts.get() + 1);
        let body = json!({
            "id": {"client": name, "sequence": attempts.get()},
            "reads": [{"entity": COUNTER, "attributes": ["count"], "position": read["position"]}],
            "writes": [{"entity": COUNTER, "set": {"count": count + 1}}],
        });
        let verdict = eventually("there is a verdict", async || {
            let (code, answer) = gateway.call("transact", &body).await;
            assert!(code != 429 || answer["error"]["retry_after_ms"].is_u64(), "{answer}");
            answer["outcome"].as_str().map(str::to_owned)
        });
        if verdict.await == "committed" {
            return;
        }
    }
}

/// Gives the attempts that it took, once the counter has been checked.
async fn contend(demo: &DemoProcess) -> u64 {
    let (gateways, attempts) = (demo.gateways(), Cell::new(0));
    join_all((0..CALLERS).map(async |caller| {
        for _ in 0..EACH {
            increment(&gateways[caller % 3], &format!("desk-{caller}"), &attempts).await;
        }
    }))
    .await;
    assert_eq!(gateways[2].get(COUNTER, "count").await.0, COMMITS);
    attempts.get()
}

#[tokio::test]
async fn a_contended_counter_is_exact_and_is_reported_as_hot() {
    let demo = DemoProcess::start();
    let [east, ..] = demo.gateways();
    let in_metrics = eventually("the metrics name the counter", async || {
        let (_, text) = http::request(&east.0, "/metrics", None, TIMEOUT).await.unwrap();
        let line =
            r#"hot_conflicts_per_second{role="hub",entity="counter/\"busy\"",attribute="count"}"#;
        String::from_utf8_lossy(&text).contains(line).then(|| demo.command("status"))
    });
    let (_, status) = join(contend(&demo), in_metrics).await;

    let is_counter = |field: &&Value| field["entity"] == COUNTER && field["attribute"] == "count";
    let field = status["hottest"].as_array().unwrap().iter().find(is_counter);
    assert!(field.is_some_and(|field| field["conflicts_per_s"].as_f64() > Some(0.0)), "{status}");
}

/// With no turns it takes about ten attempts for each; with them, two once it is known as hot.
#[tokio::test]
#[ignore = "it goes by the clock: a caller who is kept from its core loses its turn"]
async fn contending_callers_take_turns() {
    let attempts = contend(&DemoProcess::start()).await;
    assert!(attempts <= 5 * COMMITS, "{attempts} attempts");
}
