//! An archive that forgets, beside a twin that keeps everything.

use std::collections::BTreeMap;

use meridian_model::query::{DigestFloors, Query, QueryAnswer, QueryError, VerifyId};
use meridian_model::{Buckets, Date, LogTime, Mark, Precedence, StoreKind, ValueRef, Write};
use meridian_protocol::records::FeedBatch;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::*;
use crate::{
    AnswerResult, Medium, MemoryDisk, Replay, ReplayTarget, Store, StoreSpec, Tuning, common,
};

mod purges;

const ENTITIES: u64 = 60;
/// Each fold takes a second, and has this many entries.
const FOLD_ENTRIES: u64 = 30;
const RETENTION: Duration = Duration::from_secs(5);
const BASE_EVERY: Duration = Duration::from_secs(10);

fn key(number: u64) -> String {
    format!("shipment/{number:02}")
}

fn open(kind: StoreKind, disk: &MemoryDisk) -> Arc<dyn Store> {
    let tuning = Tuning { base_every: BASE_EVERY, ..Tuning::tiny() };
    crate::open(&common::spec(kind, tuning), Medium::Memory(disk)).unwrap()
}

fn date(fold: u64) -> Date {
    Date::ZERO + Duration::from_secs(fold)
}

struct Twins {
    rng: Pcg64Mcg,
    has_marks: bool,
    has_erasures: bool,
    disk: MemoryDisk,
    trimmed: Arc<dyn Store>,
    whole: Arc<dyn Store>,
}

impl Twins {
    fn new(seed: u64) -> Self {
        let disk = MemoryDisk::default();
        let [trimmed, whole] =
            [&disk, &MemoryDisk::default()].map(|it| open(StoreKind::Archive, it));
        let imported =
            (0..ENTITIES).step_by(3).map(|it| common::set(&key(it), "born", ValueRef::Integer(1)));
        let imported = BTreeMap::from_iter(imported.map(|write| (write.entity, write.changes)));
        [&trimmed, &whole].iter().for_each(|it| it.import(&imported, &0.into()).unwrap());
        let rng = Pcg64Mcg::seed_from_u64(seed);
        Self { rng, has_marks: false, has_erasures: false, disk, trimmed, whole }
    }

    /// Applies and saves one fold.
    fn advance(&mut self) {
        let (rng, mark) = (&mut self.rng, self.whole.applied());
        let (fold, after) = (mark.fold.next(), mark.position);
        let entry = |nth| {
            // Some entities are written far more seldom than others.
            let entity = rng.random_range(0..ENTITIES).min(rng.random_range(0..ENTITIES));
            let change = |name| {
                let value = rng.random_bool(0.8).then(|| ValueRef::Integer(rng.random_range(0..3)));
                rng.random_bool(0.4).then_some((name, value))
            };
            let changes = ["status", "carrier", "weight"].into_iter().filter_map(change).collect();
            let mut write =
                Write { entity: key(entity).into(), removed: rng.random_bool(0.1), changes };
            if self.has_marks && rng.random_bool(0.9) {
                let mark = Mark::new(fold.0 + rng.random_range(0..20)).unwrap();
                let overrides = write.removed || rng.random_bool(0.1);
                let precedence = if overrides { Precedence::Overrides } else { Precedence::Yields };
                write.changes = write.changes.with_precedence(precedence(mark));
            }
            if self.has_erasures && rng.random_bool(0.03) {
                write = Write::erasure(write.entity);
            }
            common::entry(after + nth, vec![write])
        };
        let (entries, through) = ((1..=FOLD_ENTRIES).map(entry).collect(), after + FOLD_ENTRIES);
        let batch = [FeedBatch {
            after,
            through,
            date: Some(date(fold.0)),
            time: LogTime::ZERO + Duration::from_secs(fold.0),
            entries,
            ..FeedBatch::default()
        }];
        for store in [&self.trimmed, &self.whole] {
            store.apply(fold, &batch).unwrap();
            store.save().unwrap();
        }
    }

    fn run(&mut self, folds: usize) {
        self.run_with(Some(RETENTION), folds);
    }

