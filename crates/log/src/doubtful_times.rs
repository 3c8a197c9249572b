//! Finds the times that name no position for certain, because most hubs' dates have been wrong.
//!
//! Entries' times never fall. A date that leaps ahead is believed, since that is also what an outage
//! looks like. If it then goes back, times *stand still* until it has caught up. Entries that were
//! merged meanwhile have times that are not theirs, so a read at such a time would miss some, or see
//! some too soon.
//!
//! Each fold has both the hubs' date and its entries' time, so every hub finds the same spans.

use std::time::Duration;

use meridian_model::{Date, LogTime};
use meridian_protocol::DateSpan;
use meridian_protocol::records::{Fold, FoldDates};
use serde::{Deserialize, Serialize};

/// With right clocks and a running log, no fold's date is this far from the last one's time.
const STEP: Duration = Duration::from_secs(5);
/// A leap that is longer than this is in doubt for this long, in case it is taken back.
const PROBATION: Duration = Duration::from_secs(60);
/// If a leap is taken back any later, the step back may be what is wrong. So no more than this of
/// the time that followed the leap is given up with it.
const BRIEF: Duration = Duration::from_secs(60 * 60);
/// Times that were no further ahead than this are given up even if the date may only have been slow.
/// It is less than any two time zones differ by.
const SLIGHT: Duration = Duration::from_secs(10 * 60);
/// Beyond this many, the two spans that are closest become one.
const MOST_SPANS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoubtfulTimes {
    /// In order, and apart. They are in doubt for ever.
    misdated: Vec<DateSpan>,
    /// Those that are longer than the time since, so each is longer than all the later ones together.
    leaps: Vec<DateSpan>,
    /// When times began to stand still, if they do.
    still_since: Option<LogTime>,
    /// Of the last fold.
    last: Option<(LogTime, FoldDates)>,
}

impl DoubtfulTimes {
    /// From a checkpoint that has only its last fold.
    pub(crate) fn after(fold: &Fold) -> Self {
        let mut doubts = Self::default();
        doubts.note(fold);
        doubts
    }

    /// Call it for each committed fold.
    pub(crate) fn note(&mut self, fold: &Fold) {
        let (time, Some(dates)) = (fold.time, fold.dates.0) else { return };
        let FoldDates { proposed, merged, .. } = dates;
        let after = self.last.map_or(merged, |(_, last)| last.merged);
        let leap = (proposed - after > STEP).then_some(DateSpan { after, before: proposed });
        if merged - proposed > STEP {
            self.still_since.get_or_insert(time);
            let is_taken_back = |it: &DateSpan| it.after <= proposed + STEP && proposed < it.before;
            if let Some(nth) = self.leaps.iter().position(is_taken_back) {
                let wrong = self.leaps.split_off(nth);
                let before = merged.min(wrong[wrong.len() - 1].before + BRIEF);
                self.give_up(DateSpan { after: wrong[0].after, before });
            }
        } else if let Some(standstill) = self.standstill() {
            // A date that runs on until it has caught up was right, and the times were ahead. One that
            // leaps by about their lead was slow, unless that was an outage.
            let gain = self.last.map_or(Duration::ZERO, |(_, last)| proposed - last.proposed);
            let lead = standstill.before - standstill.after;
            if !(lead / 2..lead * 2).contains(&gain) || lead <= SLIGHT {
                self.give_up(standstill);
            }
            if gain > STEP && after < proposed {
                self.give_up(DateSpan { after, before: proposed });
            }
            self.still_since = None;
        }
        self.leaps.retain(|it| proposed - it.before < it.before - it.after);
        self.leaps.extend(leap);
        self.last = Some((time, dates));
    }

    /// While times stand still: from when they have, by the present date, up to where they stand.
    pub fn standstill(&self) -> Option<DateSpan> {
        let ((time, dates), since) = self.last.zip(self.still_since)?;
        let after = Date::ZERO + (dates.proposed - Date::ZERO).saturating_sub(time - since + STEP);
        Some(DateSpan { after, before: dates.merged })
    }

    /// No read may be answered at a time in any of these.
    pub fn spans(&self) -> Vec<DateSpan> {
        let now = self.last.map_or(Date::ZERO, |(_, dates)| dates.merged);
        let is_on_probation =
            |it: &&DateSpan| it.before - it.after > PROBATION && now - it.before < PROBATION;
        let leaps = self.leaps.iter().filter(is_on_probation);
        self.misdated.iter().chain(leaps).copied().chain(self.standstill()).collect()
    }

