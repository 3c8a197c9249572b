//! The damaged or outdated folders that have been set aside in a node's folder.
//!
//! Most of a damaged folder is sound, and may be the last copy of its data. So it is kept, however
//! full the disk is, until it is *released*: until a sound copy is known to exist. After that it is
//! only of use to an operator who is curious, and is deleted when its space is wanted.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it does IO")]

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use crate::lock;
use crate::space::{SpaceMonitor, size_of_folder};
use crate::volume::{FileSystem, Volume};

/// An empty file, in a folder that has been released.
const RELEASED: &str = "released";

/// So that no name is given to another folder while it is being deleted.
static NAMES: Mutex<()> = Mutex::new(());

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Damaged,
    /// It is in a format that this build does not read. Once released, it is of use to nobody.
    Outdated,
}

impl Reason {
    fn extension(self) -> &'static str {
        match self {
            Self::Damaged => "damaged",
            Self::Outdated => "outdated",
        }
    }

    fn of(folder: &Path) -> Option<Self> {
        let is_named = |it: &Self| folder.extension().is_some_and(|name| name == it.extension());
        [Self::Damaged, Self::Outdated].into_iter().find(is_named)
    }
}

/// Renames a role's folder, and returns its new path.
pub fn set_aside(role: &Path, reason: Reason, space: &SpaceMonitor) -> io::Result<PathBuf> {
    discard_released(&role.with_file_name(""));
    // An operator may have put a released folder back.
    match fs::remove_file(role.join(RELEASED)) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        removed => removed.and_then(|()| FileSystem.sync_folder(role))?,
    }
    let aside = space.retry_until_space(|| {
        let (_names, extension) = (lock(&NAMES), reason.extension());
        let numbered = (2..).map(|nth| role.with_extension(format!("{nth}.{extension}")));
        let mut names = [role.with_extension(extension)].into_iter().chain(numbered);
        let aside = names.find(|name| !name.exists()).expect("there is no end of names");
        fs::rename(role, &aside).map(|()| aside)
    })?;
    FileSystem.sync_parent(role).map(|()| aside)
}

/// The folders that one role has set aside, and not released.
pub fn kept(role: &Path) -> Vec<PathBuf> {
    let is_kept = |it: &PathBuf| it.file_prefix() == role.file_name() && !is_released(it);
    folders(&role.with_file_name("")).filter(is_kept).collect()
}

/// Call it only once a sound copy of the role's data is known to exist. Returns whether the folders
/// should be [discarded](discard_released) now, since they are large or outdated.
pub fn release(role: &Path, space: &SpaceMonitor) -> bool {
    let (mut bytes, mut is_outdated) = (0, false);
    for folder in kept(role) {
        bytes += size_of_folder(&folder);
        is_outdated |= Reason::of(&folder) == Some(Reason::Outdated);
        // The disk may be too full even for that.
        if fs::write(folder.join(RELEASED), "").is_err() {
            let _ = fs::remove_dir_all(folder);
        }
    }
    is_outdated || bytes > space.reserve()
}

pub fn discard_released(node: &Path) {
    let _names = lock(&NAMES);
    folders(node).filter(|it| is_released(it)).for_each(|it| drop(fs::remove_dir_all(it)));
}

pub fn is_set_aside(folder: &Path) -> bool {
    Reason::of(folder).is_some()
}

fn is_released(folder: &Path) -> bool {
    folder.join(RELEASED).exists()
}

fn folders(node: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let paths = fs::read_dir(node).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| is_set_aside(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_folders_of_a_role_that_has_been_refilled_are_ever_deleted() {
        let (node, space) = (tempfile::tempdir().unwrap(), SpaceMonitor::fixed(16, 0));
        let [one, ten] = ["kv-1", "kv-10"].map(|role| node.path().join(role));
        let damage = |role: &Path| {
            fs::create_dir_all(role).unwrap();
            fs::write(role.join("data"), "more than the reserve").unwrap();
            set_aside(role, Reason::Damaged, &space).unwrap()
        };
        let asides = [damage(&one), damage(&one), damage(&ten)];
        let left = || {
            discard_released(node.path());
            asides.each_ref().map(|aside| aside.join("data").exists())
        };
        assert_eq!(left(), [true; 3]);
        assert!(release(&one, &space));
        fs::rename(&asides[0], &one).unwrap();
        assert_eq!(damage(&one), asides[0]);
        assert_eq!(left(), [true, false, true]);
    }
}