    fn run_with(&mut self, retention: Option<Duration>, folds: usize) {
        for _ in 0..folds {
            while self.trimmed.compact(retention).unwrap() {}
            self.advance();
        }
    }
}

/// Applies a fold with no entries, this many seconds of log time after the start.
fn apply_idle(store: &dyn Store, date: Date, seconds: u64) {
    let (mark, time) = (store.applied(), LogTime::ZERO + Duration::from_secs(seconds));
    let (after, through) = (mark.position, mark.position);
    let idle = FeedBatch { after, through, time, date: Some(date), ..FeedBatch::default() };
    store.apply(mark.fold.next(), &[idle]).unwrap();
}

fn floor(store: &dyn Store) -> Position {
    match store.answer(Position::ZERO, &common::get_all("any")) {
        Err(crate::AnswerError::Query(QueryError::TooOld { oldest, .. })) => oldest,
        Err(crate::AnswerError::Query(QueryError::Unsupported)) => Position::ZERO,
        other => other.map(|_| Position::ZERO).unwrap(),
    }
}

/// It covers every tombstone, and the changes after `changes_after`.
fn digest(store: &dyn Store, changes_after: Position) -> AnswerResult {
    let floors = DigestFloors { changes_after, removals_after: Position::ZERO };
    store.answer(store.applied().position, &Query::digest_after(VerifyId(0), floors))
}

#[track_caller]
fn assert_agrees_from_its_floor(trimmed: &dyn Store, whole: &dyn Store) {
    let (oldest, newest) = (floor(trimmed), whole.applied().position);
    assert_eq!(digest(trimmed, oldest), Ok(digest(whole, oldest).unwrap()));
    let gone = Err(QueryError::TooOld { oldest, newest }.into());
    for entity in (0..ENTITIES).map(key) {
        let get = common::get_all(&entity);
        let history =
            |after| Query::History { entity: entity.as_str().into(), after, limit: 9_999 };
        for (at, query) in [(oldest, &get), (newest, &get), (newest, &history(Some(oldest)))] {
            assert_eq!(trimmed.answer(at, query), whole.answer(at, query));
        }
        if oldest > Position::ZERO {
            assert_eq!(trimmed.answer(oldest.previous(), &get), gone);
            let Ok(QueryAnswer::History { mut changes, more }) =
                trimmed.answer(newest, &history(None))
            else {
                panic!("it has no history")
            };
            let first = changes.remove(0);
            assert_eq!((first.forgotten, first.position), (true, oldest));
            assert_eq!(
                Ok(QueryAnswer::History { changes, more }),
                whole.answer(newest, &history(Some(oldest)))
            );
        }
    }
    for query in (1..=whole.applied().fold.0).map(date).map(Query::PositionAt) {
        let (found, right) = (trimmed.answer(newest, &query), whole.answer(newest, &query));
        let is_gone = matches!(right, Ok(QueryAnswer::Position(it)) if it < Some(oldest));
        assert!(found == right || (is_gone && found == gone), "{found:?} for {right:?}");
    }
}

#[test]
fn what_is_kept_is_exact_however_trims_meet_saves_and_restarts() {
    for seed in 0..6 {
        let mut twins = Twins::new(seed);
        for fold in 1..=60_u64 {
            twins.advance();
            for _ in 0..twins.rng.random_range(0..200) {
                twins.trimmed.compact(Some(RETENTION)).unwrap();
            }
            if twins.rng.random_bool(0.1) {
                twins.trimmed = open(StoreKind::Archive, &twins.disk);
            }
            assert!(
                floor(&*twins.trimmed).0 <= FOLD_ENTRIES * fold.saturating_sub(RETENTION.as_secs())
            );
            if fold % 6 == 0 {
                assert_agrees_from_its_floor(&*twins.trimmed, &*twins.whole);
            }
        }
        assert!(floor(&*twins.trimmed).0 > FOLD_ENTRIES * 30, "seed {seed}");
    }
}

