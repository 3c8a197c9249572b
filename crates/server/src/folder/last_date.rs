//! Carries the date by which tokens expire over a restart, for a node that has no others to ask.
//!
//! The file is written in place and never synced. One that is stale, or lost, only leaves the node
//! to go by an earlier date, or by its clock.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use meridian_api::trust::{Keyring, LAST_DATE_FILE};

use super::NodeFolder;

const SAVE_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct LastDate {
    path: PathBuf,
    keyring: Arc<Keyring>,
}

impl LastDate {
    /// Gives `keyring` the date that the last run saved.
    pub(crate) fn recall(folder: &NodeFolder, keyring: Arc<Keyring>) -> Self {
        let path = folder.path.join(LAST_DATE_FILE);
        let saved = fs::read_to_string(&path).ok().and_then(|text| text.trim().parse().ok());
        keyring.count_on_from(saved.unwrap_or_default());
        Self { path, keyring }
    }

    /// It blocks, so give it a thread of its own. A file that an operator deletes stays deleted.
    pub(crate) fn save_forever(self) -> ! {
        let (mut options, mut file) = (File::options(), None);
        options.write(true).create(true);
        loop {
            file = file.or_else(|| options.open(&self.path).ok());
            if let Some(file) = &file {
                _ = file.write_all_at(format!("{:20}\n", self.keyring.date()).as_bytes(), 0);
            }
            std::thread::sleep(SAVE_EVERY);
        }
    }
}
