//! Every read of a shard. Each is from one SQL snapshot, so its rows and its header agree.

use std::collections::BTreeMap;

use meridian_model::query::{Answer, EntityState, Filter, QueryError};
use meridian_model::{Buckets, Key, Position, Selection, limits};
use meridian_stores::answers::{self, Sums};
use meridian_stores::exchange::{self, Version};
use meridian_stores::{AnswerError, Checkpoint, Gauge, Header, Pace, Spec, StoreError};

use crate::connection::Connection;
use crate::row::{self, bigint, column, escape};
use crate::{Claim, write};

const SCRUB_ROWS: i64 = 256;

const HEADER: &str = "SELECT header FROM shards WHERE shard = $1 AND boot = $2";

const GET: &str = "SELECT state FROM unnest($1::text[]) AS entity, LATERAL (
        SELECT since, state FROM versions WHERE key = entity AND until > $2 ORDER BY until LIMIT 1
    ) AS version WHERE since <= $2";

const SCAN: &str = "SELECT state FROM versions
    WHERE key >= $1 AND key <= $2 AND key > $3 AND bucket >= $4 AND bucket < $5
    AND since <= $6 AND until > $6 AND attributes IS NOT NULL ORDER BY key LIMIT $7";

const COUNT: &str = "SELECT count(*) FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND since <= $3 AND until > $3";

const DIGEST: &str = "SELECT state FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND since <= $3 AND until > $3";

const CHECKPOINT: &str = "SELECT state FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND until > $3 ORDER BY key, until DESC";

const SCRUB: &str = "SELECT key, until, state FROM versions
    WHERE bucket >= $1 AND bucket < $2 AND (key, until) > ($3, $4) ORDER BY key, until LIMIT $5";

pub(crate) struct Snapshot {
    connection: Connection,
    header: Header,
}

impl Snapshot {
    pub(crate) fn begin(mut connection: Connection, claim: &Claim) -> Result<Self, StoreError> {
        connection.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")?;
        let own = connection.row(HEADER, &[&claim.place.number(), &claim.boot()])?;
        Ok(Self { connection, header: write::header(&own.ok_or_else(Claim::lost)?)? })
    }

    pub(crate) fn end(self) -> Result<Connection, StoreError> {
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
        at: Position,
        wanted: &[(Key, Selection)],
    ) -> Result<Answer, AnswerError> {
        let mut places = BTreeMap::<&Key, Vec<usize>>::new();
        wanted
            .iter()
            .enumerate()
            .for_each(|(nth, (key, _))| places.entry(key).or_default().push(nth));
        let keys: Vec<String> = places.keys().map(|key| escape(key)).collect();
        let (mut entities, mut bytes) = (vec![EntityState::default(); wanted.len()], 0);
        for row in self.connection.query(GET, &[&keys, &bigint(at)])? {
            let Version { entity, state, .. } = row::version(&row?)?;
            for nth in places.remove(&entity).unwrap_or_default() {
                let cells = state.cells.iter().filter(|it| wanted[nth].1.contains(&it.attribute));
                entities[nth] = EntityState { cells: cells.cloned().collect(), ..state };
                bytes += answers::weight(&entities[nth]);
                if bytes > limits::ANSWER_BYTES {
                    return Err(QueryError::TooLarge.into());
                }
            }
        }
        Ok(Answer::Entities { entities, removals_after: self.header.horizon().removals_after })
    }

    pub(crate) fn scan(
        &mut self,
        (at, own): (Position, Buckets),
        filter: &Filter,
        after: Option<&Key>,
        limit: u32,
    ) -> Result<Answer, AnswerError> {
        // No key that starts with the prefix comes after this.
        let last =
            format!("{}{}", filter.prefix, char::MAX.to_string().repeat(limits::KEY_BYTES / 4));
        let (first, last) = match filter.entity.as_deref() {
            Some(entity) => (entity.max(&filter.prefix), entity.min(&last)),
            None => (&*filter.prefix, &*last),
        };
        let [first, last, after] = [first, last, after.map_or("", |it| it)].map(escape);
        let start = own.start.max(filter.buckets.start).min(own.end) as i16;
        let end = own.end.min(filter.buckets.end) as i16;
        let (at, most) = (bigint(at), i64::from(limit.max(1)) + 1);
        let mut rows =
            self.connection.query(SCAN, &[&first, &last, &after, &start, &end, &at, &most])?;
        answers::page(limit, || {
            let version = rows.next().map(|row| row::version(&row?)).transpose()?;
            Ok(version.map(|it| (it.entity, it.state)))
        })
    }

    pub(crate) fn digest(
        &mut self,
        at: Position,
        spec: &Spec,
        gauge: &Gauge,
    ) -> Result<Answer, AnswerError> {
        let (start, end, at) = (spec.buckets.start as i16, spec.buckets.end as i16, bigint(at));
        let count = self.connection.row(COUNT, &[&start, &end, &at])?.ok_or_else(Claim::lost)?;
        let (count, mut sums) = (column::<i64>(&count, "count")?, Sums::default());
        for (row, done) in self.connection.query(DIGEST, &[&start, &end, &at])?.zip(0..) {
            gauge.show(done, count as u64)?;
            let Version { entity, state, .. } = row::version(&row?)?;
            sums.add(&spec.attributes, &entity, &state);
        }
        Ok(sums.into())
    }

    /// `None` at position 0, where an import may be waiting for its fold.
    pub(crate) fn checkpoint(self, spec: &Spec) -> Result<Option<Box<dyn Checkpoint>>, StoreError> {
        let Self { mut connection, header } = self;
        if header.mark().position == Position::ZERO {
            return Ok(None);
        }
        let (start, end) = (spec.buckets.start as i16, spec.buckets.end as i16);
        let rows =
            connection.query(CHECKPOINT, &[&start, &end, &bigint(header.horizon().oldest)])?;
        let versions = rows.map(move |row| {
            let _open = &connection;
            row::version(&row?)
        });
        exchange::checkpoint(header, Box::new(versions), &spec.tuning).map(Some)
    }
}

/// It holds no snapshot, which would keep the server from vacuuming for hours.
pub(crate) fn scrub(
    mut connection: Connection,
    own: Buckets,
    pace: Pace<'_>,
) -> Result<(), StoreError> {
    let (start, end, mut after) = (own.start as i16, own.end as i16, (String::new(), 0_i64));
    loop {
        let mut bytes = 0;
        for row in connection.query(SCRUB, &[&start, &end, &after.0, &after.1, &SCRUB_ROWS])? {
            let row = row?;
            row::version(&row)?;
            bytes += 2 * column::<&[u8]>(&row, "state")?.len();
            after = (column(&row, "key")?, column(&row, "until")?);
        }
        if bytes == 0 || !pace(bytes) {
            return Ok(());
        }
    }
}
