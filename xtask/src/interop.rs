//! The checks in `testing/interop/`, which need Python, PostgreSQL and the programs in its `tools.py`.
//!
//! The Python packages go in a virtual environment under the target folder. Everything is installed
//! while the tests are being built. Whatever is missing is a failure.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use crate::shell::{has_postgres, installs, succeeds, target};
use crate::{build, machine};

const INSTALL: &str = "-m pip install --quiet --disable-pip-version-check -r testing/interop/requirements.txt ./clients/python";
const TESTS: &str = "-m pytest testing/interop --dist=loadfile --durations=10";
/// Each worker runs a demo of nine nodes, and often a browser or a database beside it.
const CORES_FOR_A_WORKER: usize = 3;

/// The lints and the tests run side by side, and share it.
static HAS_ENVIRONMENT: LazyLock<bool> = LazyLock::new(|| {
    (venv().join("bin/pip").exists() || create(&venv())) && succeeds(&mut python(INSTALL))
});

pub(crate) fn passes() -> bool {
    *HAS_ENVIRONMENT
        && has_postgres()
        && succeeds(&mut python("testing/interop/tools.py"))
        && succeeds(&mut python("testing/interop/java_build.py"))
        && build::has_tests()
        && passes_tests()
}

fn passes_tests() -> bool {
    let (folder, workers) = (machine::folder_in_memory(), machine::cores() / CORES_FOR_A_WORKER);
    let mut pytest = python(&format!("{TESTS} --numprocesses={}", workers.max(1)));
    succeeds(pytest.env("TMPDIR", folder.path()))
}

pub(crate) fn passes_lints() -> bool {
    *HAS_ENVIRONMENT && succeeds(&mut python("testing/interop/lint.py"))
}

fn venv() -> PathBuf {
    target().join("interop")
}

fn python(line: &str) -> Command {
    let mut python = Command::new(venv().join("bin/python"));
    python.args(line.split_whitespace());
    python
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
