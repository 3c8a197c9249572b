//! Reads the parts of a transaction.

use meridian_model::api::Error;
use meridian_model::{
    Condition, Edit, Erase, Field, Key, Name, Position, Read, SearchRead, Selection, Test,
    WriteIntent, WriteTarget, limits,
};
use serde::{Deserialize, Deserializer, de};
use serde_json::value::RawValue;

use super::strict::{
    BoundedList, ByName, Scalar, StrictObject, entries, given, given_whole, items, mark, whole,
};

pub(super) type AttributeNames = Option<BoundedList<Name, { limits::ATTRIBUTES }>>;

pub(super) fn selection(names: AttributeNames) -> Selection {
    names.map_or(Selection::All, |names| Selection::Only(names.0))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ReadJson {
    entity: Key,
    attributes: AttributeNames,
    #[serde(deserialize_with = "whole")]
    position: Position,
}

impl From<ReadJson> for Read {
    fn from(ReadJson { entity, attributes, position }: ReadJson) -> Self {
        Self { entity, attributes: selection(attributes), position }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SearchReadJson {
    attribute: Name,
    equals: Scalar,
    #[serde(deserialize_with = "whole")]
    position: Position,
    hits: BoundedList<Key, { limits::TRANSACTION_HITS }>,
}

impl From<SearchReadJson> for SearchRead {
    fn from(SearchReadJson { attribute, equals, position, hits }: SearchReadJson) -> Self {
        Self::new(attribute, equals.0, position, hits.0)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FieldJson {
    entity: Key,
    attribute: Name,
}

impl From<StrictObject<FieldJson>> for Field {
    fn from(StrictObject(FieldJson { entity, attribute }): StrictObject<FieldJson>) -> Self {
        Self { entity, attribute }
    }
}

#[derive(Deserialize)]
#[serde(try_from = "StrictObject<ConditionFields>")]
pub(super) struct ConditionJson(pub Condition);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConditionFields {
    entity: Option<Key>,
    attribute: Option<Name>,
    #[serde(default, deserialize_with = "given")]
    equals: Option<Option<Scalar>>,
    #[serde(default, deserialize_with = "given")]
    not_equals: Option<Option<Scalar>>,
    present: Option<bool>,
    less_than: Option<Scalar>,
    at_most: Option<Scalar>,
    greater_than: Option<Scalar>,
    at_least: Option<Scalar>,
    #[serde(default, deserialize_with = "given")]
    pending: Option<Option<Scalar>>,
    all: Option<BoundedList<ConditionJson>>,
    any: Option<BoundedList<ConditionJson>>,
    #[serde(default, deserialize_with = "whole")]
    after_writes: Option<u32>,
}

impl TryFrom<StrictObject<ConditionFields>> for ConditionJson {
    type Error = &'static str;

    fn try_from(StrictObject(json): StrictObject<ConditionFields>) -> Result<Self, Self::Error> {
        let tests = [
            json.equals.map(|value| value.map_or(Test::Absent, |value| Test::Equals(value.0))),
            (json.not_equals)
                .map(|value| value.map_or(Test::Present, |value| Test::NotEquals(value.0))),
            json.present.map(|present| if present { Test::Present } else { Test::Absent }),
            json.less_than.map(|bound| Test::LessThan(bound.0)),
            json.at_most.map(|bound| Test::AtMost(bound.0)),
            json.greater_than.map(|bound| Test::GreaterThan(bound.0)),
            json.at_least.map(|bound| Test::AtLeast(bound.0)),
            json.pending.map(|value| Test::Pending(value.map(|value| value.0))),
        ];
        let mut tests = tests.into_iter().flatten();
        let tests = [tests.next(), tests.next()];
        let parts = |group: BoundedList<Self>| group.0.into_iter().map(|part| part.0).collect();
        match (json.entity, json.attribute, tests, json.all, json.any) {
            (None, None, [None, _], Some(all), None) if let Some(writes) = json.after_writes => {
                Ok(Self(Condition::AfterWrites(writes, parts(all))))
            }
            _ if json.after_writes.is_some() => {
                Err("`after_writes` goes with `all`, and only that")
            }
            (Some(entity), Some(attribute), [Some(test), None], None, None) => {
                Ok(Self(Condition::Test(Field { entity, attribute }, test)))
            }
            (None, None, [None, _], Some(all), None) => Ok(Self(Condition::All(parts(all)))),
            (None, None, [None, _], None, Some(any)) => Ok(Self(Condition::Any(parts(any)))),
            _ => Err("a condition has `entity`, `attribute` and exactly one of `equals`, \
                      `not_equals`, `present`, `less_than`, `at_most`, `greater_than`, \
                      `at_least` and `pending`; or only `all`; or only `any`"),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct IntentJson {
    #[serde(deserialize_with = "target")]
    entity: WriteTarget,
    remove: Option<bool>,
    set: Option<ByName<Option<Scalar>>>,
    add: Option<ByName<Scalar>>,
    copy: Option<ByName<StrictObject<FieldJson>>>,
    #[serde(default, deserialize_with = "given_whole")]
    set_as_of: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    set_as_of_time: Option<Option<String>>,
    erase: Option<bool>,
    erased_at: Option<String>,
}

impl TryFrom<IntentJson> for WriteIntent {
    type Error = Error;

    fn try_from(json: IntentJson) -> Result<Self, Error> {
        let set_as_of = mark("set_as_of", json.set_as_of, json.set_as_of_time)?;
        let set = entries(json.set)
            .map(|(name, value)| (name, value.map_or(Edit::Remove, |value| Edit::Set(value.0))));
        let add = entries(json.add).map(|(name, amount)| (name, Edit::Add(amount.0)));
        let copy = entries(json.copy).map(|(name, field)| (name, Edit::Copy(field.into())));
        let edits = set.chain(add).chain(copy).collect();
        let erased_at =
            json.erased_at.as_deref().map(meridian_model::Date::parse_exactly).transpose()?;
        let erase = Erase::from_fields(json.erase == Some(true), erased_at)?;
        let remove = json.remove == Some(true) || erase.is_some();
        Ok(Self { target: json.entity, remove, edits, set_as_of, erase })
    }
}

fn target<'de, D: Deserializer<'de>>(deserializer: D) -> Result<WriteTarget, D::Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Indirect {
        from: StrictObject<FieldJson>,
    }

    let json = <&RawValue>::deserialize(deserializer)?.get();
    let target = if json.starts_with('{') {
        serde_json::from_str(json).map(|Indirect { from }| WriteTarget::From(from.into()))
    } else {
        serde_json::from_str(json).map(WriteTarget::Key)
    };
    target.map_err(|_| {
        de::Error::custom(r#"expected a key, or {"from": {"entity": "...", "attribute": "..."}}"#)
    })
}

pub(super) fn objects<J, T: From<J>, const MOST: usize>(
    list: Option<BoundedList<StrictObject<J>, MOST>>,
) -> Vec<T> {
    items(list).map(|object| object.0.into()).collect()
}
