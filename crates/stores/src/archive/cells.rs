//! The attributes of one entity, as a lookup or a scan gathers them from its writes.

use std::collections::BTreeMap;

use meridian_model::query::CellRef;
use meridian_model::{Mark, Name, Position, Precedence, Value, ValueRef};

use crate::answers::cell_weight;

pub(super) type Cells = BTreeMap<Name, GatheredCell>;

pub(super) struct GatheredCell {
    pub(super) version: Position,
    pub(super) value: Option<Value>,
    pub(super) mark: Option<Mark>,
}

impl GatheredCell {
    pub(super) fn new(
        version: Position,
        value: Option<ValueRef<'_>>,
        precedence: Precedence,
    ) -> Self {
        Self { version, value: value.map(ValueRef::to_owned), mark: precedence.mark() }
    }

    pub(super) fn named<'a>(&'a self, name: &'a str) -> CellRef<'a> {
        (name, self.version, self.value.as_ref().map(Value::as_ref), self.mark)
    }

    pub(super) fn weight(&self, name: &str) -> usize {
        cell_weight(self.named(name))
    }
}

/// Applies a change that is later than all so far, and keeps `bytes` at the weight of the cells.
/// A removal leaves a cell only if it has a mark.
pub(super) fn apply_later(
    cells: &mut Cells,
    (version, precedence): (Position, Precedence),
    (name, value): (&str, Option<ValueRef<'_>>),
    bytes: &mut usize,
) {
    if precedence.may_lose()
        && let Some(winner) = cells.get_mut(name).filter(|it| !precedence.replaces(it.mark))
    {
        winner.version = version;
        return;
    }
    *bytes -= cells.remove(name).map_or(0, |old| old.weight(name));
    if value.is_some() || precedence.mark().is_some() {
        let cell = GatheredCell::new(version, value, precedence);
        *bytes += cell.weight(name);
        cells.insert(name.into(), cell);
    }
}