    fn give_up(&mut self, span: DateSpan) {
        let spans = &mut self.misdated;
        spans.insert(spans.partition_point(|it| it.after < span.after), span);
        while let Some(nth) =
            (1..spans.len()).min_by_key(|it| spans[*it].after - spans[it - 1].before)
            && (spans.len() > MOST_SPANS || spans[nth].after <= spans[nth - 1].before)
        {
            let later = spans.remove(nth);
            spans[nth - 1].before = spans[nth - 1].before.max(later.before);
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::codec::Trailing;

    use super::*;

    const YEAR: u64 = 365 * 24 * 3_600;

    /// The spans that are left by a fold every second, with these dates in seconds.
    fn spans(dates: impl IntoIterator<Item = std::ops::RangeInclusive<u64>>) -> Vec<[u64; 2]> {
        let (mut doubts, mut merged) = (DoubtfulTimes::default(), Date::ZERO);
        for (nth, date) in (0..).zip(dates.into_iter().flatten()) {
            let proposed = Date::ZERO + Duration::from_secs(date);
            merged = merged.max(proposed);
            let dates = FoldDates { proposed, merged, ..FoldDates::default() };
            let (time, dates) = (LogTime::ZERO + Duration::from_secs(nth), Trailing(Some(dates)));
            doubts.note(&Fold { time, dates, ..Fold::default() });
        }
        let seconds = |date: Date| (date - Date::ZERO).as_secs();
        doubts.spans().iter().map(|it| [it.after, it.before].map(seconds)).collect()
    }

    #[test]
    fn an_outage_is_in_doubt_for_a_minute_and_only_if_it_was_long() {
        assert!(spans([100..=110, 140..=141]).is_empty());
        assert_eq!(spans([100..=110, 900..=959]), [[110, 900]]);
        assert!(spans([100..=110, 900..=960]).is_empty());
    }

    #[test]
    fn a_leap_that_is_taken_back_stays_in_doubt_once_the_date_has_passed_it() {
        assert_eq!(spans([100..=110, 900..=902, 114..=2_000]), [[109, 902]]);
        assert_eq!(spans([100..=110, YEAR..=YEAR + 99, 211..=220])[0], [110, YEAR + 99]);
    }

    #[test]
    fn a_date_that_was_unset_leaves_in_doubt_only_the_time_for_which_it_was() {
        assert_eq!(spans([900..=910, 0..=20]), [[0, 910]]);
        assert_eq!(spans([900..=910, 0..=20, 932..=940]), [[910, 932]]);
    }

    #[test]
    fn nor_does_it_widen_the_doubt_while_times_are_ahead() {
        assert_eq!(spans([100..=110, 900..=902, 114..=200, 0..=8, 210..=2_000]), [[109, 902]]);
    }

    #[test]
    fn nor_does_a_date_that_was_unset_for_a_moment_put_history_in_doubt() {
        assert_eq!(spans([900..=910, 0..=1, 913..=920]), [[910, 913]]);
    }

    fn assert_doubted(time: u64, spans: &[[u64; 2]]) {
        assert!(spans.iter().any(|it| it[0] < time && time < it[1]), "{time} is misdated");
    }

    #[test]
    fn times_that_were_ahead_stay_in_doubt_if_the_date_catches_up_in_an_outage() {
        assert_doubted(150, &spans([100..=110, 141..=175, 146..=155, 186..=190]));
        assert_doubted(2_500, &spans([100..=110, 1_111..=3_000, 2_001..=2_900, 3_100..=3_200]));
        assert_doubted(2_050, &spans([100..=110, 1_111..=3_000, 2_001..=2_100, 9_000..=9_100]));
    }

    // Known issue: outage-forgets-misdated-times.
    #[test]
    #[should_panic(expected = "is misdated")]
    fn so_do_those_that_were_far_ahead_by_the_length_of_the_outage() {
        assert_doubted(2_050, &spans([100..=110, 1_111..=3_000, 2_001..=2_100, 3_100..=3_200]));
    }

    // Known issue: lasting-fast-date-is-not-doubted.
    #[test]
    #[should_panic(expected = "is misdated")]
    fn a_leap_is_in_doubt_however_late_it_is_taken_back() {
        assert_doubted(120, &spans([100..=110, 131..=165, 146..=200]));
    }

    #[test]
    fn spans_are_joined_and_never_dropped() {
        let spans = spans((1..=100).flat_map(|it| [0..=0, 1_000 * it..=1_000 * it + 100]));
        let is_covered = |it: u64| spans.iter().any(|span| (span[0]..span[1]).contains(&it));
        assert!(spans.len() == MOST_SPANS && (2..=100).all(|it| is_covered(1_000 * it - 1)));
    }
}
