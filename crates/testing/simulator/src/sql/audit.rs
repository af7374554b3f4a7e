//! Reads every table of a quiet cluster, for the checkers.

use std::collections::BTreeMap;

use super::client::Client;
use super::connection::NULL;

/// Each table, and the columns that the checkers want, in their order.
const TABLES: [(&str, &str); 8] = [
    ("accounts", "id, version, balance, points"),
    ("entries", "account, version, request, amount, balance, serial"),
    ("transfers", "request, id"),
    ("outbox", "request"),
    ("sent", "delivery, request"),
    ("turns", "lock, turn, request"),
    ("parcels", "request, line"),
    ("doctors", "on_call"),
];

/// Tries until it succeeds. It also locks every table and account, which it could not if a lock had
/// been left behind.
pub async fn audit(mut client: Client) {
    client.is_patient = true;
    let read_all = async |client: &mut Client| {
        let mut found = BTreeMap::new();
        client.query("begin").await?;
        client.query("select pg_advisory_xact_lock(1), pg_advisory_xact_lock(2)").await?;
        client.query("select id from accounts for update").await?;
        for (table, columns) in TABLES {
            client.query(format!("lock table {table}")).await?;
            let mut rows = client.query(format!("select {columns} from {table}")).await?;
            rows.sort();
            found.insert(table, rows);
        }
        client.query("commit").await?;
        client.check_cards().await?;
        let stock = client.workload.has_batches.then_some("stock");
        if stock.is_some() {
            client.check_shelves().await?;
        }
        for table in TABLES.map(|(table, _)| table).into_iter().chain(["cards"]).chain(stock) {
            let fault =
                client.value(format!("select length(tidepool_check_table('{table}'))")).await?;
            client.require(fault == NULL, "index", || format!("{table} and its indexes disagree"));
        }
        Ok(found)
    };
    loop {
        if let Some(found) = client.attempt(read_all).await {
            return client.world.with(|world| world.sql.history.audits.push(found));
        }
    }
}
