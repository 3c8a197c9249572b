//! Finds the times that name no position for certain, because most hubs' dates have been wrong.
//!
//! Entries' times never fall. A date that leaps ahead is believed, since that is also what an outage
//! looks like. If it then goes back, times *stand still* until it has caught up. Entries that were
//! merged meanwhile have times that are not theirs, so a read at such a time would miss some, or see
//! some too soon.
//!
//! A step back shows that the date was ahead until then, or is slow from then on. So it is paired with
//! a leap of about its length, before it or after it, and the times between the two are given up.
//! With no such leap, the date may have been ahead for all of the log's life.
//!
//! Each fold has both the hubs' date and its entries' time, so every hub finds the same spans.

use std::time::Duration;

use meridian_model::{Date, DateSpan, DateSpans, LogTime};
use meridian_protocol::records::{Fold, FoldDates};
use serde::{Deserialize, Serialize};

/// With right clocks and a running log, no fold's date is this far from the last one's time.
const STEP: Duration = Duration::from_secs(5);
/// A leap that is longer than this is in doubt for this long, in case it is taken back.
const PROBATION: Duration = Duration::from_secs(60);
/// A leap that is this near to a step back is taken for its cause, or its correction, before any other.
const LOOK_BACK: Duration = Duration::from_secs(24 * 60 * 60);
/// Times that were no further ahead than this are given up even if the date may only have been slow.
/// It is less than any two time zones differ by.
const SLIGHT: Duration = Duration::from_secs(10 * 60);
/// A date that gains more than this has been set, as after a boot in 1970.
const LONGEST_OUTAGE: Duration = Duration::from_secs(2 * 365 * 24 * 60 * 60);
/// Beyond this many, the leap that is shortest for its age is forgotten.
const MOST_LEAPS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoubtfulTimes {
    /// They are in doubt for ever.
    misdated: DateSpans,
    /// Those that have not been taken back, oldest first.
    leaps: Vec<DateSpan>,
    /// The last step back that no leap has explained. The date may have been slow ever since.
    setback: Option<DateSpan>,
    /// No leap has soon made up for that step, so all earlier times may have been ahead.
    was_always_ahead: bool,
    still: Option<Standstill>,
    /// Of the last fold.
    last: Option<FoldDates>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Standstill {
    since: LogTime,
    /// From when times have stood still, by the present date, up to where they stand.
    lead: DateSpan,
    /// Since when they have been ahead, and by how much, as far as that is known.
    cause: Option<(Date, Duration)>,
}

impl Standstill {
    fn is_explained(self) -> bool {
        let lead = self.lead.length();
        self.cause.is_some_and(|(_, known)| lead <= known || is_about(lead, known))
    }

    /// Its lead, and this much before.
    fn widened(self, by: Duration) -> DateSpan {
        let after = Date::ZERO + (self.lead.after - Date::ZERO).saturating_sub(by);
        DateSpan { after, ..self.lead }
    }

    /// The times that are wrong if the present date is right.
    fn doubted(self) -> DateSpan {
        let span = self.widened(if self.is_explained() { STEP } else { STEP + LOOK_BACK });
        DateSpan { after: self.cause.map_or(span.after, |it| it.0.min(span.after)), ..span }
    }

    /// The same, and any that may be.
    fn suspected(self) -> DateSpan {
        if self.is_explained() { self.doubted() } else { all_before(self.lead) }
    }
}

fn all_before(span: DateSpan) -> DateSpan {
    DateSpan { after: Date::ZERO, ..span }
}

/// A step is measured only between two folds, and may come with a restart.
fn is_about(step: Duration, other: Duration) -> bool {
    step.abs_diff(other) <= STEP / 2 + other / 8
}

impl DoubtfulTimes {
    /// From a checkpoint that has only its last fold.
    pub(crate) fn after(fold: &Fold) -> Self {
        let mut doubts = Self::default();
        doubts.note(fold, Duration::ZERO);
        doubts
    }

    /// Call it for each committed fold, with the log time that has `passed` since the last.
    pub(crate) fn note(&mut self, fold: &Fold, passed: Duration) {
        let Some(dates @ FoldDates { proposed, merged, .. }) = fold.dates.0 else { return };
        let last = self.last.replace(dates);
        // Once times stand still, they do until the date has caught up altogether.
        if merged - proposed > STEP || (self.still.is_some() && proposed < merged) {
            return self.stand_still(fold.time, dates, last);
        }
        let Some(last) = last else { return };
        let after = self.still.take().map_or(last.merged, |it| self.catch_up(it, last, proposed));
        // Time that the leader has seen pass is no leap.
        if proposed - after > STEP + passed {
            self.leap(DateSpan { after, before: proposed });
        }
    }

    fn stand_still(&mut self, time: LogTime, dates: FoldDates, last: Option<FoldDates>) {
        let (since, cause) = self.still.map_or((time, None), |it| (it.since, it.cause));
        let after = Date::ZERO + (dates.proposed - Date::ZERO).saturating_sub(time - since);
        let mut still = Standstill { since, lead: DateSpan { after, before: dates.merged }, cause };
        let has_stepped = |last: FoldDates| last.proposed - dates.proposed > STEP;
        let ahead_since = match last.filter(|last| last.merged == dates.merged) {
            // A restore has moved the time on, and brings the doubts about its own history.
            None => Some(after),
            Some(last) if !still.is_explained() && (self.still.is_none() || has_stepped(last)) => {
                self.take_back_leap(still)
            }
            Some(_) => None,
        };
        if let Some(date) = ahead_since {
            still.cause = Some((cause.map_or(date, |it| it.0.min(date)), still.lead.length()));
        }
        self.still = Some(still);
    }

    /// Returns where the leap began that a step back undoes, if any fits. Of the recent ones that do,
    /// it is the first, since the others may have been outages.
    fn take_back_leap(&mut self, still: Standstill) -> Option<Date> {
        let (lead, recent) = (still.lead, still.widened(LOOK_BACK));
        let is_reentered = |it: &DateSpan| {
            let is_fresh = lead.before - it.before < it.length();
            is_fresh && it.after <= lead.after + STEP && lead.after < it.before
        };
        let fits = |it: &DateSpan| is_reentered(it) || is_about(it.length(), lead.length());
        let first_recent = self.leaps.iter().position(|it| fits(it) && it.before > recent.after);
        let leap = self.leaps.remove(first_recent.or(self.leaps.iter().rposition(fits))?);
        // If the date now leaps again, that may be an outage. So this much is not left to depend on it.
        let since = DateSpan { after: leap.after.max(recent.after), ..lead };
        self.misdated.insert(if lead.length() < LONGEST_OUTAGE { since } else { leap });
        Some(leap.after)
    }

    /// Ends a standstill. Returns the date from which a leap to `now` could be taken back.
    fn catch_up(&mut self, still: Standstill, last: FoldDates, now: Date) -> Date {
        // A date that runs on until it has caught up was right, and the times were ahead. One that
        // leaps by about their lead was slow, unless that was an outage.
        let (gain, lead) = (now - last.proposed, still.lead.length());
        if is_about(gain, lead) {
            if lead <= SLIGHT {
                self.misdated.insert(still.widened(STEP));
            }
        } else if gain > lead && lead > SLIGHT && still.cause.is_none() {
            // So it is after a boot with a slow date, and no clock drifts this far.
            self.misdated.insert(still.widened(STEP));
        } else {
            self.misdated.insert(still.doubted());
            if !still.is_explained() {
                self.give_up_history();
                // A longer leap may have ended a boot with a slow date.
                (self.setback, self.was_always_ahead) = (Some(still.lead), gain < lead);
            }
        }
        if gain > STEP && last.merged < now {
            self.misdated.insert(DateSpan { after: last.merged, before: now });
        }
        if still.is_explained() && lead < LONGEST_OUTAGE { last.proposed } else { last.merged }
    }

    fn doubted_history(&self) -> Option<DateSpan> {
        self.setback.filter(|_| self.was_always_ahead).map(all_before)
    }

    fn give_up_history(&mut self) {
        self.doubted_history().into_iter().for_each(|span| self.misdated.insert(span));
    }

    fn leap(&mut self, leap: DateSpan) {
        if let Some(slow) = self.setback.filter(|it| is_about(leap.length(), it.length())) {
            self.misdated.insert(DateSpan { after: slow.after, ..leap });
            // This leap may be an outage, with the correction yet to come.
            if leap.after - slow.before > LOOK_BACK {
                self.give_up_history();
                self.setback = None;
            }
            self.was_always_ahead = false;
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

    /// While times stand still: from when they may have been ahead, up to where they stand.
    pub fn standstill(&self) -> Option<DateSpan> {
        self.still.map(Standstill::suspected)
    }

    /// No read may be answered at a time in any of these.
    pub fn spans(&self) -> Vec<DateSpan> {
        let now = self.last.map_or(Date::ZERO, |dates| dates.merged);
        let is_on_probation =
            |it: &DateSpan| it.length() > PROBATION && now - it.before < PROBATION;
        let leaps = self.leaps.iter().copied().filter(is_on_probation);
        self.misdated
            .iter()
            .chain(self.doubted_history())
            .chain(leaps)
            .chain(self.standstill())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::codec::Trailing;

    use super::*;

    const WEEK: u64 = 7 * 24 * 3_600;
    const YEAR: u64 = 365 * 24 * 3_600;

    /// The spans that are left by a fold every second, with these dates in seconds.
    fn spans(dates: impl IntoIterator<Item = std::ops::RangeInclusive<u64>>) -> Vec<[u64; 2]> {
        spans_with_pause(dates, (0, 1))
    }

    /// The log's time passes by so many seconds before the fold with this date, and else by one.
    fn spans_with_pause(
        dates: impl IntoIterator<Item = std::ops::RangeInclusive<u64>>,
        (until, pause): (u64, u64),
    ) -> Vec<[u64; 2]> {
        let mut time = LogTime::ZERO;
        let (mut doubts, mut merged) = (DoubtfulTimes::default(), Date::ZERO);
        for date in dates.into_iter().flatten() {
            let proposed = Date::ZERO + Duration::from_secs(date);
            merged = merged.max(proposed);
            let dates = FoldDates { proposed, merged, ..FoldDates::default() };
            let passed = Duration::from_secs(if date == until { pause } else { 1 });
            time = time + passed;
            doubts.note(&Fold { time, dates: Trailing(Some(dates)), ..Fold::default() }, passed);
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

    #[test]
    fn so_do_those_that_were_far_ahead_by_the_length_of_the_outage() {
        let spans = spans([100..=110, 1_111..=3_000, 2_001..=2_100, 3_100..=3_200]);
        [500, 1_500, 2_050].into_iter().for_each(|time| assert_doubted(time, &spans));
    }

    #[test]
    fn a_leap_is_in_doubt_however_late_it_is_taken_back() {
        assert_eq!(spans([100..=110, 131..=165, 146..=200]), [[110, 165]]);
        assert_eq!(spans([100..=110, 131..=WEEK, WEEK - 19..=WEEK + 9]), [[110, WEEK]]);
    }

    #[test]
    fn a_later_outage_does_not_take_the_blame_for_a_leap() {
        assert_doubted(120, &spans([100..=110, 131..=165, 186..=300, 281..=400]));
        assert_doubted(120, &spans([100..=110, 131..=165, 290..=300, 281..=400]));
    }

    #[test]
    fn a_leap_outlasts_many_shorter_outages() {
        let outages = (0..200).map(|it| 5_000 + 100 * it..=5_090 + 100 * it);
        let dates = [100..=1_399].into_iter().chain(outages).chain([21_391..=25_000]);
        assert_eq!(spans(dates), [[1_399, 24_990]]);
    }

    #[test]
    fn a_step_back_that_a_leap_soon_makes_up_for_puts_only_the_day_before_in_doubt() {
        let end = 2 * WEEK;
        let spans = spans([WEEK..=end, end - 19..=end + 9, end + 30..=end + 40]);
        assert_eq!(spans, [[end - 24 - LOOK_BACK.as_secs(), end + 30]]);
    }

    #[test]
    fn a_slow_boot_after_an_outage_puts_no_more_than_its_step_in_doubt() {
        assert_eq!(spans([100..=5_000, 3_801..=3_803, 7_404..=7_500]), [[3_796, 7_404]]);
    }

    #[test]
    fn nor_more_than_a_day_if_its_step_is_short() {
        let end = 2 * WEEK;
        let spans = spans([WEEK..=end, end - 99..=end - 97, end + 400..=end + 500]);
        assert_eq!(spans, [[end - 104 - LOOK_BACK.as_secs(), end + 400]]);
    }

    // Known issue: slow-date-at-boot-refuses-history.
    #[test]
    #[should_panic(expected = "right times are refused")]
    fn a_slow_boot_after_an_outage_puts_no_earlier_time_in_doubt() {
        let spans = spans([100..=5_000, 3_801..=3_803, 7_404..=7_500]);
        assert_eq!(spans, [[5_000, 7_404]], "right times are refused");
    }

    #[test]
    fn a_pause_that_the_leader_has_timed_is_not_blamed_for_a_slow_date() {
        let dates = [100..=110, 118..=5_000, 4_994..=4_995, 5_003..=5_100];
        assert_eq!(spans_with_pause(dates, (118, 8)), [[4_989, 5_003]]);
    }

    // Known issue: old-outage-blamed-for-a-slow-date.
    #[test]
    #[should_panic(expected = "right times are refused")]
    fn a_date_that_is_briefly_slow_by_an_old_outages_length_puts_little_in_doubt() {
        let spans = spans([100..=110, 131..=5_000, 4_981..=4_982, 5_003..=5_100]);
        assert!(spans.iter().all(|[after, _]| *after > 4_000), "right times are refused");
    }

    #[test]
    fn a_log_that_was_founded_with_its_date_ahead_is_in_doubt_from_its_start() {
        let end = 2 * WEEK;
        for last in [end - 9, end + 9] {
            let spans = spans([WEEK..=end, end - 19..=last]);
            assert_doubted(WEEK + 9, &spans);
            assert_eq!(
                spans.iter().map(|it| it[1]).max(),
                Some(end),
                "the doubt ends with the lead"
            );
        }
        let later_outage = [WEEK..=end, end - 19..=3 * WEEK, 3 * WEEK + 21..=3 * WEEK + 30];
        assert_doubted(WEEK + 9, &spans(later_outage));
    }

    // Known issue: lasting-fast-date-is-not-doubted.
    #[test]
    #[should_panic(expected = "is misdated")]
    fn so_it_is_if_an_outage_as_long_as_its_lead_soon_follows() {
        let end = 2 * WEEK;
        assert_doubted(WEEK + 9, &spans([WEEK..=end, end - 19..=end + 9, end + 30..=end + 40]));
    }

    #[test]
    fn a_date_that_was_slow_for_longer_than_its_lag_is_in_doubt_until_it_was_set() {
        assert_doubted(950, &spans([900..=910, 891..=1_000, 1_021..=1_030]));
    }

    #[test]
    fn a_date_that_leaps_to_and_fro_puts_no_earlier_time_in_doubt() {
        let spans = spans([100..=110, 911..=920, 121..=130, 931..=940, 141..=2_000]);
        assert_eq!(spans, [[110, 940]]);
    }

    #[test]
    fn a_date_that_wavers_as_it_catches_up_puts_no_earlier_time_in_doubt() {
        assert_eq!(spans([100..=110, 131..=140, 121..=136, 134..=200]), [[110, 140]]);
    }

    #[test]
    fn spans_are_joined_and_never_dropped() {
        let set = |nth: u64| 57 * YEAR + 1_000 * nth;
        let spans = spans((1..=100).flat_map(|it| [0..=0, set(it)..=set(it) + 100]));
        let is_covered = |it: u64| spans.iter().any(|span| (span[0]..span[1]).contains(&it));
        assert!(spans.len() == DateSpans::MOST && (2..=100).all(|it| is_covered(set(it) - 1)));
    }
}
