//! Stores that are replayed with a purge, from an archive that forgets and from one that does not.

use meridian_model::query::Search;

use super::*;

fn with_erasures(seed: u64, retention: Option<Duration>) -> Twins {
    let mut twins = Twins { has_erasures: true, ..Twins::new(seed) };
    twins.run_with(retention, 40);
    twins
}

fn purged(kind: StoreKind, donor: &dyn Store, purged_through: Position) -> Arc<dyn Store> {
    let spec = StoreSpec { purged_through, ..common::spec(kind, Tuning::default()) };
    replayed_into(spec, &[(donor, u64::MAX)])
}

fn unpurged(archive: &dyn Store) -> u64 {
    match digest(archive, archive.applied().position) {
        Ok(QueryAnswer::PurgedDigest { unpurged, .. }) => unpurged,
        other => panic!("{other:?} has no count"),
    }
}

#[test]
fn a_purge_takes_the_values_before_each_marker_that_it_covers_and_no_others() {
    let Twins { whole, .. } = with_erasures(1, None);
    let (through, newest) = (Position(500), whole.applied().position);
    let archive = purged(StoreKind::Archive, &*whole, through);
    let mut taken = 0;
    for entity in (0..ENTITIES).map(key) {
        let history = Query::History { entity: entity.as_str().into(), after: None, limit: 1 };
        let is_erasure = |at: &u64| {
            matches!(whole.answer(Position(*at), &history), Ok(QueryAnswer::History { changes, .. })
                if changes.iter().any(|it| it.position.0 == *at && it.write.is_erasure()))
        };
        let last_marker = (1..=through.0).rev().find(is_erasure).unwrap_or(0);
        for at in (1..=newest.0).step_by(7).map(Position) {
            let [before, after] = [&whole, &archive]
                .map(|it| common::first_entity(&**it, at, &common::get_all(&entity)));
            if at.0 < last_marker {
                taken += before.cells.iter().filter(|it| it.value.is_some()).count();
                assert!(after.cells.iter().all(|it| it.value.is_none()), "{entity} at {at}");
            } else {
                assert_eq!(after, before, "{entity} at {at}");
            }
        }
    }
    assert!(taken > 100, "only {taken} were erased");
    assert_eq!(unpurged(&*archive), 0);
}

/// Copies of one index are replayed from different archives, each with a base of its own.
#[test]
fn a_base_keeps_what_a_purge_needs_to_give_hits_in_the_same_order() {
    for (seed, retention) in [(2, Some(RETENTION)), (3, Some(RETENTION)), (4, None)] {
        let Twins { trimmed, whole, .. } = with_erasures(seed, retention);
        let newest = whole.applied().position;
        for through in [Position(300), Position(900), newest] {
            let [based, full] =
                [&trimmed, &whole].map(|it| purged(StoreKind::Index, &**it, through));
            for status in 0..3 {
                let equals = vec![("status".into(), ValueRef::Integer(status).to_owned())];
                let search = Search { equals, ..Search::default() };
                let search = Query::Search { search, after: None, limit: 99 };
                let hits = full.answer(newest, &search).unwrap();
                assert_eq!(based.answer(newest, &search), Ok(hits), "through {through}");
            }
            assert_eq!(unpurged(&*purged(StoreKind::Archive, &*trimmed, through)), 0);
        }
    }
}

#[test]
fn a_donor_that_has_not_saved_through_the_purge_declines() {
    let Twins { whole, .. } = with_erasures(5, None);
    let agrees = |purged_through| {
        let target = ReplayTarget { kind: StoreKind::Kv, purged_through };
        whole.replay_after(Position::ZERO, Buckets::ALL, target).unwrap().is_some()
    };
    assert!(agrees(whole.saved().position) && !agrees(whole.saved().position.next()));
}

#[test]
fn a_purged_store_refuses_a_replay_that_is_not_purged() {
    let Twins { whole, .. } = with_erasures(6, None);
    let kind = StoreKind::Kv;
    let mut chunks =
        whole.replay_after(Position::ZERO, Buckets::ALL, kind.into()).unwrap().unwrap();
    let (target, staging) =
        (ReplayTarget { kind, purged_through: Position(500) }, MemoryDisk::default());
    let regions = common::spec(kind, Tuning::default()).regions;
    let mut replay = Replay::new((target, regions), &[Buckets::ALL], Arc::new(staging));
    let taken = replay.take(&*open(kind, &MemoryDisk::default()), &chunks.next_chunk().unwrap());
    assert_eq!(taken, Err(crate::StoreError::BadCheckpoint));
}

#[test]
fn a_digest_counts_the_values_that_a_purge_has_missed() {
    let spec = common::spec(StoreKind::Archive, Tuning::tiny());
    let spec = StoreSpec { purged_through: Position(4), ..spec };
    let archive = crate::open(&spec, Medium::Memory(&MemoryDisk::default())).unwrap();
    let set = |entity| common::set(entity, "name", ValueRef::Integer(1));
    let writes = [set("a"), set("a"), set("b"), Write::erasure("a"), set("a"), Write::erasure("b")];
    common::apply(&*archive, LogTime::ZERO, writes.map(|it| vec![it])).unwrap();
    assert_eq!(unpurged(&*archive), 2);
}
