//! Breaches that no one partition, slice or machine can see.

use meridian_checker::BreachKind::{self, *};
use meridian_checker::EntitySample;
use meridian_model::api::Ack::Regional;
use meridian_model::api::{At, Reply};
use meridian_model::*;

use crate::world::CheckerWorld;

/// Enough that no two of the world's entities are likely to meet.
const APART: u16 = 64;

#[track_caller]
fn shows(world: &CheckerWorld, kinds: &[BreachKind]) {
    for machines in [1, 3] {
        let report = world.report_on(machines, APART);
        assert_eq!(Vec::from_iter(report.breach_counts.keys().copied()), kinds, "{report}");
        assert_eq!(report.unchecked.total(), 0);
    }
}

/// The transaction frees slot 0, which it names only by `from`. Its writes are in order of key.
fn moved(tamper: impl FnOnce(&mut Vec<Write>)) -> CheckerWorld {
    let partition = |key| Bucket::of(key).part(APART);
    assert!(["container/0", "slot/3"].iter().all(|named| partition(named) != partition("slot/0")));
    let mut world = CheckerWorld::new();
    world.transact(0, 3, None);
    tamper(&mut world.watch()[0].writes);
    world
}

#[test]
fn a_write_to_an_entity_that_was_not_named_is_held_to_account() {
    shows(&moved(|_| {}), &[]);
    shows(&moved(|writes| _ = writes.remove(1)), &[SplitEvent]);
    shows(&moved(|writes| writes[1].entity = "slot/1".into()), &[InventedWrite, SplitEvent]);

    let mut world = moved(|_| {});
    let before = world.read(0, "slot/0", At::Exactly(Position(1))).reply().clone();
    let Reply::Read { entities, .. } = before else { unreachable!() };
    *world.read(0, "slot/0", At::Latest).reply() = Reply::Read { position: Position(2), entities };
    shows(&world, &[WrongRead]);
}

#[test]
fn a_write_that_any_transaction_might_make_needs_one_at_its_position() {
    let mut world = CheckerWorld::new();
    world.transact(0, 3, None);
    world.transact(1, 4, None);
    world.ops.pop();
    world.watch()[1].writes.retain(|write| write.entity == "slot/1");
    shows(&world, &[InventedWrite]);
}

#[test]
fn any_two_writes_of_a_backlog_that_change_places_are_caught() {
    const BACKLOG: usize = 12;
    for (one, other) in (0..BACKLOG).flat_map(|one| (0..=one).map(move |other| (one, other))) {
        let mut world = CheckerWorld::new();
        for n in 0..BACKLOG {
            world.bookmarks[1] = crate::world::blank();
            world.write(1, n as u8, "held", Regional);
        }
        world.system.backlogs[1].swap(one, other);
        world.merge();
        world.watch();
        let report = world.report_on(1, 4);
        let due: &[_] = if one == other { &[] } else { &[RealTime] };
        assert_eq!(Vec::from_iter(report.breach_counts.into_keys()), due, "{one} and {other}");
    }
}

#[test]
fn outside_the_sample_reads_are_not_counted_but_verdicts_are_checked() {
    let sample = EntitySample::of(0.5);
    let find = |held| (0..6).map(|n| format!("shipment/{n}")).find(|it| sample.holds(it) == held);
    let misread = |key: String| {
        let mut world = CheckerWorld::new();
        world.sample = sample;
        let reply = world.read(0, &key, At::Recent).reply();
        let Reply::Read { entities, .. } = reply else { unreachable!() };
        entities[0].1.cells.clear();
        world.transact(0, 3, None);
        world.system.forced = Some(|position| Outcome::Committed { position });
        world.transact(1, 3, Some(Position(1)));
        world.watch();
        let report = world.report_on(2, 5);
        (Vec::from_iter(report.breach_counts.into_keys()), report.checked.reads)
    };
    assert_eq!(misread(find(true).unwrap()), (vec![WrongRead, StaleCommit], 1));
    assert_eq!(misread(find(false).unwrap()), (vec![StaleCommit], 0));
}
