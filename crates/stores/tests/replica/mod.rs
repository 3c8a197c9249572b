//! The role that runs one copy of a shard.

mod expedite;
mod readers;
mod refill;
mod replay;
#[cfg(feature = "s3")]
mod restore;
mod seeding;
mod sql;
mod world;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::query::{
    DigestFloors, KeyFilter, Query, QueryAnswer, QueryBudget, QueryError, VerifyId,
};
use meridian_model::{
    FoldNumber, Index, Peer, Position, Region, Selection, StoreKind, Value, codec,
};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::FeedBatch;
use meridian_protocol::status::StoreActivity;
use meridian_protocol::{AdminCommand, CorrelationId, Input, Message, TapeMessage};
use meridian_stores::JobClass;

use crate::common::{self, get_all as get};
use world::{GATEWAY, ME, NEAR, ReplicaWorld, stripe};

/// The `n` that the get with this correlation id found.
fn found(world: &ReplicaWorld, id: u64) -> Option<Value> {
    match world.answers()[&id] {
        Ok(QueryAnswer::Entities { entities, .. }) => entities[0].value("n").cloned(),
        other => panic!("{other:?} does not answer a get"),
    }
}

fn following(folds: usize) -> ReplicaWorld {
    let mut world = ReplicaWorld::new(0, &[ME]);
    world.write(folds);
    world.catch_up();
    world
}

#[test]
fn follows_the_stripe_replica_on_its_own_node() {
    let world = following(10);
    let is_follow = |it: &Message| matches!(it, Message::Tape(_, TapeMessage::Follow { .. }));
    let follows = world.sent.iter().filter(|(_, _, message)| is_follow(message));
    let sources: BTreeSet<Peer> = follows.map(|(_, to, _)| *to).collect();
    assert_eq!(sources, [stripe(Region(0), 1)].into());
}

#[test]
fn an_index_flushes_in_jobs_that_hold_up_no_apply() {
    let index = world::of_kind(StoreKind::Index, ME);
    let mut world = ReplicaWorld::new(0, &[index]);
    world.stuck = vec![JobClass::Compact];
    for _ in 0..150 {
        world.write(1);
        world.run_for(100);
    }
    let jobs = Vec::from_iter(world.copies[&index].jobs.iter().map(|job| job.job_class()));
    assert_eq!((jobs, world.catch_up()), (vec![JobClass::Compact], Duration::ZERO));
    world.stuck.clear();
    world.until(|world| world.copies[&index].jobs.is_empty());
}

#[test]
fn a_get_waits_for_its_position() {
    let mut world = following(3);
    world.ask([1], 3, &get("entity/4"));
    world.ask([2], 4, &get("entity/4"));
    world.run_for(500);
    assert_eq!(found(&world, 1), None);
    assert_eq!((world.answers().len(), world.status(ME).waiting), (1, 1));
    world.write(1);
    world.run_for(10);
    assert_eq!(found(&world, 2), Some(Value::Integer(4)));
}

#[test]
fn gets_that_wait_for_the_disk_do_so_together_and_hold_up_nothing_else() {
    let mut world = following(3);
    world.run_for(1_000);
    world.write(1);
    world.until(|world| world.status(ME).saved.position == Position(4));
    world.disks[&ME].stop_caching();
    world.stuck = vec![JobClass::Disk, JobClass::Save];
    // So many writes would make an image, if that needed no read.
    (0..100).for_each(|_| world.write_to("entity/1"));
    world.write(1);
    world.catch_up();
    world.ask(0..10, 105, &get("entity/2"));
    world.ask([10], 105, &get("entity/105"));
    world.run_for(10);
    assert_eq!((world.answers().len(), found(&world, 10)), (1, Some(Value::Integer(105))));
    let reads = world.copies[&ME].jobs.iter().filter(|job| job.job_class() == JobClass::Disk);
    assert_eq!(reads.count(), 10);
    world.stuck.clear();
    world.ask([11], 105, &get("entity/1"));
    world.until(|world| world.answers().len() == 12);
    assert_eq!([0, 11].map(|it| found(&world, it)), [2, 104].map(|n| Some(Value::Integer(n))));
}

