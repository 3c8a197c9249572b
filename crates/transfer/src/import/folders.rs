//! The columns that a partitioned table keeps in its folders' names, as in `port=oslo/0.parquet`.

use std::path::{Component, Path};

use anyhow::{Context, Result};
use indexmap::IndexMap;
use percent_encoding::percent_decode;

/// What Hive, Spark, Arrow and DuckDB write for a null.
const NULLS: [&str; 3] = ["__HIVE_DEFAULT_PARTITION__", "NULL", ""];

/// Each name in the path as it was given, and its cell unless that is null.
pub(super) fn columns(file: &Path) -> Result<Vec<(String, Option<String>)>> {
    let mut folders = Vec::new();
    for part in file.parent().into_iter().flat_map(Path::components) {
        match part {
            Component::Normal(name) => folders.push(name),
            _ => drop(folders.pop()),
        }
    }
    let mut columns = IndexMap::new();
    for folder in folders {
        let bytes = folder.as_encoded_bytes();
        if let Some(at @ 1..) = bytes.iter().position(|byte| *byte == b'=') {
            let [name, cell] = [&bytes[..at], &bytes[at + 1..]].map(|part| {
                let text = percent_decode(part).decode_utf8().map(String::from);
                text.with_context(|| format!("the name of the folder {folder:?} is not UTF-8"))
            });
            columns.insert(name?, Some(cell?).filter(|cell| !NULLS.contains(&cell.as_str())));
        }
    }
    Ok(columns.into_iter().collect())
}
