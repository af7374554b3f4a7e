//! Locking the one row that a unique key names, with no snapshot.
//!
//! By the primary key that is one round trip, unless another transaction holds the row and the
//! statement has conditions that the row's owner can't check. Another unique key is looked up first.
//! A snapshot is needed only if that other transaction inserts or deletes the row.

use tidepool_base::{Key, Row, Shortcut};
use tidepool_catalog::usage::Path;
use tidepool_catalog::{Index, Table};
use tidepool_txn::{Isolation, LockMode, Locked, RowKey, Transaction, View, WaitPolicy};
use tidepool_types::{Context, KeyOrder, Result, Value};

use super::lock::{LockRows, keep_to_snapshot, load, needed_columns};
use super::operator::{Cursor, Operator};
use super::run::Run;
use super::wait::{Errand, Halt, Step};
use crate::Host;
use crate::evaluate::Inputs;
use crate::node::{Lock, Node, OnlyRow};

pub(super) fn may_lock_blindly(row: &OnlyRow, view: &View) -> bool {
    let is_read_committed = view.transaction().isolation() == Isolation::ReadCommitted;
    Shortcut::BlindLocks.is_on() && (is_read_committed || row.index.is_none() && row.is_alone)
}

/// Above READ COMMITTED a lock fails if the row has changed, which must not matter to a statement that doesn't
/// match that row. So this keeps the lock only if it has not, and says whether.
async fn lock_if_unchanged(at: &RowKey, mode: LockMode, view: &View) -> Result<bool> {
    let transaction = view.transaction();
    if transaction.has_touched_key(at) || transaction.has_spilled() {
        return Ok(false);
    }
    transaction.fix_snapshot().await?;
    transaction.lock_free(std::slice::from_ref(at), mode).await?;
    if transaction.lock_held(at).is_some() && view.newer_version(at).is_none() {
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
        None if transaction.assume_no_entry(&at) => Location::Nowhere,
        None => Location::Unknown,
    })
}

