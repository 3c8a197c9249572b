//! `backup.json`, whose presence makes a backup complete.

use anyhow::{Context, Result, ensure};
use meridian_model::{Attributes, ClusterId, Date, LogId, Position};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::Location;
use crate::archive::FORMAT;

const FILE: &str = "backup.json";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackupSummary {
    pub cluster: ClusterId,
    pub log: Option<LogId>,
    /// Every shard has every write through here.
    pub position: Position,
    /// That includes every entry of this time or earlier.
    pub time: Option<Date>,
    pub shards: u16,
    /// For a restore that makes its own cluster.
    pub attributes: Attributes,
}

/// The checksum is of the summary's text, so that the summary can gain fields.
#[derive(Serialize, Deserialize)]
struct SummaryFile {
    format: u8,
    backup: Box<RawValue>,
    crc32c: u32,
}

fn checksum(format: u8, text: &RawValue) -> u32 {
    crc32c::crc32c_append(format.into(), text.get().as_bytes())
}

impl BackupSummary {
    /// `None` if no backup has been finished there.
    pub fn read(location: &Location) -> Result<Option<Self>> {
        let read = || location.read(FILE)?.map(|json| Self::parse(&json)).transpose();
        read().with_context(|| format!("cannot read {location}/{FILE}"))
    }

    fn parse(json: &[u8]) -> Result<Self> {
        let SummaryFile { format, backup, crc32c } = serde_json::from_slice(json)?;
        ensure!(checksum(format, &backup) == crc32c, "its checksum does not match");
        FORMAT.check(format)?;
        let summary: Self = serde_json::from_str(backup.get())?;
        ensure!(summary.shards > 0, "it lists no shard");
        Ok(summary)
    }

    pub fn write(&self, location: &Location) -> Result<()> {
        let (format, backup) = (FORMAT.version(), serde_json::value::to_raw_value(self)?);
        let file = SummaryFile { format, crc32c: checksum(format, &backup), backup };
        let written = location.write(FILE, serde_json::to_vec(&file)?);
        written.with_context(|| format!("cannot write {location}/{FILE}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_summary_of_version_7_is_read() {
        let json = concat!(
            r#"{"format":7,"backup":{"cluster":8114407557999605,"log":732710977,"#,
            r#""position":261066099597315,"time":1799426446870256,"shards":2,"attributes":"#,
            r#"{"indexed":["carrier","destination","status"],"text":["description"],"#,
            r#""transactional":["holder","slot","truck"]}},"crc32c":2631242091}"#
        );
        let summary = BackupSummary::parse(json.as_bytes()).unwrap();
        assert_eq!((summary.position, summary.shards), (Position(261066099597315), 2));
        assert_eq!(summary.attributes.text, ["description".into()].into());
    }
}
