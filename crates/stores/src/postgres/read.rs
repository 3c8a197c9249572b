//! Every read of a shard. Each is from one SQL snapshot, so its rows and its header agree.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::query::{KeyFilter, QueryAnswer, QueryError};
use meridian_model::{Buckets, Key, Name, Position, Selection, limits};
use tokio_postgres::Row;

use super::connection::{PgConnection, PgRows};
use super::row::{self, FOR_EVER, bigint, column, escape};
use super::{PgLease, write};
use crate::answers::{self, DigestBuilder, GetBuilder, ScanBuilder, SelectedNames};
use crate::exchange::{self, EntityVersion};
use crate::{
    AnswerError, Checkpoint, ITEM_WORK, LOOKUP_WORK, QueryMeter, ScrubThrottle, StoreError,
    StoreHeader, StoreSpec,
};

/// What one statement of a scan or a scrub gives, and the entities that one of a get looks up.
const ROWS: usize = 256;

const HEADER: &str = "SELECT header FROM shards WHERE shard = $1 AND boot = $2";

/// The rows with these keys and names. That of a whole entity has no name.
const GET: &str = "SELECT state FROM unnest($1::text[], $2::text[]) AS asked (entity, attribute),
    LATERAL (
        SELECT since, state FROM versions
        WHERE key = entity AND name = attribute AND until > $3 ORDER BY until LIMIT 1
    ) AS version WHERE since <= $3";

const GET_SPLIT: &str = "SELECT state FROM versions
    WHERE key = $1 AND name > '' AND since <= $2 AND until > $2 ORDER BY name";

const SCAN: &str = "SELECT key, name, state FROM versions
    WHERE key >= $1 AND key <= $2 AND (key, name) > ($3, $4) AND bucket >= $5 AND bucket < $6
    AND since <= $7 AND until > $7 AND attributes IS NOT NULL ORDER BY key, name LIMIT $8";

const COUNT: &str = "SELECT count(*) FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND since <= $3 AND until > $3";

const DIGEST: &str = "SELECT state FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND since <= $3 AND until > $3 ORDER BY key";

const CHECKPOINT_ENTITIES: &str = "SELECT until, state FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND until > $3 AND name = '' ORDER BY key, until DESC";

const CHECKPOINT_ATTRIBUTES: &str = "SELECT until, state FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND until > $3 AND name <> ''
    ORDER BY split_at, key, name, until DESC";

const SCRUB: &str = "SELECT key, name, until, state FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND (key, name, until) > ($3, $4, $5)
    ORDER BY key, name, until LIMIT $6";

pub(crate) struct PgSnapshot {
    connection: PgConnection,
    header: StoreHeader,
}

impl PgSnapshot {
    pub(crate) fn begin(mut connection: PgConnection, claim: &PgLease) -> Result<Self, StoreError> {
        connection.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")?;
        let own = connection.row(HEADER, &[&claim.place.number(), &claim.boot()])?;
        Ok(Self { connection, header: write::header(&own.ok_or_else(PgLease::lost)?)? })
    }

    pub(crate) fn end(self) -> Result<PgConnection, StoreError> {
        self.connection.run("COMMIT")?;
        Ok(self.connection)
    }

    pub(crate) fn check(&self, at: Position) -> Result<(), QueryError> {
        let (oldest, newest) = (self.header.horizon().oldest, self.header.mark().position);
        if at < oldest {
            return Err(QueryError::TooOld { oldest, newest });
        }
        if at > newest { Err(QueryError::Unavailable) } else { Ok(()) }
    }

    pub(crate) fn get(
        &mut self,
        (at, query_meter): (Position, &QueryMeter),
        asked: &[(Key, Selection)],
    ) -> Result<QueryAnswer, AnswerError> {
        answers::charge_for_names(query_meter, asked)?;
        let mut found = GetBuilder::new(query_meter, asked.len());
        for (some, first) in asked.chunks(ROWS).zip((0..).step_by(ROWS)) {
            let keys = BTreeSet::from_iter(some.iter().map(|(key, _)| (key.as_str(), "")));
            let whole = self.look_up((at, query_meter), keys)?.map(|row| {
                let version = charged(&row?, query_meter)?;
                Ok((version.entity.clone(), version))
            });
            let whole = whole.collect::<Result<BTreeMap<_, _>, AnswerError>>()?;
            for ((key, selection), nth) in some.iter().zip(first..) {
                if let Some(version) = whole.get(key) {
                    self.select(
                        (at, query_meter),
                        version,
                        &SelectedNames::new(selection),
                        &mut found,
                    )?;
                    found.end_entity(nth, version.state.removed_at);
                }
            }
        }
        Ok(found.finish(at, self.header.horizon().removals_after))
    }

    /// The rows with these keys and names, in the same order.
    fn look_up<'a>(
        &mut self,
        (at, query_meter): (Position, &QueryMeter),
        places: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> Result<PgRows, AnswerError> {
        let (keys, names): (Vec<_>, Vec<_>) =
            places.into_iter().map(|(key, name)| (escape(key), escape(name))).unzip();
        query_meter.spend(LOOKUP_WORK * keys.len())?;
        Ok(self.connection.query(GET, &[&keys, &names, &bigint(at)])?)
    }

