//! Subqueries in expressions.

use std::rc::Rc;

use tidepool_types::{Value, sql_error};

use super::budget::Reservation;
use super::operator::Cursor;
use super::row_set::RowSet;
use super::rows::{KeyTable, recycle, weigh};
use super::run::Run;
use super::wait::Step;
use crate::Host;
use crate::expr::Expr;
use crate::node::{Subquery, SubqueryForm};

/// A statement keeps this many small results of its correlated subqueries.
const MAX_MEMOIZED: usize = 4096;
const MAX_MEMOIZED_BYTES: usize = 128;

pub struct SubqueryRun<'p> {
    subquery: &'p Subquery,
    is_membership: bool,
    /// For IN, ANY or ALL: see [`Subquery::stops_early`].
    stops_early: bool,
    /// Whether such a one may have more rows than are in `values`. `None` before it has begun.
    has_more: Option<bool>,
    cursor: Cursor<'p>,
    /// The rows so far of one that gives a value. For a set, just the last row.
    values: Vec<Value>,
    memory: Reservation,
    gathering: Option<RowSet>,
    /// Of one that runs only once, or the rows for the present outer row.
    result: Option<Outcome>,
    /// For ANY or ALL: the next row to try, and whether the test has given NULL.
    quantifying: Option<(usize, bool)>,
    /// Outer values, and recent results for those.
    memoized: (KeyTable, Vec<Value>),
}

enum Outcome {
    Value(Value),
    Rows(Rc<RowSet>),
}

impl<'p> Run<'p> {
    fn with_subquery<T>(
        &mut self,
        id: usize,
        step: impl FnOnce(&mut SubqueryRun<'p>, &mut Self) -> Step<T>,
    ) -> Step<T> {
        let state = self.subqueries[id].take();
        let mut state =
            state.unwrap_or_else(|| SubqueryRun::new(&self.program.subqueries[id], self));
        let outcome = step(&mut state, self);
        self.subqueries[id] = Some(state);
        outcome
    }

    /// The arguments are the operands of its test, and then the outer values that it reads.
    pub fn subquery_answer(
        &mut self,
        host: &dyn Host,
        (id, is_volatile): (usize, bool),
        arguments: &[Value],
        has_waited: bool,
    ) -> Step<Value> {
        self.with_subquery(id, |state, run| match &state.subquery.form {
            _ if state.stops_early => state.decide(arguments, run, host, has_waited),
            SubqueryForm::In => state.rows(run, host, has_waited)?.contains(&arguments[0]),
            SubqueryForm::Quantified { operands, test, all } => {
                state.quantifying.take_if(|_| !has_waited);
                let rows = state.rows(run, host, has_waited)?.clone();
                run.write(operands, arguments);
                state.quantify(&rows, &arguments[..operands.len()], (test, *all), run, host)
            }
            _ if state.subquery.correlated && !is_volatile && may_memoize(run, arguments) => {
                state.memoized_value(arguments, run, host, has_waited)
            }
            _ => state.value(run, host, has_waited),
        })
    }

    /// For an errand.
    pub async fn subquery_rows(
        &mut self,
        host: &mut dyn Host,
        id: usize,
    ) -> tidepool_types::Result<Rc<RowSet>> {
        let mut has_waited = false;
        let step = |run: &mut Self, host: &dyn Host| {
            let has_waited = std::mem::replace(&mut has_waited, true);
            run.with_subquery(id, |state, run| state.rows(run, host, has_waited).cloned())
        };
        self.complete(host, step).await
    }
}

/// Whether a subquery is sure to give the same for equal outer values. It could tell 1.0 from 1.00,
/// and the rows of a CTE are not among its arguments.
fn may_memoize(run: &Run<'_>, arguments: &[Value]) -> bool {
    let is_exact = |value: &Value| match value {
        Value::Text(text) => text.len() <= MAX_MEMOIZED_BYTES,
        _ => matches!(value, Value::Null | Value::Int(_) | Value::Uuid(_) | Value::Date(_)),
    };
    run.program.ctes.is_empty() && arguments.iter().all(is_exact)
}

impl<'p> SubqueryRun<'p> {
    fn new(subquery: &'p Subquery, run: &Run<'p>) -> Box<Self> {
        Box::new(SubqueryRun {
            subquery,
            is_membership: subquery.is_membership(),
            stops_early: subquery.stops_early(),
            has_more: None,
            cursor: Cursor::new(&subquery.node),
            values: Vec::new(),
            memory: run.reservation(),
            gathering: None,
            result: None,
            quantifying: None,
            memoized: (KeyTable::new(0), Vec::new()),
        })
    }

    /// At the end of an execution.
    pub fn forget(&mut self) {
        self.end_pass();
        self.result = None;
        self.memoized.0.recycle();
        recycle(&mut self.memoized.1);
    }

    fn end_pass(&mut self) {
        self.cursor.close();
        recycle(&mut self.values);
        self.memory.release();
        (self.gathering, self.has_more) = (None, None);
    }

    pub fn held_bytes(&self) -> usize {
        let result =
            if let Some(Outcome::Value(value)) = &self.result { value.size_bytes() } else { 0 };
        result + self.memoized.0.size_bytes() + weigh(&self.memoized.1) + self.cursor.held_bytes()
    }

