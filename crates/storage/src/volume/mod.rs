//! The file-system trait that logs and stores use, so that tests can cut the power between any two
//! calls.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "a store meets the disk")]

mod delete_scheduler;
mod output;
#[cfg(any(test, feature = "sim-volume"))]
pub mod sim_volume;
pub mod slow;
mod throttled;

use std::fs::{self, File};
use std::io::{Error, ErrorKind, Result, Write};
use std::os::unix::fs::FileExt;
#[cfg(target_os = "linux")]
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

pub use delete_scheduler::DeleteScheduler;
pub use output::OutputVolume;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
pub use throttled::{ThrottledWriter, WritePriority};

/// The alignment of a direct write's offset, length and memory.
pub const BLOCK_BYTES: usize = 4_096;

/// Creating, renaming or removing a file is durable only once its folder has been synced. Reading
/// what the disk has lost fails with [`ErrorKind::InvalidData`].
pub trait Volume: Send + Sync {
    /// The folder may exist already.
    fn create_folder(&self, folder: &Path) -> Result<()>;
    fn list(&self, folder: &Path) -> Result<Vec<PathBuf>>;
    /// Fails with [`ErrorKind::Unsupported`] on a file system that cannot do this.
    fn sync_folder(&self, folder: &Path) -> Result<()>;
    /// Truncates the file if it exists.
    fn create(&self, path: &Path) -> Result<Box<dyn FileHandle>>;
    fn open(&self, path: &Path) -> Result<Box<dyn FileHandle>>;
    /// Opens or creates a file for aligned writes, with `O_DIRECT` where the file system allows it.
    fn open_direct(&self, path: &Path) -> Result<Box<dyn FileHandle>>;
    fn rename(&self, from: &Path, to: &Path) -> Result<()>;
    fn remove(&self, path: &Path) -> Result<()>;

    /// For a large file that nobody has open. Its space may be freed a little later.
    fn remove_throttled(&self, path: &Path, _: &DeleteScheduler) -> Result<()> {
        self.remove(path)
    }

    fn read_whole(&self, path: &Path) -> Result<Vec<u8>> {
        let file = self.open(path)?;
        let mut bytes = vec![0; file.bytes()? as usize];
        file.read(0, &mut bytes).map(|()| bytes)
    }

    /// Atomically and durably replaces a file's contents.
    fn replace(&self, path: &Path, contents: &[u8]) -> Result<()> {
        let temporary = path.with_added_extension("new");
        let mut file = self.create(&temporary)?;
        let written = file.append(contents).and_then(|()| file.sync());
        // On a full disk, half a file would take the last of the space.
        written.inspect_err(|_| drop(self.remove(&temporary)))?;
        self.rename(&temporary, path)?;
        self.sync_parent(path)
    }

    /// Makes the creation or removal of `path` durable.
    fn sync_parent(&self, path: &Path) -> Result<()> {
        path.parent().map_or(Ok(()), |parent| self.sync_folder(parent))
    }

    /// Syncs every folder above `path`, since any of them may be new.
    fn sync_ancestors(&self, path: &Path) -> Result<()> {
        use ErrorKind::{PermissionDenied, ReadOnlyFilesystem, Unsupported};
        // We could not have created anything in a folder that fails in one of these ways.
        let skipped = [PermissionDenied, ReadOnlyFilesystem, Unsupported];
        path.ancestors().try_for_each(|path| match self.sync_parent(path) {
            Err(error) if skipped.contains(&error.kind()) => Ok(()),
            synced => synced,
        })
    }
}

pub trait FileHandle: Send + Sync {
    fn bytes(&self) -> Result<u64>;
    fn read(&self, at: u64, into: &mut [u8]) -> Result<()>;
    fn append(&mut self, bytes: &[u8]) -> Result<()>;
    /// Until the next sync, a power loss may keep any of its sectors, and lose the others.
    fn write(&mut self, at: u64, bytes: &[u8]) -> Result<()>;
    fn sync(&mut self) -> Result<()>;

    /// Returns false instead of blocking on the disk. The kernel may start the read anyway, so that
    /// a later one waits less.
    fn read_cached(&self, at: u64, into: &mut [u8]) -> Result<bool> {
        self.read(at, into).map(|()| true)
    }

    /// A hint that nothing should be read ahead.
    fn expect_random_reads(&self) {}

    /// A hint that what has been synced need not stay in the page cache.
    fn evict(&self) {}
}

/// How many files and sockets this process may have open.
pub fn open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

