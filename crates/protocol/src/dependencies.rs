//! What a proposed transaction depends on. Its sequencer sums that up, and its certifiers check it.

use std::convert::Infallible;

use meridian_model::{Attributes, FieldRef, Key, Position, Read, Selection, Transaction};

use crate::planted::Bug;
use crate::records::PreRead;

/// Which of a transaction's dependencies a probe is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DependencyKind {
    Read(usize),
    /// The inputs of one entity, by the first of them.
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

    /// A read that the gateway re-checked is good up to its evidence.
    fn checked_through(&self, read: &Read) -> Position {
        let rechecked = self.pre_read.filter(|pre_read| pre_read.overtaken.is_some());
        rechecked.map_or(read.position, |pre_read| pre_read.position.max(read.position))
    }

    fn inputs_at(&self) -> Option<Position> {
        self.pre_read.filter(|_| !self.inputs.is_empty()).map(|pre_read| pre_read.position)
    }

    /// The furthest back that it reaches; `None` if it depends on nothing.
    pub fn base(&self) -> Option<Position> {
        let reads = self.transaction.reads.iter().map(|read| self.checked_through(read));
        reads.chain(self.inputs_at()).min()
    }

    pub fn try_each<E>(
        &self,
        mut visit: impl FnMut(DependencyKind, &Key, &Selection, Position) -> Result<(), E>,
    ) -> Result<(), E> {
        for (at, read) in self.transaction.reads.iter().enumerate() {
            if at == 1 && Bug::IgnoreRead.is_planted() {
                continue;
            }
            visit(
                DependencyKind::Read(at),
                &read.entity,
                &read.attributes,
                self.checked_through(read),
            )?;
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

    /// The same, for only those that a plain write could have touched.
    pub fn for_each_plain(
        &self,
        attributes: &Attributes,
        mut visit: impl FnMut(DependencyKind, &Key, &Selection, Position),
    ) {
        let Ok(()) = self.try_each::<Infallible>(|need, entity, selection, after| {
            if !attributes.are_transactional(selection) {
                visit(need, entity, selection, after);
            }
            Ok(())
        });
    }
}
