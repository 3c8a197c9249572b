//! Each test plants a breach in a valid record, and requires exactly that kind to be reported.

use meridian_checker::BreachKind::{self, *};
use meridian_checker::DESCRIBED;
use meridian_model::api::Ack::{Global, Regional};
use meridian_model::api::{At, Call, Code, CopyDigest, Reply};
use meridian_model::query::Digest;
use meridian_model::*;

use crate::world::{CheckerWorld, blank, query, scan, strings};

/// Binds part of a reply, so that a test can change it.
macro_rules! part {
    ($op:expr, $pattern:pat => $part:expr) => {{
        let $pattern = $op.reply() else { panic!("not {}", stringify!($pattern)) };
        $part
    }};
}

mod marks;
mod reads;

/// Writes at positions 2, 3 and 4, and a transaction at 5 that puts container 0 in slot 3.
fn busy() -> CheckerWorld {
    let mut world = CheckerWorld::new();
    world.write(0, 0, "loaded", Global);
    world.write(1, 1, "loaded", Global);
    world.write(2, 0, "sailing", Global);
    world.transact(0, 3, None);
    world
}

/// Runs `scenario` on a busy world, which must pass; then `plant` must cause exactly `kind`.
#[track_caller]
fn planted(
    kind: BreachKind,
    scenario: impl FnOnce(&mut CheckerWorld),
    plant: impl FnOnce(&mut CheckerWorld),
) {
    let mut world = busy();
    scenario(&mut world);
    world.shows(&[]);
    plant(&mut world);
    world.shows(&[kind]);
}

#[track_caller]
fn caught(kind: BreachKind, plant: impl FnOnce(&mut CheckerWorld)) {
    planted(kind, |_| {}, plant);
}

fn commit(position: Position) -> Outcome {
    Outcome::Committed { position }
}

#[test]
fn a_regional_ack_is_lost() {
    let lose = |world: &mut CheckerWorld, shipment, status| {
        world.write(1, shipment, status, Regional);
        world.system.backlogs[1].clear();
        world.close();
    };
    // With no subscriber no position is known, and only the audit of acks can tell.
    caught(LostAck, |world| lose(world, 2, "held"));
    // This write made its entity.
    caught(LostAck, |world| lose(world, 9, "held"));
    // The audit cannot miss a write that changed nothing, but a subscriber can.
    caught(LostAck, |world| {
        lose(world, 2, "new");
        world.watch();
    });
    let mut world = busy();
    world.destroyed.push(Region(1));
    lose(&mut world, 2, "held");
    world.shows(&[]);
}

#[test]
fn a_backlog_is_merged_out_of_order() {
    let swap = |world: &mut CheckerWorld| {
        world.write(1, 2, "first", Regional);
        world.write(4, 2, "second", Regional);
        world.system.backlogs[1].swap(0, 1);
        world.merge();
    };
    planted(RealTime, swap, |world| _ = world.watch());
    planted(LostAck, swap, CheckerWorld::close);
}

#[test]
fn a_write_is_altered() {
    caught(AlteredWrite, |world| world.watch()[0].writes[0].changes = strings(&[("status", "x")]));
    caught(AlteredWrite, |world| world.watch()[3].writes[1].changes = strings(&[("holder", "x")]));
}

#[test]
fn a_refusal_or_a_rejection_takes_effect() {
    let refuse = |world: &mut CheckerWorld| {
        let call = world.set_status(2, "held", Global);
        world.send_lost(0, call, Code::Overloaded);
    };
    planted(RefusalTookEffect, refuse, |world| _ = world.watch());
    let expire = |world: &mut CheckerWorld| {
        let position = Position(6);
        *world.transact(1, 4, None).reply() = Reply::Transact(Outcome::Expired { position });
    };
    planted(RefusalTookEffect, expire, |world| _ = world.watch());
}

#[test]
fn a_transaction_that_nests_too_deeply_takes_effect() {
    let send = |code| {
        move |world: &mut CheckerWorld| {
            let mut call = world.reassign(1, 4, None);
            let Call::Transact { transaction, .. } = &mut call else { unreachable!() };
            for _ in 0..=limits::CONDITION_DEPTH {
                transaction.conditions = vec![Condition::All(transaction.conditions.clone())];
            }
            match code {
                Code::Unknown => _ = world.fail(0, call, code),
                _ => world.send_lost(0, call, code),
            }
            world.watch();
        }
    };
    planted(RefusalTookEffect, send(Code::Unknown), send(Code::Invalid));
}

