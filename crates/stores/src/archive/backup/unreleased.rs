//! Reads the archives of a cluster from before the first release as if they were a backup.
//!
//! ```text
//! cluster.toml    that cluster's file
//! archive-N/      any one copy of each shard
//! ```
//!
//! Their objects have today's schema. Their manifests and directories do not, so no node opens them.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use meridian_model::{Attributes, Buckets, ClusterId, Key, Name, Position, codec};
use serde::{Deserialize, Serialize};

use super::own_archives::{self, folder_of};
use super::summary::FORMAT_OF_EDITION_3;
use super::{Backup, BackupSummary, Location, SavedShard};
use crate::MANIFEST;
use crate::archive::file::FileRef;
use crate::archive::object::ObjectMeta;
use crate::archive::postings::RunHeader;

const FORMATS: RangeInclusive<u8> = 3..=4;
const CLUSTER_FILE: &str = "cluster.toml";

#[derive(Deserialize)]
struct OldClusterFile {
    id: ClusterId,
    shards: OldShardCounts,
    #[serde(default)]
    attributes: Attributes,
}

#[derive(Deserialize)]
struct OldShardCounts {
    archive: std::num::NonZeroU16,
}

#[derive(Deserialize)]
struct AnyManifest {
    format: u8,
}

/// Every field is here, since the checksum covers them all.
#[derive(Serialize, Deserialize)]
struct OldManifest {
    format: u8,
    saved: OldWatermark,
    log_time: u64,
    pages: Vec<FileRef>,
    objects: Vec<OldObject>,
    index: Vec<RunHeader>,
    attributes: Vec<Name>,
    checksum: u32,
}

#[derive(Serialize, Deserialize)]
struct OldWatermark {
    fold: u64,
    position: Position,
}

#[derive(Deserialize)]
struct OldPage {
    objects: Vec<OldObject>,
}

#[derive(Serialize, Deserialize)]
struct OldObject {
    file: FileRef,
    first_entity: Key,
    first_position: Position,
    last_position: Position,
    rows: u64,
    groups: Range<u64>,
    directory: Range<u64>,
    directory_hash: u32,
    source: u64,
}

/// `None` if there is no cluster file.
pub(super) fn open(location: &Location) -> Result<Option<Backup>> {
    let Some(text) = location.read(CLUSTER_FILE)? else { return Ok(None) };
    let OldClusterFile { id: cluster, shards, attributes } =
        toml::from_slice(&text).with_context(|| format!("{location}/{CLUSTER_FILE}"))?;
    let count = shards.archive.get();
    let first = folder_of(location, 0);
    let json = first.read(MANIFEST)?.with_context(|| format!("{first} has no {MANIFEST}"))?;
    let AnyManifest { format } = serde_json::from_slice(&json).context(MANIFEST)?;
    let summary = BackupSummary {
        purged_through: Position::ZERO,
        cluster,
        log: None,
        position: Position::ZERO,
        time: None,
        shards: count,
        attributes,
        mixed_after: None,
        is_verified: true,
        is_settled: true,
        is_before_edition_3: format < FORMAT_OF_EDITION_3,
        restored_from: None,
        caveats: Default::default(),
    };
    if format > *FORMATS.end() {
        return own_archives::open(location, summary).map(Some);
    }
    let open = |nth| {
        let location = folder_of(location, nth);
        open_shard(&location, Buckets::part(nth, count)).with_context(|| location.to_string())
    };
    let shards: Vec<_> = (0..count).map(open).collect::<Result<_>>()?;
    let position = shards[0].end;
    // Those builds did not save as they stopped, and the least position would quietly drop writes.
    ensure!(
        shards.iter().all(|shard| shard.end == position),
        "the archives in {location} end at different positions: run their cluster for a minute with \
         no writes, stop it, and copy them again"
    );
    let summary = BackupSummary { position, ..summary };
    Ok(Some(Backup { summary, doubt: None, left_out: Vec::new(), shards }))
}

fn open_shard(location: &Location, buckets: Buckets) -> Result<SavedShard> {
    let json = location.read(MANIFEST)?.with_context(|| format!("it has no {MANIFEST}"))?;
    let mut manifest: OldManifest = serde_json::from_slice(&json).context(MANIFEST)?;
    ensure!(FORMATS.contains(&manifest.format), "it is of version {}", manifest.format);
    let claimed = std::mem::take(&mut manifest.checksum);
    let is_intact = crc32c::crc32c(&codec::encode(&manifest)) == claimed;
    ensure!(is_intact, "{MANIFEST}: its checksum does not match");
    let (blobs, mut objects) = (location.reader(), Vec::new());
    for file in &manifest.pages {
        let page = file.read_next(&*blobs, &mut FileRef::default(), usize::MAX)?;
        objects.extend(serde_json::from_slice::<OldPage>(&page)?.objects);
    }
    let convert = |OldObject { file, first_position, last_position, .. }| {
        Arc::new(ObjectMeta { file, first_position, last_position, ..ObjectMeta::default() })
    };
    Ok(SavedShard {
        location: location.clone(),
        blobs,
        buckets,
        start: Position::ZERO,
        end: manifest.saved.position,
        objects: objects.into_iter().chain(manifest.objects).map(convert).collect(),
        dates: Default::default(),
        is_readable_in_place: false,
        may_have_ledger: false,
        may_have_markers: false,
    })
}
