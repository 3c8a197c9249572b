//! Writes with an `as_of`, and the followers and transactions that meet them.

use std::collections::BTreeMap;

use meridian_model::api::Ack;
use meridian_model::query::EntityState;
use meridian_model::{AsOf, Key, Mark};

use super::*;

fn version(number: u64) -> AsOf {
    AsOf::number(number).unwrap()
}

#[tokio::test]
async fn a_follower_that_applies_the_rule_to_its_snapshot_has_the_values_that_a_watch_gives() {
    let (_cluster, own, _) = start().await;
    own.write(update("a").unset("status").as_of(version(200))).await.unwrap();
    let mut watch = own.watch(KeyFilter::default(), Start::Snapshot).with_marks().with_values();
    let Ok(Event::Snapshot { entities, .. }) = watch.next().await else { panic!("no snapshot") };
    let mut states = BTreeMap::<Key, EntityState>::from_iter(entities);
    let scans = [100, 300, 250].map(|it| update("a").set("status", it as i64).as_of(version(it)));
    own.write_many(scans, Ack::Global).await.unwrap();
    let mut seen = Vec::new();
    while seen.len() < 3 {
        let Event::Entry(entry) = watch.next().await.unwrap() else { continue };
        let state = states.get_mut("a").unwrap();
        state.apply(entry.position, &entry.writes[0]);
        assert_eq!(state.value("status"), entry.values[0].value("status"));
        seen.push(state.value("status").cloned());
    }
    assert_eq!(seen, [None, Some(300.into()), Some(300.into())]);
}

#[tokio::test]
async fn a_transaction_that_a_loser_has_overtaken_runs_again_on_the_winner() {
    let (_cluster, own, rival) = start().await;
    own.write(update("a").set("status", "delivered").as_of(version(200))).await.unwrap();
    let seen = std::sync::Mutex::new(Vec::new());
    let done = own.transact(async |attempt| {
        let status = attempt.get("a", "status").await?;
        if seen.lock().unwrap().is_empty() {
            rival.write(update("a").set("status", "late").as_of(version(100))).await?;
        }
        seen.lock().unwrap().push(status);
        attempt.write(update("a").set("status", "returned").set_as_of(version(300)));
        Ok::<_, Error>(())
    });
    done.await.unwrap();
    assert_eq!(*seen.lock().unwrap(), [Some("delivered".into()), Some("delivered".into())]);
    assert_eq!(own.get("a").await.unwrap().cells[0].mark, Mark::new(300));
    assert!(own.write(update("a").set("status", "x").set_as_of(version(1))).await.is_err());
}