#[test]
fn a_base_keeps_the_writes_that_won_and_those_that_cleared_a_mark() {
    for (seed, retention) in (0..6).zip([Some(RETENTION), None].into_iter().cycle()) {
        let mut twins = Twins { has_marks: true, ..Twins::new(seed) };
        for _ in 0..3 {
            twins.run_with(retention, 20);
            let (based, whole) = (&*twins.trimmed, &*twins.whole);
            assert_agrees_from_its_floor(based, whole);
            assert!(assert_replays_alike(based, whole)[0] > Position::ZERO, "it has no base");
            // The first writes may include one that the base has dropped, with a greater mark.
            let newest = whole.applied().position;
            for kind in [StoreKind::Kv, StoreKind::Index] {
                let donors = [(whole, newest.0 / 3), (based, u64::MAX)];
                let [mixed, right] = [&donors[..], &[(whole, u64::MAX)]].map(|donors| {
                    replayed_from(kind, Tuning::default(), donors)
                        .answer(newest, &Query::digest(newest))
                });
                assert_eq!(mixed, Ok(right.unwrap()), "{kind:?} of seed {seed}");
            }
        }
    }
}

#[test]
fn overwrites_leave_the_disk_level() {
    let mut twins = Twins::new(0);
    let mut most_bytes = |folds| {
        let sizes = (0..folds).map(|_| {
            twins.run(1);
            twins.disk.files().values().map(|file| file.len()).sum::<usize>()
        });
        sizes.max().unwrap()
    };
    let (early, late) = (most_bytes(100), most_bytes(900));
    assert!(late < early * 5 / 4, "{early} bytes grew to {late}");
}

#[test]
fn a_crash_at_any_step_of_a_trim_loses_nothing_that_is_kept() {
    let mut twins = Twins::new(1);
    (0..12).for_each(|_| twins.advance());
    for steps in 0.. {
        let disk = twins.disk.copy();
        let store = open(StoreKind::Archive, &disk);
        apply_idle(&*store, date(13), 13);
        disk.fail_after(steps);
        let trim = || {
            while store.compact(Some(RETENTION))? {}
            store.save()
        };
        let has_ended = trim().is_ok();
        disk.repair();
        let reopened = open(StoreKind::Archive, &disk);
        assert_agrees_from_its_floor(&*reopened, &*twins.whole);
        if has_ended {
            return assert_eq!(floor(&*reopened), Position(8 * FOLD_ENTRIES));
        }
    }
}

#[test]
fn a_trim_is_given_up_if_the_retention_is_lifted_before_it_ends() {
    let mut twins = Twins::new(2);
    (0..12).for_each(|_| twins.advance());
    (0..10).for_each(|_| assert!(twins.trimmed.compact(Some(RETENTION)).unwrap()));
    while twins.trimmed.compact(None).unwrap() {}
    assert_eq!(floor(&*twins.trimmed), Position::ZERO);
}

#[test]
fn history_is_trimmed_only_once_it_is_old_by_both_the_date_and_log_time() {
    const LATER: u64 = 1_000_000;
    for (dated, seconds, trimmed_folds) in [(LATER, 4, 0), (4, LATER, 0), (LATER, LATER, 4)] {
        let mut twins = Twins::new(2);
        twins.run(4);
        apply_idle(&*twins.trimmed, date(dated), seconds);
        twins.trimmed.save().unwrap();
        while twins.trimmed.compact(Some(RETENTION)).unwrap() {}
        assert_eq!(floor(&*twins.trimmed), Position(trimmed_folds * FOLD_ENTRIES));
    }
}

fn replayed(kind: StoreKind, archive: &dyn Store) -> Arc<dyn Store> {
    // It drops no version by itself, so only the base can make a position too old.
    let mut tuning = Tuning::default();
    tuning.retention *= 10;
    replayed_from(kind, tuning, &[(archive, u64::MAX)])
}

/// Each donor in turn is replayed until it ends, or the store has reached the position beside it.
fn replayed_from(kind: StoreKind, tuning: Tuning, donors: &[(&dyn Store, u64)]) -> Arc<dyn Store> {
    replayed_into(common::spec(kind, tuning), donors)
}

