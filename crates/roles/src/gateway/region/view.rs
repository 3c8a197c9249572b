//! What a gateway knows of its region, put together from all of the region's hubs.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::api::{Code, Error};
use meridian_model::{
    BlockNumber, Bookmark, Cluster, Date, DateSpan, Epoch, FoldNumber, Generations, Instant, Lane,
    LogExtent, LogId, LogPoint, LogTime, Origin, Peer, Position, Region, Restore, SealedBlock,
    Stamp, Stripe, Timeline,
};
use meridian_protocol::planted::Bug;
use meridian_protocol::timing::VOUCH_TIMEOUT;
use meridian_protocol::{
    BootId, CertifierProgress, LeaderHint, Premise, RegionHealth, RegionMetadata,
};

use super::branch::{self, Branch};
use super::former_log::FormerLogFetch;
use crate::gateway::{RETRY_HINT, unavailable};

/// A region that is cut off or behind tells callers to wait for this part of the time that it has been
/// so, up to a limit. Their resends would otherwise take the cores that it needs to catch up.
const HINTS_PER_ABSENCE: u32 = 32;
const LONGEST_HINT: Duration = Duration::from_secs(2);
/// A hub's report of the region's health is valid for this long.
pub(crate) const REGION_METADATA_LIFE: Duration = Duration::from_secs(1);
/// The gateway's idea of log time runs behind by up to an idle fold, and by the trips that the
/// fold and its verdict batch have made.
const DEADLINE_SLACK: Duration = Duration::from_secs(1);
/// Hubs that are starting, and have come no further for this long, wait for more than their disks.
const REPLAY_PAUSE: Duration = Duration::from_secs(1);

/// A read may leave out what the gateway has heard of within this long, rather than wait for it.
const LEEWAY: Duration = Duration::from_millis(25);

/// What one hub said last.
#[derive(Clone)]
struct HubReport {
    revision: (BootId, u64),
    generations: Generations,
    sealed: BlockNumber,
    health: RegionHealth,
    names_sequencer: bool,
    round_trip: Duration,
    heard: Instant,
}

/// From the furthest progress that had a date. A hub gives none unless it knows the doubts too.
#[derive(Default)]
struct LogDates {
    fold: FoldNumber,
    date: Option<Date>,
    /// When that date was first heard.
    heard: Instant,
    doubtful_times: Vec<DateSpan>,
}

/// What every check of a call rests on. It changes only as the log begins, forks or changes its
/// leader.
#[derive(PartialEq, Eq)]
pub(super) struct Foundations {
    log: Option<LogId>,
    is_imported: Option<bool>,
    has_former_log: bool,
    has_diverged: bool,
    timelines: (Timeline, u64),
}

pub(crate) struct RegionState {
    /// The region's log, in the latest epoch that any hub has named.
    home: Origin,
    /// The furthest that any certifier has come, and when its log time was first heard.
    progress: (CertifierProgress, Instant),
    dates: LogDates,
    pub(super) branch: Branch,
    pub(super) former_log: FormerLogFetch,
    /// The head before each recent update, and when that update came.
    trail: VecDeque<(Instant, Position)>,
    /// The latest position given to any caller.
    acked: Position,
    pub(super) health: RegionHealth,
    health_since: Instant,
    /// Since when it has been cut off or behind, and the hint for its refusals.
    absent_since: Option<Instant>,
    retry_hint: Duration,
    /// Most hubs have reported lately, so the region's other gateways see the same health.
    hears_most_hubs: bool,
    hubs: Vec<Option<HubReport>>,
    /// When any hub first reported.
    first_heard: Option<Instant>,
    /// Whether each hub's last progress was from another log.
    dissent: Vec<bool>,
    /// Whether each hub's last progress had no position.
    shows_empty_log: Vec<bool>,
    /// At some time since the gateway started, no restore had succeeded. A later one waits for it to hear.
    pub(super) has_seen_empty_log: bool,
    /// Some hub has said that its position is not an old one.
    has_snapshot: bool,
    pub(super) round_trip: Duration,
    sequencer: Option<LeaderHint>,
    stripes: Vec<Option<LeaderHint>>,
}

