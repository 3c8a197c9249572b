//! The writes to one entity. A write is *placed* if its position is known. Otherwise it is
//! *unplaced*, or in doubt: it may lie anywhere after some position, or nowhere.

use foldhash::HashSet;
use meridian_model::{Edit, Name, Position, ValueRef, WriteIntent, codec};

use super::marks::{Standing, Standings};
use crate::record::{FrameOffset, WriteRef};

/// Removing a whole entity is kept as a write to this attribute, which no client can name.
pub(crate) const WHOLE: &str = "";

#[derive(Clone, Copy)]
pub(crate) struct PlacedWrite {
    pub position: Position,
    pub write: FrameOffset,
    /// The exchange that asked for it, or else one that showed it.
    pub by: FrameOffset,
}

/// What a write leaves in an attribute, as far as the request alone tells.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum WrittenValue<'a> {
    Value(Option<ValueRef<'a>>),
    Anything,
}

impl WrittenValue<'_> {
    pub(crate) fn by(intent: &WriteIntent) -> impl Iterator<Item = (&str, WrittenValue<'_>)> {
        let edits = intent.edits.iter().map(|(name, edit)| match edit {
            Edit::Set(value) => (name.as_str(), WrittenValue::Value(Some(value.as_ref()))),
            Edit::Remove => (name.as_str(), WrittenValue::Value(None)),
            Edit::Add(_) | Edit::ChainedAdd(_) | Edit::Copy(_) => {
                (name.as_str(), WrittenValue::Anything)
            }
        });
        edits.chain(intent.remove.then_some((WHOLE, WrittenValue::Value(None))))
    }
}

/// Writes to one attribute that may lie anywhere after a position, or nowhere.
pub(crate) struct UnplacedWrites {
    pub after: Position,
    /// Whether any has an `as_of`, and whether any has none.
    pub may_lose: bool,
    pub may_override: bool,
    /// The encoded values that they would leave; `None` if that could be anything.
    values: Option<HashSet<Box<[u8]>>>,
}

impl UnplacedWrites {
    pub(crate) fn admits(&self, value: Option<ValueRef<'_>>) -> bool {
        self.values.as_ref().is_none_or(|values| values.contains(&*codec::encode(&value)))
    }

    pub(crate) fn values(&self) -> Option<impl Iterator<Item = ValueRef<'_>>> {
        let values = self.values.as_ref()?.iter();
        Some(values.filter_map(|value| codec::decode(value).expect("it was encoded here")))
    }
}

struct AttributeTimeline {
    name: Name,
    versions: Vec<Position>,
    standings: Standings,
    unplaced: Option<Box<UnplacedWrites>>,
}

#[derive(Default)]
pub(crate) struct Timeline {
    /// In order of position.
    changes: Vec<PlacedWrite>,
    attributes: Vec<AttributeTimeline>,
}

