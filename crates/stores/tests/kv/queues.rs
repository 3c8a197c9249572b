//! Entities and ranges of keys that are used as queues: attributes or entities come and go, and few are left at any time.

use std::collections::BTreeMap;

use meridian_model::query::{Cell, DigestFloors, EntityState, VerifyId};
use meridian_model::{Name, Value};
use meridian_stores::QueryMeter;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::*;

fn open_with(tuning: Tuning, medium: Medium<'_>) -> Arc<dyn Store> {
    meridian_stores::open(&common::spec(StoreKind::Kv, tuning), medium).unwrap()
}

fn change(names: impl Iterator<Item = u64>, value: Option<i64>) -> Write {
    let changes = names.map(|name| (name.to_string(), value.map(ValueRef::Integer))).collect();
    Write { entity: "yard".into(), removed: false, changes }
}

fn scan_all() -> Query {
    common::scan(KeyFilter::default(), 10)
}

fn existing(mut state: EntityState) -> EntityState {
    state.cells.retain(|cell| cell.value.is_some());
    state
}

#[test]
fn a_whole_read_costs_little_however_many_attributes_have_come_and_gone() {
    // They go soon after they came, or only once all have come.
    for backlog in [1, 100] {
        let store = open_with(Tuning::default(), Medium::Memory(&MemoryDisk::default()));
        let thousand = |nth: u64| (1_000 * nth..).take(1_000);
        fold(&*store, [set("yard", "name", "north")]);
        for nth in 0..100 + backlog {
            fold(&*store, (nth < 100).then(|| change(thousand(nth), Some(1))));
            fold(&*store, nth.checked_sub(backlog).map(|gone| change(thousand(gone), None)));
        }
        let at = store.applied().position;
        for query in [get_all("yard"), scan_all()] {
            let meter = QueryMeter::default();
            store.answer_under(&meter, at, &query).unwrap();
            // Walking them all would take over 100 million.
            assert!(meter.spent() < 5_000_000, "{query:?} took {}", meter.spent());
        }
        let name = Cell {
            attribute: "name".into(),
            version: Position(1),
            value: Some("north".into()),
            mark: None,
        };
        assert_eq!(existing(first_entity(&*store, at, &get_all("yard"))).cells, [name]);
    }
}

