//! The note in an export's Parquet metadata that says which attribute a column belongs to, where
//! that is not the column's name. Of several columns for one attribute, the last with a value counts.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use meridian_model::Name;
use parquet::file::metadata::{FileMetaData, KeyValue};

const METADATA_KEY: &str = "meridian.attributes";

#[derive(Default)]
pub(crate) struct AttributeMap(pub(crate) BTreeMap<String, Name>);

impl AttributeMap {
    pub(crate) fn read(metadata: &FileMetaData) -> Result<Self> {
        let mut pairs = metadata.key_value_metadata().into_iter().flatten();
        let json = pairs.find(|pair| pair.key == METADATA_KEY).and_then(|it| it.value.as_deref());
        let map = serde_json::from_str(json.unwrap_or("{}"));
        map.map(Self).with_context(|| format!("its {METADATA_KEY} metadata is malformed"))
    }

    pub(crate) fn to_metadata(&self) -> KeyValue {
        let json = serde_json::to_string(&self.0).expect("its keys are strings");
        KeyValue::new(METADATA_KEY.into(), json)
    }
}
