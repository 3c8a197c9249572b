//! An archive on a server whose listings may be wrong, and whose requests may land late.

use std::sync::Mutex;

use async_trait::async_trait;
use futures_util::stream::{BoxStream, StreamExt};
use meridian_model::query::{Query, QueryAnswer};
use meridian_model::{Attributes, Buckets, LogTime, StoreKind, ValueRef};
use object_store::memory::InMemory;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    PutMultipartOptions, PutOptions, PutResult, Result,
};

use super::*;
use crate::backup::{Backup, BackupSummary, Location, ShardWriter};
use crate::{
    AnswerError, AnswerResult, MANIFEST, Medium, MemoryDisk, SaveUrgency, Store, StoreSpec, Tuning,
    common, lock,
};

#[derive(Debug, Default)]
struct FaultyServer {
    files: InMemory,
    /// Listings leave out the paths that contain this.
    unlisted: Mutex<Option<&'static str>>,
    deleted: Arc<Mutex<Vec<Path>>>,
    /// It refuses to give the files whose paths contain this.
    refused: Mutex<Option<&'static str>>,
    /// While it refuses to delete, how often it has been asked to.
    refused_deletes: Mutex<Option<usize>>,
    /// The reads in flight, and how often one has begun with no other in flight.
    reads: Mutex<(usize, usize)>,
    puts: Mutex<usize>,
}

impl fmt::Display for FaultyServer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.files.fmt(f)
    }
}

#[async_trait]
impl ObjectStore for FaultyServer {
    async fn put_opts(&self, at: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        *lock(&self.puts) += 1;
        self.files.put_opts(at, bytes, how).await
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.files.put_multipart_opts(at, how).await
    }

    async fn get_opts(&self, at: &Path, how: GetOptions) -> Result<GetResult> {
        if !how.head && lock(&self.refused).is_some_and(|part| at.as_ref().contains(part)) {
            let (path, source) = (at.to_string(), "it is in cold storage".into());
            return Err(object_store::Error::PermissionDenied { path, source });
        }
        {
            let (in_flight, round_trips) = &mut *lock(&self.reads);
            *round_trips += usize::from(*in_flight == 0);
            *in_flight += 1;
        }
        tokio::task::yield_now().await;
        lock(&self.reads).0 -= 1;
        self.files.get_opts(at, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        if let Some(count) = &mut *lock(&self.refused_deletes) {
            *count += 1;
            let refuse = |path: Result<Path>| {
                let (path, source) = (path?.to_string(), "access is denied".into());
                Err(object_store::Error::PermissionDenied { path, source })
            };
            return paths.map(refuse).boxed();
        }
        let deleted = Arc::clone(&self.deleted);
        let noted = paths.inspect(move |path| lock(&deleted).extend(path.iter().cloned()));
        self.files.delete_stream(noted.boxed())
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let is_listed = self.is_listed();
        let keep = move |file: &Result<ObjectMeta>| is_listed(&file.as_ref().unwrap().location);
        self.files.list(folder).filter(move |file| std::future::ready(keep(file))).boxed()
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        let mut found = self.files.list_with_delimiter(folder).await?;
        found.common_prefixes.retain(self.is_listed());
        Ok(found)
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("an archive copies nothing")
    }
}

impl FaultyServer {
    fn is_listed(&self) -> impl Fn(&Path) -> bool + use<> {
        let unlisted = *lock(&self.unlisted);
        move |path| unlisted.is_none_or(|part| !path.as_ref().contains(part))
    }

    /// The copy, as a new process sees it.
    fn folder(self: &Arc<Self>) -> S3Folder {
        S3Folder::on(self.clone(), "archives", "copy".into())
    }

