//! Payday at full speed, in a database of its own. Only a run at the peak has it.
//!
//! `tidepool workload run` posts the transfers, as in the benchmarks. It keeps a fingerprint of each that
//! was acknowledged or left unknown, and compares those with the final books. The checks here need only
//! its counts, and are made of every copy of the books.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::client::{Role, role};
use super::judge::{Highest, Judge, demand};
use super::{Request, Tables};
use crate::connection::{Connection, PATIENCE};
use crate::history::{Episode, SECOND, Time};

pub const OPENING: i64 = 10_000_000_000;
pub(crate) const DATABASE: &str = "payday";

/// This long after a fault's end, the rate must be back at so much of what it was.
pub const RECOVERY: Time = 10 * SECOND;
const RECOVERED_PERCENT: i64 = 90;

/// The books are too large to keep, so they are summed by the remainder of the account.
const BOOKS: [(&str, &str); 4] = [
    (
        "payday-accounts",
        "select id % 1009, count(*), sum(balance - 10000000000) from accounts group by 1",
    ),
    (
        "payday-debits",
        "select src % 1009, count(*), sum(id), sum(amount + fee), sum(fee), sum(branch * amount) \
        from transfers group by 1",
    ),
    ("payday-credits", "select dst % 1009, sum(amount) from transfers group by 1"),
    (
        "payday-totals",
        "select (select sum(balance) from fee_accounts), (select sum(id * total) from branches)",
    ),
];
const TOTAL: &str =
    "select (select sum(balance) from accounts) + (select sum(balance) from fee_accounts)";
/// These are the hottest rows, and they only grow.
const FEES: &str = "select sum(balance) from fee_accounts";

pub(crate) const UNRELATED_TABLE: &str = "create table notices (id int primary key, body text)";
const DDL: &str = "alter table notices alter body set default ''";

pub(crate) const ROLES: [Role; 3] = [
    role("ddl", |client| client.ask(Request::PaydayDdl, DDL), 1, 200),
    role("total", |client| client.ask(Request::PaydayTotal, TOTAL), 1, 3000),
    role("fees", |client| client.ask(Request::PaydayFees, FEES), 4, 50),
];

/// What is needed of the generator's summary.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Payday {
    pub count: i64,
    pub unknown: i64,
    pub retries: i64,
    /// "ok", or the checks that failed.
    pub audit: Value,
    pub errors: BTreeMap<String, u64>,
    pub longest_wait_ms: Vec<f64>,
    /// Their transfers are not in the counts.
    pub payrolls: Option<Value>,
    pub timeline: Vec<Second>,
}

impl Payday {
    /// Of the seconds that ended within it. A second that is missing had no transfers.
    pub(crate) fn median_rate(&self, Episode { start, end, .. }: &Episode) -> i64 {
        let within = self.timeline.iter().filter(|it| (*start..*end).contains(&it.ended));
        let mut rates = Vec::from_iter(within.map(|it| it.transfers));
        rates.resize(rates.len().max(((end - start) / SECOND).max(1) as usize), 0);
        rates.sort_unstable();
        (rates[(rates.len() - 1) / 2] + rates[rates.len() / 2]) / 2
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub transfers: i64,
    pub p99_ms: f64,
    pub max_ms: f64,
    /// A time by which its transfers had all been acknowledged.
    #[serde(default)]
    pub ended: Time,
}

pub(crate) fn read_books(connection: &mut Connection) -> Result<Tables> {
    super::read_tables(connection, &BOOKS)
}

pub(super) fn check_books(judge: &mut Judge) {
    let Some(run) = &judge.history.payday else { return };
    let debits = judge.table::<6>("payday-debits");
    let [count, charged, turnover] =
        [1, 4, 5].map(|column| debits.iter().map(|row| row[column]).sum::<i64>());
    let least = match judge.books.whole_until {
        Some(until) => {
            run.timeline.iter().filter(|it| it.ended < until).map(|it| it.transfers).sum()
        }
        None => run.count,
    };
    demand!(judge, count >= least, Durable, "payday has {count} transfers of {least}");
    let most = if run.payrolls.is_some() { i64::MAX } else { run.count + run.unknown };
    demand!(
        judge,
        count <= most,
        RetryIsSafe,
        "payday has {count} transfers, where at most {most} may have committed"
    );
    let mut gains: BTreeMap<_, _> =
        judge.table("payday-credits").into_iter().map(|[at, sum]| (at, sum)).collect();
    debits.iter().for_each(|row| *gains.entry(row[0]).or_default() -= row[3]);
    for [remainder, _, gained] in judge.table("payday-accounts") {
        let due = gains.get(&remainder).copied().unwrap_or(0);
        demand!(
            judge,
            gained == due,
            Atomic,
            "payday's accounts of remainder {remainder} gained {gained}, not {due}"
        );
    }
    let totals = judge.table("payday-totals");
    demand!(
        judge,
        totals == [[charged, turnover]],
        Atomic,
        "payday's fees and branches have {totals:?}"
    );
}

pub(super) fn check_reads(judge: &mut Judge) {
    let Some(Payday { audit, longest_wait_ms: waits, errors, .. }) = &judge.history.payday else {
        return;
    };
    demand!(judge, audit == "ok", Durable, "payday's own audit denies that {audit}");
    let has_hung = waits.iter().any(|&wait| wait >= PATIENCE.as_millis() as f64);
    demand!(judge, !has_hung, Live, "payday's longest waits were {waits:?} ms");
    let were_full = judge.history.episodes.iter().any(|it| it.fills_disks);
    for (message, count) in errors {
        demand!(
            judge,
            were_full && message.contains("53100"),
            KnownErrors,
            "{count} transfers of payday got {message}"
        );
    }
    judge.check_successes(&["PaydayTotal", "PaydayFees", "PaydayDdl"]);
    check_recovery(judge);
    let money = OPENING * judge.column("payday-accounts", 1).iter().sum::<i64>();
    for (read, _, [total]) in judge.answers("PaydayTotal") {
        demand!(judge, total == money, Consistent, "{read:?} saw part of a transfer");
    }
    let (reads, paid) = (judge.answers::<1>("PaydayFees"), judge.column("payday-totals", 0)[0]);
    let earlier = Highest::of(reads.iter().map(|it| (it.0.end, it.2[0])));
    for (read, _, [seen]) in reads {
        let least = earlier.before(read.start);
        demand!(judge, seen >= least, Fresh, "{read:?} should see {least}");
        demand!(judge, seen <= paid, NoDirtyRead, "{read:?} saw more than was ever paid");
    }
}

/// Compares each calm spell after a fault with the last one before that fault.
fn check_recovery(judge: &mut Judge) {
    let Some(run) = &judge.history.payday else { return };
    let (mut last_calm, mut last_fault) = (None, None);
    for episode in &judge.history.episodes {
        if !episode.is_calm() {
            last_fault = last_calm.map(|before| (episode, before));
            continue;
        }
        let rate = run.median_rate(episode);
        if let Some((Episode { name, healed, .. }, before)) = last_fault {
            demand!(
                judge,
                100 * rate >= RECOVERED_PERCENT * before,
                Live,
                "payday did {before} a second before {name}, and {rate} when that had been over for {} s",
                (episode.start - healed) / SECOND
            );
        }
        last_calm = Some(rate);
    }
}
