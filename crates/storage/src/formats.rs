//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, FormatRegistry};

use crate::engine::disk::{footer, manifest};
use crate::log;

pub fn describe_formats(formats: &mut impl FormatRegistry) {
    log::item::describe_format(formats);
    formats.shape::<manifest::EncodedManifest>(Format::Tables, "manifest");
    formats.shape::<footer::TableFooter>(Format::Tables, "summary");
}
