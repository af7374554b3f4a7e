//! Row locks: for FOR UPDATE and its kin, and under every UPDATE and DELETE.
//!
//! Under READ COMMITTED a lock may find that the row has changed since the snapshot. The newest
//! version then takes the old one's place in the slots, beside the same rows of the other tables,
//! and must pass the statement's conditions again. It must be the same row, though: see
//! [`Departure`].

use tidepool_base::{Key, TreeId};
use tidepool_catalog::{Departure, Index, Table, Upkeep};
use tidepool_txn::{EngineError, Isolation, LockMode, Locked, RowKey, View, WaitPolicy};
use tidepool_types::{Result, SqlError, Value, sql_error};

use super::delegating::Fed;
use super::lock_listed::{MAX_LISTED_KEYS, lock_listed, take_joined};
use super::operator::{Cursor, Operator};
use super::rows::{Rows, recycle, weigh};
use super::run::Run;
use super::scan::decode;
use super::unique_keys::{add_update, changes_keys};
use super::wait::{Errand, Halt, Step};
use crate::Host;
use crate::expr::{Expr, Slot, Slots};
use crate::node::{Kind, Lock, LockTarget, Node, TableSlots};
use crate::redo::Redo;
use crate::write::Turns;

const MAX_BATCH_ROWS: usize = MAX_LISTED_KEYS;
/// A statement that has filled a batch may have many rows to go, and would spend most of its time waiting.
const MAX_LATER_BATCH_ROWS: usize = 1024;
const ROWS_BEFORE_RUNS: usize = 4;
/// After a look at the next rows' keys that served few, so many go the usual way.
const ROWS_AFTER_SETBACK: usize = 16;
const MISSES_BEFORE_PEEKING: usize = 2;

pub struct LockRows<'p> {
    node: &'p Node,
    stage: Stage,
    is_unstarted: bool,
    /// For each target, the columns to load, and the keys of the saved rows.
    columns: Vec<Vec<usize>>,
    keys: Vec<Vec<RowKey>>,
    /// What it has locked ahead of reading.
    listed: Vec<RowKey>,
    lock: &'p Lock,
    input: Cursor<'p>,
    carried: &'p [Slot],
    /// Input rows that have been read ahead, and the next of them to lock.
    saved: Rows,
    position: usize,
    /// All that this operator or a write above it overwrites, as the input last left it.
    overwritten: Vec<Slot>,
    newest: Vec<Value>,
    /// Whether every row is sure to be asked for, so that many may be locked at once.
    is_batched: bool,
    batch_rows: usize,
    /// How many more rows a LIMIT will ask for.
    rows_wanted: usize,
    /// For each target and saved row of a batch, what [`Departure::rule_out`] has said.
    ruled_out: Vec<Vec<[bool; 2]>>,
    /// The saved row at which it next locks the keys that an UPDATE changes, and for how many rows at most.
    next_keys: (usize, usize),
    /// Under SKIP LOCKED, which of the saved rows are worth trying. All, if this is empty.
    free: Vec<bool>,
    misses: usize,
    found: usize,
    may_peek: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It may lock its keys before it reads them.
    Listing,
    Gathering,
    /// The saved rows are yet to be locked together.
    Gathered,
    Locking,
    /// A row that counts is in the slots.
    Found,
}

impl<'p> LockRows<'p> {
    pub fn new(node: &'p Node, run: &Run<'p>) -> Self {
        let Kind::Lock(lock) = &node.kind else { unreachable!("it is a lock") };
        let carried = &node.inputs[0].carried;
        let targets = lock.targets.iter().flat_map(|target| target.of.all());
        let derived = lock.redo.iter().flat_map(Redo::filled);
        LockRows {
            node,
            stage: Stage::Gathering,
            is_unstarted: true,
            columns: lock
                .targets
                .iter()
                .map(|target| needed_columns(node, lock, &target.of))
                .collect(),
            keys: vec![Vec::new(); lock.targets.len()],
            listed: Vec::new(),
            is_batched: false,
            lock,
            input: Cursor::below(node),
            carried,
            saved: Rows::new(carried.len(), run.reservation()),
            position: 0,
            overwritten: targets.chain(carried.iter().chain(derived).copied()).collect(),
            newest: Vec::new(),
            batch_rows: 1,
            rows_wanted: usize::MAX,
            ruled_out: Vec::new(),
            next_keys: (usize::MAX, 0),
            free: Vec::new(),
            misses: 0,
            found: 0,
            may_peek: false,
        }
    }

