//! Checks what a purge leaves: the answers from before it, the order of hits, and the secrets.
//!
//! The oracle [purges its own copy](OracleState::purged) of the log for each.

use meridian_model::api::{Call, Reply};
use meridian_model::cluster::ShardSet;
use meridian_model::query::{Cell, Change, EntityState, Ordinal};
use meridian_model::{Key, Peer, Position, StoreKind};

use super::state::OracleState;
use super::{Oracle, PagedQuery};
use crate::purges::{Secrets, secrets_in};

impl Oracle {
    /// Of those that the scan has reached.
    pub(crate) fn erasures(&self) -> &[Position] {
        &self.state.erasures
    }

    /// A secret that has been copied to another entity stays.
    pub(crate) fn erased_secrets(&self, through: Position) -> Secrets {
        let secrets = |state: &OracleState| -> Secrets {
            state.writes().flat_map(|write| secrets_in(write.changes.as_bytes())).collect()
        };
        &secrets(&self.state) - &secrets(&self.state.purged(through))
    }

    /// Hits come in the order in which their entities were first given a searchable value.
    pub(crate) fn check_order_of_hits(
        &self,
        (copy, set): (Peer, &ShardSet),
        at: Position,
        hits: &[(Ordinal, Key)],
    ) {
        if at > self.scan.head {
            return;
        }
        let (state, searchable) =
            (self.state.purged(set.purged_through), set.attributes.searchable());
        let first = |key: &Key| {
            let mut writes = state.history(key, at).iter();
            let first = writes.find(|(_, write)| {
                write
                    .changes
                    .iter()
                    .any(|(name, it)| it.is_some() && searchable.iter().any(|it| **it == *name))
            });
            (first.map(|(position, _)| *position), key.clone())
        };
        let firsts = Vec::from_iter(hits.iter().map(|(_, key)| first(key)));
        assert!(firsts.is_sorted(), "wrong order of hits in {copy} at {at}: {firsts:?}");
    }

    /// The log as each archive that has served has had it. A key-value store may have it whole.
    fn archived_states(&self, at: Position) -> impl Iterator<Item = OracleState> {
        let sets = self.latest.configuration().sets.iter();
        let serving = self.latest.serving(StoreKind::Archive);
        assert!(at < serving.purged_through, "an answer at {at} is needlessly redacted");
        let served = sets.filter(move |it| it.kind == serving.kind && it.first <= serving.first);
        served.map(|set| self.state.purged(set.purged_through))
    }

    pub(super) fn check_redacted_snapshot(&self, call: &Call, reply: &Reply) {
        let is_right = |state: OracleState| match (call, reply) {
            (
                Call::Read { entities: wanted, .. } | Call::PipelinedRead { entities: wanted, .. },
                Reply::Read { position, entities },
            ) => {
                let model = wanted
                    .iter()
                    .map(|(key, it)| (key, present(&state.entity(key, it, *position))));
                model.eq(entities.iter().map(|(key, it)| (key, present(it))))
            }
            (
                Call::Scan { filter, after, marks, .. },
                Reply::Scan { position, entities, more, .. },
            ) => {
                let all = state.entities(*position, *marks).map(|(key, it)| (key, present(&it)));
                let rest =
                    all.filter(|(key, _)| filter.matches(key) && Some(*key) > after.as_ref());
                let count = if *more { entities.len() } else { usize::MAX };
                rest.take(count).eq(entities.iter().map(|(key, it)| (key, present(it))))
            }
            _ => false,
        };
        let at = super::position_in(reply);
        assert!(
            self.archived_states(at).any(is_right),
            "wrong redacted answer to {call:?}: {reply:?}"
        );
    }

    /// Returns how many of the entity's writes the page has passed, which counts a dropped import.
    pub(super) fn check_redacted_history(
        &self,
        key: &str,
        pages: &PagedQuery,
        got: &[Change],
        complete: bool,
    ) -> usize {
        let passed = self.archived_states(pages.position).find_map(|state| {
            let rest = &state.changes(key, pages.position)[pages.changes..];
            let is_dropped = |it: &&Change| !it.write.removed && it.write.changes.is_empty();
            let dropped = rest.iter().take_while(is_dropped).count();
            let rest = &rest[dropped..];
            (if complete { rest == got } else { rest.starts_with(got) })
                .then_some(dropped + got.len())
        });
        passed.unwrap_or_else(|| panic!("wrong redacted history of {key} after {pages:?}: {got:?}"))
    }
}

fn present(state: &EntityState) -> Vec<Cell> {
    state.cells.iter().filter(|cell| cell.value.is_some()).cloned().collect()
}
