//! A read of one snapshot: a [get](get), a [search](search), a [history](history) or a
//! [scan](scan).
//!
//! Each waits for the region and for admission, and then asks the stores. They differ only in their
//! [`Question`]. A read that names a time first asks the archive for its position. If a store has
//! dropped the position, a read that needs exactly that one turns to the archive, and any other to
//! a newer one.

mod get;
mod history;
mod scan;
mod search;

use meridian_model::api::{At, Code, Error, PageToken, Reply};
use meridian_model::query::{QueryAnswer, QueryError};
use meridian_model::{Cluster, Edition, Position};

pub(super) use self::get::{Get, Link};
pub(super) use self::history::History;
pub(super) use self::scan::Scan;
pub(super) use self::search::Search;
use super::context::Gathered;
use super::{Context, Event, Machine, Phase, Step};
use crate::gateway::admission::read_claim;
use crate::gateway::gone;
use crate::gateway::region::Needs;
use crate::gateway::stores::pages::{PageCursor, Snapshot};
use crate::gateway::stores::{Gather, ShardParts, kept_range, plans};

/// What a read asks, and how it puts the shards' answers together.
pub(super) trait Question: Send {
    /// Whether a copy that has dropped an exact position may have a sibling that keeps it for later
    /// pages.
    const IS_KEPT_FOR_PAGES: bool = false;

    fn plan(&mut self, cluster: &Cluster, page: Option<&PageCursor>) -> Result<ShardParts, Error>;

    /// The last plan again but for the archive, if it was for a key-value store that has `kept`
    /// only other positions.
    fn plan_for_archive(&mut self, _: &Cluster, _kept: (Position, Position)) -> Option<ShardParts> {
        None
    }

    fn merge(
        &mut self,
        answers: Vec<QueryAnswer>,
        snapshot: &Snapshot,
        cx: &mut Context,
    ) -> Result<Merged, Error>;

    /// The reply at position 0.
    fn empty(&self) -> Reply;

    fn leeway(&self, cx: &Context) -> Leeway;

    /// See [`Needs::edition`].
    fn edition(&self) -> Option<Edition> {
        None
    }

    /// See [`Needs::latest_indexes`].
    fn needs_latest_indexes(&self, _: &Cluster) -> bool {
        false
    }

    /// The error for a deadline that passes while the stores are being asked, if not the usual one.
    fn late(&self) -> Option<Error> {
        None
    }
}

pub(super) enum Merged {
    Reply(Reply),
    /// More must be fetched, at the same position.
    More(ShardParts),
}

/// When a read that names no position may be answered from before the gateway's head.
#[derive(PartialEq, Eq)]
pub(super) enum Leeway {
    Never,
    /// Only if the stores have stopped for want of room.
    IfDisksAreFull,
    /// Also so as not to wait for the stores, which are a few hops behind the gateway.
    ToSaveWaiting,
}

pub(super) struct Read<Q> {
    question: Q,
    /// A time here is replaced by its position, once that is known.
    at: At,
    /// A page token may take megabytes, and so is decoded only once.
    page: Option<Box<PageCursor>>,
    state: State,
}

enum State {
    CatchingUp,
    Queued,
    FindingPosition(Gather),
    Querying(Gather),
}

impl<Q: Question> Read<Q> {
    pub(super) fn new(question: Q, at: At) -> Self {
        Self { question, at, page: None, state: State::CatchingUp }
    }

    /// `hash` gives the hash of the question, which any token must have been made for.
    fn paged(
        question: Q,
        (at, token): (At, Option<PageToken>),
        hash: impl FnOnce(&Q) -> u64,
        cluster: &Cluster,
    ) -> Result<Self, Error> {
        let page = token.map(|token| PageCursor::read(&token, cluster.id(), hash(&question)));
        let page = page.transpose()?.map(Box::new);
        page.iter().try_for_each(|page| page.require_fit(at))?;
        Ok(Self { page, ..Self::new(question, at) })
    }

    fn wanted(&self) -> At {
        match (&self.page, self.at) {
            (None, at) | (_, at @ At::Time(_)) => at,
            (Some(page), _) => At::Exactly(page.at),
        }
    }

    fn advance(&mut self, cx: &mut Context) -> Step {
        self.enter(State::CatchingUp, cx);
        let (at, page) = (self.wanted(), self.page.as_ref().map(|it| (it.log, it.point)));
        let latest_indexes =
            page.is_none() && self.question.needs_latest_indexes(cx.region.cluster());
        let edition = self.question.edition();
        let needs = Needs { at, page, latest_indexes, edition, ..Needs::default() };
        let position = match cx.catch_up(&needs) {
            // The stores have an import in place of position 0, but that was empty.
            Err(Error { code: Code::TooOld, .. }) if at == At::Exactly(Position::ZERO) => {
                return Ok(Some(self.question.empty()));
            }
            position => position?,
        };
        let Some(position) = position else { return Ok(None) };
        let queries = if let At::Time(date) = at {
            plans::plan_time(cx.region.cluster(), date, cx.call.id.0)
        } else {
            cx.call.proceeded = cx.now;
            self.question.plan(cx.region.cluster(), self.page.as_deref())?
        };
        if let Some(claim) = cx.admit(&queries, read_claim) {
            self.state = State::Queued;
            return cx.enqueue(claim, None);
        }
        if let At::Time(_) = at {
            self.state = State::FindingPosition(cx.ask(position, false, queries)?);
            return Ok(None);
        }
        let position = self.earliest_useful(position, &queries, cx);
        self.ask(position, queries, cx)
    }

