//! Finds the times that name no position for certain, because a quorum's date has been wrong.
//!
//! A date that leaps ahead is believed, since an outage looks the same. A date that steps back shows
//! that it was ahead until then, or is slow from then on. So each step back is paired with a leap of
//! about its length, before it or after it, and the times between the two are given up. With no such
//! leap, the date may have been ahead for all of the log's life.
//!
//! It goes by the folds alone, so hubs that have applied the same folds doubt the same times.

use std::time::Duration;

use meridian_model::{Date, DateSpan, DateSpans, LogTime};
use meridian_protocol::records::FoldDates;
use meridian_protocol::timing::CLOCK_TOLERANCE;
use serde::{Deserialize, Serialize};

/// Two leaders' dates may differ by this much while both are believed.
const LEAST_STEP: Duration = CLOCK_TOLERANCE.saturating_mul(2);
/// A time service makes steps up to this long, to undo a drift. So they put no history in doubt,
/// unless a recent step matches them.
const DRIFT: Duration = Duration::from_secs(5);
/// Two steps that are this close together are paired before any others.
const RECENT: Duration = Duration::from_secs(24 * 60 * 60);
/// Beyond this many, the leap that is shortest for its age is forgotten.
const MOST_LEAPS: usize = 32;

/// Releases 0.3.0 and 0.4.0 have the same layout at the end of the merger's checkpoint.
#[derive(Default, Serialize, Deserialize)]
pub struct DoubtfulTimes {
    /// They are in doubt for ever.
    misdated: DateSpans,
    /// Those that no step back has undone, oldest first.
    leaps: Vec<DateSpan>,
    /// The last step back that matched no leap. The date may have been slow ever since.
    setback: Option<DateSpan>,
    /// Until a leap makes up for that step, every earlier time is in doubt.
    was_always_ahead: bool,
    still: Option<Standstill>,
    /// Of the last fold.
    last: Option<FoldDates>,
}

/// The date has stepped back, and times stand still until it has caught up.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Standstill {
    since: LogTime,
    /// From the date after the step, up to where times stand.
    lead: DateSpan,
    /// The start and the length of the leap that the step may have undone.
    cause: Option<(Date, Duration)>,
}

impl Standstill {
    /// The times that are wrong if the date is right now.
    fn suspected(self) -> DateSpan {
        let unexplained = if self.lead.length() > DRIFT { Date::ZERO } else { self.lead.after };
        DateSpan { after: self.cause.map_or(unexplained, |(since, _)| since), ..self.lead }
    }
}

/// How far the measure of a step may be out. It is taken between two folds, and perhaps over a restart.
fn slack(step: Duration) -> Duration {
    (2 * LEAST_STEP + step / 2).min(DRIFT / 2) + step / 8
}

fn is_about(length: Duration, step: Duration) -> bool {
    length.abs_diff(step) <= slack(step)
}

impl DoubtfulTimes {
    /// Takes the next committed fold's dates and its log time, which is `passed` after the last fold's.
    pub(crate) fn note(&mut self, dates: FoldDates, time: LogTime, passed: Duration) {
        let Some(last) = self.last.replace(dates) else { return };
        let lead = DateSpan { after: dates.agreed(), before: dates.merged };
        if lead.length() > LEAST_STEP {
            let is_restored = dates.merged > last.merged.next_undated();
            return self.stand_still(lead, time, is_restored);
        }
        if last.is_flagged() && !dates.merged.is_undated() {
            self.give_up(DateSpan {
                after: last.agreed().previous_undated(),
                before: dates.merged,
            });
        }
        let gap = DateSpan { after: last.merged, before: dates.merged };
        if let Some(still) = self.still.take() {
            self.catch_up(still, dates.merged - still.lead.after, time);
        } else if gap.length() > passed + LEAST_STEP {
            self.leap(gap);
        }
    }

    fn stand_still(&mut self, lead: DateSpan, since: LogTime, is_restored: bool) {
        if self.still.is_some_and(|still| still.lead.after - lead.after <= LEAST_STEP) {
            return;
        }
        // A restore moves the time on, and brings the doubts about its own history.
        let cause =
            if is_restored { Some((lead.before, lead.length())) } else { self.undo_leap(lead) };
        let earlier = self.still.and_then(|still| still.cause);
        self.still =
            Some(Standstill { since, lead, cause: cause.into_iter().chain(earlier).min() });
    }

