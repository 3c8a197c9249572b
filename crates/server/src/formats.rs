//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, FormatRegistry};

use crate::{folder, hello, transport};

pub fn describe_formats(formats: &mut impl FormatRegistry) {
    formats.shape::<folder::FolderOwner>(Format::Folder, "stamp");
    hello::describe_format(formats);
    transport::frame::describe_format(formats);
}
