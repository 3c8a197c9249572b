//! Moves a user's data between files and a running cluster, as an ordinary client.
//!
//! [`import`] reads CSV, JSON Lines and Parquet. [`export`] writes one snapshot as Parquet, which
//! imports again to the same entities. Neither's memory grows with the size of the data.

mod attribute_map;
mod checksum;
pub mod export;
pub mod import;

/// What a transfer tells its user while it runs.
pub trait Observer: Send + Sync {
    /// A stage begins, which has `total` steps if that is known.
    fn begin(&self, stage: &'static str, total: Option<u64>);

    /// So many more of the stage's steps are done.
    fn advance(&self, steps: u64);

    /// A choice was made that the user may not expect.
    fn note(&self, text: &str);

    /// A row was left out.
    fn bad_row(&self, row: import::BadRow);
}

/// Whether a float holds every integer up to this size exactly.
fn fits_float(number: i64) -> bool {
    number.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS
}
