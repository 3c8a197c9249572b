//! A copy whose feed is gone, and whose siblings are too.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::cluster::{Change, SetPlan};
use meridian_model::query::{Query, QueryAnswer, QueryBudget};
use meridian_model::{LogTime, Peer, Position, Shard, StoreKind};
use meridian_protocol::status::{Status, StoreActivity};
use meridian_protocol::{Input, Message, Trouble};
use meridian_stores::{
    BlobStore, EngineStore, Index, JobClass, Medium, SaveUrgency, Store, StoreError, StoreSpec,
};

use super::world::{FAR, ME, NEAR, ReplicaWorld, is_chunk, of_kind};

fn archive(beside: Peer) -> Peer {
    of_kind(StoreKind::Archive, beside)
}

/// `me` starts empty behind a trimmed feed, with only archives for company. Returns the copy that it
/// should come to equal, which is down.
fn orphaned(seed: u64, me: Peer, archives: &[Peer]) -> (ReplicaWorld, Peer) {
    let Peer::Store { kind, .. } = me else { panic!("{me} is not a store") };
    let sibling = of_kind(kind, FAR[1]);
    let mut world = ReplicaWorld::new(seed, &[archives, &[sibling]].concat());
    world.is_dated = kind == StoreKind::Stream;
    world.fold(Some("300"), Vec::new());
    for _ in 0..20 {
        world.write(40);
        world.run_for(600);
    }
    world.catch_up();
    world.copies[&sibling].store.save().unwrap();
    world.copies.remove(&sibling);
    world.trim();
    world.write(1);
    world.start(me);
    (world, sibling)
}

fn assert_rebuilt_like(world: &mut ReplicaWorld, me: Peer, sibling: Peer) {
    world.until(|world| world.status(me).seedings > 0);
    world.write(10);
    world.catch_up();
    assert_eq!(world.status(me).activity, StoreActivity::Following);
    world.start(sibling);
    world.catch_up();
    assert_eq!(world.digest(me), world.digest(sibling));
    assert_eq!(world.status(sibling).seedings, 0);
    assert!(world.disks[&me].list("").unwrap().keys().all(|path| !path.ends_with(".imported")));
}

fn chunks_from(world: &ReplicaWorld, donor: Peer) -> usize {
    world.sent.iter().filter(|(from, _, message)| *from == donor && is_chunk(message)).count()
}

#[test]
fn replays_the_nearest_archive_and_then_follows_the_feed() {
    for me in [ME, of_kind(StoreKind::Index, ME)] {
        let (mut world, sibling) = orphaned(0, me, &[archive(ME), archive(FAR[0])]);
        assert_rebuilt_like(&mut world, me, sibling);
        assert_eq!((world.status(me).seedings, chunks_from(&world, archive(FAR[0]))), (1, 0));
    }
}

#[test]
fn a_replay_goes_on_after_a_crash_and_from_another_archive() {
    for seed in 0..4 {
        let me = of_kind([StoreKind::Kv, StoreKind::Index][seed as usize % 2], ME);
        let (mut world, sibling) = orphaned(seed, me, &FAR.map(archive));
        world.fault_rate = 0.03 * seed as f64;
        world.until(|world| world.status(me).saved.position > Position(400));
        assert!(world.status(me).saved.destination().is_some());
        let donor = FAR.map(archive).into_iter().max_by_key(|it| chunks_from(&world, *it));
        world.copies.remove(&donor.unwrap());
        world.start(me);
        let (resumed, sent) = (world.status(me).applied.position, world.sent.len());
        assert!(resumed > Position(400));
        world.until(|world| {
            assert!(world.status(me).applied.position >= resumed);
            world.status(me).applied.destination().is_none()
        });
        let claims = world.sent[sent..].iter().filter_map(|(from, _, message)| match message {
            Message::Saved(mark) if *from == me => mark.destination(),
            _ => None,
        });
        assert_eq!(claims.count(), 0, "half a store counts as no safe copy");
        assert_rebuilt_like(&mut world, me, sibling);
    }
}

#[test]
fn a_replay_goes_on_during_a_save_until_the_store_is_full() {
    let (mut world, sibling) = orphaned(0, ME, &[archive(ME)]);
    world.copies.remove(&ME);
    world.write(2_000);
    world.catch_up();
    world.copies[&archive(ME)].store.save().unwrap();
    world.start(ME);
    world.stuck = vec![JobClass::Save];
    world.until(|world| world.copies[&ME].store.save_urgency() == SaveUrgency::Full);
    let full_at = world.copies[&ME].store.applied();
    world.run_for(2_000);
    assert_eq!((world.running(JobClass::Save), world.status(ME).applied), (1, full_at));
    world.stuck.clear();
    assert_rebuilt_like(&mut world, ME, sibling);
}

#[test]
fn a_replay_is_relayed_round_a_broken_link() {
    let (mut world, sibling) = orphaned(0, ME, &[archive(FAR[0])]);
    world.has_no_direct_links = true;
    assert_rebuilt_like(&mut world, ME, sibling);
}

