//! A [`Transaction`](meridian_model::Transaction) and its pre-read, as rows that point into their encoding.

use std::ops::Range;

use meridian_model::{
    Conflict, Field, Mark, Marked, Position, Removal, SearchRecheck, ValueRef, limits,
};
use smallvec::SmallVec;

use super::cursor::Cursor;

/// In place of a key scope's variant, this says that the key scope follows, and then searches.
const SEARCHING: u32 = 2;

/// A list that allocates only for an unusually large transaction.
pub type Rows<T> = SmallVec<[T; 8]>;

#[derive(Debug, Default)]
pub struct FlatTransaction<'a> {
    pub reads: Rows<FlatRead<'a>>,
    pub searches: Vec<FlatSearch<'a>>,
    /// Each group is followed by its parts.
    pub conditions: Rows<FlatCondition<'a>>,
    pub intents: Rows<FlatIntent<'a>>,
    pub pre_read: Option<FlatPreRead>,
    /// See [`Transaction::inputs`](meridian_model::Transaction::inputs).
    pub inputs: Rows<FlatField<'a>>,
    /// The attribute of each input.
    pub(crate) input_names: Rows<&'a str>,
    /// See [`PreRead::inputs`](crate::records::PreRead::inputs).
    pub input_values: Rows<Marked<ValueRef<'a>>>,
    /// What the ranges in the other rows refer to.
    texts: Rows<&'a str>,
    edits: Rows<(&'a str, FlatEdit<'a>)>,
    /// Of its key scope, if that is restricted.
    prefixes: Option<Range<usize>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlatField<'a> {
    pub entity: &'a str,
    pub attribute: &'a str,
}

impl FlatField<'_> {
    pub fn to_field(self) -> Field {
        Field::new(self.entity, self.attribute)
    }
}

#[derive(Debug)]
pub struct FlatRead<'a> {
    pub entity: &'a str,
    names: Option<Range<usize>>,
    pub position: Position,
}

/// See [`SearchRead`](meridian_model::SearchRead).
#[derive(Debug)]
pub struct FlatSearch<'a> {
    pub attribute: &'a str,
    pub equals: ValueRef<'a>,
    pub position: Position,
    hits: Range<usize>,
    prefixes: Option<Range<usize>>,
    pub recheck: Option<SearchRecheck>,
}

impl FlatSearch<'_> {
    /// The certifier looks at the writes after this position.
    pub fn checked_through(&self) -> Position {
        self.recheck.as_ref().map_or(self.position, |it| it.position.max(self.position))
    }
}

#[derive(Clone, Copy, Debug)]
pub enum FlatCondition<'a> {
    Test(FlatField<'a>, FlatTest<'a>),
    /// With the number of rows that its parts take.
    Group(GroupKind, usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupKind {
    All,
    Any,
    AfterWrites(u32),
}

impl FlatCondition<'_> {
    /// Splits the rows of several conditions into those of each.
    pub fn each(mut rows: &[Self]) -> impl Iterator<Item = &[Self]> {
        std::iter::from_fn(move || {
            let parts = if let Self::Group(_, parts) = rows.first()? { *parts } else { 0 };
            rows.split_off(..=parts)
        })
    }
}

