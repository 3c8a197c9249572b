//! How far an import has come, in a small file that outlives the process.
//!
//! The file is named for everything that decides the writes: the cluster, the options, and each
//! input's path, size and time. It never counts a write that is not acked. It is not synced, since
//! an older one only makes the import repeat more.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use meridian_model::{Bookmark, codec};
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};

use super::batches::PARTITIONS;
use super::{ImportOptions, Resume};

/// With the rest of a client's name, it is short enough to be stored without an allocation.
const NAME_CHARS: usize = 14;

/// A file's full path, its size, and when it was last written.
pub(super) type FileVersion = (PathBuf, u64, SystemTime);

pub(super) fn file_versions(options: &ImportOptions) -> Result<Vec<FileVersion>> {
    let version = |path: &PathBuf| {
        let metadata = path.metadata()?;
        ensure!(metadata.is_file(), "it is a folder or a pipe, and not a file");
        Ok((path.canonicalize()?, metadata.len(), metadata.modified()?))
    };
    options.files.iter().map(|it| version(it).with_context(|| it.display().to_string())).collect()
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Progress {
    /// The random part of the writes' ids.
    pub name: String,
    /// How many of each partition's writes are acked.
    pub acked: [u64; PARTITIONS],
    /// Covers those.
    pub bookmark: Bookmark,
}

pub(super) struct Checkpoint {
    path: PathBuf,
    /// It is locked, so that one import does not run twice at once.
    file: File,
    progress: Mutex<Progress>,
}

impl Checkpoint {
    /// `now` is any bookmark of the cluster.
    pub(super) fn open(
        resume: &Resume,
        options: &ImportOptions,
        versions: &[FileVersion],
        now: &Bookmark,
    ) -> Result<Self> {
        let options = ImportOptions { files: Vec::new(), ..options.clone() };
        let identity = (env!("CARGO_PKG_VERSION"), now.cluster, now.log, options, versions);
        let hash = codec::fingerprint(&format!("{identity:?}"));
        let path = resume.folder.join(format!("import-{hash:016x}.json"));
        let file = fs::create_dir_all(&resume.folder)
            .and_then(|()| File::options().write(true).create(true).truncate(false).open(&path))
            .with_context(|| format!("cannot write {}; choose a --progress-dir", path.display()))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("the same import is already running"),
            locked => locked?,
        }
        if resume.restart {
            file.set_len(0)?;
        }
        let saved = fs::read(&path)?;
        // The end of a longer, earlier record may follow it.
        let saved = serde_json::Deserializer::from_slice(&saved).into_iter().next().transpose();
        let saved =
            saved.with_context(|| format!("{} is damaged; pass --restart", path.display()))?;
        let progress = saved.unwrap_or_else(|| {
            let name = Alphanumeric.sample_string(&mut rand::rng(), NAME_CHARS);
            Progress { name, acked: [0; PARTITIONS], bookmark: now.clone() }
        });
        let checkpoint = Self { path, file, progress: Mutex::new(progress) };
        checkpoint.save(&checkpoint.progress())?;
        Ok(checkpoint)
    }

    pub(super) fn progress(&self) -> Progress {
        self.progress.lock().expect("no holder panics").clone()
    }

    pub(super) fn record(&self, partition: usize, acked: u64, bookmark: &Bookmark) -> Result<()> {
        let mut progress = self.progress.lock().expect("no holder panics");
        assert!(acked > progress.acked[partition], "a partition only moves forward");
        progress.acked[partition] = acked;
        progress.bookmark.join(bookmark);
        self.save(&progress)
    }

    /// One small write, which a kill cannot tear.
    fn save(&self, progress: &Progress) -> Result<()> {
        let written = self.file.write_all_at(&serde_json::to_vec(progress)?, 0);
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub(super) fn remove(&self) -> Result<()> {
        fs::remove_file(&self.path)
            .with_context(|| format!("cannot remove {}", self.path.display()))
    }
}
