//! How values, conditions and writes are written in arguments.
//!
//! In `ENTITY.ATTRIBUTE` the attribute follows the last dot. What cannot be written here can be
//! given to `transact` as JSON.

use meridian_api::json;
use meridian_model::api::IdempotencyKey;
use meridian_model::query::Filter;
use meridian_model::{
    Condition, Edit, Field, Name, Position, Read, RequestId, SearchRead, Selection, Test, Value,
    WriteIntent, WriteTarget,
};

type Parsed<T> = Result<T, String>;

/// JSON if it is JSON, and otherwise a string. `null` is `None`.
fn value(text: &str) -> Parsed<Option<Value>> {
    if serde_json::from_str::<serde::de::IgnoredAny>(text).is_err() {
        return Ok(Some(text.into()));
    }
    json::parse_value(text).map_err(|error| error.message)
}

fn present(text: &str) -> Parsed<Value> {
    value(text)?.ok_or_else(|| "null will not do here".into())
}

fn sides<'a>(text: &'a str, shape: &str) -> Parsed<(&'a str, &'a str)> {
    text.split_once('=').ok_or_else(|| format!("expected {shape}"))
}

fn field(text: &str) -> Parsed<Field> {
    let (entity, attribute) = text.trim().rsplit_once('.').ok_or("expected ENTITY.ATTRIBUTE")?;
    Ok(Field::new(entity, attribute))
}

