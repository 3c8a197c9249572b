//! A copy whose feed is gone.

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::query::{Query, QueryError};
use meridian_model::{FoldNumber, Index, Peer, StoreKind, ValueRef};
use meridian_protocol::status::{LogCheck, Status, StoreActivity};
use meridian_protocol::{Input, Message, SeedMessage};
use meridian_stores::JobClass;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::get;
use super::world::{FAR, ME, NEAR, ReplicaWorld, is_chunk, of_kind, stripe};

/// `ME` starts empty, behind a feed that has been trimmed. A checkpoint is over 100 chunks.
fn stranded(seed: u64, siblings: &[Peer]) -> ReplicaWorld {
    let mut world = ReplicaWorld::new(seed, siblings);
    world.fold(Some("2000"), Vec::new());
    world.write(100);
    world.catch_up();
    world.trim();
    world.start(ME);
    world
}

fn chunks_from(world: &ReplicaWorld, donor: Peer) -> usize {
    world.sent.iter().filter(|(from, _, message)| *from == donor && is_chunk(message)).count()
}

fn assert_reseeded_like(world: &mut ReplicaWorld, sibling: Peer) {
    world.write(10);
    world.catch_up();
    let status = world.status(ME);
    assert_eq!((status.seedings, status.activity), (1, StoreActivity::Following));
    assert_eq!(world.digest(ME), world.digest(sibling));
}

#[test]
fn takes_from_its_own_region_first_and_refuses_queries_meanwhile() {
    let mut world = stranded(0, &[NEAR, FAR[0], FAR[1]]);
    world.ask([1], 5, &get("entity/5"));
    world.until(|world| world.status(ME).activity == StoreActivity::Seeding);
    assert_eq!(world.answers()[&1], &Err(QueryError::Unavailable));
    assert_reseeded_like(&mut world, NEAR);
    assert_eq!(FAR.map(|far| chunks_from(&world, far)), [0, 0]);
}

#[test]
fn keeps_a_long_link_full() {
    let mut world = stranded(0, &FAR);
    world.until(|world| chunks_from(world, FAR[0]) > 0);
    let took = world.catch_up();
    let chunks = chunks_from(&world, FAR[0]) as u32;
    assert!(
        chunks > 100 && took < Duration::from_millis(120) * chunks / 10,
        "{chunks} in {took:?}"
    );
}

#[test]
fn a_lost_chunk_costs_two_round_trips() {
    let [clean, lossy] = [false, true].map(|loses_a_chunk| {
        let mut world = stranded(0, &FAR);
        world.until(|world| chunks_from(world, FAR[0]) > 40);
        world.loses_a_chunk = loses_a_chunk;
        (world.catch_up(), chunks_from(&world, FAR[0]))
    });
    assert_eq!(lossy.1, clean.1 + 1, "only the lost chunk is sent again");
    assert!(lossy.0 < clean.0 + Duration::from_millis(300), "{lossy:?} against {clean:?}");
}

/// The chunks of a checkpoint, each counted once.
fn checkpoint_chunks() -> usize {
    let mut world = stranded(0, &[NEAR]);
    world.catch_up();
    chunks_from(&world, NEAR)
}

#[test]
fn with_no_direct_link_it_takes_a_lane_whose_replicas_run_at_both_ends() {
    for (own, far) in [(0, 1), (1, 2), (2, 0)] {
        let (needed, mut world) = (checkpoint_chunks(), stranded(0, &FAR[..1]));
        world.has_no_direct_links = true;
        world.dead_relays = vec![stripe(ME.region(), own), stripe(FAR[0].region(), far)];
        assert_reseeded_like(&mut world, FAR[0]);
        assert!(chunks_from(&world, FAR[0]) <= needed + 1);
    }
}

#[test]
fn a_relayed_transfer_goes_on_by_the_direct_link_once_that_is_back() {
    let (needed, mut world) = (checkpoint_chunks(), stranded(0, &FAR));
    (world.has_no_direct_links, world.chunk_time) = (true, Duration::from_millis(100));
    world.until(|world| chunks_from(world, FAR[0]) > 20);
    world.has_no_direct_links = false;
    assert_reseeded_like(&mut world, FAR[0]);
    let relayed: usize = (0..3).map(|lane| chunks_from(&world, stripe(ME.region(), lane))).sum();
    assert!(relayed < 60 && chunks_from(&world, FAR[0]) <= needed + 2 * 16, "{relayed}");
}

