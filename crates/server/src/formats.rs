//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, Inventory};

use crate::{folder, hello, transport};

pub fn describe_formats(formats: &mut impl Inventory) {
    formats.shape::<folder::Stamp>(Format::Folder, "stamp");
    hello::describe_format(formats);
    transport::frame::describe_format(formats);
}
