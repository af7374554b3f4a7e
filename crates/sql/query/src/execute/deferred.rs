//! The operations that the evaluator leaves to its caller: subqueries, sequences and functions.

use std::cell::RefCell;
use std::rc::Rc;

use tidepool_catalog::{ObjectId, Privileges, SequencePosition};
use tidepool_types::{Result, SqlError, Value, bail, sql_error};

use super::operator::{Cursor, Operator};
use super::row_set::RowSet;
use super::run::Run;
use crate::evaluate::{Answers, Inputs, Stop};
use crate::expr::{Deferred, Expr, Fold};
use crate::node::{Subquery, SubqueryForm};
use crate::{Host, Pending};

/// A statement keeps this many small results of its correlated subqueries.
const MAX_MEMOIZED: usize = 1024;
const MAX_MEMOIZED_BYTES: usize = 128;

/// The result of a subquery that runs only once.
#[derive(Clone)]
pub enum Remembered {
    Value(Value),
    Rows(Rc<RowSet>),
}

/// Evaluates an expression that has no subqueries.
pub async fn evaluate_alone(
    expr: &Expr,
    slots: &[Value],
    parameters: &[Value],
    host: &mut dyn Host,
) -> Result<Value> {
    if let Expr::Apply(crate::expr::Operation::Deferred(Deferred::NextValue(sequence)), _) = expr
        && !host.is_read_only()
        && let Some(number) = host.catalog_session().try_next_value(host.transaction(), sequence)
    {
        return Ok(number.into());
    }
    let mut answers = RefCell::new(Answers::default());
    loop {
        let inputs = Inputs::new(slots, parameters, host.context());
        let deferred = match inputs.with_answers(&answers).evaluate(expr) {
            Ok(value) => return Ok(value),
            Err(Stop::Failed(error)) => return Err(error),
            Err(Stop::Needs(deferred)) => deferred,
        };
        let answer = Box::pin(call(host, deferred, answers.get_mut().take_arguments())).await?;
        answers.get_mut().record(deferred, answer);
    }
}

/// Runs anything but a subquery.
pub async fn call(
    host: &mut dyn Host,
    deferred: &Deferred,
    arguments: Vec<Value>,
) -> Result<Value> {
    let has_null = arguments.iter().any(Value::is_null);
    match deferred {
        Deferred::Function(function) if function.strict && has_null => Ok(Value::Null),
        Deferred::Function(function) => host.call_function(function, arguments).await,
        Deferred::Host(function) if function.strict && has_null => Ok(Value::Null),
        Deferred::Host(function) => host.call_host_function(function, arguments).await,
        Deferred::NextValue(sequence)
            if host.is_read_only() && sequence.schema != ObjectId::TEMPORARY_SCHEMA =>
        {
            Err(read_only("nextval"))
        }
        Deferred::NextValue(sequence) => {
            host.catalog_session().next_value(host.transaction(), sequence).await.map(Value::Int)
        }
        Deferred::Fold(fold) => Box::pin(fold_rows(host, fold, &arguments[0])).await,
        Deferred::Sequence(_) if has_null => Ok(Value::Null),
        Deferred::Sequence(name) => sequence_function(host, name, &arguments).await.map(Value::Int),
        Deferred::Subquery { .. } => Err(SqlError::unsupported("a subquery in this place")),
    }
}

async fn fold_rows(host: &mut dyn Host, fold: &Fold, rows: &Value) -> Result<Value> {
    let mut inputs = vec![evaluate_alone(&fold.initial, &[], &[], host).await?];
    let mut awaits_first = fold.is_strict && inputs[0].is_null();
    for row in rows.as_array().map_or(&[][..], |rows| &rows.elements) {
        host.transaction().breathe().await?;
        inputs.truncate(1);
        inputs.extend_from_slice(&row.as_record()?.values);
        if fold.is_strict && inputs[1..].iter().any(Value::is_null) {
            continue;
        }
        inputs[0] = match std::mem::take(&mut awaits_first) {
            true => inputs.get(1).cloned().into(),
            false => evaluate_alone(&fold.transition, &[], &inputs, host).await?,
        };
    }
    evaluate_alone(&fold.finish, &[], &inputs[..1], host).await
}

