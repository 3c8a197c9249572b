//! JSON Lines: one object on each line. A value keeps its JSON type, and a nested one stays JSON text.

use std::fmt;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Result, bail};
use meridian_model::api::excerpt;
use meridian_model::{Name, Value};
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::error::Category;
use serde_json::value::RawValue;

use super::ImportOptions;
use super::source::{ColumnUse, ROW_BYTES, Row, RowResult, RowVisitor, in_column, utf8};

/// Counts the rows. If none has a key, the fault is the whole file's.
pub(super) fn survey(
    path: &Path,
    options: &ImportOptions,
    count: &mut dyn FnMut(u64),
) -> Result<()> {
    let (mut has_key, mut first_fault) = (false, None);
    for_each_line(path, options, |number, line| {
        count(1);
        if !has_key {
            let fault = match line.and_then(members) {
                Ok(members) => {
                    let names = Vec::from_iter(members.into_iter().map(|(name, _)| name));
                    has_key = names.iter().any(|name| *name == options.key);
                    options.no_key_among(&names)
                }
                Err(why) => format!(
                    "JSON Lines has one whole object on each line, but see line {number}: {why}"
                ),
            };
            first_fault.get_or_insert(fault);
        }
        Ok(())
    })?;
    match first_fault {
        Some(fault) if !has_key => bail!(fault),
        _ => Ok(()),
    }
}

pub(super) fn read(path: &Path, options: &ImportOptions, visit: RowVisitor<'_>) -> Result<()> {
    for_each_line(path, options, |number, line| visit(number, line.and_then(|it| row(it, options))))
}

fn for_each_line(
    path: &Path,
    options: &ImportOptions,
    mut visit: impl FnMut(u64, RowResult<&str>) -> Result<()>,
) -> Result<()> {
    let (mut text, mut line) = (BufReader::new(options.open_text(path)?), Vec::new());
    for number in 1.. {
        line.clear();
        if text.by_ref().take(ROW_BYTES as u64).read_until(b'\n', &mut line)? == 0 {
            break;
        } else if line.len() == ROW_BYTES && !line.ends_with(b"\n") {
            text.skip_until(b'\n')?;
            visit(number, Err(format!("it is over {} MiB", ROW_BYTES >> 20)))?;
        } else if !line.trim_ascii().is_empty() {
            visit(number, utf8(line.trim_ascii_end()))?;
        }
    }
    Ok(())
}

fn row(line: &str, options: &ImportOptions) -> RowResult {
    let (mut key, mut values) = (None, Vec::new());
    for (name, json) in members(line)? {
        let value = || value(json.get()).map_err(|why| in_column(&name, why));
        match options.use_of(&name) {
            ColumnUse::Key if key.is_some() => return Err(in_column(&name, "it comes twice")),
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
        _ if json.contains(['.', 'e', 'E']) => Value::Float(json.parse().map_err(|_| too_large())?),
        _ => Value::Integer(json.parse().map_err(|_| too_large())?),
    }))
}

fn members(line: &str) -> RowResult<Vec<(Name, &RawValue)>> {
    serde_json::from_str(line).map(|Members(all)| all).map_err(|error| match error.classify() {
        Category::Data => "it is not a JSON object".into(),
        Category::Eof => "its JSON is cut short".into(),
        Category::Syntax | Category::Io => {
            format!("its JSON is malformed at byte {}", error.column())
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
