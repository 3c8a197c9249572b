//! Reads of a shard. Each uses one SQL snapshot, so its rows and its header agree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meridian_model::query::{DigestFloors, KeyFilter, QueryError};
use meridian_model::{Attributes, Buckets, FoldNumber, Key, Name, Position, Selection, limits};
use tokio_postgres::Row;

use super::PgLease;
use super::connection::{Params, PgConnection, PgRows};
use super::ranges::{RangeChecksums, RowKey, mismatch};
use super::row::{self, FOR_EVER, bigint, column, escape, smallints};
use super::write::ShardRow;
use crate::answers::{self, CellSink, DigestBuilder, ScanBuilder, SelectedNames};
use crate::exchange::{self, EntityVersion};
use crate::{
    AnswerError, AnswerResult, Checkpoint, Horizon, ITEM_WORK, LOOKUP_WORK, QueryMeter, Result,
    ScrubThrottle, StoreSpec, lock,
};

/// The rows that one statement of a scan or a scrub returns, and that one of a get looks up.
const ROWS: usize = 256;

/// A truncation empties the table even for earlier snapshots, so the lock comes first.
const BEGIN: &str =
    "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; LOCK versions, shards IN ACCESS SHARE MODE";

const HEADER: &str =
    "SELECT header, checksum FROM shards WHERE shard = $1 AND boot = fencing_token($2)";

/// The checksum of the rows that the primary key leads to.
const HASH_BY_KEY: &str = "SELECT coalesce(bit_xor(row_hash(versions, until)), 0) AS hash
    FROM versions WHERE bucket >= $1 AND bucket < $2 AND key >= ''";

/// The rows with these keys and names. A whole entity's row has an empty name.
const GET: &str = "SELECT state FROM unnest($1::text[], $2::text[]) AS asked (entity, attribute),
    LATERAL (
        SELECT since, state FROM versions
        WHERE key = entity AND name = attribute AND until > $3 ORDER BY until LIMIT 1
    ) AS version WHERE since <= $3";

const GET_SPLIT: &str = "SELECT state FROM versions
    WHERE key = $1 AND name > '' AND since <= $2 AND until > $2 ORDER BY name";

const SCAN: &str = "SELECT key, name, state FROM versions
    WHERE key >= $1 AND key <= $2 AND (key, name) > ($3, $4) AND bucket >= $5 AND bucket < $6
    AND since <= $7 AND until > $7
    AND (coalesce(attributes, unindexed) IS NOT NULL OR ($9 AND get_byte(state, 1) = 0))
    ORDER BY key, name LIMIT $8";

const COUNT: &str = "SELECT count(*) FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND since <= $3 AND until > $3";

const DIGEST: &str = "SELECT state FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND since <= $3 AND until > $3 ORDER BY key";

const CHECKPOINT_ENTITIES: &str = "SELECT until, state, row_hash(versions, until) FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND name = '' ORDER BY key, until DESC";

const CHECKPOINT_ATTRIBUTES: &str = "SELECT until, state, row_hash(versions, until) FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND name <> ''
    ORDER BY split_at, key, name, until DESC";

const SCRUB: &str = "SELECT key, name, until, state FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND (key, name, until) > ($3, $4, $5)
    ORDER BY key, name, until LIMIT $6";

pub(crate) struct PgSnapshot {
    conn: PgConnection,
    own: ShardRow,
    /// `None` while the rows are those of a discarded copy.
    ranges: Option<Arc<RangeChecksums>>,
}

impl PgSnapshot {
    /// Fails unless the server still has the fold that it is known to have `committed`.
    pub(crate) fn begin(
        mut conn: PgConnection,
        lease: &PgLease,
        committed: FoldNumber,
    ) -> Result<Self> {
        conn.run(BEGIN)?;
        let (row, ranges) = {
            let ranges = lock(&lease.ranges);
            (conn.row(HEADER, &[&lease.location.number(), &lease.boot()])?, ranges.clone())
        };
        let own = ShardRow::parse(&row.ok_or_else(PgLease::lost)?)?;
        // A commit may have failed here, and yet have been made.
        let is_known = ranges.as_ref().is_none_or(|it| it.total() == own.checksum);
        if own.header.mark().fold < committed || !is_known {
            Err(PgLease::lost())
        } else {
            Ok(Self { conn, own, ranges })
        }
    }

    pub(crate) fn verify(mut self, buckets: Buckets) -> Result<()> {
        let (start, end) = smallints(buckets);
        let found = self.conn.row(HASH_BY_KEY, &[&start, &end])?.ok_or_else(PgLease::lost)?;
        if column::<i64>(&found, "hash")? == self.own.checksum { Ok(()) } else { Err(mismatch()) }
    }

    pub(crate) fn end(self) -> Result<PgConnection> {
        self.conn.run("COMMIT")?;
        Ok(self.conn)
    }

