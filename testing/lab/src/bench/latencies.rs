//! A latency histogram that also counts failures, as infinite latencies.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Latencies from different threads, machines, regions or seconds add up without loss.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "EncodedLatencies", into = "EncodedLatencies")]
pub(crate) struct LatencyHistogram {
    micros: Histogram<u64>,
    /// Timeouts, refusals and give-ups.
    infinite: u64,
}

impl Default for LatencyHistogram {
    /// Accurate to 0.1%.
    fn default() -> Self {
        Self::with_digits(3)
    }
}

impl LatencyHistogram {
    /// Accurate to 1%, and small enough to keep for every second.
    pub(crate) fn coarse() -> Self {
        Self::with_digits(2)
    }

    fn with_digits(digits: u8) -> Self {
        Self { micros: Histogram::new(digits).expect("up to five digits are allowed"), infinite: 0 }
    }

    /// `None` is an infinite latency.
    pub(crate) fn record(&mut self, latency: Option<Duration>) {
        match latency {
            Some(latency) => {
                self.micros.record(latency.as_micros() as u64).expect("the histogram grows")
            }
            None => self.infinite += 1,
        }
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.micros.add(&other.micros).expect("the histogram grows");
        self.infinite += other.infinite;
    }

    pub(crate) fn count(&self) -> u64 {
        self.micros.len() + self.infinite
    }

    pub(crate) fn failed(&self) -> u64 {
        self.infinite
    }

    /// The latency at this quantile: infinite if a failure decides it, and 0 if nothing was
    /// recorded. JSON writes the infinite as `null`.
    pub(crate) fn quantile_ms(&self, share: f64) -> f64 {
        let rank = (share * self.count() as f64 - 1e-9).ceil();
        let finite = self.micros.len() as f64;
        if rank > finite {
            f64::INFINITY
        } else if finite == 0.0 {
            0.0
        } else {
            // Half a rank lower, so that the histogram's own rounding up lands on `rank`.
            self.micros.value_at_quantile((rank - 0.5).max(0.0) / finite) as f64 / 1e3
        }
    }
}

/// Its digits, the count in each bucket that has any, and the infinite latencies.
#[derive(Serialize, Deserialize)]
struct EncodedLatencies(u8, Vec<(u64, u64)>, u64);

impl From<LatencyHistogram> for EncodedLatencies {
    fn from(LatencyHistogram { micros, infinite }: LatencyHistogram) -> Self {
        let counts = micros.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
        Self(micros.sigfig(), counts.collect(), infinite)
    }
}

impl From<EncodedLatencies> for LatencyHistogram {
    fn from(EncodedLatencies(digits, counts, infinite): EncodedLatencies) -> Self {
        let mut latencies = Self { infinite, ..Self::with_digits(digits) };
        for (micros, count) in counts {
            latencies.micros.record_n(micros, count).expect("the histogram grows");
        }
        latencies
    }
}

impl<'a> FromIterator<&'a LatencyHistogram> for LatencyHistogram {
    fn from_iter<I: IntoIterator<Item = &'a LatencyHistogram>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.into_iter().for_each(|part| sum.add(part));
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latencies_from_several_machines_merge_without_loss() {
        use meridian_model::codec::{decode, encode};
        let (mut whole, mut parts) =
            (LatencyHistogram::default(), <[LatencyHistogram; 2]>::default());
        for step in 0..3_000 {
            let latency = (step % 500 > 0).then(|| Duration::from_micros(step * step));
            whole.record(latency);
            parts[usize::from(step % 3 == 0)].record(latency);
        }
        let sum: LatencyHistogram =
            parts.map(|part| decode(&encode(&part)).unwrap()).iter().collect();
        let figures =
            |it: &LatencyHistogram| [0.01, 0.5, 0.99, 0.998, 1.0].map(|q| it.quantile_ms(q));
        assert_eq!((figures(&sum), sum.count()), (figures(&whole), 3_000));
    }

    #[test]
    fn failures_count_as_the_highest_latencies() {
        let mut latencies = LatencyHistogram::default();
        assert_eq!(latencies.quantile_ms(0.99), 0.0);
        (1..=99).for_each(|step| latencies.record(Some(Duration::from_micros(10 * step))));
        latencies.record(None);
        assert_eq!([0.5, 0.99, 1.0].map(|q| latencies.quantile_ms(q)), [0.5, 0.99, f64::INFINITY]);
        latencies.record(None);
        assert_eq!(latencies.quantile_ms(0.99), f64::INFINITY);
        assert_eq!(serde_json::json!(latencies.quantile_ms(0.99)), serde_json::Value::Null);
    }
}
