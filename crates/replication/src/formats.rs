//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, FormatRegistry, Index};

use crate::Dissenters;
use crate::tape::{TapeBase, encode_checkpoint};

pub fn describe_formats(formats: &mut impl FormatRegistry) {
    formats.shape::<TapeBase>(Format::Checkpoints, "base");
    formats.sample(Format::Checkpoints, "checkpoint", &encode_checkpoint(Index(7), "state".into()));
    formats.shape::<Dissenters>(Format::Checkpoints, "dissenters");
    crate::group::storage::describe_format(formats);
}
