//! Gives a large file's space back a little at a time.
//!
//! A file system that tells the disk of freed blocks does so within a later sync, which is often
//! the log's. So a file loses its name at once, and is then shortened in steps. If the process
//! ends meanwhile, the file system frees the rest.

use std::fs::{self, File};
use std::io::Result;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

/// That makes about 200 MB a second, which is more than a brisk writer makes.
const STEP_BYTES: u64 = 2 << 20;
const STEP_EVERY: Duration = Duration::from_millis(10);

/// Any more are freed at once.
const WAITING_FILES: usize = 32;

/// Its thread starts with the first large file, and ends after the last.
#[derive(Default)]
pub struct DeleteScheduler(OnceLock<SyncSender<File>>);

impl DeleteScheduler {
    /// Nobody may be reading the file.
    pub(super) fn remove(&self, path: &Path) -> Result<()> {
        let file = File::options().write(true).open(path);
        fs::remove_file(path)?;
        // Another name for it, such as a backup's, must keep its bytes.
        let is_ours = |file: &File| {
            file.metadata().is_ok_and(|about| about.nlink() == 0 && about.len() > STEP_BYTES)
        };
        if let Some(file) = file.ok().filter(is_ours) {
            self.0.get_or_init(start).try_send(file).ok();
        }
        Ok(())
    }
}

/// Without a thread the queue is closed, and files are freed at once.
fn start() -> SyncSender<File> {
    let (queue, files) = mpsc::sync_channel(WAITING_FILES);
    thread::Builder::new().name("janitor".into()).spawn(move || shorten(&files)).ok();
    queue
}

fn shorten(files: &Receiver<File>) {
    for file in files {
        let mut bytes = file.metadata().map_or(0, |about| about.len());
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
        let (folder, delete_scheduler) = (tempfile::tempdir().unwrap(), DeleteScheduler::default());
        let [shared, backup, own] = ["shared", "backup", "own"].map(|it| folder.path().join(it));
        let files = [&shared, &own].map(|path| File::create(path).unwrap());
        files.iter().for_each(|file| file.set_len(3 * STEP_BYTES).unwrap());
        fs::hard_link(&shared, &backup).unwrap();
        for path in [&shared, &own] {
            delete_scheduler.remove(path).unwrap();
            assert!(!path.exists());
        }
        while files[1].metadata().unwrap().len() > 0 {
            thread::sleep(STEP_EVERY);
        }
        assert_eq!(backup.metadata().unwrap().len(), 3 * STEP_BYTES);
    }
}
