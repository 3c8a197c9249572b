//! How far an import has come, in a small file that outlives the process.
//!
//! The file is named for everything that decides the writes: the cluster, the options, and each
//! input's path and contents. It never counts a write that is not acked, and no write is sent until
//! its id and stamp are synced here.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, bail, ensure};
use meridian_model::{Bookmark, Key, LogId, Stamp, codec};
use meridian_storage::volume::{OutputVolume, Volume};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::batches::{PARTITIONS, call_writes};
use super::{ImportOptions, Resume, folders};
use crate::checksum;

/// Another release may make other writes of the same files.
const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// The extension of a file that lists the states of other clusters' progress, as of a finished import.
const OVERRULED: &str = "overruled";
pub(super) const RESTART_ADVICE: &str = "--restart writes every row again, over any newer values";

/// A file's full path, and a hash of its bytes and of the columns that its folders give it.
pub(super) type FileVersion = (PathBuf, u64);

pub(super) fn file_versions(options: &ImportOptions) -> Result<Vec<FileVersion>> {
    let version = |path: &PathBuf| {
        ensure!(path.metadata()?.is_file(), "it is a folder or a pipe, and not a file");
        let contents = (checksum::of_rest(&File::open(path)?)?, folders::columns(path)?);
        Ok((path.canonicalize()?, codec::fingerprint(&contents)))
    };
    options.files.iter().map(|it| version(it).with_context(|| it.display().to_string())).collect()
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Progress {
    release: String,
    /// Of the token that the attempts were sent with. To any other, their ids are new.
    holder: Option<String>,
    /// It was begun with `--restart`.
    #[serde(default)]
    is_restarted: bool,
    /// Every good row is written. It is kept since some were bad, and a job may run it again.
    #[serde(default)]
    pub is_finished: bool,
    /// The rows of erased keys are written, and not only counted as acked.
    #[serde(default)]
    writes_erased: bool,
    /// It is unfinished, and its files have since been imported with other contents.
    #[serde(default)]
    is_overtaken: bool,
    /// The same for any contents of the same files, with the same options and in the same cluster.
    #[serde(default)]
    job: u64,
    /// The most writes in a call. A later run must cut the same batches.
    pub call_writes: usize,
    /// How many of each partition's writes are acked.
    pub acked: [u64; PARTITIONS],
    /// Covers those.
    pub bookmark: Bookmark,
    /// At the batch that follows those, if it may have been sent.
    pub attempts: [Option<Attempt>; PARTITIONS],
}

/// All that makes a second send of a batch a resend.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Attempt {
    /// The `client` of its ids.
    pub name: Key,
    pub stamp: Stamp,
    /// The writes that it leaves out, as made already or withheld, by their places in the batch.
    pub made: Vec<usize>,
}

pub(super) struct Checkpoint {
    path: PathBuf,
    /// How its name begins in any cluster.
    stem: String,
    /// So that one import does not run twice at once.
    _lock: File,
    progress: Mutex<Progress>,
    saved: Mutex<Option<Progress>>,
}