#[test]
fn a_store_that_trails_what_it_is_asked_to_save_still_saves() {
    let mut world = following(3);
    for fold in [4, 9] {
        let message = Message::Save(FoldNumber(fold));
        world.input(ME, Input::Message { from: stripe(Region(1), 0), message });
    }
    world.write(1);
    world.run_for(20);
    assert_eq!(world.status(ME).saved.fold, FoldNumber(4));
}

#[test]
fn a_query_is_dropped_when_its_timeout_ends() {
    let mut world = following(3);
    world.ask([1], 4, &get("entity/4"));
    world.until(|world| world.status(ME).waiting == 0);
    world.write(1);
    world.run_for(500);
    assert!(world.answers().is_empty());
}

#[test]
fn answers_to_one_gateway_share_a_message() {
    let mut world = following(3);
    world.ask(0..10, 3, &get("entity/1"));
    world.until(|world| world.answers().len() == 10);
    let messages = world.sent.iter().filter(|(_, _, it)| matches!(it, Message::Answers { .. }));
    assert_eq!(messages.count(), 1);
}

#[test]
fn a_flood_of_slow_or_early_queries_is_refused_and_holds_up_no_get() {
    let mut world = following(3);
    world.stuck = vec![JobClass::Query, JobClass::Digest, JobClass::Save];
    let scan = common::scan(KeyFilter::default(), 1);
    let floods = [(3, scan), (3, Query::digest(Position(0))), (9, get("a"))];
    for ((at, query), first) in floods.iter().zip([100_000, 200_000, 300_000]) {
        world.ask(first..first + 100_000, *at, query);
        world.run_for(1);
        assert_eq!(world.answers()[&(first + 99_999)], &Err(QueryError::Unavailable));
    }
    world.ask([1], 3, &get("entity/3"));
    world.run_for(2);
    assert_eq!(found(&world, 1), Some(Value::Integer(3)));
}

#[test]
fn a_query_that_passes_its_budget_says_so_and_holds_up_no_lighter_one() {
    let mut world = following(3);
    let many =
        Query::Get(Vec::from_iter((0..150).map(|nth| (format!("e{nth}").into(), Selection::All))));
    world.stuck = vec![JobClass::Costly(QueryBudget::Heavy)];
    world.ask_within(QueryBudget::Heavy, 10..20, 3, &many);
    world.ask([1], 3, &many);
    world.ask_within(QueryBudget::Medium, [2], 3, &many);
    world.run_for(2);
    assert_eq!(world.answers()[&1], &Err(QueryError::OverBudget(QueryBudget::Light)));
    assert_eq!(found(&world, 2), None);
}

#[test]
fn a_costly_query_is_reported_on_only_while_its_job_class_moves_and_is_stopped_when_unwanted() {
    let mut world = following(3);
    world.stuck = vec![JobClass::Costly(QueryBudget::Heavy)];
    world.ask_within(QueryBudget::Heavy, [1, 2, 3, 3], 3, &get("entity/1"));
    world.until(|world| world.answers().len() == 3);
    assert!(world.answers().values().all(|answer| **answer == Err(QueryError::InProgress)));
    let answers = |world: &ReplicaWorld| Vec::from_iter(world.replies().map(|(id, _)| id));
    world.run_for(1_000);
    assert_eq!(answers(&world), [1, 2, 3]);

    // The first is running, and the second is waiting.
    let message = Message::Cancel(vec![CorrelationId(1), CorrelationId(2)]);
    world.input(ME, Input::Message { from: GATEWAY, message });
    world.stuck.clear();
    world.run_for(10);
    assert_eq!((answers(&world), found(&world, 3)), (vec![1, 2, 3, 3], Some(Value::Integer(1))));
}

