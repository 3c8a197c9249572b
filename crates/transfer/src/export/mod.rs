//! Writes the entities at one position as a Parquet file, with a column for each attribute.
//!
//! Parquet needs its columns first, and they are known only once every entity has been seen. So the
//! snapshot is scanned once into a spool on disk, and the table is written from that. The
//! file appears under its name only when it is whole.

mod columns;
mod spool;
mod table;

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::mem::take;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use meridian_client::{Client, Event, Start};
use meridian_model::api::{At, Call, Reply};
use meridian_model::query::KeyFilter;
use meridian_model::{Cluster, Key, Position, StoreKind, ValueRef, erasure};
use meridian_storage::volume::{OutputVolume, Volume};

use self::columns::Census;
use self::spool::{Spool, SpoolWriter};
use self::table::TableWriter;
use crate::attribute_map::{MARKS_COLUMN, REMOVED_COLUMN};
use crate::{Observer, checksum};

const FILE_NAME: &str = "entities.parquet";
/// How many shards are scanned at once.
const SCANS: usize = 4;
/// How a gateway of release 0.3.0 refuses to list marks. No cluster that still has one has any marks.
const KNOWS_NO_MARKS: &str = "field 1000 is of a later release";

pub struct ExportOptions {
    pub folder: PathBuf,
    /// Only the entities whose keys start with this.
    pub prefix: Key,
    pub at: At,
    /// Whether to keep the marks, those of removed attributes among them.
    pub marks: bool,
    /// Whether the position may be one from which a purge has taken erased entities.
    pub redacted: bool,
}

pub struct Exported {
    pub file: PathBuf,
    pub position: Position,
    pub entities: u64,
    pub attributes: u64,
}

pub async fn export(
    client: &Client,
    cluster: &Cluster,
    ExportOptions { folder, prefix, at, marks, redacted }: ExportOptions,
    observer: Arc<dyn Observer>,
) -> Result<Exported> {
    let file = folder.join(FILE_NAME);
    ensure!(!file.exists(), "{} exists; remove it, or choose another folder", file.display());
    let filter = KeyFilter { prefix, ..KeyFilter::default() };
    let first = Call::scan(filter.clone(), 1, at);
    let Reply::Scan { position, .. } = client.call(first).await?.reply else {
        bail!("the gateway gave the wrong kind of reply")
    };
    fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;

    observer.begin("reading", None);
    let scans = cluster.shards(StoreKind::Kv).map(|shard| {
        let buckets = cluster.shard_buckets(StoreKind::Kv, shard);
        let scan_of = |lists_removals| {
            let pages = client.watch(KeyFilter { buckets, ..filter.clone() }, Start::Snapshot);
            let pages = if lists_removals { pages.with_marks() } else { pages };
            scan(pages.snapshot_at(position), (marks, redacted), folder.clone(), observer.clone())
        };
        let (wanted, plain) = (scan_of(marks), scan_of(false));
        tokio::spawn(async move {
            match wanted.await {
                Err(error) if error.to_string().contains(KNOWS_NO_MARKS) => plain.await,
                scanned => scanned,
            }
        })
    });
    let mut scans = stream::iter(scans).buffered(SCANS);
    let (mut census, mut spools) = (Census::default(), Vec::new());
    while let Some(scanned) = scans.next().await {
        let (seen, spool) = scanned??;
        census.merge(seen)?;
        spools.push(spool);
    }

    if census.erasures > 0 {
        let keys = census.erasures;
        observer.note(&format!(
            "the record of {keys} erased keys is left out; `meridian erasure list` prints it"
        ));
    }
    observer.begin("writing", Some(census.entities));
    write(&file, &census, spools, position, &*observer)
        .with_context(|| format!("cannot write {}", file.display()))?;
    Ok(Exported { file, position, entities: census.entities, attributes: census.values })
}

async fn scan(
    mut pages: meridian_client::Watch,
    (keeps_marks, may_be_redacted): (bool, bool),
    folder: PathBuf,
    observer: Arc<dyn Observer>,
) -> Result<(Census, Spool)> {
    let unwritable = || format!("cannot write in {}", folder.display());
    let (mut census, mut spool) =
        (Census::default(), SpoolWriter::new(&folder).with_context(unwritable)?);
    // Of the entity that is being read, which may come in parts.
    let (mut marks, mut removed, mut begun) = (BTreeMap::new(), Vec::new(), None::<Key>);
    loop {
        let Event::Snapshot { position, entities, more, partial } = pages.next().await? else {
            unreachable!("a watch gives its whole snapshot first")
        };
        ensure!(
            may_be_redacted || !pages.is_redacted(),
            "position {position} is redacted: a purge has taken out the entities that were erased \
             later; to export what is left, pass --redacted"
        );
        if let Some(key) = begun.take() {
            let goes_on = entities.first().is_some_and(|(first, _)| *first == key);
            ensure!(goes_on, "the gateway gave only a part of {key:?}");
        }
        begun = entities.last().filter(|_| partial).map(|(key, _)| key.clone());
        let whole = entities.len().saturating_sub(partial.into());
        for (nth, (key, state)) in entities.iter().enumerate() {
            let (mut values, is_last) = (Vec::new(), nth < whole);
            // No import could write these.
            if key.starts_with(erasure::LEDGER_PREFIX) {
                census.erasures += u64::from(is_last);
                continue;
            }
            census.entities += u64::from(is_last);
            for (name, _, value, mark) in state.cell_refs() {
                let is_free = ![MARKS_COLUMN, REMOVED_COLUMN].contains(&name);
                ensure!(is_free, "{key} has an attribute {name:?}; rename it");
                match value {
                    Some(value) => {
                        census.add(name, value)?;
                        values.push((name, value));
                    }
                    None => removed.push(name.to_owned()),
                }
                marks.extend(mark.filter(|_| keeps_marks).map(|mark| (name.to_owned(), mark)));
            }
            let mut own_cells = Vec::new();
            if is_last && !marks.is_empty() {
                own_cells.push((MARKS_COLUMN, serde_json::to_string(&take(&mut marks))?));
            }
            if is_last && !removed.is_empty() {
                own_cells.push((REMOVED_COLUMN, serde_json::to_string(&take(&mut removed))?));
            }
            for (column, cell) in &own_cells {
                census.add_own_column(column)?;
                values.push((column, ValueRef::String(cell)));
            }
            spool.push(&(key, values, is_last)).with_context(unwritable)?;
        }
        observer.advance(whole as u64);
        if !more {
            return Ok((census, spool.finish().with_context(unwritable)?));
        }
    }
}

fn write(
    path: &Path,
    census: &Census,
    spools: Vec<Spool>,
    position: Position,
    observer: &dyn Observer,
) -> Result<()> {
    let folder = path.parent().expect("it is in the export's folder");
    let mut builder = tempfile::Builder::new();
    let file = builder
        .prefix(".unfinished-")
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(folder)?;
    let mut table = TableWriter::new(file.as_file(), census.columns(observer), position)?;
    for spool in spools {
        spool.read(|(key, values, is_last)| {
            values.into_iter().for_each(|(name, value)| table.set(name, value));
            if is_last {
                table.end_row(key)?;
                observer.advance(1);
            }
            Ok(())
        })?;
    }
    table.finish()?;
    checksum::seal(file.as_file())?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    Ok(OutputVolume.sync_folder(folder)?)
}
