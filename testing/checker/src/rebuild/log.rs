//! One partition of the log as the checker rebuilt it, and its entities at any position.
//!
//! No state is stored. A value is found by looking up the last write to it, or else by asking
//! for the entity in `S(0)`.

use std::cell::OnceCell;

use foldhash::HashMap;
use meridian_model::{Changes, Field, Key, Position, Transaction, ValueRef, WriteTarget};

use super::coverage::Coverage;
use super::marks::Standing;
use super::timeline::{PlacedWrite, Timeline, UnplacedWrites, WHOLE};
use crate::Setup;
use crate::imported::ImportedEntities;
use crate::record::{FrameOffset, RecordedHistory, WriteRef};
use crate::rules::KnownValue;
use crate::setup::Partition;

pub(crate) struct RebuiltLog<'a> {
    pub record: RecordedHistory,
    pub setup: &'a Setup<'a>,
    pub coverage: Coverage,
    pub timelines: Timelines,
    pub imported: ImportedEntities,
}

pub(crate) struct Timelines {
    pub partition: Partition,
    pub entities: HashMap<Key, Timeline>,
    /// Unplaced writes whose target is not known, and so could be any entity.
    pub anywhere: Timeline,
}

impl Timelines {
    pub(crate) fn get_mut(&mut self, key: &str) -> &mut Timeline {
        self.entities.entry(key.into()).or_default()
    }

    /// Notes that `transaction` may have written, somewhere after `after`.
    pub(crate) fn add_unplaced_writes(&mut self, transaction: &Transaction, after: Position) {
        for intent in &transaction.writes {
            match &intent.target {
                WriteTarget::Key(key) if !self.partition.holds(key) => {}
                WriteTarget::Key(key) => self.get_mut(key).add_intent(intent, after),
                WriteTarget::From(_) => self.anywhere.add_intent(intent, after),
            }
        }
    }
}

impl RebuiltLog<'_> {
    pub(crate) fn entity<'e>(&'e self, key: &'e str) -> EntityHistory<'e> {
        let timeline = self.timelines.entities.get(key);
        EntityHistory { log: self, key, timeline, imported: OnceCell::new() }
    }

    /// A field in `S(at)`. It is never sure of another partition's.
    pub(crate) fn look(&self, field: &Field, at: Position) -> KnownValue {
        if !self.timelines.partition.holds(&field.entity) {
            return (None, false);
        }
        let (entity, name) = (self.entity(&field.entity), &field.attribute);
        (entity.cell(name, at).1.map(ValueRef::to_owned), entity.is_sure(name, at))
    }

    /// Visits each sampled entity that was imported, written or may have been written.
    pub(crate) fn for_each_entity(&self, mut visit: impl FnMut(&EntityHistory<'_>)) {
        let Setup { imported, sample, .. } = self.setup;
        let written = self.timelines.entities.keys().filter(|key| sample.holds(key));
        written.for_each(|key| visit(&self.entity(key)));
        for number in self.imported.numbers() {
            let key = imported.key(number);
            let entity = self.entity(&key);
            if entity.timeline.is_none() {
                visit(&entity);
            }
        }
    }
}

/// One entity through time. Its values take no account of unplaced writes: ask
/// [`EntityHistory::is_sure`].
pub(crate) struct EntityHistory<'e> {
    log: &'e RebuiltLog<'e>,
    pub key: &'e str,
    timeline: Option<&'e Timeline>,
    imported: OnceCell<Option<Changes>>,
}

impl<'e> EntityHistory<'e> {
    pub(crate) fn imported(&self) -> Option<&Changes> {
        self.imported.get_or_init(|| self.log.setup.imported.get(self.key)).as_ref()
    }

