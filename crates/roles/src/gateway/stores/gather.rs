//! Asks several shards at one position, and collects their answers in the order of the parts.

use meridian_model::api::Error;
use meridian_model::query::{QueryAnswer, QueryError};
use meridian_model::{Instant, Position, limits};
use meridian_protocol::CorrelationId;
use smallvec::SmallVec;

use super::plans::mismatch;
use super::{QueryOwner, ShardParts, Stores};
use crate::gateway::unavailable;

/// Unless every part is answered, it must be [cancelled](Stores::cancel).
pub(crate) struct Gather {
    pub at: Position,
    ids: SmallVec<[CorrelationId; 2]>,
    answers: Vec<Option<QueryAnswer>>,
    /// What those count for against [`limits::ANSWER_BYTES`].
    found: usize,
}

impl Stores {
    pub(crate) fn ask(
        &mut self,
        now: Instant,
        owner: &QueryOwner,
        (at, head): (Position, Position),
        parts: ShardParts,
    ) -> Gather {
        // The initial state is complete only once a store has passed any import, at position 1.
        let positions = (at, at.max(head.min(Position(1))), head);
        let start = |(to, query)| self.router.start(now, owner.clone(), to, positions, query);
        let ids: SmallVec<_> = parts.into_iter().map(start).collect();
        Gather { at, answers: vec![None; ids.len()], ids, found: 0 }
    }

    pub(crate) fn cancel(&mut self, gather: &Gather) {
        gather.ids.iter().for_each(|id| self.router.cancel(*id));
    }
}

impl Gather {
    /// Position 0 was empty, so any entity there is of an import that the gateway has yet to hear
    /// of.
    pub(crate) fn shows_import(&self, answer: &QueryAnswer) -> bool {
        self.at == Position::ZERO && has_data(answer)
    }

    /// Counts an answer, and returns whether the answers are still within the limit of one reply.
    pub(crate) fn has_room_for(&mut self, answer: &QueryAnswer) -> bool {
        if let QueryAnswer::Entities { bytes, .. } = answer {
            self.found = self.found.saturating_add(*bytes);
        }
        self.found <= limits::ANSWER_BYTES
    }

    pub(crate) fn missing(&self) -> usize {
        self.answers.iter().filter(|answer| answer.is_none()).count()
    }

    /// Takes one part's answer. If that was the last, it returns them all.
    pub(crate) fn put(
        &mut self,
        id: CorrelationId,
        answer: QueryAnswer,
    ) -> Option<Vec<QueryAnswer>> {
        let part = self.ids.iter().position(|asked| *asked == id);
        self.answers[part.expect("a call's earlier queries have been cancelled")] = Some(answer);
        if self.answers.iter().any(Option::is_none) {
            return None;
        }
        self.ids.clear();
        std::mem::take(&mut self.answers).into_iter().collect()
    }
}

/// The oldest and newest positions that a store keeps, if it has failed for lack of the one asked
/// for. Any other failure ends the call.
pub(crate) fn kept_range(error: QueryError, at: Position) -> Result<(Position, Position), Error> {
    match error {
        QueryError::TooOld { oldest, newest } => Ok((oldest, newest)),
        QueryError::ForgotRemovals(through) if through <= at => Err(mismatch()),
        QueryError::TooLarge => Err(Error::invalid(error.to_string())),
        _ => Err(unavailable(&error.to_string())),
    }
}

fn has_data(answer: &QueryAnswer) -> bool {
    match answer {
        QueryAnswer::Entities { entities, .. } => entities.iter().any(|it| !it.cells.is_empty()),
        QueryAnswer::Scanned { entities, .. } => !entities.is_empty(),
        QueryAnswer::Hits { hits, .. } => !hits.is_empty(),
        QueryAnswer::Selected { hits, count, .. } => !hits.is_empty() || *count > 0,
        QueryAnswer::History { changes, .. } => !changes.is_empty(),
        QueryAnswer::Conflicts(found) => found.as_ref().is_some_and(|it| !it.is_empty()),
        QueryAnswer::Events { .. }
        | QueryAnswer::ChangedKeys { .. }
        | QueryAnswer::Digest(_)
        | QueryAnswer::PurgedDigest { .. }
        | QueryAnswer::Digesting { .. }
        | QueryAnswer::Position(_)
        | QueryAnswer::Undated(_) => false,
    }
}