async fn sequence_function(host: &mut dyn Host, name: &str, arguments: &[Value]) -> Result<i64> {
    let (session, transaction) = (host.catalog_session(), host.transaction());
    let Some(id) = arguments.first() else { return session.last_value(&host.environment().viewer) };
    let (id, viewer) = (ObjectId(id.as_int()? as u32), host.environment().viewer);
    let Some(sequence) = viewer.catalog.sequence(id) else {
        match viewer.catalog.relation(id) {
            Some(other) => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", other.name()),
            None => bail!(UNDEFINED_TABLE, "could not open relation with OID {id}"),
        }
    };
    let sufficient = match name {
        "nextval" => Privileges::USAGE | Privileges::UPDATE,
        "currval" => Privileges::USAGE | Privileges::SELECT,
        _ => Privileges::UPDATE,
    };
    if !viewer.catalog.privileges(viewer.role, id).intersects(sufficient) {
        return Err(viewer.catalog.permission_denied(id));
    }
    match (name, arguments) {
        ("nextval" | "setval", _)
            if host.is_read_only()
                && !viewer.catalog.object(id).is_some_and(|it| it.is_temporary()) =>
        {
            Err(read_only(name))
        }
        ("setval", [_, value, called @ ..]) => {
            let (last_value, is_called) = (value.as_int()?, called.iter().all(Value::is_true));
            let position = SequencePosition { last_value, is_called };
            host.catalog_session().set_value(host.transaction(), sequence, position).await?;
            Ok(last_value)
        }
        ("currval", _) => session.current_value(sequence),
        _ => session.next_value(transaction, sequence).await,
    }
}

fn read_only(function: &str) -> SqlError {
    sql_error!(READ_ONLY_SQL_TRANSACTION, "cannot execute {function}() in a read-only transaction")
}

impl<'p> Run<'p> {
    /// The answer, if it is at hand.
    pub fn answer_now(
        &self,
        host: &dyn Host,
        deferred: &Deferred,
        arguments: &[Value],
    ) -> Option<Value> {
        match deferred {
            Deferred::NextValue(sequence) if !host.is_read_only() => {
                host.catalog_session().try_next_value(host.transaction(), sequence).map(Value::Int)
            }
            Deferred::Subquery { id, .. } => {
                match (self.subqueries[*id].as_ref()?, &self.program.subqueries[*id].form) {
                    (Remembered::Value(value), _) => Some(value.clone()),
                    (Remembered::Rows(set), SubqueryForm::In) => set.contains_now(&arguments[0]),
                    (Remembered::Rows(_), _) => None,
                }
            }
            _ => None,
        }
    }