/// `ATTRIBUTE=VALUE`.
pub(super) fn change(text: &str) -> Parsed<(Name, Option<Value>)> {
    let (name, new) = sides(text, "ATTRIBUTE=VALUE")?;
    Ok((name.into(), value(new)?))
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum SearchTermArg {
    Equals(Name, Value),
    Bound(Name, Filter),
    Words(String),
}

pub(super) fn term(text: &str) -> Parsed<SearchTermArg> {
    let Some((name, rest)) = text.find(['=', '<', '>']).map(|at| text.split_at(at)) else {
        return Ok(SearchTermArg::Words(text.into()));
    };
    let bound = |sign_bytes: usize| present(rest[sign_bytes..].trim());
    let filter = match rest.as_bytes() {
        [b'<', b'=', ..] => Filter::AtMost(bound(2)?),
        [b'>', b'=', ..] => Filter::AtLeast(bound(2)?),
        [b'<', ..] => Filter::LessThan(bound(1)?),
        [b'>', ..] => Filter::GreaterThan(bound(1)?),
        _ => return Ok(SearchTermArg::Equals(name.into(), present(&rest[1..])?)),
    };
    Ok(SearchTermArg::Bound(name.trim().into(), filter))
}

/// `CLIENT:SEQUENCE`.
pub(super) fn idempotency_key(text: &str) -> Parsed<IdempotencyKey> {
    let id = text.rsplit_once(':').and_then(|(client, sequence)| {
        Some(RequestId { client: client.into(), sequence: sequence.parse().ok()? })
    });
    Ok(IdempotencyKey::new(id.ok_or("expected CLIENT:SEQUENCE, such as depot-17:42")?, 0))
}

/// `ENTITY.ATTRIBUTE@POSITION`, or `ENTITY.*@POSITION`.
pub(super) fn read(text: &str) -> Parsed<Read> {
    let (seen, position) = seen_at(text).ok_or("expected ENTITY.ATTRIBUTE@POSITION")?;
    let Field { entity, attribute } = field(seen)?;
    let attributes = if attribute == "*" { Selection::All } else { Selection::only([attribute]) };
    Ok(Read { entity, attributes, position })
}

/// `ATTRIBUTE=VALUE@POSITION`, with no hits yet.
pub(super) fn search(text: &str) -> Parsed<SearchRead> {
    const SHAPE: &str = "ATTRIBUTE=VALUE@POSITION";
    let (seen, position) = seen_at(text).ok_or_else(|| format!("expected {SHAPE}"))?;
    let (attribute, wanted) = sides(seen, SHAPE)?;
    Ok(SearchRead::new(attribute.into(), present(wanted)?, position, Vec::new()))
}

fn seen_at(text: &str) -> Option<(&str, Position)> {
    let (seen, at) = text.rsplit_once('@')?;
    Some((seen, Position(at.parse().ok()?)))
}

/// `ENTITY.ATTRIBUTE`, a comparison, and a value.
pub(super) fn condition(text: &str) -> Parsed<Condition> {
    const SHAPE: &str = "expected ENTITY.ATTRIBUTE, one of = != < <= > >=, and a value";
    let (subject, rest) = text.split_at(text.find(['=', '!', '<', '>']).ok_or(SHAPE)?);
    let (comparison, operand) = ["==", "!=", "<=", ">=", "=", "<", ">"]
        .into_iter()
        .find_map(|comparison| Some((comparison, rest.strip_prefix(comparison)?.trim())))
        .ok_or(SHAPE)?;
    let test = match comparison {
        "!=" => value(operand)?.map_or(Test::Present, Test::NotEquals),
        "<" => Test::LessThan(present(operand)?),
        "<=" => Test::AtMost(present(operand)?),
        ">" => Test::GreaterThan(present(operand)?),
        ">=" => Test::AtLeast(present(operand)?),
        _ => value(operand)?.map_or(Test::Absent, Test::Equals),
    };
    Ok(Condition::Test(field(subject)?, test))
}

/// A key, or `[ENTITY.ATTRIBUTE]` for the entity whose key that attribute holds.
fn target(text: &str) -> Parsed<WriteTarget> {
    match text.strip_prefix('[').and_then(|inner| inner.strip_suffix(']')) {
        Some(holder) => field(holder).map(WriteTarget::From),
        None => Ok(WriteTarget::Key(text.into())),
    }
}

fn edit(text: &str, operand: impl FnOnce(&str) -> Parsed<Edit>) -> Parsed<WriteIntent> {
    let (written, rest) = sides(text, "ENTITY.ATTRIBUTE=...")?;
    let Field { entity, attribute } = field(written)?;
    let (target, edits) = (target(&entity)?, vec![(attribute, operand(rest)?)]);
    Ok(WriteIntent { target, remove: false, edits })
}

pub(super) fn set(text: &str) -> Parsed<WriteIntent> {
    edit(text, |new| Ok(value(new)?.map_or(Edit::Remove, Edit::Set)))
}

pub(super) fn add(text: &str) -> Parsed<WriteIntent> {
    edit(text, |amount| present(amount).map(Edit::Add))
}

pub(super) fn copy(text: &str) -> Parsed<WriteIntent> {
    edit(text, |source| field(source).map(Edit::Copy))
}

pub(super) fn remove(text: &str) -> Parsed<WriteIntent> {
    Ok(WriteIntent { target: target(text)?, remove: true, edits: Vec::new() })
}

#[cfg(test)]
mod tests {
    use meridian_client::{update, update_from, when};

    use super::*;

    #[test]
    fn a_value_is_json_or_else_a_string() {
        assert_eq!(value("12"), Ok(Some(12.into())));
        assert_eq!(value("1.5"), Ok(Some(1.5.into())));
        assert_eq!(value("true"), Ok(Some(true.into())));
        assert_eq!(value("null"), Ok(None));
        assert_eq!(value("\"12\""), Ok(Some("12".into())));
        for text in ["loaded", "01234", "frozen fish", "", "a=b"] {
            assert_eq!(value(text), Ok(Some(text.into())));
        }
        assert!(value("99999999999999999999").is_err());
    }

    #[test]
    fn conditions_and_writes_mean_what_they_say() {
        assert_eq!(condition("slot/8.holder=null"), Ok(when("slot/8", "holder").is_absent()));
        assert_eq!(condition("a.b.c != null"), Ok(when("a.b", "c").is_present()));
        assert_eq!(condition("a.n>=-3"), Ok(when("a", "n").at_least(-3)));
        assert_eq!(condition("a.n<2"), Ok(when("a", "n").less_than(2)));
        assert_eq!(condition("a.s=x<y"), Ok(when("a", "s").equals("x<y")));
        assert_eq!(set("a.w=1.5"), Ok(update("a").set("w", 1.5).into()));
        assert_eq!(set("[c/3.slot].h=null"), Ok(update_from("c/3", "slot").unset("h").into()));
        assert_eq!(copy("a.x=b.y"), Ok(update("a").copy("x", Field::new("b", "y")).into()));
        assert_eq!(read("a.*@7").map(|read| read.attributes), Ok(Selection::All));
        assert!(condition("a.n<null").is_err() && read("a.b").is_err() && set("a=1").is_err());
    }
}
