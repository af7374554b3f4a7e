//! A history of billions of transfers, which would take days to insert.
//!
//! Every transfer follows from its id and a seed (`ledger.rs`), and so does every entry of the index. So the
//! pages of both can be made anywhere and written straight to the stores (`write.rs`), and any part of them can be
//! checked by itself (`verify.rs`).
//!
//! The table `history_plan` has the seed. `history_parts` lists what is left to write, and is there only until the end.

mod ledger;
mod verify;
mod write;

use self::ledger::Plan;
pub(crate) use self::verify::verify;
pub use self::write::{HistoryOptions, write_history};
use crate::Error;
use crate::connection::Connection;

async fn has_table(connection: &mut Connection, name: &str) -> Result<bool, Error> {
    Ok(connection.query_one(&format!("SELECT count(to_regclass('{name}'))")).await? == [1])
}

async fn read_plan(connection: &mut Connection) -> Result<Option<Plan>, Error> {
    if !has_table(connection, "history_plan").await? {
        return Ok(None);
    }
    let row =
        connection.query_one("SELECT accounts, rounds, seed, ended FROM history_plan").await?;
    let [accounts, rounds, seed, ended] = row.map(|number| number as u64);
    Ok(Some(Plan { accounts, rounds, seed, ended }))
}

async fn finished_plan(connection: &mut Connection) -> Result<Option<Plan>, Error> {
    if has_table(connection, "history_parts").await? {
        let advice =
            "the bank's history is unfinished; `tidepool workload history` goes on with it";
        return Err(Error::Unsuitable(advice.into()));
    }
    read_plan(connection).await
}

/// Zero if the bank has no such history.
pub(crate) async fn last_id(connection: &mut Connection) -> Result<i64, Error> {
    Ok(finished_plan(connection).await?.map_or(0, |plan| plan.transfers() as i64))
}