impl Checkpoint {
    /// `now` is any bookmark of the cluster.
    pub(super) fn open(
        resume: &Resume,
        (options, writes_erased): (&ImportOptions, bool),
        versions: &[FileVersion],
        now: &Bookmark,
    ) -> Result<Self> {
        let options = ImportOptions { files: Vec::new(), ..options.clone() };
        let paths = Vec::from_iter(versions.iter().map(|(path, _)| path));
        let job = codec::fingerprint(&format!("{:?}", (&options, paths, now.cluster)));
        // An import without the newer options keeps the name that earlier releases gave its progress.
        let described = format!("{:?}", (options, versions));
        let described = described.replace(", as_of: None", "").replace(", as_of_unit: None", "");
        let hash = codec::fingerprint(&described);
        let stem = format!("import-{hash:016x}-");
        let path = resume.folder.join(format!("{stem}{}.json", now.cluster.0));
        let lock = fs::create_dir_all(&resume.folder)
            .and_then(|()| File::create(path.with_extension("lock")))
            .with_context(|| format!("cannot write {}; choose a --progress-dir", path.display()))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("the same import is already running"),
            locked => locked?,
        }
        let mut progress = Progress {
            release: RELEASE.into(),
            holder: resume.holder.clone(),
            is_restarted: resume.restart,
            is_finished: false,
            writes_erased,
            is_overtaken: false,
            job,
            call_writes: call_writes(resume.ids_kib),
            acked: [0; PARTITIONS],
            bookmark: now.clone(),
            attempts: Default::default(),
        };
        if !resume.restart && path.try_exists()? {
            let earlier: Progress = serde_json::from_slice(&fs::read(&path)?)
                .with_context(|| format!("{} is damaged; {RESTART_ADVICE}", path.display()))?;
            earlier.check_resumable_by(&resume.holder, now)?;
            ensure!(
                earlier.writes_erased == writes_erased || !earlier.has_begun(),
                "this import was begun {} --write-erased, and can only go on so; {RESTART_ADVICE}",
                if earlier.writes_erased { "with" } else { "without" }
            );
            progress = Progress { holder: progress.holder, writes_erased, ..earlier };
        } else if !resume.restart {
            check_none_is_unfinished(&path, &stem)?;
        } else {
            check_restart_is_new(&path, resume, now)?;
        }
        Ok(Self {
            path,
            stem,
            _lock: lock,
            progress: Mutex::new(progress),
            saved: Mutex::default(),
        })
    }

    pub(super) fn progress(&self) -> Progress {
        self.progress.lock().expect("no holder panics").clone()
    }

    pub(super) fn note_attempt(&self, partition: usize, attempt: Option<Attempt>) {
        self.progress.lock().expect("no holder panics").attempts[partition] = attempt;
    }

    pub(super) fn note_ack(&self, partition: usize, acked: u64, bookmark: &Bookmark) {
        let mut progress = self.progress.lock().expect("no holder panics");
        assert!(acked > progress.acked[partition], "a partition only moves forward");
        (progress.acked[partition], progress.attempts[partition]) = (acked, None);
        progress.bookmark.join(bookmark);
    }

    /// Returns once all that has been noted is synced. Callers that wait together share a write.
    pub(super) async fn save(self: &Arc<Self>) -> Result<()> {
        let checkpoint = self.clone();
        let written = spawn_blocking(move || checkpoint.write()).await?;
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn write(&self) -> Result<()> {
        let mut saved = self.saved.lock().expect("no holder panics");
        let progress = self.progress();
        if saved.as_ref() != Some(&progress) {
            OutputVolume.replace(&self.path, &serde_json::to_vec(&progress)?)?;
            *saved = Some(progress);
        }
        Ok(())
    }

    /// This cluster has every row, whatever the same import has left unfinished in others. Their
    /// progress stays, or they would begin again in silence.
    pub(super) fn overrule_others(&self) -> Result<()> {
        let (note, mut others) = (self.path.with_extension(OVERRULED), Vec::new());
        for entry in fs::read_dir(self.path.with_file_name("."))? {
            let path = entry?.path();
            if is_progress(&path, &self.stem) && path.file_name() != self.path.file_name() {
                others.extend(state_of(&path));
            }
        }
        if !others.is_empty() || note.exists() {
            fs::write(&note, others.join("\n"))
                .with_context(|| format!("cannot write {}", note.display()))?;
        }
        Ok(())
    }

    /// The files have had other contents, whose rows this import replaces. Should those come back, they
    /// must be written again.
    pub(super) fn forget_earlier_contents(&self) -> Result<()> {
        let job = self.progress().job;
        for entry in fs::read_dir(self.path.with_file_name("."))? {
            let path = entry?.path();
            let is_other = is_progress(&path, "import-") && !is_progress(&path, &self.stem);
            let earlier = is_other.then(|| saved_at(&path)).flatten();
            match earlier.filter(|it| it.job == job && !it.is_overtaken) {
                Some(it) if it.is_finished => remove(&path)?,
                Some(it) if it.has_begun() => {
                    let overtaken = serde_json::to_vec(&Progress { is_overtaken: true, ..it })?;
                    OutputVolume
                        .replace(&path, &overtaken)
                        .with_context(|| format!("cannot write {}", path.display()))?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn finish(&self) -> Result<()> {
        self.progress.lock().expect("no holder panics").is_finished = true;
        self.write().with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub(super) fn remove(&self) -> Result<()> {
        remove(&self.path)
    }
}

fn remove(progress: &Path) -> Result<()> {
    fs::remove_file(progress)
        .and_then(|()| fs::remove_file(progress.with_extension("lock")))
        .with_context(|| format!("cannot remove {}", progress.display()))
}

fn is_progress(path: &Path, stem: &str) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.starts_with(stem) && name.ends_with(".json")
}

/// It changes whenever that import goes on.
fn state_of(progress: &Path) -> Option<String> {
    Some(format!("{:016x}", codec::fingerprint(&fs::read(progress).ok()?)))
}

fn saved_at(path: &Path) -> Option<Progress> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

/// A `--restart` that is given twice may only have been left in a command that is run again.
fn check_restart_is_new(path: &Path, resume: &Resume, now: &Bookmark) -> Result<()> {
    let earlier = saved_at(path).filter(|it| !it.is_finished);
    let could_go_on = |it: &Progress| it.check_resumable_by(&resume.holder, now).is_ok();
    ensure!(
        !earlier.is_some_and(|it| it.is_restarted && it.has_begun() && could_go_on(&it)),
        "this import was begun with --restart, and is unfinished. To go on with it, leave that \
         out; to write every row once more, over any newer values, delete {}",
        path.display()
    );
    Ok(())
}

/// A restore may give a cluster another id. Nothing then tells it from one that has none of the rows.
fn check_none_is_unfinished(own: &Path, stem: &str) -> Result<()> {
    let overruled = fs::read_to_string(own.with_extension(OVERRULED)).unwrap_or_default();
    let is_overruled = |path: &Path| state_of(path).is_some_and(|it| overruled.contains(&it));
    let is_finished = |path: &Path| saved_at(path).is_some_and(|it| it.is_finished);
    for entry in fs::read_dir(own.parent().expect("it is in a folder"))? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        // Its name has one hash, from which neither its files nor its cluster can be told.
        let hash = name.strip_prefix("import-").and_then(|it| it.strip_suffix(".json"));
        ensure!(
            hash.is_none_or(|it| it.contains('-')),
            "meridian 0.2.0 left an import unfinished, which may be this one. Finish it with that \
             release, or if it has been given up, delete {}; {RESTART_ADVICE}",
            path.display()
        );
        if !is_progress(&path, stem) || is_overruled(&path) || is_finished(&path) {
            continue;
        }
        // One file may go to two clusters at once.
        let lock = File::open(path.with_extension("lock"));
        let is_running = lock.is_ok_and(|it| it.try_lock_shared().is_err());
        ensure!(
            is_running || !path.try_exists()?,
            "this import is unfinished in a cluster with another id. If this one has been restored \
             from that, it may have some of the rows; {RESTART_ADVICE}. If that import has been \
             given up, delete {}",
            path.display()
        );
    }
    Ok(())
}

impl Progress {
    /// Whether any row may have been written.
    pub(super) fn has_begun(&self) -> bool {
        self.acked.iter().any(|writes| *writes > 0) || self.attempts.iter().any(Option::is_some)
    }

    fn check_resumable_by(&self, holder: &Option<String>, now: &Bookmark) -> Result<()> {
        ensure!(
            !LogId::conflict(self.bookmark.log, now.log),
            "the cluster has been restored or founded again since this import began, and may have \
             some of its rows; {RESTART_ADVICE}"
        );
        ensure!(
            !self.is_overtaken,
            "since this import stopped, the same files have been imported with other contents, which \
             may have replaced its rows; {RESTART_ADVICE}"
        );
        let release = &self.release;
        ensure!(
            release == RELEASE,
            "meridian {release} began this import, and must finish it; {RESTART_ADVICE}"
        );
        if let Some(first) = &self.holder {
            ensure!(
                self.holder == *holder || self.attempts.iter().all(Option::is_none),
                "only a token of {first:?} can settle the rows that this import had in flight; \
                 {RESTART_ADVICE}"
            );
        }
        Ok(())
    }
}
