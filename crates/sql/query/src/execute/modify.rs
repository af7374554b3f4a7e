//! INSERT, UPDATE, DELETE and MERGE. The rows of an UPDATE or DELETE arrive locked.

use std::collections::BTreeSet;

use tidepool_base::Key;
use tidepool_catalog::Departure;
use tidepool_txn::{
    EngineError, Isolation, LockMode, LockUse, Locked, RowKey, Source, View, WaitPolicy,
};
use tidepool_types::{Result, Value, sql_error};

use super::budget::Reservation;
use super::counter::Counters;
use super::delegating::{Delegating, Fed, Piece, is_fed_whole_rows, may_be_large, source_of};
use super::lock::{LockRows, current_key, follow, load, recheck};
use super::operator::{Cursor, Operator};
use super::rows::{blank, recycle};
use super::run::Run;
use super::unique_keys::Upserts;
use super::wait::{Errand, Halt, Step};
use crate::expr::{Expr, Slot};
use crate::node::TableSlots;
use crate::node::{Action, Conflict, ConflictUpdate, Kind, Merge, Modify, Node};
use crate::plan::IncrementPart;
use crate::write::RowPolicy;
use crate::{Event, Host, TableWriter};

const MAX_BATCH_ROWS: usize = 256;
/// A larger INSERT would lose too much by running again.
pub const MAX_ASSUMED_ROWS: usize = 16;
/// The legs of a transfer may be hot, and only a lock that is taken by itself can join a chain.
const MOST_ROWS_LOCKED_SINGLY: usize = 3;
const MAX_LATER_BATCH_ROWS: usize = 1024;
/// Where one new row's key was taken, the next ones' often are, and locking ahead would be in vain.
const SINGLE_TURNS_AFTER_COLLISION: usize = 16;
const MAX_BATCH_BYTES: usize = 1 << 20;
/// Wrong guesses must stay rare enough for the transaction to go on making its other guesses.
pub const DOUBT_AFTER_CONFLICT: u8 = 32;
/// For DO NOTHING, whose second run can assume the conflict. It stops assuming if over a third of its runs meet one.
const DOUBT_PER_PASSED_ROW: u8 = 3;

impl Conflict {
    pub(super) fn note_conflict(&self, host: &dyn Host) {
        let doubt = &self.doubt.conflicts;
        let most = self.bearable_doubt() + DOUBT_AFTER_CONFLICT;
        match self.update.is_none() && host.transaction().may_guess_twice() {
            true => doubt.add_up_to(DOUBT_PER_PASSED_ROW, most),
            false => doubt.set(most),
        }
    }

    pub(super) fn bearable_doubt(&self) -> u8 {
        if self.update.is_none() { 5 * DOUBT_PER_PASSED_ROW } else { 0 }
    }
}

