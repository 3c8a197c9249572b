//! The erasures whose values a table's outcomes may still hold.

use std::collections::BTreeMap;

use meridian_model::{Key, Position};

/// Some erasures, with the position of each entity's last.
#[derive(Debug, Default)]
pub struct Erasures {
    last: Position,
    by_entity: BTreeMap<Key, Position>,
}

impl Erasures {
    pub fn add(&mut self, entity: Key, position: Position) {
        self.last = self.last.max(position);
        let known = self.by_entity.entry(entity).or_default();
        *known = position.max(*known);
    }

    pub fn add_all(&mut self, others: &Self) {
        others.by_entity.iter().for_each(|(entity, at)| self.add(entity.clone(), *at));
    }

    pub fn is_empty(&self) -> bool {
        self.by_entity.is_empty()
    }

    pub fn has_any_after(&self, position: Position) -> bool {
        self.last > position
    }

    pub fn has_after(&self, entity: &Key, position: Position) -> bool {
        self.by_entity.get(entity).is_some_and(|erased| *erased > position)
    }
}
