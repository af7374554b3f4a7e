//! Runs a routine's instructions.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_query::ast::FetchDirection;
use tidepool_query::{Command, Host, NodeEnum};
use tidepool_types::{RecordType, Result, SqlError, SqlState, Type, Typmod, Value, bail};

use super::frame::{Frame, shape_of};
use super::program::{Address, Count, Expr, Handler, Instruction, Operation, Query, Slot, Target};
use crate::block::Phase;
use crate::cursor::{Cursor, Movement};
use crate::dispatch::writing_command;
use crate::rows::{Caller, Sink, StoredRows, too_large_to_keep};
use crate::statement::Action;
use crate::{Formats, Prepared, Session};

pub(super) struct Machine<'call> {
    pub frame: Frame<'call>,
    next: Address,
    pub controls: Vec<Control<'call>>,
    /// What a function that returns a set has returned so far, and its size.
    gathered: Vec<Value>,
    gathered_bytes: usize,
    may_commit: bool,
    /// Whether the rows of a last query that has effects are left in `suspended`, and not gathered.
    pub may_suspend: bool,
    pub suspended: Option<Box<ResultRows>>,
}

/// A query whose rows the routine returns.
pub(super) struct ResultRows {
    pub cursor: Cursor,
    shape: Arc<RecordType>,
    /// The type of its only column, if that is the result itself.
    lone: Option<Type>,
    /// The routine's, when the query was bound.
    result: Type,
}

pub(super) enum Control<'routine> {
    Loop {
        source: Source,
        has_run: bool,
        /// Of its variable as it began. A loop that commits may outlast the columns that its query was bound to.
        row_type: Option<Type>,
    },
    /// A block with handlers, running in a subtransaction of this depth.
    Guard {
        subtransaction: usize,
        handlers: &'routine [Handler],
        sqlstate: Slot,
    },
    Handler(SqlError),
}

pub(super) enum Source {
    Range {
        next: i64,
        last: i64,
        step: i64,
    },
    Rows(Box<LoopRows>),
    /// A declared cursor, which the loop's body may use by its name too.
    Portal(String),
    Elements(std::vec::IntoIter<Value>, Type),
}

/// The loops of the procedures that are waiting for another.
#[derive(Default)]
pub(crate) struct LentLoops(Vec<Source>);

impl LentLoops {
    async fn store(&mut self, session: &mut Session) -> Result<()> {
        for source in &mut self.0 {
            if let Source::Portal(name) = source {
                let cursor = session.detach_cursor(name).await?;
                let shape = shape_of(cursor.columns.as_deref().unwrap_or_default());
                *source = Source::Rows(LoopRows::new(*cursor, shape, true));
            }
            let Source::Rows(rows) = source else { continue };
            if rows.cursor.prepared.runs_as_read().is_none() {
                bail!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot perform transaction commands inside a cursor loop that is not read-only"
                );
            }
            rows.cursor.store(session).await?;
        }
        Ok(())
    }
}

/// The rows of a loop's query.
pub(super) struct LoopRows {
    cursor: Cursor,
    shape: Arc<RecordType>,
    fetched: VecDeque<Vec<Value>>,
    /// How many rows to fetch when those run out. None, once the query has ended.
    batch_rows: usize,
}

impl LoopRows {
    /// PostgreSQL fetches rows ahead in just these numbers, unless the routine may commit. That
    /// shows: FOR UPDATE passes over a row that the loop's body has written before it is fetched.
    const FIRST_BATCH_ROWS: usize = 10;
    const LATER_BATCH_ROWS: usize = 50;

    fn new(mut cursor: Cursor, shape: Arc<RecordType>, may_commit: bool) -> Box<LoopRows> {
        let batch_rows = if may_commit { 1 } else { Self::FIRST_BATCH_ROWS };
        cursor.fetch_first(batch_rows);
        Box::new(LoopRows { cursor, shape, fetched: VecDeque::new(), batch_rows })
    }

    async fn next(&mut self, session: &mut Session) -> Result<Option<Vec<Value>>> {
        if self.fetched.is_empty() {
            while self.fetched.len() < self.batch_rows {
                match self.cursor.next(session).await? {
                    Some(row) => self.fetched.push_back(row.to_vec()),
                    None => self.batch_rows = 0,
                }
            }
            if self.batch_rows > 1 {
                self.batch_rows = Self::LATER_BATCH_ROWS;
            }
        }
        Ok(self.fetched.pop_front())
    }
}