/// One store makes a live view every few removals, and is crashed, seeded and compacted. Its twin
/// makes none.
#[test]
fn live_views_change_no_value_version_conflict_or_digest() {
    for seed in 0..4 {
        let (rng, folder) = (&mut Pcg64Mcg::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let (disk, removals) = (MemoryDisk::default(), Duration::from_secs(3_600));
        let medium =
            if seed % 2 == 0 { Medium::Folder(folder.path()) } else { Medium::Memory(&disk) };
        let tuning = Tuning { live_view_bytes: 200, removals, ..Tuning::tiny() };
        let plain = Tuning { live_view_bytes: usize::MAX, ..tuning };
        let (mut store, twin) =
            (open_with(tuning, medium), open_with(plain, Medium::Memory(&MemoryDisk::default())));
        let (mut log, mut viewed) = (Vec::new(), 0);
        for nth in 0..600 {
            let mut write = || {
                let (first, removed) = (nth / 2, rng.random_ratio(1, 400));
                let changes = (0..rng.random_range(1..6)).map(|_| {
                    let name = Name::from(rng.random_range(first..first + 80).to_string());
                    (name, rng.random_bool(0.5).then(|| Value::Integer(rng.random())))
                });
                let changes = BTreeMap::from_iter(changes);
                let changes =
                    changes.iter().map(|(name, it)| (name, it.as_ref().map(Value::as_ref)));
                Write { entity: "yard".into(), removed, changes: changes.collect() }
            };
            log.push([write(), write()]);
            fold(&*twin, log[nth].clone());
            match rng.random_range(0..60) {
                0 | 1 => {
                    drop(store);
                    store = open_with(tuning, medium);
                }
                2 => {
                    let sibling = open_with(tuning, Medium::Memory(&MemoryDisk::default()));
                    common::restore(&*sibling, &mut *store.checkpoint().unwrap().unwrap());
                    common::restore(&*store, &mut *sibling.checkpoint().unwrap().unwrap());
                }
                _ => {}
            }
            let missed = &log[store.applied().fold.0 as usize..];
            missed.iter().for_each(|writes| fold(&*store, writes.clone()));

            let at = Position(store.applied().position.0.saturating_sub(rng.random_range(0..30)));
            let [whole, expected] =
                [&store, &twin].map(|it| first_entity(&**it, at, &get_all("yard")));
            assert!(whole.cells.iter().all(|cell| expected.cells.contains(cell)));
            if whole != expected {
                viewed += 1;
                let answer = store.answer(at, &get_all("yard"));
                assert!(
                    matches!(answer, Ok(QueryAnswer::Entities { removals_after, .. }) if removals_after == at)
                );
            }
            assert_eq!(existing(whole), existing(expected), "seed {seed}, at {at}");

            let names = Selection::only((0..9).map(|_| rng.random_range(0..380).to_string()));
            let position = Position(rng.random_range(0..=at.0));
            let read = Read { entity: "yard".into(), attributes: Selection::All, position };
            let floors = DigestFloors { changes_after: at, removals_after: Position::ZERO };
            for query in [
                scan_all(),
                Query::Get(vec![("yard".into(), names)]),
                Query::Conflicts(vec![read]),
                Query::digest_after(VerifyId(0), floors),
            ] {
                assert_eq!(store.answer(at, &query).unwrap(), twin.answer(at, &query).unwrap());
            }
        }
        assert!(viewed > 100, "only {viewed} reads used a view");
    }
}

#[test]
fn a_removed_queue_leaves_no_view_behind() {
    let disk = MemoryDisk::default();
    let store = open_with(Tuning { live_view_bytes: 200, ..Tuning::tiny() }, Medium::Memory(&disk));
    fold(&*store, [change(0..300, Some(1))]);
    // That completes one view, and leaves the next half copied.
    (0..150).for_each(|name| fold(&*store, [change(name..=name, None)]));
    fold(&*store, [removal("yard")]);
    (0..300).for_each(|_| fold(&*store, [set("other", "0", "b")]));
    let splits_and_attributes = MemoryEngine::open(&disk).range(&[2], &[4]);
    assert_eq!(splits_and_attributes.count(), 0);
}

#[test]
fn a_scan_does_not_pay_again_for_the_entities_that_an_earlier_one_found_removed() {
    let store = open_with(Tuning::default(), Medium::Memory(&MemoryDisk::default()));
    let jobs = |first: u64| (first..first + 1_000).map(|nth| format!("job/{nth:06}"));
    let mut work = Vec::new();
    for first in (0..30_000).step_by(1_000) {
        fold(&*store, jobs(first).map(|job| set(&job, "state", "new")));
        fold(&*store, jobs(first).map(|job| removal(&job)));
        fold(&*store, [set("last", "state", "new")]);
        let meter = QueryMeter::default();
        let page = store.answer_under(&meter, store.applied().position, &scan_all()).unwrap();
        assert!(matches!(page, QueryAnswer::Scanned { entities, .. } if entities.len() == 1));
        work.push(meter.spent());
    }
    assert!(work[29] < 2 * work[0], "{work:?}");
}

/// One store leaps every run of removed entities, and its twin none.
#[test]
fn leaping_removed_entities_changes_no_page_at_any_position() {
    for seed in 0..6 {
        let rng = &mut Pcg64Mcg::seed_from_u64(seed);
        let [store, twin] = [1, usize::MAX].map(|empty_range_entities| {
            let tuning = Tuning { empty_range_entities, ..Tuning::tiny() };
            open_with(tuning, Medium::Memory(&MemoryDisk::default()))
        });
        let key = |rng: &mut Pcg64Mcg| format!("job/{:03}", rng.random_range(0..300));
        let mut work = [0; 2];
        for _ in 0..1_500 {
            let writes = [(); 4].map(|()| match (rng.random_range(0..40), key(rng)) {
                (0, job) => set(&job, "state", "new"),
                (1, job) => set(&job, "notes", &"long".repeat(100)),
                (2..20, job) => {
                    let changes = [("state", None)].into_iter().collect();
                    Write { entity: job.into(), removed: false, changes }
                }
                (_, job) => removal(&job),
            });
            [&store, &twin].iter().for_each(|it| fold(&***it, writes.clone()));
            let back = if rng.random_bool(0.5) { 0 } else { rng.random_range(0..30) };
            let at = Position(store.applied().position.0.saturating_sub(back));
            let prefix = key(rng)[..rng.random_range(4..6)].into();
            let query = Query::Scan {
                filter: KeyFilter { prefix, ..KeyFilter::default() },
                after: rng.random_bool(0.3).then(|| key(rng).into()),
                after_attribute: None,
                limit: rng.random_range(1..40),
            };
            let [page, expected] = [(0, &store), (1, &twin)].map(|(nth, store)| {
                let meter = QueryMeter::default();
                let page = store.answer_under(&meter, at, &query).unwrap();
                work[nth] += meter.spent();
                page
            });
            assert_eq!(page, expected, "seed {seed}: {query:?} at {at}");
        }
        assert_ne!(work[0], work[1], "no scan leapt");
    }
}
