//! Carries the date by which tokens expire over a restart, for a node that has no others to ask.
//!
//! The file is written in place and never synced. One that is stale, damaged or lost only leaves the node
//! to go by an earlier date, or by its clock.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use meridian_api::trust::{Keyring, LAST_DATE_FILE};
use meridian_model::{Format, codec};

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
        keyring.count_on_from(read(&path).unwrap_or_default());
        Self { path, keyring }
    }

    /// It blocks, so give it a thread of its own. A file that an operator deletes stays deleted.
    pub(crate) fn save_forever(self) -> ! {
        let (mut options, mut file) = (File::options(), None);
        options.write(true).create(true);
        loop {
            file = file.or_else(|| options.open(&self.path).ok());
            if let Some(file) = &file {
                _ = write(file, self.keyring.date());
            }
            std::thread::sleep(SAVE_EVERY);
        }
    }
}

fn read(path: &Path) -> Option<u64> {
    codec::unseal(Format::Folder, &fs::read(path).ok()?).ok()
}

fn write(file: &File, date: u64) -> io::Result<()> {
    let sealed = codec::seal(Format::Folder, &date);
    file.write_all_at(&sealed, 0)?;
    file.set_len(sealed.len() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_date_is_not_believed() {
        let file = tempfile::NamedTempFile::new().unwrap();
        [u64::MAX, 1_800_000_000].into_iter().for_each(|it| write(file.as_file(), it).unwrap());
        assert_eq!(read(file.path()), Some(1_800_000_000));
        let sound = fs::read(file.path()).unwrap();
        for offset in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[offset] ^= 1;
            fs::write(file.path(), damaged).unwrap();
            assert_eq!(read(file.path()), None, "byte {offset}");
        }
    }
}