impl Timeline {
    /// Inserts many changes, and leaves no spare room: there are millions of timelines.
    pub(crate) fn fill(&mut self, mut changes: Vec<(PlacedWrite, WriteRef<'_>)>) {
        changes.sort_unstable_by_key(|(change, _)| (change.position, change.by));
        self.changes.reserve_exact(changes.len());
        changes.into_iter().for_each(|(change, written)| self.insert(change, written));
        for attribute in &mut self.attributes {
            attribute.versions.shrink_to_fit();
            attribute.standings.shrink_to_fit();
        }
        self.attributes.shrink_to_fit();
    }

    /// Of two changes at one position, which is a breach found elsewhere, the first is kept.
    pub(crate) fn insert(&mut self, change: PlacedWrite, written: WriteRef<'_>) {
        let position = change.position;
        let Some(index) = place(&self.changes, position, |change| change.position) else { return };
        self.changes.insert(index, change);
        if written.removed {
            let removals = &mut self.attribute_mut(WHOLE).versions;
            removals.insert(removals.partition_point(|at| *at < position), position);
        }
        for (name, _) in written.changes() {
            let AttributeTimeline { versions, standings, .. } = self.attribute_mut(name);
            if let Some(index) = place(versions, position, |version| *version) {
                standings.insert(versions, index, written.precedence());
                versions.insert(index, position);
            }
        }
        if self.attributes.iter().any(|it| it.standings.get(0).is_some()) {
            let removals = self.versions(WHOLE).to_vec();
            for AttributeTimeline { versions, standings, .. } in &mut self.attributes {
                standings.resolve(versions, &removals, position);
            }
        }
    }

    /// What stands after the write or removal at `version`, if that was a write to an attribute
    /// that has ever had a mark.
    pub(crate) fn standing(&self, name: &str, version: Position) -> Option<Standing> {
        let attribute = self.attribute(name).filter(|it| it.standings.get(0).is_some())?;
        attribute.standings.get(attribute.versions.binary_search(&version).ok()?)
    }

    pub(crate) fn add_unplaced(
        &mut self,
        name: &str,
        left: WrittenValue<'_>,
        may_lose: bool,
        after: Position,
    ) {
        let fresh = || {
            let values = Some(HashSet::default());
            Box::new(UnplacedWrites { after, may_lose: false, may_override: false, values })
        };
        let unplaced = self.attribute_mut(name).unplaced.get_or_insert_with(fresh);
        unplaced.after = unplaced.after.min(after);
        unplaced.may_lose |= may_lose;
        unplaced.may_override |= !may_lose;
        match (left, &mut unplaced.values) {
            (WrittenValue::Value(value), Some(values)) => {
                values.insert((*codec::encode(&value)).into());
            }
            _ => unplaced.values = None,
        }
    }

    pub(crate) fn add_intent(&mut self, intent: &WriteIntent, after: Position) {
        WrittenValue::by(intent)
            .for_each(|(name, left)| self.add_unplaced(name, left, false, after));
    }

    fn attribute(&self, name: &str) -> Option<&AttributeTimeline> {
        self.attributes.iter().find(|attribute| attribute.name == name)
    }

    fn attribute_mut(&mut self, name: &str) -> &mut AttributeTimeline {
        let known = self.attributes.iter().position(|attribute| attribute.name == name);
        let index = known.unwrap_or_else(|| {
            let (name, versions, standings) = (name.into(), Vec::new(), Standings::default());
            self.attributes.push(AttributeTimeline { name, versions, standings, unplaced: None });
            self.attributes.len() - 1
        });
        &mut self.attributes[index]
    }

    pub(crate) fn changes(&self) -> &[PlacedWrite] {
        &self.changes
    }

    pub(crate) fn change(&self, position: Position) -> Option<&PlacedWrite> {
        let index = self.changes.binary_search_by_key(&position, |change| change.position).ok()?;
        Some(&self.changes[index])
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &str> {
        self.attributes.iter().map(|it| it.name.as_str()).filter(|name| *name != WHOLE)
    }

    pub(crate) fn versions(&self, name: &str) -> &[Position] {
        self.attribute(name).map_or(&[], |attribute| &attribute.versions)
    }

    pub(crate) fn unplaced(&self, name: &str) -> Option<&UnplacedWrites> {
        self.attribute(name)?.unplaced.as_deref()
    }
}

/// Where `position` belongs in `sorted`, unless it is there already. Most belong at the end.
fn place<T>(sorted: &[T], position: Position, of: fn(&T) -> Position) -> Option<usize> {
    if sorted.last().is_none_or(|last| of(last) < position) {
        return Some(sorted.len());
    }
    sorted.binary_search_by_key(&position, of).err()
}

/// Whether the writes in doubt on these timelines could account for `written`, at `position`.
pub(crate) fn could_explain(
    timelines: [&Timeline; 2],
    written: WriteRef<'_>,
    at: Position,
) -> bool {
    written.changes().chain(written.removed.then_some((WHOLE, None))).all(|(name, value)| {
        let mut unplaced = timelines.iter().filter_map(|timeline| timeline.unplaced(name));
        unplaced.any(|unplaced| unplaced.after < at && unplaced.admits(value))
    })
}
