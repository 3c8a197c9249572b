//! What piles up beside an entity's present values: its old versions, and the marks of its removals.

use meridian_model::{AsOf, Changes, Mark, Value};
use meridian_stores::QueryMeter;

use super::*;

const VERSIONS: i64 = 40_000;

fn open_as(kind: StoreKind, medium: Medium<'_>) -> Arc<dyn Store> {
    meridian_stores::open(&common::spec(kind, Tuning::default()), medium).unwrap()
}

/// Counts up to [`VERSIONS`], with a position for each step.
fn count_up(store: &dyn Store, entity: &str) {
    for first in (1..=VERSIONS).step_by(1_000) {
        apply(
            store,
            (first..).take(1_000).map(|it| common::set(entity, "n", ValueRef::Integer(it))),
        );
    }
}

fn answer_and_work(store: &dyn Store, at: Position, query: &Query) -> (QueryAnswer, u64) {
    let meter = QueryMeter::default();
    (store.answer_under(&meter, at, query).unwrap(), meter.spent())
}

#[test]
fn a_scan_does_not_pay_for_the_old_versions_of_a_hot_key() {
    let (disk, folder) = (MemoryDisk::default(), tempfile::tempdir().unwrap());
    for medium in [Medium::Memory(&disk), Medium::Folder(folder.path())] {
        let store = open_as(StoreKind::Kv, medium);
        apply(&*store, ["a", "hot\0", "hot/1", "z"].map(|key| set(key, "n", "cold")));
        count_up(&*store, "hot");
        for back in [0, 10] {
            let at = Position(store.applied().position.0 - back);
            let (answer, work) =
                answer_and_work(&*store, at, &common::scan(KeyFilter::default(), 10));
            let QueryAnswer::Scanned { entities, .. } = answer else { panic!("{answer:?}") };
            let values = entities.iter().map(|(key, it)| (key.as_str(), it.cells[0].value.clone()));
            let (cold, hot) = (|| Some("cold".into()), Some(Value::from(VERSIONS - back as i64)));
            assert_eq!(
                Vec::from_iter(values),
                [("a", cold()), ("hot", hot), ("hot\0", cold()), ("hot/1", cold()), ("z", cold())]
            );
            assert!(work < 1_000_000, "the scan took {work}");
        }
    }
}

#[test]
fn a_whole_read_of_a_large_entity_does_not_pay_for_the_old_versions_of_a_hot_attribute() {
    let store = open_as(StoreKind::Kv, Medium::Memory(&MemoryDisk::default()));
    apply(&*store, ["a", "z"].map(|name| set("yard", name, &"x".repeat(70_000))));
    let work = || answer_and_work(&*store, store.applied().position, &get_all("yard")).1;
    let before = work();
    count_up(&*store, "yard");
    assert!(work() < before + 1_000_000, "the read took {}, and had taken {before}", work());
    let cells = first_entity(&*store, store.applied().position, &get_all("yard")).cells;
    assert_eq!(Vec::from_iter(cells.iter().map(|it| it.attribute.as_str())), ["a", "n", "z"]);
    assert_eq!(cells[1].value, Some(VERSIONS.into()));
}

#[test]
fn the_first_page_of_a_history_does_not_decode_every_unsaved_write() {
    let store = open_as(StoreKind::Archive, Medium::Memory(&MemoryDisk::default()));
    count_up(&*store, "hot");
    let first = Query::History { entity: "hot".into(), after: None, limit: 1 };
    let (_, work) = answer_and_work(&*store, store.applied().position, &first);
    assert!(work < 64 * VERSIONS as u64, "the page took {work}");
}

// Known issue: marks-make-a-tiny-entity-unreadable.
#[test]
#[should_panic(expected = "an entity of four bytes cannot be read: Query(TooLarge)")]
fn an_entity_can_be_read_however_many_of_its_attributes_were_removed_with_marks() {
    let store = open_as(StoreKind::Kv, Medium::Memory(&MemoryDisk::default()));
    apply(&*store, [set("yard", "name", "east")]);
    for first in (0..200_000).step_by(1_000) {
        let removals = (first..).take(1_000).map(|nth: u32| (format!("container-{nth}"), None));
        let changes = Changes::from_iter(removals)
            .with_as_of(Mark::new(1).map(|mark| AsOf { mark, is_time: false }));
        apply(&*store, [Write { entity: "yard".into(), removed: false, changes }]);
    }
    let answer = store.answer(store.applied().position, &get_all("yard"));
    let answer = answer.expect("an entity of four bytes cannot be read");
    let QueryAnswer::Entities { entities, .. } = answer else { panic!("it answers another query") };
    let values = entities[0].cells.iter().filter_map(|cell| cell.value.clone());
    assert_eq!(Vec::from_iter(values), [Value::from("east")]);
}