impl RegionState {
    pub(super) fn new(cluster: &Cluster, home: Region) -> Self {
        Self {
            home: Origin::first(home),
            progress: Default::default(),
            dates: LogDates::default(),
            branch: Branch::default(),
            former_log: FormerLogFetch::Idle,
            trail: VecDeque::new(),
            acked: Position::ZERO,
            health: RegionHealth::Starting,
            health_since: Instant::ZERO,
            absent_since: None,
            retry_hint: RETRY_HINT,
            hears_most_hubs: false,
            hubs: vec![None; cluster.lanes().len()],
            first_heard: None,
            dissent: vec![false; cluster.lanes().len()],
            shows_empty_log: vec![false; cluster.lanes().len()],
            has_seen_empty_log: false,
            has_snapshot: false,
            round_trip: Duration::ZERO,
            sequencer: None,
            stripes: vec![None; cluster.stripes().len()],
        }
    }

    pub(super) fn foundations(&self) -> Foundations {
        Foundations {
            log: self.log(),
            is_imported: self.is_imported(),
            has_former_log: self.former_log.get().is_some(),
            has_diverged: self.has_diverged(),
            timelines: (self.branch.tip().timeline, self.branch.timeline_changes),
        }
    }

    pub(crate) fn health(&self) -> RegionHealth {
        self.health
    }

    pub(crate) fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub(crate) fn branch(&self) -> &Branch {
        &self.branch
    }

    /// The hub that leads the sequencer.
    pub(crate) fn coordinator(&self) -> Option<Peer> {
        self.sequencer.map(|LeaderHint { lane, .. }| Peer::Hub { region: self.home.region, lane })
    }

    pub(crate) fn head(&self) -> Position {
        self.progress.0.head.position.max(self.acked)
    }

    /// Whether every entry that was merged at or before `date` is at or before the head.
    pub(super) fn has_passed(&self, date: Date) -> bool {
        self.date() > Some(date)
    }

    pub(super) fn time(&self) -> LogTime {
        self.progress.0.time
    }

    pub(super) fn doubtful_times(&self) -> impl Iterator<Item = DateSpan> {
        let former = self.former_log.get().into_iter().flat_map(|log| log.doubtful_times.iter());
        self.dates.doubtful_times.iter().chain(former).copied()
    }

    /// Refuses a time at which a wrong date may have given entries wrong ones.
    pub(crate) fn require_trusted(&self, date: Date) -> Result<(), Error> {
        let Some(span) = self.doubtful_times().find(|it| it.contains(date)) else {
            return Ok(());
        };
        let message = format!(
            "the cluster's date has jumped, so a time between {} and {} names no position for \
             certain; give a position, or another time",
            span.after, span.before
        );
        Err(Error::new(Code::Overloaded, message).retry_after(LONGEST_HINT))
    }

    pub(crate) fn date(&self) -> Option<Date> {
        self.dates.date
    }

    /// The log's date, which moves in steps, carried on to `now`. So no two moments share one.
    pub(crate) fn running_date(&self, now: Instant) -> Option<Date> {
        self.dates.date.map(|date| date + (now - self.dates.heard))
    }

    /// Refuses a position that the log has skipped. Returns whether it is known not to have.
    pub(super) fn has_position(&self, position: Position) -> Result<bool, Error> {
        if let Some(Restore { history, at }) = self.restore().filter(|it| position <= it.at) {
            let is_inside = Position::ZERO < position && position < history.through;
            if is_inside && self.former_log.get().is_some_and(|log| log.may_lack_gaps()) {
                return Err(Error::invalid(format!(
                    "position {position} may not be in the log: an old release restored this cluster, \
                     and did not record which positions were skipped; to read there, back it up and \
                     restore that into a new one"
                )));
            }
            let is_skipped = self.former_log.get().is_some_and(|log| log.has_skipped(position));
            let exists = (position <= history.through && !is_skipped) || position == at;
            return if exists { Ok(true) } else { Err(branch::skipped(position)) };
        }
        let is_before_tip = Position::ZERO < position && position < self.branch.tip().position;
        match (self.branch.has_skipped(position), position) {
            _ if Bug::TrustSkippedPosition.is_planted() => Ok(true),
            (Some(true), Position(1)) => match self.is_imported() {
                Some(false) => Err(branch::skipped(position)),
                is_imported => Ok(is_imported.is_some()),
            },
            (Some(true), _) => Err(branch::skipped(position)),
            // Only an ack has shown that the log has begun, and it may have begun with a restore.
            _ if is_before_tip && self.is_imported().is_none() => Ok(false),
            (has_skipped, _) => Ok(has_skipped.is_some()),
        }
    }

