//! Stretches of time, such as those for which entries' times are in doubt.

use serde::{Deserialize, Serialize};

use crate::Date;

/// The times between two others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DateSpan {
    pub after: Date,
    pub before: Date,
}

impl DateSpan {
    pub fn length(self) -> std::time::Duration {
        self.before - self.after
    }

    pub fn contains(self, date: Date) -> bool {
        self.after < date && date < self.before
    }
}

/// In order, and apart. They cover every span that was inserted, and may cover more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct DateSpans(Vec<DateSpan>);

impl DateSpans {
    /// Beyond this many, the two that are closest become one.
    pub const MOST: usize = 32;

    pub fn insert(&mut self, span: DateSpan) {
        let spans = &mut self.0;
        spans.insert(spans.partition_point(|it| it.after < span.after), span);
        while let Some(nth) =
            (1..spans.len()).min_by_key(|it| spans[*it].after - spans[it - 1].before)
            && (spans.len() > Self::MOST || spans[nth].after <= spans[nth - 1].before)
        {
            let later = spans.remove(nth);
            spans[nth - 1].before = spans[nth - 1].before.max(later.before);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = DateSpan> {
        self.0.iter().copied()
    }
}

impl FromIterator<DateSpan> for DateSpans {
    fn from_iter<I: IntoIterator<Item = DateSpan>>(spans: I) -> Self {
        let mut all = Self::default();
        spans.into_iter().for_each(|span| all.insert(span));
        all
    }
}
