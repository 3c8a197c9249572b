//! The programs that the checks run. Each is built once, by the first check that asks for it.

use std::path::PathBuf;
use std::sync::LazyLock;

use crate::nextest;
use crate::shell::{Priority, cargo, succeeds, target, with_priority};

/// Builds every test program, the `meridian` binary, the simulator and the examples.
pub(crate) fn has_tests() -> bool {
    static IS_BUILT: LazyLock<bool> =
        LazyLock::new(|| succeeds(&mut cargo("test --workspace --locked --no-run")));
    *IS_BUILT
}

/// Where [`has_next_release`] puts its binary.
pub(crate) fn next_release() -> PathBuf {
    target().join("next-release/debug/meridian")
}

/// Builds `meridian` with newer formats, for the audit to upgrade to.
pub(crate) fn has_next_release() -> bool {
    static IS_BUILT: LazyLock<bool> = LazyLock::new(|| {
        // With any test among the targets, dependencies keep the features that the tests gave them,
        // and are not built again. `fork` is a small one.
        let mut build = cargo("build --workspace --locked --bin meridian --test fork");
        build.args(["--features", "meridian-cli/next-release"]);
        // The two builds share their intermediate files, but not the folder of their binaries.
        build.arg("--target-dir").arg(target().join("next-release"));
        let mut build = with_priority(Priority::Compiler, &build);
        nextest::is_ready() && succeeds(build.env("CARGO_BUILD_BUILD_DIR", target()))
    });
    *IS_BUILT
}