    /// For the lock below `write`, when their rows come in pieces.
    pub fn fed(write: &'p Node, run: &Run<'p>) -> Self {
        LockRows { input: Fed::below(write), ..LockRows::new(&write.inputs[0], run) }
    }

    fn peeks(&self) -> bool {
        self.may_peek && self.misses >= MISSES_BEFORE_PEEKING
    }

    fn locks_in_partition(&self, tree: TreeId) -> bool {
        let is_it = |table: &Table| table.tree == tree && table.partition.is_some();
        self.lock.targets.iter().any(|LockTarget { of, .. }| {
            let mut leaves = of.partitions.iter().flat_map(|all| all.leaves.values());
            is_it(&of.table) || leaves.any(|leaf| is_it(&leaf.table))
        })
    }

    fn has_awaited_in_partition(&self, run: &Run<'_>) -> bool {
        run.view().has_awaited_in_any(|tree| self.locks_in_partition(tree))
    }

    fn begin_batch(&mut self, run: &mut Run<'p>) {
        if self.may_peek {
            self.batch_rows =
                if self.peeks() { (self.batch_rows * 4).min(MAX_BATCH_ROWS) } else { 1 };
        }
        run.write(&self.overwritten, &self.newest);
        self.saved.clear();
        self.keys.iter_mut().for_each(Vec::clear);
        self.ruled_out.clear();
        self.free.clear();
        (self.position, self.stage) = (0, Stage::Gathering);
    }

