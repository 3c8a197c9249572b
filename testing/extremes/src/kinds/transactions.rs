//! Transactions. Each of their three lists is drawn apart, so that any may meet any other.

use meridian_model::api::Call;
use meridian_model::{
    Condition, Edit, Field, Intent, Position, Read, Selection, Target, Test, Transaction, Value,
    limits,
};

use super::{Ids, Plan, Turn};
use crate::dice::{Dice, key, name};
use crate::subjects::{POINTER, SOURCE_BYTES, Subject, WIDE};

/// Adds one list to a transaction. It is given a count of at most [`limits::ENTITIES`].
type Fill = Box<dyn Fn(usize, Turn, &mut Transaction) + Send + Sync>;

struct Part {
    about: String,
    subjects: Vec<Subject>,
    /// Whether its requests differ, apart from their ids.
    varies: bool,
    fill: Fill,
}

fn part(
    about: String,
    subjects: &[Subject],
    fill: impl Fn(usize, Turn, &mut Transaction) + Send + Sync + 'static,
) -> Part {
    Part { about, subjects: subjects.into(), varies: false, fill: Box::new(fill) }
}

fn plan(dice: &mut Dice, parts: Vec<Part>) -> Plan {
    let (ids, family) = (dice.pick(&Ids::ALL), dice.below(1 << 32));
    let is_alike = matches!(ids, Ids::Resent)
        || matches!(ids, Ids::None) && parts.iter().all(|part| !part.varies);
    let abouts: Vec<&str> = parts.iter().map(|part| &*part.about).collect();
    let about = format!("{}; ids: {ids:?}", abouts.join(", and "));
    let subjects = parts.iter().flat_map(|part| part.subjects.clone()).collect();
    let plan = Plan::new(about, limits::ENTITIES, move |count, turn| {
        let mut transaction = Transaction::default();
        parts.iter().for_each(|part| (part.fill)(count, turn, &mut transaction));
        Call::Transact { stamp: ids.stamp(family, turn), transaction }
    });
    Plan { subjects, is_alike, ..plan }
}

fn intent(target: Target, edits: impl Iterator<Item = (meridian_model::Name, Edit)>) -> Intent {
    Intent { target, remove: false, edits: edits.collect() }
}

fn any_subject(dice: &mut Dice) -> Subject {
    let others = [Subject::Hot, Subject::Huge, Subject::Large, Subject::Many];
    dice.pick(&[WIDE, others].concat())
}

/// Reads from the start of the log, which the gateway checks; or from a moment ago, which the
/// screens and the judge do.
fn reads(dice: &mut Dice, subject: Subject, is_fresh: bool) -> Part {
    let (names, distinct) = (dice.up_to(limits::ATTRIBUTES), dice.pick(&[1, usize::MAX]));
    let (selection, what) = match dice.flip() {
        true => (Selection::All, "whole".into()),
        false => (
            Selection::Only((0..names).map(|nth| name(nth % distinct, 1)).collect()),
            format!("{names} names, {} different", names.min(distinct)),
        ),
    };
    let age = if is_fresh { "fresh" } else { "stale" };
    let about = format!("{{}} {age} reads of {subject:?} ({what})");
    let part = part(about, &[subject], move |count, turn, transaction| {
        let position = if is_fresh { turn.head } else { Position(1) };
        let read = |nth| Read { entity: subject.key(nth), attributes: selection.clone(), position };
        transaction.reads.extend((0..count).map(read));
    });
    Part { varies: is_fresh, ..part }
}

/// Writes the attributes that reads name, so that those in progress overtake each other.
fn overwrite(dice: &mut Dice, subject: Subject) -> Part {
    let names = dice.up_to(limits::ATTRIBUTES);
    part(format!("a write of {names} of its attributes"), &[subject], move |_, _, transaction| {
        let edits = (0..names).map(|nth| (name(nth, 1), Edit::Set(true.into())));
        transaction.writes.push(intent(Target::Key(subject.key(0)), edits));
    })
}

/// Every `add` reads its attribute, and is a question to a store and to a screen.
fn additions(dice: &mut Dice) -> Part {
    let (each, key_bytes) = (dice.up_to(limits::ATTRIBUTES), dice.key_bytes());
    // Nothing is added to a subject's own attributes, which are not numbers.
    let subject = dice.flip().then(|| dice.pick(&WIDE));
    let place = subject.map_or(format!("keys of {key_bytes}+ bytes"), |it| format!("{it:?}"));
    let about = format!("{{}} writes of {each} adds to {place}");
    part(about, subject.as_slice(), move |count, _, transaction| {
        transaction.writes.extend((0..count).map(|nth| {
            let (entity, first) = match subject {
                Some(subject) => (subject.key(0), (1 << 20) + nth * each),
                None => (key('a', nth, key_bytes), 0),
            };
            let edits = (first..first + each).map(|at| (name(at, 1), Edit::Add(1.into())));
            intent(Target::Key(entity), edits)
        }));
    })
}

/// As many copies of one value as a transaction may write, into text or not.
fn copying(dice: &mut Dice) -> Part {
    let (source, is_text) = (dice.below(SOURCE_BYTES.len()), dice.flip());
    let (bytes, are_new) = (SOURCE_BYTES[source], dice.flip());
    let each = if bytes == 1 && !is_text { dice.up_to(limits::ATTRIBUTES) } else { 1 };
    let most = limits::REQUEST_BYTES / (bytes + 32);
    let about = format!(
        "up to {} writes of {each} copies of {bytes} bytes, as text: {is_text}, to new entities: {are_new}",
        if most < limits::ENTITIES { most.to_string() } else { "{}".into() }
    );
    let part = part(about, &[Subject::Source], move |count, turn, transaction| {
        let from = Field::new(Subject::Source.key(0), name(source, 1));
        let attribute = |at| if is_text { "description".into() } else { name(at, 1) };
        let first = if are_new { turn.nth * count } else { 0 };
        transaction.writes.extend((first..first + count.min(most)).map(|nth| {
            let edits = (0..each).map(|at| (attribute(at), Edit::Copy(from.clone())));
            intent(Target::Key(key('c', nth, 1)), edits)
        }));
    });
    Part { varies: are_new, ..part }
}

