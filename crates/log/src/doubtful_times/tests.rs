use std::ops::RangeInclusive;

use meridian_model::codec;

use super::*;
use crate::calendar::next_dates;

const SECOND: Duration = Duration::from_secs(1);
const WEEK: u64 = 7 * 24 * 3_600;

fn date(seconds: u64) -> Date {
    Date::ZERO + Duration::from_secs(seconds)
}

/// The spans, in seconds, after a fold in each second. Each goes through a checkpoint.
fn spans_after(folds: impl IntoIterator<Item = FoldDates>) -> Vec<[u64; 2]> {
    let (mut doubts, mut time) = (DoubtfulTimes::default(), LogTime::ZERO);
    for dates in folds {
        time = time + SECOND;
        doubts.note(dates, time, SECOND);
        doubts = codec::decode(&codec::encode(&doubts)).unwrap();
    }
    let seconds = |date: Date| (date - Date::ZERO).as_secs();
    doubts.spans().map(|it| [it.after, it.before].map(seconds)).collect()
}

/// With these dates, which give the same spans under a leader of release 0.3.0.
fn spans<const N: usize>(dates: [RangeInclusive<u64>; N]) -> Vec<[u64; 2]> {
    let folds = |next: fn(FoldDates, Date) -> FoldDates| {
        dates.clone().into_iter().flatten().scan(FoldDates::default(), move |last, seconds| {
            *last = next(*last, date(seconds));
            Some(*last)
        })
    };
    let now = folds(|last, date| next_dates(last, Some(date), false));
    let then =
        folds(|last, date| FoldDates { proposed: date, merged: last.merged.max(date), ..last });
    let spans = spans_after(now);
    assert_eq!(spans, spans_after(then));
    spans
}

#[test]
fn outages_put_no_time_in_doubt() {
    assert!(spans([100..=110, 113..=120, 900..=910, WEEK..=WEEK + 9]).is_empty());
}

#[test]
fn a_leap_that_is_taken_back_is_in_doubt_at_once_and_for_ever() {
    assert_eq!(spans([100..=110, 131..=165, 146..=147])[0], [110, 165]);
    assert_eq!(spans([100..=110, 131..=165, 146..=200]), [[110, 165]]);
    assert_eq!(spans([100..=110, 114..=165, 163..=200]), [[110, 165]]);
    assert_eq!(spans([100..=110, 131..=165, 146..=150, 900..=910]), [[110, 165]]);
    assert_eq!(spans([100..=110, 131..=WEEK, WEEK - 19..=WEEK + 9]), [[110, WEEK]]);
}

#[test]
fn a_later_outage_does_not_take_the_blame_for_a_leap() {
    assert_eq!(spans([100..=110, 131..=165, 186..=300, 281..=400]), [[110, 300]]);
}

// Known issue: restart-hides-a-corrected-date.
#[test]
#[should_panic(expected = "an outage takes the blame")]
fn an_outage_as_long_as_the_step_does_not_clear_a_date_that_was_ahead_from_the_start() {
    assert_eq!(spans([100..=110, 131..=165, 146..=200]), [[0, 165]], "an outage takes the blame");
}

#[test]
fn a_leap_inside_an_outage_is_in_doubt_from_the_outage_on() {
    assert_eq!(spans([100..=110, 900..=950, 931..=990]), [[110, 950]]);
}

#[test]
fn a_leap_outlasts_many_shorter_outages() {
    let outages = (0..200).flat_map(|it| 5_000 + 100 * it..=5_090 + 100 * it);
    let dates = (100..=1_399).chain(outages).chain(21_391..=25_000);
    let folds = dates.scan(FoldDates::default(), |last, seconds| {
        *last = next_dates(*last, Some(date(seconds)), false);
        Some(*last)
    });
    assert_eq!(spans_after(folds), [[1_399, 24_990]]);
}

#[test]
fn a_date_that_was_ahead_from_the_start_puts_all_earlier_times_in_doubt() {
    assert_eq!(spans([100..=200, 181..=182]), [[0, 200]]);
    assert_eq!(spans([100..=200, 181..=300]), [[0, 200]]);
}

#[test]
fn a_drift_that_is_undone_puts_only_its_own_length_in_doubt() {
    assert_eq!(spans([100..=110, 900..=950, 948..=990]), [[948, 950]]);
}

#[test]
fn a_date_that_was_slow_is_in_doubt_only_where_it_dated_entries() {
    assert!(spans([900..=910, 0..=20, 932..=940]).is_empty());
    assert!(spans([100..=110, 900..=910, 891..=893, 914..=920]).is_empty());
    assert_eq!(spans([900..=910, 891..=1_000, 1_021..=1_030]), [[891, 1_021]]);
}

#[test]
fn a_restore_of_later_times_puts_none_in_doubt() {
    let first = next_dates(FoldDates::default(), Some(date(100)), false);
    let restored = FoldDates { merged: date(130), ..first };
    let later = (101..140).scan(restored, |last, seconds| {
        *last = next_dates(*last, Some(date(seconds)), false);
        Some(*last)
    });
    assert!(spans_after([first].into_iter().chain(later)).is_empty());
}

#[test]
fn beside_release_0_3_an_undated_span_passes_for_a_step_back_and_is_given_up() {
    let agreed = [Some(100), Some(101), None, None, Some(104), Some(105)];
    let folds = Vec::from_iter(agreed.iter().scan(FoldDates::default(), |last, seconds| {
        *last = next_dates(*last, seconds.map(date), true);
        Some(*last)
    }));
    for (fold, agreed) in folds.iter().zip(agreed) {
        // This is that release's test for a step back.
        assert_eq!(fold.merged - fold.proposed > 5 * SECOND, agreed.is_none());
        let since = fold.standing_since().map(Date::previous_undated);
        assert_eq!(since, agreed.is_none().then(|| date(101).previous_undated()));
    }
    assert_eq!(spans_after(folds), [[100, 104]]);
}

#[test]
fn a_checkpoint_of_release_0_3_keeps_its_doubts_and_its_leaps() {
    // The misdated span (1, 2), a leap, a setback to 6, and a standstill at 11 that began at 9.
    let stored = [1, 1, 2, 1, 3, 4, 1, 5, 6, 1, 1, 0, 10, 11, 1, 9, 0, 0, 0];
    let mut doubts = DoubtfulTimes::default();
    doubts.restore(Some(codec::decode(&stored).unwrap()), None);
    let micros = doubts.spans().map(|it| (it.after.as_micros(), it.before.as_micros()));
    assert_eq!(Vec::from_iter(micros), [(1, 2), (0, 6), (9, 11)]);
    assert_eq!(codec::encode(&doubts)[..], stored);
}
