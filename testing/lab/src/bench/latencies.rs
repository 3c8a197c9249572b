//! A distribution of waits, some of which never ended.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Waits from different threads, machines, regions or seconds add up without loss.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "EncodedLatencies", into = "EncodedLatencies")]
pub(crate) struct Latencies {
    micros: Histogram<u64>,
    /// Timeouts, refusals and give-ups.
    infinite: u64,
}

impl Latencies {
    /// Accurate to 0.1%.
    pub(crate) fn fine() -> Self {
        Self::with_digits(3)
    }

    /// Accurate to 1%, and small enough to keep for every second.
    pub(crate) fn coarse() -> Self {
        Self::with_digits(2)
    }

    fn with_digits(digits: u8) -> Self {
        Self { micros: Histogram::new(digits).expect("up to five digits are allowed"), infinite: 0 }
    }

    /// `None` is an infinite wait.
    pub(crate) fn record(&mut self, wait: Option<Duration>) {
        match wait {
            Some(wait) => self.micros.record(wait.as_micros() as u64).expect("the histogram grows"),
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

    /// The wait that this share of all waits kept within: infinite if a failure decides it, and 0
    /// if there were none. JSON spells the infinite as `null`.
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

/// Its digits, the count in each bucket that has any, and the infinite waits.
#[derive(Serialize, Deserialize)]
struct EncodedLatencies(u8, Vec<(u64, u64)>, u64);

impl From<Latencies> for EncodedLatencies {
    fn from(Latencies { micros, infinite }: Latencies) -> Self {
        let counts = micros.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
        Self(micros.sigfig(), counts.collect(), infinite)
    }
}

impl From<EncodedLatencies> for Latencies {
    fn from(EncodedLatencies(digits, counts, infinite): EncodedLatencies) -> Self {
        let mut waits = Self { infinite, ..Self::with_digits(digits) };
        for (micros, count) in counts {
            waits.micros.record_n(micros, count).expect("the histogram grows");
        }
        waits
    }
}

impl<'a> FromIterator<&'a Latencies> for Latencies {
    fn from_iter<I: IntoIterator<Item = &'a Latencies>>(parts: I) -> Self {
        let mut sum = Self::fine();
        parts.into_iter().for_each(|part| sum.add(part));
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_from_other_machines_add_up_to_what_one_would_have_had() {
        use meridian_model::codec::{decode, encode};
        let (mut whole, mut parts) = (Latencies::fine(), [Latencies::fine(), Latencies::fine()]);
        for step in 0..3_000 {
            let wait = (step % 500 > 0).then(|| Duration::from_micros(step * step));
            whole.record(wait);
            parts[usize::from(step % 3 == 0)].record(wait);
        }
        let sum: Latencies = parts.map(|part| decode(&encode(&part)).unwrap()).iter().collect();
        let figures = |it: &Latencies| [0.01, 0.5, 0.99, 0.998, 1.0].map(|q| it.quantile_ms(q));
        assert_eq!((figures(&sum), sum.count()), (figures(&whole), 3_000));
    }

    #[test]
    fn failures_count_as_the_longest_waits() {
        let mut waits = Latencies::fine();
        assert_eq!(waits.quantile_ms(0.99), 0.0);
        (1..=99).for_each(|step| waits.record(Some(Duration::from_micros(10 * step))));
        waits.record(None);
        assert_eq!([0.5, 0.99, 1.0].map(|q| waits.quantile_ms(q)), [0.5, 0.99, f64::INFINITY]);
        waits.record(None);
        assert_eq!(waits.quantile_ms(0.99), f64::INFINITY);
        assert_eq!(serde_json::json!(waits.quantile_ms(0.99)), serde_json::Value::Null);
    }
}
