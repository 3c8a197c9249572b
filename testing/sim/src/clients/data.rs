//! The data that clients use: a few entities and fewer values, so that everything is contended.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use meridian_model::api::{Call, IdempotencyKey};
use meridian_model::query::{Filter, KeyFilter, Search, Sort};
use meridian_model::{
    Buckets, Changes, Condition, Edit, Field, Key, Name, Position, Read, SearchRead, Selection,
    Test, Transaction, Value, WriteIntent, WriteTarget,
};

use crate::phantoms::SEARCHED;
use crate::rng::SimRng;
use crate::searches::ORDERED;

/// Plain writes may set these, and transactions read and write them too.
const PLAIN: [&str; 5] = ["status", "carrier", "description", "weight", "next"];
const TRANSACTIONAL: [&str; 3] = ["slot", "holder", "truck"];
const WORDS: [&str; 4] = ["frozen", "Fish", "steel", "42"];

pub(super) fn container(rng: &mut SimRng) -> Key {
    format!("container/{}", rng.below(2)).into()
}

pub(super) fn slot(rng: &mut SimRng) -> Key {
    format!("slot/{}", rng.below(4)).into()
}

pub(super) fn entity(rng: &mut SimRng) -> Key {
    match rng.below(8) {
        0 | 1 => container(rng),
        2 => slot(rng),
        3 | 4 => "shipment/0".into(),
        _ => format!("shipment/{}", rng.below(8)).into(),
    }
}

fn attribute(rng: &mut SimRng) -> Name {
    let names = if rng.chance(0.75) { &PLAIN[..] } else { &TRANSACTIONAL };
    rng.pick(names).into()
}

fn field(rng: &mut SimRng) -> Field {
    Field::new(entity(rng), attribute(rng))
}

pub(super) fn selection(rng: &mut SimRng) -> Selection {
    match rng.below(6) {
        0 => Selection::All,
        1 => Selection::only(rng.some(&TRANSACTIONAL, 0.3)),
        2 => Selection::only([attribute(rng), "absent".into()]),
        _ => Selection::only(rng.some(&PLAIN, 0.2)),
    }
}

fn number(rng: &mut SimRng) -> Value {
    if rng.chance(0.15) {
        // Where integers and floats part ways.
        let edge = rng.pick(&[(1 << 53) + 1, i64::MAX, i64::MIN]);
        return rng.pick(&[edge.into(), (edge as f64).into(), f64::MAX.into(), (-0.0).into()]);
    }
    let small = rng.within(0..=6) as i64 - 2;
    if rng.chance(0.85) { small.into() } else { (small as f64 / 2.0).into() }
}

/// Mostly of the type that the attribute usually has.
fn value(rng: &mut SimRng, attribute: &str) -> Value {
    if rng.chance(0.06) {
        // Some are large enough to make their requests heavy.
        let length = rng.below(3_000);
        let bulky =
            Bytes::from(vec![7; if length.is_multiple_of(4) { 12 * length } else { length }]);
        return rng.pick(&[true.into(), 1.into(), i64::MAX.into(), "".into(), bulky.into()]);
    }
    match attribute {
        "status" => rng.pick(&["loaded", "loaded", "lost"]).into(),
        "carrier" => rng.pick(&["ace", "bay"]).into(),
        "description" => rng.some(&WORDS, 0.4).join(", ").into(),
        "weight" => number(rng),
        _ => entity(rng).into(),
    }
}

/// With `serial`, the changes can be told from every other request's.
pub(super) fn changes(rng: &mut SimRng, serial: Option<(Name, Value)>) -> Changes {
    let names = rng.some(&PLAIN, 0.25).into_iter();
    let changes: Vec<(Name, Option<Value>)> = names
        .map(|name| (name.into(), rng.chance(0.85).then(|| value(rng, name))))
        .chain(serial.map(|(name, value)| (name, Some(value))))
        .collect();
    changes.iter().map(|(name, value)| (name, value.as_ref().map(Value::as_ref))).collect()
}

/// The starting state. A recipe is just a seed.
pub(crate) fn imported(recipe: &str) -> Option<BTreeMap<Key, Changes>> {
    let rng = &mut SimRng::new(recipe.parse().ok()?);
    let made_up = |_| {
        let names: BTreeSet<Name> = (0..4).map(|_| attribute(rng)).collect();
        let values: Vec<Value> = names.iter().map(|name| value(rng, name)).collect();
        (entity(rng), names.iter().zip(values.iter().map(|v| Some(v.as_ref()))).collect())
    };
    Some((0..12).map(made_up).collect())
}

