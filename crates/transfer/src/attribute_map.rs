//! How an export's columns stand for attributes.
//!
//! An attribute's own column shows all of its values, in one type. A copy, `NAME:TYPE`, has those of
//! another type unchanged, and counts only where the two still agree. A note in the Parquet metadata
//! says which attribute a column belongs to, where that is not the column's name.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use meridian_model::{Name, Value, ValueRef};
use parquet::file::metadata::{FileMetaData, KeyValue};

pub(crate) const KEY_COLUMN: &str = "entity";
const METADATA_KEY: &str = "meridian.attributes";

#[derive(Default)]
pub(crate) struct AttributeMap {
    pub(crate) renamed: BTreeMap<String, Name>,
    doubts: Vec<String>,
}

impl AttributeMap {
    pub(crate) fn read(metadata: &FileMetaData) -> Result<Self> {
        let Some(json) = metadata_value(metadata, METADATA_KEY) else {
            let fields = metadata.schema().get_fields();
            return Ok(Self::from_names(fields.iter().map(|it| it.name()).collect()));
        };
        let renamed = serde_json::from_str(json)
            .with_context(|| format!("its {METADATA_KEY} metadata is malformed"))?;
        Ok(Self { renamed, doubts: Vec::new() })
    }

    /// For an export that was edited by a tool that drops metadata, as DuckDB does.
    fn from_names(columns: BTreeSet<&str>) -> Self {
        let mut map = Self::default();
        for &name in columns.iter().filter(|_| columns.contains(KEY_COLUMN)) {
            let stem = name.trim_end_matches('_');
            if let Some((own, "integer" | "float" | "boolean" | "bytes")) = name.rsplit_once(':')
                && columns.contains(own)
                && !columns.contains(&*format!("{own}_"))
                && !columns.contains(&*format!("{name}_"))
            {
                map.renamed.insert(name.into(), own.into());
                map.doubts
                    .push(format!("column {name:?} is taken for an export's copy of {own:?}"));
            } else if stem != name
                && columns.iter().any(|it| it.to_lowercase() == stem.to_lowercase())
            {
                map.doubts.push(format!(
                    "column {name:?} keeps that name; if an export made it of {stem:?}, the file has \
                     lost the {METADATA_KEY} metadata that said so"
                ));
            }
        }
        map
    }

    pub(crate) fn to_metadata(&self) -> KeyValue {
        let json = serde_json::to_string(&self.renamed).expect("its keys are strings");
        KeyValue::new(METADATA_KEY.into(), json)
    }

    /// What the user should know, if there was no metadata to go by.
    pub(crate) fn doubts(&self) -> impl Iterator<Item = &String> {
        self.doubts.iter()
    }

    /// The attribute that a column belongs to.
    pub(crate) fn of<'a>(&'a self, column: &'a str) -> &'a str {
        self.renamed.get(column).map_or(column, |attribute| attribute)
    }

    pub(crate) fn is_copy(&self, column: &str) -> bool {
        column.strip_prefix(self.of(column)).is_some_and(|rest| rest.starts_with(':'))
    }
}

pub(crate) fn metadata_value<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    metadata.key_value_metadata()?.iter().find(|pair| pair.key == key)?.value.as_deref()
}

/// A value as a column of text shows it.
pub(crate) fn as_text(value: ValueRef<'_>) -> Cow<'_, str> {
    match value {
        ValueRef::String(text) => text.into(),
        ValueRef::Integer(number) => number.to_string().into(),
        ValueRef::Float(number) => format!("{number:?}").into(),
        ValueRef::Boolean(truth) => truth.to_string().into(),
        ValueRef::Bytes(bytes) => hex::encode(bytes).into(),
    }
}

/// Whether an attribute's own column would have `shown` for this value of a copy.
pub(crate) fn is_shown_as(exact: &Value, shown: &Value) -> bool {
    match (exact.as_ref(), shown.as_ref()) {
        (ValueRef::Integer(exact), ValueRef::Float(shown)) => exact as f64 == shown,
        (exact, ValueRef::String(shown)) => as_text(exact) == shown,
        _ => exact == shown,
    }
}
