//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, FormatRegistry};

use crate::certifier::CertifierCheckpoint;

pub fn describe_formats(formats: &mut impl FormatRegistry) {
    formats.shape::<CertifierCheckpoint>(Format::Checkpoints, "certifier");
}