fn replayed_into(spec: StoreSpec, donors: &[(&dyn Store, u64)]) -> Arc<dyn Store> {
    let target = ReplayTarget { kind: spec.kind, purged_through: spec.purged_through };
    let store = crate::open(&spec, Medium::Memory(&MemoryDisk::default())).unwrap();
    let mut replay =
        Replay::new((target, spec.regions), &[Buckets::ALL], Arc::new(MemoryDisk::default()));
    for (donor, until) in donors {
        let after = store.applied().position;
        let mut chunks = donor.replay_after(after, Buckets::ALL, target).unwrap().unwrap();
        while store.applied().position.0 < *until
            && !replay.take(&*store, &chunks.next_chunk().unwrap()).unwrap()
        {}
    }
    store
}

#[test]
fn every_kind_of_store_is_exact_wherever_its_replay_changes_donors() {
    // Every change of an index overflows, and is flushed as soon as the floor allows.
    let kept = Duration::from_secs(1_000);
    let mut tuning = Tuning { retention: kept, removals: kept, ..Tuning::tiny() };
    (tuning.index.recent_bytes, tuning.index.flush_effort) = (0, 1 << 20);
    for retention in [Some(RETENTION), None] {
        let mut twins = Twins::new(8);
        twins.run_with(retention, 20);
        let (based, whole) = (&*twins.trimmed, &*twins.whole);
        // As after a reshard, its one object does not end where the base does.
        let recut = replayed(StoreKind::Archive, based);
        let newest = whole.applied().position;
        for kind in StoreKind::ALL {
            let right = replayed_from(kind, tuning, &[(whole, u64::MAX)]);
            for (first, second) in [(based, &*recut), (&*recut, whole), (whole, based)] {
                for change_at in (1..newest.0 - FOLD_ENTRIES).step_by(110) {
                    let store =
                        replayed_from(kind, tuning, &[(first, change_at), (second, u64::MAX)]);
                    // These pay for an index's flush.
                    for _ in 0..12 {
                        apply_idle(&*store, date(20), 20);
                        while store.wants_compaction() && store.compact(None).unwrap() {}
                    }
                    // Later writes would hide a loss near the floor.
                    let oldest = floor(&*store).max(floor(&*right));
                    for at in [oldest + FOLD_ENTRIES, newest] {
                        let [found, right] = [&store, &right]
                            .map(|it| it.answer(at, &Query::digest(oldest)).unwrap());
                        assert_eq!(found, right, "{kind:?}, with a change at {change_at}");
                    }
                }
            }
        }
    }
}

#[test]
fn an_archive_whose_donor_is_trimmed_in_mid_replay_misdates_nothing() {
    let mut twins = Twins::new(9);
    // Enough for the donor to drop a file of its date index.
    twins.run(60);
    let donors = [(&*twins.whole, 3 * FOLD_ENTRIES), (&*twins.trimmed, u64::MAX)];
    let heir = replayed_from(StoreKind::Archive, Tuning::tiny(), &donors);
    assert_agrees_from_its_floor(&*heir, &*twins.whole);
}

#[test]
fn archives_that_were_replayed_from_different_bases_seed_each_other() {
    let mut twins = Twins::new(3);
    twins.run(40);
    let [from_base, from_all] =
        [&twins.trimmed, &twins.whole].map(|it| replayed(StoreKind::Archive, &**it));
    assert_eq!(floor(&*from_base), floor(&*twins.trimmed));
    twins.run(1);
    for (lagging, source) in [(from_base, &twins.whole), (from_all, &twins.trimmed)] {
        let lacking =
            replayed(StoreKind::Archive, &**source).checkpoint_after(lagging.saved().position);
        common::restore(&*lagging, &mut *lacking.unwrap().unwrap());
        assert_agrees_from_its_floor(&*lagging, &*twins.whole);
    }
}

#[test]
fn an_archive_is_replayed_with_the_history_that_a_daily_base_leaves_out() {
    let mut twins = Twins::new(6);
    twins.run_with(None, 60);
    assert!(base_bytes(&twins.disk) > 0);
    let heir = replayed(StoreKind::Archive, &*twins.trimmed);
    assert_eq!(digest(&*heir, Position::ZERO), Ok(digest(&*twins.whole, Position::ZERO).unwrap()));
}

