//! A backup: one more copy of each shard of the archive, kept outside the cluster.
//!
//! ```text
//! source.json     which log this is, and how many shards it has
//! shard-N/        an archive, which each run extends as a lagging sibling would be
//! backup.json     the same, and the position that every shard has reached
//! ```
//!
//! They are written in that order, and a shard only ever gains writes. So an interrupted run leaves
//! the last complete backup intact, and the next goes on from the last whole object.

mod erasures;
mod gaps;
mod ids;
mod location;
mod own_archives;
mod regroup;
mod shard;
mod summary;
#[cfg(test)]
mod tests;
mod unreleased;
mod writer;

use anyhow::{Context, Result, bail, ensure};
pub use location::Location;
use meridian_model::{Buckets, Date, Key, Lineage, Position, RestoredHistory, Timeline};
use shard::SavedShard;
pub use summary::{BackupSource, BackupSummary};
pub use writer::{Continuation, Landmark, ShardWriter};

use super::date_index::DateMark;

const UNVERIFIED: &str = "the backup is unverified: release 0.2.0 may have written to it, or it has lost its \
             source.json. Back up again, or restore it with --vouch. That is safe unless 0.2.0 wrote \
             to it, and its cluster had a retention and ran `reshard --archive`: see \"Backups of \
             release 0.2.0\" in docs/operations/backups.md";

/// A complete backup, opened for reading. All of its files are there, with the right sizes.
pub struct Backup {
    pub summary: BackupSummary,
    /// Why it is restored only once an operator has [vouched](Self::vouch) for it.
    doubt: Option<&'static str>,
    /// See [`Self::leave_out`].
    left_out: Vec<Key>,
    shards: Vec<SavedShard>,
}

impl Backup {
    pub fn open(location: &Location) -> Result<Self> {
        let Some(summary) = BackupSummary::read(location)? else {
            let absent = || format!("{location} holds no finished backup: it has no backup.json");
            return unreleased::open(location)?.with_context(absent);
        };
        Self::with_summary(location, summary)
    }

    /// Makes the shards at `location` a finished backup, if they open as one. Returns its summary,
    /// which is a later run's if that has finished first.
    pub fn finish(location: &Location, summary: BackupSummary) -> Result<BackupSummary> {
        Self::with_summary(location, summary)?.summary.write(location)
    }

    /// Whether any object with writes through this position has a write with a mark.
    pub fn has_marks(&self, through: Position) -> bool {
        let mut objects = self.shards.iter().flat_map(|shard| &shard.objects);
        objects.any(|object| object.first_position <= through && object.greatest_mark.is_some())
    }

    /// Takes an operator's word that it is sound.
    pub fn vouch(&mut self) {
        self.doubt = None;
    }

    fn open_shards(location: &Location, summary: &BackupSummary) -> Result<Vec<SavedShard>> {
        let open = |nth| {
            let location = location.shard(nth);
            let shard = SavedShard::open(&location, Buckets::part(nth, summary.shards), summary);
            shard.with_context(|| location.to_string())
        };
        (0..summary.shards).map(open).collect()
    }

    fn with_summary(location: &Location, summary: BackupSummary) -> Result<Self> {
        let shards = Self::open_shards(location, &summary)?;
        let needs_vouch = summary.is_of_release_0_2_0(location)? || !summary.is_settled;
        Self::of_shards(location, summary, shards, needs_vouch.then_some(UNVERIFIED))
    }

    fn of_shards(
        location: &Location,
        summary: BackupSummary,
        shards: Vec<SavedShard>,
        doubt: Option<&'static str>,
    ) -> Result<Self> {
        let mut backup = Self { doubt, left_out: Vec::new(), summary, shards };
        let (start, position) = (backup.start(), backup.summary.position);
        ensure!(
            start <= position,
            "{location} restores no position, since one shard ends at {position} and another starts \
             at {start}: back up again"
        );
        // The next fold may have the same date as the last.
        let dated = backup.date_of(position)?.and_then(|it| it.as_micros().checked_sub(1));
        backup.summary.time = backup.summary.time.max(dated.map(Date::from_micros));
        Ok(backup)
    }

    pub fn lineage(&self) -> Lineage {
        let BackupSummary { cluster, log, position, restored_from, .. } = self.summary;
        Lineage { log: RestoredHistory::of(cluster, log, position), restored_from }
    }

    /// The size of its objects.
    pub fn bytes(&self) -> u64 {
        self.shards.iter().flat_map(|it| &it.objects).map(|object| object.file.bytes).sum()
    }

