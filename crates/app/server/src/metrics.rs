//! What `/metrics` shows.
//!
//! State machines count in plain integers, under a lock that is held anyway. Each scrape collects
//! them for `prometheus-client` to encode, so there is no atomic on the path of a transaction.

use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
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

/// The numbers of one scrape. Names are given without the prefix `tidepool_`.
#[derive(Debug, Default)]
pub(crate) struct Exposition(Vec<Family>);

/// A label's name and value, such as `("lane", "logs")`.
pub(crate) type Label = (&'static str, &'static str);

#[derive(Debug)]
struct Family {
    name: &'static str,
    help: &'static str,
    kind: MetricType,
    series: Vec<(Option<Label>, Sample)>,
}

#[derive(Debug)]
enum Sample {
    Count(u64),
    Seconds(Duration),
    Durations(Box<Histogram>),
}

impl Exposition {
    pub fn counter(&mut self, name: &'static str, help: &'static str, count: u64) {
        self.add(name, help, MetricType::Counter, [(None, Sample::Count(count))]);
    }

    pub fn time_counter(&mut self, name: &'static str, help: &'static str, time: Duration) {
        self.add(name, help, MetricType::Counter, [(None, Sample::Seconds(time))]);
    }

    pub fn gauge(&mut self, name: &'static str, help: &'static str, value: impl Into<u64>) {
        self.add(name, help, MetricType::Gauge, [(None, Sample::Count(value.into()))]);
    }

    pub fn counters(
        &mut self,
        name: &'static str,
        help: &'static str,
        series: impl IntoIterator<Item = (Label, u64)>,
    ) {
        self.add(name, help, MetricType::Counter, series.into_iter().map(labelled_count));
    }

    pub fn gauges(
        &mut self,
        name: &'static str,
        help: &'static str,
        series: impl IntoIterator<Item = (Label, u64)>,
    ) {
        self.add(name, help, MetricType::Gauge, series.into_iter().map(labelled_count));
    }

    pub fn histograms(
        &mut self,
        name: &'static str,
        help: &'static str,
        series: impl IntoIterator<Item = (Label, Histogram)>,
    ) {
        let sample = |(label, histogram)| (Some(label), Sample::Durations(Box::new(histogram)));
        self.add(name, help, MetricType::Histogram, series.into_iter().map(sample));
    }

    pub fn into_text(self) -> String {
        let (mut registry, mut text) = (Registry::with_prefix("tidepool"), String::new());
        registry.register_collector(Box::new(self));
        text::encode_registry(&mut text, &registry).expect("writing to memory can't fail");
        text
    }

    fn add(
        &mut self,
        name: &'static str,
        help: &'static str,
        kind: MetricType,
        series: impl IntoIterator<Item = (Option<Label>, Sample)>,
    ) {
        self.0.push(Family { name, help, kind, series: series.into_iter().collect() });
    }
}

fn labelled_count((label, count): (Label, u64)) -> (Option<Label>, Sample) {
    (Some(label), Sample::Count(count))
}

impl Collector for Exposition {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        for Family { name, help, kind, series } in &self.0 {
            let mut family = encoder.encode_descriptor(name, help, None, *kind)?;
            for (label, sample) in series {
                match label {
                    Some(label) => sample.encode(&mut family.encode_family(&[*label])?)?,
                    None => sample.encode(&mut family)?,
                }
            }
        }
        Ok(())
    }
}

impl Sample {
    /// In Prometheus's own format a counter is declared with its `_total`, so none is added here.
    fn encode(&self, encoder: &mut MetricEncoder) -> std::fmt::Result {
        match self {
            Sample::Count(count) => encoder.encode_gauge(count),
            Sample::Seconds(time) => encoder.encode_gauge(&time.as_secs_f64()),
            Sample::Durations(histogram) => {
                let seconds =
                    |bound: Option<Duration>| bound.map_or(f64::INFINITY, |it| it.as_secs_f64());
                let buckets: Vec<_> =
                    histogram.buckets().map(|(bound, count)| (seconds(bound), count)).collect();
                let sum = histogram.sum.as_secs_f64();
                encoder.encode_histogram::<NoLabelSet>(sum, histogram.count(), &buckets, None)
            }
        }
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
        metrics.histograms("wait_seconds", "Waits.", [(("cause", "lock"), histogram)]);
        metrics.counter("commits_total", "Commits.", 7);
        let text = metrics.into_text();
        assert!(text.contains("tidepool_wait_seconds_bucket{le=\"0.02\",cause=\"lock\"} 2\n"));
        assert!(text.contains("tidepool_wait_seconds_bucket{le=\"+Inf\",cause=\"lock\"} 4\n"));
        assert!(text.ends_with("tidepool_commits_total counter\ntidepool_commits_total 7\n"));
        assert!(text.contains("tidepool_wait_seconds_sum{cause=\"lock\"} 60.042\n"));
    }
}
