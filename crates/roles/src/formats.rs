//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, FormatRegistry, ScanCursor};

use crate::gateway::pages::PageCursor;
use crate::stripe::maintenance::StripeCheckpoint;

pub fn describe_formats(formats: &mut impl FormatRegistry) {
    formats.shape::<StripeCheckpoint>(Format::Checkpoints, "shares");
    formats.shape::<PageCursor>(Format::PageToken, "page");
    formats.shape::<ScanCursor>(Format::PageToken, "scan");
}
