//! Writes the rows of files to a cluster, one entity for each row.
//!
//! A first pass counts the rows and settles the columns' types, so a file that is damaged, or has two
//! readings, fails before anything is written. The second deals the rows into batches by key, and a
//! sender for each partition writes those in order. The same files always give the same writes,
//! so a checkpoint need only count them.

mod batches;
mod checkpoint;
mod csv;
mod erased;
mod folders;
mod json_lines;
mod marks;
mod parquet;
mod sender;
mod source;
mod stored_types;
#[cfg(test)]
mod tests;
mod text;
mod types;

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
pub use encoding_rs::Encoding;
use foldhash::HashSet;
use meridian_client::Client;
use meridian_model::api::Call;
use meridian_model::{Attributes, Bookmark, Key, Region};
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use xxhash_rust::xxh3::xxh3_64;

use self::batches::Batcher;
use self::checkpoint::Checkpoint;
use self::erased::ErasedKeys;
use self::marks::Marker;
pub use self::marks::{AsOfUnit, parse_as_of};
use self::sender::Sender;
use self::source::{Findings, Source};
pub use self::text::{TextFile, without_mark};
pub use self::types::DecimalMark;
use crate::Observer;

/// How many keys are kept, to notice one that comes again.
const REMEMBERED_KEYS: usize = 1_000_000;

#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    pub files: Vec<PathBuf>,
    /// The column that has each entity's key. It is not an attribute.
    pub key: String,
    /// Goes before each key.
    pub prefix: String,
    /// Columns to leave out.
    pub ignored: Vec<String>,
    /// CSV columns that are text, whatever they look like.
    pub text: Vec<String>,
    /// CSV cells that count as empty.
    pub nulls: Vec<String>,
    /// Of text files with no byte-order mark. The default is UTF-8.
    pub encoding: Option<&'static Encoding>,
    /// Of the numbers in CSV. The other mark then sets off thousands.
    pub decimal: Option<DecimalMark>,
    /// The line of each CSV file's header, from 1.
    pub header_line: Option<u64>,
    /// Whether a quote at the start of a CSV cell encloses it. By default it does, unless in doubt.
    pub quotes: Option<bool>,
    /// The column that has each row's `as_of`. It is not an attribute.
    pub as_of: Option<String>,
    /// By default, a number there is refused if it may be a time in another unit than a mark's.
    pub as_of_unit: Option<AsOfUnit>,
}

/// What an import checks in the cluster before it writes. None of it changes the order of its writes.
pub struct Safeguards {
    /// The prefixes of the keys that the clients' token may write.
    pub writable: Vec<Key>,
    /// Write the rows of keys that have been erased.
    pub writes_erased: bool,
    /// Columns that may take another type than the cluster has for them.
    pub retyped: Vec<String>,
}

impl Safeguards {
    /// Between them, these cover every key that begins with `prefix` and can be written.
    fn prefixes(&self, prefix: &str) -> Vec<Key> {
        let narrower = |it: &Key| match it.starts_with(prefix) {
            true => Some(it.clone()),
            false => prefix.starts_with(&**it).then(|| prefix.into()),
        };
        self.writable.iter().filter_map(narrower).collect()
    }
}

/// Where an import keeps its progress.
pub struct Resume {
    pub folder: PathBuf,
    /// Disregard what an earlier run has done.
    pub restart: bool,
    /// The holder of the clients' token.
    pub holder: Option<String>,
    /// How much the cluster remembers of that holder's ids, if the token says.
    pub ids_kib: Option<NonZeroU32>,
}

#[derive(Clone, Debug, Serialize)]
pub struct BadRow {
    pub file: String,
    /// Where it starts, from 1. In Parquet, the row's number.
    pub line: u64,
    pub message: String,
}

/// The counts include what earlier runs of the same import wrote.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ImportCounts {
    pub rows: u64,
    pub attributes: u64,
    pub bad_rows: u64,
    /// Rows with nothing but a key. An entity with no attributes does not exist.
    pub empty_rows: u64,
    /// Rows that were left out, since their entities have been erased.
    pub erased_rows: u64,
}

pub struct Imported {
    pub counts: ImportCounts,
    /// Covers every row.
    pub bookmark: Bookmark,
    checkpoint: Arc<Checkpoint>,
}

impl Imported {
    /// Call it once the user has the result. Until then, the same import writes nothing more. Nor does
    /// it afterwards if any row was bad, since a job that fails is often run again.
    pub fn close(self) -> Result<()> {
        self.checkpoint.overrule_others()?;
        if self.counts.bad_rows > 0 { self.checkpoint.finish() } else { self.checkpoint.remove() }
    }
}

