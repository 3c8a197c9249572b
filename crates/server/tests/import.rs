//! What a node does when its stores cannot open a recipe that is already in the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use meridian_harness::{TestCluster, request};
use meridian_model::api::{At, Call, Reply};
use meridian_model::{Changes, Key, Position, Selection, ValueRef};
use meridian_stores::Recipes;

const STORES: usize = 4;

#[tokio::test]
async fn a_store_that_cannot_open_a_recipe_answers_nothing_and_retries_until_it_can() {
    let (opens, is_back) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicBool::new(false)));
    let source = (Arc::clone(&opens), Arc::clone(&is_back));
    // The first to open it is the gateway, before it logs the import. The source then goes away.
    let recipes = Recipes::new(move |_| {
        let is_there = source.0.fetch_add(1, SeqCst) == 0 || source.1.load(SeqCst);
        let changes = Changes::from_iter([("n", Some(ValueRef::Integer(7)))]);
        is_there.then(|| BTreeMap::from([(Key::from("e"), changes)])).ok_or("the source is away")
    });
    let cluster = TestCluster::importing(recipes).await;
    let imported = cluster.call(request(Call::Import { recipe: "one entity".into() })).await;
    assert_eq!(imported.unwrap().reply, Reply::Import { position: Position(1) });

    let entities = vec![("e".into(), Selection::All)];
    let read = cluster.call(request(Call::Read { entities, at: At::AtLeast(Position(1)) }));
    let (read, ()) = tokio::join!(read, async {
        // More failures than there are stores, so they have been restarted.
        cluster.until(|_| opens.load(SeqCst) > 1 + 2 * STORES).await;
        is_back.store(true, SeqCst);
    });
    let Reply::Read { entities, .. } = read.unwrap().reply else { panic!("it was a read") };
    assert_eq!(entities[0].1.value("n"), Some(&7.into()));
}