    /// Every delete so far arrives once more.
    fn repeat_deletes(&self) {
        let deleted = lock(&self.deleted);
        assert!(!deleted.is_empty());
        deleted.iter().for_each(|path| wait(self.files.delete(path)).unwrap());
    }
}

fn open(folder: &S3Folder) -> Arc<dyn Store> {
    open_tuned(folder, Tuning::tiny())
}

fn open_tuned(folder: &S3Folder, tuning: Tuning) -> Arc<dyn Store> {
    let spec = common::spec(StoreKind::Archive, tuning);
    crate::open_archive(&spec, folder.open().unwrap()).unwrap()
}

/// The fourth save fills a page of the manifest, and the fifth commits a merge of postings.
fn save(archive: &dyn Store, times: usize) -> Result<(), StoreError> {
    (0..times).try_for_each(|_| {
        let write = common::set("shipment/1", "weight", ValueRef::Integer(1));
        common::apply(archive, LogTime::ZERO, [vec![write]])?;
        archive.save()?;
        archive.compact(None).map(drop)
    })
}

#[track_caller]
fn assert_intact(folder: &S3Folder, saves: u64) {
    let archive = open(folder);
    assert_eq!((archive.saved().fold.0, archive.scrub(&mut |_| true)), (saves, Ok(())));
}

#[test]
fn a_boot_that_has_been_replaced_does_not_take_a_merged_file_for_damage() {
    let server = Arc::<FaultyServer>::default();
    let paused = open(&server.folder());
    save(&*paused, 1).unwrap();
    save(&*open(&server.folder()), 4).unwrap();
    assert!(matches!(paused.scrub(&mut |_| true), Err(StoreError::Unreachable(_))));
}

#[test]
fn a_boot_that_is_replaced_as_it_opens_does_not_take_the_manifest_for_damage() {
    let server = Arc::<FaultyServer>::default();
    save(&*open(&server.folder()), 1).unwrap();
    let paused = server.folder().open().unwrap();
    let whole = 0..paused.list("").unwrap()[MANIFEST];
    let manifest = paused.read(MANIFEST, whole.clone());
    save(&*open(&server.folder()), 2).unwrap();
    assert_eq!(paused.read(MANIFEST, whole), manifest);
}

#[test]
fn only_the_generation_that_was_found_damaged_is_set_aside() {
    let server = Arc::<FaultyServer>::default();
    let [paused, next] = [(); 2].map(|()| server.folder());
    [&paused, &next].map(open).iter().for_each(|archive| assert_eq!(archive.saved().fold.0, 0));
    next.set_aside().unwrap();
    save(&*open(&next), 3).unwrap();
    assert_eq!(paused.set_aside().unwrap().to_string(), "s3://archives/copy/1");
    assert_intact(&server.folder(), 3);
}

#[test]
fn a_late_delete_of_an_orphan_takes_no_file_of_a_later_save() {
    for before in [0, 3] {
        let server = Arc::<FaultyServer>::default();
        let failing = open(&server.folder());
        save(&*failing, before).unwrap();
        server.folder().open().unwrap();
        save(&*failing, 1).unwrap_err();
        save(&*open(&server.folder()), 1).unwrap();
        server.repeat_deletes();
        assert_intact(&server.folder(), before as u64 + 1);
    }
}

#[test]
fn a_put_that_lands_however_late_is_removed_by_later_saves() {
    for (saves_before_it_lands, saves_to_remove_it) in [(1, 1), (80, 30)] {
        let server = Arc::<FaultyServer>::default();
        let objects = || {
            let all = futures_executor::block_on_stream(server.files.list(None));
            let paths = all.map(|file| file.unwrap().location);
            Vec::from_iter(paths.filter(|path| path.extension() == Some("parquet")))
        };
        let failing = open(&server.folder());
        save(&*failing, 20).unwrap();
        let saved = objects();
        server.folder().open().unwrap();
        save(&*failing, 1).unwrap_err();
        let late = objects().into_iter().find(|path| !saved.contains(path)).unwrap();

        let archive = open(&server.folder());
        save(&*archive, saves_before_it_lands).unwrap();
        wait(server.files.put(&late, "rows".into())).unwrap();
        save(&*archive, saves_to_remove_it).unwrap();
        let saves = 20 + saves_before_it_lands + saves_to_remove_it;
        assert_eq!((objects().contains(&late), objects().len()), (false, saves));
        assert_intact(&server.folder(), saves as u64);
    }
}

#[test]
fn a_late_delete_takes_no_file_of_a_later_seeding() {
    let server = Arc::<FaultyServer>::default();
    let [archive, donor] = [&server, &Arc::default()].map(|server| open(&server.folder()));
    save(&*donor, 5).unwrap();
    (0..2).for_each(|_| common::restore(&*archive, &mut *donor.checkpoint().unwrap().unwrap()));
    server.repeat_deletes();
    assert_intact(&server.folder(), 5);
}

#[test]
fn a_listing_that_leaves_files_out_loses_and_condemns_nothing() {
    for (unlisted, generation) in ["", MANIFEST, ".parquet", ".postings", "pages"]
        .into_iter()
        .flat_map(|it| [(it, 1), (it, 3)])
    {
        let server = Arc::<FaultyServer>::default();
        let folder = server.folder();
        for _ in 1..generation {
            open(&folder);
            folder.set_aside().unwrap();
        }
        save(&*open(&folder), 5).unwrap();
        *lock(&server.unlisted) = Some(unlisted);
        assert_intact(&server.folder(), 5);
        *lock(&server.unlisted) = None;
        assert_intact(&server.folder(), 5);
    }
}

fn history_length(archive: &dyn Store, entity: &str) -> AnswerResult<usize> {
    let query = Query::History { entity: entity.into(), after: None, limit: 100 };
    match archive.answer(archive.applied().position, &query)? {
        QueryAnswer::History { changes, .. } => Ok(changes.len()),
        other => panic!("{other:?} does not answer a history"),
    }
}

fn round_trips(server: &FaultyServer, work: impl FnOnce()) -> usize {
    *lock(&server.reads) = (0, 0);
    work();
    lock(&server.reads).1
}

#[test]
fn a_page_of_changes_from_a_hundred_objects_takes_three_round_trips() {
    let server = Arc::<FaultyServer>::default();
    let archive = open_tuned(&server.folder(), Tuning::default());
    save(&*archive, 150).unwrap();
    let page = || assert_eq!(history_length(&*archive, "shipment/1"), Ok(100));
    assert_eq!(round_trips(&server, page), 3);
}

#[test]
fn a_page_that_is_begun_again_fetches_only_what_the_cache_could_not_hold() {
    for (cache_bytes, expected) in [(1 << 20, 0), (0, 3)] {
        let server = Arc::<FaultyServer>::default();
        let archive = open_tuned(&server.folder(), Tuning { cache_bytes, ..Tuning::default() });
        save(&*archive, 20).unwrap();
        let page = || assert_eq!(history_length(&*archive, "shipment/1"), Ok(20));
        assert_eq!([round_trips(&server, page), round_trips(&server, page)], [3, expected]);
    }
}

#[test]
fn a_merge_of_four_hundred_blocks_takes_few_round_trips() {
    let server = Arc::<FaultyServer>::default();
    let archive = open_tuned(&server.folder(), Tuning::default());
    for _ in 0..4 {
        let write = |n| vec![common::set(&format!("shipment/{n}"), "a", ValueRef::Integer(n))];
        common::apply(&*archive, LogTime::ZERO, (0..51_200).map(write)).unwrap();
        archive.save().unwrap();
    }
    let round_trips = round_trips(&server, || while archive.compact(None).unwrap() {});
    assert!((4..=24).contains(&round_trips), "{round_trips}");
}

#[test]
fn an_object_that_the_server_refuses_fails_only_the_work_that_needs_it() {
    let server = Arc::<FaultyServer>::default();
    let archive = open(&server.folder());
    let ancient = common::set("ancient", "weight", ValueRef::Integer(1));
    common::apply(&*archive, LogTime::ZERO, [vec![ancient]]).unwrap();
    archive.save().unwrap();
    *lock(&server.refused) = Some("/0000000000000001-0000000000000001-");
    save(&*archive, 9).unwrap();
    let refused = history_length(&*archive, "ancient");
    assert!(matches!(refused, Err(AnswerError::Store(StoreError::Unreadable(_)))), "{refused:?}");
    assert_eq!(history_length(&*archive, "shipment/1"), Ok(9));
    let scrub = || {
        let mut files = 0..;
        (archive.scrub(&mut |_| files.next().is_some()).is_ok(), files.start)
    };
    let (was_sound, files) = scrub();
    *lock(&server.refused) = None;
    assert_eq!((was_sound, scrub()), (false, (true, files)));
}

#[test]
fn an_index_file_that_is_refused_at_the_opening_fails_only_the_work_that_needs_it() {
    let server = Arc::<FaultyServer>::default();
    save(&*open(&server.folder()), 3).unwrap();
    *lock(&server.refused) = Some("index/00000000-");
    let archive = open(&server.folder());
    let write = common::set("shipment/1", "weight", ValueRef::Integer(1));
    common::apply(&*archive, LogTime::ZERO, [vec![write]]).unwrap();
    archive.save().unwrap();
    let refused = history_length(&*archive, "shipment/1");
    assert!(matches!(refused, Err(AnswerError::Store(StoreError::Unreadable(_)))), "{refused:?}");
    assert!(matches!(archive.compact(None), Err(StoreError::Unreadable(_))));

    *lock(&server.refused) = None;
    assert_eq!(history_length(&*archive, "shipment/1"), Ok(4));
    while archive.compact(None).unwrap() {}
    assert_eq!(history_length(&*archive, "shipment/1"), Ok(4));
}

#[test]
fn an_archive_opens_though_a_page_of_its_manifest_is_refused() {
    // With eight, every object is in a page.
    for saves in [8, 9] {
        let server = Arc::<FaultyServer>::default();
        save(&*open(&server.folder()), saves).unwrap();
        *lock(&server.refused) = Some("pages/00000000-");
        let mut archive = open(&server.folder());
        assert_eq!(archive.save_urgency(), SaveUrgency::Due, "so `status` soon names the file");
        for nth in 0..10 {
            assert!(matches!(save(&*archive, 1), Err(StoreError::Unreadable(_))), "its compaction");
            if nth == 4 {
                archive = open(&server.folder());
            }
        }
        let refused = history_length(&*archive, "shipment/1");
        assert!(matches!(refused, Err(AnswerError::Store(StoreError::Unreadable(_)))));
        assert!(archive.checkpoint().unwrap().is_none(), "it would lack the oldest objects");

        *lock(&server.refused) = None;
        while archive.compact(None).unwrap() {}
        assert_eq!(history_length(&*archive, "shipment/1"), Ok(saves + 10));
        save(&*archive, 5).unwrap();
        assert!(archive.checkpoint().unwrap().is_some());
        assert_intact(&server.folder(), saves as u64 + 15);
        assert_eq!(history_length(&*open(&server.folder()), "shipment/1"), Ok(saves + 15));
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "a hang must fail the test")]
fn a_task_may_wait_for_any_number_of_requests_without_yielding() {
    let (ends, ended) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let requests = async { (0..1_000).for_each(|_| wait(tokio::task::coop::consume_budget())) };
        Builder::new_current_thread().build().unwrap().block_on(requests);
        ends.send(())
    });
    ended.recv_timeout(Duration::from_secs(60)).expect("it hangs");
}

