//! Gives a row's attributes their marks: from the column of `--as-of`, or from an export's own.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{AsOf, Attributes, Changes, Date, Mark, Name, ValueRef};
use serde::de::DeserializeOwned;

use super::ImportOptions;
use super::source::{Row, RowResult, Source, in_column};
use crate::attribute_map::{MARKS_COLUMN, REMOVED_COLUMN};

/// The first second of 2001. A count of seconds, milliseconds or microseconds that is this late, and
/// has no more digits, is more likely to be a time than a version.
const RECENT_SECONDS: u64 = 1_000_000_000;

/// What the numbers in the column of `--as-of` count.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum AsOfUnit {
    Seconds,
    Milliseconds,
    /// They are marks as they stand.
    None,
}

/// Reads a whole number, or a time in RFC 3339.
pub fn parse_as_of(text: &str) -> Result<AsOf, String> {
    let as_of = text.parse().map_or_else(|_| AsOf::time(text.parse()?), AsOf::number);
    as_of.map_err(|error| error.message)
}

pub(super) struct Marker<'a> {
    options: &'a ImportOptions,
    attributes: Attributes,
    /// Whether the column of `--as-of` has times or versions, once a row has shown that.
    has_times: Option<bool>,
}

impl<'a> Marker<'a> {
    pub(super) fn new(options: &'a ImportOptions, attributes: Attributes) -> Self {
        Self { options, attributes, has_times: None }
    }

    /// Splits a row into parts that each have one mark, or none.
    pub(super) fn split(&mut self, row: Row, source: &Source) -> RowResult<Vec<Row>> {
        let is_ours = |name: &str| [MARKS_COLUMN, REMOVED_COLUMN].contains(&name);
        if self.options.as_of.is_none() && !row.changes.iter().any(|(name, _)| is_ours(name)) {
            return Ok(vec![row]);
        }
        let values = Changes::from_iter(row.changes.iter().filter(|(name, _)| !is_ours(name)));
        let has_removals = row.changes.get(REMOVED_COLUMN).flatten().is_some();
        let ignores_marks = self.options.ignored.iter().any(|it| it == MARKS_COLUMN);
        let parts = match (&self.options.as_of, json_in(&row, MARKS_COLUMN)?) {
            (_, None) if has_removals && !ignores_marks => {
                let why = "an export has it only beside marks; rename it, or pass it to --ignore";
                return Err(in_column(REMOVED_COLUMN, why));
            }
            (None, None) => vec![values],
            (Some(column), None) => vec![self.by_column(&values, column)?],
            (None, Some(marks)) => {
                let removed: Vec<Name> = json_in(&row, REMOVED_COLUMN)?.unwrap_or_default();
                self.by_exported_marks(&values, (marks, removed.into_iter().collect()), source)?
            }
            (Some(_), Some(_)) => {
                return Err(in_column(MARKS_COLUMN, "with --as-of, leave it out with --ignore"));
            }
        };
        Ok(parts.into_iter().map(|changes| Row { entity: row.entity.clone(), changes }).collect())
    }

    /// A row with no time must not be written, since it would replace anything and clear the marks.
    fn by_column(&mut self, changes: &Changes, column: &str) -> RowResult<Changes> {
        let as_of = match changes.get(column).flatten() {
            Some(ValueRef::String(text)) => parse_as_of(text.trim()),
            Some(ValueRef::Integer(number)) if number > 0 => parse_as_of(&number.to_string()),
            Some(_) => Err("it must be a whole number above 0, or a time with a zone".into()),
            None => Err("the row's time or version is missing".into()),
        };
        let as_of = as_of.and_then(|it| self.scaled(it)).map_err(|why| in_column(column, why))?;
        let others = changes.iter().filter(|(name, _)| *name != column);
        if let Some((name, _)) = others.clone().find(|it| self.attributes.is_transactional(it.0)) {
            let why = "only a transaction may write it, and that would replace a newer value; with \
                       --as-of, leave it out with --ignore";
            return Err(in_column(name, why));
        }
        Ok(others.collect::<Changes>().with_as_of(as_of))
    }

    /// A time counts as its microseconds. So a number in any other unit would lose to every time.
    fn scaled(&mut self, as_of: AsOf) -> RowResult<AsOf> {
        let number = as_of.mark.get();
        let micros = match self.options.as_of_unit {
            Some(AsOfUnit::Seconds) if !as_of.is_time => number.saturating_mul(1_000_000),
            Some(AsOfUnit::Milliseconds) if !as_of.is_time => number.saturating_mul(1_000),
            Some(_) => return Ok(as_of),
            None => return self.check_scale(as_of).map(|()| as_of),
        };
        AsOf::time(Date::from_micros(micros)).map_err(|error| error.message)
    }

    fn check_scale(&mut self, as_of: AsOf) -> RowResult<()> {
        let number = as_of.mark.get();
        let counts = |per_second: u64| (1..10).contains(&(number / per_second / RECENT_SECONDS));
        for (unit, per_second) in [("seconds", 1), ("milliseconds", 1_000)] {
            if !as_of.is_time && counts(per_second) {
                return Err(format!(
                    "{number} may be {unit} since 1970, which would lose to every time; pass \
                     --as-of-unit {unit}, or --as-of-unit none to keep the number as it is"
                ));
            }
        }
        let is_time = as_of.is_time || counts(1_000_000);
        if *self.has_times.get_or_insert(is_time) != is_time {
            return Err("it has both times and versions; see --as-of-unit".into());
        }
        Ok(())
    }

    /// Attributes that need a transaction get parts of their own, so that the others still yield to
    /// newer writes.
    fn by_exported_marks(
        &self,
        values: &Changes,
        (marks, removed): (BTreeMap<Name, Mark>, BTreeSet<Name>),
        source: &Source,
    ) -> RowResult<Vec<Changes>> {
        let mut values = BTreeMap::from_iter(values.iter());
        for name in marks.keys().filter(|name| !source.left_out.contains(name)) {
            // A tool may have dropped the column, or taken an empty text for no value.
            if !(values.contains_key(&**name) || removed.contains(name) || source.is_export) {
                let why = format!(
                    "it has a mark but no value, and {REMOVED_COLUMN:?} does not name it; to leave \
                     it as it is, pass it to --ignore"
                );
                return Err(in_column(name, why));
            }
            values.entry(name).or_default();
        }
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for (name, value) in values {
            let mark = marks.get(name).map(|it| (!self.attributes.is_transactional(name), *it));
            parts.entry(mark).or_default().push((name, value));
        }
        let part = |(mark, values): (Option<(bool, Mark)>, Vec<_>)| {
            let as_of = mark.map(|(_, mark)| AsOf { mark, is_time: false });
            Changes::from_iter(values).with_as_of(as_of)
        };
        Ok(parts.into_iter().map(part).collect())
    }
}

/// The attributes that a row's exported marks name.
pub(super) fn marked_names(row: &Row) -> impl Iterator<Item = Name> + use<> {
    let marks = json_in::<BTreeMap<Name, Mark>>(row, MARKS_COLUMN);
    marks.ok().flatten().unwrap_or_default().into_keys()
}

fn json_in<T: DeserializeOwned>(row: &Row, column: &str) -> RowResult<Option<T>> {
    let parse = |cell| {
        let text = if let ValueRef::String(text) = cell { text } else { "" };
        serde_json::from_str(text)
            .map_err(|why| in_column(column, format!("it is not as an export has it: {why}")))
    };
    row.changes.get(column).flatten().map(parse).transpose()
}