    /// The oldest position that still counts as recent. It is past the import, if the log is.
    pub(crate) fn oldest_recent(&self, now: Instant) -> Position {
        let before = self.trail.iter().find(|(heard, _)| now - *heard < LEEWAY);
        let before = before.map(|(_, position)| *position).filter(|it| *it > Position::ZERO);
        before.unwrap_or(self.head())
    }

    pub(crate) fn log(&self) -> Option<LogId> {
        self.progress.0.head.hash.log
    }

    /// It leaves out what only an ack has shown, which the region's other gateways may never hear of.
    pub(crate) fn stamp(&self) -> Stamp {
        let block =
            self.hubs.iter().flatten().map(|report| report.sealed).max().unwrap_or_default();
        let extent = LogExtent { position: self.progress.0.head.position, block };
        Stamp { log: self.log(), region: self.home.region, extent }
    }

    /// Whether no hub is known to be in better health than this one.
    pub(crate) fn is_among_healthiest(&self, lane: Lane) -> bool {
        self.hubs[lane.index()].as_ref().is_none_or(|report| report.health <= self.health)
    }

    /// Whether any certifier has said how far it has come.
    pub(crate) fn has_progress(&self) -> bool {
        !self.progress.0.folded.is_empty()
    }

    /// Whether the hubs have caught up since they started, or have come as far as they can.
    pub(super) fn has_replayed(&self, now: Instant) -> bool {
        let last_moved = self.first_heard.map(|first| first.max(self.progress.1));
        self.has_snapshot
            || self.health < RegionHealth::Starting
            || last_moved.is_some_and(|at| now - at >= REPLAY_PAUSE)
    }

    /// Every entry that is yet to come will be after this, though the head may be far short of it.
    pub(super) fn floor(&self) -> Position {
        self.progress.0.timeline.floor()
    }

    pub(super) fn has_folded_since(&self, time: Instant) -> bool {
        self.progress.1 > time
    }

    /// Returns whether a hub's progress is from this founding, and this branch of its log.
    pub(super) fn note_log(&mut self, lane: Lane, progress: &CertifierProgress) -> bool {
        let (own, theirs) = (self.progress.0.head, progress.head);
        // Hubs that are put back use folds' numbers again, but soon fold a new generation's block.
        let block = progress.generations.last(self.home).filter(|it| !self.is_folded(*it));
        let is_later = theirs.fold > own.fold || block.is_some();
        // Hubs are often behind a stripe's ack, but seldom just as they have all restarted.
        let known = self.progress.0.generations.last(self.home);
        let has_restarted = block.is_some_and(|it| known.is_none_or(|k| !k.shares_generation(it)));
        // On the ack's own timeline, they say so themselves if that has ended without it.
        let tip = self.branch.tip();
        let may_lack_tip = tip.position > theirs.position && !tip.continues(theirs.point());
        let differs = LogId::conflict(own.hash.log, theirs.hash.log)
            || (is_later && theirs.position < own.position)
            || (has_restarted && may_lack_tip)
            || self.branch.differs_from(progress);
        self.dissent[lane.index()] = differs;
        self.shows_empty_log[lane.index()] = theirs.position == Position::ZERO;
        !differs
    }

