//! Works out which erasures a restore must repeat, and refuses a source that it cannot rely on.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, anyhow, bail, ensure};
use meridian_model::{Erasure, Lineage, Position, Repeats};
use meridian_stores::backup::{Backup, Location};

use super::list::ErasureList;

#[derive(clap::Args)]
pub(crate) struct ErasureArgs {
    /// What has been erased since the backup was made: a file from `meridian erasure list`, or a
    /// newer backup. Those entities are left out, and erased again
    #[arg(long, value_name = "FILE|BACKUP")]
    erasures: Option<String>,
    /// Say that nothing has been erased since the backup was made
    #[arg(long, conflicts_with = "erasures")]
    no_erasures: bool,
    /// Go by --erasures though it seems to be incomplete, ambiguous, or of another cluster; and
    /// restore writes from before release 0.4.0 that look like erasures
    #[arg(long)]
    vouch_erasures: bool,
}

impl ErasureArgs {
    pub(crate) fn are_given(&self) -> bool {
        self.erasures.is_some() || self.no_erasures
    }

    /// The erasures that the backup lacks at this position: its own later ones, and those of a list or of
    /// another backup.
    pub(crate) fn lacked_by(&self, backup: &Backup, through: Position) -> Result<Vec<Erasure>> {
        ensure!(
            self.vouch_erasures || !backup.has_false_erasures(through)?,
            "the backup is from before there were erasures, and has writes with their names, which begin \
             with `_meridian/erased`. A newer cluster takes those for erasures: it hides the histories \
             before them, and its next purge deletes those. To accept that, add --vouch-erasures"
        );
        let (ledger, own) = (backup.erasures(through)?, backup.erasures(Position(u64::MAX))?);
        let ledger = BTreeMap::from_iter(ledger.iter().map(|it| (&it.entity, it)));
        let mut repeats = Repeats::default();
        let recorded = |it: &Erasure| ledger.get(&it.entity).copied();
        own.iter().for_each(|it| repeats.note_own(it, recorded(it)));
        let Some(source) = &self.erasures else { return Ok(repeats.into_erasures()) };
        let (listed, lineage) = read(source, backup)?;
        let shared = lineage.and_then(|it| it.shared_with(backup.lineage()));
        listed.iter().for_each(|it| repeats.note(it, recorded(it), shared));

        let keys = BTreeSet::from_iter(listed.iter().map(|it| &it.entity));
        let doubt = if lineage.is_some() && shared.is_none() {
            anyhow!(
                "{source} is not known to be from the backup's cluster, or from one restored from it"
            )
        } else if lineage.is_none() && listed.is_empty() {
            anyhow!(
                "{source} is empty, which `erasure list > FILE` also leaves when it fails. If nothing \
                 has ever been erased, give --no-erasures"
            )
        } else if let Some(Erasure { entity, .. }) =
            own.iter().find(|it| !keys.contains(&it.entity))
        {
            anyhow!("{source} is old or incomplete: it lacks the backup's erasure of {entity:?}")
        } else if let Some(entity) = repeats.doubt() {
            ensure!(
                self.vouch_erasures,
                "{}. Nothing was changed. To erase the key again, add --vouch-erasures. To keep what \
                 the backup has of it, give a list in which it has its line from the backup's time",
                super::ambiguous(source, entity)
            );
            return Ok(repeats.into_erasures());
        } else {
            return Ok(repeats.into_erasures());
        };
        ensure!(
            self.vouch_erasures,
            "{doubt}. Nothing was changed. Give a newer list from `erasure list --to`, or a newer \
             backup; or add --vouch-erasures, to erase all that this one names"
        );
        Ok(repeats.into_erasures())
    }
}

/// The erasures of a newer backup or of a list, and whose they are if it says.
fn read(source: &str, backup: &Backup) -> Result<(Vec<Erasure>, Option<Lineage>)> {
    if source.contains("://") || Path::new(source).is_dir() {
        let newer = Backup::open(&Location::parse(source)?)?;
        let (end, needed) = (newer.summary.position, backup.summary.position);
        ensure!(
            end >= needed,
            "--erasures needs a newer backup than --from, but {source} ends at position {end}, \
             before {needed}"
        );
        return Ok((newer.erasures(Position(u64::MAX))?, Some(newer.lineage())));
    }
    let ErasureList { made, wanted, lineage } = ErasureList::read(Path::new(source))?;
    if let Some(entity) = wanted.first() {
        bail!(
            "{source} has no `erased_at` for {entity:?}, so it is not from `meridian erasure list`"
        );
    }
    Ok((made, lineage))
}
