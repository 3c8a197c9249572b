//! Checksums of ranges of a shard's rows, so that a read can tell that no row is missing.
//!
//! The server may lose rows without a word, so these are kept in memory: the leaves of a hash tree,
//! whose root is the checksum in the shard's row. A range is split only after its rows have been
//! read and have matched, so none ever takes damage for the truth.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use meridian_model::{Buckets, limits};
use tokio_postgres::Row;

use super::connection::PgConnection;
use super::row::{column, smallints};
use crate::{Result, StoreError, StoreSpec};

/// Beyond this many, ranges grow instead, and so does the cost of a read.
const MAX_RANGES: usize = 16_384;

/// What a row counts for, beside its state.
const ROW_BYTES: i64 = 64;

/// The whole shard is quicker to sort than to read through its primary key.
const READ_ALL: &str =
    "SELECT key, name, until, octet_length(state) AS bytes, row_hash(versions, until) AS hash
    FROM versions WHERE bucket >= $1 AND bucket < $2 ORDER BY key || '', name, until";

/// Selects from the rows of some ranges, whose bounds are given as an array for each column.
///
/// An index scan heeds only the first column of a row as its upper bound, and would run on through
/// every version and attribute of the last key. So each column of that bound has a scan of its own.
macro_rules! from_ranges {
    ($columns:literal, $order:literal) => {
        concat!(
            "SELECT ",
            $columns,
            " FROM unnest($3::text[], $4::text[], $5::bigint[], $6::text[], $7::text[], $8::bigint[])
                AS range (k1, n1, u1, k2, n2, u2),
            LATERAL (
                (SELECT v, key, name, until FROM versions AS v
                WHERE (key, name, until) >= (k1, n1, u1) AND key < k2
                AND bucket >= $1 AND bucket < $2 OFFSET 0)
                UNION ALL (SELECT v, key, name, until FROM versions AS v
                WHERE key = k2 AND name < n2 AND (name, until) >=
                    (CASE WHEN k1 = k2 THEN n1 ELSE '' END, CASE WHEN k1 = k2 THEN u1 ELSE 0 END)
                AND bucket >= $1 AND bucket < $2 OFFSET 0)
                UNION ALL (SELECT v, key, name, until FROM versions AS v
                WHERE key = k2 AND name = n2 AND until < u2
                AND until >= CASE WHEN (k1, n1) = (k2, n2) THEN u1 ELSE 0 END
                AND bucket >= $1 AND bucket < $2 OFFSET 0)
            ) AS found ",
            $order
        )
    };
}

const READ_RANGES: &str = from_ranges!(
    "key, name, until, octet_length((v).state) AS bytes, row_hash(v, until) AS hash",
    "ORDER BY key, name, until"
);

const HASH_RANGES: &str = from_ranges!("coalesce(bit_xor(row_hash(v, until)), 0) AS hash", "");

/// What tells a row from the others, in the order of the primary key.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RowKey {
    pub(crate) key: String,
    pub(crate) name: String,
    pub(crate) until: i64,
}

impl RowKey {
    pub(crate) fn new(key: &str, name: &str, until: i64) -> Self {
        Self { key: key.into(), name: name.into(), until }
    }

    pub(crate) fn parse(row: &Row) -> Result<Self> {
        Ok(Self::new(column(row, "key")?, column(row, "name")?, column(row, "until")?))
    }

    fn past_all() -> Self {
        Self::new(&char::MAX.to_string().repeat(limits::KEY_BYTES / 4 + 1), "", 0)
    }

    fn columns<'a>(keys: impl Iterator<Item = &'a Self>) -> (Vec<&'a str>, Vec<&'a str>, Vec<i64>) {
        keys.map(|it| (&*it.key, &*it.name, it.until)).collect()
    }
}

/// The rows from `start` up to the start of the next.
#[derive(Clone, Default)]
struct RowRange {
    start: Arc<RowKey>,
    checksum: i64,
    /// The bytes that it has gained since it was last read.
    growth: i64,
}

#[derive(Clone)]
pub(crate) struct RangeChecksums {
    buckets: Buckets,
    /// In order. The first starts before any row.
    ranges: Vec<RowRange>,
    range_bytes: i64,
    max_ranges: usize,
}

impl RangeChecksums {
    /// One range, whose rows are yet to be read.
    pub(crate) fn new(spec: &StoreSpec, checksum: i64) -> Self {
        let ranges = vec![RowRange { checksum, growth: i64::MAX / 2, ..RowRange::default() }];
        let range_bytes = spec.tuning.split_bytes as i64 / 8;
        let max_ranges = (spec.tuning.save_bytes / 256).clamp(2, MAX_RANGES);
        Self { buckets: spec.buckets, ranges, range_bytes, max_ranges }
    }

    pub(crate) fn total(&self) -> i64 {
        self.ranges.iter().fold(0, |total, range| total ^ range.checksum)
    }