#[derive(Clone, Copy, Debug, serde::Deserialize)]
pub enum FlatTest<'a> {
    Absent,
    Present,
    Equals(#[serde(borrow)] ValueRef<'a>),
    NotEquals(ValueRef<'a>),
    LessThan(ValueRef<'a>),
    AtMost(ValueRef<'a>),
    GreaterThan(ValueRef<'a>),
    AtLeast(ValueRef<'a>),
    Pending(Option<ValueRef<'a>>),
}

#[derive(Debug)]
pub struct FlatIntent<'a> {
    pub target: FlatTarget<'a>,
    pub remove: bool,
    pub set_as_of: Option<Mark>,
    edits: Range<usize>,
}

#[derive(Clone, Copy, Debug)]
pub enum FlatTarget<'a> {
    Key(&'a str),
    From(FlatField<'a>),
}

#[derive(Clone, Copy, Debug)]
pub enum FlatEdit<'a> {
    Set(ValueRef<'a>),
    Remove,
    Add(ValueRef<'a>),
    Copy(FlatField<'a>),
    ChainedAdd(ValueRef<'a>),
}

/// A [`PreRead`](crate::records::PreRead) without its values.
#[derive(Debug)]
pub struct FlatPreRead {
    pub position: Position,
    pub overtaken: Option<Vec<Conflict>>,
}

impl<'a> FlatTransaction<'a> {
    /// `None` if it read the whole entity.
    #[inline]
    pub fn names(&self, read: &FlatRead<'_>) -> Option<&[&'a str]> {
        read.names.clone().map(|names| &self.texts[names])
    }

    #[inline]
    pub fn edits(&self, intent: &FlatIntent<'_>) -> &[(&'a str, FlatEdit<'a>)] {
        &self.edits[intent.edits.clone()]
    }

    /// See [`KeyScope::admits`](meridian_model::KeyScope::admits).
    pub fn is_in_scope(&self, key: &str) -> bool {
        self.admits(self.prefixes.clone(), key)
    }

    pub fn hits(&self, search: &FlatSearch<'_>) -> &[&'a str] {
        &self.texts[search.hits.clone()]
    }

    /// Whether the search's key scope lets it find this entity.
    pub fn may_find(&self, search: &FlatSearch<'_>, key: &str) -> bool {
        self.admits(search.prefixes.clone(), key)
    }

    fn admits(&self, prefixes: Option<Range<usize>>, key: &str) -> bool {
        let prefixes = prefixes.map(|prefixes| &self.texts[prefixes]);
        prefixes.is_none_or(|prefixes| prefixes.iter().any(|prefix| key.starts_with(prefix)))
    }

    /// Makes it a transaction that does nothing, and keeps its memory.
    pub(super) fn clear(&mut self) {
        self.reads.clear();
        self.searches.clear();
        self.conditions.clear();
        self.intents.clear();
        self.inputs.clear();
        self.input_names.clear();
        self.input_values.clear();
        self.texts.clear();
        self.edits.clear();
        (self.pre_read, self.prefixes) = (None, None);
    }

    /// Fills cleared rows from the fields of a [`Command::Transact`](crate::records::Command::Transact).
    pub(super) fn parse(&mut self, bytes: &mut Cursor<'a>) -> Option<()> {
        for _ in 0..bytes.length()? {
            let (entity, names) = (bytes.text()?, self.parse_any_texts(bytes)?);
            self.reads.push(FlatRead { entity, names, position: bytes.decode()? });
        }
        self.parse_conditions(bytes, 0)?;
        for _ in 0..bytes.length()? {
            self.parse_intent(bytes)?;
        }
        let mut rest = *bytes;
        if rest.variant()? == SEARCHING {
            *bytes = rest;
            self.prefixes = self.parse_any_texts(bytes)?;
            self.parse_searches(bytes)?;
        } else {
            self.prefixes = self.parse_any_texts(bytes)?;
        }
        if bytes.flag()? {
            let position = bytes.decode()?;
            for _ in 0..bytes.length()? {
                self.input_values.push(bytes.decode()?);
            }
            self.pre_read = Some(FlatPreRead { position, overtaken: bytes.decode()? });
        }
        if !self.inputs.is_empty() {
            self.inputs.sort_unstable();
            self.inputs.dedup();
            self.input_names.extend(self.inputs.iter().map(|field| field.attribute));
        }
        Some(())
    }

    /// A selection or a key scope: either everything, or a list.
    #[inline]
    fn parse_any_texts(&mut self, bytes: &mut Cursor<'a>) -> Option<Option<Range<usize>>> {
        match bytes.variant()? {
            0 => Some(None),
            1 => self.parse_texts(bytes).map(Some),
            _ => None,
        }
    }

    #[inline]
    fn parse_texts(&mut self, bytes: &mut Cursor<'a>) -> Option<Range<usize>> {
        let first = self.texts.len();
        for _ in 0..bytes.length()? {
            self.texts.push(bytes.text()?);
        }
        Some(first..self.texts.len())
    }

    #[cold]
    fn parse_searches(&mut self, bytes: &mut Cursor<'a>) -> Option<()> {
        for _ in 0..bytes.length()? {
            let (attribute, equals, position) = (bytes.text()?, bytes.value()?, bytes.decode()?);
            let (hits, prefixes) = (self.parse_texts(bytes)?, self.parse_any_texts(bytes)?);
            let recheck = bytes.decode()?;
            self.searches.push(FlatSearch { attribute, equals, position, hits, prefixes, recheck });
        }
        Some(())
    }

    fn parse_input(&mut self, bytes: &mut Cursor<'a>) -> Option<FlatField<'a>> {
        let field = FlatField { entity: bytes.text()?, attribute: bytes.text()? };
        self.inputs.push(field);
        Some(field)
    }

    fn parse_conditions(&mut self, bytes: &mut Cursor<'a>, depth: usize) -> Option<()> {
        for _ in 0..bytes.length().filter(|_| depth <= limits::CONDITION_DEPTH)? {
            let kind = match bytes.variant()? {
                0 => {
                    let field = self.parse_input(bytes)?;
                    self.conditions.push(FlatCondition::Test(field, bytes.decode()?));
                    continue;
                }
                1 => GroupKind::All,
                2 => GroupKind::Any,
                3 => GroupKind::AfterWrites(bytes.decode()?),
                _ => return None,
            };
            let at = self.conditions.len();
            self.conditions.push(FlatCondition::Group(kind, 0));
            self.parse_conditions(bytes, depth + 1)?;
            self.conditions[at] = FlatCondition::Group(kind, self.conditions.len() - at - 1);
        }
        Some(())
    }

    #[inline]
    fn parse_intent(&mut self, bytes: &mut Cursor<'a>) -> Option<()> {
        let target = match bytes.variant()? {
            0 => FlatTarget::Key(bytes.text()?),
            1 => FlatTarget::From(self.parse_input(bytes)?),
            _ => return None,
        };
        let (remove, set_as_of) = bytes.decode::<Removal>()?.into_parts();
        let (set_as_of, first) = (set_as_of.map(|it| it.mark), self.edits.len());
        for _ in 0..bytes.length()? {
            let attribute = bytes.text()?;
            let edit = match bytes.variant()? {
                0 => FlatEdit::Set(bytes.value()?),
                1 => FlatEdit::Remove,
                2 => FlatEdit::Add(bytes.value()?),
                3 => FlatEdit::Copy(self.parse_input(bytes)?),
                4 => FlatEdit::ChainedAdd(bytes.value()?),
                _ => return None,
            };
            if let (FlatEdit::Add(_) | FlatEdit::ChainedAdd(_), FlatTarget::Key(entity)) =
                (edit, target)
            {
                self.inputs.push(FlatField { entity, attribute });
            }
            self.edits.push((attribute, edit));
        }
        self.intents.push(FlatIntent { target, remove, set_as_of, edits: first..self.edits.len() });
        Some(())
    }
}
