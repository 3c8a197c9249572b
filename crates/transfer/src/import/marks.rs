//! Gives a row's attributes their marks: from the column of `--as-of`, or from an export's own.

use std::collections::BTreeMap;

use meridian_model::{AsOf, Attributes, Changes, Mark, ValueRef};

use super::ImportOptions;
use super::source::{Row, RowResult, in_column};
use crate::attribute_map::MARKS_COLUMN;

/// Reads a whole number, or a time in RFC 3339.
pub fn parse_as_of(text: &str) -> Result<AsOf, String> {
    let as_of = text.parse().map_or_else(|_| AsOf::time(text.parse()?), AsOf::number);
    as_of.map_err(|error| error.message)
}

/// Splits a row into parts that each have one mark, or none.
pub(super) fn split(
    row: Row,
    options: &ImportOptions,
    attributes: &Attributes,
) -> RowResult<Vec<Row>> {
    let parts = match (&options.as_of, row.changes.get(MARKS_COLUMN).flatten()) {
        (None, None) => return Ok(vec![row]),
        (Some(column), None) => vec![as_of_column(&row.changes, column, attributes)?],
        (None, Some(marks)) => by_exported_marks(&row.changes, marks, options, attributes)?,
        (Some(_), Some(_)) => {
            return Err(in_column(MARKS_COLUMN, "with --as-of, leave it out with --ignore"));
        }
    };
    Ok(parts.into_iter().map(|changes| Row { entity: row.entity.clone(), changes }).collect())
}

/// A row with no time must not be written, since it would replace anything and clear the marks.
fn as_of_column(changes: &Changes, column: &str, attributes: &Attributes) -> RowResult<Changes> {
    let as_of = match changes.get(column).flatten() {
        Some(ValueRef::String(text)) => parse_as_of(text.trim()),
        Some(ValueRef::Integer(number)) if number > 0 => parse_as_of(&number.to_string()),
        Some(_) => Err("it must be a whole number above 0, or a time with a zone".into()),
        None => Err("the row's time or version is missing".into()),
    };
    let as_of = as_of.map_err(|why| in_column(column, why))?;
    let others = changes.iter().filter(|(name, _)| *name != column);
    if let Some((name, _)) = others.clone().find(|(name, _)| attributes.is_transactional(name)) {
        let why = "only a transaction may write it, and that would replace a newer value; with \
                   --as-of, leave it out with --ignore";
        return Err(in_column(name, why));
    }
    Ok(others.collect::<Changes>().with_as_of(as_of))
}

/// An attribute that has a mark and no value was removed. Those that need a transaction get parts of
/// their own, so that the others still yield to newer writes.
fn by_exported_marks(
    changes: &Changes,
    cell: ValueRef<'_>,
    options: &ImportOptions,
    attributes: &Attributes,
) -> RowResult<Vec<Changes>> {
    let text = if let ValueRef::String(text) = cell { text } else { "" };
    let marks: BTreeMap<String, Mark> = serde_json::from_str(text)
        .map_err(|why| in_column(MARKS_COLUMN, format!("it is not an object of marks: {why}")))?;
    let kept = marks.keys().filter(|name| !options.ignored.contains(name));
    let mut values = BTreeMap::from_iter(kept.map(|name| (name.as_str(), None)));
    values.extend(changes.iter().filter(|(name, _)| *name != MARKS_COLUMN));
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    for (name, value) in values {
        let mark = marks.get(name).map(|mark| (!attributes.is_transactional(name), *mark));
        parts.entry(mark).or_default().push((name, value));
    }
    let part = |(mark, values): (Option<(bool, Mark)>, Vec<_>)| {
        Changes::from_iter(values).with_as_of(mark.map(|(_, mark)| AsOf { mark, is_time: false }))
    };
    Ok(parts.into_iter().map(part).collect())
}
