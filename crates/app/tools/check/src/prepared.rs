//! How long a check waits for tables that prepared transactions hold. Their manager may be kept away until it has ended.

use std::time::Duration;

use tidepool_catalog::ObjectId;
use tidepool_server::Operator;

const POLL: Duration = Duration::from_secs(1);
/// For all tables together.
const MOST_POLLS: u32 = 20;

#[derive(Default)]
pub(crate) struct Patience {
    polls: u32,
}

impl Patience {
    /// Returns only if the table's check waits for a prepared transaction, or behind one who does, and says so. Any other holder ends by itself.
    pub async fn run_out_on(&mut self, operator: &Operator, table: ObjectId) -> String {
        let suspects = format!(
            "WITH RECURSIVE awaited(pid) AS (
                SELECT pid FROM {} UNION SELECT unnest(pg_blocking_pids(pid)) FROM awaited)
             SELECT quote_literal(gid) FROM pg_prepared_xacts WHERE 0 IN (TABLE awaited)
             ORDER BY prepared LIMIT 3",
            sessions_checking(table)
        );
        loop {
            tokio::time::sleep(POLL).await;
            let names = operator.query(suspects.clone()).await.unwrap_or_default();
            self.polls += u32::from(!names.is_empty());
            if !names.is_empty() && self.polls >= MOST_POLLS {
                let names = names.join(", ");
                return format!("a prepared transaction holds it (the oldest: {names})");
            }
        }
    }
}

/// The node's session would go on waiting, and take the place of a client, or of the transaction's manager.
pub(crate) async fn give_up_on(operator: &Operator, table: ObjectId) {
    let sessions = sessions_checking(table);
    let cancel = format!("SELECT pg_cancel_backend(pid)::text FROM {sessions}");
    // The table is named as not checked either way.
    _ = crate::insist(async || operator.query(cancel.clone()).await).await;
}

/// For after FROM.
fn sessions_checking(table: ObjectId) -> String {
    format!(
        "tidepool_activity WHERE query ~ '^SELECT pg_catalog.tidepool_check_table[(]{}:'",
        table.0
    )
}
