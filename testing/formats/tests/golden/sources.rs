//! A new type that no format reaches could change unnoticed. So the sources are searched for them.

use std::fs;
use std::path::Path;

/// Those that encode for a disk or for another process.
const CRATES: [&str; 9] = [
    "model",
    "protocol",
    "replication",
    "log",
    "certifier",
    "roles",
    "storage",
    "stores",
    "server",
];

/// The starts of the paths of the types that need no version.
const EXEMPT: &[&str] = &[
    // These copy the bytes of other types, and their own test holds them to that.
    "meridian_roles::stripe::splice::",
    // The golden files show these, by way of the types that are converted from them.
    "meridian_model::as_of::StoredMarked",
    "meridian_model::query::StoredCell",
    "meridian_model::transaction::Stored",
    "meridian_replication::dedup::StoredHorizons",
    "meridian_replication::dedup::session::StoredMarks",
    // Tests restore the files that earlier builds wrote.
    "meridian_stores::archive::backup::",
    // It is only measured, to charge a call for its memory.
    "meridian_roles::gateway::calls::read::search::Hits",
    // Calls cross the wire as protobuf or JSON. Only the benchmark's own record holds them encoded.
    "meridian_model::api::",
    // These are only ever JSON or TOML, which name their fields.
    "meridian_model::caveats::",
    "meridian_model::cluster::change::",
    "meridian_model::cluster::configuration::",
    "meridian_model::edition::",
    "meridian_model::cluster::file::",
    "meridian_model::cluster::sets::",
    "meridian_model::entry_counts::",
    "meridian_model::restore::Lineage",
    "meridian_protocol::log_cut::",
    "meridian_protocol::role::AdminCommand",
    "meridian_protocol::status::",
    "meridian_protocol::trouble::",
    "meridian_server::admin::backups::",
    "meridian_server::admin::purge::",
    "meridian_server::status::",
    "meridian_storage::space::",
    "meridian_server::histogram::",
];

#[test]
fn every_type_that_can_be_encoded_is_in_some_format() {
    let mut types = Vec::new();
    for name in CRATES {
        let sources =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates").join(name).join("src");
        find_types(&sources, &format!("meridian_{name}"), &mut types);
    }
    assert!(types.iter().any(|path| path == "meridian_protocol::message::Message"));
    let formats = crate::describe();
    types.retain(|path| !formats.holds(path) && !EXEMPT.iter().any(|it| path.starts_with(it)));
    assert!(
        types.is_empty(),
        "add these to their crates' `describe_formats`, or to `EXEMPT`: {types:#?}"
    );
}

/// Adds the full path of each type in a file or a folder that derives `Serialize`.
fn find_types(path: &Path, module: &str, types: &mut Vec<String>) {
    for entry in fs::read_dir(path).into_iter().flatten() {
        let path = entry.unwrap().path();
        match path.file_stem().unwrap().to_str().unwrap() {
            "tests" => {}
            "lib" | "mod" => find_types(&path, module, types),
            name => find_types(&path, &format!("{module}::{name}"), types),
        }
    }
    let source = fs::read_to_string(path).unwrap_or_default();
    for item in source.split("\n#[derive(").skip(1) {
        let (derives, rest) = item.split_once(")]").unwrap();
        let words = rest.split(|it: char| !it.is_alphanumeric());
        let name = words.skip_while(|word| !["struct", "enum"].contains(word)).nth(1).unwrap();
        if derives.contains("Serialize") {
            types.push(format!("{module}::{name}"));
        }
    }
}
