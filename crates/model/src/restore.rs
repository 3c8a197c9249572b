//! The entry that begins a restored cluster's log.
//!
//! It is an import whose recipe names a stretch of another cluster's history. Those writes keep their
//! positions, so versions and histories do too, and the entry takes a position after them all.

use serde::{Deserialize, Serialize};

use crate::former_log::SEPARATOR;
use crate::{Date, Position, Timeline};

const PREFIX: &str = "restore:";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub history: RestoredHistory,
    /// The entry's own position. Those between the history's last and this one are skipped.
    pub at: Position,
}

/// The writes of one log, through one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredHistory {
    /// Tells that log from any other.
    pub source: u64,
    pub through: Position,
}

impl Restore {
    /// It comes after `last_known`, and after any position that the old log can have used by `now`.
    /// So no position that a client has from there can come to mean something else.
    pub fn new(history: RestoredHistory, last_known: Position, now: Date) -> Self {
        Self { history, at: Timeline::floor_past(history.through.max(last_known), now).next() }
    }

    /// Whether a timeline that began at `now` would begin before it.
    pub fn is_ahead_of(self, now: Date) -> bool {
        self.at > Timeline::floor_at(now).next()
    }

    pub fn recipe(self) -> String {
        let Self { history: RestoredHistory { source, through }, at } = self;
        format!("{PREFIX}{source},{},{}", through.0, at.0)
    }

    /// `None` for any other import's recipe.
    pub fn of_recipe(recipe: &str) -> Option<Self> {
        let numbers = recipe.strip_prefix(PREFIX)?.split(SEPARATOR).next()?;
        let mut numbers = numbers.splitn(3, ',').map(|it| it.parse().ok());
        let (source, through, at) = (numbers.next()??, numbers.next()??, numbers.next()??);
        let (through, at) = (Position(through), Position(at));
        (Position::ZERO < through && through < at && at <= Timeline::LAST_TIMED_POSITION)
            .then_some(Self { history: RestoredHistory { source, through }, at })
    }
}

/// The position of an import, if it is the log's first entry.
pub fn import_position(recipe: &str) -> Position {
    Restore::of_recipe(recipe).map_or(Position(1), |restore| restore.at)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_restore_comes_after_every_position_that_the_old_log_can_have_used() {
        let began: Date = "2027-01-05T12:00:00Z".parse().unwrap();
        let old = Timeline::default().next(began, began, 0).0;
        let history = RestoredHistory { source: 7, through: old.floor() + 10 };
        let restore = Restore::new(history, old.floor() + 20, began + Duration::from_secs(1));
        assert!(restore.at > old.floor() + 4_000_000);
        assert_eq!(Restore::of_recipe(&restore.recipe()), Some(restore));
        let with_no_clock = Restore::new(history, old.floor() + 20, Date::ZERO);
        assert!(with_no_clock.at > old.floor() + 4_000_000_000);
    }

    #[test]
    fn a_recipe_whose_positions_cannot_be_is_no_restore() {
        for numbers in ["1,5,5", "1,0,5", "1,5", "1,5,6,7", "1,5,9007199254740992"] {
            assert_eq!(import_position(&format!("{PREFIX}{numbers}")), Position(1));
        }
    }
}
