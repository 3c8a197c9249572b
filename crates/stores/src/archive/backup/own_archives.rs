//! Reads copies of nodes' own archives as if they were a backup, when nothing else has their history.
//!
//! They are laid out as [those from before the first release](super::unreleased) are. Nothing in them says how
//! many shards their set had, or which of the log's times were in doubt, so an operator must vouch for them.

use anyhow::{Context, Result, ensure};
use meridian_model::Buckets;

use super::shard::on_newest;
use super::{Backup, BackupSummary, Location, SavedShard};
use crate::MANIFEST;

const DOUBT: &str = "these are nodes' own archives, and no backup. Make one with `meridian backup` if you \
                     can. Otherwise see \"Restoring from nodes' archives\" in \
                     docs/operations/backups.md, and give --vouch";

pub(super) fn folder_of(location: &Location, nth: u16) -> Location {
    location.join(&format!("archive-{nth}"))
}

/// `summary` has what the cluster's file says. The backup ends where the slowest shard had saved.
pub(super) fn open(location: &Location, mut summary: BackupSummary) -> Result<Backup> {
    let (count, mut marks) = (summary.shards, Vec::new());
    ensure!(
        folder_of(location, count).read(MANIFEST)?.is_none(),
        "{location} has more shards than the {count} that its cluster.toml gives"
    );
    for folder in (0..count).map(|nth| folder_of(location, nth)) {
        ensure!(folder.read(MANIFEST)?.is_some(), "{folder} has no {MANIFEST}");
        let mark = on_newest(&folder, |it| Ok(it.mark)).with_context(|| folder.to_string())?;
        ensure!(
            !mark.position.is_zero() && mark.destination().is_none(),
            "{folder} has been emptied, or was still being filled: take another copy of that shard"
        );
        marks.push(mark);
    }
    let slowest = marks.iter().min_by_key(|it| it.position).expect("a set has shards");
    (summary.position, summary.log) = (slowest.position, slowest.hash.log);
    let open = |nth| {
        let folder = folder_of(location, nth);
        SavedShard::open(&folder, Buckets::part(nth, count), &summary).context(folder.to_string())
    };
    let shards = (0..count).map(open).collect::<Result<_>>()?;
    Backup::of_shards(location, summary, shards, Some(DOUBT))
}