#[test]
fn a_valid_request_is_called_invalid() {
    fn read(key: &str, at: At) -> Call {
        Call::Read { entities: vec![(key.into(), Selection::All)], at }
    }
    fn write(name: &str) -> Call {
        let (entity, changes) = ("e".into(), strings(&[(name, "x")]));
        Call::Write { idempotency_key: None, entity, changes, ack: Global }
    }
    fn search(name: &str) -> Call {
        Call::Search { search: query((name, "x"), ""), limit: 1, page: None, at: At::Recent }
    }
    let reassign = |seen| {
        let call = CheckerWorld::new().reassign(1, 4, Some(Position(seen)));
        let Call::Transact { transaction, .. } = call else { unreachable!() };
        Call::Transact { idempotency_key: None, transaction }
    };
    let pairs = [
        (read("", At::Recent), read("e", At::Recent)),
        (read("e", At::Exactly(Position(6))), read("e", At::Exactly(Position(5)))),
        (write("holder"), write("status")),
        (search("colour"), search("status")),
        (reassign(6), reassign(5)),
    ];
    for (invalid, valid) in pairs {
        let refuse = |call| |world: &mut CheckerWorld| _ = world.fail(3, call, Code::Invalid);
        planted(NeedlessInvalid, refuse(invalid), refuse(valid));
    }
    let lost = |world: &mut CheckerWorld| {
        world.destroyed.push(Region(1));
        world.write(1, 2, "held", Regional);
        world.fail(1, read("e", At::Recent), Code::Invalid);
    };
    planted(NeedlessInvalid, lost, |world| world.destroyed.clear());
}

#[test]
fn a_transaction_is_half_applied() {
    // The slot that `from` named was not freed.
    caught(WrongRead, |world| {
        let old = world.read(0, "slot/0", At::Exactly(Position(4))).reply().clone();
        let Reply::Read { entities, .. } = old else { unreachable!() };
        *world.read(0, "slot/0", At::Latest).reply() =
            Reply::Read { position: Position(5), entities };
    });
}

#[test]
fn a_write_in_doubt_is_counted_and_excuses_only_its_own_value() {
    let mut world = busy();
    let call = world.set_status(0, "maybe", Global);
    world.send_lost(0, call.clone(), Code::Unknown);
    world.read(0, "shipment/0", At::Latest);
    world.read(0, "shipment/1", At::Latest);
    let report = world.shows(&[]);
    assert_eq!((report.unsettled, report.unchecked.reads, report.checked.reads), (1, 1, 1));

    let op = world.read(0, "shipment/0", At::Latest);
    part!(op, Reply::Read { entities, .. } => entities[0].1.cells[1].value = Some("x".into()));
    world.shows(&[WrongRead]);
    world.ops.pop();

    // A resend, an event and a history each settle it.
    let settlers: [&dyn Fn(&mut CheckerWorld); 3] =
        [&|world| _ = world.send(0, call.clone()), &|world| _ = world.watch(), &|world| {
            _ = world.history("shipment/0", 2)
        }];
    for settle in settlers {
        let length = world.ops.len();
        settle(&mut world);
        let report = world.shows(&[]);
        assert_eq!((report.unsettled, report.unchecked.total()), (0, 0));
        world.ops.truncate(length);
    }
}

#[test]
fn a_stale_read_or_a_false_condition_commits() {
    let force = |seen| {
        move |world: &mut CheckerWorld| {
            world.system.forced = Some(commit);
            world.transact(1, 3, seen);
        }
    };
    planted(StaleCommit, |it| _ = it.transact(1, 3, Some(Position(4))), force(Some(Position(4))));
    planted(FalseCommit, |it| _ = it.transact(1, 3, None), force(None));
}

#[test]
fn a_link_commits_on_a_predecessor_that_failed() {
    // Container 1 is to move to `slot`, and then on from there. Slot 3 is taken, and 4 is free.
    let chain = |slot: u8| {
        let mut world = busy();
        world.transact(1, slot, None);
        let mut link = world.reassign(1, 5, None);
        let Call::Transact { transaction, .. } = &mut link else { unreachable!() };
        let assumed = Test::Pending(Some(format!("slot/{slot}").into()));
        transaction
            .conditions
            .insert(0, Condition::Test(Field::new("container/1", "slot"), assumed));
        world.system.forced = Some(commit);
        world.send(0, link);
        world
    };
    chain(4).shows(&[]);
    chain(3).shows(&[FalseCommit]);
}

