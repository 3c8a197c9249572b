//! Decides which erasures of a list a cluster must repeat.
//!
//! **An erasure is its position.** Its date is neither its name nor its order: a gateway picks that
//! before the commit, and an administrator may give any. Positions rise through every restore and
//! rollback, so a cluster has an erasure, or a later one, if its ledger's version is at least as high.
//! It also needs no repeat if it has erased the key since its history parted from the list's, because
//! that removed all that the two share.

use std::collections::BTreeMap;

use crate::{Date, Erasure, Key, Position};

#[derive(Debug, Default)]
pub struct Repeats(BTreeMap<Key, Repeat>);

/// The greatest of an entity's counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Repeat {
    is_certain: bool,
    listed: (Position, Date),
    /// The entity's version in the cluster's ledger.
    recorded: Position,
}

impl Repeats {
    /// `recorded` is what the cluster's ledger has for the entity. `shared` is the last position that
    /// the two histories share, if the list says whose it is. A list may leave a position as 0.
    pub fn note(&mut self, listed: &Erasure, recorded: Option<&Erasure>, shared: Option<Position>) {
        let has_its_date = recorded.is_some_and(|it| it.erased_at == listed.erased_at);
        let is_certain = match recorded {
            None => true,
            Some(_) if listed.position.is_zero() && has_its_date => return,
            Some(_) if listed.position.is_zero() => false,
            Some(own) if own.position >= listed.position => return,
            Some(own) if shared.is_some_and(|last| own.position > last) => return,
            // A repeat keeps its date, so the list may be of a cluster that has repeated this very one.
            Some(_) => shared.is_some() || !has_its_date,
        };
        let recorded = recorded.map_or(Position::ZERO, |it| it.position);
        let repeat = Repeat { is_certain, listed: (listed.position, listed.erased_at), recorded };
        let kept = self.0.entry(listed.entity.clone()).or_insert(repeat);
        *kept = repeat.max(*kept);
    }

    /// An entity whose listed erasure may be one that the cluster has, and may be a later one.
    pub fn doubt(&self) -> Option<&Key> {
        self.0.iter().find(|(_, it)| !it.is_certain).map(|(entity, _)| entity)
    }

    /// In key order, with the doubtful ones. Each has the position just after the ledger's version, so
    /// that any erasure of its entity from now on stands for it.
    pub fn into_erasures(self) -> Vec<Erasure> {
        let erasure = |(entity, Repeat { listed: (_, erased_at), recorded, .. })| Erasure {
            entity,
            erased_at,
            position: recorded.next(),
        };
        self.0.into_iter().map(erasure).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn erasure((date, position): (u64, u64)) -> Erasure {
        let (erased_at, position) = (Date::from_micros(date), Position(position));
        Erasure { entity: "person/7".into(), erased_at, position }
    }

    /// The ledger has an erasure with the date 5, at position 50.
    fn verdict(listed: &[(u64, u64)], shared: Option<u64>) -> &'static str {
        let mut repeats = Repeats::default();
        for listed in listed {
            repeats.note(&erasure(*listed), Some(&erasure((5, 50))), shared.map(Position));
        }
        match (repeats.doubt().is_some(), repeats.into_erasures().len()) {
            (true, _) => "doubtful",
            (false, 0) => "covered",
            (false, _) => "lacked",
        }
    }

    #[test]
    fn positions_decide_whatever_the_dates_are() {
        for date in [4, 5, 6] {
            let at = |position, shared| verdict(&[(date, position)], Some(shared));
            assert_eq!([at(40, 70), at(50, 70), at(60, 70)], ["covered", "covered", "lacked"]);
            assert_eq!([at(60, 49), at(60, 50)], ["covered", "lacked"]);
        }
    }

    #[test]
    fn a_list_that_names_no_history_is_doubted_only_where_it_may_be_a_repeat() {
        let listed = [(6, 40), (5, 50), (4, 60), (5, 60), (5, 0), (6, 0)];
        let verdicts = ["covered", "covered", "lacked", "doubtful", "covered", "doubtful"];
        assert_eq!(listed.map(|it| verdict(&[it], None)), verdicts);
        assert_eq!(verdict(&[(6, 55), (5, 60)], None), "lacked");
    }

    #[test]
    fn a_repeat_has_the_date_of_the_last_by_position() {
        let mut repeats = Repeats::default();
        for listed in [(9, 60), (7, 80), (8, 70)] {
            repeats.note(&erasure(listed), Some(&erasure((5, 50))), None);
        }
        assert_eq!(repeats.into_erasures(), [erasure((7, 51))]);
    }
}
