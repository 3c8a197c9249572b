//! Checks that read the sources and run no test.

use std::path::Path;

use serde_json::Value;

use crate::nextest;
use crate::shell::{Priority, cargo, root, succeeds, with_priority};

pub(crate) fn is_formatted() -> bool {
    succeeds(&mut cargo("fmt --all --check"))
}

/// Lints the workspace, and then the binary without the lab or any test feature.
pub(crate) fn rust_passes() -> bool {
    let lints = ["--workspace --all-targets", "--no-default-features"];
    let clippy = |what| cargo(&format!("clippy {what} --locked -- -D warnings"));
    needs_nothing_from_testing()
        && nextest::is_ready()
        && lints.iter().all(|what| succeeds(&mut with_priority(Priority::Compiler, &clippy(what))))
        && is_documented()
}

fn is_documented() -> bool {
    let mut doc = with_priority(Priority::Compiler, &cargo("doc --workspace --no-deps --locked"));
    succeeds(doc.env("RUSTDOCFLAGS", "-D warnings"))
}

/// Outside tests, only `cli` may use a crate from `testing/`, and only through a feature.
fn needs_nothing_from_testing() -> bool {
    let mut metadata = cargo("metadata --no-deps --format-version 1");
    let printed = metadata.current_dir(root()).output().expect("cargo runs").stdout;
    let metadata: Value = serde_json::from_slice(&printed).expect("cargo reads the workspace");
    let list = |value: &Value| value.as_array().expect("it is a list").clone();
    let is_in = |path: &Value, folder| {
        path.as_str().is_some_and(|it| Path::new(it).starts_with(root().join(folder)))
    };
    let mut passed = true;
    for user in
        list(&metadata["packages"]).iter().filter(|it| is_in(&it["manifest_path"], "crates"))
    {
        for used in list(&user["dependencies"]).iter().filter(|it| is_in(&it["path"], "testing")) {
            let is_feature_of_cli = user["name"] == "meridian-cli" && used["optional"] == true;
            if !is_feature_of_cli && used["kind"] != "dev" {
                eprintln!("{} may not depend on {}", user["name"], used["name"]);
                passed = false;
            }
        }
    }
    passed
}

pub(crate) fn packages_build() -> bool {
    let unpublished = ["xtask", "*-sim", "*-fuzz", "*-formats", "*-extremes", "*-harness"];
    let excluded = unpublished.iter().flat_map(|name| ["--exclude", name]);
    succeeds(cargo("package --workspace --locked").args(excluded))
}
