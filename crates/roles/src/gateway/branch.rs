//! Which branch of the global log a gateway is on.
//!
//! A position means nothing without its branch, since a cluster that is put back uses positions
//! again. So every bookmark, global ack and store's answer names a [`LogPoint`], and **the gateway
//! relies on none that it has not found on its own branch.**

use meridian_model::api::Error;
use meridian_model::{Bookmark, LogHistory, LogPoint, Position};

#[derive(Default)]
pub(super) struct Branch {
    /// As the hubs have given it.
    history: LogHistory,
    /// The furthest point known. A stripe's ack may overtake the hubs' progress.
    tip: LogPoint,
}

impl Branch {
    pub(super) fn history_end(&self) -> Position {
        self.history.end().position
    }

    /// Whether a hub with this history is on another branch.
    pub(super) fn differs_from(&self, theirs: &LogHistory) -> bool {
        [self.history.end(), self.tip].into_iter().any(|own| theirs.contradicts(own))
            || self.point(theirs.end().position).is_some_and(|own| own != theirs.end())
    }

    /// See [`LogHistory::extend`].
    #[must_use]
    pub(super) fn extend(&mut self, part: &LogHistory) -> bool {
        self.history.extend(part) && self.reach(self.history.end())
    }

    /// Notes that the log has come this far, unless that is on another branch.
    #[must_use]
    pub(super) fn reach(&mut self, point: LogPoint) -> bool {
        if point.position > self.tip.position {
            self.tip = point;
        }
        !self.history.contradicts(point)
    }

    /// Whether a store that has applied this far has nothing but this branch. One that is further on,
    /// and on another timeline, may have; but that is not known until the hubs say so.
    pub(super) fn leads_to(&self, applied: LogPoint) -> bool {
        self.has(applied) || (self.is_ahead(applied) && applied.timeline == self.tip.timeline)
    }

    /// For a position that the gateway knows of, or that a store has answered at: a point that no log
    /// has without it.
    pub(super) fn covering(&self, position: Position) -> Option<LogPoint> {
        match self.point(position) {
            None if position > self.tip.position => Some(LogPoint { position, ..self.tip }),
            None if position > self.history_end() => Some(self.tip),
            exact => exact,
        }
        .filter(|_| self.tip.position > Position::ZERO)
    }

    /// Moves the bookmark on to where a store has answered, which may be past the tip.
    pub(super) fn cover(&self, bookmark: &mut Bookmark, position: Position) {
        bookmark.position = bookmark.position.max(position);
        self.covering(position).into_iter().for_each(|point| bookmark.depend_on(point));
    }

    /// Replaces the bookmark's points that are on this branch with one for its position.
    pub(super) fn settle(&self, bookmark: &mut Bookmark) {
        let position = bookmark.position;
        let is_spent = |it: &LogPoint| self.has(*it) && it.position <= position;
        bookmark.points.retain(|point| !is_spent(point));
        self.cover(bookmark, position.min(self.tip.position));
    }

    /// Whether the bookmark has a point that is too far on to be checked yet.
    pub(super) fn is_behind(&self, bookmark: &Bookmark) -> Result<bool, Error> {
        if bookmark.points.iter().any(|point| self.history.contradicts(*point)) {
            return Err(lost());
        }
        Ok(bookmark.points.iter().any(|point| !self.has(*point)))
    }

    /// All that can be said of such a point without hearing from other regions.
    pub(super) fn require_reachable(&self, bookmark: &Bookmark) -> Result<(), Error> {
        let is_lost = bookmark.points.iter().any(|point| self.history.has_ended_before(*point));
        if is_lost { Err(lost()) } else { Ok(()) }
    }

    fn has(&self, point: LogPoint) -> bool {
        if self.is_ahead(point) {
            point.timeline == self.tip.timeline && point.position <= self.tip.position
        } else {
            !self.history.contradicts(point)
        }
    }

    fn is_ahead(&self, point: LogPoint) -> bool {
        point.position > self.history_end()
    }

    fn point(&self, position: Position) -> Option<LogPoint> {
        let last = self.history.end();
        let is_between = last.position < position && position <= self.tip.position;
        let on_tip = is_between && last.timeline == self.tip.timeline;
        if on_tip { Some(LogPoint { position, ..last }) } else { self.history.point(position) }
    }
}

pub(super) fn lost() -> Error {
    Error::invalid(
        "the bookmark or page token covers writes that were lost when the cluster was put back to \
         older disks, or gave up one side of a fork; go on without it",
    )
}
