//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, Index, Inventory};

use crate::tape::{Base, checkpoint_note};

pub fn describe_formats(formats: &mut impl Inventory) {
    formats.shape::<Base>(Format::Checkpoints, "base");
    formats.sample(Format::Checkpoints, "checkpoint", &checkpoint_note(Index(7), "state".into()));
    crate::group::store::describe_format(formats);
}
