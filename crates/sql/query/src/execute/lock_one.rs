//! Locking the one row that a unique key names, with no snapshot.
//!
//! By the primary key that is one round trip, unless another transaction holds the row and the
//! statement has conditions that the row's owner can't check. Another unique key is looked up first.
//! A snapshot is needed only if that other transaction inserts or deletes the row.

use tidepool_base::{Key, Row, Shortcut};
use tidepool_catalog::{Index, Table};
use tidepool_txn::{Isolation, LockMode, Locked, RowKey, Transaction, WaitPolicy};
use tidepool_types::{KeyOrder, Result, Value};

use super::lock::{LockRows, keep_to_snapshot, load, needed_columns};
use super::operator::{Cursor, Operator};
use super::run::Run;
use super::wait::{Errand, Halt, Step};
use crate::Host;
use crate::evaluate::Inputs;
use crate::node::{Lock, Node, OnlyRow};

fn may_skip_reading(row: &OnlyRow, run: &Run<'_>) -> bool {
    let is_read_committed = run.view().transaction().isolation() == Isolation::ReadCommitted;
    Shortcut::BlindLocks.is_on()
        && !run.shares_view
        && (is_read_committed || row.index.is_none() && row.is_alone)
}

/// Above READ COMMITTED a lock fails if the row has changed, which must not matter to a statement that doesn't
/// match that row. So this keeps the lock only if it has not, and says whether.
async fn lock_if_unchanged(at: &RowKey, mode: LockMode, run: &Run<'_>) -> Result<bool> {
    let transaction = run.view().transaction();
    if transaction.has_touched_key(at) || transaction.has_spilled() {
        return Ok(false);
    }
    transaction.fix_snapshot().await?;
    transaction.lock_free(std::slice::from_ref(at), mode).await?;
    if transaction.lock_held(at).is_some() && run.view().newer_version(at).is_none() {
        return Ok(true);
    }
    transaction.unlock_all_unused(std::slice::from_ref(at)).await?;
    Ok(false)
}

pub enum Location {
    /// If the row is there, and still has the key that named it.
    At(RowKey),
    Nowhere,
    /// Only a snapshot can tell.
    Unknown,
}

/// An index's entry is read and not locked, so that its page can be copied to every node.
pub async fn locate(
    table: &Table,
    row: &OnlyRow,
    inputs: &Inputs<'_>,
    transaction: &Transaction,
) -> Result<Location> {
    let Some(at) = named_key(table, row, inputs)? else { return Ok(Location::Nowhere) };
    if row.index.is_none() {
        return Ok(Location::At(at));
    }
    Ok(match Box::pin(transaction.glance(&at)).await? {
        Some(entry) => Location::At(row_of(table, &at, &entry)?),
        None => Location::Unknown,
    })
}

/// The key that names the row, in the table or in the index.
fn named_key(table: &Table, row: &OnlyRow, inputs: &Inputs<'_>) -> Result<Option<RowKey>> {
    if !inputs.all_hold(&row.preconditions)? {
        return Ok(None);
    }
    let (index, mut key) = (row.index.map(|position| &table.indexes[position]), Key::new());
    for (part, expr) in row.key.iter().enumerate() {
        let order = index.map_or(KeyOrder::ASCENDING, |index| index.parts[part].order());
        match inputs.value(expr)? {
            Value::Null => return Ok(None),
            value => value.write_key(order, &mut key),
        }
    }
    let tree = index.map_or(table.tree, |index| index.tree);
    Ok((key.len() <= Key::MAX_BYTES).then_some(RowKey { tree, key }))
}

fn row_of(table: &Table, at: &RowKey, entry: &[u8]) -> Result<RowKey> {
    Ok(RowKey { tree: table.tree, key: Index::table_key_of(&at.key, entry)?.into() })
}

pub struct LockOne<'p> {
    lock: &'p Lock,
    row: &'p OnlyRow,
    columns: Vec<usize>,
    stage: Stage,
    /// Reads at a snapshot, and then locks.
    ordinary: Cursor<'p>,
}

enum Stage {
    Due,
    /// With whether the row counts, and has yet to be given.
    Tried(bool),
    Ordinary,
}

impl<'p> LockOne<'p> {
    pub fn new(node: &'p Node, lock: &'p Lock, row: &'p OnlyRow) -> Self {
        let columns = needed_columns(node, lock, &lock.targets[0].of);
        let ordinary = Cursor::hidden(node, |node, run| Box::new(LockRows::new(node, run)));
        LockOne { lock, row, columns, stage: Stage::Due, ordinary }
    }

    pub async fn lock(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        match self.lock_without_snapshot(run, host).await? {
            Some(is_found) => self.stage = Stage::Tried(is_found),
            None => {
                Box::pin(self.expect_same_holder(run, host)).await?;
                self.go_the_ordinary_way(run);
            }
        }
        Ok(())
    }

    fn go_the_ordinary_way(&mut self, run: &mut Run<'p>) {
        self.ordinary.open(run);
        self.stage = Stage::Ordinary;
    }

