//! `source.json`, which begins a backup, and `backup.json`, whose presence makes it complete.
//!
//! Release 0.2.0 could go on from another branch of the log, or from other shards, and the result can
//! have the very bytes of a sound backup. So **a folder that it has written to is never extended, and
//! is restored only on an operator's word.**

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use meridian_model::{Attributes, Caveats, ClusterId, Date, LogId, Position, RestoredHistory};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::Location;
use crate::MANIFEST;
use crate::archive::FORMAT;

const FILE: &str = "backup.json";
pub(super) const FORMAT_OF_EDITION_3: u8 = 8;
pub(super) const SOURCE_FILE: &str = "source.json";

/// What all the runs into one folder have in common.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupSource {
    pub cluster: ClusterId,
    pub log: Option<LogId>,
    pub shards: u16,
    /// That of the archive's set. A purge changes the history, so it needs a new folder.
    #[serde(default, skip_serializing_if = "Position::is_zero")]
    pub purged_through: Position,
}

impl BackupSource {
    /// Gives `location` to this source, before any shard is written there. It is an error if another has
    /// it. Returns the summary of the last run that finished.
    pub fn begin(self, location: &Location) -> Result<Option<BackupSummary>> {
        let last = BackupSummary::read(location)?;
        let owner = match &last {
            Some(last) if last.is_of_release_0_2_0(location)? => bail!(
                "{location} is not extended, since release 0.2.0 wrote to it, or it has lost its \
                 {SOURCE_FILE}: keep it, and use a new folder"
            ),
            Some(last) => last.source(),
            None => self.propose(location).with_context(|| location.to_string())?,
        };
        self.require(owner, location).map(|()| last)
    }

    /// Returns the source that came first.
    fn propose(self, location: &Location) -> Result<Self> {
        let first = location.update(SOURCE_FILE, |first| {
            if let Some(first) = first {
                return Ok(first);
            }
            for nth in 0..self.shards {
                ensure!(
                    location.shard(nth).read(MANIFEST)?.is_none(),
                    "it holds an unfinished backup, which may be of other shards: use a new folder"
                );
            }
            Ok(serde_json::to_vec(&self)?.into())
        })?;
        serde_json::from_slice(&first).context(SOURCE_FILE)
    }

    fn require(self, owner: Self, location: &Location) -> Result<()> {
        ensure!(
            owner.cluster != self.cluster || owner.purged_through >= self.purged_through,
            "{location} holds a backup from before the last purge, with the values that were erased: \
             use a new folder, and then delete that one"
        );
        ensure!(
            owner == self,
            "{location} holds a backup of another cluster, or of other shards: use a new folder"
        );
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackupSummary {
    pub cluster: ClusterId,
    pub log: Option<LogId>,
    /// Every shard has every write through here.
    pub position: Position,
    /// That includes every entry of this time or earlier.
    pub time: Option<Date>,
    pub shards: u16,
    /// See [`BackupSource::purged_through`].
    #[serde(default, skip_serializing_if = "Position::is_zero")]
    pub purged_through: Position,
    /// For a restore that makes its own cluster.
    pub attributes: Attributes,
    /// The cluster lost the write at this position, and release 0.2.0 went on adding to the backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mixed_after: Option<Position>,
    /// Every run sets this, but for one of release 0.2.0, which drops it.
    #[serde(default)]
    pub is_verified: bool,
    /// The run that wrote this had finished. Release 0.3.0 set `is_verified` as a run began, before it could
    /// have found what 0.2.0 had spoiled.
    #[serde(default)]
    pub is_settled: bool,
    /// Its cluster could make no erasure, and let anybody write the names that one has.
    #[serde(skip)]
    pub is_before_edition_3: bool,
    /// As of the last run. Release 0.2.0 kept none.
    #[serde(default)]
    pub caveats: Caveats,
    /// What its log began with. Releases through 0.4.0 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_from: Option<RestoredHistory>,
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
        let mut summary: Self = serde_json::from_str(backup.get())?;
        summary.is_before_edition_3 = format < FORMAT_OF_EDITION_3;
        summary.is_settled |= !summary.is_before_edition_3;
        ensure!(summary.shards > 0, "it lists no shard");
        Ok(summary)
    }

    pub fn source(&self) -> BackupSource {
        let Self { cluster, log, shards, purged_through, .. } = *self;
        BackupSource { cluster, log, shards, purged_through }
    }

    /// Release 0.2.0 wrote no `source.json`, and no later one adds that to a finished backup. Release
    /// 0.3.0 did set `is_verified` in such a folder, so that alone shows nothing.
    pub(super) fn is_of_release_0_2_0(&self, location: &Location) -> Result<bool> {
        let began = location.read(SOURCE_FILE)?.and_then(|json| serde_json::from_slice(&json).ok());
        Ok(!self.is_verified || began != Some(self.source()))
    }

    /// Never sets a backup back. Returns the summary that is there afterwards.
    pub fn write(&self, location: &Location) -> Result<Self> {
        let written = location.update(FILE, |json| {
            let Some(json) = json else { return self.encode() };
            let old = Self::parse(&json)?;
            self.source().require(old.source(), location)?;
            let mixed_after = old.mixed_after.into_iter().chain(self.mixed_after).min();
            let later = std::cmp::max_by_key(&old, self, |it| (it.position, it.time));
            Self { mixed_after, ..later.clone() }.encode()
        });
        Self::parse(&written.with_context(|| format!("cannot write {location}/{FILE}"))?)
    }

    fn encode(&self) -> Result<Bytes> {
        let (format, backup) = (FORMAT.version(), serde_json::value::to_raw_value(self)?);
        let file = SummaryFile { format, crc32c: checksum(format, &backup), backup };
        Ok(serde_json::to_vec(&file)?.into())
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
        assert!(!summary.is_settled);
    }

    #[test]
    fn its_caveats_are_read() {
        let json = r#"{"doubtful_times":[{"after":5,"before":9}],"restores":[4097]}"#;
        let caveats: Caveats = serde_json::from_str(json).unwrap();
        assert_eq!(serde_json::to_string(&caveats).unwrap(), json);
    }
}
