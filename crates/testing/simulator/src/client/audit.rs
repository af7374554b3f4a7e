//! Reads everything that a quiet cluster holds, so that the checkers see all of it.

use std::collections::BTreeSet;

use tidepool_base::{KeyRange, TreeId};
use tidepool_txn::{LockMode, Request, RowKey, TableLock, TableLockMode, WaitPolicy};

use super::Client;
use super::jobs::TABLE_LOCK_COUNT;
use super::schema::{ACCOUNTS, ITEMS, TREES};
use crate::time::millis;

/// Scans every tree, then locks every account and item and closes every table lock, which it could not
/// if a lock had been left behind. Tries until it succeeds.
pub async fn audit(mut client: Client) {
    let trees: BTreeSet<TreeId> = client.world.with(|world| {
        let records = world
            .history
            .logs
            .values()
            .flat_map(|log| &log.entries)
            .flat_map(|entry| &entry.records);
        let written = records.flat_map(|record| &record.writes).map(|(row, _)| row.tree);
        written
            .chain(TREES)
            .filter(|tree| !world.history.dropped_trees.contains_key(tree))
            .collect()
    });
    let workload = &client.workload;
    let keys = |tree, count| (0..count).map(move |number| workload.key(tree, &[number]));
    let rows: Vec<RowKey> =
        keys(ACCOUNTS, workload.accounts).chain(keys(ITEMS, workload.items)).collect();
    loop {
        let finished = client.transact(async |transaction| {
            transaction.patient = true;
            let snapshot = transaction.snapshot().await?;
            for &tree in &trees {
                let scan = transaction.any_scan(tree, KeyRange::default(), snapshot);
                let scan = tidepool_txn::Scan { wanted_rows: 10_000, ..scan };
                transaction.scan(scan, usize::MAX).await?;
            }
            transaction.release(snapshot);
            for id in 0..TABLE_LOCK_COUNT {
                let table_lock = TableLock { space: 0, id };
                transaction
                    .ask(Request::TableLock {
                        table_lock,
                        mode: TableLockMode::Exclusive,
                        wait: true,
                    })
                    .await?;
            }
            let (rows, mode, wait) = (rows.clone(), LockMode::Update, WaitPolicy::Wait);
            transaction.ask(Request::Lock { rows, mode, wait }).await.map(drop)
        });
        if finished.await {
            return;
        }
        client.world.sleep(millis(50)).await;
    }
}