    fn select(
        &mut self,
        (at, query_meter): (Position, &QueryMeter),
        whole: &EntityVersion,
        wanted: &SelectedNames<'_>,
        found: &mut GetBuilder<'_>,
    ) -> Result<(), AnswerError> {
        let mut take = |version: &EntityVersion| {
            query_meter.spend(version.state.cells.weight())?;
            let mut cells = version.state.cells.borrowed().filter(|cell| wanted.contains(cell.0));
            Ok(cells.try_for_each(|cell| found.push(cell))?)
        };
        let (key, at_sql) = (whole.entity.as_str(), bigint(at));
        let mut rows = match (whole.split_at, wanted.names()) {
            (None, _) => return take(whole),
            (_, None) => self.connection.query(GET_SPLIT, &[&escape(key), &at_sql])?,
            (_, Some(names)) => {
                self.look_up((at, query_meter), names.iter().map(|name| (key, *name)))?
            }
        };
        rows.try_for_each(|row| take(&charged(&row?, query_meter)?))
    }

    pub(crate) fn scan(
        &mut self,
        (at, query_meter): (Position, &QueryMeter),
        (own, filter): (Buckets, &KeyFilter),
        (after, after_attribute): (Option<&Key>, Option<&Name>),
        limit: u32,
    ) -> Result<QueryAnswer, AnswerError> {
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
        let mut page = ScanBuilder::new(query_meter, limit);
        let past_all = char::MAX.to_string().repeat(limits::NAME_BYTES);
        let key = after.map_or_else(String::new, |key| escape(key));
        let mut place = (key, after_attribute.map_or(past_all, |name| escape(name)));
        // The entity that the last page ended in may be in one row, and that comes before `place`.
        if let Some((entity, past)) = after.zip(after_attribute).filter(|it| filter.matches(it.0))
            && own.holds(entity)
        {
            for row in self.look_up((at, query_meter), [(entity.as_str(), "")])? {
                let version = charged(&row?, query_meter)?;
                let mut rest = version.state.cells.borrowed().filter(|cell| cell.0 > past.as_str());
                rest.try_for_each(|cell| page.push(entity, cell))?;
            }
        }
        let (at, most) = (bigint(at), ROWS.min(limit as usize + 1) as i64);
        let mut count = most;
        while count == most && !page.is_full() {
            let (key, name) = &place.clone();
            count = 0;
            for row in self
                .connection
                .query(SCAN, &[&first, &last, key, name, &start, &end, &at, &most])?
            {
                let (row, is_full) = (row?, page.is_full());
                (count, place) = (count + 1, (column(&row, "key")?, column(&row, "name")?));
                if !is_full {
                    let EntityVersion { entity, state, .. } = charged(&row, query_meter)?;
                    state.cells.borrowed().try_for_each(|cell| page.push(&entity, cell))?;
                }
            }
        }
        Ok(page.finish())
    }

    pub(crate) fn digest(
        &mut self,
        at: Position,
        spec: &StoreSpec,
        query_meter: &QueryMeter,
    ) -> Result<QueryAnswer, AnswerError> {
        let (start, end, at) = (spec.buckets.start as i16, spec.buckets.end as i16, bigint(at));
        let count = self.connection.row(COUNT, &[&start, &end, &at])?.ok_or_else(PgLease::lost)?;
        let (count, mut sums) =
            (column::<i64>(&count, "count")?, DigestBuilder::new(&spec.attributes));
        for (row, done) in self.connection.query(DIGEST, &[&start, &end, &at])?.zip(0..) {
            query_meter.show(done, count as u64)?;
            let EntityVersion { entity, state, .. } = row::version(&row?)?;
            state.cells.borrowed().for_each(|cell| sums.add(&entity, cell));
        }
        Ok(sums.into())
    }

    /// `None` at position 0, where an import may be waiting for its fold.
    pub(crate) fn checkpoint(
        self,
        spec: &StoreSpec,
    ) -> Result<Option<Box<dyn Checkpoint>>, StoreError> {
        let Self { mut connection, header } = self;
        if header.mark().position == Position::ZERO {
            return Ok(None);
        }
        let (start, end) = (spec.buckets.start as i16, spec.buckets.end as i16);
        let oldest = bigint(header.horizon().oldest);
        // The second is asked only when the first has ended, since a connection answers in order.
        let rows = [CHECKPOINT_ENTITIES, CHECKPOINT_ATTRIBUTES].into_iter().flat_map(move |sql| {
            let (rows, error) = match connection.query(sql, &[&start, &end, &oldest]) {
                Ok(rows) => (Some(rows), None),
                Err(error) => (None, Some(Err(error))),
            };
            rows.into_iter().flatten().chain(error)
        });
        let versions = rows.map(|row| {
            let (row, position) = (row?, |until: i64| Position(until.cast_unsigned()));
            let until = Some(column(&row, "until")?).filter(|until| *until != FOR_EVER);
            Ok((row::version(&row)?, until.map(position)))
        });
        exchange::checkpoint(header, Box::new(versions), &spec.tuning).map(Some)
    }
}

fn charged(row: &Row, query_meter: &QueryMeter) -> Result<EntityVersion, AnswerError> {
    query_meter.spend(ITEM_WORK + column::<&[u8]>(row, "state")?.len())?;
    Ok(row::version(row)?)
}

/// It holds no snapshot, which would keep the server from vacuuming for hours.
pub(crate) fn scrub(
    mut connection: PgConnection,
    own: Buckets,
    pace: ScrubThrottle<'_>,
) -> Result<(), StoreError> {
    let (start, end, most) = (own.start as i16, own.end as i16, ROWS as i64);
    let mut after = (String::new(), String::new(), 0_i64);
    loop {
        let mut bytes = 0;
        for row in connection.query(SCRUB, &[&start, &end, &after.0, &after.1, &after.2, &most])? {
            let row = row?;
            row::version(&row)?;
            bytes += 2 * column::<&[u8]>(&row, "state")?.len();
            after = (column(&row, "key")?, column(&row, "name")?, column(&row, "until")?);
        }
        if bytes == 0 || !pace(bytes) {
            return Ok(());
        }
    }
}
