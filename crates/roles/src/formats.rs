//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, Inventory};

use crate::gateway::pages::Page;
use crate::stripe::upkeep::Checkpoint;

pub fn describe_formats(formats: &mut impl Inventory) {
    formats.shape::<Checkpoint>(Format::Checkpoints, "shares");
    formats.shape::<Page>(Format::PageToken, "page");
}
