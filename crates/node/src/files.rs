//! Small things about files that the standard library leaves to its caller.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Replaces a file, so that a crash leaves the old contents or the new.
pub fn write_durably(path: &Path, contents: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_parent(path)
}

/// Makes it durable that `path` exists, or that it does not.
pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    File::open(parent.unwrap_or(Path::new(".")))?.sync_all()
}

pub(crate) fn open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Every client has a connection, and the usual limit is a thousand.
pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // macOS reports no maximum, and then refuses anything above its own.
    let raised = [maximum, Some(10_240)]
        .into_iter()
        .any(|current| setrlimit(Resource::Nofile, Rlimit { current, maximum }).is_ok());
    if !raised {
        tracing::warn!("cannot raise the limit on open files");
    }
}