    /// Whether the row counts. `None` if that takes a snapshot.
    async fn lock_without_snapshot(
        &self,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<Option<bool>> {
        let (target, row, transaction) = (&self.lock.targets[0], self.row, host.transaction());
        if target.wait != WaitPolicy::Wait {
            transaction.refuse_to_wait()?;
        }
        if !row.is_alone && (run.parts_tied_to_snapshot > 0 || run.program.needs_snapshot_to_wait)
            || transaction.has_awaited_in(target.of.table.tree)
        {
            return Ok(None);
        }
        if !row.one_time_filters.is_empty() {
            if !Box::pin(run.check(host, &row.one_time_filters)).await? {
                return Ok(Some(false));
            } else if run.parts_tied_to_snapshot > 0 {
                return Ok(None);
            }
        }

        run.locks_to_come = run.locks_to_come.saturating_sub(1);
        run.mind_later_parts().await?;
        let transaction = host.transaction();
        let at = match locate(&target.of.table, row, &run.inputs(host), transaction).await? {
            Location::At(at) => at,
            Location::Nowhere => return Ok(Some(false)),
            Location::Unknown => return Ok(None),
        };
        let may_wait =
            target.wait == WaitPolicy::Wait && transaction.isolation() == Isolation::ReadCommitted;
        let forecast =
            self.lock.forecast.as_ref().filter(|_| may_wait && transaction.may_forecast());
        let forecast = forecast.and_then(|plan| plan.prepare(&run.parameters, host.context()));
        if !row.is_alone
            && run.view().has_snapshot()
            && !(forecast.is_some() && run.view().leave_snapshot_for_crowd(&at))
        {
            return Ok(None);
        }
        // A forecast's guards tell the owner not to wait for a row that doesn't match.
        let is_sure = self.lock.recheck.len() == row.key.len() + row.one_time_filters.len()
            || forecast.is_some();
        if !is_sure
            && transaction.isolation() != Isolation::ReadCommitted
            && !Box::pin(lock_if_unchanged(&at, target.mode, run)).await?
        {
            return Ok(None);
        }
        let mut locked = match may_wait && is_sure {
            true => run.view().lock_incumbent(&at, target.mode, forecast).await?,
            false => run.view().lock(&at, target.mode, WaitPolicy::Skip).await?,
        };
        if let Some(locked) = locked.as_mut().filter(|_| target.mode == LockMode::KeyShare) {
            Box::pin(keep_to_snapshot(locked, &at, &target.of.table, run.view())).await?;
        }
        let found = match locked {
            Some(Locked { rewritten: true, .. }) if !row.is_alone => None,
            Some(locked) if self.matches(&at, locked.row.as_ref(), run, host).await? => Some(true),
            // PostgreSQL would not have locked a row that doesn't match.
            Some(Locked { lock, .. }) => {
                Box::pin(host.transaction().end_use(&at, lock)).await.map(|()| Some(false))?
            }
            None if may_wait && !is_sure => Box::pin(self.wait_if_matching(&at, run, host)).await?,
            None => None,
        };
        // An index's entry was not locked, so by now the key may be that of another row.
        Ok(found.filter(|&is_found| is_found || row.index.is_none() && row.is_alone))
    }

    /// Comes before the ordinary way. That may follow a wait, during which another row has taken the unique key.
    async fn expect_same_holder(&self, run: &Run<'p>, host: &dyn Host) -> Result<()> {
        let (table, row) = (&self.lock.targets[0].of.table, self.row);
        if row.index.is_some()
            && host.transaction().has_awaited_in(table.tree)
            && let Some(at) = named_key(table, row, &run.inputs(host))?
            && let Some(entry) = run.view().get(&at).await?
        {
            run.view().expect_same_entry(&at, &row_of(table, &at, &entry)?).await?;
        }
        Ok(())
    }

    /// Also leaves the row in the slots.
    async fn matches(
        &self,
        at: &RowKey,
        row: Option<&Row>,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<bool> {
        let (Some(row), of) = (row, &self.lock.targets[0].of) else { return Ok(false) };
        load(of, self.columns.iter().copied(), row, run)?;
        run.note_key(of, &at.key);
        run.check(host, &self.lock.recheck).await
    }

    /// For a key that another transaction holds.
    async fn wait_if_matching(
        &self,
        at: &RowKey,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<Option<bool>> {
        // A function or another part could read other rows, and so give the statement a snapshot.
        if run.program.calls_functions || !self.row.is_alone {
            return Ok(None);
        }
        let seen = run.view().get_alone(at).await?;
        if !self.matches(at, seen.as_ref(), run, host).await? {
            return Ok(Some(false));
        }
        match run.view().lock_incumbent(at, self.lock.targets[0].mode, None).await? {
            Some(Locked { row, .. }) if row == seen => Ok(Some(true)),
            Some(Locked { row, .. }) => self.matches(at, row.as_ref(), run, host).await.map(Some),
            None => Ok(None),
        }
    }
}

impl<'p> Operator<'p> for LockOne<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.stage = Stage::Due;
        if !may_skip_reading(self.row, run) {
            self.go_the_ordinary_way(run);
        }
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let is_found = match self.stage {
            Stage::Due => return Err(Halt::Errand),
            Stage::Tried(is_found) => is_found,
            Stage::Ordinary => {
                let is_found = self.ordinary.next(run, host)?;
                // Its only row is locked and matches, and so fits any later snapshot.
                run.parts_tied_to_snapshot -= usize::from(is_found);
                is_found
            }
        };
        self.stage = Stage::Tried(false);
        Ok(is_found)
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::LockOne(self)
    }

    fn close(&mut self) -> bool {
        self.ordinary.close();
        true
    }

    fn held_bytes(&self) -> usize {
        self.ordinary.held_bytes()
    }
}
