//! A token whose ids have no stamps can make the cluster remember too much. It is then refused new
//! names of that kind, and no other request is.

use futures_util::future::join_all;
use meridian_admin::http::{self, HttpEndpoint};
use meridian_admin::{ClusterStatus, wait_for};
use meridian_model::Credentials;
use serde_json::{Value, json};

use super::{SecuredCluster, TIMEOUT, eventually};

const CALLS: [&str; 2] = ["/v1/write", "/v1/transact"];

fn request(call: &str, client: &str, sequence: u64) -> Value {
    let write = json!({"entity": "counter", "set": {client: sequence}});
    let mut body = if call == CALLS[0] { write } else { json!({"writes": [write]}) };
    body["id"] = json!({"client": client, "sequence": sequence, "settled_below": sequence});
    body
}

impl SecuredCluster {
    /// It is sent again while the cluster is merely busy.
    async fn decided(&self, token: &Credentials, call: &str, body: &Value) -> (u16, Value) {
        let is_final = |(code, answer): &(u16, Value)| *code != 429 || is_about_quota(answer);
        eventually(call, async || Some(self.post(token, call, body).await).filter(is_final)).await
    }

    /// Invents clients until some are refused. Gives the name of one of those.
    async fn fill(&self, token: &Credentials, call: &str) -> String {
        for wave in 0..100 {
            let names = Vec::from_iter((0..100).map(|n| format!("{}-{wave}-{n}", call.len())));
            let send =
                async |name: &String| self.decided(token, call, &request(call, name, 1)).await;
            let answers = join_all(names.iter().map(send)).await;
            if let Some(refused) = answers.iter().position(|(code, _)| *code != 200) {
                assert_eq!(answers[refused].1["error"]["code"], "refused");
                assert_eq!(wave, (3 << 18) / 176 / 100, "it had all of its quota");
                return names[refused].clone();
            }
        }
        panic!("it was never refused");
    }
}

fn is_about_quota(answer: &Value) -> bool {
    answer["error"]["message"].as_str().is_some_and(|message| message.contains("quota"))
}

#[tokio::test]
async fn past_its_quota_of_ids_only_that_token_is_refused_and_status_names_it() {
    let secured = SecuredCluster::start().await;
    let [greedy, modest] =
        ["greedy", "modest"].map(|it| secured.token(&format!("{it} --write= --ids-mib 1")));
    for call in CALLS {
        assert_eq!(secured.decided(&greedy, call, &request(call, "careful", 1)).await.0, 200);
        let refused = secured.fill(&greedy, call).await;

        let read = json!({"entities": ["counter"], "attributes": [refused], "latest": true});
        let found = secured.decided(secured.operator(), "/v1/read", &read).await.1;
        assert_eq!(found["entities"]["counter"], json!({}), "a refusal has no effect");
        assert_eq!(secured.decided(&modest, call, &request(call, &refused, 1)).await.0, 200);

        // Its oldest id has made way and does not run again. Known names go on, and so do stamps.
        assert_eq!(secured.decided(&greedy, call, &request(call, "careful", 1)).await.0, 410);
        let mut stamped = request(call, &refused, 1);
        stamped["id"]["stamp"] =
            secured.post(&greedy, "/v1/stamp", &json!({})).await.1["stamp"].take();
        for body in [stamped, request(call, "careful", 2)] {
            let (code, first) = secured.decided(&greedy, call, &body).await;
            let resent = secured.decided(&greedy, call, &body).await.1;
            assert_eq!((code, &resent["position"]), (200, &first["position"]));
        }
    }

    let is_named = |(_, printed): &(i32, String)| printed.contains("! Request ids");
    let (_, status) =
        eventually("status", async || Some(secured.run("status")).filter(is_named)).await;
    assert!(status.contains("greedy") && !status.contains("modest"), "{status}");
    let is_serving = wait_for(secured.local.cluster(), TIMEOUT, ClusterStatus::is_healthy).await;
    assert!(is_serving.is_ok(), "a cluster in this state must be able to start");
    let server = HttpEndpoint { address: secured.address(), credentials: Some(secured.operator()) };
    let (_, metrics) = http::request(server, "/metrics", None, TIMEOUT).await.unwrap();
    let metrics = String::from_utf8_lossy(&metrics);
    let mut gauges =
        metrics.lines().filter(|line| line.starts_with("meridian_dedup_quota_used_ratio{"));
    let is_full = |line: &str| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap() > 0.99;
    assert!(gauges.any(|line| line.contains(r#"holder="greedy""#) && is_full(line)));
}

#[tokio::test]
async fn an_import_fits_the_least_quota_of_a_token_that_cannot_read() {
    let cluster = SecuredCluster::start().await;
    let rows = String::from_iter((0..100_000).map(|n| format!("{n},{n}\n")));
    std::fs::write(cluster.dir.path().join("rows.csv"), format!("id,n\n{rows}")).unwrap();
    // A run with the wrong token leaves nothing that only its holder could settle.
    for (holder, exit) in [("clerk --read row/", 1), ("depot --write row/", 0)] {
        let token = cluster.token(&format!("{holder} --ids-mib 1")).token;
        std::fs::write(cluster.dir.path().join("own"), token.reveal()).unwrap();
        let (code, said) = cluster.run(
            "import rows.csv --key id --prefix row/ --write-erased --progress-dir . --token-file own",
        );
        assert_eq!(code, exit, "{said}");
    }
}
