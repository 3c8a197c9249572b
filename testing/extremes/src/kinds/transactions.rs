//! Transactions. Each of their three lists is drawn apart, so that any may meet any other.

use meridian_model::api::{At, Call};
use meridian_model::{
    Condition, Edit, Field, Name, Position, Read, Selection, Test, Transaction, Value, WriteIntent,
    WriteTarget, limits,
};

use super::{Behaviour, IdPattern, Plan, RequestContext};
use crate::rng::{EdgeRng, Filling, key, name};
use crate::subjects::{POINTER, SOURCE_BYTES, Subject, WIDE};

/// Adds one list to a transaction. It is given a count of at most [`limits::ENTITIES`].
type ListFiller = Box<dyn Fn(usize, RequestContext, &mut Transaction) + Send + Sync>;

struct Part {
    about: String,
    subjects: Vec<Subject>,
    /// Whether its requests differ, apart from their ids.
    varies: bool,
    fill: ListFiller,
}

fn part(
    about: String,
    subjects: &[Subject],
    fill: impl Fn(usize, RequestContext, &mut Transaction) + Send + Sync + 'static,
) -> Part {
    Part { about, subjects: subjects.into(), varies: false, fill: Box::new(fill) }
}

fn plan(parts: Vec<Part>, rng: &mut EdgeRng) -> Plan {
    let (ids, family) = (rng.pick(&IdPattern::ALL), rng.below(1 << 32));
    let is_alike = matches!(ids, IdPattern::Resent)
        || matches!(ids, IdPattern::None) && parts.iter().all(|part| !part.varies);
    let abouts: Vec<&str> = parts.iter().map(|part| &*part.about).collect();
    let about = format!("{}; ids: {ids:?}", abouts.join(", and "));
    let subjects = parts.iter().flat_map(|part| part.subjects.clone()).collect();
    let plan = Plan::new(about, limits::ENTITIES, move |count, context| {
        let mut transaction = Transaction::default();
        parts.iter().for_each(|part| (part.fill)(count, context, &mut transaction));
        Call::Transact { idempotency_key: ids.id(family, context), transaction }
    });
    Plan { subjects, is_alike, ..plan }
}

pub(super) fn intent(
    target: WriteTarget,
    edits: impl Iterator<Item = (Name, Edit)>,
) -> WriteIntent {
    WriteIntent { target, remove: false, edits: edits.collect(), set_as_of: None, erase: None }
}

fn any_subject(rng: &mut EdgeRng) -> Subject {
    let others = [Subject::Hot, Subject::Huge, Subject::Large, Subject::Many];
    rng.pick(&[WIDE, others].concat())
}

/// Reads from the start of the log, which the gateway checks; or from a moment ago, which the
/// screens and the certifier do.
fn reads(rng: &mut EdgeRng, subject: Subject, is_fresh: bool) -> Part {
    let (names, distinct) = (rng.up_to(limits::ATTRIBUTES), rng.pick(&[1, usize::MAX]));
    let (selection, what) = match rng.flip() {
        true => (Selection::All, "whole".into()),
        false => (
            Selection::Only((0..names).map(|nth| name(nth % distinct, 1)).collect()),
            format!("{names} names, {} different", names.min(distinct)),
        ),
    };
    let age = if is_fresh { "fresh" } else { "stale" };
    let about = format!("{{}} {age} reads of {subject:?} ({what})");
    let part = part(about, &[subject], move |count, context, transaction| {
        let position = if is_fresh { context.head } else { Position::ZERO };
        let read = |nth| Read { entity: subject.key(nth), attributes: selection.clone(), position };
        transaction.reads.extend((0..count).map(read));
    });
    Part { varies: is_fresh, ..part }
}

/// Writes the attributes that reads name, so that those in progress overtake each other.
fn overwrite(rng: &mut EdgeRng, subject: Subject) -> Part {
    let names = rng.up_to(limits::ATTRIBUTES);
    part(format!("a write of {names} of its attributes"), &[subject], move |_, _, transaction| {
        let edits = (0..names).map(|nth| (name(nth, 1), Edit::Set(true.into())));
        transaction.writes.push(intent(WriteTarget::Key(subject.key(0)), edits));
    })
}

