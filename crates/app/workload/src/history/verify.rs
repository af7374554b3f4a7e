//! Comparing the stored history with its ledger, range by range, on all nodes at once.
//!
//! Old transfers never change, so the ranges need no common snapshot.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use rand::seq::SliceRandom;

use super::finished_plan;
use super::ledger::Ledger;
use crate::connection::Connection;
use crate::{Check, Error, Target, pieces};

const ROWS_PER_QUERY: u64 = 2_000_000;

#[derive(Clone, Copy)]
struct Summing {
    name: &'static str,
    /// The column that is cut into ranges. Its values count from one.
    column: &'static str,
    rows_per_value: u64,
    /// What is summed, in SQL and for the row at a place.
    sql: &'static str,
    term: fn(&Ledger, u64) -> i64,
}

/// No checks if the bank has no such history.
pub(crate) async fn verify(target: &Target, percent: u8) -> Result<Vec<Check>, Error> {
    let Some(plan) = target.persist(0, finished_plan).await? else { return Ok(Vec::new()) };
    let table = Summing {
        name: "old transfers are as they were written",
        column: "id",
        rows_per_value: 1,
        sql: "(id % 1009 + 1) * (src * 31 + dst * 17 + amount + fee + branch)",
        term: |ledger, place| {
            let it = ledger.transfer(place);
            ((place as i64 + 1) % 1009 + 1) * (it.source * 31 + it.destination * 17 + it.amount)
        },
    };
    let index = Summing {
        name: "old transfers are found by their payers",
        column: "src",
        rows_per_value: plan.rounds,
        sql: "(src % 1009 + 1) * id",
        term: |ledger, place| {
            let (payer, id) = ledger.entry(place);
            (payer % 1009 + 1) * id
        },
    };
    let ledger = Arc::new(Ledger::new(plan));
    let check = async |summing| compare(target, &ledger, summing, percent).await;
    Ok(vec![check(table).await?, check(index).await?])
}

async fn compare(
    target: &Target,
    ledger: &Arc<Ledger>,
    Summing { name, column, rows_per_value, sql, term }: Summing,
    percent: u8,
) -> Result<Check, Error> {
    let last_id = ledger.plan.transfers();
    let values = 1..(last_id / rows_per_value) as i64 + 1;
    let mut ranges = Vec::from_iter(pieces(values, ROWS_PER_QUERY.div_ceil(rows_per_value) as i64));
    ranges.shuffle(&mut rand::rng());
    ranges.truncate((ranges.len() * usize::from(percent)).div_ceil(100));

    let holds = Cell::new(true);
    let compare_range = async |connection: &mut Connection, &Range { start, end }: &Range<i64>| {
        // The sum keeps a planner from reading by this bound.
        let query = format!(
            "SELECT count(*), sum({sql}) FROM transfers \
             WHERE {column} >= {start} AND {column} < {end} AND id + 0 <= {last_id}"
        );
        let stored: [i128; 2] = connection.query_one(&query).await?;
        let [start, end] = [start, end].map(|value| (value as u64 - 1) * rows_per_value);
        let ledger = ledger.clone();
        let sum = move || (start..end).map(|place| i128::from(term(&ledger, place))).sum();
        let sum = tokio::task::spawn_blocking(sum).await.expect("it does not panic");
        holds.set(holds.get() && stored == [i128::from(end - start), sum]);
        Ok(())
    };
    target.spread(ranges.into_iter(), compare_range).await?;
    Ok(Check { name, holds: holds.get() })
}