    /// Whether a store that has applied this far is on the gateway's branch.
    ///
    /// Stripes may have fetched folds from abroad that the hubs have yet to hear of, and in a region
    /// that is cut off they never will. But a store that still answers after so long has been vouched
    /// for by a stripe replica that these hubs have not contradicted.
    pub(super) fn believes(&mut self, now: Instant, applied: LogPoint) -> bool {
        self.branch.leads_to(applied)
            || (self.health == RegionHealth::CutOff
                && now - self.health_since > VOUCH_TIMEOUT
                && self.branch.reach(applied))
    }

    pub(super) fn is_outvoted(&self) -> bool {
        2 * self.dissent.iter().filter(|differs| **differs).count() > self.dissent.len()
    }

    /// Refuses a bookmark or a page token whose positions are those of another log.
    pub(super) fn require_log(&self, log: Option<LogId>) -> Result<(), Error> {
        match (log, self.log()) {
            (Some(_), None) => Err(refusal(RegionHealth::Starting)),
            (theirs, ours) if LogId::conflict(theirs, ours) => Err(Error::invalid(
                "the bookmark or page token is from another founding of this cluster, whose \
                 writes are not in this log; go on without it",
            )),
            _ => Ok(()),
        }
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.home.epoch
    }

    /// Reads from before here are re-checked. Only a store knows what an import has overtaken.
    pub(crate) fn fresh_from(&self) -> Position {
        let may_be_imported = self.is_imported().unwrap_or(self.acked > Position::ZERO);
        self.progress.0.fresh_from.max(Position(may_be_imported.into()))
    }

    /// Whether the log began with an import; `None` until it is known to have begun.
    pub(crate) fn is_imported(&self) -> Option<bool> {
        let CertifierProgress { head, is_imported, .. } = self.progress.0;
        (head.position > Position::ZERO).then_some(is_imported)
    }

    pub(crate) fn restore(&self) -> Option<Restore> {
        self.progress.0.restore.as_deref().copied()
    }

    pub(crate) fn leader(&self, stripe: Option<Stripe>) -> Option<LeaderHint> {
        stripe.map_or(self.sequencer, |stripe| self.stripes[stripe.index()])
    }

    /// A log time that is certainly not before `deadline`.
    pub(crate) fn log_time(&self, deadline: Instant) -> LogTime {
        let (progress, heard) = &self.progress;
        progress.time + (deadline - *heard) + DEADLINE_SLACK + 2 * self.round_trip
    }

    /// Returns whether the epoch is a new one.
    pub(super) fn enter(&mut self, epoch: Epoch) -> bool {
        let is_new = epoch > self.home.epoch;
        self.home.epoch = epoch.max(self.home.epoch);
        is_new
    }

    pub(super) fn on_acked(&mut self, position: Position) {
        self.acked = self.acked.max(position);
    }

    /// Returns whether the head or the date has moved.
    pub(super) fn on_progress(&mut self, now: Instant, mut progress: CertifierProgress) -> bool {
        let (fold, date) = (progress.head.fold, progress.date);
        let is_dated_later = date.is_some() && fold > self.dates.fold;
        if is_dated_later {
            let doubtful_times = std::mem::take(&mut progress.doubtful_times);
            let heard = if date == self.dates.date { self.dates.heard } else { now };
            self.dates = LogDates { fold, date, heard, doubtful_times };
        }
        let has_moved = fold > self.progress.0.head.fold;
        if has_moved {
            // A new leader's first fold repeats the old time, however long the election took.
            let heard = if progress.time > self.progress.0.time { now } else { self.progress.1 };
            while self.trail.pop_front_if(|(heard, _)| now - *heard >= LEEWAY).is_some() {}
            self.trail.push_back((now, self.progress.0.head.position));
            self.progress = (progress, heard);
        }
        has_moved || is_dated_later
    }

