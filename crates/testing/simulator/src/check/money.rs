//! The bank's own rules, which need no timestamps: money is neither made nor lost, and no account
//! is overdrawn.

use tidepool_base::Timestamp;
use tidepool_txn::{Reply, Request};

use super::{Oracle, Verdict, require};
use crate::client::schema::{ACCOUNTS, balance_of};
use crate::history::History;
use crate::shape::Shape;

pub fn check(history: &History, oracle: &Oracle, shape: &Shape) -> Verdict {
    let total = shape.workload.accounts as i64 * shape.workload.opening_balance;
    for (row, versions) in oracle.range(ACCOUNTS, &Default::default()) {
        for version in versions {
            require!(
                version.row.as_ref().is_none_or(|row| balance_of(row) >= 0),
                "money",
                oracle.commits[version.commit].appended,
                "{row:?} was overdrawn:{}",
                oracle.describe(row, version.timestamp)
            );
        }
    }
    for attempt in &history.transactions {
        // The sum so far of a scan that set out to cover all accounts.
        let mut running: Option<(Timestamp, i64)> = None;
        let mut expected = None;
        for call in &attempt.calls {
            let (Request::Scan(scan), Some(Reply::Scanned { rows, rest })) =
                (&call.request, call.reply())
            else {
                running = None;
                continue;
            };
            if scan.tree == ACCOUNTS && scan.program.is_none() && scan.range == Default::default() {
                running = Some((scan.snapshot, 0));
            } else if expected != Some((scan.tree, scan.snapshot, &scan.range))
                || scan.program.is_some()
            {
                running = None;
            }
            expected = rest.as_ref().map(|rest| (scan.tree, scan.snapshot, rest));
            let Some((snapshot, sum)) = &mut running else { continue };
            *sum += rows.iter().map(|(_, row)| balance_of(row)).sum::<i64>();
            if rest.is_none() {
                require!(
                    *sum == total,
                    "money",
                    call.answered,
                    "{} found {sum} in the bank as of {snapshot}, not {total}",
                    attempt.id
                );
                running = None;
            }
        }
    }
    Ok(())
}
