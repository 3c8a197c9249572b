//! Numbers the searchable attributes. Other lists get other shards, so a store's numbers never
//! change.

use meridian_model::query::Search;
use meridian_model::{Attributes, Name, Precedence, ValueRef, Write};

use super::rows::ColumnId;
use crate::Term;
use crate::terms::TermKinds;

pub(super) struct IndexColumns {
    names: Vec<Name>,
    uses: Vec<TermKinds>,
    all: Vec<ColumnId>,
    text: Vec<ColumnId>,
}

impl IndexColumns {
    pub(super) fn new(attributes: &Attributes) -> Self {
        let names: Vec<Name> = attributes.searchable().into_iter().cloned().collect();
        let all: Vec<ColumnId> = (0..).take(names.len()).collect();
        let is_text = |column: &ColumnId| attributes.is_text(&names[*column as usize]);
        let text = all.iter().copied().filter(is_text).collect();
        let uses = names.iter().map(|name| TermKinds::of(attributes, name)).collect();
        Self { names, uses, all, text }
    }

    pub(super) fn len(&self) -> usize {
        self.names.len()
    }

    pub(super) fn named(&self, name: &str) -> Option<ColumnId> {
        // A linear search: there are few names, and most differ from `name` in length.
        self.names.iter().position(|known| known == name).map(|column| column as ColumnId)
    }

    pub(super) fn ordered(&self) -> impl Iterator<Item = ColumnId> {
        (0..).zip(&self.uses).filter(|(_, uses)| uses.ordered).map(|(column, _)| column)
    }

    /// The column of this name, or none.
    pub(super) fn only(&self, name: &str) -> &[ColumnId] {
        self.named(name).map_or(&[], |column| &self.all[column as usize..=column as usize])
    }

    /// Visits the terms of `value`, encoding each in `scratch`. They may repeat.
    pub(super) fn terms(
        &self,
        column: ColumnId,
        value: Option<ValueRef<'_>>,
        scratch: &mut Term,
        visit: impl FnMut(&Term),
    ) {
        if let Some((name, value)) = self.names.get(column as usize).zip(value) {
            scratch.visit(self.uses[column as usize], name, value, visit);
        }
    }

    /// Visits each column that `write` changes, with its new value and the precedence of that.
    pub(super) fn written<'a>(
        &self,
        write: &'a Write,
        mut visit: impl FnMut(ColumnId, Option<ValueRef<'a>>, Precedence),
    ) {
        let precedence = write.changes.precedence();
        if write.removed {
            // The removal clears every mark, so only what the write then names has one.
            let changes = self.names.iter().map(|name| write.changes.get(name));
            return (0..).zip(changes).for_each(|(column, change)| {
                visit(
                    column,
                    change.flatten(),
                    Precedence::overriding(change.and(precedence.mark())),
                );
            });
        }
        for (name, value) in write.changes.iter() {
            self.named(name).into_iter().for_each(|column| visit(column, value, precedence));
        }
    }

    /// The terms that a hit must have, each with the columns that could supply it.
    pub(super) fn wanted(&self, search: &Search) -> Vec<(Term, &[ColumnId])> {
        let exact = search
            .equals
            .iter()
            .map(|(name, value)| (Term::exact(name, value.as_ref()), self.only(name)));
        exact
            .chain(Term::wanted(&search.text).into_iter().map(|word| (word, &self.text[..])))
            .collect()
    }
}
