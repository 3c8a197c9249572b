//! Exactly the transactions that acted on a stale read are rejected.

use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;

use super::harness::{DemoProcess, HttpGateway, REGIONS, swap};

/// Longer than the 10 s that a certifier remembers. `MERIDIAN_OLD_READ_S=60` tries a whole minute.
const OLD_READ_S: u64 = 13;

async fn race(gateways: &[HttpGateway; 3], slot: String) {
    let reads = join_all(gateways.iter().map(|gateway| gateway.get(&slot, "holder"))).await;
    let claims = (0..3).map(|at| {
        assert!(reads[at].0.is_null());
        gateways[at].settle("transact", swap(&slot, "holder", &reads[at].1, REGIONS[at]))
    });
    let verdicts = join_all(claims).await;

    let winners: Vec<usize> = (0..3).filter(|at| verdicts[*at].0 == 200).collect();
    let [winner] = winners[..] else { panic!("not exactly one winner: {verdicts:?}") };
    let (holder, position) = (REGIONS[winner], &verdicts[winner].1["position"]);
    for (code, verdict) in verdicts.iter().filter(|(code, _)| *code != 200) {
        assert_eq!((*code, &verdict["outcome"]), (409, &json!("rejected")), "{verdict}");
        let conflict = json!({"entity": slot, "attribute": "holder", "overtaken_at": position, "value": holder});
        assert_eq!(verdict["conflicts"], json!([conflict]));
    }
    for gateway in gateways {
        let read = gateway.ok("read", json!({"entities": [slot], "at": position})).await;
        assert_eq!(&read["position"], position);
        let cell = json!({"value": holder, "version": position});
        assert_eq!(read["entities"][&slot], json!({"holder": cell}));
    }
}

#[tokio::test]
async fn of_three_regions_racing_for_a_slot_exactly_one_wins_a_hundred_times_over() {
    let demo = DemoProcess::start();
    let gateways = demo.gateways();
    for wave in 0..10 {
        join_all((0..10).map(|n| race(&gateways, format!("slot/race-{wave}-{n}")))).await;
    }
}

#[tokio::test]
async fn nothing_but_a_committed_write_to_what_was_read_causes_a_rejection() {
    let demo = DemoProcess::start();
    let [east, central, west] = demo.gateways();
    let (_, seen) = east.get("shipment/1", "status").await;

    // A write to another attribute.
    west.ok("write", json!({"entity": "shipment/1", "set": {"carrier": "other"}})).await;
    // A write to the same attribute, by a transaction that is rejected.
    let mut doomed = swap("shipment/1", "carrier", &seen, "never");
    doomed["writes"][0]["set"]["status"] = json!("never");
    assert_eq!(central.settle("transact", doomed).await.1["outcome"], "rejected");

    east.ok("transact", swap("shipment/1", "status", &seen, "loaded")).await;
    let (_, again) = west.settle("transact", swap("shipment/1", "status", &seen, "lost")).await;
    assert_eq!(again["conflicts"][0]["value"], "loaded", "{again}");
}

#[tokio::test]
async fn an_old_read_commits_if_it_still_holds_and_is_rejected_if_not() {
    let demo = DemoProcess::start();
    let [east, _, west] = demo.gateways();
    let (_, seen) = east.get("shipment/2", "status").await;
    let write = json!({"entity": "shipment/2", "set": {"carrier": "other"}});
    let overtaken_at = west.ok("write", write).await["position"].take();

    // The demo's own traffic moves the log on meanwhile.
    let age = std::env::var("MERIDIAN_OLD_READ_S").map_or(OLD_READ_S, |age| age.parse().unwrap());
    tokio::time::sleep(Duration::from_secs(age)).await;

    east.ok("transact", swap("shipment/2", "status", &seen, "loaded")).await;
    let (_, verdict) = east.settle("transact", swap("shipment/2", "carrier", &seen, "mine")).await;
    assert_eq!(verdict["conflicts"][0]["overtaken_at"], overtaken_at, "{verdict}");
}