/// Returns the oldest positions at which a key-value store and an index from `based` answer.
#[track_caller]
fn assert_replays_alike(based: &dyn Store, whole: &dyn Store) -> [Position; 2] {
    [StoreKind::Kv, StoreKind::Index].map(|kind| {
        let [from_base, from_all] = [based, whole].map(|archive| replayed(kind, archive));
        let newest = from_all.applied().position;
        assert_eq!(digest(&*from_base, newest), Ok(digest(&*from_all, newest).unwrap()));
        match from_base.answer(Position(1), &Query::digest(Position(1))) {
            Err(crate::AnswerError::Query(QueryError::TooOld { oldest, .. })) => oldest,
            other => other.map(|_| Position::ZERO).unwrap(),
        }
    })
}

fn replayed_bytes(archive: &dyn Store) -> usize {
    let mut chunks =
        archive.replay_after(Position::ZERO, Buckets::ALL, StoreKind::Kv.into()).unwrap().unwrap();
    let chunks = std::iter::repeat_with(|| chunks.next_chunk().unwrap());
    chunks.take_while(|chunk| !chunk.last).map(|chunk| chunk.data.len()).sum()
}

fn base_bytes(disk: &MemoryDisk) -> u64 {
    crate::BlobStore::list(disk, BASE_FOLDER).unwrap().values().sum()
}

#[test]
fn a_store_that_is_replayed_from_a_base_has_the_same_versions_tombstones_and_order() {
    let mut twins = Twins::new(3);
    twins.run(40);
    assert_eq!(assert_replays_alike(&*twins.trimmed, &*twins.whole), [floor(&*twins.trimmed); 2]);
}

#[test]
fn daily_bases_keep_a_replay_short_and_forget_nothing() {
    let mut twins = Twins::new(6);
    let mut most_bytes = |folds| {
        let sizes = (0..folds / 5).map(|_| {
            twins.run_with(None, 5);
            (replayed_bytes(&*twins.trimmed), base_bytes(&twins.disk))
        });
        sizes.fold((0, 0), |most, it| (it.0.max(most.0), it.1.max(most.1)))
    };
    let (early, late) = (most_bytes(60), most_bytes(240));
    assert!(late.0 < early.0 * 3 / 2 && late.1 < early.1 * 2, "{early:?} grew to {late:?}");
    assert_eq!(floor(&*twins.trimmed), Position::ZERO);
    assert_eq!(digest(&*twins.trimmed, Position::ZERO), digest(&*twins.whole, Position::ZERO));
    let floors = assert_replays_alike(&*twins.trimmed, &*twins.whole);
    let recent = 280 * FOLD_ENTRIES..=296 * FOLD_ENTRIES;
    assert!(floors.iter().all(|floor| recent.contains(&floor.0)), "{floors:?}");
}

#[test]
fn a_replay_is_exact_however_daily_bases_meet_trims_and_restarts() {
    for seed in 0..4 {
        let mut twins = Twins::new(seed);
        let (retention, mut based_folds) = ((seed % 2 == 0).then_some(4 * BASE_EVERY), 0);
        for _ in 0..90 {
            for _ in 0..twins.rng.random_range(0..100) {
                twins.trimmed.compact(retention).unwrap();
            }
            twins.advance();
            if twins.rng.random_bool(0.1) {
                twins.trimmed = open(StoreKind::Archive, &twins.disk);
            }
            assert_replays_alike(&*twins.trimmed, &*twins.whole);
            based_folds += usize::from(base_bytes(&twins.disk) > 0);
        }
        assert!(based_folds > 20, "seed {seed}");
    }
}

#[test]
fn a_daily_base_that_is_half_renewed_replays_exactly() {
    let mut twins = Twins::new(7);
    twins.run_with(None, 20);
    (0..30).for_each(|_| twins.advance());
    let mut sizes = vec![base_bytes(&twins.disk)];
    while twins.trimmed.compact(None).unwrap() {
        if sizes.last() != Some(&base_bytes(&twins.disk)) {
            twins.trimmed.save().unwrap();
            sizes.push(base_bytes(&twins.disk));
            assert_replays_alike(&*open(StoreKind::Archive, &twins.disk.copy()), &*twins.whole);
        }
    }
    assert!(sizes.len() > 2, "{sizes:?}");
}

