//! Reads the times that release 0.3.0 had found doubtful, from the end of the merger's checkpoint.
//!
//! That release left no mark on the entries, so its spans are all that keeps a read at such a time
//! from a wrong answer. They are carried from one checkpoint to the next, and only that release's
//! own folds add to them.

use std::time::Duration;

use meridian_model::{Date, DateSpan, DateSpans, LogTime};
use meridian_protocol::records::FoldDates;
use serde::{Deserialize, Serialize};

/// Release 0.3.0 took a date that was this far behind the last fold's time for a step back.
const STEP: Duration = Duration::from_secs(5);

/// Adds the times that stood still under a leader of release 0.3.0, which marked no fold. A fold that
/// follows that release's last checkpoint is the only record of them.
pub(crate) fn note_standstill(spans: &mut DateSpans, dates: FoldDates) {
    let FoldDates { proposed: after, merged: before, .. } = dates;
    let covers = |it: &DateSpan| it.after <= after && before <= it.before;
    if before - after > STEP && !before.is_undated() && !spans.iter().any(covers) {
        spans.insert(DateSpan { after, before });
    }
}

/// The layout is that release's. Only `misdated` is filled when it is written again.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DoubtfulTimes {
    misdated: DateSpans,
    leaps: Vec<DateSpan>,
    /// The date stepped back by this span. If `was_always_ahead`, every earlier time is doubtful too.
    setback: Option<DateSpan>,
    was_always_ahead: bool,
    still: Option<Standstill>,
    last: Option<FoldDates>,
}

/// Times stood at the end of `lead`. They had been ahead since the date in `cause`, if that was known.
#[derive(Serialize, Deserialize)]
struct Standstill {
    since: LogTime,
    lead: DateSpan,
    cause: Option<(Date, Duration)>,
}

impl DoubtfulTimes {
    pub(crate) fn of(misdated: DateSpans) -> Self {
        Self { misdated, ..Self::default() }
    }

    pub(crate) fn into_spans(self) -> DateSpans {
        let history = self.setback.filter(|_| self.was_always_ahead);
        let history = history.map(|setback| DateSpan { after: Date::ZERO, ..setback });
        let standstill = self.still.map(|Standstill { lead, cause, .. }| DateSpan {
            after: cause.map_or(Date::ZERO, |(since, _)| since.min(lead.after)),
            ..lead
        });
        self.misdated.into_iter().chain(history).chain(standstill).collect()
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::codec;

    use super::*;

    #[test]
    fn every_lasting_span_of_release_0_3_is_read_and_written_again() {
        // The misdated span (1, 2), a leap, a setback to 6, and a standstill at 11 that began at 9.
        let stored = [1, 1, 2, 1, 3, 4, 1, 5, 6, 1, 1, 0, 10, 11, 1, 9, 0, 0, 0];
        let spans = codec::decode::<DoubtfulTimes>(&stored).unwrap().into_spans();
        let micros = spans.iter().map(|it| (it.after.as_micros(), it.before.as_micros()));
        assert_eq!(Vec::from_iter(micros), [(0, 6), (1, 2), (9, 11)]);
        let written = codec::encode(&DoubtfulTimes::of(spans.clone()));
        assert_eq!(codec::decode::<DoubtfulTimes>(&written).unwrap().into_spans(), spans);
    }
}