/// Every `add` reads its attribute, and is a question to a store and to a screen.
fn additions(rng: &mut EdgeRng) -> Part {
    let (each, key_bytes) = (rng.up_to(limits::ATTRIBUTES), rng.key_bytes());
    // Nothing is added to a subject's own attributes, which are not numbers.
    let subject = rng.flip().then(|| rng.pick(&WIDE));
    let place = subject.map_or(format!("keys of {key_bytes}+ bytes"), |it| format!("{it:?}"));
    let about = format!("{{}} writes of {each} adds to {place}");
    part(about, subject.as_slice(), move |count, _, transaction| {
        transaction.writes.extend((0..count).map(|nth| {
            let (entity, first) = match subject {
                Some(subject) => (subject.key(0), (1 << 20) + nth * each),
                None => (key('a', nth, key_bytes), 0),
            };
            let edits = (first..first + each).map(|at| (name(at, 1), Edit::Add(1.into())));
            intent(WriteTarget::Key(entity), edits)
        }));
    })
}

/// As many copies of one value as a transaction may write, into text or not.
fn copying(rng: &mut EdgeRng) -> Part {
    let (source, is_text) = (rng.below(SOURCE_BYTES.len()), rng.flip());
    let (bytes, are_new) = (SOURCE_BYTES[source], rng.flip());
    let each = if bytes == 1 && !is_text { rng.up_to(limits::ATTRIBUTES) } else { 1 };
    let most = limits::REQUEST_BYTES / (bytes + 32);
    let about = format!(
        "up to {} writes of {each} copies of {bytes} bytes, as text: {is_text}, to new entities: {are_new}",
        if most < limits::ENTITIES { most.to_string() } else { "{}".into() }
    );
    let part = part(about, &[Subject::Source], move |count, context, transaction| {
        let from = Field::new(Subject::Source.key(0), name(source, 1));
        let attribute = |at| if is_text { "description".into() } else { name(at, 1) };
        let first = if are_new { context.nth * count } else { 0 };
        transaction.writes.extend((first..first + count.min(most)).map(|nth| {
            let edits = (0..each).map(|at| (attribute(at), Edit::Copy(from.clone())));
            intent(WriteTarget::Key(key('c', nth, 1)), edits)
        }));
    });
    Part { varies: are_new, ..part }
}

/// Writes whose keys are found in other entities. They leave the pointers as they are.
fn pointing(rng: &mut EdgeRng) -> Part {
    let (each, pointers) = (rng.up_to(limits::ATTRIBUTES), rng.up_to(limits::ENTITIES));
    let about = format!("{{}} writes of {each} attributes through {pointers} pointers");
    part(about, &[Subject::Many], move |count, _, transaction| {
        transaction.writes.extend((0..count).map(|nth| {
            let pointer = Field::new(Subject::Many.key(nth % pointers), POINTER);
            intent(WriteTarget::From(pointer), (0..each).map(|at| (name(at, 1), Edit::Remove)))
        }));
    })
}

/// Entities made and removed again, which leave only their removals behind.
fn removals(rng: &mut EdgeRng) -> Part {
    let key_bytes = rng.key_bytes();
    let about = format!("{{}} removals of new keys of {key_bytes}+ bytes");
    let part = part(about, &[], move |count, context, transaction| {
        transaction.writes.extend((0..count).map(|nth| {
            let target = WriteTarget::Key(key('r', context.nth * count + nth, key_bytes));
            WriteIntent { target, remove: true, edits: Vec::new(), set_as_of: None, erase: None }
        }));
    });
    Part { varies: true, ..part }
}

