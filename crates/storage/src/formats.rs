//! Describes this crate's disk formats, for the golden-file tests.

use meridian_model::{Format, FormatRegistry};

use crate::engine::disk::{footer, manifest};
use crate::log;

pub fn describe_formats(formats: &mut impl FormatRegistry) {
    log::item::describe_format(formats);
    formats.shape::<manifest::EncodedManifest>(Format::Tables, "manifest");
    formats.shape::<footer::TableFooter>(Format::Tables, "footer");
}
