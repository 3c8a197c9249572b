//! The checks in `testing/interop/`, which need Python, PostgreSQL and the programs in its `tools.py`.
//!
//! The Python packages go in a virtual environment under the target folder. Everything is installed
//! while the tests are being built. Whatever is missing is a failure.

use std::path::Path;
use std::process::Command;

use crate::shell::{installs, succeeds, target};
use crate::tests;

const PREPARATIONS: &[&str] = &[
    "-m pip install --quiet --disable-pip-version-check -r testing/interop/requirements.txt ./clients/python",
    "-m ruff format --no-cache --check clients/python testing/interop testing/audit tools",
    "-m ruff check --no-cache clients/python testing/interop testing/audit tools",
    "-m mypy --strict --cache-dir=/dev/null clients/python/src tools/stages.py tools/upgrade.py",
    "testing/interop/tools.py",
];
const TESTS: &str = "-m pytest testing/interop -n auto --maxprocesses=4 --dist=loadfile";

pub(crate) fn passes() -> bool {
    let venv = target().join("interop");
    let python =
        |line: &str| succeeds(Command::new(venv.join("bin/python")).args(line.split_whitespace()));
    tests::has_postgres()
        && (venv.join("bin/pip").exists() || create(&venv))
        && PREPARATIONS.iter().all(|line| python(line))
        && tests::are_built()
        && python(TESTS)
}

fn create(venv: &Path) -> bool {
    let created =
        installs("python3 -c 'import ensurepip' && command -v pgrep", "python3-venv procps")
            && succeeds(Command::new("python3").args(["-m", "venv", "--clear"]).arg(venv));
    if !created {
        eprintln!("install Python 3.11 or later, with its venv module");
    }
    created
}
