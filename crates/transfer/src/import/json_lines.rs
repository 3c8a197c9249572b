//! JSON Lines: one object on each line. A value keeps its JSON type, and a nested one stays JSON text.

use std::fmt;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Result, bail};
use itertools::Itertools;
use meridian_model::api::excerpt;
use meridian_model::{Name, Value};
use serde::de::{Deserialize, Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::error::Category;
use serde_json::value::RawValue;

use super::ImportOptions;
use super::source::{
    ColumnUse, NOT_A_KEY, ROW_BYTES, Row, RowResult, RowVisitor, Survey, in_column,
};
use super::text::{TextFile, utf8, without_mark};

/// Counts the rows. If none has a key, the fault is the whole file's. Gives the names in the first
/// row that has one, and those of `sought` that any row has.
pub(super) fn survey(
    path: &Path,
    mut sought: Vec<&String>,
    survey: &mut Survey<'_>,
) -> Result<Vec<String>> {
    let options = survey.options;
    let (mut columns, mut has_key, mut first_fault) = (Vec::new(), false, None);
    for_each_line(path, options, |number, line| {
        survey.count_row();
        if has_key && sought.is_empty() {
            return Ok(());
        }
        let misshapen = |why: &str| {
            format!("JSON Lines has one whole object on each line, but see line {number}: {why}")
        };
        if !has_key && first_fault.is_none() && line.as_deref().is_ok_and(opens_a_document) {
            bail!(misshapen("its JSON is cut short; `jq -c '.[]'` makes lines of an array"));
        }
        let fault = match line.and_then(members) {
            Ok(members) => {
                let names = Vec::from_iter(members.iter().map(|(name, _)| name.to_string()));
                columns.extend(sought.extract_if(.., |name| names.contains(name)).cloned());
                match members.iter().find(|(name, _)| *name == options.key) {
                    None => options.no_key_among(&names),
                    Some((name, json)) if is_nested(json) => misshapen(&in_column(name, NOT_A_KEY)),
                    Some(_) => {
                        if !std::mem::replace(&mut has_key, true) {
                            columns.extend(names);
                        }
                        return Ok(());
                    }
                }
            }
            Err(why) => misshapen(&why),
        };
        first_fault.get_or_insert(fault);
        Ok(())
    })?;
    match first_fault {
        _ if has_key => {}
        Some(fault) => bail!(fault),
        None => survey.note(format!("{} is empty", path.display())),
    }
    Ok(columns)
}

/// Whether it starts an array or an object that is spread over lines, some of which may look like rows.
fn opens_a_document(line: &str) -> bool {
    (line.contains('[') || line.ends_with(['{', ':']))
        && serde_json::from_str::<IgnoredAny>(line).is_err_and(|error| error.is_eof())
}

fn is_nested(json: &RawValue) -> bool {
    json.get().starts_with(['[', '{'])
}

pub(super) fn read(path: &Path, options: &ImportOptions, visit: RowVisitor<'_>) -> Result<()> {
    for_each_line(path, options, |number, line| visit(number, line.and_then(|it| row(it, options))))
}

fn for_each_line(
    path: &Path,
    options: &ImportOptions,
    mut visit: impl FnMut(u64, RowResult<&str>) -> Result<()>,
) -> Result<()> {
    let (mut text, mut line) =
        (BufReader::new(TextFile::open(path, options.encoding)?), Vec::new());
    for number in 1.. {
        line.clear();
        if text.by_ref().take(ROW_BYTES as u64).read_until(b'\n', &mut line)? == 0 {
            break;
        } else if line.len() == ROW_BYTES && !line.ends_with(b"\n") {
            text.skip_until(b'\n')?;
            visit(number, Err(format!("it is over {} MiB", ROW_BYTES >> 20)))?;
        } else if !line.trim_ascii().is_empty() {
            visit(number, utf8(without_mark(line.trim_ascii_end())))?;
        }
    }
    Ok(())
}

fn row(line: &str, options: &ImportOptions) -> RowResult {
    let (mut key, mut values) = (None, Vec::new());
    let members = members(line)?;
    let used = members.iter().map(|it| &it.0).filter(|it| options.use_of(it) != ColumnUse::Ignored);
    if let Some(name) = used.duplicates().next() {
        return Err(in_column(name, "it comes twice"));
    }
    for (name, json) in members {
        let value = || value(json.get()).map_err(|why| in_column(&name, why));
        match options.use_of(&name) {
            ColumnUse::Key if is_nested(json) => return Err(in_column(&name, NOT_A_KEY)),
            ColumnUse::Key => key = value()?,
            ColumnUse::Attribute(attribute) => values.extend(value()?.map(|it| (attribute, it))),
            ColumnUse::Ignored => {}
        }
    }
    let changes = values.iter().map(|(name, value)| (name, Some(value.as_ref()))).collect();
    Ok(Row { entity: options.entity(key.as_ref().map(Value::as_ref))?, changes })
}

/// `json` is one well-formed value.
fn value(json: &str) -> RowResult<Option<Value>> {
    let too_large = || format!("{} does not fit in 64 bits; quote it", excerpt(json));
    Ok(Some(match json.as_bytes()[0] {
        b'n' => return Ok(None),
        b't' | b'f' => Value::Boolean(json == "true"),
        b'"' => Value::String(serde_json::from_str(json).or(Err("it has half a surrogate pair"))?),
        b'[' | b'{' => Value::String(json.into()),
        _ if json.contains(['.', 'e', 'E']) => {
            Value::Float(json.parse().ok().filter(|it: &f64| it.is_finite()).ok_or_else(too_large)?)
        }
        _ => Value::Integer(json.parse().map_err(|_| too_large())?),
    }))
}

fn members(line: &str) -> RowResult<Vec<(Name, &RawValue)>> {
    serde_json::from_str(line).map(|Members(all)| all).map_err(|error| match error.classify() {
        Category::Data => "it is not a JSON object".into(),
        Category::Eof => "its JSON is cut short".into(),
        Category::Syntax | Category::Io => {
            let (before, rest) = line.as_bytes().split_at(error.column().saturating_sub(1));
            let cause = if rest.starts_with(b"NaN") || rest.starts_with(b"Infinity") {
                ": JSON has no NaN or Infinity, so write null"
            } else if before.ends_with(b"\r") {
                ": a line must end with LF or CR LF, and not with CR alone"
            } else {
                ""
            };
            format!("its JSON is malformed at byte {}{cause}", error.column())
        }
    })
}

/// An object's members in order. A map would silently drop one of two with the same name.
struct Members<'a>(Vec<(Name, &'a RawValue)>);

impl<'de> Deserialize<'de> for Members<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Members<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
