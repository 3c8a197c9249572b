//! One step of a watch: the changes after a position that pass a filter.
//!
//! It reads the stream if there may be any. Otherwise it waits on the stream's tail, or failing
//! that for the log to move. At its deadline it says how far it has looked.
//!
//! A write with an `as_of` may have lost. So the watch ends just before the first such write, unless
//! its follower knows of marks, or has asked for each entity's [values](super::watch_values).

use meridian_model::api::{At, Error, Reply, WatchOptions};
use meridian_model::query::{ChangeEvent, KeyFilter, QueryAnswer};
use meridian_model::{Position, StoreKind, limits};
use meridian_protocol::CorrelationId;
use meridian_protocol::planted::Bug;

use super::context::Gathered;
use super::watch_values::{EventPage, ValueFetch};
use super::{Context, Event, Machine, Phase, Step};
use crate::gateway::gone;
use crate::gateway::region::Needs;
use crate::gateway::stores::{Answer, Gather, kept_range, plans};

pub(super) struct Watch {
    filter: KeyFilter,
    /// With `None`, the call only asks where the present is.
    after: Option<Position>,
    limit: u32,
    options: WatchOptions,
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
    /// It has read the stream at this position, and waits for the values of what it found.
    Fetching {
        at: Position,
        fetch: Box<ValueFetch>,
    },
}

impl Watch {
    pub(super) fn new(
        filter: KeyFilter,
        after: Option<Position>,
        limit: u32,
        options: WatchOptions,
    ) -> Self {
        let limit = if options.values { limit.min(limits::ENTITIES as u32) } else { limit };
        Self { filter, after, limit, options, state: State::CatchingUp }
    }

    fn advance(&mut self, cx: &mut Context) -> Step {
        self.enter(State::CatchingUp, cx);
        cx.admission.release(&mut cx.call.permit);
        let (at, follows_zero) =
            (self.after.map_or(At::Recent, At::AtLeast), self.after == Some(Position::ZERO));
        let needs = Needs { at, follows_zero, ..Needs::default() };
        let Some(at) = cx.catch_up(&needs)? else { return Ok(None) };
        let (filter, view) = (&self.filter, cx.region.view());
        let Some(after) = self.after else {
            cx.stores.keep_changes(filter, at);
            return Ok(Some(no_events(at, false, cx)));
        };
        cx.region.require_unredacted(after)?;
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

    fn take_events(&mut self, at: Position, answers: Vec<QueryAnswer>, cx: &mut Context) -> Step {
        let view = cx.region.view();
        cx.stores.keep_changes(&self.filter, self.after.unwrap_or(at));
        // What only a store has may be a tail that the log has just lost.
        let (entries, through) = plans::events(self.limit, at.max(view.head()), answers)?;
        if entries.is_empty() && through >= at {
            cx.stores.note_quiet(cx.now, &self.filter, view);
        }
        let mut page = EventPage { entries, through };
        if self.options.values && !page.entries.is_empty() {
            let fetch = ValueFetch::begin(page, cx)?.into();
            self.enter(State::Fetching { at, fetch }, cx);
            return Ok(None);
        }
        if !self.options.marks && !Bug::WatchPastMarks.is_planted() {
            end_before_as_of(&mut page)?;
        }
        Ok(Some(reply(page, at, cx)))
    }

    /// Takes a store's answer to the [`ValueFetch`], which the state must have.
    fn take_values(&mut self, id: CorrelationId, answer: Answer, cx: &mut Context) -> Step {
        let State::Fetching { fetch, .. } = &mut self.state else { return Ok(None) };
        let Some(gather) = &mut fetch.gather else { return Ok(None) };
        let is_whole = match cx.gather(gather, id, answer)? {
            Gathered::Partly => false,
            Gathered::Whole(answers) => fetch.take(answers, cx)?,
            Gathered::Failed(error) => {
                cx.stores.cancel(gather);
                fetch.retry(error, cx).and(Ok(false))?
            }
        };
        if !is_whole {
            return Ok(None);
        }
        let State::Fetching { at, fetch } = std::mem::replace(&mut self.state, State::CatchingUp)
        else {
            unreachable!("the state has not changed")
        };
        Ok(Some(reply(fetch.finish(at, cx)?, at, cx)))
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
                    Gathered::Whole(answers) => return self.take_events(at, answers, cx),
                    Gathered::Failed(error) => kept_range(error, at)?,
                };
                let old = cx.region.cluster().retiring(StoreKind::Stream).next();
                let old = old.filter(|_| !is_retiring).ok_or_else(|| gone(oldest, newest))?;
                let queries = plans::plan_events(old, &self.filter, after, self.limit);
                let gather = cx.ask(at, true, queries)?;
                self.enter(State::Reading { gather, is_retiring: true }, cx);
                Ok(None)
            }
            (State::Fetching { fetch, .. }, _, Event::Admitted) => fetch.ask(cx).and(Ok(None)),
            (State::Fetching { .. }, _, Event::Answer(id, answer)) => {
                self.take_values(id, answer, cx)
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
        match &self.state {
            State::CatchingUp => Phase::Region,
            State::Fetching { fetch, .. } if fetch.gather.is_none() => Phase::Admission,
            State::Quiet { .. } => Phase::Tail,
            State::Reading { .. } | State::Fetching { .. } => Phase::Stores,
        }
    }

    fn stop(&self, cx: &mut Context) {
        match &self.state {
            State::CatchingUp => {}
            State::Quiet { .. } => cx.stores.stop_awaiting_change(cx.call.id, &self.filter),
            State::Reading { gather, .. } => cx.stores.cancel(gather),
            State::Fetching { fetch, .. } => {
                fetch.gather.iter().for_each(|it| cx.stores.cancel(it))
            }
        }
    }

    fn subscription(&self) -> Option<(&KeyFilter, Position)> {
        Some((&self.filter, self.after?))
    }
}

/// Cuts the page before its first write that may have lost, and fails if no entry is then left.
fn end_before_as_of(page: &mut EventPage) -> Result<(), Error> {
    let may_have_lost =
        |entry: &ChangeEvent| entry.writes.iter().any(|it| it.changes.precedence().may_lose());
    match page.entries.iter().position(may_have_lost) {
        Some(0) => Err(Error::invalid(format!(
            "the write at position {} has an `as_of`, so it may have lost to a newer one; watch \
             with `values` to get each entity's state, or with `marks` and apply the rule",
            page.entries[0].position
        ))),
        first => {
            page.truncate(first.unwrap_or(usize::MAX));
            Ok(())
        }
    }
}

fn reply(EventPage { entries, through }: EventPage, at: Position, cx: &mut Context) -> Reply {
    cx.region.view().branch().cover(&mut cx.call.bookmark, through);
    Reply::Events { entries, through, more: through < at }
}

fn no_events(through: Position, more: bool, cx: &mut Context) -> Reply {
    cx.call.bookmark.position = cx.call.bookmark.position.max(through);
    Reply::Events { entries: Vec::new(), through, more }
}
