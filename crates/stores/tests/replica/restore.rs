//! An archive whose log begins with a restore.

use std::sync::Arc;

use meridian_model::{
    Attributes, ClusterId, Date, FoldNumber, Peer, Position, Restore, Shard, StoreKind, ValueRef,
    codec,
};
use meridian_protocol::records::FeedBatch;
use meridian_protocol::status::StoreActivity;
use meridian_stores::backup::{Backup, BackupSummary, Location};
use meridian_stores::{JobClass, Medium, StoreSpec, Tuning};

use super::world::{FAR, ME, ReplicaWorld, of_kind};
use crate::common;

fn backup_in(folder: &std::path::Path, spec: &StoreSpec) -> Backup {
    let store = meridian_stores::open(spec, Medium::Folder(&folder.join("shard-0"))).unwrap();
    let write = |nth: i64| common::set(&format!("entity/{nth}"), "n", ValueRef::Integer(nth));
    let entries = vec![common::entry(Position(1), (0..2_000).map(write).collect())];
    let batch = FeedBatch { through: Position(1), entries, ..FeedBatch::default() };
    store.apply(FoldNumber(1), &[batch]).unwrap();
    store.save().unwrap();
    let summary = BackupSummary {
        purged_through: Position::ZERO,
        cluster: ClusterId(1),
        log: None,
        position: Position(1),
        time: None,
        shards: 1,
        attributes: Attributes::default(),
        mixed_after: None,
        is_verified: true,
        is_settled: true,
        is_before_edition_3: false,
        restored_from: None,
        caveats: Default::default(),
    };
    let location = Location::Folder(folder.into());
    summary.write(&location).unwrap();
    let mut backup = Backup::open(&location).unwrap();
    backup.vouch();
    backup
}

#[test]
fn an_archive_that_loses_its_donor_before_one_whole_object_takes_the_backup() {
    let [me, donor] = [ME, FAR[0]].map(|it| of_kind(StoreKind::Archive, it));
    let (mut world, folder) = (ReplicaWorld::new(0, &[me, donor]), tempfile::tempdir().unwrap());
    let spec = StoreSpec::new(&world.cluster, StoreKind::Archive, Shard(0), Tuning::default());
    let backup = backup_in(folder.path(), &spec);
    let restore = Restore::new(backup.history(Position(1)).unwrap(), Position(1), Date::ZERO);
    let stage = |world: &mut ReplicaWorld, peer: Peer| {
        let copy = world.copies.get_mut(&peer).unwrap();
        let mut send = |chunk| Ok(copy.store.stage(restore.history, &chunk)?);
        backup.send((spec.buckets, Position(1)), &Tuning::tiny(), &mut send).unwrap();
        copy.replica.notice_staged(&*Arc::clone(&copy.store));
    };
    // The log is trimmed behind the empty folds that both have saved.
    world.feed.records.push(codec::encode(&FeedBatch::default()));
    world.until(|world| [me, donor].map(|it| world.status(it).saved.fold) == [FoldNumber(1); 2]);
    world.trim();
    stage(&mut world, donor);
    let (through, import) = (restore.at, Some(restore.recipe()));
    world.feed.records.push(codec::encode(&FeedBatch { through, import, ..FeedBatch::default() }));
    world.feed.position = through;

    world.until(|world| world.status(donor).applied.position == through);
    world.until(|world| {
        world.copies[&me].jobs.iter().any(|it| it.job_class() == JobClass::Apply)
            && world.status(me).activity == StoreActivity::Seeding
    });
    world.copies.remove(&donor);
    world.until(|world| world.status(me).lacks_donor);
    assert_eq!(world.status(me).applied.position, Position::ZERO);
    stage(&mut world, me);
    world.until(|world| world.status(me).saved.position == through);
    assert_eq!(world.status(me).activity, StoreActivity::Following);
}
