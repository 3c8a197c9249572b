//! What a restored cluster must know of the log that it was restored from, besides its writes.
//!
//! It is JSON at the end of the [restore](Restore)'s recipe, so every certifier keeps it for ever.
//! Gateways go by it, and no verdict does. A recipe has it from edition 2 on.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::codec::Trailing;
use crate::{Caveats, DateSpans, Position, RequestId, Restore, Timeline, codec};

/// Comes between a restore's numbers and its former log.
pub(crate) const SEPARATOR: char = ';';
/// The low bits of a name's hash, which are those of its token's holder.
const HOLDER_BITS: u64 = (1 << 20) - 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerLog {
    /// The first position of each gap, and the first after it, in order.
    gaps: Vec<(Position, Position)>,
    /// The highest sequence that took effect for each [name](Self::hash_of), in the order of those.
    sequences: Vec<(u64, u64)>,
    /// Any other name may have taken effect too.
    pub lacks_names: bool,
    pub doubtful_times: DateSpans,
    /// See [`Caveats::purged_through`]. Absent if that is 0.
    #[serde(default, skip_serializing_if = "Trailing::is_absent")]
    pub purged_through: Trailing<Position>,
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
        let gaps = gaps.iter().map(|gap| (gap.start, gap.end)).collect();
        Self { gaps, sequences, ..Self::default() }
    }

    /// Of a client's name. Two names with one hash only have more requests refused.
    pub fn hash_of(client: &str) -> u64 {
        match client.split_once(RequestId::SCOPE) {
            Some((holder, name)) => {
                Self::hash_of_bare(name) | (codec::hash(holder.as_bytes()) & HOLDER_BITS)
            }
            None => Self::hash_of_bare(client),
        }
    }

    fn hash_of_bare(name: &str) -> u64 {
        codec::hash(name.as_bytes()) & !HOLDER_BITS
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

    pub fn caveats(&self) -> Caveats {
        // Any other gap ends at a floor.
        let ends = self.gaps.iter().map(|(_, end)| *end);
        let restores = ends.filter(|end| Timeline::floor_under(*end).next() == *end).collect();
        let purged_through = self.purged_through.0.unwrap_or_default();
        Caveats { doubtful_times: self.doubtful_times.clone(), restores, purged_through }
    }

    /// Whether its client may have used this sequence, or a later one. It may have had no token then,
    /// and have one now; or the reverse.
    pub fn may_have_run(&self, RequestId { client, sequence }: &RequestId) -> bool {
        let between = |first: u64, last: u64| {
            let later = &self.sequences[self.sequences.partition_point(|it| it.0 < first)..];
            later.iter().take_while(move |it| it.0 <= last).map(|it| it.1).max()
        };
        let of_name = |name: &str| between(Self::hash_of(name), Self::hash_of(name));
        let (own, bare) = (of_name(client), Self::hash_of_bare(client));
        let unscoped = client.split_once(RequestId::SCOPE).and_then(|(_, name)| of_name(name));
        let highest = own.max(unscoped).max(between(bare, bare | HOLDER_BITS));
        Some(*sequence) <= highest || (self.may_lack_names() && own.is_none())
    }

    /// A history whose ids were all recorded begins with a gap, after any import, since its log leapt when
    /// it was founded. Release 0.3.0 did not notice that an older history lacks them.
    pub fn may_lack_names(&self) -> bool {
        self.lacks_names || self.gaps.first().is_none_or(|(first, _)| *first > Position(2))
    }

    /// A restore by release 0.2.0 left no former log, and a hub gives an empty one for that.
    pub fn may_lack_gaps(&self) -> bool {
        *self == Self::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Date, DateSpan, limits};

    const RECIPE: &str = concat!(
        r#"restore:7,30,99;{"gaps":[[2,10],[12,20]],"sequences":[[5071586978486550528,42]],"#,
        r#""lacks_names":false,"doubtful_times":[{"after":5,"before":9}]}"#
    );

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
    fn a_name_that_had_a_token_is_known_without_one_but_not_under_another() {
        let names = ["north:depot", "north:till:4"].map(|it| (FormerLog::hash_of(it), 42));
        let mut former = FormerLog::new(&[Position(1)..Position(9)], names.into());
        let ids = [("depot", 42), ("till:4", 1), ("north:depot", 43), ("south:depot", 1)];
        let ids = ids.map(|(client, sequence)| RequestId { client: client.into(), sequence });
        assert_eq!(ids.each_ref().map(|id| former.may_have_run(id)), [true, true, false, false]);
        former.lacks_names = true;
        assert_eq!(ids.each_ref().map(|id| former.may_have_run(id)), [true, true, false, true]);
    }

    #[test]
    fn any_id_may_have_run_before_a_restore_that_left_no_former_log() {
        let id = RequestId { client: "depot".into(), sequence: 1 };
        assert!(FormerLog::default().may_have_run(&id));
        let gap = Position(1)..Position(9);
        assert!(!FormerLog::new(&[gap], Vec::new()).may_have_run(&id));
    }

    #[test]
    fn any_id_may_have_run_in_a_history_that_began_with_no_leap() {
        let id = RequestId { client: "depot".into(), sequence: 1 };
        let (gap, names) =
            (Position(700)..Position(1 << 40), vec![(FormerLog::hash_of("till"), 4)]);
        assert!(FormerLog::new(&[gap], names).may_have_run(&id));
    }

    #[test]
    fn the_largest_recipe_fits_in_a_request() {
        let gaps = vec![Position(1 << 53)..Position(1 << 53); FormerLog::MOST_GAPS + 1];
        let mut former = FormerLog::new(&gaps, vec![(u64::MAX, u64::MAX); FormerLog::MOST_NAMES]);
        let dates = (0..99).map(|it| Date::from_micros(u64::MAX - it));
        former.doubtful_times = dates.map(|it| DateSpan { after: it, before: it }).collect();
        assert!(former.recipe(Restore::of_recipe(RECIPE).unwrap()).len() < limits::REQUEST_BYTES);
    }
}