    /// Returns whether a leader has changed.
    pub(super) fn on_metadata(&mut self, now: Instant, lane: Lane, latest: RegionMetadata) -> bool {
        let RegionMetadata { revision, generations, sealed, health, .. } = latest;
        let last = &mut self.hubs[lane.index()];
        if last
            .as_ref()
            .is_some_and(|last| last.revision.0 == revision.0 && last.revision.1 > revision.1)
        {
            return false;
        }
        self.first_heard.get_or_insert(now);
        let round_trip = latest.round_trip.min(Duration::from_secs(10));
        let (names_sequencer, heard) = (latest.sequencer.is_some(), now);
        *last = Some(HubReport {
            revision,
            generations,
            sealed,
            health,
            names_sequencer,
            round_trip,
            heard,
        });
        self.has_seen_empty_log |= self.is_log_empty();
        let known = self.stripes.iter_mut().zip(latest.stripes);
        let mut changed = false;
        for (known, claimed) in known.chain([(&mut self.sequencer, latest.sequencer)]) {
            changed |= claimed > *known;
            *known = claimed.max(*known);
        }
        if latest.health < self.health {
            self.check_health(now);
        }
        changed
    }

    /// Whether the hubs that show an empty log cannot have missed a restore that has succeeded.
    ///
    /// One that is open is current. In a cut it takes most of them, since `restore` waits for most; and
    /// none counts if the region may have lost its disks. One that was put back has no sequencer yet.
    fn is_log_empty(&self) -> bool {
        let reports = self.hubs.iter().zip(&self.shows_empty_log);
        let mut empty =
            reports.filter_map(|(report, is_empty)| report.as_ref().filter(|_| *is_empty));
        let cut_off =
            empty.clone().filter(|it| it.health == RegionHealth::CutOff && it.names_sequencer);
        (2 * cut_off.count() > self.hubs.len() && self.epoch() == Epoch(0))
            || empty.any(|it| it.health == RegionHealth::Open)
    }

    /// Returns whether it has changed.
    pub(super) fn check_health(&mut self, now: Instant) -> bool {
        let current =
            self.hubs.iter().flatten().filter(|report| now - report.heard < REGION_METADATA_LIFE);
        self.hears_most_hubs = 2 * current.clone().count() > self.hubs.len();
        let best = current.map(|report| (report.health, report.round_trip)).min();
        let (best, round_trip) = best.unwrap_or((RegionHealth::Starting, self.round_trip));
        let best = if self.has_diverged() { RegionHealth::Diverged } else { best };
        self.round_trip = round_trip;
        self.has_snapshot &= !self.has_diverged();
        self.has_snapshot |= best < RegionHealth::Starting && self.has_progress();
        let is_absent = matches!(best, RegionHealth::CutOff | RegionHealth::Behind);
        self.absent_since = is_absent.then(|| self.absent_since.unwrap_or(now));
        let absence = now - self.absent_since.unwrap_or(now);
        self.retry_hint = (absence / HINTS_PER_ABSENCE).clamp(RETRY_HINT, LONGEST_HINT);
        let has_changed = std::mem::replace(&mut self.health, best) != best;
        if has_changed {
            self.health_since = now;
        }
        has_changed
    }

    /// Whether most hubs last said that they had stopped. Their silence since changes nothing.
    fn has_diverged(&self) -> bool {
        let stopped = self.hubs.iter().flatten().filter(|it| it.health == RegionHealth::Diverged);
        2 * stopped.count() > self.hubs.len()
    }

    pub(super) fn require_undiverged(&self) -> Result<(), Error> {
        if self.has_diverged() {
            return Err(refusal(RegionHealth::Diverged).region_wide());
        }
        Ok(())
    }

    pub(super) fn require_snapshot(&self) -> Result<(), Error> {
        if self.has_snapshot { Ok(()) } else { Err(refusal(RegionHealth::Starting)) }
    }

    /// For whatever needs a new position.
    pub(crate) fn require_open(&self) -> Result<(), Error> {
        if self.health == RegionHealth::Open { Ok(()) } else { Err(self.refusal()) }
    }

    /// Refuses a call because of the region's present health. A gateway that hears only a minority of
    /// the hubs may be cut off together with them, from a region that is well.
    pub(crate) fn refusal(&self) -> Error {
        let region_wide = self.hears_most_hubs && self.health != RegionHealth::Open;
        Error { region_wide, ..refusal(self.health).retry_after(self.retry_hint) }
    }

