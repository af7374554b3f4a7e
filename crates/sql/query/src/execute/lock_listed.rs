//! Locking a list of primary keys before reading them: `WHERE id IN (...) FOR UPDATE`, or the like UPDATE.
//!
//! The usual way takes three round trips: a snapshot, the rows, their locks. But a lock brings its row.
//! If every key can be locked at once, present or not, none of them can change any more. That moment
//! lies within the statement, and serves READ COMMITTED as its snapshot. A statement with no other
//! condition may wait for each row in turn, as it would in PostgreSQL. Any other gives the locks back if
//! a key is busy, since only the row can tell whether to wait for it.

use tidepool_txn::{LockMode, RowKey};
use tidepool_types::{Comparison, Result};

use super::keys::{LongList, whole_keys};
use super::run::Run;
use crate::Host;
use crate::expr::Expr;
use crate::node::{KeyTerm, Kind, Lock, Node};

pub const MAX_LISTED_KEYS: usize = 256;
/// A failure wastes as many round trips as a success saves. This many runs pass before it is forgotten.
const RUNS_PER_FAILURE: u8 = 3;

/// Returns the keys that it has newly locked. Those that turn out not to match must be unlocked.
pub async fn lock_listed<'p>(
    node: &'p Node,
    lock: &'p Lock,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<Vec<RowKey>> {
    let (Some(doubt), Kind::Scan(scan)) = (&lock.listed, &node.inputs[0].kind) else {
        return Ok(Vec::new());
    };
    let is_doubted = doubt.fade() > 2 * RUNS_PER_FAILURE;
    if is_doubted || run.shares_view || run.program.calls_functions || !run.view().is_private() {
        return Ok(Vec::new());
    }
    if LongList::of(scan, run, host).await?.is_some() {
        return Ok(Vec::new());
    }
    let (tree, mode) = (scan.of.table.tree, lock.targets[0].mode);
    let keys = whole_keys(scan, run, host).await?;
    // They must all come in one batch, after which those that do not match are known.
    if mode == LockMode::KeyShare || keys.len() >= MAX_LISTED_KEYS {
        return Ok(Vec::new());
    }
    let keys: Vec<_> = keys.into_iter().map(|key| RowKey { tree, key }).collect();
    run.view().approach(&keys).await?;
    let transaction = host.transaction();
    let is_held = |row: &RowKey| transaction.lock_held(row) >= Some(mode);
    let rows: Vec<_> = keys.into_iter().filter(|row| !is_held(row)).collect();
    let names_key = |condition: &Expr| {
        scan.of.table.key_columns().iter().zip(&scan.access.equal).any(|(&column, term)| {
            let column = Expr::Slot(scan.of.column(column));
            matches!(term, KeyTerm::Value(value)
                if condition.comparisons().any(|it| it == (&column, Comparison::Equal, value)))
        })
    };
    let is_by_keys_alone = scan.filter.iter().all(names_key)
        && scan.access.choices.is_empty()
        && !scan.access.reverse
        && rows.is_sorted();
    let is_odd = |row: &RowKey| {
        transaction.has_touched_key(row) || row.key.len() > tidepool_base::Key::MAX_BYTES
    };
    if is_by_keys_alone
        && rows.iter().all(|row| row.key.len() <= tidepool_base::Key::MAX_BYTES)
        && transaction.lock_incumbents(&rows, mode).await?
    {
        return Ok(rows);
    } else if rows.iter().any(is_odd) {
        return Ok(Vec::new());
    }
    transaction.lock_free(&rows, mode).await?;
    if rows.iter().all(is_held) {
        return Ok(rows);
    }
    doubt.add(RUNS_PER_FAILURE);
    transaction.unlock_all_unused(&rows).await?;
    Ok(Vec::new())
}