pub struct Writing<'p> {
    node: &'p Node,
    modify: &'p Modify,
    input: Cursor<'p>,
    writer: TableWriter,
    stage: Stage,
    /// The row that is being made or written.
    row: Vec<Value>,
    /// Rows to insert that have been made ahead, end to end, so that their keys are locked together.
    ahead: Vec<Value>,
    /// The numbers of those that are still to be inserted.
    pending: std::ops::Range<usize>,
    /// Why the row after them could not be made. Their own errors come first.
    failure: Option<tidepool_types::SqlError>,
    /// Those before this one are whole, and have had their keys locked ahead.
    ready_until: usize,
    /// The columns that the others still lack: see [`Modify::draws_in_turn`].
    undrawn: Vec<usize>,
    /// How many more rows are completed one at a time.
    single_turns: usize,
    memory: Reservation,
    /// ON CONFLICT has not come into play lately, as with idempotency keys.
    expects_no_conflict: bool,
    /// It did in the last run, as with running totals.
    expects_conflict: bool,
    /// An upsert has lately found its row, or has not run yet. So it may be an increment.
    expects_row: bool,
    has_announced_rows: bool,
    counters: Counters,
    /// While it has a batch of rows whose conflicts it may look for together.
    upserts: Option<Box<Upserts>>,
    scale: Scale,
    /// How many more rows it writes before it next thinks of workers.
    rows_until_review: usize,
    delegating: Option<Box<Delegating<'p>>>,
    /// A copy of the rows that a MERGE is about to be fed.
    to_merge: Option<Box<Piece>>,
    /// Those of its targets that others have changed, and that are known not to have left their keys.
    stayed: BTreeSet<RowKey>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scale {
    Small,
    Unknown,
    /// It has written a batch of rows, and goes on.
    Large,
    /// Its rows come from a [`Fed`].
    Piece {
        has_whole_rows: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The BEFORE STATEMENT triggers are due.
    Beginning,
    /// It may be an increment, which does without its input.
    Adding,
    /// Its results are in the slots.
    Added,
    Ended,
    Reading,
    Writing,
    /// The row is in the slots.
    Written,
}

/// Tries a new row against one of the statement's policies, if it has that.
struct Guard<'r, 'p> {
    of: &'p TableSlots,
    test: Option<&'p Expr>,
    run: &'r mut Run<'p>,
}

impl RowPolicy for Guard<'_, '_> {
    async fn admit(&mut self, host: &mut dyn Host, row: &mut [Value]) -> Result<()> {
        let Some(test) = self.test else { return Ok(()) };
        self.run.slots[self.of.columns()].swap_with_slice(row);
        let outcome = Box::pin(self.run.evaluate(host, test)).await;
        self.run.slots[self.of.columns()].swap_with_slice(row);

        outcome.map(drop)
    }
}

impl<'p> Writing<'p> {
    pub fn new(node: &'p Node, run: &Run<'p>) -> Self {
        let Kind::Modify(modify) = &node.kind else { unreachable!("it writes") };
        let assigned = modify.action.parts().flat_map(Action::assignments).map(|it| it.0);
        let mut writer = TableWriter::new(modify.layout.clone()).setting(assigned);
        writer.stays_in_partition = matches!(modify.action, Action::Insert { .. });
        let undrawn = match &modify.action {
            Action::Insert { values, .. } if modify.draws_in_turn && modify.may_read_ahead => {
                (0..values.len()).filter(|&column| values[column].has_effects()).collect()
            }
            _ => Vec::new(),
        };
        Writing {
            node,
            modify,
            input: Cursor::below(node),
            writer,
            stage: Stage::Reading,
            row: vec![Value::Null; modify.of.table.columns.len()],
            ahead: Vec::new(),
            pending: 0..0,
            failure: None,
            ready_until: 0,
            undrawn,
            single_turns: 0,
            has_announced_rows: false,
            memory: run.reservation(),
            expects_no_conflict: false,
            expects_conflict: false,
            expects_row: false,
            counters: Counters::default(),
            upserts: None,
            scale: if may_be_large(node) { Scale::Unknown } else { Scale::Small },
            rows_until_review: 0,
            delegating: None,
            to_merge: None,
            stayed: BTreeSet::new(),
        }
    }

    /// Each pass writes the rows of [`Run::piece`].
    pub fn of_pieces(node: &'p Node) -> Cursor<'p> {
        Cursor::hidden(node, |node, run| {
            let input = match std::ptr::eq(source_of(node), &node.inputs[0]) {
                true => Fed::below(node),
                false => Cursor::hidden(node, |node, run| Box::new(LockRows::fed(node, run))),
            };
            let plain = Writing::new(node, run);
            let scale = Scale::Piece { has_whole_rows: is_fed_whole_rows(plain.modify) };
            Box::new(Writing { input, scale, ..plain })
        })
    }

    /// Between two rows: hands the rest over to workers, if it is time and they can do it.
    #[cold]
    fn review(&mut self, run: &mut Run<'p>, host: &dyn Host) {
        if std::mem::replace(&mut self.scale, Scale::Large) == Scale::Unknown
            && !host.parallelism().is_forced
        {
            self.rows_until_review = MAX_BATCH_ROWS;
            return;
        }
        self.rows_until_review = usize::MAX;
        if Delegating::suits(self.node, run, host) {
            let source = match std::ptr::eq(source_of(self.node), &self.node.inputs[0]) {
                true => Some(std::mem::replace(&mut self.input, Cursor::below(self.node))),
                false => self.input.give_up_input(run),
            };
            match source {
                Some(source) => {
                    self.delegating = Some(Box::new(Delegating::new(self.node, source, run)))
                }
                None => self.rows_until_review = 1,
            }
        }
    }

    /// Writes the input's row, or the next that was made ahead.
    pub async fn write(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        if let Some(delegating) = &mut self.delegating {
            return Box::pin(delegating.advance(run, host)).await;
        } else if let Some(part) = self.part(run).filter(|_| self.stage == Stage::Adding) {
            let is_made = Box::pin(run.increment_part(part, host)).await?;
            self.stage = if is_made { Stage::Added } else { Stage::Reading };
            if !is_made {
                self.input.open(run);
            }
            return Ok(());
        }
        let is_written = match &self.modify.action {
            _ if self.stage == Stage::Beginning => {
                Box::pin(self.begin(host)).await.map(|()| false)?
            }
            Action::Insert { values, conflict } => {
                if self.pending.start == self.ready_until {
                    self.ready_until = match self.undrawn.is_empty() {
                        true => self.pending.end,
                        false => Box::pin(self.draw_until_wait(values, run, host)).await?,
                    };
                    self.lock_ahead(run, host).await?;
                }
                if let (Some(upserts), Some(conflict)) = (&mut self.upserts, conflict)
                    && upserts.is_due(self.ready_until - self.pending.start)
                {
                    let rows = self
                        .ahead
                        .chunks(self.row.len())
                        .take(self.ready_until)
                        .skip(self.pending.start);
                    Box::pin(upserts.look_ahead(
                        (self.modify, conflict),
                        &mut self.writer,
                        rows,
                        run,
                        host,
                    ))
                    .await?;
                }
                let made = &mut self.ahead[self.pending.start * self.row.len()..][..self.row.len()];
                self.row.swap_with_slice(made);
                self.pending.start += 1;
                let is_written = self.insert(conflict.as_ref(), run, host).await?;
                let may_draw_next = !self.modify.may_read_ahead
                    || !self.pending.is_empty() && self.pending.start == self.ready_until;
                if self.modify.draws_in_turn
                    && may_draw_next
                    && !host.transaction().has_made_all_draws()
                {
                    // It may only have assumed that the key is free.
                    host.transaction().observe(Source::Rows).await?;
                }
                is_written
            }
            Action::Update(assignments) => self.update(&[], assignments, run, host).await?,
            Action::Delete => self.delete(run, host).await?,
            Action::Merge(merge) => self.merge(merge, run, host).await?,
        };
        self.stage = if is_written { Stage::Written } else { self.stage_after_row() };
        Ok(())
    }

    fn part(&self, run: &Run<'p>) -> Option<&'p IncrementPart> {
        run.program.increment_parts.iter().find(|it| it.target == self.modify.of.first)
    }

    fn stage_after_row(&mut self) -> Stage {
        self.rows_until_review = self.rows_until_review.saturating_sub(1);
        if !self.pending.is_empty() {
            return Stage::Writing;
        }
        self.ahead.clear();
        (self.pending, self.ready_until) = (0..0, 0);
        Stage::Reading
    }

    /// Fires the BEFORE STATEMENT triggers of each thing that the statement may do.
    async fn begin(&mut self, host: &mut dyn Host) -> Result<()> {
        let actions = || self.modify.action.parts();
        if actions().any(|action| matches!(action, Action::Insert { .. })) {
            self.writer.begin(host, Event::Insert).await?;
        }
        if actions().any(|action| !action.assignments().is_empty()) {
            self.writer.begin(host, Event::Update).await?;
        }
        if actions().any(|action| matches!(action, Action::Delete)) {
            self.writer.begin(host, Event::Delete).await?;
        }
        Ok(())
    }

    /// Makes the next rows to insert.
    fn gather(&mut self, values: &'p [Expr], run: &mut Run<'p>, host: &dyn Host) -> Step<()> {
        let most_rows = if matches!(self.scale, Scale::Piece { .. }) {
            MAX_LATER_BATCH_ROWS
        } else {
            MAX_BATCH_ROWS
        };
        while self.input.peek(run, host)? {
            match self.scale {
                Scale::Piece { has_whole_rows: true } => {
                    self.row.swap_with_slice(&mut run.slots[self.modify.of.columns()])
                }
                _ if self.undrawn.is_empty() => run.evaluate_each(host, values, &mut self.row)?,
                _ => {
                    for at in (0..values.len()).filter(|at| !self.undrawn.contains(at)) {
                        run.evaluate_each(host, [&values[at]], &mut self.row[at..])?;
                    }
                }
            }
            self.input.consume();
            self.memory.add_values(&self.row)?;
            self.ahead.extend(self.row.iter_mut().map(std::mem::take));
            self.pending.end += 1;
            let is_full = self.pending.end >= most_rows || self.memory.bytes() >= MAX_BATCH_BYTES;
            if is_full || !self.modify.may_read_ahead {
                break;
            }
        }
        self.memory.release();
        Ok(())
    }

    /// Completes the pending rows up to the first that may have to wait, and that one. Returns where they end.
    async fn draw_until_wait(
        &mut self,
        values: &'p [Expr],
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<usize> {
        let (width, mut end) = (self.row.len(), self.pending.start + 1);
        if self.single_turns > 0 {
            self.single_turns -= 1;
        } else if end < self.pending.end && self.modify.policies.is_empty() {
            run.prepare_to_wait().await?;
            let rows = self.ahead.chunks(width).skip(self.pending.start);
            let free = self.writer.lock_rows_while_free(host, rows, &self.undrawn).await?;
            end = self.pending.end.min(end + free);
            if end < self.pending.end {
                self.single_turns = SINGLE_TURNS_AFTER_COLLISION.saturating_sub(free);
            }
        }
        for row in self.pending.start..end {
            for &column in &self.undrawn {
                self.ahead[row * width + column] = run.evaluate(host, &values[column]).await?;
            }
        }
        Ok(end)
    }

    /// Whether each unique key of a new row has a value from a sequence, so that none is expected to be taken.
    fn draws_all_keys(&self) -> bool {
        let (Action::Insert { values, .. }, table) = (&self.modify.action, &self.modify.of.table)
        else {
            return false;
        };
        let is_drawn = |&column: &u16| {
            let value = &values[usize::from(column)];
            value.has_effects() && !value.observes_effects()
        };
        let unique = table.indexes.iter().filter(|it| it.unique).map(|it| &it.reads[..]);
        unique.chain([table.key_columns()]).all(|key| key.iter().any(is_drawn))
    }

    async fn lock_ahead(&mut self, run: &Run<'p>, host: &mut dyn Host) -> Result<()> {
        run.prepare_to_wait().await?;
        self.upserts = None;
        let ready = self.pending.start..self.ready_until;
        let is_plain = matches!(self.modify.action, Action::Insert { conflict: None, .. });
        // A wrong guess would read again, later, and might then insert something else.
        let may_read = (run.program.reads_without_locking || run.program.calls_functions)
            && !run.view().is_early();
        let is_worthwhile = match host.transaction().may_assume() {
            true => {
                run.view().has_snapshot()
                    && host.transaction().fixed_snapshot().is_none()
                    && (may_read && !self.draws_all_keys() || ready.len() > MAX_ASSUMED_ROWS)
            }
            false => ready.len() > 1,
        };
        let width = self.row.len();
        let rows = ready.clone().map(|row| &self.ahead[row * width..][..width]);
        // A row that a policy will refuse must not wait for a hidden one's key.
        if is_plain && is_worthwhile && self.modify.policies.is_empty() {
            Box::pin(self.writer.lock_ahead(host, rows)).await?;
        } else if let Action::Insert { conflict: Some(conflict), .. } = &self.modify.action
            && ready.len() > MOST_ROWS_LOCKED_SINGLY
            && self.modify.policies.is_empty()
        {
            // Among many keys one may well be taken. Checking the guess would then hold that row while it waits for a later key.
            (self.expects_no_conflict, self.expects_conflict, self.expects_row) =
                (false, false, false);
            self.upserts = Upserts::suits(self.modify, run, host).then(Box::default);
            if self.upserts.is_none() || conflict.arbiters == [None] && conflict.update.is_some() {
                Box::pin(self.writer.lock_arbiters_ahead(host, rows, conflict)).await?;
            }
        }
        Ok(())
    }

    /// Each of these returns whether it wrote a row, which it then leaves in the slots.
    async fn insert(
        &mut self,
        conflict: Option<&'p Conflict>,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<bool> {
        let foreseen = self.upserts.as_mut().and_then(|it| it.next_conflict());
        let guard =
            &mut Guard { of: &self.modify.of, test: self.modify.policies.inserted.as_ref(), run };
        if !self.writer.prepare_insert(host, &mut self.row, guard).await? {
            return Ok(false);
        }
        run.note_partition(&self.modify.of, self.writer.layout().table.id);
        if let Some(Conflict { update: Some(update), .. }) = conflict {
            self.writer.layout().check_replica_identity(crate::Event::Update)?;
            run.slots[update.excluded.key().0] = Value::Null;
        }
        if let Some((conflict, key)) = conflict.zip(foreseen)
            && let Some(written) = Box::pin(self.resolve(conflict, (key, None), run, host)).await?
        {
            conflict.doubt.conflicts.set(DOUBT_AFTER_CONFLICT);
            return Ok(written);
        }
        if let Some(conflict) = conflict.filter(|_| self.expects_row)
            && Box::pin(self.add_to_counter(conflict, run, host)).await?
        {
            return Ok(true);
        }
        if let Some(conflict) = conflict.filter(|_| self.expects_conflict)
            && let Some(written) = Box::pin(self.resolve_likely(conflict, run, host)).await?
        {
            conflict.doubt.conflicts.set(DOUBT_AFTER_CONFLICT);
            return Ok(written);
        }
        let unless_conflicting = match conflict {
            Some(Conflict { is_inferred: false, .. }) => {
                crate::bind::refuse_deferrable(&self.writer.layout().table.indexes)
            }
            _ => Ok(()),
        };
        if let Some(conflict) = conflict
            && let arbiters = self.writer.arbiters(conflict)?
            && !(self.expects_no_conflict
                && unless_conflicting.is_ok()
                && run.parts_tied_to_snapshot == 0
                && self.writer.will_assume_free(host, &self.row).await)
        {
            if conflict.update.is_none()
                && unless_conflicting.is_ok()
                && !run.view().has_snapshot()
                && Box::pin(self.writer.assume_conflict(host, &arbiters, &self.row)).await?
            {
                conflict.note_conflict(host);
                return Ok(false);
            }
            while let Some(found) = self.writer.find_conflict(host, &arbiters, &self.row).await? {
                conflict.note_conflict(host);
                if let Some(written) = Box::pin(self.resolve(conflict, found, run, host)).await? {
                    return Ok(written);
                }
                run.rest().await?;
            }
        }
        unless_conflicting?;
        conflict.iter().for_each(|it| it.doubt.inserts.set(DOUBT_AFTER_CONFLICT));
        let (of, key) = (&self.modify.of, self.writer.store_new(host, &self.row).await?);
        run.slots[of.columns()].swap_with_slice(&mut self.row);
        run.note_key(of, &key);
        self.note_aftermath(Event::Insert, run);
        Ok(true)
    }

    /// Leaves the proposed row in the slots.
    async fn add_to_counter(
        &mut self,
        conflict: &'p Conflict,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<bool> {
        let Some(counter) = self.counters.get(self.node, conflict, &self.writer) else {
            return Ok(false);
        };
        let Some(key) = counter.add(host, &self.writer, &run.parameters, &self.row).await? else {
            return Ok(false);
        };
        conflict.doubt.conflicts.set(DOUBT_AFTER_CONFLICT);
        let of = &self.modify.of;
        run.slots[of.columns()].swap_with_slice(&mut self.row);
        run.note_written(of, RowKey { tree: self.writer.layout().table.tree, key });
        Ok(true)
    }

    /// Unless the row is new, it is still in the slots as it was.
    fn note_aftermath(&self, event: Event, run: &mut Run<'p>) {
        let Modify { of, aftermath: Some(aftermath), .. } = self.modify else { return };
        let old = of.table.live_columns().map(|it| run.slots[of.column(it.0).0].clone());
        let old =
            (event != Event::Insert).then(|| Value::record(aftermath.shape.clone(), old.collect()));
        run.slots[aftermath.old.0] = old.into();
        if let Some(partition) = of.partition() {
            run.slots[aftermath.old_partition.0] = run.slots[partition.0].clone();
        }
        run.slots[aftermath.is_kept.0] = (event != Event::Delete).then_some(true).into();
        run.slots[aftermath.action.0] = event.name().into();
    }

    /// [`Self::resolve`] for the row that is likely to conflict. If that does not, it keeps no lock on it.
    async fn resolve_likely(
        &mut self,
        conflict: &'p Conflict,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<Option<bool>> {
        let Some(key) = self.writer.likely_conflict(host, conflict, &self.row).await? else {
            return Ok(None);
        };
        self.resolve(conflict, (key, None), run, host).await
    }

    /// Does what ON CONFLICT says to the row at `key`. `None` if by now that no longer conflicts.
    async fn resolve(
        &mut self,
        conflict: &'p Conflict,
        (key, lock): (Key, Option<LockUse>),
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<Option<bool>> {
        let of = &self.modify.of;
        let table = self.writer.layout().table();
        let planned = of.partitions.as_ref().map(|all| all.leaves.get(&table.id));
        if planned.is_some_and(|leaf| leaf.is_none_or(|it| it.table.tree != table.tree)) {
            return Err(tidepool_catalog::overtaken(table, "was altered"));
        }
        let at = RowKey { tree: table.tree, key };
        let Some(ConflictUpdate { excluded, shared, assignments, condition }) = &conflict.update
        else {
            return pass_over(&at, lock, run.view()).await.map(|()| Some(false));
        };
        let locked = run.view().lock(&at, LockMode::NoKeyUpdate, WaitPolicy::Wait).await?;
        let Locked { row, rewritten, lock, .. } = locked.expect("a wait skips nothing");
        let Some(row) = row else {
            host.transaction().end_use(&at, lock).await?;
            return Ok(None);
        };
        load(of, 0..of.table.columns.len(), &row, run)?;
        let mut still_conflicts = false;
        for &arbiter in self.writer.arbiters(conflict)?.iter() {
            let held = self.writer.arbiter_key(host, arbiter, &run.slots[of.columns()]).await?;
            still_conflicts |=
                held.is_some() && held == self.writer.arbiter_key(host, arbiter, &self.row).await?;
        }
        if !still_conflicts {
            host.transaction().end_use(&at, lock).await?;
            return Ok(None);
        }
        if rewritten {
            return Err(sql_error!(CARDINALITY_VIOLATION, "ON CONFLICT DO UPDATE command cannot affect row a second time")
                .with_hint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values."));
        }
        run.note_key(of, &at.key);
        run.slots[excluded.columns()].clone_from_slice(&self.row);
        run.slots[excluded.key().0] = run.slots[of.key().0].clone();
        Ok(Some(
            run.check(host, condition).await?
                && self.update(shared, assignments, run, host).await?,
        ))
    }

    async fn update(
        &mut self,
        shared: &'p [(Slot, Expr)],
        assignments: &'p [(u16, Expr)],
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<bool> {
        let of = &self.modify.of;
        for (slot, expr) in shared {
            run.slots[slot.0] = run.evaluate(host, expr).await?;
        }
        let at = current_key(of, run)?;
        self.row
            .iter_mut()
            .zip(&run.slots[of.columns()])
            .for_each(|(new, old)| new.set(old.copied()));
        for (position, expr) in assignments {
            self.row[usize::from(*position)].set(run.evaluate(host, expr).await?);
        }
        self.writer.aim_at(host, run.holder(of).id).await?;
        if !self.is_as_locked(&at, run, host).await? {
            return Ok(false);
        }
        let source = self.writer.layout().table.id;
        let written = match &self.modify.policies.updated {
            None => {
                self.writer.update(host, &at.key, &run.slots[of.columns()], &mut self.row).await?
            }
            test => {
                let old = run.slots[of.columns()].to_vec();
                let guard = &mut Guard { of, test: test.as_ref(), run };
                Box::pin(self.writer.update_under(host, &at.key, &old, &mut self.row, guard))
                    .await?
            }
        };
        self.note_aftermath(Event::Update, run);
        run.slots[of.columns()].swap_with_slice(&mut self.row);
        // A trigger may skip the insertion of a row that has left its partition already.
        let partition = self.writer.layout().table.id;
        if written || partition != source {
            run.note_written(of, at);
        }
        run.note_partition(of, partition);
        Ok(written)
    }

    async fn delete(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let of = &self.modify.of;
        let at = current_key(of, run)?;
        self.writer.aim_at(host, run.holder(of).id).await?;
        let written = self.is_as_locked(&at, run, host).await?
            && self.writer.delete(host, &at.key, &run.slots[of.columns()]).await?;
        self.note_aftermath(Event::Delete, run);
        if written {
            run.note_written(of, at);
        }
        Ok(written)
    }

    /// An expression may have written the row since it was locked. As in PostgreSQL, that is an
    /// error if a function did it, and if another part of the statement did, that part wins.
    async fn is_as_locked(&self, at: &RowKey, run: &Run<'p>, host: &mut dyn Host) -> Result<bool> {
        if run.program.ctes.iter().any(|cte| cte.writes) {
            let locked =
                Box::pin(run.view().lock(at, LockMode::NoKeyUpdate, WaitPolicy::Wait)).await?;
            if locked.is_none_or(|it| it.rewritten)
                && !(run.program.calls_functions && run.is_overtaken(&self.modify.of, at))
            {
                return Ok(false);
            }
        }
        if run.program.calls_functions {
            Box::pin(self.writer.expect_unchanged(host, at, run.view().step())).await?;
        }
        Ok(true)
    }

    /// Locks together the rows that a MERGE will write, as far as it can tell without a subquery. An error is left for its row's turn.
    async fn lock_for_merge(
        &mut self,
        merge: &'p Merge,
        mut piece: Piece,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<()> {
        let (of, mut new_rows) = (&self.modify.of, Vec::new());
        self.stayed.clear();
        let mut old_rows = [(LockMode::NoKeyUpdate, Vec::new()), (LockMode::Delete, Vec::new())];
        'rows: while piece.pop_into(&source_of(self.node).carried, run)? {
            run.rest().await?;
            let value = |expr: &Expr| {
                expr.is_plain().then(|| run.inputs(host).evaluate(expr).ok()).flatten()
            };
            for clause in
                merge.clauses.iter().filter(|it| it.matched != run.slots[of.key().0].is_null())
            {
                let Some(tests) = clause.conditions.iter().map(value).collect::<Option<Vec<_>>>()
                else {
                    break 'rows;
                };
                if !tests.iter().all(Value::is_true) {
                    continue;
                }
                match &clause.action {
                    Some(Action::Insert { values, .. }) => {
                        new_rows.extend(values.iter().map(value).collect::<Option<Vec<_>>>())
                    }
                    Some(Action::Update(_)) => old_rows[0].1.push(current_key(of, run)?),
                    // All rows are first locked in the source's order.
                    Some(_) => old_rows
                        .iter_mut()
                        .try_for_each(|it| current_key(of, run).map(|at| it.1.push(at)))?,
                    None => {}
                }
                break;
            }
        }
        for (mode, keys) in old_rows {
            host.transaction().lock_ahead(&keys, mode).await?;
            let verdicts = Departure::rule_out(run.view(), &keys).await?;
            let stayed = keys.into_iter().zip(verdicts).filter(|(_, [has_stayed, _])| *has_stayed);
            self.stayed.extend(stayed.map(|it| it.0));
        }
        self.writer.lock_ahead(host, new_rows.iter().map(Vec::as_slice)).await
    }

    /// Takes the first clause that applies. If the lock finds the row changed, it chooses again.
    async fn merge(
        &mut self,
        merge: &'p Merge,
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<bool> {
        run.prepare_to_wait().await?;
        if let Some(piece) = self.to_merge.take() {
            let slots = run.slots.clone();
            Box::pin(self.lock_for_merge(merge, *piece, run, host)).await?;
            run.slots[..slots.len()].clone_from_slice(&slots);
        }
        let of = &self.modify.of;
        let (mut matched, mut is_newest) = (!run.slots[of.key().0].is_null(), false);
        loop {
            let (mut chosen, mut shared) = (None, &[][..]);
            for clause in merge.clauses.iter().filter(|clause| clause.matched == matched) {
                if run.check(host, &clause.conditions).await? {
                    (chosen, shared) = (clause.action.as_ref(), &clause.shared[..]);
                    break;
                }
            }
            let mode = match chosen {
                None => return Ok(false),
                Some(Action::Insert { values, .. }) => {
                    run.complete(host, |run, host| run.evaluate_each(host, values, &mut self.row))
                        .await?;
                    Box::pin(self.writer.lock_ahead(host, [&self.row[..]])).await?;
                    return self.insert(None, run, host).await;
                }
                Some(Action::Update(_)) => LockMode::NoKeyUpdate,
                Some(_) => LockMode::Delete,
            };
            let at = current_key(of, run)?;
            let mut locked = run.view().lock(&at, mode, WaitPolicy::Wait).await?;
            if let Some(found) = locked.take_if(|it| {
                !is_newest && run.view().may_have_left(&at, it) && !self.stayed.remove(&at)
            }) {
                locked = match Box::pin(Departure::check(run.view(), run.holder(of), &at)).await? {
                    None => Some(found),
                    Some(Departure::Deleted) => None,
                    Some(Departure::Moved) => {
                        let following = follow(of, (at, found), mode, WaitPolicy::Wait, run);
                        Box::pin(following).await?.map(|it| it.1)
                    }
                };
            }
            match locked {
                Some(Locked { rewritten: true, .. }) => {
                    return Err(sql_error!(
                        CARDINALITY_VIOLATION,
                        "MERGE command cannot affect row a second time"
                    )
                    .with_hint(
                        "Ensure that not more than one source row matches any one target row.",
                    ));
                }
                Some(Locked { row: Some(row), changed, .. }) => {
                    load(of, 0..of.table.columns.len(), &row, run)?;
                    match chosen {
                        _ if changed && !is_newest => {
                            let holds = recheck(&merge.on, &[], &[of.key()], run, host).await?;
                            (matched, is_newest) = (holds, true);
                        }
                        Some(Action::Update(assignments)) => {
                            return self.update(shared, assignments, run, host).await;
                        }
                        _ => return self.delete(run, host).await,
                    }
                }
                _ => matched = false,
            }
        }
    }
}

/// DO NOTHING, for the row that a new one collides with.
pub(super) async fn pass_over(at: &RowKey, mut lock: Option<LockUse>, view: &View) -> Result<()> {
    let transaction = view.transaction();
    // An index entry doesn't tell whether its row has changed since the snapshot, or is about to.
    if lock.is_none() && transaction.fixed_snapshot().is_some() {
        let locked = match transaction.lock_to_insert(at).await? {
            Some(locked) => locked,
            None => transaction.lock_newest(at, LockMode::KeyShare).await?,
        };
        if locked.changed {
            return Err(EngineError::ConcurrentUpdate.into());
        }
        lock = Some(locked.lock);
    }
    if let Some(lock) = lock {
        transaction.end_use(at, lock).await?;
    }
    // The client learns that the row is there, so the commit must check it like any that was read.
    if transaction.isolation() == Isolation::Serializable {
        view.get(at).await?;
    }
    Ok(())
}

impl<'p> Operator<'p> for Writing<'p> {
    fn held_bytes(&self) -> usize {
        self.input.held_bytes() + self.delegating.as_ref().map_or(0, |it| it.held_bytes())
    }

    fn open(&mut self, run: &mut Run<'p>) {
        let (doubt, is_conflict_rare, expects_row) = match &self.modify.action {
            Action::Insert {
                conflict: Some(conflict @ Conflict { doubt, update, .. }), ..
            } => {
                let (conflicts, inserts) = (doubt.conflicts.fade(), doubt.inserts.fade());
                (
                    conflicts,
                    conflicts <= conflict.bearable_doubt(),
                    inserts == 0 && update.is_some(),
                )
            }
            _ => (0, true, false),
        };
        self.expects_row = expects_row && self.scale == Scale::Small && run.program.ctes.is_empty();
        self.expects_conflict = doubt == DOUBT_AFTER_CONFLICT;
        // A wrong guess would read again after its wait.
        self.expects_no_conflict = is_conflict_rare && !run.program.needs_snapshot_to_wait;
        self.writer.restart(run.agenda.get_or_insert_default());
        if run.program.may_outdate_checks {
            self.writer.agenda.check_only_in_turn();
        }
        self.stage = if self.modify.of.table.triggers.is_empty() {
            Stage::Reading
        } else {
            Stage::Beginning
        };
        self.rows_until_review = if self.scale == Scale::Unknown { 0 } else { usize::MAX };
        if let (Scale::Piece { .. }, Action::Merge(_)) = (self.scale, &self.modify.action) {
            self.to_merge.clone_from(&run.piece);
        }
        self.has_announced_rows = false;
        match self.part(run).is_some() && !run.shares_view {
            true => self.stage = Stage::Adding,
            false => self.input.open(run),
        }
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        if let Some(error) = self.failure.take_if(|_| self.stage == Stage::Reading) {
            return Err(error.into());
        }
        if self.rows_until_review == 0 && self.stage == Stage::Reading {
            self.review(run, host);
        }
        if let Some(delegating) = &mut self.delegating {
            return delegating.next(run, host);
        }
        match (self.stage, &self.modify.action) {
            (Stage::Added, _) => {
                self.stage = Stage::Ended;
                return Ok(true);
            }
            (Stage::Ended, _) => {
                self.writer.end();
                return Ok(false);
            }
            (Stage::Written, _) => {
                self.stage = self.stage_after_row();
                return Ok(true);
            }
            (Stage::Reading, Action::Insert { values, .. }) => {
                if let Kind::Values { rows, .. } = &self.node.inputs[0].kind
                    && !std::mem::replace(&mut self.has_announced_rows, true)
                {
                    host.transaction().expect_rows(rows.len());
                }
                match self.gather(values, run, host) {
                    Err(Halt::Failed(error))
                        if !self.pending.is_empty() && error.engine.is_none() =>
                    {
                        self.failure = Some(error)
                    }
                    outcome => outcome?,
                }
                if !self.pending.is_empty() {
                    self.stage = Stage::Writing;
                }
            }
            (Stage::Reading, _) if self.input.next(run, host)? => self.stage = Stage::Writing,
            _ => {}
        }
        if self.stage != Stage::Reading {
            return Err(Halt::Errand);
        }
        self.writer.end();
        Ok(false)
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::Write(self)
    }

    fn close(&mut self) -> bool {
        self.input.close();
        blank(&mut self.row);
        recycle(&mut self.ahead);
        (self.pending, self.ready_until, self.single_turns) = (0..0, 0, 0);
        (self.failure, self.upserts) = (None, None);
        if self.scale == Scale::Large {
            self.scale = Scale::Unknown;
        }
        self.delegating.is_none()
    }
}
