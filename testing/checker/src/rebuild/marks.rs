//! Which of an attribute's writes stands after each one, where some have an `as_of`.

use meridian_model::{Mark, Position, Precedence};

use crate::rules;

/// An attribute just after one of its placed writes.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Standing {
    /// The write whose value it has, or 0 for the import.
    pub winner: Position,
    pub mark: Option<Mark>,
    /// The last write that could not lose, or 0. No earlier write matters, placed or not.
    pub since: Position,
}

impl Standing {
    pub(crate) fn unmarked(version: Position) -> Self {
        Self { winner: version, mark: None, since: version }
    }

    fn after(self, version: Position, write: Precedence) -> Self {
        match write {
            _ if rules::loses(write, self.mark) => self,
            Precedence::Yields(mark) => Self { winner: version, mark: Some(mark), ..self },
            _ => Self { mark: write.mark(), ..Self::unmarked(version) },
        }
    }
}

/// One for each of an attribute's versions. It is empty until one of them has a mark.
#[derive(Default)]
pub(crate) struct Standings(Vec<(Precedence, Standing)>);

impl Standings {
    pub(crate) fn get(&self, index: usize) -> Option<Standing> {
        self.0.get(index).map(|(_, standing)| *standing)
    }

    /// Call it before the write joins `versions` at `index`, and call [`Self::resolve`] afterwards.
    pub(crate) fn insert(&mut self, versions: &[Position], index: usize, write: Precedence) {
        if self.0.is_empty() {
            if write == Precedence::Unmarked {
                return;
            }
            self.0
                .extend(versions.iter().map(|at| (Precedence::Unmarked, Standing::unmarked(*at))));
        }
        self.0.insert(index, (write, Standing::default()));
    }

    /// Works out what stands after a new write or removal at `from`, for as far as that differs.
    pub(crate) fn resolve(&mut self, versions: &[Position], removals: &[Position], from: Position) {
        for index in versions.partition_point(|at| *at < from)..self.0.len() {
            let version = versions[index];
            let removal = removals[..removals.partition_point(|at| *at <= version)].last();
            let earlier = index.checked_sub(1).filter(|it| versions.get(*it) >= removal);
            let removed = || Standing::unmarked(removal.copied().unwrap_or_default());
            let before = earlier.map_or_else(removed, |it| self.0[it].1);
            let (write, standing) = &mut self.0[index];
            if std::mem::replace(standing, before.after(version, *write)) == *standing {
                return;
            }
        }
    }

    pub(crate) fn shrink_to_fit(&mut self) {
        self.0.shrink_to_fit();
    }
}