    /// The cluster had forgotten the history before this position when it was first backed up.
    fn start(&self) -> Position {
        // A later run may have brought a base to a backup that is finished, and empty.
        let shards = self.shards.iter().filter(|_| self.summary.position > Position::ZERO);
        shards.map(|shard| shard.start).max().unwrap_or_default()
    }

    /// The last position that any shard has.
    pub fn last_known(&self) -> Position {
        self.shards.iter().map(|shard| shard.end).max().unwrap_or_default()
    }

    /// How far its log may have gone by `now`, if its positions run ahead of the date.
    pub fn reach(&self, now: Date) -> Result<Position> {
        let mut reach = self.last_known();
        self.visit_marks(reach, |marks| {
            reach = marks.iter().fold(reach, |most, mark| most.max(Timeline::reach(*mark, now)));
            Ok(())
        })?;
        Ok(reach)
    }

    /// Reads every file against its checksum, and refuses whatever a restore would. `progress` is
    /// given the size of each piece.
    pub fn check(&self, mut progress: impl FnMut(usize)) -> Result<()> {
        for shard in &self.shards {
            shard.check(&mut progress).with_context(|| shard.location.to_string())?;
        }
        self.history(self.summary.position).map(drop).context("every file matches its checksum")
    }

    /// What a restore at this position brings back.
    pub fn history(&self, through: Position) -> Result<RestoredHistory> {
        let BackupSummary { cluster, log, position, mixed_after, .. } = self.summary;
        ensure!(through <= position, "the backup ends at position {position}, before {through}");
        let start = self.start();
        ensure!(through >= start, "the backup starts at position {start}, after {through}");
        if let Some(last) = mixed_after.filter(|last| *last < through) {
            bail!(
                "after position {last} the backup mixes two histories, since its cluster was put \
                 back to older disks: restore another backup, or go no further with --at {last}"
            );
        }
        if let Some(doubt) = self.doubt.filter(|_| through > Position::ZERO) {
            bail!(doubt);
        }
        let gaps = self.gaps(through.max(Position(1)))?;
        let lead = gaps.first().filter(|gap| gap.start == Position(1));
        let entry_after = |end: Position| Timeline::floor_under(end.next()).next();
        let first = lead.map_or(Position(1), |gap| entry_after(gap.end));
        ensure!(
            through >= first.min(position),
            "there is nothing to restore at position {through}: the log's first entry is at {first}"
        );
        if let Some(gap) = gaps.iter().find(|gap| gap.contains(&through)) {
            let (before, after) = (gap.start.previous(), entry_after(gap.end));
            bail!(
                "position {through} is not in this backup's log, which goes from {before} to {after}: \
                 it was skipped, or lost in an earlier restore"
            );
        }
        Ok(RestoredHistory::of(cluster, log, through).without(&self.left_out))
    }

    /// The last position that was merged at or before `date`.
    pub fn position_at(&self, date: Date) -> Result<Position> {
        let end = self.summary.time.context("this backup has no times: name a position")?;
        ensure!(date <= end, "the backup ends at {end}, before {date}");
        if let Some(span) = self.summary.caveats.doubtful_times.iter().find(|it| it.contains(date))
        {
            bail!(
                "the cluster's date has jumped, so a time between {} and {} names no position for \
                 certain: use --at",
                span.after,
                span.before
            );
        }
        let found =
            self.shards[0].read_dates(|dates, blobs| dates.position_at(blobs, &[], date))??;
        let found = found.with_context(|| format!("the backup has no entry as early as {date}"))?;
        Ok(found.min(self.summary.position))
    }

    /// The time of the first dated entry at or after this position.
    pub fn date_of(&self, position: Position) -> Result<Option<Date>> {
        if position == Position::ZERO {
            return Ok(None);
        }
        Ok(self.marks_after(position.previous())?.first().map(|mark| mark.0))
    }

    /// The next few of the date index's marks.
    fn marks_after(&self, position: Position) -> Result<Vec<DateMark>> {
        self.shards[0].read_dates(|dates, blobs| dates.next_marks(blobs, position))
    }

    /// Gives `visit` every mark, a few at a time, as far as that of the fold which has `through`.
    fn visit_marks(
        &self,
        through: Position,
        mut visit: impl FnMut(Vec<DateMark>) -> Result<()>,
    ) -> Result<()> {
        let mut reached = Position::ZERO;
        while reached < through {
            let mut marks = self.marks_after(reached)?;
            marks.truncate(marks.partition_point(|mark| mark.1 < through) + 1);
            let Some(last) = marks.last() else { break };
            reached = last.1;
            visit(marks)?;
        }
        Ok(())
    }
}