    pub(crate) fn insert(&mut self, key: &RowKey, hash: i64, state_bytes: i64) {
        self.toggle(key, hash, ROW_BYTES + state_bytes);
    }

    pub(crate) fn remove(&mut self, key: &RowKey, hash: i64, state_bytes: i64) {
        self.toggle(key, hash, -(ROW_BYTES + state_bytes));
    }

    fn toggle(&mut self, key: &RowKey, hash: i64, growth: i64) {
        let nth = self.find(key);
        self.ranges[nth].checksum ^= hash;
        self.ranges[nth].growth += growth;
    }

    fn find(&self, key: &RowKey) -> usize {
        self.ranges.partition_point(|range| *range.start <= *key).saturating_sub(1)
    }

    /// The numbers of the ranges that hold these rows.
    pub(crate) fn covering(&self, first: &RowKey, last: &RowKey) -> RangeInclusive<usize> {
        self.find(first)..=self.find(last)
    }

    /// Compares those ranges with the rows that `conn` sees, which must be of the same moment.
    pub(crate) fn verify(&self, conn: &mut PgConnection, numbers: &BTreeSet<usize>) -> Result<()> {
        if numbers.is_empty() {
            return Ok(());
        }
        let (past_all, (start, end)) = (RowKey::past_all(), smallints(self.buckets));
        let start_of = |nth: usize| self.ranges.get(nth).map_or(&past_all, |range| &*range.start);
        let (k1, n1, u1) = RowKey::columns(numbers.iter().map(|nth| start_of(*nth)));
        let (k2, n2, u2) = RowKey::columns(numbers.iter().map(|nth| start_of(nth + 1)));
        let found = conn.row(HASH_RANGES, &[&start, &end, &k1, &n1, &u1, &k2, &n2, &u2])?;
        let found = column::<i64>(&found.ok_or_else(mismatch)?, "hash")?;
        let expected = numbers.iter().fold(0, |sum, nth| sum ^ self.ranges[*nth].checksum);
        if found == expected { Ok(()) } else { Err(mismatch()) }
    }

    /// Verifies and splits the ranges that have grown, and drops those that are empty.
    pub(crate) fn rebalance(&mut self, conn: &mut PgConnection) -> Result<()> {
        let (start, end) = smallints(self.buckets);
        let mut old = std::mem::take(&mut self.ranges).into_iter().peekable();
        while let Some(range) = old.next() {
            let is_first = self.ranges.is_empty();
            if range.growth <= self.range_bytes {
                if is_first || range.checksum != 0 {
                    self.push(range);
                }
                continue;
            }
            let rows = if is_first && old.peek().is_none() {
                conn.query(READ_ALL, &[&start, &end])?
            } else {
                let to =
                    old.peek().map_or_else(|| RowKey::past_all().into(), |it| it.start.clone());
                let (k1, n1, u1) = RowKey::columns([&*range.start].into_iter());
                let (k2, n2, u2) = RowKey::columns([&*to].into_iter());
                conn.query(READ_RANGES, &[&start, &end, &k1, &n1, &u1, &k2, &n2, &u2])?
            };
            self.push_pieces(range, rows)?;
        }
        Ok(())
    }

    fn push_pieces(
        &mut self,
        whole: RowRange,
        rows: impl Iterator<Item = Result<Row>>,
    ) -> Result<()> {
        let RowRange { start, checksum: mut unread, .. } = whole;
        let (mut piece, mut filled) = (RowRange { start, ..RowRange::default() }, 0);
        for row in rows {
            let row = row?;
            let hash: i64 = column(&row, "hash")?;
            let bytes = ROW_BYTES + i64::from(column::<i32>(&row, "bytes")?);
            if filled > 0 && filled + bytes > self.range_bytes {
                self.push(piece);
                piece = RowRange { start: RowKey::parse(&row)?.into(), ..RowRange::default() };
                filled = 0;
            }
            (piece.checksum, unread, filled) =
                (piece.checksum ^ hash, unread ^ hash, filled + bytes);
        }
        self.push(piece);
        if unread == 0 { Ok(()) } else { Err(mismatch()) }
    }

    /// Joins the ranges in pairs, if there are too many.
    fn push(&mut self, range: RowRange) {
        self.ranges.push(range);
        if self.ranges.len() > self.max_ranges {
            let join = |pair: &[RowRange]| RowRange {
                start: Arc::clone(&pair[0].start),
                checksum: pair.iter().fold(0, |sum, range| sum ^ range.checksum),
                growth: pair.iter().map(|range| range.growth).sum(),
            };
            self.ranges = self.ranges.chunks(2).map(join).collect();
            self.range_bytes = self.range_bytes.saturating_mul(2);
        }
    }
}

pub(crate) fn mismatch() -> StoreError {
    StoreError::Damaged("rows of the table `versions` have been lost, added or changed".into())
}