#[test]
fn an_unused_copy_is_deleted_unless_it_has_been_opened_since_it_was_examined() {
    let server = Arc::<FaultyServer>::default();
    let folder = server.folder();
    save(&*open(&folder), 5).unwrap();
    let examined = folder.unused_copy().unwrap().unwrap();
    assert_eq!(examined.saved().unwrap().fold.0, 5);
    open(&folder);
    examined.delete().unwrap_err();
    assert_intact(&folder, 5);

    folder.unused_copy().unwrap().unwrap().delete().unwrap();
    assert!(!folder.has_history().unwrap());
    save(&*open(&folder), 2).unwrap();
    server.repeat_deletes();
    assert_intact(&folder, 2);
}

#[test]
fn an_unused_copy_whose_files_a_listing_leaves_out_is_not_taken_for_empty() {
    let server = Arc::new(FaultyServer::default());
    save(&*open(&server.folder()), 1).unwrap();
    *lock(&server.unlisted) = Some("copy/1/");
    assert!(matches!(server.folder().unused_copy(), Err(StoreError::Unreachable(_))));
}

fn paths_in(server: &FaultyServer) -> Vec<Path> {
    let files = futures_executor::block_on_stream(server.files.list(None));
    files.map(|file| file.unwrap().location).collect()
}

