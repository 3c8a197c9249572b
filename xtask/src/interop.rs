//! The checks in `interop/`, which need Python, PostgreSQL, an S3 server, Chromium and promtool.
//!
//! The Python packages go in a virtual environment under the target folder. The tests themselves
//! find or install the rest, and start the servers. Whatever is missing is a failure.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::{root, succeeds};

const PYTHON: &[&str] = &[
    "pip install --quiet --disable-pip-version-check -r interop/requirements.txt ./clients/python",
    "ruff format --no-cache --check clients/python interop",
    "ruff check --no-cache clients/python interop",
    "mypy --strict --cache-dir=/dev/null clients/python/src",
    "pytest interop -n auto --maxprocesses=4 --dist=loadfile",
];

pub(crate) fn passes() -> bool {
    let target = env::var_os("CARGO_TARGET_DIR").map_or_else(|| "target".into(), PathBuf::from);
    let venv = root().join(target).join("interop");
    let python = |line: &&str| {
        eprintln!("python -m {line}");
        succeeds(Command::new(venv.join("bin/python")).arg("-m").args(line.split_whitespace()))
    };
    (venv.join("bin/pip").exists() || create(&venv)) && PYTHON.iter().all(python)
}

fn create(venv: &Path) -> bool {
    let create = || succeeds(Command::new("python3").args(["-m", "venv", "--clear"]).arg(venv));
    let install = "[ $(id -u) = 0 ] && apt-get update && apt-get install --yes python3-venv procps";
    let created = create() || (succeeds(Command::new("sh").args(["-c", install])) && create());
    if !created {
        eprintln!("install Python 3.11 or later, with its venv module");
    }
    created
}