/// The key that names the row, in the table or in the index.
pub(super) fn named_key(
    table: &Table,
    row: &OnlyRow,
    inputs: &Inputs<'_>,
) -> Result<Option<RowKey>> {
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

pub(super) fn row_of(table: &Table, at: &RowKey, entry: &[u8]) -> Result<RowKey> {
    Ok(RowKey { tree: table.tree, key: Index::table_key_of(&at.key, entry)?.into() })
}

/// The statement that wants a row, if that meets its conditions.
pub(super) trait Candidate {
    fn view(&self) -> &View;

    fn arguments(&self) -> (&[Value], &Context);

    fn calls_functions(&self) -> bool;

    /// Also keeps the row's values.
    async fn matches(&mut self, at: &RowKey, row: &Row) -> Result<bool>;
}

/// What has come of a lock without a snapshot.
pub(super) enum Finding {
    /// It counts, and so stays locked.
    Row(Row),
    Nothing,
    NeedsSnapshot,
}

pub(super) async fn lock_if_matching(
    lock: &Lock,
    row: &OnlyRow,
    at: &RowKey,
    candidate: &mut impl Candidate,
) -> Result<Finding> {
    if let Some((seen, increment)) = candidate.view().transaction().take_sighting(at) {
        let Some(seen) = seen else { return Ok(Finding::Nothing) };
        if !Box::pin(candidate.matches(at, &seen)).await? {
            return Ok(Finding::Nothing);
        } else if candidate.view().transaction().assume_failure(at, &seen, increment)? {
            return Ok(Finding::Row(seen));
        }
    }
    let (target, view) = (&lock.targets[0], candidate.view());
    let is_read_committed = view.transaction().isolation() == Isolation::ReadCommitted;
    let may_wait = target.wait == WaitPolicy::Wait && is_read_committed;
    let forecast = lock.forecast.as_ref().filter(|_| may_wait && view.transaction().may_forecast());
    let (parameters, context) = candidate.arguments();
    let forecast = forecast.and_then(|plan| plan.prepare(parameters, context));
    if !row.is_alone
        && view.has_snapshot()
        && !(forecast.is_some() && view.leave_snapshot_for_crowd(at))
    {
        return Ok(Finding::NeedsSnapshot);
    }
    // A forecast's guards tell the owner not to wait for a row that doesn't match.
    let is_sure =
        lock.recheck.len() == row.key.len() + row.one_time_filters.len() || forecast.is_some();
    if !is_sure && !is_read_committed && !Box::pin(lock_if_unchanged(at, target.mode, view)).await?
    {
        return Ok(Finding::NeedsSnapshot);
    }
    let mut locked = match may_wait && is_sure {
        true => view.lock_incumbent(at, target.mode, forecast).await?,
        false => view.lock(at, target.mode, WaitPolicy::Skip).await?,
    };
    if let Some(locked) = locked.as_mut().filter(|_| target.mode == LockMode::KeyShare) {
        Box::pin(keep_to_snapshot(locked, at, &target.of.table, view)).await?;
    }
    let finding = match locked {
        Some(Locked { rewritten: true, .. }) if !row.is_alone => Finding::NeedsSnapshot,
        Some(Locked { row: Some(found), .. }) if candidate.matches(at, &found).await? => {
            Finding::Row(found)
        }
        // PostgreSQL would not have locked a row that doesn't match.
        Some(Locked { lock, .. }) => {
            Box::pin(candidate.view().transaction().end_use(at, lock)).await?;
            Finding::Nothing
        }
        // A function or another part could read other rows, and so give the statement a snapshot.
        None if may_wait && !is_sure && row.is_alone && !candidate.calls_functions() => {
            Box::pin(wait_if_matching(at, target.mode, candidate)).await?
        }
        None => Finding::NeedsSnapshot,
    };
    Path::by_key(&target.of.table, row.index).count(1, matches!(finding, Finding::Row(_)).into());
    Ok(match finding {
        // An index's entry was not locked, so by now the key may be that of another row.
        Finding::Nothing if row.index.is_some() || !row.is_alone => Finding::NeedsSnapshot,
        finding => finding,
    })
}

/// For a key that another transaction holds.
async fn wait_if_matching(
    at: &RowKey,
    mode: LockMode,
    candidate: &mut impl Candidate,
) -> Result<Finding> {
    let seen = match candidate.view().get_alone(at).await? {
        Some(seen) if candidate.matches(at, &seen).await? => seen,
        _ => return Ok(Finding::Nothing),
    };
    Ok(match candidate.view().lock_while_matching(at, mode).await? {
        Some(Locked { row: Some(row), .. })
            if row == seen || candidate.matches(at, &row).await? =>
        {
            Finding::Row(row)
        }
        Some(_) => Finding::Nothing,
        None => Finding::NeedsSnapshot,
    })
}

/// It keeps the row in the slots.
struct InRun<'a, 'p> {
    operator: &'a LockOne<'p>,
    run: &'a mut Run<'p>,
    host: &'a mut dyn Host,
}

impl Candidate for InRun<'_, '_> {
    fn view(&self) -> &View {
        self.run.view()
    }

    fn arguments(&self) -> (&[Value], &Context) {
        (&self.run.parameters, self.host.context())
    }

    fn calls_functions(&self) -> bool {
        self.run.program.calls_functions
    }

    async fn matches(&mut self, at: &RowKey, row: &Row) -> Result<bool> {
        let LockOne { lock, columns, .. } = self.operator;
        let of = &lock.targets[0].of;
        load(of, columns.iter().copied(), row, self.run)?;
        self.run.note_key(of, &at.key);
        self.run.check(self.host, &lock.recheck).await
    }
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
            || run.has_tried_blind_lock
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
        let candidate = &mut InRun { operator: self, run, host };
        Ok(match lock_if_matching(self.lock, row, &at, candidate).await? {
            Finding::Row(_) => Some(true),
            Finding::Nothing => Some(false),
            Finding::NeedsSnapshot => None,
        })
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
}

impl<'p> Operator<'p> for LockOne<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        self.stage = Stage::Due;
        if run.shares_view || !may_lock_blindly(self.row, run.view()) {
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