#[test]
fn one_tokens_endless_queries_leave_a_thread_for_another_tokens() {
    let (mut world, class) = (following(3), JobClass::Costly(QueryBudget::Unlimited));
    world.stuck = vec![class];
    for holder in 1..=2 {
        world.holder = holder;
        let ids = (0..3).map(|nth| u64::from(10 * holder + nth));
        world.ask_within(QueryBudget::Unlimited, ids, 3, &get("entity/1"));
        world.run_for(2);
        assert_eq!(world.running(class), holder as usize);
    }
    world.stuck.clear();
    world.until(|world| world.replies().filter(|(_, answer)| answer.is_ok()).count() == 6);
}

#[test]
fn two_tokens_endless_queries_make_way_for_a_third_tokens_and_are_answered_later() {
    let (mut world, class) = (following(3), JobClass::Costly(QueryBudget::Unlimited));
    world.stuck = vec![class];
    for holder in 1..=3 {
        world.holder = holder;
        world.ask_within(QueryBudget::Unlimited, [holder.into()], 3, &get("entity/1"));
        world.run_for(2);
    }
    world.stuck.clear();
    world.until(|world| world.replies().filter(|(_, answer)| answer.is_ok()).count() == 3);
    let answered = world.replies().filter(|(_, answer)| answer.is_ok());
    assert_eq!(Vec::from_iter(answered.map(|(id, _)| id)), [1, 3, 2]);
}

/// Its thread may be busy with other work between rounds.
#[test]
fn a_backlog_of_gets_is_answered_in_a_few_rounds() {
    let mut world = following(3);
    world.ask(0..1_000, 3, &get("entity/1"));
    world.run_for(5);
    assert_eq!(world.answers().len(), 1_000);
}

#[test]
fn queries_for_a_far_position_give_way_to_one_for_the_next() {
    let mut world = following(3);
    world.ask(100_000..200_000, 1 << 40, &get("a"));
    world.ask([1], 4, &get("entity/4"));
    world.write(1);
    world.run_for(10);
    assert_eq!(found(&world, 1), Some(Value::Integer(4)));
    assert_eq!(world.answers()[&199_999], &Err(QueryError::Unavailable));
}

#[test]
fn a_digest_outlasts_its_queries_and_is_given_only_to_its_own_verify() {
    let mut world = following(3);
    let floors = DigestFloors { changes_after: Position(3), removals_after: Position(u64::MAX) };
    let digest_of = |id| Query::digest_after(VerifyId(id), floors);
    let ask = |world: &mut ReplicaWorld, id, verify| {
        world.ask([id], 3, &digest_of(verify));
        world.until(|world| world.answers().contains_key(&id));
        world.answers()[&id].clone()
    };
    let unfinished = Ok(QueryAnswer::Digesting { percent: 0 });
    world.stuck = vec![JobClass::Digest];
    (1..4).for_each(|id| assert_eq!(ask(&mut world, id, 7), unfinished));
    assert_eq!(world.copies[&ME].jobs.len(), 1, "asking again starts nothing");
    world.stuck.clear();
    world.run_for(2);
    world.stuck = vec![JobClass::Digest];
    assert_eq!(ask(&mut world, 4, 7), Ok(world.digest(ME)));
    assert_eq!(ask(&mut world, 5, 8), unfinished);

    // Nobody asks again, so the store is told to stop.
    world.run_for(121_000);
    world.stuck.clear();
    world.run_for(2);
    world.stuck = vec![JobClass::Digest];
    assert_eq!([ask(&mut world, 6, 7), ask(&mut world, 7, 8)], [unfinished.clone(), unfinished]);
}

