//! How an export's columns stand for attributes.
//!
//! An attribute's own column shows all of its values, in one type. A copy, `NAME:TYPE`, has those of
//! another type unchanged, and counts only where the two still agree. A note in the Parquet metadata
//! says which attribute a column belongs to, where that is not the column's name.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use meridian_model::{Name, Value, ValueRef};
use parquet::file::metadata::{FileMetaData, KeyValue};

pub(crate) const KEY_COLUMN: &str = "entity";
/// Each of its cells is a JSON object, with the mark of each of the entity's attributes that has one.
pub(crate) const MARKS_COLUMN: &str = "meridian:marks";
/// Each of its cells is a JSON array, with the names of those among them that have been removed.
pub(crate) const REMOVED_COLUMN: &str = "meridian:removed";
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
        let has_key = columns.contains(KEY_COLUMN);
        for &name in &columns {
            let stem = name.trim_end_matches('_');
            if let Some((own, "integer" | "float" | "boolean" | "bytes")) = name.rsplit_once(':') {
                let has_rival = [own, name].iter().any(|it| columns.contains(&*format!("{it}_")));
                // A copy whose own column is gone is still a copy, and so is refused.
                if has_key && !(has_rival && columns.contains(own)) {
                    map.renamed.insert(name.into(), own.into());
                    map.doubts
                        .push(format!("column {name:?} is taken for an export's copy of {own:?}"));
                } else {
                    map.doubts.push(format!(
                        "column {name:?} keeps that name; if it is an export's copy of {own:?}, \
                         leave it out with --ignore"
                    ));
                }
            } else if has_key
                && stem != name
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

/// Fails for an export that was saved as text, where a copy's values have lost their type.
pub(crate) fn check_has_no_copies(columns: &[String], ignored: &[String]) -> Result<()> {
    let copies = AttributeMap::from_names(columns.iter().map(String::as_str).collect()).renamed;
    let mut used = copies.iter().filter(|(copy, _)| !ignored.contains(copy));
    if let Some((copy, own)) = used.find(|(_, own)| columns.iter().any(|it| it == own.as_str())) {
        bail!(
            "column {copy:?} seems to be an export's copy of {own:?}, which only Parquet can merge \
             back; save it as Parquet, or leave that column out with --ignore, or rename it"
        );
    }
    Ok(())
}

/// Whether `export` wrote this very file. A tool that partitions one may keep its metadata.
pub(crate) fn is_export(metadata: &FileMetaData) -> bool {
    // Exports with no checksum have the library's name.
    let writers = [crate::checksum::WRITER, "parquet-rs"];
    metadata.created_by().is_some_and(|name| writers.iter().any(|it| name.starts_with(it)))
        && metadata_value(metadata, METADATA_KEY).is_some()
        && metadata_value(metadata, "ARROW:schema").is_none()
}

/// A copy's value in its first type. pandas makes floats of a column of integers that has nulls.
pub(crate) fn as_exported(copy: &str, value: Value) -> Value {
    match value.as_ref() {
        ValueRef::Float(number)
            if copy.trim_end_matches('_').ends_with(":integer")
                && number.fract() == 0.0
                && crate::fits_float(number as i64) =>
        {
            (number as i64).into()
        }
        _ => value,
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
