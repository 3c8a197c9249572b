//! A transaction's read set: its explicit reads, and the *inputs* whose values its conditions and
//! writes need.
//!
//! The sequencer summarises it in the block, and certifiers check it against the log.

use std::convert::Infallible;

use meridian_model::{Attributes, FieldRef, Key, Position, Read, Selection, Transaction};

use crate::planted::Bug;
use crate::records::PreRead;

/// Which of a transaction's dependencies a probe is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DependencyKind {
    Read(usize),
    /// The inputs that belong to one entity, by the index of the first.
    Inputs(usize),
}

/// What a transaction depends on, and from which position the log must be searched for each.
pub struct Dependencies<'a> {
    pub transaction: &'a Transaction,
    pub pre_read: Option<&'a PreRead>,
    pub inputs: Vec<FieldRef<'a>>,
}

impl<'a> Dependencies<'a> {
    pub fn of(transaction: &'a Transaction, pre_read: Option<&'a PreRead>) -> Self {
        Self { transaction, pre_read, inputs: transaction.inputs() }
    }

    /// A read that the gateway re-checked need only be checked from the pre-read's position on.
    fn checked_through(&self, read: &Read) -> Position {
        let rechecked = self.pre_read.filter(|pre_read| pre_read.overtaken.is_some());
        rechecked.map_or(read.position, |pre_read| pre_read.position.max(read.position))
    }

    fn inputs_at(&self) -> Option<Position> {
        self.pre_read.filter(|_| !self.inputs.is_empty()).map(|pre_read| pre_read.position)
    }

    /// The oldest position that the transaction depends on; `None` if it reads nothing.
    pub fn base(&self) -> Option<Position> {
        let reads = self.transaction.reads.iter().map(|read| self.checked_through(read));
        reads.chain(self.inputs_at()).min()
    }

    /// Visits each dependency, with the position after which a write to it matters.
    pub fn try_each<E>(
        &self,
        mut visit: impl FnMut(DependencyKind, &Key, &Selection, Position) -> Result<(), E>,
    ) -> Result<(), E> {
        for (at, read) in self.transaction.reads.iter().enumerate() {
            if at == 1 && Bug::IgnoreRead.is_planted() {
                continue;
            }
            let after = self.checked_through(read);
            visit(DependencyKind::Read(at), &read.entity, &read.attributes, after)?;
        }
        let Some(after) = self.inputs_at() else { return Ok(()) };
        let mut first = 0;
        for fields in self.inputs.chunk_by(|a, b| a.entity == b.entity) {
            let names = Selection::only(fields.iter().map(|field| field.attribute.clone()));
            visit(DependencyKind::Inputs(first), fields[0].entity, &names, after)?;
            first += fields.len();
        }
        Ok(())
    }

    /// Like [`Self::try_each`], for only the dependencies that a plain write could have changed.
    pub fn for_each_plain(
        &self,
        attributes: &Attributes,
        mut visit: impl FnMut(DependencyKind, &Key, &Selection, Position),
    ) {
        let Ok(()) = self.try_each::<Infallible>(|kind, entity, selection, after| {
            if !attributes.are_transactional(selection) {
                visit(kind, entity, selection, after);
            }
            Ok(())
        });
    }
}
