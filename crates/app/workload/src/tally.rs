//! What happened in some stretch of a run.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Error;
use crate::work::Work;

/// More kinds of failure than this are counted but not described.
const MOST_MESSAGES: usize = 10;

/// How long requests of one kind waited until they succeeded.
pub(crate) struct Waits(Histogram<u64>);

impl Default for Waits {
    fn default() -> Waits {
        Waits(Histogram::new(3).expect("three digits are possible"))
    }
}

impl Waits {
    fn record(&mut self, wait: Duration) {
        self.0.record(wait.as_micros() as u64).expect("the histogram grows");
    }

    fn add(&mut self, other: &Waits) {
        self.0.add(&other.0).expect("the histogram grows");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn milliseconds(&self, quantile: f64) -> f64 {
        milliseconds(Duration::from_micros(self.0.value_at_quantile(quantile)))
    }
}

/// As pairs of a wait and a count.
impl Serialize for Waits {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let counts = self.0.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
        serializer.collect_seq(counts)
    }
}

impl<'de> Deserialize<'de> for Waits {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Waits, D::Error> {
        let mut waits = Waits::default();
        for (wait, count) in Vec::<(u64, u64)>::deserialize(deserializer)? {
            waits.0.record_n(wait, count).expect("the histogram grows");
        }
        Ok(waits)
    }
}

/// To two decimals.
pub(crate) fn milliseconds(duration: Duration) -> f64 {
    (duration.as_micros() as f64 / 10.0).round() / 100.0
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub transfers: Waits,
    /// These are among `transfers` too.
    pub hot_transfers: Waits,
    pub reads: Waits,
    pub payrolls: Waits,
    pub totals: Waits,
    /// By the endpoint that a transfer or read was first sent to, whatever its outcome.
    pub longest_waits: Vec<Duration>,
    /// Requests that succeeded, and whose waits are left out.
    pub unmeasured: u64,
    pub retries: u64,
    pub refused: u64,
    pub unknown: u64,
    pub failed: u64,
    pub given_up: u64,
    /// Requests that committed, but too late for their clients, or unknown to them.
    pub wasted: u64,
    pub messages: BTreeMap<String, u64>,
}

impl Tally {
    pub fn succeeded(&mut self, work: &Work, wait: Duration) {
        if let Work::Transfer { hot: true, .. } = work {
            self.hot_transfers.record(wait);
        }
        match work {
            Work::Transfer { .. } => self.transfers.record(wait),
            Work::Balance { .. } | Work::RecentTransfers { .. } => self.reads.record(wait),
            Work::Payroll(_) => self.payrolls.record(wait),
            Work::Total { .. } => self.totals.record(wait),
        }
    }

    pub fn waited(&mut self, endpoint: usize, wait: Duration) {
        if self.longest_waits.len() <= endpoint {
            self.longest_waits.resize(endpoint + 1, Duration::ZERO);
        }
        self.longest_waits[endpoint] = self.longest_waits[endpoint].max(wait);
    }

    pub fn failed(&mut self, error: &Error) {
        self.failed += 1;
        self.describe(error.to_string(), 1);
    }

    fn describe(&mut self, message: String, count: u64) {
        if self.messages.len() < MOST_MESSAGES || self.messages.contains_key(&message) {
            *self.messages.entry(message).or_default() += count;
        }
    }

    pub fn add(&mut self, other: &Tally) {
        self.transfers.add(&other.transfers);
        self.hot_transfers.add(&other.hot_transfers);
        self.reads.add(&other.reads);
        self.payrolls.add(&other.payrolls);
        self.totals.add(&other.totals);
        for (endpoint, &wait) in other.longest_waits.iter().enumerate() {
            self.waited(endpoint, wait);
        }
        self.unmeasured += other.unmeasured;
        self.add_mishaps(other);
    }

    pub fn add_mishaps(&mut self, other: &Tally) {
        self.retries += other.retries;
        self.refused += other.refused;
        self.unknown += other.unknown;
        self.failed += other.failed;
        self.given_up += other.given_up;
        self.wasted += other.wasted;
        for (message, &count) in &other.messages {
            self.describe(message.clone(), count);
        }
    }
}