    pub(crate) fn query<'a>(
        &'a mut self,
        at: Position,
        meter: &'a QueryMeter,
    ) -> Result<PgQuery<'a>, QueryError> {
        let Horizon { oldest, removals_after } = self.own.header.horizon();
        let newest = self.own.header.mark().position;
        if at < oldest {
            return Err(QueryError::TooOld { oldest, newest });
        }
        let ranges =
            self.ranges.as_deref().filter(|_| at <= newest).ok_or(QueryError::Unavailable)?;
        let (conn, used) = (&mut self.conn, BTreeSet::new());
        Ok(PgQuery { conn, at, removals_after, meter, ranges, used })
    }

    /// `None` at position 0, where an import may be waiting for its fold, and while it would have purged
    /// values. Unless the rows match their checksum, it fails before its last chunk.
    pub(crate) fn checkpoint(self, spec: &StoreSpec) -> Result<Option<Box<dyn Checkpoint>>> {
        let Self { mut conn, own: ShardRow { header, mut checksum, .. }, .. } = self;
        if header.mark().position == Position::ZERO || header.horizon().oldest < spec.purged_through
        {
            return Ok(None);
        }
        let (start, end) = smallints(spec.buckets);
        let oldest = bigint(header.horizon().oldest);
        // The second query is sent only after the first has ended, since a connection answers in
        // order.
        let rows = [CHECKPOINT_ENTITIES, CHECKPOINT_ATTRIBUTES].into_iter().flat_map(move |sql| {
            let (rows, error) = match conn.query(sql, &[&start, &end]) {
                Ok(rows) => (Some(rows), None),
                Err(error) => (None, Some(Err(error))),
            };
            rows.into_iter().flatten().chain(error)
        });
        let mut version = move |row: Option<Result<Row>>| {
            let Some(row) = row.transpose()? else {
                return if checksum == 0 { Ok(None) } else { Err(mismatch()) };
            };
            checksum ^= column::<i64>(&row, "row_hash")?;
            let until: i64 = column(&row, "until")?;
            let ended = (until != FOR_EVER).then_some(Position(until.cast_unsigned()));
            Ok((until > oldest).then_some((row::version(&row)?, ended)))
        };
        let versions = rows.map(Some).chain([None]).filter_map(move |row| version(row).transpose());
        exchange::checkpoint(header, Box::new(versions), &spec.tuning).map(Some)
    }
}

/// One query, at a position that its snapshot can answer at.
pub(crate) struct PgQuery<'a> {
    conn: &'a mut PgConnection,
    at: Position,
    removals_after: Position,
    meter: &'a QueryMeter,
    ranges: &'a RangeChecksums,
    /// The ranges in which a lost or altered row could change the answer.
    used: BTreeSet<usize>,
}

