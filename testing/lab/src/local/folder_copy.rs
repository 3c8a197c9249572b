//! Copies a running node's folder as it was at one instant, while pausing the node very briefly.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// File times come from a coarser clock than ours.
const CLOCK_SLACK: Duration = Duration::from_millis(50);

/// Copies `from` while it changes, calls `pause`, and copies again whatever did change.
pub(crate) fn snapshot(from: &Path, to: &Path, pause: impl FnOnce()) -> io::Result<()> {
    let started = SystemTime::now() - CLOCK_SLACK;
    mirror(from, to, SystemTime::UNIX_EPOCH)?;
    pause();
    mirror(from, to, started)
}

pub(crate) fn remove(dir: &Path) -> io::Result<()> {
    unless_gone(fs::remove_dir_all(dir))
}

/// Makes `to` match `from`, trusting its copies of the files last written before `since`.
fn mirror(from: &Path, to: &Path, since: SystemTime) -> io::Result<()> {
    // Like the node's own folder, since it holds every key's values.
    fs::DirBuilder::new().recursive(true).mode(0o700).create(to)?;
    for entry in fs::read_dir(to)? {
        let entry = entry?;
        match (from.join(entry.file_name()).exists(), entry.file_type()?.is_dir()) {
            (true, _) => {}
            (false, true) => remove(&entry.path())?,
            (false, false) => fs::remove_file(entry.path())?,
        }
    }
    fs::read_dir(from)?.try_for_each(|entry| {
        let entry = entry?;
        let copy = to.join(entry.file_name());
        unless_gone(entry.metadata().and_then(|file| {
            if file.is_dir() {
                return mirror(&entry.path(), &copy, since);
            }
            let copied = copy.metadata().is_ok_and(|copy| copy.len() == file.len());
            if !copied || file.modified()? >= since {
                fs::copy(entry.path(), &copy)?;
            }
            Ok(())
        }))
    })
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_copy_is_the_folder_as_it_was_when_paused() {
        let root = tempfile::tempdir().unwrap();
        let (from, to) = (root.path().join("from"), root.path().join("to"));
        fs::create_dir_all(from.join("kv")).unwrap();
        for file in ["kept", "changed", "removed"] {
            fs::write(from.join("kv").join(file), "old").unwrap();
        }
        let last_moment = || {
            fs::write(from.join("kv/changed"), "new").unwrap();
            fs::rename(from.join("kv/removed"), from.join("added")).unwrap();
        };
        snapshot(&from, &to, last_moment).unwrap();
        let read = |file| fs::read_to_string(to.join(file)).unwrap_or_default();
        let files = ["kv/kept", "kv/changed", "kv/removed", "added"];
        assert_eq!(files.map(read), ["old", "new", "", "old"]);
    }
}