#[test]
fn a_pending_value_is_shown_as_part_of_the_snapshot() {
    let pending = Some(Value::from("slot/4"));
    let read = |world: &mut CheckerWorld| {
        let op = world.read(0, "container/0", At::Recent);
        let Call::Read { entities, at } = op.call.clone() else { unreachable!() };
        op.call = Call::PipelinedRead { entities, at, rehearsal: Default::default() };
        let Reply::Read { position, entities } = op.reply().clone() else { unreachable!() };
        let pending = vec![(Field::new("container/0", "slot"), pending.clone())];
        *op.reply() = Reply::PendingRead { position, entities, pending, rehearse: false };
    };
    planted(WrongRead, read, |world| {
        let cells =
            part!(world.last(), Reply::PendingRead { entities, .. } => &mut entities[0].1.cells);
        cells.iter_mut().find(|it| it.attribute == "slot").unwrap().value.clone_from(&pending);
    });
}

#[test]
fn a_pointer_or_a_search_goes_past_the_callers_key_scope() {
    let key_scope = |world: &mut CheckerWorld| match &mut world.last().call {
        Call::Transact { transaction, .. } => transaction.key_scope = KeyScope::Prefixes([].into()),
        Call::Search { search, .. } => search.key_scope = KeyScope::Prefixes([].into()),
        _ => unreachable!(),
    };
    planted(FalseCommit, |world| _ = world.transact(0, 4, None), key_scope);
    planted(StaleHit, |world| _ = world.search("loaded", "fish", 100), key_scope);
}

#[test]
fn two_containers_end_in_one_slot() {
    // As far as positions can tell, the read was fresh.
    planted(DoubleBooking, |it| _ = it.transact(1, 3, Some(Position(5))), CheckerWorld::close);
}

#[test]
fn a_write_to_another_slot_causes_a_rejection() {
    caught(NeedlessRejection, |world| {
        world.system.forced = Some(|position| {
            let (entity, attribute) = ("slot/3".into(), Some("holder".into()));
            let conflict = Conflict { entity, attribute, overtaken_at: Position(5), value: None };
            Outcome::rejected(position, vec![conflict])
        });
        world.transact(1, 4, Some(Position(1)));
    });
}

#[test]
fn a_rejection_names_the_wrong_write() {
    let plants: [fn(&mut Vec<Conflict>); 3] = [
        |conflicts| conflicts[0].overtaken_at = Position(4),
        |conflicts| conflicts[0].value = None,
        |conflicts| conflicts.clear(),
    ];
    for plant in plants {
        caught(WrongConflict, |world| {
            let op = world.transact(1, 3, Some(Position(1)));
            plant(part!(op, Reply::Transact(Outcome::Rejected { conflicts, .. }) => conflicts));
        });
    }
}

#[test]
fn a_write_in_doubt_excuses_only_a_conflict_with_its_own_value() {
    let scenario = |world: &mut CheckerWorld| {
        let call = world.reassign(2, 4, None);
        world.send_lost(2, call, Code::Unknown);
        world.transact(1, 4, Some(Position(5)));
        assert_eq!(world.report().unchecked.verdicts, 1);
    };
    planted(WrongConflict, scenario, |world| {
        let op = world.last();
        let conflicts =
            part!(op, Reply::Transact(Outcome::Rejected { conflicts, .. }) => conflicts);
        conflicts[0].value = Some("container/0".into());
    });
}

#[test]
fn a_decline_is_wrong() {
    let decline: fn(Position) -> Outcome = |position| {
        let found = vec![(Field::new("slot/4", "holder"), None)];
        Outcome::declined(position, Decline::Condition { index: 0, found })
    };
    let overflow: fn(_) -> _ = |position| {
        let (field, found) = (Field::new("slot/4", "holder"), i64::MAX.into());
        Outcome::declined(position, Decline::Overflow { field, found })
    };
    // Slot 4 is free, and slot 3 is not what the decline describes.
    for (verdict, slot) in [(decline, 4), (decline, 3), (overflow, 4)] {
        caught(WrongDecline, |world| {
            world.system.forced = Some(verdict);
            world.transact(1, slot, None);
        });
    }
}

#[test]
fn a_resend_runs_again() {
    caught(RepeatedRequest, |world| {
        world.system.answers.clear();
        let call = world.last().call.clone();
        world.send(0, call);
    });
    let twice = |world: &mut CheckerWorld| {
        let call = world.write(0, 2, "held", Regional).call.clone();
        world.system.answers.clear();
        world.send(0, call);
        world.merge();
    };
    planted(RepeatedRequest, twice, |world| _ = world.watch());
}

