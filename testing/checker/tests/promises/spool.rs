//! Records in files, and on several machines.

use std::fs;
use std::net::TcpListener;
use std::thread;

use meridian_checker::{BreachKind, EntitySample, Mesh, Spool};
use meridian_model::api::{Ack, Call, PlainWrite, Reply};

use crate::random::{Observer, run};
use crate::world::{CheckerWorld, Op, spool};

#[test]
fn machines_are_merged_without_comparing_their_clocks() {
    let mut world = CheckerWorld::new();
    // That puts the next write on the first of two machines, and all that follows on the other.
    world.idempotency_key();
    world.write(0, 0, "first", Ack::Global).sent += 1_000_000;
    world.write(1, 0, "second", Ack::Global);
    world.close();
    world.shows(&[BreachKind::LostAck, BreachKind::RealTime]);
    let report = world.report_on(2, 2);
    assert!(report.breaches.is_empty() && report.checked.writes == 2, "{report}");
}

#[test]
fn a_machine_that_leaves_fails_the_others_at_once() {
    let (folder, world) = (tempfile::tempdir().unwrap(), run(1, Observer::Fully));
    let path = spool(folder.path(), EntitySample::ALL, &world.ops);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let deserter = thread::spawn(move || drop(Mesh::join(&address).unwrap()));
    let mesh = Mesh::lead(&listener, 2).unwrap();
    deserter.join().unwrap();
    let error = world.check(&path, &mesh, 2).unwrap_err();
    assert!(error.to_string().contains("machine 1"), "{error}");
}

#[test]
fn a_progress_mark_promises_that_nothing_was_skipped() {
    let mut world = CheckerWorld::new();
    world.write(0, 0, "held", Ack::Global);
    world.watch().clear();
    assert_eq!(world.report_on(1, 3).breach_counts, [(BreachKind::MissingEvent, 1)].into());
}

#[test]
fn a_damaged_or_unfinished_file_is_refused() {
    let (folder, world) = (tempfile::tempdir().unwrap(), run(1, Observer::Nobody));
    let path = spool(folder.path(), EntitySample::ALL, &world.ops);
    let whole = fs::read(&path).unwrap();
    let mut flipped = whole.clone();
    flipped[100] ^= 1;
    for damaged in [&flipped, &whole[..whole.len() - 8], &whole[..100], &whole[1..]] {
        fs::write(&path, damaged).unwrap();
        assert!(world.check(&path, &Mesh::alone(), 1).is_err());
    }
    let spool = Spool::create(&path, EntitySample::ALL).unwrap();
    let _in_use = spool.recorder();
    assert!(spool.finish().is_err());
}

#[test]
fn each_of_many_writes_in_one_call_is_held_to_its_own_position() {
    for is_swapped in [false, true] {
        let mut world = CheckerWorld::new();
        world.write(0, 0, "first", Ack::Global);
        world.write(0, 1, "second", Ack::Global);
        let ops = world.ops.split_off(world.ops.len() - 2);
        let mut joined = Op { result: ops[1].result.clone(), ..ops[0].clone() };
        let part = |op: Op| match (op.call, op.result.unwrap().reply) {
            (Call::Write { idempotency_key, entity, changes, .. }, Reply::Write { position }) => {
                (PlainWrite { idempotency_key, entity, changes }, Ok(position))
            }
            _ => unreachable!(),
        };
        let (writes, mut results): (_, Vec<_>) = ops.into_iter().map(part).unzip();
        results.rotate_left(is_swapped.into());
        joined.call = Call::Writes { writes, ack: Ack::Global };
        joined.result.as_mut().unwrap().reply = Reply::Writes(results);
        world.ops.push(joined);
        world.close();
        let report = world.report_on(1, 1);
        let found = (report.checked.writes, report.breaches.is_empty());
        assert_eq!(found, (2, !is_swapped), "{report}");
    }
}