#[test]
fn an_archive_goes_on_while_deletes_are_refused_and_deletes_the_files_later() {
    let [server, control] = [(); 2].map(|()| Arc::<FaultyServer>::default());
    *lock(&server.refused_deletes) = Some(0);
    for server in [&server, &control] {
        save(&*open(&server.folder()), 10).unwrap();
        let archive = open(&server.folder());
        save(&*archive, 40).unwrap();
        assert_eq!(history_length(&*archive, "shipment/1"), Ok(50));
        let refusals = lock(&server.refused_deletes).take();
        assert!(refusals < Some(12), "it was refused {refusals:?} times");
        save(&*archive, 40).unwrap();
    }
    assert_eq!(paths_in(&server).len(), paths_in(&control).len());
    assert_intact(&server.folder(), 90);
}

#[test]
fn files_that_other_programs_have_put_in_an_archive_are_left_alone() {
    let server = Arc::<FaultyServer>::default();
    let strays =
        ["objects/@eaDir/01.parquet", "index/.DS_Store", "pages/1.json.bak", "base/a.base"];
    let strays = strays.map(|name| Path::from(format!("copy/1/{name}")));
    strays.iter().for_each(|path| drop(wait(server.files.put(path, "theirs".into()))));
    save(&*open(&server.folder()), 9).unwrap();
    assert_intact(&server.folder(), 9);
    assert!(strays.iter().all(|path| paths_in(&server).contains(path)));
}