#[test]
fn a_different_request_under_a_used_id_is_answered_as_the_first() {
    let changes: [fn(&mut CheckerWorld) -> _; 2] = [
        |world| (world.set_status(2, "held", Global), world.set_status(2, "lost", Global)),
        |world| (world.reassign(1, 4, None), world.reassign(2, 4, None)),
    ];
    for change in changes {
        let mut world = busy();
        let (mut first, mut other) = change(&mut world);
        *other.idempotency_key_mut().unwrap() = first.idempotency_key_mut().unwrap().clone();
        world.fail(0, other.clone(), Code::Unknown);
        world.send(0, first);
        world.fail(0, other.clone(), Code::Invalid);
        world.close();
        world.shows(&[]);
        world.send(0, other);
        world.shows(&[ReusedId]);
    }
}

#[test]
fn a_resend_is_called_a_different_request() {
    caught(NeedlessInvalid, |world| {
        let call = world.last().call.clone();
        world.fail(0, call, Code::Invalid);
    });
}

#[test]
fn a_rejection_omits_values_that_are_small() {
    for (bytes, breaches) in [(2_000, &[][..]), (20, &[WrongConflict])] {
        let mut world = busy();
        world.write(0, 2, &"x".repeat(bytes), Global);
        let (entity, attributes) = ("shipment/2".into(), Selection::All);
        let reads = vec![Read { entity, attributes, position: Position(5) }];
        let transaction = Transaction { reads, ..Default::default() };
        let idempotency_key = world.idempotency_key();
        let op = world.send(0, Call::Transact { idempotency_key, transaction });
        let (conflicts, omitted) = part!(op,
            Reply::Transact(Outcome::Rejected { conflicts, values_omitted, .. }) => (conflicts, values_omitted));
        (conflicts[0].value, *omitted) = (None, true);
        world.shows(breaches);
    }
}

#[test]
fn two_writes_in_flight_together_share_a_position() {
    caught(SharedPosition, |world| {
        let sent = world.last().sent;
        let op = world.write(3, 2, "held", Global);
        (op.sent, *op.reply()) = (sent, Reply::Write { position: Some(Position(5)) });
    });
}

#[test]
fn a_write_is_ordered_before_an_earlier_ack() {
    caught(RealTime, |world| world.ops[1].sent = 1_000);
}

#[test]
fn a_write_is_invented() {
    let unasked = |world: &mut CheckerWorld| {
        world.write(0, 0, "held", Global);
        world.ops.pop();
    };
    planted(InventedWrite, unasked, |world| _ = world.watch());
    planted(InventedWrite, unasked, |world| _ = world.history("shipment/0", 9));
    caught(InventedWrite, |world| {
        let extra = Write { entity: "slot/9".into(), removed: true, changes: Changes::default() };
        world.watch()[3].writes.push(extra);
    });
}

#[test]
fn digests_differ() {
    let verify = |terms: [u64; 2]| {
        move |world: &mut CheckerWorld| {
            let copy = |terms| {
                let digest = Digest { terms: Some(terms), ..Digest::default() };
                CopyDigest {
                    region: Region(0),
                    kind: StoreKind::Index,
                    copy: 0,
                    digest,
                    unpurged: None,
                }
            };
            let op = world.send(0, Call::Verify { resume: None });
            part!(op, Reply::Verify { copies, .. } => copies.extend(terms.map(copy)));
        }
    };
    planted(StoresDisagree, verify([1, 1]), verify([1, 2]));
}

#[test]
fn a_global_ack_has_no_position() {
    caught(GarbledReply, |it| {
        *it.write(0, 2, "x", Global).reply() = Reply::Write { position: None }
    });
}

#[test]
fn a_breach_says_what_happened_and_a_flood_is_only_counted() {
    let mut world = busy();
    for _ in 0..100 {
        let op = world.read(0, "shipment/0", At::Recent);
        part!(op, Reply::Read { entities, .. } => entities[0].1.cells.truncate(1));
    }
    let report = world.shows(&[WrongRead]);
    assert_eq!((report.breaches.len(), report.breach_counts[&WrongRead]), (DESCRIBED, 100));
    let text = report.breaches[0].to_string();
    for part in ["promise 3", "shipment/0.status", "since 4", "client 0", "client 2", "depot#3"] {
        assert!(text.contains(part), "{text} lacks {part}");
    }
}
