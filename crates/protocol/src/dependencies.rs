//! A transaction's read set: its explicit reads, and the *inputs* whose values its conditions and
//! writes need.
//!
//! The sequencer summarises it in the block, and certifiers check it against the log.

use meridian_model::{Attributes, Position};

use crate::flat::{FlatRead, FlatSearch, FlatTransaction};
use crate::planted::Bug;

/// Which of a transaction's dependencies a probe is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DependencyKind {
    Read(usize),
    /// The inputs that belong to one entity, by the index of the first.
    Inputs(usize),
}

/// Some of an entity's attributes, and the position after which a write to them matters.
#[derive(Clone, Copy, Debug)]
pub struct Dependency<'a> {
    pub kind: DependencyKind,
    pub entity: &'a str,
    /// `None` for all of them.
    pub names: Option<&'a [&'a str]>,
    pub after: Position,
}

impl Dependency<'_> {
    /// Whether a plain write could have changed it.
    pub fn is_plain(&self, attributes: &Attributes) -> bool {
        self.names.is_none_or(|names| names.iter().any(|name| !attributes.is_transactional(name)))
    }
}

impl FlatTransaction<'_> {
    /// A read that the gateway re-checked need only be checked from the pre-read's position on.
    #[inline]
    fn checked_through(&self, read: &FlatRead<'_>) -> Position {
        let rechecked = self.pre_read.as_ref().filter(|pre_read| pre_read.overtaken.is_some());
        rechecked.map_or(read.position, |pre_read| pre_read.position.max(read.position))
    }

    #[inline]
    fn inputs_at(&self) -> Option<Position> {
        self.pre_read.as_ref().filter(|_| !self.inputs.is_empty()).map(|it| it.position)
    }

    /// The oldest position that the transaction depends on; `None` if it reads nothing.
    pub fn base(&self) -> Option<Position> {
        let reads = self.reads.iter().map(|read| self.checked_through(read));
        let searches = self.searches.iter().map(FlatSearch::checked_through);
        reads.chain(searches).chain(self.inputs_at()).min()
    }

    /// Where each of its reads and searches was made.
    #[inline]
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.reads.iter().map(|it| it.position).chain(self.searches.iter().map(|it| it.position))
    }

    /// In the order of their kinds.
    #[inline]
    pub fn dependencies(&self) -> impl Iterator<Item = Dependency<'_>> {
        let is_checked = |(at, _): &(usize, _)| !(*at == 1 && Bug::IgnoreRead.is_planted());
        let reads = self.reads.iter().enumerate().filter(is_checked).map(|(at, read)| Dependency {
            kind: DependencyKind::Read(at),
            entity: read.entity,
            names: self.names(read),
            after: self.checked_through(read),
        });
        let mut end = 0;
        reads.chain(self.inputs.chunk_by(|a, b| a.entity == b.entity).map_while(move |fields| {
            let first = end;
            end += fields.len();
            Some(Dependency {
                kind: DependencyKind::Inputs(first),
                entity: fields[0].entity,
                names: Some(&self.input_names[first..end]),
                after: self.inputs_at()?,
            })
        }))
    }
}