    /// A leap of the same length settles the matter. A longer one may have hidden it in an outage.
    fn undo_leap(&mut self, lead: DateSpan) -> Option<(Date, Duration)> {
        let step = lead.length();
        // Of the recent leaps it takes the first, since the others may have been outages.
        let find = |fits: &dyn Fn(Duration) -> bool| {
            let is_recent = |it: &DateSpan| lead.after - it.before < RECENT;
            let recent = self.leaps.iter().position(|it| fits(it.length()) && is_recent(it));
            let old = self.leaps.iter().rposition(|it| fits(it.length()) && step > DRIFT);
            recent.or(old)
        };
        let leap = match find(&|length| is_about(length, step)) {
            Some(nth) => {
                let leap = self.leaps.remove(nth);
                self.give_up(DateSpan { after: leap.after, ..lead });
                leap
            }
            None => self.leaps[find(&|length| length > step && step > DRIFT)?],
        };
        Some((leap.after.min(lead.after), leap.length()))
    }

    /// The date has `gained` this much since it stepped back.
    fn catch_up(&mut self, still: Standstill, gained: Duration, time: LogTime) {
        let step = still.lead.length();
        // A date that leaps back to where it was has been slow, and no entry was dated by it.
        if gained + slack(step).min(step / 2) >= step + (time - still.since) {
            return;
        }
        if still.cause.is_some() || step <= DRIFT {
            self.give_up(still.suspected());
        }
        if !still.cause.is_some_and(|(_, leap)| is_about(leap, step)) {
            self.suspected_history().into_iter().for_each(|span| self.give_up(span));
            self.setback = Some(still.lead);
            self.was_always_ahead = still.cause.is_none() && step > DRIFT;
        }
    }

    fn leap(&mut self, leap: DateSpan) {
        if let Some(slow) = self.setback.filter(|it| is_about(leap.length(), it.length())) {
            let is_recent = leap.after - slow.before < RECENT;
            if is_recent || slow.length() > DRIFT {
                self.give_up(DateSpan { after: slow.after, ..leap });
            }
            // A leap that comes much later is as likely to be an outage.
            self.was_always_ahead &= !is_recent;
        }
        if self.leaps.len() >= MOST_LEAPS {
            let age_in_lengths = |nth: &usize| {
                let old = self.leaps[*nth];
                (leap.after - old.before).as_micros() / old.length().as_millis().max(1)
            };
            self.leaps.remove((0..self.leaps.len()).max_by_key(age_in_lengths).unwrap_or_default());
        }
        self.leaps.push(leap);
    }

    fn suspected_history(&self) -> Option<DateSpan> {
        let setback = self.setback.filter(|_| self.was_always_ahead)?;
        Some(DateSpan { after: Date::ZERO, ..setback })
    }

    /// Puts a span in doubt for ever. It is joined to those that it overlaps.
    pub fn give_up(&mut self, span: DateSpan) {
        let overlaps = |it: &DateSpan| it.after < span.before && span.after < it.before;
        let joined = self.misdated.extract_if(.., overlaps).fold(span, |a, b| DateSpan {
            after: a.after.min(b.after),
            before: a.before.max(b.before),
        });
        self.misdated.extend((joined.after < joined.before).then_some(joined));
    }

    /// Goes on from a checkpoint. What this hub has given up stays so.
    pub(crate) fn restore(&mut self, saved: Option<Self>, last: Option<FoldDates>) {
        let own = std::mem::replace(self, Self { last, ..saved.unwrap_or_default() });
        own.misdated.into_iter().for_each(|span| self.give_up(span));
    }

    /// The spans that are in doubt for ever.
    pub fn given_up(&self) -> &DateSpans {
        &self.misdated
    }

    /// No read may be answered at a time in any of these.
    pub fn spans(&self) -> impl Iterator<Item = DateSpan> {
        let suspected = self.suspected_history().into_iter();
        self.misdated.iter().copied().chain(suspected).chain(self.still.map(Standstill::suspected))
    }
}

#[cfg(test)]
mod tests;
