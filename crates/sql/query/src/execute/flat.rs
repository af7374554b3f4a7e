//! Running a [`Flat`] program. It allocates only what the transaction keeps.

use std::pin::pin;
use std::sync::Arc;

use tidepool_base::{Row, Shortcut, await_apart, mark, planted};
use tidepool_catalog::Table;
use tidepool_txn::{GuessHabit, RowKey, Source, View};
use tidepool_types::{Context, Result, Value};

use super::deferred::evaluate_alone;
use super::lock_one::{
    Candidate, Finding, Location, locate, lock_if_matching, may_lock_blindly, named_key, row_of,
};
use super::modify::pass_over;
use super::rows::recycle;
use super::scan::decode;
use super::wait::on_roomy_stack;
use crate::evaluate::Inputs;
use crate::expr::Expr;
use crate::node::Lock;
use crate::plan::flat::{Change, Flat, Insertion, Lookup, Made, Work};
use crate::write::{Agenda, NoPolicy};
use crate::{Host, TableWriter};

pub enum Verdict {
    /// With the number of rows.
    Done(u64),
    /// It has done nothing, and the operators must.
    Declined,
    /// The same, but they must not try again to lock the row without a snapshot.
    NeedsSnapshot,
}

/// What a run needs, and leaves empty for the next.
#[derive(Default)]
pub struct Scratch {
    /// The row that was found, or that of VALUES.
    found: Vec<Value>,
    /// The rows to be written, end to end.
    made: Vec<Value>,
    agenda: Agenda,
}

struct Runner<'a> {
    flat: &'a Flat,
    parameters: &'a [Value],
    view: View,
    scratch: &'a mut Scratch,
    /// Takes the first row's outputs.
    first: Option<&'a mut Vec<Value>>,
}

impl Flat {
    /// Appends its first row to `first`.
    pub async fn run(
        &self,
        host: &mut dyn Host,
        parameters: &[Value],
        first: Option<&mut Vec<Value>>,
    ) -> Result<Verdict> {
        let (mut scratch, view) = (host.idle_runs().take_scratch(), host.transaction().view());
        let mut runner = Runner { flat: self, parameters, view, scratch: &mut scratch, first };
        let verdict = on_roomy_stack(pin!(runner.run(host))).await?;
        drop(runner);
        recycle(&mut scratch.found);
        recycle(&mut scratch.made);
        host.idle_runs().keep_scratch(scratch);
        mark!(flat_program_declines, matches!(verdict, Verdict::Declined));
        mark!(flat_program_needs_a_snapshot, matches!(verdict, Verdict::NeedsSnapshot));
        Ok(verdict)
    }
}

