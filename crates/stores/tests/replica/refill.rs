//! When a copy says that it holds its share again.

use meridian_protocol::Trouble;
use meridian_protocol::status::Status;
use meridian_stores::JobClass;

use crate::world::{ME, NEAR, ReplicaWorld};

fn status(world: &ReplicaWorld) -> Status {
    Status::Store(world.status(ME))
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
