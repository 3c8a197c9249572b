//! A killed process leaves its writes in the page cache, so no kill can show a missing sync. Here
//! the nodes run under `power_loss.c`, and a cut leaves each folder with only what was synced.

#![cfg(target_os = "linux")]

use std::fs;
use std::path::{Path, PathBuf};

use super::faults::BackgroundLoad;
use super::harness::DemoProcess;

struct Disk {
    root: PathBuf,
    synced: PathBuf,
}

impl Disk {
    /// Starts a demo on it.
    fn with_demo() -> (Self, DemoProcess) {
        let demo = DemoProcess::under(include_str!("power_loss.c"), |root| {
            fs::create_dir(root.join("synced")).unwrap();
            vec![("DISK", root.to_owned()), ("SYNCED", root.join("synced"))]
        });
        let root = demo.root.path().canonicalize().unwrap();
        (Self { synced: root.join("synced"), root }, demo)
    }

    /// Each file keeps its inode, or the node would take its folder for a copy.
    fn lose_what_is_unsynced(&self, folder: &Path) {
        let path = self.root.join(folder);
        fs::remove_dir_all(&path).ok();
        fs::create_dir(&path).unwrap();
        let saved = |name: &str| fs::read(self.synced.join(name)).unwrap_or_default();
        let entries = saved(&format!("/{}", folder.display()).replace('/', "%"));
        for entry in str::from_utf8(&entries).unwrap().lines() {
            match entry.split_once(' ').unwrap() {
                ("0", name) => self.lose_what_is_unsynced(&folder.join(name)),
                (inode, name) => {
                    let pin = self.synced.join(format!("{inode}.pin"));
                    if fs::read(&pin).unwrap() != saved(inode) {
                        fs::write(&pin, saved(inode)).unwrap();
                    }
                    fs::hard_link(pin, path.join(name)).unwrap();
                }
            }
        }
    }
}

#[tokio::test]
async fn cutting_the_power_under_load_loses_no_ack() {
    let (disk, demo) = Disk::with_demo();
    let load = BackgroundLoad::new(&demo);
    let scenario = async {
        for victims in ["all", "west", "all"] {
            load.more_acks(300).await;
            for node in demo.fault(&format!("kill {victims}")) {
                disk.lose_what_is_unsynced(&Path::new("meridian-demo").join(node));
            }
            demo.heal().await;
        }
    };
    load.during(scenario).await;
    load.check(&demo).await;
    demo.command("verify");
    assert_eq!(demo.logged("starts empty"), [] as [String; 0], "a cut damages nothing");
}