pub(super) fn condition(rng: &mut SimRng, depth: u8) -> Condition {
    let parts = |rng: &mut SimRng| vec![condition(rng, depth - 1), condition(rng, depth - 1)];
    let (any, weight) = (field(rng), Field::new(entity(rng), "weight"));
    let value = value(rng, &any.attribute);
    match rng.below(14) {
        0 if depth > 0 => Condition::All(parts(rng)),
        1 if depth > 0 => Condition::Any(parts(rng)),
        0..=3 => Condition::Test(any, Test::Absent),
        4 | 5 => Condition::Test(any, Test::Present),
        6 => Condition::Test(any, Test::Equals(value)),
        7..=9 => Condition::Test(any, Test::NotEquals(value)),
        10 => Condition::Test(weight, Test::LessThan(number(rng))),
        11 => Condition::Test(weight, Test::AtMost(number(rng))),
        12 => Condition::Test(weight, Test::GreaterThan(number(rng))),
        _ => Condition::Test(weight, Test::AtLeast(number(rng))),
    }
}

/// With `inputs`, it may depend on values that the certifier has to look up.
pub(super) fn intent(rng: &mut SimRng, inputs: bool) -> WriteIntent {
    let target = if inputs && rng.chance(0.25) {
        WriteTarget::From(Field::new(entity(rng), rng.pick(&["next", "next", "slot", "holder"])))
    } else {
        WriteTarget::Key(entity(rng))
    };
    let remove = rng.chance(0.1);
    let mut edits: Vec<(Name, Edit)> = Vec::new();
    for _ in 0..rng.within(u64::from(!remove)..=2) {
        let name = attribute(rng);
        let (name, edit) = match (rng.below(8), &target) {
            (0, _) => (name, Edit::Remove),
            (1, _) if inputs => (name.clone(), Edit::Copy(Field::new(entity(rng), name))),
            (2..=4, WriteTarget::Key(_)) if inputs => ("weight".into(), Edit::Add(number(rng))),
            _ => (name.clone(), Edit::Set(value(rng, &name))),
        };
        edits.retain(|(earlier, _)| *earlier != name);
        edits.push((name, edit));
    }
    WriteIntent { target, remove, edits, set_as_of: None, erase: None }
}

pub(crate) fn set(target: WriteTarget, attribute: &str, value: Option<Value>) -> WriteIntent {
    let edits = vec![(attribute.into(), value.map_or(Edit::Remove, Edit::Set))];
    WriteIntent { target, remove: false, edits, set_as_of: None, erase: None }
}

pub(crate) fn transact(
    id: Option<IdempotencyKey>,
    reads: Vec<Read>,
    writes: Vec<WriteIntent>,
) -> Call {
    let transaction = Transaction { reads, writes, ..Transaction::default() };
    Call::Transact { idempotency_key: id, transaction }
}

pub(super) fn search(rng: &mut SimRng) -> Search {
    let mut search = Search::default();
    for term in rng.some(&["status", "carrier", "text"], 0.2) {
        match term {
            "text" => search.text = rng.some(&WORDS, 0.1).join(" ").to_uppercase(),
            name => search.equals.push((name.into(), value(rng, name))),
        }
    }
    search
}

/// A transaction's search that has yet to be made. Two of its values are equal, and differ in type.
pub(super) fn search_read(rng: &mut SimRng) -> SearchRead {
    let equals = rng.pick(&["shipment/0".into(), 1.into(), 1.0.into()]);
    SearchRead::new(rng.pick(&SEARCHED).into(), equals, Position::ZERO, Vec::new())
}

/// A write that may change the result of a [`search_read`].
pub(super) fn join_or_leave(rng: &mut SimRng) -> WriteIntent {
    let SearchRead { attribute, equals, .. } = search_read(rng);
    set(WriteTarget::Key(entity(rng)), &attribute, rng.chance(0.8).then_some(equals))
}

pub(super) fn filtered_search(rng: &mut SimRng) -> Search {
    let mut search = if rng.chance(0.2) { search(rng) } else { Search::default() };
    if rng.chance(0.4) {
        let name = rng.pick(&["status", "carrier"]);
        search.filters.push((name.into(), Filter::AnyOf(vec![value(rng, name), value(rng, name)])));
    }
    for _ in 0..rng.pick(&[0, 0, 1, 2]) {
        let bounds = [Filter::LessThan, Filter::AtMost, Filter::GreaterThan, Filter::AtLeast];
        let operands = [("weight", number(rng)), ("next", entity(rng).into())];
        let (name, operand) = rng.pick(&operands);
        search.filters.push((name.into(), rng.pick(&bounds)(operand)));
    }
    if search == Search::default() || rng.chance(0.6) {
        search.sort =
            Some(Sort { attribute: rng.pick(&ORDERED).into(), descending: rng.chance(0.5) });
    }
    search.attributes = (0..rng.below(3)).map(|_| attribute(rng)).collect();
    Search { count: rng.chance(0.5), ..search }
}

pub(super) fn filter(rng: &mut SimRng) -> KeyFilter {
    let all = KeyFilter::default();
    match rng.below(5) {
        0 => KeyFilter { entity: Some(entity(rng)), ..all },
        1 => KeyFilter { prefix: rng.pick(&["s", "shipment/", "container/1"]).into(), ..all },
        2 => KeyFilter { buckets: Buckets::part(rng.below(2) as u16, 2), ..all },
        _ => all,
    }
}
