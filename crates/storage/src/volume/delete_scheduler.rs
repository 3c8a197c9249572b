//! Frees a large file's space gradually, like RocksDB's `DeleteScheduler`.
//!
//! A file system that discards freed blocks does so within a later sync, which is often the log's.
//! So a file is unlinked at once, and then truncated in steps. If the process ends meanwhile, the
//! file system frees the rest.

use std::fs::{self, File};
use std::io::Result;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

/// About 200 MB a second: more than a writer of normal priority produces.
const STEP_BYTES: u64 = 2 << 20;
const STEP_EVERY: Duration = Duration::from_millis(10);

/// Further files are freed at once.
const WAITING_FILES: usize = 32;

/// Its thread starts with the first large file, and ends once the scheduler is dropped and idle.
#[derive(Default)]
pub struct DeleteScheduler(OnceLock<SyncSender<File>>);

impl DeleteScheduler {
    /// The file must have no readers.
    pub(super) fn remove(&self, path: &Path) -> Result<()> {
        let file = File::options().write(true).open(path);
        fs::remove_file(path)?;
        // A file with another hard link, such as a backup's, must not be truncated.
        let is_ours = |file: &File| {
            file.metadata()
                .is_ok_and(|metadata| metadata.nlink() == 0 && metadata.len() > STEP_BYTES)
        };
        if let Some(file) = file.ok().filter(is_ours) {
            self.0.get_or_init(start).try_send(file).ok();
        }
        Ok(())
    }
}

/// If the thread cannot start, the queue is closed and files are freed at once.
fn start() -> SyncSender<File> {
    let (queue, files) = mpsc::sync_channel(WAITING_FILES);
    thread::Builder::new().name("file-deleter".into()).spawn(move || shorten(&files)).ok();
    queue
}

fn shorten(files: &Receiver<File>) {
    for file in files {
        let mut bytes = file.metadata().map_or(0, |metadata| metadata.len());
        while bytes > 0 && file.set_len(bytes.saturating_sub(STEP_BYTES)).is_ok() {
            bytes = bytes.saturating_sub(STEP_BYTES);
            thread::sleep(STEP_EVERY);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_empties_a_file_unless_that_has_another_name() {
        let (folder, deleter) = (tempfile::tempdir().unwrap(), DeleteScheduler::default());
        let [shared, backup, own] = ["shared", "backup", "own"].map(|it| folder.path().join(it));
        let files = [&shared, &own].map(|path| File::create(path).unwrap());
        files.iter().for_each(|file| file.set_len(3 * STEP_BYTES).unwrap());
        fs::hard_link(&shared, &backup).unwrap();
        for path in [&shared, &own] {
            deleter.remove(path).unwrap();
            assert!(!path.exists());
        }
        while files[1].metadata().unwrap().len() > 0 {
            thread::sleep(STEP_EVERY);
        }
        assert_eq!(backup.metadata().unwrap().len(), 3 * STEP_BYTES);
    }
}