    pub fn answer<'a>(
        &'a mut self,
        host: &'a mut dyn Host,
        deferred: &'a Deferred,
        arguments: Vec<Value>,
    ) -> Pending<'a, Value> {
        let Deferred::Subquery { id, .. } = *deferred else {
            return Box::pin(call(host, deferred, arguments));
        };
        Box::pin(async move {
            let subquery = &self.program.subqueries[id];
            let value = match &subquery.form {
                SubqueryForm::In => {
                    return self.subquery_rows(host, id).await?.contains(&arguments[0]).await;
                }
                SubqueryForm::Quantified { operands, test, all } => {
                    let (rows, mut first) = (self.subquery_rows(host, id).await?, 0);
                    let row = &arguments[..operands.len()];
                    if subquery.is_membership() && !row.iter().any(Value::is_null) {
                        if rows.has(row).await? {
                            return Ok(Value::Bool(true));
                        }
                        first = rows.whole_count();
                    }
                    self.write(operands, &arguments);
                    return self.quantify(host, subquery, (&rows, first), test, *all).await;
                }
                _ if subquery.correlated && self.may_memoize(deferred, &arguments) => {
                    return self.memoized_value(host, id, arguments).await;
                }
                _ => self.subquery_value(host, subquery).await?,
            };
            if !subquery.correlated {
                self.subqueries[id] = Some(Remembered::Value(value.clone()));
            }
            Ok(value)
        })
    }

    /// Whether a subquery is sure to give the same for equal outer values. It could tell 1.0 from 1.00,
    /// and the rows of a CTE are not among its arguments.
    fn may_memoize(&self, deferred: &Deferred, arguments: &[Value]) -> bool {
        let is_exact = |value: &Value| match value {
            Value::Text(text) => text.len() <= MAX_MEMOIZED_BYTES,
            _ => matches!(value, Value::Null | Value::Int(_) | Value::Uuid(_) | Value::Date(_)),
        };
        matches!(deferred, Deferred::Subquery { volatile: false, .. })
            && self.program.ctes.is_empty()
            && arguments.iter().all(is_exact)
    }

    async fn memoized_value(
        &mut self,
        host: &mut dyn Host,
        id: usize,
        outer: Vec<Value>,
    ) -> Result<Value> {
        let key = (id, outer);
        if let Some(known) = self.memoized.get(&key) {
            return Ok(known.clone());
        }
        let value = self.subquery_value(host, &self.program.subqueries[id]).await?;
        if self.memoized.len() == MAX_MEMOIZED {
            self.memoized.clear();
        }
        if value.size_bytes() <= MAX_MEMOIZED_BYTES {
            self.memoized.insert(key, value.clone());
        }
        Ok(value)
    }

    async fn subquery_value(
        &mut self,
        host: &mut dyn Host,
        subquery: &'p Subquery,
    ) -> Result<Value> {
        let mut cursor = Cursor::open(&subquery.node, self);
        if let SubqueryForm::Exists = subquery.form {
            cursor.expect_rows(1);
            return cursor.next(self, host).await.map(Value::Bool);
        }
        let (mut values, mut memory) = (Vec::new(), self.reservation());
        while cursor.next(self, host).await? {
            if let (SubqueryForm::Scalar, [_]) = (&subquery.form, &values[..]) {
                bail!(
                    CARDINALITY_VIOLATION,
                    "more than one row returned by a subquery used as an expression"
                );
            }
            values.extend(self.read(&subquery.outputs));
            memory.add_values(&values[values.len() - 1..])?;
        }
        Ok(match subquery.form {
            SubqueryForm::Scalar => values.pop().into(),
            _ => Value::array(values),
        })
    }

    pub async fn subquery_rows(&mut self, host: &mut dyn Host, id: usize) -> Result<Rc<RowSet>> {
        if let Some(Remembered::Rows(rows)) = &self.subqueries[id] {
            return Ok(rows.clone());
        }
        let subquery = &self.program.subqueries[id];
        let rows = Rc::new(RowSet::of(subquery, self, host).await?);
        if !subquery.correlated {
            self.subqueries[id] = Some(Remembered::Rows(rows.clone()));
        }
        Ok(rows)
    }

    async fn quantify(
        &mut self,
        host: &mut dyn Host,
        subquery: &Subquery,
        (rows, first): (&RowSet, usize),
        test: &Expr,
        all: bool,
    ) -> Result<Value> {
        let mut undecided = Value::Bool(all);
        for index in first..rows.len() {
            self.breathe().await?;
            rows.with_row(index, |row| self.write(&subquery.outputs, row)).await?;
            match self.inputs(host).value(test)? {
                Value::Bool(truth) if truth != all => return Ok(Value::Bool(truth)),
                Value::Null => undecided = Value::Null,
                _ => {}
            }
        }
        Ok(undecided)
    }
}