    /// Replaces the bookmark's blocks that have been folded with a position that covers them.
    pub(crate) fn settle(&self, bookmark: &mut Bookmark) {
        bookmark.log = bookmark.log.or(self.log());
        if bookmark.unmerged.extract_if(.., |block| self.is_folded(*block)).count() > 0 {
            bookmark.position = bookmark.position.max(self.progress.0.head.position);
        }
        self.branch.settle(bookmark);
    }

    pub(crate) fn is_folded(&self, block: SealedBlock) -> bool {
        let recent = &self.progress.0.generations;
        recent.contains(block) || (recent.has_lost(block) && self.branch.has_retired(block))
    }

    pub(super) fn is_lost(&self, block: SealedBlock) -> bool {
        let CertifierProgress { closed, generations, .. } = &self.progress.0;
        closed.iter().any(|last| last.origin == block.origin)
            || generations.has_lost(block)
            || self.home_logs().any(|log| log.ends_before(block))
    }

    /// What each hub has last said of the region's own log.
    fn home_logs(&self) -> impl Iterator<Item = &Generations> {
        self.hubs.iter().flatten().map(|report| &report.generations)
    }

    pub(super) fn is_in_ended_generation(&self, block: SealedBlock) -> bool {
        let has_moved_on = |last: SealedBlock| !last.shares_generation(block);
        self.home_logs()
            .any(|log| log.contains(block) && log.last(self.home).is_some_and(has_moved_on))
    }

    /// Returns whether this is the first that any hub has said of these. The region may then have
    /// been restored, and its terms have gone back, so its leaders are forgotten.
    pub(super) fn enter_generation(&mut self, generations: &Generations) -> bool {
        let is_new = generations.last(self.home).is_some()
            && self.home_logs().all(|known| known != generations);
        if is_new {
            self.sequencer = None;
            self.stripes.fill(None);
        }
        is_new
    }

    /// For a request that only the region's own log puts after this block.
    pub(crate) fn premise(&self, after: Option<SealedBlock>) -> Premise {
        let generation = after.filter(|block| !self.is_folded(*block)).map(|block| {
            let holding = self.hubs.iter().flatten().filter(|it| it.generations.contains(block));
            // A hub that lags still names a generation that another knows to have ended.
            let latest = holding
                .filter_map(|report| Some((report.heard, report.generations.last(self.home)?)))
                .filter(|(_, last)| !self.home_logs().any(|log| log.ends_before(*last)))
                .max_by_key(|(heard, _)| *heard);
            latest.map_or(block, |(_, last)| last).sealer.generation
        });
        Premise { epoch: self.epoch(), generation }
    }

    /// Whether a settled bookmark still has blocks that must be waited for. The region's own log
    /// puts a new write after its earlier blocks, so a write need not wait for those.
    pub(super) fn must_wait(&self, bookmark: &Bookmark, is_write: bool) -> Result<bool, Error> {
        if bookmark.unmerged.iter().any(|block| self.is_lost(*block)) {
            if Bug::IgnoreLoss.is_planted() {
                return Ok(false);
            }
            return Err(Error::invalid(
                "the bookmark covers regional writes that may have been lost when their region was \
                 destroyed or restored; settle each by its id, and go on without the bookmark",
            ));
        }
        if Bug::IgnoreBookmark.is_planted() {
            return Ok(false);
        }
        // One hub must have them all: a silent one's last word may be of a branch that is lost.
        let has_all = |log: &Generations| {
            bookmark.unmerged.iter().all(|block| block.origin == self.home && log.contains(*block))
        };
        let is_ordered = is_write && self.home_logs().any(has_all);
        Ok(!bookmark.unmerged.is_empty() && !is_ordered)
    }
}

pub(crate) fn refusal(health: RegionHealth) -> Error {
    unavailable(match health {
        RegionHealth::CutOff => "this region is cut off from the others",
        RegionHealth::Behind => "this region is catching up with the global log",
        RegionHealth::Starting => {
            "this region is starting, is waiting for the others after a restart, or has not been \
             bootstrapped; see `meridian status`"
        }
        RegionHealth::Diverged => {
            "this region has stopped, because the global log has forked; see `meridian status`"
        }
        RegionHealth::Open => "this region is choosing a leader",
    })
}
