//! Prometheus's text format.
//!
//! State machines count in plain integers, under a lock that is held anyway. This only prints
//! them, so there is no registry and no atomic on the path of a transaction.

use std::fmt::{Display, Write};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The upper bounds of a histogram's buckets, in microseconds.
const BOUNDS: [u64; 20] = [
    100,
    250,
    500,
    1000,
    2000,
    3000,
    5000,
    7500,
    10_000,
    15_000,
    20_000,
    30_000,
    50_000,
    100_000,
    250_000,
    500_000,
    1_000_000,
    3_000_000,
    10_000_000,
    u64::MAX,
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    counts: [u64; BOUNDS.len()],
    sum: Duration,
}

impl Histogram {
    pub(crate) fn record(&mut self, duration: Duration) {
        let micros = duration.as_micros() as u64;
        self.counts[BOUNDS.partition_point(|&bound| bound < micros)] += 1;
        self.sum += duration;
    }

    pub(crate) fn add(&mut self, other: &Histogram) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        self.sum += other.sum;
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn sum(&self) -> Duration {
        self.sum
    }

    /// Each bucket's upper bound, of which the last is none, and how many fell in that bucket
    /// alone.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        let bound = |micros| (micros < u64::MAX).then(|| Duration::from_micros(micros));
        BOUNDS.into_iter().map(bound).zip(self.counts)
    }
}

/// Names are given without the prefix `tidepool_`, and labels as they are printed: `lane="logs"`.
#[derive(Default)]
pub(crate) struct Exposition(String);

impl Exposition {
    pub fn counter(&mut self, name: &str, help: &str, value: impl Display) {
        self.counters(name, help, [("", value)]);
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.gauges(name, help, [("", value)]);
    }

    pub fn counters<L: AsRef<str>, V: Display>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = (L, V)>,
    ) {
        self.describe(name, help, "counter");
        series.into_iter().for_each(|(labels, value)| self.sample(name, labels.as_ref(), value));
    }

    pub fn gauges<L: AsRef<str>, V: Display>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = (L, V)>,
    ) {
        self.describe(name, help, "gauge");
        series.into_iter().for_each(|(labels, value)| self.sample(name, labels.as_ref(), value));
    }

    pub fn histograms<'a>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = (String, &'a Histogram)>,
    ) {
        self.describe(name, help, "histogram");
        for (labels, histogram) in series {
            let mut total = 0;
            for (bound, count) in histogram.buckets() {
                total += count;
                let bound =
                    bound.map_or("+Inf".to_owned(), |bound| bound.as_secs_f64().to_string());
                self.sample(&format!("{name}_bucket"), &format!("{labels},le=\"{bound}\""), total);
            }
            self.sample(&format!("{name}_sum"), &labels, histogram.sum.as_secs_f64());
            self.sample(&format!("{name}_count"), &labels, total);
        }
    }

    pub fn into_text(self) -> String {
        self.0
    }

    fn describe(&mut self, name: &str, help: &str, kind: &str) {
        writeln!(self.0, "# HELP tidepool_{name} {help}\n# TYPE tidepool_{name} {kind}").ok();
    }

    fn sample(&mut self, name: &str, labels: &str, value: impl Display) {
        match labels {
            "" => writeln!(self.0, "tidepool_{name} {value}").ok(),
            _ => writeln!(self.0, "tidepool_{name}{{{labels}}} {value}").ok(),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_are_cumulative_and_include_their_bounds() {
        let mut histogram = Histogram::default();
        [1, 20, 21, 60_000].into_iter().for_each(|ms| histogram.record(Duration::from_millis(ms)));
        let mut metrics = Exposition::default();
        metrics.histograms("wait_seconds", "Waits.", [("cause=\"lock\"".to_owned(), &histogram)]);
        let text = metrics.into_text();
        assert!(text.contains("tidepool_wait_seconds_bucket{cause=\"lock\",le=\"0.02\"} 2\n"));
        assert!(text.contains("tidepool_wait_seconds_bucket{cause=\"lock\",le=\"+Inf\"} 4\n"));
        assert!(text.contains("tidepool_wait_seconds_sum{cause=\"lock\"} 60.042\n"));
    }
}
