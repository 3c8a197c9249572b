//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, Inventory};

use crate::engine::disk::{manifest, summary};
use crate::log;

pub fn describe_formats(formats: &mut impl Inventory) {
    log::item::describe_format(formats);
    formats.shape::<manifest::Stored>(Format::Tables, "manifest");
    formats.shape::<summary::Summary>(Format::Tables, "summary");
}
