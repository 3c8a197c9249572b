//! One step of a watch: the changes after a position that pass a filter.
//!
//! It reads the stream if there may be any. Otherwise it waits on the stream's tail, or failing
//! that for the log to move. At its deadline it says how far it has looked.

use meridian_model::api::{At, Reply};
use meridian_model::query::{KeyFilter, QueryAnswer};
use meridian_model::{Position, StoreKind};

use super::context::Gathered;
use super::{Context, Event, Machine, Phase, Step};
use crate::gateway::gone;
use crate::gateway::region::Needs;
use crate::gateway::stores::{Gather, kept_range, plans};

pub(super) struct Watch {
    filter: KeyFilter,
    /// With `None`, the call only asks where the present is.
    after: Option<Position>,
    limit: u32,
    state: State,
}

enum State {
    CatchingUp,
    /// It waits on the tail, instead of reading at this position.
    Quiet {
        at: Position,
    },
    /// If the stream that serves has dropped the changes, one that `is_retiring` may have kept
    /// them.
    Reading {
        gather: Gather,
        is_retiring: bool,
    },
}

impl Watch {
    pub(super) fn new(filter: KeyFilter, after: Option<Position>, limit: u32) -> Self {
        Self { filter, after, limit, state: State::CatchingUp }
    }

    fn advance(&mut self, cx: &mut Context) -> Step {
        self.enter(State::CatchingUp, cx);
        let (at, follows_zero) =
            (self.after.map_or(At::Recent, At::AtLeast), self.after == Some(Position::ZERO));
        let needs = Needs { at, follows_zero, ..Needs::default() };
        let Some(at) = cx.catch_up(&needs)? else { return Ok(None) };
        let (filter, view) = (&self.filter, cx.region.view());
        let Some(after) = self.after else {
            cx.stores.keep_changes(filter, at);
            return Ok(Some(no_events(at, false, cx)));
        };
        if cx.stores.await_change(cx.now, cx.call.id, filter, (after, at), view) {
            self.state = State::Quiet { at };
        } else if after >= at {
            cx.stores.keep_changes(filter, after);
            // Refused now, its caller still has time to try another gateway.
            view.require_open()?;
            cx.region.await_news(cx.call.id);
        } else if view.is_imported().is_none() {
            cx.region.await_news(cx.call.id);
        } else {
            let streams = cx.region.cluster().serving(StoreKind::Stream);
            let queries = plans::plan_events(streams, filter, after, self.limit);
            let gather = cx.ask(at, true, queries)?;
            self.state = State::Reading { gather, is_retiring: false };
        }
        Ok(None)
    }

    fn reply(&self, at: Position, answers: Vec<QueryAnswer>, cx: &mut Context) -> Step {
        let view = cx.region.view();
        cx.stores.keep_changes(&self.filter, self.after.unwrap_or(at));
        // What only a store has may be a tail that the log has just lost.
        let (entries, through) = plans::events(self.limit, at.max(view.head()), answers)?;
        if entries.is_empty() && through >= at {
            cx.stores.note_quiet(cx.now, &self.filter, view);
        }
        view.branch().cover(&mut cx.call.bookmark, through);
        Ok(Some(Reply::Events { entries, through, more: through < at }))
    }

    fn enter(&mut self, state: State, cx: &mut Context) {
        self.stop(cx);
        self.state = state;
    }
}

impl Machine for Watch {
    fn step(&mut self, event: Event, cx: &mut Context) -> Step {
        match (&mut self.state, self.after, event) {
            (_, _, Event::Start) => self.advance(cx),
            (State::Quiet { .. }, Some(after), Event::Changed(unmatched)) => {
                (self.after, self.state) = (Some(after.max(unmatched)), State::CatchingUp);
                cx.region.wake_soon(cx.call.id);
                Ok(None)
            }
            (State::Reading { gather, is_retiring }, Some(after), Event::Answer(id, answer)) => {
                let (at, is_retiring) = (gather.at, *is_retiring);
                let (oldest, newest) = match cx.gather(gather, id, answer)? {
                    Gathered::Partly => return Ok(None),
                    Gathered::Whole(answers) => return self.reply(at, answers, cx),
                    Gathered::Failed(error) => kept_range(error, at)?,
                };
                let old = cx.region.cluster().retiring(StoreKind::Stream).next();
                let old = old.filter(|_| !is_retiring).ok_or_else(|| gone(oldest, newest))?;
                let queries = plans::plan_events(old, &self.filter, after, self.limit);
                let gather = cx.ask(at, true, queries)?;
                self.enter(State::Reading { gather, is_retiring: true }, cx);
                Ok(None)
            }
            (State::CatchingUp, Some(after), Event::TimedOut)
                if after <= cx.region.view().head().max(cx.call.bookmark.position) =>
            {
                cx.region.require_in_touch(cx.now)?;
                Ok(Some(no_events(after, false, cx)))
            }
            (&mut State::Quiet { at }, Some(after), Event::TimedOut) => {
                cx.region.require_in_touch(cx.now)?;
                let through =
                    cx.stores.unmatched_through(&self.filter, cx.region.view()).max(after);
                Ok(Some(no_events(through, through < at, cx)))
            }
            _ => Ok(None),
        }
    }

    fn phase(&self) -> Phase {
        match self.state {
            State::CatchingUp => Phase::Region,
            State::Quiet { .. } => Phase::Tail,
            State::Reading { .. } => Phase::Stores,
        }
    }

    fn stop(&self, cx: &mut Context) {
        match &self.state {
            State::CatchingUp => {}
            State::Quiet { .. } => cx.stores.stop_awaiting_change(cx.call.id, &self.filter),
            State::Reading { gather, .. } => cx.stores.cancel(gather),
        }
    }

    fn subscription(&self) -> Option<(&KeyFilter, Position)> {
        Some((&self.filter, self.after?))
    }
}

fn no_events(through: Position, more: bool, cx: &mut Context) -> Reply {
    cx.call.bookmark.position = cx.call.bookmark.position.max(through);
    Reply::Events { entries: Vec::new(), through, more }
}
