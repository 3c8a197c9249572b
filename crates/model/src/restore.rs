//! The entry that begins a restored cluster's log.
//!
//! It is an import whose recipe names a stretch of another cluster's history. Those writes keep their
//! positions, so versions and histories do too, and the entry takes a position after them all.

use serde::{Deserialize, Serialize};

use crate::former_log::SEPARATOR;
use crate::{ClusterId, Date, Key, LogId, Position, Timeline, codec};

const PREFIX: &str = "restore:";
/// The bits of a [source](RestoredHistory::source) that depend on the entities that are left out.
const LEFT_OUT_BITS: u64 = (1 << 24) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub history: RestoredHistory,
    /// The entry's own position. Those between the history's last and this one are skipped.
    pub at: Position,
}

/// The writes of one log, through one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredHistory {
    /// Tells that log from any other, and from itself [without some entities](Self::without).
    pub source: u64,
    pub through: Position,
}

impl RestoredHistory {
    pub fn of(cluster: ClusterId, log: Option<LogId>, through: Position) -> Self {
        Self { source: codec::fingerprint(&(cluster, log)), through }
    }

    /// An archive adopts only the very history that the entry names. So what it has staged for a run with
    /// other erasures must have another name.
    #[must_use]
    pub fn without(self, entities: &[Key]) -> Self {
        let hash =
            entities.first().map_or(0, |_| (codec::fingerprint(&entities) | 1) & LEFT_OUT_BITS);
        Self { source: self.source ^ hash, ..self }
    }

    pub fn is_of_same_log(self, other: Self) -> bool {
        self.source ^ other.source <= LEFT_OUT_BITS
    }
}

/// Says whose a backup or a list of erasures is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lineage {
    pub log: RestoredHistory,
    /// What that log began with. A cluster does not know where its source came from in turn.
    pub restored_from: Option<RestoredHistory>,
}

impl Lineage {
    /// The last position that both histories have. `None` if they name no log in common.
    pub fn shared_with(self, other: Self) -> Option<Position> {
        let pairs = self.logs().flat_map(|own| other.logs().map(move |theirs| (own, theirs)));
        let common = pairs.filter(|(own, theirs)| own.is_of_same_log(*theirs));
        common.map(|(own, theirs)| own.through.min(theirs.through)).max()
    }

    fn logs(self) -> impl Iterator<Item = RestoredHistory> {
        self.restored_from.into_iter().chain([self.log])
    }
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
    fn histories_share_what_their_last_common_log_gave_both() {
        let log = |id, through| RestoredHistory::of(ClusterId(id), None, Position(through));
        let restored = |id, from| Lineage { log: log(id, 900), restored_from: Some(from) };
        let first = Lineage { log: log(1, 100), restored_from: None };
        let without = log(1, 40).without(&["person/7".into()]);
        assert_ne!(without, log(1, 40));
        let (child, sibling) = (restored(2, without), restored(3, log(1, 60)));
        let shared = [first, child, sibling, restored(4, log(2, 700)), restored(5, log(6, 40))]
            .map(|other| child.shared_with(other).map(|it| it.0));
        assert_eq!(shared, [Some(40), Some(900), Some(40), Some(700), None]);
    }

    #[test]
    fn a_recipe_whose_positions_cannot_be_is_no_restore() {
        for numbers in ["1,5,5", "1,0,5", "1,5", "1,5,6,7", "1,5,9007199254740992"] {
            assert_eq!(import_position(&format!("{PREFIX}{numbers}")), Position(1));
        }
    }
}