#[test]
fn a_sibling_is_seeded_whether_it_stopped_before_the_base_ends_or_after() {
    for missed_folds in [1, 30] {
        let (mut twins, sibling) =
            (Twins::new(4), open(StoreKind::Archive, &MemoryDisk::default()));
        twins.run(20);
        common::restore(&*sibling, &mut *twins.whole.checkpoint().unwrap().unwrap());
        twins.run(missed_folds);
        let lacking = twins.trimmed.checkpoint_after(sibling.saved().position);
        common::restore(&*sibling, &mut *lacking.unwrap().unwrap());
        assert_eq!(floor(&*sibling) > Position::ZERO, missed_folds == 30);
        assert_agrees_from_its_floor(&*sibling, &*twins.whole);
    }
}

#[test]
fn a_sibling_that_crashes_while_it_is_seeded_never_serves_part_of_a_base() {
    let (mut twins, disk) = (Twins::new(5), MemoryDisk::default());
    twins.run(30);
    let sibling = open(StoreKind::Archive, &disk);
    let mut chunks = twins.trimmed.checkpoint_after(Position::ZERO).unwrap().unwrap();
    while sibling.saved() != chunks.mark() {
        sibling.restore(&chunks.next_chunk().unwrap()).unwrap();
        let saved = open(StoreKind::Archive, &disk.copy()).saved().position;
        assert!(saved == Position::ZERO || saved >= floor(&*twins.trimmed));
    }
}

/// Gives the backup's shard in `folder` a donor's chunks, until it `has_enough`.
#[cfg(feature = "s3")]
fn back_up(
    donor: &dyn Store,
    folder: &std::path::Path,
    has_enough: impl Fn(Position) -> bool,
) -> Arc<dyn Store> {
    use crate::backup::{Continuation, Location, ShardWriter};

    let spec = common::spec(StoreKind::Archive, Tuning::tiny());
    let shard = ShardWriter::open(&Location::Folder(folder.into()), &spec).unwrap();
    let (kept, is_inside_base) = (shard.saved().position, shard.is_inside_base());
    let mut checkpoint = donor.backup_after(kept, is_inside_base).unwrap().unwrap();
    let mut chunk = checkpoint.next_chunk().unwrap();
    let expected = if is_inside_base { Continuation::Unchecked } else { Continuation::Checked };
    assert!(shard.continuation(&chunk).unwrap() == expected);
    loop {
        shard.take(&chunk).unwrap();
        assert!(shard.saved().position >= kept, "the base starts over");
        if chunk.last || has_enough(shard.saved().position) {
            drop(shard);
            return crate::open(&spec, Medium::Folder(folder)).unwrap();
        }
        chunk = checkpoint.next_chunk().unwrap();
    }
}

#[test]
#[cfg(feature = "s3")]
fn a_first_backup_goes_on_from_the_middle_of_a_base_wherever_its_next_donor_has_trimmed() {
    for seed in 0..4 {
        // They have one history, and have trimmed ever more of it.
        let donor = |trimmed_for| {
            let mut twins = Twins::new(seed);
            twins.run(trimmed_for);
            twins.run_with(None, 40 - trimmed_for);
            twins
        };
        let (first, donors) = (donor(30), [0, 20, 30, 40].map(donor));
        let floors = donors.each_ref().map(|it| floor(&*it.trimmed));
        assert!(floors.is_sorted_by(|a, b| a < b));
        for (mut next, next_floor) in donors.into_iter().zip(floors) {
            let folder = tempfile::tempdir().unwrap();
            let part = back_up(&*first.trimmed, folder.path(), |it| it > Position::ZERO);
            assert!(part.saved().position < floors[2]);
            drop(part);
            for _ in ["the rest", "a later run, which compares checksums"] {
                let backup = back_up(&*next.trimmed, folder.path(), |_| false);
                assert_eq!(floor(&*backup), next_floor.max(floors[2]));
                assert_agrees_from_its_floor(&*backup, &*next.whole);
                next.advance();
            }
        }
    }
}