    fn gather(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step<()> {
        while self.input.next(run, host)? {
            self.saved.push(run.read(self.carried))?;
            for (target, keys) in self.lock.targets.iter().zip(&mut self.keys) {
                keys.push(current_key(&target.of, run)?);
            }
            // Whatever it has locked ahead of reading must be in the first batch, or it would be given back.
            let may_stop = self.lock.listed.is_none() || run.view().has_snapshot();
            if self.saved.len() >= self.batch_rows.min(self.rows_wanted)
                || self.saved.is_crowded() && may_stop
            {
                break;
            }
        }
        self.newest.clear();
        self.newest.extend(run.read(&self.overwritten));
        self.stage = Stage::Gathered;
        Ok(())
    }

    /// Locks saved rows until one counts, or none is left.
    pub async fn lock(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        if self.stage == Stage::Listing {
            self.listed = Box::pin(lock_listed(self.node, self.lock, run, host)).await?;
            if !self.listed.is_empty() {
                (self.is_batched, self.batch_rows) = (true, MAX_BATCH_ROWS);
            }
            self.stage = Stage::Gathering;
            return Ok(());
        } else if std::mem::replace(&mut self.stage, Stage::Locking) == Stage::Gathered {
            Box::pin(self.lock_batch(run, host)).await?;
            let may_change_keys = self.is_batched && self.lock.is_for_writing;
            self.next_keys = (if may_change_keys { 0 } else { usize::MAX }, usize::MAX);
        }
        while self.position < self.saved.len() {
            if self.position == self.next_keys.0
                && self.saved.len() - self.position >= ROWS_BEFORE_RUNS
            {
                Box::pin(self.lock_changing_keys(run, host)).await?;
            }
            if self.peeks() && self.free.is_empty() {
                Box::pin(self.peek(run)).await?;
            }
            run.write(self.carried, self.saved.row(self.position));
            self.position += 1;
            if self.free.get(self.position - 1) == Some(&false) {
                continue;
            }
            self.free.clear();
            if self.lock_current(run, host).await? {
                (self.misses, self.stage) = (0, Stage::Found);
                self.rows_wanted = self.rows_wanted.saturating_sub(1);
                // The first few may be hot, and only a lock that is taken by itself can join a chain.
                self.found += 1;
                if self.found == ROWS_BEFORE_RUNS && self.lock.may_take_runs && !run.is_read_in_part
                {
                    (self.is_batched, self.batch_rows) =
                        (true, self.batch_rows.max(MAX_BATCH_ROWS));
                }
                break;
            }
            self.misses += 1;
        }
        Ok(())
    }

    async fn lock_batch(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        if self.has_awaited_in_partition(run) {
            run.view().expect_awaited_at_home(|tree| self.locks_in_partition(tree)).await?;
        }
        let (keys, mut listed) = (&self.keys, std::mem::take(&mut self.listed));
        // The head of a queue is taken without a wait, and only by a statement with no snapshot yet.
        let may_wait = |target: &LockTarget| target.wait == WaitPolicy::Wait;
        if self.saved.len() > 0 && self.lock.targets.iter().any(may_wait) {
            run.prepare_to_wait().await?;
        }
        listed.retain(|row| !keys[0].contains(row));
        host.transaction().unlock_all_unused(&listed).await?;
        if self.saved.len() > 1 && self.is_batched {
            let transaction = host.transaction().clone();
            self.batch_rows = MAX_LATER_BATCH_ROWS.min(transaction.rows_between_spills().max(2));
            for (target, keys) in self.lock.targets.iter().zip(keys) {
                run.view().clear_doubts(keys).await?;
                transaction.lock_ahead(keys, target.mode).await?;
                // It keeps fewer if the rows are wide.
                let kept = keys.iter().take_while(|at| transaction.lock_held(at).is_some()).count();
                let fit = if kept < keys.len() { kept } else { 4 * kept };
                self.batch_rows = self.batch_rows.min(fit.max(2));
                self.ruled_out.push(Departure::rule_out(run.view(), keys).await?);
                if self.lock.is_for_writing && target.mode == LockMode::Delete {
                    let mut going = Vec::with_capacity(kept);
                    for (position, at) in keys[..kept].iter().enumerate() {
                        // The conditions may spare a row that has changed.
                        if run.view().newer_version(at).is_none()
                            || self.foresee(position, run, host).await? == Some(true)
                        {
                            going.push(at);
                        }
                    }
                    lock_unique_entries(&target.of, &going, run.view()).await?;
                }
            }
        }
        Ok(())
    }

    /// For the UPDATE above, if that changes unique keys.
    async fn lock_changing_keys(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        let mut write = None;
        run.program.for_each(&mut |node| match &node.kind {
            Kind::Modify(modify) if std::ptr::eq(&node.inputs[0], self.node) => {
                write = Some(&**modify)
            }
            _ => {}
        });
        let Some(modify) = write.filter(|it| changes_keys(it, run)) else { return Ok(()) };
        let mut turns = Turns::default();
        for position in (self.position..self.saved.len()).take(self.next_keys.1) {
            turns.push(Vec::new());
            let is_known = match self.foresee(position, run, host).await? {
                Some(true) => {
                    add_update(&mut turns, modify, &self.keys[0][position], run, host).await
                }
                other => other.is_some(),
            };
            if !is_known {
                turns.pop();
                break;
            }
        }
        let served = turns.lock(host.transaction()).await?;
        let passed = if served < ROWS_BEFORE_RUNS { ROWS_AFTER_SETBACK } else { served + 1 };
        self.next_keys = (self.position + passed, 4 * served + ROWS_AFTER_SETBACK);
        Ok(())
    }

    /// What [`Self::lock_current`] will say of a saved row, if that can be told without a request or an effect.
    /// It leaves the row in the slots.
    async fn foresee(
        &self,
        position: usize,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<Option<bool>> {
        let (of, at) = (&self.lock.targets[0].of, &self.keys[0][position]);
        run.write(self.carried, self.saved.row(position));
        let Some(row) = host.transaction().locked_row(at) else { return Ok(None) };
        if host.transaction().has_written_since(at, run.view().step()) {
            return Ok(None);
        }
        let is_newer = run.view().newer_version(at).is_some();
        if is_newer {
            let mut is_known = host.transaction().isolation() == Isolation::ReadCommitted
                && self.ruled_out[0][position][usize::from(row.is_none())]
                && self.lock.recheck.iter().all(Expr::is_plain);
            Redo::each_expr(&self.lock.redo, &mut |expr| is_known &= expr.is_plain());
            if !is_known {
                return Ok(None);
            }
        }
        let Some(row) = row else { return Ok(is_newer.then_some(false)) };
        load(of, 0..of.table.columns.len(), &row, run)?;
        if !is_newer {
            return Ok(Some(true));
        }
        // An error is left for the row's turn.
        Ok(recheck(&self.lock.recheck, &self.lock.redo, &[of.key()], run, host).await.ok())
    }

    /// A worker that tries one row in each round trip may never catch up with the head of a busy
    /// queue. So after some misses it reads ahead, and asks about all those rows at once.
    async fn peek(&mut self, run: &mut Run<'p>) -> Result<()> {
        let (target, mut keys) = (&self.lock.targets[0], Vec::new());
        for position in self.position..self.saved.len() {
            run.write(self.carried, self.saved.row(position));
            keys.push(current_key(&target.of, run)?);
        }
        self.free = vec![false; self.position];
        self.free.extend(run.view().are_free(keys, target.mode).await?);
        Ok(())
    }

    /// [`Departure::check`] for this target's row, unless that is needless.
    async fn departure(
        &self,
        number: usize,
        at: &RowKey,
        locked: &Locked,
        run: &Run<'p>,
    ) -> Result<Option<Departure>> {
        let table = run.holder(&self.lock.targets[number].of);
        let is_empty = locked.row.is_none();
        // A row that has moved away can't match a condition on its whole key.
        let is_gone =
            is_empty && self.lock.only_row.as_ref().is_some_and(|row| row.index.is_none());
        let is_settled = (self.ruled_out.get(number))
            .is_some_and(|all| all[self.position - 1][usize::from(is_empty)]);
        if !locked.changed || !(is_gone || is_settled) {
            return Departure::check(run.view(), table, at).await;
        } else if is_gone && table.partition.is_some() {
            run.view().expect_no_emigration(at).await?;
        }
        Ok(is_empty.then_some(Departure::Deleted))
    }

    /// Locks the rows whose keys are in the slots. Returns whether they still count.
    async fn lock_current(&self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        // The key of each row that has changed.
        let mut changed = Vec::new();
        run.followed.retain(|it| self.lock.targets.iter().all(|target| target.of.key() != it.0));
        for (number, target) in self.lock.targets.iter().enumerate() {
            let mut at = current_key(&target.of, run)?;
            let locking = run.view().lock_for_client(&at, target.mode, target.wait);
            let Some(mut locked) = locking.await.map_err(|it| lock_error(target, it))? else {
                return Ok(false);
            };
            let departure = match run.view().may_have_left(&at, &locked) {
                true => Box::pin(self.departure(number, &at, &locked, run)).await?,
                false => None,
            };
            match departure {
                Some(Departure::Deleted) => {
                    Box::pin(host.transaction().end_use(&at, locked.lock)).await?;
                    return Ok(false);
                }
                Some(Departure::Moved) => {
                    let following = follow(&target.of, (at, locked), target.mode, target.wait, run);
                    let found = Box::pin(following).await.map_err(|it| lock_error(target, it))?;
                    let Some(found) = found else { return Ok(false) };
                    (at, locked) = found;
                }
                None => {}
            }
            if target.mode == LockMode::KeyShare && departure.is_none() {
                Box::pin(keep_to_snapshot(&mut locked, &at, run.holder(&target.of), run.view()))
                    .await?;
            }
            match locked {
                Locked { row: Some(row), changed: is_newer, rewritten: false, .. } => {
                    load(&target.of, self.columns[number].iter().copied(), &row, run)?;
                    changed.extend(is_newer.then_some(target.of.key()));
                }
                // To skip it would lose this statement's change.
                Locked { rewritten: true, .. }
                    if self.lock.is_for_writing && run.is_overtaken(&target.of, &at) =>
                {
                    return Err(tidepool_catalog::already_modified());
                }
                _ => return Ok(false),
            }
        }
        if changed.is_empty() {
            return Ok(true);
        }
        recheck(&self.lock.recheck, &self.lock.redo, &changed, run, host).await
    }
}

impl<'p> Operator<'p> for LockRows<'p> {
    fn held_bytes(&self) -> usize {
        self.input.held_bytes() + weigh(&self.newest)
    }

    fn open(&mut self, run: &mut Run<'p>) {
        run.parts_tied_to_snapshot += 1;
        (self.found, self.rows_wanted) = (0, usize::MAX);
        self.is_batched = self.lock.batched && !run.is_read_in_part;
        (self.batch_rows, self.misses) = (if self.is_batched { MAX_BATCH_ROWS } else { 1 }, 0);
        self.may_peek = matches!(&self.lock.targets[..], [only] if only.wait == WaitPolicy::Skip)
            && run.view().transaction().isolation() == Isolation::ReadCommitted
            && !run.program.calls_functions
            && !self.lock.input_has_effects;
        (self.position, self.stage, self.is_unstarted) = (0, Stage::Locking, true);
        self.input.open(run);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        if self.stage == Stage::Found {
            self.stage = Stage::Locking;
            return Ok(true);
        } else if self.stage == Stage::Locking && self.position == self.saved.len() {
            self.begin_batch(run);
            if self.lock.targets.iter().any(|target| target.wait != WaitPolicy::Wait) {
                host.transaction().refuse_to_wait()?;
            }
            if std::mem::take(&mut self.is_unstarted)
                && (self.is_batched || self.lock.is_alone && run.first_fetch_rows > 1)
                && self.lock.listed.is_some()
            {
                self.stage = Stage::Listing;
            }
        }
        if self.stage == Stage::Gathering {
            self.gather(run, host)?;
            self.listed.extend(take_joined(self.lock, run));
            if self.saved.len() == 0
                && self.listed.is_empty()
                && !self.has_awaited_in_partition(run)
            {
                return Ok(false);
            }
        }
        Err(Halt::Errand)
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::Lock(self)
    }

    fn close(&mut self) -> bool {
        self.input.close();
        self.saved.recycle();
        self.keys.iter_mut().for_each(recycle);
        self.newest.clear();
        self.ruled_out.clear();
        true
    }

    fn give_up_input(&mut self, run: &mut Run<'p>) -> Option<Cursor<'p>> {
        let has_no_row = matches!(self.stage, Stage::Locking) && self.position == self.saved.len();
        has_no_row.then(|| {
            run.write(&self.overwritten, &self.newest);
            std::mem::replace(&mut self.input, Cursor::below(self.node))
        })
    }

    fn expect_rows(&mut self, count: usize) {
        if self.lock.may_take_runs {
            self.rows_wanted = count;
        }
        self.input.expect_rows(count);
    }
}

/// For locked rows that are about to be deleted, so that their entries don't cost a round trip each.
async fn lock_unique_entries(of: &TableSlots, rows: &[&RowKey], view: &View) -> Result<()> {
    let (mut entries, mut values) = (Vec::new(), Vec::new());
    for rows in rows.chunk_by(|one, next| one.tree == next.tree) {
        let leaves = of.partitions.iter().flat_map(|all| all.leaves.values().map(|it| &it.table));
        let mut tables = leaves.chain([&of.table]);
        let Some(table) = tables.find(|it| it.tree == rows[0].tree) else { continue };
        let is_plain = |index: &&Index| {
            index.unique && index.predicate.is_none() && index.upkeep == Upkeep::Full
        };
        let indexes = table.indexes.iter().filter(is_plain);
        let indexes = Vec::from_iter(indexes.filter_map(|it| Some((it, it.plain_columns()?))));
        // A trigger may spare its row.
        if indexes.is_empty() || table.triggers.iter().any(|it| it.before && it.on_delete) {
            continue;
        }
        for at in rows {
            let newest = match view.newer_version(at) {
                Some(newer) => newer.row,
                None => view.get(at).await?,
            };
            let Some(row) = newest else { continue };
            values.clear();
            table.decode_row(&row, &mut values)?;
            for (index, columns) in &indexes {
                let parts =
                    Vec::from_iter(columns.iter().map(|&it| values[usize::from(it)].clone()));
                let entry = index.entry(table, &parts, &at.key)?;
                entries.extend(
                    entry.may_collide.then_some(RowKey { tree: index.tree, key: entry.key }),
                );
            }
        }
    }
    Ok(view.transaction().lock_further_ahead(&entries, LockMode::Delete).await?)
}

/// [`View::follow`], which leaves the new key in the slots.
pub async fn follow(
    of: &TableSlots,
    from: (RowKey, Locked),
    mode: LockMode,
    wait: WaitPolicy,
    run: &mut Run<'_>,
) -> Result<Option<(RowKey, Locked)>, EngineError> {
    let found = run.view().follow(from, mode, wait).await?;
    if let Some((at, _)) = &found {
        run.note_key(of, &at.key);
        let written = run.view().newer_version(at).map(|it| it.changed);
        run.followed.retain(|it| it.0 != of.key());
        run.followed.push((of.key(), written));
    }
    Ok(found)
}

/// Whether conditions still hold of rows that others have changed. A row's key serves as its `ctid`,
/// but as in PostgreSQL a newer version has another: none that the statement can have read.
pub async fn recheck<'p>(
    conditions: &'p [Expr],
    steps: &'p [Redo],
    changed_keys: &[Slot],
    run: &mut Run<'p>,
    host: &mut dyn Host,
) -> Result<bool> {
    let keys: Vec<Value> = run.read(changed_keys).collect();
    for (slot, key) in changed_keys.iter().zip(&keys) {
        let after_all = [&[u8::MAX; Key::MAX_BYTES][..], key.as_bytes()?].concat();
        run.slots[slot.0] = Value::Bytea(after_all[..].into());
    }
    let holds =
        async { Ok(run.check(host, conditions).await? && redo(steps, run, host).await?) }.await;
    run.write(changed_keys, &keys);
    holds
}

/// Returns whether no step has failed.
async fn redo<'p>(steps: &'p [Redo], run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
    for step in steps {
        match step {
            Redo::Keep(slots) if run.read(slots).all(|value| value.is_null()) => return Ok(false),
            Redo::Check(condition) if !run.evaluate(host, condition).await?.is_true() => {
                return Ok(false);
            }
            Redo::Conflict(_) => return Err(EngineError::ConcurrentUpdate.into()),
            Redo::Compute(slot, expr) => run.slots[slot.0] = run.evaluate(host, expr).await?,
            Redo::Outer { steps, slots } if !Box::pin(redo(steps, run, host)).await? => {
                run.clear(slots)
            }
            _ => {}
        }
    }
    Ok(true)
}

