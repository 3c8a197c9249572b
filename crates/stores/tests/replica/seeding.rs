//! A copy whose feed is gone.

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::query::QueryError;
use meridian_model::{Index, Peer};
use meridian_protocol::status::StoreActivity;
use meridian_protocol::{Input, Message, SeedMessage};
use meridian_stores::JobClass;

use crate::get;
use crate::world::{FAR, ME, NEAR, ReplicaWorld, is_chunk};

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

/// The chunks of a checkpoint, each counted once.
fn checkpoint_chunks() -> usize {
    let mut world = stranded(0, &[NEAR]);
    world.catch_up();
    chunks_from(&world, NEAR)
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
    let (needed, mut world) = (checkpoint_chunks(), stranded(0, &[NEAR]));
    world.until(|world| chunks_from(world, NEAR) > 40);
    world.stuck = vec![JobClass::Apply];
    world.run_for(100_000);
    world.stuck.clear();
    assert_reseeded_like(&mut world, NEAR);
    assert_eq!(chunks_from(&world, NEAR), needed);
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
fn starts_again_after_its_own_crash() {
    let mut world = stranded(0, &[NEAR]);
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

// Known issue: seeding-outrun-by-the-log.
#[test]
#[should_panic(expected = "it never caught up")]
fn catches_up_though_the_log_is_kept_for_less_time_than_a_seeding_takes() {
    let mut world = stranded(0, &FAR);
    // The link carries some fifty times as much as is written, and the log is kept for 3 s.
    world.chunk_time = Duration::from_millis(50);
    for _ in 0..60 {
        world.write(5);
        world.feed.base = world.feed.base.max(Index(world.feed.records.len() as u64 - 15));
        world.run_for(1_000);
        if world.status(ME).applied.position == world.feed.position {
            return;
        }
    }
    panic!("it never caught up, in {} whole seedings", world.status(ME).seedings);
}
