//! A node that meets what another release wrote says so, and changes nothing.
//!
//! The fixture is what a bare `start` left after a write and a transaction, when every format was
//! at version 3. Only the zeros at the ends of its logs have been cut.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::process::Signal;

use super::harness::{RunningCommand, contents, eventually, meridian};

const START: &str = "start --dir data --listen 127.0.0.1:0";

fn fixture() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/folder-3")
}

fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    contents(dir).into_iter().filter_map(|(path, bytes)| Some((path, bytes?))).collect()
}

fn put(dir: &Path, from: &BTreeMap<PathBuf, Vec<u8>>) {
    let _ = fs::remove_dir_all(dir);
    for (path, bytes) in from {
        fs::create_dir_all(dir.join(path).with_file_name("")).unwrap();
        fs::write(dir.join(path), bytes).unwrap();
    }
}

/// Starts a node, which must stop by itself, and name version 3 of `format` as the reason.
async fn assert_refuses(root: &Path, format: &str) {
    let log = root.join("log");
    let mut command = meridian(root, START);
    command.stdout(Stdio::null()).stderr(fs::File::create(&log).unwrap());
    let mut node = RunningCommand(command.spawn().unwrap());
    let exit = eventually("a refusal", async || node.0.try_wait().unwrap()).await;
    let said = fs::read_to_string(log).unwrap();
    assert_eq!(exit.code(), Some(1), "{said}");
    assert!(said.contains(&format!("version 3 of the {format} format")), "{said}");
    assert!(!said.contains("panicked") && !said.contains("damaged"), "{said}");
}

#[test]
fn the_version_names_the_commit() {
    let mut git = Command::new("git");
    let head = git.args(["rev-parse", "--short=8", "HEAD"]).output().map(|it| it.stdout);
    let head = String::from_utf8(head.unwrap_or_default()).unwrap();
    let known = option_env!("MERIDIAN_COMMIT").or(head.lines().next()).unwrap_or("unknown");
    let said = meridian(Path::new("."), "--version").output().unwrap().stdout;
    let said = String::from_utf8(said).unwrap().replace("-dirty", "");
    assert_eq!(said, format!("meridian {} ({known})\n", env!("CARGO_PKG_VERSION")));
}

#[tokio::test]
async fn a_folder_of_another_release_is_refused_and_left_as_it_is() {
    let root = tempfile::tempdir().unwrap();
    let (data, old) = (root.path().join("data"), files(&fixture()));
    put(&data, &old);
    assert_refuses(root.path(), "folder").await;
    assert_eq!(files(&data), old);
}

/// Here the folder's owner file gives no warning, as when an operator moves one role's folder by hand.
#[tokio::test]
async fn nor_is_one_roles_folder_of_another_release_taken_for_damaged() {
    let root = tempfile::tempdir().unwrap();
    let data = root.path().join("data");
    assert!(RunningCommand::until_ready(root.path(), START).0.stop(Signal::TERM));
    let new = files(&data);
    for (role, format) in [
        ("hub", "log"),
        ("stripe-0", "log"),
        ("kv-0", "tables"),
        ("index-0", "tables"),
        ("stream-0", "tables"),
        ("archive-0", "archive"),
    ] {
        let old = files(&fixture().join(role));
        put(&data, &new);
        put(&data.join(role), &old);
        assert_refuses(root.path(), format).await;
        assert_eq!(files(&data.join(role)), old, "{role}");
    }
}
