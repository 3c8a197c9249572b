//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, Inventory};

use crate::judge::Lasting;

pub fn describe_formats(formats: &mut impl Inventory) {
    formats.shape::<Lasting>(Format::Checkpoints, "judge");
}