const SMALL_SAVES: usize = 600;

fn default_spec() -> StoreSpec {
    common::spec(StoreKind::Archive, Tuning::default())
}

fn histories(archive: &dyn Store) -> AnswerResult {
    let query = Query::History { entity: "shipment/1".into(), after: None, limit: 10_000 };
    archive.answer(archive.applied().position, &query)
}

#[test]
fn a_backup_of_many_small_saves_takes_few_round_trips_at_either_end() {
    let [from, to] = [(); 2].map(|()| Arc::<FaultyServer>::default());
    let donor = open_tuned(&from.folder(), Tuning::default());
    let location = Location::S3(to.folder().join("1"));
    // The second run shows that the backup has the donor's checksum.
    for run in 1..=2 {
        save(&*donor, SMALL_SAVES).unwrap();
        let backup = ShardWriter::open(&location, &default_spec()).unwrap();
        let reads = round_trips(&from, || {
            let mut chunks = donor.backup_after(backup.saved().position, false).unwrap().unwrap();
            while backup.saved() != donor.saved() {
                backup.take(&chunks.next_chunk().unwrap()).unwrap();
            }
        });
        let puts = *lock(&to.puts);
        assert!(reads < 30 && puts < 20 * run, "{reads} round trips, and {puts} puts");
    }
    assert_eq!(histories(&*open_tuned(&to.folder(), Tuning::default())), histories(&*donor));
}

#[test]
fn a_backup_that_has_many_small_objects_is_checked_and_restored_in_few_round_trips() {
    let server = Arc::<FaultyServer>::default();
    let blobs = server.folder().join("shard-0").claim().unwrap();
    let shard = crate::open_archive(&default_spec(), blobs).unwrap();
    save(&*shard, SMALL_SAVES).unwrap();
    let (location, position) = (Location::S3(server.folder()), shard.saved().position);
    let summary = serde_json::json!(
        {"cluster": 1, "position": position, "shards": 1, "attributes": Attributes::default()}
    );
    serde_json::from_value::<BackupSummary>(summary).unwrap().write(&location).unwrap();
    let restored = crate::open(&default_spec(), Medium::Memory(&MemoryDisk::default())).unwrap();
    let mut chunks = 0;
    let reads = round_trips(&server, || {
        let mut backup = Backup::open(&location).unwrap();
        backup.vouch();
        backup.check(drop).unwrap();
        let mut send = |chunk| Ok(restored.restore(&chunk).map(|()| chunks += 1)?);
        backup.send((Buckets::ALL, position), &Tuning::default(), &mut send).unwrap();
    });
    assert!(reads < 60 && chunks < 10, "{reads} round trips, and {chunks} chunks");
    assert_eq!(histories(&*restored), histories(&*shard));
}
