//! Reading the books in one snapshot, and checking them against each other.

use crate::connection::Connection;
use crate::receipts::{BUCKETS, Bucket, FINGERPRINT_SQL};
use crate::{Error, OPENING_BALANCE, Target, block_on};

#[derive(Clone, Copy, Debug)]
pub struct Check {
    pub name: &'static str,
    pub holds: bool,
}

/// Checks that the bank's tables agree with each other. Transfers may be running meanwhile.
pub fn audit(target: &Target) -> Result<Vec<Check>, Error> {
    block_on(async {
        target.probe().await?;
        Ok(target.persist(0, read_books).await?.0)
    })
}

/// The transfers table, summed up.
pub(crate) struct Transfers {
    pub buckets: Vec<Bucket>,
    fees: i128,
    /// Weighted by account, which catches money in the wrong account.
    moved: i128,
    /// Weighted by branch.
    turnover: i128,
}

pub(crate) async fn read_transfers(connection: &mut Connection) -> Result<Transfers, Error> {
    let sql = format!(
        "SELECT {FINGERPRINT_SQL} % {BUCKETS}, count(*), sum({FINGERPRINT_SQL}), sum(fee), \
         sum((dst % 1009) * amount - (src % 1009) * (amount + fee)), sum(branch * amount) \
         FROM transfers GROUP BY 1"
    );
    let buckets = vec![Bucket::default(); BUCKETS];
    let mut transfers = Transfers { buckets, fees: 0, moved: 0, turnover: 0 };
    for row in connection.query(&sql).await? {
        let wrong = || Error::Unexpected(format!("the row {row:?}"));
        let &[index, count, sum, fees, moved, turnover] = &row[..] else { return Err(wrong()) };
        let bucket = transfers.buckets.get_mut(index as usize).ok_or_else(wrong)?;
        *bucket = *bucket + Bucket { count, sum };
        transfers.fees += fees;
        transfers.moved += moved;
        transfers.turnover += turnover;
    }
    Ok(transfers)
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
    let transfers = read_transfers(connection).await?;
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
