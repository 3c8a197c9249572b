//! Which branch of the global log a gateway is on.
//!
//! A cluster that is put back loses its last positions. So every bookmark, global ack and store's
//! answer names a [`LogPoint`], and **the gateway relies on none that it has not found on its own
//! branch.** A position that comes by itself is known for lost if the branch has skipped it.

use std::collections::BTreeMap;

use meridian_model::api::Error;
use meridian_model::{
    Bookmark, HistoryLength, Instant, Lane, LogHistory, LogPoint, Position, SealedBlock,
};
use meridian_protocol::CertifierProgress;
use meridian_protocol::timing::FAILURE_TIMEOUT;

#[derive(Default)]
pub(crate) struct Branch {
    /// As the hubs have given it.
    history: LogHistory,
    /// The furthest point known. A stripe's ack may overtake the hubs' progress.
    tip: LogPoint,
    /// When each hub was last heard, the timeline that it is on, and how long the log was when it
    /// came to that.
    latest: BTreeMap<Lane, (Instant, LogPoint)>,
    /// Each hub's last [`CertifierProgress::may_be_restored`].
    restored: BTreeMap<Lane, bool>,
    /// How often a hub has shown a timeline that it was not known to be on.
    pub(super) timeline_changes: u64,
}

impl Branch {
    pub(super) fn history_length(&self) -> HistoryLength {
        self.history.length()
    }

    fn history_end(&self) -> Position {
        self.history.end().position
    }

    pub(super) fn has_retired(&self, block: SealedBlock) -> bool {
        self.history.has_retired(block)
    }

    pub(super) fn tip(&self) -> LogPoint {
        self.tip
    }

    /// Whether a hub with this progress is on another branch.
    pub(super) fn differs_from(&self, progress: &CertifierProgress) -> bool {
        let theirs = &progress.history;
        let is_lost = |own: LogPoint| theirs.contradicts(own) || latest(progress).rules_out(own);
        [self.history.end(), self.tip].into_iter().any(is_lost)
            || self.point(theirs.end().position).is_some_and(|own| own != theirs.end())
    }

    /// Takes a hub's history. Returns whether the branch then leads to that hub's head.
    #[must_use]
    pub(super) fn extend(
        &mut self,
        now: Instant,
        lane: Lane,
        progress: &CertifierProgress,
    ) -> bool {
        let part = &progress.history;
        // A restore may have lost timelines that had no position, and nothing else. A hub that has
        // not come back from it cannot say so.
        self.latest.retain(|_, (heard, it)| {
            now - *heard < FAILURE_TIMEOUT && !it.rules_out(progress.head.point())
        });
        let known = self.latest.get(&lane).filter(|(_, it)| it.timeline == progress.timeline);
        self.timeline_changes += u64::from(known.is_none());
        self.latest.insert(lane, (now, known.map_or(latest(progress), |(_, it)| *it)));
        self.restored.insert(lane, progress.may_be_restored);
        self.history.extend(part) && self.reach(self.history.end()) && !part.is_full_page()
    }

    /// Notes that the log has come this far, unless that is on another branch.
    #[must_use]
    pub(super) fn reach(&mut self, point: LogPoint) -> bool {
        let is_possible = !self.has_lost(point);
        if is_possible && point.position > self.tip.position {
            self.tip = point;
        }
        is_possible
    }

    /// Whether a store that has applied this far has nothing but this branch. One that is further on,
    /// and on another timeline, may have; but that is not known until the hubs say so.
    pub(super) fn leads_to(&self, applied: LogPoint) -> bool {
        let goes_on = self.is_ahead(applied) && applied.timeline == self.tip.timeline;
        self.has(applied) || (goes_on && !self.has_lost(applied))
    }

    /// For a position that the gateway knows of, or that a store has answered at: a point that no log
    /// has without it.
    pub(crate) fn covering(&self, position: Position) -> Option<LogPoint> {
        match self.point(position) {
            None if position > self.tip.position => Some(LogPoint { position, ..self.tip }),
            None if position > self.history_end() => Some(self.tip),
            exact => exact,
        }
        .filter(|_| self.tip.position > Position::ZERO)
    }

    /// Moves the bookmark on to where a store has answered, which may be past the tip.
    pub(crate) fn cover(&self, bookmark: &mut Bookmark, position: Position) {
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
        if bookmark.points.iter().any(|point| self.has_lost(*point)) {
            return Err(lost());
        }
        Ok(bookmark.points.iter().any(|point| !self.has(*point)))
    }

    /// Whether some hub's timeline is past all that can have been lost. A point that is ahead of the
    /// branch, and that is not ruled out, is then from a later part of it.
    pub(super) fn rules_out_every_loss(&self) -> bool {
        self.latest.keys().any(|lane| !self.restored[lane])
    }

    /// `None` if the position is too far on to tell yet.
    pub(super) fn has_skipped(&self, position: Position) -> Option<bool> {
        let is_near_tip = (self.tip.timeline.floor()..=self.tip.position).contains(&position);
        if is_near_tip || position == Position::ZERO {
            return Some(false);
        }
        self.point(position).map(LogPoint::is_skipped)
    }

    /// The position itself, or else the end of the gap that it is in.
    pub(super) fn past_gap(&self, position: Position) -> Position {
        self.point(position).filter(|it| it.is_skipped()).map_or(position, |it| it.timeline.floor())
    }

    fn has_lost(&self, point: LogPoint) -> bool {
        self.history.contradicts(point) || self.latest.values().any(|(_, it)| it.rules_out(point))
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

fn latest(progress: &CertifierProgress) -> LogPoint {
    LogPoint { position: progress.head.position, timeline: progress.timeline }
}

pub(super) fn lost() -> Error {
    Error::invalid(
        "the bookmark or page token covers writes that may have been lost when the cluster was put \
         back to older disks, or gave up one side of a fork; settle each by its id, and go on without \
         the bookmark",
    )
}

pub(super) fn skipped(position: Position) -> Error {
    Error::invalid(format!(
        "position {position} is not in the log: it was skipped, or lost when the cluster was put back \
         to older disks; read again, and use a position that an answer gave"
    ))
}
