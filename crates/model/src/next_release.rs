//! A stand-in for the next release, to which tests upgrade this one.
//!
//! It raises every format that a node writes, and whatever it seals in a raised version has one more
//! field, which this release has no code to read.

use crate::{Edition, Format, StoreKind};

pub(crate) const RAISED: &[Format] = &[
    Format::Records,
    Format::Checkpoints,
    Format::Log,
    Format::Tables,
    Format::Store(StoreKind::Kv),
    Format::Store(StoreKind::Index),
    Format::Store(StoreKind::Archive),
    Format::Store(StoreKind::Stream),
    Format::Postgres,
    Format::PageToken,
];

/// What follows the value, in something sealed that begins with this version.
pub(crate) fn new_field(format: Format, version: u8) -> &'static [u8] {
    if version > format.version_in(Edition::FOURTH) { b"next" } else { b"" }
}