#[test]
fn a_sibling_that_returns_takes_over_from_a_replay() {
    let (mut world, sibling) = orphaned(0, ME, &[archive(FAR[0])]);
    world.until(|world| world.disks[&ME].list("").unwrap().len() > 2);
    world.copies.remove(&archive(FAR[0]));
    world.start(sibling);
    world.catch_up();
    assert!(chunks_from(&world, sibling) > 0);
    assert_rebuilt_like(&mut world, ME, sibling);
}

#[test]
fn no_archive_is_asked_while_a_sibling_will_do() {
    let mut world = ReplicaWorld::new(0, &[NEAR, archive(ME)]);
    world.write(100);
    world.catch_up();
    world.trim();
    world.start(ME);
    world.catch_up();
    assert!(!world.sent.iter().any(|(from, to, _)| (*from, *to) == (ME, archive(ME))));
}

#[test]
fn it_lacks_a_donor_only_while_no_archive_answers_either() {
    let (mut world, sibling) = orphaned(0, ME, &[archive(ME)]);
    world.copies[&archive(ME)].store.save().unwrap();
    world.copies.remove(&archive(ME));
    let trouble = |world: &ReplicaWorld| Status::Store(world.status(ME)).trouble();
    world.until(|world| trouble(world) == Some(Trouble::NoDonor));
    world.start(archive(ME));
    world.until(|world| world.status(ME).applied.position > Position::ZERO);
    assert_eq!(trouble(&world), Some(Trouble::Seeding));
    assert_rebuilt_like(&mut world, ME, sibling);
}

/// Leaves a running index as release 0.2.0 would have: with flushed overflow, and no row that vouches for it.
fn unvetted_index() -> (ReplicaWorld, Peer) {
    let (mut world, index) =
        (ReplicaWorld::new(0, &[archive(ME)]), of_kind(StoreKind::Index, FAR[0]));
    world.tuning.index.recent_bytes = 0;
    world.start(index);
    for _ in 0..20 {
        world.write(5);
        world.run_for(600);
    }
    world.catch_up();
    world.copies[&index].store.save().unwrap();
    let engine = Medium::Memory(&world.disks[&index]).engine(&world.tuning).unwrap();
    let spec = StoreSpec::new(&world.cluster, StoreKind::Index, Shard(0), world.tuning);
    let store = EngineStore::<Index>::open(Arc::clone(&engine), &spec).unwrap();
    engine.delete(&[1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1]);
    store.save().unwrap();
    world.copies.get_mut(&index).unwrap().store = Arc::new(store);
    (world, index)
}

#[test]
fn an_index_that_an_earlier_release_may_have_spoiled_does_not_open() {
    let (world, index) = unvetted_index();
    let spec = StoreSpec::new(&world.cluster, StoreKind::Index, Shard(0), world.tuning);
    let opened = meridian_stores::open(&spec, Medium::Memory(&world.disks[&index]));
    assert!(matches!(opened, Err(StoreError::Damaged(_))));
}

#[test]
fn the_archive_is_replayed_in_place_of_a_checkpoint_that_may_be_spoiled() {
    let ((mut world, sibling), me) = (unvetted_index(), of_kind(StoreKind::Index, ME));
    world.trim();
    world.start(me);
    world.catch_up();
    assert!(chunks_from(&world, sibling) > 0 && chunks_from(&world, archive(ME)) > 0);
    assert_eq!(world.digest(me), world.digest(sibling));
}

#[test]
fn a_new_shard_of_the_archive_forgets_what_the_old_one_has_though_the_log_still_holds_it() {
    let mut world = ReplicaWorld::new(0, &[archive(ME)]);
    world.is_dated = true;
    for _ in 0..4 {
        world.write(10);
        world.run_for(600);
    }
    let old = Arc::clone(&world.copies[&archive(ME)].store);
    while old.compact(Some(Duration::from_millis(1))).unwrap() {}
    let is_forgotten =
        |it: &dyn Store| it.answer(Position(1), &crate::common::get_all("e")).is_err();
    assert!(is_forgotten(&*old));
    crate::common::save_if_due(&*old);

    let hosts = [ME, FAR[0], FAR[1]].map(|it| world.cluster.host(archive(it)).unwrap());
    let (kind, hosts) = (StoreKind::Archive, vec![hosts.into(); 2]);
    let plan = SetPlan { kind, attributes: Default::default(), hosts };
    world.cluster.apply(&Change::Build(plan.into())).unwrap();
    world.input(archive(ME), Input::Configured(world.cluster.clone().into()));
    let new = Peer::Store { region: ME.region(), kind, shard: Shard(1), copy: 0 };
    world.start(new);
    world.catch_up();
    assert!(is_forgotten(&*world.copies[&new].store));
}

