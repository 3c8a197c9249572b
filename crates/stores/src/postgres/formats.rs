//! What this crate encodes, for the tests that hold each format to its version.

use meridian_model::{Format, Inventory, codec};

use crate::Header;
use crate::exchange::Version;

pub fn describe_formats(formats: &mut impl Inventory) {
    formats.shape::<Header>(Format::Postgres, "header");
    formats.shape::<Version>(Format::Postgres, "state");
    let tables = codec::fingerprint(include_str!("tables.sql"));
    formats.sample(Format::Postgres, "hash of tables.sql", &tables.to_le_bytes());
}
