//! What a restored cluster must know of the log that it was restored from, besides its writes.
//!
//! It is JSON at the end of the [restore](Restore)'s recipe, so every certifier keeps it for ever.
//! Gateways go by it, and no verdict does. A recipe has it from edition 2 on.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Position, RequestId, Restore, codec};

/// Comes between a restore's numbers and its former log.
pub(crate) const SEPARATOR: char = ';';

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerLog {
    /// The first position of each gap, and the first after it, in order.
    gaps: Vec<(Position, Position)>,
    /// The highest sequence that took effect for each [name](Self::hash_of), in the order of those.
    sequences: Vec<(u64, u64)>,
}

impl FormerLog {
    /// With this many of each, a recipe still fits in one request.
    pub const MOST_GAPS: usize = 25_000;
    pub const MOST_NAMES: usize = 25_000;

    /// It keeps the last gaps that fit.
    pub fn new(gaps: &[Range<Position>], mut sequences: Vec<(u64, u64)>) -> Self {
        assert!(sequences.len() <= Self::MOST_NAMES, "the caller chooses the names");
        sequences.sort_unstable();
        let gaps = &gaps[gaps.len().saturating_sub(Self::MOST_GAPS)..];
        Self { gaps: gaps.iter().map(|gap| (gap.start, gap.end)).collect(), sequences }
    }

    /// Of a client's name. Two names with one hash only have more requests refused.
    pub fn hash_of(client: &str) -> u64 {
        codec::hash(client.as_bytes()) >> 16
    }

    pub fn recipe(&self, restore: Restore) -> String {
        let json = serde_json::to_string(self).expect("it is plain JSON");
        format!("{}{SEPARATOR}{json}", restore.recipe())
    }

    /// `None` if this restore's recipe has none.
    pub fn of_recipe(recipe: &str) -> Option<serde_json::Result<Self>> {
        recipe.split_once(SEPARATOR).map(|(_, json)| serde_json::from_str(json))
    }

    pub fn has_skipped(&self, position: Position) -> bool {
        let begun = &self.gaps[..self.gaps.partition_point(|(first, _)| *first <= position)];
        begun.last().is_some_and(|(_, end)| position < *end)
    }

    /// Whether its client had used this sequence, or a later one. That may have been without a token.
    pub fn may_have_run(&self, RequestId { client, sequence }: &RequestId) -> bool {
        let unscoped = client.split_once(RequestId::SCOPE).map(|(_, name)| name);
        unscoped.into_iter().chain([client.as_str()]).any(|name| {
            let found = self.sequences.binary_search_by_key(&Self::hash_of(name), |it| it.0);
            found.is_ok_and(|at| *sequence <= self.sequences[at].1)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits;

    const RECIPE: &str =
        r#"restore:7,30,99;{"gaps":[[2,10],[12,20]],"sequences":[[77386275916858,42]]}"#;

    #[test]
    fn a_recipe_of_edition_2_is_read_and_written() {
        let former = FormerLog::of_recipe(RECIPE).unwrap().unwrap();
        assert_eq!(former.recipe(Restore::of_recipe(RECIPE).unwrap()), RECIPE);
        let kept = (0..=21).filter(|position| !former.has_skipped(Position(*position)));
        assert_eq!(Vec::from_iter(kept), [0, 1, 10, 11, 20, 21]);
        let ids = [("depot", 42), ("depot", 43), ("holder:depot", 1), ("other", 1)];
        let ran = |(client, sequence): (&str, u64)| {
            former.may_have_run(&RequestId { client: client.into(), sequence })
        };
        assert_eq!(ids.map(ran), [true, false, true, false]);
    }

    #[test]
    fn the_largest_recipe_fits_in_a_request() {
        let gaps = vec![Position(1 << 53)..Position(1 << 53); FormerLog::MOST_GAPS + 1];
        let former = FormerLog::new(&gaps, vec![(1 << 48, u64::MAX); FormerLog::MOST_NAMES]);
        assert!(former.recipe(Restore::of_recipe(RECIPE).unwrap()).len() < limits::REQUEST_BYTES);
    }
}