impl Runner<'_> {
    async fn run(&mut self, host: &mut dyn Host) -> Result<Verdict> {
        let inputs = Inputs::new(&[], self.parameters, host.context());
        let is_generous = |limit| matches!(inputs.value(limit), Ok(Value::Null | Value::Int(1..)));
        if !self.flat.limit.as_ref().is_none_or(is_generous) {
            return Ok(Verdict::Declined);
        }
        match &self.flat.work {
            Work::Nothing => {
                mark!(flat_program_computes);
                give(self.flat, &inputs, &mut self.first).map(|()| Verdict::Done(1))
            }
            Work::Read(lookup) if Shortcut::LoneReads.is_on() => {
                self.read(lookup, None, host).await
            }
            Work::Search(lookup, habit) => self.read(lookup, Some(habit), host).await,
            Work::Lock(lookup, lock, change) if may_lock_blindly(&lookup.row, &self.view) => {
                self.lock(lookup, lock, change.as_ref(), host).await
            }
            Work::Insert(insertion) => self.insert(insertion, host).await,
            Work::Read(_) | Work::Lock(..) => Ok(Verdict::Declined),
        }
    }

    async fn read(
        &mut self,
        lookup: &Lookup,
        habit: Option<&Arc<GuessHabit>>,
        host: &dyn Host,
    ) -> Result<Verdict> {
        mark!(flat_program_reads);
        let (parameters, context) = (self.parameters, host.context());
        let inputs = Inputs::new(&[], parameters, context);
        let Some(at) = named_key(&lookup.table, &lookup.row, &inputs)? else {
            return Ok(Verdict::Done(0));
        };
        let row = match habit {
            None => self.view.get_alone(&at).await?,
            Some(habit) => await_apart!(search(&lookup.table, &at, habit, &self.view))?,
        };
        tidepool_catalog::usage::Path::by_key(&lookup.table, lookup.row.index)
            .count(1, row.is_some().into());
        let values = &mut self.scratch.found;
        if !row.map_or(Ok(false), |row| lookup.matches(&row, values, parameters, context))? {
            return Ok(Verdict::Done(0));
        }
        give(self.flat, &Inputs::new(values, parameters, context), &mut self.first)?;
        Ok(Verdict::Done(1))
    }

    async fn lock(
        &mut self,
        lookup: &Lookup,
        lock: &Lock,
        change: Option<&Change>,
        host: &mut dyn Host,
    ) -> Result<Verdict> {
        let (parameters, context, transaction) =
            (self.parameters, host.context(), host.transaction());
        if transaction.has_awaited_in(lookup.table.tree) {
            return Ok(Verdict::Declined);
        }
        mark!(flat_program_locks);
        let inputs = Inputs::new(&[], parameters, context);
        let at = match locate(&lookup.table, &lookup.row, &inputs, transaction).await? {
            Location::At(at) => at,
            Location::Nowhere => return Ok(Verdict::Done(0)),
            Location::Unknown => return Ok(Verdict::NeedsSnapshot),
        };
        let (view, values) = (&self.view, &mut self.scratch.found);
        let wanted = &mut Wanted { lookup, view, values, parameters, context };
        let found = match lock_if_matching(lock, &lookup.row, &at, wanted).await? {
            Finding::Row(row) => Some(row),
            Finding::Nothing => None,
            Finding::NeedsSnapshot => return Ok(Verdict::NeedsSnapshot),
        };
        // A lock may bring a row that its last writer has yet to commit.
        if self.flat.reads_clock {
            Box::pin(transaction.observe(Source::Clock)).await?;
        }
        let Some(stored) = found else { return Ok(Verdict::Done(0)) };
        let (left, is_written) = match change {
            None => (&self.scratch.found, true),
            Some(Change { layout, assignments: None, .. }) => {
                mark!(flat_program_deletes);
                let (_current, old) = (self.view.make_current(), &self.scratch.found);
                let mut writer = TableWriter::sharing(layout.clone(), self.scratch.agenda.clone());
                (old, Box::pin(writer.delete(host, &at.key, old)).await?)
            }
            Some(change @ Change { assignments: Some(assignments), .. }) => {
                let is_written = self.update(change, assignments, &at, &stored, host).await?;
                (&self.scratch.made, is_written)
            }
        };
        if is_written {
            give(self.flat, &Inputs::new(left, parameters, host.context()), &mut self.first)?;
        }
        finish(&self.scratch.agenda, &self.view, host)
            .await
            .map(|()| Verdict::Done(is_written.into()))
    }

    /// Returns false if a trigger skipped the row.
    async fn update(
        &mut self,
        Change { layout, may_splice, .. }: &Change,
        assignments: &[(u16, Expr)],
        at: &RowKey,
        stored: &Row,
        host: &mut dyn Host,
    ) -> Result<bool> {
        let Scratch { found: old, made: new, agenda } = &mut *self.scratch;
        mark!(flat_program_updates);
        new.extend(old.iter().map(Value::copied));
        let inputs = Inputs::new(old, self.parameters, host.context());
        for (position, expr) in assignments {
            new[usize::from(*position)].set(inputs.value(expr)?);
        }
        let is_assigned = |at: usize| assignments.iter().any(|it| usize::from(it.0) == at);
        if *may_splice {
            if layout.splice(host, at, stored, new, is_assigned).await? {
                return Ok(true);
            }
            mark!(flat_program_decodes_the_rest);
            decode(layout.table.columns.iter().enumerate(), stored, old)?;
            let others = (0..old.len()).filter(|&at| !is_assigned(at));
            others.for_each(|at| new[at].set(old[at].copied()));
        }
        let _current = self.view.make_current();
        let mut writer = TableWriter::sharing(layout.clone(), agenda.clone())
            .setting(assignments.iter().map(|it| it.0));
        await_apart!(writer.update_under(host, &at.key, old, new, &mut NoPolicy))
    }

    async fn insert(&mut self, insertion: &Insertion, host: &mut dyn Host) -> Result<Verdict> {
        mark!(flat_program_inserts);
        let _current = self.view.make_current();
        let (Scratch { found, made, agenda }, width) = (&mut *self.scratch, insertion.values.len());
        // Why a later row could not be made. The errors of those before it come first.
        let (mut failure, mut whole_rows) = (None, 0);
        host.transaction().expect_rows(insertion.given.len());
        for given in &insertion.given {
            found.clear();
            let mut outcome = Ok(());
            if !given.is_empty() {
                outcome = compute(given, &[], self.parameters, found, host).await;
            }
            if outcome.is_ok() {
                outcome = compute(&insertion.values, found, self.parameters, made, host).await;
            }
            match outcome {
                Ok(()) => whole_rows += 1,
                Err(error) if whole_rows == 0 || error.engine.is_some() => return Err(error),
                Err(error) => {
                    failure = Some(error);
                    break;
                }
            }
        }
        host.transaction().expect_rows(0);
        let mut writer = TableWriter::sharing(insertion.layout.clone(), agenda.clone());
        if whole_rows > 1 && !host.transaction().may_assume() {
            let rows = (0..whole_rows).map(|row| &made[row * width..][..width]);
            Box::pin(writer.lock_ahead(host, rows)).await?;
        }
        let mut count = 0;
        for row in 0..whole_rows {
            let row = &mut made[row * width..][..width];
            if !writer.prepare_insert(host, row, &mut NoPolicy).await? {
                continue;
            }
            if let Some(conflict) = &insertion.conflict
                && !(conflict.doubt.conflicts.fade() <= conflict.bearable_doubt()
                    && writer.will_assume_free(host, row).await)
            {
                if Box::pin(writer.assume_conflict(host, &conflict.arbiters, row)).await? {
                    conflict.note_conflict(host);
                    continue;
                } else if let Some((key, lock)) =
                    Box::pin(writer.find_conflict(host, &conflict.arbiters, row)).await?
                {
                    mark!(flat_program_meets_a_conflict);
                    conflict.note_conflict(host);
                    let at = RowKey { tree: insertion.layout.table.tree, key };
                    Box::pin(pass_over(&at, lock, &self.view)).await?;
                    continue;
                }
            }
            writer.store_new(host, row).await?;
            give(self.flat, &Inputs::new(row, self.parameters, host.context()), &mut self.first)?;
            count += 1;
        }
        if let Some(error) = failure {
            return Err(error);
        }
        finish(agenda, &self.view, host).await.map(|()| Verdict::Done(count))
    }
}

