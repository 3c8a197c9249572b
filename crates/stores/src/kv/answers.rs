//! The limits and sums that every key-value copy must agree on, whatever it is made of.

use meridian_model::query::{Answer, CellRef, Digest, EntityState, QueryError};
use meridian_model::{Attributes, Key, ValueRef, limits};

use super::Few;
use super::merge::CELL_OVERHEAD;
use crate::{AnswerError, StoreError, Term, digest};

/// A page of a scan ends at this size, which leaves room for one more large entity.
const PAGE_BYTES: usize = limits::ANSWER_BYTES / 4;

pub(super) const STATE_OVERHEAD: usize = 16;

/// No less than an entity takes in an answer.
pub fn weight(state: &EntityState) -> usize {
    STATE_OVERHEAD + state.cells.borrowed().map(cell_weight).sum::<usize>()
}

pub(super) fn cell_weight((name, _, value): CellRef<'_>) -> usize {
    CELL_OVERHEAD + name.len() + value.map_or(0, ValueRef::size)
}

/// One page of a scan, from the entities that exist, in order of key.
pub fn page(
    limit: u32,
    mut next: impl FnMut() -> Result<Option<(Key, EntityState)>, StoreError>,
) -> Result<Answer, AnswerError> {
    let (mut entities, mut bytes) = (Vec::new(), 0);
    while let Some((entity, state)) = next()? {
        let is_full = entities.len() >= limit as usize || bytes >= PAGE_BYTES;
        bytes += entity.len() + weight(&state);
        if !entities.is_empty() && (is_full || bytes > limits::ANSWER_BYTES) {
            return Ok(Answer::Scanned { entities, more: true });
        } else if bytes > limits::ANSWER_BYTES {
            return Err(QueryError::TooLarge.into());
        }
        entities.push((entity, state));
    }
    Ok(Answer::Scanned { entities, more: false })
}

/// A digest in the making. Entities may come in any order.
#[derive(Default)]
pub struct Sums {
    state: u64,
    terms: u64,
}

impl Sums {
    pub fn add(&mut self, attributes: &Attributes, entity: &str, state: &EntityState) {
        let mut present = Few::new();
        for (name, version, value) in state.cells.borrowed() {
            if let Some(value) = value {
                self.state = self.state.wrapping_add(digest::cell(entity, name, value, version));
                present.push((name, value));
            }
        }
        for term in Term::of_entity(attributes, present) {
            self.terms = self.terms.wrapping_add(digest::term(entity, &term));
        }
    }
}

impl From<Sums> for Answer {
    fn from(Sums { state, terms }: Sums) -> Self {
        Self::Digest(Digest { state: Some(state), terms: Some(terms), changes: None })
    }
}
