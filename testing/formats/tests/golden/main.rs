//! Every format is as its golden file says. `cargo xtask record-formats` writes those files.

mod public;
mod sources;
mod stores;

use std::path::Path;

use meridian_formats::{Descriptions, Golden};

fn describe() -> Descriptions {
    let mut formats = Descriptions::default();
    public::describe(&mut formats);
    meridian_replication::describe_formats(&mut formats);
    meridian_log::describe_formats(&mut formats);
    meridian_certifier::describe_formats(&mut formats);
    meridian_roles::describe_formats(&mut formats);
    meridian_storage::describe_formats(&mut formats);
    meridian_stores::describe_formats(&mut formats);
    meridian_stores::postgres::describe_formats(&mut formats);
    meridian_server::describe_formats(&mut formats);
    stores::describe(&mut formats);
    formats
}

#[test]
fn no_format_changes_without_its_version() {
    let golden = Golden(Path::new(env!("CARGO_MANIFEST_DIR")).join("golden"));
    let is_recording = std::env::var_os("MERIDIAN_RECORD_FORMATS").is_some();
    let compare = if is_recording { Golden::record } else { Golden::check };
    let formats = describe();
    let faults = formats.texts().filter_map(|(format, text)| compare(&golden, format, &text).err());
    let faults = Vec::from_iter(faults);
    assert!(faults.is_empty(), "\n{}", faults.join("\n\n"));
}
