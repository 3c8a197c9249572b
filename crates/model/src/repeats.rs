//! Decides which erasures of a list a cluster must repeat.
//!
//! **An erasure is its position.** Its date is neither its name nor its order: a gateway picks that
//! before the commit, and an administrator may give any. Positions rise through every restore and
//! rollback, so a cluster has an erasure, or a later one, if its ledger's version is at least as high.
//! It also needs no repeat if it has erased the key since its history parted from the list's, because
//! that removed all that the two share. Dates only raise a doubt, where the positions may mislead.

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
        let are_apart = |own: &Erasure| shared.is_some_and(|last| own.position > last);
        let is_shared = shared.is_some_and(|last| listed.position <= last);
        let has_its_date = recorded.is_some_and(|it| it.erased_at == listed.erased_at);
        let is_certain = match recorded {
            None => true,
            Some(_) if listed.position.is_zero() && has_its_date => return,
            Some(_) if listed.position.is_zero() => false,
            // Somebody may have asked again in the other cluster.
            Some(own) if are_apart(own) && !is_shared && listed.erased_at > own.erased_at => false,
            Some(own) if own.position >= listed.position || are_apart(own) => return,
            // A repeat keeps its date, and a log keeps its name through a rollback. So the list may
            // be of a cluster that lost this very erasure, and repeated it.
            Some(_) => !has_its_date,
        };
        self.keep(listed, recorded, is_certain);
    }

    /// Notes an erasure of the very history whose ledger had `recorded` at some position.
    pub fn note_own(&mut self, listed: &Erasure, recorded: Option<&Erasure>) {
        if recorded.is_none_or(|own| own.position < listed.position) {
            self.keep(listed, recorded, true);
        }
    }

    fn keep(&mut self, listed: &Erasure, recorded: Option<&Erasure>, is_certain: bool) {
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
    fn positions_decide_in_a_shared_history_unless_the_later_may_be_a_repeat() {
        for (date, later) in [(4, "lacked"), (5, "doubtful"), (6, "lacked")] {
            let at = |position, shared| verdict(&[(date, position)], Some(shared));
            assert_eq!([at(40, 70), at(50, 70), at(40, 49)], ["covered"; 3]);
            assert_eq!([at(60, 70), at(60, 50)], [later; 2]);
        }
    }

    #[test]
    fn an_erasure_since_two_histories_parted_covers_none_of_a_later_date() {
        for position in [45, 60] {
            let verdicts = [4, 5, 6].map(|date| verdict(&[(date, position)], Some(40)));
            assert_eq!(verdicts, ["covered", "covered", "doubtful"]);
        }
    }

    #[test]
    fn a_historys_own_later_erasure_is_never_in_doubt() {
        let (mut repeats, recorded) = (Repeats::default(), erasure((5, 50)));
        repeats.note_own(&erasure((5, 60)), Some(&recorded));
        repeats.note(&erasure((5, 60)), Some(&recorded), Some(Position(70)));
        assert_eq!(repeats.doubt(), None);
        assert_eq!(repeats.into_erasures(), [erasure((5, 51))]);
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
