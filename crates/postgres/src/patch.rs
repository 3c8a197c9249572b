//! Folds many writes into one change to each row, spelt as PostgreSQL can hold it.

use std::collections::BTreeMap;

use meridian_api::json;
use meridian_model::query::EntityState;
use meridian_model::{Entry, Key, ValueRef};
use serde::Serialize;

#[derive(Debug, Default, Serialize)]
pub(crate) struct Patches(BTreeMap<String, Patch>);

#[derive(Debug, Default, Serialize)]
struct Patch {
    /// Whatever the row held is dropped first.
    whole: bool,
    /// `null` removes an attribute.
    changes: BTreeMap<String, serde_json::Value>,
}

impl Patches {
    pub(crate) fn of_entries(entries: &[Entry]) -> Self {
        let mut patches = Self::default();
        for write in entries.iter().flat_map(|entry| &entry.writes) {
            patches.add(&write.entity, write.removed, write.changes.iter());
        }
        patches
    }

    pub(crate) fn of_page(entities: &[(Key, EntityState)]) -> Self {
        let mut patches = Self::default();
        for (key, state) in entities {
            let cells = state.cells.iter();
            let cells = cells.map(|it| (&*it.attribute, it.value.as_ref().map(|v| v.as_ref())));
            patches.add(key, true, cells);
        }
        patches
    }

    pub(crate) fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a patch is plain JSON")
    }

    fn add<'a>(
        &mut self,
        key: &str,
        whole: bool,
        changes: impl Iterator<Item = (&'a str, Option<ValueRef<'a>>)>,
    ) {
        let patch = self.0.entry(escape(key)).or_default();
        if whole {
            *patch = Patch { whole, changes: BTreeMap::new() };
        }
        patch.changes.extend(changes.map(|(name, value)| match value {
            Some(ValueRef::String(text)) => (escape(name), escape(text).into()),
            other => (escape(name), json::value(other)),
        }));
    }
}

/// PostgreSQL's text cannot hold a zero byte, and one such write would stop the replica for good.
/// Different texts stay different.
pub(crate) fn escape(text: &str) -> String {
    if text.contains(['\0', '␀']) {
        text.replace('␀', "␀␀").replace('\0', "␀0")
    } else {
        text.to_owned()
    }
}
