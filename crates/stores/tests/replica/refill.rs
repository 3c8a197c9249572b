//! When a copy says that it holds its share again.

use meridian_model::Index;
use meridian_protocol::disk::TapeId;
use meridian_protocol::status::Status;
use meridian_protocol::{AdminCommand, Input, Message, TapeOffer, Trouble};
use meridian_stores::JobClass;

use super::world::{ME, NEAR, ReplicaWorld, stripe};

fn status(world: &ReplicaWorld) -> Status {
    Status::Store(world.status(ME))
}

/// The stripe's other two replicas have five folds, and the third is left to the test.
fn with_a_silent_replica() -> ReplicaWorld {
    let mut world = ReplicaWorld::new(0, &[ME]);
    world.silent_stripes = vec![stripe(ME.region(), 2)];
    world.write(5);
    world
}

/// For three seconds, it offers a feed that has been trimmed through its `head`.
fn third_replica_offers(world: &mut ReplicaWorld, backfilled: bool, head: Index) {
    for _ in 0..30 {
        world.run_for(102);
        let tapes = vec![TapeOffer { tape: TapeId::Feed, base: head, head }];
        let message = Message::Offers { leads: false, backfilled, tapes };
        world.input(ME, Input::Message { from: world.silent_stripes[0], message });
    }
}

/// Its last disk may have followed the third, which may have been emptied together with it.
#[test]
fn two_replicas_that_lag_do_not_set_the_target_while_a_third_is_running() {
    for is_third_emptied in [false, true] {
        let mut world = with_a_silent_replica();
        if is_third_emptied {
            third_replica_offers(&mut world, false, Index::ZERO);
            assert!(!status(&world).is_refilled());
        }
        third_replica_offers(&mut world, true, Index(10));
        assert_eq!(status(&world).trouble(), Some(Trouble::Refilling));
        world.write(5);
        world.until(|world| status(world).is_refilled());
        assert_eq!(world.status(ME).saved.position.0, 10);
    }
}

#[test]
fn a_replica_that_is_down_neither_delays_a_refill_nor_undoes_it_by_returning() {
    let mut world = with_a_silent_replica();
    world.until(|world| status(world).is_refilled());
    for backfilled in [false, true] {
        third_replica_offers(&mut world, backfilled, Index(10));
        assert!(status(&world).is_refilled());
    }
}

#[test]
fn an_empty_copy_that_replays_the_log_is_refilled_only_once_it_has_saved_it() {
    let mut world = ReplicaWorld::new(0, &[ME]);
    world.write(10);
    for stuck in [JobClass::Apply, JobClass::Save] {
        world.stuck = vec![stuck];
        world.run_for(2_000);
        assert_eq!(status(&world).trouble(), Some(Trouble::Refilling));
        assert!(!status(&world).is_refilled());
    }
    world.stuck.clear();
    world.until(|world| status(world).is_refilled());
    assert_eq!((world.status(ME).saved.position.0, status(&world).trouble()), (10, None));
}

#[test]
fn a_copy_is_not_refilled_by_a_stripe_that_is_being_refilled_itself() {
    let mut world = ReplicaWorld::new(0, &[ME]);
    world.is_backfilled = false;
    world.write(3);
    world.catch_up();
    world.run_for(2_000);
    assert!(!status(&world).is_refilled());
    world.is_backfilled = true;
    world.until(|world| status(world).is_refilled());
}

#[test]
fn a_refilled_copy_stays_so_while_it_lags() {
    let mut world = ReplicaWorld::new(0, &[ME]);
    world.write(3);
    world.until(|world| status(world).is_refilled());
    world.stuck = vec![JobClass::Apply];
    world.write(1_000);
    world.run_for(5_000);
    assert!(status(&world).is_refilled());
}

#[test]
fn copies_that_the_log_has_all_left_behind_say_that_they_find_no_donor() {
    let mut world = ReplicaWorld::new(0, &[ME, NEAR]);
    world.write(10);
    world.trim();
    world.until(|world| status(world).trouble() == Some(Trouble::NoDonor));
    assert!(!status(&world).is_refilled());
}

#[test]
fn a_stopped_copy_that_the_log_has_left_behind_is_not_refilled() {
    for stop in [Input::LowOnDisk(true), Input::Admin(AdminCommand::Hold(true))] {
        let mut world = ReplicaWorld::new(0, &[ME, NEAR]);
        world.write(3);
        world.until(|world| status(world).is_refilled());
        world.input(ME, stop);
        world.run_for(1_000);
        world.write(10);
        world.until(|world| world.status(NEAR).applied.position.0 == 13);
        assert!(status(&world).is_refilled());
        world.trim();
        world.run_for(2_000);
        assert!(!status(&world).is_refilled());
    }
}

#[test]
fn a_copy_on_a_full_disk_continues_in_the_log_only_until_that_is_trimmed_past_its_save() {
    let mut world = ReplicaWorld::new(0, &[ME]);
    world.write(5);
    world.catch_up();
    world.copies[&ME].store.save().unwrap();
    world.write(5);
    world.start(ME);
    world.input(ME, Input::LowOnDisk(true));
    world.until(|world| world.status(ME).continues_in_log);
    assert!(!world.status(ME).refilled);
    world.trim();
    world.until(|world| !world.status(ME).continues_in_log);
}
