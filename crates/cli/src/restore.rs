//! `meridian restore`: fills an empty cluster, or a new folder, from a backup.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanBytes;
use meridian_admin::{CLOCK_SKEW, RestoreProgress};
use meridian_model::{
    Attributes, Cluster, Date, Erasure, Name, Position, Restore, RestoredHistory,
};
use meridian_stores::backup::{Backup, Location};
use serde_json::json;

use crate::attributes::{AttributeArgs, listed_name};
use crate::backup::byte_counter;
use crate::changes::name_obstacles;
use crate::context::{Exit, GlobalArgs, block_on};
use crate::erasure::ErasureArgs;
use crate::{output, start};

/// What to restore, and the erasures that it must not undo.
type Plan = (RestoredHistory, Vec<Erasure>);
/// The entry that began the log, and how many entities were erased again.
type Restored = (Restore, usize);

#[derive(clap::Args)]
#[command(after_help = "If it is interrupted, run it again. See docs/operations/backups.md.")]
pub(crate) struct RestoreArgs {
    /// The backup: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "DIR")]
    from: String,
    /// The position to go back to [default: the backup's last]
    #[arg(long, value_name = "POSITION")]
    at: Option<u64>,
    /// The last position at or before this time, such as 2027-01-05T14:30:00Z
    #[arg(long, value_name = "TIME", conflicts_with = "at")]
    at_time: Option<Date>,
    #[command(flatten)]
    erasures: ErasureArgs,
    /// Transactional attributes of the backup that this cluster is meant to lack
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = listed_name)]
    #[arg(conflicts_with = "dir")]
    not_transactional: Vec<Name>,
    /// Make a folder for `meridian start --dir`, with the backup's indexes unless any are given, and
    /// its transactional attributes unless any are given
    /// [default: fill the empty cluster of --cluster]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Restore a backup that release 0.2.0 may have written to. It is sound unless that did, and its
    /// cluster had a retention and ran `reshard --archive`: see docs/operations/backups.md
    #[arg(long)]
    vouch: bool,
    #[command(flatten)]
    attributes: AttributeArgs,
}

pub(crate) fn run(context: &GlobalArgs, args: RestoreArgs) -> Result<Exit> {
    let has_attributes = args.attributes.added_to(Default::default()) != Default::default();
    if has_attributes && args.dir.is_none() {
        return Ok(
            context.usage_error("a cluster's attributes are in its file: these go with --dir")
        );
    }
    if !args.erasures.are_given() {
        return Ok(context.usage_error(
            "a backup still has the entities that were erased after it was made. To erase them \
             again, give --erasures with a file from `meridian erasure list`, or with a newer \
             backup. If nothing has been erased since, give --no-erasures",
        ));
    }
    let mut backup = Backup::open(&Location::parse(&args.from)?)?;
    if args.vouch {
        backup.vouch();
    }
    let at_time = args.at_time.map(|time| position_at(&backup, time)).transpose()?;
    let position = args.at.map(Position).or(at_time).unwrap_or(backup.summary.position);
    let lacked = args.erasures.lacked_by(&backup, position)?;
    backup.leave_out(lacked.iter().map(|it| it.entity.clone()).collect());
    let (plan, backup) = ((backup.history(position)?, lacked), Arc::new(backup));
    let ((Restore { at, .. }, erased), next) = match &args.dir {
        Some(dir) => {
            let restore = fill_folder(dir, &args.attributes, has_attributes, &backup, plan)?;
            (restore, format!(" Serve it with `meridian start --dir {}`.", dir.display()))
        }
        None => {
            let cluster = Arc::new(context.load_cluster()?);
            require_transactional(&cluster, &backup, &args.not_transactional)?;
            (fill(&cluster, &backup, plan)?, String::new())
        }
    };
    let mut text = format!("Restored through position {position}; the log goes on from {at}.");
    if erased > 0 {
        text += &format!(" Entities erased again: {erased}.");
    }
    let json = json!({"restored_through": position, "position": at, "erased_again": erased});
    context.print(&json, &(text + &next));
    Ok(Exit::Success)
}

/// A plain write could overwrite such an attribute, and only another restore would mend that.
fn require_transactional(cluster: &Cluster, backup: &Backup, excused: &[Name]) -> Result<()> {
    let had = &backup.summary.attributes.transactional;
    let lacked = had.difference(&cluster.attributes().transactional);
    let lacked = Vec::from_iter(lacked.filter(|it| !excused.contains(it)).map(Name::as_str));
    ensure!(
        lacked.is_empty(),
        "the backup has transactional attributes that this cluster lacks, so plain writes could change \
         them here. Nothing was changed. Make the cluster with `--transactional {0}`, or if that is \
         meant, give `--not-transactional {0}`",
        lacked.join(",")
    );
    Ok(())
}

/// Entries whose times are in the future were merged under a wrong date, perhaps before `time`.
fn position_at(backup: &Backup, time: Date) -> Result<Position> {
    let future = Date::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default() + CLOCK_SKEW;
    let position = backup.position_at(time)?;
    match backup.date_of(position.next())? {
        Some(next) if time < future && future < next => bail!(
            "the entry after position {position} has the time {next}, which has not come yet, so \
             {time} names no position for certain: use --at"
        ),
        _ => Ok(position),
    }
}

fn fill(
    cluster: &Arc<Cluster>,
    backup: &Arc<Backup>,
    (history, erasures): Plan,
) -> Result<Restored> {
    name_obstacles(cluster);
    let bar = byte_counter("sending");
    bar.set_message(format!("sending up to {}", HumanBytes(backup.bytes())));
    let progress = |step| match step {
        RestoreProgress::Sent(bytes) => bar.inc(bytes as u64),
        RestoreProgress::Built { stores, of } => {
            bar.set_message(format!("{stores} of {of} stores are built"));
        }
        RestoreProgress::Note(text) => bar.suspend(|| output::note(text)),
    };
    let restore =
        block_on(meridian_admin::restore(cluster, backup, (history, &erasures), &progress));
    bar.finish_and_clear();
    restore
}

/// Runs the folder's node in this process, for as long as the restore takes.
fn fill_folder(
    dir: &Path,
    requested: &AttributeArgs,
    has_attributes: bool,
    backup: &Arc<Backup>,
    plan: Plan,
) -> Result<Restored> {
    let saved = backup.summary.attributes.clone();
    let keeps_transactional = requested.added_to(Attributes::default()).transactional.is_empty();
    let inherited = if !has_attributes {
        saved
    } else if keeps_transactional {
        // Unlike the indexes, this list could not be put back later.
        Attributes { transactional: saved.transactional, ..Attributes::default() }
    } else {
        Attributes::default()
    };
    let (backup, mut restored) = (Arc::clone(backup), None);
    let outcome = &mut restored;
    start::run_briefly(dir, (requested, inherited), |cluster| async move {
        ensure!(
            has_attributes || *cluster.attributes() == backup.summary.attributes,
            "{} holds a cluster that has other attributes than the backup, so nothing was changed: \
             restore into a new folder",
            dir.display()
        );
        if keeps_transactional {
            require_transactional(&cluster, &backup, &[])?;
        }
        *outcome = Some(tokio::task::spawn_blocking(move || fill(&cluster, &backup, plan)).await??);
        Ok(())
    })?;
    restored.context("the restore was interrupted: run it again")
}
