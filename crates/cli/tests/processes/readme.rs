//! The example in the Rust client's guide. `testing/interop/test_docs.py` runs the others.

use meridian_client::{Client, Config, Error, update};

async fn claim(gateway: &str, container: &str) -> Result<bool, Error> {
    let client = Client::connect(Config::new([gateway])).await?;
    let claimed = client.transact_borrowing(async |attempt| {
        let is_free = attempt.get("slot/a9", "holder").await?.is_none();
        if is_free {
            attempt.write(update("slot/a9").set("holder", container));
        }
        Ok(is_free)
    });
    Ok(claimed.await?.value)
}

#[tokio::test]
async fn of_two_regions_that_race_for_a_slot_exactly_one_gets_it() {
    let (_, example) =
        include_str!("../../../../docs/guide/rust.md").split_once("```rust\n").unwrap();
    let (example, _) = example.split_once("```").unwrap();
    assert!(include_str!("readme.rs").contains(example), "the guide and this file differ");

    let demo = super::harness::DemoProcess::start();
    let [east, west] = ["east-1", "west-1"].map(|name| {
        let cluster = &demo.cluster;
        cluster.url(&cluster.nodes()[cluster.node_named(name).unwrap()])
    });
    let east = tokio::spawn(async move { claim(&east, "container/a1").await.unwrap() });
    let west = tokio::spawn(async move { claim(&west, "container/a2").await.unwrap() });
    assert_ne!(east.await.unwrap(), west.await.unwrap());
}