impl PgQuery<'_> {
    /// Notes that the answer depends on the rows from one key and name through another.
    fn depend_on(&mut self, first: (&str, &str), last: (&str, &str)) {
        let first = RowKey::new(first.0, first.1, bigint(self.at));
        self.used.extend(self.ranges.covering(&first, &RowKey::new(last.0, last.1, FOR_EVER)));
    }

    pub(crate) fn get(
        &mut self,
        asked: &[(Key, Selection)],
        mut found: impl CellSink,
    ) -> AnswerResult {
        answers::charge_for_names(self.meter, asked)?;
        for (some, first) in asked.chunks(ROWS).zip((0..).step_by(ROWS)) {
            let keys = BTreeSet::from_iter(some.iter().map(|(key, _)| (key.as_str(), "")));
            let whole = self.look_up(keys)?.map(|row| {
                let version = charged(&row?, self.meter)?;
                Ok((version.entity.clone(), version))
            });
            let whole = whole.collect::<Result<BTreeMap<_, _>, AnswerError>>()?;
            for ((key, selection), nth) in some.iter().zip(first..) {
                if let Some(version) = whole.get(key) {
                    found.begin_entity(nth);
                    self.select(version, &SelectedNames::new(selection), &mut found)?;
                    found.end_entity(version.state.removed_at)?;
                }
            }
        }
        self.ranges.verify(self.conn, &self.used)?;
        Ok(found.finish(self.at, self.removals_after))
    }

    /// The rows with these keys and names, in the same order.
    fn look_up<'a>(
        &mut self,

        rows: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> AnswerResult<PgRows> {
        let (keys, names): (Vec<_>, Vec<_>) =
            rows.into_iter().map(|(key, name)| (escape(key), escape(name))).unzip();
        self.meter.spend(LOOKUP_WORK * keys.len())?;
        for (key, name) in keys.iter().zip(&names) {
            self.depend_on((key, name), (key, name));
        }
        Ok(self.conn.query(GET, &[&keys, &names, &bigint(self.at)])?)
    }

    fn select(
        &mut self,

        whole: &EntityVersion,
        wanted: &SelectedNames<'_>,
        found: &mut impl CellSink,
    ) -> AnswerResult<()> {
        let meter = self.meter;
        let mut take = |version: &EntityVersion| {
            meter.spend(version.state.weight())?;
            let mut cells = version.state.cell_refs().filter(|cell| wanted.contains(cell.0));
            Ok(cells.try_for_each(|cell| found.push(cell))?)
        };
        let (key, at_sql) = (whole.entity.as_str(), bigint(self.at));
        let mut rows = match (whole.split_at, wanted.names()) {
            (None, _) => return take(whole),
            (_, None) => {
                let key = escape(key);
                self.depend_on((&key, ""), (&key, &past_all_names()));
                self.conn.query(GET_SPLIT, &[&key, &at_sql])?
            }
            (_, Some(names)) => self.look_up(names.iter().map(|name| (key, *name)))?,
        };
        rows.try_for_each(|row| take(&charged(&row?, self.meter)?))
    }

    pub(crate) fn scan(
        &mut self,

        (own, filter): (Buckets, &KeyFilter),
        (after, after_attribute): (Option<&Key>, Option<&Name>),
        (limit, lists_marks): (u32, bool),
    ) -> AnswerResult {
        // No key that starts with the prefix comes after this.
        let last =
            format!("{}{}", filter.prefix, char::MAX.to_string().repeat(limits::KEY_BYTES / 4));
        let (first, last) = match filter.entity.as_deref() {
            Some(entity) => (entity.max(&filter.prefix), entity.min(&last)),
            None => (&*filter.prefix, &*last),
        };
        let [first, last] = [first, last].map(escape);
        let start = own.start.max(filter.buckets.start).min(own.end) as i16;
        let end = own.end.min(filter.buckets.end) as i16;
        let mut page = ScanBuilder::new(self.meter, limit, lists_marks);
        let key = after.map_or_else(String::new, |key| escape(key));
        let mut cursor = (key, after_attribute.map_or_else(past_all_names, |name| escape(name)));
        let from = cursor.clone().max((first.clone(), String::new()));
        // The entity that the last page ended in may be a single row, which sorts before `cursor`.
        if let Some((entity, past)) = after.zip(after_attribute).filter(|it| filter.matches(it.0))
            && own.holds(entity)
        {
            for row in self.look_up([(entity.as_str(), "")])? {
                let version = charged(&row?, self.meter)?;
                let mut rest = version.state.cell_refs().filter(|cell| cell.0 > past.as_str());
                rest.try_for_each(|cell| page.push(entity, cell))?;
            }
        }
        let (at, max_rows) = (bigint(self.at), ROWS.min(limit as usize + 1) as i64);
        let mut count = max_rows;
        while count == max_rows && !page.is_full() {
            let (key, name) = &cursor.clone();
            count = 0;
            let params: Params<'_> =
                &[&first, &last, key, name, &start, &end, &at, &max_rows, &lists_marks];
            for row in self.conn.query(SCAN, params)? {
                let (row, is_full) = (row?, page.is_full());
                (count, cursor) = (count + 1, (column(&row, "key")?, column(&row, "name")?));
                if !is_full {
                    let EntityVersion { entity, state, .. } = charged(&row, self.meter)?;
                    state.cell_refs().try_for_each(|cell| page.push(&entity, cell))?;
                }
            }
        }
        let to = if count == max_rows { cursor } else { (last, past_all_names()) };
        self.depend_on((&from.0, &from.1), (&to.0, &to.1));
        self.ranges.verify(self.conn, &self.used)?;
        Ok(page.finish())
    }

    pub(crate) fn digest(
        &mut self,
        buckets: Buckets,
        searchable: &Attributes,
        floors: DigestFloors,
    ) -> AnswerResult {
        let mut sums = DigestBuilder::new(searchable, floors, self.removals_after)?;
        let ((start, end), at) = (smallints(buckets), bigint(self.at));
        let count = self.conn.row(COUNT, &[&start, &end, &at])?.ok_or_else(PgLease::lost)?;
        let count = column::<i64>(&count, "count")?;
        for (row, done) in self.conn.query(DIGEST, &[&start, &end, &at])?.zip(0..) {
            self.meter.report_progress(done, count as u64)?;
            let EntityVersion { entity, state, .. } = row::version(&row?)?;
            sums.add_removal(&entity, state.removed_at);
            state.cell_refs().for_each(|cell| sums.add(&entity, cell));
        }
        Ok(sums.into())
    }
}

fn past_all_names() -> String {
    char::MAX.to_string().repeat(limits::NAME_BYTES)
}

fn charged(row: &Row, meter: &QueryMeter) -> AnswerResult<EntityVersion> {
    meter.spend(ITEM_WORK + column::<&[u8]>(row, "state")?.len())?;
    Ok(row::version(row)?)
}

/// Returns false if `throttle` stopped it. Holds no snapshot, which would keep the server from
/// vacuuming for hours.
pub(crate) fn scrub(
    conn: &mut PgConnection,
    own: Buckets,
    throttle: ScrubThrottle<'_>,
) -> Result<bool> {
    let ((start, end), max_rows) = (smallints(own), ROWS as i64);
    let mut after = (String::new(), String::new(), 0_i64);
    loop {
        let mut bytes = 0;
        for row in conn.query(SCRUB, &[&start, &end, &after.0, &after.1, &after.2, &max_rows])? {
            let row = row?;
            row::version(&row)?;
            bytes += 2 * column::<&[u8]>(&row, "state")?.len();
            after = (column(&row, "key")?, column(&row, "name")?, column(&row, "until")?);
        }
        if bytes == 0 || !throttle(bytes) {
            return Ok(bytes == 0);
        }
    }
}
