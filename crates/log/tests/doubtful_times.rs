//! What a merger makes of folds whose dates step back, and that no checkpoint covers.

use std::time::Duration;

use meridian_log::{Calendar, ClockQuorum, Merger};
use meridian_model::codec::{self, Trailing};
use meridian_model::{Date, DateSpans, Instant, Lane, Peer, Region};
use meridian_protocol::SendIntervals;
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::{Fold, FoldDates};
use meridian_replication::DiskQueue;

use crate::support;

fn seconds(count: u64) -> Date {
    Date::ZERO + Duration::from_secs(count)
}

/// The spans that a lone merger doubts after folds with these proposed dates and these times.
fn doubted_after(folds: &[(Date, Date)]) -> Vec<(Date, Date)> {
    let (me, disk) = (Peer::Hub { region: Region(0), lane: Lane(0) }, &mut DiskQueue::default());
    let mut merger = Merger::new(
        support::group_of_one(TapeId::Folds, me, disk),
        ClockQuorum::among([me].into_iter(), me),
        Calendar::among([me].into_iter(), me),
        Vec::new(),
        SendIntervals::of(&support::cluster(1)),
        Instant::ZERO,
    );
    let mut folds = folds.iter();
    for now in (0..100).map(|turn| Instant::from_micros(100_000 * turn)) {
        if merger.group.elected().is_some()
            && let Some(&(proposed, merged)) = folds.next()
        {
            let dates = Trailing(Some(FoldDates { proposed, merged, timeline: Date::ZERO }));
            merger.group.propose(codec::encode(&Fold { dates, ..Fold::default() }).into());
        }
        merger.tick(now, &[], disk, &mut Vec::new());
        support::sync(&mut merger.group, disk, now);
    }
    assert_eq!(folds.len(), 0);
    let spans = DateSpans::from_iter(merger.doubtful_times.spans());
    spans.iter().map(|span| (span.after, span.before)).collect()
}

#[test]
fn times_are_refused_from_the_leap_that_an_unmarked_fold_takes_back() {
    let folds = [(9, 9), (30, 30), (10, 30), (11, 30), (29, 30), (31, 31), (50, 50), (32, 50)];
    let folds = folds.map(|(proposed, merged)| (seconds(proposed), seconds(merged)));
    assert_eq!(doubted_after(&folds), [(seconds(9), seconds(30)), (seconds(31), seconds(50))]);
}

#[test]
fn a_marked_fold_adds_no_span_unless_the_date_has_stepped_back() {
    let (first, undated) = ((seconds(30), seconds(30)), seconds(30).next_undated());
    assert_eq!(doubted_after(&[first, (seconds(30), undated), (seconds(40), seconds(40))]), []);
    assert_eq!(doubted_after(&[first, (seconds(10), undated)]), [(Date::ZERO, undated)]);
}

// Known issue: old-entry-taken-for-undated.
#[test]
#[should_panic(expected = "a dated fold passes for undated")]
fn a_fold_that_release_0_3_dated_is_dated_whatever_its_last_digits() {
    let time = Date::from_micros(30_099_999);
    let dates = FoldDates { proposed: time, merged: time, timeline: Date::ZERO };
    assert_eq!(dates.standing_since(), None, "a dated fold passes for undated");
}