    fn memoized_value(
        &mut self,
        outer: &[Value],
        run: &mut Run<'p>,
        host: &dyn Host,
        has_waited: bool,
    ) -> Step<Value> {
        if let Some(known) = self.memoized.0.find(outer) {
            return Ok(self.memoized.1[known].clone());
        }
        let value = self.value(run, host, has_waited)?;
        let (keys, results) = &mut self.memoized;
        if keys.width() != outer.len() || keys.len() * run.subqueries.len() >= MAX_MEMOIZED {
            *keys = KeyTable::new(outer.len());
            results.clear();
        }
        if value.size_bytes() <= MAX_MEMOIZED_BYTES {
            keys.intern(outer);
            results.push(value.clone());
        }
        Ok(value)
    }

    fn value(&mut self, run: &mut Run<'p>, host: &dyn Host, has_waited: bool) -> Step<Value> {
        let Subquery { form, outputs, correlated, .. } = self.subquery;
        if let Some(Outcome::Value(value)) = &self.result {
            return Ok(value.clone());
        } else if !has_waited {
            self.end_pass();
            self.cursor.open(run);
            if let SubqueryForm::Exists = form {
                self.cursor.expect_rows(1);
            }
        }
        let mut exists = false;
        while !exists && self.cursor.next(run, host)? {
            match form {
                SubqueryForm::Exists => exists = true,
                SubqueryForm::Scalar if !self.values.is_empty() => Err(sql_error!(
                    CARDINALITY_VIOLATION,
                    "more than one row returned by a subquery used as an expression"
                ))?,
                _ => {
                    self.values.extend(run.read(outputs));
                    self.memory.add_values(&self.values[self.values.len() - 1..])?;
                }
            }
        }
        let value = match form {
            SubqueryForm::Exists => Value::Bool(exists),
            SubqueryForm::Scalar => self.values.pop().into(),
            _ => Value::array(std::mem::take(&mut self.values)),
        };
        self.end_pass();
        if !correlated {
            self.result = Some(Outcome::Value(value.clone()));
        }
        Ok(value)
    }

    fn rows(&mut self, run: &mut Run<'p>, host: &dyn Host, has_waited: bool) -> Step<&Rc<RowSet>> {
        let Subquery { outputs, correlated, .. } = self.subquery;
        if !has_waited && (*correlated || self.result.is_none()) {
            self.cursor.open(run);
            (self.result, self.gathering) = (None, Some(RowSet::new(outputs.len(), run)));
        }
        if let Some(rows) = &mut self.gathering {
            rows.make_room(run)?;
            while self.cursor.next(run, host)? {
                self.values.clear();
                self.values.extend(run.read(outputs));
                rows.insert(&self.values)?;
                rows.make_room(run)?;
            }
            rows.finish(run)?;
            self.result = self.gathering.take().map(|rows| Outcome::Rows(Rc::new(rows)));
        }
        match &self.result {
            Some(Outcome::Rows(rows)) => Ok(rows),
            _ => unreachable!("they have been gathered"),
        }
    }

    /// IN, ANY or ALL, with no row read after the one that decides. A later call goes on from there.
    fn decide(
        &mut self,
        arguments: &[Value],
        run: &mut Run<'p>,
        host: &dyn Host,
        has_waited: bool,
    ) -> Step<Value> {
        let Subquery { form, outputs, correlated, .. } = self.subquery;
        if !has_waited {
            self.quantifying = None;
            if *correlated || self.has_more.is_none() {
                self.end_pass();
                self.cursor.open(run);
                self.has_more = Some(true);
            }
        }
        let all = matches!(form, SubqueryForm::Quantified { all: true, .. });
        let (next, is_unknown) = self.quantifying.get_or_insert((0, false));
        loop {
            if *next == self.values.len() {
                if self.has_more == Some(false) || !self.cursor.next(run, host)? {
                    self.has_more = Some(false);
                    return Ok(if *is_unknown { Value::Null } else { Value::Bool(all) });
                }
                self.values.extend(run.read(outputs));
                self.memory.add_values(&self.values[*next..])?;
            }
            let row = &self.values[*next..][..outputs.len()];
            let verdict = match form {
                SubqueryForm::Quantified { operands, test, .. } => {
                    run.write(operands, arguments);
                    run.write(outputs, row);
                    run.inputs(host).value(test)?
                }
                _ if arguments[0].is_null() || row[0].is_null() => Value::Null,
                _ => Value::Bool(arguments[0] == row[0]),
            };
            match verdict {
                Value::Bool(truth) if truth != all => return Ok(verdict),
                _ => *is_unknown |= verdict.is_null(),
            }
            *next += outputs.len();
            run.breathe()?;
        }
    }

    fn quantify(
        &mut self,
        rows: &RowSet,
        operands: &[Value],
        (test, all): (&Expr, bool),
        run: &mut Run<'p>,
        host: &dyn Host,
    ) -> Step<Value> {
        let (next, is_unknown) = match &mut self.quantifying {
            Some(progress) => progress,
            unbegun if self.is_membership && !operands.iter().any(Value::is_null) => {
                if rows.whole.has(operands)? {
                    return Ok(Value::Bool(true));
                }
                unbegun.insert((rows.whole.len(), false))
            }
            unbegun => unbegun.insert((0, false)),
        };
        while *next < rows.len() {
            run.write(&self.subquery.outputs, &rows.row(*next)?);
            match run.inputs(host).value(test)? {
                Value::Bool(truth) if truth != all => return Ok(Value::Bool(truth)),
                value => *is_unknown |= value.is_null(),
            }
            *next += 1;
            run.breathe()?;
        }
        Ok(if *is_unknown { Value::Null } else { Value::Bool(all) })
    }
}
