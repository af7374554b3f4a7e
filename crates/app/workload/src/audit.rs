//! Reading the books in one snapshot, and checking them against each other.

use std::cell::RefCell;
use std::ops::Range;

use crate::connection::Connection;
use crate::receipts::{BUCKETS, Bucket, FINGERPRINT_SQL};
use crate::{Error, OPENING_BALANCE, Target, block_on, history, pieces};

const IDS_PER_QUERY: i64 = 500_000;
const MAX_QUERIES: i64 = 4096;

#[derive(Clone, Copy, Debug)]
pub struct Check {
    pub name: &'static str,
    pub holds: bool,
}

#[derive(Clone, clap::Args)]
pub struct AuditOptions {
    #[command(flatten)]
    target: Target,
    /// How much to read, drawn at random, of what `tidepool workload history` wrote
    #[arg(long, env = "TIDEPOOL_HISTORY_PERCENT", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=100))]
    history_percent: u8,
}

/// Checks that the bank's tables agree with each other. Transfers may be running meanwhile.
pub fn audit(AuditOptions { target, history_percent }: &AuditOptions) -> Result<Vec<Check>, Error> {
    block_on(async {
        target.probe().await?;
        let mut checks = target.persist(0, read_books).await?.0;
        checks.extend(history::verify(target, *history_percent).await?);
        Ok(checks)
    })
}

/// Transfers, summed up. Those of a generated history are left out: they cancel each other, and may be billions.
pub(crate) struct Transfers {
    pub buckets: Vec<Bucket>,
    fees: i128,
    /// Weighted by account, which catches money in the wrong account.
    moved: i128,
    /// Weighted by branch.
    turnover: i128,
}

impl Transfers {
    fn new() -> Transfers {
        Transfers { buckets: vec![Bucket::default(); BUCKETS], fees: 0, moved: 0, turnover: 0 }
    }

    fn query(condition: &str) -> String {
        format!(
            "SELECT {FINGERPRINT_SQL} % {BUCKETS}, count(*), sum({FINGERPRINT_SQL}), sum(fee), \
             sum((dst % 1009) * amount - (src % 1009) * (amount + fee)), sum(branch * amount) \
             FROM transfers WHERE {condition} GROUP BY 1"
        )
    }

    fn add(&mut self, rows: Vec<Vec<i128>>) -> Result<(), Error> {
        for row in rows {
            let wrong = || Error::Unexpected(format!("the row {row:?}"));
            let &[index, count, sum, fees, moved, turnover] = &row[..] else { return Err(wrong()) };
            let bucket = self.buckets.get_mut(index as usize).ok_or_else(wrong)?;
            *bucket = *bucket + Bucket { count, sum };
            self.fees += fees;
            self.moved += moved;
            self.turnover += turnover;
        }
        Ok(())
    }
}

/// Reads ranges of ids side by side. They share no snapshot, so no transfer may be running.
pub(crate) async fn read_transfers(target: &Target) -> Result<Transfers, Error> {
    let find_ids = async |connection: &mut Connection| {
        let [last] = connection.query_one("SELECT max(id) FROM transfers").await?;
        Ok(history::last_id(connection).await? + 1..last as i64 + 1)
    };
    let ids = target.persist(0, find_ids).await?;
    // Ids may be sparse.
    let size = IDS_PER_QUERY.max((ids.end - ids.start) / MAX_QUERIES);
    let transfers = RefCell::new(Transfers::new());
    let read = async |connection: &mut Connection, Range { start, end }: &Range<i64>| {
        let sql = Transfers::query(&format!("id >= {start} AND id < {end}"));
        let rows = connection.query(&sql).await?;
        transfers.borrow_mut().add(rows)
    };
    target.spread(pieces(ids, size), read).await?;
    Ok(transfers.into_inner())
}

pub(crate) async fn read_books(
    connection: &mut Connection,
) -> Result<(Vec<Check>, Transfers), Error> {
    let gain = format!("(balance - {OPENING_BALANCE})");
    let accounts =
        format!("SELECT sum({gain}), sum((id % 1009) * {gain}), min(balance) FROM accounts");

    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await?;
    let [fees] = connection.query_one("SELECT sum(balance) FROM fee_accounts").await?;
    let [turnover] = connection.query_one("SELECT sum(id * total) FROM branches").await?;
    let [gained, moved, lowest] = connection.query_one(&accounts).await?;
    let (mut transfers, old) = (Transfers::new(), history::last_id(connection).await?);
    transfers.add(connection.query(&Transfers::query(&format!("id > {old}"))).await?)?;
    connection.execute("COMMIT").await?;

    let checks = [
        ("money is conserved", gained + transfers.fees == 0),
        ("balances follow from transfers", moved == transfers.moved),
        ("no account is overdrawn", lowest >= 0),
        ("fee accounts hold the fees", fees == transfers.fees),
        ("branch totals follow from transfers", turnover == transfers.turnover),
    ];
    Ok((checks.map(|(name, holds)| Check { name, holds }).into(), transfers))
}
