//! The plain meaning of a search's filters and of its sort. It uses no sort keys.

use std::cmp::Ordering;

use meridian_model::Value;
use meridian_model::query::{EntityState, Filter, Sort};

use super::serial::{Digits, same};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Comparable<'a> {
    Number(Option<Digits>),
    String(&'a str),
    Boolean(bool),
    Bytes(&'a [u8]),
}

fn comparable(value: &Value) -> Comparable<'_> {
    match value {
        Value::Integer(_) | Value::Float(_) => Comparable::Number(Digits::of(value)),
        Value::String(text) => Comparable::String(text),
        Value::Boolean(flag) => Comparable::Boolean(*flag),
        Value::Bytes(bytes) => Comparable::Bytes(bytes),
    }
}

pub(super) fn passes(value: &Value, filter: &Filter) -> bool {
    let (bound, is_met): (_, fn(Ordering) -> bool) = match filter {
        Filter::AnyOf(choices) => return choices.iter().any(|choice| same(value, choice)),
        Filter::LessThan(bound) => (bound, Ordering::is_lt),
        Filter::AtMost(bound) => (bound, Ordering::is_le),
        Filter::GreaterThan(bound) => (bound, Ordering::is_gt),
        Filter::AtLeast(bound) => (bound, Ordering::is_ge),
    };
    let (value, bound) = (comparable(value), comparable(bound));
    std::mem::discriminant(&value) == std::mem::discriminant(&bound) && is_met(value.cmp(&bound))
}

pub(super) fn compare(sort: &Sort, a: &EntityState, b: &EntityState) -> Ordering {
    match [a, b].map(|state| state.value(&sort.attribute).map(comparable)) {
        [Some(a), Some(b)] if sort.descending => b.cmp(&a),
        [Some(a), Some(b)] => a.cmp(&b),
        [a, b] => a.is_none().cmp(&b.is_none()),
    }
}
