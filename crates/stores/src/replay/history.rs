//! The writes in a range of positions, as a replay carries them.

use meridian_model::{Date, Entry, Name, Position, Region, RequestId, Write};
use meridian_protocol::records::FeedBatch;
use serde::{Deserialize, Serialize};

/// An imported entity is a row at position 0.
pub(crate) type Row = (Position, Write);

/// Each list is in order of position.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ReplayedHistory {
    /// Those of one position are in key order.
    pub(crate) rows: Vec<Row>,
    /// Only for a stream or an archive. An entry has none if its release kept no times.
    pub(crate) sources: Vec<(Position, EntrySource)>,
    /// Only for an archive: the marks of its date index.
    pub(crate) dates: Vec<(Date, Position)>,
}

/// When an entry was merged, and where it came from.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct EntrySource {
    pub(crate) time: Date,
    /// A region's name. After a restore, it may be another cluster's.
    pub(crate) origin: Name,
    pub(crate) id: Option<RequestId>,
}

impl ReplayedHistory {
    pub(crate) fn source_of(&self, position: Position) -> Option<&EntrySource> {
        let at = self.sources.binary_search_by_key(&position, |(at, _)| *at).ok()?;
        Some(&self.sources[at].1)
    }

    pub(super) fn append(&mut self, Self { rows, sources, dates }: Self) {
        self.rows.extend(rows);
        self.sources.extend(sources);
        self.dates.extend(dates);
    }

    /// Takes what each part has through a position, and keeps what is after `after`.
    pub(super) fn merged<'a>(
        parts: impl Iterator<Item = &'a mut Self>,
        (after, through): (Position, Position),
    ) -> Self {
        fn take<T>(
            from: &mut Vec<T>,
            to: &mut Vec<T>,
            span: [Position; 2],
            at: fn(&T) -> Position,
        ) {
            let count = from.partition_point(|it| at(it) <= span[1]);
            to.extend(from.drain(..count).filter(|it| at(it) > span[0]));
        }
        let mut all = Self::default();
        for part in parts {
            take(&mut part.rows, &mut all.rows, [after, through], |it| it.0);
            take(&mut part.sources, &mut all.sources, [after, through], |it| it.0);
            take(&mut part.dates, &mut all.dates, [after, through], |it| it.1);
        }
        all.rows.sort_by(|one, next| (one.0, &one.1.entity).cmp(&(next.0, &next.1.entity)));
        all.sources.sort_by_key(|(position, _)| *position);
        all.dates.sort_by_key(|(date, position)| (*position, *date));
        all.dates.dedup();
        all
    }

    /// The batches that cover `span`, which has no entries yet. For a stream, `regions` are the
    /// cluster's, and the floor rises past any entry whose origin is not among them.
    pub(super) fn into_batches(
        mut self,
        span: FeedBatch,
        regions: Option<&[Name]>,
    ) -> Vec<FeedBatch> {
        let (mut batches, mut open) = (Vec::new(), span.clone());
        for (position, write) in std::mem::take(&mut self.rows) {
            if let Some(last) = open.entries.last_mut().filter(|last| last.position == position) {
                last.writes.push(write);
                continue;
            }
            let source = self.source_of(position);
            let origin = source.and_then(|it| regions?.iter().position(|name| *name == it.origin));
            if regions.is_some() && origin.is_none() {
                open.floor = open.floor.max(position);
                continue;
            }
            let date = source.map(|it| it.time);
            if let Some(last) = open.entries.last().filter(|_| open.date != date) {
                let next = FeedBatch { after: last.position, ..span.clone() };
                batches.push(FeedBatch { through: next.after, ..open });
                open = next;
            }
            let origin = Region(origin.unwrap_or_default() as u8);
            let id = source.and_then(|it| it.id.clone());
            open.date = date;
            open.entries.push(Entry { position, origin, id, writes: [write].into() });
        }
        batches.push(open);
        batches
    }
}