    /// The position to read at, which is no later than `latest`, and always covers the bookmark.
    fn earliest_useful(&self, latest: Position, queries: &ShardParts, cx: &Context) -> Position {
        let leeway =
            if self.wanted() == At::Recent { self.question.leeway(cx) } else { Leeway::Never };
        let (mut at, least) = (latest, cx.call.bookmark.position);
        // A caller with no bookmark may be looking for its own write, and gets the very latest.
        if leeway == Leeway::ToSaveWaiting && least > Position::ZERO {
            at = at.min(cx.stores.recent_position(cx.now, queries, cx.region.view()).max(least));
        }
        // Writes are being refused, but a disk that was filled at a stroke may have had no room for
        // the last few.
        if leeway != Leeway::Never
            && cx.admission.has_full_shard()
            && let Some(stopped) = cx.stores.stopped_at(cx.now, queries)
        {
            at = at.min(stopped.max(least));
        }
        at
    }

    fn ask(&mut self, at: Position, queries: ShardParts, cx: &mut Context) -> Step {
        let is_pinned = Q::IS_KEPT_FOR_PAGES && matches!(self.wanted(), At::Exactly(_));
        let gather = cx.ask(at, is_pinned, queries)?;
        self.enter(State::Querying(gather), cx);
        Ok(None)
    }

    fn on_answers(&mut self, at: Position, answers: Vec<QueryAnswer>, cx: &mut Context) -> Step {
        if let State::FindingPosition(_) = self.state {
            // The archive's refusal of an undated span goes first, since it names the positions around it.
            let position = plans::position(&answers);
            if let (At::Time(date), false) =
                (self.at, matches!(answers[..], [QueryAnswer::Undated(_)]))
            {
                cx.region.view().require_trusted(date)?;
            }
            self.at = At::Exactly(position?);
            self.page.iter().try_for_each(|page| page.require_fit(self.at))?;
            cx.admission.release(&mut cx.call.permit);
            return self.advance(cx);
        }
        let snapshot = Snapshot { at, wanted: self.at, page: self.page.as_deref() };
        match self.question.merge(answers, &snapshot, cx)? {
            Merged::More(queries) => self.ask(at, queries, cx),
            Merged::Reply(reply) => {
                cx.region.view().branch().cover(&mut cx.call.bookmark, at);
                Ok(Some(reply))
            }
        }
    }

    fn on_failure(&mut self, at: Position, error: QueryError, cx: &mut Context) -> Step {
        let (kept @ (oldest, newest), cluster) = (kept_range(error, at)?, cx.region.cluster());
        match self.wanted() {
            At::Exactly(_) if let Some(queries) = self.question.plan_for_archive(cluster, kept) => {
                self.ask(at, queries, cx)
            }
            At::Recent | At::AtLeast(_) | At::Latest if newest > at => {
                cx.call.proceeded = cx.now;
                let queries = self.question.plan(cluster, self.page.as_deref())?;
                self.ask(newest, queries, cx)
            }
            _ => Err(gone(oldest, newest)),
        }
    }

    fn enter(&mut self, state: State, cx: &mut Context) {
        self.stop(cx);
        self.state = state;
    }
}

impl<Q: Question> Machine for Read<Q> {
    fn step(&mut self, event: Event, cx: &mut Context) -> Step {
        let wants_zero = self.wanted() == At::Exactly(Position::ZERO);
        match (&mut self.state, event) {
            (_, Event::Start | Event::Admitted) => self.advance(cx),
            (State::Querying(gather), Event::Answer(_, Ok(answer)))
                if wants_zero && gather.shows_import(&answer) =>
            {
                Ok(Some(self.question.empty()))
            }
            (
                State::FindingPosition(gather) | State::Querying(gather),
                Event::Answer(id, answer),
            ) => {
                let at = gather.at;
                match cx.gather(gather, id, answer)? {
                    Gathered::Partly => Ok(None),
                    Gathered::Whole(answers) => self.on_answers(at, answers, cx),
                    Gathered::Failed(error) => self.on_failure(at, error, cx),
                }
            }
            (State::Querying(_), Event::TimedOut) => self.question.late().map_or(Ok(None), Err),
            _ => Ok(None),
        }
    }

    fn phase(&self) -> Phase {
        match self.state {
            State::CatchingUp => Phase::Region,
            State::Queued => Phase::Admission,
            State::FindingPosition(_) | State::Querying(_) => Phase::Stores,
        }
    }

    fn stop(&self, cx: &mut Context) {
        if let State::FindingPosition(gather) | State::Querying(gather) = &self.state {
            cx.stores.cancel(gather);
        }
    }
}
