//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, FormatRegistry};
use meridian_protocol::records::Fold;

use crate::DoubtfulTimes;
use crate::sequencer::SealedTotals;
use crate::stripe::StripeState;

pub fn describe_formats(formats: &mut impl FormatRegistry) {
    formats.shape::<StripeState>(Format::Checkpoints, "stripe");
    formats.shape::<SealedTotals>(Format::Checkpoints, "sequencer");
    formats.shape::<Fold>(Format::Checkpoints, "merger");
    formats.shape::<DoubtfulTimes>(Format::Checkpoints, "doubtful times");
}