#[test]
fn reports_only_what_is_saved_and_stops_applying_when_saves_fall_behind() {
    let mut world = ReplicaWorld::new(0, &[ME]);
    let reports = |world: &ReplicaWorld| -> BTreeSet<_> {
        let reports = world.sent.iter().filter_map(|(_, to, message)| match message {
            Message::Saved(mark) => Some((*to, mark.position)),
            _ => None,
        });
        reports.collect()
    };
    let to_all =
        |position| (0..9).map(|nth| (stripe(Region(nth / 3), nth % 3), position)).collect();
    world.stuck = vec![JobClass::Save];
    world.write(5_000);
    world.run_for(3_000);
    assert!((100..5_000).contains(&world.status(ME).applied.position.0));
    assert_eq!(reports(&world), to_all(Position(0)));

    world.stuck.clear();
    world.catch_up();
    world.run_for(1_100);
    let saved = world.status(ME).saved.position;
    assert!(saved > Position(4_000) && reports(&world).is_superset(&to_all(saved)));
}

#[test]
fn a_held_store_answers_at_its_honest_position() {
    let mut world = following(3);
    world.input(ME, Input::Admin(AdminCommand::Hold(true)));
    world.write(5);
    world.run_for(2_000);
    world.ask([1], 3, &get("entity/3"));
    world.run_for(2);
    let status = world.status(ME);
    assert_eq!((status.applied.position, status.activity), (Position(3), StoreActivity::Held));
    assert_eq!(found(&world, 1), Some(Value::Integer(3)));
    world.input(ME, Input::Admin(AdminCommand::Hold(false)));
    world.catch_up();
}

#[test]
fn imports_from_the_recipe() {
    let mut world = importing("10");
    world
        .until(|world| world.status(ME).saved.position > Position(0) && world.answers().len() == 1);
    assert_eq!(found(&world, 1), Some(Value::Integer(7)));
}

#[test]
fn a_recipe_that_it_cannot_open_is_an_error_and_not_an_empty_import() {
    let mut world = importing("ten");
    world.until(|world| world.failed_import.is_some());
    world.run_for(100);
    assert_eq!(world.failed_import.as_deref(), Some("\"ten\": invalid digit found in string"));
    assert_eq!(world.status(ME).applied.position, Position(0));
    assert!(world.answers().values().all(|answer| answer.is_err()));
}

/// A world with two writes after the import, and a get of an imported entity.
fn importing(recipe: &str) -> ReplicaWorld {
    let mut world = ReplicaWorld::new(0, &[ME]);
    world.feed.records.push(codec::encode(&FeedBatch::default()));
    world.fold(Some(recipe), Vec::new());
    world.write(2);
    world.ask([1], 3, &get("imported/7"));
    world
}

#[test]
fn a_malformed_record_is_requested_again() {
    let (after, through) = (Position(3), Position(4));
    let next = FeedBatch { parent: following(3).feed.hash, ..FeedBatch::default() };
    let malformed = [
        FeedBatch { after: Position(2), through, ..next.clone() },
        FeedBatch { after, through: Position(1), ..next.clone() },
        FeedBatch { after, through, import: Some("1".into()), ..next },
    ];
    for record in malformed.iter().map(codec::encode).chain([Bytes::from_static(b"\xff")]) {
        let mut world = following(3);
        let message = TapeMessage::Records { first: Index(4), parent: None, records: vec![record] };
        let (from, message) = (stripe(Region(0), 1), Message::Tape(TapeId::Feed, message));
        world.input(ME, Input::Message { from, message });
        world.write(2);
        world.ask([1], 5, &get("entity/4"));
        world.until(|world| world.answers().len() == 1);
        assert_eq!(found(&world, 1), Some(Value::Integer(4)));
    }
}

#[test]
fn crashes_and_a_bad_network_skip_and_repeat_nothing() {
    let mut world = ReplicaWorld::new(1, &[ME, NEAR]);
    world.fault_rate = 0.1;
    world.fold(Some("50"), Vec::new());
    for round in 0..30 {
        world.write(40);
        world.run_for(37 * round);
        world.start(ME);
    }
    world.catch_up();
    assert_eq!(world.digest(ME), world.digest(NEAR));
}
