//! Reads the parts of a search.

use meridian_model::query::{Filter, Search, Sort};
use meridian_model::{Name, Value, limits};
use serde::de::{self, IgnoredAny};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::strict::{BoundedList, ByName, Scalar, StrictObject, entries, given, scalar};

/// What `where` asks of one attribute.
pub(super) enum WhereJson {
    Equals(Value),
    Filters(Vec<Filter>),
}

/// A bound that is `null` is refused, since leaving it out would widen the search.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct FilterFields {
    #[serde(deserialize_with = "given")]
    any_of: Option<BoundedList<Scalar, { limits::SEARCH_CHOICES }>>,
    #[serde(deserialize_with = "given")]
    less_than: Option<Scalar>,
    #[serde(deserialize_with = "given")]
    at_most: Option<Scalar>,
    #[serde(deserialize_with = "given")]
    greater_than: Option<Scalar>,
    #[serde(deserialize_with = "given")]
    at_least: Option<Scalar>,
}

impl<'de> Deserialize<'de> for WhereJson {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct MaybeBytes {
            base64: Option<IgnoredAny>,
        }

        let json = <&RawValue>::deserialize(deserializer)?.get();
        let is_bytes =
            || serde_json::from_str(json).is_ok_and(|it: MaybeBytes| it.base64.is_some());
        if !json.starts_with('{') || is_bytes() {
            return scalar(json).map(Self::Equals).map_err(de::Error::custom);
        }
        let fields: FilterFields = serde_json::from_str(json).map_err(de::Error::custom)?;
        let filters = [
            fields.any_of.map(|list| Filter::AnyOf(list.0.into_iter().map(|it| it.0).collect())),
            fields.less_than.map(|bound| Filter::LessThan(bound.0)),
            fields.at_most.map(|bound| Filter::AtMost(bound.0)),
            fields.greater_than.map(|bound| Filter::GreaterThan(bound.0)),
            fields.at_least.map(|bound| Filter::AtLeast(bound.0)),
        ];
        if filters.iter().all(Option::is_none) {
            return Err(de::Error::custom(
                "give a value, or any of `any_of`, `less_than`, `at_most`, `greater_than` and \
                 `at_least`",
            ));
        }
        Ok(Self::Filters(filters.into_iter().flatten().collect()))
    }
}

/// A search that has only these conditions.
pub(super) fn conditions(json: Option<ByName<WhereJson>>) -> Search {
    let mut search = Search::default();
    for (name, wanted) in entries(json) {
        match wanted {
            WhereJson::Equals(value) => search.equals.push((name, value)),
            WhereJson::Filters(filters) => {
                search.filters.extend(filters.into_iter().map(|filter| (name.clone(), filter)));
            }
        }
    }
    search
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SortJson {
    attribute: Name,
    descending: Option<bool>,
}

impl From<StrictObject<SortJson>> for Sort {
    fn from(StrictObject(SortJson { attribute, descending }): StrictObject<SortJson>) -> Self {
        Self { attribute, descending: descending == Some(true) }
    }
}
