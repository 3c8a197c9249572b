//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, FormatRegistry};

use crate::{folder, transport};

pub fn describe_formats(formats: &mut impl FormatRegistry) {
    formats.shape::<folder::FolderOwner>(Format::Folder, "stamp");
    formats.shape::<folder::stamps::RoleOwner>(Format::Folder, "role stamp");
    transport::hello::describe_format(formats);
    transport::frame::describe_format(formats);
}
