//! What this crate encodes, for the tests that hold each format to its version.

use bytes::Bytes;
use meridian_model::{Format, Index, Inventory};

use crate::tape::Base;

pub fn describe_formats(formats: &mut impl Inventory) {
    formats.shape::<Base>(Format::Checkpoints, "base");
    formats.shape::<Option<(Index, Bytes)>>(Format::Checkpoints, "checkpoint");
    crate::group::store::describe_format(formats);
}
