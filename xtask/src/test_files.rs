//! A crate's tests are linked as one program, so a file that no `mod` line names would never run.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use crate::shell::root;

/// Checks that each Rust file in a crate's `tests/` folder is a source of one of `programs`.
pub(crate) fn are_all_linked<'a>(programs: impl Iterator<Item = &'a Path>) -> bool {
    let linked: BTreeSet<PathBuf> = programs.flat_map(sources_of).collect();
    let crates = ["crates", "testing"].into_iter().flat_map(|group| entries(&root().join(group)));
    let files = crates.flat_map(|folder| rust_files(&folder.join("tests")));
    let left_out: Vec<PathBuf> = files.filter(|file| !linked.contains(file)).collect();
    for file in &left_out {
        eprintln!("{} is in no test program; add a `mod` line for it", file.display());
    }
    left_out.is_empty()
}

/// The compiler lists a program's sources in a Makefile beside it, each on a line that ends in a colon.
fn sources_of(program: &Path) -> Vec<PathBuf> {
    let listing = fs::read_to_string(program.with_extension("d")).expect("rustc lists the sources");
    let sources = listing.lines().filter_map(|line| line.strip_suffix(':'));
    sources.filter_map(|source| root().join(source).canonicalize().ok()).collect()
}

fn rust_files(path: &Path) -> Vec<PathBuf> {
    if path.extension().is_some_and(|extension| extension == "rs") {
        return vec![path.canonicalize().expect("the file was just listed")];
    }
    entries(path).iter().flat_map(|entry| rust_files(entry)).collect()
}

/// Is empty for a path that is not a folder.
fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}
