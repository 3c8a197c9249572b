//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, Inventory};
use meridian_protocol::records::Fold;

use crate::sequencer::Sum;
use crate::stripe::State;

pub fn describe_formats(formats: &mut impl Inventory) {
    formats.shape::<State>(Format::Checkpoints, "stripe");
    formats.shape::<Sum>(Format::Checkpoints, "sequencer");
    formats.shape::<Fold>(Format::Checkpoints, "merger");
}
