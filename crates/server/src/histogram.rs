//! A lock-free histogram of durations. Unlike the Prometheus client's, it can be read back, which
//! the console needs.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use serde::{Deserialize, Serialize};

pub(crate) type Labels = Vec<(&'static str, String)>;

/// The bucket bounds that Prometheus sees, in each power of ten. They are round enough for alert
/// thresholds.
const DECADE: [u64; 10] = [100, 125, 160, 200, 250, 320, 400, 500, 640, 800];
/// Each of those buckets is subdivided, so that the console can tell 42 ms from 44.
const PARTS: usize = 5;

/// Each part's upper bound, up to 10 s.
const BOUNDS_MICROS: [u64; 51 * PARTS] = {
    let (mut bounds, mut at, mut low) = ([0; _], 0, 0);
    while at < bounds.len() {
        let (bucket, part) = (at / PARTS, at % PARTS + 1);
        let high = DECADE[bucket % DECADE.len()] * 10_u64.pow((bucket / DECADE.len()) as u32);
        bounds[at] = low + (high - low) * part as u64 / PARTS as u64;
        if part == PARTS {
            low = high;
        }
        at += 1;
    }
    bounds
};

#[derive(Clone, Debug, Default)]
pub(crate) struct DurationHistogram(Arc<BucketCounts>);

#[derive(Debug)]
struct BucketCounts {
    /// The last has no upper bound.
    buckets: [AtomicU64; BOUNDS_MICROS.len() + 1],
    micros: AtomicU64,
}

impl Default for BucketCounts {
    fn default() -> Self {
        Self { buckets: [const { AtomicU64::new(0) }; _], micros: AtomicU64::new(0) }
    }
}

impl DurationHistogram {
    pub(crate) fn observe(&self, time: Duration) {
        let micros = time.as_micros() as u64;
        let bucket = BOUNDS_MICROS.partition_point(|bound| *bound < micros);
        self.0.buckets[bucket].fetch_add(1, Ordering::Relaxed);
        self.0.micros.fetch_add(micros, Ordering::Relaxed);
    }

    pub(crate) fn snapshot(&self) -> SparseHistogram {
        SparseHistogram((0..).zip(self.counts()).filter(|(_, count)| *count > 0).collect())
    }

    fn counts(&self) -> impl Iterator<Item = u64> {
        self.0.buckets.iter().map(|count| count.load(Ordering::Relaxed))
    }
}

/// One metric's histograms. Each is 54 series, so those that are empty are left out.
#[derive(Debug)]
pub(crate) struct HistogramFamily(pub(crate) Vec<(Labels, DurationHistogram)>);

impl EncodeMetric for HistogramFamily {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let seconds = |micros: u64| micros as f64 / 1e6;
        for (labels, histogram) in &self.0 {
            let bounds = BOUNDS_MICROS.chunks(PARTS).map(|parts| seconds(parts[PARTS - 1]));
            let counts: Vec<u64> = histogram.counts().collect();
            let counts = counts.chunks(PARTS).map(|parts| parts.iter().sum());
            let buckets: Vec<(f64, u64)> = bounds.chain([f64::INFINITY]).zip(counts).collect();
            let count = buckets.iter().map(|(_, count)| count).sum();
            if count > 0 {
                let sum = seconds(histogram.0.micros.load(Ordering::Relaxed));
                let mut encoder = encoder.encode_family(labels)?;
                encoder.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
            }
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

/// How many durations fell in each bucket that has any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SparseHistogram(BTreeMap<u16, u64>);

impl SparseHistogram {
    /// Adds what one histogram has counted between two readings.
    pub fn add_growth(&mut self, before: &Self, after: &Self) {
        for (bucket, count) in &after.0 {
            let growth = count.saturating_sub(before.0.get(bucket).copied().unwrap_or(0));
            if growth > 0 {
                let total = self.0.entry(*bucket).or_default();
                *total = total.saturating_add(growth);
            }
        }
    }

    /// Interpolates linearly within a bucket, as Prometheus does. `None` if the histogram is empty.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let mut rank = share * self.0.values().map(|count| *count as f64).sum::<f64>();
        let (&bucket, &count) = self.0.iter().find(|(_, count)| {
            rank -= **count as f64;
            rank <= 0.0 && **count > 0
        })?;
        let bound = |at: usize| BOUNDS_MICROS[at.min(BOUNDS_MICROS.len() - 1)] as f64;
        let (low, high) =
            (usize::from(bucket).checked_sub(1).map_or(0.0, bound), bound(bucket.into()));
        Some(Duration::from_micros((high + (high - low) * rank / count as f64) as u64))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_quantile_of_the_growth_is_within_a_bucket_of_the_sorted_durations(
            old in prop::collection::vec(0..20_000_000_u64, 0..50),
            mut new in prop::collection::vec(101..10_000_000_u64, 1..200),
            share in 0.01..0.999_f64,
        ) {
            let histogram = DurationHistogram::default();
            let observe = |micros: &[u64]| {
                micros.iter().for_each(|micros| histogram.observe(Duration::from_micros(*micros)));
                histogram.snapshot()
            };
            let mut growth = SparseHistogram::default();
            growth.add_growth(&observe(&old), &observe(&new));
            new.sort_unstable();
            let exact = new[(share * new.len() as f64).ceil() as usize - 1] as f64;
            let ratio = growth.quantile(share).unwrap().as_micros() as f64 / exact;
            prop_assert!((0.94..=1.06).contains(&ratio), "{ratio}");
        }
    }
}