pub struct FileSystem;

impl Volume for FileSystem {
    fn create_folder(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)
    }

    fn list(&self, folder: &Path) -> Result<Vec<PathBuf>> {
        let files = fs::read_dir(folder).map_err(of_read)?;
        files.map(|file| Ok(file.map_err(of_read)?.path())).collect()
    }

    fn sync_folder(&self, folder: &Path) -> Result<()> {
        slow::wait();
        // The parent of a bare name is the empty path.
        let folder = if folder.as_os_str().is_empty() { Path::new(".") } else { folder };
        File::open(folder)?.sync_all().map_err(|error| match error.kind() {
            ErrorKind::InvalidInput | ErrorKind::Unsupported => Error::new(
                ErrorKind::Unsupported,
                format!("{} is on a file system that cannot sync a folder", folder.display()),
            ),
            _ => error,
        })
    }

    fn create(&self, path: &Path) -> Result<Box<dyn FileHandle>> {
        Ok(Box::new(File::create(path)?))
    }

    fn open(&self, path: &Path) -> Result<Box<dyn FileHandle>> {
        Ok(Box::new(File::open(path).map_err(of_read)?))
    }

    fn open_direct(&self, path: &Path) -> Result<Box<dyn FileHandle>> {
        let mut options = File::options();
        options.write(true).create(true).truncate(false);
        #[cfg(target_os = "linux")]
        if let Ok(file) =
            options.clone().custom_flags(rustix::fs::OFlags::DIRECT.bits().cast_signed()).open(path)
        {
            return Ok(Box::new(file));
        }
        Ok(Box::new(options.open(path)?))
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> Result<()> {
        fs::remove_file(path)
    }

    fn remove_throttled(&self, path: &Path, deleter: &DeleteScheduler) -> Result<()> {
        deleter.remove(path)
    }
}

/// A bad sector, or a checksum that the file system itself finds wrong, damages one file. Unlike a
/// failed write, it leaves no doubt about the others.
fn of_read(error: Error) -> Error {
    match Errno::from_io_error(&error) {
        Some(Errno::IO | Errno::BADMSG) => Error::new(ErrorKind::InvalidData, error),
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN | Errno::NODATA) => Error::new(ErrorKind::InvalidData, error),
        _ => error,
    }
}

impl FileHandle for File {
    fn bytes(&self) -> Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, at: u64, into: &mut [u8]) -> Result<()> {
        self.read_exact_at(into, at).map_err(of_read)
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.write_all(bytes)
    }

    fn write(&mut self, at: u64, bytes: &[u8]) -> Result<()> {
        self.write_all_at(bytes, at)
    }

    fn sync(&mut self) -> Result<()> {
        slow::wait();
        self.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn read_cached(&self, at: u64, into: &mut [u8]) -> Result<bool> {
        use rustix::io::{ReadWriteFlags, preadv2};
        match preadv2(self, &mut [std::io::IoSliceMut::new(into)], at, ReadWriteFlags::NOWAIT) {
            Ok(read) => Ok(read == into.len()),
            Err(Errno::AGAIN) => Ok(false),
            // Not every file system supports the flag. A real failure will recur here.
            Err(_) => FileHandle::read(self, at, into).map(|()| true),
        }
    }

    #[cfg(target_os = "linux")]
    fn expect_random_reads(&self) {
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::Random);
    }

    #[cfg(target_os = "linux")]
    fn evict(&self) {
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::StoreError;
    use crate::failure::RoleFailure;

    /// Nothing is mapped at address 0, and the kernel reports that as it does a bad sector.
    #[test]
    fn a_sector_that_cannot_be_read_is_damage_and_not_a_failed_disk() {
        let file = FileSystem.open("/proc/self/mem".as_ref()).unwrap();
        let read = || file.read(0, &mut [0]).unwrap_err();
        assert!(matches!(read().into(), StoreError::Damaged(_)), "{}", read());
        assert!(matches!(read().into(), RoleFailure::Damaged(_)));
    }

    /// No simulated disk can show this. The kernel refuses to sync a device that keeps nothing.
    #[test]
    fn every_sync_reaches_the_kernel() {
        let device = Path::new("/dev/null");
        let file = FileSystem.open_direct(device).unwrap().sync();
        assert_eq!(file.unwrap_err().kind(), ErrorKind::InvalidInput);
        assert_eq!(FileSystem.sync_folder(device).unwrap_err().kind(), ErrorKind::Unsupported);
    }
}
