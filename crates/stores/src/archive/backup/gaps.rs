//! Finds the positions that a backup's log skipped, or lost in an earlier restore.
//!
//! Nothing lists them, but they show in any backup. The date index has the last position of every
//! fold, and the objects have every write. Between those there can only be one fold's transactions
//! that wrote nothing, or else a leap. And a leap ends where a tick's positions begin.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use meridian_model::{Position, Timeline};

use super::Backup;
use crate::archive::object::ObjectMeta;

/// The last position that is known to be in use, for each tick's floor.
#[derive(Default)]
struct UsedTicks(BTreeMap<Position, Position>);

impl UsedTicks {
    fn note(&mut self, position: Position) {
        let last = self.0.entry(Timeline::floor_under(position)).or_default();
        *last = position.max(*last);
    }
}

impl Backup {
    /// In order, as far as the fold that has `through`. Each ends at a floor, which is a position that
    /// stands for the state before the gap; or else at a restore's entry.
    pub(super) fn gaps(&self, through: Position) -> Result<Vec<Range<Position>>> {
        let mut firsts = self.shards.iter().filter_map(|shard| shard.objects.first());
        let start = self.start().max(Position(firsts.any(|it| it.is_imported()).into()));
        let (mut long_folds, mut after) = (Vec::new(), start);
        self.visit_marks(through, |marks| {
            for (_, last) in marks {
                if last > after + Timeline::SHORTEST_GAP {
                    long_folds.push((after, last, UsedTicks::default()));
                }
                after = after.max(last);
            }
            Ok(())
        })?;
        for shard in &self.shards {
            let mut objects = Vec::from_iter(shard.objects.iter().map(AsRef::as_ref));
            objects.retain(|object: &&ObjectMeta| {
                let first = long_folds.partition_point(|it| it.1 < object.first_position);
                first < long_folds.partition_point(|it| it.0 < object.last_position)
            });
            shard.scan(objects.into_iter(), |row| {
                let fold = long_folds.partition_point(|it| it.1 < row.position);
                if let Some((.., used)) = long_folds.get_mut(fold).filter(|it| it.0 < row.position)
                {
                    used.note(row.position);
                }
            })?;
        }
        let mut gaps = Vec::new();
        for (mut after, last, mut used) in long_folds {
            // A history that was restored through a floor ends there, with no position of the tick below.
            used.0.insert(Timeline::floor_under(last.next()), last);
            for (floor, last) in used.0 {
                let end = *self.summary.caveats.restores.get(&floor.next()).unwrap_or(&floor);
                gaps.extend((floor > after + Timeline::SHORTEST_GAP).then(|| after.next()..end));
                after = last;
            }
        }
        Ok(gaps)
    }
}