/// A lost change may have made its set, and the log have given the same numbers to another.
#[test]
fn a_store_of_a_later_set_answers_nothing_until_its_configuration_is_confirmed() {
    let mut world = ReplicaWorld::new(0, &[]);
    let hosts = [ME, FAR[0], FAR[1]].map(|it| world.cluster.host(it).unwrap());
    let (kind, hosts) = (StoreKind::Kv, vec![hosts.into()]);
    let plan = SetPlan { kind, attributes: Default::default(), hosts };
    world.cluster.apply(&Change::Build(plan.into())).unwrap();
    let new = Peer::Store { region: ME.region(), kind, shard: Shard(1), copy: 0 };
    world.start(new);
    world.write(3);
    world.catch_up();
    for (id, confirmed_through) in [(0, LogTime::ZERO), (1, LogTime::from_micros(1))] {
        world.input(new, Input::ConfirmedThrough(confirmed_through));
        world.ask_copy(new, QueryBudget::Light, [id], 3, &crate::common::get_all("entity/3"));
        world.run_for(1_000);
    }
    assert!(world.answers()[&0].is_err(), "it answered by an unconfirmed configuration");
    assert!(world.answers()[&1].is_ok());
}

#[test]
fn a_stream_with_no_copy_left_is_rebuilt_from_the_archive() {
    let me = of_kind(StoreKind::Stream, ME);
    let (mut world, lost) = orphaned(0, me, &[archive(ME)]);
    let spec = StoreSpec::new(&world.cluster, StoreKind::Stream, Shard(0), world.tuning);
    let disk = world.disks.remove(&lost).unwrap();
    let original = meridian_stores::open(&spec, Medium::Memory(&disk)).unwrap();
    let siblings = world.cluster.siblings(me);
    siblings.iter().for_each(|it| world.start(*it));
    world.catch_up();

    let (at, after) = (original.applied().position, Position(700));
    let limit = (at.0 - after.0) as u32;
    let query = Query::Events { filter: Default::default(), after, limit };
    let events = |store: &dyn Store| match store.answer(at, &query) {
        Ok(QueryAnswer::Events { entries, .. }) if !entries.is_empty() => entries,
        other => panic!("{other:?}"),
    };
    for copy in siblings.into_iter().chain([me]) {
        assert_eq!(events(&*world.copies[&copy].store), events(&*original));
    }
}

#[test]
fn a_stream_waits_for_a_silent_sibling_which_may_have_more_than_the_archive() {
    let me = of_kind(StoreKind::Stream, ME);
    let (mut world, silent) = orphaned(0, me, &[archive(ME)]);
    let others = world.cluster.siblings(me).into_iter().filter(|it| *it != silent);
    others.for_each(|it| world.start(it));
    world.until(|world| world.status(me).lacks_donor);
    world.run_for(10_000);
    world.start(silent);
    world.catch_up();
    assert_eq!(chunks_from(&world, archive(ME)), 0);
}

#[test]
fn but_not_for_one_that_a_repair_is_replacing() {
    let me = of_kind(StoreKind::Stream, ME);
    let (mut world, dead) = orphaned(0, me, &[archive(ME)]);
    let others = world.cluster.siblings(me).into_iter().filter(|it| *it != dead);
    others.for_each(|it| world.start(it));
    world.until(|world| world.status(me).lacks_donor);
    let to = world.cluster.nodes_in(dead.region()).next().unwrap();
    world.cluster.apply(&Change::Queue { role: dead, to, is_repair: true }).unwrap();
    world.input(me, Input::Configured(world.cluster.clone().into()));
    world.until(|world| world.status(me).applied.position == world.feed.position);
}

/// Flips a bit in the first object of the first donor, and in the second of the second.
fn seed_an_archive_from_damaged_copies(fill: impl Fn(&mut ReplicaWorld)) {
    let donors = FAR.map(archive);
    let mut world = ReplicaWorld::new(0, &donors);
    for _ in 0..2 {
        fill(&mut world);
        world.catch_up();
        donors.iter().for_each(|it| world.copies[it].store.save().unwrap());
    }
    for (nth, disk) in donors.iter().map(|it| &world.disks[it]).enumerate() {
        let (path, size) = disk.list("objects").unwrap().into_iter().nth(nth).unwrap();
        let mut bytes = BlobStore::read(disk, &path, 0..size).unwrap().to_vec();
        bytes[0] ^= 1;
        disk.put(&path, bytes.into()).unwrap();
    }
    world.trim();
    world.start(archive(ME));
    world.catch_up();
}

#[test]
fn an_archive_is_seeded_from_copies_that_each_have_a_different_damaged_object() {
    seed_an_archive_from_damaged_copies(|world| world.write(5));
}

// Known issue: archive-repair.
#[test]
#[should_panic(expected = "it never happened")]
fn and_from_copies_that_each_have_a_different_damaged_object_of_the_import() {
    seed_an_archive_from_damaged_copies(|world| {
        if world.feed.position == Position::ZERO {
            world.fold(Some("30000"), Vec::new());
        }
    });
}