#[test]
fn a_slow_link_carries_little_but_the_checkpoint() {
    let needed = checkpoint_chunks();
    // The slowest takes longer over one chunk than a silent donor is waited for at first.
    for (millis, spare) in [(500, 0), (2_000, 0), (4_000, 8)] {
        let mut world = stranded(0, &FAR);
        world.chunk_time = Duration::from_millis(millis);
        world.run_for(millis * needed as u64 * 5 / 4);
        assert_eq!(world.status(ME).seedings, 1, "at {millis} ms a chunk");
        let carried = chunks_from(&world, FAR[0]) + chunks_from(&world, FAR[1]);
        assert!(carried <= needed + spare, "{carried} chunks for {needed}, at {millis} ms each");
    }
}

#[test]
fn a_link_that_slows_down_or_drops_out_late_in_a_transfer_loses_none_of_it() {
    let (needed, mut world) = (checkpoint_chunks(), stranded(0, &FAR));
    world.chunk_time = Duration::from_millis(500);
    world.until(|world| chunks_from(world, FAR[0]) > 80);
    for (millis, fault_rate) in [(6_000, 0.0), (500, 1.0)] {
        (world.chunk_time, world.fault_rate) = (Duration::from_millis(millis), fault_rate);
        world.run_for(10_000);
    }
    world.fault_rate = 0.0;
    assert_reseeded_like(&mut world, FAR[0]);
    assert!(chunks_from(&world, FAR[0]) < needed + 20 && chunks_from(&world, FAR[1]) == 0);
}

#[test]
fn a_recipient_that_is_slow_to_restore_keeps_its_lease() {
    let spooled = (u64::MAX, vec![JobClass::Apply, JobClass::Spool]);
    for (room, stuck) in [spooled, (0, vec![JobClass::Apply])] {
        let [mut prompt, mut world] = [(); 2].map(|()| {
            let mut world = stranded(0, &[NEAR]);
            world.room = room;
            world.start(ME);
            world
        });
        prompt.catch_up();
        let needed = chunks_from(&prompt, NEAR);
        world.until(|world| chunks_from(world, NEAR) > 40);
        world.stuck = stuck;
        world.run_for(100_000);
        world.stuck.clear();
        assert_reseeded_like(&mut world, NEAR);
        assert_eq!(chunks_from(&world, NEAR), needed);
    }
}

#[test]
fn a_donor_that_is_slow_to_begin_is_waited_for_longer_each_time() {
    let mut world = stranded(0, &[NEAR]);
    // Each checkpoint takes 15 s over its first chunk, so any that is given up has only that one.
    for _ in 0..3 {
        world.stuck = vec![JobClass::Checkpoint];
        world.run_for(15_000);
        world.stuck.clear();
        world.run_for(1);
        world.stuck = vec![JobClass::Checkpoint];
        world.run_for(10);
        if world
            .sent
            .iter()
            .any(|(.., it)| matches!(it, Message::Seeding(SeedMessage::Pull { chunk: 1, .. })))
        {
            world.stuck.clear();
            return assert_reseeded_like(&mut world, NEAR);
        }
    }
    panic!("every checkpoint was given up");
}

#[test]
fn outlives_a_donor_that_dies_on_a_bad_network() {
    for seed in 0..10 {
        let mut world = stranded(seed, &[NEAR, FAR[0], FAR[1]]);
        world.fault_rate = 0.1;
        world.until(|world| chunks_from(world, NEAR) + chunks_from(world, FAR[0]) > 40);
        world.copies.remove(&NEAR);
        world.copies.remove(&FAR[0]);
        assert_reseeded_like(&mut world, FAR[1]);
    }
}

#[test]
fn goes_on_after_its_own_crash() {
    let (needed, mut world) = (checkpoint_chunks(), stranded(0, &[NEAR]));
    for crash in 1..6 {
        world.until(|world| chunks_from(world, NEAR) > needed * crash / 8);
        world.start(ME);
        assert_eq!(world.status(ME).applied, Default::default());
    }
    assert_reseeded_like(&mut world, NEAR);
    assert!(chunks_from(&world, NEAR) <= needed + 5 * 16, "only a window is sent again");
}

