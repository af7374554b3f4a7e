//! The line that is printed every second, and the summary at the end.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Serialize, Serializer};

use crate::session::Protocol;
use crate::tally::{Tally, Waits, milliseconds};
use crate::work::Style;
use crate::{Check, RunOptions, Scenario};

#[derive(Debug, Serialize)]
pub struct Second {
    /// Counted from the end of the warm-up, so warm-up seconds are zero or less.
    pub second: i64,
    pub transfers: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub reads: u64,
    pub retries: u64,
    pub refused: u64,
    pub unknown: u64,
    pub errors: u64,
}

impl Second {
    pub const HEADING: &str = "second  transfers    p50 ms    p99 ms    max ms    reads  retries  refused  unknown  errors";

    pub(crate) fn new(second: i64, tally: &Tally) -> Second {
        Second {
            second,
            transfers: tally.transfers.count(),
            p50_ms: tally.transfers.milliseconds(0.5),
            p99_ms: tally.transfers.milliseconds(0.99),
            max_ms: tally.transfers.milliseconds(1.0),
            reads: tally.reads.count(),
            retries: tally.retries,
            refused: tally.refused,
            unknown: tally.unknown,
            errors: tally.failed,
        }
    }
}

impl fmt::Display for Second {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Second { second, transfers, p50_ms, p99_ms, max_ms, reads, .. } = self;
        let Second { retries, refused, unknown, errors, .. } = self;
        write!(formatter, "{second:6} {transfers:10} {p50_ms:9.2} {p99_ms:9.2} {max_ms:9.2} ")?;
        write!(formatter, "{reads:8} {retries:8} {refused:8} {unknown:8} {errors:7}")
    }
}

#[derive(Debug, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Percentiles {
    fn of(waits: &Waits) -> Percentiles {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|q| waits.milliseconds(q));
        Percentiles { count: waits.count(), p50_ms, p99_ms, p999_ms, max_ms }
    }
}

/// Rates and waits leave the warm-up out. Retries, refusals, unknowns and errors include it.
#[derive(Debug, Serialize)]
pub struct Summary {
    pub scenario: Scenario,
    pub style: Style,
    pub protocol: Protocol,
    pub nodes: usize,
    pub clients: u32,
    pub offered: Option<u32>,
    pub tps: u64,
    pub slowest_second: u64,
    /// Committed transfers, not counting those in payroll batches.
    #[serde(flatten)]
    pub transfers: Percentiles,
    /// Transfers that touch a fee account, a branch total or one of the ten busiest payers.
    pub hot_transfers: Percentiles,
    /// Reads, payroll batches and totals, where the scenario has them.
    #[serde(flatten)]
    pub other_work: BTreeMap<&'static str, Percentiles>,
    /// For each endpoint in order, of the requests that were first sent there.
    pub longest_wait_ms: Vec<f64>,
    /// Requests that succeeded, and that `--unmeasured` left out.
    pub unmeasured: u64,
    pub retries: u64,
    /// For lack of funds.
    pub refused: u64,
    pub unknown: u64,
    pub failed: u64,
    /// With `--give-up`, the requests that had no answer in time.
    pub given_up: u64,
    /// Requests that committed, but too late for their clients, or unknown to them.
    pub wasted: u64,
    pub errors: BTreeMap<String, u64>,
    #[serde(serialize_with = "ok_or_failures")]
    pub audit: Vec<Check>,
    pub timeline: Vec<Second>,
}

impl Summary {
    /// `tally` includes the requests that were still running after the timeline's last second.
    pub(crate) fn new(
        options: &RunOptions,
        timeline: Vec<Second>,
        tally: Tally,
        audit: Vec<Check>,
    ) -> Summary {
        let rates = || timeline.iter().map(|second| second.transfers);
        let others =
            [("reads", &tally.reads), ("payrolls", &tally.payrolls), ("totals", &tally.totals)];
        let others = others.into_iter().filter(|(_, waits)| waits.count() > 0);
        Summary {
            scenario: options.scenario,
            style: options.style,
            protocol: options.protocol,
            nodes: options.target.endpoints().len(),
            clients: options.clients,
            offered: options.rate,
            tps: rates().sum::<u64>() / u64::from(options.seconds),
            slowest_second: rates().min().unwrap_or(0),
            transfers: Percentiles::of(&tally.transfers),
            hot_transfers: Percentiles::of(&tally.hot_transfers),
            other_work: others.map(|(name, waits)| (name, Percentiles::of(waits))).collect(),
            longest_wait_ms: tally.longest_waits.into_iter().map(milliseconds).collect(),
            unmeasured: tally.unmeasured,
            retries: tally.retries,
            refused: tally.refused,
            unknown: tally.unknown,
            failed: tally.failed,
            given_up: tally.given_up,
            wasted: tally.wasted,
            errors: tally.messages,
            audit,
            timeline,
        }
    }

    pub fn passed(&self) -> bool {
        self.failed == 0
            && self.transfers.count + self.refused > 0
            && self.audit.iter().all(|check| check.holds)
    }
}

fn ok_or_failures<S: Serializer>(checks: &[Check], serializer: S) -> Result<S::Ok, S::Error> {
    let mut failures = checks.iter().filter(|check| !check.holds).peekable();
    match failures.peek() {
        None => serializer.serialize_str("ok"),
        Some(_) => serializer.collect_seq(failures.map(|check| check.name)),
    }
}