/// One deeply nested condition. If it is false, the outcome has every value that it names.
fn tests(rng: &mut EdgeRng) -> Part {
    let subject = rng.pick(&[Subject::Source, Subject::Source, Subject::Many, WIDE[2], WIDE[3]]);
    let (depth, holds) = (rng.up_to(limits::CONDITION_DEPTH), rng.below(4) == 0);
    let most = if subject == Subject::Source {
        rng.pick(&[4, limits::ENTITIES])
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

pub(super) fn stale_reads(rng: &mut EdgeRng) -> Plan {
    let subject = if rng.flip() { WIDE[0] } else { any_subject(rng) };
    plan(vec![reads(rng, subject, false)], rng)
}

pub(super) fn fresh_reads(rng: &mut EdgeRng) -> Plan {
    let subject = rng.pick(&[Subject::Hot, WIDE[0]]);
    plan(vec![reads(rng, subject, true), overwrite(rng, subject)], rng)
}

pub(super) fn adds(rng: &mut EdgeRng) -> Plan {
    plan(vec![additions(rng)], rng)
}

pub(super) fn copies(rng: &mut EdgeRng) -> Plan {
    plan(vec![copying(rng)], rng)
}

pub(super) fn pointers(rng: &mut EdgeRng) -> Plan {
    plan(vec![pointing(rng)], rng)
}

pub(super) fn conditions(rng: &mut EdgeRng) -> Plan {
    plan(vec![tests(rng)], rng)
}

/// Small transactions that fight over the fields of one entity until all are hot, and among them
/// large ones that read all of those fields and write none.
pub(super) fn contention(rng: &mut EdgeRng) -> Plan {
    let (fields, one_in) = (rng.up_to(512), rng.pick(&[64, 512]));
    let about = format!("a fight over {fields} fields; one in {one_in} has {{}} reads and writes");
    let plan = Plan::new(about, limits::ENTITIES, move |count, context| {
        let (entity, position) = (key('f', 0, 1), context.head);
        let (count, attributes, written) = match context.nth % one_in {
            0 => (count, Selection::All, fields..fields + 32),
            _ => {
                let at = context.nth / 4 % fields;
                (1, Selection::only([name(at, 1)]), at..at + 1)
            }
        };
        let edits = written.map(|at| (name(at, 1), Edit::Set(true.into())));
        let writes = vec![intent(WriteTarget::Key(entity.clone()), edits); count];
        let reads = vec![Read { entity, attributes, position }; count];
        let transaction = Transaction { reads, writes, ..Default::default() };
        Call::Transact { idempotency_key: None, transaction }
    });
    Plan { in_flight: 1_024, ..plan }
}

/// Tiny transactions that read or test one entity, while large ones overtake them there: with very
/// many attributes, or with one long value. The tiny ones name what was written, or something else.
pub(super) fn beside_large_writes(rng: &mut EdgeRng) -> Plan {
    let (is_wide, is_overtaken, is_tested) = (rng.flip(), rng.flip(), rng.flip());
    let (one_in, entity) = (rng.pick(&[256, 2_048]), key('b', rng.below(1 << 20), 1));
    let about = format!(
        "tiny transactions, and one in {one_in} of size {{}}; wide: {is_wide}, \
         overtaken: {is_overtaken}, by a condition: {is_tested}"
    );
    let most = if is_wide { limits::PARTS } else { limits::VALUE_BYTES };
    let plan = Plan::new(about, most, move |count, context| {
        let (mut transaction, target) = (Transaction::default(), WriteTarget::Key(entity.clone()));
        let names = if is_wide { count } else { 1 };
        if context.nth % one_in == 0 {
            let value = if is_wide { true.into() } else { Filling::OneWord.value(count, 0) };
            let edits =
                Vec::from_iter((0..names).map(|at| (name(at, 1), Edit::Set(value.clone()))));
            let intents = edits.chunks(limits::ATTRIBUTES);
            transaction.writes.extend(intents.map(|it| intent(target.clone(), it.iter().cloned())));
        } else {
            let first = if is_overtaken { names.saturating_sub(4) } else { names };
            let (named, entity) = ((first..first + 4).map(|at| name(at, 1)), entity.clone());
            if is_tested {
                let test = |name| Condition::Test(Field::new(entity.clone(), name), Test::Absent);
                transaction.conditions.extend(named.map(test));
            } else {
                let (attributes, position) = (Selection::Only(named.collect()), context.head);
                transaction.reads.push(Read { entity, attributes, position });
            }
            let own = [(name(0, 1), Edit::Set(true.into()))].into_iter();
            transaction.writes.push(intent(WriteTarget::Key(key('B', context.nth, 1)), own));
        }
        Call::Transact { idempotency_key: None, transaction }
    });
    Plan { in_flight: 8_192, ..plan }
}

/// Of every size, since each size has its own share of a gateway.
pub(super) fn forged_bookmarks(rng: &mut EdgeRng) -> Plan {
    let behaviour = rng.pick(&[Behaviour::WaitsAtStore, Behaviour::WaitsAtGateway]);
    let mut plan = plan(vec![additions(rng)], rng);
    plan.about += &format!("; with a bookmark that {behaviour:?}");
    Plan { behaviour, divisor: 1 << rng.below(10), in_flight: 1_024, ..plan }
}

pub(super) fn any(rng: &mut EdgeRng) -> Plan {
    let writes = rng.pick(&[additions, copying, pointing, removals]);
    let mut parts = vec![writes(rng)];
    if rng.flip() {
        let (subject, is_fresh) = (any_subject(rng), rng.flip());
        parts.push(reads(rng, subject, is_fresh));
    }
    if rng.flip() {
        parts.push(tests(rng));
    }
    plan(parts, rng)
}

/// Small transactions that fight over the fields of one entity, and as many reads of it that wait
/// for their turns and never use them.
pub(super) fn pipelined(rng: &mut EdgeRng) -> Plan {
    let (fields, bytes) = (rng.up_to(512), rng.pick(&[1, 1 << 14]));
    let about = format!(
        "a fight over {fields} fields of {bytes} bytes, and pipelined reads of {{}} entities"
    );
    let plan = Plan::new(about, rng.up_to(limits::ENTITIES), move |count, context| {
        if context.nth % 2 == 0 {
            let names = Selection::Only((0..fields).map(|at| name(at, 1)).collect());
            let entities = (0..count).map(|nth| (key('p', nth, 1), names.clone())).collect();
            return Call::PipelinedRead { entities, at: At::Recent, rehearsal: Default::default() };
        }
        let (entity, field) = (key('p', 0, 1), name(context.nth / 8 % fields, 1));
        let edits = [(field.clone(), Edit::Set(Filling::OneWord.value(bytes, context.nth)))];
        let writes = vec![intent(WriteTarget::Key(entity.clone()), edits.into_iter())];
        let reads =
            vec![Read { entity, attributes: Selection::only([field]), position: context.head }];
        let transaction = Transaction { reads, writes, ..Default::default() };
        Call::Transact { idempotency_key: None, transaction }
    });
    Plan { in_flight: 1_024, ..plan }
}

/// The most writes that add to the same attributes, with a condition on what each one leaves.
pub(super) fn program_order(rng: &mut EdgeRng) -> Plan {
    let (each, entity) = (rng.up_to(limits::ATTRIBUTES), key('o', 0, rng.key_bytes()));
    let about = format!("{{}} writes of {each} adds to one entity, with a test after each");
    let chain = part(about, &[], move |count, _, transaction| {
        for done in 1..=count {
            let edits = (0..each).map(|at| (name(at, 1), Edit::Add(1.into())));
            transaction.writes.push(intent(WriteTarget::Key(entity.clone()), edits));
            let test =
                Condition::Test(Field::new(entity.clone(), name(each - 1, 1)), Test::Present);
            transaction.conditions.push(Condition::AfterWrites(done as u32, vec![test]));
        }
    });
    plan(vec![chain], rng)
}
