//! Runs a statement of any kind to its end.

use std::rc::Rc;

use smallvec::SmallVec;
use tidepool_query::{Command, Execution, Expression, Host, NodeEnum, Plan};
use tidepool_txn::View;
use tidepool_types::{Result, Value};

use crate::block::Phase;
use crate::rows::{Caller, Sink};
use crate::statement::Action;
use crate::{Columns, Outcome, Prepared, Session};

impl Session {
    /// Runs a statement whose table locks have been entered.
    pub(crate) async fn perform(
        &mut self,
        prepared: &Rc<Prepared>,
        arguments: &[Value],
        sink: &mut Sink<'_>,
        caller: Caller,
    ) -> Result<Outcome> {
        if !matches!(prepared.action, Action::Query(_)) {
            self.audit_command(prepared, arguments).await?;
        }
        match (&prepared.action, &prepared.parsed.node) {
            (Action::Query(plan), _) => {
                if caller == Caller::Client && self.attempt.ends_request && plan.only_reads() {
                    let will_commit = self.attempt.is_commit_next && self.block.has_writer;
                    self.interrupt().grounds.expect_answer(!will_commit);
                }
                let earlier_waits = self.transaction().earlier_waits();
                let rows = match (&prepared.columns, plan.calls()) {
                    (None, _) => tidepool_base::await_apart!(plan.run(self, arguments))?,
                    (Some(_), []) if matches!(sink, Sink::Discard) => {
                        tidepool_base::await_apart!(plan.run(self, arguments))?
                    }
                    (Some(columns), []) if plan.has_one_row_at_most() => {
                        self.start_rows(sink, columns);
                        let mut row = std::mem::take(&mut self.spare_row);
                        let running = plan.run_for_first_row(self, arguments, u64::MAX, &mut row);
                        let rows = tidepool_base::await_apart!(running)?;
                        if rows > 0 {
                            self.emit(sink, columns, &row).await?;
                        }
                        row.clear();
                        self.spare_row = row;
                        rows
                    }
                    (Some(columns), []) => {
                        let mut execution = Execution::new(plan.clone(), arguments.iter().cloned());
                        self.stream(&mut execution, columns, sink).await?
                    }
                    (Some(columns), calls) => {
                        self.admit(plan, arguments).await?;
                        self.start_rows(sink, columns);
                        let mut row = SmallVec::<[Value; 2]>::new();
                        for (function, inputs) in calls {
                            let inputs = self.evaluate_all(inputs, arguments).await?;
                            row.push(self.call_function(function, inputs).await?);
                        }
                        self.emit(sink, columns, &row).await?;
                        1
                    }
                };
                self.transaction().end_waits_after(earlier_waits);
                Ok(outcome_of(plan, rows))
            }
            (_, Some(NodeEnum::TransactionStmt(statement))) if caller == Caller::Client => {
                self.control(statement).await
            }
            (_, None) => Ok(Outcome::Empty),
            (_, Some(node)) => {
                self.block.has_writer = true;
                Box::pin(self.utility(prepared, node, arguments, sink, caller)).await
            }
        }
    }

    /// [`Self::perform`], for a query whose view was made earlier.
    pub(crate) async fn perform_in(
        &mut self,
        view: View,
        prepared: &Prepared,
        arguments: &[Value],
        sink: &mut Sink<'_>,
    ) -> Result<Outcome> {
        let (Action::Query(plan), Some(columns)) = (&prepared.action, &prepared.columns) else {
            unreachable!("it is a query")
        };
        let execution =
            &mut Execution::new(plan.clone(), arguments.iter().cloned()).with_view(view);
        Ok(outcome_of(plan, self.stream(execution, columns, sink).await?))
    }

    async fn stream(
        &mut self,
        execution: &mut Execution,
        columns: &Columns,
        sink: &mut Sink<'_>,
    ) -> Result<u64> {
        self.start_rows(sink, columns);
        while let Some(row) = execution.next(self).await? {
            self.emit(sink, columns, row).await?;
        }
        Ok(execution.row_count())
    }

    pub(crate) async fn evaluate_all(
        &mut self,
        expressions: &[Expression],
        inputs: &[Value],
    ) -> Result<Vec<Value>> {
        let _statement = Expression::begin_statement(expressions, self).await?;
        // With room for the variables of the routine that these become the arguments of.
        let mut values = Vec::with_capacity(expressions.len() + 8);
        for expression in expressions {
            values.push(match expression.evaluate_now(inputs, &self.context)? {
                Some(value) => value,
                None => Box::pin(expression.evaluate(self, inputs)).await?,
            });
        }
        Ok(values)
    }

    pub(crate) fn start_rows(&self, sink: &mut Sink<'_>, columns: &Columns) {
        match sink {
            Sink::Client { formats, describes: true } => {
                self.client.describe_rows(columns, formats)
            }
            Sink::Store(stored) => stored.columns = Some(columns.clone()),
            Sink::Spool(_, kept) => **kept = Some(columns.clone()),
            Sink::Client { .. } | Sink::Discard => {}
        }
    }

    pub(crate) async fn emit(
        &mut self,
        sink: &mut Sink<'_>,
        columns: &Columns,
        row: &[Value],
    ) -> Result<()> {
        match sink {
            Sink::Client { formats, .. } => {
                self.client.row(row, columns, formats, &self.context)?;
                if self.client.is_due() {
                    Box::pin(self.flush()).await?;
                }
                Ok(())
            }
            Sink::Store(stored) => stored.push(row, self.memory_limit_bytes()),
            Sink::Spool(spool, _) => Box::pin(spool.push(row)).await,
            Sink::Discard => Ok(()),
        }
    }

    /// For the statement that has just ended, with its `outcome`.
    pub(crate) fn sample(&mut self, prepared: &Rc<Prepared>, outcome: &Outcome) {
        let rows = if let Outcome::Complete(tag) = outcome { tag.rows } else { None };
        self.sample_rows(prepared, rows.unwrap_or(0), false);
    }

    pub(crate) fn sample_rows(&mut self, prepared: &Rc<Prepared>, rows: u64, is_sequel: bool) {
        if !self.can_rerun() {
            self.count_samples();
        }
        self.samples.add(prepared, self.binder.role(), self.statement_began, rows, is_sequel);
    }

    pub(crate) fn count_samples(&mut self) {
        self.samples.count(&self.login, self.settings.slow_statement_micros);
    }

    /// Counts the samples, unless an implicit commit has yet to be added to the last.
    pub(crate) fn count_final_samples(&mut self) {
        if self.block.phase != Phase::Implicit {
            self.count_samples();
        }
    }
}

pub(crate) fn outcome_of(plan: &Plan, rows: u64) -> Outcome {
    match plan.command() {
        Command::Select => Outcome::counted("SELECT", rows),
        Command::Explain => Outcome::done("EXPLAIN"),
        _ => Outcome::counted(writing_command(plan), rows),
    }
}

/// What errors call a plan that writes.
pub(crate) fn writing_command(plan: &Plan) -> &'static str {
    match plan.command() {
        Command::Select => "SELECT FOR UPDATE",
        Command::Insert => "INSERT",
        Command::Update => "UPDATE",
        Command::Delete => "DELETE",
        Command::Merge => "MERGE",
        Command::Explain => "EXPLAIN ANALYZE",
    }
}