/// FOR KEY SHARE holds up no update that leaves the keys alone, so it does not show one either. If it
/// did, it would show a transfer in the rows that it locks later, and not in the earlier ones.
/// What is written under FOR UPDATE it does hold up, and so it shows that.
pub async fn keep_to_snapshot(
    locked: &mut Locked,
    at: &RowKey,
    table: &Table,
    view: &View,
) -> Result<()> {
    // A row is passed over only if the transaction has itself replaced the snapshot's version.
    if locked.rewritten && view.has_snapshot() && view.had_only_plain_updates(at).await? {
        (locked.row, locked.rewritten) = (view.get(at).await?, false);
        return Ok(());
    }
    let Some(newer) = view.newer_version(at) else {
        // The lock may have passed a writer whose commit turns out to be in the snapshot. Only a read waits for that.
        let may_be_older = view.transaction().lock_held(at) == Some(LockMode::KeyShare);
        if may_be_older && view.has_snapshot() && !locked.rewritten {
            locked.row = view.get(at).await?;
        }
        return Ok(());
    };
    let Some(newest) = &newer.row.filter(|_| locked.row.is_some()) else { return Ok(()) };
    let Some(seen) = view.get(at).await? else { return Ok(()) };
    let (mut old, mut new) = (Vec::new(), Vec::new());
    table.decode_row(&seen, &mut old)?;
    table.decode_row(newest, &mut new)?;
    let keys = table.indexes.iter().filter(|index| index.unique && index.predicate.is_none());
    let mut columns = keys.filter_map(Index::plain_columns).flatten().map(usize::from);
    if columns.all(|column| old[column] == new[column]) && !view.was_seized(at).await? {
        (locked.row, locked.changed) = (Some(seen), false);
    } else if view.transaction().fixed_snapshot().is_some() {
        return Err(EngineError::ConcurrentUpdate.into());
    }
    Ok(())
}