/// The row behind an index's entry.
async fn search(
    table: &Table,
    at: &RowKey,
    habit: &Arc<GuessHabit>,
    view: &View,
) -> Result<Option<Row>> {
    mark!(flat_program_searches);
    view.guess(habit);
    view.lock_deferred_increments(&[table.tree]).await?;
    let Some(entry) = view.get(at).await? else { return Ok(None) };
    Ok(view.get(&row_of(table, at, &entry)?).await?)
}

/// Appends the values to `row`.
#[inline]
async fn compute(
    mut exprs: &[Made],
    slots: &[Value],
    parameters: &[Value],
    row: &mut Vec<Value>,
    host: &mut dyn Host,
) -> Result<()> {
    loop {
        let inputs = Inputs::new(slots, parameters, host.context());
        while let [Made { expr, may_wait: false }, rest @ ..] = exprs {
            row.push(inputs.value(expr)?);
            exprs = rest;
        }
        let Some(Made { expr, .. }) = exprs.split_off_first() else { return Ok(()) };
        row.push(await_apart!(evaluate_alone(expr, slots, parameters, host))?);
    }
}

/// Computes a row's outputs, which may fail even if no one wants them.
fn give(flat: &Flat, inputs: &Inputs<'_>, first: &mut Option<&mut Vec<Value>>) -> Result<()> {
    let mut row = first.take();
    row.iter_mut().for_each(|row| row.reserve(flat.outputs.len()));
    for expr in &flat.outputs {
        let value = inputs.value(expr)?;
        if let Some(row) = &mut row {
            row.push(value);
        }
    }
    Ok(())
}

/// Enforces foreign keys, and fires the AFTER triggers.
#[inline]
async fn finish(agenda: &Agenda, view: &View, host: &mut dyn Host) -> Result<()> {
    if planted!(sql_flat_program_skips_checks) {
        agenda.clear();
    } else if !agenda.is_empty() {
        let _current = view.make_current();
        Box::pin(agenda.work_off(host)).await?;
        agenda.clear();
    }
    Ok(())
}

impl Lookup {
    /// Also leaves the row in `values`.
    fn matches(
        &self,
        row: &Row,
        values: &mut Vec<Value>,
        parameters: &[Value],
        context: &Context,
    ) -> Result<bool> {
        let stored = &self.table.columns;
        values.resize_with(stored.len(), || Value::Null);
        decode(self.columns.iter().map(|&at| (at, &stored[at])), row, values)?;
        Inputs::new(values, parameters, context).all_hold(&self.conditions)
    }
}

struct Wanted<'a> {
    lookup: &'a Lookup,
    view: &'a View,
    values: &'a mut Vec<Value>,
    parameters: &'a [Value],
    context: &'a Context,
}

impl Candidate for Wanted<'_> {
    fn view(&self) -> &View {
        self.view
    }

    fn arguments(&self) -> (&[Value], &Context) {
        (self.parameters, self.context)
    }

    fn calls_functions(&self) -> bool {
        false
    }

    async fn matches(&mut self, _: &RowKey, row: &Row) -> Result<bool> {
        self.lookup.matches(row, self.values, self.parameters, self.context)
    }
}
