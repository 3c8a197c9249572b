//! What clients talk about: a few entities and fewer values, so that everything is contended.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use meridian_model::query::{Filter, Search};
use meridian_model::{
    Buckets, Changes, Condition, Edit, Field, Intent, Key, Name, Selection, Target, Test, Value,
};

use crate::dice::Dice;

/// Plain writes may set these, and transactions read and write them too.
const PLAIN: [&str; 5] = ["status", "carrier", "description", "weight", "next"];
const TRANSACTIONAL: [&str; 3] = ["slot", "holder", "truck"];
const WORDS: [&str; 4] = ["frozen", "Fish", "steel", "42"];

pub(super) fn container(dice: &mut Dice) -> Key {
    format!("container/{}", dice.below(2)).into()
}

pub(super) fn slot(dice: &mut Dice) -> Key {
    format!("slot/{}", dice.below(4)).into()
}

pub(super) fn entity(dice: &mut Dice) -> Key {
    match dice.below(8) {
        0 | 1 => container(dice),
        2 => slot(dice),
        3 | 4 => "shipment/0".into(),
        _ => format!("shipment/{}", dice.below(8)).into(),
    }
}

fn attribute(dice: &mut Dice) -> Name {
    let names = if dice.chance(0.75) { &PLAIN[..] } else { &TRANSACTIONAL };
    dice.pick(names).into()
}

fn field(dice: &mut Dice) -> Field {
    Field::new(entity(dice), attribute(dice))
}

pub(super) fn selection(dice: &mut Dice) -> Selection {
    match dice.below(6) {
        0 => Selection::All,
        1 => Selection::only(dice.some(&TRANSACTIONAL, 0.3)),
        2 => Selection::only([attribute(dice), "absent".into()]),
        _ => Selection::only(dice.some(&PLAIN, 0.2)),
    }
}

fn number(dice: &mut Dice) -> Value {
    if dice.chance(0.15) {
        // Where integers and floats part ways.
        let edge = dice.pick(&[(1 << 53) + 1, i64::MAX, i64::MIN]);
        return dice.pick(&[edge.into(), (edge as f64).into(), f64::MAX.into(), (-0.0).into()]);
    }
    let small = dice.within(0..=6) as i64 - 2;
    if dice.chance(0.85) { small.into() } else { (small as f64 / 2.0).into() }
}

/// Mostly of the type that the attribute usually has.
fn value(dice: &mut Dice, attribute: &str) -> Value {
    if dice.chance(0.06) {
        // Some are large enough to make their requests heavy.
        let length = dice.below(3_000);
        let bulky =
            Bytes::from(vec![7; if length.is_multiple_of(4) { 12 * length } else { length }]);
        return dice.pick(&[true.into(), 1.into(), i64::MAX.into(), "".into(), bulky.into()]);
    }
    match attribute {
        "status" => dice.pick(&["loaded", "loaded", "lost"]).into(),
        "carrier" => dice.pick(&["ace", "bay"]).into(),
        "description" => dice.some(&WORDS, 0.4).join(", ").into(),
        "weight" => number(dice),
        _ => entity(dice).into(),
    }
}

/// With `serial`, the changes can be told from every other request's.
pub(super) fn changes(dice: &mut Dice, serial: Option<(Name, Value)>) -> Changes {
    let names = dice.some(&PLAIN, 0.25).into_iter();
    let changes: Vec<(Name, Option<Value>)> = names
        .map(|name| (name.into(), dice.chance(0.85).then(|| value(dice, name))))
        .chain(serial.map(|(name, value)| (name, Some(value))))
        .collect();
    changes.iter().map(|(name, value)| (name, value.as_ref().map(Value::as_ref))).collect()
}

/// The starting state. A recipe is just a seed.
pub(crate) fn imported(recipe: &str) -> Option<BTreeMap<Key, Changes>> {
    let dice = &mut Dice::new(recipe.parse().ok()?);
    let made_up = |_| {
        let names: BTreeSet<Name> = (0..4).map(|_| attribute(dice)).collect();
        let values: Vec<Value> = names.iter().map(|name| value(dice, name)).collect();
        (entity(dice), names.iter().zip(values.iter().map(|v| Some(v.as_ref()))).collect())
    };
    Some((0..12).map(made_up).collect())
}

pub(super) fn condition(dice: &mut Dice, depth: u8) -> Condition {
    let parts = |dice: &mut Dice| vec![condition(dice, depth - 1), condition(dice, depth - 1)];
    let (any, weight) = (field(dice), Field::new(entity(dice), "weight"));
    let value = value(dice, &any.attribute);
    match dice.below(14) {
        0 if depth > 0 => Condition::All(parts(dice)),
        1 if depth > 0 => Condition::Any(parts(dice)),
        0..=3 => Condition::Test(any, Test::Absent),
        4 | 5 => Condition::Test(any, Test::Present),
        6 => Condition::Test(any, Test::Equals(value)),
        7..=9 => Condition::Test(any, Test::NotEquals(value)),
        10 => Condition::Test(weight, Test::LessThan(number(dice))),
        11 => Condition::Test(weight, Test::AtMost(number(dice))),
        12 => Condition::Test(weight, Test::GreaterThan(number(dice))),
        _ => Condition::Test(weight, Test::AtLeast(number(dice))),
    }
}

/// With `inputs`, it may depend on values that the judge has to look up.
pub(super) fn intent(dice: &mut Dice, inputs: bool) -> Intent {
    let target = if inputs && dice.chance(0.25) {
        Target::From(Field::new(entity(dice), dice.pick(&["next", "next", "slot", "holder"])))
    } else {
        Target::Key(entity(dice))
    };
    let remove = dice.chance(0.1);
    let mut edits: Vec<(Name, Edit)> = Vec::new();
    for _ in 0..dice.within(u64::from(!remove)..=2) {
        let name = attribute(dice);
        let (name, edit) = match (dice.below(8), &target) {
            (0, _) => (name, Edit::Remove),
            (1, _) if inputs => (name.clone(), Edit::Copy(Field::new(entity(dice), name))),
            (2..=4, Target::Key(_)) if inputs => ("weight".into(), Edit::Add(number(dice))),
            _ => (name.clone(), Edit::Set(value(dice, &name))),
        };
        edits.retain(|(earlier, _)| *earlier != name);
        edits.push((name, edit));
    }
    Intent { target, remove, edits }
}

pub(crate) fn set(target: Target, attribute: &str, value: Option<Value>) -> Intent {
    let edits = vec![(attribute.into(), value.map_or(Edit::Remove, Edit::Set))];
    Intent { target, remove: false, edits }
}

pub(super) fn search(dice: &mut Dice) -> Search {
    let mut search = Search::default();
    for term in dice.some(&["status", "carrier", "text"], 0.2) {
        match term {
            "text" => search.text = dice.some(&WORDS, 0.1).join(" ").to_uppercase(),
            name => search.equals.push((name.into(), value(dice, name))),
        }
    }
    search
}

pub(super) fn filter(dice: &mut Dice) -> Filter {
    let all = Filter::default();
    match dice.below(5) {
        0 => Filter { entity: Some(entity(dice)), ..all },
        1 => Filter { prefix: dice.pick(&["s", "shipment/", "container/1"]).into(), ..all },
        2 => Filter { buckets: Buckets::part(dice.below(2) as u16, 2), ..all },
        _ => all,
    }
}
