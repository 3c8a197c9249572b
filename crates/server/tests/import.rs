//! An import: what becomes of position 0, and what a node does when it cannot open the recipe.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use meridian_harness::{TestCluster, request};
use meridian_model::api::{Ack, At, Call, Code, Reply};
use meridian_model::query::{KeyFilter, Search};
use meridian_model::*;
use meridian_stores::Recipes;

const STORES: usize = 4;

fn one_entity() -> BTreeMap<Key, Changes> {
    BTreeMap::from([("e".into(), Changes::from_iter([("n", Some(ValueRef::Integer(7)))]))])
}

#[tokio::test]
async fn an_import_leaves_position_zero_empty_and_overtakes_what_was_read_there() {
    let two_entities = |_: &str| {
        let fish = Changes::from_iter([("description", Some(ValueRef::String("fish")))]);
        Ok::<_, String>(BTreeMap::from_iter(one_entity().into_iter().chain([("f".into(), fish)])))
    };
    let cluster = TestCluster::importing(Recipes::new(two_entities)).await;
    let call = async |call| cluster.call(request(call)).await.map(|it| it.reply);
    let (zero, one, limit) = (Position::ZERO, Position(1), 10);
    let filter = KeyFilter::default;
    let reads = |at| {
        let search = Search { text: "fish".into(), ..Search::default() };
        [
            Call::Read { entities: vec![("e".into(), Selection::All)], at },
            Call::History { entity: "e".into(), limit, page: None, at },
            Call::scan(filter(), limit, at),
            Call::Search { search, limit, page: None, at },
        ]
    };
    let mut answers = Vec::new();
    for read in reads(At::Exactly(zero)) {
        answers.push(call(read).await.unwrap());
    }
    call(Call::Import { recipe: "two entities".into() }).await.unwrap();
    for (read, before) in reads(At::Exactly(zero)).into_iter().zip(answers) {
        assert_eq!(call(read).await.unwrap(), before);
    }
    for read in reads(At::Exactly(one)) {
        match call(read).await.unwrap() {
            Reply::Read { position, entities } | Reply::Scan { position, entities, .. } => {
                assert_eq!((position, entities[0].1.value("n")), (one, Some(&7.into())));
                assert_eq!(entities[0].1.cells[0].version, zero);
            }
            Reply::History { position, changes, .. } => {
                assert_eq!((position, changes.len(), changes[0].position), (one, 1, one));
            }
            Reply::Search { position, entities, .. } => {
                assert_eq!((position, entities), (one, vec!["f".into()]));
            }
            other => panic!("{other:?} answers no query"),
        }
    }
    let error = call(Call::Events {
        filter: filter(),
        after: Some(zero),
        limit,
        options: Default::default(),
    })
    .await
    .unwrap_err();
    assert_eq!((error.code, error.kept), (Code::TooOld, Some((one, one))));

    let having_read = async |entity: &str| {
        let reads =
            vec![Read { entity: entity.into(), attributes: Selection::All, position: zero }];
        let transaction = Transaction { reads, ..Transaction::default() };
        call(Call::Transact { idempotency_key: None, transaction }).await.unwrap()
    };
    let (attribute, value) = (Some("n".into()), Some(7.into()));
    let conflict = Conflict { entity: "e".into(), attribute, overtaken_at: one, value };
    assert_eq!(
        having_read("e").await,
        Reply::Transact(Outcome::rejected(cluster.nth(1), vec![conflict]))
    );
    assert_eq!(
        having_read("other").await,
        Reply::Transact(Outcome::Committed { position: cluster.nth(2) })
    );
}

/// The caller's bookmark has moved on meanwhile, as a client library's does with any other call.
#[tokio::test]
async fn a_caller_that_read_the_empty_cluster_is_never_given_another_state_at_position_zero() {
    let cluster = TestCluster::importing(Recipes::new(|_| Ok::<_, String>(one_entity()))).await;
    let call = async |call| cluster.call(request(call)).await.map(|it| it.reply);
    let (entities, at) = (vec![("e".into(), Selection::All)], At::Exactly(Position::ZERO));
    let read = Call::Read { entities, at };
    let before = call(read.clone()).await.unwrap();
    call(Call::Import { recipe: "one entity".into() }).await.unwrap();
    assert_eq!(call(read).await.unwrap(), before, "position 0 has two states");
}

#[tokio::test]
async fn a_read_at_the_position_of_each_change_in_a_history_shows_that_change() {
    let cluster = TestCluster::importing(Recipes::new(|_| Ok::<_, String>(one_entity()))).await;
    let call = async |call| cluster.call(request(call)).await.unwrap().reply;
    call(Call::Import { recipe: "one entity".into() }).await;
    for n in [8, 9] {
        let changes = Changes::from_iter([("n", Some(ValueRef::Integer(n)))]);
        call(Call::Write { idempotency_key: None, entity: "e".into(), changes, ack: Ack::Global })
            .await;
    }
    for limit in [1, 2, 10] {
        let (mut listed, mut page) = (Vec::new(), None);
        loop {
            let history = call(Call::History { entity: "e".into(), limit, page, at: At::Latest });
            let Reply::History { changes, next_page, .. } = history.await else { unreachable!() };
            listed.extend(changes);
            page = next_page;
            if page.is_none() {
                break;
            }
        }
        assert_eq!(listed.len(), 3);
        for (nth, (change, n)) in listed.iter().zip(7..).enumerate() {
            assert_eq!(change.write.changes.get("n"), Some(Some(ValueRef::Integer(n))));
            let at = At::Exactly(change.position);
            let read = call(Call::Read { entities: vec![("e".into(), Selection::All)], at });
            let Reply::Read { entities, .. } = read.await else { unreachable!() };
            assert_eq!(entities[0].1.value("n"), Some(&n.into()), "{change:?}");
            let history = call(Call::History { entity: "e".into(), limit: 10, page: None, at });
            let Reply::History { changes, .. } = history.await else { unreachable!() };
            assert_eq!(changes, listed[..=nth]);
        }
    }
}

#[tokio::test]
async fn a_store_that_cannot_open_a_recipe_answers_nothing_and_retries_until_it_can() {
    let (opens, is_back) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicBool::new(false)));
    let source = (Arc::clone(&opens), Arc::clone(&is_back));
    // The first to open it is the gateway, before it logs the import. The source then goes away.
    let recipes = Recipes::new(move |_| {
        let is_there = source.0.fetch_add(1, SeqCst) == 0 || source.1.load(SeqCst);
        is_there.then(one_entity).ok_or("the source is away")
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
