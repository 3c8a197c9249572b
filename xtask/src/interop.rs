//! The checks in `testing/interop/`, which need Python, PostgreSQL and the programs in its `tools.py`.
//!
//! The Python packages go in a virtual environment under the target folder. Everything is installed
//! while the tests are being built. Whatever is missing is a failure.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use crate::shell::{installs, succeeds, target};
use crate::tests;

const INSTALL: &str = "-m pip install --quiet --disable-pip-version-check -r testing/interop/requirements.txt ./clients/python";
const TESTS: &str = "-m pytest testing/interop -n auto --maxprocesses=4 --dist=loadfile";

/// The lints and the tests run side by side, and share it.
static HAS_ENVIRONMENT: LazyLock<bool> =
    LazyLock::new(|| (venv().join("bin/pip").exists() || create(&venv())) && python(INSTALL));

pub(crate) fn passes() -> bool {
    *HAS_ENVIRONMENT
        && tests::has_postgres()
        && python("testing/interop/tools.py")
        && tests::are_built()
        && python(TESTS)
}

pub(crate) fn passes_lints() -> bool {
    *HAS_ENVIRONMENT && python("testing/interop/lint.py")
}

fn venv() -> PathBuf {
    target().join("interop")
}

fn python(line: &str) -> bool {
    succeeds(Command::new(venv().join("bin/python")).args(line.split_whitespace()))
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
