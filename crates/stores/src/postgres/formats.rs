//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, FormatRegistry, codec};

use crate::StoreHeader;
use crate::exchange::EntityVersion;

pub fn describe_formats(formats: &mut impl FormatRegistry) {
    formats.shape::<StoreHeader>(Format::Postgres, "header");
    formats.shape::<EntityVersion>(Format::Postgres, "state");
    let tables = codec::fingerprint(include_str!("tables.sql"));
    formats.sample(Format::Postgres, "hash of tables.sql", &tables.to_le_bytes());
}