pub fn current_key(of: &TableSlots, run: &Run<'_>) -> Result<RowKey> {
    Ok(RowKey { tree: run.holder(of).tree, key: run.slots[of.key().0].as_bytes()?.into() })
}

fn lock_error(target: &LockTarget, error: EngineError) -> SqlError {
    match error {
        EngineError::WouldWait => {
            let name = &target.of.table.name;
            sql_error!(LOCK_NOT_AVAILABLE, "could not obtain lock on row in relation \"{name}\"")
        }
        other => SqlError::from(other),
    }
}

/// The columns of a lock's target that anything reads. WHERE CURRENT OF reads those of the key.
pub fn needed_columns(node: &Node, lock: &Lock, of: &TableSlots) -> Vec<usize> {
    let mut columns = Vec::from_iter(0..of.table.columns.len());
    if !lock.is_for_writing {
        let mut read = Slots::from_iter(node.carried.iter().copied());
        read.extend(of.table.key_columns().iter().map(|&column| of.column(column)));
        node.kind.add_read_to(&mut read);
        columns.retain(|&column| read.contains(&of.column(column)));
    }
    columns
}

/// Puts these columns of a stored row in the table's slots.
pub fn load(
    of: &TableSlots,
    columns: impl Iterator<Item = usize>,
    row: &[u8],
    run: &mut Run<'_>,
) -> Result<()> {
    let stored = &run.holder(of).columns;
    decode(columns.map_while(|at| Some((at, stored.get(at)?))), row, &mut run.slots[of.columns()])
}
