//! Locking a list of primary keys before reading them: `WHERE id IN (...) FOR UPDATE`, or the like UPDATE.
//!
//! The usual way takes three round trips: a snapshot, the rows, their locks. But a lock brings its row.
//! If every key can be locked at once, present or not, none of them can change any more. That moment
//! lies within the statement, and serves READ COMMITTED as its snapshot. A statement with no other
//! condition may wait for each row in turn, as it would in PostgreSQL. Any other gives the locks back if
//! a key is busy, since only the row can tell whether to wait for it.
//!
//! The keys may also come from a join, as in `UPDATE ... FROM (VALUES ...)`. If the statement has other parts,
//! they may take a snapshot later. Only a row that stays locked is sure to fit that, so then all must be there, and match.

use tidepool_base::Shortcut;
use tidepool_txn::{LockMode, RowKey};
use tidepool_types::{Comparison, Result};

use super::keys::{LongList, whole_keys};
use super::run::Run;
use crate::Host;
use crate::expr::Expr;
use crate::node::{KeyTerm, Kind, Lock, Node, Scan};

pub const MAX_LISTED_KEYS: usize = 256;
/// A failure wastes as many round trips as a success saves. This many runs pass before it is forgotten.
const RUNS_PER_FAILURE: u8 = 3;

/// A lock whose input is a join, which is to call [`lock_joined`].
pub struct Listing<'p> {
    lock: &'p Lock,
    /// `None` until it has.
    locked: Option<Vec<RowKey>>,
}

/// Returns the keys that it has newly locked. Those that turn out not to match must be unlocked.
pub async fn lock_listed<'p>(
    node: &'p Node,
    lock: &'p Lock,
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<Vec<RowKey>> {
    let is_doubted = lock.listed.as_ref().is_none_or(|doubt| doubt.fade() > 2 * RUNS_PER_FAILURE);
    let may_wait = lock.is_alone || !run.program.needs_snapshot_to_wait;
    if is_doubted
        || !Shortcut::BlindLocks.is_on()
        || !may_wait
        || run.shares_view
        || run.program.calls_functions
        || !run.view().is_private()
    {
        return Ok(Vec::new());
    }
    let Kind::Scan(scan) = &node.inputs[0].kind else {
        run.listings.extend((!run.is_read_in_part).then_some(Listing { lock, locked: None }));
        return Ok(Vec::new());
    };
    if LongList::of(scan, run, host).await?.is_some() {
        return Ok(Vec::new());
    }
    let (tree, keys) = (scan.of.table.tree, whole_keys(scan, run, host).await?);
    if run.is_read_in_part && keys.len() > run.first_fetch_rows {
        return Ok(Vec::new());
    }
    let keys: Vec<_> = keys.into_iter().map(|key| RowKey { tree, key }).collect();
    let is_in_order = !scan.access.reverse && keys.is_sorted();
    lock_keys(lock, scan, &keys, is_in_order, run).await
}

/// For a join that is about to read its first `keys`. `None` if more may follow.
pub async fn lock_joined(
    scan: &Scan,
    keys: Option<&[RowKey]>,
    has_conditions: bool,
    run: &mut Run<'_>,
) -> Result<()> {
    let is_due =
        |it: &Listing<'_>| it.locked.is_none() && it.lock.targets[0].of.first == scan.of.first;
    if let Some(at) = run.listings.iter().position(is_due) {
        // What else it has read at no snapshot might not fit one that is taken after a wait.
        let may_wait = !has_conditions && !run.program.needs_snapshot_to_wait;
        let locking =
            lock_keys(run.listings[at].lock, scan, keys.unwrap_or_default(), may_wait, run);
        run.listings[at].locked = Some(locking.await?);
    }
    Ok(())
}

/// What [`lock_joined`] has newly locked.
pub fn take_joined(lock: &Lock, run: &mut Run<'_>) -> Vec<RowKey> {
    let own = run.listings.extract_if(.., |it| std::ptr::eq(it.lock, lock));
    own.filter_map(|it| it.locked).flatten().collect()
}

/// `is_in_order` says that the statement would lock just these rows in just this order, if the scan has no other condition.
async fn lock_keys(
    lock: &Lock,
    scan: &Scan,
    keys: &[RowKey],
    is_in_order: bool,
    run: &Run<'_>,
) -> Result<Vec<RowKey>> {
    let (mode, transaction) = (lock.targets[0].mode, run.view().transaction());
    // They must all come in one batch, after which those that do not match are known.
    if mode == LockMode::KeyShare
        || keys.len() >= MAX_LISTED_KEYS
        || !Shortcut::BlindLocks.is_on()
        || !run.view().is_private()
    {
        return Ok(Vec::new());
    }
    run.mind_later_parts().await?;
    run.view().approach(keys).await?;
    let is_held = |row: &RowKey| transaction.lock_held(row) >= Some(mode);
    let rows: Vec<_> = keys.iter().filter(|row| !is_held(row)).cloned().collect();
    let names_key = |condition: &Expr| {
        scan.of.table.key_columns().iter().zip(&scan.access.equal).any(|(&column, term)| {
            let column = Expr::Slot(scan.of.column(column));
            matches!(term, KeyTerm::Value(value)
                if condition.comparisons().any(|it| it == (&column, Comparison::Equal, value)))
        })
    };
    let is_by_keys_alone =
        scan.filter.iter().all(names_key) && scan.access.choices.is_empty() && is_in_order;
    let is_odd = |row: &RowKey| {
        transaction.has_touched_key(row) || row.key.len() > tidepool_base::Key::MAX_BYTES
    };
    if is_by_keys_alone
        && rows.iter().all(|row| row.key.len() <= tidepool_base::Key::MAX_BYTES)
        && transaction.lock_incumbents(&rows, mode).await?
    {
        return Ok(rows);
    } else if !(lock.is_alone || is_by_keys_alone) || rows.iter().any(is_odd) {
        return Ok(Vec::new());
    }
    transaction.lock_free(&rows, mode).await?;
    if rows.iter().all(|row| is_held(row) && (lock.is_alone || !transaction.has_found_free(row))) {
        return Ok(rows);
    }
    lock.listed.iter().for_each(|doubt| doubt.add(RUNS_PER_FAILURE));
    transaction.unlock_all_unused(&rows).await?;
    Ok(Vec::new())
}