    pub(crate) fn changes(&self) -> &'e [PlacedWrite] {
        self.timeline.map_or(&[], Timeline::changes)
    }

    pub(crate) fn change(&self, position: Position) -> Option<&'e PlacedWrite> {
        self.timeline?.change(position)
    }

    /// `exchange`, and the one behind the write at `version` if there is one.
    pub(crate) fn involving(&self, exchange: FrameOffset, version: Position) -> Vec<FrameOffset> {
        [exchange].into_iter().chain(self.change(version).map(|change| change.by)).collect()
    }

    /// Every attribute that it ever has, or may have, in order.
    pub(crate) fn names(&self) -> Vec<&str> {
        let imported = self.imported().into_iter().flat_map(Changes::iter).map(|(name, _)| name);
        let mut names: Vec<&str> = imported.collect();
        self.timelines().for_each(|timeline| names.extend(timeline.names()));
        names.sort_unstable();
        names.dedup();
        names
    }

    /// The positions of the writes that name this attribute.
    pub(crate) fn versions(&self, name: &str) -> &'e [Position] {
        self.timeline.map_or(&[], |timeline| timeline.versions(name))
    }

    /// The last write to the attribute through `at`, counting removals of the entity; or 0.
    pub(crate) fn version(&self, name: &str, at: Position) -> Position {
        let last = |versions: &[Position]| {
            versions[..versions.partition_point(|version| *version <= at)].last().copied()
        };
        last(self.versions(name)).max(last(self.versions(WHOLE))).unwrap_or_default()
    }

    /// The attribute's version and value in `S(at)`.
    pub(crate) fn cell(&self, name: &str, at: Position) -> (Position, Option<ValueRef<'_>>) {
        let version = self.version(name, at);
        (version, self.left_by(name, self.standing(name, version).winner, at))
    }

    /// What stands just after one of the attribute's versions.
    pub(crate) fn standing(&self, name: &str, version: Position) -> Standing {
        let standing = self.timeline.and_then(|timeline| timeline.standing(name, version));
        standing.unwrap_or(Standing::unmarked(version))
    }

    /// The value that the write at `version` asked for, or else the import's if `at` has that.
    pub(crate) fn left_by(
        &self,
        name: &str,
        version: Position,
        at: Position,
    ) -> Option<ValueRef<'_>> {
        match self.change(version) {
            Some(change) => {
                let written: WriteRef<'_> = self.log.record.read(change.write);
                written.changes().find(|(changed, _)| *changed == name).and_then(|(_, it)| it)
            }
            None if at == Position::ZERO => None,
            None => self.imported().and_then(|imported| imported.get(name)?),
        }
    }

    fn timelines(&self) -> impl Iterator<Item = &'e Timeline> + use<'e> {
        self.timeline.into_iter().chain([&self.log.timelines.anywhere])
    }

    pub(crate) fn unplaced_writes(&self, name: &str) -> impl Iterator<Item = &'e UnplacedWrites> {
        let both =
            move |timeline: &'e Timeline| [timeline.unplaced(name), timeline.unplaced(WHOLE)];
        self.timelines().flat_map(both).flatten()
    }

    /// The unplaced writes to the attribute that could lie after `after`, through `through`.
    pub(crate) fn unplaced_in(
        &self,
        name: &str,
        after: Position,
        through: Position,
    ) -> impl Iterator<Item = &'e UnplacedWrites> {
        self.unplaced_writes(name).filter(move |unplaced| {
            self.log.coverage.reach(self.key, after.max(unplaced.after)) < through
        })
    }

    /// Whether [`EntityHistory::cell`] is right, wherever the writes in doubt lie.
    pub(crate) fn is_sure(&self, name: &str, at: Position) -> bool {
        self.unplaced_writes(name).next().is_none()
            || self.unplaced_in(name, self.matters_after(name, at), at).next().is_none()
    }

    /// Only writes after this can bear on the attribute in `S(at)`. One that has no known position
    /// may have a mark that hides later writes, or may clear one and let them win.
    pub(crate) fn matters_after(&self, name: &str, at: Position) -> Position {
        self.standing(name, self.version(name, at)).since
    }
}
