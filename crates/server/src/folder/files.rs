//! Durable file replacement, and the limit on open files.

use std::io;
use std::path::Path;

use meridian_storage::volume::{FileSystem, Volume};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Replaces a file atomically and durably. Its parent folders may be new, so they are synced too.
pub fn write_durably(path: &Path, contents: &[u8]) -> io::Result<()> {
    write_durably_on(&FileSystem, path, contents)
}

fn write_durably_on(volume: &dyn Volume, path: &Path, contents: &[u8]) -> io::Result<()> {
    volume.replace(path, contents)?;
    path.parent().map_or(Ok(()), |folder| volume.sync_ancestors(folder))
}

/// Every client has a connection, and the usual limit is a thousand. Call it before starting threads.
pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // macOS reports no maximum, and then refuses anything above its own.
    let raised = [maximum, Some(10_240)]
        .into_iter()
        .any(|current| setrlimit(Resource::Nofile, Rlimit { current, maximum }).is_ok());
    if !raised {
        tracing::warn!("cannot raise the limit on open files");
    }
    grow_descriptor_table();
}

/// Linux doubles the table when it is full. In a process that has threads, every call that makes a
/// descriptor then waits for tens of milliseconds, and a gateway's thread makes them.
fn grow_descriptor_table() {
    let last = usual_descriptors().saturating_sub(1);
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), last.into());
}

fn usual_descriptors() -> u16 {
    getrlimit(Resource::Nofile).current.and_then(|it| it.try_into().ok()).unwrap_or(u16::MAX)
}

#[cfg(test)]
mod tests {
    use meridian_storage::volume::sim_volume::{SimVolume, VolumeState};

    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn the_descriptor_table_is_grown_before_any_client_connects() {
        raise_open_file_limit();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(size.trim().parse::<u64>().unwrap() >= usual_descriptors().into(), "{size}");
    }

    #[test]
    fn a_file_in_new_folders_outlives_a_power_loss_and_is_never_half_replaced() {
        let (volume, path) =
            (SimVolume::new(VolumeState::default(), None), Path::new("/a/b/c/file"));
        for folder in ["/a", "/a/b", "/a/b/c"] {
            volume.create_folder(folder.as_ref()).unwrap();
        }
        write_durably_on(&volume, path, b"old").unwrap();
        let since = volume.steps();
        write_durably_on(&volume, path, b"new").unwrap();
        let left = |state: &VolumeState, mut luck: u8| {
            let state = state.after_power_loss(|| {
                luck = luck.rotate_right(1);
                luck > 127
            });
            SimVolume::new(state, None).read_whole(path).unwrap()
        };
        let states = volume.states();
        for luck in 0..=u8::MAX {
            let is_whole = |state| [b"old", b"new"].map(Vec::from).contains(&left(state, luck));
            assert!(states[since..].iter().all(is_whole));
            assert_eq!(left(&states[volume.steps()], luck), b"new");
        }
    }
}
