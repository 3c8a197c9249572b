//! A copy whose feed is gone.

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::query::QueryError;
use meridian_model::{Index, Peer};
use meridian_protocol::status::StoreActivity;
use meridian_protocol::{Input, Message, SeedMessage};
use meridian_stores::JobClass;

use crate::get;
use crate::world::{FAR, ME, NEAR, ReplicaWorld};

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
    let is_chunk =
        |message: &Message| matches!(message, Message::Seeding(SeedMessage::Chunk { .. }));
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