#[test]
fn starts_again_after_its_own_crash_if_it_has_no_room_to_spool() {
    let mut world = stranded(0, &[NEAR]);
    world.room = 0;
    world.start(ME);
    for crash in 1..6 {
        world.until(|world| chunks_from(world, NEAR) > 50 * crash);
        world.start(ME);
        assert_eq!(world.status(ME).applied, Default::default());
    }
    assert_reseeded_like(&mut world, NEAR);
}

#[test]
fn never_mixes_two_checkpoints() {
    let mut world = stranded(0, &[NEAR]);
    world.until(|world| chunks_from(world, NEAR) > 0);
    world.stuck = vec![JobClass::Checkpoint];
    world.fold(None, Vec::new());
    world.run_for(20);
    // The donor restarts, and a duplicate of the first pull makes it take a later checkpoint.
    world.copies[&NEAR].store.save().unwrap();
    world.start(NEAR);
    let is_pull = |message: &Message| matches!(message, Message::Seeding(SeedMessage::Pull { .. }));
    let (from, _, message) = world.sent.iter().find(|(_, _, it)| is_pull(it)).unwrap().clone();
    world.input(NEAR, Input::Message { from, message });
    world.stuck.clear();
    assert_reseeded_like(&mut world, NEAR);
    let transfers = world.sent.iter().filter_map(|(_, _, message)| match message {
        Message::Seeding(SeedMessage::Chunk { transfer, .. }) => Some(transfer),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(transfers).len(), 2, "the first transfer was given up");
}

#[test]
fn does_not_take_a_checkpoint_that_is_as_stranded_as_itself() {
    let mut world = ReplicaWorld::new(0, &FAR);
    world.write(100);
    world.catch_up();
    world.trim();
    [ME, NEAR].into_iter().for_each(|copy| world.start(copy));
    assert_reseeded_like(&mut world, FAR[0]);
}

#[test]
fn follows_again_if_the_feed_comes_back() {
    let mut world = stranded(0, &[]);
    world.until(|world| world.status(ME).activity == StoreActivity::Seeding);
    world.feed.base = Index::ZERO;
    world.catch_up();
    assert_eq!(world.status(ME).seedings, 0);
}

#[test]
fn catches_up_though_the_log_is_kept_for_less_time_than_a_seeding_takes() {
    outrun_the_log(stranded(0, &FAR));
}

#[test]
fn and_though_it_has_no_room_to_spool() {
    let mut world = stranded(0, &FAR);
    world.room = 0;
    world.start(ME);
    outrun_the_log(world);
}

#[test]
fn or_room_for_only_the_first_few_records() {
    let mut world = stranded(0, &FAR);
    (world.room, world.chunk_time) = (120, Duration::from_millis(50));
    world.start(ME);
    world.until(|world| chunks_from(world, FAR[0]) > 40);
    world.write(1);
    world.until(|world| !spooled_feed(world, ME).is_empty());
    assert_eq!(outrun_the_log(world), 1, "it gave up the feed, and was seeded again");
}

/// Returns how many seedings it took.
fn outrun_the_log(mut world: ReplicaWorld) -> u64 {
    // The link carries some fifty times as much as is written, and the log is kept for 3 s.
    world.chunk_time = Duration::from_millis(50);
    for _ in 0..60 {
        world.write(5);
        world.feed.base = world.feed.base.max(Index(world.feed.records.len() as u64 - 15));
        world.run_for(1_000);
        if world.status(ME).applied.position == world.feed.position {
            return world.status(ME).seedings;
        }
    }
    panic!("it never caught up, in {} whole seedings", world.status(ME).seedings);
}

/// A copy in `ME`'s place has saved 20 folds, and was down for many more, which are now trimmed.
/// Returns it and its two siblings, which are far away and end their objects at different folds.
fn lagging(kind: StoreKind, room: u64) -> (ReplicaWorld, Peer, [Peer; 2]) {
    let (me, far) = (of_kind(kind, ME), FAR.map(|far| of_kind(kind, far)));
    let mut world = ReplicaWorld::new(0, &[me, far[0], far[1]]);
    world.fold(Some("200"), Vec::new());
    for fold in 2..=400 {
        world.write(1);
        world.run_for(5);
        let savers = [(me, 20), (far[0], 7), (far[1], 11)];
        for (copy, _) in savers.into_iter().filter(|(_, every)| fold % every == 0) {
            world.catch_up();
            world.copies.get(&copy).inspect(|it| it.store.save().unwrap());
        }
        if fold == 20 {
            world.copies.remove(&me);
        }
    }
    world.catch_up();
    far.iter().for_each(|copy| world.copies[copy].store.save().unwrap());
    world.trim();
    world.write(1);
    (world.room, world.chunk_time) = (room, Duration::from_millis(200));
    world.start(me);
    (world, me, far)
}

/// One second of a load that never stops, with a log that is kept for 3 s.
fn load(world: &mut ReplicaWorld) {
    world.write(2);
    world.feed.base = world.feed.base.max(Index(world.feed.records.len() as u64 - 6));
    world.run_for(1_000);
}

fn load_until(world: &mut ReplicaWorld, condition: impl Fn(&ReplicaWorld) -> bool) {
    for _ in 0..200 {
        load(world);
        if condition(world) {
            return;
        }
    }
    panic!("it never happened");
}

fn assert_catches_up(world: &mut ReplicaWorld, me: Peer, sibling: Peer) {
    load_until(world, |world| world.status(me).applied.position == world.feed.position);
    assert_eq!(world.digest(me), world.digest(sibling), "{me}");
    assert_eq!(world.status(me).log_check, LogCheck::Confirmed);
    (0..3).for_each(|_| load(world));
    let files = world.disks[&me].files();
    assert!(!files.keys().any(|it| it.ends_with(".chunks") || it.ends_with(".feed")), "{files:?}");
}

#[test]
fn every_kind_catches_up_under_load_though_it_and_its_donors_restart() {
    for kind in StoreKind::ALL {
        let (mut world, me, far) = lagging(kind, u64::MAX);
        for restarted in [far[0], me, far[1], me] {
            let chunks = |world: &ReplicaWorld| far.iter().map(|it| chunks_from(world, *it)).sum();
            let before: usize = chunks(&world);
            let is_done = |it: &ReplicaWorld| it.status(me).applied.position == it.feed.position;
            load_until(&mut world, |world| chunks(world) > before + 3 || is_done(world));
            world.start(restarted);
        }
        assert_catches_up(&mut world, me, far[0]);
    }
}

#[test]
fn a_copy_that_lagged_keeps_its_data_if_its_donors_die() {
    for (kind, room) in StoreKind::ALL.into_iter().flat_map(|it| [(it, u64::MAX), (it, 2_000)]) {
        let (mut world, me, far) = lagging(kind, room);
        let had = world.status(me).saved;
        let digest = |world: &ReplicaWorld| {
            world.copies[&me].store.answer(had.position, &Query::digest(had.position)).unwrap()
        };
        let before = digest(&world);
        world.until(|world| chunks_from(world, far[0]) + chunks_from(world, far[1]) > 8);
        world.copies.retain(|copy, _| *copy == me);
        world.run_for(10_000);
        world.start(me);
        assert_eq!(digest(&world), before, "{me}");
        world.start(far[1]);
        world.catch_up();
        assert_eq!(world.digest(me), world.digest(far[1]), "{me}");
    }
}

#[test]
fn a_restore_that_crashes_at_any_step_needs_no_donor_once_the_store_is_emptied() {
    for step in (0..).step_by(3) {
        let (mut world, me, far) = lagging(StoreKind::Kv, u64::MAX);
        world.chunk_time = Duration::ZERO;
        world.until(|world| world.status(me).applied == Default::default());
        let expected = world.digest(far[0]);
        world.copies.retain(|copy, _| *copy == me);
        world.run_for(step);
        let was_done = world.status(me).seedings > 0;
        world.start(me);
        world.catch_up();
        assert_eq!(world.digest(me), expected);
        if was_done {
            return;
        }
    }
}

#[test]
fn every_kind_outlives_a_disk_that_fails_at_any_step_of_a_seeding() {
    for (kind, room) in StoreKind::ALL.into_iter().flat_map(|it| [(it, u64::MAX), (it, 2_000)]) {
        let (mut world, me, far) = lagging(kind, room);
        let (had, disk) = (world.status(me).saved, world.disks[&me].copy());
        world.chunk_time = Duration::ZERO;
        for step in 0.. {
            world.disks.insert(me, disk.copy());
            world.start(me);
            world.disks[&me].fail_after(step);
            let is_current = |it: &ReplicaWorld| it.status(me).applied.position == it.feed.position;
            world.until(|world| !world.copies.contains_key(&me) || is_current(world));
            if world.copies.contains_key(&me) {
                assert!(step > 3, "{me}");
                break;
            }
            world.disks[&me].repair();
            world.start(me);
            let left = world.status(me).saved;
            let was_emptied = left == Default::default() && kind != StoreKind::Archive;
            assert!(left.position >= had.position || was_emptied, "{me} at step {step}");
            world.catch_up();
            assert_eq!(world.digest(me), world.digest(far[0]), "{me} at step {step}");
        }
    }
}

#[test]
fn a_damaged_spool_is_fetched_again() {
    for suffix in [".chunks", ".feed"] {
        let (mut world, me, far) = lagging(StoreKind::Kv, u64::MAX);
        load_until(&mut world, |world| chunks_from(world, far[0]) > 20);
        let files = world.disks[&me].files();
        let (path, bytes) = files.iter().find(|(path, _)| path.ends_with(suffix)).unwrap();
        world.disks[&me].set_file(path, Some(bytes.slice(1..))).unwrap();
        assert_catches_up(&mut world, me, far[0]);
    }
}

#[test]
fn an_archive_is_sent_no_write_twice_though_it_restarts_and_its_donor_changes() {
    let (mut world, me, far) = lagging(StoreKind::Archive, 0);
    let mut reached = world.status(me).saved.position;
    for (step, donor) in [(60, far[0]), (120, far[1]), (180, far[0])] {
        world.copies.retain(|copy, _| *copy == me);
        world.start(donor);
        world.until(|world| world.status(me).saved.position.0 > step);
        assert!(std::mem::replace(&mut reached, world.status(me).saved.position).0 <= step);
        world.start(me);
        assert_eq!(world.status(me).saved.position, reached);
    }
    assert_catches_up(&mut world, me, far[0]);
    for position in 2..=world.feed.position.0 {
        let entity = format!("entity/{position}").as_str().into();
        let query = Query::History { entity, after: None, limit: 10 };
        let history = |copy| world.copies[&copy].store.answer(world.feed.position, &query).unwrap();
        assert_eq!(history(me), history(far[0]));
    }
}

/// Its donors end an object in each second, and the link comes to carry them no faster.
#[test]
fn an_archive_catches_up_though_no_transfer_is_shorter_than_the_last() {
    for restarts in [false, true] {
        let (mut world, me, far) = lagging(StoreKind::Archive, u64::MAX);
        let load_until = |world: &mut ReplicaWorld, condition: &dyn Fn(&ReplicaWorld) -> bool| {
            let has_happened = (0..500).any(|_| {
                load(world);
                far.iter().for_each(|copy| world.copies[copy].store.save().unwrap());
                condition(world)
            });
            assert!(
                has_happened,
                "not in {} seedings; restarts: {restarts}",
                world.status(me).seedings
            );
        };
        load_until(&mut world, &|world| world.status(me).seedings == 1);
        world.chunk_time = Duration::from_millis(350);
        if restarts {
            let is_spool = |path: &String| path.ends_with(".feed");
            load_until(&mut world, &|world| world.disks[&me].files().keys().any(is_spool));
            world.start(me);
        }
        load_until(&mut world, &|world| world.status(me).applied.position == world.feed.position);
        assert_catches_up(&mut world, me, far[0]);
    }
}

#[test]
fn an_archive_is_not_extended_with_the_writes_of_another_history() {
    let (mut world, me, _) = lagging(StoreKind::Archive, 0);
    let mut other = ReplicaWorld::new(0, &[me]);
    other.fold(Some("200"), Vec::new());
    (2..=20).for_each(|_| other.write_to("elsewhere"));
    other.catch_up();
    other.copies[&me].store.save().unwrap();
    world.disks.insert(me, other.disks[&me].copy());
    world.start(me);
    world.until(|world| world.status(me).log_check == LogCheck::Diverged);
    world.run_for(10_000);
    assert_eq!(world.disks[&me].files(), other.disks[&me].files());
}

#[test]
fn an_empty_copy_behind_a_trimmed_log_is_never_said_to_be_well() {
    let mut world = stranded(0, &[]);
    for _ in 0..3_000 {
        assert!(Status::Store(world.status(ME)).trouble().is_some(), "at {:?}", world.now);
        world.run_for(1);
    }
}

#[test]
fn a_spool_on_a_slow_disk_takes_both_the_chunks_and_the_feed() {
    let (mut world, me, far) = lagging(StoreKind::Kv, u64::MAX);
    // Each of its jobs takes two seconds.
    for _ in 0..100 {
        world.stuck = vec![JobClass::Spool];
        for _ in 0..2 {
            world.write(2);
            world.run_for(1_000);
        }
        world.stuck.clear();
        world.run_for(1);
        if world.status(me).applied.position == world.feed.position {
            return assert_catches_up(&mut world, me, far[0]);
        }
    }
    panic!("it never caught up");
}

fn spooled_feed(world: &ReplicaWorld, me: Peer) -> Vec<String> {
    world.disks[&me].files().keys().filter(|it| it.ends_with(".feed")).cloned().collect()
}

#[test]
fn the_spooled_feed_makes_way_for_a_checkpoint_that_fits_only_once() {
    let mut world = stranded(0, &FAR);
    let size = world.disks[&FAR[0]].used_bytes();
    let (capacity, reserve) = (size * 5 / 4, size / 4);
    (world.capacity, world.chunk_time) = (Some(capacity), Duration::from_millis(200));
    world.start(ME);
    world.until(|world| !world.disks[&ME].files().is_empty());
    world.until(|world| world.disks[&ME].files().is_empty());
    let sent = chunks_from(&world, FAR[0]);
    world.until(|world| chunks_from(world, FAR[0]) > sent + 20);
    while world.status(ME).seedings == 0 {
        (0..10).for_each(|_| world.write_to("busy"));
        world.run_for(100);
        let used = world.disks[&ME].used_bytes();
        assert!(used < capacity + reserve, "{used} bytes for a store of {size}");
    }
    assert_reseeded_like(&mut world, FAR[0]);
}

/// It has just been restored, and has applied none of the feed that it spooled meanwhile.
fn restored() -> (ReplicaWorld, Peer, [Peer; 2]) {
    let (mut world, me, far) = lagging(StoreKind::Kv, u64::MAX);
    while world.status(me).seedings == 0 {
        if world.now.as_micros().is_multiple_of(500_000) {
            world.write(1);
        }
        world.run_for(1);
    }
    world.start(me);
    assert!(spooled_feed(&world, me).len() > 2);
    (world, me, far)
}

/// A store applies nothing on a full disk, so it would never free that room by itself.
#[test]
fn a_spool_does_not_keep_a_disk_full() {
    let (mut world, me, far) = restored();
    world.input(me, Input::LowOnDisk(true));
    world.run_for(1_000);
    assert_eq!(spooled_feed(&world, me), [""; 0]);
    world.input(me, Input::LowOnDisk(false));
    assert_catches_up(&mut world, me, far[0]);
}

/// Nor does it restore on one. Other roles fill the disk as the last chunk arrives, or half way.
#[test]
fn nor_does_the_spool_of_a_seeding_that_is_under_way() {
    for (room, chunks) in [(u64::MAX, "all"), (u64::MAX, "some"), (8_000, "unspooled")] {
        let (mut world, me, far) = lagging(StoreKind::Kv, room);
        let is_emptied = |world: &ReplicaWorld| world.status(me).applied == Default::default();
        while spooled_feed(&world, me).is_empty() || (chunks != "some" && !is_emptied(&world)) {
            if world.now.as_micros().is_multiple_of(500_000) {
                world.write(1);
            }
            world.run_for(1);
        }
        assert_eq!(world.status(me).seedings, 0, "{chunks}");
        // A node reopens its stores when its disk fills.
        world.start(me);
        world.input(me, Input::LowOnDisk(true));
        world.run_for(1_000);
        let files = world.disks[&me].files();
        assert!(
            !files.keys().any(|it| it.ends_with(".chunks") || it.ends_with(".feed")),
            "{chunks}"
        );
        world.input(me, Input::LowOnDisk(false));
        assert_catches_up(&mut world, me, far[0]);
    }
}

#[test]
fn nobody_vouches_for_a_spool_that_the_log_has_lost() {
    for is_damaged in [false, true] {
        let (mut world, me, _) = restored();
        world.copies.retain(|copy, _| *copy == me);
        let mark = world.status(me).applied;
        world.feed.records.truncate(mark.fold.0 as usize);
        world.feed.base = Index::ZERO;
        if is_damaged {
            let last = spooled_feed(&world, me).pop().unwrap();
            world.disks[&me].set_file(&last, Some("damage".into())).unwrap();
        }
        // The spool is read to its end while the first apply is out.
        world.stuck = vec![JobClass::Apply];
        world.start(me);
        world.run_for(1_000);
        world.stuck.clear();
        world.until(|world| world.status(me).applied != mark);
        for _ in 0..1_000 {
            assert_ne!(world.status(me).log_check, LogCheck::Confirmed);
            world.run_for(1);
        }
    }
}

#[test]
fn nor_when_a_save_is_reported_before_the_apply_that_it_covers() {
    let (mut world, me, _) = restored();
    world.copies.retain(|copy, _| *copy == me);
    world.stuck = vec![JobClass::Apply, JobClass::Save];
    let run = |world: &mut ReplicaWorld, class| {
        world.run_for(1_000);
        let copy = world.copies.get_mut(&me).unwrap();
        let job = copy.jobs.extract_if(.., |job| job.job_class() == class).next().unwrap();
        job.run(&*copy.store).unwrap()
    };
    let report = |world: &mut ReplicaWorld, done| {
        world.copies.get_mut(&me).unwrap().replica.done(world.now, done);
    };
    // The log has lost all but what the first job applies.
    let first = world.copies[&me].store.applied().fold.next();
    let kept = spooled_feed(&world, me).iter().find_map(|path| {
        path.strip_prefix(&format!("{}-", first.0))?.strip_suffix(".feed")?.parse::<usize>().ok()
    });
    world.feed.records.truncate(kept.unwrap() - 1);
    world.feed.base = Index::ZERO;
    let applied = run(&mut world, JobClass::Apply);
    report(&mut world, applied);
    world.input(me, Input::Message { from: stripe(me.region(), 0), message: Message::Save(first) });
    let (applied, saved) = (run(&mut world, JobClass::Apply), run(&mut world, JobClass::Save));
    assert_eq!(world.status(me).log_check, LogCheck::Confirmed);
    report(&mut world, saved);
    world.run_for(10);
    report(&mut world, applied);
    assert_ne!(world.status(me).log_check, LogCheck::Confirmed);
}

/// The last fold that SQL is shown in the next seconds.
fn shown_to_sql(world: &mut ReplicaWorld, me: Peer) -> Option<u64> {
    let shown = (0..5_000).filter_map(|_| {
        world.run_for(1);
        let store = &world.copies[&me].store;
        (store.is_disputed() == Some(false)).then(|| store.applied().fold.0)
    });
    shown.max()
}

#[test]
fn sql_is_shown_a_spooled_checkpoint_only_if_the_log_has_it() {
    for is_lost in [true, false] {
        let (mut world, me, _) = lagging(StoreKind::Kv, u64::MAX);
        world.stuck = vec![JobClass::Apply];
        world.until(|it| it.copies[&me].jobs.iter().any(|job| job.job_class() == JobClass::Apply));
        world.stuck.clear();
        world.copies.retain(|copy, _| *copy == me);
        if is_lost {
            world.feed.records.truncate(300);
            world.feed.base = Index(300);
        }
        world.closed_to_sql.entry(me).or_default();
        world.start(me);
        let (shown, head) = (shown_to_sql(&mut world, me), world.feed.records.len() as u64);
        assert_eq!(world.status(me).seedings, 1);
        assert!(if is_lost { shown <= Some(head) } else { shown == Some(head) }, "{shown:?}");
    }
}

#[test]
fn sql_is_shown_a_spooled_feed_only_if_the_log_has_it() {
    for is_lost in [true, false] {
        let (mut world, me, _) = restored();
        world.copies.retain(|copy, _| *copy == me);
        if is_lost {
            world.feed.records.truncate(world.status(me).applied.fold.0 as usize);
        }
        world.feed.base = Index::ZERO;
        world.closed_to_sql.entry(me).or_default();
        world.start(me);
        let (shown, head) = (shown_to_sql(&mut world, me), world.feed.records.len() as u64);
        assert!(if is_lost { shown <= Some(head) } else { shown == Some(head) }, "{shown:?}");
    }
}

// Known issue: overloaded-seeding-keeps-sql-closed.
#[test]
#[should_panic(expected = "SQL was closed for as long as the load lasted")]
fn sql_is_shown_a_seeded_copy_that_cannot_keep_up() {
    let (mut world, me, far) = lagging(StoreKind::Kv, u64::MAX);
    world.closed_to_sql.entry(me).or_default();
    world.start(me);
    world.until(|world| far.iter().any(|it| chunks_from(world, *it) > 0));
    let (text, mut was_shown, mut seeded_for) = ("x".repeat(64 << 10), false, 0);
    // It applies about half of what is written.
    while seeded_for < 10 {
        for _ in 0..32 {
            let write = crate::common::set("large", "text", ValueRef::String(&text));
            world.fold(None, vec![crate::common::entry(world.feed.position.next(), vec![write])]);
        }
        world.stuck = vec![JobClass::Apply];
        world.run_for(1_000);
        let is_seeded = world.status(me).seedings > 0;
        was_shown |= is_seeded && world.copies[&me].store.is_disputed() == Some(false);
        seeded_for += u32::from(is_seeded);
        world.stuck.clear();
        world.run_for(1);
    }
    assert!(shown_to_sql(&mut world, me).is_some(), "it opens once the load stops");
    assert!(was_shown, "SQL was closed for as long as the load lasted");
}

#[test]
fn every_kind_catches_up_after_random_crashes_damage_and_full_disks() {
    for (seed, kind) in (0..8).zip(StoreKind::ALL.into_iter().cycle()) {
        println!("seed {seed}");
        let mut rng = Pcg64Mcg::seed_from_u64(seed);
        let (mut world, me, far) = lagging(kind, u64::MAX);
        world.chunk_time = Duration::from_millis(rng.random_range(0..40));
        world.fault_rate = *[0.0, 0.2].choose(&mut rng).unwrap();
        for _ in 0..150 {
            world.write(rng.random_range(0..3));
            let kept = rng.random_range(4..40);
            let base = far.iter().map(|it| world.status(*it).saved.fold.0).min().unwrap();
            world.feed.base =
                world.feed.base.max(Index(base.min(world.feed.records.len() as u64 - kept)));
            world.run_for(rng.random_range(1..300));
            let files = world.disks[&me].files();
            let is_spooled = |it: &&String| it.ends_with(".feed") || it.ends_with(".chunks");
            match rng.random_range(0..40) {
                0 => {
                    world.room = *[0, 2_000, u64::MAX, u64::MAX].choose(&mut rng).unwrap();
                    world.start(me);
                }
                1 => world.start(*far.choose(&mut rng).unwrap()),
                2 | 3 => {
                    let damage = rng.random_bool(0.5).then(|| "damage".into());
                    if let Some(path) = files.keys().filter(is_spooled).choose(&mut rng) {
                        world.disks[&me].set_file(path, damage).unwrap();
                    }
                }
                4 => world.input(me, Input::LowOnDisk(true)),
                5..15 => world.input(me, Input::LowOnDisk(false)),
                15 => world.stuck = vec![*JobClass::ALL.choose(&mut rng).unwrap()],
                16 => world.stuck = vec![JobClass::Spool],
                17..25 => world.stuck.clear(),
                _ => {}
            }
        }
        (world.fault_rate, world.stuck) = (0.0, Vec::new());
        world.input(me, Input::LowOnDisk(false));
        world.catch_up();
        assert_eq!(world.digest(me), world.digest(far[0]));
        world.until(|world| world.status(me).log_check == LogCheck::Confirmed);
    }
}

#[test]
fn an_archive_saves_for_a_sibling_that_needs_more_than_it_has_saved() {
    let [me, far] = [ME, FAR[0]].map(|it| of_kind(StoreKind::Archive, it));
    let mut world = ReplicaWorld::new(0, &[far]);
    world.write(5);
    world.catch_up();
    assert_eq!(world.status(far).saved.fold, FoldNumber::ZERO);
    world.trim();
    world.start(me);
    world.run_for(3_000);
    assert_eq!(world.status(me).seedings, 1);
}