/// Writes whose keys are found in other entities. They leave the pointers as they are.
fn pointing(dice: &mut Dice) -> Part {
    let (each, pointers) = (dice.up_to(limits::ATTRIBUTES), dice.up_to(limits::ENTITIES));
    let about = format!("{{}} writes of {each} attributes through {pointers} pointers");
    part(about, &[Subject::Many], move |count, _, transaction| {
        transaction.writes.extend((0..count).map(|nth| {
            let pointer = Field::new(Subject::Many.key(nth % pointers), POINTER);
            intent(Target::From(pointer), (0..each).map(|at| (name(at, 1), Edit::Remove)))
        }));
    })
}

/// Entities made and removed again, which leave only their removals behind.
fn removals(dice: &mut Dice) -> Part {
    let key_bytes = dice.key_bytes();
    let about = format!("{{}} removals of new keys of {key_bytes}+ bytes");
    let part = part(about, &[], move |count, turn, transaction| {
        transaction.writes.extend((0..count).map(|nth| {
            let target = Target::Key(key('r', turn.nth * count + nth, key_bytes));
            Intent { target, remove: true, edits: Vec::new() }
        }));
    });
    Part { varies: true, ..part }
}

/// One deeply nested condition. If it is false, the outcome has every value that it names.
fn tests(dice: &mut Dice) -> Part {
    let subject = dice.pick(&[Subject::Source, Subject::Source, Subject::Many, WIDE[2], WIDE[3]]);
    let (depth, holds) = (dice.up_to(limits::CONDITION_DEPTH), dice.below(4) == 0);
    let most = if subject == Subject::Source {
        dice.pick(&[4, limits::ENTITIES])
    } else {
        limits::ENTITIES
    };
    let about = format!(
        "{} tests of {subject:?}, {depth} deep, that hold: {holds}",
        if most == 4 { "4" } else { "{}" }
    );
    part(about, &[subject], move |count, _, transaction| {
        let test = |nth| {
            let attribute = if subject == Subject::Many { POINTER.into() } else { name(nth, 1) };
            let (field, other) = (Field::new(subject.key(nth), attribute), Value::Integer(-1));
            Condition::Test(field, if holds { Test::NotEquals(other) } else { Test::Equals(other) })
        };
        let group = Condition::Any((0..count.min(most)).map(test).collect());
        transaction.conditions.push((1..depth).fold(group, |inner, _| Condition::All(vec![inner])));
    })
}

pub(super) fn stale_reads(dice: &mut Dice) -> Plan {
    let subject = if dice.flip() { WIDE[0] } else { any_subject(dice) };
    let parts = vec![reads(dice, subject, false)];
    plan(dice, parts)
}

pub(super) fn fresh_reads(dice: &mut Dice) -> Plan {
    let subject = dice.pick(&[Subject::Hot, WIDE[0]]);
    let parts = vec![reads(dice, subject, true), overwrite(dice, subject)];
    plan(dice, parts)
}

pub(super) fn adds(dice: &mut Dice) -> Plan {
    let parts = vec![additions(dice)];
    plan(dice, parts)
}

pub(super) fn copies(dice: &mut Dice) -> Plan {
    let parts = vec![copying(dice)];
    plan(dice, parts)
}

pub(super) fn pointers(dice: &mut Dice) -> Plan {
    let parts = vec![pointing(dice)];
    plan(dice, parts)
}

pub(super) fn conditions(dice: &mut Dice) -> Plan {
    let parts = vec![tests(dice)];
    plan(dice, parts)
}

/// Small transactions that fight over the fields of one entity until all are hot, and among them
/// large ones that read all of those fields and write none.
pub(super) fn contention(dice: &mut Dice) -> Plan {
    let (fields, one_in) = (dice.up_to(512), dice.pick(&[64, 512]));
    let about = format!("a fight over {fields} fields; one in {one_in} has {{}} reads and writes");
    let plan = Plan::new(about, limits::ENTITIES, move |count, turn| {
        let (entity, position) = (key('f', 0, 1), turn.head);
        let (count, attributes, written) = match turn.nth % one_in {
            0 => (count, Selection::All, fields..fields + 32),
            _ => {
                let at = turn.nth / 4 % fields;
                (1, Selection::only([name(at, 1)]), at..at + 1)
            }
        };
        let edits = written.map(|at| (name(at, 1), Edit::Set(true.into())));
        let writes = vec![intent(Target::Key(entity.clone()), edits); count];
        let reads = vec![Read { entity, attributes, position }; count];
        Call::Transact {
            stamp: None,
            transaction: Transaction { reads, writes, ..Default::default() },
        }
    });
    Plan { in_flight: 1_024, ..plan }
}

pub(super) fn any(dice: &mut Dice) -> Plan {
    let writes = dice.pick(&[additions, copying, pointing, removals]);
    let mut parts = vec![writes(dice)];
    if dice.flip() {
        let (subject, is_fresh) = (any_subject(dice), dice.flip());
        parts.push(reads(dice, subject, is_fresh));
    }
    if dice.flip() {
        parts.push(tests(dice));
    }
    plan(dice, parts)
}