impl<'call> Machine<'call> {
    pub fn new(frame: Frame<'call>, may_commit: bool) -> Machine<'call> {
        let (controls, gathered) = (Vec::new(), Vec::new());
        Machine {
            frame,
            next: 0,
            controls,
            gathered,
            gathered_bytes: 0,
            may_commit,
            may_suspend: false,
            suspended: None,
        }
    }

    pub async fn run(&mut self) -> Result<Value> {
        let routine = self.frame.routine;
        loop {
            let instruction = &routine.instructions[self.next];
            self.next += 1;
            match self.step(&instruction.operation).await {
                Ok(None) => {}
                Ok(Some(result)) => {
                    self.leave(0);
                    return Ok(result);
                }
                Err(mut error) => {
                    // A position would point into text that the client has not sent.
                    error.position = None;
                    if !matches!(instruction.operation, Operation::Reraise) {
                        error = error.with_context(self.place_of(instruction));
                    }
                    Box::pin(self.catch(error)).await?;
                }
            }
        }
    }

    pub fn place(&self) -> String {
        self.place_of(&self.frame.routine.instructions[self.next - 1])
    }

    fn place_of(&self, Instruction { line, kind, .. }: &Instruction) -> String {
        let title = &self.frame.routine.title;
        match *kind {
            _ if self.frame.routine.is_sql => format!("SQL function \"{title}\" statement {line}"),
            "" => format!("PL/pgSQL function {title}"),
            _ if kind.starts_with("during") => {
                format!("PL/pgSQL function {title} line {line} {kind}")
            }
            _ => format!("PL/pgSQL function {title} line {line} at {kind}"),
        }
    }

    /// Runs one instruction, and gives the routine's result if it was the last. The instructions
    /// that most calls consist of are here, and cost no allocation.
    async fn step(&mut self, operation: &'call Operation) -> Result<Option<Value>> {
        let routine = self.frame.routine;
        match operation {
            Operation::Jump { to, depth } => {
                self.leave(*depth);
                if std::mem::replace(&mut self.next, *to) > *to {
                    self.frame.session.transaction().breathe().await?;
                }
            }
            Operation::JumpUnless { condition, to } => {
                if !self.frame.evaluate(condition).await?.is_true() {
                    self.next = *to;
                }
            }
            Operation::Assign { target: Target { slot, field: None, subscript: None }, value } => {
                let value = match value {
                    Some(value) if self.frame.append_in_place(*slot, value)? => return Ok(None),
                    Some(value) => self.frame.evaluate_for(value, *slot).await?,
                    None => Value::Null,
                };
                self.frame.set(*slot, value).await?;
            }
            Operation::Perform(sql) => {
                let prepared = self.frame.prepare(sql).await?;
                self.discard_rows(&prepared, None).await?;
                self.set_found(self.frame.row_count > 0);
            }
            Operation::Run { query: Query::Static(sql), into, is_strict } => {
                let prepared = self.frame.prepare(sql).await?;
                if !into.is_empty() {
                    self.run_into(&prepared, None, into, *is_strict).await?;
                    return Ok(None);
                }
                if prepared.columns.is_some() {
                    bail!(SYNTAX_ERROR, "query has no destination for result data");
                }
                self.discard_rows(&prepared, None).await?;
                if let Action::Query(_) = prepared.action {
                    self.set_found(self.frame.row_count > 0);
                }
            }
            Operation::Return(None) if routine.returns_set => {
                return Ok(Some(Value::array(std::mem::take(&mut self.gathered))));
            }
            Operation::Return(None) => return Ok(Some(self.outputs())),
            // As in PostgreSQL the blocks end first, so no handler catches a value that doesn't fit.
            Operation::Return(Some(value)) => {
                let (value, from) = match routine.result {
                    Type::Record(_) => (self.frame.evaluate(value).await?, Type::RECORD),
                    _ => Box::pin(self.frame.evaluate_typed(value)).await?,
                };
                self.leave(0);
                return self.result_from(value, &from).await.map(Some);
            }
            _ => return Box::pin(self.other_step(operation)).await,
        }
        Ok(None)
    }

    async fn other_step(&mut self, operation: &'call Operation) -> Result<Option<Value>> {
        match operation {
            Operation::Assign { target, value: Some(value) } => {
                let (value, from) = self.frame.evaluate_typed(value).await?;
                self.frame.assign(target, value, &from).await?;
            }
            Operation::AssignArguments(arguments) => {
                let _loan = self.frame.session.transaction().view().lend();
                for (slot, argument) in arguments {
                    let value = self.frame.evaluate(argument).await?;
                    self.frame.set(*slot, value).await?;
                }
            }
            Operation::Run { query, into, is_strict } => {
                let (prepared, arguments) = self.prepare(query).await?;
                match &into[..] {
                    [] => self.discard_rows(&prepared, arguments.as_deref()).await?,
                    into => {
                        self.run_into(&prepared, arguments.as_deref(), into, *is_strict).await?
                    }
                }
            }
            Operation::Call { call, arguments } => {
                let prepared = self.frame.prepare(call).await?;
                self.call(&prepared, arguments).await?;
            }
            Operation::StartRange { from, through, step, is_reverse } => {
                let next = self.bound(from, "lower bound").await?;
                let last = self.bound(through, "upper bound").await?;
                let step =
                    if let Some(step) = step { self.bound(step, "BY value").await? } else { 1 };
                if step <= 0 {
                    bail!(
                        INVALID_PARAMETER_VALUE,
                        "BY value of FOR loop must be greater than zero"
                    );
                }
                self.start_loop(Source::Range {
                    next,
                    last,
                    step: if *is_reverse { -step } else { step },
                });
            }
            Operation::StartRows(query) => {
                let (cursor, shape) = self.open_rows(query).await?;
                self.start_loop(Source::Rows(LoopRows::new(cursor, shape, self.may_commit)));
            }
            Operation::StartCursor(cursor) => {
                self.start_loop(Source::Portal(self.cursor_name(*cursor)?))
            }
            Operation::StartElements(array) => match self.frame.evaluate_typed(array).await? {
                (Value::Null, _) => {
                    bail!(NULL_VALUE_NOT_ALLOWED, "FOREACH expression must not be null")
                }
                (Value::Array(array), Type::Array(element)) => {
                    self.start_loop(Source::Elements(
                        array.elements.clone().into_iter(),
                        (*element).clone(),
                    ));
                }
                (_, other) => bail!(
                    DATATYPE_MISMATCH,
                    "FOREACH expression must yield an array, not type {other}"
                ),
            },
            Operation::Next { targets, done } => {
                if !self.next_round(targets).await? {
                    self.leave(self.controls.len() - 1);
                    self.next = *done;
                }
            }
            Operation::Try { handlers, sqlstate } => {
                let subtransaction = self.frame.session.begin_subtransaction(None);
                self.controls.push(Control::Guard {
                    subtransaction,
                    handlers,
                    sqlstate: *sqlstate,
                });
            }
            Operation::ReturnNext(value) => {
                let row = if let Some(value) = value {
                    let value = self.frame.evaluate(value).await?;
                    self.result_from(value, &self.frame.result().clone()).await?
                } else {
                    self.outputs()
                };
                self.gather(row)?;
            }
            Operation::ReturnQuery(query) => return self.return_query(query).await,
            Operation::Fail(state, message) => return Err(SqlError::new(*state, *message)),
            Operation::Raise(raise) => self.raise(raise).await?,
            Operation::Reraise => return Err(self.caught("RAISE without parameters")?.clone()),
            Operation::Assert { condition, message } => {
                self.assert(condition, message.as_ref()).await?
            }
            Operation::Diagnose { target, item, is_stacked } => {
                self.diagnose(target, item, *is_stacked).await?
            }
            Operation::EndTransaction { commits, chains } => {
                self.end_transaction(*commits, *chains).await?
            }
            Operation::Open { cursor, query, scroll } => {
                let (prepared, arguments) = self.prepare(query).await?;
                let session = &mut *self.frame.session;
                let arguments = arguments.as_deref().unwrap_or(&self.frame.values);
                let opened = session.open_cursor(&prepared, arguments, *scroll).await?.declared();
                if self.frame.values[*cursor].is_null() {
                    let variable = &self.frame.routine.variables[*cursor];
                    if variable.is_constant {
                        bail!(
                            ERROR_IN_ASSIGNMENT,
                            "variable \"{}\" is declared CONSTANT",
                            variable.name
                        );
                    }
                    self.frame.values[*cursor] =
                        format!("<unnamed portal {}>", session.portals.count).into();
                }
                session.add_cursor(
                    self.frame.values[*cursor].as_str()?,
                    opened,
                    Formats::Text,
                    false,
                )?;
            }
            Operation::Fetch { cursor, direction, count, into } => {
                let count = match count {
                    Count::Fixed(count) => *count,
                    Count::Computed(count) => self.bound(count, "position").await?,
                };
                self.fetch(*cursor, Movement { direction: *direction, count }, into).await?;
            }
            Operation::Close { cursor } => {
                let name = self.cursor_name(*cursor)?;
                self.frame.session.close_cursor(&name).await?;
            }
            Operation::Assign { value: None, .. }
            | Operation::Jump { .. }
            | Operation::JumpUnless { .. }
            | Operation::Perform(_)
            | Operation::Return(_) => unreachable!("`step` runs it"),
        }
        Ok(None)
    }

    fn set_found(&mut self, is_found: bool) {
        self.frame.values[self.frame.routine.found] = is_found.into();
    }

    /// Ends the controls beyond the first `depth`, as having succeeded.
    fn leave(&mut self, depth: usize) {
        while self.controls.len() > depth {
            match self.controls.pop() {
                Some(Control::Loop { has_run, source, .. }) => {
                    if let Source::Portal(name) = source {
                        _ = self.frame.session.portals.take(&name);
                    }
                    self.set_found(has_run)
                }
                Some(Control::Guard { subtransaction, .. }) => {
                    self.frame.session.release_subtransaction(subtransaction)
                }
                Some(Control::Handler(_)) | None => {}
            }
        }
    }

    /// Goes on in the innermost handler for the error, if there is one.
    async fn catch(&mut self, error: SqlError) -> Result<()> {
        let is_other = !matches!(error.state, SqlState::QUERY_CANCELED | SqlState::ASSERT_FAILURE);
        let catches =
            |it: &Option<SqlState>| it.map_or(is_other, |it| error.state.is_caught_by(it));
        while let Some(control) =
            self.controls.pop().filter(|_| self.frame.session.can_outlive(&error))
        {
            if let Control::Guard { subtransaction, handlers, sqlstate } = control
                && let Some(handler) = handlers.iter().find(|it| it.conditions.iter().any(catches))
            {
                let session = &mut *self.frame.session;
                // If the error came of a wrong assumption, this finds out and fails.
                session.roll_back_to(subtransaction).await?;
                session.release_subtransaction(subtransaction);
                session.audit_denial(&error).await;
                if error.engine.is_some() && session.interrupt().check().err() == error.engine {
                    session.interrupt().clear();
                }
                self.frame.values[sqlstate] = error.state.as_str().into();
                self.frame.values[sqlstate + 1] = error.message.as_str().into();
                self.next = handler.address;
                self.controls.push(Control::Handler(error));
                return Ok(());
            }
        }
        Err(error)
    }

    /// What the routine's statements may do to the transaction.
    fn caller(&self) -> Caller {
        let is_guarded = self.controls.iter().any(|it| matches!(it, Control::Guard { .. }));
        if self.may_commit && !is_guarded { Caller::Procedure } else { Caller::Function }
    }

    fn check_volatility(&self, prepared: &Prepared) -> Result<()> {
        let command = match &prepared.action {
            _ if !self.frame.routine.only_reads => return Ok(()),
            Action::Query(plan) if plan.writes() => writing_command(plan),
            Action::Fill(..) => "CREATE TABLE AS",
            Action::Other if self.frame.session.columns_of(prepared).is_none() => "this statement",
            _ => return Ok(()),
        };
        self.frame.routine.require_volatile(command)
    }

    /// Runs a statement to its end. Its `arguments` are the frame's values unless others are given.
    async fn discard_rows(
        &mut self,
        prepared: &Rc<Prepared>,
        arguments: Option<&[Value]>,
    ) -> Result<()> {
        self.check_volatility(prepared)?;
        let caller = if arguments.is_some() { Caller::Function } else { self.caller() };
        self.frame.session.transaction().breathe().await?;
        let may_end = caller == Caller::Procedure && !matches!(prepared.action, Action::Query(_));
        let lent = may_end.then(|| self.lend_loops());
        let Frame { session, values, .. } = &mut self.frame;
        let arguments = arguments.unwrap_or(values);
        let outcome = session.perform(prepared, arguments, &mut Sink::Discard, caller).await;
        lent.into_iter().for_each(|first| self.take_back_loops(first));
        self.frame.row_count = outcome?.rows();
        Ok(())
    }

    /// The statement, entered, and its arguments unless they are the frame's values. Of several
    /// statements in one EXECUTE, all but the last are run here.
    async fn prepare(&mut self, query: &Query) -> Result<(Rc<Prepared>, Option<Vec<Value>>)> {
        let (text, using) = match query {
            Query::Static(sql) => {
                let prepared = self.frame.prepare(sql).await?;
                return self.check_volatility(&prepared).map(|()| (prepared, None));
            }
            Query::Dynamic { text, using } => (self.frame.evaluate(text).await?, using),
        };
        if text.is_null() {
            bail!(NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null");
        }
        let (mut arguments, mut types, mut domains) = (Vec::new(), Vec::new(), Vec::new());
        for argument in using {
            let (value, expression) = self.frame.bind_and_evaluate(argument).await?;
            arguments.push(value);
            types.push(expression.data_type().clone());
            domains.push(expression.domain());
        }
        let may_be_cached =
            self.frame.routine.transition_tables.is_empty() && domains.iter().all(Option::is_none);
        for &slot in &self.frame.routine.transition_tables {
            arguments.push(self.frame.values[slot].clone());
            types.push(self.frame.routine.variables[slot].data_type.clone());
        }
        let (binder, interrupt) = (&self.frame.session.binder, self.frame.session.interrupt());
        let mut statements = binder.statements(text.as_str()?, interrupt).await?.into_iter();
        loop {
            let statement = statements.next().expect("the last one returns");
            if statements.len() == 0
                && matches!(&statement.parsed.node, Some(tidepool_query::NodeEnum::CreateTableAsStmt(it)) if it.is_select_into)
            {
                let error = tidepool_types::sql_error!(
                    FEATURE_NOT_SUPPORTED,
                    "EXECUTE of SELECT ... INTO is not implemented"
                );
                return Err(
                    error.with_hint("Use EXECUTE ... INTO, or EXECUTE CREATE TABLE ... AS.")
                );
            }
            let prepared = match may_be_cached {
                true => self.frame.session.enter_statement(&statement, &types).await?,
                false => {
                    Box::pin(self.frame.prepare_dynamic(statement.parsed.clone(), &types, &domains))
                        .await?
                }
            };
            self.frame.follow_ddl();
            if prepared.parameters().len() > types.len() {
                bail!(
                    UNDEFINED_PARAMETER,
                    "there is no parameter ${}",
                    prepared.parameters().len()
                );
            }
            if statements.len() == 0 {
                return self.check_volatility(&prepared).map(|()| (prepared, Some(arguments)));
            }
            self.discard_rows(&prepared, Some(&arguments)).await?;
        }
    }

    async fn open_rows(&mut self, query: &Query) -> Result<(Cursor, Arc<RecordType>)> {
        let (prepared, arguments) = self.prepare(query).await?;
        let Frame { session, values, .. } = &mut self.frame;
        let cursor = session
            .open(&prepared, arguments.as_deref().unwrap_or(values), Caller::Function)
            .await?;
        let shape = shape_of(cursor.columns.as_deref().ok_or_else(returns_no_data)?);
        Ok((cursor, shape))
    }

    /// A statement with INTO. Only an EXECUTE has `arguments`.
    async fn run_into(
        &mut self,
        prepared: &Rc<Prepared>,
        arguments: Option<&[Value]>,
        into: &[Target],
        is_strict: bool,
    ) -> Result<()> {
        self.check_volatility(prepared)?;
        let (Frame { session, values, .. }, is_static) = (&mut self.frame, arguments.is_none());
        let (arguments, mut row) = (arguments.unwrap_or(values), Vec::new());
        let (count, shape, is_write) = match (&prepared.action, &prepared.columns) {
            (Action::Query(plan), Some(columns)) => {
                // EXECUTE runs its query to the end, and so calls its functions for every row.
                let most_rows = if is_static { 1 + u64::from(is_strict) } else { u64::MAX };
                let earlier_waits = session.transaction().earlier_waits();
                let count =
                    plan.run_for_first_row(*session, arguments, most_rows, &mut row).await?;
                session.transaction().end_waits_after(earlier_waits);
                let is_write = !matches!(plan.command(), Command::Select | Command::Explain);
                (count, prepared.shape.get_or_init(|| shape_of(columns)).clone(), is_write)
            }
            _ => {
                let mut stored = StoredRows::default();
                let sink = &mut Sink::Store(&mut stored);
                Box::pin(session.perform(prepared, arguments, sink, Caller::Function)).await?;
                let shape = shape_of(stored.columns.as_deref().ok_or_else(returns_no_data)?);
                let count = stored.rows.len() as u64;
                row = stored.rows.into_iter().next().unwrap_or_default();
                (count, shape, false)
            }
        };
        // A handler of the errors below sees these too.
        self.frame.row_count = count;
        if is_static {
            self.set_found(count > 0);
        }
        if count == 0 && is_strict {
            bail!(NO_DATA_FOUND, "query returned no rows");
        } else if count > 1 && (is_strict || (is_static && is_write)) {
            bail!(TOO_MANY_ROWS, "query returned more than one row");
        }
        self.frame.assign_row(into, &shape, (count > 0).then_some(row)).await
    }

    async fn call(
        &mut self,
        prepared: &Rc<Prepared>,
        arguments: &[(Option<String>, Option<Target>)],
    ) -> Result<()> {
        let Action::Call(procedure, _) = &prepared.action else { unreachable!("it is a CALL") };
        let mut targets = Vec::new();
        for (position, parameter) in
            procedure.parameters.iter().enumerate().filter(|it| it.1.mode.is_output())
        {
            let named = arguments.iter().find(|(name, _)| name.as_ref() == Some(&parameter.name));
            let argument = named.or(arguments.get(position).filter(|(name, _)| name.is_none()));
            let Some((_, Some(target))) = argument else {
                bail!(
                    SYNTAX_ERROR,
                    "procedure parameter \"{}\" is an output parameter \
                     but corresponding argument is not writable",
                    parameter.name
                );
            };
            let variable = &self.frame.routine.variables[target.slot];
            if variable.is_constant {
                bail!(ERROR_IN_ASSIGNMENT, "variable \"{}\" is declared CONSTANT", variable.name);
            }
            targets.push((target, &parameter.data_type));
        }
        let caller = self.caller();
        let lent = (caller == Caller::Procedure).then(|| self.lend_loops());
        let cursor = self.frame.session.open(prepared, &self.frame.values, caller).await;
        lent.into_iter().for_each(|first| self.take_back_loops(first));
        let mut cursor = cursor?;
        let outputs = cursor.next(self.frame.session).await?.unwrap_or_default();
        for ((target, from), value) in targets.iter().zip(outputs) {
            self.frame.assign(target, value.clone(), from).await?;
        }
        Ok(())
    }

    async fn bound(&mut self, expr: &Expr, what: &str) -> Result<i64> {
        match self.frame.evaluate(expr).await? {
            Value::Null => bail!(NULL_VALUE_NOT_ALLOWED, "{what} of FOR loop cannot be null"),
            value => value.as_int(),
        }
    }

    fn start_loop(&mut self, source: Source) {
        self.controls.push(Control::Loop { source, has_run: false, row_type: None });
    }

    /// Assigns the innermost loop's next value, if it has one.
    async fn next_round(&mut self, targets: &[Target]) -> Result<bool> {
        let Some(Control::Loop { source, has_run, row_type }) = self.controls.last_mut() else {
            unreachable!("a loop's body leaves its own controls");
        };
        if !*has_run {
            *row_type = self.frame.row_type_of(targets);
        }
        match source {
            Source::Range { next, last, step } if (*last - *next) * step.signum() >= 0 => {
                self.frame.values[targets[0].slot] = (*next).into();
                *next += *step;
            }
            Source::Range { .. } => return Ok(false),
            Source::Portal(name) => {
                let (mut stored, next) = (
                    StoredRows::default(),
                    Movement { direction: FetchDirection::FetchForward, count: 1 },
                );
                self.frame.session.fetch(name, next, &mut Sink::Store(&mut stored)).await?;
                let (Some(columns), Some(row)) = (&stored.columns, stored.rows.pop()) else {
                    return Ok(false);
                };
                self.frame
                    .assign_row_as(targets, row_type.clone(), &shape_of(columns), Some(row))
                    .await?;
            }
            Source::Rows(rows) => {
                let row = rows.next(self.frame.session).await?;
                let is_over = row.is_none();
                if !(is_over && *has_run) {
                    self.frame.assign_row_as(targets, row_type.clone(), &rows.shape, row).await?;
                }
                if is_over {
                    return Ok(false);
                }
            }
            Source::Elements(elements, of) => match (elements.next(), targets) {
                (None, _) => return Ok(false),
                (Some(Value::Record(record)), [_, _, ..]) => {
                    self.frame.assign_row(targets, &record.of, Some(record.values.clone())).await?;
                }
                (Some(element), _) => self.frame.assign(&targets[0], element, of).await?,
            },
        }
        *has_run = true;
        Ok(true)
    }

    /// The result that the output parameters make.
    fn outputs(&self) -> Value {
        let Frame { routine, values, .. } = &self.frame;
        match (&routine.outputs[..], &routine.result) {
            ([], _) if routine.is_sql => Value::Null,
            ([], _) => Value::Void,
            ([only], result) if routine.variables[*only].data_type == *result => {
                values[*only].clone()
            }
            (all, Type::Record(Some(shape))) => {
                Value::record(shape.clone(), all.iter().map(|&slot| values[slot].clone()).collect())
            }
            (_, other) => unreachable!("several outputs make a row, not {other}"),
        }
    }

    async fn result_from(&mut self, value: Value, from: &Type) -> Result<Value> {
        let result = &self.frame.result().clone();
        if !matches!(result, Type::Record(_)) {
            let value = self.frame.convert(value, from, result).await?;
            self.frame.check_result(&value, None).await?;
            return Ok(value);
        }
        match &value {
            Value::Record(_) if self.frame.routine.ignores_result => Ok(Value::Null),
            Value::Record(record) if !is_fit_result(&record.of, result) => {
                bail!(DATATYPE_MISMATCH, "returned record type does not match expected record type")
            }
            Value::Null | Value::Record(_) => {
                self.frame.convert(value, &Type::RECORD, result).await
            }
            _ => bail!(
                DATATYPE_MISMATCH,
                "cannot return non-composite value from function returning composite type"
            ),
        }
    }

    fn gather(&mut self, row: Value) -> Result<()> {
        self.gathered_bytes += row.size_bytes();
        if self.gathered_bytes > self.frame.session.memory_limit_bytes() {
            return Err(too_large_to_keep());
        }
        self.gathered.push(row);
        Ok(())
    }

    async fn return_query(&mut self, query: &Query) -> Result<Option<Value>> {
        let (routine, before) = (self.frame.routine, self.gathered.len());
        let (cursor, shape) = self.open_rows(query).await?;
        let result = self.frame.result().clone();
        // A lone column is the result itself, unless that is a row and the column is not.
        let lone = match (&shape.fields[..], &result) {
            // A procedure's result wraps even a lone output.
            ([(_, column)], result) if matches!(result.fields(), Some([(_, only)]) if only.same_as(column)) => {
                None
            }
            ([(_, column @ Type::Record(_))], _) if routine.is_sql => Some(column),
            (_, Type::Record(_)) => None,
            (columns, _) => {
                columns.first().map(|(_, column)| column).filter(|_| columns.len() == 1)
            }
        };
        let fits = match (lone, &result) {
            (Some(column), result) => routine.is_sql || column.same_as(result),
            (None, Type::Record(Some(wanted))) if routine.is_sql => {
                shape.fields.len() == wanted.fields.len()
            }
            (None, Type::Record(wanted)) => wanted.as_ref().is_none_or(|it| fit(&shape, it)),
            (None, _) => false,
        };
        if !fits {
            bail!(DATATYPE_MISMATCH, "structure of query does not match function result type");
        }
        let mut rows = ResultRows { lone: lone.cloned(), cursor, shape, result };
        if self.may_suspend
            && rows.cursor.prepared.runs_as_read().is_some_and(|it| it.has_effects())
        {
            self.suspended = Some(Box::new(rows));
            return Ok(Some(Value::Null));
        }
        while let Some(value) = self.next_result(&mut rows).await? {
            if !routine.returns_set {
                return Ok(Some(value));
            }
            self.gather(value)?;
        }
        self.frame.row_count = (self.gathered.len() - before) as u64;
        self.set_found(self.frame.row_count > 0);
        Ok((!routine.returns_set).then_some(Value::Null))
    }

    /// The next row of a query that an earlier machine has suspended.
    pub async fn resume(&mut self, rows: &mut ResultRows) -> Result<Option<Value>> {
        // The query is the last instruction before the return.
        self.next = self.frame.routine.instructions.len() - 1;
        self.next_result(rows).await.map_err(|mut error| {
            error.position = None;
            error.with_context(self.place())
        })
    }

    async fn next_result(&mut self, rows: &mut ResultRows) -> Result<Option<Value>> {
        let (routine, ResultRows { cursor, shape, lone, result }) = (self.frame.routine, rows);
        let Some(row) = cursor.next(self.frame.session).await? else { return Ok(None) };
        let (value, from) = match &*lone {
            Some(column) => (row[0].clone(), column),
            None => (Value::record(shape.clone(), row.to_vec()), &Type::RECORD),
        };
        if let (Some(_), Value::Record(record)) = (&*lone, &value)
            && !is_fit_result(&record.of, result)
        {
            bail!(
                DATATYPE_MISMATCH,
                "function return row and query-specified return row do not match"
            );
        }
        let value = self.frame.convert(value, from, result).await?;
        self.frame.check_fields(&value, &routine.output_domains, Some(shape)).await?;
        self.frame.check_result(&value, Some(shape)).await?;
        Ok(Some(value))
    }

    fn loops(&mut self) -> impl Iterator<Item = &mut Source> {
        self.controls.iter_mut().filter_map(|control| match control {
            Control::Loop { source, .. } => Some(source),
            _ => None,
        })
    }

    /// Leaves its loops with the session, where a procedure that ends the transaction finds them.
    /// Returns the position of the first.
    fn lend_loops(&mut self) -> usize {
        let mut lent = std::mem::take(&mut self.frame.session.calls.loops.0);
        let first = lent.len();
        lent.extend(self.loops().map(|it| std::mem::replace(it, Source::Portal(String::new()))));
        self.frame.session.calls.loops.0 = lent;
        first
    }

    fn take_back_loops(&mut self, first: usize) {
        let lent = self.frame.session.calls.loops.0.split_off(first);
        self.loops().zip(lent).for_each(|(place, source)| *place = source);
    }

    /// Reads the rest of the rows of its loops and its callers', which are about to lose their transaction.
    async fn store_loops(&mut self) -> Result<()> {
        let first = self.lend_loops();
        let mut all = std::mem::take(&mut self.frame.session.calls.loops);
        let outcome = all.store(self.frame.session).await;
        self.frame.session.calls.loops = all;
        self.take_back_loops(first);
        outcome
    }

    async fn end_transaction(&mut self, commits: bool, chains: bool) -> Result<()> {
        if !self.may_commit {
            bail!(INVALID_TRANSACTION_TERMINATION, "invalid transaction termination");
        } else if self.caller() != Caller::Procedure {
            let verb = if commits { "commit" } else { "roll back" };
            bail!(
                INVALID_TRANSACTION_TERMINATION,
                "cannot {verb} while a subtransaction is active"
            );
        }
        self.store_loops().await?;
        let session = &mut *self.frame.session;
        assert_eq!(session.block.phase, Phase::Implicit);
        let modes = session.block.modes;
        session.make_final().await?;
        let has_committed_part =
            session.block.has_committed_part || commits && session.has_work_to_commit();
        if commits {
            session.commit().await?;
        } else {
            session.roll_back().await;
        }
        session.open_block();
        session.block.has_committed_part = has_committed_part;
        session.context.transaction_time = session.start_time(crate::clock::now());
        if chains {
            session.block.modes = modes;
        }
        // A node that has just committed may be unable to begin again, which must not spoil the end.
        let next = &self.frame.routine.instructions[self.next].operation;
        if session.calls.routine_depth == 1 && matches!(next, Operation::Return(None)) {
            return Ok(());
        }
        session.begin(None).await?;
        // SET TRANSACTION may come first, so the snapshot waits for it.
        let instructions = &self.frame.routine.instructions;
        while let Operation::Run { query: Query::Static(sql), .. } =
            &instructions[self.next].operation
            && let Some(NodeEnum::VariableSetStmt(set)) = &sql.syntax.node
        {
            self.next += 1;
            self.frame.session.run_set(set).await?;
        }
        self.frame.session.block.has_queried = true;
        Ok(self.frame.session.transaction().fix_snapshot().await?)
    }

    fn cursor_name(&self, slot: Slot) -> Result<String> {
        if self.frame.values[slot].is_null() {
            let name = &self.frame.routine.variables[slot].name;
            bail!(NULL_VALUE_NOT_ALLOWED, "cursor variable \"{name}\" is null");
        }
        Ok(self.frame.values[slot].as_str()?.to_owned())
    }

    async fn fetch(&mut self, cursor: Slot, movement: Movement, into: &[Target]) -> Result<()> {
        let (name, mut stored) = (self.cursor_name(cursor)?, StoredRows::default());
        let mut sink = if into.is_empty() { Sink::Discard } else { Sink::Store(&mut stored) };
        self.frame.row_count = self.frame.session.fetch(&name, movement, &mut sink).await?;
        self.set_found(self.frame.row_count > 0);
        match &stored.columns {
            Some(columns) => {
                // Another routine may have opened the cursor.
                self.frame.follow_ddl();
                self.frame.assign_row(into, &shape_of(columns), stored.rows.pop()).await
            }
            None => Ok(()),
        }
    }
}

fn returns_no_data() -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, "cannot take rows from a command that cannot return data")
}

/// A row of the result's own table fits, whatever columns that had when it was read.
pub(super) fn is_fit_result(row: &RecordType, result: &Type) -> bool {
    row.is_of_relation() && row.oid == result.oid()
        || !matches!(result, Type::Record(Some(wanted)) if !fit(row, wanted))
}

/// Whether such rows can be returned as those. Nothing is cast, rounded or cut for that.
fn fit(given: &RecordType, wanted: &RecordType) -> bool {
    let fits = |at: usize| {
        let (from, to) = (&given.fields[at].1, &wanted.fields[at].1);
        // A domain's modifier is not its column's, and output parameters have none.
        let is_free = wanted.is_anonymous() || wanted.domain_of_field(at).is_some();
        from.same_as(to) && (is_free || [Typmod::NONE, from.typmod()].contains(&to.typmod()))
    };
    given.fields.len() == wanted.fields.len() && (0..wanted.fields.len()).all(fits)
}