/// Returns once every good row has a global ack. Every client that `connect` makes must keep to one
/// region: the one that is named, or else always the same.
pub async fn import(
    connect: impl Fn(Option<Region>) -> Result<Client>,
    attributes: Attributes,
    (options, safeguards): (ImportOptions, Safeguards),
    resume: Resume,
    observer: Arc<dyn Observer>,
) -> Result<Imported> {
    let mut bookmark = connect(None)?.call(Call::Stamp).await?.bookmark;
    let versions = checkpoint::file_versions(&options)?;
    let Findings { sources, rows, mut inferred } = source::survey(&options, &*observer)?;
    let deciding = (&options, safeguards.writes_erased);
    let checkpoint = Arc::new(Checkpoint::open(&resume, deciding, &versions, &bookmark)?);
    let start = checkpoint.progress();
    let (client, prefixes) = (connect(None)?, safeguards.prefixes(&options.prefix));
    if start.is_finished {
        observer.note("this import has written its good rows before; --restart writes them again");
    } else if start.has_begun() {
        observer.note("going on from where this import stopped; --restart begins it again");
    } else {
        inferred.retain(|name| !safeguards.retyped.contains(name));
        stored_types::check(&client, &prefixes, &inferred, &*observer).await?;
    }
    let erased = match safeguards.writes_erased {
        true => ErasedKeys::default(),
        false => ErasedKeys::fetch(&client, &prefixes).await?,
    };
    checkpoint.forget_earlier_contents()?;
    checkpoint.save().await?;
    observer.begin("importing", Some(rows));

    let (mut senders, mut queues) = (JoinSet::new(), Vec::new());
    for (partition, attempt) in start.attempts.into_iter().enumerate() {
        let (queue, batches) = mpsc::channel(1);
        let (client, checkpoint, observer) = (connect(None)?, checkpoint.clone(), observer.clone());
        // The cluster refuses it if it has been put back to before the earlier run's writes.
        client.join_bookmark(&start.bookmark)?;
        let there = attempt.as_ref().map(|it| connect(Some(it.stamp.region))).transpose()?;
        there.iter().try_for_each(|it| it.join_bookmark(&start.bookmark))?;
        let unsettled = attempt.zip(there);
        senders.spawn(Sender { client, unsettled, partition, checkpoint, observer }.run(batches));
        queues.push(queue);
    }
    let batcher =
        Batcher::new(attributes.clone(), queues, start.acked, start.call_writes, observer.clone());
    let files = options.clone();
    let reader = spawn_blocking(move || {
        read(&sources, &files, (Marker::new(&files, attributes), batcher), erased, &*observer)
    });
    // One that fails stops the reader. The others finish their calls, which leaves less in doubt.
    let sent: Result<()> = senders.join_all().await.into_iter().collect();
    let but = if resume.restart { ", without --restart," } else { "" };
    sent.with_context(|| format!("the import stopped; the same command{but} goes on from here"))?;
    let counts = reader.await?.context("the import stopped, with only some rows written")?;
    bookmark.join(&checkpoint.progress().bookmark);
    if checkpoint::file_versions(&options)? != versions {
        checkpoint.remove()?;
        anyhow::bail!("a file changed while it was being read; import it again");
    }
    Ok(Imported { counts, bookmark, checkpoint })
}

fn read(
    sources: &[Source],
    options: &ImportOptions,
    (mut marker, mut batcher): (Marker<'_>, Batcher),
    mut erased: ErasedKeys,
    observer: &dyn Observer,
) -> Result<ImportCounts> {
    let mut counts = ImportCounts::default();
    // `None` once the user has been told that keys repeat.
    let mut keys = Some(HashSet::default());
    for source in sources {
        source.read(options, &mut |line, row| {
            if let (Some(seen), Ok(row)) = (&mut keys, &row) {
                let (file, key) = (source.path.display(), &row.entity);
                let hash = xxh3_64(key.as_bytes());
                if seen.contains(&hash) {
                    observer.note(&format!(
                        "keys repeat, as {key:?} does at {file}:{line}; such rows are one entity"
                    ));
                    keys = None;
                } else if seen.len() < REMEMBERED_KEYS {
                    seen.insert(hash);
                }
            }
            let is_withheld = (row.as_ref())
                .is_ok_and(|row| erased.withholds(&row.entity, (&source.path, line), observer));
            let parts = row.and_then(|row| marker.split(row, source));
            match parts.and_then(|parts| batcher.writes_of(parts)) {
                Ok(writes) if writes.is_empty() => counts.empty_rows += 1,
                Ok(writes) if is_withheld => {
                    counts.erased_rows += 1;
                    return batcher.push(writes, true);
                }
                Ok(writes) => {
                    counts.rows += 1;
                    counts.attributes += writes.iter().map(|it| it.size.names as u64).sum::<u64>();
                    return batcher.push(writes, false);
                }
                Err(message) => {
                    counts.bad_rows += 1;
                    let file = source.path.display().to_string();
                    observer.bad_row(BadRow { file, line, message });
                }
            }
            observer.advance(1);
            Ok(())
        })?;
    }
    batcher.finish()?;
    Ok(counts)
}
